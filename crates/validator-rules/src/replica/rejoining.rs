//! The replica's part in recovery. Most of these call the method of `Safety` that has the same name.

use super::Replica;
use crate::event::Event;
use lantern_protocol::{
    Position, Signed, Slot, ValidatorId,
    wire::{Report, ReportedLock, RequestError, Spell},
};
use lantern_safety::{
    Cursors, DoubtFence, Fence, ImpossibleLock, Lock, Moment, Pending, Question, Record, WallTime,
};

impl Replica {
    pub fn report_locks(
        &mut self,
        fence: Option<Fence>,
        after: Option<Slot>,
        theirs: Option<Signed<Position>>,
    ) -> Result<Pending<Report>, RequestError> {
        // Until peers have told the time, ours may be far ahead, and so may a fence that it has passed.
        if fence.is_some() && self.safety.is_doubting() && !self.is_clock_limited() {
            return Err(RequestError::NotReady);
        }
        let old_fence = self.safety.fence();
        let report = (self.safety).report_locks(self.now.wall, fence, after, theirs)?;
        if self.safety.fence() > old_fence {
            self.count(Event::Fenced);
        }
        Ok(report)
    }

    /// Returns what to ask next, unless this was the last page.
    pub fn adopt_report(
        &mut self,
        question: Question,
        report: &Report,
        cursor: Position,
    ) -> Result<Option<Question>, ImpossibleLock> {
        let adopted = self.safety.adopt_report(question, report, cursor);
        let adopted = adopted.inspect_err(|_| self.count(Event::ReportRefused))?;

        if self.safety.fence_to_request().is_some() {
            self.index_adopted(&adopted.changed, &report.held);
        }
        Ok(adopted.next_page)
    }

    /// A page that `held` these locks has been adopted, and `changed` those.
    pub(super) fn index_adopted(&mut self, changed: &[Lock], held: &[ReportedLock]) {
        for locks in changed.chunk_by(|a, b| a.signed.transfer.lane() == b.signed.transfer.lane()) {
            for lock in locks {
                match lock.equivocation() {
                    None => self.count(Event::Adopted),
                    Some(proof) => {
                        self.count(Event::Silenced);
                        self.learn_equivocation(proof);
                    }
                }
            }
            self.make_overdue(locks[0].signed.transfer.lane());
        }

        // Even if no lock changed, this peer's feed may have brought the credit that funds what it reported.
        for held in held.chunk_by(|a, b| a.slot().lane() == b.slot().lane()) {
            self.indexes
                .dropped
                .bound(&self.safety, held[0].slot().lane());
        }
    }

    pub fn try_join(&mut self) {
        if self.safety.try_join(self.now.steady) {
            self.count(Event::Joined);
        }
    }

    pub fn note_answer(&mut self, question: Question, refusal: Option<RequestError>) {
        self.safety.note_answer(question, refusal);
    }

    pub fn note_spell(&mut self, peer: ValidatorId, spell: Spell, called: Moment) {
        self.safety.note_spell(peer, spell, called);
    }

    pub fn take_fence(&mut self, time: WallTime) {
        self.safety.take_fence(time);
    }

    pub fn count_itself(&mut self) {
        if self.safety.count_itself(self.now.steady) {
            self.count(Event::Joined);
        }
    }

    pub fn resume_doubt(&mut self, fence: DoubtFence) {
        self.safety.resume_doubt(fence);
    }

    pub fn resume(&mut self) {
        if self.safety.resume(self.now.steady) {
            self.count(Event::Joined);
        }
    }

    pub fn check_for_old_disk(&mut self, shown: &Signed<Position>) -> bool {
        let is_old = self.safety.check_for_old_disk(self.own_clock, shown);
        if is_old {
            self.count(Event::OldDisk);
            self.count(Event::Recovering);
        }
        is_old
    }

    /// As [`Safety::sign_end`], but it signs each position only once.
    pub fn signed_end(&mut self) -> Option<Signed<Position>> {
        let end = self.safety.synced_position();
        if (self.signed_end.as_ref()).is_none_or(|signed| signed.statement != end) {
            self.signed_end = self.safety.sign_end();
        }
        self.signed_end.clone()
    }

    pub fn log_cursors(&mut self, cursors: Cursors) {
        self.safety.log_note(Record::Cursors(cursors));
    }
}
