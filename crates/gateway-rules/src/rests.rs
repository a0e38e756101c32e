//! How long each account has rested: the time since it was last served here. In a crowd, the `queue` gives half of the
//! window to those that have rested longest.
//!
//! Keys are free, and an account costs a reserve. So only one that is known to exist is remembered, or has rested for
//! longer than it has queued. An account is charged when its run leaves, so a transfer that validators refuse costs a turn too.
//! It is charged once for each sequence, so a replay neither spends a turn again nor gains one.
//!
//! The table has a fixed size, and forgets those that have rested longest. They then seem never to have been served.
//! All of this is a hint: a mistake changes only the order of payments.

use lantern_protocol::{Address, Slot};
use lantern_safety::Instant;

/// Says whether an address is known to be an account.
pub type IsAccount = Box<dyn Fn(&Address) -> bool + Send + Sync>;

#[derive(Clone, Copy, Default)]
struct Record {
    /// Part of the account's secret hash. It is zero in an empty record.
    tag: u32,
    served: Instant,
    /// The first sequence that it has not been charged for.
    uncharged: u64,
    /// Whether a turn has gone to replays since it was charged.
    is_forgiven: bool,
}

/// The records among which an account's may be. With fewer, accounts could push each other out while the table had room.
type Bucket = [Record; 8];

pub struct Rests {
    pub is_account: IsAccount,
    hasher: ahash::RandomState,
    bucket_count: usize,
    /// Each is allocated when it is first needed.
    buckets: Vec<Option<Box<Bucket>>>,
}

impl Rests {
    /// A table for about so many `accounts`, at 27 bytes each.
    pub fn new(hasher: ahash::RandomState, accounts: usize) -> Self {
        Self {
            is_account: Box::new(|_| false),
            hasher,
            bucket_count: accounts.div_ceil(Bucket::default().len()).max(1),
            buckets: Vec::new(),
        }
    }

    /// Since when the account has rested, if it is known, and has not been charged for `slot`.
    pub fn since(&self, slot: Slot) -> Option<Instant> {
        let (index, tag) = self.locate(&slot.sender)?;
        let bucket = self.buckets.get(index).and_then(Option::as_deref);
        let record = bucket.and_then(|bucket| bucket.iter().find(|record| record.tag == tag));
        let record = record.copied().unwrap_or_default();
        (slot.sequence >= record.uncharged).then_some(record.served)
    }

    /// A run that ends with the slot `last` has left. It `was_early` if its account's rest had put it ahead.
    pub fn charge(&mut self, now: Instant, last: Slot, was_early: bool) {
        let Some(record) = self.record(&last.sender) else {
            return;
        };
        if last.sequence >= record.uncharged {
            record.served = now;
            record.uncharged = last.sequence.saturating_add(1);
            record.is_forgiven = false;
        } else if was_early && std::mem::replace(&mut record.is_forgiven, true) {
            // A stranger can put a replay ahead of a new transfer, and take its turn. But so can its owner, again and again.
            record.served = now;
        }
    }

    /// The bucket and the tag of a known account.
    fn locate(&self, account: &Address) -> Option<(usize, u32)> {
        let hash = (self.is_account)(account).then(|| self.hasher.hash_one(account))?;
        let index = hash as usize % self.bucket_count;
        Some((index, (hash >> 32).max(1) as u32))
    }

    /// The record of a known account. A new one replaces its bucket's oldest.
    fn record(&mut self, account: &Address) -> Option<&mut Record> {
        let (index, tag) = self.locate(account)?;
        self.buckets.resize(self.bucket_count, None);
        let bucket = self.buckets[index].get_or_insert_default();
        let record = (bucket.iter_mut()).min_by_key(|record| (record.tag != tag, record.served))?;
        if record.tag != tag {
            *record = Record {
                tag,
                ..Record::default()
            };
        }
        Some(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Addresses that end in zero are accounts.
    fn rests() -> Rests {
        let mut rests = Rests::new(ahash::RandomState::with_seeds(1, 2, 3, 4), 10_000);
        rests.is_account = Box::new(|address| address.0[31] == 0);
        rests
    }

    fn slot(account: u64, sequence: u64) -> Slot {
        let mut sender = Address([0; 32]);
        sender.0[..8].copy_from_slice(&account.to_le_bytes());
        Slot { sender, sequence }
    }

    #[test]
    fn a_fresh_key_has_not_rested_and_takes_no_memory() {
        let mut rests = rests();
        let mut fresh = slot(1, 0);
        fresh.sender.0[31] = 1;
        assert_eq!(rests.since(fresh), None);
        rests.charge(Instant(5), fresh, false);
        assert!(rests.buckets.is_empty());
    }

    #[test]
    fn a_replay_gains_no_turn_and_spends_none() {
        let mut rests = rests();
        rests.charge(Instant(5), slot(1, 3), true);
        for sequence in [3, 0, 2, 3] {
            assert_eq!(rests.since(slot(1, sequence)), None);
            rests.charge(Instant(9), slot(1, sequence), false);
        }
        assert_eq!(rests.since(slot(1, 4)), Some(Instant(5)));
    }

    #[test]
    fn only_one_turn_that_went_to_replays_is_forgiven() {
        let mut rests = rests();
        let since = [5, 6, 7].map(|now| {
            rests.charge(Instant(now), slot(1, 3), true);
            rests.since(slot(1, 9)).unwrap().0
        });
        assert_eq!(since, [5, 5, 7]);
    }

    #[test]
    fn a_full_table_forgets_those_that_have_rested_longest() {
        let mut rests = rests();
        let count = 40_000;
        (1..=count).for_each(|nth| rests.charge(Instant(nth), slot(nth, 0), true));
        let is_kept = |nth| rests.since(slot(nth, 1)) == Some(Instant(nth));
        assert!(!(1..1_000).any(is_kept));
        assert!((count - 1_000..=count).all(is_kept));
    }
}
