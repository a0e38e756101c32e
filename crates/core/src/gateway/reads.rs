//! Quorum reads, batched as transfers are.
//!
//! The gateway sends a read to everyone, passes on the barriers once it has a quorum of them, and cuts a
//! quorum of read results into a proof for each query. A liar's barrier may never be reached, so later barriers are
//! passed on too. They go in a few messages at growing intervals, and only to validators that have not
//! answered, because each message costs signature checks.
//!
//! A validator that may have forgotten a transfer in a recovery cannot say whom that pays, so its barrier casts doubt on
//! every query, perhaps for ever. Any quorum of barriers makes a read fresh, and a quorum without such a barrier makes it
//! certain too. So while few barriers are of that kind, they are held back unless the read turns out to need them.
//!
//! In a backlog a read takes longer than a caller can be kept waiting, and one that began again each time
//! would never end. So a round goes on without its callers, and answers them when they ask again. Its proofs
//! are as fresh as any, since each is signed over its reader's nonce.

use super::{
    Client, Response, Ticket,
    calls::Calls,
    context::{Context, RequestId},
    pace::Pace,
    relay,
};
use lantern_protocol::{
    Counters, Digest, MAX_QUERIES, Millis, Query, Read, ReadBarrier, ReadProof, Signature, Signed,
    ValidatorId, Witness,
    api::Code,
    merkle::Tree,
    wire::{Reply, Request},
};
use lantern_safety::Duration;
use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

/// The queries a second at which reads are furthest apart. A read costs more than a batch, so it is low.
const FULL_RATE: u64 = 100;

const MAX_WAITING: usize = 8 * MAX_QUERIES;
const MAX_OPEN: usize = 64;
const MEET_AGAIN_AFTER: Millis = 40;
/// How long a quorum of barriers waits for others to replace the doubtful ones: about the spread of a wide area's round trips.
const WAIT_FOR_CERTAIN_BARRIERS: Millis = 200;
const ASK_AGAIN_AFTER: Millis = 1_500;
/// A round that nobody waits for is asked only often enough for validators to keep it.
const RENEW_AFTER: Millis = 4_500;

/// When a round's callers are told to try again, and when the round itself ends.
const LET_GO_AFTER: Millis = 6_000;
const LIFETIME: Millis = 30_000;

/// Who wants a query answered.
#[derive(Clone, Copy)]
pub enum Reader {
    Caller(Ticket),
    /// A subscriber to the feed, and when its audit started. It only needs to know who has answered.
    Subscriber(Ticket, Millis),
}

struct Answer {
    counters: Vec<Counters>,
    tree: Tree,
    signature: Signature,
}

struct Round {
    read: Read,
    digest: Digest,
    /// One for each query, until they are let go.
    readers: Vec<Reader>,
    started: Millis,
    asked: Millis,
    barriers: BTreeMap<ValidatorId, Signed<ReadBarrier>>,
    /// When it was first seen to have a quorum of barriers.
    quorum_at: Option<Millis>,
    /// Whose barriers have not been passed on.
    unmet: Vec<ValidatorId>,
    /// When barriers were last passed on, and how often they have been.
    met: (Millis, u32),
    answers: BTreeMap<ValidatorId, Answer>,
}

pub struct Reads {
    waiting: Calls<(Query, Reader)>,
    rounds: BTreeMap<RequestId, Round>,
    /// Who is owed an answer. The first round to prove the query gives it.
    callers: BTreeSet<(Query, Ticket)>,
    /// The queries that were proved after their callers were let go, each with its round and leaf.
    late: BTreeMap<Query, (RequestId, usize)>,
    pace: Pace,
}

