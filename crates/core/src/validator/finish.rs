//! Finishing stuck transfers: a lock keeps its signed transfer, so one honest holder is enough (P6).
//!
//! Holders do not each issue a batch, for that would be a hundred small ones. Time is cut into turns, and
//! they send what is overdue to the two validators on duty, which act as gateways. Duty rotates, so an
//! honest validator soon has it. Under overload every lock looks stuck, so patience grows with the time
//! that certificates take and with the backlog, each try waits longer than the last, and a turn's work is capped.

use super::{Audience, Event, Validator, duty::Duty, overdue::Overdue};
use lantern_protocol::{
    Address, Entry, Equivocation, Millis, SignedBatch, SignedTransfer, Slot, ValidatorId, wire::Request,
};

const TURN: Millis = 250;
const ON_DUTY: u8 = 2;
/// The most transfers that one holder hands over in a turn.
const PER_TURN: usize = 1024;
/// How long a lock may stay open before it is overdue.
const PATIENCE: std::ops::RangeInclusive<Millis> = 700..=5_000;
/// The wait between the first few tries. It then doubles, up to a limit.
const RETRY: Millis = 500;
const PROMPT_TRIES: u32 = 3;
/// One turn in this many takes every lock, or batches that a liar never certifies could put one off for ever.
const TURNS_FOR_ALL: u64 = 11;
const MAX_RETRY: Millis = 8_000;
const MAX_RETRY_FROZEN: Millis = 600_000;

#[derive(Debug, Default)]
pub(super) struct Finisher {
    pub overdue: Overdue,
    pub duty: Duty,
    /// A moving average, by transfer, of the time from vote to certificate, in microseconds.
    round_trip: u64,
    /// The mean age of the young locks, as this turn began.
    backlog: Millis,
    turn: u64,
    /// When a certificate last came promptly. No backlog is taken to be older than that, or locks that are really
    /// stuck would raise patience, stay young for longer, and so keep it raised.
    prompt_at: Millis,
}

impl Finisher {
    pub fn observe(&mut self, voted_at: Millis, now: Millis, transfers: u32) {
        const MEMORY: u64 = 20_000;
        let round_trip = now - voted_at;
        if round_trip < PATIENCE.start() / 2 {
            self.prompt_at = now;
        }
        // A lone transfer counts for a little more than one, so that a quiet network forgets a busy spell.
        let (sample, weight) = (round_trip.min(*PATIENCE.end()) * 1000, u64::from(transfers) + 100);
        self.round_trip = (self.round_trip * MEMORY + sample * weight) / (MEMORY + weight);
    }

    pub fn round_trip(&self) -> Millis {
        self.round_trip / 1000
    }

    pub fn patience(&self) -> Millis {
        // The oldest lock of a backlog has twice the mean age, and may be a turn older by now.
        (2 * self.round_trip()).max(3 * self.backlog + TURN).clamp(*PATIENCE.start(), *PATIENCE.end())
    }

    /// Makes a wait that would pass over a turn for all end at one. Otherwise the tries could miss them all.
    fn aim(&self, wait: Millis) -> Millis {
        let until = |turn: u64| (turn.next_multiple_of(TURNS_FOR_ALL) - self.turn) * TURN;
        if wait > TURNS_FOR_ALL * TURN {
            until(self.turn + wait / TURN)
        } else {
            wait.min(until(self.turn + 1))
        }
    }

    fn wait(&self, tries: u32) -> Millis {
        (RETRY * self.patience() / PATIENCE.start()) << tries.saturating_sub(PROMPT_TRIES).min(16)
    }
}

impl Validator {
    /// The part of `most` that a turn may take on. It shrinks as our own queue grows, since most of what is then
    /// overdue is still with its gateway.
    pub(super) fn ration(&self, most: usize) -> usize {
        most * TURN as usize / (TURN + self.queue_ms) as usize
    }

    /// An account is frozen while its next slot is contested.
    pub(super) fn is_frozen(&self, sender: &Address) -> bool {
        self.contested.get(sender).is_some_and(|proof| proof.slot().sequence == self.ledger.next(sender))
    }

    /// An account's locks that could be certified as things stand. The rest are *dormant*: they come after
    /// a gap, or after the settled balance runs out. A credit can change that, so it is never stored.
    pub(super) fn live_locks(&self, sender: &Address) -> impl Iterator<Item = SignedTransfer> {
        let (next, mut available) = self.means(sender);
        let locks = self.locks.of(sender).into_iter().flat_map(|locked| &locked.locks).zip(next..);
        locks.map_while(move |(lock, sequence)| {
            let is_live =
                lock.sequence() == sequence && self.spend(&mut available, &lock.signed.transfer).is_ok();
            is_live.then_some(lock.signed)
        })
    }

