//! The long receipts that are in the log, so that a longer one for the same run is logged without what it repeats.
//!
//! Each receipt holds its run from the start, so a run that is delivered one receipt at a time would be logged by its square.
//! If each extended the last, it would take thousands of records to read one. So a receipt extends one that added at least twice
//! as much as it does. Then it takes a dozen at most, and each transfer is logged a few times.

use crate::tuning::replica::MAX_LONG_RUNS;
use lantern_protocol::{BASE_DEPTH, Digest, Entry, Receipt, Slot, encode};
use lantern_safety::{Extension, LogIndex};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug)]
struct Link {
    record: LogIndex,
    /// How many transfers come before the receipt's own, and their hash.
    earlier: usize,
    hash: Digest,
    /// The hash of its first path and its certificate.
    proof: Digest,
}

/// By each run's first slot: a receipt that was logged whole, and then each that extends the one before.
#[derive(Debug, Default)]
pub(super) struct LongRuns(BTreeMap<Slot, Vec<Link>>);

/// How a long receipt will be logged, if it is news.
pub(super) struct Plan {
    start: Slot,
    /// The links that it follows, and its own.
    kept: Vec<Link>,
    own: Link,
    pub extension: Option<Extension>,
}

fn hash_of_earlier(receipt: &Receipt, count: usize) -> Digest {
    Digest::of(&[&encode(&&receipt.inclusion.earlier[..count])])
}

impl LongRuns {
    /// For an `entry` whose `record` would be this one.
    pub fn plan(&self, entry: &Entry, record: LogIndex) -> Option<Plan> {
        let Entry::Receipt(run) = entry else {
            return None;
        };
        let receipt = run.receipt();
        let earlier = receipt.inclusion.earlier.len();
        if earlier < BASE_DEPTH.into() {
            return None;
        }

        let start = entry.transfers()[0].slot();
        let mut kept = self.0.get(&start).cloned().unwrap_or_default();
        while let Some((last, before)) = kept.split_last() {
            let added = last.earlier - before.last().map_or(0, |link| link.earlier);
            if last.earlier < earlier
                && added >= 2 * (earlier - last.earlier)
                && last.hash == hash_of_earlier(receipt, last.earlier)
            {
                break;
            }
            kept.pop();
        }

        let first_path = encode(&&receipt.inclusion.first_path[..]);
        let own = Link {
            record,
            earlier,
            hash: hash_of_earlier(receipt, earlier),
            proof: Digest::of(&[&first_path, &encode(&receipt.certificate)]),
        };
        let extend = |base: &Link| {
            Extension::new(receipt, base.record, base.earlier, base.proof == own.proof)
        };
        let extension = kept.last().map(extend);
        Some(Plan {
            start,
            kept,
            own,
            extension,
        })
    }

    /// Returns the oldest other record that it takes to read the receipt, if there is one.
    pub fn on_logged(&mut self, mut plan: Plan) -> Option<LogIndex> {
        let oldest = plan.kept.first().map(|link| link.record);
        if self.0.len() >= MAX_LONG_RUNS && !self.0.contains_key(&plan.start) {
            self.0.clear();
        }
        plan.kept.push(plan.own);
        self.0.insert(plan.start, plan.kept);
        oldest
    }

    /// Stops referring to the records before `index`, so that they can be pruned.
    pub fn release_records(&mut self, index: LogIndex) {
        self.0.retain(|_, links| links[0].record >= index);
    }
}
