//! How a multiplier is cut into signed digits, one for each lane.
//!
//! A multiplier has a low and a high *half* of 128 bits, and each lane takes 16 bits of a half. A [`Layout`] cuts those into
//! *windows*. A window of `w` bits that reads `v` stands for the digit `v - 2^(w - 1)`. So the digits of a half add up to what it
//! reads, less the layout's [bias](Layout::bias), and no digit carries into the next.

use crate::lanes::{LANES, Mask};

/// How many bits of a half each lane takes.
pub const LANE_BITS: u32 = u128::BITS / LANES as u32;

/// The widths of a lane's windows, from the highest down.
#[derive(Clone, Copy, Debug)]
pub struct Layout(&'static [u32]);

impl Layout {
    pub const ALL: [Self; 4] = [
        Self(&[8, 8]),
        Self(&[6, 5, 5]),
        Self(&[4, 4, 4, 4]),
        Self(&[3, 3, 3, 3, 2, 2]),
    ];

    /// The one that takes the fewest multiplications for so many `points`. In each window a point takes 7, and a bucket 17.
    pub fn for_points(points: usize) -> Self {
        let cost = |window: Window| 7 * points + 17 * window.buckets();
        let all = Self::ALL.into_iter();
        (all.min_by_key(|layout| layout.windows().map(cost).sum::<usize>()))
            .expect("there are some")
    }

    /// From the highest down.
    pub fn windows(self) -> impl Iterator<Item = Window> {
        self.0.iter().scan(LANE_BITS, |shift, &width| {
            *shift -= width;
            let shift = *shift;
            Some(Window { shift, width })
        })
    }

    /// What a half reads when all its digits are zero. It is below 2^128 * 2/3.
    pub fn bias(self) -> u128 {
        let of_lane: usize = self.windows().map(|it| it.buckets() << it.shift).sum();
        (0..LANES).fold(0, |bias, _| bias << LANE_BITS | of_lane as u128)
    }
}

#[derive(Clone, Copy)]
pub struct Window {
    /// Where it starts in a lane's bits.
    pub shift: u32,
    width: u32,
}

impl Window {
    /// The greatest size of a digit.
    #[inline(always)]
    pub fn buckets(self) -> usize {
        1 << (self.width - 1)
    }

    /// The size of each lane's digit of `half`, and the lanes in which it is negative.
    #[inline(always)]
    pub fn digits(self, half: u128) -> ([u16; LANES], Mask) {
        let bytes = half.to_le_bytes();
        let (mut sizes, mut negative) = ([0; LANES], 0);
        for (lane, bits) in bytes.as_chunks().0.iter().enumerate() {
            let read = (u16::from_le_bytes(*bits) >> self.shift) & ((1 << self.width) - 1);
            sizes[lane] = read.abs_diff(self.buckets() as u16);
            negative |= Mask::from(read < self.buckets() as u16) << lane;
        }
        (sizes, negative)
    }
}
