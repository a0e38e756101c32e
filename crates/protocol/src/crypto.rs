//! SHA-256, and Ed25519 under the rules of ZIP-215.
//!
//! ZIP-215 makes single and batch checks agree on every input, so no crafted signature can be valid
//! to some honest validators and invalid to others. Every signature is plain Ed25519 over
//! `length(domain) || domain || message`, so nothing signed for one purpose is valid for another.
//!
//! Real secret keys are only ever given to `ed25519-zebra`, whichever [`Backend`] checks
//! signatures.

#[cfg(feature = "fast")]
pub(crate) mod fast;
#[cfg(feature = "public-seeds")]
mod public_seed;

use crate::text::{ParseError, as_text, hex_bytes};
use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use std::{
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
    str::FromStr,
};
use zeroize::Zeroizing;

hex_bytes! {
    /// A SHA-256 hash.
    Digest, 32
}

hex_bytes! {
    /// An Ed25519 signature.
    Signature, 64
}

impl Digest {
    /// The hash of `parts`, joined.
    pub fn of(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        parts.iter().for_each(|part| hasher.update(part));
        Self(hasher.finalize().into())
    }

    /// The hash of each of `messages`.
    pub(crate) fn of_each<const N: usize>(messages: impl Iterator<Item = [u8; N]>) -> Vec<Self> {
        #[cfg(feature = "fast")]
        return fast::hash_each(messages);
        #[cfg(not(feature = "fast"))]
        return messages.map(|message| Self::of(&[&message])).collect();
    }
}

/// `parts`, joined, without allocating. They come to exactly `N` bytes.
#[inline]
pub(crate) fn join<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    let mut joined = [0; N];
    let mut end = 0;
    for part in parts {
        joined[end..end + part.len()].copy_from_slice(part);
        end += part.len();
    }
    assert_eq!(end, N, "the parts fill the whole");
    joined
}

/// The first byte of everything hashed, so that no hash can stand in for one of another kind.
pub(crate) mod tag {
    pub const LEAF: &[u8] = &[0];
    pub const NODE: &[u8] = &[1];
    pub const TRANSFER: &[u8] = &[2];
    pub const RUN: &[u8] = &[3];
    pub const GENESIS: &[u8] = &[4];
    pub const ENTRY: &[u8] = &[5];
    pub const READ: &[u8] = &[6];
    pub const SIGNATURES: &[u8] = &[7];
    pub const STAKE: &[u8] = &[8];
    pub const STAKE_RETRY: &[u8] = &[9];
    pub const CREDITS: &[u8] = &[10];
    pub const ROSTER: &[u8] = &[11];
    pub const LINEUP: &[u8] = &[12];
    pub const SIGNATURES_IN_LINEUP: &[u8] = &[13];
    pub const READ_IN_LINEUP: &[u8] = &[14];
}

/// An Ed25519 public key: the name of an account or of a validator.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Address(pub [u8; 32]);

const ADDRESS_PREFIX: Hrp = Hrp::parse_unchecked("lp");

impl Address {
    #[inline]
    fn halves(&self) -> (u128, u128) {
        let (halves, _) = self.0.as_chunks();
        (
            u128::from_be_bytes(halves[0]),
            u128::from_be_bytes(halves[1]),
        )
    }

    /// Whether this encodes a point of the curve, as ZIP-215 decodes them. If not, nobody can ever sign for it.
    pub fn is_point(&self) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.0).is_ok()
    }

    /// Whether this encodes a point of small order, for which anyone can sign.
    #[inline]
    pub fn is_weak(&self) -> bool {
        /// Each such y, as `halves` gives it: zero, one, p - 1, the two that wrap round to zero and one, and two of order eight.
        const WEAK: [(u128, u128); 7] = [
            (0, 0),
            (1 << 120, 0),
            (0xecffffffffffffffffffffffffffffff, !0x80),
            (0xedffffffffffffffffffffffffffffff, !0x80),
            (0xeeffffffffffffffffffffffffffffff, !0x80),
            (
                0x26e8958fc2b227b045c3f489f2ef98f0,
                0xd5dfac05d3c63339b13802886d53fc05,
            ),
            (
                0xc7176a703d4dd84fba3c0b760d10670f,
                0x2a2053fa2c39ccc64ec7fd7792ac037a,
            ),
        ];
        let (first, last) = self.halves();
        WEAK.contains(&(first, last & !0x80))
    }
}

