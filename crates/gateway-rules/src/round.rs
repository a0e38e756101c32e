//! A vote round: one batch, from its issue to its last receipt.
//!
//! A batch that is only slow is waited for. Links keep their order, so a new batch would queue behind this
//! one, and cost every validator the work again. A validator that lost the batch, or could not take it yet,
//! gets the same batch again, and nobody else does. One that says that it is still catching up is *left out*, as a dark
//! one is. It could only turn the batch down, and runs would wait for its vote.
//!
//! Once a quorum has replied, each run that is not covered either *cannot* be, and goes back to the pool, or is
//! a *straggler*: some validator refused it, and only a silent one could make up for that. Either the refuser
//! is honest and the silent one is Byzantine, so the run should be tried again soon, or it is the other way
//! round, and trying again would add to an honest validator's backlog. We cannot tell which. But honest refusals
//! are rare, so the caller has stragglers retried soon only while they are few. Otherwise they wait out the
//! network's delay bound. Votes that come after a run has gone back still count.
//!
//! Near validators can show far sooner that a run is *early*: it cannot be covered, since its money or its predecessor has
//! yet to arrive. The caller may then repeat it at once. The round still waits for a quorum before it says why.

use super::{
    context::Context,
    ids::RequestId,
    relay,
    tally::Tally,
    tuning::{JITTER, flow::LONGEST_SPAN, peers::OUTAGE_AFTER, round as tuning},
    verdict::Verdict,
    vouching::Vouching,
};
use lantern_core::{FIRST_RETRY, PASS_INTERVAL, PROMPT, ROUND_LIFETIME};
use lantern_protocol::{
    Certificate, Invalid, Lane, SignedBatch, Slot, ValidatorId,
    wire::{Reply, Request, RequestError},
};
use lantern_safety::{Duration, Instant, WallTime};
use std::{collections::BTreeMap, ops::Range};

/// A run that goes back to the pool, because no quorum covered all of it.
pub struct FailedRun {
    /// Its first transfer that is not covered, and where that is in the batch.
    pub slot: Slot,
    pub leaf: usize,
    /// How many of its transfers are covered, and how many are not.
    pub covered: usize,
    pub uncovered: usize,
    /// Whether a quorum of votes refused that.
    pub is_refused: bool,
    /// Until when batches went to any validator that has not refused it for lack of money, and may still vote on them.
    pub unrefused_until: Option<Instant>,
    /// Whether a quorum replied.
    pub had_quorum: bool,
    pub verdict: Verdict,
}

/// What is left of a run.
#[derive(Clone)]
struct OpenRun {
    first_leaf: usize,
    uncovered: Range<usize>,
    /// False once it has gone back to the pool.
    is_waiting: bool,
}

/// A validator that has not replied, or only to say that it cannot take the batch yet.
struct Awaited {
    validator: ValidatorId,
    sent: Instant,
    /// Whether it has turned the batch down since that was last sent.
    has_declined: bool,
    /// Whether it has been sent no copy, since it [sat out](super::peers::Peers::sitting_out).
    is_left_out: bool,
}

pub struct Round {
    pub id: RequestId,
    pub batch: SignedBatch,
    pub tally: Tally,
    pub issued: Instant,
    /// The time between batches when it left.
    pub interval: Duration,
    open: Vec<OpenRun>,
    /// Runs that cannot be covered, and go back once the last votes have shown whether all refuse them.
    unexplained: Vec<OpenRun>,
    /// How many of the open runs are waiting.
    waiting: usize,
    awaited: Vec<Awaited>,
    /// How long each vote took to come.
    pub vote_times: BTreeMap<ValidatorId, Duration>,
    /// How many of them met no queue.
    prompt_votes: usize,
    /// How long its receipts would have taken if validators had no queues.
    pub network_delay: Duration,
    /// When it was last sent to anyone, before a quorum had replied. Stragglers' time counts from here. After an outage,
    /// Byzantine validators' replies complete a quorum just ahead of the last honest votes. If time counted from the
    /// issue, it would have run out, and the whole window would be batched again.
    asked_at: Instant,
    /// When a quorum had replied.
    pub quorum_at: Option<Instant>,
    /// When it last gave receipts.
    pub receipts_at: Option<Instant>,
    /// How many it has given. A transfer that an earlier batch confirmed gets none.
    pub receipts: usize,
    /// The senders whose runs have been found early, until the caller takes them.
    pub early: Vec<Lane>,
    /// Whether a reply has come since the votes were last counted.
    has_new_replies: bool,
    next_resend_check: Instant,
    vouching: Vouching,
}

