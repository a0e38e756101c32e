//! One queue: a backlog waits once and in order, however wallets resend, and whoever else is in it.

use crate::{
    load::pay,
    scripted::{OPENING_BALANCE, Role},
    world::World,
};
use lantern_core::gateway::{Input, Settings};
use lantern_protocol::{Millis, ValidatorId, api::Code, wire::Request};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// Two gateways of one operator, 75 ms apart, before validators that take 2,500 transfers a second.
fn siblings() -> World {
    let mut world = World::with_settings(
        4,
        100,
        Settings {
            siblings: 1,
            ..Settings::default()
        },
    );
    world.cost_us = 400;
    world
}

fn set_links(world: &mut World, gateways: Range<usize>, validators: Range<ValidatorId>, up: bool) {
    for gateway in gateways {
        validators
            .clone()
            .for_each(|validator| world.input(gateway, Input::Link { validator, up }));
    }
}

fn batched(world: &World) -> u64 {
    world
        .gateways
        .iter()
        .map(|gateway| gateway.meter().batched)
        .sum()
}

fn distinct_receipts(world: &World) -> usize {
    world
        .confirmed
        .iter()
        .map(|(transfer, _)| transfer.slot())
        .collect::<BTreeSet<_>>()
        .len()
}

/// Offers 1,500 a second through an outage of 8 s. Each wallet sends a copy to the other gateway after a second.
fn outage_with_copies(mut world: World) -> World {
    set_links(&mut world, 0..2, 0..2, false);
    for step in 0..900 {
        let gateway = step as usize % 2;
        if step < 800 {
            world.submit(gateway, 1, pay(&world, 15 * step..15 * (step + 1), 1));
        }
        if let Some(earlier) = step.checked_sub(100).filter(|earlier| *earlier < 700) {
            world.submit(
                1 - gateway,
                2,
                pay(&world, 15 * earlier..15 * (earlier + 1), 1),
            );
        }
        if step == 800 {
            set_links(&mut world, 0..2, 0..2, true);
        }
        world.run(10);
    }
    world.run(10_000);
    world
}

#[test]
fn copies_at_two_siblings_are_voted_on_once_and_both_get_the_receipt() {
    let world = outage_with_copies(siblings());
    assert_eq!(
        (world.confirmed.len(), world.codes()),
        (12_000 + 10_500, vec![])
    );
    assert_eq!(batched(&world), 12_000);
    assert!(
        world.slowest() <= 10_000,
        "the outage, and a window from each: {}",
        world.slowest()
    );

    let mut strangers = World::new(4, 100);
    strangers.cost_us = 400;
    assert!(
        batched(&outage_with_copies(strangers)) >= 22_500,
        "without siblings every copy is voted on"
    );
}

#[test]
fn without_a_backlog_nothing_is_passed() {
    let mut world = siblings();
    world.submit(0, 1, pay(&world, 0..100, 1));
    world.run(200);
    assert_eq!(
        (world.confirmed.len(), world.gateways[1].meter().batched),
        (100, 0)
    );
}

#[test]
fn what_a_dead_sibling_held_is_taken_back() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    world.submit(0, 1, pay(&world, 0..500, 1));
    world.run(1_000);
    assert!(world.gateways[1].load().0 > 100);

    world.are_siblings_cut = true;
    set_links(&mut world, 0..1, 0..2, true);
    world.run(1_500);
    assert_eq!((world.confirmed.len(), world.codes()), (500, vec![]));
}

/// If each took back what it had passed, both would batch it when the network returned.
#[test]
fn a_sibling_is_not_taken_for_dead_while_the_validators_are_silent_too() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    world.submit(0, 1, pay(&world, 0..500, 1));
    world.run(1_000);

    world.are_siblings_cut = true;
    world.run(3_000);
    set_links(&mut world, 0..2, 0..2, true);
    world.run(50);
    world.are_siblings_cut = false;
    world.run(1_000);
    assert_eq!((world.confirmed.len(), batched(&world)), (500, 500));
}

#[test]
fn what_was_lost_between_siblings_is_passed_again_when_their_link_mends() {
    for dialler in 0..2 {
        let mut world = siblings();
        set_links(&mut world, 0..2, 0..2, false);
        world.submit(0, 1, pay(&world, 0..500, 1));
        world.run(1_000);

        // The receipts are lost, but for too short a time for either to take the other for dead.
        world.are_siblings_cut = true;
        set_links(&mut world, 0..2, 0..2, true);
        world.run(500);
        assert!(world.confirmed.len() < 500);
        world.are_siblings_cut = false;
        world.input(
            dialler,
            Input::SiblingLink {
                sibling: 0,
                up: true,
            },
        );
        world.run(500);
        assert_eq!((world.confirmed.len(), world.codes()), (500, vec![]));
    }
}

