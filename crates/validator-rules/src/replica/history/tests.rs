use super::*;
use crate::replica::tests::a_permit;

#[test]
fn a_generation_finds_every_slot_whether_or_not_it_is_indexed_yet() {
    let hash = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut generation = Generation::new(FIRST_GENERATION, 1);
    for count in 1..=FIRST_GENERATION as u64 {
        generation.push(Settled {
            slot: hash(count - 1),
            record: LogIndex(count),
            permit: None,
        });

        for number in 0..count + 10 {
            let found = generation.find(hash(number)).map(|(found, _)| found.record);
            assert_eq!(found, (number < count).then(|| LogIndex(number + 1)));
        }
    }
    assert!(generation.is_full());
}

#[test]
fn generations_double_and_the_oldest_is_forgotten() {
    let slot = |sequence: usize| Slot {
        sender: lantern_protocol::Address([1; 32]),
        sequence: sequence as u64,
    };
    let mut history = History::new(Hasher::with_seeds(1, 2, 3, 4), 2);
    let permit = Some(a_permit());
    for sequence in 0..7 * FIRST_GENERATION - 1 {
        history.push(slot(sequence), LogIndex(0), permit);
    }

    // The second generation is full, and the third nearly so.
    let kept = |sequence| {
        (
            history.record(slot(sequence)),
            history.permit(slot(sequence)),
        )
    };
    assert!((0..FIRST_GENERATION).all(|sequence| kept(sequence) == (None, None)));
    let mut later = FIRST_GENERATION..7 * FIRST_GENERATION - 1;
    assert!(later.all(|sequence| kept(sequence) == (Some(LogIndex(0)), permit)));

    let places = history.places();
    assert_eq!(
        places,
        FIRST_GENERATION as u64 + 1..=7 * FIRST_GENERATION as u64 - 1
    );
    let is_placed = |place: u64| history.place(slot(place as usize - 1)) == Some(place);
    assert!(places.into_iter().all(is_placed));
}

#[test]
fn with_memory_to_spare_a_slot_is_kept_until_wallets_have_retried_and_no_longer() {
    let slot = |sequence| lantern_protocol::Slot {
        sender: lantern_protocol::Address([1; 32]),
        sequence,
    };
    let scale = Scale::new(31 << 30, 40_000_000);
    let most = scale.times(crate::tuning::replica::HISTORY_GENERATIONS);
    assert!(
        (most - 1) * LARGEST_GENERATION >= 55_000_000,
        "four retries at a million a second"
    );

    let mut history = History::new(Hasher::with_seeds(1, 2, 3, 4), 2);
    history.allow(scale);
    (0..4 * FIRST_GENERATION as u64).for_each(|nth| history.push(slot(nth), LogIndex(0), None));

    let oldest_places = [1_000, 60_999, 61_000, 900_000].map(|now| {
        history.forget_old(Instant(now));
        *history.places().start() as usize - 1
    });
    assert_eq!(oldest_places, [0, 0, FIRST_GENERATION, FIRST_GENERATION]);
}
