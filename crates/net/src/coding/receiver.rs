//! Puts numbered frames together, and in order.
//!
//! It holds only what its peer's share has room for. What it drops is never confirmed, so that comes again on the stream,
//! where the reader's back-pressure applies. What it has confirmed it never drops.

use super::{
    Share,
    packet::{LONGEST_SHORT, MOST_RANGES, Shard},
    shards::{Assembly, Layout},
    strain::{LONGEST_ROW, Strain},
};
use crate::{Frame, Grant};
use std::{collections::BTreeMap, ops::Range, time::Instant};

/// How many frames may be under way at once. It bounds the work of a report.
pub const MOST_FRAMES: u64 = 2_048;
/// To mend even the shortest frame takes as long as to receive this many datagrams.
const MENDING: usize = 100;

/// A numbered frame came on the stream before an earlier one had come at all. No honest sender does that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutOfOrder;

pub struct Receiver {
    share: Share,
    /// The number of the next frame to deliver.
    next: u64,
    frames: BTreeMap<u64, Assembly>,
    /// It covers the `frames`.
    room: Grant,
    newest: u64,
    strain: Strain,
    is_strained: bool,
}

impl Receiver {
    pub fn new(share: Share) -> Self {
        Self {
            room: share.grant(),
            share,
            next: 0,
            frames: BTreeMap::new(),
            newest: 0,
            strain: Strain::default(),
            is_strained: false,
        }
    }

    pub fn newest(&self) -> u64 {
        self.newest
    }

    pub fn is_strained(&self) -> bool {
        self.is_strained
    }

    pub fn forget_strain(&mut self) {
        (self.strain, self.is_strained) = Default::default();
    }

    /// If this is the newest datagram, returns how many were skipped before it.
    pub fn on_serial(&mut self, serial: u64) -> Option<u64> {
        if serial <= self.newest {
            self.strain.pardon();
            return None;
        }
        let skipped = serial - std::mem::replace(&mut self.newest, serial) - 1;
        self.count(1, skipped.min(LONGEST_ROW));
        Some(skipped)
    }

    fn count(&mut self, arrived: u64, lost: u64) {
        self.strain.count(arrived, lost);
        self.is_strained |= self.strain.is_over();
    }

    pub fn on_short(&mut self, now: Instant, number: u64, frame: &[u8]) {
        if self.is_new(number) {
            // One datagram can hold a hundred frames.
            self.share.charge(now, 1);
            self.admit(number, Assembly::short(frame));
        }
    }

    pub fn on_shard(&mut self, now: Instant, shard: Shard, bytes: &[u8]) {
        let Shard {
            number,
            size,
            index,
        } = shard;
        if !(LONGEST_SHORT + 1..=Frame::LONGEST_NUMBERED).contains(&(size as usize)) {
            return;
        }
        let layout = Layout::of(size as usize);
        if bytes.len() != layout.width || usize::from(index) >= layout.shards() {
            return;
        }
        if self.is_new(number) {
            self.admit(number, Assembly::new(layout));
        }

        let frame = self.frames.get_mut(&number);
        if let Some(frame) = frame.filter(|frame| frame.lacks(layout, index)) {
            frame.add(index, bytes);
            if frame.needs_mending() {
                self.share.charge(now, MENDING + layout.originals);
                self.share.count(|counts| counts.mended += 1);
            }
        }
    }

    fn is_new(&self, number: u64) -> bool {
        number >= self.next && !self.frames.contains_key(&number)
    }

    fn admit(&mut self, number: u64, frame: Assembly) {
        let needed = self.room.bytes() + frame.cost();
        if number - self.next < MOST_FRAMES && self.room.try_resize(needed) {
            self.frames.insert(number, frame);
        } else {
            self.count(0, LONGEST_ROW);
        }
    }

    pub fn on_numbered(&mut self, number: u64) -> Result<bool, OutOfOrder> {
        if number > self.next {
            return Err(OutOfOrder);
        }
        let is_next = number == self.next;
        if is_next {
            self.advance();
        }
        Ok(is_next)
    }

    pub fn is_ready(&self) -> bool {
        self.frames.get(&self.next).is_some_and(Assembly::is_whole)
    }

    pub fn pop(&mut self) -> Option<Assembly> {
        self.is_ready().then(|| self.advance())?
    }

    fn advance(&mut self) -> Option<Assembly> {
        let frame = self.frames.remove(&self.next);
        self.next += 1;
        frame.inspect(|frame| self.room.resize(self.room.bytes() - frame.cost()))
    }

    /// The numbers of the frames that have come whole.
    pub fn held(&self) -> Vec<Range<u64>> {
        let (mut ranges, mut last) = (Vec::new(), 0..self.next);
        for (&number, _) in self.frames.iter().filter(|(_, frame)| frame.is_whole()) {
            if number == last.end {
                last.end += 1;
            } else if ranges.len() + 1 < MOST_RANGES {
                ranges.push(std::mem::replace(&mut last, number..number + 1));
            } else {
                break;
            }
        }
        ranges.push(last);
        ranges
    }
}