#[test]
fn a_gateway_that_is_cut_off_from_the_validators_pays_through_its_sibling() {
    let mut world = siblings();
    set_links(&mut world, 0..1, 0..2, false);
    world.submit(0, 1, pay(&world, 0..100, 1));
    world.run(2_100);
    assert_eq!((world.confirmed.len(), world.codes()), (100, vec![]));
}

#[test]
fn a_passed_transfer_is_traced_with_its_own_wait_and_not_its_senders() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    for sequence in 0..2 {
        world.submit(0, 1, vec![world.transfer(1, sequence, 2, 1)]);
        world.run(1_000);
    }

    // Both have waited at the first gateway, and now only its sibling can batch them.
    set_links(&mut world, 1..2, 0..2, true);
    world.run(3_000);
    assert_eq!(world.queued[0] - world.queued[1], 1_000);
}

#[test]
fn a_refusal_at_the_home_reaches_the_wallet() {
    let mut world = siblings();
    set_links(&mut world, 0..1, 0..2, false);
    world.submit(0, 1, pay(&world, 0..1, 2 * OPENING_BALANCE));
    world.run(7_000);
    assert_eq!(world.codes(), [Code::InsufficientFunds]);
    assert_eq!(
        world.gateways.each_ref().map(|gateway| gateway.load().0),
        [0, 0]
    );
}

#[test]
fn a_withdrawn_copy_is_never_voted_on_wherever_it_waits() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    let transfers = pay(&world, 0..100, 1);
    world.submit(0, 1, transfers.clone());
    world.submit(0, 2, transfers[..10].to_vec());
    world.run(1_000);

    let slots = transfers
        .iter()
        .map(|signed| signed.transfer.slot())
        .collect();
    world.input(0, Input::Withdraw { ticket: 1, slots });
    world.run(100);
    set_links(&mut world, 0..2, 0..2, true);
    world.run(1_000);
    assert_eq!(
        (world.confirmed.len(), batched(&world)),
        (10, 10),
        "another client still wanted these"
    );
}

/// Client 1 has queued 8 s of work.
fn backlog() -> World {
    let mut world = World::new(4, 100);
    world.cost_us = 400;
    world.submit(0, 1, pay(&world, 1_000..21_000, 1));
    world.run(3_500);
    world
}

fn waits_of(world: &World, amount: u64) -> Vec<Millis> {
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
fn runs_are_cut_to_the_senders_depth() {
    let mut world = World::new(4, 20);
    world
        .validators
        .iter_mut()
        .for_each(|validator| validator.depth = 16);
    world.submit(
        0,
        1,
        (0..4_096)
            .map(|sequence| world.transfer(1, sequence, 2, 1))
            .collect(),
    );
    world.run(6_000);
    assert_eq!((world.confirmed.len(), world.codes()), (4_096, vec![]));
    assert!(
        batched(&world) <= 2 * 4_096 + 4_096 / 8,
        "{}",
        batched(&world)
    );
}

#[test]
fn replaying_a_senders_old_transfers_does_not_hold_up_its_new_one() {
    let mut world = World::new(4, 100);
    let old: Vec<_> = (0..400)
        .map(|sequence| world.transfer(1, sequence, 2, 1))
        .collect();
    world.submit(0, 1, old.clone());
    world.run(500);
    world
        .validators
        .iter_mut()
        .for_each(|validator| validator.remembers = false);

    world.submit(0, 2, vec![old[0]]);
    world.run(1);
    world.submit(0, 1, vec![world.transfer(1, 400, 2, 2)]);
    for replay in old.iter().step_by(2) {
        world.submit(0, 2, vec![*replay]);
        world.run(5);
    }
    assert_eq!(waits_of(&world, 2).len(), 1, "within a second");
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
            .any(|(to, request)| matches!(request, Request::Relay(_)) && to == [1])
    );
}

#[test]
fn sending_a_run_backwards_does_not_get_it_round_the_window() {
    let mut world = World::new(4, 200);
    world.submit(
        0,
        1,
        (1_000..3_000)
            .map(|sequence| world.transfer(1, sequence, 2, 1))
            .collect(),
    );
    for step in 0..100 {
        world.submit(0, 1, vec![world.transfer(1, 999 - step, 2, 1)]);
        world.submit(0, 2 + step, pay(&world, 10 + step..11 + step, 2));
        world.run(10);
    }
    assert!(
        batched(&world) <= 6 * 2_100,
        "once a round trip at most: {}",
        batched(&world)
    );
    assert!(
        waits_of(&world, 2).len() >= 75 && world.slowest() <= 250,
        "{:?}",
        waits_of(&world, 2)
    );
}

