//! Known answers, which catch a faulty compiler, processor or hypervisor at each start.

use crate::{Check, Claim, Tables, windows::Layout};
use rand::{SeedableRng as _, rngs::StdRng};

/// A claim that owns its bytes.
#[derive(Clone)]
pub struct Sample {
    pub key: [u8; 32],
    pub message: Vec<u8>,
    pub signature: [u8; 64],
}

impl Sample {
    pub fn signed(signer: u8, message: Vec<u8>) -> Self {
        let key = ed25519_zebra::SigningKey::from([signer; 32]);
        let mut sample = Self {
            key: key.verification_key().into(),
            message,
            signature: [0; 64],
        };
        let mut signed = Vec::new();
        sample.claim().write_signed(&mut signed);
        sample.signature = key.sign(&signed).to_bytes();
        sample
    }

    pub fn claim(&self) -> Claim<'_> {
        Claim {
            key: &self.key,
            domain: b"self-test",
            message: &self.message,
            signature: &self.signature,
        }
    }
}

/// Enough to use every lane of the hash and of the decoder. Some share a key, and they take from one to three blocks to hash.
/// In the last, A and R have order 4. A is written as p, and s is zero.
pub fn valid() -> Vec<Sample> {
    let signed = |n: u8| Sample::signed(n % 7, vec![n; 25 * usize::from(n)]);
    let mut p = [0xff; 32];
    (p[0], p[31]) = (0xed, 0x7f);
    let odd = Sample {
        key: p,
        message: Vec::new(),
        signature: [0; 64],
    };
    (0..9).map(signed).chain([odd]).collect()
}

/// Each spoils [`valid`].
pub const FORGERIES: [fn(&mut [Sample]); 5] = [
    |all| all[8].message[0] ^= 1,
    // -R for R.
    |all| all[3].signature[31] ^= 0x80,
    // Two errors that would cancel without weights.
    |all| {
        all[0].signature[32] += 1;
        all[7].signature[32] -= 1;
    },
    // No point has a y of 2.
    |all| all[9].signature[0] = 2,
    // The order, for zero.
    |all| {
        let low = 0x14def9dea2f79cd65812631a5cf5d3ed_u128.to_le_bytes();
        all[9].signature[32..48].copy_from_slice(&low);
        all[9].signature[63] = 0x10;
    },
];

/// Whether `kernel` accepts the valid signatures and refuses each forgery, in every layout and by tables.
pub fn passes(kernel: &dyn Check) -> bool {
    // These signatures were not made to suit any weights, so the weights need not be secret.
    let mut random = StdRng::seed_from_u64(0);
    let tables = Tables::default();
    let mut gives = |verdict, samples: &[Sample]| {
        let claims: Vec<_> = samples.iter().map(Sample::claim).collect();
        let mut layouts = Layout::ALL.into_iter();
        layouts.all(|layout| kernel.check(&claims, Some(layout), &mut random) == verdict)
            && kernel.check_by_tables(&claims, &tables) == verdict
    };

    let valid = valid();
    gives(true, &valid)
        && FORGERIES.iter().all(|forge| {
            let mut samples = valid.clone();
            forge(&mut samples);
            gives(false, &samples)
        })
}
