//! What uses vector instructions, behind the feature `fast`. It sees only public data.

use super::{Claim, Digest};
use commonware_cryptography::{Hasher as _, Sha256};
use commonware_parallel::Sequential;
pub use lantern_ed25519::Tables;

/// The hash of each of `messages`. With AVX-512, sixteen are hashed at once.
pub fn hash_each<const N: usize>(messages: impl Iterator<Item = [u8; N]>) -> Vec<Digest> {
    let messages: Vec<_> = messages.collect();
    let hashes = Sha256::hash_many(&messages, &Sequential);
    hashes.into_iter().map(|hash| Digest(hash.0)).collect()
}

/// Whether every one of `claims` holds, each under its own domain. It is `None` where our kernel is not in use, or is slower for so few.
pub fn verify(claims: &[(&str, Claim<'_>)]) -> Option<bool> {
    if !lantern_ed25519::is_in_use() {
        return None;
    }
    lantern_ed25519::verify(&for_kernel(claims), &mut crate::entropy::generator())
}

/// The same, for a few claims by keys that sign often.
pub fn verify_by_tables(claims: &[(&str, Claim<'_>)], tables: &Tables) -> Option<bool> {
    lantern_ed25519::verify_by_tables(&for_kernel(claims), tables)
}

fn for_kernel<'a>(claims: &[(&'a str, Claim<'a>)]) -> Vec<lantern_ed25519::Claim<'a>> {
    let claims = claims.iter().map(|(domain, claim)| lantern_ed25519::Claim {
        key: &claim.signer.0,
        domain: domain.as_bytes(),
        message: claim.message,
        signature: &claim.signature.0,
    });
    claims.collect()
}
