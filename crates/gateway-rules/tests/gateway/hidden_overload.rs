//! Liars that hide an overload, and clients that feign one. `load` has the plainest cases.

use crate::{
    load::{overload, pay, share},
    scripted::Role,
    world::World,
};
use std::ops::Range;

#[test]
fn a_hidden_overload_is_found_after_a_calm_spell_and_among_several_clients_and_then_forgotten() {
    for (liar, clients) in [(Role::Nibbler, 1), (Role::Nibbler, 5), (Role::Refuser, 5)] {
        let mut world = World::new(4, 220);
        world.cast(0..1, liar);
        world.laggard = (1, 400);
        share(&mut world, clients, 1_500, 4_000);
        share(&mut world, clients, 5_000, 10_000);
        let steady = overload(&mut world, clients, 5_000, 4_000);
        println!("{liar:?}, {clients} clients: {steady:?}");
        assert!(
            steady.confirmed >= 9_000
                && steady.voting_p99 <= 1_000
                && steady.slowest_wallet <= 1_000
        );
        world.give_up(1..1 + clients);
        share(&mut world, clients, 1_500, 4_000);
        world.unconfirmed.clear();
        let (_, p99) = share(&mut world, clients, 1_500, 1_000);
        assert!(p99 <= 300 && world.codes().is_empty(), "{p99} ms");
    }
}

/// Client 1 offers 2,000 a second for 12 s. Every 10 ms `spoiler` adds `count` runs that `validators` find unfunded.
/// Checks that all of the honest ones are confirmed.
#[track_caller]
fn none_is_turned_away(world: &mut World, spoiler: u64, count: u64, validators: Range<usize>) {
    for _ in 0..1_200 {
        let first = world.now * 1_000;
        world.submit(0, 1, pay(world, first..first + 20, 1));
        let spoilt = pay(world, first + 500..first + 500 + count, 2);
        for validator in &mut world.validators[validators.clone()] {
            spoilt
                .iter()
                .for_each(|signed| validator.account(signed.transfer.sender).balance = 0);
        }
        world.submit(0, spoiler, spoilt);
        world.run(10);
    }
    world.run(1_000);
    assert_eq!(
        world
            .confirmed
            .iter()
            .filter(|(transfer, _)| transfer.amount == 1)
            .count(),
        24_000
    );
}

#[test]
fn a_client_that_feigns_one_with_half_of_all_runs_throttles_only_itself() {
    let mut world = World::new(4, 220);
    (world.round_trips[0], world.boaster) = (1_500, (0, 3_000));
    none_is_turned_away(&mut world, 2, 20, 1..2);
    assert!(
        world
            .confirmed
            .iter()
            .all(|(transfer, wait)| transfer.amount == 2 || *wait <= 300)
    );
    let spoilt = world
        .confirmed
        .iter()
        .filter(|(transfer, _)| transfer.amount == 2);
    assert!(
        spoilt.map(|(_, wait)| *wait).max() > Some(2_000),
        "a vote takes 1.5 s, so they queue too"
    );
}

#[test]
fn a_tenth_of_a_clients_senders_cannot_throttle_the_rest() {
    let mut world = World::new(4, 220);
    (world.round_trips[0], world.boaster) = (1_500, (0, 3_000));
    none_is_turned_away(&mut world, 1, 2, 1..2);
}

#[test]
fn a_short_queue_hinders_nobody_though_another_client_has_shrunk_the_second_window() {
    let mut world = World::new(7, 220);
    world.cast(0..1, Role::Nibbler);
    (world.round_trips[1], world.boaster) = (950, (1, 3_000));
    (world.round_trips[6], world.standing) = (420, (6, 200));
    none_is_turned_away(&mut world, 2, 5, 2..4);
}

#[test]
fn a_validator_that_is_only_far_gets_nobody_turned_away() {
    let mut world = World::new(4, 220);
    world.cast(0..1, Role::Nibbler);
    (world.round_trips[1], world.standing) = (900, (1, 200));
    none_is_turned_away(&mut world, 2, 0, 0..0);
}

/// A slow liar claims a queue, and its votes are of no use. Client 1 offers 2,000 honest transfers a second for 24 s,
/// mixed with as many as `spoilt` says at each step, which one honest validator finds unfunded. Other clients have such
/// runs too, and keep the second window shrunk. Returns how many of the honest ones were confirmed.
fn honest_among(spoilt: impl Fn(u64) -> u64) -> usize {
    let mut world = World::new(4, 220);
    world.cast(0..1, Role::WrongBatch);
    (world.round_trips[0], world.boaster) = (1_500, (0, 3_000));
    for step in 0..2_400 {
        let first = world.now * 1_000;
        let mut mixed = pay(&world, first + 100..first + 100 + spoilt(step), 2);
        let own = pay(&world, first + 950..first + 956, 2);
        for it in mixed.iter().chain(&own[1..]) {
            world.validators[1].account(it.transfer.sender).balance = 0;
        }
        mixed.extend(pay(&world, first..first + 20, 1));
        world.submit(0, 1, mixed);
        world.submit(0, 1_000 + step, own);
        world.run(10);
    }
    world.run(1_000);
    world
        .confirmed
        .iter()
        .filter(|(transfer, _)| transfer.amount == 1)
        .count()
}

#[test]
fn a_run_that_is_sent_again_and_again_is_held_up_once() {
    assert_eq!(honest_among(|_| 1), 48_000);
}

#[test]
fn one_burst_costs_a_client_only_a_few_seconds() {
    let confirmed = honest_among(|step| if step == 1_130 { 700 } else { 0 });
    assert!(confirmed >= 48_000 - 4 * 2_000, "{confirmed}");
}
