//! The retry policy for sending transfers, which `docs/protocol.md` specifies.
//!
//! A gateway queues a transfer until it is confirmed. When the network is slow, a copy at a second gateway only adds
//! to the backlog. So a sender stays with one gateway, and leaves it at once only if it fails.
//!
//! It sends an *early* copy if its gateway [ails](Condition::Ailing) while another is ready. In an outage none is ready,
//! and after one all are busy, so neither brings a storm. A Byzantine gateway may seem well and yet hold a transfer for
//! ever, so after some seconds another is asked in any case. That is put off while every gateway is busy, or every one ails.

use crate::Condition;
use lantern_protocol::{api::Code, time::Backoff};
use std::time::Duration;

/// That wait doubles for each further gateway, up to this multiple: 5 s, 10 s, then every 20 s.
const MAX_COPY_FACTOR: u32 = 4;

/// A gateway that fails is left alone for this long, doubling each time. None is asked more often, or a Byzantine one
/// could keep us in a busy loop.
const REST: Backoff<Duration> = Backoff {
    first: Duration::from_millis(100),
    longest: Duration::from_secs(5),
};

/// The longest that a gateway is left alone after a refusal, since it could name any delay.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// When a late transfer looks for a [spare](Route::spare), in sixths of the wait for a copy: after 0.8 s, and 2.5 s.
/// The first comes in half of that time if its gateway is busy.
const SPARES_AT: [u32; 2] = [1, 3];

/// A sender's gateways, as they are now. Each is named by an index.
pub trait Choices {
    /// All of them, best first.
    fn order(&self) -> Vec<usize>;
    /// How one is.
    fn condition(&self, gateway: usize) -> Condition;
}

/// Why a request brought no receipt.
#[derive(Clone, Copy, Debug)]
pub struct Setback {
    /// The gateway's reason. There is none if the connection failed, or the answer was invalid.
    pub code: Option<Code>,
    /// When it said to ask again, if ever.
    pub retry: Option<Duration>,
    /// Drawn from 0 to 1, so that senders who were turned away together do not return together.
    pub jitter: f64,
}

/// What the driver must do at a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// Send it the transfers.
    Ask(usize),
    /// Close the request, if one is open.
    Withdraw(usize),
}

/// Where one sender's transfers go, until they have receipts.
#[derive(Debug)]
pub struct Route {
    /// The gateways that it is asking, or waiting to ask.
    turns: Vec<Turn>,
    /// Those that it has left, in that order.
    left: Vec<Turn>,
    copy_after: Duration,
    copies: u32,
    /// How often a copy has been put off.
    put_off: u32,
    copy_at: Duration,
    /// When it began or last made progress, and the spares that it has named since.
    spares: (Duration, Vec<usize>),
    /// Whether the time has passed at which a busy gateway's sender looks for the next of those.
    is_half_late: bool,
}

#[derive(Clone, Copy, Debug)]
struct Turn {
    gateway: usize,
    state: State,
    failures: u32,
    is_early: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Resting { until: Duration },
    Asked { at: Duration },
    RefusedForGood,
}

impl Route {
    /// A route that begins at the gateway `first`.
    pub fn new(now: Duration, first: usize, copy_after: Duration) -> Self {
        Self {
            turns: vec![Turn::new(first)],
            left: Vec::new(),
            copy_after,
            copies: 0,
            put_off: 0,
            copy_at: now + copy_after,
            spares: (now, Vec::new()),
            is_half_late: false,
        }
    }

    /// The gateways that it is asking, or waiting to ask. There are none once all have refused for good.
    pub fn gateways(&self) -> impl Iterator<Item = usize> {
        self.turns.iter().map(|turn| turn.gateway)
    }

