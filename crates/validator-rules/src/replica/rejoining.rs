//! The replica's part in recovery. Most of these call the method of `Safety` that has the same name.

use super::Replica;
use crate::event::Event;
use lantern_protocol::{Position, Signed, wire::ReportedLock};
use lantern_safety::{Cursors, Lock, Record};

impl Replica {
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

    pub fn resume(&mut self) {
        if self.safety.resume(self.now.steady) {
            self.count(Event::Joined);
        }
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
