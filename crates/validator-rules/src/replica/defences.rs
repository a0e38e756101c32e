//! What callers may have logged, and whom the operator shuns.
//!
//! A cut fails if one validator has far more news than the others can fetch in seconds. So news that a caller brings unasked is
//! metered. Feeds are not, since a follower cannot tell a liar's news from an honest holder's. Only an operator can, and then shuns
//! the liar. Neither bears on safety: whatever is refused may be brought again. See `journal/decisions/small-proofs.md`.

use super::Replica;
use crate::{
    caller::Source,
    tuning::deliveries::{BURST, BYTES_PER_DELIVERY, PER_SECOND},
};
use lantern_protocol::{Entry, ValidatorId};
use lantern_safety::Instant;
use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU16,
};

/// An operator's settings against attacks on checkpoints.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Defences {
    /// How many entries a second listed gateways may have logged for others, and again everyone else together.
    pub deliveries_per_s: NonZeroU16,
    /// The peers from which no entry is taken, unless we need it to get to vote. They still get votes and answers.
    pub shunned: BTreeSet<ValidatorId>,
}

impl Default for Defences {
    fn default() -> Self {
        Self {
            deliveries_per_s: PER_SECOND,
            shunned: BTreeSet::new(),
        }
    }
}

/// When what has been logged is paid for, in microseconds. Each listed gateway has a meter, and all other callers have one.
#[derive(Debug, Default)]
pub(super) struct Meters(BTreeMap<Option<u16>, u64>);

impl Meters {
    fn of(&mut self, source: Source) -> &mut u64 {
        let gateway = match source {
            Source::Gateway(gateway) => Some(gateway),
            Source::Validator(_) | Source::Stranger(_) => None,
        };
        self.0.entry(gateway).or_default()
    }

    /// How many meters share the rate of `source`'s just `now`. The gateways that are in debt have equal parts of one.
    fn sharers(&self, source: Source, now: u64) -> u64 {
        let Source::Gateway(ours) = source else {
            return 1;
        };
        let gateways = self.0.range(Some(0)..);
        (gateways.filter(|&(&gateway, &paid_at)| gateway == Some(ours) || paid_at > now)).count()
            as u64
    }
}

impl Replica {
    pub fn set_defences(&mut self, defences: Defences) {
        self.defences = defences;
    }

    pub fn shuns(&self, source: Source) -> bool {
        let is_shunned = |peer| peer != self.me && self.defences.shunned.contains(&peer);
        source.validator().is_some_and(is_shunned)
    }

    /// Learns an entry, unless the meter of its caller has run out. Returns whether it held news.
    pub(super) fn learn_metered(&mut self, from: Source, entry: Entry) -> Option<bool> {
        let micros = |time: Instant| time.0 * 1_000;
        if *self.meters.of(from) >= micros(self.now.steady + BURST) {
            return None;
        }

        let (end, weight) = (self.safety.wal().end(), self.log_weight());
        let is_news = self.learn(entry, None);
        let records = self.safety.wal().end().0 - end.0;
        let deliveries = records + (self.log_weight() - weight) / BYTES_PER_DELIVERY;
        let sharers = self.meters.sharers(from, micros(self.now.steady));
        let cost =
            sharers * deliveries * 1_000_000 / u64::from(self.defences.deliveries_per_s.get());
        let paid_at = self.meters.of(from);
        *paid_at = micros(self.now.steady).max(*paid_at) + cost;
        Some(is_news)
    }
}
