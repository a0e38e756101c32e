//! Checks Ed25519 signatures in batches, under the rules of ZIP-215, with AVX-512 IFMA or with AVX2. It sees only public data.
//!
//! A fault here would be common to every validator, so nothing uses the [`Kernel`] but through the functions here, which guard it.
//! `journal/decisions/own-verifier.md` and `what-a-signature-costs.md` have the measurements, and what else was tried.
//!
//! To review it, read downwards:
//!
//! | File | What it does | What checks it |
//! |---|---|---|
//! | `guard` | Tests the kernel at each start, and has a library confirm each refusal | Its tests, on faulty kernels |
//! | `batch`, `scalar` | The equation. Its hashes and scalars are libraries' | The fuzz target `signatures`, against two libraries |
//! | `tables` | A lone signature, by a key that signs often | The same |
//! | `sum`, `plan`, `windows` | A sum of multiples of points | The same, and `tests` |
//! | `decode`, `point` | The curve | The same |
//! | `field` | Integers modulo 2^255 - 19 | Types and `tests::ranges` for its bounds, and a library for its values |
//! | `lanes`, `avx512`, `avx2` | The instructions, and all the `unsafe` | `tests`, which also runs all the above without them |
#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod batch;
mod decode;
mod field;
mod guard;
mod lanes;
mod plan;
mod point;
mod scalar;
mod self_test;
mod sum;
mod tables;
#[cfg(test)]
mod tests;
mod windows;

use guard::Guard;
use rand::CryptoRng;
use std::sync::LazyLock;
pub use tables::Tables;
use windows::Layout;

/// The claim that `key` signed the length of `domain` as one byte, then `domain`, and then `message`.
#[derive(Clone, Copy, Debug)]
pub struct Claim<'a> {
    /// Who is said to have signed.
    pub key: &'a [u8; 32],
    /// What the signature is for, in fewer than 256 bytes.
    pub domain: &'a [u8],
    /// What was signed.
    pub message: &'a [u8],
    /// R, and then s.
    pub signature: &'a [u8; 64],
}

impl Claim<'_> {
    fn r(&self) -> &[u8; 32] {
        &self.signature.as_chunks().0[0]
    }

    fn s(&self) -> &[u8; 32] {
        &self.signature.as_chunks().0[1]
    }

    /// Appends the bytes that are signed.
    pub fn write_signed(&self, text: &mut Vec<u8>) {
        text.push(u8::try_from(self.domain.len()).expect("every domain is a short constant"));
        text.extend_from_slice(self.domain);
        text.extend_from_slice(self.message);
    }
}

static GUARD: LazyLock<Option<Guard<'static>>> =
    LazyLock::new(|| Kernel::detect().map(|kernel| Guard::new(kernel.0)));

/// Whether every one of `claims` holds. It is `None` if the kernel [is not in use](is_in_use), or is slower for so few, and a library must then say.
///
/// Nobody may be able to guess what `random` gives.
pub fn verify(claims: &[Claim<'_>], random: &mut dyn CryptoRng) -> Option<bool> {
    GUARD.as_ref()?.verify(claims, random)
}

/// As [`verify`], for [a few](Tables::WORTH_IT_UP_TO) claims by keys that sign often. Each key joins the `tables`.
pub fn verify_by_tables(claims: &[Claim<'_>], tables: &Tables) -> Option<bool> {
    GUARD.as_ref()?.verify_by_tables(claims, tables)
}

/// Whether this processor can run the kernel, it has passed its self-test, and no library has contradicted it since.
pub fn is_in_use() -> bool {
    GUARD.as_ref().is_some_and(Guard::is_trusted)
}

/// The arithmetic alone, with no guard, for tests and benchmarks.
#[derive(Clone, Copy, Debug)]
pub struct Kernel(&'static dyn Check);

impl Kernel {
    /// The quickest that the processor has the instructions for, if any.
    pub fn detect() -> Option<Self> {
        Self::all().next()
    }

    /// All of those, the quickest first. `scripts/build-without-ifma` builds it to find no IFMA.
    pub fn all() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let found = [
            avx512::Ifma::detect().filter(|_| option_env!("LANTERN_WITHOUT_IFMA").is_none()),
            avx2::Fma::detect(),
        ];
        #[cfg(not(target_arch = "x86_64"))]
        let found = [None];
        found.into_iter().flatten()
    }

    /// Whether every one of `claims` holds.
    pub fn holds(&self, claims: &[Claim<'_>], random: &mut dyn CryptoRng) -> bool {
        self.0.check(claims, None, random)
    }

    /// The same, by `tables`.
    pub fn holds_by_tables(&self, claims: &[Claim<'_>], tables: &Tables) -> bool {
        self.0.check_by_tables(claims, tables)
    }
}

/// What the guard needs of a kernel.
trait Check: std::fmt::Debug + Sync {
    /// The fewest claims for which its equation is quicker than the library.
    fn fewest(&self) -> usize {
        1
    }

    /// Whether every one of `claims` holds. Only tests choose a `layout`.
    fn check(
        &self,
        claims: &[Claim<'_>],
        layout: Option<Layout>,
        random: &mut dyn CryptoRng,
    ) -> bool;

    fn check_by_tables(&self, claims: &[Claim<'_>], tables: &Tables) -> bool;

    /// Runs `tests::field` on its lanes.
    #[cfg(test)]
    fn check_field(&self) {}
}
