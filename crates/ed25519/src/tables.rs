//! The check of a lone signature by a key that signs often, such as a validator's.
//!
//! [The equation](crate::batch) doubles 260 times, however few its signatures, and that is most of what one costs alone. A table holds
//! the multiples of a key that those doublings would reach, so twelve remain. The signature is held to ZIP-215's own equation, with no weight.

use crate::{
    Claim,
    batch::{MINUS_BASE, challenges},
    decode::{decode, inverses},
    lanes::{LANES, Lanes, Mask, unrolled},
    point::{Affine, Point, Stored},
    scalar::Scalar,
    windows::{LANE_BITS, Layout},
};
use hashbrown::HashMap;
use std::{
    fmt,
    sync::{Arc, PoisonError, RwLock},
};

const LAYOUT: Layout = Layout::ALL[2];
/// The sizes that its digits can have, from zero up.
const SIZES: usize = 9;

/// For the low and the high half of a multiplier, each size of digit and each lane: the key, times that size, times the lane's power of two.
type Table = [[[Stored; LANES]; SIZES]; 2];

/// A table of 18 KiB for each key that it has met. It forgets none, so it is only for keys that strangers cannot choose.
#[derive(Default)]
pub struct Tables(RwLock<HashMap<[u8; 32], Arc<Table>, ahash::RandomState>>);

impl Tables {
    /// Up to so many signatures, tables are quicker than the equation.
    pub const WORTH_IT_UP_TO: usize = LANES;

    /// Nothing, unless `key` is a point.
    fn of<L: Lanes>(&self, key: &[u8; 32]) -> Option<Arc<Table>> {
        let tables = self.0.read().unwrap_or_else(PoisonError::into_inner);
        if let Some(table) = tables.get(key) {
            return Some(table.clone());
        }
        drop(tables);

        let table = Arc::new(tabulate(&decode_few::<L>([key])?[0]));
        let mut tables = self.0.write().unwrap_or_else(PoisonError::into_inner);
        Some(tables.entry(*key).or_insert(table).clone())
    }
}

impl fmt::Debug for Tables {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let keys = self.0.read().unwrap_or_else(PoisonError::into_inner).len();
        f.debug_struct("Tables").field("keys", &keys).finish()
    }
}

/// Whether all of `claims` hold.
pub fn holds<L: Lanes>(tables: &Tables, claims: &[Claim<'_>]) -> bool {
    let minus_base = tables.of::<L>(&MINUS_BASE).expect("it is a point");
    claims.chunks(LANES).all(|claims| {
        let Some(rs) = decode_few::<L>(claims.iter().map(Claim::r)) else {
            return false;
        };
        let hs = challenges(claims, &mut Default::default());
        claims.iter().zip(hs).zip(&rs).all(|((claim, h), r)| {
            match (tables.of::<L>(claim.key), Scalar::canonical(claim.s())) {
                (Some(key), Some(s)) => has_small_order(r, [(&key, h), (&minus_base, s)]),
                _ => false,
            }
        })
    })
}

/// The points, and then padding. Nothing, unless all are on the curve.
pub fn decode_few<'a, L: Lanes>(
    few: impl IntoIterator<Item = &'a [u8; 32]>,
) -> Option<Vec<Affine<L>>> {
    let mut encodings = [MINUS_BASE; LANES];
    for (at, encoding) in few.into_iter().enumerate() {
        encodings[at] = *encoding;
    }
    let mut points = Vec::with_capacity(LANES);
    decode(&[encodings], &mut points).then_some(points)
}

fn tabulate<L: Lanes>(key: &Affine<L>) -> Table {
    L::enable(
        #[inline(always)]
        || {
            let mut power = Point::identity().plus_affine([key; LANES], 0);
            let mut units = [Point::identity(); 2];
            for unit in &mut units {
                for lane in 0..LANES {
                    unit.set_where(1 << lane, &power);
                    power = power.doubled(LANE_BITS);
                }
            }

            let mut table = [[[Stored::BLANK; LANES]; SIZES]; 2];
            let mut multiples = [Point::identity(); 2];
            for size in 0..SIZES {
                let over_z = inverses(&[multiples[0].z(), multiples[1].z()]);
                for (half, table) in table.iter_mut().enumerate() {
                    let points = multiples[half].to_affine(over_z[half]);
                    table[size] = unrolled!(lane in 0 1 2 3 4 5 6 7 => points[lane].store());
                    multiples[half].add(&units[half]);
                }
            }
            table
        },
    )
}

/// Whether eight times the sum of `r` and these multiples is the identity.
fn has_small_order<L: Lanes>(r: &Affine<L>, multiples: [(&Table, Scalar); 2]) -> bool {
    let multiples = multiples.map(|(table, it)| (table, it.halves_plus([LAYOUT.bias(); 2])));
    L::enable(
        #[inline(always)]
        || {
            // Horner's rule within each lane, from the highest window down.
            let mut total = Point::<L>::identity();
            let mut last_bit = None;
            for window in LAYOUT.windows() {
                let last = last_bit.replace(window.shift);
                total = total.doubled(last.map_or(0, |last| last - window.shift));
                for (table, halves) in multiples {
                    for (table, half) in table.iter().zip(halves) {
                        let (readings, zero) = (window.read(half), window.greatest());
                        let mut negative = 0;
                        let points = unrolled!(lane in 0 1 2 3 4 5 6 7 => {
                            let reading = usize::from(readings[lane]);
                            negative |= Mask::from(reading < zero) << lane;
                            Affine::load(&table[reading.abs_diff(zero)][lane])
                        });
                        total = total.plus_affine(points.each_ref(), negative);
                    }
                }
            }

            for apart in [1, 2, 4] {
                total.add(&total.swap_lanes(apart));
            }
            total.plus_affine([r; LANES], 0).doubled(3).is_identity() & 1 == 1
        },
    )
}
