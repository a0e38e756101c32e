//! Pace, hot senders, overload and floods. Times are virtual, so they are exact. `--nocapture` prints them.

use crate::{
    scripted::{Role, Scripted},
    world::{World, wallet},
};
use lantern_gateway_rules::Settings;
use lantern_protocol::{
    Millis, Reference, SignedBatch, SignedTransfer, Transfer, api::Code, wire::Request,
};
use std::{collections::BTreeMap, ops::Range};

pub fn pay(world: &World, senders: Range<u64>, amount: u64) -> Vec<SignedTransfer> {
    let recipient = wallet(u64::MAX).address();
    let sign = |key: lantern_protocol::SecretKey| {
        let transfer = Transfer {
            sender: key.address(),
            sequence: 0,
            recipient,
            amount,
            reference: Reference::default(),
        };
        transfer.sign(&world.network, &key)
    };
    senders.map(wallet).map(sign).collect()
}

/// Offers `rate` a second from new senders, and returns how many were confirmed meanwhile, and their p99.
fn offer(world: &mut World, rate: u64, span: Millis) -> (u64, Millis) {
    share(world, 1, rate, span)
}

/// The same, from so many `clients` between them.
pub fn share(world: &mut World, clients: u64, rate: u64, span: Millis) -> (u64, Millis) {
    let before = world.confirmed.len();
    offer_unmeasured(world, clients, rate, span);
    let waits: Vec<_> = world.confirmed[before..]
        .iter()
        .map(|(_, wait)| *wait)
        .collect();
    (waits.len() as u64, p99(waits))
}

fn offer_unmeasured(world: &mut World, clients: u64, rate: u64, span: Millis) {
    let each = rate / 100 / clients;
    for _ in 0..span / 10 {
        for turn in 0..clients {
            let first = world.now * 1_000 + turn * each;
            world.submit(
                0,
                1 + (world.now / 10 + turn) % clients,
                pay(world, first..first + each, 1),
            );
        }
        world.run(10);
    }
}

fn p99(mut waits: Vec<Millis>) -> Millis {
    waits.sort_unstable();
    waits[waits.len() * 99 / 100]
}

/// What came of an overload.
#[derive(Debug)]
pub struct Overload {
    pub confirmed: u64,
    /// From a batch's issue to each receipt, which is as long as validators' queues are.
    pub voting_p99: Millis,
    /// The longest wait of a wallet that came meanwhile to pay once.
    pub slowest_wallet: Millis,
}

/// As [`share`], for a rate that cannot be carried. Its clients wait in the queue, and others must not.
pub fn overload(world: &mut World, clients: u64, rate: u64, span: Millis) -> Overload {
    const WALLETS_PAY: u64 = 7;
    let before = world.confirmed.len();
    let mut wallets = BTreeMap::new();
    for _ in 0..span / 200 {
        let payment = pay(
            world,
            world.now * 1_000 + 999..world.now * 1_000 + 1_000,
            WALLETS_PAY,
        );
        wallets.insert(payment[0].transfer.sender, world.now);
        world.submit(0, 1_000 + world.now, payment);
        offer_unmeasured(world, clients, rate, 200);
    }

    let mut slowest_wallet = 0;
    for (transfer, wait) in &world.confirmed[before..] {
        if wallets.remove(&transfer.sender).is_some() {
            slowest_wallet = slowest_wallet.max(*wait);
        }
    }
    slowest_wallet = wallets
        .values()
        .map(|since| world.now - since)
        .fold(slowest_wallet, Millis::max);

    let own = world.confirmed[before..]
        .iter()
        .filter(|(transfer, _)| transfer.amount != WALLETS_PAY);
    Overload {
        confirmed: own.count() as u64,
        voting_p99: p99(world.voting_times[before..].to_vec()),
        slowest_wallet,
    }
}

