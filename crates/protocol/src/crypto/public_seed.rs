//! Signing with Commonware's library, behind the feature `public-seeds`. Its authors call it alpha, so it gets no real secret.

use super::{Address, Signature};
use commonware_codec::{Copying, DecodeExt as _};
use commonware_cryptography_curve25519::signing::SigningKey;

/// A key whose seed is public.
#[derive(Clone)]
pub struct Signer(SigningKey);

impl Signer {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(SigningKey::decode(Copying(&seed[..])).expect("any 32 bytes are a seed"))
    }

    pub fn address(&self) -> Address {
        let key = self.0.verifying_key();
        Address(key.as_ref().try_into().expect("a public key is 32 bytes"))
    }

    pub fn sign(&self, namespace: &[u8], message: &[u8]) -> Signature {
        let signature = self.0.sign(namespace, message);
        Signature(signature.as_ref().try_into().expect("it has 64 bytes"))
    }
}
