//! Asking peers for the time, so that ours need not be trusted. `replica/clocks.rs` makes sense of the answers.

use crate::{
    net::Net,
    replica::Replica,
    tuning::rejoin::{CLOCK_INTERVAL, CLOCK_POLLS_KEPT},
};
use lantern_core::FIRST_RETRY;
use lantern_protocol::{
    ValidatorId,
    wire::{Request, Status},
};
use lantern_safety::{Instant, WallTime};
use std::collections::VecDeque;

/// The id of each of the latest rounds of questions, and when that was asked. The newest comes first.
#[derive(Debug, Default)]
pub(super) struct ClockPolls(VecDeque<(u64, Instant)>);

impl ClockPolls {
    pub fn tick(&mut self, replica: &Replica, net: &mut Net) {
        let now = replica.now().steady;
        let is_urgent = !replica.is_voting()
            || !replica.is_clock_limited()
            || replica.has_closed_the_future()
            || replica.now().wall < replica.own_clock();
        let interval = if is_urgent {
            FIRST_RETRY
        } else {
            CLOCK_INTERVAL
        };
        if (self.0.front()).is_some_and(|&(_, asked_at)| now < asked_at + interval) {
            return;
        }
        let id = net.new_id();
        self.0.truncate(CLOCK_POLLS_KEPT);
        self.0.push_front((id, now));
        for peer in replica.others() {
            net.ask_at_once(replica, peer, id, Request::Status);
        }
    }

    /// Whether the questions with this `id` were asked so lately that an answer shows its sender to be alive.
    pub fn is_recent(&self, id: u64, now: Instant) -> bool {
        (self.0.iter()).any(|&(asked, at)| asked == id && now < at + CLOCK_INTERVAL)
    }

    pub fn on_status(&self, replica: &mut Replica, peer: ValidatorId, id: u64, status: &Status) {
        if let Some(&(_, asked_at)) = self.0.iter().find(|(asked, _)| *asked == id) {
            replica.on_peer_clock(peer, WallTime(status.clock), asked_at);
        }
    }
}