    pub(super) fn make_overdue(&mut self, sender: Address) {
        if let Some(locked) = self.locks.of(&sender) {
            let is_frozen = self.is_frozen(&sender);
            self.finisher.overdue.insert(sender, locked, is_frozen, self.now.steady);
        }
    }

    /// Once a turn, hands what is overdue to the validators on duty.
    pub(super) fn finish(&mut self) {
        let turn = self.now.wall / TURN;
        if std::mem::replace(&mut self.finisher.turn, turn) == turn {
            return;
        }
        let (now, patience) = (self.now.steady, self.finisher.patience() + self.queue_ms);
        let (mut stuck, ration) = (Vec::new(), self.ration(PER_TURN));
        self.age_locks(now.saturating_sub(patience), ration);
        self.finisher.backlog = self.batches.mean_age(now, patience).min(now - self.finisher.prompt_at);
        for _ in 0..16 * ration {
            let Some(due) = self.finisher.overdue.next_due(self.now.steady) else { break };
            self.try_account(due, &mut stuck);
            if stuck.len() >= ration {
                break;
            }
        }
        let Ok(batch) = SignedBatch::new(self.now.wall, stuck) else { return };
        self.outbox.count(Event::Overdue);
        for validator in self.on_duty(turn) {
            if validator == self.me {
                self.gather(self.me, self.worth_trying(&batch));
            } else {
                self.tell(Audience::One(validator), Request::Finish(batch.clone()));
            }
        }
    }

    /// Makes overdue at `most` so many of the accounts that have been locked since `time`, the oldest first.
    fn age_locks(&mut self, time: Millis, most: usize) {
        let open = std::iter::from_fn(|| self.batches.age(time)).filter(|&slot| self.locks.has(slot));
        for slot in open.take(most).collect::<Vec<_>>() {
            self.make_overdue(slot.sender);
        }
    }

    fn try_account(
        &mut self,
        (sender, through, tries): (Address, u64, u32),
        stuck: &mut Vec<SignedTransfer>,
    ) {
        self.revisit(&sender);
        if !self.locks.has(Slot { sender, sequence: through }) {
            return self.finisher.overdue.forget(&sender);
        }
        stuck.extend(self.live_locks(&sender).take(PER_TURN));
        let is_frozen = self.is_frozen(&sender);
        let wait = self.finisher.wait(tries).min(if is_frozen { MAX_RETRY_FROZEN } else { MAX_RETRY });
        let wait = self.finisher.aim(wait);
        // Half a turn early, so that a wait of two turns does not become three.
        self.finisher.overdue.try_again(&sender, self.now.steady + wait - TURN / 2, is_frozen);
    }

    /// The senders of `signed` whose locks are not in a batch that may yet be certified. Each holder backs
    /// off by itself, but a hundred of them together would still fill every turn.
    pub(super) fn worth_trying(&self, signed: &SignedBatch) -> Vec<Address> {
        // By the holder's clock, which aimed at that turn.
        let is_turn_for_all = (signed.batch.header().issued / TURN).is_multiple_of(TURNS_FOR_ALL);
        let is_rested = |sender: &Address| {
            let rest = self.finisher.wait(self.finisher.overdue.tries(sender)).min(MAX_RETRY) / 2;
            self.locks.of(sender).is_none_or(|locked| self.now.steady >= locked.tried_at + rest)
        };
        let senders = signed.batch.runs().map(|run| signed.batch.transfers()[run.start].sender);
        senders.filter(|sender| is_turn_for_all || is_rested(sender)).collect()
    }

    /// Draws what follows from locks that were adopted, or that have since come to the front.
    fn revisit(&mut self, sender: &Address) {
        if let Some(lock) = self.locks.of(sender).and_then(|locked| locked.locks.front())
            && let Some(rival) = &lock.rival
        {
            self.learn_equivocation(Equivocation { first: lock.signed, second: **rival });
        }
        if let Some((learnt, _)) = self.parked.first(sender)
            && matches!(*learnt.entry, Entry::Excerpt(_))
        {
            self.learn((*learnt.entry).clone(), None);
        }
    }

    fn on_duty(&self, turn: u64) -> Vec<ValidatorId> {
        let is_up =
            |&validator: &ValidatorId| validator == self.me || self.post.reaches(validator, self.now.steady);
        // Holders that see the same peers as dark pass over the same ones. If most are, ask anyway: a
        // gateway may be carrying our letters.
        let draws = (0..8 * ON_DUTY).map(|draw| self.network.draw("duty", turn, draw));
        let mut chosen = Vec::new();
        for validator in draws.clone().filter(is_up).chain(draws) {
            if chosen.len() < ON_DUTY.into() && !chosen.contains(&validator) {
                chosen.push(validator);
            }
        }
        chosen
    }
}
