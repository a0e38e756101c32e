//! Finishing stuck transfers: a lock keeps its signed transfer, so one honest holder is enough (P6).
//!
//! Holders do not each issue a batch, for that would be a hundred small ones. Time is cut into turns, and
//! they send what is overdue to the two validators on duty, which act as gateways. Duty rotates, so an
//! honest validator soon has it.
//!
//! Under overload every lock looks stuck. So patience grows with the time that certificates take and with the
//! backlog, each try waits longer than the last, and a turn's work is capped. Within that cap, what a read waits
//! for goes first, and what will probably never settle goes last.

use super::{
    Audience, Event, Validator,
    duty::Duty,
    overdue::{Line, Overdue},
};
use lantern_protocol::{
    Address, Equivocation, Millis, SignedBatch, SignedTransfer, Slot, ValidatorId, wire::Request,
};

const TURN: Millis = 250;
const ON_DUTY: u8 = 2;
/// The most transfers that one holder hands over in a turn.
const PER_TURN: usize = 1024;
/// A frozen account's try may draw a refusal from every voter, each with a signature to check. A turn may draw this many.
const REFUSALS_PER_TURN: usize = 6_400;
/// Most overdue accounts turn out to have settled, so a turn looks at this many for each transfer that it may hand over.
const LOOKS_PER_TRANSFER: usize = 16;
/// How long a lock may stay open before it is overdue.
const PATIENCE: std::ops::RangeInclusive<Millis> = 700..=5_000;
/// A certificate that comes this soon after our vote shows that the network has no backlog.
const PROMPT: Millis = *PATIENCE.start() / 2;
/// The wait between the first few tries. It then doubles, up to a limit.
const RETRY: Millis = 500;
const PROMPT_TRIES: u32 = 3;
const MAX_RETRY: Millis = 8_000;
const MAX_RETRY_FROZEN: Millis = 600_000;

#[derive(Debug, Default)]
pub(super) struct Finisher {
    pub overdue: Overdue,
    pub duty: Duty,
    /// A moving average, by transfer, of the time from vote to certificate, in microseconds.
    round_trip: u64,
    /// How long a lock that is not stuck may take to settle, as this turn began.
    settling_time: Millis,
    turn: u64,
    /// When a certificate last came promptly. No backlog is taken to be older than that. Senders can sit on
    /// certificates, or abandon transfers, but that slows no honest gateway's certificate, and so raises no patience.
    prompt_at: Millis,
}

impl Finisher {
    pub fn observe(&mut self, voted_at: Millis, now: Millis, transfers: u32) {
        const MEMORY: u64 = 20_000;
        let round_trip = now - voted_at;
        if round_trip < PROMPT {
            self.prompt_at = now;
        }
        let round_trip = round_trip.min(PROMPT + now - self.prompt_at);

        // A lone transfer counts for a little more than one, so that a quiet network forgets a busy spell.
        let (sample, weight) = (
            round_trip.min(*PATIENCE.end()) * 1000,
            u64::from(transfers) + 100,
        );
        self.round_trip = (self.round_trip * MEMORY + sample * weight) / (MEMORY + weight);
    }

    pub fn round_trip(&self) -> Millis {
        self.round_trip / 1000
    }

    fn patience(&self) -> Millis {
        self.settling_time.max(*PATIENCE.start())
    }