    /// The next thing to do now. Call this until there is none: after any other call, at the [`Self::deadline`], and
    /// when a gateway's condition changes.
    pub fn poll(&mut self, now: Duration, choices: &impl Choices) -> Option<Move> {
        let ails = |turn: &Turn| choices.condition(turn.gateway) == Condition::Ailing;
        if self.turns.iter().any(|turn| !turn.is_early)
            && let Some(index) = (self.turns.iter()).position(|it| it.is_early && ails(it))
        {
            return Some(Move::Withdraw(self.leave(index)));
        }

        if now >= self.copy_at && self.put_off + 1 < MAX_COPY_FACTOR && self.none_is_better(choices)
        {
            self.put_off += 1;
            self.copy_at = now + self.copy_after;
        }
        if now >= self.copy_at {
            match self.turns.iter_mut().find(|turn| turn.is_early) {
                Some(early) => early.is_early = false,
                None => _ = self.join(choices, false, |_| true),
            }
            let waits = Backoff {
                first: self.copy_after,
                longest: MAX_COPY_FACTOR * self.copy_after,
            };
            self.copies += 1;
            self.copy_at = now + waits.after(self.copies);
        }
        if self.turns.iter().all(ails) {
            let is_ready = |gateway| choices.condition(gateway) == Condition::Ready;
            self.join(choices, true, is_ready);
        }

        let is_due = |turn: &&mut Turn| turn.rests_until().is_some_and(|until| until <= now);
        let turn = self.turns.iter_mut().find(is_due)?;
        turn.state = State::Asked { at: now };
        Some(Move::Ask(turn.gateway))
    }

    /// Whether none is ready, and no other is better off than those that it asks.
    fn none_is_better(&self, choices: &impl Choices) -> bool {
        let any_is = |it| (choices.order().into_iter()).any(|other| choices.condition(other) == it);
        !any_is(Condition::Ready) && (self.asks_the_busy(choices) || !any_is(Condition::Busy))
    }

    fn asks_the_busy(&self, choices: &impl Choices) -> bool {
        (self.gateways()).all(|it| choices.condition(it) == Condition::Busy)
    }

    /// When [`Self::poll`] next has something to do, if nothing else happens.
    pub fn deadline(&self) -> Duration {
        (self.turns.iter().filter_map(Turn::rests_until)).fold(self.copy_at, Duration::min)
    }

    /// When the transfer may next be late enough for a [spare](Self::spare).
    pub fn spare_at(&self) -> Option<Duration> {
        self.late_at(!self.is_half_late)
    }

    fn late_at(&self, is_busy: bool) -> Option<Duration> {
        let (since, named) = &self.spares;
        let wait = self.copy_after / 6 * *SPARES_AT.get(named.len())?;
        Some(*since + wait / (1 + u32::from(is_busy && named.is_empty())))
    }

    /// A gateway whose pulse is to be taken now, since the transfer is late: its gateway may seem well and sit on it. Call
    /// [`Self::copy_to`] only if the answer is that it has no backlog. An old answer would bring a storm as a backlog begins.
    ///
    /// A gateway that is known to be busy is still asked first, and still has that wait to itself. So two devices with one key meet
    /// there, and then come to the spare in the same order, whatever each knew when it began.
    pub fn spare(&mut self, now: Duration, choices: &impl Choices) -> Option<usize> {
        self.is_half_late = now >= self.late_at(true)?;
        (self.late_at(self.asks_the_busy(choices))).filter(|&at| at <= now)?;
        let is_new = |it: &usize| !self.has_tried(*it) && !self.spares.1.contains(it);
        let spare = choices.order().into_iter().find(is_new);
        self.spares.1.push(spare.unwrap_or(usize::MAX));
        spare.filter(|_| self.turns.len() <= self.spares.1.len())
    }

    /// Sends an early copy to a spare.
    pub fn copy_to(&mut self, gateway: usize) {
        if !self.has_tried(gateway) {
            self.turns.push(Turn {
                is_early: true,
                ..Turn::new(gateway)
            });
        }
    }

