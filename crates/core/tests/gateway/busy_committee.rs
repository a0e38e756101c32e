//! A large committee that is short of processor time. Each message costs it much, however little that holds (Z14).

use crate::{
    load::pay,
    world::{World, wallet},
};
use lantern_core::gateway::{Call, Effect, Input};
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
fn but_not_for_idle_ones() {
    let slowest = slowest_at(0);
    assert!(slowest < 50, "a payment took {slowest} ms");
}

#[test]
fn barriers_that_trickle_in_are_passed_on_together() {
    let mut world = World::new(100, 10);
    // The last third answer one by one, from two seconds on. Nobody can finish the read yet.
    for late in 0..33 {
        world.stall(67 + late, 2_000 + 100 * late as u64);
    }
    (world.validators.iter_mut()).for_each(|validator| validator.reads_out = false);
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
    world.run(4_400);

    let forwardings = (world.requests())
        .filter(|(_, request)| matches!(request, Request::AwaitBarriers(_)))
        .count();
    assert!(forwardings <= 8, "it passed them on {forwardings} times");

    (world.validators.iter_mut()).for_each(|validator| validator.reads_out = true);
    world.run(1_500);
    let is_answer = |effect: &Effect| matches!(effect, Effect::Answered { result: Ok(_), .. });
    assert!(world.effects.iter().any(is_answer));
}
