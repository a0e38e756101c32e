//! The latest receipts of a backlog.
//!
//! In a backlog wallets send copies, and some cross their receipt on the way. Such a copy no longer finds its transfer in
//! the pool, so validators would vote on it again, just when they have least to spare. It gets the same receipt instead.
//!
//! They are limited by their bytes, and not by their number. A receipt's votes list every run of its batch that they refused,
//! so anyone can make receipts a hundred times their usual size, by sending unfunded transfers.

use super::{
    Ticket,
    context::Context,
    tuning::{CHORES_AT_ONCE, recent as tuning},
};
use lantern_core::{BoundedMap, certificate_weight};
use lantern_protocol::{Bundle, Slot, Transfer};
use lantern_safety::{Hasher, Instant};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Receipts that share a certificate.
struct Kept {
    /// Counts the bundles that were ever kept.
    number: u64,
    bundle: Bundle,
}

pub struct Recent {
    /// The bundle that holds each slot's receipt, and where.
    receipts: BoundedMap<Slot, (Arc<Kept>, usize)>,
    bundles: u64,
    /// Which receipts of each bundle each ticket waits for.
    owed: BTreeMap<(u64, Ticket), (Arc<Kept>, BTreeSet<usize>)>,
    /// How many that is in all. It is no more than there can be receipts.
    copies: usize,
    next_answer: Instant,
}

impl Recent {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            receipts: BoundedMap::new(hasher, tuning::MAX_BYTES),
            bundles: 0,
            owed: BTreeMap::new(),
            copies: 0,
            next_answer: Instant::ZERO,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.copies > 0
    }

    /// Keeps receipts from a batch of `batch_length` transfers, and forgets the oldest if there is no room.
    pub fn keep(&mut self, bundle: Bundle, batch_length: usize) {
        // A receipt may keep its whole run in memory, however little of that run was confirmed.
        let shared = certificate_weight(&bundle.certificate) + batch_length * Transfer::SIZE;
        let bytes = tuning::RECEIPT_BYTES + shared.div_ceil(bundle.inclusions.len());

        self.bundles += 1;
        let kept = Arc::new(Kept {
            number: self.bundles,
            bundle,
        });
        for (index, inclusion) in kept.bundle.inclusions.iter().enumerate() {
            self.receipts
                .get_or_insert_with(inclusion.transfer.slot(), bytes, || (kept.clone(), index));
        }
        while self.receipts.pop_oldest_if(|_| false).is_some() {}
    }

    /// If it has the receipt of `transfer`, sees that `ticket` gets it, and returns true.
    pub fn answer(&mut self, ticket: Ticket, transfer: &Transfer) -> bool {
        let Some((kept, index)) = self.receipts.get(&transfer.slot()) else {
            return false;
        };
        if self.copies >= tuning::MAX_BYTES / tuning::RECEIPT_BYTES
            || kept.bundle.inclusions[*index].transfer != *transfer
        {
            return false;
        }

        self.copies += 1;
        let (_, indexes) = self
            .owed
            .entry((kept.number, ticket))
            .or_insert_with(|| (kept.clone(), BTreeSet::new()));
        indexes.insert(*index);
        true
    }

    /// Forgets what there is no more need for, and sends what is owed if that is due.
    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        if now >= context.siblings.backlog_at().unwrap_or_default() + tuning::KEEP_FOR {
            std::iter::from_fn(|| self.receipts.pop_oldest_if(|_| true))
                .take(CHORES_AT_ONCE)
                .for_each(drop);
        }

        if now < self.next_answer {
            return;
        }
        self.next_answer = now + tuning::ANSWER_INTERVAL;

        self.copies = 0;
        for ((_, ticket), (kept, indexes)) in std::mem::take(&mut self.owed) {
            let inclusions = indexes
                .into_iter()
                .map(|index| kept.bundle.inclusions[index].clone());
            let certificate = kept.bundle.certificate.clone();
            context.confirm(ticket, inclusions.collect(), certificate.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lantern_protocol::{
        Address, Certificate, InclusionBuilder, Reference, Shortfall, Signature, SignedBatch,
        SignedTransfer, Vote,
    };

    /// Keeps 5,000 receipts, each the only one of its batch, with 67 votes that each list so many `refused` runs. Returns how many remain.
    fn remaining(refused: u16, batch_length: usize) -> usize {
        let signature = Signature([0; 64]);
        let shortfalls = (0..refused).map(|run| Shortfall { run, accepted: 0 });
        let vote = Vote {
            voter: 0,
            shortfalls: shortfalls.collect(),
            signature,
        };
        let mut recent = Recent::new(Hasher::with_seeds(1, 2, 3, 4));

        for sequence in 0..5_000 {
            let transfer = Transfer {
                sender: Address([1; 32]),
                sequence,
                recipient: Address([2; 32]),
                amount: 1,
                reference: Reference::default(),
            };
            let batch = SignedBatch::new(
                0,
                vec![SignedTransfer {
                    transfer,
                    signature,
                }],
            )
            .unwrap()
            .batch;
            let bundle = Bundle {
                inclusions: vec![InclusionBuilder::new(&batch).inclusion(0)],
                certificate: Certificate {
                    header: batch.header(),
                    votes: vec![vote.clone(); 67],
                },
            };

            recent.keep(bundle, batch_length);
            assert!(recent.receipts.get(&transfer.slot()).is_some());
        }
        recent.receipts.values_mut().count()
    }

    #[test]
    fn receipts_that_refused_transfers_have_swollen_are_forgotten_sooner() {
        assert_eq!(remaining(0, 1), 5_000);

        let votes_bytes = 67 * 2_000 * size_of::<Shortfall>();
        assert!(remaining(2_000, 1) * votes_bytes <= tuning::MAX_BYTES);

        let run_bytes = 4_096 * Transfer::SIZE;
        assert!(remaining(0, 4_096) * run_bytes <= tuning::MAX_BYTES);
    }
}