#[test]
fn under_load_a_large_committee_gets_two_batches_in_three_milliseconds_from_all_gateways() {
    for (gateways, each, expected) in [(1, 10, 10), (12, 10, 18), (40, 125, 25)] {
        let mut world = World::new(100, 200);
        world.cast(0..33, Role::Dark);
        world.gateways_like_ours = gateways;
        for step in 0..400 {
            // A light load is enough while the gateway counts its share.
            let (first, each) = (world.now * 1_000, if step < 300 { 10 } else { each });
            world.submit(0, 1, pay(&world, first..first + each, 1));
            world.run(10);
        }
        let issued = world.requests().filter_map(|(_, request)| match request {
            Request::Vote(batch) => Some(batch.batch.header().issued),
            _ => None,
        });
        let issued: Vec<_> = issued.collect();
        assert!(issued[1] - issued[0] <= 15, "the first batches go at once");
        let five = issued[issued.len() - 1] - issued[issued.len() - 6];
        assert_eq!(five, 5 * expected, "beside {gateways} gateways");
    }
}

#[test]
fn one_sender_sustains_five_thousand_a_second_over_long_round_trips() {
    let mut world = World::new(4, 250);
    for step in 0..300 {
        world.submit(
            0,
            1,
            (50 * step..50 * (step + 1))
                .map(|sequence| world.transfer(1, sequence, 2, 1))
                .collect(),
        );
        world.run(10);
    }
    world.run(1_000);
    println!(
        "hot sender: slowest {} ms, {} batched",
        world.slowest(),
        world.gateways[0].meter().batched
    );
    assert_eq!((world.confirmed.len(), world.codes()), (15_000, vec![]));
    assert!(world.slowest() <= 530);
}

#[test]
fn a_warm_sender_repeats_its_run_and_does_not_wait_a_round_trip() {
    let mut world = World::new(4, 250);
    for sequence in 0..300 {
        world.submit(0, 1, vec![world.transfer(1, sequence, 2, 1)]);
        world.run(10);
    }
    world.run(1_000);
    println!(
        "warm sender: slowest {} ms, {} batched",
        world.slowest(),
        world.gateways[0].meter().batched
    );
    assert_eq!(world.confirmed.len(), 300);
    assert!(world.slowest() <= 350);
}

#[test]
fn slow_and_dark_validators_are_not_overload() {
    let mut world = World::new(7, 250);
    world.cast(0..1, Role::Dark);
    world.round_trips[1] = 2_000;
    let window = world.gateways[0].load().1;
    let (_, p99) = offer(&mut world, 5_000, 3_000);
    assert!(p99 < 300 && world.codes().is_empty());
    assert!(world.gateways[0].load().1 >= window && !world.gateways[0].has_backlog());
}

#[test]
fn at_three_times_capacity_it_refuses_the_excess_keeps_its_goodput_and_recovers() {
    // One client may hold half of the queue, which is then under a second's worth.
    let mut world = World::with_settings(
        4,
        100,
        Settings {
            max_queue: 4_400,
            ..Settings::default()
        },
    );
    world.cost_us = 400;
    let onset = offer(&mut world, 7_500, 4_000);
    let steady = offer(&mut world, 7_500, 4_000);
    assert!(world.codes().iter().all(|code| *code == Code::Overloaded));
    offer(&mut world, 1_500, 4_000);
    world.unconfirmed.clear();
    let after = offer(&mut world, 1_500, 1_000);
    println!(
        "capacity 2500/s; (confirmed, p99): onset {onset:?}, steady {steady:?}, after {after:?}"
    );
    assert!(
        onset.0 >= 8_000 && steady.0 >= 8_000,
        "80% of 2,500 a second"
    );
    assert!(steady.1 <= 1_000);
    assert!(after.1 <= 150 && world.codes().is_empty());
}

#[test]
fn at_three_times_capacity_the_excess_waits_in_the_queue_and_others_do_not() {
    let mut world = World::new(4, 100);
    world.cost_us = 400;
    let onset = overload(&mut world, 1, 7_500, 4_000);
    let steady = overload(&mut world, 1, 7_500, 4_000);
    world.give_up(1..2);
    offer(&mut world, 1_500, 4_000);
    let (_, p99) = offer(&mut world, 1_500, 1_000);

    println!("capacity 2500/s: onset {onset:?}, steady {steady:?}, then p99 {p99}");
    assert!(
        onset.confirmed >= 9_000 && steady.confirmed >= 9_000,
        "90% of 2,500 a second"
    );
    assert!(steady.voting_p99 <= 1_000 && steady.slowest_wallet <= 1_000);
    assert!(p99 <= 150 && world.codes().is_empty());
}

