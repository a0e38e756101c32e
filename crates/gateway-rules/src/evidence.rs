//! Catching a validator that signs two transfers for one slot.
//!
//! The gateway keeps the votes that it saw for transfers that met a conflict, or that a quorum refused. If it later sees votes for
//! another transfer in the same slot, whoever is in both sets has signed twice.

use super::{Effect, context::Context, tuning::evidence as tuning};
use lantern_core::{BoundedMap, certificate_weight};
use lantern_protocol::{DoubleVote, Generation, Predecessor, Receipt, Slot, Transfer, ValidatorId};
use std::collections::BTreeSet;

pub struct Evidence {
    /// The votes that were seen for a transfer in each slot. They need not be a quorum.
    sightings: BoundedMap<Slot, Receipt>,
    /// One proof against a key is enough.
    caught: BTreeSet<(ValidatorId, Generation)>,
}

impl Evidence {
    pub fn new(context: &Context) -> Self {
        Self {
            sightings: BoundedMap::new(context.hasher(), tuning::MAX_BYTES),
            caught: BTreeSet::new(),
        }
    }

    /// Whether votes for another transfer in its slot have been seen.
    pub fn suspects(&self, transfer: &Transfer) -> bool {
        self.sightings
            .get(&transfer.slot())
            .is_some_and(|seen| seen.transfer() != transfer)
    }

    /// Reports each validator that is among these `votes`, and was seen to vote for another transfer in their slot.
    pub fn compare(&mut self, context: &mut Context, votes: &Receipt) {
        let Some(seen) = self.sightings.get(&votes.transfer().slot()) else {
            return;
        };
        let is_new = |proof: &DoubleVote| self.caught.insert(proof.accused(&context.network));
        let new = DoubleVote::between(seen, votes).filter(is_new);
        context
            .effects
            .extend(new.map(|proof| Effect::Caught(Box::new(proof))));
    }

    /// As [`Self::compare`], and then keeps the votes to compare with later ones.
    pub fn keep(&mut self, context: &mut Context, votes: Receipt) {
        self.compare(context, &votes);
        if votes.certificate.votes.is_empty() {
            return;
        }

        let slot = votes.transfer().slot();
        let run = votes.inclusion.earlier.len() * Predecessor::SIZE;
        let bytes = (certificate_weight(&votes.certificate) + run)
            .max(tuning::MAX_BYTES / tuning::MAX_SLOTS);
        self.sightings.remove(&slot);
        self.sightings.get_or_insert_with(slot, bytes, || votes);
        while self.sightings.pop_oldest_if(|_| false).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lantern_protocol::*;

    const KEYS: [u8; 4] = [0, 1, 2, 3];

    fn key(validator: u8) -> SecretKey {
        SecretKey::from_seed(&[validator; 32])
    }

    fn context() -> Context {
        let member = |id: u8| Member {
            name: id.to_string(),
            key: key(id).address(),
        };
        let genesis = Genesis {
            version: Genesis::VERSION,
            name: "unit".into(),
            test: true,
            decimals: 0,
            epoch: 0,
            validators: KEYS.map(member).into(),
            parameters: Parameters::default(),
            supply: 1,
            state: State {
                transfers: 0,
                accounts: 1,
                manifest: Digest::default(),
            },
            asset: String::new(),
        };
        Context::new(Network::new(genesis).unwrap().into(), <_>::default(), 0)
    }

    /// Votes for a transfer of `amount`, each padded with so many shortfalls. Nothing here checks them.
    fn votes(context: &Context, sequence: u64, amount: u64, padding: u16) -> Receipt {
        let transfer = Transfer {
            sender: Address([1; 32]),
            sequence,
            recipient: Address([2; 32]),
            amount,
            reference: <_>::default(),
        };
        let signature = Signature::default();
        let signed = SignedBatch::new(
            0,
            vec![SignedTransfer {
                transfer,
                signature,
            }],
        )
        .unwrap();
        let header = signed.batch.header();
        let shortfalls = (1..=padding).map(|run| Shortfall { run, accepted: 0 });
        let vote = Vote::new(&context.network, 3, &key(3), &header, shortfalls.collect());
        Receipt {
            inclusion: InclusionBuilder::new(&signed.batch).inclusion(0),
            certificate: Certificate {
                header,
                votes: vec![vote; 100],
            },
        }
    }

    /// Keeps votes in 300 slots. Returns the ones that it still has, and what each weighs.
    fn kept(padding: u16) -> (Vec<u64>, usize) {
        let mut context = context();
        let mut evidence = Evidence::new(&context);
        for sequence in 0..300 {
            let votes = votes(&context, sequence, 1, padding);
            evidence.keep(&mut context, votes);
        }
        let is_kept =
            |&sequence: &u64| evidence.suspects(votes(&context, sequence, 2, 0).transfer());
        let weight = certificate_weight(&votes(&context, 0, 1, padding).certificate);
        ((0..300).filter(is_kept).collect(), weight)
    }

    #[test]
    fn the_newest_slots_are_kept_and_fewer_if_their_votes_are_padded() {
        let newest = |count: usize| Vec::from_iter(300 - count as u64..300);
        assert_eq!(kept(0).0, newest(tuning::MAX_SLOTS));

        let (slots, weight) = kept(2_000);
        assert!(weight * tuning::MAX_SLOTS > 4 * tuning::MAX_BYTES);
        assert_eq!(slots, newest(tuning::MAX_BYTES / weight));
    }
}
