//! While validators keep up, a payment waits for nothing but the next batch.

use crate::{
    backlog::{batched, waits_of},
    load::pay,
    scripted::{OPENING_BALANCE, Role},
    world::World,
};
use lantern_protocol::{
    Millis,
    api::{Code, QueueCause},
    wire::Request,
};
use std::ops::Range;

/// One validator is dark, one is beside the gateway, and two are across the world.
fn wide_area() -> World {
    let mut world = World::new(4, 2);
    world.round_trips[2..].fill(220);
    world.cast(0..1, Role::Dark);
    world.run(11_000);
    world
}

/// In each step of 10 ms, one busy sender pays 2, and ten others pay 1. Returns the longest wait that ended meanwhile.
fn pay_beside_a_busy_sender(world: &mut World, steps: Range<u64>) -> Millis {
    world.confirmed.clear();
    for step in steps {
        let mut transfers = pay(world, 10 * (step + 1)..10 * (step + 2), 1);
        transfers.push(world.transfer(1, step, 2, 2));
        world.submit(0, 1, transfers);
        world.run(10);
    }
    world.slowest()
}

#[test]
fn a_busy_sender_among_others_waits_only_for_the_next_batch() {
    let mut world = wide_area();
    pay_beside_a_busy_sender(&mut world, 0..100);
    let slowest = pay_beside_a_busy_sender(&mut world, 100..200);
    assert!(slowest <= 220 + 25, "{slowest} ms");
    assert!(batched(&world) <= 2 * 2_200 + 500, "{}", batched(&world));
}

/// Each batch must repeat nearly twice as much as is new in it.
#[test]
fn a_sender_of_a_fifth_of_all_payments_goes_in_every_batch_of_a_large_committee() {
    let mut world = World::new(100, 220);
    for step in 0..200 {
        if step == 100 {
            world.confirmed.clear();
        }
        let mut transfers = pay(&world, 8 * (step + 1)..8 * (step + 2), 1);
        transfers.extend([0, 1].map(|nth| world.transfer(1, 2 * step + nth, 2, 2)));
        world.submit(0, 1, transfers);
        world.run(10);
    }
    assert!(world.confirmed.len() >= 450);
    assert!(world.slowest() <= 220 + 25, "{} ms", world.slowest());
}

#[test]
fn the_farthest_validators_are_sent_a_request_first() {
    let mut world = wide_area();
    world.round_trips[2] = 140;
    pay_beside_a_busy_sender(&mut world, 0..100);
    let mut to = [1, 2, 3];
    world.gateways[0].order_for_sending(&mut to);
    assert_eq!(to, [3, 2, 1]);
}

/// Z7360.
#[test]
fn a_far_liar_is_sent_a_request_after_those_whose_votes_are_needed() {
    let mut world = World::new(4, 2);
    world.round_trips.copy_from_slice(&[220, 2, 140, 200]);
    world.cast(0..1, Role::Refuser);
    world.run(11_000);
    pay_beside_a_busy_sender(&mut world, 0..100);
    let mut to = [0, 1, 2, 3];
    world.gateways[0].order_for_sending(&mut to);
    assert_eq!(to, [3, 2, 1, 0]);
}

#[test]
fn a_pause_of_a_needed_validator_slows_no_later_payment() {
    let mut world = wide_area();
    pay_beside_a_busy_sender(&mut world, 0..100);
    world.stall(2, 400);
    assert!(pay_beside_a_busy_sender(&mut world, 100..155) >= 500);
    let slowest = pay_beside_a_busy_sender(&mut world, 155..160);
    assert!(slowest <= 220 + 150, "{slowest} ms");
    pay_beside_a_busy_sender(&mut world, 160..180);
    let slowest = pay_beside_a_busy_sender(&mut world, 180..230);
    assert!(slowest <= 220 + 25, "{slowest} ms");
}

#[test]
fn a_pause_of_a_needed_validator_leaves_the_window_a_span_of_the_load() {
    let mut world = wide_area();
    world.cost_us = 50;
    for step in 0..200 {
        if step == 100 {
            world.stall(2, 500);
        }
        world.submit(0, 1, pay(&world, 30 * step..30 * (step + 1), 1));
        for _ in 0..10 {
            world.run(1);
            let window = world.gateways[0].load().1;
            assert!(window >= 1_500, "{window}");
        }
    }
}

/// Of a round trip of 300 ms, 80 are a needed validator's queue, which does not grow.
#[test]
fn a_short_queue_costs_a_busy_sender_no_second_round_trip() {
    let mut world = wide_area();
    pay_beside_a_busy_sender(&mut world, 0..100);
    (world.round_trips[2], world.standing) = (300, (2, 80));
    pay_beside_a_busy_sender(&mut world, 100..300);
    let slowest = pay_beside_a_busy_sender(&mut world, 300..400);
    assert!(slowest <= 300 + 100, "{slowest} ms");
}

