//! Padding: bytes that warm up a new link. TCP's slow start learns what a link can carry only by
//! using it. Without padding, the first burst of real batches would pay for that in round trips.
//!
//! Links are padded one at a time. All at once they would share the gateway's uplink, and each
//! would learn only a fraction of its bandwidth.

use lantern_net::{Frame, Link};
use lantern_protocol::{
    ValidatorId,
    wire::{Request, RequestFrame},
};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// The size of one frame of padding. A batch may have to wait behind one.
const FRAME_KIB: usize = 256;
/// Padding goes no faster than a frame in this time, which is about 85 MB a second.
const PER_FRAME: Duration = Duration::from_millis(3);

/// Pads each link that opens.
pub struct Padding {
    frame: Frame,
    /// How many go down each link.
    frames: u32,
    waiting: VecDeque<ValidatorId>,
    next_turn: Instant,
}

impl Padding {
    /// Sends `kib` down each.
    pub fn new(kib: usize) -> Self {
        let frame = Frame::new(&RequestFrame {
            id: 0,
            request: Request::Padding(vec![0; FRAME_KIB << 10]),
        });
        Self {
            frame,
            frames: kib.div_ceil(FRAME_KIB) as u32,
            waiting: VecDeque::new(),
            next_turn: Instant::now(),
        }
    }

    /// Notes that the link to `validator` has opened or broken.
    pub fn set_link(&mut self, validator: ValidatorId, up: bool) {
        self.waiting.retain(|&other| other != validator);
        self.waiting.extend(up.then_some(validator));
    }

    /// Pads the next link, if its turn has come. Returns when to call again.
    pub fn send(&mut self, now: Instant, links: &[Link]) -> Option<Instant> {
        if let Some(validator) = self.waiting.pop_front_if(|_| now >= self.next_turn) {
            (0..self.frames).for_each(|_| links[usize::from(validator)].send(self.frame.clone()));
            self.next_turn = now + PER_FRAME * self.frames;
        }
        (!self.waiting.is_empty()).then_some(self.next_turn)
    }
}
