//! Round two's count: for which queries we have followed the barriers of a quorum.
//!
//! Each query is a read of its own, and the argument for freshness holds for it alone. So a validator counts towards a query
//! only once we have followed its feed to a barrier that covers that query, and it counts only once.

use lantern_protocol::{PartBarrier, Position, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

/// A barrier that we have yet to reach. Every tick goes over these, so they are small.
#[derive(Debug)]
struct Ahead {
    position: Position,
    skipped: Box<[u16]>,
    waiting: Box<[u16]>,
}

/// Of each signer's, the earliest are kept, since a validator that stays behind would never reach the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kept {
    EarliestPart,
    /// It covers more, and may have come before the earliest was reached.
    LatestPart,
    EarliestWhole,
}

#[derive(Debug)]
pub(super) struct Barriers {
    queries: usize,
    ahead: BTreeMap<(ValidatorId, Kept), Ahead>,
    /// For each signer of which we have reached any: the queries that none of those covered.
    uncovered: BTreeMap<ValidatorId, Vec<u16>>,
    /// The honest voter may be any signer, so a lock that any of them skipped makes its query undecided.
    pub skipped: BTreeSet<u16>,
}

impl Barriers {
    pub fn new(queries: usize) -> Self {
        Self {
            queries,
            ahead: BTreeMap::new(),
            uncovered: BTreeMap::new(),
            skipped: BTreeSet::new(),
        }
    }

    pub fn add(&mut self, signer: ValidatorId, part: PartBarrier) {
        let of_this_read = |mut listed: Vec<u16>| {
            listed.retain(|&query| usize::from(query) < self.queries);
            listed.into_boxed_slice()
        };
        let new = Ahead {
            position: part.barrier.position,
            skipped: of_this_read(part.barrier.skipped),
            waiting: of_this_read(part.waiting),
        };
        let kind = match new.waiting.is_empty() {
            true => (signer, Kept::EarliestWhole),
            false => (signer, Kept::EarliestPart),
        };

        // The feed of an earlier incarnation is gone.
        let rank = |one: &Ahead| {
            let Position { incarnation, index } = one.position;
            (incarnation, std::cmp::Reverse(index))
        };
        if self.ahead.get(&kind).map(rank) <= Some(rank(&new)) {
            self.ahead.insert(kind, new);
        } else if kind.1 == Kept::EarliestPart {
            self.ahead.insert((signer, Kept::LatestPart), new);
        }
    }

    /// Counts the barriers that we have now reached. Returns whether there were any.
    pub fn follow(&mut self, mut has_reached: impl FnMut(ValidatorId, Position) -> bool) -> bool {
        let mut is_news = false;
        let reached =
            (self.ahead).extract_if(.., |&(signer, _), one| has_reached(signer, one.position));
        for (
            (signer, _),
            Ahead {
                skipped, waiting, ..
            },
        ) in reached
        {
            is_news = true;
            self.skipped.extend(skipped);
            (self.uncovered.entry(signer))
                .and_modify(|before| before.retain(|query| waiting.binary_search(query).is_ok()))
                .or_insert(waiting.into());
        }
        is_news
    }

    /// How many signers' barriers, of those that we have reached, cover every query.
    pub fn whole(&self) -> usize {
        self.uncovered.values().filter(|it| it.is_empty()).count()
    }

    /// Once we have reached barriers of a `quorum`: for each query, whether as many cover it.
    pub fn ready(&self, quorum: usize) -> Option<Vec<bool>> {
        let reached = self.uncovered.values();
        let spare = reached.len().checked_sub(quorum)?;
        let mut missing = vec![0; self.queries];
        for &query in reached.flatten() {
            missing[usize::from(query)] += 1;
        }
        Some(missing.into_iter().map(|count| count <= spare).collect())
    }
}
