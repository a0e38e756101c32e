//! The latest receipts of a backlog.
//!
//! In a backlog wallets send copies, and some cross their receipt on the way. Such a copy no longer finds its transfer in
//! the pool, so validators would vote on it again, just when they have least to spare. It gets the same receipt instead.

use super::{Effect, Ticket, context::Context, tuning::recent as tuning};
use crate::limits::BoundedMap;
use lantern_protocol::{Bundle, Slot, Transfer};
use lantern_safety::Instant;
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
    /// How many that is in all.
    copies: usize,
    next_answer: Instant,
}

impl Recent {
    pub fn new(context: &Context) -> Self {
        Self {
            receipts: BoundedMap::new(context.hasher(), tuning::MAX_RECEIPTS),
            bundles: 0,
            owed: BTreeMap::new(),
            copies: 0,
            next_answer: Instant::ZERO,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.copies > 0
    }

    pub fn keep(&mut self, bundle: Bundle) {
        self.bundles += 1;
        let kept = Arc::new(Kept {
            number: self.bundles,
            bundle,
        });
        for (index, inclusion) in kept.bundle.inclusions.iter().enumerate() {
            self.receipts
                .get_or_insert_with(inclusion.transfer.slot(), 1, || (kept.clone(), index));
        }
    }

    /// If it has the receipt of `transfer`, sees that `ticket` gets it, and returns true.
    pub fn answer(&mut self, ticket: Ticket, transfer: &Transfer) -> bool {
        let Some((kept, index)) = self.receipts.get(&transfer.slot()) else {
            return false;
        };
        if self.copies >= tuning::MAX_RECEIPTS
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

    /// Forgets what there is no room or no more need for, and sends what is owed if that is due.
    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        while self.receipts.pop_oldest_if(|_| false).is_some() {}
        if now >= context.siblings.backlog_at().unwrap_or_default() + tuning::KEEP_FOR {
            std::iter::from_fn(|| self.receipts.pop_oldest_if(|_| true))
                .take(tuning::FORGOTTEN_AT_ONCE)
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
            let bundle = Bundle {
                inclusions: inclusions.collect(),
                certificate: kept.bundle.certificate.clone(),
            };
            context
                .effects
                .push_back(Effect::Confirmed { ticket, bundle });
        }
    }
}
