//! A gateway soon knows that no quorum answers it, even while its links stay open.

use crate::{
    backlog::set_links,
    scripted::{Role, Scripted},
    world::{EPOCH, World},
};
use lantern_gateway_rules::Settings;
use lantern_protocol::wire::{Phase, Request};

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
    world.cast(0..2, Role::Dark);
    world.run(1_900);
    assert!(world.gateways[0].is_cut_off());
}

/// Ways in which a validator answers, and says that it cannot vote.
const UNFIT: [fn(&mut Scripted); 3] = [
    |it| (it.role, it.phase) = (Role::Joining, Phase::Recovering),
    |it| (it.role, it.phase) = (Role::Busy, Phase::Full),
    |it| (it.role, it.clock) = (Role::Busy, EPOCH - 5_000),
];

/// Bug Z1018.
#[test]
fn validators_that_answer_and_cannot_vote_are_no_quorum() {
    for unfit in UNFIT {
        let mut world = World::new(4, 20);
        for count in 1..=2 {
            unfit(&mut world.validators[count]);
            world.run(2_000);
            assert_eq!(world.gateways[0].is_cut_off(), count == 2);
        }
    }
}

/// Bugs Z1014 and Z1010. Only the second gateway reaches three that vote.
#[test]
fn a_gateway_with_a_quorum_of_links_and_not_of_voters_pays_through_its_sibling() {
    for unfit in UNFIT {
        let settings = Settings {
            siblings: 1,
            ..Settings::default()
        };
        let mut world = World::with_settings(4, 20, settings);
        unfit(&mut world.validators[0]);
        set_links(&mut world, 0..1, 3..4, false);
        world.run(4_000);
        world.submit(0, 1, crate::load::pay(&world, 0..20, 1));
        world.run(1_000);
        assert_eq!((world.confirmed.len(), world.codes()), (20, vec![]));

        // Nor is it a home in its sibling's backlog.
        world.cost_us = 200;
        world.submit(1, 1, crate::load::pay(&world, 20..15_000, 1));
        world.run(4_500);
        assert_eq!(world.confirmed.len(), 15_000);
        assert_eq!(world.gateways[0].meter().batched, 0);
    }
}

/// Bug Z1015.
#[test]
fn a_validator_that_holds_locks_and_reaches_too_few_peers_is_offered_a_relay() {
    let mut world = World::new(4, 20);
    for (validator, status) in world.validators.iter_mut().zip([(1, 1), (1, 2), (0, 0)]) {
        (validator.locked, validator.peers) = status;
    }
    world.run(3_000);
    let offers = world
        .requests()
        .filter(|(_, it)| matches!(it, Request::OfferToRelay(_)));
    let offered = std::collections::BTreeSet::from_iter(offers.flat_map(|(to, _)| to.to_vec()));
    assert_eq!(offered, [0].into());
}
