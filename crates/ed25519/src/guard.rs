//! When the kernel is believed.
//!
//! It must first pass [its self-test](crate::self_test). After that its word stands that signatures hold, but not that one fails, since
//! someone is then blamed. It must point to a signature that `ed25519-zebra` refuses too. If it cannot, it is never used again.

use crate::{Check, Claim, Tables, self_test};
use rand::CryptoRng;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub struct Guard<'a> {
    kernel: &'a dyn Check,
    is_trusted: AtomicBool,
}

impl<'a> Guard<'a> {
    pub fn new(kernel: &'a dyn Check) -> Self {
        let passes = self_test::passes(kernel);
        if !passes {
            tracing::error!("the fast verifier failed its self-test, so the slower one is in use");
        }
        let is_trusted = passes.into();
        Self { kernel, is_trusted }
    }

    pub fn is_trusted(&self) -> bool {
        self.is_trusted.load(Relaxed)
    }

    pub fn verify(&self, claims: &[Claim<'_>], random: &mut dyn CryptoRng) -> Option<bool> {
        let fewest = self.kernel.fewest();
        if !self.is_trusted() || (1..fewest).contains(&claims.len()) {
            return None;
        }
        if claims.is_empty() || self.kernel.check(claims, None, random) {
            return Some(true);
        }

        // Halving costs as much again. The library would take ten times as long over all of them, which a forger could exploit.
        let mut suspects = claims;
        while suspects.len() > fewest {
            let (first, second) = suspects.split_at(suspects.len() / 2);
            let first_holds = self.kernel.check(first, None, random);
            suspects = if first_holds { second } else { first };
        }
        self.confirm_refusal(suspects)
    }

    pub fn verify_by_tables(&self, claims: &[Claim<'_>], tables: &Tables) -> Option<bool> {
        if !self.is_trusted() {
            return None;
        }
        if self.kernel.check_by_tables(claims, tables) {
            return Some(true);
        }
        self.confirm_refusal(claims)
    }

    /// The kernel says that one of `suspects` fails.
    fn confirm_refusal(&self, suspects: &[Claim<'_>]) -> Option<bool> {
        if !suspects.iter().all(library_accepts) {
            return Some(false);
        }
        self.is_trusted.store(false, Relaxed);
        tracing::error!(
            ?suspects,
            "the fast verifier refused a valid signature, so the slower one is now in use"
        );
        None
    }
}

pub fn library_accepts(claim: &Claim<'_>) -> bool {
    let mut signed = Vec::new();
    claim.write_signed(&mut signed);
    let signature = ed25519_zebra::Signature::from_bytes(claim.signature);
    ed25519_zebra::VerificationKey::try_from(*claim.key)
        .is_ok_and(|key| key.verify(&signature, &signed).is_ok())
}
