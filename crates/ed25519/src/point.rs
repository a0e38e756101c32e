//! Points of the curve -x² + y² = 1 + dx²y², eight at a time.
//!
//! The formulas are those of RFC 8032, section 5.1.4. They are complete: no point is a special case, whatever its order.

use crate::{
    field::{Element, Loose, Tight},
    lanes::{LANES, Lanes, Mask, unrolled},
};

/// d = -121665 / 121666.
pub const D: [u64; 5] = [
    929955233495203,
    466365720129213,
    1662059464998953,
    2033849074728123,
    1442794654840575,
];

#[inline(always)]
fn two_d<L: Lanes>() -> Tight<L> {
    Tight::constant(unrolled!(n in 0 1 2 3 4 => 2 * D[n]))
}

/// Extended coordinates: x = X / Z, y = Y / Z and xy = T / Z. Only T is multiplied before it is next added to something.
#[derive(Clone, Copy)]
pub struct Point<L> {
    x: Loose<L>,
    y: Loose<L>,
    z: Loose<L>,
    t: Tight<L>,
}

/// Y + X, Y - X and 2dT: what an addition needs of its second point, apart from Z.
#[derive(Clone, Copy)]
pub struct Addend<L> {
    sum: Tight<L>,
    difference: Tight<L>,
    product: Tight<L>,
}

/// One lane of a [`Point`], in memory. Row `n` has limb `n` of X, Y, Z and T.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub struct Stored([[u64; 4]; 5]);

impl Stored {
    pub const IDENTITY: Self = Self([[0, 1, 1, 0], [0; 4], [0; 4], [0; 4], [0; 4]]);

    /// Fetches the three cache lines that it lies in.
    #[inline(always)]
    pub fn prefetch<L: Lanes>(&self) {
        unrolled!(row in 0 2 4 => L::prefetch(&self.0[row]));
    }
}

impl<L: Lanes> Addend<L> {
    /// For a point whose Z is one.
    #[inline(always)]
    pub fn affine(x: Tight<L>, y: Tight<L>) -> Self {
        Self {
            sum: y.plus(x),
            difference: y.minus(x),
            product: x.times(y).carried().times(two_d()).carried(),
        }
    }
}

impl<L: Lanes> Point<L> {
    #[inline(always)]
    pub fn identity() -> Self {
        Self {
            x: Element::zero(),
            y: Element::one(),
            z: Element::one(),
            t: Element::zero(),
        }
    }

    /// Reads each lane from its place in `memory`.
    #[inline(always)]
    pub fn load(memory: &[Stored], places: [usize; LANES]) -> Self {
        let from = unrolled!(lane in 0 1 2 3 4 5 6 7 => &memory[places[lane]].0);
        let limbs = unrolled!(n in 0 1 2 3 4 => {
            L::gather(unrolled!(lane in 0 1 2 3 4 5 6 7 => &from[lane][n]))
        });
        Self {
            x: Element::from_limbs(unrolled!(n in 0 1 2 3 4 => limbs[n][0])),
            y: Element::from_limbs(unrolled!(n in 0 1 2 3 4 => limbs[n][1])),
            z: Element::from_limbs(unrolled!(n in 0 1 2 3 4 => limbs[n][2])),
            t: Element::from_limbs(unrolled!(n in 0 1 2 3 4 => limbs[n][3])),
        }
    }

    /// Writes each lane to its place in `memory`. The places must differ.
    #[inline(always)]
    pub fn store(self, memory: &mut [Stored], places: [usize; LANES]) {
        let (x, y, z) = (self.x.limbs(), self.y.limbs(), self.z.limbs());
        let t = self.t.limbs();
        unrolled!(n in 0 1 2 3 4 => {
            let rows = L::to_rows([x[n], y[n], z[n], t[n]]);
            unrolled!(lane in 0 1 2 3 4 5 6 7 => memory[places[lane]].0[n] = rows[lane]);
        });
    }

    /// Adds the point in that `lane` of `affine` to every lane, but subtracts it in those of `negative`.
    /// Negating a point swaps its sum and difference. It also negates C, which swaps F and G.
    #[inline(always)]
    pub fn plus_affine(self, affine: &Addend<L>, lane: usize, negative: Mask) -> Self {
        let c = self.t.times(affine.product.broadcast(lane));
        let d = self.z.twice();
        let (f, g) = swap_where(negative, d.minus(c), d.plus(c));

        let (sum, difference) = (&affine.sum, &affine.difference);
        let (sum, difference) =
            swap_where(negative, sum.broadcast(lane), difference.broadcast(lane));
        let a = self.y.minus(self.x).times(difference);
        let b = self.y.plus(self.x).times(sum);
        Self::complete(b.minus(a), f, g, b.plus(a))
    }

    /// Adds `self` to each of `others`.
    pub fn add_to(&self, others: &mut [&mut Self]) {
        L::enable(
            #[inline(always)]
            || {
                let (sum, difference) = (self.y.plus(self.x), self.y.minus(self.x));
                let product = self.t.times(two_d()).carried();
                let two_z = self.z.twice().carried();
                for other in others {
                    let a = other.y.minus(other.x).times(difference);
                    let b = other.y.plus(other.x).times(sum);
                    let (c, d) = (other.t.times(product), other.z.carried().times(two_z));
                    **other = Self::complete(b.minus(a), d.minus(c), d.plus(c), b.plus(a));
                }
            },
        )
    }

    /// `self` times `2^count`.
    pub fn doubled(self, count: u32) -> Self {
        L::enable(
            #[inline(always)]
            || {
                let mut point = self;
                for left in (0..count).rev() {
                    let Self { x, y, z, .. } = point;
                    let (a, b) = (x.carried().squared(), y.carried().squared());
                    let c = z.carried().squared().twice();
                    let (g, h) = (a.minus(b), a.plus(b));
                    let (e, f) = (h.minus(x.plus(y).squared()), c.plus(g));
                    (point.x, point.y, point.z) = (e.times(f), g.times(h), f.times(g));
                    // A doubling does not read T.
                    if left == 0 {
                        point.t = e.times(h).carried();
                    }
                }
                point
            },
        )
    }

    /// Z is never zero. That is checked so that memory which a fault has zeroed does not pass.
    #[inline(always)]
    pub fn is_identity(self) -> Mask {
        self.x.carried().is_zero() & self.y.minus(self.z).is_zero() & !self.z.carried().is_zero()
    }

    #[inline(always)]
    fn complete(e: Tight<L>, f: Tight<L>, g: Tight<L>, h: Tight<L>) -> Self {
        Self {
            t: e.times(h).carried(),
            x: e.times(f),
            y: g.times(h),
            z: f.times(g),
        }
    }
}

#[inline(always)]
fn swap_where<L: Lanes>(mask: Mask, a: Tight<L>, b: Tight<L>) -> (Tight<L>, Tight<L>) {
    (a.or_where(mask, b), b.or_where(mask, a))
}
