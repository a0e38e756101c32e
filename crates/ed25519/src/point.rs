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

/// One point, as the limbs of y + x, y - x and 2dxy, in two cache lines.
#[derive(Clone, Copy)]
pub struct Affine<L>([L; 2]);

/// An [`Affine`], whatever kind of lanes made it.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Stored([[u64; LANES]; 2]);

impl Stored {
    pub const BLANK: Self = Self([[0; LANES]; 2]);
}

impl<L: Lanes> Affine<L> {
    #[inline(always)]
    pub fn store(self) -> Stored {
        Stored(unrolled!(n in 0 1 => self.0[n].to_words()))
    }

    #[inline(always)]
    pub fn load(stored: &Stored) -> Self {
        Self(unrolled!(n in 0 1 => L::from_words(stored.0[n])))
    }

    /// The point in each lane.
    #[inline(always)]
    pub fn of_lanes(x: Tight<L>, y: Tight<L>) -> [Self; LANES] {
        let [s0, s1, s2, s3, s4] = y.plus(x).limbs();
        let [d0, d1, d2, d3, d4] = y.minus(x).limbs();
        let [p0, p1, p2, p3, p4] = x.times(y).carried().times(two_d()).carried().limbs();
        let first = L::transpose(&[p0, p1, p2, p3, p4, s0, s1, s2]);
        let second = L::transpose(&[s3, s4, d0, d1, d2, d3, d4, L::splat(0)]);
        unrolled!(lane in 0 1 2 3 4 5 6 7 => Self([first[lane], second[lane]]))
    }

    /// y + x, y - x and 2dxy, with one of `points` in each lane.
    #[inline(always)]
    fn to_lanes(points: [&Self; LANES]) -> [Tight<L>; 3] {
        let first = unrolled!(lane in 0 1 2 3 4 5 6 7 => points[lane].0[0]);
        let second = unrolled!(lane in 0 1 2 3 4 5 6 7 => points[lane].0[1]);
        let [p0, p1, p2, p3, p4, s0, s1, s2] = L::transpose(&first);
        let [s3, s4, d0, d1, d2, d3, d4, _] = L::transpose(&second);
        [
            Tight::from_limbs([s0, s1, s2, s3, s4]),
            Tight::from_limbs([d0, d1, d2, d3, d4]),
            Tight::from_limbs([p0, p1, p2, p3, p4]),
        ]
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        self.0[0].prefetch();
        self.0[1].prefetch();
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

    #[inline(always)]
    pub fn z(self) -> Tight<L> {
        self.z.carried()
    }

    /// The point in each lane, given 1 / Z.
    #[inline(always)]
    pub fn to_affine(self, over_z: Tight<L>) -> [Affine<L>; LANES] {
        let (x, y) = (self.x.carried(), self.y.carried());
        Affine::of_lanes(x.times(over_z).carried(), y.times(over_z).carried())
    }

    /// Lane `n` gets the point of lane `n ^ apart`.
    #[inline(always)]
    pub fn swap_lanes(self, apart: u64) -> Self {
        Self {
            x: self.x.swap_lanes(apart),
            y: self.y.swap_lanes(apart),
            z: self.z.swap_lanes(apart),
            t: self.t.swap_lanes(apart),
        }
    }

    /// Takes `other` in the lanes of `mask`.
    #[inline(always)]
    pub fn set_where(&mut self, mask: Mask, other: &Self) {
        self.x.set_where(mask, other.x);
        self.y.set_where(mask, other.y);
        self.z.set_where(mask, other.z);
        self.t.set_where(mask, other.t);
    }

    /// Adds one of `points` to each lane, but subtracts it in those of `negative`.
    /// Negating a point swaps its sum and difference. It also negates C, which swaps F and G.
    #[inline(always)]
    pub fn plus_affine(self, points: [&Affine<L>; LANES], negative: Mask) -> Self {
        let (own_sum, own_difference) = (self.y.plus(self.x), self.y.minus(self.x));
        let [sum, difference, product] = Affine::to_lanes(points);
        let (c, d) = (self.t.times(product), self.z.twice());
        let (f, g) = swap_where(negative, d.minus(c), d.plus(c));
        let (sum, difference) = swap_where(negative, sum, difference);
        let (a, b) = (own_difference.times(difference), own_sum.times(sum));
        Self::complete(b.minus(a), f, g, b.plus(a))
    }

    pub fn add(&mut self, other: &Self) {
        L::enable(
            #[inline(always)]
            || {
                let c = self.t.times(other.t).carried().times(two_d());
                let d = self.z.carried().times(other.z.carried()).twice();
                let (f, g) = (d.minus(c), d.plus(c));
                let a = self.y.minus(self.x).times(other.y.minus(other.x));
                let b = self.y.plus(self.x).times(other.y.plus(other.x));
                *self = Self::complete(b.minus(a), f, g, b.plus(a));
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
