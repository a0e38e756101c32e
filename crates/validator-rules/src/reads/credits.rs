//! Saying which payments an answer to a read counted.
//!
//! The history numbers slots as they settle, so an answer counted exactly those up to the number that it had then reached.
//! That number is kept for the latest answers, by the root that was signed. Nothing is kept for an account or for a
//! reader, and a payment costs nothing more. A question takes one look-up for each slot that it names.

use crate::{
    caller::Return,
    net::{LongAnswers, Net},
    replica::Replica,
    tuning::reads::{ANSWERS_KEPT, SLOTS_PER_SIGNATURE},
};
use lantern_protocol::{
    Credits, CreditsQuery, Digest, Nonce, ReadPlace,
    wire::{Reply, RequestError},
};
use lantern_safety::Instant;
use std::collections::{BTreeMap, VecDeque};

/// The reads that were lately answered.
#[derive(Debug)]
pub(super) struct Answers {
    numbering: Nonce,
    places: BTreeMap<Digest, u64>,
    /// Oldest first.
    roots: VecDeque<Digest>,
    /// These questions have an allowance of their own, so that those about frozen accounts cannot use it up.
    allowance: LongAnswers,
}

impl Answers {
    /// No other load of this validator's ledger may have the same `numbering`.
    pub fn new(numbering: Nonce) -> Self {
        Self {
            numbering,
            places: BTreeMap::new(),
            roots: VecDeque::new(),
            allowance: LongAnswers::default(),
        }
    }

    /// Notes that `root` has just been signed. If it was signed before, it counted the same payments then.
    pub fn note(&mut self, replica: &Replica, root: Digest) {
        if self.places.contains_key(&root) {
            return;
        }
        self.places.insert(root, *replica.remembered_places().end());
        self.roots.push_back(root);
        if self.roots.len() > ANSWERS_KEPT {
            let oldest = self.roots.pop_front().expect("there are too many");
            self.places.remove(&oldest);
        }
    }

    pub fn on_query(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        to: Return,
        query: &CreditsQuery,
    ) -> Result<(), RequestError> {
        let cost = query.slots.len() / SLOTS_PER_SIGNATURE;
        (self.allowance).charge(replica.now().steady, to.source, cost)?;

        let read = query.roots.iter().find_map(|&root| {
            let place = *self.places.get(&root)?;
            Some(ReadPlace { root, place })
        });
        // A forgotten slot passes for one that every answer counted.
        let forgotten = replica.remembered_places().start() - 1;
        let places = query.slots.iter().map(|&slot| replica.place_of(slot));
        let page = replica.safety().sign_claim(Credits {
            asked: query.id(),
            numbering: self.numbering,
            read: read.filter(|read| read.place >= forgotten),
            places: places.collect(),
            committee: replica.safety().committee().number(),
        });
        net.reply_pending(replica, to, page.map(Reply::Credits));
        Ok(())
    }

    pub fn tick(&mut self, now: Instant) {
        self.allowance.forget_idle(now);
    }
}
