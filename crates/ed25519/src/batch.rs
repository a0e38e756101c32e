//! The equation that checks many signatures at once.
//!
//! A signature (R, s) by A on M holds under ZIP-215 if s is below the order l, R and A decode, and 8 (R + hA - sB) is the identity,
//! where h is SHA-512 of R, A and M. This adds up those points, each times a secret weight z. If one is not the identity then it
//! has order l, so at most one of its 2^128 weights makes the sum come out right, whatever the others are.

use crate::{
    Claim,
    decode::{CHAINS, decode},
    lanes::{LANES, Lanes},
    point::Affine,
    scalar::{Products, Scalar},
    sum::{Halves, Sum},
    windows::Layout,
};
use commonware_cryptography::{Hasher as _, Sha512};
use commonware_parallel::Sequential;
use hashbrown::HashTable;
use rand::{CryptoRng, RngExt as _};

/// The encoding of -B.
pub const MINUS_BASE: [u8; 32] = {
    let mut bytes = [0x66; 32];
    (bytes[0], bytes[31]) = (0x58, 0xe6);
    bytes
};

/// Memory that a thread keeps, so that a check touches no fresh pages. A check reads nothing in it that it has not written.
pub struct Scratch<L> {
    terms: Terms,
    /// The low and the high halves of the multipliers, in the order of the points: -B, each key, and then each R.
    halves: [Vec<u128>; 2],
    points: Vec<Affine<L>>,
    sum: Sum<L>,
}

impl<L> Default for Scratch<L> {
    fn default() -> Self {
        Self {
            terms: Terms::default(),
            halves: Default::default(),
            points: Vec::new(),
            sum: Sum::default(),
        }
    }
}

#[derive(Default)]
struct Terms {
    /// -B and each distinct key, at first.
    encodings: Vec<[u8; 32]>,
    /// Where each key is in that list.
    keys: HashTable<usize>,
    /// For each claim, where its key is.
    signers: Vec<usize>,
    /// The sum of zs for -B, and of zh for each key.
    multipliers: Vec<Products>,
}

/// The most claims in one equation. More would cost no less each, and a thread would keep more than its 2 MB.
pub const MOST: usize = 4096;

/// Whether all of `claims` hold. Only tests choose a `layout`.
pub fn holds<L: Lanes>(
    scratch: &mut Scratch<L>,
    claims: &[Claim<'_>],
    layout: Option<Layout>,
    random: &mut dyn CryptoRng,
) -> bool {
    let equal_parts = claims.len().div_ceil(MOST).max(1);
    let mut parts = claims.chunks(claims.len().div_ceil(equal_parts).max(1));
    parts.all(|part| equation_holds(scratch, part, layout, random))
}

fn equation_holds<L: Lanes>(
    scratch: &mut Scratch<L>,
    claims: &[Claim<'_>],
    layout: Option<Layout>,
    random: &mut dyn CryptoRng,
) -> bool {
    let Scratch {
        terms,
        halves: [low, high],
        points,
        sum,
    } = scratch;
    terms.list_keys(claims, random);
    let long = terms.encodings.len();
    let [low_layout, high_layout] =
        [long + claims.len(), long].map(|points| layout.unwrap_or(Layout::for_points(points)));

    // A weight is 128 random bits less the bias. So those bits are its digits as they stand, and it has no high half.
    low.clear();
    low.resize(long, 0);
    low.extend(claims.iter().map(|_| random.random::<u128>()));
    let bias = [low_layout.bias(), high_layout.bias()];
    if !terms.weigh(claims, &low[long..], bias[0]) {
        return false;
    }
    high.clear();
    for (multiplier, low) in terms.multipliers.iter().zip(low.iter_mut()) {
        let halves = multiplier.sum().halves_plus(bias);
        *low = halves[0];
        high.push(halves[1]);
    }

    // The padding has no multipliers, and only has to decode.
    let encodings = &mut terms.encodings;
    encodings.extend(claims.iter().map(|claim| *claim.r()));
    encodings.resize(encodings.len().next_multiple_of(LANES * CHAINS), MINUS_BASE);
    points.clear();
    let mut chunks = encodings.as_chunks().0.as_chunks::<CHAINS>().0.iter();
    let halves = |layout, biased| Halves { layout, biased };
    let (low, high) = (halves(low_layout, low), halves(high_layout, high));
    chunks.all(|chunk| decode(chunk, points)) && sum.has_small_order(points, low, high)
}

impl Terms {
    /// A key that signs several times is decoded and multiplied once.
    fn list_keys(&mut self, claims: &[Claim<'_>], random: &mut dyn CryptoRng) {
        let Self {
            encodings, keys, ..
        } = self;
        let [a, b, c, d] = random.random();
        let hasher = ahash::RandomState::with_seeds(a, b, c, d);
        encodings.clear();
        encodings.push(MINUS_BASE);
        keys.clear();
        self.signers.clear();
        for claim in claims {
            let entry = keys.entry(
                hasher.hash_one(claim.key),
                |&at| encodings[at] == *claim.key,
                |&at| hasher.hash_one(encodings[at]),
            );
            let at = entry.or_insert_with(|| {
                encodings.push(*claim.key);
                encodings.len() - 1
            });
            self.signers.push(*at.get());
        }
    }

    /// Works out the multipliers. Returns whether every s is below the order.
    fn weigh(&mut self, claims: &[Claim<'_>], weights: &[u128], bias: u128) -> bool {
        self.multipliers.clear();
        self.multipliers
            .resize(self.encodings.len(), Products::NONE);
        let mut texts = Default::default();
        let mut terms = weights.iter().zip(&self.signers);
        for claims in claims.chunks(LANES) {
            for (claim, h) in claims.iter().zip(challenges(claims, &mut texts)) {
                let Some(s) = Scalar::canonical(claim.s()) else {
                    return false;
                };
                let (&bits, &signer) = terms.next().expect("each claim has one");
                let z = Scalar::difference(bits, bias);
                self.multipliers[0].add(z, s);
                self.multipliers[signer].add(z, h);
            }
        }
        true
    }
}

/// The h of each of `claims`, which are no more than the `texts` that it writes over.
pub fn challenges(
    claims: &[Claim<'_>],
    texts: &mut [Vec<u8>; LANES],
) -> impl Iterator<Item = Scalar> + use<> {
    let texts = &mut texts[..claims.len()];
    for (text, claim) in texts.iter_mut().zip(claims) {
        text.clear();
        text.reserve(256);
        text.extend_from_slice(claim.r());
        text.extend_from_slice(claim.key);
        claim.write_signed(text);
    }
    let hashes = Sha512::hash_many(texts, &Sequential);
    assert_eq!(hashes.len(), claims.len());
    hashes.into_iter().map(|hash| Scalar::reduced(&hash.0))
}
