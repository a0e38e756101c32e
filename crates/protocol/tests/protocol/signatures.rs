//! One signature that two validators judge differently could split the committee. So both backends
//! must give ZIP-215's verdict on every edge case, alone and in any batch.

use crate::fixture::*;
use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
};
use lantern_protocol::{Address, Backend, Claim, Signature, Verify as _, Vote};
use sha2::{Digest as _, Sha512};
use std::collections::BTreeSet;

pub const DOMAIN: &str = "lantern/test";
pub const MESSAGE: &[u8] = b"Zcash";
const BACKENDS: [Backend; 2] = [Backend::Fast, Backend::Conservative];

type Point = [u8; 32];

pub struct Case {
    pub name: &'static str,
    pub key: Address,
    pub signature: Signature,
    pub valid: bool,
}

impl Case {
    fn new(name: &'static str, key: Point, r: Point, s: [u8; 32], valid: bool) -> Self {
        Self {
            name,
            key: Address(key),
            signature: Signature([r, s].concat().try_into().unwrap()),
            valid,
        }
    }

    fn claim(&self) -> Claim<'_> {
        Claim {
            signer: &self.key,
            message: MESSAGE,
            signature: &self.signature,
        }
    }
}

/// Every encoding whose y is below 19 or at least p - 1, with either sign. These hold all that are not
/// canonical.
fn borderline_encodings() -> impl Iterator<Item = Point> {
    let low = (0..19).map(|y| spoilt(&[0; 32], |bytes| bytes[0] = y));
    let high = (0xec..=0xff).map(|y| spoilt(&[0xff; 32], |bytes| bytes[0] = y));
    low.chain(high)
        .flat_map(|y| [0, 0x80].map(|sign| spoilt(&y, |bytes| bytes[31] = bytes[31] & 0x7f | sign)))
}

fn has_small_order(encoding: &Point) -> bool {
    CompressedEdwardsY(*encoding)
        .decompress()
        .is_some_and(|point| point.is_small_order())
}

/// The eight points of small order, and their six other encodings.
pub fn small_order() -> BTreeSet<Point> {
    let canonical = EIGHT_TORSION.iter().map(|point| point.compress().0);
    canonical
        .chain(borderline_encodings().filter(has_small_order))
        .collect()
}

fn response(key: Point, r: Point, secret: Scalar, nonce: Scalar) -> Scalar {
    let hashed = [
        &r[..],
        &key,
        &[DOMAIN.len() as u8],
        DOMAIN.as_bytes(),
        MESSAGE,
    ]
    .concat();
    nonce + Scalar::from_bytes_mod_order_wide(&Sha512::digest(hashed).into()) * secret
}

/// `s` plus the order of the group: the same scalar, in an encoding that ZIP-215 refuses.
fn unreduced(s: Scalar) -> [u8; 32] {
    let order_less_one = (-Scalar::ONE).to_bytes();
    let mut carry = 1;
    std::array::from_fn(|at| {
        let sum = u16::from(s.as_bytes()[at]) + u16::from(order_less_one[at]) + carry;
        carry = sum >> 8;
        sum as u8
    })
}

pub fn cases() -> Vec<Case> {
    let secret = Scalar::from(0x5ec2e7_u64);
    let nonce = Scalar::from(0x20ce_u64);
    let point = |scalar, torsion: usize| {
        (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion])
            .compress()
            .0
    };

    let signed = |name, key, r, nonce| {
        Case::new(
            name,
            key,
            r,
            response(key, r, secret, nonce).to_bytes(),
            true,
        )
    };
    let key = point(secret, 0);
    let r = point(nonce, 0);
    let small = small_order();
    let s = response(key, r, secret, nonce);

    let mut cases = vec![signed("ordinary", key, r, nonce)];
    for &point in &small {
        cases.extend(
            small
                .iter()
                .map(|&r| Case::new("small A, small R", point, r, [0; 32], true)),
        );
        cases.push(signed("small R", key, point, Scalar::ZERO));
        cases.push(Case::new("small A", point, r, nonce.to_bytes(), true));
        cases.push(Case::new(
            "small A, small R, s is one",
            point,
            point,
            Scalar::ONE.to_bytes(),
            false,
        ));
        cases.push(Case::new(
            "small A, small R, s is the order",
            point,
            point,
            unreduced(Scalar::ZERO),
            false,
        ));
    }

    // A check without the cofactor refuses most of these.
    for torsion in 1..8 {
        cases.push(signed("mixed A", point(secret, torsion), r, nonce));
        cases.push(signed("mixed R", key, point(nonce, torsion), nonce));
        cases.push(signed(
            "mixed A, mixed R",
            point(secret, torsion),
            point(nonce, 8 - torsion),
            nonce,
        ));
    }

    // Taking a bad encoding for the identity would make these pass.
    let identity = point(Scalar::ZERO, 0);
    for odd in borderline_encodings()
        .filter(|odd| !has_small_order(odd))
        .step_by(5)
    {
        cases.push(Case::new(
            "A is off the curve, or of unknown logarithm",
            odd,
            identity,
            [0; 32],
            false,
        ));
        cases.push(Case::new(
            "R is off the curve, or of unknown logarithm",
            identity,
            odd,
            [0; 32],
            false,
        ));
    }

    cases.extend([
        Case::new("s is not reduced", key, r, unreduced(s), false),
        Case::new(
            "s has its top bit set",
            key,
            r,
            spoilt(&s.to_bytes(), |s| s[31] |= 0x80),
            false,
        ),
        Case::new(
            "s is one too many",
            key,
            r,
            (s + Scalar::ONE).to_bytes(),
            false,
        ),
        Case::new(
            "s is one too few",
            key,
            r,
            (s - Scalar::ONE).to_bytes(),
            false,
        ),
    ]);
    cases
}