impl Round {
    /// Sends `batch` to every validator whose link is up, unless it sits out.
    pub fn start(
        context: &mut Context,
        id: RequestId,
        batch: SignedBatch,
        interval: Duration,
    ) -> Self {
        let vouching = Vouching::plan(context, id, batch.signatures.len());
        let sitting_out = context.peers.sitting_out(context.now);
        let sits_out = |validator: &ValidatorId| sitting_out.binary_search(validator).is_ok();
        let to = context.peers.up().filter(|it| !sits_out(it)).collect();
        context.ask_again(id, to, Request::Vote(batch.clone()));
        context.peers.sent_batch(context.now, id);
        context.meter.batches += 1;
        context.meter.batched += batch.signatures.len() as u64;

        let now = context.now;
        let tally = Tally::new(&batch.batch, context.network.quorum());
        let open = |run: &Range<usize>| OpenRun {
            first_leaf: run.start,
            uncovered: run.clone(),
            is_waiting: true,
        };
        let awaited = |validator| Awaited {
            validator,
            sent: now,
            has_declined: false,
            is_left_out: sits_out(&validator),
        };
        Self {
            id,
            batch,
            issued: now,
            interval,
            open: tally.runs().iter().map(open).collect(),
            unexplained: Vec::new(),
            waiting: tally.runs().len(),
            tally,
            awaited: context.network.validators().map(awaited).collect(),
            vote_times: BTreeMap::new(),
            prompt_votes: 0,
            network_delay: Duration::ZERO,
            asked_at: now,
            quorum_at: None,
            receipts_at: None,
            receipts: 0,
            early: Vec::new(),
            has_new_replies: false,
            next_resend_check: now + FIRST_RETRY,
            vouching,
        }
    }

