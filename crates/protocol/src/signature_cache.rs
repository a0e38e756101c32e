//! The signatures that were lately found good, so that a repeat is not checked again.
//!
//! Under load a transfer arrives several times: in a busy sender's overlapping runs, through a
//! second gateway, and from each validator that thinks it stuck. All three happen more as latency
//! grows, so to verify every copy would turn a slow moment into a congestion collapse.
//!
//! A fingerprint covers the domain, the signer, the message and the signature, and is keyed with a secret.
//! So a forger can only guess at one, and is right once in 2^64 requests.

use crate::Claim;
use prefetch_index::prefetch_index;
use siphasher::sip128::{Hasher128 as _, SipHasher13};
use std::{
    hash::Hasher as _,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

pub(crate) struct SignatureCache {
    secret: SipHasher13,
    /// A direct-mapped table: a newer fingerprint overwrites an older one. Zero is an empty cell.
    cells: Box<[AtomicU64]>,
}

impl SignatureCache {
    pub fn new(cells: usize) -> Self {
        let cells = (0..cells).map(|_| AtomicU64::new(0)).collect();
        Self {
            secret: SipHasher13::new_with_key(&rand::random()),
            cells,
        }
    }

    /// Gives the same verdict as `check`, which gets only the claims that are new.
    pub fn verify(
        &self,
        claims: &[(&str, Claim<'_>)],
        check: impl FnOnce(&[(&str, Claim<'_>)]) -> bool,
    ) -> bool {
        let fingerprints: Vec<_> = claims
            .iter()
            .map(|(domain, claim)| self.fingerprint(domain, claim))
            .collect();
        let mut new = Vec::with_capacity(claims.len());
        for (claim, (cell, fingerprint)) in claims.iter().zip(&fingerprints) {
            if cell.load(Relaxed) != *fingerprint {
                new.push(*claim);
            }
        }

        let holds = check(&new);
        if holds {
            for (cell, fingerprint) in fingerprints {
                cell.store(fingerprint, Relaxed);
            }
        }
        holds
    }

    fn fingerprint(&self, domain: &str, claim: &Claim<'_>) -> (&AtomicU64, u64) {
        let mut hasher = self.secret;
        hasher.write(&claim.signer.0);
        hasher.write(&claim.signature.0);
        hasher.write_usize(domain.len());
        hasher.write(domain.as_bytes());
        hasher.write(claim.message);
        let (cell, fingerprint) = hasher.finish128().as_u64();
        // The cell is likely to miss the processor's cache. It can load while the next claims are hashed.
        let at = cell as usize % self.cells.len();
        prefetch_index(&self.cells, at);
        (&self.cells[at], fingerprint.max(1))
    }
}

impl std::fmt::Debug for SignatureCache {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("SignatureCache")
    }
}
