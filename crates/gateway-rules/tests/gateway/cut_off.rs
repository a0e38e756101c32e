//! A gateway soon knows that no quorum answers it, even while its links stay open.

use crate::world::World;

/// Four validators, 200 ms away, of which `count` stall just before a transfer comes.
fn stalled(count: usize) -> World {
    let mut world = World::new(4, 200);
    world.run(2_500);
    assert!(!world.gateways[0].is_cut_off());
    (0..count).for_each(|validator| world.stall(validator, 3_000));
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 1)]);
    world
}

#[test]
fn total_silence_shows_soon_after_one_round_trip_and_the_queue_is_kept() {
    let mut world = stalled(4);
    world.run(300);
    assert!(!world.gateways[0].is_cut_off());
    world.run(100);
    assert!(world.gateways[0].is_cut_off());
    world.run(3_000);
    assert!(!world.gateways[0].is_cut_off());
    assert_eq!((world.confirmed.len(), world.codes()), (1, vec![]));
}

#[test]
fn a_short_stall_of_one_needed_validator_sends_no_wallet_away() {
    let mut world = stalled(2);
    world.run(1_000);
    assert!(!world.gateways[0].is_cut_off());
    world.cast(0..2, crate::scripted::Role::Dark);
    world.run(1_900);
    assert!(world.gateways[0].is_cut_off());
}
