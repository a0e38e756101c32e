//! Holdings: which of the [siblings](super::siblings) was the first to queue each slot of a backlog.
//!
//! That is only a hint. If it is lost, late or mistaken, a transfer is voted on twice, or takes a needless hop.

use super::{
    ids::SiblingId,
    tuning::{recent::KEEP_FOR, siblings::MAX_HOLDINGS},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{SignedTransfer, Slot};
use lantern_safety::Instant;
use prefetch_index::prefetch_index;
use siphasher::sip::SipHasher13;
use std::hash::Hasher;

/// A hash.
type Fingerprint = [u8; 8];

/// A gateway's word that it has checked a transfer's signature, and queued it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    slot: Fingerprint,
    /// Of the transfer and its signature. The holder's secret salt keys it, so no client can make a forgery match.
    bytes: Fingerprint,
}

impl Holding {
    /// That of a gateway with this `salt`.
    pub(super) fn new(signed: &SignedTransfer, salt: u64) -> Self {
        let mut hasher = SipHasher13::new_with_keys(salt, 1);
        hasher.write(&signed.transfer.to_bytes());
        hasher.write(&signed.signature.0);
        Self {
            slot: fingerprint(&signed.transfer.slot()),
            bytes: hasher.finish().to_le_bytes(),
        }
    }
}

fn fingerprint(slot: &Slot) -> Fingerprint {
    let hasher = SipHasher13::new_with_keys(slot.sequence, 0);
    hasher.hash(&slot.sender.0).to_le_bytes()
}

/// Who holds a slot. `None` is this gateway.
pub type Holder = Option<SiblingId>;

/// The latest holdings whose slots hash alike, newest first.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    /// Each has the [`tag`] of its slot, and below that its holder: one for this gateway, and from two for siblings.
    keys: [u64; 8],
    bytes: [Fingerprint; 8],
}

fn tag(slot: Fingerprint) -> u64 {
    u64::from_le_bytes(slot) >> u16::BITS
}

impl Bucket {
    fn find(&self, tag: u64) -> Option<usize> {
        (self.keys.iter()).position(|key| *key != 0 && key >> u16::BITS == tag)
    }

    /// Puts an entry first, in place of the one for its slot or else of the oldest.
    fn put(&mut self, key: u64, bytes: Fingerprint) {
        let replaced = self.find(key >> u16::BITS).unwrap_or(self.keys.len() - 1);
        self.keys.copy_within(..replaced, 1);
        self.bytes.copy_within(..replaced, 1);
        (self.keys[0], self.bytes[0]) = (key, bytes);
    }
}

/// The latest holdings. Each gateway hears of every sibling's, so their rate is the whole network's. In this table one costs a
/// single cache miss, and that can be begun ahead.
pub struct Holdings {
    /// Their number is a power of two, and doubles whenever one is full, until it is at its limit.
    buckets: Vec<Bucket>,
    hasher: ahash::RandomState,
    changed: Instant,
}

impl Holdings {
    pub fn new(hasher: ahash::RandomState) -> Self {
        Self {
            buckets: vec![Bucket::default()],
            hasher,
            changed: Instant::ZERO,
        }
    }

    pub fn of(&self, slot: &Slot) -> Option<(Holder, Holding)> {
        self.get(fingerprint(slot))
    }

    /// Who is known to hold the slot of `holding`.
    pub fn rival_of(&self, holding: Holding) -> Option<Holder> {
        Some(self.get(holding.slot)?.0)
    }

    /// Begins to bring the place of `holding` into the processor's cache.
    pub fn prefetch(&self, holding: Holding) {
        prefetch_index(&self.buckets, self.index(tag(holding.slot)));
    }

    pub fn prefetch_slot(&self, slot: &Slot) {
        prefetch_index(&self.buckets, self.index(tag(fingerprint(slot))));
    }

    fn index(&self, tag: u64) -> usize {
        self.hasher.hash_one(tag) as usize & (self.buckets.len() - 1)
    }

    fn get(&self, slot: Fingerprint) -> Option<(Holder, Holding)> {
        let bucket = &self.buckets[self.index(tag(slot))];
        let at = bucket.find(tag(slot))?;
        let (holder, bytes) = (usize::from(bucket.keys[at] as u16), bucket.bytes[at]);
        Some((holder.checked_sub(2), Holding { slot, bytes }))
    }

    pub fn set(&mut self, now: Instant, holder: Holder, holding: Holding) {
        let tag = tag(holding.slot);
        let is_full =
            |bucket: &Bucket| bucket.keys.last() != Some(&0) && bucket.find(tag).is_none();
        while self.buckets.len() < MAX_HOLDINGS / 8 && is_full(&self.buckets[self.index(tag)]) {
            self.grow();
        }
        let (index, holder) = (self.index(tag), holder.map_or(1, |it| it as u16 + 2));
        self.buckets[index].put(tag << u16::BITS | u64::from(holder), holding.bytes);
        self.changed = now;
    }

    fn grow(&mut self) {
        let twice = vec![Bucket::default(); 2 * self.buckets.len()];
        for Bucket { keys, bytes } in std::mem::replace(&mut self.buckets, twice) {
            for (key, bytes) in keys.into_iter().zip(bytes).rev().filter(|it| it.0 != 0) {
                let index = self.index(key >> u16::BITS);
                self.buckets[index].put(key, bytes);
            }
        }
    }

    /// Frees their memory, once no backlog has been seen `since` the receipts for late copies were forgotten.
    pub fn forget_old(&mut self, now: Instant, since: Instant) {
        if now >= self.changed.max(since) + KEEP_FOR && self.changed > Instant::ZERO {
            *self = Self::new(self.hasher.clone());
        }
    }
}

#[test]
fn none_is_lost_while_the_table_grows_and_after_that_the_oldest_go() {
    let mut holdings = Holdings::new(ahash::RandomState::with_seeds(1, 2, 3, 4));
    let holding = |nth: usize| Holding {
        slot: (nth << 16).to_le_bytes(),
        bytes: nth.to_le_bytes(),
    };
    let mut kept = |added: std::ops::Range<usize>, sought: std::ops::Range<usize>| {
        added.for_each(|nth| holdings.set(Instant(1), (nth % 3).checked_sub(1), holding(nth)));
        let expected = |nth: usize| Some(((nth % 3).checked_sub(1), holding(nth)));
        let is_kept = |nth: &usize| holdings.get(holding(*nth).slot) == expected(*nth);
        sought.filter(is_kept).count()
    };
    assert_eq!(kept(0..50_000, 0..50_000), 50_000);
    let end = 2 * MAX_HOLDINGS;
    assert_eq!(kept(50_000..end, end - 50_000..end), 50_000);
    assert!(kept(0..0, 0..50_000) < 1_000);
}
