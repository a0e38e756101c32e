//! When to code.
//!
//! ```text
//! resting ── lossy, and the stream is calm ──▶ probing ── answered ──▶ coding
//!    ▲                                            │                       │
//!    └──────────────── unanswered ────────────────┴── congested, or clean ┘
//! ```
//!
//! Datagrams have no congestion control, only a circuit breaker: at any sign of congestion everything goes back to the
//! stream, whose control is the kernel's. Each time, it stays there longer.
//!
//! Both directions code if either side sees losses. Votes are too few to show a rate of loss that batches show at once.
//!
//! To learn of losses on each link would cost a round trip for each. So a far link that has carried too little to tell
//! is taken to be like its process's other far links.

use super::{Share, packet::Report, share::Standing, strain::Strain};
use lantern_protocol::time::Backoff;
use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

/// A path is lossy until this many packets in a row have arrived. One that loses 1 in 10,000 then mostly is.
const CLEAN_AFTER: u64 = 20_000;

/// A round trip this much over the least shows a queue. Less could be a delayed acknowledgement.
const QUEUED: Duration = Duration::from_millis(50);
/// A queue or a silence that lasts this long is no passing one.
pub const LASTING: Duration = Duration::from_millis(400);

/// Coding that has lasted this long wipes out earlier failures.
const PROVEN_AFTER: Duration = Duration::from_secs(10);
/// How long everything stays on the stream after a failure. It grows fourfold with each.
const REST: Backoff<Duration> = Backoff {
    first: Duration::from_secs(1),
    longest: Duration::from_secs(256),
};

/// TCP's segments on a path of the internet. With smaller ones a shard would not fit. Larger ones are a private
/// network's, where datagrams would cost several times as many packets.
const SEGMENTS: RangeInclusive<u32> = 1_320..=1_460;

/// What the kernel says of a TCP connection. The counts are since it began, and wrap.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamSample {
    /// Packets of data, both ways.
    pub packets: u32,
    /// Those that were sent again, less those that are known to have arrived twice.
    pub resent: u32,
    /// Those that came after a gap.
    pub after_gaps: u32,
    /// The bytes in a full packet.
    pub segment: u32,
    /// Whether bytes wait to be sent.
    pub is_behind: bool,
    /// The smoothed round trip.
    pub round_trip: Duration,
    /// The least of the last few minutes.
    pub least_round_trip: Duration,
}

#[derive(Clone, Copy)]
enum Mode {
    Resting { until: Instant },
    Probing { since: Instant },
    Coding { since: Instant },
}

pub struct Path {
    share: Share,
    /// A server has nowhere to send a probe until it has had one.
    may_probe: bool,
    /// How many more packets it must carry to be judged by those alone.
    young_for: u64,
    mode: Mode,
    sample: StreamSample,
    /// As much of [`StreamSample::resent`] as has been judged.
    judged: u32,
    strain: Strain,
    /// How many more packets must arrive before the path is clean.
    lossy_for: u64,
    is_lossy_there: bool,
    queued_since: Option<Instant>,
    failures: u32,
    /// Whether it rests only because a probe had no answer.
    is_unanswered: bool,
    counted: Standing,
}

impl Path {
    pub fn new(now: Instant, share: Share, is_dialler: bool) -> Self {
        Self {
            share,
            may_probe: is_dialler,
            young_for: CLEAN_AFTER,
            mode: Mode::Resting { until: now },
            sample: StreamSample::default(),
            judged: 0,
            strain: Strain::default(),
            lossy_for: 0,
            is_lossy_there: false,
            queued_since: None,
            failures: 0,
            is_unanswered: false,
            counted: Standing::default(),
        }
    }

    pub fn is_coding(&self) -> bool {
        matches!(self.mode, Mode::Coding { .. })
    }

    pub fn is_probing(&self) -> bool {
        matches!(self.mode, Mode::Probing { .. })
    }

    pub fn is_lossy(&self) -> bool {
        self.lossy_for > 0
            || (self.young_for > 0 && self.is_far() && self.share.are_losses_common())
    }

    fn is_far(&self) -> bool {
        self.sample.least_round_trip > QUEUED
    }

    /// How long a frame may go unconfirmed: it allows for a queue, for its own copies, and for a lost report.
    pub fn patience(&self) -> Duration {
        self.sample.least_round_trip + 3 * QUEUED
    }

    pub fn count(&mut self, packets: u64, has_lost: bool) {
        self.young_for = self.young_for.saturating_sub(packets);
        self.lossy_for = match has_lost {
            true => CLEAN_AFTER,
            false => self.lossy_for.saturating_sub(packets),
        };
    }

