//! One queue: a backlog waits once and in order, and no client can take another's turn in it.

use crate::{
    load::pay,
    scripted::{OPENING_BALANCE, Role},
    world::World,
};
use lantern_gateway_rules::{Input, Settings};
use lantern_protocol::{Millis, ValidatorId, api::Code, wire::Request};
use std::{collections::BTreeSet, ops::Range};

pub fn set_links(
    world: &mut World,
    gateways: Range<usize>,
    validators: Range<ValidatorId>,
    up: bool,
) {
    for gateway in gateways {
        validators
            .clone()
            .for_each(|validator| world.input(gateway, Input::Link { validator, up }));
    }
}

pub fn batched(world: &World) -> u64 {
    world
        .gateways
        .iter()
        .map(|gateway| gateway.meter().batched)
        .sum()
}

pub fn distinct_receipts(world: &World) -> usize {
    world
        .confirmed
        .iter()
        .map(|(transfer, _)| transfer.slot())
        .collect::<BTreeSet<_>>()
        .len()
}

/// Client 1 has queued 8 s of work.
fn backlog() -> World {
    let mut world = World::new(4, 100);
    world.cost_us = 400;
    world.submit(0, 1, pay(&world, 1_000..21_000, 1));
    world.run(3_500);
    world
}

pub fn waits_of(world: &World, amount: u64) -> Vec<Millis> {
    world
        .confirmed
        .iter()
        .filter(|(transfer, _)| transfer.amount == amount)
        .map(|(_, wait)| *wait)
        .collect()
}

#[test]
fn a_client_with_a_long_line_cannot_delay_a_transfer_by_submitting_it_first() {
    let mut world = backlog();
    world.submit(0, 1, pay(&world, 0..1, 2));
    world.submit(0, 2, pay(&world, 0..1, 2));
    world.run(1_000);
    assert_eq!(waits_of(&world, 2).len(), 2);
}

/// Bug KN12. The backend has a token, and pays for 500 senders.
#[test]
fn nor_can_it_delay_the_many_transfers_of_a_backend() {
    let mut world = backlog();
    world.gateways[0].set_weights([(2, 1)].into());
    world.submit(0, 1, pay(&world, 0..500, 2));
    world.submit(0, 2, pay(&world, 0..500, 2));
    world.run(1_500);
    assert_eq!(waits_of(&world, 2).len(), 2 * 500);
}

#[test]
fn a_payment_that_overtook_its_funding_keeps_waiting_while_the_backlog_lasts() {
    let mut world = backlog();
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 5)]);
    world.submit(0, 2, vec![world.transfer(2, 0, 3, OPENING_BALANCE + 5)]);
    world.run(7_000);
    assert_eq!(
        (waits_of(&world, OPENING_BALANCE + 5).len(), world.codes()),
        (1, vec![])
    );
    assert!(
        waits_of(&world, 5)[0] > 4_000,
        "longer than it would be held in calm"
    );
}

#[test]
fn a_wallet_that_sends_a_lot_at_a_time_joins_the_queue_once() {
    let mut world = World::new(4, 100);
    world.cost_us = 400;
    let mut lots = 0;
    for step in 0..600 {
        world.submit(
            0,
            1,
            pay(&world, 1_000 + 75 * step..1_000 + 75 * (step + 1), 1),
        );
        if waits_of(&world, 2).len() as u64 == 100 * lots && lots < 5 {
            let lot =
                (100 * lots..100 * (lots + 1)).map(|sequence| world.transfer(1, sequence, 2, 2));
            world.submit(0, 1, lot.collect());
            lots += 1;
        }
        world.run(10);
    }
    assert_eq!(waits_of(&world, 2).len(), 500);
}

#[test]
fn a_client_gets_the_share_that_its_weight_gives_it() {
    let mut world = World::with_settings(
        4,
        100,
        Settings {
            weights: [(2, 3)].into(),
            ..Settings::default()
        },
    );
    world.cost_us = 400;
    world.submit(0, 1, pay(&world, 0..10_000, 1));
    world.run(4_000);
    world.submit(0, 1, pay(&world, 10_000..15_000, 1));
    world.submit(0, 2, pay(&world, 20_000..30_000, 2));
    world.run(1_000);

    world.confirmed.clear();
    world.run(3_000);
    let (light, heavy) = (waits_of(&world, 1).len(), waits_of(&world, 2).len());
    assert!(
        (25 * light..35 * light).contains(&(10 * heavy)),
        "{light} and {heavy}"
    );
}

