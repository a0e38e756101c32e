//! A sum of multiples of many points, by Pippenger's method.
//!
//! In one pass each lane has [a window](crate::windows) of the multipliers, and adds up every point in [its own order](crate::plan).
//! So the running sums stay in registers, and there are no buckets to read and write.

use crate::{
    lanes::{LANES, Lanes, Mask, unrolled},
    plan::Plan,
    point::{Affine, Point},
    windows::{LANE_BITS, Layout},
};

/// One half of the multipliers of the first so many points, with its layout's bias added.
pub struct Halves<'a> {
    pub layout: Layout,
    pub biased: &'a [u128],
}

pub struct Sum<L> {
    plan: Plan,
    /// What the lanes saved for each size of digit, from 1 up.
    saved: Vec<Point<L>>,
}

impl<L> Default for Sum<L> {
    fn default() -> Self {
        let (plan, saved) = Default::default();
        Self { plan, saved }
    }
}

impl<L: Lanes> Sum<L> {
    /// Whether eight times the sum is the identity.
    pub fn has_small_order(
        &mut self,
        points: &[Affine<L>],
        low: Halves<'_>,
        high: Halves<'_>,
    ) -> bool {
        L::enable(
            #[inline(always)]
            || {
                // Horner's rule within each lane, from the highest window down.
                let mut total = Point::<L>::identity();
                let mut last_bit = None;
                for (halves, start) in [(high, u128::BITS), (low, 0)] {
                    for window in halves.layout.windows() {
                        let bit = start + window.shift;
                        total = total.doubled(last_bit.replace(bit).map_or(0, |last| last - bit));
                        self.plan.make(halves.biased, window);
                        self.follow_plan(points);
                        for saved in &self.saved[..window.greatest()] {
                            total.add(saved);
                        }
                    }
                }

                // Lane `n` counts 2^(16 n) times. Join them in pairs, until lane 0 has all.
                for apart in [1, 2, 4] {
                    total.add(&total.swap_lanes(apart.into()).doubled(apart * LANE_BITS));
                }
                total.doubled(3).is_identity() & 1 == 1
            },
        )
    }

    /// Writes every lane of `saved`, for each size of digit.
    fn follow_plan(&mut self, points: &[Affine<L>]) {
        L::enable(
            #[inline(always)]
            || {
                let Plan {
                    steps, saves_at, ..
                } = &self.plan;
                if self.saved.len() < saves_at.len() {
                    self.saved.resize(saves_at.len(), Point::identity());
                }
                let mut unsaved = [saves_at.len(); LANES];
                let mut left = LANES * saves_at.len();
                let (mut running, mut negative) = (Point::identity(), 0);
                for (at, step) in steps.iter().enumerate() {
                    for lane in lanes_of(step.saves) {
                        while let Some(next) = unsaved[lane].checked_sub(1)
                            && usize::from(saves_at[next][lane]) == at
                        {
                            self.saved[next].set_where(1 << lane, &running);
                            (unsaved[lane], left) = (next, left - 1);
                        }
                    }
                    if left == 0 {
                        return;
                    }

                    for point in steps[at + 1].points {
                        points[usize::from(point)].prefetch();
                    }
                    let own = unrolled!(lane in 0 1 2 3 4 5 6 7 => &points[usize::from(step.points[lane])]);
                    negative ^= step.turns;
                    running = running.plus_affine(own, negative);
                }
                unreachable!("every lane saves by the last step");
            },
        )
    }
}

fn lanes_of(mut mask: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (mask != 0).then(|| mask.trailing_zeros())?;
        mask &= mask - 1;
        Some(lane as usize)
    })
}
