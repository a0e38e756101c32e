//! The validators' results for one read. A result may answer only some of the queries, and a query is proved by any quorum that
//! answer it.
//!
//! Validators that sign the same are kept together. Their tree is built only when a proof needs it, since that is most of what a
//! large read costs a gateway. Until then nothing shows that their counters are what they signed.

use super::kinds::{Answer, Kind};
use crate::Response;
use lantern_protocol::{
    CompactProof, Network, Read, Reading as _, Signature, ValidatorId, merkle::Tree,
};
use std::{cmp::Reverse, ops::Range};

/// One result, and all whose fullest it is.
struct Version<Q: Kind> {
    counters: Vec<Option<Q::Counters>>,
    unanswered: usize,
    result: Q::Result,
    tree: Option<Tree>,
    signers: Vec<(ValidatorId, Signature)>,
}

impl<Q: Kind> Version<Q> {
    fn answers(&self, leaves: &Range<usize>) -> bool {
        self.unanswered == 0 || self.counters[leaves.clone()].iter().all(Option::is_some)
    }

    fn has(&self, validator: ValidatorId) -> bool {
        self.signers.iter().any(|(signer, _)| *signer == validator)
    }

    /// Builds its tree, and says whether that has the root that was signed.
    fn check(&mut self, read: &Read<Q>) -> bool {
        let build = || read.part_tree(self.counters.iter().copied());
        read.result(self.tree.get_or_insert_with(build).root()) == self.result
    }

    fn tree(&self) -> &Tree {
        self.tree.as_ref().expect("it has been checked")
    }
}

pub struct Results<Q: Kind> {
    /// Those with most signers come first.
    versions: Vec<Version<Q>>,
}

impl<Q: Kind> Results<Q> {
    pub fn new() -> Self {
        let versions = Vec::new();
        Self { versions }
    }

    /// Keeps a result if it answers more than its signer's last. Says whether it did.
    pub fn add(&mut self, read: &Read<Q>, (counters, signed): Answer<Q>) -> bool {
        let unanswered = counters.iter().filter(|leaf| leaf.is_none()).count();
        let last = self.versions.iter_mut().find(|it| it.has(signed.signer));
        let is_news = last.as_ref().is_none_or(|it| unanswered < it.unanswered);
        if !is_news || counters.len() != read.queries.len() {
            return false;
        }
        if let Some(last) = last {
            last.signers.retain(|(signer, _)| *signer != signed.signer);
        }

        let signer = (signed.signer, signed.signature);
        let is_twin =
            |it: &&mut Version<Q>| it.result == signed.statement && it.counters == counters;
        match self.versions.iter_mut().find(is_twin) {
            Some(twin) => twin.signers.push(signer),
            None => self.versions.push(Version {
                counters,
                unanswered,
                result: signed.statement,
                tree: None,
                signers: vec![signer],
            }),
        }
        self.versions.retain(|it| !it.signers.is_empty());
        self.versions.sort_by_key(|it| Reverse(it.signers.len()));
        true
    }

    /// Drops each result whose counters are not what was signed.
    pub fn check_all(&mut self, read: &Read<Q>) {
        let is_sound = |it: &mut Version<Q>| it.tree.is_some() || it.check(read);
        self.versions.retain_mut(is_sound);
    }

    fn count(&self, counts: impl Fn(&Version<Q>) -> bool) -> usize {
        let counted = self.versions.iter().filter(|it| counts(it));
        counted.map(|it| it.signers.len()).sum()
    }

    /// Who has given a result of any kind.
    pub fn signers(&self) -> impl Iterator<Item = ValidatorId> {
        (self.versions.iter().flat_map(|it| &it.signers)).map(|(signer, _)| *signer)
    }

    /// How many those are.
    pub fn heard(&self) -> usize {
        self.count(|_| true)
    }

    /// How many have answered every query.
    pub fn whole(&self) -> usize {
        self.count(|it| it.unanswered == 0)
    }

    pub fn is_whole(&self, validator: ValidatorId) -> bool {
        (self.versions.iter()).any(|it| it.unanswered == 0 && it.has(validator))
    }

    /// Whether `validator` has answered all the queries at `leaves`.
    pub fn has_answered(&self, validator: ValidatorId, leaves: &Range<usize>) -> bool {
        (self.versions.iter()).any(|it| it.has(validator) && it.answers(leaves))
    }

    /// How many have answered all the queries at `leaves`.
    pub fn witnesses(&self, leaves: &Range<usize>) -> usize {
        self.count(|it| it.answers(leaves))
    }