#[test]
fn whoever_holds_the_most_is_refused_first() {
    let mut world = World::with_settings(
        4,
        100,
        Settings {
            max_queue: 1_000,
            ..Settings::default()
        },
    );
    set_links(&mut world, 0..1, 0..2, false);
    world.submit(0, 1, pay(&world, 0..2_000, 1));
    assert_eq!(world.codes(), [Code::Overloaded; 1_500]);

    (2..200)
        .for_each(|client| world.submit(0, client, pay(&world, 2_000 + client..2_001 + client, 1)));
    assert_eq!(
        (world.codes().len(), world.gateways[0].load().0),
        (1_500, 698)
    );
}

#[test]
fn replies_that_give_no_receipts_do_not_let_the_whole_queue_through() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::WrongBatch);
    world.cast(1..2, Role::Dark);
    world.run(10_000);
    world.submit(0, 1, pay(&world, 0..30_000, 1));
    world.run(3_000);
    assert!(
        world.validators[2].locks() <= 8_192,
        "{}",
        world.validators[2].locks()
    );

    world.cast(1..2, Role::Honest);
    world.run(3_000);
    assert_eq!(distinct_receipts(&world), 30_000);
}

#[test]
fn a_needed_validator_that_cannot_join_is_offered_a_relay_however_soon_its_runs_are_retried() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::WrongBatch);
    world.cast(1..2, Role::Joining);
    world.submit(0, 1, pay(&world, 0..1, 1));
    world.run(1_000);
    assert!(
        world
            .requests()
            .any(|(to, request)| matches!(request, Request::OfferToRelay(_)) && to == [1])
    );
}

#[test]
fn a_line_made_of_copies_is_no_lighter_than_the_one_that_they_came_from() {
    let mut world = backlog();
    [1, 3]
        .into_iter()
        .for_each(|client| world.submit(0, client, pay(&world, 30_000..45_000, 1)));
    world.run(2_000);
    world.submit(0, 3, pay(&world, 0..1, 2));
    world.submit(0, 2, pay(&world, 0..1, 2));
    world.run(1_000);
    assert_eq!(waits_of(&world, 2).len(), 2);
}

#[test]
fn a_client_in_debt_cannot_have_another_clients_transfers_refused() {
    let mut world = World::new(4, 100);
    world.submit(0, 3, pay(&world, 1_000..13_000, u64::MAX / 2));
    world.run(500);

    // It keeps nothing, so that it seems the lighter client.
    set_links(&mut world, 0..1, 0..2, false);
    world.run(200);
    world.give_up(3..4);
    assert_eq!(world.gateways[0].load().0, 0);
    assert!(
        !world
            .admit(0, 3, &mut pay(&world, 20_000..20_001, 1))
            .is_empty(),
        "it is in debt"
    );

    let payroll = pay(&world, 0..100, 2);
    world.submit(0, 1, payroll.clone());
    world.admit(0, 3, &mut payroll[..10].to_vec());
    set_links(&mut world, 0..1, 0..2, true);
    world.run(500);
    assert_eq!(waits_of(&world, 2).len(), 110);
}

/// The liar's useless reply and the nearer validator's vote make a quorum of replies, 100 ms before the last vote comes.
#[test]
fn what_was_out_for_votes_during_an_outage_is_not_batched_again_beside_a_liar() {
    let mut world = World::new(4, 100);
    world.round_trips[2] = 200;
    world.cast(0..1, Role::WrongBatch);
    world.run(1_000);

    world.cast(1..3, Role::Dark);
    world.submit(0, 1, pay(&world, 0..1_000, 1));
    world.run(4_000);
    set_links(&mut world, 0..1, 1..3, false);
    world.run(4_000);

    world.cast(1..3, Role::Honest);
    set_links(&mut world, 0..1, 1..3, true);
    world.run(1_000);
    assert_eq!((world.confirmed.len(), batched(&world)), (1_000, 1_000));
}

/// The silent validator could make up for the one that turned the old batch down, but it is Byzantine, and never will.
#[test]
fn what_an_honest_validator_turns_down_after_an_outage_is_soon_batched_again() {
    let mut world = World::new(4, 100);
    world.run(1_000);

    world.cast(0..2, Role::Dark);
    world.submit(0, 1, pay(&world, 0..1_000, 1));
    world.run(4_000);
    set_links(&mut world, 0..1, 1..2, false);
    world.run(2_000);

    world.cast(1..2, Role::WrongBatch);
    set_links(&mut world, 0..1, 1..2, true);
    world.run(150);
    world.cast(1..2, Role::Honest);
    world.run(500);
    assert_eq!(world.confirmed.len(), 1_000);
}

#[test]
fn closing_a_stream_takes_its_transfers_out_of_the_queue() {
    let mut world = backlog();
    world.submit(0, 2, pay(&world, 20_999..21_000, 1));
    world.input(0, Input::Close(1));
    world.run(10_000);
    assert!(batched(&world) < 15_000, "{} were sent", batched(&world));
    assert_eq!(world.gateways[0].load().0, 0);
    assert!(world.unanswered.iter().all(|(_, ticket, _)| *ticket != 2));
}
