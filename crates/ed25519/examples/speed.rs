//! Times each kernel beside `ed25519-zebra`, in turns: `cargo run --release -p lantern-ed25519 --example speed`.

use ed25519_zebra::{Signature, SigningKey, VerificationKeyBytes, batch};
use lantern_ed25519::{Claim, Kernel, Tables};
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

    let tables = &Tables::default();
    let mut checks: Vec<(String, Box<Check<'_>>)> = vec![("library".into(), Box::new(library))];
    for kernel in Kernel::all() {
        let equation = move |claims: &[Claim<'_>]| kernel.holds(claims, &mut rand::rng());
        let by_tables = move |claims: &[Claim<'_>]| kernel.holds_by_tables(claims, tables);
        checks.push((format!("{kernel:?}"), Box::new(equation)));
        checks.push(("its tables".into(), Box::new(by_tables)));
    }

    println!("µs a signature, median and best");
    for size in [1, 8, 30, 67, 300, 2048] {
        let mut times = vec![Vec::new(); checks.len()];
        for _ in 0..40 {
            for ((_, check), times) in checks.iter().zip(&mut times) {
                let started = Instant::now();
                assert!(check(&claims[..size]));
                times.push(started.elapsed().as_secs_f64() * 1e6 / size as f64);
            }
        }
        print!("{size:5}:");
        for ((name, _), mut times) in checks.iter().zip(times) {
            times.sort_by(f64::total_cmp);
            print!("  {name} {:6.2} {:6.2}", times[times.len() / 2], times[0]);
        }
        println!();
    }
}
