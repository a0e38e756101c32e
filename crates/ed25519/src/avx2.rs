//! [`Lanes`] on a processor with AVX2 and FMA, in two vectors of four. Its multiplier is the one for floating point.
//!
//! Every block here is sound for two reasons.
//! - The instructions exist. [`Pair`] is private, and is used only by the methods of [`Fma`]. Only [`Fma::detect`] makes one.
//! - Its one pointer comes from a reference, and each `transmute` is between plain integers of one size.
#![expect(unsafe_code)]

use crate::{
    Check, Claim, Kernel,
    batch::{self, Scratch},
    lanes::{LANES, Lanes, Mask, unrolled},
    tables::{self, Tables},
    windows::Layout,
};
use rand::CryptoRng;
use std::{arch::x86_64::*, cell::RefCell, mem::transmute};

/// Proof that this processor has the instructions.
#[derive(Debug)]
pub struct Fma(());

impl Fma {
    pub fn detect() -> Option<Kernel> {
        let has_all = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("fma")
            && is_x86_feature_detected!("bmi2");
        has_all.then_some(Kernel(&Self(())))
    }
}

impl Check for Fma {
    /// Its doublings take as long as the library does for ten signatures.
    fn fewest(&self) -> usize {
        12
    }

    fn check(
        &self,
        claims: &[Claim<'_>],
        layout: Option<Layout>,
        random: &mut dyn CryptoRng,
    ) -> bool {
        thread_local!(static SCRATCH: RefCell<Scratch<Pair>> = RefCell::default());
        SCRATCH.with_borrow_mut(|scratch| batch::holds(scratch, claims, layout, random))
    }

    fn check_by_tables(&self, claims: &[Claim<'_>], tables: &Tables) -> bool {
        tables::holds::<Pair>(tables, claims)
    }

    #[cfg(test)]
    fn check_field(&self) {
        crate::tests::field::check::<Pair>();
    }
}

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Pair([__m256i; 2]);

macro_rules! pair {
    ($n:ident => $each:expr) => { Pair(unrolled!($n in 0 1 => unsafe { $each })) };
}

#[inline(never)]
#[target_feature(enable = "avx2,fma,bmi2")]
fn with_features<R>(work: impl FnOnce() -> R) -> R {
    // This aligns the stack. Otherwise each register that is spilt may straddle two cache lines.
    std::hint::black_box(&mut Pair::splat(0));
    work()
}

const TWO_52: f64 = (1_u64 << 52) as f64;
const TWO_104: f64 = TWO_52 * TWO_52;

/// The low and the high half of `a * b`, for factors below 2^52.
///
/// From 2^52 to 2^53 a float counts in ones, and from 2^104 on in 2^52s. In both ranges its bits count along with it. So adding
/// 2^104 - 2^51 to the product rounds it down to its high half. An exact multiple of 2^52 may round to one less, and its low half is
/// then 2^52. A product below 2^51 falls short of the range, and is raised to it. Every other step is exact.
#[inline(always)]
fn product(a: __m256i, b: __m256i) -> [__m256i; 2] {
    unsafe {
        let [two_52, two_104] = [_mm256_set1_pd(TWO_52), _mm256_set1_pd(TWO_104)];
        let a = _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(a), two_52), two_52);
        let b = _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(b), two_52), two_52);
        let high = _mm256_fmadd_pd(a, b, _mm256_set1_pd(TWO_104 - TWO_52 / 2.0));
        let high = _mm256_max_pd(high, two_104);
        let low = _mm256_fmadd_pd(a, b, _mm256_sub_pd(_mm256_set1_pd(TWO_104 + TWO_52), high));
        [
            _mm256_sub_epi64(_mm256_castpd_si256(low), _mm256_castpd_si256(two_52)),
            _mm256_sub_epi64(_mm256_castpd_si256(high), _mm256_castpd_si256(two_104)),
        ]
    }
}

impl Lanes for Pair {
    #[inline(always)]
    fn enable<R>(work: impl FnOnce() -> R) -> R {
        unsafe { with_features(work) }
    }