/// The lexical order of the bytes. Validators compare and hash addresses so often that both are
/// done on two 128-bit numbers, which is quicker.
impl Ord for Address {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.halves().cmp(&other.halves())
    }
}

impl PartialOrd for Address {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Address {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.halves().hash(state);
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(f, ADDRESS_PREFIX, &self.0).map_err(|_| fmt::Error)
    }
}

impl FromStr for Address {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| ParseError::Address)?;
        let bytes: Vec<u8> = checked.byte_iter().collect();
        let address = Self(bytes.try_into().map_err(|_| ParseError::Address)?);
        // Writing it back checks the prefix and the padding at once.
        address
            .to_string()
            .eq_ignore_ascii_case(text)
            .then_some(address)
            .ok_or(ParseError::Address)
    }
}

as_text!(
    Address,
    "^(lp1[02-9ac-hj-np-z]{58}|LP1[02-9AC-HJ-NP-Z]{58})$"
);

/// An Ed25519 secret key. It is wiped when dropped, and cannot be printed or serialised.
#[derive(Clone)]
pub struct SecretKey(Signer);

#[derive(Clone)]
enum Signer {
    Conservative(Zeroizing<ed25519_zebra::SigningKey>),
    #[cfg(feature = "public-seeds")]
    Public(public_seed::Signer),
    #[cfg(feature = "aws-lc")]
    AwsLc(
        Address,
        std::sync::Arc<aws_lc_rs::signature::Ed25519KeyPair>,
    ),
}

impl SecretKey {
    /// The key for an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key = ed25519_zebra::SigningKey::from(*seed);
        Self(Signer::Conservative(Zeroizing::new(key)))
    }

    /// The same key, for a seed that is no secret, such as a load test's. It gives the same signatures in less than
    /// half the time, if the feature `public-seeds` is on.
    pub fn from_public_seed(seed: &[u8; 32]) -> Self {
        #[cfg(feature = "public-seeds")]
        return Self(Signer::Public(public_seed::Signer::new(seed)));
        #[cfg(not(feature = "public-seeds"))]
        return Self::from_seed(seed);
    }

    /// The same key, for a server that signs all the time. AWS-LC gives the same signatures, also in constant time, and
    /// in about half as long.
    #[cfg(feature = "aws-lc")]
    pub fn with_aws_lc(self) -> Self {
        use aws_lc_rs::signature::Ed25519KeyPair;
        let Signer::Conservative(key) = &self.0 else {
            return self;
        };
        let address = self.address();
        let pair = Ed25519KeyPair::from_seed_and_public_key(key.as_ref(), &address.0);
        let pair = pair.expect("both libraries derive one key from a seed");
        Self(Signer::AwsLc(address, pair.into()))
    }

    /// The public half.
    pub fn address(&self) -> Address {
        match &self.0 {
            Signer::Conservative(key) => Address(key.verification_key().into()),
            #[cfg(feature = "public-seeds")]
            Signer::Public(key) => key.address(),
            #[cfg(feature = "aws-lc")]
            Signer::AwsLc(address, _) => *address,
        }
    }

    /// Signs `message` under `domain`, which is shorter than 128 bytes.
    pub fn sign(&self, domain: &str, message: &[u8]) -> Signature {
        let domain = domain.as_bytes();
        match &self.0 {
            Signer::Conservative(key) => Signature(key.sign(&framed(domain, message)).to_bytes()),
            #[cfg(feature = "public-seeds")]
            Signer::Public(key) => key.sign(domain, message),
            #[cfg(feature = "aws-lc")]
            Signer::AwsLc(_, key) => {
                let signature = key.sign(&framed(domain, message));
                Signature(signature.as_ref().try_into().expect("it has 64 bytes"))
            }
        }
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey({})", self.address())
    }
}

