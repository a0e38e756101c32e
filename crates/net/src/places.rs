//! A bounded table of things that a client may hold for as long as it likes, such as connections,
//! handshakes or subscriptions. Each holds one *place* in the table.
//!
//! If places were first come, first served, whoever came first could keep everyone else out. So a newcomer
//! always gets one, and when they run out, the identity that holds most loses one. A flood then evicts itself.
//!
//! Among one identity's places, and between identities that hold equally many, the lowest rank goes first, and
//! then the one that has been idle longest. That protects honest clients who share an attacker's address.
//!
//! Holders that come back at once, as subscribers do, would evict each other without end. For those there is
//! [`Places::try_admit`], under which equals replace each other only slowly, and the rest are refused.

use crate::Identity;
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;

/// How often a place may pass between equals.
const TURNOVER: Duration = Duration::from_millis(100);

/// A bounded number of places, for one class of callers. Clones share them.
#[derive(Clone)]
pub struct Places(Arc<Mutex<Table>>);

/// One of the [`Places`], until it is dropped or evicted. Its holder must watch for [`Place::evicted`].
pub struct Place {
    places: Places,
    identity: Identity,
    priority: Mutex<Priority>,
    /// Its sender is dropped on eviction.
    evicted: watch::Receiver<()>,
}

/// The lowest is evicted first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    rank: u8,
    /// The table's clock at its last use. No two places have the same.
    used: u64,
}

type PlacesOfOne = BTreeMap<Priority, watch::Sender<()>>;

#[derive(Default)]
struct Table {
    limit: usize,
    count: usize,
    clock: u64,
    /// When a place may next pass between equals.
    next_turn: Option<Instant>,
    held: HashMap<Identity, PlacesOfOne>,
    /// Each identity, with how many places it holds and the lowest of them. The first is the next to lose one.
    order: BTreeSet<(Reverse<usize>, Priority, Identity)>,
}

impl Places {
    /// Room for `limit` holders at once, and at least one.
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Mutex::new(Table {
            limit: limit.max(1),
            ..Table::default()
        })))
    }

    /// Gives `identity` a place of rank 0. If there is none free, another is evicted.
    pub fn admit(&self, identity: Identity) -> Place {
        self.admit_at(identity, 0)
    }

    /// The same, for a place of `rank`.
    pub fn admit_at(&self, identity: Identity, rank: u8) -> Place {
        self.give(&mut self.0.lock(), identity, rank)
    }

    /// Gives `identity` a place of `rank`, if one is free, or can be taken from whoever holds more or ranks lower. Others
    /// pass to newcomers too, so that nobody is kept out for ever, but only a few each second.
    pub fn try_admit(&self, identity: Identity, rank: u8, now: Instant) -> Option<Place> {
        let mut table = self.0.lock();
        if table.count >= table.limit && !table.owes(identity, rank) {
            if table.next_turn > Some(now) {
                return None;
            }
            table.next_turn = Some(now + TURNOVER);
        }
        Some(self.give(&mut table, identity, rank))
    }

    fn give(&self, table: &mut Table, identity: Identity, rank: u8) -> Place {
        if table.count >= table.limit {
            table.evict_for(identity);
        }

        let priority = table.priority(rank);
        let (sender, evicted) = watch::channel(());
        table.change(identity, |held| held.insert(priority, sender));
        Place {
            places: self.clone(),
            identity,
            priority: Mutex::new(priority),
            evicted,
        }
    }

    /// How many are held.
    pub fn count(&self) -> usize {
        self.0.lock().count
    }
}

impl Place {
    /// Notes that it is in use, so that idler places go first.
    pub fn touch(&self) {
        self.move_to(None);
    }

    /// As [`Self::touch`], and from now on places of a lower rank go first. Raise it only for something that
    /// is costly for the client to do, or an attacker will raise all of its own and every newcomer will be the next to go.
    pub fn set_rank(&self, rank: u8) {
        self.move_to(Some(rank));
    }

    /// Ends when the place has been given to someone else. Its holder must then let go of what it stood for.
    pub async fn evicted(&self) {
        self.evicted.clone().changed().await.ok();
    }

    /// Whether [`Self::evicted`] would end at once.
    pub fn is_evicted(&self) -> bool {
        self.evicted.has_changed().is_err()
    }

    fn move_to(&self, rank: Option<u8>) {
        let mut priority = self.priority.lock();
        let mut table = self.places.0.lock();
        let moved = table.priority(rank.unwrap_or(priority.rank));

        table.change(self.identity, |held| {
            if let Some(sender) = held.remove(&priority) {
                held.insert(moved, sender);
            }
        });
        *priority = moved;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places
            .0
            .lock()
            .change(self.identity, |held| held.remove(self.priority.get_mut()));
    }
}

