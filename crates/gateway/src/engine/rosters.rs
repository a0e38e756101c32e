//! Following the chain of rosters, which says where validators have moved, and which clients ask for.
//!
//! Each roster proves itself, so validators are asked one at a time, in turn. A liar can only waste its own turn.
//! At a start all are asked, since the chain may lack any number of rosters until a quorum has had none to add.

use lantern_net::{Frame, Link};
use lantern_protocol::{
    Network, ProvedRoster, Rosters,
    wire::{Request, RequestFrame},
};
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};
use tokio::sync::watch;

/// The time between questions. No payment waits for the answer.
const ASK_EVERY: Duration = Duration::from_millis(500);

pub struct RosterFollower {
    pub rosters: watch::Sender<Rosters>,
    /// The validators, in the order of their turns. It is shuffled, so liars cannot choose to come in a row.
    order: Vec<usize>,
    ask_at: Instant,
    /// Whether a quorum has had nothing to add since the start, and who has.
    pub has_caught_up: watch::Sender<bool>,
    level: BTreeSet<usize>,
    quorum: usize,
}

impl RosterFollower {
    pub fn new(network: &Network) -> Self {
        let mut order = Vec::from_iter(0..network.size());
        order.sort_by_cached_key(|_| rand::random::<u64>());
        Self {
            rosters: watch::Sender::new(Rosters::new(network)),
            order,
            ask_at: Instant::now(),
            has_caught_up: watch::Sender::new(false),
            level: BTreeSet::new(),
            quorum: network.quorum(),
        }
    }

    /// Asks the next validator that can answer, if that is due.
    pub fn ask(&mut self, now: Instant, links: &[Link]) {
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + ASK_EVERY;

        let request = Request::Rosters(self.rosters.borrow().rank());
        if !*self.has_caught_up.borrow() {
            self.ask_at = now + ASK_EVERY / 5;
            let frame = Frame::new(&RequestFrame {
                id: 0,
                request: request.clone(),
            });
            for link in links.iter().filter(|link| link.is_up()) {
                link.send(frame.clone());
            }
        } else if let Some(place) = self.order.iter().position(|&id| links[id].is_up()) {
            links[self.order[place]].send(Frame::new(&RequestFrame { id: 0, request }));
            self.order.rotate_left(place + 1);
        }
    }

    /// That validator has nothing to add.
    pub fn note_level(&mut self, validator: usize) {
        if self.level.insert(validator) && self.level.len() == self.quorum {
            self.has_caught_up.send_replace(true);
        }
    }

    /// Takes in a verified page. Returns whether it was news.
    pub fn hear(&mut self, now: Instant, page: Vec<ProvedRoster>, links: &[Link]) -> bool {
        let before = self.rosters.borrow().number();
        if !(self.rosters).send_if_modified(|rosters| rosters.learn_all(page)) {
            return false;
        }
        // More may follow.
        self.ask_at = now;

        let rosters = self.rosters.borrow();
        if rosters.number() > before {
            let (roster, protocol) = (rosters.number(), rosters.protocol().0);
            tracing::info!(roster, protocol, "a roster is open");
            for (seat, link) in (0..).zip(links) {
                link.dialer().follow(&rosters, seat);
            }
        }
        true
    }
}