    /// Whether a `quorum` has answered `leaf` under one root.
    pub fn share_a_root(&self, leaf: usize, quorum: usize) -> bool {
        let mut many = (self.versions.iter()).take_while(|it| it.signers.len() >= quorum);
        many.any(|it| it.counters[leaf].is_some())
    }

    /// Each answer to `leaf`, with how many gave it, from the least advanced.
    fn answers(&self, leaf: usize) -> Vec<(Q::Counters, usize)> {
        let mut answers: Vec<(Q::Counters, usize)> = Vec::new();
        for it in &self.versions {
            let Some(counters) = it.counters[leaf] else {
                continue;
            };
            match answers.iter_mut().find(|(same, _)| *same == counters) {
                Some((_, count)) => *count += it.signers.len(),
                None => answers.push((counters, it.signers.len())),
            }
        }
        answers.sort_by_key(|(counters, _)| counters.progress());
        answers
    }

    /// The least answer to `leaf` that a `quorum` should sign, since they gave it, or lacked only some of its credits.
    pub fn worth_proposing(&self, leaf: usize, quorum: usize) -> Option<Q::Counters> {
        let answers = self.answers(leaf);
        let mut lower = 0;
        let found = answers.iter().enumerate().find(|(at, (proposed, count))| {
            lower += count;
            let will_sign = |(first, _): &&(Q::Counters, usize)| {
                first.with_credits(proposed.progress().1) == Some(*proposed)
            };
            let signers = answers[..=*at].iter().filter(will_sign);
            lower >= quorum && signers.map(|(_, count)| count).sum::<usize>() >= quorum
        });
        found.map(|(_, (proposed, _))| *proposed)
    }

    /// The shortest proof of `leaf`, if there is one.
    pub fn compact(
        &mut self,
        network: &Network,
        read: &Read<Q>,
        leaf: usize,
    ) -> Option<CompactProof> {
        let mut wanted = network.quorum();
        let mut chosen = Vec::new();
        for (at, it) in self.versions.iter().enumerate() {
            if let Some(counters) = it.counters[leaf] {
                let taken = wanted.min(it.signers.len());
                chosen.extend((taken > 0).then_some((at, counters, taken)));
                wanted -= taken;
            }
        }
        if wanted > 0 {
            return None;
        }
        for &(at, ..) in &chosen {
            if self.versions[at].tree.is_none() && !self.versions[at].check(read) {
                self.versions.remove(at);
                return self.compact(network, read, leaf);
            }
        }

        // Those that agree are then neighbours, and list no changes.
        let mut groups = Vec::from_iter(chosen.into_iter().map(|(at, counters, taken)| {
            let it = &self.versions[at];
            (counters, it.tree().path(leaf), &it.signers[..taken])
        }));
        groups.sort_by(|a, b| (a.0.progress(), &a.1).cmp(&(b.0.progress(), &b.1)));
        let groups = (groups.into_iter())
            .map(|(counters, path, signers)| (counters, path, signers.iter().copied()));
        let place = (leaf as u16, read.queries.len() as u16);
        Some(CompactProof::new(read.lineup.committee(), place, groups))
    }

    /// A `quorum` of those that answer `leaves`. Those that agree are neighbours.
    fn quorum(
        &self,
        leaves: &Range<usize>,
        quorum: usize,
    ) -> impl Iterator<Item = (&Version<Q>, ValidatorId, Signature)> {
        let versions = self.versions.iter().filter(|it| it.answers(leaves));
        let all = versions.flat_map(|it| it.signers.iter().map(move |one| (it, one.0, one.1)));
        all.take(quorum)
    }

    /// It must have [checked all](Self::check_all), as for [`Self::proof`].
    pub fn list_proof(&self, read: &Read<Q>, leaves: &Range<usize>, quorum: usize) -> Response {
        let all = self.quorum(leaves, quorum).map(|(it, signer, signature)| {
            let counters = it.counters[leaves.clone()].iter().flatten().copied();
            (
                signer,
                counters.collect(),
                it.tree().edges(leaves.clone()),
                signature,
            )
        });
        Q::list_proof(read, leaves.start as u32, all).expect("no call lists another kind")
    }

    pub fn proof(&self, read: &Read<Q>, leaf: usize, quorum: usize) -> Response {
        let leaves = leaf..leaf + 1;
        let mut witnesses = Vec::from_iter(self.quorum(&leaves, quorum));
        witnesses.sort_by_key(|&(_, signer, _)| signer);
        let all = witnesses.into_iter().filter_map(|(it, signer, signature)| {
            Some((signer, it.counters[leaf]?, it.tree().path(leaf), signature))
        });
        Q::proof(read, leaf as u32, all)
    }
}
