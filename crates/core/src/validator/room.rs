//! Room in the log, in bytes. [`DiskPressure`] comes only after the fact, so alone it would let a burst pass any budget.

use super::{
    disk::DiskPressure,
    replica::Replica,
    weight::{certificate_weight, entry_weight},
};
use lantern_protocol::{
    Entry,
    wire::{MAX_FRAME, RequestError},
};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub(super) struct Room {
    /// What is left, if there is a limit.
    left: Option<u64>,
    /// The size of the entry that did not fit.
    wanted: Option<u64>,
}

impl Room {
    pub fn set(&mut self, bytes: u64) {
        (self.left, self.wanted) = (Some(bytes), None);
    }

    pub fn wanted(&self) -> Option<u64> {
        self.wanted
    }

    /// Takes the room for `entry`, if there is enough. One with no news needs none, or any replay could make us seem full.
    pub fn admits(&mut self, replica: &Replica, entry: &Entry) -> bool {
        self.take(replica, entry, entry_weight(entry) as u64)
    }

    /// Takes the room for as many of `entries` as fit, and returns how many. A batch that they share is logged only once.
    pub fn admits_first(&mut self, replica: &Replica, entries: &[Entry]) -> usize {
        if self.left.is_none() {
            return entries.len();
        }
        let mut paid_for = BTreeSet::new();
        let mut gone_over = 0;
        let fits = |entry: &&Entry| {
            let (header, weight) = match entry {
                Entry::Batch(batch, certificate) if paid_for.contains(&batch.header()) => {
                    (None, certificate_weight(certificate))
                }
                Entry::Batch(batch, _) => (Some(batch.header()), entry_weight(entry)),
                Entry::Receipt(_) => (None, entry_weight(entry)),
            };
            if self.left >= Some(weight as u64) {
                paid_for.extend(header);
            } else if gone_over > MAX_FRAME {
                // To see whether it needs room takes a pass over its batch, however few bytes brought it.
                return false;
            } else {
                gone_over += entry_weight(entry);
            }
            self.take(replica, entry, weight as u64)
        };
        entries.iter().take_while(fits).count()
    }

    fn take(&mut self, replica: &Replica, entry: &Entry, weight: u64) -> bool {
        match &mut self.left {
            Some(left) if *left >= weight => *left -= weight,
            Some(_) if !is_held(replica, entry) => self.wanted = Some(weight),
            _ => return true,
        }
        self.wanted.is_none()
    }

    /// Refuses a vote if the room has gone before the pressure could say so. It is not weighed beforehand, since a batch that
    /// nobody can pay for is not logged, and must not make us seem full either.
    pub fn check_vote(&self, replica: &Replica) -> Result<(), RequestError> {
        match self.left == Some(0) && replica.disk_pressure() == DiskPressure::Normal {
            true => Err(RequestError::Busy),
            false => Ok(()),
        }
    }
}

/// Whether `entry` has settled, or is logged and waits for an earlier one.
fn is_held(replica: &Replica, entry: &Entry) -> bool {
    replica.has_settled(entry) || (replica.feed()).knows(&entry.listing(replica.network()).id())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::validator::replica::tests::{ALICE, entry, pay, settle, voting};
    use lantern_protocol::wire::MAX_PAGE;

    /// Bug Z17. Each is gone over to see whether it needs room, and a peer can send a thousand for the price of one batch.
    #[test]
    fn short_of_room_only_a_frames_worth_of_shared_entries_is_gone_over() {
        let mut replica = voting();
        let run: Vec<_> = (0..100).map(|sequence| pay(ALICE, sequence, 1)).collect();
        settle(&mut replica, &run);
        let entries = vec![entry(&run); MAX_PAGE];
        assert!(replica.has_settled(&entries[0]));
        let mut room = Room::default();

        room.set(0);
        let most = MAX_FRAME / entry_weight(&entries[0]) + 1;
        assert!(most < MAX_PAGE);
        assert_eq!(room.admits_first(&replica, &entries), most);
        assert_eq!(room.wanted(), None);

        room.set(1 << 20);
        assert_eq!(room.admits_first(&replica, &entries), MAX_PAGE);
    }
}
