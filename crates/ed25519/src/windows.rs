//! How a multiplier is cut into signed digits, one for each lane.
//!
//! A multiplier has a low and a high *half* of 128 bits, and each lane takes 16 bits of a half. A [`Layout`] cuts those into
//! *windows*. A window of `w` bits that reads `v` stands for the digit `v - 2^(w - 1)`. So the digits of a half add up to what it
//! reads, less the layout's [bias](Layout::bias), and no digit carries into the next.

use crate::lanes::LANES;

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

    /// The one that takes the fewest multiplications for so many `points`. In each window a point takes 7, and a size of digit about 11.
    pub fn for_points(points: usize) -> Self {
        let cost = |window: Window| 7 * points + 11 * window.greatest();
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
        let of_lane: usize = self.windows().map(|it| it.greatest() << it.shift).sum();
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
    pub fn greatest(self) -> usize {
        1 << (self.width - 1)
    }

    /// What it reads in each lane of `half`.
    #[inline(always)]
    pub fn read(self, half: u128) -> [u8; LANES] {
        let (bytes, mask) = (half.to_le_bytes(), (1 << self.width) - 1);
        let lanes = bytes.as_chunks().0;
        std::array::from_fn(|lane| ((u16::from_le_bytes(lanes[lane]) >> self.shift) & mask) as u8)
    }
}