/// The bytes that are signed for `message` under `domain`.
fn framed(domain: &[u8], message: &[u8]) -> Vec<u8> {
    // The signer of public seeds writes the length as LEB128, which is one byte only up to here.
    assert!(domain.len() < 128, "every domain is a short constant");
    [&[domain.len() as u8], domain, message].concat()
}

/// A message under its domain, for a signer that knows only plain Ed25519.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Signable {
    domain: &'static str,
    message: Vec<u8>,
}

impl Signable {
    /// `message` under `domain`, which is shorter than 128 bytes.
    pub fn new(domain: &'static str, message: &[u8]) -> Self {
        let message = message.into();
        Self { domain, message }
    }

    /// The bytes to sign.
    pub fn to_bytes(&self) -> Vec<u8> {
        framed(self.domain.as_bytes(), &self.message)
    }

    /// Signs it.
    pub fn sign(&self, key: &SecretKey) -> Signature {
        key.sign(self.domain, &self.message)
    }

    /// Whether `signer` made `signature` on it.
    pub fn is_signed(&self, signer: &Address, signature: &Signature) -> bool {
        let claim = Claim {
            signer,
            message: &self.message,
            signature,
        };
        Backend::Conservative.verify(self.domain, &[claim])
    }
}

/// The claim that `signer` signed `message`.
#[derive(Clone, Copy, Debug)]
pub struct Claim<'a> {
    /// Who is said to have signed.
    pub signer: &'a Address,
    /// What was signed, without its domain.
    pub message: &'a [u8],
    /// The signature.
    pub signature: &'a Signature,
}

/// Which implementation of ZIP-215 checks signatures. Both give the same verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Backend {
    /// Our own kernel, if the processor has AVX-512 IFMA or AVX2 and the kernel passes its self-test, and otherwise the other. It needs the
    /// feature `fast`.
    #[cfg(feature = "fast")]
    Fast,
    /// Zcash's `ed25519-zebra`: older, widely used, and about ten times slower than that kernel with IFMA.
    Conservative,
}

impl Default for Backend {
    fn default() -> Self {
        #[cfg(feature = "fast")]
        return Self::Fast;
        #[cfg(not(feature = "fast"))]
        return Self::Conservative;
    }
}

impl Backend {
    /// The one that does the work, if this one is chosen. The first call runs the kernel's self-test.
    pub fn in_use(self) -> Self {
        #[cfg(feature = "fast")]
        if self == Self::Fast && lantern_ed25519::is_in_use() {
            return Self::Fast;
        }
        Self::Conservative
    }

    /// Whether every one of `claims` holds under `domain`.
    pub fn verify(self, domain: &str, claims: &[Claim<'_>]) -> bool {
        let claims: Vec<_> = claims.iter().map(|claim| (domain, *claim)).collect();
        self.verify_mixed(&claims)
    }

    /// Whether every one of `claims` holds, each under its own domain.
    pub(crate) fn verify_mixed(self, claims: &[(&str, Claim<'_>)]) -> bool {
        match self {
            _ if claims.is_empty() => true,
            #[cfg(feature = "fast")]
            Self::Fast => fast::verify(claims).unwrap_or_else(|| verify_conservative(claims)),
            Self::Conservative => verify_conservative(claims),
        }
    }
}

fn verify_conservative(claims: &[(&str, Claim<'_>)]) -> bool {
    let mut batch = ed25519_zebra::batch::Verifier::new();
    for (domain, claim) in claims {
        let key = ed25519_zebra::VerificationKeyBytes::from(claim.signer.0);
        let signature = ed25519_zebra::Signature::from_bytes(&claim.signature.0);
        batch.queue((key, signature, &framed(domain.as_bytes(), claim.message)));
    }
    batch.verify(crate::entropy::generator()).is_ok()
}
