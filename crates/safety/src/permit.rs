//! Voting again in a slot that has settled (the second half of invariant 1).
//!
//! A sender who missed its receipt sends the same transfer again, and needs new votes for it. But settling has dropped the
//! slot's lock, and the ledger does not say which transfer won. So settling issues a *permit* to vote for the winner,
//! and a settled slot gets no vote without one. The caller stores the permits, since to lose one or mix them up can only
//! cause a refusal.

use crate::Safety;
use lantern_protocol::{Digest, Transfer};
use std::{fmt, num::NonZeroU64};

/// Says that a transfer has settled, and that this validator held no lock on another in its slot. It may have
/// voted for another before it lost a disk, but that one has lost, so the vote is harmless.
///
/// It is a hash of the transfer, under a secret key. A sender never sees one, so it cannot search for a second transfer that
/// matches, but only guess, one request at a time. Many permits would give the key away, so none may leave the process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Permit(NonZeroU64);

/// One number for each 64 bits of a transfer, and one to add.
///
/// The hash is Dietzfelbinger's multiply-shift for vectors. It is strongly universal, since the sum is as wide as a word and the
/// result together. So any two transfers have the same permit under just one key in 2⁶³. It takes a third of SipHash's time.
pub(crate) struct PermitKey([u128; Transfer::SIZE / 8], u128);

impl PermitKey {
    pub fn new(secret: &[u8; 16]) -> Self {
        let draw = |nth: u8| {
            let Digest(bytes) = Digest::of(&[b"permit", secret, &[nth]]);
            u128::from_le_bytes(bytes.as_chunks().0[0])
        };
        Self(std::array::from_fn(|nth| draw(nth as u8)), draw(u8::MAX))
    }

    #[inline]
    fn hash(&self, transfer: &Transfer) -> Permit {
        let bytes = transfer.to_bytes();
        let terms = self.0.iter().zip(bytes.as_chunks().0);
        let sum = terms.fold(self.1, |sum, (factor, word)| {
            sum.wrapping_add(factor.wrapping_mul(u64::from_le_bytes(*word).into()))
        });
        Permit(NonZeroU64::MIN | (sum >> 64) as u64)
    }
}

impl Safety {
    /// Only settling may let the result out of this crate.
    #[inline]
    pub(crate) fn permit_for(&self, transfer: &Transfer) -> Permit {
        self.permit_key.hash(transfer)
    }
}

impl fmt::Debug for Permit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Permit")
    }
}

impl fmt::Debug for PermitKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PermitKey")
    }
}

/// A word's top bit, or two equal changes, would cancel in a hash that kept the low half, or that used one factor twice.
#[test]
fn a_permit_depends_on_the_key_and_on_every_bit_and_pair_of_bits() {
    const BITS: usize = 8 * Transfer::SIZE;
    let permit = |key: &PermitKey, bits: &[usize]| {
        let mut bytes = [0x55; Transfer::SIZE];
        bits.iter().for_each(|bit| bytes[bit / 8] ^= 1 << (bit % 8));
        key.hash(&borsh::from_slice(&bytes).unwrap()).0
    };
    let [key, other] = [[1; 16], [2; 16]].map(|secret| PermitKey::new(&secret));

    let mut seen = std::collections::HashSet::from([permit(&key, &[])]);
    assert!(seen.insert(permit(&other, &[])));
    for first in 0..BITS {
        assert!(seen.insert(permit(&key, &[first])));
        assert!((0..first).all(|second| seen.insert(permit(&key, &[first, second]))));
    }
}
