//! The replica's part in noticing a takeover. Each of these calls the method of `Safety` that has the same name.

use super::Replica;
use crate::event::Event;
use lantern_protocol::{ValidatorId, wire::Report};
use lantern_safety::{Fence, Pending};

impl Replica {
    pub fn log_own_fence(&mut self) {
        self.safety.log_own_fence();
    }

    /// Makes a `report` wait for the record that `asker` wanted its `fence`.
    pub fn log_asked(
        &mut self,
        asker: ValidatorId,
        fence: Fence,
        report: Pending<Report>,
    ) -> Pending<Report> {
        self.safety.log_asked(asker, fence.time());
        self.safety.wal().hold_longer(report)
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
        if is_replaced {
            self.count(Event::OldDisk);
            self.count(Event::Recovering);
        }
        is_replaced
    }
}
