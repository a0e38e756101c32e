//! Following the chain of rosters, which says who holds the seats and where they are, and which clients ask for.
//!
//! Each roster proves itself, so validators are asked one at a time, in turn. A liar can only waste its own turn.

use lantern_net::{Frame, Link};
use lantern_protocol::{
    Network, ProvedRoster, Rosters,
    wire::{Request, RequestFrame},
};
use std::time::{Duration, Instant};
use tokio::sync::watch;

/// The time between questions. No payment waits for the answer: the rules ask at once if a committee closes.
const ASK_EVERY: Duration = Duration::from_millis(500);

pub struct RosterFollower {
    network: Network,
    pub rosters: watch::Sender<Rosters>,
    /// The validators, in the order of their turns. It is shuffled, so liars cannot choose to come in a row.
    order: Vec<usize>,
    ask_at: Instant,
}

impl RosterFollower {
    pub fn new(network: &Network) -> Self {
        let mut order = Vec::from_iter(0..network.size());
        order.sort_by_cached_key(|_| rand::random::<u64>());
        Self {
            network: network.clone(),
            rosters: watch::Sender::new(Rosters::new(network)),
            order,
            ask_at: Instant::now(),
        }
    }

    /// Asks the next validator that can answer, if that is due.
    pub fn ask(&mut self, now: Instant, links: &[Link]) {
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + ASK_EVERY;

        let request = Request::Rosters(self.rosters.borrow().rank());
        let can_answer = |link: &Link| link.is_up() && link.version() >= request.version();
        if let Some(place) = self.order.iter().position(|&id| can_answer(&links[id])) {
            links[self.order[place]].send(Frame::new(&RequestFrame { id: 0, request }));
            self.order.rotate_left(place + 1);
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
        self.network.follow(&rosters);
        // The network folder may have told of later keys than these.
        if rosters.number() > before && rosters.number() >= self.network.committee().number() {
            let (roster, protocol) = (rosters.number(), rosters.protocol().0);
            tracing::info!(roster, protocol, "a roster is open");
            for (seat, link) in (0..).zip(links) {
                link.dialer().follow(&rosters, seat);
            }
        }
        true
    }
}
