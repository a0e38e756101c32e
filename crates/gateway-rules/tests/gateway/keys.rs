//! A gateway's feeds, while rosters give seats new keys.

use crate::{
    feed::{assert_none_missed, cursor, subscribe, trade},
    scripted::{OPENING_BALANCE, Role, validator_key},
    world::{World, wallet},
};
use lantern_gateway_rules::Input;
use lantern_protocol::{wire::Request, *};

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

/// Validator 0 has a new key, and says that it is catching up.
fn beside_a_newcomer() -> World {
    let mut world = World::new(4, 100);
    replace_key(&mut world, 0, Role::Joining);
    world.validators[0].phase = wire::Phase::Recovering;
    world.run(2_000);
    world
}

/// Bug KN10.
#[test]
fn a_newcomer_gets_no_batch_or_certificate_until_it_votes() {
    let mut world = beside_a_newcomer();
    let sent_after_paying = |world: &mut World, sequence| {
        world.effects.clear();
        world.submit(0, 1, vec![world.transfer(1, sequence, 2, 1)]);
        world.run(3_000);
        let requests = world.requests().filter(|(to, _)| to.contains(&0));
        let is_of_a_round = |it: &_| matches!(it, Request::Vote(_) | Request::Certify(_));
        requests.filter(|(_, it)| is_of_a_round(it)).count()
    };
    world.stall(1, 2_000);
    assert_eq!(sent_after_paying(&mut world, 0), 0);

    world.validators[0].role = Role::Honest;
    world.validators[0].phase = wire::Phase::Voting;
    world.run(1_200);
    assert_eq!(sent_after_paying(&mut world, 1), 2);
    assert_eq!(world.confirmed.len(), 2);
}

/// Bug KN10. A quorum needs validator 1, which hears a moment late of the money of a quarter of the senders.
#[test]
fn refused_runs_do_not_wait_for_a_newcomers_vote() {
    let mut world = beside_a_newcomer();
    let believe = |world: &mut World, balance| {
        (0..10).for_each(|it| world.validators[1].account(wallet(it).address()).balance = balance)
    };
    believe(&mut world, 0);
    let transfers = (0..40).map(|from| world.transfer(from, 0, 9_999, 1));
    world.submit(0, 1, transfers.collect());
    world.run(100);
    believe(&mut world, OPENING_BALANCE);
    world.run(6_000);
    assert_eq!(world.confirmed.len(), 40);
    assert!(world.slowest() < 500, "{}", world.slowest());
}

#[test]
fn a_newcomer_that_begins_to_vote_gets_the_batches_that_wait_for_it() {
    let mut world = beside_a_newcomer();
    world.cast(1..2, Role::Dark);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 1)]);
    world.run(100);
    world.validators[0].role = Role::Honest;
    world.validators[0].phase = wire::Phase::Voting;
    world.run(2_000);
    assert_eq!(world.confirmed.len(), 1);
}
