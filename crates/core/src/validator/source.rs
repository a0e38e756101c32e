//! How much to ask of one peer at a time, be it entries or blobs.
//!
//! A peer earns a wider window by delivering. One that stalls loses its claim on what it was asked for,
//! and rests for twice as long each time. So a liar costs a bounded amount, and holds up nobody else.

use super::Validator;
use lantern_protocol::{Digest, Millis, ValidatorId};

/// After this long, a fetch no longer counts towards the number under way.
pub(super) const PROMPT: Millis = 500;
/// After this long, what it asked for may be asked of another peer. A late answer is still taken.
const CLAIM: Millis = 2_000;
const FIRST_REST: Millis = 500;
const MAX_DOUBLINGS: u32 = 4;
/// A validator that is not voting has nothing better to do, and runs this many times as many fetches at once.
const UNDIVIDED: usize = 3;
const WINDOW: std::ops::RangeInclusive<usize> = 4..=256;

#[derive(Debug)]
struct Fetch {
    id: u64,
    names: Vec<Digest>,
    at: Millis,
    is_late: bool,
}

#[derive(Debug, Default)]
pub(super) struct Source {
    fetch: Option<Fetch>,
    window: usize,
    strikes: u32,
    resting_until: Millis,
}

impl Source {
    pub fn window(&self) -> usize {
        self.window.clamp(*WINDOW.start(), *WINDOW.end())
    }

    pub fn is_free(&self, now: Millis) -> bool {
        now >= self.resting_until && self.claimed().is_empty()
    }

    pub fn is_prompt(&self, now: Millis) -> bool {
        self.fetch
            .as_ref()
            .is_some_and(|fetch| now < fetch.at + PROMPT)
    }

    pub fn claimed(&self) -> &[Digest] {
        self.fetch
            .as_ref()
            .filter(|fetch| !fetch.is_late)
            .map_or(&[], |fetch| &fetch.names)
    }

    pub fn begin(&mut self, id: u64, names: Vec<Digest>, now: Millis) {
        self.fetch = Some(Fetch {
            id,
            names,
            at: now,
            is_late: false,
        });
    }

    /// Ends the fetch with this `id`, if it is the one under way, and returns what it asked for.
    pub fn answered(&mut self, id: u64) -> Option<Vec<Digest>> {
        self.fetch
            .take_if(|fetch| fetch.id == id)
            .map(|fetch| fetch.names)
    }

    /// Withdraws a claim that has run out. Returns whether it did.
    pub fn expire(&mut self, now: Millis) -> bool {
        let Some(fetch) = self
            .fetch
            .as_mut()
            .filter(|it| !it.is_late && now >= it.at + CLAIM)
        else {
            return false;
        };
        fetch.is_late = true;
        self.judge(1, 0, now);
        true
    }

    pub fn judge(&mut self, asked: usize, delivered: usize, now: Millis) {
        self.window = if delivered >= asked {
            self.window().max(2 * delivered)
        } else {
            delivered
        };
        if delivered == 0 {
            self.rest(now + (FIRST_REST << self.strikes));
            self.strikes = MAX_DOUBLINGS.min(self.strikes + 1);
        } else if now >= self.resting_until {
            self.strikes = self.strikes.saturating_sub(1);
        }
    }

    pub fn rest(&mut self, until: Millis) {
        self.resting_until = self.resting_until.max(until);
    }
}

impl Validator {
    /// How many fetches may be under way, if `usual` leave time for votes.
    pub(super) fn fetches_at_once(&self, usual: usize) -> usize {
        if self.rejects_batches().is_some() {
            UNDIVIDED * usual
        } else {
            usual
        }
    }

    /// The peers, in a secret order that is new each time. In any fixed order, a few liars at the front
    /// could stall in turn, each rested by the time that the last had let go, and nobody else be asked.
    pub(super) fn sources_in_line(&self) -> Vec<ValidatorId> {
        self.in_secret_order(self.others())
    }

    /// `peers`, in an order that nobody else can predict, and that is new each millisecond.
    pub(super) fn in_secret_order(
        &self,
        peers: impl Iterator<Item = ValidatorId>,
    ) -> Vec<ValidatorId> {
        let mut peers: Vec<_> = peers.collect();
        peers.sort_by_cached_key(|peer| self.hasher.hash_one((self.now.steady, peer)));
        peers
    }
}
