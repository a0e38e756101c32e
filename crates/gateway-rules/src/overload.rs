//! Overload: new transfers keep coming far faster than receipts do.
//!
//! A backlog that an outage has left shrinks, so it is kept and served in order. An overload's queue only grows, and to serve
//! that in order would make every receipt late. So while an overload lasts, a transfer that has waited [too long](tuning::STALE_AFTER)
//! is turned away when its turn comes, and a newer one takes its place. The queue is fair, so no light client waits that long.
//!
//! Wallets come back, and soon outnumber the new ones. So the gateway remembers whom it has turned away, and refuses those at the
//! door while others are waiting. That costs no signature. Once the overload is over, they are a backlog like any other.

use super::{Client, tuning::overload as tuning};
use hashbrown::HashMap;
use lantern_protocol::Slot;
use lantern_safety::{Duration, Instant};
use std::ops::Range;

/// What has come and gone since it `began`.
#[derive(Default)]
struct Sample {
    began: Instant,
    new: usize,
    receipts: usize,
}

/// A sender that has been turned away.
#[derive(Clone, Copy, Default)]
struct Refused {
    /// Its transfers before this sequence are not new.
    end: u64,
    /// Whether it has yet to be let in again.
    is_out: bool,
}

pub struct Overload {
    sample: Sample,
    last_receipt: Instant,
    /// When the overload began, if there is one.
    since: Option<Instant>,
    /// When the last sample began, if that said otherwise. It takes two in a row to begin an overload, or to end one.
    dissent: Option<Instant>,
    /// By a hash of the client and the sender, since anyone can name a sender. The newer first.
    refused: [HashMap<u64, Refused, ahash::RandomState>; 2],
    hasher: ahash::RandomState,
    most_refused: usize,
    next_generation: Instant,
    refused_at: Option<Instant>,
    /// Since when the gateway has had a backlog.
    busy_since: Option<Instant>,
}

impl Overload {
    /// One that remembers at least the `most_refused` senders.
    pub fn new(hasher: ahash::RandomState, most_refused: usize) -> Self {
        Self {
            sample: Sample::default(),
            last_receipt: Instant::ZERO,
            since: None,
            dissent: None,
            refused: [hasher.clone(), hasher.clone()].map(HashMap::with_hasher),
            hasher,
            most_refused,
            next_generation: Instant::ZERO,
            refused_at: None,
            busy_since: None,
        }
    }

    /// Our own batches have given so many `receipts`.
    pub fn served(&mut self, now: Instant, receipts: usize) {
        self.sample.receipts += receipts;
        self.last_receipt = now;
    }

    /// A transfer for `slot` has come that is not in the pool. It `is_a_copy` if a sibling has had it. Returns whether it may
    /// join a line that has waited since the `oldest` in it came.
    pub fn lets_in(
        &mut self,
        now: Instant,
        (client, slot): (Client, Slot),
        is_a_copy: bool,
        oldest: Instant,
    ) -> bool {
        let known = self.find(client, slot);
        let Refused { end, is_out } = known.unwrap_or_default();
        self.sample.new += usize::from(!is_a_copy && slot.sequence >= end);

        let has_no_room = self.since.is_some() && now >= oldest + tuning::STALE_AFTER / 4;
        if has_no_room && (is_out || is_a_copy) {
            self.turn_away(now, client, slot);
            return false;
        }
        if is_out {
            let is_out = false;
            self.note(client, slot, Refused { end, is_out });
        }
        true
    }

    /// Brings what is known of these senders into the processor's cache. In a loop that does nothing else, the misses overlap.
    pub fn prefetch(&self, client: Client, slots: impl Iterator<Item = Slot>) {
        std::hint::black_box(slots.filter_map(|slot| self.find(client, slot)).count());
    }

    /// Whether the sender of `slot` has been turned away since this transfer was let in. It would now lack its predecessor.
    pub fn is_out(&self, client: Client, slot: Slot) -> bool {
        self.since.is_some() && self.find(client, slot).is_some_and(|it| it.is_out)
    }

    pub fn turn_away(&mut self, now: Instant, client: Client, slot: Slot) {
        let before = self.find(client, slot).unwrap_or_default().end;
        let (end, is_out) = (before.max(slot.sequence.saturating_add(1)), true);
        self.note(client, slot, Refused { end, is_out });
        self.refused_at = Some(now);
    }

    fn find(&self, client: Client, slot: Slot) -> Option<Refused> {
        if self.refused.iter().all(HashMap::is_empty) {
            return None;
        }
        let key = self.hasher.hash_one((client, slot.lane()));
        self.refused.iter().find_map(|it| it.get(&key)).copied()
    }

    fn note(&mut self, client: Client, slot: Slot, refused: Refused) {
        if self.refused[0].len() >= self.most_refused {
            self.age();
        }
        self.refused[0].insert(self.hasher.hash_one((client, slot.lane())), refused);
    }

    fn age(&mut self) {
        let newer = HashMap::with_hasher(self.hasher.clone());
        self.refused[1] = std::mem::replace(&mut self.refused[0], newer);
    }

    /// When those transfers came that have waited too long, if they may wait for `patience`. What came before the overload is kept.
    pub fn stale(&self, now: Instant, patience: Duration) -> Range<Instant> {
        self.since.unwrap_or(now)..now - patience
    }

    /// Whether it has just turned a transfer away.
    pub fn is_shedding(&self, now: Instant) -> bool {
        (self.refused_at).is_some_and(|at| now < at + tuning::SAMPLE)
    }

    /// How long one that is turned away should stay away. Their number grows as the overload lasts, and their rate must not.
    pub fn rest(&self, now: Instant) -> Option<Duration> {
        Some(((now - self.since?) / 2).min(tuning::LONGEST_REST))
    }

    /// The same for a wallet, which may also have met a full queue. Those that an overload leaves behind can be millions, and to
    /// refuse each twice a second would take the time that serves them.
    pub fn rest_of_a_wallet(&self, now: Instant) -> Option<Duration> {
        let in_backlog =
            (self.busy_since).map(|since| ((now - since) / 2).min(tuning::LONGEST_REST));
        (self.rest(now)).max(in_backlog.filter(|rest| *rest >= tuning::STALE_AFTER))
    }

    /// The gateway `is_busy` while it has a backlog of its own, that a quorum is working on.
    pub fn tick(&mut self, now: Instant, is_busy: bool) {
        self.busy_since = is_busy.then(|| self.busy_since.unwrap_or(now));
        if now >= self.next_generation {
            self.next_generation = now + tuning::LONGEST_REST * 2;
            self.age();
        }

        let Sample {
            began,
            new,
            receipts,
        } = self.sample;
        if now >= self.last_receipt + tuning::SAMPLE {
            // This is an outage, which says nothing of what the network can carry.
            (self.since, self.dissent) = (None, None);
        } else if now < began + tuning::SAMPLE {
            return;
        } else {
            let dissents = match self.since {
                None => tuning::is_excess(new, receipts),
                Some(_) => new <= receipts,
            };
            match self.dissent.take() {
                _ if !dissents => {}
                None => self.dissent = Some(began),
                Some(first) => self.since = self.since.xor(Some(first)),
            }
        }
        self.sample = Sample {
            began: now,
            ..Sample::default()
        };
    }
}
