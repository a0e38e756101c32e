//! How fast a backlog goes, in virtual time, where capacity is known exactly.

use crate::{
    backlog::{set_links, waits_of},
    load::pay,
    scripted::Role,
    world::World,
};
use lantern_protocol::wire::Request;

/// As `scenarios/partition.toml`, with one gateway, whose links reopen the moment that they can. Offers `percent` of `capacity`.
/// Returns the percentage of it at which the backlog drained, by the lab's rule: a second counts if a second's load still waits at its end.
fn drained_of_capacity(capacity: u64, percent: u64) -> u64 {
    let mut world = World::new(7, 0);
    world.round_trips = vec![2, 65, 80, 80, 2, 160, 160];
    world.cast(3..4, Role::Dark);
    world.cast(6..7, Role::Dark);
    world.cost_us = 1_000_000 / capacity;

    let each = capacity * percent / 10_000;
    let mut receipts = Vec::new();
    for second in 0.. {
        if let 2 | 10 = second {
            set_links(&mut world, 0..1, 2..3, second == 10);
            set_links(&mut world, 0..1, 5..6, second == 10);
        }
        let before = world.confirmed.len() as u64;
        for step in 100 * second..100 * (second + 1) {
            world.submit(0, 1, pay(&world, each * step..each * (step + 1), 1));
            world.run(10);
        }
        let confirmed = world.confirmed.len() as u64;
        if second >= 10 {
            if confirmed >= 100 * each * second {
                break;
            }
            receipts.push(confirmed - before);
        }
    }
    world.run(2_000);
    assert_eq!((world.unanswered.len(), world.codes()), (0, vec![]));
    assert!(world.slowest() <= 16_000, "{} ms", world.slowest());
    100 * receipts.iter().sum::<u64>() / (capacity * receipts.len() as u64)
}

#[test]
fn a_long_backlog_drains_at_nine_tenths_of_capacity() {
    let drained = drained_of_capacity(2_500, 60);
    assert!(drained >= 90, "it drained at {drained}%");
}

/// J19 is open. The first second after an outage loses a round trip or more, and a short backlog has no time to make that up.
#[test]
#[should_panic(expected = "a short backlog drained at")]
fn a_short_backlog_drains_at_nine_tenths_of_capacity() {
    let drained = drained_of_capacity(10_000, 15);
    assert!(drained >= 90, "a short backlog drained at {drained}%");
}

#[test]
fn a_batch_that_waited_out_an_outage_does_not_close_the_window() {
    let mut world = World::new(4, 200);
    world.cast(0..1, Role::Dark);
    world.submit(0, 1, pay(&world, 0..1, 1));
    world.run(2_000);
    let window = world.gateways[0].load().1;

    world.submit(0, 1, pay(&world, 1..2, 1));
    world.forget_queue(1);
    set_links(&mut world, 0..1, 0..2, false);
    world.run(2_000);
    set_links(&mut world, 0..1, 1..2, true);
    world.run(500);
    assert_eq!(world.confirmed.len(), 2);
    assert_eq!(world.gateways[0].load().1, window);
}

#[test]
fn few_batches_go_into_an_outage_that_has_broken_no_link_yet() {
    let mut world = World::new(7, 4);
    let pay_for = |world: &mut World, steps: std::ops::Range<u64>| {
        for step in steps {
            world.submit(0, 1, pay(world, 10 * step..10 * (step + 1), 1));
            world.run(5);
        }
        world.gateways[0].meter().batches
    };
    let before = pay_for(&mut world, 0..100);
    (0..3).for_each(|validator| world.stall(validator, 2_000));
    let during = pay_for(&mut world, 100..500) - before;
    assert!(during <= before, "{during} batches in four times as long");
}

/// One that was paused for long asks its peers before it votes again.
#[test]
fn a_batch_that_waited_out_an_outage_soon_goes_again_to_a_validator_that_was_not_ready() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::Dark);
    world.submit(0, 1, pay(&world, 0..1, 1));
    world.forget_queue(1);
    set_links(&mut world, 0..1, 0..2, false);
    world.run(8_000);

    world.cast(1..2, Role::Joining);
    set_links(&mut world, 0..1, 1..2, true);
    world.run(150);
    assert!(world.confirmed.is_empty());
    world.cast(1..2, Role::Honest);
    world.run(250);
    assert_eq!(world.confirmed.len(), 1);
}

/// How many certificates a validator gets on a new link, if the old one broke so long after a payment's was sent.
fn certificates_sent_again(after_ms: u64) -> usize {
    let mut world = World::new(4, 100);
    world.cast(0..1, Role::Dark);
    world.submit(0, 1, pay(&world, 0..1, 1));
    world.run(100 + after_ms);
    assert_eq!(world.confirmed.len(), 1);

    world.effects.clear();
    set_links(&mut world, 0..1, 0..2, false);
    set_links(&mut world, 0..1, 0..2, true);
    let requests = world.requests();
    (requests.filter(|(_, request)| matches!(request, Request::Certify(_)))).count()
}

/// Z740.
#[test]
fn a_certificate_that_a_broken_link_may_have_lost_is_sent_again() {
    assert_eq!([10, 2_000].map(certificates_sent_again), [1, 0]);
}

/// Validators carry 500 transfers a second. A flood of forty seconds' worth comes from so many `addresses`, and then an honest payment.
fn is_confirmed_in_30_s_behind_a_flood(addresses: u64) -> bool {
    let mut world = World::new(4, 20);
    world.cost_us = 2_000;
    // The gateway first learns how slow they are.
    for second in 0..5 {
        let first = 30_000 + 600 * second;
        world.submit(0, 2, pay(&world, first..first + 600, 1));
        world.run(1_000);
    }

    let each = 20_000 / addresses;
    for address in 0..addresses {
        let flood = pay(&world, each * address..each * (address + 1), 1);
        world.submit(0, 2 + address, flood);
    }
    world.run(100);
    world.submit(0, 1, pay(&world, 20_000..20_001, 7));
    world.run(30_000);
    assert!(world.confirmed.len() > 10_000, "the network went on");
    !waits_of(&world, 7).is_empty()
}

#[test]
fn a_flood_from_a_few_addresses_starves_no_honest_payment() {
    assert!(is_confirmed_in_30_s_behind_a_flood(10));
}

/// Z71 has no fix: these addresses do just what as many honest wallets would.
#[test]
#[should_panic(expected = "the honest payment starved")]
fn a_flood_from_an_address_for_each_transfer_starves_no_honest_payment() {
    let is_confirmed = is_confirmed_in_30_s_behind_a_flood(20_000);
    assert!(is_confirmed, "the honest payment starved");
}
