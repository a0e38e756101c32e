//! Who is told that it may wait for a vouch.

use crate::{
    load::pay,
    scripted::{OPENING_BALANCE, Role},
    world::World,
};
use lantern_protocol::{SignedTransfer, ValidatorId, wire::Request};

/// Sends a batch of these `senders`. Returns who may wait for its vouch, and whose votes that held.
fn spared(world: &mut World, senders: std::ops::Range<u64>) -> [Vec<ValidatorId>; 2] {
    spared_in(world, pay(world, senders, 1))
}

fn spared_in(world: &mut World, transfers: Vec<SignedTransfer>) -> [Vec<ValidatorId>; 2] {
    world.effects.clear();
    world.submit(0, 1, transfers);
    world.run(400);
    let [mut spared, mut vouchers] = [Vec::new(), Vec::new()];
    for (to, request) in world.requests() {
        match request {
            Request::MayWait(_) => spared.extend(to),
            Request::Vouch(votes) => vouchers.extend(votes.iter().map(|vote| vote.voter)),
            _ => {}
        }
    }
    [spared, vouchers]
}

#[test]
fn only_f_may_wait_and_no_place_goes_to_a_validator_whose_votes_do_not_help() {
    for (role, round_trip) in [(Role::Dark, 2), (Role::Settler, 2), (Role::Honest, 2_000)] {
        let mut world = World::new(16, 100);
        world.cast(0..5, role);
        world.round_trips[..5].fill(round_trip);
        spared(&mut world, 0..1);
        assert!(spared(&mut world, 1..100)[0].is_empty(), "a small batch");

        let [spared, vouchers] = spared(&mut world, 100..600);
        assert_eq!((spared.len(), vouchers.len()), (5, 6), "{role:?}");
        assert!(spared.iter().all(|&id| id >= 5), "{role:?}: {spared:?}");
    }
}

/// Z590. Every quorum needs it, and it begins on each batch before the vouch comes.
#[test]
fn the_slowest_validator_may_wait_for_every_vouch() {
    for (size, dark) in [(4, 1), (16, 5)] {
        let mut world = World::new(size, 100);
        world.cast(0..dark, Role::Dark);
        world.laggard = (usize::from(size) - 2, 500);
        spared(&mut world, 0..100);
        for first in (100..900).step_by(100) {
            let [spared, _] = spared(&mut world, first..first + 100);
            assert!(spared.contains(&(size - 2)), "{spared:?} of {size}");
        }
    }
}

/// Z801. Honest votes that refuse so much are too long for a vouch.
#[test]
fn unfunded_transfers_leave_nobody_waiting_for_a_vouch() {
    let mut world = World::new(100, 100);
    world.cast(0..33, Role::Dark);
    spared(&mut world, 0..1);
    assert_eq!(spared(&mut world, 1..201).map(|it| it.len()), [33, 34]);

    let mut transfers = pay(&world, 201..351, 1);
    transfers.extend(pay(&world, 351..401, 2 * OPENING_BALANCE));
    let [waiting, vouchers] = spared_in(&mut world, transfers);
    assert!(
        waiting.is_empty() || !vouchers.is_empty(),
        "{} wait for a vouch that is never sent",
        waiting.len()
    );
}

/// Z802. The liar votes in time on small batches alone, so every large one still needs the starved validator.
#[test]
fn a_liar_cannot_take_the_slowest_validators_place() {
    let mut world = World::new(4, 100);
    world.laggard = (2, 500);
    let mut waiting = Vec::new();
    for first in (0..1_600).step_by(200) {
        world.round_trips[0] = 2;
        spared(&mut world, first..first + 1);
        world.round_trips[0] = 380;
        [waiting, _] = spared(&mut world, first + 1..first + 101);
    }
    assert_eq!(waiting.len(), 1);
    assert_eq!(waiting, [2], "the starved validator has no leave");
}
