//! The receipts of the last few seconds of a backlog.
//!
//! In a backlog wallets send copies, and some cross their receipt on the way. Such a copy no longer finds its transfer in
//! the pool, so validators would vote on it again, just when they have least to spare. It gets the same receipt instead.

use super::{Effect, Ticket, context::Context, tuning::recent as tuning};
use hashbrown::HashMap;
use lantern_protocol::{Bundle, Inclusion, Slot, Transfer};
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Counts the bundles that were ever kept.
type BundleNumber = u64;

pub struct Recent {
    /// Oldest first, each with the time at which it was made.
    bundles: VecDeque<(Instant, Bundle)>,
    oldest: BundleNumber,
    receipts: usize,
    /// The bundle that holds each slot's receipt, and where.
    by_slot: HashMap<Slot, (BundleNumber, usize), ahash::RandomState>,
    /// Which receipts of each bundle each ticket waits for.
    owed: BTreeMap<(BundleNumber, Ticket), BTreeSet<usize>>,
    copies: usize,
    next_answer: Instant,
}

impl Recent {
    pub fn new(context: &Context) -> Self {
        Self {
            bundles: VecDeque::new(),
            oldest: 0,
            receipts: 0,
            by_slot: HashMap::with_hasher(context.hasher()),
            owed: BTreeMap::new(),
            copies: 0,
            next_answer: Instant::ZERO,
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.bundles.is_empty()
    }

    pub fn keep(&mut self, now: Instant, bundle: Bundle) {
        let number = self.oldest + self.bundles.len() as BundleNumber;
        for (index, inclusion) in bundle.inclusions.iter().enumerate() {
            self.by_slot
                .insert(inclusion.transfer.slot(), (number, index));
        }
        self.receipts += bundle.inclusions.len();
        self.bundles.push_back((now, bundle));
    }

    /// If it has the receipt of `transfer`, sees that `ticket` gets it, and returns true.
    pub fn answer(&mut self, ticket: Ticket, transfer: &Transfer) -> bool {
        let Some(&(number, index)) = self.by_slot.get(&transfer.slot()) else {
            return false;
        };
        if self.copies >= tuning::MAX_RECEIPTS
            || self.bundle(number).inclusions[index].transfer != *transfer
        {
            return false;
        }

        self.copies += 1;
        self.owed.entry((number, ticket)).or_default().insert(index);
        true
    }

    /// Sends what is owed, if that is due, and only then forgets what is old.
    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        if now < self.next_answer {
            return;
        }
        self.next_answer = now + tuning::ANSWER_INTERVAL;

        self.copies = 0;
        for ((number, ticket), indexes) in std::mem::take(&mut self.owed) {
            let kept = self.bundle(number);
            let inclusions = indexes
                .into_iter()
                .map(|index| kept.inclusions[index].clone())
                .collect();
            let bundle = Bundle {
                inclusions,
                certificate: kept.certificate.clone(),
            };
            context
                .effects
                .push_back(Effect::Confirmed { ticket, bundle });
        }

        while let Some((_, bundle)) = self.bundles.pop_front_if(|(made, _)| {
            now >= *made + tuning::KEEP_FOR || self.receipts > tuning::MAX_RECEIPTS
        }) {
            bundle
                .inclusions
                .iter()
                .for_each(|inclusion| self.forget(inclusion));
            self.receipts -= bundle.inclusions.len();
            self.oldest += 1;
        }
    }

    fn bundle(&self, number: BundleNumber) -> &Bundle {
        &self.bundles[(number - self.oldest) as usize].1
    }

    /// Forgets a receipt of the oldest bundle, unless a later one has it too.
    fn forget(&mut self, inclusion: &Inclusion) {
        let slot = inclusion.transfer.slot();
        if self
            .by_slot
            .get(&slot)
            .is_some_and(|(number, _)| *number == self.oldest)
        {
            self.by_slot.remove(&slot);
        }
    }
}