impl Table {
    fn priority(&mut self, rank: u8) -> Priority {
        self.clock += 1;
        Priority {
            rank,
            used: self.clock,
        }
    }

    fn held_by(&self, identity: Identity) -> usize {
        self.held.get(&identity).map_or(0, PlacesOfOne::len)
    }

    fn victim_for(&self, newcomer: Identity) -> Option<Identity> {
        let &(Reverse(most), _, heaviest) = self.order.first()?;
        // With its new place, the newcomer may be the one that holds most.
        Some(if self.held_by(newcomer) >= most {
            newcomer
        } else {
            heaviest
        })
    }

    /// Whether the place that `newcomer` would take is one that its holder could not take straight back.
    fn owes(&self, newcomer: Identity, rank: u8) -> bool {
        self.victim_for(newcomer).is_some_and(|victim| {
            let lowest = self.held[&victim].keys().next();
            self.held_by(victim) > self.held_by(newcomer) + 1
                || lowest.is_some_and(|it| it.rank < rank)
        })
    }

    fn evict_for(&mut self, newcomer: Identity) {
        if let Some(victim) = self.victim_for(newcomer) {
            self.change(victim, PlacesOfOne::pop_first);
        }
    }

    /// Changes one identity's places, and keeps the count and the order true.
    fn change<T>(&mut self, identity: Identity, change: impl FnOnce(&mut PlacesOfOne) -> T) -> T {
        let entry =
            |held: &PlacesOfOne| Some((Reverse(held.len()), *held.keys().next()?, identity));
        let held = self.held.entry(identity).or_default();
        self.count -= held.len();
        if let Some(entry) = entry(held) {
            self.order.remove(&entry);
        }

        let outcome = change(held);

        self.count += held.len();
        self.order.extend(entry(held));
        if held.is_empty() {
            self.held.remove(&identity);
        }
        outcome
    }
}

#[test]
fn holders_that_come_back_at_once_cause_no_storm() {
    let who = |number: u8| Identity::address([10, 0, 0, number].into());
    let (places, now) = (Places::new(100), Instant::now());
    let admit = |number, rank, now| places.try_admit(who(number), rank, now);
    let low = Vec::from_iter((0..1_000).filter_map(|_| admit(1, 0, now)));
    assert_eq!(low.len(), 101);
    let high = Vec::from_iter((0..1_000).filter_map(|_| admit(1, 1, now)));
    assert_eq!(high.len(), 100);
    assert!(low.iter().all(Place::is_evicted) && !high.iter().any(Place::is_evicted));

    let others = Vec::from_iter((0..1_000).filter_map(|_| admit(2, 1, now)));
    assert_eq!(others.len(), 50);
    let later = Vec::from_iter((0..1_000).filter_map(|_| admit(1, 1, now + TURNOVER)));
    assert_eq!(later.len(), 1);
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::Ipv4Addr;

    fn who(number: u8) -> Identity {
        Identity::address(Ipv4Addr::new(192, 0, 2, number).into())
    }

    #[tokio::test]
    async fn a_flood_evicts_only_itself() {
        let places = Places::new(4);
        let honest = places.admit(who(1));
        let flood: Vec<_> = (0..100).map(|_| places.admit(who(2))).collect();
        let newcomer = places.admit(who(3));

        assert!(!honest.is_evicted() && !newcomer.is_evicted());
        assert_eq!(flood.iter().filter(|place| !place.is_evicted()).count(), 2);
        assert_eq!(places.count(), 4);
        flood[0].evicted().await;

        drop((honest, flood, newcomer));
        assert!(places.0.lock().held.is_empty());
    }

    #[test]
    fn within_one_address_the_lowest_rank_goes_and_then_the_idlest() {
        let places = Places::new(3);
        let [ranked, busy, idle] = [1, 1, 1].map(|number| places.admit(who(number)));
        ranked.set_rank(1);
        idle.touch();
        busy.touch();

        let _first = places.admit(who(1));
        assert!(idle.is_evicted() && !busy.is_evicted());
        let _second = places.admit(who(1));
        assert!(busy.is_evicted() && !ranked.is_evicted());

        idle.touch();
        assert_eq!(
            places.count(),
            3,
            "touching an evicted place does not bring it back"
        );
    }

    #[test]
    fn a_second_place_is_not_had_at_the_expense_of_someone_who_has_one() {
        let places = Places::new(2);
        let [other, own] = [1, 2].map(|number| places.admit(who(number)));

        let _second = places.admit(who(2));
        assert!(own.is_evicted() && !other.is_evicted());
    }
}
