//! Overload: what is turned away, while more comes than the network can carry. [`Shortfall`] says when that is.
//!
//! Any other backlog shrinks, so it is kept and served in order. An overload's queue only grows, and to serve
//! that in order would make every receipt late. So while an overload lasts, a transfer that has waited [too long](tuning::STALE_AFTER)
//! is turned away when its turn comes, and a newer one takes its place. The queue is fair, so no light client waits that long.
//!
//! Wallets come back, and soon outnumber the new ones. So the gateway remembers whom it has turned away, and refuses those at the
//! door while others are waiting. That costs no signature. One that is let in again has the turn that it first had.
//!
//! That alone would starve a few for as long as a slight overload lasted. So whoever has [waited long](tuning::STARVED_AFTER) is
//! let in ahead of new transfers, unless so many wait that all of them could not be served in that time.

use super::{Client, shortfall::Shortfall, tuning::overload as tuning};
use hashbrown::HashMap;
use lantern_protocol::Slot;
use lantern_safety::{Duration, Instant};
use std::ops::Range;

/// A sender that has been turned away.
#[derive(Clone, Copy, Default)]
struct Refused {
    /// Its transfers before this sequence are not new.
    end: u64,
    /// Whether it has yet to be let in again.
    is_out: bool,
    /// Since when it has waited.
    turn: Instant,
}

pub struct Overload {
    shortfall: Shortfall,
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
            shortfall: Shortfall::default(),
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
        self.shortfall.served(now, receipts);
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
        let known = self.find(client, slot).unwrap_or_default();
        if !is_a_copy && slot.sequence >= known.end {
            self.shortfall.came();
        }

        let has_no_room = self.shortfall.overload().is_some()
            && now >= oldest + tuning::STALE_AFTER / 4
            && !(known.is_out && self.is_starved(now, known.turn));
        if has_no_room && (known.is_out || is_a_copy) {
            self.turn_away(now, client, slot, now);
            return false;
        }
        if known.is_out {
            let is_out = false;
            self.note(client, slot, Refused { is_out, ..known });
        }
        true
    }

    /// Whether a sender that has waited since its `turn` must now be served.
    pub fn is_starved(&self, now: Instant, turn: Instant) -> bool {
        now >= turn + tuning::STARVED_AFTER && self.shortfall.is_within(tuning::STARVED_AFTER)
    }

    /// Since when the transfer for `slot` has waited, if it has been turned away before.
    pub fn turn(&self, client: Client, slot: Slot) -> Option<Instant> {
        let known = self.find(client, slot)?;
        (slot.sequence < known.end).then_some(known.turn)
    }

    /// Brings what is known of these senders into the processor's cache. In a loop that does nothing else, the misses overlap.
    pub fn prefetch(&self, client: Client, slots: impl Iterator<Item = Slot>) {
        std::hint::black_box(slots.filter_map(|slot| self.find(client, slot)).count());
    }

    /// Whether the sender of `slot` has been turned away since this transfer was let in. It would now lack its predecessor.
    pub fn is_out(&self, client: Client, slot: Slot) -> bool {
        self.shortfall.overload().is_some() && self.find(client, slot).is_some_and(|it| it.is_out)
    }

    /// Notes that the transfer for `slot` is refused, which has waited `since` then.
    pub fn turn_away(&mut self, now: Instant, client: Client, slot: Slot, since: Instant) {
        let before = self.find(client, slot).unwrap_or_default();
        let has_waited = before.is_out || slot.sequence < before.end;
        let refused = Refused {
            end: before.end.max(slot.sequence.saturating_add(1)),
            is_out: true,
            turn: if has_waited { before.turn } else { since },
        };
        self.note(client, slot, refused);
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
        self.shortfall.overload().unwrap_or(now)..now - patience
    }

    /// Whether it has just turned a transfer away.
    pub fn is_shedding(&self, now: Instant) -> bool {
        (self.refused_at).is_some_and(|at| now < at + tuning::SAMPLE)
    }

    /// How long one that is turned away should stay away. Their number grows as the overload lasts, and their rate must not.
    pub fn rest(&self, now: Instant) -> Option<Duration> {
        Some(((now - self.shortfall.overload()?) / 2).min(tuning::LONGEST_REST))
    }

    /// The same for a wallet, which may also have met a full queue. Those that an overload leaves behind can be millions, and to
    /// refuse each twice a second would take the time that serves them.
    pub fn rest_of_a_wallet(&self, now: Instant) -> Option<Duration> {
        let in_backlog =
            (self.busy_since).map(|since| ((now - since) / 2).min(tuning::LONGEST_REST));
        (self.rest(now)).max(in_backlog.filter(|rest| *rest >= tuning::STALE_AFTER))
    }

    /// The gateway `is_busy` while it has a backlog of its own, that a quorum is working on. It has so many transfers `held`.
    pub fn tick(&mut self, now: Instant, is_busy: bool, held: usize) {
        self.busy_since = is_busy.then(|| self.busy_since.unwrap_or(now));
        if now >= self.next_generation {
            self.next_generation = now + tuning::LONGEST_REST * 2;
            self.age();
        }
        self.shortfall.tick(now, held);
    }
}
