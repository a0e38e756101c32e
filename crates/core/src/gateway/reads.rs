//! Quorum reads, batched as transfers are.
//!
//! The gateway sends a read to everyone, passes on the marks once it has a quorum of them, and cuts a
//! quorum of readouts into a proof for each query. A liar's mark may never be reached, so later marks are
//! passed on too. They go in a few messages at growing intervals, and only to validators that have not
//! answered, because each message costs signature checks.

use super::{
    Failure, Response, Ticket,
    context::{AskId, Context},
    pace::Pace,
    relay,
};
use lantern_protocol::{
    Counters, Digest, MAX_QUERIES, Mark, Millis, Query, Read, ReadProof, Signature, Signed, ValidatorId,
    Witness,
    api::Code,
    merkle::Tree,
    wire::{Reply, Request},
};
use std::collections::{BTreeMap, VecDeque};

/// The queries a second at which reads are furthest apart. A read costs more than a batch, so it is low.
const FULL_RATE: u64 = 100;

const MAX_WAITING: usize = 8 * MAX_QUERIES;
const MAX_OPEN: usize = 64;
const MEET_AGAIN_AFTER: Millis = 40;
const ASK_AGAIN_AFTER: Millis = 1_500;
const GIVE_UP_AFTER: Millis = 6_000;

/// Who wants a query answered.
#[derive(Clone, Copy)]
pub enum Reader {
    Caller(Ticket),
    /// A subscriber to the feed, and when its handover started. It only needs to know who has answered.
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
    readers: Vec<Reader>,
    started: Millis,
    asked: Millis,
    marks: BTreeMap<ValidatorId, Signed<Mark>>,
    /// Whose marks have not been passed on.
    unmet: Vec<ValidatorId>,
    /// When marks were last passed on, and how often they have been.
    met: (Millis, u32),
    answers: BTreeMap<ValidatorId, Answer>,
}

pub struct Reads {
    waiting: VecDeque<(Query, Reader)>,
    rounds: BTreeMap<AskId, Round>,
    pace: Pace,
}

impl Reads {
    pub fn new(context: &Context) -> Self {
        let pace = Pace::new(context.batch_interval().max(25), FULL_RATE);
        Self { waiting: VecDeque::new(), rounds: BTreeMap::new(), pace }
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty() || !self.rounds.is_empty()
    }

    pub fn awaits(&self, id: AskId) -> bool {
        self.rounds.contains_key(&id)
    }

    pub fn ask(&mut self, query: Query, reader: Reader) -> Result<(), Failure> {
        if self.waiting.len() >= MAX_WAITING {
            return Err(Code::Overloaded.into());
        }
        self.waiting.push_back((query, reader));
        Ok(())
    }

    /// Returns the subscribers whose read `from` has now answered.
    pub fn hear(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        id: AskId,
        reply: Reply,
    ) -> Vec<(Ticket, Millis)> {
        let Some(round) = self.rounds.get_mut(&id) else { return Vec::new() };
        match reply {
            Reply::Mark(mark) if mark.signer == from && mark.statement.read == round.digest => {
                round.unmet.extend(round.marks.insert(from, mark).is_none().then_some(from));
            }
            Reply::Readout(counters, readout)
                if readout.signer == from
                    && counters.len() == round.readers.len()
                    && readout.statement.leaves as usize == counters.len()
                    && !round.answers.contains_key(&from) =>
            {
                let tree = round.read.tree(&counters);
                if tree.root() == readout.statement.root {
                    round.answers.insert(from, Answer { counters, tree, signature: readout.signature });
                    if round.answers.len() == context.network.quorum() {
                        round.answer(context, true);
                    }
                    return round.subscribers().collect();
                }
            }
            _ => {}
        }
        Vec::new()
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.rounds.retain(|&id, round| round.advance(context, id));
        if context.peers.is_outage(context.now) {
            for (_, reader) in self.waiting.drain(..) {
                if let Reader::Caller(ticket) = reader {
                    context.answer(ticket, Err(Code::Unavailable.into()));
                }
            }
        }
        let due = context.now >= self.due(context) && context.peers.has_quorum();
        if due && !self.waiting.is_empty() && self.rounds.len() < MAX_OPEN {
            let (queries, readers): (Vec<_>, _) =
                self.waiting.drain(..self.waiting.len().min(MAX_QUERIES)).unzip();
            self.pace.sent(context.now, queries.len());
            let read = Read { queries };
            let id = context.ask_all(Request::Read(read.clone()));
            let (marks, unmet, met, answers) = Default::default();
            let (digest, started) = (read.id(), context.now);
            self.rounds.insert(
                id,
                Round { read, digest, readers, started, asked: started, marks, unmet, met, answers },
            );
        }
    }

