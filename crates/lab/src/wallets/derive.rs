//! Derives many wallets' addresses at once. The lab's keys are public, so this need not take constant time.

use super::{Wallet, seed};
use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, scalar::clamp_integer,
};
use rayon::prelude::*;
use sha2::{Digest, Sha512};

/// This many addresses share the inversion that it takes to write them out.
const GROUP: usize = 256;

/// The secret scalar of `wallet`, as RFC 8032 derives it.
pub fn secret(wallet: Wallet) -> Scalar {
    Scalar::from_bytes_mod_order(clamped(wallet))
}

fn clamped(wallet: Wallet) -> [u8; 32] {
    let hash = Sha512::digest(seed(wallet));
    clamp_integer(*hash.first_chunk().expect("a hash has 64 bytes"))
}

/// The addresses of the first `count` wallets.
pub fn addresses(count: usize) -> Vec<[u8; 32]> {
    // Each digit of a scalar costs one addition. Wider digits need a larger table, which only many wallets repay.
    let width = (count.max(1).ilog2() as usize).clamp(8, 17) - 4;
    let mut base = ED25519_BASEPOINT_POINT;
    let table = Vec::from_iter((0..255).step_by(width).map(|first_bit| {
        let multiples = std::iter::successors(Some(EdwardsPoint::default()), |it| Some(it + base));
        let row = Vec::from_iter(multiples.take(1 << width));
        base += row[row.len() - 1];
        (first_bit, row)
    }));

    let mut addresses = vec![[0; 32]; count];
    (addresses.par_chunks_mut(GROUP).enumerate()).for_each(|(nth, group)| {
        let mut scalars = [[0; 35]; GROUP];
        for (scalar, wallet) in scalars.iter_mut().zip(nth * GROUP..) {
            scalar[..32].copy_from_slice(&clamped(wallet as Wallet));
        }

        let mut sums = [EdwardsPoint::default(); GROUP];
        for (first_bit, row) in &table {
            // All are fetched before any is added, so that their waits for memory overlap.
            let terms = scalars.each_ref().map(|scalar| {
                let bytes = scalar[first_bit / 8..].first_chunk().expect("it is padded");
                row[(u32::from_le_bytes(*bytes) as usize >> (first_bit % 8)) & (row.len() - 1)]
            });
            (sums.iter_mut().zip(&terms)).for_each(|(sum, term)| *sum += term);
        }
        for (address, point) in group.iter_mut().zip(EdwardsPoint::compress_batch(&sums)) {
            *address = point.0;
        }
    });
    addresses
}

#[test]
fn each_address_is_its_keys_with_the_narrowest_digits_and_the_widest() {
    for (count, step) in [(1, 1), (300, 1), (5_000, 17), (1 << 17, 509)] {
        let addresses = addresses(count);
        for wallet in (0..count).rev().step_by(step) {
            assert_eq!(addresses[wallet], super::key(wallet as Wallet).address().0);
        }
    }
}
