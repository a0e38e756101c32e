//! Finishing stuck transfers: a lock keeps its signed transfer, so one honest holder of it is enough (P6).
//!
//! If each holder issued a batch of its own, there would be a hundred small ones. So time is cut into periods, and in
//! each, holders hand what is overdue to two *collectors*: validators that do a gateway's job. The role rotates (`rota.rs`), so an
//! honest validator soon has it.
//!
//! Under overload every lock looks stuck, and to finish them all would add to the overload. So the timeout grows with
//! the backlog, each account's tries back off, and wait for one that is under way (`under_way.rs`).
//! And a period's work is capped, the more so while payments wait here (`share.rs`), or for a collector that is slow to answer. Within that cap, what reads wait for
//! has half, and what will probably never settle goes last. `replica/overdue.rs` keeps each line fair among callers.

mod collector;
mod pacing;
mod rota;
mod share;
mod under_way;

use super::{
    caller::Source,
    event::Event,
    follow::Follower,
    interface::Audience,
    net::Net,
    replica::{Line, Replica},
    tuning::{
        MAX_RETRY,
        finish::{
            LOOKS_PER_TRANSFER, MAX_COLLECTED, MAX_RETRY_FROZEN, PERIOD, PROBE_AFTER,
            TRANSFERS_PER_PERIOD,
        },
        intake::FEW,
    },
};
use collector::Collector;
use lantern_core::PROMPT;
use lantern_protocol::{
    Batch, Header, Lane, SignedBatch, SignedTransfer, Slot, ValidatorId, Vote,
    wire::{Request, VoteRefusal},
};
use lantern_safety::{Duration, Hasher, Instant, WallTime};
use pacing::{Pacing, finishable_locks, frozen_per_period, room_at};
use rota::Rota;
use std::collections::{BTreeMap, BTreeSet};

/// A period that has just begun.
#[derive(Clone, Copy, Debug)]
pub(super) struct Period {
    number: u64,
    /// The most transfers that it may hand over.
    pub budget: usize,
    /// A lock that a read has waited for since this time is stuck.
    pub stuck_since: Instant,
}

#[derive(Debug)]
pub(super) struct Finisher {
    period: u64,
    /// When we last handed over anything that ought to settle, or looked for something.
    tried_at: Instant,
    pacing: Pacing,
    rota: Rota,
    collector: Collector,
}

/// As a holder of locks.
impl Finisher {
    pub fn new(hasher: &Hasher) -> Self {
        Self {
            period: 0,
            tried_at: Instant::ZERO,
            pacing: Pacing::new(hasher),
            rota: Rota::default(),
            collector: Collector::default(),
        }
    }

    /// If a new period has begun, makes overdue the locks that have timed out. [`Self::hand_over`] must follow.
    pub fn begin_period(&mut self, replica: &mut Replica) -> Option<Period> {
        let number = replica.now().wall.0 / PERIOD.0;
        if std::mem::replace(&mut self.period, number) == number {
            return None;
        }

        let now = replica.now().steady;
        self.pacing.share.begin_period(replica);
        let budget = self.pacing.share.budget(replica, TRANSFERS_PER_PERIOD);
        let timeout = self.pacing.lock_timeout() + replica.queue_delay();
        let strangers = self.pacing.strangers_timeout(replica) + replica.queue_delay();
        let head_start = self.pacing.share.others_head_start() - replica.queue_delay();
        let of_source = |source| match source {
            Source::Stranger(_) => strangers + head_start,
            _ => timeout + head_start,
        };
        replica.age_locks(of_source, budget);

        self.pacing.under_way.forget_old(now);
        if self.pacing.has_resumed(replica) {
            let wait = self.pacing.retry_after(0, MAX_RETRY) + replica.queue_delay();
            replica.overdue_mut().wake(now + MAX_RETRY, wait);
        }
        self.pacing.estimate_settling_time(replica, timeout);
        Some(Period {
            number,
            budget,
            stuck_since: now - (self.pacing.settling_time() + replica.queue_delay()),
        })
    }

