//! A batch that is out for votes.
//!
//! Each run goes its own way. It gains leaves as a quorum covers them. It is *retried* as soon as its next
//! leaf cannot be covered, which may be long before far validators answer. It is *judged* once a quorum
//! has answered, when enough is known to name a reason. Late votes still count after both.
//!
//! A batch that is only slow is waited for. Links keep their order, so a new one would queue behind it, and
//! cost every validator the work again. One that a validator shed or lost goes again to that one alone.

use super::{
    Failure,
    context::{AskId, Context},
    pace::{Wait, Window},
    tally::Tally,
};
use lantern_protocol::{
    Equivocation, Millis, SignedBatch, Slot, ValidatorId,
    api::Code,
    wire::{Refusal, Rejection, Reply, Request},
};

/// How long votes are counted for.
const LIFETIME: Millis = 6_000;

/// With no quorum of replies after this long, the batch is taken for lost.
const LOST_AFTER: Millis = 4_500;

/// So many runs are not all held up for reasons of their own.
const MANY: usize = 4;

/// A batch goes again to a validator no more often than this.
const CHASE_EVERY: Millis = 500;

/// The most by which the usual round trip outweighs a flight's own. Only certified batches are timed, so
/// after an outage the usual one can be seconds too long, and stay so while nothing is certified.
const STRAGGLERS: Millis = 500;

/// Liars can make every vote cover a little more. Receipts are cut no more often than this, since each
/// cut is another certificate for clients to check.
const RECEIPTS_EVERY: Millis = 10;

/// A batch is vouched for only if it has this many signatures for each vote that would replace them.
const WORTH_VOUCHING: usize = 4;

/// A run that this flight may not finish.
pub struct Short {
    pub flight: AskId,
    /// Its first transfer that is not covered.
    pub slot: Slot,
    pub leaf: usize,
    /// Whether any vote refused that transfer. If not, validators are busy or messages were lost.
    pub refused: bool,
    pub verdict: Option<Verdict>,
}

/// What the refusals of one transfer add up to.
pub struct Verdict {
    /// The reason that `f + 1` validators gave, or a proved conflict, or else `Pending`.
    pub failure: Failure,
    /// Whether `f + 1` gave that reason.
    pub agreed: bool,
    /// Whether `f + 1` refused, for any reasons.
    pub blamed: bool,
    /// Who says that the slot is settled.
    pub settled: Vec<ValidatorId>,
    /// Who says "not yet" although another accepted, or is not ready.
    pub behind: Vec<ValidatorId>,
}

/// What a count found.
#[derive(Default)]
pub struct Count {
    /// The leaves that are newly covered.
    pub gained: Vec<usize>,
    pub short: Vec<Short>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Flying,
    Retried,
    Judged,
}

pub struct Flight {
    id: AskId,
    pub batch: SignedBatch,
    pub tally: Tally,
    pub issued: Millis,
    /// For each run that is not wholly covered: its first uncovered leaf, its end, and its stage.
    open: Vec<(usize, usize, Stage)>,
    /// Who has not replied, or only to say that it is busy.
    awaited: Vec<ValidatorId>,
    /// When it was last sent to each validator.
    asked: Vec<Millis>,
    replies: usize,
    not_ready: Vec<ValidatorId>,
    busy: Vec<ValidatorId>,
    /// When half of the committee had voted, and when a quorum had replied.
    half_at: Option<Millis>,
    quorum_at: Option<Millis>,
    gained_at: Option<Millis>,
    /// Whether anything has happened since the last count.
    pub dirty: bool,
    overdue: bool,
    covered: usize,
    /// How many runs are neither covered nor given up on.
    flying: usize,
    /// Since when receipts are out that the validators have no certificate for.
    pub uncertified_since: Option<Millis>,
    certified: bool,
    vouched: bool,
}

impl Flight {
    pub fn launch(context: &mut Context, batch: SignedBatch) -> (AskId, Self) {
        let tally = Tally::new(&batch.batch, context.network.quorum());
        let id = context.ask_all(Request::Vote(batch.clone()));
        context.meter.batches += 1;
        context.meter.batched += batch.signatures.len() as u64;
        let flight = Self {
            id,
            batch,
            issued: context.now,
            open: tally.runs().iter().map(|run| (run.start, run.end, Stage::Flying)).collect(),
            flying: tally.runs().len(),
            tally,
            awaited: context.network.validators().collect(),
            asked: vec![context.now; context.network.size()],
            replies: 0,
            not_ready: Vec::new(),
            busy: Vec::new(),
            half_at: None,
            quorum_at: None,
            gained_at: None,
            dirty: false,
            overdue: false,
            covered: 0,
            uncertified_since: None,
            certified: false,
            vouched: false,
        };
        (id, flight)
    }

