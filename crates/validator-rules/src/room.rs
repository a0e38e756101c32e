//! Room in the log, in bytes. [`DiskPressure`] comes only after the fact, so alone it would let a burst pass any budget.

use super::{disk::DiskPressure, replica::Replica, weight::entry_weight};
use lantern_core::certificate_weight;
use lantern_protocol::{
    Certificate, Entry,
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

    pub fn has(&self, bytes: u64) -> bool {
        self.left.is_none_or(|left| left >= bytes)
    }

    pub fn wanted(&self) -> Option<u64> {
        self.wanted
    }

    /// Takes the room for `entry`, if there is enough. One with no news needs none, or any replay could make us seem full.
    pub fn admits(&mut self, replica: &Replica, entry: &Entry) -> bool {
        let whole = self.left.and_then(|_| widened(replica, entry));
        let whole = whole.filter(|_| !replica.has_settled(entry));
        let entry = whole.as_ref().unwrap_or(entry);
        self.take(replica, entry, entry_weight(entry) as u64)
    }

    /// The same for a certificate, if it would bring its batch into the log. A vote that takes few new locks logs only those.
    pub fn admits_certificate(&mut self, replica: &Replica, certificate: &Certificate) -> bool {
        let whole = (self.left).and_then(|_| replica.with_unlogged_batch(certificate));
        whole.is_none_or(|whole| self.admits(replica, &whole))
    }

    /// Takes the room for as many of `entries` as fit, and returns how many. A batch that they share is logged only once.
    pub fn admits_first(&mut self, replica: &Replica, entries: &[Entry]) -> usize {
        let Some(at_first) = self.left else {
            return entries.len();
        };
        let mut paid_for = BTreeSet::new();
        let mut gone_over = 0;
        let fits = |entry: &&Entry| {
            let whole = widened(replica, entry);
            let entry = whole.as_ref().unwrap_or(entry);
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
        let count = entries.iter().take_while(fits).count();
        // Those before it may be copies, or have no news, and never be logged. If they are, it is refused when it comes again.
        self.wanted.take_if(|wanted| *wanted <= at_first);
        count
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

/// What a receipt is logged as, if that is its whole batch (`Replica::learn`).
fn widened(replica: &Replica, entry: &Entry) -> Option<Entry> {
    match entry {
        Entry::Receipt(run) => replica.with_unlogged_batch(&run.receipt().certificate),
        Entry::Batch(..) => None,
    }
}

/// Whether `entry` has settled, or is logged and waits for an earlier one.
fn is_held(replica: &Replica, entry: &Entry) -> bool {
    replica.has_settled(entry) || (replica.feed()).knows(&entry.listing(replica.network()).id())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::tests::{ALICE, entry, pay, settle, voting};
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

    /// Bug Z180. A liar can answer a fetch with these.
    #[test]
    fn an_entry_that_would_fit_by_itself_does_not_make_the_disk_seem_full() {
        let replica = voting();
        let copies = vec![entry(&[pay(ALICE, 0, 1)]); 10];
        let weight = entry_weight(&copies[0]) as u64;
        let mut room = Room::default();

        room.set(weight);
        assert_eq!(room.admits_first(&replica, &copies), 1);
        assert_eq!(room.wanted(), None);

        room.set(weight - 1);
        assert_eq!(room.admits_first(&replica, &copies), 0);
        assert_eq!(room.wanted(), Some(weight));
    }
}
