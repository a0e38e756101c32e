//! The few instructions that all the arithmetic is written in.
//!
//! Processors' are in `avx512.rs` and `avx2.rs`. The tests run the same arithmetic on another kind, which follows the range of every
//! word, and so shows that no input can overflow one.

/// Bit `n` stands for lane `n`.
pub type Mask = u8;

/// How many lanes there are.
pub const LANES: usize = 8;

/// Eight 64-bit words. No result may wrap.
pub trait Lanes: Copy {
    /// Runs `work` as a function of its own, in which these instructions can be inlined.
    fn enable<R>(work: impl FnOnce() -> R) -> R;

    /// Runs `work`, which multiplies two elements. Where that takes many instructions, all callers share one copy of them.
    #[inline(always)]
    fn multiply<R>(work: impl FnOnce() -> R) -> R {
        work()
    }

    fn splat(word: u64) -> Self;
    fn from_words(words: [u64; LANES]) -> Self;
    fn to_words(self) -> [u64; LANES];
    /// Word `i` of vector `j` becomes word `j` of vector `i`.
    fn transpose(vectors: &[Self; LANES]) -> [Self; LANES];
    /// Lane `n` gets the word of lane `n ^ apart`.
    fn swap_lanes(self, apart: u64) -> Self;
    /// A hint that it will soon be read.
    fn prefetch(&self);

    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn times_19(self) -> Self;
    /// The low 51 bits, and the rest.
    fn split(self) -> (Self, Self);
    /// Adds the low half of `a * b`, which is at most 2^52. Both must be below 2^52.
    fn add_low(self, a: Self, b: Self) -> Self;
    /// Adds the high half of `a * b`. That times 2^52, plus the low half, is the product.
    fn add_high(self, a: Self, b: Self) -> Self;
    /// Adds `a * b`. Both must be below 2^26.
    #[inline(always)]
    fn add_product(self, a: Self, b: Self) -> Self {
        self.add_low(a, b)
    }

    /// The lanes in which any of `bits` is set.
    fn has_any(self, bits: u64) -> Mask;
    /// `self`, but `other` in the lanes of `mask`.
    fn or_where(self, mask: Mask, other: Self) -> Self;
    /// The same, in place.
    fn set_where(&mut self, mask: Mask, other: Self);

    /// States that every lane is below `2^bits`, and that nothing more may be assumed of it.
    #[inline(always)]
    fn bounded(self, _bits: u32) -> Self {
        self
    }
}

/// `[f(0), f(1), ...]`, written out. A closure would be compiled without the processor's features.
macro_rules! unrolled {
    ($index:ident in $($at:literal)* => $each:expr) => {
        [$({ let $index: usize = $at; $each }),*]
    };
}
pub(crate) use unrolled;