    /// Estimates the settling time, from recent certificates and from the `mean_age` of the young locks.
    fn estimate_settling_time(&mut self, mean_age: Millis, now: Millis) {
        // The oldest lock of a backlog has twice the mean age, and may be a turn older by now.
        let by_locks = 3 * mean_age.min(now - self.prompt_at) + TURN;
        self.settling_time = by_locks.max(2 * self.round_trip()).min(*PATIENCE.end());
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

    /// The most frozen accounts that are tried in a turn.
    pub(super) fn frozen_per_turn(&self) -> usize {
        REFUSALS_PER_TURN.div_ceil(self.network.size())
    }

    /// An account's locks that could be certified as things stand. The rest are *dormant*: they come after
    /// a gap, or after the settled balance runs out. A credit can change that, so it is never stored.
    pub(super) fn live_locks(&self, sender: &Address) -> impl Iterator<Item = SignedTransfer> {
        let (next, mut available) = self.means(sender);
        let locks = self
            .locks
            .of(sender)
            .into_iter()
            .flat_map(|locked| locked.iter())
            .zip(next..);
        locks.map_while(move |(lock, sequence)| {
            let is_live = lock.sequence() == sequence
                && self.spend(&mut available, &lock.signed.transfer).is_ok();
            is_live.then_some(lock.signed)
        })
    }

    /// The locks that are worth a vote. Until a contested slot settles, those behind it are not.
    pub(super) fn finishable_locks(
        &self,
        sender: &Address,
    ) -> impl Iterator<Item = SignedTransfer> {
        self.live_locks(sender).take(if self.is_frozen(sender) {
            1
        } else {
            usize::MAX
        })
    }

    pub(super) fn make_overdue(&mut self, sender: Address) {
        if let Some(locked) = self.locks.of(&sender) {
            let is_frozen = self.is_frozen(&sender);
            self.finisher
                .overdue
                .insert(sender, locked, is_frozen, self.now.steady);
        }
    }

    /// If the account is frozen, sees that its locks are indexed as such. Returns whether it is.
    pub(super) fn index_if_frozen(&mut self, sender: Address) -> bool {
        let is_frozen = self.is_frozen(&sender);
        let is_indexed = |locked| self.finisher.overdue.has_as_frozen(&sender, locked);
        if is_frozen && !self.locks.of(&sender).is_some_and(is_indexed) {
            self.make_overdue(sender);
        }
        is_frozen
    }

    /// Once a turn, hands what is overdue to the validators on duty.
    pub(super) fn finish(&mut self) {
        let turn = self.now.wall / TURN;
        if std::mem::replace(&mut self.finisher.turn, turn) == turn {
            return;
        }

        // A lock is overdue once it has outlasted our patience, or the settling time if a read waits for it.
        let now = self.now.steady;
        let ration = self.ration(PER_TURN);
        let patience = self.finisher.patience() + self.queue_ms;
        self.age_locks(now.saturating_sub(patience), ration);
        self.finisher
            .estimate_settling_time(self.batches.mean_age(now, patience), now);
        self.hurry_awaited_locks(
            now.saturating_sub(self.finisher.settling_time + self.queue_ms),
            ration,
        );

        // Anyone can read, so half of the turn is kept for the locks that nobody waits for, if they need it.
        let mut awaited = self.try_line(Line::Awaited, ration / 2);
        let mut others = self.try_line(Line::Usual, ration.saturating_sub(awaited.len()));
        awaited.extend(self.try_line(
            Line::Awaited,
            ration.saturating_sub(awaited.len() + others.len()),
        ));
        let room = ration.saturating_sub(awaited.len() + others.len());
        others.extend(self.try_line(Line::Hopeless, room.min(self.frozen_per_turn())));

        // A batch is sorted by sender, so priority needs a message of its own.
        self.hand_over(awaited, turn);
        self.hand_over(others, turn);
    }

    /// Makes overdue at `most` so many of the accounts that have been locked since `time`, the oldest first.
    fn age_locks(&mut self, time: Millis, most: usize) {
        let open =
            std::iter::from_fn(|| self.batches.age(time)).filter(|&slot| self.locks.has(slot));
        for slot in open.take(most).collect::<Vec<_>>() {
            self.make_overdue(slot.sender);
        }
    }

    /// Moves to the front the locks that reads have waited for since `time`: at `most` so many for each account read.
    fn hurry_awaited_locks(&mut self, time: Millis, most: usize) {
        let rest = self.finisher.wait(0) - TURN / 2;
        for Slot { sender, sequence } in self.waits.take_stuck(time, &self.locks, most) {
            if self.index_if_frozen(sender) {
                continue;
            }
            if self.finisher.overdue.through(&sender) < Some(sequence) {
                self.make_overdue(sender);
            }
            self.finisher.overdue.hurry(sender, rest);
        }
    }

    /// Tries the accounts that are due in `line`, until they have given `most` transfers. Returns those.
    fn try_line(&mut self, line: Line, most: usize) -> Vec<SignedTransfer> {
        let mut stuck = Vec::new();
        for _ in 0..LOOKS_PER_TRANSFER * most {
            let Some((sender, through)) = self.finisher.overdue.next_due(line, self.now.steady)
            else {
                break;
            };
            self.revisit(&sender);
            if self.locks.has(Slot {
                sender,
                sequence: through,
            }) {
                stuck.extend(self.try_account(sender, line));
            } else {
                self.finisher.overdue.forget(&sender);
            }
            if stuck.len() >= most {
                break;
            }
        }
        stuck
    }

    /// Returns the transfers to hand over for an account that was due in `line`, and schedules its next try.
    fn try_account(&mut self, sender: Address, line: Line) -> Vec<SignedTransfer> {
        let is_frozen = self.index_if_frozen(sender);
        if is_frozen && line != Line::Hopeless {
            // Indexing has moved it to the line where it belongs.
            return Vec::new();
        }

        let stuck: Vec<_> = self.finishable_locks(&sender).take(PER_TURN).collect();
        let next_line = if is_frozen || stuck.is_empty() {
            Line::Hopeless
        } else {
            line.min(Line::Usual)
        };
        let backoff = self.finisher.wait(self.finisher.overdue.tries(&sender));
        let wait = backoff.min(if is_frozen {
            MAX_RETRY_FROZEN
        } else {
            MAX_RETRY
        });

        // Half a turn early, so that a wait of two turns does not become three.
        let now = self.now.steady;
        self.finisher
            .overdue
            .try_again(sender, next_line, now + wait - TURN / 2, now);
        stuck
    }

    fn hand_over(&mut self, stuck: Vec<SignedTransfer>, turn: u64) {
        let Ok(batch) = SignedBatch::new(self.now.wall, stuck) else {
            return;
        };
        self.outbox.count(Event::Overdue);
        for validator in self.on_duty(turn) {
            if validator == self.me {
                self.gather(self.me, &batch);
            } else {
                self.tell(Audience::One(validator), Request::Finish(batch.clone()));
            }
        }
    }

    /// Whether, on duty, to batch an account that a holder has handed over. No holder is believed that it is stuck. A
    /// Byzantine one could have every live transfer batched twice, and honest ones each back off by themselves, so that
    /// a hundred of them would still fill every turn.
    ///
    /// So an account is left alone while it is in a batch that may yet be certified. But anyone can keep putting a
    /// transfer in batches that never are. That gives us its lock too, so we wait only until that is overdue here.
    pub(super) fn is_worth_trying(&self, sender: &Address) -> bool {
        let Some(locked) = self.locks.of(sender) else {
            return false;
        };
        let overdue = &self.finisher.overdue;

        let backoff = self.finisher.wait(overdue.tries(sender)).min(MAX_RETRY);
        let is_rested =
            self.now.steady >= locked.tried_at + self.finisher.settling_time.max(backoff / 2);
        let is_overdue = overdue.through(sender).is_some_and(|sequence| {
            self.locks.has(Slot {
                sender: *sender,
                sequence,
            })
        });
        is_rested || (is_overdue && !self.is_frozen(sender))
    }

    /// Draws what follows from locks that were adopted, or that have since come to the front.
    fn revisit(&mut self, sender: &Address) {
        if let Some(lock) = self.locks.of(sender).map(|locked| locked.first())
            && let Some(rival) = &lock.rival
        {
            self.learn_equivocation(Equivocation {
                first: lock.signed,
                second: **rival,
            });
        }
    }

    fn on_duty(&self, turn: u64) -> Vec<ValidatorId> {
        let is_up = |&validator: &ValidatorId| {
            validator == self.me || self.post.reaches(validator, self.now.steady)
        };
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