#[test]
fn a_liar_cannot_make_a_sender_seem_shallow() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::Shallow);

    // One honest vote is late, so the liar's refusal counts once.
    world.stall(1, 100);
    world.submit(
        0,
        1,
        (0..5_000)
            .map(|sequence| world.transfer(1, sequence, 2, 1))
            .collect(),
    );
    world.run(1_000);
    assert_eq!(distinct_receipts(&world), 5_000);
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

#[test]
fn a_transfer_is_not_refused_for_the_reason_that_its_successor_was() {
    let mut world = World::new(4, 20);
    world.submit(0, 1, vec![world.transfer(1, 1, 2, 1)]);
    world.run(500);

    world.cast(0..2, Role::WrongBatch);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 1)]);
    world.run(10_000);
    assert_eq!(
        world.codes()[0],
        Code::Pending,
        "the first transfer of all has no predecessor"
    );
}

#[test]
fn replays_that_keep_coming_do_not_hold_up_a_new_transfer_whether_or_not_they_get_votes() {
    for (remembers, spacing) in [(true, 2), (true, 1), (false, 2), (false, 1)] {
        let mut world = World::new(4, 100);
        let old: Vec<_> = (0..400)
            .map(|sequence| world.transfer(1, sequence, 2, 1))
            .collect();
        world.submit(0, 1, old.clone());
        world.run(500);
        for validator in &mut world.validators {
            validator.remembers = remembers;
            validator.depth = 16;
        }

        let replays: Vec<_> = old.into_iter().step_by(spacing).collect();
        world.submit(0, 2, replays.clone());
        world.run(1);
        world.submit(0, 1, vec![world.transfer(1, 400, 2, 2)]);
        for _ in 0..100 {
            world.submit(0, 2, replays[..40].to_vec());
            world.run(10);
        }
        assert_eq!(
            waits_of(&world, 2).len(),
            1,
            "within a second: {remembers}, {spacing}"
        );
    }
}

#[test]
fn a_wallet_that_changes_its_address_in_the_middle_of_a_run_loses_nothing() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::Settler);
    world
        .validators
        .iter_mut()
        .for_each(|validator| validator.depth = 16);
    for client in [1, 0, 2] {
        let lot =
            (100 * client..100 * (client + 1)).map(|sequence| world.transfer(1, sequence, 2, 1));
        world.submit(0, client, lot.collect());
    }
    world.run(2_000);
    assert_eq!((world.confirmed.len(), world.codes()), (300, vec![]));
}

/// Each wallet's copy crosses its receipt on the way, as happens when a backlog's waits are near a wallet's patience.
#[test]
fn in_a_backlog_a_copy_that_just_missed_its_receipt_is_not_voted_on_again() {
    let mut world = siblings();
    let transfers = pay(&world, 0..30_000, 1);
    let by_slot: BTreeMap<_, _> = transfers
        .iter()
        .map(|signed| (signed.transfer.slot(), *signed))
        .collect();
    world.submit(0, 1, transfers);
    world.run(4_000);

    let mut copied = BTreeSet::new();
    for _ in 0..40 {
        let before = world.confirmed.len();
        world.run(100);
        let slots = world.confirmed[before..]
            .iter()
            .map(|(transfer, _)| transfer.slot());
        let copies: Vec<_> = slots
            .filter(|slot| copied.insert(*slot))
            .map(|slot| by_slot[&slot])
            .collect();
        world.submit(1, 2, copies);
    }
    world.run(12_000);

    assert!(copied.len() >= 9_000);
    assert_eq!(
        (world.confirmed.len(), world.codes()),
        (30_000 + copied.len(), vec![])
    );
    assert_eq!(batched(&world), 30_000);
}

/// A sender whose transfers came by two connections looks like one that is being replayed, so a receipt is asked for.
/// Once that has settled it costs a validator a whole batch's hashes.
#[test]
fn receipts_are_not_looked_up_for_transfers_that_have_been_confirmed_meanwhile() {
    let mut world = World::new(4, 100);
    world.cast(0..1, Role::Dark);
    set_links(&mut world, 0..1, 0..2, false);
    for sequence in 0..2 {
        let transfers = (0..2_000)
            .map(|sender| world.transfer(sender, sequence, 9_999, 1))
            .collect();
        world.submit(0, 1 + sequence, transfers);
    }
    set_links(&mut world, 0..1, 1..2, true);
    world.run(500);
    assert_eq!(world.confirmed.len(), 4_000);

    world.effects.clear();
    world.run(3_000);
    assert_eq!(
        world
            .requests()
            .filter(|(_, request)| matches!(request, Request::Receipt(_)))
            .count(),
        0
    );
}