    /// Hands overdue transfers to this period's collectors. `awaited` are the stuck locks that reads wait for.
    pub fn hand_over(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        period: Period,
        awaited: Vec<Slot>,
    ) {
        for slot in awaited {
            replica.hurry(Source::GATEWAYS, slot);
        }
        self.probe(replica, net);
        replica.line_up();

        let with_room = |collector| {
            // Nothing piles up on a link that is down, and relays have their own limit.
            let poll_time = match net.is_linked(collector) {
                true => follower.poll_time(collector, replica.now().steady),
                false => Duration::ZERO,
            };
            (collector, room_at(replica, period.budget, poll_time))
        };
        let collectors = self.rota.collectors(replica, net, period.number);
        let collectors: Vec<_> = collectors.into_iter().map(with_room).collect();
        let most = collectors.iter().map(|(_, room)| *room).max();
        let most = most.unwrap_or(period.budget);

        let lines = [Line::Awaited, Line::Usual];
        let mut stuck = self.try_lines(replica, &lines, most);
        let ought_to_settle = !stuck.is_empty();
        if ought_to_settle {
            self.tried_at = replica.now().steady;
        }
        let room = (most.saturating_sub(stuck.len())).min(frozen_per_period(replica));
        stuck.extend(self.try_lines(replica, &[Line::Hopeless], room));
        if stuck.is_empty() {
            return;
        }

        replica.count(Event::Overdue);
        self.collect_openings(replica, &stuck);
        let batches = in_batches(replica, stuck, FEW);
        for (collector, mut room) in collectors {
            if collector == replica.me() {
                for batch in &batches {
                    (self.collector).gather(replica, collector, batch.batch.transfers());
                }
                continue;
            }
            let is_cut = room < most;
            for (nth, batch) in batches.iter().cloned().enumerate() {
                if nth > 0 && batch.signatures.len() > room && is_cut {
                    break;
                }
                room = room.saturating_sub(batch.signatures.len());
                net.tell(replica, Audience::One(collector), Request::Finish(batch));
            }
            if ought_to_settle {
                self.rota
                    .expect_certificate(collector, replica.now().steady);
            }
        }
    }

    /// Collects, out of turn, the votes on those `stuck` openings that collectors pass over. Reads wait for those votes.
    fn collect_openings(&mut self, replica: &Replica, stuck: &[SignedTransfer]) {
        let is_ours = |SignedTransfer { transfer, .. }: &SignedTransfer| {
            transfer.slot().opens() && replica.overdue().is_passed_over(&transfer.lane())
        };
        let openings = Vec::from_iter(stuck.iter().copied().filter(is_ours));
        if openings.is_empty() {
            return;
        }
        for batch in in_batches(replica, openings, FEW) {
            (self.collector).gather(replica, replica.me(), batch.batch.transfers());
        }
    }

    /// While a quorum is in reach and nothing settles, brings one try forward. If that succeeds, the rest follow.
    fn probe(&mut self, replica: &mut Replica, net: &Net) {
        let (network, now) = (replica.network(), replica.now().steady);
        let peers = (network.validators()).filter(|&id| id != replica.me() && net.reaches(id, now));
        if now >= self.tried_at + PROBE_AFTER
            && self.pacing.is_standstill(now)
            && peers.count() + 1 >= network.quorum()
        {
            self.tried_at = now;
            replica.overdue_mut().wake_one(now, now + MAX_RETRY);
        }
    }

    /// Tries accounts until they have given `most` transfers, each from whichever of `lines` has given fewest. Returns those.
    fn try_lines(&self, replica: &mut Replica, lines: &[Line], most: usize) -> Vec<SignedTransfer> {
        let mut given: BTreeSet<_> = lines.iter().map(|&line| (0, line)).collect();
        let mut stuck = Vec::new();
        for _ in 0..LOOKS_PER_TRANSFER * most {
            let Some((count, line)) = given.pop_first().filter(|_| stuck.len() < most) else {
                break;
            };
            let Some(last) = replica.overdue_mut().take_next(line) else {
                continue;
            };

            // Only one proof is kept for an account. So an adopted lock on two transfers may have come to the front
            // since its proof was turned down.
            let locked = replica.safety().locks().of(&last.lane());
            if let Some(proof) = locked.and_then(|locked| locked.iter().next()?.equivocation()) {
                replica.learn_equivocation(proof);
            }

            let before = stuck.len();
            if replica.safety().locks().has(last) {
                stuck.extend(self.try_account(replica, last.lane(), line));
            } else {
                replica.overdue_mut().forget(&last.lane());
            }
            given.insert((count + stuck.len() - before, line));
        }
        stuck
    }

    /// Returns the transfers to hand over for an account that was due in `line`, and schedules its next try.
    fn try_account(&self, replica: &mut Replica, sender: Lane, line: Line) -> Vec<SignedTransfer> {
        let is_frozen = replica.index_if_frozen(sender);
        if is_frozen && line != Line::Hopeless {
            replica.overdue_mut().give_up(sender);
            return Vec::new();
        }

        let now = replica.now().steady;
        if let Some(until) = self.pacing.end_of_try(&sender, now)
            && !is_frozen
            && replica.overdue_mut().put_off(sender, until)
        {
            return Vec::new();
        }

        let stuck: Vec<_> = finishable_locks(replica, &sender).collect();
        let next_line = if is_frozen || stuck.is_empty() {
            Line::Hopeless
        } else {
            line.min(Line::Usual)
        };
        if stuck.is_empty() {
            replica.overdue_mut().end_first_try(&sender);
        }
        let longest = if replica.overdue().is_newly_frozen(&sender) {
            self.pacing.retry_after(0, MAX_RETRY)
        } else if is_frozen {
            MAX_RETRY_FROZEN
        } else {
            MAX_RETRY
        };
        let wait = self
            .pacing
            .retry_after(replica.overdue().tries(&sender), longest);

        // Half a period early, so that a wait of two periods does not become three.
        let due = now + wait + replica.queue_delay() - PERIOD / 2;
        let sequence = replica.safety().ledger().next(&sender);
        let next = sender.slot(sequence);
        replica.overdue_mut().try_again(next, next_line, due, now);
        stuck
    }