    /// Takes a validator's first reply. Anything but its own vote on this batch is no vote.
    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, reply: Reply) {
        let Ok(at) = self.awaited.binary_search(&from) else { return };
        if let Reply::Rejected(Rejection::Busy) = reply {
            return self.busy.extend((!self.busy.contains(&from)).then_some(from));
        }
        self.awaited.remove(at);
        self.replies += 1;
        self.dirty = true;
        if self.replies == context.network.quorum() {
            self.quorum_at = Some(context.now);
        }
        match reply {
            Reply::Vote { header, vote, refusals }
                if header == self.batch.batch.header() && vote.voter == from =>
            {
                self.tally.add(vote, refusals);
                if 2 * self.tally.votes() >= context.network.size() {
                    self.half_at.get_or_insert(context.now);
                }
                if !self.vouched {
                    self.vouched = self.vouch(context, self.reachable(context).collect());
                }
            }
            Reply::Rejected(Rejection::NotReady) => self.not_ready.push(from),
            _ => {}
        }
    }

    /// Shows `f + 1` votes, if it can, `to` some who have yet to reply. Any that has not begun on the batch is
    /// spared its signatures, so the slowest validator that a quorum needs does not set the network's rate.
    fn vouch(&self, context: &mut Context, to: Vec<ValidatorId>) -> bool {
        let count = context.network.faults() + 1;
        let is_worth_it = self.batch.signatures.len() >= WORTH_VOUCHING * count;
        let Some(votes) = is_worth_it.then(|| self.tally.vouch(count)).flatten() else { return false };
        context.ask_again(self.id, to, Request::Vouch(votes));
        true
    }

    /// How long it has waited for the validators.
    pub fn waiting(&self, context: &Context) -> Wait {
        if self.answered().is_some() || self.overdue {
            return Wait::default();
        }
        Wait { half: self.half_at.unwrap_or(context.now) - self.issued, quorum: context.now - self.issued }
    }

    /// When a quorum had replied. Liars can reply at once and to no use, so that does not count while much
    /// of the batch still depends on the others.
    fn answered(&self) -> Option<Millis> {
        self.quorum_at.filter(|_| self.flying < MANY || self.is_mostly_covered())
    }

    /// While it waits, sends it again to those who shed it or never had it.
    pub fn chase(&mut self, context: &mut Context) {
        if self.waiting(context).quorum < CHASE_EVERY {
            return;
        }
        let lacks = |&it: &ValidatorId| {
            let asked = self.asked[usize::from(it)];
            let shed = self.busy.contains(&it) && context.now >= asked + CHASE_EVERY;
            shed || (self.replies > 0 && context.peers.has_passed(it, asked))
        };
        let to: Vec<_> = self.reachable(context).filter(lacks).collect();
        if !to.is_empty() {
            to.iter().for_each(|&it| self.asked[usize::from(it)] = context.now);
            self.busy.retain(|it| !to.contains(it));
            context.ask_again(self.id, to.clone(), Request::Vote(self.batch.clone()));
            self.vouch(context, to);
        }
    }

    /// Whether three quarters of it are covered. A few stragglers say nothing of the network's speed.
    pub fn is_mostly_covered(&self) -> bool {
        4 * self.covered >= 3 * self.batch.signatures.len()
    }

    pub fn count(&mut self, context: &Context, window: &Window) -> Option<Count> {
        let overdue = context.now >= self.deadline(window.round_trip()) || self.is_lost(context);
        let resting = self.gained_at.is_some_and(|at| context.now < at + RECEIPTS_EVERY);
        if (!self.dirty || resting) && (self.overdue || !overdue) {
            return None;
        }
        (self.dirty, self.overdue) = (false, self.overdue || overdue);
        let (possible, quorum) =
            (self.tally.votes() + self.reachable(context).count(), context.network.quorum());
        // A refused run does not wait for slow or silent validators. In a backlog any may be slow, and
        // retrying would only add to it, so then it waits for all that have been heard from.
        let is_soon = |&it: &ValidatorId| {
            context.peers.votes_soon(it, context.now)
                || (window.is_late() && context.peers.is_heard(it, context.now))
        };
        let soon = self.reachable(context).filter(is_soon).count();
        let likely = Some(self.tally.votes() + soon).filter(|&it| it >= quorum);
        let (mut count, mut open) = (Count::default(), std::mem::take(&mut self.open));
        open.retain_mut(|(leaf, end, stage)| {
            while *leaf < *end && self.tally.is_covered(*leaf) {
                count.gained.push(*leaf);
                *leaf += 1;
            }
            if leaf == end {
                return false;
            }
            let falls_short = |votes: usize| votes - self.tally.refused(*leaf) < quorum;
            let reached = if self.overdue || (falls_short(possible) && self.quorum_at.is_some()) {
                Stage::Judged
            } else if falls_short(likely.unwrap_or(possible)) {
                Stage::Retried
            } else {
                Stage::Flying
            };
            if reached > *stage {
                *stage = reached;
                count.short.push(self.short(context, *leaf, reached));
            }
            true
        });
        self.flying = open.iter().filter(|(.., stage)| *stage == Stage::Flying).count();
        self.open = open;
        if !count.gained.is_empty() {
            self.covered += count.gained.len();
            self.gained_at = Some(context.now);
        }
        Some(count)
    }

    /// Whether the certificate should go now. The first goes once it is worth having. Any other waits a
    /// little for more votes, since each costs every validator a quorum of signature checks.
    pub fn should_certify(&self, context: &Context, round_trip: Millis) -> bool {
        self.uncertified_since.is_some_and(|since| {
            let worth_having = !self.certified && 10 * self.covered >= 9 * self.batch.signatures.len();
            worth_having || self.is_decided(context) || context.now >= since + round_trip / 2
        })
    }

    /// Sends the validators a certificate for all that is covered.
    pub fn certify(&mut self, context: &mut Context) {
        let last_covered = |run: &std::ops::Range<usize>| run.clone().rfind(|&at| self.tally.is_covered(at));
        let certificate = self.tally.certificate(self.tally.runs().iter().filter_map(last_covered));
        context.ask_all(Request::Certify(certificate));
        context.meter.certificates += 1;
        (self.uncertified_since, self.certified) = (None, true);
    }

    /// Whether nothing more can come of it.
    pub fn is_over(&self, context: &Context) -> bool {
        let judged = !self.dirty && self.open.iter().all(|(.., stage)| *stage == Stage::Judged);
        let expired = context.now >= self.issued + LIFETIME;
        self.uncertified_since.is_none() && judged && (expired || self.is_decided(context))
    }

    fn is_decided(&self, context: &Context) -> bool {
        let possible = self.tally.votes() + self.reachable(context).count();
        self.open.iter().all(|(leaf, ..)| possible - self.tally.refused(*leaf) < context.network.quorum())
    }

    /// Whether it has reached nobody. A new batch then repeats no work, and no fence can have passed it.
    fn is_lost(&self, context: &Context) -> bool {
        let has_passed = |&it: &ValidatorId| context.peers.has_passed(it, self.asked[usize::from(it)]);
        self.replies == 0
            && self.busy.is_empty()
            && self.reachable(context).filter(has_passed).count() > context.network.faults()
    }

    /// Who may yet vote.
    fn reachable(&self, context: &Context) -> impl Iterator<Item = ValidatorId> {
        self.awaited.iter().copied().filter(|&validator| context.peers.is_up(validator))
    }

    /// When to stop waiting for those who have not replied. They may be dark, and their links not know it.
    fn deadline(&self, round_trip: Millis) -> Millis {
        let patience = match self.answered() {
            Some(at) => 20 + 3 * round_trip.clamp(at - self.issued, at - self.issued + STRAGGLERS) / 2,
            None => LOST_AFTER,
        };
        self.issued + patience.min(LIFETIME)
    }

    fn short(&self, context: &Context, leaf: usize, stage: Stage) -> Short {
        Short {
            flight: self.id,
            slot: self.batch.batch.transfers()[leaf].slot(),
            leaf,
            refused: self.tally.refused(leaf) > 0,
            verdict: (stage == Stage::Judged).then(|| self.verdict(context, leaf)),
        }
    }

    fn verdict(&self, context: &Context, leaf: usize) -> Verdict {
        let (ours, faults) = (self.batch.get(leaf), context.network.faults());
        let accepted_somewhere = self.tally.votes() > self.tally.refused(leaf);
        let (mut codes, mut proof) = (Vec::new(), None);
        let (mut settled, mut behind) = (Vec::new(), self.not_ready.clone());
        for (voter, refusal) in self.tally.refusals(leaf) {
            let not_yet = match refusal {
                Refusal::Gap { .. } => Code::MissingPredecessor,
                Refusal::Unfunded { .. } => Code::InsufficientFunds,
                Refusal::Unopened => Code::RecipientUnopened,
                Refusal::Settled => {
                    settled.push(voter);
                    continue;
                }
                Refusal::Conflict(other) => {
                    if other.transfer.slot() == ours.transfer.slot() && other.transfer != ours.transfer {
                        proof = Some(Box::new(Equivocation { first: **other, second: ours }));
                        codes.push(Code::Conflict);
                    }
                    continue;
                }
            };
            codes.push(not_yet);
            behind.extend(accepted_somewhere.then_some(voter));
        }
        let reasons =
            [Code::Conflict, Code::MissingPredecessor, Code::InsufficientFunds, Code::RecipientUnopened];
        let agreed =
            reasons.into_iter().find(|reason| codes.iter().filter(|it| *it == reason).count() > faults);
        let code = agreed.unwrap_or(if proof.is_some() { Code::Conflict } else { Code::Pending });
        let failure = Failure { code, proof: proof.filter(|_| code == Code::Conflict) };
        Verdict {
            failure,
            agreed: agreed.is_some(),
            blamed: self.tally.refused(leaf) > faults,
            settled,
            behind,
        }
    }
}
