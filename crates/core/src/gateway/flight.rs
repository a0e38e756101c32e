//! A batch that is out for votes.
//!
//! Each run goes its own way. It gains leaves as a quorum covers them. It is *retried* as soon as its next
//! leaf cannot be covered, which may be long before far validators answer. It is *judged* once a quorum
//! has answered, when enough is known to name a reason. Late votes still count after both.
//!
//! A batch that is only slow is waited for. Links keep their order, so a new one would queue behind it, and
//! cost every validator the work again. One that a validator shed or lost goes again to that one alone.
//! For the same reason, refused runs that a stalled validator could cover are `appeal`ed, and not retried.

use super::{
    appeal::Appeal,
    context::{AskId, Context},
    pace::{Wait, Window},
    tally::Tally,
    verdict::Verdict,
};
use lantern_protocol::{
    Millis, SignedBatch, Slot, ValidatorId,
    wire::{Rejection, Reply, Request},
};
use std::ops::{Range, RangeInclusive};

/// How long votes are counted for.
const LIFETIME: Millis = 6_000;

/// With a quorum of replies that have been of no use for this long, the batch is taken for lost.
const LOST_AFTER: Millis = 4_500;

/// With no quorum of replies at all, it is waited for this long. Those who are silent with their links up have most
/// likely stalled. They will come to it before any new batch, and their votes would be wasted.
const STALLED_AFTER: Millis = 10_000;

/// So many runs are not all held up for reasons of their own.
pub const MANY: usize = 4;

/// A batch goes again to a validator no more often than this, and ever more rarely to one that stays busy.
const CHASE_EVERY: Millis = 500;

/// The most by which the usual round trip outweighs a flight's own. Only certified batches are timed, so
/// after an outage the usual one can be seconds too long, and stay so while nothing is certified.
const STRAGGLERS: Millis = 500;

/// Liars can make every vote cover a little more. Receipts are cut no more often than this, since each
/// cut is another certificate for clients to check.
const RECEIPTS_EVERY: Millis = 10;

/// Time alone ends an appeal, or makes its next round due.
const RECOUNT_EVERY: Millis = 20;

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

