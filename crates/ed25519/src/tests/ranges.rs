//! Lanes in plain integers, which also follow the least and the most that each could hold, whatever the input.
//!
//! An [`Element`](crate::field::Element) forgets all about its limbs but what its type says. So one run of an operation on these
//! lanes shows, for all inputs of its types, that no word wraps, that the multiplier is given no more than 52 bits, and that the result
//! is within its own type.

use crate::lanes::{LANES, Lanes, Mask};
use std::array::from_fn;

#[derive(Clone, Copy)]
pub struct Ranged {
    words: [u64; LANES],
    least: u64,
    most: u64,
}

const LOW_51: u64 = (1 << 51) - 1;
const LOW_52: u64 = (1 << 52) - 1;

impl Ranged {
    /// Panics if the range does not fit in a word.
    fn new(least: i128, most: i128, word: impl Fn(usize) -> u64) -> Self {
        let least = u64::try_from(least).expect("a word could go below zero");
        let most = u64::try_from(most).expect("a word could overflow");
        let words = from_fn(word);
        assert!(words.iter().all(|word| (least..=most).contains(word)));
        Self { words, least, most }
    }

    fn range(self) -> (i128, i128) {
        (self.least.into(), self.most.into())
    }

    /// Words that each come from one of `sources`.
    fn among(sources: &[Self], word: impl Fn(usize) -> u64) -> Self {
        let least = sources.iter().map(|it| it.least).min().unwrap();
        let most = sources.iter().map(|it| it.most).max().unwrap();
        Self::new(least.into(), most.into(), word)
    }

    /// The most that the product could be, and what it is in each lane.
    fn product(self, other: Self) -> (i128, [u128; LANES]) {
        assert!(
            self.most.max(other.most) <= LOW_52,
            "a factor could lose bits"
        );
        let product = |lane: usize| u128::from(self.words[lane]) * u128::from(other.words[lane]);
        (self.range().1 * other.range().1, from_fn(product))
    }
}

impl Lanes for Ranged {
    #[inline(never)]
    fn enable<R>(work: impl FnOnce() -> R) -> R {
        work()
    }

    #[inline(never)]
    fn splat(word: u64) -> Self {
        Self::new(word.into(), word.into(), |_| word)
    }

    /// Such words are data, so only `bounded` can say more of them.
    #[inline(never)]
    fn from_words(words: [u64; LANES]) -> Self {
        Self::new(0, words.into_iter().max().unwrap().into(), |lane| {
            words[lane]
        })
    }

    fn to_words(self) -> [u64; LANES] {
        self.words
    }

    #[inline(never)]
    fn transpose(vectors: &[Self; LANES]) -> [Self; LANES] {
        from_fn(|i| Self::among(vectors, |j| vectors[j].words[i]))
    }

    #[inline(never)]
    fn swap_lanes(self, apart: u64) -> Self {
        Self::among(&[self], |lane| self.words[lane ^ apart as usize])
    }

    fn prefetch(&self) {}

    #[inline(never)]
    fn add(self, other: Self) -> Self {
        let (a, b) = (self.range(), other.range());
        Self::new(a.0 + b.0, a.1 + b.1, |n| self.words[n] + other.words[n])
    }

    #[inline(never)]
    fn sub(self, other: Self) -> Self {
        let (a, b) = (self.range(), other.range());
        Self::new(a.0 - b.1, a.1 - b.0, |n| self.words[n] - other.words[n])
    }

    #[inline(never)]
    fn times_19(self) -> Self {
        let (least, most) = self.range();
        Self::new(19 * least, 19 * most, |n| 19 * self.words[n])
    }

    #[inline(never)]
    fn split(self) -> (Self, Self) {
        let low = Self::new(0, LOW_51.into(), |n| self.words[n] & LOW_51);
        (
            low,
            Self::new(0, self.range().1 >> 51, |n| self.words[n] >> 51),
        )
    }

    #[inline(never)]
    fn add_low(self, a: Self, b: Self) -> Self {
        let (most, products) = a.product(b);
        let low = |n: usize| products[n] as u64 & LOW_52;
        self.add(Self::new(0, most.min(1 << 52), low))
    }

    #[inline(never)]
    fn add_high(self, a: Self, b: Self) -> Self {
        let (most, products) = a.product(b);
        self.add(Self::new(0, most >> 52, |n| (products[n] >> 52) as u64))
    }

    #[inline(never)]
    fn add_product(self, a: Self, b: Self) -> Self {
        assert!(a.most.max(b.most) >> 26 == 0, "a product could lose bits");
        self.add_low(a, b)
    }

    #[inline(never)]
    fn has_any(self, bits: u64) -> Mask {
        (0..LANES)
            .map(|n| Mask::from(self.words[n] & bits != 0) << n)
            .sum()
    }

    #[inline(never)]
    fn or_where(self, mask: Mask, other: Self) -> Self {
        let both = [self, other];
        Self::among(&both, |n| both[usize::from(mask >> n & 1)].words[n])
    }

    fn set_where(&mut self, mask: Mask, other: Self) {
        *self = self.or_where(mask, other);
    }

    #[inline(never)]
    fn bounded(self, bits: u32) -> Self {
        assert!(self.most >> bits == 0, "a limb could exceed its type");
        Self::new(0, (1 << bits) - 1, |n| self.words[n])
    }
}
