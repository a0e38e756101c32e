//! Integers modulo p = 2^255 - 19, eight at a time, in five limbs of radix 2^51.
//!
//! A value's type says how many bits its limbs may have, and the compiler checks that each operation is given no more than it
//! can take. That each then keeps within its own type, and never wraps, is checked by `tests::ranges`. No operation branches
//! on a value, so that check holds for every input.

use crate::lanes::{LANES, Lanes, Mask, unrolled};

/// Eight elements, whose limbs are below `2^BITS`.
#[derive(Clone, Copy)]
pub struct Element<L, const BITS: u32>([L; 5]);

/// What the multiplier can take.
pub type Tight<L> = Element<L, 52>;
/// A product that has not been carried. It can still be added and subtracted.
pub type Loose<L> = Element<L, 61>;

const LIMB: u64 = (1 << 51) - 1;
const P: [u64; 5] = [LIMB - 18, LIMB, LIMB, LIMB, LIMB];

macro_rules! limbs {
    ($n:ident => $each:expr) => { unrolled!($n in 0 1 2 3 4 => $each) };
}

impl<L: Lanes, const BITS: u32> Element<L, BITS> {
    /// The caller answers for the bound.
    #[inline(always)]
    pub fn from_limbs(limbs: [L; 5]) -> Self {
        Self(limbs!(n => limbs[n].bounded(BITS)))
    }

    #[inline(always)]
    pub fn limbs(self) -> [L; 5] {
        self.0
    }

    #[inline(always)]
    pub fn constant(limbs: [u64; 5]) -> Self {
        Self::from_limbs(limbs!(n => L::splat(limbs[n])))
    }

    #[inline(always)]
    pub fn zero() -> Self {
        Self::constant([0; 5])
    }

    #[inline(always)]
    pub fn one() -> Self {
        Self::constant([1, 0, 0, 0, 0])
    }

    /// Lane `n` gets the element of lane `n ^ apart`.
    #[inline(always)]
    pub fn swap_lanes(self, apart: u64) -> Self {
        Self::from_limbs(limbs!(n => self.0[n].swap_lanes(apart)))
    }

    /// Takes `other` in the lanes of `mask`.
    #[inline(always)]
    pub fn set_where(&mut self, mask: Mask, other: Self) {
        limbs!(n => self.0[n].set_where(mask, other.0[n]));
    }

    /// `self`, but `other` in the lanes of `mask`.
    #[inline(always)]
    pub fn or_where(self, mask: Mask, other: Self) -> Self {
        Self::from_limbs(limbs!(n => self.0[n].or_where(mask, other.0[n])))
    }

    #[inline(always)]
    pub fn carried(self) -> Tight<L> {
        carry(self.0)
    }

    #[inline(always)]
    pub fn plus<const OTHER: u32>(self, other: Element<L, OTHER>) -> Tight<L> {
        const { assert!(BITS <= 63 && OTHER <= 63) };
        carry(limbs!(n => self.0[n].add(other.0[n])))
    }

    /// Adds 2^11 p first, each of whose limbs is greater than any of `other`'s.
    #[inline(always)]
    pub fn minus<const OTHER: u32>(self, other: Element<L, OTHER>) -> Tight<L> {
        const { assert!(BITS <= 63 && OTHER <= 61) };
        carry(limbs!(n => self.0[n].add(L::splat(P[n] << 11)).sub(other.0[n])))
    }

    #[inline(always)]
    pub fn twice(self) -> Element<L, 62> {
        const { assert!(BITS <= 61) };
        Element::from_limbs(limbs!(n => self.0[n].add(self.0[n])))
    }
}

impl<L: Lanes> Tight<L> {
    /// The low 255 bits of each encoding, which may be p or more.
    #[inline(always)]
    pub fn from_bytes(encodings: &[[u8; 32]; LANES]) -> Self {
        let mut limbs = [[0; LANES]; 5];
        for (lane, bytes) in encodings.iter().enumerate() {
            for (n, limb) in limbs.iter_mut().enumerate() {
                let start = (51 * n / 8).min(24);
                let word = u64::from_le_bytes(*bytes[start..].first_chunk().expect("8 are left"));
                limb[lane] = (word >> (51 * n - 8 * start)) & LIMB;
            }
        }
        Self::from_limbs(limbs!(n => L::from_words(limbs[n])))
    }

    /// The multiplier splits a product at bit 52, so a high half counts twice in the next limb.
    #[inline(always)]
    pub fn times(self, other: Self) -> Loose<L> {
        let (a, b) = (&self.0, &other.0);
        L::multiply(
            #[inline(always)]
            || {
                let mut sums = [L::splat(0); 10];
                limbs!(i => limbs!(j => sums[i + j + 1] = sums[i + j + 1].add_high(a[i], b[j])));
                double(&mut sums);
                limbs!(i => limbs!(j => sums[i + j] = sums[i + j].add_low(a[i], b[j])));
                fold(sums)
            },
        )
    }

    /// As [`Self::times`], but each product of two different limbs is made once, and doubled.
    #[inline(always)]
    pub fn squared(self) -> Loose<L> {
        let a = &self.0;
        L::multiply(
            #[inline(always)]
            || {
                let mut sums = [L::splat(0); 10];
                limbs!(i => limbs!(j => if i < j {
                    sums[i + j + 1] = sums[i + j + 1].add_high(a[i], a[j]);
                }));
                double(&mut sums);
                limbs!(i => limbs!(j => if i < j {
                    sums[i + j] = sums[i + j].add_low(a[i], a[j]);
                }));
                limbs!(i => sums[2 * i + 1] = sums[2 * i + 1].add_high(a[i], a[i]));
                double(&mut sums);
                limbs!(i => sums[2 * i] = sums[2 * i].add_low(a[i], a[i]));
                fold(sums)
            },
        )
    }

    #[inline(always)]
    pub fn negated(self) -> Self {
        Self::zero().minus(self)
    }

    #[inline(always)]
    pub fn is_zero(self) -> Mask {
        let [a, b, c, d, e] = self.least();
        !a.add(b).add(c).add(d).add(e).has_any(u64::MAX)
    }

    #[inline(always)]
    pub fn is_odd(self) -> Mask {
        self.least()[0].has_any(1)
    }

    /// The limbs of the one value below p.
    #[inline(always)]
    pub fn least(self) -> [L; 5] {
        // Carried, it is below 2p. So it needs p taken off just if adding 19 reaches bit 255.
        let mut limbs = self.carried().0;
        let mut over = L::splat(19);
        limbs!(n => over = limbs[n].add(over).split().1);
        let mut carry = over.times_19();
        for limb in &mut limbs {
            (*limb, carry) = limb.add(carry).split();
        }
        limbs
    }
}

#[inline(always)]
fn double<L: Lanes>(sums: &mut [L; 10]) {
    unrolled!(n in 1 2 3 4 5 6 7 8 9 => sums[n] = sums[n].add(sums[n]));
}

/// 2^255 is 19.
#[inline(always)]
fn fold<L: Lanes>(sums: [L; 10]) -> Loose<L> {
    Element::from_limbs(limbs!(n => sums[n].add(sums[n + 5].times_19())))
}

/// Moves each limb's excess to the next, all at once.
#[inline(always)]
fn carry<L: Lanes>(limbs: [L; 5]) -> Tight<L> {
    let parts = limbs!(n => limbs[n].split());
    Element::from_limbs(limbs!(n => match n.checked_sub(1) {
        Some(below) => parts[n].0.add(parts[below].1),
        None => parts[0].0.add_product(parts[4].1, L::splat(19)),
    }))
}
