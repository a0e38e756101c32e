//! One sender's run: how long it is made, and what replays or transfers out of order can do to it.

use crate::{
    backlog::{batched, distinct_receipts, set_links, waits_of},
    load::pay,
    scripted::Role,
    world::World,
};
use lantern_protocol::{api::Code, wire::Request};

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
            .filter(|(_, request)| matches!(request, Request::Receipt(..)))
            .count(),
        0
    );
}