/// What a count found.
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
    counted_at: Millis,
    /// Whether its deadline has passed. Runs that still fly after that are under appeal.
    overdue: bool,
    appeal: Appeal,
    pub covered: usize,
    /// How many runs are neither covered nor given up on.
    pub flying: usize,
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
            counted_at: context.now,
            overdue: false,
            appeal: Appeal::default(),
            covered: 0,
            uncertified_since: None,
            certified: false,
            vouched: false,
        };
        (id, flight)
    }

    /// Takes a validator's first reply, or its answer to an appeal. Anything but its own vote on this batch is no vote.
    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, reply: Reply) {
        if let Ok(at) = self.awaited.binary_search(&from) {
            if let Reply::Rejected(Rejection::Busy) = reply {
                return self.busy.extend((!self.busy.contains(&from)).then_some(from));
            }
            self.awaited.remove(at);
            self.replies += 1;
            if self.replies == context.network.quorum() {
                self.quorum_at = Some(context.now);
            }
        } else if !matches!(reply, Reply::Vote { .. }) || !self.appeal.admits(from) {
            return;
        }
        self.dirty = true;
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
        let is_waiting = if self.overdue { self.flying >= MANY } else { self.answered().is_none() };
        if !is_waiting {
            return Wait::default();
        }
        let needs_one_queued = || {
            self.only_with_a_queue(context, context.settings.target_ms / 4)
                .contains(&self.lacking(context, 0))
        };
        let queued_until = self.half_at.filter(|_| !needs_one_queued()).unwrap_or(context.now);
        Wait { queued: queued_until - self.issued, quorum: context.now - self.issued }
    }

    /// The first open slot of each run that can be covered only by a validator with a long queue.
    pub fn held_up(&self, context: &Context) -> impl Iterator<Item = Slot> {
        let out_of_reach = self.only_with_a_queue(context, context.settings.target_ms / 2);
        let is_held_up =
            move |&leaf: &usize| out_of_reach.contains(&self.lacking(context, self.tally.refused(leaf)));
        self.open
            .iter()
            .map(|(leaf, ..)| *leaf)
            .filter(is_held_up)
            .map(|leaf| self.batch.batch.transfers()[leaf].slot())
    }

    /// The numbers of votes that it can still get, but only with a validator that says that its queue is `over` so long.
    /// This is asked of each flight, and not of the committee, since a liar may reply at once with a vote that does not count.
    fn only_with_a_queue(&self, context: &Context, over: Millis) -> RangeInclusive<usize> {
        let voters = || self.reachable(context).filter(|&it| context.peers.was_voting(it, context.now));
        let free = voters().filter(|&it| context.peers.queue(it) <= over).count();
        free + 1..=voters().count()
    }

    /// How many votes a leaf lacks, if it was `refused` by so many.
    fn lacking(&self, context: &Context, refused: usize) -> usize {
        (context.network.quorum() + refused).saturating_sub(self.tally.votes())
    }

    /// When a quorum had replied. Liars can reply at once and to no use, so that does not count while much
    /// of the batch still depends on the others.
    fn answered(&self) -> Option<Millis> {
        self.quorum_at.filter(|_| self.flying < MANY || self.is_mostly_covered())
    }

    /// While it waits, sends it again to those who shed it or never had it.
    pub fn chase(&mut self, context: &mut Context) {
        if self.flying == 0 || self.waiting(context).quorum < CHASE_EVERY {
            return;
        }
        let lacks = |&it: &ValidatorId| {
            let asked = self.asked[usize::from(it)];
            if self.busy.contains(&it) {
                context.now >= asked + CHASE_EVERY.max((asked - self.issued) / 2)
            } else {
                self.replies > 0 && self.was_passed(context, it)
            }
        };
        self.send_again(context, self.reachable(context).filter(lacks).collect());
    }

    fn send_again(&mut self, context: &mut Context, to: Vec<ValidatorId>) {
        if !to.is_empty() {
            to.iter().for_each(|&it| self.asked[usize::from(it)] = context.now);
            self.busy.retain(|it| !to.contains(it));
            context.ask_again(self.id, to.clone(), Request::Vote(self.batch.clone()));
            self.vouch(context, to);
        }
    }

    pub fn is_covered(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether three quarters of it are covered. A few stragglers say nothing of the network's speed.
    pub fn is_mostly_covered(&self) -> bool {
        4 * self.covered >= 3 * self.batch.signatures.len()
    }

    pub fn count(&mut self, context: &mut Context, window: &Window) -> Option<Count> {
        let overdue = context.now >= self.deadline(context, window.round_trip()) || self.is_lost(context);
        let resting = self.gained_at.is_some_and(|at| context.now < at + RECEIPTS_EVERY);
        self.dirty |= self.overdue && self.flying > 0 && context.now >= self.counted_at + RECOUNT_EVERY;
        if (!self.dirty || resting) && (self.overdue || !overdue) {
            return None;
        }
        (self.dirty, self.overdue, self.counted_at) = (false, self.overdue || overdue, context.now);
        let gained = self.gain(context.now);
        let (possible, quorum) =
            (self.tally.votes() + self.reachable(context).count(), context.network.quorum());
        let likely = Some(self.tally.votes() + self.soon(context, window).count()).filter(|&it| it >= quorum);
        let appealed = self.appeal(context, window);
        let (mut short, mut open) = (Vec::new(), std::mem::take(&mut self.open));
        for (leaf, _, stage) in &mut open {
            let falls_short = |votes: usize| votes - self.tally.refused(*leaf) < quorum;
            let is_given_up = self.overdue && appealed.binary_search_by_key(leaf, |run| run.start).is_err();
            let reached = if is_given_up || (falls_short(possible) && self.quorum_at.is_some()) {
                Stage::Judged
            } else if falls_short(likely.unwrap_or(possible)) {
                Stage::Retried
            } else {
                Stage::Flying
            };
            if reached > *stage {
                *stage = reached;
                short.push(self.short(context, *leaf, reached));
            }
        }
        self.flying = open.iter().filter(|(.., stage)| *stage == Stage::Flying).count();
        self.open = open;
        Some(Count { gained, short })
    }

    /// Moves each run past the leaves that are now covered, and returns those.
    fn gain(&mut self, now: Millis) -> Vec<usize> {
        let mut gained = Vec::new();
        self.open.retain_mut(|(leaf, end, _)| {
            while *leaf < *end && self.tally.is_covered(*leaf) {
                gained.push(*leaf);
                *leaf += 1;
            }
            leaf < end
        });
        if !gained.is_empty() {
            self.covered += gained.len();
            self.gained_at = Some(now);
        }
        gained
    }

    /// Once it is overdue, appeals the runs that lack only their refusers' votes, or those of validators
    /// that may have stalled. Returns what is uncovered of each.
    fn appeal(&mut self, context: &mut Context, window: &Window) -> Vec<Range<usize>> {
        let (votes, quorum, age) = (self.tally.votes(), context.network.quorum(), context.now - self.issued);
        if !self.overdue || votes < quorum || age >= LOST_AFTER {
            return Vec::new();
        }
        let is_stalled =
            |&it: &ValidatorId| context.peers.was_voting(it, context.now) && !self.was_passed(context, it);
        let hoped = votes + self.soon(context, window).filter(is_stalled).count();
        let has_hope = |&(leaf, end, stage): &(usize, usize, Stage)| {
            (stage == Stage::Flying && hoped - self.tally.refused(leaf) >= quorum).then_some(leaf..end)
        };
        let runs = self.open.iter().filter_map(has_hope).collect();
        let runs = Appeal::worthwhile(&self.tally, runs, self.batch.signatures.len());
        let refusers = self.appeal.round(context, &self.tally, &runs, age);
        self.send_again(context, refusers);
        runs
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
        let last_covered = |run: &Range<usize>| run.clone().rfind(|&at| self.tally.is_covered(at));
        let certificate = self.tally.certificate(self.tally.runs().iter().filter_map(last_covered));
        if self.is_decided(context) {
            // Under the batch's id, it tells whoever has not begun on the batch that no vote is wanted.
            context.ask_again(self.id, context.peers.up().collect(), Request::Certify(certificate));
        } else {
            context.ask_all(Request::Certify(certificate));
        }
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
        self.replies == 0
            && self.busy.is_empty()
            && self.reachable(context).filter(|&it| self.was_passed(context, it)).count()
                > context.network.faults()
    }

    fn was_passed(&self, context: &Context, by: ValidatorId) -> bool {
        context.peers.has_passed(by, self.asked[usize::from(by)])
    }

    /// Whom a refused run waits for: not slow or silent validators. But in a backlog any may be slow, and
    /// retrying would only add to it, so then it waits for all that have been heard from.
    fn soon(&self, context: &Context, window: &Window) -> impl Iterator<Item = ValidatorId> {
        self.reachable(context).filter(|&it| {
            context.peers.votes_soon(it, context.now)
                || (window.is_late() && context.peers.is_heard(it, context.now))
        })
    }

    /// Who may yet vote.
    fn reachable(&self, context: &Context) -> impl Iterator<Item = ValidatorId> {
        self.awaited.iter().copied().filter(|&validator| context.peers.is_up(validator))
    }

    /// When to stop waiting for those who have not replied. They may be dark, and their links not know it.
    fn deadline(&self, context: &Context, round_trip: Millis) -> Millis {
        let may_be_stalled = || self.replies + self.reachable(context).count() >= context.network.quorum();
        let patience = match (self.answered(), self.quorum_at.map(|at| at - self.issued)) {
            (Some(_), Some(took)) => (20 + 3 * round_trip.clamp(took, took + STRAGGLERS) / 2).min(LIFETIME),
            // A liar's reply may be the first to come after a stall.
            (_, Some(took)) => (took + LOST_AFTER).min(STALLED_AFTER),
            (_, None) if may_be_stalled() => STALLED_AFTER,
            (_, None) => LOST_AFTER,
        };
        self.issued + patience
    }

    fn short(&self, context: &Context, leaf: usize, stage: Stage) -> Short {
        Short {
            flight: self.id,
            slot: self.batch.batch.transfers()[leaf].slot(),
            leaf,
            refused: self.tally.refused(leaf) > 0,
            verdict: (stage == Stage::Judged).then(|| {
                Verdict::new(&context.network, &self.tally, leaf, self.batch.get(leaf), &self.not_ready)
            }),
        }
    }
}
