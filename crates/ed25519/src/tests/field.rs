//! The field's values, against a library's integers, on limbs at the edges of their types.

use crate::{
    field::{Element, Loose, Tight},
    lanes::{LANES, Lanes},
};
use crypto_bigint::{U256, const_monty_params, modular::ConstMontyForm};
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng};
use std::array::from_fn;

const_monty_params!(
    Prime,
    U256,
    "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"
);
type Residue = ConstMontyForm<Prime, { U256::LIMBS }>;

const LIMB: u64 = (1 << 51) - 1;

fn value(limbs: [u64; 5]) -> Residue {
    let [radix, zero] = [LIMB + 1, 0].map(|it| Residue::new(&U256::from_u64(it)));
    let add = |sum, &limb| sum * radix + Residue::new(&U256::from_u64(limb));
    limbs.iter().rev().fold(zero, add)
}

/// Often a multiple of p, or near one.
fn awkward(bits: u32, random: &mut StdRng) -> [u64; 5] {
    let most = (1 << bits) - 1;
    if random.random_ratio(1, 3) {
        let times = [0, 1, 2, 1 << (bits - 51)][random.random_range(0..4)];
        let mut limbs = [LIMB - 18, LIMB, LIMB, LIMB, LIMB].map(|limb| limb * times);
        limbs[0] = (limbs[0].saturating_add_signed(random.random_range(-2..=20))).min(most);
        return limbs;
    }
    from_fn(|_| {
        let any = random.random_range(0..=most);
        [0, 1, LIMB, LIMB + 1, most, most, any, any][random.random_range(0..8)]
    })
}

fn draw<L: Lanes, const BITS: u32>(random: &mut StdRng) -> (Element<L, BITS>, [Residue; LANES]) {
    let lanes: [_; LANES] = from_fn(|_| awkward(BITS, random));
    let limbs = from_fn(|n| L::from_words(lanes.map(|limbs| limbs[n])));
    (Element::from_limbs(limbs), lanes.map(value))
}

fn assert_is<L: Lanes>(element: Tight<L>, expected: impl Fn(usize) -> Residue) {
    let limbs = element.least();
    let bits: [_; 255] = from_fn(|bit| limbs[bit / 51].has_any(1 << (bit % 51)));
    let (zero, odd) = (element.is_zero(), element.is_odd());
    for lane in 0..LANES {
        let expected = expected(lane).retrieve();
        let has = |mask: u8| mask >> lane & 1 == 1;
        assert!((0..255).all(|bit| has(bits[bit]) == expected.bit_vartime(bit as u32)));
        assert_eq!(has(zero), expected == U256::ZERO);
        assert_eq!(has(odd), expected.bit_vartime(0));
    }
}

pub fn check<L: Lanes>() {
    let random = &mut StdRng::seed_from_u64(0);
    for _ in 0..1000 {
        let ((a, x), (b, y)): ((Tight<L>, _), _) = (draw(random), draw(random));
        assert_is(a, |n| x[n]);
        assert_is(a.negated(), |n| -x[n]);
        assert_is(a.times(b).carried(), |n| x[n] * y[n]);
        assert_is(a.squared().carried(), |n| x[n] * x[n]);

        let ((a, x), (b, y)): ((Loose<L>, _), (Loose<L>, _)) = (draw(random), draw(random));
        assert_is(a.carried(), |n| x[n]);
        assert_is(a.minus(b), |n| x[n] - y[n]);
        assert_is(a.twice().plus(b), |n| x[n] + x[n] + y[n]);
        assert_is(a.twice().minus(b), |n| x[n] + x[n] - y[n]);
    }
}
