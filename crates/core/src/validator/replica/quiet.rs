//! Going *quiet* round one hub, so that honest validators come to hold the same transfers whatever attackers have in stock.
//!
//! A quiet validator votes on nothing, and takes nothing unasked. It gives credit only to the *hub*, which is the next
//! turn's proposer, and only the hub gives it to other peers. An honest hub thus gathers what few hold, and passes it on to
//! everyone. `credit.rs` bounds how much that is.
//!
//! A Byzantine hub could show each validator something else. So what a hub brings is *set aside*, in memory, and is settled
//! only once it is backed or a quorum has it. The rest is dropped when that hub's term ends.

use super::Replica;
use crate::limits::RateLimit;
use crate::validator::{
    disk::DiskPressure,
    event::Event,
    tuning::credit::{ASIDE, LEAST_ASIDE, SLOW_BURST, SLOW_PER_MILLI},
    weight::entry_weight,
};
use lantern_protocol::{Entry, EntryId, ValidatorId};
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

/// One hub's time.
#[derive(Clone, Copy, Debug)]
pub(in crate::validator) struct Term {
    pub hub: ValidatorId,
    /// The turn in which it will propose.
    pub turn: u64,
    /// It takes nothing on credit shortly before its cut, so that the others can catch up with it.
    pub is_gathering: bool,
}

#[derive(Debug)]
struct Aside {
    entry: Entry,
    weight: usize,
    since: Instant,
    /// The peers that know it, or have set it aside too.
    holders: BTreeSet<ValidatorId>,
}

#[derive(Debug, Default)]
pub(super) struct Quiet {
    term: Option<Term>,
    aside: BTreeMap<EntryId, Aside>,
    /// The news that has been taken while quiet or short of room.
    taken: RateLimit<SLOW_PER_MILLI>,
}

impl Quiet {
    pub fn ids_aside(&self) -> impl Iterator<Item = EntryId> {
        self.aside.keys().copied()
    }
}

impl Replica {
    /// Goes quiet for a `term`, or stays so, or with none takes news as usual.
    pub fn set_term(&mut self, term: Option<Term>) {
        let before = std::mem::replace(&mut self.quiet.term, term);
        if before.is_none() && term.is_some() {
            self.count(Event::WentQuiet);
        }
        if before.map(|term| term.turn) != term.map(|term| term.turn) {
            self.quiet.aside.clear();
        }
    }

    /// The hub, while we are quiet.
    pub fn hub(&self) -> Option<ValidatorId> {
        self.quiet.term.map(|term| term.hub)
    }

    pub(super) fn is_gathering(&self) -> bool {
        (self.quiet.term).is_some_and(|term| term.hub == self.me && term.is_gathering)
    }

    /// Whether news has lately come so fast that nothing may be taken on credit. That lets the slowest validator catch up
    /// while all are quiet, and makes the room that a nearly full disk has left last until then.
    pub(super) fn must_slow_down(&self) -> bool {
        !self.quiet.taken.allows(self.now.steady, SLOW_BURST)
    }

    pub(super) fn count_taken(&mut self, weight: usize) {
        if self.hub().is_some() || self.disk_pressure >= DiskPressure::High {
            let now = self.now.steady;
            let taken = &mut self.quiet.taken;
            taken.charge(now, weight as u64);

            // A laggard's catching up must not hold back what it takes on credit for long afterwards.
            taken.refund(
                taken
                    .debt(now)
                    .saturating_sub(2 * SLOW_BURST.0 * SLOW_PER_MILLI),
            );
        }
    }

    pub(super) fn room_aside(&self) -> usize {
        ASIDE.saturating_sub(self.quiet.aside.values().map(|aside| aside.weight).sum())
    }

    pub fn is_set_aside(&self, id: &EntryId) -> bool {
        self.quiet.aside.contains_key(id)
    }

    pub fn ids_aside(&self) -> impl Iterator<Item = EntryId> {
        self.quiet.ids_aside()
    }

    pub(super) fn set_aside(&mut self, id: EntryId, entry: Entry) {
        let aside = Aside {
            weight: entry_weight(&entry).max(LEAST_ASIDE),
            since: self.now.steady,
            holders: self.credit.knowers(&id).collect(),
            entry,
        };
        self.count_taken(aside.weight);
        self.quiet.aside.insert(id, aside);
    }

    /// The entry that has been set aside longest, if that was before `time`, and the peers that have not said they have it.
    pub fn stuck_aside(&self, time: Instant) -> Option<(EntryId, &Entry, Vec<ValidatorId>)> {
        let oldest = self.quiet.aside.iter().min_by_key(|(_, aside)| aside.since);
        let (id, aside) = oldest.filter(|(_, aside)| aside.since < time)?;
        let others = self.others().filter(|peer| !aside.holders.contains(peer));
        Some((*id, &aside.entry, others.collect()))
    }

    /// Takes note that `peer` has an entry, and settles that if it was set aside and enough now have.
    pub fn on_holder(&mut self, id: &EntryId, peer: ValidatorId) {
        let Some(aside) = self.quiet.aside.get_mut(id) else {
            return;
        };
        aside.holders.insert(peer);
        if (aside.holders.len() + 1 >= self.network.quorum() || self.is_backed(id))
            && let Some(aside) = self.quiet.aside.remove(id)
            && self.learn(aside.entry, self.hub())
        {
            self.count(Event::Fetched);
        }
    }
}
