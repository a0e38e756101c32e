//! Following the chain of rosters, which says which rules are open, who holds each seat, and where.
//!
//! Each roster proves itself, so validators are asked one at a time, in turn. A liar can only waste its own turn.
//! At a start all are asked, since the chain may lack any number of rosters until a quorum has had none to add.
//! One that shows claims under a later roster is asked at once, since payments may wait for that.

use lantern_core::FIRST_RETRY;
use lantern_protocol::{
    Millis, Network, Rosters, ValidatorId,
    wire::{Reply, Request, RequestFrame},
};
use std::collections::BTreeSet;

/// A driver keeps one beside its [`Gateway`](crate::Gateway), and [tells](crate::Gateway::follow) that of each change.
pub struct RosterFollower {
    rosters: Rosters,
    /// The validators, in the order of their turns. It is shuffled, so liars cannot choose to come in a row.
    order: Vec<ValidatorId>,
    ask_at: Millis,
    /// Those that have said that they are ahead. Each is asked out of turn once between two turns.
    ahead: Vec<ValidatorId>,
    asked_out_of_turn: BTreeSet<ValidatorId>,
    /// Those that have had nothing to add since the start.
    level: BTreeSet<ValidatorId>,
    quorum: usize,
}

impl RosterFollower {
    /// One that begins with what `network` knows. The order of turns follows from `seed`.
    pub fn new(network: &Network, seed: u64) -> Self {
        let hasher = ahash::RandomState::with_seeds(seed, 10, 11, 12);
        let mut order = Vec::from_iter(network.validators());
        order.sort_by_cached_key(|seat| hasher.hash_one(seat));
        Self {
            rosters: Rosters::clone(&network.rosters()),
            order,
            ask_at: 0,
            ahead: Vec::new(),
            asked_out_of_turn: BTreeSet::new(),
            level: BTreeSet::new(),
            quorum: network.quorum(),
        }
    }

    /// The chain, as far as it knows it.
    pub fn rosters(&self) -> &Rosters {
        &self.rosters
    }

    /// Whether a quorum has had nothing to add since the start.
    pub fn has_caught_up(&self) -> bool {
        self.level.len() >= self.quorum
    }

    /// Whom to ask what, at this steady time.
    pub fn ask(
        &mut self,
        now: Millis,
        is_up: impl Fn(ValidatorId) -> bool,
    ) -> Option<(Vec<ValidatorId>, RequestFrame)> {
        let mut to = std::mem::take(&mut self.ahead);
        if now >= self.ask_at {
            self.asked_out_of_turn.clear();
            self.ask_at = now + FIRST_RETRY.0;
            if !self.has_caught_up() {
                self.ask_at = now + FIRST_RETRY.0 / 5;
                to = Vec::from_iter(self.order.iter().copied().filter(|&seat| is_up(seat)));
            } else if let Some(place) = self.order.iter().position(|&seat| is_up(seat)) {
                to.push(self.order[place]);
                self.order.rotate_left(place + 1);
            }
        }
        let request = Request::Rosters(self.rosters.rank());
        (!to.is_empty()).then_some((to, RequestFrame { id: 0, request }))
    }

    /// Takes in verified `rosters` that came some other way. Returns whether that moved the chain on.
    pub fn learn(&mut self, rosters: &Rosters) -> bool {
        let lacking = rosters.open().iter().skip(self.rosters.open().len());
        self.rosters.learn_all(lacking.cloned())
    }

    /// Looks at any verified `reply`. Returns whether that moved the chain on.
    pub fn hear(&mut self, from: ValidatorId, reply: &Reply) -> bool {
        match reply {
            Reply::Rosters(page) if page.rosters.is_empty() => _ = self.level.insert(from),
            Reply::Rosters(page) if self.rosters.learn_all(page.rosters.clone()) => {
                // More may follow.
                self.ahead.push(from);
                return true;
            }
            Reply::Claims(shown) if shown.roster > self.rosters.number() => {
                (self.ahead).extend(self.asked_out_of_turn.insert(from).then_some(from));
            }
            _ => {}
        }
        false
    }
}