#[test]
fn with_a_bare_quorum_a_stall_costs_no_work_and_drains_at_the_spare_capacity() {
    assert_eq!(repeats(&stall_beside(Role::Dark)), 0);
}

#[test]
fn a_liar_that_answers_promptly_does_not_make_a_stall_look_like_a_loss() {
    assert_eq!(repeats(&stall_beside(Role::WrongBatch)), 0);
}

#[test]
fn a_liar_that_refuses_runs_adds_no_work_to_a_stall() {
    assert_eq!(
        [Role::Refuser, Role::Nibbler].map(|liar| repeats(&stall_beside(liar))),
        [0, 0]
    );
}

/// Counts what is sent, since the meter leaves out a batch that goes again.
#[test]
fn in_a_stall_no_validator_is_sent_a_transfer_twice() {
    for liar in [Role::Refuser, Role::Nibbler] {
        let world = stall_beside(liar);
        let mut sent = BTreeMap::<_, [usize; 4]>::new();
        for (to, request) in world.requests() {
            let Request::Vote(SignedBatch { batch, .. }) = request else {
                continue;
            };
            for transfer in batch.transfers() {
                to.iter().for_each(|&validator| {
                    sent.entry(transfer.slot()).or_default()[usize::from(validator)] += 1
                });
            }
        }
        assert_eq!(sent.len(), world.confirmed.len());
        assert!(sent.values().all(|times| *times == [1; 4]));
    }
}

/// How many times a transfer was put in a batch again.
fn repeats(world: &World) -> u64 {
    world.gateways[0].meter().batched - world.confirmed.len() as u64
}

/// Stalls one of three honest validators, and checks that the gateway notices, and that the backlog drains.
fn stall_beside(faulty: Role) -> World {
    let mut world = World::new(4, 220);
    world.cast(0..1, faulty);
    world.cost_us = 400;
    offer(&mut world, 1_700, 3_000);
    let window = world.gateways[0].load().1;
    world.stall(1, 2_000);
    offer(&mut world, 1_700, 2_500);
    assert!(
        world.gateways[0].load().1 < window,
        "late votes narrow the window"
    );
    // The backlog is 3,400, and 800 a second are spare.
    offer(&mut world, 1_700, 4_000);
    let (_, p99) = offer(&mut world, 1_700, 1_000);
    world.run(1_000);
    println!(
        "stall: slowest {} ms, then p99 {p99}, {} batched",
        world.slowest(),
        world.gateways[0].meter().batched
    );
    assert_eq!(world.confirmed.len(), 17_850);
    assert!(p99 <= 300 && !world.gateways[0].has_backlog());
    world
}

#[test]
fn one_slow_link_to_a_needed_validator_is_not_overload_even_from_a_cold_start() {
    let mut world = World::new(4, 220);
    world.cast(0..1, Role::Dark);
    world.round_trips[1] = 1_500;
    let (confirmed, p99) = offer(&mut world, 4_000, 10_000);
    assert!(
        confirmed >= 33_000 && p99 <= 1_550 && world.codes().is_empty(),
        "{confirmed}, {p99} ms"
    );
}

#[test]
fn a_slow_link_is_not_overload_when_a_liar_claims_a_queue_and_a_client_makes_all_refuse() {
    let [alone, attacked] = [false, true].map(|is_attacked| {
        let mut world = World::new(7, 220);
        world.cast(0..1, Role::Dark);
        world.round_trips[1..3].fill(1_500);
        world.boaster = (3, 3_000);
        for step in 0..2_000 {
            let first = world.now * 1_000;
            world.submit(0, 1, pay(&world, first..first + 40, 1));
            if is_attacked && step % 200 == 0 {
                world.submit(0, 2, pay(&world, first + 500..first + 600, u64::MAX / 4));
            }
            world.run(10);
        }
        world.confirmed.len()
    });
    assert!(attacked * 10 > alone * 9, "{attacked} of {alone}");
}