#[test]
fn each_case_alone_gets_its_verdict() {
    let cases = cases();
    assert_eq!(
        cases
            .iter()
            .filter(|case| case.name == "small A, small R")
            .count(),
        196
    );

    for backend in BACKENDS {
        for case in &cases {
            assert_eq!(
                backend.verify(DOMAIN, &[case.claim()]),
                case.valid,
                "{backend:?}: {}",
                case.name
            );
        }
    }
}

#[test]
fn every_kernel_gives_each_case_its_verdict_by_its_equation_and_by_tables() {
    for kernel in lantern_ed25519::Kernel::all() {
        let tables = Default::default();
        for case in cases() {
            let claims = [lantern_ed25519::Claim {
                key: &case.key.0,
                domain: DOMAIN.as_bytes(),
                message: MESSAGE,
                signature: &case.signature.0,
            }];
            let verdicts = [
                kernel.holds(&claims, &mut rand::rng()),
                kernel.holds_by_tables(&claims, &tables),
            ];
            assert_eq!(verdicts, [case.valid; 2], "{kernel:?}: {}", case.name);
        }
    }
}

/// Bug Z7380. A sender's key must get none, or strangers could fill the memory.
#[test]
fn a_lone_vote_is_checked_by_a_table_and_a_lone_transfer_is_not() {
    let network = network();
    let has_tables = |keys| format!("{network:?}").contains(&format!("Tables {{ keys: {keys} }}"));
    let signed = batch();
    signed.get(0).verify(&network).unwrap();
    assert!(has_tables(0));

    let header = signed.batch.header();
    for voter in [0, 1, 0] {
        let vote = vote(&network, voter, &header, &[]);
        Vote::verify_all(&network, &header, &[vote]).unwrap();
    }
    // One is the base point's.
    assert!(has_tables(3 * usize::from(lantern_ed25519::is_in_use())));
}

#[test]
fn a_batch_passes_exactly_when_each_of_its_cases_does() {
    let cases = cases();
    let valid: Vec<_> = cases
        .iter()
        .filter(|case| case.valid)
        .map(Case::claim)
        .collect();
    for backend in BACKENDS {
        // The sizes lie on both sides of the fast backend's eight lanes.
        for others in [1, 6, 7, 8, 16, 66] {
            for (index, case) in cases.iter().enumerate() {
                let mut claims: Vec<_> = valid
                    .iter()
                    .cycle()
                    .skip(index)
                    .take(others)
                    .copied()
                    .collect();
                claims.insert(index % (others + 1), case.claim());
                assert_eq!(
                    backend.verify(DOMAIN, &claims),
                    case.valid,
                    "{backend:?}: {}",
                    case.name
                );
            }
        }
        let mut large = valid.repeat(8);
        assert!(backend.verify(DOMAIN, &large));
        large.push(cases.last().unwrap().claim());
        assert!(!backend.verify(DOMAIN, &large));
    }
    // A wrong refusal would have handed the work to the library.
    assert_eq!(
        lantern_ed25519::is_in_use(),
        lantern_ed25519::Kernel::detect().is_some()
    );
}

#[test]
fn two_errors_that_cancel_do_not_pass_together() {
    let cases = cases();
    let pair: Vec<_> = cases
        .iter()
        .filter(|case| case.name.starts_with("s is one too"))
        .map(Case::claim)
        .collect();
    assert_eq!(pair.len(), 2);
    assert!(
        BACKENDS
            .iter()
            .all(|backend| !backend.verify(DOMAIN, &pair))
    );
}

#[test]
fn signing_is_rfc_8032_over_the_domain_and_the_message() {
    let bytes = [&[DOMAIN.len() as u8], DOMAIN.as_bytes(), MESSAGE].concat();
    let expected = ed25519_zebra::SigningKey::from([ALICE; 32]).sign(&bytes);
    assert_eq!(key(ALICE).sign(DOMAIN, MESSAGE).0, expected.to_bytes());
}

#[test]
fn a_signature_holds_under_its_own_domain_alone() {
    let signer = &address(ALICE);
    let signature = &key(ALICE).sign("ab", b"c");
    for backend in BACKENDS {
        assert!(backend.verify(
            "ab",
            &[Claim {
                signer,
                message: b"c",
                signature
            }]
        ));
        assert!(!backend.verify(
            "ax",
            &[Claim {
                signer,
                message: b"c",
                signature
            }]
        ));
        assert!(!backend.verify(
            "a",
            &[Claim {
                signer,
                message: b"bc",
                signature
            }]
        ));
    }
}

#[test]
fn a_key_is_weak_exactly_when_it_has_small_order() {
    let flips = |point: Point| {
        (0..256).map(move |bit| spoilt(&point, |copy| copy[bit / 8] ^= 1 << (bit % 8)))
    };
    let nearby = small_order().into_iter().flat_map(flips);
    for encoding in small_order()
        .into_iter()
        .chain(nearby)
        .chain(borderline_encodings())
    {
        assert_eq!(
            Address(encoding).is_weak(),
            has_small_order(&encoding),
            "{}",
            hex::encode(encoding)
        );
    }
}

#[test]
fn both_libraries_derive_the_same_keys_and_make_the_same_signatures() {
    for byte in 0..=u8::MAX {
        let conservative = lantern_protocol::SecretKey::from_seed(&[byte; 32]);
        let fast = lantern_protocol::SecretKey::from_public_seed(&[byte; 32]);
        let message = vec![byte; byte.into()];

        assert_eq!(conservative.address(), fast.address());
        assert_eq!(
            conservative.sign("test", &message),
            fast.sign("test", &message)
        );
    }
}
