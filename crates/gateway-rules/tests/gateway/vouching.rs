//! Validators that wait for vouches: those that are behind, and those that are told that they may.

use crate::{
    load::{pay, share},
    scripted::Role,
    world::World,
};
use lantern_protocol::{ValidatorId, wire::Request};

/// Z590. A validator that every quorum needs keeps up if it has vouches. It waits 200 ms for each, and then takes 250 more.
#[test]
fn a_needed_validator_may_stay_far_enough_behind_to_be_vouched_for() {
    let mut world = World::new(4, 200);
    world.cast(0..1, Role::Dark);
    world.round_trips[1] = 650;
    world.standing = (1, 450);
    share(&mut world, 1, 8_000, 6_000);
    let (confirmed, p99) = share(&mut world, 1, 8_000, 2_000);
    assert!(confirmed >= 15_000 && p99 < 1_000, "{confirmed}, {p99} ms");
}

/// Sends a batch of these `senders`. Returns who may wait for its vouch, and whose votes that held.
fn spared(world: &mut World, senders: std::ops::Range<u64>) -> [Vec<ValidatorId>; 2] {
    world.effects.clear();
    world.submit(0, 1, pay(world, senders, 1));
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
fn fewer_than_f_may_wait_and_no_place_goes_to_a_validator_whose_votes_do_not_help() {
    for (role, round_trip) in [(Role::Dark, 2), (Role::Settler, 2), (Role::Honest, 2_000)] {
        let mut world = World::new(16, 100);
        world.cast(0..5, role);
        world.round_trips[..5].fill(round_trip);
        spared(&mut world, 0..1);
        assert!(spared(&mut world, 1..100)[0].is_empty(), "a small batch");

        let [spared, vouchers] = spared(&mut world, 100..600);
        assert_eq!((spared.len(), vouchers.len()), (4, 6), "{role:?}");
        assert!(spared.iter().all(|&id| id >= 5), "{role:?}: {spared:?}");
    }
}
