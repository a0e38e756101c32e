use super::*;

#[test]
fn every_item_is_found_whatever_the_hashes() {
    let hashes: [fn(u64) -> u64; 4] = [
        |_| 0,
        |_| u64::MAX,
        |n| n << 48,
        |n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15),
    ];
    for (room, hash) in (0..300).flat_map(|room| hashes.map(|hash| (room, hash))) {
        let mut index = Index::new(room);
        while !index.is_full() {
            index.push(hash(index.count() as u64));
        }
        assert!(index.count() >= room);
        assert!(
            (0..index.count())
                .all(|place| index.places(hash(place as u64)).any(|found| found == place))
        );
        assert!(index.places(hash(1_000)).all(|place| place < index.count()));
    }
}
