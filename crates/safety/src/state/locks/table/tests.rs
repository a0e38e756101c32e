use super::*;
use crate::Hasher;
use std::collections::BTreeSet;

fn is_numbered(wanted: u64) -> impl Fn(&u64) -> bool {
    move |number| *number == wanted
}

#[test]
fn it_holds_what_a_set_would_however_hashes_collide_and_wrap_round() {
    let hasher = Hasher::with_seeds(1, 2, 3, 4);
    let hashes: [&dyn Fn(u64) -> u64; 3] = [
        &|_| u64::MAX,
        &|number| (number % 7).wrapping_sub(4),
        &|number| hasher.hash_one(number),
    ];

    for hash in hashes {
        let mut table = Table::new();
        let mut model = BTreeSet::new();
        for step in 0..5_000_u64 {
            let number = hasher.hash_one((step, 0)) % 70;
            let found = table.find(hash(number), is_numbered(number));
            assert_eq!(found.is_some(), model.remove(&number));

            if let Some(place) = found {
                table.remove(place);
            } else {
                table.insert(hash(number), number);
                model.insert(number);
            }
            assert_eq!(
                (table.len(), table.iter().count()),
                (model.len(), model.len())
            );
        }
    }
}

#[test]
fn it_shrinks_again_and_loses_nothing() {
    let hasher = Hasher::with_seeds(1, 2, 3, 4);
    let numbers = 0..4 * SMALL_SIZE as u64;
    let mut table = Table::new();
    for number in numbers.clone() {
        table.insert(hasher.hash_one(number), number);
    }

    for number in numbers {
        let place = table.find(hasher.hash_one(number), is_numbered(number));
        table.remove(place.unwrap());
    }
    assert_eq!(table.buckets.len(), SMALL_SIZE);
    assert!(table.buckets.iter().all(|bucket| bucket.passed_on == 0));
}

#[test]
fn a_bucket_of_locks_is_one_cache_line() {
    assert_eq!(size_of::<Bucket<crate::Locked>>(), 64);
}
