//! How long a batch may take in a backlog. It is the network's delay plus a little, whatever a liar says of that delay.

use crate::{
    load::{overload, pay, share},
    scripted::Role,
    world::World,
};

/// Offers twice what validators can take, beside one whose votes come after two seconds.
#[test]
fn late_votes_that_no_receipt_needs_do_not_widen_the_window() {
    for role in [Role::Honest, Role::Settler] {
        let mut world = World::new(4, 100);
        world.cast(0..1, role);
        world.round_trips[0] = 2_000;
        world.cost_us = 400;

        share(&mut world, 1, 5_000, 8_000);
        let steady = overload(&mut world, 1, 5_000, 4_000);

        assert!(
            steady.confirmed >= 9_000,
            "90% of 2,500 a second: {steady:?}"
        );
        assert!(
            steady.voting_p99 <= 1_000 && steady.slowest_wallet <= 1_000,
            "{role:?}: {steady:?}"
        );
    }
}

/// Validators are near, so the gateway could send a batch every 12 ms. A light client always has something to put in one.
#[test]
fn a_backlog_is_sent_in_few_batches() {
    let mut world = World::new(4, 10);
    world.cost_us = 400;
    share(&mut world, 1, 7_500, 4_000);

    let before = (world.confirmed.len(), world.gateways[0].meter().batches);
    for _ in 0..400 {
        let sender = world.now * 1_000;
        world.submit(0, 2, pay(&world, sender..sender + 1, 1));
        world.run(10);
    }

    let confirmed = world.confirmed.len() - before.0;
    let batches = world.gateways[0].meter().batches - before.1;
    assert!(
        confirmed >= 9_000 && batches <= 4 * 40,
        "{confirmed} in {batches} batches"
    );
}

/// A busy sender's transfer waits for the run before it, so it takes up to two spans. That must stay well under a second.
#[test]
fn on_a_near_network_a_backlog_adds_less_to_each_batch() {
    let mut world = World::new(4, 20);
    world.cost_us = 100;
    share(&mut world, 1, 20_000, 4_000);
    let steady = overload(&mut world, 1, 20_000, 2_000);
    assert!(
        steady.confirmed >= 19_000 && steady.voting_p99 <= 330,
        "{steady:?}"
    );
}

/// Of a round trip of 250 ms, 200 are a needed validator's queue, which each repeat would lengthen.
#[test]
fn a_busy_sender_seldom_repeats_its_run_while_validators_have_a_queue() {
    let mut world = World::new(4, 50);
    world.cast(0..1, Role::Dark);
    world.round_trips[1] = 250;
    world.standing = (1, 200);
    for sequence in 0..1_000 {
        world.submit(0, 1, vec![world.transfer(1, sequence, 2, 1)]);
        world.run(10);
    }
    world.run(1_000);

    let batched = world.gateways[0].meter().batched;
    assert_eq!(world.confirmed.len(), 1_000);
    assert!(
        batched <= 2_200 && world.slowest() <= 500,
        "{batched} batched, {} ms",
        world.slowest()
    );
}
