//! Answering the callers of one read who take [compact proofs](CompactProof).
//!
//! In a large read validators seldom agree on every query, so each would need a path of its own, and a tree to be built here. The
//! gateway then [proposes](Proposal) counters, which gets them to sign one root. That costs a round trip. So it is done only where
//! the proof would be long, and if it fails, the long proof is given after all.

use super::{kinds::Kind, results::Results};
use crate::{
    context::Context,
    ids::RequestId,
    tuning::{flow::CALM_INTERVAL, reads::PROPOSAL_TIMEOUT},
};
use lantern_protocol::{CompactProof, Digest, Proposal, Read, ValidatorId, wire::Reply};
use lantern_safety::Instant;

/// A proposal that has been sent.
struct Proposed<Q: Kind> {
    id: RequestId,
    /// Its queries, as a read of their own.
    read: Read<Q>,
    /// Each that is unproved: its leaf there, and in the whole read.
    unproved: Vec<(usize, usize)>,
    results: Results<Q>,
    has_news: bool,
    /// Who has yet to reply.
    awaited: Vec<ValidatorId>,
    until: Instant,
}

pub struct Compacting<Q: Kind> {
    /// The leaves that are unproved and in no proposal, each with whether it may be put in one.
    unproved: Vec<(usize, bool)>,
    /// Whether the read has had a result since those were looked at.
    pub has_news: bool,
    proposed: Vec<Proposed<Q>>,
    /// The earliest time for another proposal. Each costs every validator that is asked a signature.
    next_at: Instant,
}

impl<Q: Kind> Compacting<Q> {
    pub fn new(leaves: impl Iterator<Item = usize>) -> Self {
        Self {
            unproved: leaves.map(|leaf| (leaf, true)).collect(),
            has_news: false,
            proposed: Vec::new(),
            next_at: Instant::ZERO,
        }
    }

    pub fn is_done(&self) -> bool {
        self.unproved.is_empty() && self.proposed.is_empty()
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.proposed.iter().any(|it| it.id == id)
    }

    pub fn hear(&mut self, from: ValidatorId, id: RequestId, reply: Reply) {
        let Some(proposed) = self.proposed.iter_mut().find(|it| it.id == id) else {
            return;
        };
        proposed.awaited.retain(|peer| *peer != from);
        if let Some(answer) = Q::result_in(reply).filter(|answer| answer.1.signer == from) {
            proposed.has_news |= proposed.results.add(&proposed.read, answer);
        }
    }

    /// The committee has changed, so nothing that was signed so far can be shown.
    pub fn begin_again(&mut self) {
        let unproved = self.proposed.drain(..).flat_map(|it| it.unproved);
        self.unproved.extend(unproved.map(|(_, leaf)| (leaf, true)));
    }

    /// Returns the leaves that can now be proved, of the `read` with this `digest`.
    pub fn advance(
        &mut self,
        context: &mut Context,
        (read, digest): (&Read<Q>, Digest),
        results: &mut Results<Q>,
    ) -> Vec<(usize, CompactProof)> {
        let mut proved = self.prove_proposed(context);
        let (network, quorum) = (&context.network, context.network.quorum());
        if !std::mem::take(&mut self.has_news) || results.heard() < quorum {
            return proved;
        }

        let is_long =
            CompactProof::length(quorum, read.queries.len()) > context.settings.proof_bytes;
        let can_propose = is_long && results.signers().count() >= quorum;

        let mut counters = Vec::new();
        self.unproved.retain(|&(leaf, may_propose)| {
            if results.witnesses(&(leaf..leaf + 1)) < quorum {
                return true;
            }
            if can_propose
                && may_propose
                && !results.share_a_root(leaf, quorum)
                && let Some(proposed) = results.worth_proposing(leaf, quorum)
            {
                let is_due = context.now >= self.next_at;
                counters.extend(is_due.then_some((leaf as u16, proposed)));
                self.has_news |= !is_due;
                return !is_due;
            }
            let proof = results.compact(network, read, leaf);
            proof.map(|proof| proved.push((leaf, proof))).is_none()
        });

        if !counters.is_empty() {
            let asked = context.peers.up().collect();
            counters.sort_unstable_by_key(|(leaf, _)| *leaf);
            let proposal = Proposal {
                read: digest,
                counters,
            };
            self.propose(context, read, proposal, asked);
        }
        proved
    }

    fn propose(
        &mut self,
        context: &mut Context,
        read: &Read<Q>,
        proposal: Proposal<Q::Counters>,
        asked: Vec<ValidatorId>,
    ) {
        let leaves = proposal.counters.iter().map(|(leaf, _)| usize::from(*leaf));
        let queries = leaves.clone().map(|leaf| read.queries[leaf]).collect();
        let lineup = read.lineup.clone();
        self.next_at = context.now + CALM_INTERVAL;
        self.proposed.push(Proposed {
            read: Read { queries, lineup },
            unproved: leaves.enumerate().collect(),
            id: context.ask(asked.clone(), Q::attest(proposal)),
            results: Results::new(),
            has_news: false,
            awaited: asked,
            until: context.now + PROPOSAL_TIMEOUT,
        });
    }

    /// Also gives up the proposals that have failed.
    fn prove_proposed(&mut self, context: &Context) -> Vec<(usize, CompactProof)> {
        let mut proved = Vec::new();
        self.proposed.retain_mut(|it| {
            if std::mem::take(&mut it.has_news) && it.results.heard() >= context.network.quorum() {
                it.unproved.retain(|&(own, leaf)| {
                    let proof = it.results.compact(&context.network, &it.read, own);
                    proof.map(|proof| proved.push((leaf, proof))).is_none()
                });
            }
            if it.awaited.is_empty() || context.now >= it.until {
                self.has_news |= !it.unproved.is_empty();
                (self.unproved).extend(it.unproved.drain(..).map(|(_, leaf)| (leaf, false)));
            }
            !it.unproved.is_empty()
        });
        proved
    }
}
