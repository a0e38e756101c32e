//! The validators' results for one read. A result may answer only some of the queries, and a query is proved by any quorum that answer it.

use super::kinds::{Answer, Kind};
use crate::Response;
use lantern_protocol::{Read, Signature, ValidatorId, merkle::Tree};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// One validator's result, whose counters match the root that it signed.
struct Checked<Q: Kind> {
    counters: Vec<Option<Q::Counters>>,
    unanswered: usize,
    tree: Arc<Tree>,
    signature: Signature,
}

impl<Q: Kind> Checked<Q> {
    fn answers(&self, leaves: &Range<usize>) -> bool {
        self.unanswered == 0 || self.counters[leaves.clone()].iter().all(Option::is_some)
    }

    fn counters(&self, leaves: &Range<usize>) -> Option<Vec<Q::Counters>> {
        self.counters[leaves.clone()].iter().copied().collect()
    }
}

pub struct Results<Q: Kind> {
    fullest: BTreeMap<ValidatorId, Checked<Q>>,
    whole: usize,
}

impl<Q: Kind> Results<Q> {
    pub fn new() -> Self {
        Self {
            fullest: BTreeMap::new(),
            whole: 0,
        }
    }

    /// Keeps a result if it answers more than its signer's last, and its counters are what was signed. Says whether it did.
    pub fn add(&mut self, read: &Read<Q>, (counters, result): Answer<Q>) -> bool {
        let unanswered = counters.iter().filter(|leaf| leaf.is_none()).count();
        let last = self.fullest.get(&result.signer);
        if last.is_some_and(|last| last.unanswered <= unanswered)
            || counters.len() != read.queries.len()
        {
            return false;
        }

        let root_of = |tree: &Tree| read.result(tree.root());
        let twin = (self.fullest.values()).find(|it| root_of(&it.tree) == result.statement);
        let tree = match twin.filter(|twin| twin.counters == counters) {
            Some(twin) => twin.tree.clone(),
            None => Arc::new(read.part_tree(counters.iter().copied())),
        };
        if read.result(tree.root()) != result.statement {
            return false;
        }

        let checked = Checked {
            counters,
            unanswered,
            tree,
            signature: result.signature,
        };
        self.fullest.insert(result.signer, checked);
        self.whole += usize::from(unanswered == 0);
        true
    }

    /// How many validators have given a result of any kind.
    pub fn heard(&self) -> usize {
        self.fullest.len()
    }

    /// How many have answered every query.
    pub fn whole(&self) -> usize {
        self.whole
    }

    pub fn is_whole(&self, validator: ValidatorId) -> bool {
        (self.fullest.get(&validator)).is_some_and(|result| result.unanswered == 0)
    }

    /// Whether `validator` has answered all the queries at `leaves`.
    pub fn has_answered(&self, validator: ValidatorId, leaves: &Range<usize>) -> bool {
        (self.fullest.get(&validator)).is_some_and(|result| result.answers(leaves))
    }

    /// How many have answered all the queries at `leaves`.
    pub fn witnesses(&self, leaves: &Range<usize>) -> usize {
        let results = self.fullest.values();
        results.filter(|one| one.answers(leaves)).count()
    }

    pub fn list_proof(&self, read: &Read<Q>, leaves: &Range<usize>, quorum: usize) -> Response {
        let witnesses = self.fullest.iter().filter(|(_, it)| it.answers(leaves));
        let mut witnesses = Vec::from_iter(witnesses.take(quorum));
        // Those that agree are then neighbours, and list no changes.
        witnesses.sort_by_key(|(_, it)| it.tree.root());
        let all = witnesses.into_iter().filter_map(|(&signer, it)| {
            Some((
                signer,
                it.counters(leaves)?,
                it.tree.edges(leaves.clone()),
                it.signature,
            ))
        });
        Q::list_proof(read, leaves.start as u32, all).expect("no call lists another kind")
    }

    pub fn proof(&self, read: &Read<Q>, leaf: usize, quorum: usize) -> Response {
        let witnesses = self.fullest.iter().filter_map(|(&signer, result)| {
            Some((
                signer,
                result.counters[leaf]?,
                result.tree.path(leaf),
                result.signature,
            ))
        });
        Q::proof(read, leaf as u32, witnesses.take(quorum))
    }
}