    /// We have voted on `collector`'s batch. That is a try only if its batches lead to certificates.
    pub fn on_voted(&mut self, collector: ValidatorId, batch: &Batch, now: Instant) {
        let patience = self.pacing.patience(now).max(PROMPT);
        let has_failed = self.rota.has_owed(collector, patience, now);
        if !has_failed && batch.transfers().len() <= MAX_COLLECTED {
            self.pacing.under_way.on_voted(batch, now);
        }
        self.rota.expect_certificate(collector, now);
    }

    /// `collector` has sent us a certificate.
    pub fn on_certificate(&mut self, collector: ValidatorId, header: &Header) {
        self.pacing.under_way.on_certificate(header);
        self.rota.on_certificate(collector);
    }
}

/// As a collector.
impl Finisher {
    pub fn forget_rounds(&mut self) {
        self.collector.forget_rounds();
    }

    pub fn collect(&mut self, replica: &mut Replica, net: &mut Net) {
        self.collector.tick(replica, net, &self.pacing);
    }

    pub fn on_handed_over(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        holder: ValidatorId,
        signed: &SignedBatch,
    ) {
        // A short one costs little, and must get through even from a holder whose clock is slow.
        let length = signed.signatures.len();
        if length > FEW && is_stale(replica, &signed.batch) {
            return;
        }
        let leaves = self.pacing.share.of_handed_over(length);
        (self.collector).on_handed_over(replica, net, holder, signed, leaves);
    }

    pub fn on_rejected(&self, replica: &mut Replica, peer: ValidatorId, id: u64) {
        self.collector.on_rejected(replica, peer, id);
    }

    pub fn on_vote(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        header: Header,
        vote: Vote,
        refusals: &[VoteRefusal],
    ) {
        self.collector.on_refusals(replica, &header, refusals);
        self.collector
            .on_vote(replica, net, &mut self.pacing, header, vote);
    }
}

/// Whether the holder of this `batch` has tried again since, if it is honest. Liars' batches wait for minutes, as they are in debt.
fn is_stale(replica: &Replica, batch: &Batch) -> bool {
    let skew = Duration(replica.network().parameters().skew_ms);
    WallTime(batch.header().issued) < replica.now().wall - (MAX_RETRY + skew)
}

/// A batch has one run for each account, so this keeps one lane of each. It is drawn afresh each time, so that a lane which
/// never settles cannot starve another.
fn one_lane_each(replica: &Replica, mut stuck: Vec<SignedTransfer>) -> Vec<SignedTransfer> {
    let draw = |number| replica.hasher().hash_one((replica.now().steady, number));
    let lot = |lane: Lane| (draw(lane.number), lane.number);
    let mut chosen = BTreeMap::new();
    for lane in stuck.iter().map(|signed| signed.transfer.lane()) {
        let least = chosen.entry(lane.owner).or_insert(lot(lane));
        *least = lot(lane).min(*least);
    }
    stuck.retain(|signed| chosen[&signed.transfer.sender].1 == signed.transfer.lane().number);
    stuck
}

/// Cuts runs into batches, of which the first is for so many transfers, and each is for eight times as many as the last.
///
/// A batch is sorted by sender, so only this keeps the front of `stuck` in front at a collector that has no room for it all.
fn in_batches(replica: &Replica, stuck: Vec<SignedTransfer>, first: usize) -> Vec<SignedBatch> {
    let mut batches = vec![Vec::new()];
    let mut room = first;
    for run in one_lane_each(replica, stuck).chunk_by(|a, b| a.transfer.sender == b.transfer.sender)
    {
        let last = batches.last_mut().expect("there is a first");
        if last.len() + run.len() <= room {
            last.extend(run);
        } else {
            batches.push(run.to_vec());
            room = MAX_COLLECTED.min(8 * room);
        }
    }
    let sign = |transfers| {
        SignedBatch::under(replica.lineup().clone(), replica.now().wall.0, transfers).ok()
    };
    batches.into_iter().filter_map(sign).collect()
}
