//! BLS12-381 signatures for votes, with the signature in the small group.
//!
//! Signatures add up, so a certificate carries one. Checking it takes a pairing for each different
//! message. Adding keys is safe only if each owner has proved that it holds its key.

use crate::text::hex_bytes;
use blst::{BLST_ERROR::BLST_SUCCESS, min_sig as bls};

const SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

hex_bytes! {
    /// The key that signs a validator's votes.
    VoteKey, 96
}

hex_bytes! {
    /// A signature on a vote, or a sum of such. Zeros stand for one that is already in a sum.
    VoteSignature, 48
}

impl VoteSignature {
    pub(crate) fn new(key: &bls::SecretKey, message: &[u8]) -> Self {
        Self(key.sign(message, SUITE, &[]).compress())
    }

    pub(crate) fn sum(all: impl Iterator<Item = Self>) -> Self {
        let all: Vec<_> = all.filter(|it| *it != Self::default()).collect();
        if let [only] = all[..] {
            return only;
        }
        let points: Vec<_> = all.iter().filter_map(|it| bls::Signature::uncompress(&it.0).ok()).collect();
        let sum = bls::AggregateSignature::aggregate(&points.iter().collect::<Vec<_>>(), false);
        sum.map_or(Self::default(), |sum| Self(sum.to_signature().compress()))
    }

    /// Whether this is the sum of every listed key's signature on the message beside it.
    pub(crate) fn holds(&self, groups: &[(Vec<u8>, Vec<&bls::PublicKey>)]) -> Option<()> {
        let sum = |keys: &[_]| Some(bls::AggregatePublicKey::aggregate(keys, false).ok()?.to_public_key());
        let keys: Vec<_> = groups.iter().map(|(_, keys)| sum(keys)).collect::<Option<_>>()?;
        let messages: Vec<_> = groups.iter().map(|(message, _)| &message[..]).collect();
        let signature = bls::Signature::uncompress(&self.0).ok()?;
        let keys: Vec<_> = keys.iter().collect();
        (signature.aggregate_verify(true, &messages, SUITE, &keys, false) == BLST_SUCCESS).then_some(())
    }
}

/// Whether every one of `signed` holds for `message`. Random weights keep two errors from cancelling.
pub(crate) fn each_holds(message: &[u8], signed: &[(bls::PublicKey, VoteSignature)]) -> Option<()> {
    if let [(key, signature)] = signed {
        return signature.holds(&[(message.to_vec(), vec![key])]);
    }
    let keys: Vec<_> = signed.iter().map(|it| it.0).collect();
    let points: Vec<_> =
        signed.iter().map(|it| bls::Signature::uncompress(&it.1.0).ok()).collect::<Option<_>>()?;
    let weights: Vec<u8> = signed.iter().flat_map(|_| rand::random::<[u8; 8]>()).collect();
    let key = bls::AggregatePublicKey::aggregate_with_randomness(&keys, &weights, 64, false).ok()?;
    let sum = bls::AggregateSignature::aggregate_with_randomness(&points, &weights, 64, true).ok()?;
    let verdict = sum.to_signature().verify(false, message, SUITE, &[], &key.to_public_key(), false);
    (verdict == BLST_SUCCESS).then_some(())
}
