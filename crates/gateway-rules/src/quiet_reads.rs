//! [Quiet reads](QuietProof), which take one round trip to a quorum.
//!
//! They only save time: a caller that gets no proof makes an ordinary read. So nothing is sent twice, and a caller is told as soon
//! as too few validators are left to agree.

use super::{
    Response, Ticket,
    context::Context,
    ids::RequestId,
    pace::Pace,
    tuning::{STALLED_AFTER, flow::CALM_INTERVAL, reads as tuning},
};
use lantern_protocol::{
    LineupId, QuietProof, QuietQuery, QuietResult, QuietWitness, ValidatorId,
    merkle::Tree,
    wire::{Reply, Request},
};
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

struct Open {
    lineup: LineupId,
    leaves: u16,
    tree: Tree,
    ends: Instant,
    /// Those who have had no answer, each with its leaf.
    callers: Vec<(u16, Ticket)>,
    /// Those who were asked, and have not answered.
    awaited: BTreeSet<ValidatorId>,
    witnesses: Vec<QuietWitness>,
    /// How many of those agree with each leaf.
    counts: Vec<usize>,
}

pub struct QuietReads {
    waiting: Vec<(QuietQuery, Ticket)>,
    open: BTreeMap<RequestId, Open>,
    pace: Pace,
    /// The validators whose links agreed on a version of the wire that has no such request. They would punish one.
    pub too_old: BTreeSet<ValidatorId>,
}

impl QuietReads {
    pub fn new() -> Self {
        Self {
            waiting: Vec::new(),
            open: BTreeMap::new(),
            pace: Pace::new(CALM_INTERVAL, tuning::FULL_RATE),
            too_old: BTreeSet::new(),
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty() || !self.open.is_empty()
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn call(&mut self, context: &mut Context, ticket: Ticket, query: QuietQuery) {
        self.waiting.push((query, ticket));
        if self.waiting.len() == QuietQuery::LIMIT {
            self.start(context);
        }
    }

    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, id: RequestId, reply: Reply) {
        let open = self.open.get_mut(&id).expect("it is awaited");
        if !open.awaited.remove(&from) {
            return;
        }
        if let Reply::Quiet(signed) = reply
            && signed.signer == from
            && signed.statement == open.result(signed.statement.agreed)
        {
            let witness = QuietWitness {
                signer: from,
                agreed: signed.statement.agreed,
                signature: signed.signature,
            };
            for (count, leaf) in open.counts.iter_mut().zip(0..) {
                *count += usize::from(witness.agrees(leaf));
            }
            let place = open.witnesses.partition_point(|it| it.signer < from);
            open.witnesses.insert(place, witness);
        }
        open.answer(context);
        if open.callers.is_empty() {
            self.open.remove(&id);
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        while (self.open.values().next()).is_some_and(|oldest| now >= oldest.ends) {
            self.give_up_oldest(context);
        }
        if !self.waiting.is_empty() && now >= self.pace.last() + self.pace.interval() {
            self.start(context);
        }
    }

    /// The committee has changed, so nothing that was signed so far can be shown.
    pub fn abandon(&mut self, context: &mut Context) {
        while !self.open.is_empty() {
            self.give_up_oldest(context);
        }
    }

    fn give_up_oldest(&mut self, context: &mut Context) {
        let (_, mut oldest) = self.open.pop_first().expect("one is open");
        oldest.awaited.clear();
        oldest.answer(context);
    }

    fn start(&mut self, context: &mut Context) {
        let (queries, tickets): (Vec<_>, Vec<_>) = self.waiting.drain(..).unzip();
        let able = Vec::from_iter(context.peers.up().filter(|it| !self.too_old.contains(it)));
        if able.len() < context.network.quorum() || context.peers.is_outage(context.now) {
            let no_proof = |ticket| context.answer(ticket, Ok(Response::Quiet(None)));
            return tickets.into_iter().for_each(no_proof);
        }
        if self.open.len() == tuning::MAX_OPEN_QUIET {
            self.give_up_oldest(context);
        }

        self.pace.sent(context.now, queries.len());
        let lineup = context.lineups.current().clone();
        let open = Open {
            lineup: lineup.id(),
            leaves: queries.len() as u16,
            tree: QuietQuery::tree(&queries),
            ends: context.now + STALLED_AFTER,
            callers: (0..).zip(tickets).collect(),
            awaited: able.iter().copied().collect(),
            witnesses: Vec::new(),
            counts: vec![0; queries.len()],
        };
        let id = context.ask(able, Request::Quiet(queries, lineup));
        self.open.insert(id, open);
    }
}

impl Open {
    fn result(&self, agreed: u128) -> QuietResult {
        QuietResult {
            lineup: self.lineup,
            leaves: self.leaves,
            root: self.tree.root(),
            agreed,
        }
    }

    /// Answers the callers that a quorum agrees with, and those that none can any more.
    fn answer(&mut self, context: &mut Context) {
        let quorum = context.network.quorum();
        self.callers.retain(|&(leaf, ticket)| {
            let count = self.counts[usize::from(leaf)];
            if count < quorum && count + self.awaited.len() >= quorum {
                return true;
            }
            let agreeing = self.witnesses.iter().filter(|it| it.agrees(leaf));
            let proof = (count >= quorum).then(|| QuietProof {
                lineup: self.lineup,
                leaf,
                leaves: self.leaves,
                path: self.tree.path(leaf.into()),
                witnesses: agreeing.copied().collect(),
            });
            context.answer(ticket, Ok(Response::Quiet(proof)));
            false
        });
    }
}
