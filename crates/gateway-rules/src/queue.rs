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
//!
//! Addresses are cheap, so there may be more clients than the window can serve at once. That is a *crowd*, and lasts until
//! no client waits without a place. In a crowd, every other place goes by account and not by client: to the sender that
//! has [rested](super::rests) longest. Neither order can then be slowed to less than half by a flood that suits the other.
//! A client with more excused places than one short run takes loses those turns, and its senders go only by client.

use super::{Client, clients::Owner, tuning::queue as tuning};
use hashbrown::HashMap;
use lantern_protocol::{BASE_DEPTH, Lane};
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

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
    /// Those of them that have tokens.
    with_tokens: BTreeSet<Rank>,
    /// The senders that are ready to go, by the times from which each has rested and has waited, unless they have lost that turn.
    by_rest: BTreeMap<(Instant, Instant, Lane), Client>,
    len: usize,
    /// In a crowd, how many more places have gone by rest than by client.
    crowd: Option<isize>,
    /// The sums over all lines.
    places: usize,
    excused: usize,
    departures: usize,
}

impl Queue {
    pub fn new(hasher: ahash::RandomState) -> Self {
        Self {
            lines: HashMap::with_hasher(hasher),
            order: BTreeSet::new(),
            with_tokens: BTreeSet::new(),
            by_rest: BTreeMap::new(),
            len: 0,
            crowd: None,
            places: 0,
            excused: 0,
            departures: 0,
        }
    }

    /// How many senders are ready to go.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there is a crowd, or one may be gathering.
    pub fn is_long(&self) -> bool {
        self.crowd.is_some() || self.len() > tuning::FEW_CLIENTS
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
        self.lines.is_empty() && self.len() + self.places + self.excused == 0
    }

    /// How many places are free in a window of this size.
    pub fn free(&self, window: usize) -> usize {
        window.saturating_sub(self.places - self.excused.min(tuning::MAX_EXCUSED))
    }

    /// The sender that goes next, if the window has room for it.
    ///
    /// A client with less than an even share goes even if the window is full. Otherwise one whose transfers
    /// are stuck could hold up the rest. Those shares add up to less than one more window, unless runs are long.
    pub fn next(&self, window: usize) -> Option<Lane> {
        let rank = self.order.first()?;
        let even_share = self.even_share(window);
        if let Some(lead) = self.crowd {
            return self.next_in_crowd(window, even_share, lead);
        }

        let line = &self.lines[&rank.client];
        if self.free(window) <= line.excused && rank.places_by_weight >= even_share {
            return None;
        }
        line.senders.first().map(|(_, sender)| *sender)
    }

    fn even_share(&self, window: usize) -> usize {
        window / (self.lines.len() + 1)
    }

    /// In a crowd, only the holder of a token may overfill the window.
    fn next_in_crowd(&self, window: usize, even_share: usize, lead: isize) -> Option<Lane> {
        let rank = match self.with_tokens.first() {
            Some(rank) if rank.places_by_weight <= even_share => rank,
            _ if self.free(window) == 0 => return None,
            _ if lead <= 0
                && let Some((.., sender)) = self.by_rest.keys().next() =>
            {
                return Some(*sender);
            }
            _ => self.order.first()?,
        };
        let line = &self.lines[&rank.client];
        line.senders.first().map(|(_, sender)| *sender)
    }

    /// The owner's sender that was next has taken so many `places`. A crowd begins if the `window` lacks a place for each
    /// client. It also does if that is twice full, and lacks room for each client's longest run with no stake.
    pub fn end_turn(&mut self, owner: Owner, places: usize, window: usize) {
        let before = || (self.lines[&owner.client].places - places) / owner.weight();
        if owner.has_token() && before() <= self.even_share(window) {
            return;
        }
        if let Some(lead) = &mut self.crowd {
            *lead += places as isize * if *lead <= 0 { 1 } else { -1 };
            return;
        }

        let is_overfilled = self.free(2 * window) == 0;
        let each = if is_overfilled { BASE_DEPTH.into() } else { 1 };
        if self.lines.len() * each >= window && self.has_unserved() {
            self.crowd = Some(0);
        }
    }

    /// Whether a client waits that has less than one place for each of its shares.
    fn has_unserved(&self) -> bool {
        (self.order.first()).is_some_and(|rank| rank.places_by_weight == 0)
    }

    /// Queues a sender that has waited `since` then, and has `rested` since then.
    pub fn push(&mut self, owner: Owner, since: Instant, rested: Instant, sender: Lane) {
        self.by_rest.insert((rested, since, sender), owner.client);
        self.len += 1;
        self.change(owner, |line| {
            assert!(line.senders.insert((since, sender)), "a sender queues once")
        });
    }

    pub fn remove(&mut self, owner: Owner, since: Instant, rested: Instant, sender: Lane) {
        self.by_rest.remove(&(rested, since, sender));
        self.len -= 1;
        self.departures += 1;
        self.change(owner, |line| {
            assert!(
                line.senders.remove(&(since, sender)),
                "the sender was queued"
            )
        });
        self.crowd = self.crowd.filter(|_| self.has_unserved());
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
                self.with_tokens.remove(&old_rank);
            }
            self.order.extend(new_rank);
            (self.with_tokens).extend(new_rank.filter(|_| owner.has_token()));
        }

        if line.places == 0 && line.senders.is_empty() {
            self.lines.remove(&owner.client);
        }

        while self.crowd.is_some()
            && let Some(first) = self.by_rest.first_entry()
            && self.lines[first.get()].excused > BASE_DEPTH.into()
        {
            first.remove();
        }
    }
}

/// Bug Z1891.
#[test]
fn a_crowd_in_which_all_have_lost_their_turns_by_rest_goes_by_client() {
    let mut queue = Queue::new(ahash::RandomState::with_seeds(1, 2, 3, 4));
    let owner = Owner {
        client: 1,
        weight: 1,
        is_listed: false,
    };
    let stuck = Places {
        count: 2 * usize::from(BASE_DEPTH),
        is_stuck: true,
    };
    queue.crowd = Some(0);
    queue.set_places(owner, Places::default(), stuck, 0);
    queue.push(owner, Instant::ZERO, Instant::ZERO, Lane::default());
    queue.set_places(owner, stuck, Places::default(), 0);
    assert_eq!(queue.next(100), Some(Lane::default()));
}
