//! Padding: bytes that warm up a new link. TCP's slow start learns what a link can carry only by
//! using it. Without padding, the first burst of real batches would pay for that in round trips.
//!
//! Requests wait behind padding, so it goes as slow start does: in steps that double, each once the last has arrived. A probe
//! follows each step. If its answer is late, the link is full or loses packets, and it gets no more.

use lantern_net::{Frame, Link};
use lantern_protocol::{
    ValidatorId,
    wire::{Request, RequestFrame},
};
use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

/// The first step that has any padding. The one before it only times the link.
const FIRST_STEP_KIB: usize = 4;
/// The most padding in one frame.
const FRAME_KIB: usize = 256;
/// All links together are padded no faster than this, which is about 85 MB a second.
const PER_KIB: Duration = Duration::from_micros(12);
/// An answer is late once it has taken twice the link's least round trip, and this.
const SLACK: Duration = Duration::from_millis(50);

/// How far one link has come.
struct Progress {
    step_kib: usize,
    left_kib: usize,
    least_round_trip: Duration,
    /// When the step left, unless it waits for its turn.
    sent: Option<Instant>,
}

/// Pads each link that opens.
pub struct Padding {
    kib: usize,
    links: BTreeMap<ValidatorId, Progress>,
    waiting: VecDeque<ValidatorId>,
    next_turn: Instant,
}

impl Padding {
    /// What follows each step. No other request for a status has its id.
    pub const PROBE: RequestFrame = RequestFrame {
        id: 0,
        request: Request::Status,
    };

    /// Sends at most `kib` down each.
    pub fn new(kib: usize) -> Self {
        Self {
            kib,
            links: BTreeMap::new(),
            waiting: VecDeque::new(),
            next_turn: Instant::now(),
        }
    }

    /// Notes that the link to `validator` has opened or broken.
    pub fn set_link(&mut self, validator: ValidatorId, up: bool) {
        self.waiting.retain(|&other| other != validator);
        self.links.remove(&validator);
        if up && self.kib > 0 {
            let progress = Progress {
                step_kib: 0,
                left_kib: self.kib,
                least_round_trip: Duration::MAX,
                sent: None,
            };
            self.links.insert(validator, progress);
            self.waiting.push_back(validator);
        }
    }

    /// Notes that `validator` has answered a [probe](Self::PROBE).
    pub fn hear(&mut self, now: Instant, validator: ValidatorId) {
        let Some(link) = self.links.get_mut(&validator) else {
            return;
        };
        let Some(sent) = link.sent.take() else { return };
        let took = now - sent;
        link.least_round_trip = link.least_round_trip.min(took);
        if link.left_kib > 0 && took <= link.least_round_trip * 2 + SLACK {
            link.step_kib = (2 * link.step_kib).max(FIRST_STEP_KIB).min(link.left_kib);
            link.left_kib -= link.step_kib;
            self.waiting.push_back(validator);
        }
    }

    /// Sends the steps whose turns have come. Returns when to call again.
    pub fn send(&mut self, now: Instant, links: &[Link]) -> Option<Instant> {
        while let Some((validator, kib)) = self.next_step(now) {
            let link = &links[usize::from(validator)];
            for done in (0..kib).step_by(FRAME_KIB) {
                let request = Request::Padding(vec![0; FRAME_KIB.min(kib - done) << 10]);
                link.send(Frame::new(&RequestFrame { id: 0, request }));
            }
            link.send(Frame::new(&Self::PROBE));
        }
        (!self.waiting.is_empty()).then_some(self.next_turn)
    }

    fn next_step(&mut self, now: Instant) -> Option<(ValidatorId, usize)> {
        let validator = self.waiting.pop_front_if(|_| now >= self.next_turn)?;
        let link = self.links.get_mut(&validator).expect("it is being padded");
        link.sent = Some(now);
        self.next_turn = now + PER_KIB * link.step_kib as u32;
        Some((validator, link.step_kib))
    }
}

#[test]
fn a_wide_link_gets_all_of_its_padding_and_a_thin_one_under_a_seconds_worth() {
    let [wide, thin] = [50_000, 100].map(|kib_a_second| {
        let mut padding = Padding::new(2_048);
        padding.set_link(0, true);
        let (mut now, mut sent) = (Instant::now(), 0);
        while let Some((_, kib)) = padding.next_step(now) {
            sent += kib;
            now += Duration::from_millis(150 + 1_000 * kib as u64 / kib_a_second);
            padding.hear(now, 0);
        }
        sent
    });
    assert_eq!((wide, thin), (2_048, 60));
}