    fn has_tried(&self, gateway: usize) -> bool {
        (self.turns.iter().chain(&self.left)).any(|turn| turn.gateway == gateway)
    }

    /// The request to `gateway` has brought no receipt. Returns whether the sender stays there.
    pub fn missed(
        &mut self,
        now: Duration,
        gateway: usize,
        why: Setback,
        choices: &impl Choices,
    ) -> bool {
        let Some(index) = self.gateways().position(|it| it == gateway) else {
            return false;
        };
        let turn = &mut self.turns[index];
        let after = |wait: Duration| State::Resting {
            until: now + wait.mul_f64(1.0 + why.jitter / 2.0),
        };
        let stays;
        (turn.state, stays) = match (why.code, why.retry) {
            (None | Some(Code::Unavailable), _) => {
                turn.failures += 1;
                (after(REST.after(turn.failures - 1)), false)
            }
            (Some(Code::Overloaded), Some(wait)) => (after(wait.max(REST.first)), true),
            (Some(Code::Pending), Some(_)) => (turn.state.closed(), true),
            // Any other refusal may be a lie, so another gateway is asked.
            (Some(_), Some(wait)) => {
                let until = now + wait.clamp(2 * REST.first, LONGEST_PAUSE);
                (State::Resting { until }, false)
            }
            (Some(_), None) => (State::RefusedForGood, false),
        };
        if !stays {
            let is_early = turn.is_early;
            self.leave(index);
            self.join(choices, is_early, |_| true);
        }
        stays
    }

    /// Some of the transfers have got receipts, so the wait for a copy begins again.
    pub fn progressed(&mut self, now: Duration) {
        (self.spares, self.is_half_late) = ((now, Vec::new()), false);
        (self.copies, self.put_off, self.copy_at) = (0, 0, now + self.copy_after);
    }

    /// Later transfers go only to `gateway`, if it is being asked. The driver withdraws from the others.
    pub fn stay_with(&mut self, gateway: usize) {
        let Some(index) = self.gateways().position(|it| it == gateway) else {
            return;
        };
        self.turns.swap(0, index);
        self.turns[0].is_early = false;
        while self.turns.len() > 1 {
            self.leave(1);
        }
    }

    /// Asks every gateway that is left, since the caller's time is running out.
    pub fn ask_all(&mut self, choices: &impl Choices) {
        self.turns.iter_mut().for_each(|turn| turn.is_early = false);
        while self.join(choices, false, |_| true) {}
    }

    /// Adds the best gateway that `is_fit` and is untried, or else the one that was left longest ago, if there is any.
    fn join(
        &mut self,
        choices: &impl Choices,
        is_early: bool,
        is_fit: impl Fn(usize) -> bool,
    ) -> bool {
        let untried = (choices.order().into_iter()).find(|&it| !self.has_tried(it) && is_fit(it));
        let turn = untried.map(Turn::new).or_else(|| {
            let may_return = |it: &Turn| it.state != State::RefusedForGood && is_fit(it.gateway);
            Some(self.left.remove(self.left.iter().position(may_return)?))
        });
        self.turns
            .extend(turn.map(|turn| Turn { is_early, ..turn }));
        turn.is_some()
    }

    fn leave(&mut self, index: usize) -> usize {
        let mut turn = self.turns.remove(index);
        turn.state = turn.state.closed();
        self.left.push(turn);
        turn.gateway
    }
}

impl Turn {
    fn new(gateway: usize) -> Self {
        let until = Duration::ZERO;
        Self {
            gateway,
            state: State::Resting { until },
            failures: 0,
            is_early: false,
        }
    }

    fn rests_until(&self) -> Option<Duration> {
        match self.state {
            State::Resting { until } => Some(until),
            _ => None,
        }
    }
}

impl State {
    /// The same, with no request open.
    fn closed(self) -> Self {
        match self {
            Self::Asked { at } => Self::Resting {
                until: at + REST.first,
            },
            other => other,
        }
    }
}
