//! [`Lanes`] on a processor with AVX-512 IFMA.
//!
//! Every block here is sound for two reasons.
//! - The instructions exist. [`Zmm`] is private, and is used only by the methods of [`Ifma`]. Only [`Ifma::detect`] makes one.
//! - Its two pointers come from references to whole vectors, and each `transmute` is between plain integers of one size.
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
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Kernel> {
        let has_all = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512ifma")
            && is_x86_feature_detected!("bmi2");
        has_all.then_some(Kernel(&Self(())))
    }
}

impl Check for Ifma {
    fn check(
        &self,
        claims: &[Claim<'_>],
        layout: Option<Layout>,
        random: &mut dyn CryptoRng,
    ) -> bool {
        thread_local!(static SCRATCH: RefCell<Scratch<Zmm>> = RefCell::default());
        SCRATCH.with_borrow_mut(|scratch| batch::holds(scratch, claims, layout, random))
    }

    fn check_by_tables(&self, claims: &[Claim<'_>], tables: &Tables) -> bool {
        tables::holds::<Zmm>(tables, claims)
    }

    #[cfg(test)]
    fn check_field(&self) {
        crate::tests::field::check::<Zmm>();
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
    fn to_words(self) -> [u64; LANES] {
        unsafe { transmute::<__m512i, [u64; LANES]>(self.0) }
    }

    #[inline(always)]
    fn transpose(vectors: &[Self; LANES]) -> [Self; LANES] {
        // Each round takes the even parts of each pair of vectors, and then the odd ones.
        macro_rules! round {
            ($from:expr, $even:expr, $odd:expr) => {
                unrolled!(n in 0 1 2 3 4 5 6 7 => {
                    let (a, b) = ($from[2 * (n % 4)].0, $from[2 * (n % 4) + 1].0);
                    Self(unsafe { if n < 4 { $even(a, b) } else { $odd(a, b) } })
                })
            };
        }
        let v = round!(vectors, _mm512_unpacklo_epi64, _mm512_unpackhi_epi64);
        let v = round!(
            v,
            _mm512_shuffle_i64x2::<0x88>,
            _mm512_shuffle_i64x2::<0xdd>
        );
        round!(
            v,
            _mm512_shuffle_i64x2::<0x88>,
            _mm512_shuffle_i64x2::<0xdd>
        )
    }

    #[inline(always)]
    fn swap_lanes(self, apart: u64) -> Self {
        let from = Self::from_words(unrolled!(n in 0 1 2 3 4 5 6 7 => n as u64 ^ apart));
        Self(unsafe { _mm512_permutexvar_epi64(from.0, self.0) })
    }

    #[inline(always)]
    fn prefetch(&self) {
        unsafe { _mm_prefetch::<_MM_HINT_T0>((&raw const self.0).cast()) }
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

    #[inline(always)]
    fn set_where(&mut self, mask: Mask, other: Self) {
        unsafe { _mm512_mask_store_epi64((&raw mut self.0).cast(), mask, other.0) }
    }
}
