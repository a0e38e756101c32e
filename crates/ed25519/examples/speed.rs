//! Times the kernel beside `ed25519-zebra`, in turns: `cargo run --release -p lantern-ed25519 --example speed`.

use ed25519_zebra::{Signature, SigningKey, VerificationKeyBytes, batch};
use lantern_ed25519::{Claim, Tables};
use std::time::Instant;

type Check<'a> = dyn Fn(&[Claim<'_>]) -> bool + 'a;

fn library(claims: &[Claim<'_>]) -> bool {
    let (mut batch, mut signed) = (batch::Verifier::new(), Vec::new());
    for claim in claims {
        signed.clear();
        claim.write_signed(&mut signed);
        let key = VerificationKeyBytes::from(*claim.key);
        batch.queue((key, Signature::from_bytes(claim.signature), &signed));
    }
    batch.verify(rand::rng()).is_ok()
}

fn kernel(claims: &[Claim<'_>]) -> bool {
    lantern_ed25519::verify(claims, &mut rand::rng()).expect("the kernel needs AVX-512 IFMA")
}

fn main() {
    // Each has a key of its own, and is as long as a transfer.
    let (domain, message) = (b"lantern/transfer", &[7; 128]);
    let signed = [&[domain.len() as u8], &domain[..], message].concat();
    let keys = (0..2048).map(|_| SigningKey::from(rand::random::<[u8; 32]>()));
    let sign = |key: SigningKey| (key.verification_key().into(), key.sign(&signed).to_bytes());
    let pairs: Vec<([u8; 32], [u8; 64])> = keys.map(sign).collect();
    let claims = Vec::from_iter(pairs.iter().map(|(key, signature)| Claim {
        key,
        domain,
        message,
        signature,
    }));

    let tables = Tables::default();
    let by_tables =
        |claims: &[Claim<'_>]| lantern_ed25519::verify_by_tables(claims, &tables) == Some(true);
    let checks: [&Check<'_>; 3] = [&library, &kernel, &by_tables];

    println!("µs a signature, median and best");
    for size in [1, 4, 8, 30, 67, 150, 300, 500, 2048] {
        let mut times = checks.map(|_| Vec::new());
        for _ in 0..100 {
            for (check, times) in checks.iter().zip(&mut times) {
                let started = Instant::now();
                assert!(check(&claims[..size]));
                times.push(started.elapsed().as_secs_f64() * 1e6 / size as f64);
            }
        }
        let [library, kernel, tables] = times.map(|mut times| {
            times.sort_by(f64::total_cmp);
            format!("{:6.2} {:6.2}", times[times.len() / 2], times[0])
        });
        println!("{size:5}: library {library}, kernel {kernel}, tables {tables}");
    }
}
