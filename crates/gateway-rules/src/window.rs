//! The window: how many transfers may be out for votes at once.
//!
//! Whatever validators cannot take yet should wait in the gateway's queue, where it holds no locks and keeps
//! its order. So the window is what the network has shown that it can carry: the receipts of the last
//! *span*, which is the network's own delay plus the queueing that we accept. By Little's law, a batch then
//! takes about one span however heavy the load. Nobody has to configure the network's capacity.
//!
//! Only receipts widen the window, and they need a quorum, so Byzantine validators cannot open it by replying
//! quickly. The network's delay is that of the slowest validator whose vote a receipt needed, so they cannot
//! understate it. To overstate it they must cast useful votes, ahead of an honest validator's. Even then the span stops
//! at [`tuning::LONGEST_SPAN`], and that costs latency only while there is a backlog.

use super::tuning::window as tuning;
use lantern_safety::{Duration, Instant};
use std::collections::VecDeque;

pub struct Window {
    size: usize,
    /// How long batches may wait in validators' queues, on a wide-area network.
    queueing: Duration,
    /// When receipts came, and how many, oldest first.
    receipts: VecDeque<(Instant, usize)>,
    round_trip: Option<Duration>,
    /// The same, until a quorum had replied.
    quorum_trip: Option<Duration>,
    /// The network's delay for the latest batch that had receipts.
    network_delay: Option<Duration>,
}

impl Window {
    pub fn new(queueing: Duration) -> Self {
        Self {
            size: tuning::FIRST_SIZE,
            queueing,
            receipts: VecDeque::new(),
            round_trip: None,
            quorum_trip: None,
            network_delay: None,
        }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// The smoothed time from issuing a batch to its receipts.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or(tuning::FIRST_ROUND_TRIP)
    }

    /// The part of the round trip that is spent in validators' queues.
    pub fn time_queued(&self) -> Duration {
        self.network_delay
            .map_or(Duration::ZERO, |delay| self.round_trip() - delay)
    }

    /// The same, until a quorum had replied. A Byzantine validator can make an accomplice's receipts late, but not that.
    pub fn time_queued_at_a_quorum(&self) -> Duration {
        (self.quorum_trip.zip(self.network_delay))
            .map_or(Duration::ZERO, |(trip, delay)| trip - delay)
    }

    /// Notes the time from a batch's issue to some of its receipts, and to the replies of a quorum.
    pub fn time_round_trip(&mut self, took: Duration, quorum_took: Duration) {
        let smooth = |old: Option<Duration>, new| old.map_or(new, |old| (old * 3 + new) / 4);
        self.round_trip = Some(smooth(self.round_trip, took));
        self.quorum_trip = Some(smooth(self.quorum_trip, quorum_took));
    }

    /// Notes that a batch has ended with so many `receipts`, the last of which `took` so long. They count only
    /// then, or Byzantine validators could open the window by covering most of each batch at once.
    /// `network_delay` is how long they would have taken with no queue.
    pub fn measure(
        &mut self,
        now: Instant,
        receipts: usize,
        took: Duration,
        network_delay: Duration,
    ) {
        if receipts > 0 {
            self.network_delay = Some(network_delay);
        }

        self.receipts.push_back((now, receipts));
        while self
            .receipts
            .pop_front_if(|(time, _)| *time + tuning::LONGEST_SPAN < now)
            .is_some()
        {}

        // Validators' queues must cover the jitter in the delay, and a near network has less of it.
        let queueing = self.queueing.min(self.queueing / 2 + network_delay);
        let span = (network_delay + queueing).min(tuning::LONGEST_SPAN);
        let recent = self
            .receipts
            .iter()
            .rev()
            .take_while(|(time, _)| *time + span >= now);
        let measured = tuning::PROBE + recent.map(|(_, count)| count).sum::<usize>();

        // Only late receipts show that the network was the limit. Otherwise there may have been few because the
        // load was light, or because the window was full of transfers that failed.
        self.size = if took > span {
            measured
        } else {
            self.size
                .max(measured)
                .max((self.size + tuning::REGROWTH).min(tuning::FIRST_SIZE))
        };
    }
}
