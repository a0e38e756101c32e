//! How much to ask of one peer at a time, be it entries or blobs.
//!
//! A peer earns a wider window by delivering in time. One that stalls loses its claim on what it was asked for, and we back off
//! from it. So a Byzantine peer costs a bounded amount, and holds up nobody else.

use crate::{
    replica::Replica,
    tuning::follow::{
        FETCH_BACKOFF, FETCH_TIMEOUT, FETCH_WINDOW, IDLE_FETCH_FACTOR, MAX_FAILURES, PROMPT_HEDGE,
        SLOW_FETCH, UNREAD_TIMEOUT,
    },
};
use lantern_protocol::Digest;
use lantern_safety::Instant;

/// How many fetches may be under way, if `usual` leave time for votes.
pub(crate) fn fetches_at_once(replica: &Replica, usual: usize) -> usize {
    if replica.rejects_batches().is_some() {
        IDLE_FETCH_FACTOR * usual
    } else {
        usual
    }
}

#[derive(Debug)]
struct Fetch {
    id: u64,
    names: Vec<Digest>,
    at: Instant,
    is_late: bool,
    /// Whether another peer was asked for the same, and is overdue.
    is_hedge: bool,
}

/// Our fetches from one peer. There is at most one under way.
#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    fetch: Option<Fetch>,
    window: usize,
    failures: u32,
    paused_until: Instant,
    /// When it may next be asked for a hedge, and how many entries its last one brought in time.
    hedge_at: Instant,
    hedged: usize,
}

impl Fetcher {
    /// How many things the next fetch may ask for.
    pub fn window(&self) -> usize {
        self.window
            .clamp(*FETCH_WINDOW.start(), *FETCH_WINDOW.end())
    }

    /// Whether a new fetch may begin.
    pub fn is_free(&self, now: Instant) -> bool {
        now >= self.paused_until && self.claimed().is_empty()
    }

    /// Whether a fetch is under way that is not slow yet.
    pub fn is_prompt(&self, now: Instant) -> bool {
        self.fetch
            .as_ref()
            .is_some_and(|fetch| now < fetch.at + SLOW_FETCH)
    }

    /// Whether a fetch is under way that has taken too long, whoever's fault that is.
    pub fn is_overdue(&self, now: Instant) -> bool {
        (self.fetch.as_ref()).is_some_and(|fetch| now >= fetch.at + FETCH_TIMEOUT)
    }

    /// Asks for less. Answers may be slow because they wait for us, and a wider window would only lengthen that queue.
    pub fn narrow_to(&mut self, window: usize) {
        self.window = window;
    }

    pub fn may_hedge(&self, now: Instant) -> bool {
        now >= self.hedge_at
    }

    /// How many entries a hedge may ask for. Only one that follows soon on a prompt one gets more than one.
    pub fn hedge_window(&self, now: Instant) -> usize {
        let is_soon = now < self.hedge_at + FETCH_TIMEOUT;
        (4 * self.hedged * usize::from(is_soon)).clamp(1, *FETCH_WINDOW.end())
    }

    /// The fetch that has just begun is a hedge. Unless it is answered promptly, there is no other for a while.
    pub fn mark_as_hedge(&mut self, now: Instant) {
        if let Some(fetch) = &mut self.fetch {
            fetch.is_hedge = true;
            self.hedge_at = now + UNREAD_TIMEOUT;
            self.hedged = 0;
        }
    }

    /// An answer with so many `entries` has been read.
    pub fn judge_hedge(&mut self, id: u64, entries: usize, now: Instant) {
        if let Some(fetch) = self
            .fetch
            .as_ref()
            .filter(|fetch| fetch.id == id && fetch.is_hedge)
            && entries > 0
            && now < fetch.at + PROMPT_HEDGE
        {
            self.hedge_at = now;
            self.hedged = entries.min(fetch.names.len());
        }
    }

    /// Whether its claim holds against hedges too. A hedge's does not, or Byzantine peers would take those in turn.
    pub fn binds_hedges(&self, now: Instant) -> bool {
        (self.fetch.as_ref()).is_some_and(|fetch| !fetch.is_hedge) && !self.is_overdue(now)
    }

    /// What this peer is being asked for, and so no other should be.
    pub fn claimed(&self) -> &[Digest] {
        match &self.fetch {
            Some(fetch) if !fetch.is_late => &fetch.names,
            _ => &[],
        }
    }

    pub fn begin(&mut self, id: u64, names: Vec<Digest>, now: Instant) {
        self.fetch = Some(Fetch {
            id,
            names,
            at: now,
            is_late: false,
            is_hedge: false,
        });
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.id == id)
    }

    /// Ends the fetch with this `id`, if it is the one under way, and returns what it asked for.
    pub fn answered(&mut self, id: u64) -> Option<Vec<Digest>> {
        let fetch = self.fetch.take_if(|fetch| fetch.id == id)?;
        Some(fetch.names)
    }

    /// Withdraws a claim that has timed out. Returns whether it did.
    pub fn expire(&mut self, now: Instant, is_unread: impl Fn(u64) -> bool) -> bool {
        let Some(fetch) = self.fetch.as_mut().filter(|fetch| !fetch.is_late) else {
            return false;
        };

        // If the answer is in our own queue, the peer has done its part, and a second copy would only wait behind it.
        let timeout = if is_unread(fetch.id) {
            UNREAD_TIMEOUT
        } else {
            FETCH_TIMEOUT
        };
        if now < fetch.at + timeout {
            return false;
        }

        fetch.is_late = true;
        self.record_delivery(1, 0, now);
        true
    }

    pub fn record_delivery(&mut self, asked: usize, delivered: usize, now: Instant) {
        self.window = if delivered >= asked {
            self.window().max(2 * delivered)
        } else {
            delivered
        };

        if delivered == 0 {
            self.pause_until(now + FETCH_BACKOFF.after(self.failures));
            self.failures = MAX_FAILURES.min(self.failures + 1);
        } else if now >= self.paused_until {
            self.failures = self.failures.saturating_sub(1);
        }
    }

    pub fn pause_until(&mut self, until: Instant) {
        self.paused_until = self.paused_until.max(until);
    }
}

#[test]
fn a_claim_lasts_longer_while_its_answer_is_unread_but_not_for_ever() {
    let begun = || {
        let mut fetcher = Fetcher::default();
        fetcher.begin(7, vec![Digest::default()], Instant::ZERO);
        fetcher
    };
    let expires = |after, unread| begun().expire(Instant::ZERO + after, |id| id == unread);

    assert!(expires(FETCH_TIMEOUT, 6));
    assert!(!expires(FETCH_TIMEOUT, 7));
    assert!(expires(UNREAD_TIMEOUT, 7));
}
