//! Round two's count: for which queries we have followed the barriers of a quorum.
//!
//! Each query is a read of its own, and the argument for freshness holds for it alone. So a validator counts towards a query
//! only once we have followed its feed to a barrier that covers that query, and it counts only once.

use lantern_protocol::{PartBarrier, Position, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

/// One validator's barriers.
#[derive(Debug, Default)]
struct Signer {
    /// Those that we have yet to reach: its earliest in part, and its earliest whole one. A validator that stays behind would
    /// never reach the latest.
    ahead: [Option<PartBarrier>; 2],
    /// Once we have reached any: the queries that none of those covered.
    uncovered: Option<Vec<u16>>,
}

#[derive(Debug)]
pub(super) struct Barriers {
    queries: usize,
    signers: BTreeMap<ValidatorId, Signer>,
    /// The honest voter may be any signer, so a lock that any of them skipped makes its query undecided.
    pub skipped: BTreeSet<u16>,
}

impl Barriers {
    pub fn new(queries: usize) -> Self {
        Self {
            queries,
            signers: BTreeMap::new(),
            skipped: BTreeSet::new(),
        }
    }

    pub fn add(&mut self, signer: ValidatorId, mut part: PartBarrier) {
        for listed in [&mut part.waiting, &mut part.barrier.skipped] {
            listed.retain(|&query| usize::from(query) < self.queries);
            listed.shrink_to_fit();
        }
        let signer = self.signers.entry(signer).or_default();
        let kept = &mut signer.ahead[usize::from(part.waiting.is_empty())];

        // The feed of an earlier incarnation is gone.
        let rank = |part: &PartBarrier| {
            let Position { incarnation, index } = part.barrier.position;
            (incarnation, std::cmp::Reverse(index))
        };
        if kept.as_ref().map(rank) <= Some(rank(&part)) {
            *kept = Some(part);
        }
    }

    /// Counts the barriers that we have now reached. Returns whether there were any.
    pub fn follow(&mut self, mut has_reached: impl FnMut(ValidatorId, Position) -> bool) -> bool {
        let mut is_news = false;
        for (&id, signer) in &mut self.signers {
            for kept in &mut signer.ahead {
                let Some(PartBarrier { barrier, waiting }) =
                    kept.take_if(|part| has_reached(id, part.barrier.position))
                else {
                    continue;
                };
                is_news = true;
                self.skipped.extend(barrier.skipped);
                match &mut signer.uncovered {
                    Some(before) => before.retain(|query| waiting.binary_search(query).is_ok()),
                    None => signer.uncovered = Some(waiting),
                }
            }
        }
        is_news
    }

    /// Once we have reached barriers of a `quorum`: for each query, whether as many cover it.
    pub fn ready(&self, quorum: usize) -> Option<Vec<bool>> {
        let reached = (self.signers.values()).filter_map(|signer| signer.uncovered.as_ref());
        let spare = reached.clone().count().checked_sub(quorum)?;
        let mut missing = vec![0; self.queries];
        for &query in reached.flatten() {
            missing[usize::from(query)] += 1;
        }
        Some(missing.into_iter().map(|count| count <= spare).collect())
    }
}