    #[inline(always)]
    fn multiply<R>(work: impl FnOnce() -> R) -> R {
        Self::enable(work)
    }

    #[inline(always)]
    fn splat(word: u64) -> Self {
        Self::from_words([word; LANES])
    }

    #[inline(always)]
    fn from_words(words: [u64; LANES]) -> Self {
        Self(unsafe { transmute::<[u64; LANES], [__m256i; 2]>(words) })
    }

    #[inline(always)]
    fn to_words(self) -> [u64; LANES] {
        unsafe { transmute::<[__m256i; 2], [u64; LANES]>(self.0) }
    }

    #[inline(always)]
    fn transpose(vectors: &[Self; LANES]) -> [Self; LANES] {
        unrolled!(i in 0 1 2 3 4 5 6 7 => pair!(half => {
            let [a, b, c, d] = unrolled!(j in 0 1 2 3 => vectors[4 * half + j].0[i / 4]);
            let (first, second) = match i % 2 {
                0 => (_mm256_unpacklo_epi64(a, b), _mm256_unpacklo_epi64(c, d)),
                _ => (_mm256_unpackhi_epi64(a, b), _mm256_unpackhi_epi64(c, d)),
            };
            match i % 4 / 2 {
                0 => _mm256_permute2x128_si256::<0x20>(first, second),
                _ => _mm256_permute2x128_si256::<0x31>(first, second),
            }
        }))
    }

    #[inline(always)]
    fn swap_lanes(self, apart: u64) -> Self {
        let words = self.to_words();
        Self::from_words(unrolled!(n in 0 1 2 3 4 5 6 7 => words[n ^ apart as usize]))
    }

    #[inline(always)]
    fn prefetch(&self) {
        unsafe { _mm_prefetch::<_MM_HINT_T0>((&raw const self.0).cast()) }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        pair!(n => _mm256_add_epi64(self.0[n], other.0[n]))
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        pair!(n => _mm256_sub_epi64(self.0[n], other.0[n]))
    }

    #[inline(always)]
    fn times_19(self) -> Self {
        let times_16 = pair!(n => _mm256_slli_epi64::<4>(self.0[n]));
        times_16.add(self.add(self).add(self))
    }

    #[inline(always)]
    fn split(self) -> (Self, Self) {
        let low = pair!(n => _mm256_and_si256(self.0[n], _mm256_set1_epi64x((1 << 51) - 1)));
        (low, pair!(n => _mm256_srli_epi64::<51>(self.0[n])))
    }

    #[inline(always)]
    fn add_low(self, a: Self, b: Self) -> Self {
        self.add(Self(unrolled!(n in 0 1 => product(a.0[n], b.0[n])[0])))
    }

    #[inline(always)]
    fn add_high(self, a: Self, b: Self) -> Self {
        self.add(Self(unrolled!(n in 0 1 => product(a.0[n], b.0[n])[1])))
    }

    #[inline(always)]
    fn add_product(self, a: Self, b: Self) -> Self {
        self.add(pair!(n => _mm256_mul_epu32(a.0[n], b.0[n])))
    }

    #[inline(always)]
    fn has_any(self, bits: u64) -> Mask {
        let (words, mut mask) = (self.to_words(), 0);
        unrolled!(n in 0 1 2 3 4 5 6 7 => mask |= Mask::from(words[n] & bits != 0) << n);
        mask
    }

    #[inline(always)]
    fn or_where(self, mask: Mask, other: Self) -> Self {
        // Each lane's bit of the mask becomes its sign.
        let (mask, shifts) = (
            Self::splat(mask.into()),
            Self::from_words([63, 62, 61, 60, 59, 58, 57, 56]),
        );
        pair!(n => _mm256_castpd_si256(_mm256_blendv_pd(
            _mm256_castsi256_pd(self.0[n]),
            _mm256_castsi256_pd(other.0[n]),
            _mm256_castsi256_pd(_mm256_sllv_epi64(mask.0[n], shifts.0[n])),
        )))
    }

    #[inline(always)]
    fn set_where(&mut self, mask: Mask, other: Self) {
        *self = self.or_where(mask, other);
    }
}
