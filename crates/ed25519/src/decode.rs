//! From 32 bytes to a point, by the rules of ZIP-215: y may be p or more, and an x of zero may have either sign.
//!
//! x is a square root, which takes 254 squarings, each of which needs the last. So several vectors go through them side by side,
//! and the multiplier works on one while another carries.

use crate::{
    field::Tight,
    lanes::{LANES, Lanes, Mask, unrolled},
    point::{Affine, D},
};

/// How many vectors are decoded side by side, if there are enough.
pub const CHAINS: usize = 2;

type Chains<L, const N: usize> = [Tight<L>; N];

macro_rules! chains {
    ($n:ident => $each:expr) => {{
        const { assert!(N <= 2) };
        let mut all = [Tight::zero(); N];
        unrolled!($n in 0 1 => if $n < N { all[$n] = $each });
        all
    }};
}

/// A square root of -1.
const I: [u64; 5] = [
    1718705420411056,
    234908883556509,
    2233514472574048,
    2117202627021982,
    765476049583133,
];

/// Appends the points to `points`, and returns whether all are on the curve.
pub fn decode<L: Lanes, const N: usize>(
    encodings: &[[[u8; 32]; LANES]; N],
    points: &mut Vec<Affine<L>>,
) -> bool {
    L::enable(
        #[inline(always)]
        || {
            // x² = u / v, and v is never zero.
            let one = Tight::<L>::one();
            let y = chains!(n => Tight::from_bytes(&encodings[n]));
            let yy = chains!(n => y[n].squared().carried());
            let u = chains!(n => yy[n].minus(one));
            let v = chains!(n => yy[n].times(Tight::constant(D)).plus(one));

            // If u / v is a square, then u (uv)^((p - 5) / 8) is a root of it or of its negation.
            let root = step(&power(&step(&u, 0, &v)), 0, &u);
            let u_if_right = step(&root, 1, &v);

            let mut on_curve = Mask::MAX;
            for n in 0..N {
                let is_right = u_if_right[n].minus(u[n]).is_zero();
                on_curve &= is_right | u_if_right[n].plus(u[n]).is_zero();
                let x = root[n].or_where(!is_right, root[n].times(Tight::constant(I)).carried());
                let x = x.or_where(x.is_odd() ^ signs(&encodings[n]), x.negated());
                points.extend_from_slice(&Affine::of_lanes(x, y[n]));
            }
            on_curve == Mask::MAX
        },
    )
}

/// `z^(p - 2)`, which is `1 / z`.
pub fn inverses<L: Lanes, const N: usize>(z: &Chains<L, N>) -> Chains<L, N> {
    step(&power(z), 3, &step(z, 1, z))
}

fn signs(encodings: &[[u8; 32]; LANES]) -> Mask {
    (0..LANES).fold(0, |signs, lane| signs | (encodings[lane][31] >> 7) << lane)
}

/// `w^((p - 5) / 8)`, which is `w^(2^252 - 3)`. The exponent of `ones_n` is `n` ones in binary.
fn power<L: Lanes, const N: usize>(w: &Chains<L, N>) -> Chains<L, N> {
    let ones_2 = step(w, 1, w);
    let ones_4 = step(&ones_2, 2, &ones_2);
    let ones_5 = step(&ones_4, 1, w);
    let ones_10 = step(&ones_5, 5, &ones_5);
    let ones_20 = step(&ones_10, 10, &ones_10);
    let ones_25 = step(&ones_20, 5, &ones_5);
    let ones_50 = step(&ones_25, 25, &ones_25);
    let ones_100 = step(&ones_50, 50, &ones_50);
    let ones_200 = step(&ones_100, 100, &ones_100);
    let ones_250 = step(&ones_200, 50, &ones_50);
    step(&ones_250, 2, w)
}

/// `a^(2^squarings) * b`.
fn step<L: Lanes, const N: usize>(
    a: &Chains<L, N>,
    squarings: u32,
    b: &Chains<L, N>,
) -> Chains<L, N> {
    L::enable(
        #[inline(always)]
        || {
            let mut a = *a;
            for _ in 0..squarings {
                a = chains!(n => a[n].squared().carried());
            }
            chains!(n => a[n].times(b[n]).carried())
        },
    )
}
