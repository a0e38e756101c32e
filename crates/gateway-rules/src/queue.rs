//! The queue: whose transfers go in the next batch.
//!
//! This is fair queueing among clients. Each transfer that is out for votes takes a *place* in the window, and the next
//! to go is the oldest sender of the client that has the fewest places for its weight. So a client that sends little
//! hardly waits, whatever others send, and a backlog of clients that each pay once drains in the order that it came.
//!
//! A run is *stuck* once a quorum has replied without covering it. If the network is at fault, the run must keep its
//! places, or the whole queue would pour through the window. But a sender in league with a Byzantine validator can get
//! its own runs stuck, and must not fill the window that way. A client's receipts are what widened the window, so only
//! that many of its stuck places count against other clients. The rest are *excused*: they hold up only that client.

use super::{Client, clients::Owner, tuning::queue as tuning};
use hashbrown::HashMap;
use lantern_protocol::Lane;
use lantern_safety::Instant;
use std::collections::BTreeSet;

/// The places that one sender's run takes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Places {
    pub count: usize,
    pub is_stuck: bool,
}

impl Places {
    fn stuck(self) -> usize {
        if self.is_stuck { self.count } else { 0 }
    }
}

/// One client's part of the queue.
#[derive(Default)]
struct Line {
    /// The places that its runs take, how many of those are stuck, and how many of those are excused.
    places: usize,
    stuck: usize,
    excused: usize,
    /// Its entry in the order of clients, while it has senders.
    rank: Option<Rank>,
    /// Its senders that are ready to go, by the time from which each has waited.
    senders: BTreeSet<(Instant, Lane)>,
}

/// Clients are served in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    places_by_weight: usize,
    oldest: Instant,
    client: Client,
}

pub struct Queue {
    lines: HashMap<Client, Line, ahash::RandomState>,
    /// The clients that have a sender ready to go.
    order: BTreeSet<Rank>,
    /// The sums over all lines.
    senders: usize,
    places: usize,
    excused: usize,
    departures: usize,
}

impl Queue {
    pub fn new(hasher: ahash::RandomState) -> Self {
        Self {
            lines: HashMap::with_hasher(hasher),
            order: BTreeSet::new(),
            senders: 0,
            places: 0,
            excused: 0,
            departures: 0,
        }
    }

    /// How many senders are ready to go.
    pub fn len(&self) -> usize {
        self.senders
    }

    /// How many have ever left it.
    pub fn departures(&self) -> usize {
        self.departures
    }

    /// How many senders are in this client's line.
    pub fn len_of(&self, client: Client) -> usize {
        self.lines.get(&client).map_or(0, |line| line.senders.len())
    }

    /// A sender of `client` that had come before this time would have gone by now. There is none if it would hardly wait.
    pub fn served_up_to(&self, client: Client) -> Option<Instant> {
        let own = self.lines.get(&client).and_then(|line| line.rank);
        let crowd = || {
            self.order
                .first()
                .filter(|_| self.order.len() > tuning::FEW_CLIENTS)
        };
        own.as_ref().or_else(crowd).map(|rank| rank.oldest)
    }

    /// Whether nobody queues, and no place is taken.
    pub fn is_idle(&self) -> bool {
        self.lines.is_empty() && self.senders + self.places + self.excused == 0
    }

    /// How many places are free in a window of this size.
    pub fn free(&self, window: usize) -> usize {
        window.saturating_sub(self.places - self.excused.min(tuning::MAX_EXCUSED))
    }

    /// The sender that goes next, if the window has room for it.
    ///
    /// A client with less than an even share goes even if the window is full. Otherwise one whose transfers
    /// are stuck could hold up the rest. Those shares add up to less than one more window.
    pub fn next(&self, window: usize) -> Option<Lane> {
        let rank = self.order.first()?;
        let line = &self.lines[&rank.client];
        let even_share = window / (self.lines.len() + 1);
        if self.free(window) <= line.excused && rank.places_by_weight >= even_share {
            return None;
        }
        line.senders.first().map(|(_, sender)| *sender)
    }

    /// Queues a sender that has waited `since` then.
    pub fn push(&mut self, owner: Owner, since: Instant, sender: Lane) {
        self.senders += 1;
        self.change(owner, |line| {
            assert!(line.senders.insert((since, sender)), "a sender queues once")
        });
    }

    pub fn remove(&mut self, owner: Owner, since: Instant, sender: Lane) {
        self.senders -= 1;
        self.departures += 1;
        self.change(owner, |line| {
            assert!(
                line.senders.remove(&(since, sender)),
                "the sender was queued"
            )
        });
    }

    /// One of the owner's senders, which had `old` places, now has `new`. The owner has lately had so many
    /// `receipts` a second.
    pub fn set_places(&mut self, owner: Owner, old: Places, new: Places, receipts: usize) {
        self.places = self.places - old.count + new.count;

        let mut excused = self.excused;
        self.change(owner, |line| {
            line.places = line.places - old.count + new.count;
            line.stuck = line.stuck - old.stuck() + new.stuck();
            excused -= line.excused;
            line.excused = line.stuck.saturating_sub(receipts);
            excused += line.excused;
        });
        self.excused = excused;
    }

    /// Changes one line, and keeps the order of clients in step with it.
    fn change(&mut self, owner: Owner, change: impl FnOnce(&mut Line)) {
        let line = self.lines.entry(owner.client).or_default();
        change(line);

        let new_rank = line.senders.first().map(|&(oldest, _)| Rank {
            places_by_weight: line.places / owner.weight(),
            oldest,
            client: owner.client,
        });
        if line.rank != new_rank {
            if let Some(old_rank) = std::mem::replace(&mut line.rank, new_rank) {
                self.order.remove(&old_rank);
            }
            self.order.extend(new_rank);
        }

        if line.places == 0 && line.senders.is_empty() {
            self.lines.remove(&owner.client);
        }
    }
}
