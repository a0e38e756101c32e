//! Carries the questions of the rules' [`RosterFollower`], and shows its chain to the threads that serve clients.

use lantern_gateway_rules::RosterFollower;
use lantern_net::{Frame, Link};
use lantern_protocol::{Millis, Network, Rosters};
use tokio::sync::watch;

pub struct Following {
    pub follower: RosterFollower,
    pub rosters: watch::Sender<Rosters>,
    pub has_caught_up: watch::Sender<bool>,
}

impl Following {
    pub fn new(network: &Network) -> Self {
        Self {
            follower: RosterFollower::new(network, rand::random()),
            rosters: watch::Sender::new(Rosters::clone(&network.rosters())),
            has_caught_up: watch::Sender::new(false),
        }
    }

    /// Sends what is due, at this steady time.
    pub fn tick(&mut self, now: Millis, links: &[Link]) {
        if self.follower.has_caught_up() && !*self.has_caught_up.borrow() {
            self.has_caught_up.send_replace(true);
        }
        let link = |seat| &links[usize::from(seat)];
        if let Some((to, ask)) = self.follower.ask(now, |seat| link(seat).is_up()) {
            let frame = Frame::new(&ask);
            to.into_iter().for_each(|to| link(to).send(frame.clone()));
        }
    }

    /// Takes in what the `links` have fetched from keys that were not known. Returns whether that moved the chain on.
    pub fn learn_from(&mut self, links: &[Link]) -> bool {
        let fetched = links.first().and_then(|link| link.dialer().rosters());
        fetched.is_some_and(|fetched| self.follower.learn(&fetched))
    }

    /// The chain has moved on.
    pub fn publish(&self, links: &[Link]) {
        let rosters = self.follower.rosters();
        if rosters.number() > self.rosters.send_replace(rosters.clone()).number() {
            let (roster, protocol) = (rosters.number(), rosters.protocol().0);
            tracing::info!(roster, protocol, "a roster is open");
            links.iter().for_each(|link| link.dialer().follow(rosters));
        }
    }
}
