//! A sum of multiples of many points, by Pippenger's buckets.
//!
//! In one pass each lane has [a window](crate::windows) of the multipliers, and a bucket for each size of digit. A point goes to
//! every lane at once, and each adds it to the bucket that its own digit names. No two lanes share a bucket.

use crate::{
    lanes::{LANES, Lanes, unrolled},
    point::{Addend, Point, Stored},
    windows::{LANE_BITS, Layout, Window},
};

/// One half of the multipliers of the first so many points, with its layout's bias added.
pub struct Halves<'a> {
    pub layout: Layout,
    pub biased: &'a [u128],
}

/// Whether eight times the sum is the identity. Multiplier `n` is for lane `n % 8` of `points[n / 8]`.
pub fn has_small_order<L: Lanes>(
    points: &[Addend<L>],
    low: Halves<'_>,
    high: Halves<'_>,
    buckets: &mut Vec<Stored>,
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
                    fill(buckets, points, halves.biased, window);
                    empty(buckets, window, &mut total);
                }
            }

            // Lane `n` counts 2^(16 n) times. Join them in pairs, until lane 0 has all.
            for apart in [1, 2, 4] {
                total.store(buckets, row(0));
                let partners = unrolled!(lane in 0 1 2 3 4 5 6 7 => lane ^ apart);
                let upper = Point::load(buckets, partners).doubled(apart as u32 * LANE_BITS);
                upper.add_to(&mut [&mut total]);
            }
            total.doubled(3).is_identity() & 1 == 1
        },
    )
}

/// Where each lane keeps its bucket for digits of this `size`.
#[inline(always)]
fn row(size: u16) -> [usize; LANES] {
    places([size; LANES])
}

#[inline(always)]
fn places(sizes: [u16; LANES]) -> [usize; LANES] {
    unrolled!(lane in 0 1 2 3 4 5 6 7 => LANES * usize::from(sizes[lane]) + lane)
}

/// Puts each point into fresh buckets. Those for a digit of zero take points too, and are never read.
fn fill<L: Lanes>(
    buckets: &mut Vec<Stored>,
    points: &[Addend<L>],
    halves: &[u128],
    window: Window,
) {
    L::enable(
        #[inline(always)]
        || {
            buckets.clear();
            buckets.resize(LANES * (window.buckets() + 1), Stored::IDENTITY);
            let buckets = &mut buckets[..];
            for (n, &half) in halves.iter().enumerate() {
                if let Some(&next) = halves.get(n + 1) {
                    for place in places(window.digits(next).0) {
                        buckets[place].prefetch::<L>();
                    }
                }
                let (sizes, negative) = window.digits(half);
                let places = places(sizes);
                Point::load(buckets, places)
                    .plus_affine(&points[n / LANES], n % LANES, negative)
                    .store(buckets, places);
            }
        },
    )
}

/// Adds each bucket to `total`, as many times as its size.
#[inline(always)]
fn empty<L: Lanes>(buckets: &[Stored], window: Window, total: &mut Point<L>) {
    let greatest = window.buckets() as u16;
    let mut from_here_up = Point::load(buckets, row(greatest));
    for size in (1..greatest).rev() {
        let mut next = Point::load(buckets, row(size));
        from_here_up.add_to(&mut [total, &mut next]);
        from_here_up = next;
    }
    from_here_up.add_to(&mut [total]);
}
