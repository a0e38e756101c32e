//! Our verifier's kernel gives the verdicts of two libraries that share no code with it or with each other.
//!
//! A script puts awkward signatures among honest ones. Each library judges each of them alone. The kernel has no guard here, so
//! nothing can hide a wrong refusal. Each kernel that the processor can run is compared.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt as _};
use commonware_cryptography_curve25519::signing as commonware;
use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use lantern_ed25519::{Claim, Kernel, Tables};
use rand::{SeedableRng as _, rngs::StdRng};
use sha2::{Digest as _, Sha256, Sha512};
use std::sync::LazyLock;

const DOMAIN: &[u8] = b"lantern/fuzz";

#[derive(Clone, Debug)]
struct Signed {
    key: [u8; 32],
    message: Vec<u8>,
    signature: [u8; 64],
}

/// A point, as it is written.
#[derive(BorshSerialize, BorshDeserialize, Clone, Copy)]
enum Point {
    /// A multiple of the base point, plus one of the eight points of small order.
    Known(u16, u8),
    /// A point of small order, perhaps with its sign bit flipped.
    Small(u8),
    /// A y within 32 of zero or of 2^255, with either sign. These hold all the encodings that are not canonical.
    Borderline(u8),
    Any([u8; 32]),
}

#[derive(BorshSerialize, BorshDeserialize, Clone, Copy)]
enum Step {
    /// Signs a message of that length, as well as these points allow.
    Sign { key: Point, r: Point, length: u8 },
    /// Adds so many honest signatures.
    Honest(u8),
    /// Adds the last signature again.
    Repeat,
    /// Flips a bit of the last signature, its key or its message.
    Flip(u16),
    /// Adds the order to the last s, so many times.
    Unreduce(u8),
    /// Moves that power of two from the last s to an earlier one, so that their errors cancel.
    ShiftS { power: u8, to: u8 },
    /// Adds two signatures whose Rs are wrong by opposite points.
    ShiftR { keys: [u16; 2], by: u16 },
    /// Moves the last signature to an earlier place.
    Move(u8),
}

fn secret(number: u16) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(number.to_le_bytes()).into())
}

impl Point {
    /// With its logarithm, or zero if that is unknown.
    fn encode(self) -> ([u8; 32], Scalar) {
        let torsion = |n: u8| EIGHT_TORSION[usize::from(n % 8)];
        let with_sign = |mut bytes: [u8; 32], n: u8| {
            bytes[31] ^= n & 0x80;
            (bytes, Scalar::ZERO)
        };
        match self {
            Self::Known(number, n) => {
                let point = EdwardsPoint::mul_base(&secret(number)) + torsion(n);
                (point.compress().0, secret(number))
            }
            Self::Small(n) => with_sign(torsion(n).compress().0, n),
            Self::Borderline(n) => {
                let mut bytes = [if n & 0x40 == 0 { 0 } else { 0xff }; 32];
                bytes[0] ^= n % 32;
                with_sign(bytes, n)
            }
            Self::Any(bytes) => (bytes, Scalar::ZERO),
        }
    }
}

impl Signed {
    fn new(key: Point, r: Point, length: u8) -> Self {
        let ((key, secret), (r, nonce)) = (key.encode(), r.encode());
        let message = vec![length; length.into()];
        let hashed = [&r, &key, &[DOMAIN.len() as u8][..], DOMAIN, &message].concat();
        let s = nonce + Scalar::from_bytes_mod_order_wide(&Sha512::digest(hashed).into()) * secret;
        let signature = [r, s.to_bytes()].concat().try_into().unwrap();
        Self {
            key,
            message,
            signature,
        }
    }

    fn add_to_s(&mut self, more: Scalar) {
        let s = &mut self.signature.as_chunks_mut().0[1];
        *s = (Scalar::from_bytes_mod_order(*s) + more).to_bytes();
    }

    fn add_order_to_s(&mut self) {
        let mut carry = 1;
        for (byte, more) in self.signature[32..]
            .iter_mut()
            .zip((-Scalar::ONE).to_bytes())
        {
            carry += u16::from(*byte) + u16::from(more);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
    }

    fn claim(&self) -> Claim<'_> {
        Claim {
            key: &self.key,
            domain: DOMAIN,
            message: &self.message,
            signature: &self.signature,
        }
    }

    /// The verdict of both libraries.
    fn is_valid(&self) -> bool {
        let framed = [&[DOMAIN.len() as u8], DOMAIN, &self.message].concat();
        let signature = ed25519_zebra::Signature::from_bytes(&self.signature);
        let by_zebra = ed25519_zebra::VerificationKey::try_from(self.key)
            .is_ok_and(|key| key.verify(&signature, &framed).is_ok());

        let key = commonware::VerifyingKey::decode(Copying(&self.key[..])).unwrap();
        let signature = commonware::Signature::decode(Copying(&self.signature[..])).unwrap();
        assert_eq!(key.verify(DOMAIN, &self.message, &signature), by_zebra);
        by_zebra
    }
}

/// Some share a key.
static HONEST: LazyLock<Vec<Signed>> = LazyLock::new(|| {
    let sign = |n: u16| Signed::new(Point::Known(n % 700, 0), Point::Known(!n, 0), n as u8);
    let all: Vec<_> = (0..1024).map(sign).collect();
    assert!(all.iter().all(Signed::is_valid));
    all
});

