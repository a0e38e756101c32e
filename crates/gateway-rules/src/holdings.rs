//! Holdings: which of the [siblings](super::siblings) was the first to queue each slot of a backlog.
//!
//! That is only a hint. If it is lost, late or mistaken, a transfer is voted on twice, or takes a needless hop.

use super::{
    siblings::SiblingId,
    tuning::{recent::KEEP_FOR, siblings::MAX_HOLDINGS},
};
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use lantern_protocol::{SignedTransfer, Slot};
use lantern_safety::Instant;
use siphasher::sip::SipHasher13;
use std::hash::Hasher;

/// A hash. Every sibling keeps every holding, so it needs no alignment.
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

/// The latest holdings.
pub struct Holdings {
    /// The newer first. A sibling is kept as its number plus one.
    generations: [HashMap<Fingerprint, (u16, Fingerprint), ahash::RandomState>; 2],
    changed: Instant,
}

impl Holdings {
    pub fn new(hasher: ahash::RandomState) -> Self {
        Self {
            generations: [hasher.clone(), hasher].map(HashMap::with_hasher),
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

    fn get(&self, slot: Fingerprint) -> Option<(Holder, Holding)> {
        let &(number, bytes) = self.generations.iter().find_map(|it| it.get(&slot))?;
        Some((usize::from(number).checked_sub(1), Holding { slot, bytes }))
    }

    pub fn set(&mut self, now: Instant, holder: Holder, holding: Holding) {
        if self.generations[0].len() >= MAX_HOLDINGS {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        let number = holder.map_or(0, |sibling| sibling as u16 + 1);
        self.generations[0].insert(holding.slot, (number, holding.bytes));
        self.changed = now;
    }

    /// Frees their memory, once no backlog has been seen `since` the receipts for late copies were forgotten.
    pub fn forget_old(&mut self, now: Instant, since: Instant) {
        if now >= self.changed.max(since) + KEEP_FOR {
            for generation in &mut self.generations {
                generation.clear();
                generation.shrink_to_fit();
            }
        }
    }
}
