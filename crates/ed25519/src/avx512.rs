//! [`Lanes`] on a processor with AVX-512 IFMA. This file has all of the crate's `unsafe`.
//!
//! Every block here is sound for two reasons.
//! - The instructions exist. [`Zmm`] is private, and is used only by [`Ifma::holds`]. Only [`Ifma::detect`] makes an [`Ifma`].
//! - No pointer is read or written. Words move by `transmute`, between plain integers and vectors of one size.
#![expect(unsafe_code)]

use crate::{
    Claim,
    batch::{self, Scratch},
    lanes::{LANES, Lanes, Mask, unrolled},
    windows::Layout,
};
use rand::CryptoRng;
use std::{arch::x86_64::*, cell::RefCell, mem::transmute};

/// Proof that this processor has the instructions.
#[derive(Clone, Copy, Debug)]
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        let has_all = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512ifma")
            && is_x86_feature_detected!("bmi2");
        has_all.then_some(Self(()))
    }

    pub fn holds(
        self,
        claims: &[Claim<'_>],
        layout: Option<Layout>,
        random: &mut dyn CryptoRng,
    ) -> bool {
        thread_local!(static SCRATCH: RefCell<Scratch<Zmm>> = RefCell::default());
        SCRATCH.with_borrow_mut(|scratch| batch::holds(scratch, claims, layout, random))
    }
}

#[derive(Clone, Copy)]
struct Zmm(__m512i);

#[inline(never)]
#[target_feature(enable = "avx512f,avx512dq,avx512vl,avx512ifma,bmi2")]
fn with_features<R>(work: impl FnOnce() -> R) -> R {
    // This aligns the stack. Otherwise each register that is spilt may straddle two cache lines.
    std::hint::black_box(&mut Zmm::splat(0));
    work()
}

/// Transposes the 4 × 4 words in each half of `rows`.
#[inline(always)]
fn transpose([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    unsafe {
        let first = _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13);
        let second = _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15);
        let even = (_mm512_unpacklo_epi64(a, b), _mm512_unpacklo_epi64(c, d));
        let odd = (_mm512_unpackhi_epi64(a, b), _mm512_unpackhi_epi64(c, d));
        [
            _mm512_permutex2var_epi64(even.0, first, even.1),
            _mm512_permutex2var_epi64(odd.0, first, odd.1),
            _mm512_permutex2var_epi64(even.0, second, even.1),
            _mm512_permutex2var_epi64(odd.0, second, odd.1),
        ]
    }
}

impl Lanes for Zmm {
    #[inline(always)]
    fn enable<R>(work: impl FnOnce() -> R) -> R {
        unsafe { with_features(work) }
    }

    #[inline(always)]
    fn splat(word: u64) -> Self {
        Self(unsafe { _mm512_set1_epi64(word as i64) })
    }

    #[inline(always)]
    fn from_words(words: [u64; LANES]) -> Self {
        Self(unsafe { transmute::<[u64; LANES], __m512i>(words) })
    }

    #[inline(always)]
    fn broadcast(&self, lane: usize) -> Self {
        Self::splat(unsafe { transmute::<&__m512i, &[u64; LANES]>(&self.0) }[lane])
    }

    #[inline(always)]
    fn gather(rows: [&[u64; 4]; LANES]) -> [Self; 4] {
        let pairs = unrolled!(n in 0 1 2 3 => unsafe {
            let low = transmute::<[u64; 4], __m256i>(*rows[n]);
            let high = transmute::<[u64; 4], __m256i>(*rows[n + 4]);
            _mm512_inserti64x4::<1>(_mm512_castsi256_si512(low), high)
        });
        let columns = transpose(pairs);
        unrolled!(n in 0 1 2 3 => Self(columns[n]))
    }

    #[inline(always)]
    fn to_rows(columns: [Self; 4]) -> [[u64; 4]; LANES] {
        let pairs = transpose(unrolled!(n in 0 1 2 3 => columns[n].0));
        unrolled!(n in 0 1 2 3 4 5 6 7 => unsafe {
            transmute::<__m256i, [u64; 4]>(match n {
                ..4 => _mm512_castsi512_si256(pairs[n % 4]),
                _ => _mm512_extracti64x4_epi64::<1>(pairs[n % 4]),
            })
        })
    }

    #[inline(always)]
    fn prefetch(row: &[u64; 4]) {
        unsafe { _mm_prefetch::<_MM_HINT_T0>(row.as_ptr().cast()) }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(unsafe { _mm512_add_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(unsafe { _mm512_sub_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn times_19(self) -> Self {
        Self(unsafe { _mm512_mullo_epi64(self.0, Self::splat(19).0) })
    }

    #[inline(always)]
    fn split(self) -> (Self, Self) {
        let low = unsafe { _mm512_and_si512(self.0, Self::splat((1 << 51) - 1).0) };
        (Self(low), Self(unsafe { _mm512_srli_epi64::<51>(self.0) }))
    }

    #[inline(always)]
    fn add_low(self, a: Self, b: Self) -> Self {
        Self(unsafe { _mm512_madd52lo_epu64(self.0, a.0, b.0) })
    }

    #[inline(always)]
    fn add_high(self, a: Self, b: Self) -> Self {
        Self(unsafe { _mm512_madd52hi_epu64(self.0, a.0, b.0) })
    }

    #[inline(always)]
    fn has_any(self, bits: u64) -> Mask {
        unsafe { _mm512_test_epi64_mask(self.0, Self::splat(bits).0) }
    }

    #[inline(always)]
    fn or_where(self, mask: Mask, other: Self) -> Self {
        Self(unsafe { _mm512_mask_blend_epi64(mask, self.0, other.0) })
    }
}