/// Plays `step`. Each signature is marked if it is an honest one that nothing has changed.
fn play(all: &mut Vec<(Signed, bool)>, step: Step) {
    let last = all.len() - 1;
    match step {
        Step::Sign { key, r, length } => all.push((Signed::new(key, r, length), false)),
        Step::Honest(count) => {
            let honest = HONEST.iter().cycle().skip(last).take(count.into());
            all.extend(honest.map(|it| (it.clone(), true)));
        }
        Step::Repeat => all.push(all[last].clone()),
        Step::Flip(bit) => {
            let Signed {
                key,
                message,
                signature,
            } = change(all, last);
            let mut bytes: Vec<_> = key.iter_mut().chain(signature).chain(message).collect();
            let at = usize::from(bit / 8) % bytes.len();
            *bytes[at] ^= 1 << (bit % 8);
        }
        Step::Unreduce(times) => (0..=times % 16).for_each(|_| change(all, last).add_order_to_s()),
        Step::ShiftS { power, to } => {
            let amount = (0..power).fold(Scalar::ONE, |it, _| it + it);
            change(all, last).add_to_s(-amount);
            change(all, usize::from(to) % (last + 1)).add_to_s(amount);
        }
        Step::ShiftR { keys, by } => {
            for (key, error) in keys.into_iter().zip([secret(by), -secret(by)]) {
                let r = EdwardsPoint::mul_base(&error).compress().0;
                all.push((Signed::new(Point::Known(key, 0), Point::Any(r), 0), false));
            }
        }
        Step::Move(to) => all.swap(last, usize::from(to) % (last + 1)),
    }
}

fn change(all: &mut [(Signed, bool)], at: usize) -> &mut Signed {
    all[at].1 = false;
    &mut all[at].0
}

/// Each kernel agrees on the whole batch, on its valid signatures together, and on each changed one alone and among those. So do its tables.
pub fn signatures(bytes: &[u8]) {
    let mut all = vec![(HONEST[0].clone(), true)];
    crate::script(bytes).for_each(|step| play(&mut all, step));
    let judged = all
        .iter()
        .map(|(it, is_honest)| (it.claim(), *is_honest || it.is_valid()));
    let judged: Vec<_> = judged.collect();
    let random = &mut StdRng::from_seed(Sha256::digest(bytes).into());
    let changed = Vec::from_iter((0..all.len()).filter(|&at| !all[at].1));
    Kernel::all().for_each(|kernel| agrees(kernel, &judged, &changed, random));
}

fn agrees(kernel: Kernel, judged: &[(Claim<'_>, bool)], changed: &[usize], random: &mut StdRng) {
    let whole = Vec::from_iter(judged.iter().map(|it| it.0));
    let valid = Vec::from_iter(judged.iter().filter(|it| it.1).map(|it| it.0));
    assert_eq!(kernel.holds(&whole, random), valid.len() == whole.len());
    assert!(kernel.holds(&valid, random));
    let tables = Tables::default();
    let few = &valid[valid.len().saturating_sub(Tables::WORTH_IT_UP_TO + 1)..];
    assert!(kernel.holds_by_tables(few, &tables));
    for &at in changed {
        let (claim, is_valid) = judged[at];
        assert_eq!(kernel.holds(&[claim], random), is_valid, "{claim:?}");
        let mut among = few.to_vec();
        among.insert(at % (few.len() + 1), claim);
        for claims in [&[claim], &among[..]] {
            assert_eq!(
                kernel.holds_by_tables(claims, &tables),
                is_valid,
                "{claim:?}"
            );
        }
        if !is_valid {
            let mut among = valid.clone();
            among.insert(at.min(valid.len()), claim);
            assert!(!kernel.holds(&among, random), "{claim:?}");
        }
    }
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    use {Point::*, Step::*};
    let sign = |key, r| Sign {
        key,
        r,
        length: 128,
    };
    let awkward = [
        vec![sign(Known(1, 3), Known(2, 5)), Repeat, Move(1)],
        vec![sign(Small(0x81), Small(4)), sign(Small(0x80), Known(2, 1))],
        vec![
            sign(Borderline(0x52), Borderline(0xd1)),
            sign(Borderline(2), Small(0)),
        ],
        vec![sign(Known(1, 0), Borderline(0x53)), Unreduce(0)],
        vec![sign(Any([9; 32]), Any([3; 32])), Honest(1), Flip(300)],
        vec![ShiftS { power: 0, to: 0 }],
        vec![
            ShiftR {
                keys: [1, 1],
                by: 2,
            },
            ShiftR {
                keys: [1, 2],
                by: 3,
            },
        ],
    ];
    let among = |honest: &[u8], steps: &[Step]| {
        let all = honest
            .iter()
            .map(|&count| Honest(count))
            .chain(steps.iter().copied());
        all.flat_map(|step| borsh::to_vec(&step).unwrap()).collect()
    };
    // A size for each layout of the kernel's windows.
    let sizes: [&[u8]; 4] = [&[1], &[14], &[66], &[255, 100]];
    let seeds = sizes.map(|honest| awkward.each_ref().map(|steps| among(honest, steps)));
    seeds.into_iter().flatten().collect()
}