/// A slow liar claims a queue. After a `calm` spell, a client `spoils` a ninth of the runs at one honest validator.
#[track_caller]
fn the_window_is_not_shrunk(calm: Millis, spoils: impl Fn(&mut Scripted, SignedTransfer)) {
    let [honest, boasting] = [0, 3_000].map(|boast| {
        let mut world = World::new(4, 220);
        (world.round_trips[0], world.boaster) = (950, (0, boast));
        for step in 0..(calm + 15_000) / 10 {
            let first = world.now * 1_000;
            world.submit(0, 1, pay(&world, first..first + 40, 1));
            if step >= calm / 10 {
                let senders = first + 500..first + 505;
                pay(&world, senders.clone(), 2)
                    .into_iter()
                    .for_each(|signed| spoils(&mut world.validators[1], signed));
                world.submit(0, 2 + step / 20, pay(&world, senders, 1));
            }
            world.run(10);
        }
        world.confirmed.len()
    });
    assert!(boasting * 10 > honest * 9, "{boasting} of {honest}");
}

#[test]
fn a_client_that_equivocates_so_that_its_runs_need_a_boasting_liar_shrinks_no_window() {
    the_window_is_not_shrunk(0, |validator, rival| validator.lock(rival));
}

#[test]
fn a_client_that_keeps_its_credits_from_an_honest_validator_shrinks_no_window() {
    for calm in [0, 4_000] {
        the_window_is_not_shrunk(calm, |validator, signed| {
            validator.account(signed.transfer.sender).balance = 0
        });
    }
}

#[test]
fn a_needed_validator_that_cannot_keep_up_is_kept_busy_and_its_queue_bounded() {
    overload_beside(Role::Dark);
}

#[test]
fn a_liar_that_votes_at_once_to_no_use_does_not_make_it_seem_unneeded() {
    overload_beside(Role::WrongBatch);
}

#[test]
fn a_liar_that_votes_at_once_and_refuses_much_does_not_make_it_seem_unneeded() {
    overload_beside(Role::Refuser);
}

#[test]
fn a_liar_that_covers_most_of_each_batch_does_not_get_it_buried() {
    overload_beside(Role::Nibbler);
}

/// Offers twice what a needed validator can take.
#[track_caller]
fn overload_beside(faulty: Role) {
    let mut world = World::new(4, 220);
    world.cast(0..1, faulty);
    world.laggard = (1, 400);
    offer(&mut world, 5_000, 10_000);
    let steady = overload(&mut world, 1, 5_000, 4_000);
    println!(
        "laggard: {steady:?}, {} batched",
        world.gateways[0].meter().batched
    );
    assert!(steady.confirmed >= 9_000, "90% of 2,500 a second");
    assert!(steady.voting_p99 <= 1_000 && steady.slowest_wallet <= 1_000);
}

#[test]
fn a_batch_that_was_shed_or_lost_goes_again_only_where_it_is_lacking() {
    for role in [Role::Busy, Role::Dark] {
        let mut world = World::new(4, 100);
        world.cast(0..1, Role::Dark);
        world.cast(1..2, role);
        world.submit(0, 1, pay(&world, 0..1, 1));
        world.run(200);
        world.cast(1..2, Role::Honest);
        world.run(2_200);
        let asked = world
            .requests()
            .filter(|(_, request)| matches!(request, Request::Vote(_)));
        assert_eq!(
            asked.map(|(to, _)| to).collect::<Vec<_>>(),
            [&[0, 1, 2, 3][..], &[1]]
        );
        assert_eq!(world.confirmed.len(), 1);
    }
}

#[test]
fn a_flood_of_unfunded_transfers_is_turned_away_and_others_do_not_notice() {
    let mut world = World::new(4, 50);
    world.cost_us = 20;
    for step in 0..400 {
        let mut flood = pay(
            &world,
            1_000 * (step + 1)..1_000 * (step + 1) + 500,
            u64::MAX / 2,
        );
        world.admit(0, 2, &mut flood);
        world.submit(0, 2, flood);
        world.submit(0, 1, pay(&world, step..step + 1, 1));
        world.run(10);
    }
    world.run(1_000);
    println!(
        "flood: slowest {} ms, {} batched",
        world.slowest(),
        world.gateways[0].meter().batched
    );
    assert_eq!(world.confirmed.len(), 400);
    assert!(world.slowest() <= 500);
    assert!(
        world.gateways[0].meter().batched < 50_000,
        "of the 200,000 that it offered"
    );
}
