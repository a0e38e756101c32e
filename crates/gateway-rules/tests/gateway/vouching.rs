//! Who is told that it may wait for a vouch.

use crate::{load::pay, scripted::Role, world::World};
use lantern_protocol::{ValidatorId, wire::Request};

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