impl Reads {
    pub fn new(context: &Context) -> Self {
        let pace = Pace::new(context.batch_interval().max(Duration(25)), FULL_RATE);
        let (rounds, callers, late) = Default::default();
        Self {
            waiting: Calls::new(MAX_WAITING),
            rounds,
            callers,
            late,
            pace,
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty() || !self.rounds.is_empty()
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.rounds.contains_key(&id)
    }

    /// A caller's query, which it may have asked before.
    pub fn call(&mut self, context: &mut Context, client: Client, query: Query, ticket: Ticket) {
        if let Some(&(id, leaf)) = self.late.get(&query) {
            context.answer(ticket, Ok(Response::Read(self.rounds[&id].proof(leaf))));
        } else {
            self.callers.insert((query, ticket));
            self.ask(context, client, query, Reader::Caller(ticket));
        }
    }

    /// A subscriber whose query is pushed out is not told. It asks again in time.
    pub fn ask(&mut self, context: &mut Context, client: Client, query: Query, reader: Reader) {
        if let Some((query, Reader::Caller(ticket))) = self.waiting.push(client, (query, reader))
            && self.callers.remove(&(query, ticket))
        {
            context.answer(ticket, Err(Code::Overloaded.into()));
        }
    }

    /// Returns the subscribers whose read `from` has now answered.
    pub fn hear(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        id: RequestId,
        reply: Reply,
    ) -> Vec<(Ticket, Millis)> {
        let Some(round) = self.rounds.get_mut(&id).filter(|it| !it.is_late(context)) else {
            return Vec::new();
        };
        match reply {
            Reply::ReadBarrier(barrier)
                if barrier.signer == from && barrier.statement.read == round.digest =>
            {
                // A repeated barrier is further on, and whoever stays behind would never reach the newest.
                let life = |it: &Signed<ReadBarrier>| it.statement.position.incarnation;
                if round
                    .barriers
                    .get(&from)
                    .is_none_or(|first| life(first) != life(&barrier))
                {
                    round.unmet.extend(
                        round
                            .barriers
                            .insert(from, barrier)
                            .is_none()
                            .then_some(from),
                    );
                }
            }
            Reply::ReadResult(counters, read_result)
                if read_result.signer == from
                    && counters.len() == round.read.queries.len()
                    && read_result.statement.leaves as usize == counters.len()
                    && !round.answers.contains_key(&from) =>
            {
                let tree = round.read.tree(&counters);
                if tree.root() == read_result.statement.root {
                    round.answers.insert(
                        from,
                        Answer {
                            counters,
                            tree,
                            signature: read_result.signature,
                        },
                    );
                    let subscribers = round.subscribers().collect();
                    if round.answers.len() == context.network.quorum() {
                        self.answer(context, id);
                    }
                    return subscribers;
                }
            }
            _ => {}
        }
        Vec::new()
    }

    /// A round has its quorum.
    fn answer(&mut self, context: &mut Context, id: RequestId) {
        let round = &self.rounds[&id];
        for (leaf, &query) in round.read.queries.iter().enumerate() {
            for (_, ticket) in self
                .callers
                .extract_if((query, 0)..=(query, Ticket::MAX), |_| true)
            {
                context.answer(ticket, Ok(Response::Read(round.proof(leaf))));
            }
            self.late
                .extend(round.is_late(context).then_some((query, (id, leaf))));
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        let (mut let_go, mut over) = (Vec::new(), Vec::new());
        for (&id, round) in &mut self.rounds {
            if context.now.0 >= round.started + LET_GO_AFTER {
                let_go.extend(
                    round
                        .read
                        .queries
                        .iter()
                        .copied()
                        .zip(round.readers.drain(..)),
                );
            }
            over.extend((!round.advance(context, id)).then_some(id));
        }
        over.into_iter().for_each(|id| self.close(id));
        if context.peers.is_outage(context.now) {
            let_go.extend(iter::from_fn(|| self.waiting.pop()));
        }
        for (query, reader) in let_go {
            if let Reader::Caller(ticket) = reader
                && self.callers.remove(&(query, ticket))
            {
                context.answer(ticket, Err(Code::Unavailable.into()));
            }
        }
        let due = context.now.0 >= self.due(context) && context.peers.has_quorum();
        if due && !self.waiting.is_empty() && self.make_room() {
            let (queries, readers): (Vec<_>, _) = iter::from_fn(|| self.waiting.pop())
                .take(MAX_QUERIES)
                .unzip();
            self.pace.sent(context.now, queries.len());
            let read = Read { queries };
            let id = context.ask_all(Request::Read(read.clone()));
            let (barriers, unmet, met, answers) = Default::default();
            let (digest, started) = (read.id(), context.now.0);
            self.rounds.insert(
                id,
                Round {
                    read,
                    digest,
                    readers,
                    started,
                    asked: started,
                    barriers,
                    quorum_at: None,
                    unmet,
                    met,
                    answers,
                },
            );
        }
    }

    /// Whether another round may open. One that nobody waits for gives way to it.
    fn make_room(&mut self) -> bool {
        if self.rounds.len() == MAX_OPEN
            && let Some((&id, _)) = self
                .rounds
                .iter()
                .find(|(_, round)| round.readers.is_empty())
        {
            self.close(id);
        }
        self.rounds.len() < MAX_OPEN
    }

    fn close(&mut self, id: RequestId) {
        let round = self
            .rounds
            .remove(&id)
            .expect("only an open round is closed");
        for query in &round.read.queries {
            if self.late.get(query).is_some_and(|(by, _)| *by == id) {
                self.late.remove(query);
            }
        }
    }

    /// A read costs every validator a quorum of signature checks however few its queries, and a backlog holds all
    /// reads up alike. So the more are unanswered, the further apart they go. Over a wide area a few always are, so
    /// those that are late count most.
    fn due(&self, context: &Context) -> Millis {
        let unanswered = self
            .rounds
            .values()
            .filter(|round| round.answers.len() < context.network.quorum());
        let spacing = |round: &Round| {
            let is_late = context.now.0 >= round.started + ASK_AGAIN_AFTER;
            context.batch_interval().0 / if is_late { 2 } else { 6 }
        };
        self.pace
            .due_after(Duration(unanswered.map(spacing).sum()))
            .0
    }
}

impl Round {
    fn subscribers(&self) -> impl Iterator<Item = (Ticket, Millis)> {
        self.readers.iter().filter_map(|it| {
            if let Reader::Subscriber(ticket, at) = *it {
                Some((ticket, at))
            } else {
                None
            }
        })
    }

    /// Whether it got its quorum after its callers were let go. It is then kept only for its proofs.
    fn is_late(&self, context: &Context) -> bool {
        self.readers.is_empty() && self.answers.len() >= context.network.quorum()
    }

    /// Returns whether it goes on.
    fn advance(&mut self, context: &mut Context, id: RequestId) -> bool {
        let (now, quorum) = (context.now.0, context.network.quorum());
        let silent = || {
            context
                .peers
                .up()
                .filter(|it| !self.answers.contains_key(it))
                .collect::<Vec<_>>()
        };
        if now >= self.started + LIFETIME {
            return false;
        }
        if self.is_late(context) {
            return true;
        }
        // Those who can vouch for a subscriber need not be among the first to answer.
        if self.answers.len() >= quorum
            && (self.subscribers().next().is_none()
                || now >= self.started + ASK_AGAIN_AFTER
                || silent().is_empty())
        {
            return false;
        }
        let ask_again = now
            >= self.asked
                + if self.readers.is_empty() {
                    RENEW_AFTER
                } else {
                    ASK_AGAIN_AFTER
                };
        let (met_at, meetings) = self.met;
        let meet_due = meetings == 0 || now >= met_at + (MEET_AGAIN_AFTER << (meetings - 1).min(2));
        if self.barriers.len() >= quorum {
            self.quorum_at.get_or_insert(now);
        }
        let held_back = self.barriers_to_hold_back(context);
        let has_news = self.unmet.iter().any(|signer| !held_back.contains(signer));
        let meet = self.barriers.len() - held_back.len() >= quorum
            && (ask_again || (meet_due && has_news));
        let silent = if ask_again || meet {
            silent()
        } else {
            return true;
        };
        if ask_again {
            // Something was lost, or some validators cannot reach those whose barriers they must follow.
            let owes = |it: &ValidatorId| silent.contains(it) || !self.barriers.contains_key(it);
            context.ask_again(
                id,
                context.peers.up().filter(owes).collect(),
                Request::Read(self.read.clone()),
            );
            relay::offer(context, silent.clone());
            (self.asked, self.unmet) = (now, self.barriers.keys().copied().collect());
        }
        if meet {
            self.unmet.sort_unstable();
            let barriers = self
                .unmet
                .extract_if(.., |signer| !held_back.contains(signer))
                .map(|signer| self.barriers[&signer].clone())
                .collect();
            context.ask_again(id, silent, Request::AwaitBarriers(barriers));
            self.met = (now, meetings + 1);
        }
        true
    }

    /// The signers whose barriers cast doubt on every query, for as long as the read may yet do without them.
    fn barriers_to_hold_back(&self, context: &Context) -> Vec<ValidatorId> {
        let doubtful: Vec<_> = (self.barriers.values())
            .filter(|barrier| barrier.statement.skipped.len() >= self.read.queries.len())
            .map(|barrier| barrier.signer)
            .collect();

        // A quorum of the others may still not do, since a Byzantine validator's barrier may never be reached.
        let has_replacements = self.barriers.len() - doubtful.len() >= context.network.quorum();
        let may_get_replacements = doubtful.len() <= context.network.faults()
            && self
                .quorum_at
                .is_none_or(|at| context.now.0 < at + WAIT_FOR_CERTAIN_BARRIERS);
        let is_slow = context.now.0 >= self.started + ASK_AGAIN_AFTER;

        if (has_replacements || may_get_replacements) && !is_slow {
            doubtful
        } else {
            Vec::new()
        }
    }

    fn proof(&self, leaf: usize) -> ReadProof {
        let witnesses = self.answers.iter().map(|(&signer, answer)| Witness {
            signer,
            counters: answer.counters[leaf],
            path: answer.tree.path(leaf),
            signature: answer.signature,
        });
        ReadProof {
            leaf: leaf as u32,
            leaves: self.read.queries.len() as u32,
            witnesses: witnesses.collect(),
        }
    }
}