    /// A read costs every validator a quorum of signature checks however few its queries, and a backlog holds all
    /// reads up alike. So the more are unanswered, the further apart they go.
    fn due(&self, context: &Context) -> Millis {
        let unanswered =
            self.rounds.values().filter(|it| it.answers.len() < context.network.quorum()).count();
        self.pace.due_after(unanswered as Millis * context.batch_interval() / 2)
    }
}

impl Round {
    fn subscribers(&self) -> impl Iterator<Item = (Ticket, Millis)> {
        self.readers
            .iter()
            .filter_map(|it| if let Reader::Subscriber(ticket, at) = *it { Some((ticket, at)) } else { None })
    }

    /// Returns whether it goes on.
    fn advance(&mut self, context: &mut Context, id: AskId) -> bool {
        let (now, quorum) = (context.now, context.network.quorum());
        let silent = || context.peers.up().filter(|it| !self.answers.contains_key(it)).collect::<Vec<_>>();
        if self.answers.len() >= quorum {
            // A subscriber's sources need not be among the first to answer.
            if self.subscribers().next().is_none()
                || now >= self.started + ASK_AGAIN_AFTER
                || silent().is_empty()
            {
                return false;
            }
        } else if now >= self.started + GIVE_UP_AFTER {
            self.answer(context, false);
            return false;
        }
        let ask_again = now >= self.asked + ASK_AGAIN_AFTER;
        let (met_at, meetings) = self.met;
        let meet_due = meetings == 0 || now >= met_at + (MEET_AGAIN_AFTER << (meetings - 1).min(2));
        let meet = self.marks.len() >= quorum && (ask_again || (meet_due && !self.unmet.is_empty()));
        let silent = if ask_again || meet { silent() } else { return true };
        if ask_again {
            // Something was lost, or some validators cannot reach those whose marks they must follow.
            context.ask_again(id, silent.clone(), Request::Read(self.read.clone()));
            relay::offer(context, silent.clone());
            (self.asked, self.unmet) = (now, self.marks.keys().copied().collect());
        }
        if meet {
            self.unmet.sort_unstable();
            let marks = self.unmet.drain(..).map(|signer| self.marks[&signer].clone()).collect();
            context.ask_again(id, silent, Request::Meet(marks));
            self.met = (now, meetings + 1);
        }
        true
    }

    fn answer(&self, context: &mut Context, proved: bool) {
        for (leaf, reader) in self.readers.iter().enumerate() {
            if let Reader::Caller(ticket) = reader {
                let proof = proved.then(|| Response::Read(self.proof(leaf)));
                context.answer(*ticket, proof.ok_or(Code::Unavailable.into()));
            }
        }
    }

    fn proof(&self, leaf: usize) -> ReadProof {
        let witnesses = self.answers.iter().map(|(&signer, answer)| Witness {
            signer,
            counters: answer.counters[leaf],
            path: answer.tree.path(leaf),
            signature: answer.signature,
        });
        ReadProof { leaf: leaf as u32, leaves: self.readers.len() as u32, witnesses: witnesses.collect() }
    }
}
