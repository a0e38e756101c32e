//! The order in which each lane adds up the points, for one window.
//!
//! A lane takes the points by the size of their digits, greatest first, and keeps a running sum. It *saves* that sum once for
//! each size, when it has taken all points of that size. A point whose digit has size `n` is then in `n` of the saved sums.

use crate::{
    lanes::{LANES, Mask},
    windows::Window,
};

/// What the lanes do next. They save first, and then add.
#[derive(Clone, Copy, Default)]
pub struct Step {
    /// The lanes that save their sums, once or more.
    pub saves: Mask,
    /// The lanes that change between adding and subtracting.
    pub turns: Mask,
    /// Each lane's point.
    pub points: [u16; LANES],
}

#[derive(Default)]
pub struct Plan {
    /// One for each point, and a last one that only saves.
    pub steps: Vec<Step>,
    /// For each size from 1 up, the step at which each lane saves for it.
    pub saves_at: Vec<[u16; LANES]>,
    readings: Vec<[u8; LANES]>,
}

impl Plan {
    /// Sorts the points by counting.
    #[inline(always)]
    pub fn make(&mut self, halves: &[u128], window: Window) {
        let count = u16::try_from(halves.len()).expect("a batch is cut into parts that fit");
        self.readings.clear();
        (self.readings).extend(halves.iter().map(|&half| window.read(half)));
        let mut places = [[0_u16; 1 << u8::BITS]; LANES];
        for readings in &self.readings {
            for (lane, &reading) in readings.iter().enumerate() {
                let count = &mut places[lane][usize::from(reading)];
                *count = count.wrapping_add(1);
            }
        }

        // Each count becomes the place of the first such point.
        let zero = window.greatest();
        let steps = &mut self.steps;
        steps.clear();
        steps.resize(usize::from(count) + 1, Step::default());
        self.saves_at.clear();
        self.saves_at.resize(zero, [0; LANES]);
        for (lane, places) in places.iter_mut().enumerate() {
            let mut next = 0;
            for size in (1..=zero).rev() {
                steps[usize::from(next)].turns ^= 1 << lane;
                next += std::mem::replace(&mut places[zero - size], next);
                steps[usize::from(next)].turns ^= 1 << lane;
                // The greatest size is only ever negative.
                if size < zero {
                    next += std::mem::replace(&mut places[zero + size], next);
                }
                steps[usize::from(next)].saves |= 1 << lane;
                self.saves_at[size - 1][lane] = next;
            }
            places[zero] = next;
        }

        for (point, readings) in (0..count).zip(&self.readings) {
            for (lane, &reading) in readings.iter().enumerate() {
                let place = &mut places[lane][usize::from(reading)];
                steps[usize::from(*place)].points[lane] = point;
                *place = place.wrapping_add(1);
            }
        }
    }
}
