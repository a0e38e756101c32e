//! Every target on the stable compiler: its seeds, then a fixed number of blind mutations of them.

use lantern_fuzz::{TARGETS, Target};
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng};

const MUTATIONS: usize = 1500;

fn mutate(bytes: &mut Vec<u8>, other: &[u8], random: &mut StdRng) {
    let at = random.random_range(0..=bytes.len());
    let end = bytes.len().min(at + random.random_range(1..=8));
    match random.random_range(0..5) {
        0 => bytes[at..end]
            .iter_mut()
            .take(1)
            .for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
        1 => bytes[at..end].fill([0, 0x7f, 0xff][random.random_range(0..3)]),
        2 => drop(bytes.drain(at..end)),
        3 => bytes.insert(at, random.random()),
        _ => drop(
            bytes.splice(
                at..,
                other[random.random_range(0..=other.len())..]
                    .iter()
                    .copied(),
            ),
        ),
    }
}

fn survive(Target { name, run, seeds }: &Target) {
    let seeds = seeds();
    let mut random = StdRng::seed_from_u64(0);
    let mutations = (0..MUTATIONS).map(|_| {
        let [mut bytes, other] =
            [(); 2].map(|()| seeds[random.random_range(0..seeds.len())].clone());
        (0..random.random_range(1..=3)).for_each(|_| mutate(&mut bytes, &other, &mut random));
        bytes
    });
    for input in seeds.iter().cloned().chain(mutations) {
        assert!(
            std::panic::catch_unwind(|| run(&input)).is_ok(),
            "{name} failed on {}",
            hex::encode(&input)
        );
    }
}

#[test]
fn every_target_survives_mutations_of_its_seeds() {
    std::thread::scope(|scope| {
        TARGETS
            .iter()
            .for_each(|target| _ = scope.spawn(|| survive(target)))
    });
}
