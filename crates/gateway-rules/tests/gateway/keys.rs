//! A gateway's feeds, while rosters give seats new keys.

use crate::{
    feed::{assert_none_missed, cursor, subscribe, trade},
    scripted::{Role, validator_key},
    world::World,
};
use lantern_gateway_rules::Input;
use lantern_protocol::*;

fn replace_key(world: &mut World, seat: ValidatorId, role: Role) {
    let (network, before) = (world.network.clone(), world.network.rosters());
    let (key, previous) = (validator_key(1_000 + before.number()), before.id());
    let descriptor = Descriptor::taking(seat, "new", &network, &key, previous, "test:1");
    let roster = Roster {
        number: before.number() + 1,
        previous,
        protocol: before.protocol(),
        descriptors: vec![descriptor.unwrap()],
    };
    let ballot = Ballot {
        lineup: LineupId::of_committee(before.committee().number()),
        ..roster.ballot(1, Step::Open)
    };
    let signatures = (0..).zip(&world.validators).map(|(signer, it)| {
        let signature = Signed::new(&network, signer, &it.key, ballot).signature;
        BallotSignature { signer, signature }
    });
    let proved = ProvedRoster {
        roster,
        turn: ballot.turn,
        step: ballot.step,
        signatures: signatures.collect(),
        lineup: ballot.lineup,
    };
    network.learn(vec![proved]).unwrap();

    world.break_links();
    (world.gateways.iter_mut()).for_each(|it| it.follow(&network.rosters()));
    let validator = &mut world.validators[usize::from(seat)];
    validator.succeed(key);
    validator.role = role;
}

/// Bug Z639. One liar's word that it has shown everything must not outlast its key, and add up with another's.
#[test]
fn liars_of_two_committees_cannot_hide_a_payment_together() {
    for (stays, newcomer_has_them) in [(true, true), (true, false), (false, true)] {
        let mut world = World::new(4, 20);
        trade(&mut world, 3);
        world.cast(0..1, Role::Censor);
        (1..4).for_each(|it| world.validators[it].pages_lost_from = 0);
        world.run(5_000);
        subscribe(&mut world, 1, 1, Some("oldest"));
        world.run(30_000);
        if !stays {
            world.input(1, Input::Unsubscribe(1));
        }

        replace_key(&mut world, 0, Role::Honest);
        replace_key(&mut world, 1, Role::Censor);
        world.validators[0].pages_lost_from = 0;
        world.validators[0].keeps = newcomer_has_them;
        world.validators[1].pages_lost_from = u64::MAX;
        world.run(1_000);
        if !stays {
            let left = cursor(&world, 1);
            subscribe(&mut world, 0, 2, Some(&left));
        }
        world.run(60_000);
        (0..4).for_each(|it| world.validators[it].pages_lost_from = u64::MAX);
        world.run(10_000);
        assert_none_missed(&world, &[1, 2]);
    }
}

/// A newcomer on its predecessor's store would read on from the place to which that liar had brought the cursor.
#[test]
fn a_place_in_a_retired_keys_feed_skips_nothing_in_its_successors() {
    let mut world = World::new(4, 20);
    trade(&mut world, 3);
    world.cast(0..1, Role::Censor);
    (1..4).for_each(|it| world.validators[it].pages_lost_from = 0);
    world.run(5_000);
    subscribe(&mut world, 1, 1, Some("oldest"));
    world.run(30_000);
    world.input(1, Input::Unsubscribe(1));

    replace_key(&mut world, 0, Role::Honest);
    world.validators[0].inherit(0);
    world.run(1_000);
    let left = cursor(&world, 1);
    subscribe(&mut world, 0, 2, Some(&left));
    world.run(60_000);
    assert_none_missed(&world, &[2]);
}