    /// Takes a validator's reply. Only its first counts, and anything but its own vote on this batch is no vote.
    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, reply: Reply) {
        let Ok(index) = self
            .awaited
            .binary_search_by_key(&from, |awaited| awaited.validator)
        else {
            return;
        };
        if let Reply::Rejected(
            rejection @ (RequestError::Busy
            | RequestError::NotReady
            | RequestError::NotKept
            | RequestError::Invalid(Invalid::Committee)),
        ) = reply
        {
            self.awaited[index].has_declined = true;
            if self.quorum_at.is_none() && context.now >= self.issued + OUTAGE_AFTER {
                // It may need a checkpoint to free its disk. All who sign one must hear each other.
                relay::offer(context, context.peers.up().collect());
            } else if rejection == RequestError::NotReady {
                // It may be waiting to hear from peers that it cannot reach.
                relay::offer(context, vec![from]);
            }
            return;
        }

        if reply == Reply::Rejected(RequestError::Early) {
            // Its time may be held back by old readings of its peers' clocks, and it may have no other way to new ones.
            relay::offer(context, vec![from]);
        }

        self.awaited.remove(index);
        if self.awaited.len() <= context.network.size() - context.network.quorum() {
            self.quorum_at.get_or_insert(context.now);
            self.has_new_replies = true;
        }

        if let Reply::Vote {
            header,
            vote,
            refusals,
        } = reply
            && header == self.batch.batch.header()
            && vote.voter == from
        {
            let took = context.now - self.issued;
            self.vote_times.insert(from, took);
            self.prompt_votes += usize::from(context.peers.met_no_queue(from, took));
            let not_yet = self.tally.add(vote, refusals);
            self.find_early(context, &not_yet);
            if self.vouching.vouchers.is_empty() {
                let reachable = self.asked().filter(|&it| context.peers.is_up(it)).collect();
                self.vouching.vouch(context, &self.tally, reachable);
            } else if self.vouching.is_spared(from) {
                let times = self.vouching.vouchers.iter().map(|it| self.vote_times[it]);
                context.peers.excuse(from, times.max().unwrap_or_default());
            }
        }
    }

    /// Notes the runs whose last hope was the vote that has just said `not_yet` of these leaves.
    fn find_early(&mut self, context: &Context, not_yet: &[usize]) {
        let are_few = tuning::are_few(not_yet.len(), self.tally.runs().len());
        if not_yet.is_empty() || !are_few || self.quorum_at.is_some() {
            return;
        }

        let votes = self.possible_votes(context);
        for &leaf in not_yet {
            if !self.tally.can_cover(leaf, votes) && self.tally.can_cover(leaf, votes + 1) {
                self.early.push(self.batch.batch.transfers()[leaf].lane());
            }
        }
    }

    /// Counts the votes, if that is due, and returns the leaves that are newly covered.
    ///
    /// Each lot of receipts needs a certificate, which every validator must check, and Byzantine validators
    /// can make every vote cover a little more. So a later lot waits until it is most of what can still come,
    /// or until the round is half as old again.
    pub fn count(&mut self, context: &Context) -> Option<Vec<usize>> {
        if !self.has_new_replies {
            return None;
        }

        let possible_votes = self.possible_votes(context);
        let mut gained = Vec::new();
        let mut still_possible = 0;
        for run in &self.open {
            let before = gained.len();
            gained.extend(
                run.uncovered
                    .clone()
                    .take_while(|leaf| self.tally.is_covered(*leaf)),
            );
            let rest = run.uncovered.start + gained.len() - before..run.uncovered.end;
            if !rest.is_empty() && self.tally.can_cover(rest.start, possible_votes) {
                still_possible += rest.len();
            }
        }

        let is_too_soon = self
            .receipts_at
            .is_some_and(|last| context.now <= last + (last - self.issued) / 2);
        if is_too_soon && (1..3 * still_possible).contains(&gained.len()) {
            return None;
        }

        self.has_new_replies = false;
        if !gained.is_empty() {
            self.receipts_at = Some(context.now);
            self.open.retain_mut(|run| {
                let first_uncovered = run
                    .uncovered
                    .clone()
                    .find(|leaf| !self.tally.is_covered(*leaf));
                run.uncovered.start = first_uncovered.unwrap_or(run.uncovered.end);
                first_uncovered.is_some()
            });
            self.waiting = self.open.iter().filter(|run| run.is_waiting).count();
        }
        Some(gained)
    }

    /// Notes the delay of the slowest voter in a `certificate` for its receipts.
    ///
    /// A Byzantine validator can claim any delay. So only the votes that receipts needed count, and none for longer
    /// than it took in this round.
    ///
    /// A spared validator's wait for the vouch counts as the network's, since no smaller window would shorten it.
    pub fn time_network(&mut self, context: &Context, certificate: &Certificate) {
        let delay = |voter, wait| (context.peers.delay(voter) + wait).min(self.vote_times[&voter]);
        let vouchers = self.vouching.vouchers.iter();
        let vouch = vouchers.map(|&voter| delay(voter, Duration::ZERO)).max();
        let vouch = vouch.unwrap_or_default();
        let wait = |voter| vouch * u64::from(self.vouching.is_spared(voter));
        let delays = (certificate.votes.iter()).map(|vote| delay(vote.voter, wait(vote.voter)));
        self.network_delay = delays.fold(self.network_delay, Duration::max);
    }

    /// How many of its runs are stragglers, as of the last count.
    pub fn stragglers(&self) -> usize {
        if self.quorum_at.is_some() && !self.has_new_replies {
            self.waiting
        } else {
            0
        }
    }

    /// Whether the runs that still wait have waited long enough.
    pub fn is_overdue(&self, context: &Context, stragglers_are_few: bool) -> bool {
        let delay_bound = Duration(context.network.parameters().delay_ms);
        let end = self.issued + ROUND_LIFETIME;
        let took = self.quorum_at.map(|time| time - self.asked_at);
        let after = |timeout: Duration| self.asked_at + (timeout + JITTER).min(delay_bound);
        let deadline = match took {
            // Honest validators have yet to reply, and would come to this batch before any other.
            None => end,
            Some(took) if stragglers_are_few => after(took + took / 2),
            // A batch that is older than the delay bound may have been refused by an honest validator. Then only a
            // new batch will do, so it waits just for the votes that are close behind.
            Some(took) => after(took * 2).max(self.issued + delay_bound),
        };

        self.waiting > 0 && !self.has_new_replies && context.now >= deadline.min(end)
    }

    /// Sends back the waiting runs that can no longer be covered, or `all` of them.
    ///
    /// A lack of money is reported only if all agree. So a run whose sender `needs_reason` is kept for
    /// [`Self::take_explained`], while they still may.
    pub fn give_up(
        &mut self,
        context: &Context,
        all: bool,
        needs_reason: impl Fn(Lane) -> bool,
    ) -> Vec<FailedRun> {
        let possible_votes = self.possible_votes(context);
        let mut ended = Vec::new();
        for run in self.open.iter_mut().filter(|run| run.is_waiting) {
            if all || !self.tally.can_cover(run.uncovered.start, possible_votes) {
                run.is_waiting = false;
                ended.push(run.clone());
            }
        }
        self.waiting -= ended.len();

        let (kept, ended): (Vec<_>, Vec<_>) = ended.into_iter().partition(|run| {
            self.may_be_explained(context, run)
                && needs_reason(self.batch.batch.transfers()[run.first_leaf].lane())
        });
        self.unexplained.extend(kept);
        ended.iter().map(|run| self.failure(context, run)).collect()
    }

    /// Sends back the runs that were kept for more votes, and need wait no longer.
    pub fn take_explained(&mut self, context: &Context) -> Vec<FailedRun> {
        if self.unexplained.is_empty() {
            return Vec::new();
        }
        let (kept, ended): (Vec<_>, Vec<_>) = (std::mem::take(&mut self.unexplained).into_iter())
            .partition(|run| self.may_be_explained(context, run));
        self.unexplained = kept;
        ended.iter().map(|run| self.failure(context, run)).collect()
    }

    /// Whether more votes may soon show that a quorum refuses `run`, or that all do for lack of money.
    fn may_be_explained(&self, context: &Context, run: &OpenRun) -> bool {
        let (leaf, network) = (run.uncovered.start, &context.network);
        self.quorum_at.is_some_and(|at| context.now < at + PROMPT)
            && self.asked().any(|it| context.peers.is_up(it))
            && ((network.faults() + 1..network.quorum()).contains(&self.tally.refused(leaf))
                || self.tally.unfunded(leaf).count() == self.tally.votes())
    }

    fn failure(&self, context: &Context, run: &OpenRun) -> FailedRun {
        let leaf = run.uncovered.start;
        let signed = self.batch.get(leaf);
        let mut unfunded = Vec::from_iter(self.tally.unfunded(leaf));
        unfunded.sort_unstable();
        let others =
            (context.network.validators()).filter(|it| unfunded.binary_search(it).is_err());
        let reached = others.filter_map(|it| context.peers.reached_until(it, context.now));
        FailedRun {
            slot: signed.transfer.slot(),
            leaf,
            covered: leaf - run.first_leaf,
            uncovered: run.uncovered.len(),
            is_refused: self.tally.refused(leaf) >= context.network.quorum(),
            unrefused_until: reached.max(),
            had_quorum: self.quorum_at.is_some(),
            verdict: Verdict::new(&context.network, &self.tally, leaf, signed),
        }
    }

    /// The first open slot of each waiting run, and how many places in the window that run takes now.
    pub fn places(&self) -> impl Iterator<Item = (Slot, usize)> {
        let waiting = || {
            self.open
                .iter()
                .filter(|run| run.is_waiting)
                .map(|run| &run.uncovered)
        };
        let transfers: usize = waiting().map(Range::len).sum();
        let each = ((self.batch.signatures.len() + transfers / 2) / transfers.max(1))
            .min(tuning::STRAGGLER_PLACES);
        waiting().map(move |leaves| {
            (
                self.batch.batch.transfers()[leaves.start].slot(),
                each * leaves.len(),
            )
        })
    }

    /// Sends the validators a certificate for all that is covered, and returns it.
    pub fn certify(&self, context: &mut Context) -> Certificate {
        let last_covered =
            |run: &Range<usize>| run.clone().rfind(|leaf| self.tally.is_covered(*leaf));
        let certificate = self
            .tally
            .certificate(self.tally.runs().iter().filter_map(last_covered));
        context.meter.certificates += 1;

        // Under the batch's id, it tells whoever has not begun on the batch that no vote is wanted.
        let id = match self.is_decided(context) {
            true => self.id,
            false => context.next_id(),
        };
        let left_out = self.awaited.iter().filter(|it| it.is_left_out);
        let left_out = Vec::from_iter(left_out.map(|it| it.validator));
        let to = (context.peers.up()).filter(|it| left_out.binary_search(it).is_err());
        context.ask_again(id, to.collect(), Request::Certify(certificate.clone()));
        certificate
    }

    /// While runs wait, sends the batch again to each validator that lost it or could not take it.
    ///
    /// A liar can seem to lack every batch, and a copy goes plain. In a backlog, such copies would fill the gateway's link and
    /// so prolong the backlog. So only a new connection gets one before the batch is late by the usual `round_trip`.
    pub fn resend(&mut self, context: &mut Context, round_trip: Duration) {
        let now = context.now;
        if self.waiting == 0 || now < self.next_resend_check {
            return;
        }
        self.next_resend_check = now + PASS_INTERVAL;
        if self.quorum_at.is_none() && now >= self.issued + OUTAGE_AFTER {
            self.offer_relay_to_silent(context);
            for awaited in &self.awaited {
                context.peers.still_awaited(now, awaited.validator);
            }
        }

        let is_late = now >= self.issued + (round_trip * 2).min(LONGEST_SPAN);
        let sitting_out = context.peers.sitting_out(now);
        let mut lacking = Vec::new();
        for Awaited {
            validator,
            sent,
            has_declined,
            is_left_out,
        } in &mut self.awaited
        {
            if sitting_out.binary_search(validator).is_ok() {
                continue;
            }
            // One that is back from an outage may need a round trip to be ready, and the whole window waits for it. So the
            // backoff begins afresh.
            let back = context.peers.connected(*validator);
            let backoff = if self.quorum_at.is_none() && back >= self.issued + OUTAGE_AFTER {
                (back.max(*sent) - back).max(PASS_INTERVAL * 2)
            } else {
                // One that is busy must not be kept so by copies.
                ((*sent - self.issued) / 2).clamp(FIRST_RETRY, ROUND_LIFETIME)
            };
            let is_due = now >= *sent + backoff;
            let lacks_it =
                *has_declined || *is_left_out || context.peers.has_lost(*validator, *sent);
            let is_believed = is_late || back > *sent;
            if is_due && lacks_it && is_believed && context.peers.is_up(*validator) {
                *sent = now;
                (*has_declined, *is_left_out) = (false, false);
                lacking.push(*validator);
                context
                    .peers
                    .resent(*validator, WallTime(self.batch.batch.header().issued));
            }
        }

        if !lacking.is_empty() {
            if self.quorum_at.is_none() {
                self.asked_at = now;
            }
            context.ask_again(self.id, lacking.clone(), Request::Vote(self.batch.clone()));
            self.vouching.vouch(context, &self.tally, lacking);
        }
    }

    /// A validator that has not replied may be holding its votes until it hears from peers that it cannot reach.
    pub fn offer_relay_to_silent(&self, context: &mut Context) {
        let silent = (self.awaited.iter())
            .filter(|it| !it.has_declined && context.peers.is_up(it.validator))
            .map(|it| it.validator)
            .collect();
        relay::offer(context, silent);
    }

    /// Whether any run has neither been covered nor gone back to the pool.
    pub fn is_waiting(&self) -> bool {
        self.waiting > 0
    }

    /// Whether it has no quorum yet, but an honest validator has voted on it with no wait.
    pub fn is_prompt(&self, context: &Context) -> bool {
        self.quorum_at.is_none() && self.prompt_votes > context.network.faults()
    }

    /// Whether a sender still waits for [`Self::take_explained`].
    pub fn owes_reasons(&self) -> bool {
        !self.unexplained.is_empty()
    }

    /// How long its last receipts took.
    pub fn took(&self) -> Duration {
        self.receipts_at
            .map_or(Duration::ZERO, |last| last - self.issued)
    }

    /// Whether nothing more can come of it.
    pub fn is_over(&self, context: &Context) -> bool {
        let has_expired = context.now >= self.issued + ROUND_LIFETIME;
        self.waiting == 0 && !self.has_new_replies && (has_expired || self.is_decided(context))
    }

    /// Whether no vote that may yet come could cover anything more.
    fn is_decided(&self, context: &Context) -> bool {
        let possible_votes = self.possible_votes(context);
        self.open
            .iter()
            .all(|run| !self.tally.can_cover(run.uncovered.start, possible_votes))
    }

    /// The votes that it has, and those that may yet come.
    fn possible_votes(&self, context: &Context) -> usize {
        let may_vote = |&validator: &ValidatorId| !context.peers.is_gone(validator, context.now);
        self.tally.votes() + self.asked().filter(may_vote).count()
    }

    /// Those that are awaited, and were not left out.
    fn asked(&self) -> impl Iterator<Item = ValidatorId> {
        let asked = self.awaited.iter().filter(|it| !it.is_left_out);
        asked.map(|it| it.validator)
    }
}
