//! Commonware's AVX-512 code, behind the feature `fast`. Its authors call it alpha, so it sees only public data.

use super::{Address, Claim, Digest};
use commonware_codec::DecodeExt as _;
use commonware_cryptography::{BatchEntry, BatchVerifier as _, Hasher as _, Sha256};
use commonware_cryptography_curve25519::signing::{Signature, SigningKey, VerifyingKey};
use commonware_parallel::Sequential;

/// A key whose seed is public.
#[derive(Clone)]
pub struct Signer(SigningKey);

impl Signer {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(from_bytes(seed))
    }

    pub fn address(&self) -> Address {
        let key = self.0.verifying_key();
        Address(key.as_ref().try_into().expect("a public key is 32 bytes"))
    }

    pub fn sign(&self, namespace: &[u8], message: &[u8]) -> super::Signature {
        let signature = self.0.sign(namespace, message);
        super::Signature(
            signature
                .as_ref()
                .try_into()
                .expect("a signature is 64 bytes"),
        )
    }
}

/// The hash of each of `messages`. With AVX-512, sixteen are hashed at once.
pub fn hash_each<const N: usize>(messages: impl Iterator<Item = [u8; N]>) -> Vec<Digest> {
    let messages: Vec<_> = messages.collect();
    let hashes = Sha256::hash_many(&messages, &Sequential);
    hashes.into_iter().map(|hash| Digest(hash.0)).collect()
}

/// Whether every one of `claims` holds, each under its own domain.
pub fn verify(claims: &[(&str, Claim<'_>)]) -> bool {
    let items: Vec<(&[u8], VerifyingKey, &[u8], Signature)> = claims
        .iter()
        .map(|(domain, claim)| {
            (
                domain.as_bytes(),
                from_bytes(&claim.signer.0),
                claim.message,
                from_bytes(&claim.signature.0),
            )
        })
        .collect();
    if let [(namespace, key, message, signature)] = &items[..] {
        return key.verify(namespace, message, signature);
    }

    VerifyingKey::verify_batch(
        &mut crate::entropy::generator(),
        &items,
        |_, (namespace, public_key, message, signature)| BatchEntry {
            namespace,
            message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

fn from_bytes<T: commonware_codec::Read<Cfg = ()>>(bytes: &[u8]) -> T {
    T::decode(commonware_codec::Copying(bytes)).expect("any bytes of the right length decode")
}
