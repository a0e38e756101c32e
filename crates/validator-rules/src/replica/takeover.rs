//! The replica's part in noticing a takeover. Each of these calls the method of `Safety` that has the same name.

use super::Replica;
use crate::event::Event;
use lantern_protocol::{
    Signed, ValidatorId,
    wire::{Report, RequestError, Tenure, Tenures},
};
use lantern_safety::{Fence, Pending, TenureQuestion, WallTime};

impl Replica {
    pub fn log_own_fence(&mut self) {
        self.safety.log_own_fence();
    }

    /// Makes a `report` wait for the record that `asker` wanted its `fence`, unless an enrolment forbids it.
    pub fn log_asked(
        &mut self,
        asker: ValidatorId,
        fence: Fence,
        report: Pending<Report>,
    ) -> Result<Pending<Report>, RequestError> {
        self.safety.log_asked(asker, fence.time());
        self.safety.admit_fence(asker, fence.time())?;
        Ok(self.safety.wal().hold_longer(report))
    }

    pub fn own_tenure(&mut self) -> Option<Signed<Tenure>> {
        let now = self.is_clock_limited().then_some(self.now.wall);
        self.safety.own_tenure(now)
    }

    pub fn learn_tenure(&mut self, signed: Signed<Tenure>) {
        self.safety.learn_tenure(signed);
    }

    pub fn take_tenures(
        &mut self,
        peer: ValidatorId,
        question: TenureQuestion,
        answer: Tenures,
    ) -> bool {
        self.safety.note_when_told(peer, &answer, self.now.wall);
        self.safety.take_tenures(peer, question, answer)
    }

    pub fn take_tenures_at_once(&mut self, peer: ValidatorId, answer: Tenures) {
        self.safety.take_tenures_at_once(peer, answer);
    }

    pub fn excuse_from_tenures(&mut self, peer: ValidatorId) {
        self.safety.excuse_from_tenures(peer);
    }

    pub fn give_up_on_consent(&mut self) -> bool {
        let is_replaced = self.safety.give_up_on_consent(self.own_clock);
        self.count_if_replaced(is_replaced)
    }

    pub fn limit_word(&mut self, began: WallTime) {
        self.safety.limit_word(began);
    }

    pub fn set_enrolled_after(&mut self, time: Option<WallTime>) {
        self.safety.set_enrolled_after(time);
    }

    pub fn look_for_rival(&mut self, answer: &Tenures) -> bool {
        self.safety.look_for_rival(answer)
    }

    pub fn yield_to_rival(&mut self, ends: bool) {
        self.safety.yield_to_rival(self.own_clock, ends);
        self.count(Event::OldDisk);
        // With an anchor, it is the next load that begins the recovery.
        if !self.safety.wal().is_anchored() {
            self.count(Event::Recovering);
        }
    }

    pub fn begin_roll_call(&mut self) {
        self.safety.begin_roll_call();
    }

    pub fn note_no_successor(&mut self, peer: ValidatorId) {
        self.safety.note_no_successor(peer);
    }

    pub fn try_end_roll_call(&mut self) -> bool {
        self.safety.try_end_roll_call()
    }

    pub fn note_successor(&mut self, peer: ValidatorId) -> bool {
        let is_replaced = self.safety.note_successor(self.own_clock, peer);
        self.count_if_replaced(is_replaced)
    }

    fn count_if_replaced(&mut self, is_replaced: bool) -> bool {
        if is_replaced {
            self.count(Event::OldDisk);
            self.count(Event::Recovering);
        }
        is_replaced
    }
}