/// They are near, and begin to vote just ahead of the far honest ones. So every receipt holds votes that seem to have queued.
#[test]
fn liars_that_feign_a_queue_neither_hold_batches_back_nor_stop_repeats() {
    let mut world = World::new(7, 2);
    world.round_trips[5..].fill(220);
    pay_beside_a_busy_sender(&mut world, 0..100);
    world.round_trips[..2].fill(210);
    pay_beside_a_busy_sender(&mut world, 100..200);
    let slowest = pay_beside_a_busy_sender(&mut world, 200..300);
    assert!(slowest <= 210 + 25, "{slowest} ms");
}

#[test]
fn money_that_is_spent_just_before_it_arrives_does_not_wait_out_the_refusal() {
    let mut world = wide_area();
    world.submit(1, 1, vec![world.transfer(3, 0, 1, 5)]);
    world.run(190);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, OPENING_BALANCE + 5)]);
    world.run(1_000);
    let waits = waits_of(&world, OPENING_BALANCE + 5);
    assert!(matches!(waits[..], [250..=275]), "{waits:?}");
    assert_eq!(world.causes, [QueueCause::NextBatch, QueueCause::Retry]);
}

#[test]
fn a_sender_that_keeps_paying_behind_an_overdraft_is_told_of_it() {
    let mut world = wide_area();
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 2 * OPENING_BALANCE)]);
    for sequence in 1..30 {
        world.submit(0, 1, vec![world.transfer(1, sequence, 2, 1)]);
        world.run(190);
    }
    let (_, failure) = &world.unconfirmed[0];
    assert_eq!(
        (failure.code, failure.reason),
        (Code::Pending, Some(Code::InsufficientFunds))
    );
}

#[test]
fn the_window_doubles_in_a_round_trip_while_validators_have_no_queue() {
    let mut world = wide_area();
    let window = world.gateways[0].load().1;
    world.submit(0, 1, pay(&world, 0..window as u64 + 1, 1));
    world.run(230);
    assert!(world.gateways[0].load().1 >= 2 * window);
    world.run(230);
    assert_eq!(world.causes.last(), Some(&QueueCause::Window));
}

/// Two validators are beside the gateway, and the third that it needs is across the world.
fn mostly_near() -> World {
    let mut world = wide_area();
    world.round_trips[2] = 2;
    world.run(2_000);
    world
}

#[test]
fn a_burst_of_two_windows_takes_one_round_trip_if_near_validators_show_room() {
    let mut world = mostly_near();
    let window = world.gateways[0].load().1 as u64;
    world.submit(0, 1, pay(&world, 0..2 * window, 1));
    world.run(220 + 25);
    assert_eq!(world.confirmed.len() as u64, 2 * window);
}

#[test]
fn near_validators_cannot_bury_a_far_one_that_has_stopped() {
    let mut world = mostly_near();
    let window = world.gateways[0].load().1 as u64;
    world.stall(3, 5_000);
    world.submit(0, 1, pay(&world, 0..2 * window + 2_000, 1));
    world.run(3_000);
    assert_eq!(batched(&world), 2 * window);
}

/// Validators are offered just what they can take, after a burst that left a tenth of a second's work beyond the window.
#[test]
fn a_queue_that_is_never_empty_but_moves_quickly_is_no_backlog() {
    let mut world = World::new(4, 100);
    world.cost_us = 100;
    world.submit(0, 1, pay(&world, 0..5_500, 1));
    for step in 100..300 {
        world.submit(0, 1, pay(&world, 100 * step..100 * (step + 1), 1));
        world.run(10);
        assert!(!world.gateways[0].has_backlog());
    }
    let (held, window) = world.gateways[0].load();
    assert!(held > window + 500, "{held} and {window}");
}

/// Has so `many` pay in each step of 10 ms, for two seconds. Returns the size of each batch's audience in a third.
fn audiences(world: &mut World, many: u64) -> Vec<usize> {
    for step in 0..300 {
        if step == 200 {
            world.effects.clear();
        }
        world.submit(0, 1, pay(world, many * (step + 9)..many * (step + 10), 1));
        world.run(10);
    }
    let batches = (world.requests()).filter(|(_, request)| matches!(request, Request::Vote(_)));
    batches.map(|(to, _)| to.len()).collect()
}

#[test]
fn liars_that_refuse_at_once_do_not_hide_an_honest_queue() {
    let batches = |role| {
        let mut world = World::new(7, 100);
        world.submit(0, 1, pay(&world, 0..1, 1));
        world.run(2_000);
        world.cast(0..2, role);
        (world.round_trips[6], world.standing) = (250, (6, 150));
        audiences(&mut world, 20).len()
    };
    let (dark, refusing) = (batches(Role::Dark), batches(Role::Nibbler));
    assert!(refusing <= dark * 5 / 4, "{refusing} against {dark}");
}

#[test]
fn a_liar_that_declines_every_batch_gets_no_copies_of_those_that_are_only_slow() {
    let mut world = World::new(4, 900);
    world.cast(0..1, Role::Busy);
    assert_eq!(audiences(&mut world, 1).iter().min(), Some(&4));
}
