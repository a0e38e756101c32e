//! What a wallet knows of its gateways: how near each is, and whether it can serve.
//!
//! A late receipt does not say whether the gateway has failed or the network is slow, and only in the first case does a
//! copy help. So a wallet takes a gateway's *pulse*: a question that no queue holds up. All of this is the gateway's own
//! word, so it only decides whom to ask first.
//!
//! Times are counted from any moment that the driver chooses.

use std::time::Duration;

/// How long a sender waits for a receipt before it asks a second gateway, however well the first seems.
pub const COPY_AFTER: Duration = Duration::from_secs(5);

/// A gateway is near if its round trip is at most this much longer than the nearest one's. That is more than gateways
/// of one region differ by, and less than lies between regions.
pub const DETOUR: Duration = Duration::from_millis(40);

/// A pulse may take this long beyond three round trips. It is also the least time between two.
pub const PULSE_INTERVAL: Duration = Duration::from_millis(100);

/// The round trip of a gateway that has not been measured: across the world.
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(300);

/// A first request takes up to this many round trips: for the name, TCP, TLS and itself.
const COLD_ROUND_TRIPS: u32 = 4;

/// How long a distance is believed. A wallet may have moved since.
const DISTANCE_LASTS: Duration = Duration::from_secs(300);

/// How a gateway is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Nothing is known against it.
    Ready,
    /// It has a backlog, which a copy would add to.
    Busy,
    /// It is silent, or says that it has no quorum.
    Ailing,
}

/// One gateway's record.
#[derive(Clone, Copy, Debug, Default)]
pub struct Health {
    /// How its last pulse ended, and when.
    found: Option<(Condition, Duration)>,
    /// When the open pulse began, and when its question left, which is later if it had to connect.
    open: Option<(Duration, Duration)>,
    /// The latest, which grows with its load.
    round_trip: Option<Duration>,
    /// The least round trip of the last survey, and when that was.
    distance: Option<(Duration, Duration)>,
}

impl Health {
    /// Begins a pulse, unless one is open.
    pub fn begin_pulse(&mut self, now: Duration) -> bool {
        let is_new = self.open.is_none();
        self.open.get_or_insert((now, now));
        is_new
    }

    /// The pulse has got its connection. A hung gateway's system still accepts those, so this measures even that.
    pub fn connected(&mut self, now: Duration) {
        if let Some((began, _)) = self.open {
            (self.round_trip, self.open) = (Some(now - began), Some((began, now)));
        }
    }

    /// The pulse has ended, with an `answer` or without. Returns how long it took.
    pub fn end_pulse(&mut self, now: Duration, answer: Option<Condition>) -> Duration {
        let (began, asked) = self.open.take().unwrap_or((now, now));
        self.round_trip = answer.map(|_| now - asked).or(self.round_trip);
        self.found = Some((answer.unwrap_or(Condition::Ailing), now));
        now - began
    }

    /// A survey's pulse `took` so long. Only its second, which comes with the time of the `first`, can show that the gateway
    /// is farther than it was. One that never gets a distance counts as near.
    pub fn set_distance(&mut self, now: Duration, took: Duration, first: Option<Duration>) {
        let before = self.distance.map(|(distance, _)| distance);
        let before = before.filter(|&before| took / COLD_ROUND_TRIPS <= before);
        self.distance = Some((first.or(before).map_or(took, |it| it.min(took)), now));
    }

    /// Whether a call that begins now should measure it, or see if it has mended.
    pub fn needs_survey(&self, now: Duration) -> bool {
        match self.found {
            None => true,
            Some((Condition::Ready, at)) => {
                now >= self.distance.map_or(at, |(_, at)| at) + DISTANCE_LASTS
            }
            Some((_, at)) => now >= at + self.patience(),
        }
    }

    /// How it is. One that was silent ails until it answers again.
    pub fn condition(&self, now: Duration) -> Condition {
        match self.is_silent(now) {
            true => Condition::Ailing,
            false => self.found.map_or(Condition::Ready, |(found, _)| found),
        }
    }

    /// Whether its open pulse is overdue.
    pub fn is_silent(&self, now: Duration) -> bool {
        (self.open).is_some_and(|(_, asked)| now >= asked + self.patience())
    }

    fn patience(&self) -> Duration {
        PULSE_INTERVAL + 3 * self.round_trip.unwrap_or(FIRST_ROUND_TRIP)
    }

    /// When its first pulse began, if that is still open.
    fn unknown_since(&self) -> Option<Duration> {
        (self.open.filter(|_| self.found.is_none())).map(|(began, _)| began)
    }
}

/// All of a wallet's gateways, at one moment. Each is named by its index.
#[derive(Clone, Debug)]
pub struct Outlook {
    /// Their records.
    pub gateways: Vec<Health>,
    /// How much farther than the nearest still counts as near.
    pub detour: Duration,
    /// That moment.
    pub now: Duration,
}

impl Outlook {
    /// How `gateway` is.
    pub fn condition(&self, gateway: usize) -> Condition {
        self.gateways[gateway].condition(self.now)
    }

    /// Whether `gateway` is silent, or has no quorum.
    pub fn ails(&self, gateway: usize) -> bool {
        self.condition(gateway) == Condition::Ailing
    }

    /// The near gateways, then the far ones, then those that ail. Each group keeps its order in `ranked`, so that
    /// devices in one region agree.
    pub fn order(&self, ranked: &[usize]) -> Vec<usize> {
        let reach = self.reach();
        let mut order = ranked.to_vec();
        order.sort_by_key(|&gateway| {
            let health = &self.gateways[gateway];
            let waited = health.unknown_since().map(|began| self.now - began);
            let distance = health.distance.map(|(distance, _)| distance).or(waited);
            (self.ails(gateway), distance >= Some(reach))
        });
        order
    }

    /// The first in that order, unless a pulse that is still open may change that.
    pub fn first(&self, ranked: &[usize]) -> Option<usize> {
        let order = self.order(ranked);
        let has_choice = order.get(1).is_some_and(|&second| !self.ails(second));
        let is_known = self.gateways[order[0]].unknown_since().is_none();
        (is_known || !has_choice).then_some(order[0])
    }

    /// Whether a gateway may be near, although a pulse that had to connect `took` so long.
    pub fn may_be_near(&self, took: Duration) -> bool {
        took / COLD_ROUND_TRIPS < self.reach()
    }

    /// The distance from which a gateway is far.
    fn reach(&self) -> Duration {
        let well = (0..self.gateways.len()).filter(|&gateway| !self.ails(gateway));
        let nearest = well.filter_map(|it| self.gateways[it].distance).min();
        nearest.map_or(Duration::MAX, |(it, _)| it.saturating_add(self.detour))
    }

    /// When silence alone will next change any of this.
    pub fn next_change(&self) -> Option<Duration> {
        let reach = self.reach();
        let times = self.gateways.iter().flat_map(|health| {
            let is_far_at = health.unknown_since().and_then(|it| it.checked_add(reach));
            let ails_at = health.open.map(|(_, asked)| asked + health.patience());
            [is_far_at.min(ails_at), ails_at]
        });
        times.flatten().filter(|&time| time > self.now).min()
    }
}

/// How long a call that has `waited` so long goes on before its next pulse. They are frequent only while a copy could
/// still be on time, so that a backlog's wallets ask little.
pub fn until_next_pulse(waited: Duration) -> Duration {
    if waited < PULSE_INTERVAL {
        2 * PULSE_INTERVAL
    } else if waited < 6 * PULSE_INTERVAL {
        PULSE_INTERVAL
    } else {
        waited.min(COPY_AFTER)
    }
}