    /// The losses were those of congestion, which parity would only add to.
    pub fn forget_losses(&mut self) {
        (self.lossy_for, self.young_for, self.is_lossy_there) = (0, 0, false);
    }

    pub fn on_sample(&mut self, now: Instant, sample: StreamSample) {
        let before = std::mem::replace(&mut self.sample, sample);
        let rise = |from: u32, to: u32| (to.wrapping_sub(from) as i32).max(0) as u32;
        let packets = rise(before.packets, sample.packets).into();
        (self.strain).count(packets, rise(before.resent, sample.resent).into());

        // It takes a round trip to learn that a packet was sent again needlessly.
        let lost = rise(self.judged, before.resent).min(rise(self.judged, sample.resent));
        self.judged = self.judged.wrapping_add(lost);
        self.count(packets, lost > 0 || sample.after_gaps != before.after_gaps);
        if self.is_stream_congested() && !self.is_coding() {
            self.judged = sample.resent;
            self.forget_losses();
            // A link that overflows without parity has no room for it, however calm it is between bursts.
            if self.strain.is_over() {
                let until = now + REST.longest;
                (self.mode, self.is_unanswered) = (Mode::Resting { until }, false);
            }
        }
    }

    /// If the report echoes one of ours, `echo` has that one's age, and the round trip.
    pub fn on_report(&mut self, now: Instant, report: &Report, echo: Option<(Duration, Duration)>) {
        (self.is_lossy_there, self.may_probe) = (report.is_lossy, true);
        if std::mem::take(&mut self.is_unanswered) {
            self.mode = Mode::Resting { until: now };
        }
        let Some((age, round_trip)) = echo else {
            return;
        };
        self.queued_since = (self.is_queued(round_trip)).then(|| self.queued_since.unwrap_or(now));
        let is_queued = self.queued_since.is_some_and(|since| now - since > LASTING);
        match self.mode {
            // Clocks are rounded down to microseconds.
            Mode::Probing { since } if age <= now - since + Duration::from_micros(1) => {
                (self.mode, self.queued_since) = (Mode::Coding { since: now }, None);
            }
            Mode::Coding { since } if report.is_strained || is_queued => {
                // The stream was calm a moment ago, so it is the parity that does not fit. Each try delays frames for a second or two.
                if now - since < 5 * LASTING {
                    self.failures = self.failures.max(2);
                }
                self.forget_losses();
                self.fall_back(now);
            }
            _ => {}
        }
    }

    pub fn fall_back(&mut self, now: Instant) {
        if matches!(self.mode, Mode::Coding { since } if now - since > PROVEN_AFTER) {
            self.failures = 0;
        }
        let until = now + self.rest();
        self.mode = Mode::Resting { until };
        self.failures = self.failures.saturating_add(1);
        self.share.count(|counts| counts.fallbacks += 1);
    }

    fn rest(&self) -> Duration {
        REST.after(self.failures.saturating_mul(2))
    }

    /// Moves on, by all that it has been told. Returns whether a probe must now be sent.
    pub fn begins_probing(&mut self, now: Instant) -> bool {
        let is_wanted = self.is_lossy() || self.is_lossy_there;
        let was_probing = self.is_probing();
        match self.mode {
            Mode::Resting { until }
                if is_wanted && self.may_probe && now >= until && self.is_stream_calm() =>
            {
                (self.mode, self.is_unanswered) = (Mode::Probing { since: now }, false);
            }
            Mode::Probing { since } if now - since > self.patience() + LASTING => {
                self.fall_back(now);
                self.is_unanswered = true;
            }
            Mode::Coding { .. } if !is_wanted => self.mode = Mode::Resting { until: now },
            _ => {}
        }
        self.count_as(Standing {
            is_far: self.is_far(),
            has_lost: self.lossy_for > 0,
            is_lossy: is_wanted,
            is_coding: self.is_coding(),
        });
        self.is_probing() && !was_probing
    }

    fn is_queued(&self, round_trip: Duration) -> bool {
        round_trip > self.sample.least_round_trip + QUEUED
    }

    fn is_stream_congested(&self) -> bool {
        self.strain.is_over() || self.is_queued(self.sample.round_trip)
    }

    fn is_stream_calm(&self) -> bool {
        let fits = SEGMENTS.contains(&self.sample.segment);
        fits && !self.sample.is_behind && !self.is_stream_congested()
    }

    fn count_as(&mut self, standing: Standing) {
        let before = std::mem::replace(&mut self.counted, standing);
        if before != standing {
            self.share.recount(before, standing);
        }
    }
}

impl Drop for Path {
    fn drop(&mut self) {
        self.count_as(Standing::default());
    }
}
