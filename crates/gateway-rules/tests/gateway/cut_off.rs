//! A gateway soon knows that no quorum answers it, even while its links stay open.

use crate::{
    backlog::set_links,
    scripted::{Role, Scripted},
    world::{EPOCH, World},
};
use lantern_gateway_rules::{Effect, Input, Settings, SiblingMessage};
use lantern_protocol::{
    decode, encode,
    wire::{Phase, Request},
};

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
    assert_offered(world, 0);
}

/// Only this validator is soon offered a relay, though no client asks for anything.
#[track_caller]
fn assert_offered(mut world: World, validator: u16) {
    world.run(3_000);
    let offers = world
        .requests()
        .filter(|(_, it)| matches!(it, Request::OfferToRelay(_)));
    let offered = std::collections::BTreeSet::from_iter(offers.flat_map(|(to, _)| to.to_vec()));
    assert_eq!(offered, [validator].into());
}

/// Bug Z2100.
#[test]
fn a_validator_that_waits_for_its_peers_before_it_votes_is_offered_a_relay() {
    for phase in [Phase::Joining, Phase::Doubting, Phase::Recovering] {
        let mut world = World::new(4, 20);
        world.validators[1].phase = phase;
        assert_offered(world, 1);
    }
}

/// Bug Z1702. The second holder hears all that the gateway does, so a relay would bring it nothing.
#[test]
fn a_holder_that_hears_a_quorum_of_which_one_cannot_vote_is_offered_a_relay() {
    for unfit in UNFIT {
        let mut world = World::new(4, 20);
        unfit(&mut world.validators[2]);
        for (validator, status) in world.validators.iter_mut().zip([(1, 2), (1, 3)]) {
            (validator.locked, validator.peers) = status;
        }
        world.run(3_000);
        let is_offered = |id| {
            (world.requests())
                .any(|(to, it)| matches!(it, Request::OfferToRelay(_)) && to.contains(&id))
        };
        assert_eq!([0, 1].map(is_offered), [true, false]);
    }
}

/// The first gateway needs validator 0, which was `unfit` for so long that a payment went through the second. It has mended.
fn mended(unfit: fn(&mut Scripted)) -> World {
    let settings = Settings {
        siblings: 1,
        ..Settings::default()
    };
    let mut world = World::with_settings(4, 20, settings);
    set_links(&mut world, 0..1, 3..4, false);
    set_links(&mut world, 1..2, 0..4, false);
    unfit(&mut world.validators[0]);
    world.run(2_000);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 1)]);
    world.run(22_000);
    set_links(&mut world, 1..2, 0..4, true);
    world.run(3_000);
    world.submit(0, 1, vec![world.transfer(4, 0, 2, 1)]);
    world.run(1_000);
    assert_eq!(world.confirmed.len(), 1);
    (world.validators[0].role, world.validators[0].clock) = (Role::Honest, 0);
    world.run(2_000);
    world
}

/// Bug Z1704.
#[test]
fn a_validator_whose_clock_is_mended_counts_again_at_once() {
    assert!(!mended(UNFIT[2]).gateways[0].is_cut_off());
}

/// Bug Z1704. Nothing but a vote would show that this validator has mended.
#[test]
fn a_sender_comes_back_from_a_home_that_has_lost_its_quorum() {
    let mut world = mended(|it| it.role = Role::Busy);
    set_links(&mut world, 1..2, 0..4, false);
    let paid = world.transfer(3, 0, 2, 1);
    world.submit(0, 1, vec![paid]);
    world.run(3_000);
    assert!(world.confirmed.iter().any(|it| it.0 == paid.transfer));
}

/// Bug Z1705. Each further sibling that lacks the same link would add a round.
#[test]
fn a_gateway_that_needs_a_vote_which_never_comes_soon_pays_through_its_sibling() {
    let settings = Settings {
        siblings: 1,
        ..Settings::default()
    };
    let mut world = World::with_settings(4, 20, settings);
    world.cast(0..1, Role::Selective);
    set_links(&mut world, 0..1, 3..4, false);
    world.run(4_000);
    let began = world.now;
    while world.confirmed.is_empty() {
        assert!(world.now < began + 60_000, "it is never paid");
        if world.unanswered.is_empty() {
            world.submit(0, 1, vec![world.transfer(1, 0, 2, 1)]);
        }
        world.run(500);
    }
    let took = world.now - began;
    assert!(took < 12_000, "it sat out two rounds: {took} ms");
}

/// Bug Z1705. The second gateway is idle, and so believes that it has a quorum. The test plays a third, which has every link.
#[test]
fn an_idle_sibling_that_lacks_the_same_link_is_no_home() {
    let settings = Settings {
        siblings: 2,
        ..Settings::default()
    };
    let mut world = World::with_settings(4, 20, settings);
    world.cast(0..1, Role::Selective);
    set_links(&mut world, 0..2, 3..4, false);
    let (sibling, up) = (1, true);
    world.input(0, Input::SiblingLink { sibling, up });
    world.submit(0, 1, crate::load::pay(&world, 0..20, 1));

    let (salt, has_backlog, has_quorum, is_cut_off) = (7u64, false, true, false);
    let status = encode(&(0u8, salt, has_backlog, has_quorum, is_cut_off));
    for _ in 0..100 {
        world.input(0, Input::Sibling(sibling, decode(&status).unwrap()));
        world.run(100);
    }
    let passed = world.effects.iter().map(|effect| match effect {
        Effect::Tell {
            message: SiblingMessage::Pass(passed),
            ..
        } => passed.len(),
        _ => 0,
    });
    assert_eq!(
        (world.gateways[1].load().0, passed.sum()),
        (0, 20),
        "it was passed to a dead home"
    );
}
