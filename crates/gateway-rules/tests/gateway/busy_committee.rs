//! A large committee that is short of processor time. Each message costs it much, however little that holds (Z14).

use crate::{
    backlog::set_links,
    load::pay,
    scripted::{ACCOMPLICES_AMOUNT, Role},
    world::{World, wallet},
};
use lantern_gateway_rules::{Call, Effect, Input};
use lantern_protocol::{Millis, Query, wire::Request};

/// The slowest of the last 100 in ten seconds of payments, if each batch takes validators so long.
fn slowest_at(batch_cost_ms: u64) -> Millis {
    let mut world = World::new(40, 10);
    world.batch_cost_us = 1_000 * batch_cost_ms;
    for payer in 0..500 {
        world.submit(0, 1, pay(&world, payer..payer + 1, 1));
        world.run(20);
    }
    world.run(10_000);
    assert_eq!(world.confirmed.len(), 500);
    let last = world.confirmed[400..].iter().map(|(_, wait)| *wait);
    last.max().unwrap()
}

#[test]
fn batches_grow_fewer_until_busy_validators_keep_up() {
    let slowest = slowest_at(80);
    assert!(slowest < 1_000, "a payment took {slowest} ms");
}

#[test]
fn batches_are_not_held_back_for_idle_validators() {
    let slowest = slowest_at(0);
    assert!(slowest < 50, "a payment took {slowest} ms");
}

/// Z74. Nobody is busy. One honest validator has locked a rival of each of an accomplice's payments, so those need a liar's
/// vote, which comes two seconds late.
#[test]
fn batches_are_not_held_back_for_a_liar_whose_accomplice_gets_late_receipts() {
    const LIAR: usize = 39;
    let mut world = World::new(40, 10);
    world.cast(27..LIAR, Role::Dark);
    world.cast(LIAR..40, Role::Selective);
    world.round_trips[LIAR] = 2_000;
    for payer in 0..300 {
        world.submit(0, 1, pay(&world, payer..payer + 1, 1));
        if payer % 5 == 0 {
            let accomplice = 1_000 + payer..1_001 + payer;
            let rival = pay(&world, accomplice.clone(), 2)[0];
            world.validators[0].lock(rival);
            world.submit(0, 2, pay(&world, accomplice, ACCOMPLICES_AMOUNT));
        }
        world.run(20);
    }
    world.run(3_000);
    assert_eq!(world.confirmed.len(), 360);
    let honest = world.confirmed.iter().filter(|(paid, _)| paid.amount == 1);
    let slowest = honest.map(|(_, wait)| *wait).max().unwrap();
    assert!(slowest < 70, "a payment took {slowest} ms");
}

fn begin_a_read(world: &mut World) {
    let query = Query {
        account: wallet(1).address(),
        nonce: Default::default(),
    };
    let (client, ticket, call) = (0, 0, Call::Read(query));
    world.input(
        0,
        Input::Call {
            client,
            ticket,
            call,
        },
    );
}

fn forwardings(world: &World) -> usize {
    let requests = world.requests();
    (requests.filter(|(_, request)| matches!(request, Request::AwaitBarriers(_)))).count()
}

fn is_answered(world: &World) -> bool {
    let is_answer = |effect: &Effect| matches!(effect, Effect::Answered { result: Ok(_), .. });
    world.effects.iter().any(is_answer)
}

#[test]
fn barriers_that_trickle_in_are_passed_on_together() {
    let mut world = World::new(100, 10);
    // The last third answer one by one, from two seconds on. Nobody can finish the read yet.
    for late in 0..33 {
        world.stall(67 + late, 2_000 + 100 * late as u64);
    }
    (world.validators.iter_mut()).for_each(|validator| validator.reads_out = false);
    begin_a_read(&mut world);
    world.run(4_400);

    let forwardings = forwardings(&world);
    assert!(forwardings <= 8, "it passed them on {forwardings} times");

    (world.validators.iter_mut()).for_each(|validator| validator.reads_out = true);
    world.run(1_500);
    assert!(is_answered(&world));
}

/// How often barriers are passed on again, in the first four seconds of a read that nobody can finish yet.
fn forwardings_in_a_slow_read(is_link_reopened: bool) -> usize {
    let mut world = World::new(4, 10);
    (world.validators.iter_mut()).for_each(|validator| validator.reads_out = false);
    begin_a_read(&mut world);
    world.run(1_000);
    world.effects.clear();
    if is_link_reopened {
        set_links(&mut world, 0..1, 0..1, false);
        set_links(&mut world, 0..1, 0..1, true);
    }
    world.run(3_000);
    let count = forwardings(&world);

    // Whatever else may have lost them, they are sent again in time for the caller.
    (world.validators.iter_mut()).for_each(|validator| validator.reads_out = true);
    world.run(2_100);
    assert!(is_link_reopened || is_answered(&world));
    count
}

#[test]
fn a_slow_read_does_not_repeat_all_barriers_with_every_question() {
    assert_eq!(forwardings_in_a_slow_read(false), 0);
    assert_eq!(forwardings_in_a_slow_read(true), 1);
}
