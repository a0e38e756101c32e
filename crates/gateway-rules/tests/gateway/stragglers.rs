//! Refused runs that a silent validator could cover. Validator 0 is silent, and validator 1 refuses.

use crate::{
    scripted::{OPENING_BALANCE, Role},
    world::{World, wallet},
};
use lantern_gateway_rules::{Effect, Input};
use lantern_protocol::{
    Millis, ValidatorId, Verify,
    wire::{ReplyFrame, Request},
};
use std::ops::Range;

const JUST_NOW: Millis = 0;
const LONG_AGO: Millis = 5_000;

/// Validator 0 has voted, and has then been dark for `silence`.
fn dark_since(silence: Millis, round_trip: Millis) -> World {
    let mut world = World::new(4, round_trip);
    for sequence in 0..4 {
        world.submit(0, 1, vec![world.transfer(9_000, sequence, 9_999, 1)]);
        world.run(2 * round_trip);
    }
    world.cast(0..1, Role::Dark);
    world.run(silence);
    world.effects.clear();
    world.confirmed.clear();
    world
}

/// Sets what validator 1 takes the balances of `senders` to be.
fn believe(world: &mut World, senders: Range<u64>, balance: u64) {
    senders.for_each(|sender| {
        world.validators[1]
            .account(wallet(sender).address())
            .balance = balance
    });
}

fn pay(world: &mut World, senders: Range<u64>) {
    world.submit(
        0,
        1,
        senders
            .map(|from| world.transfer(from, 0, 9_999, 1))
            .collect(),
    );
}

/// To whom each request for a vote went, and how many transfers it had.
fn asked(world: &World) -> Vec<(&[ValidatorId], usize)> {
    let asked = world.requests().filter_map(|(to, request)| match request {
        Request::Vote(batch) => Some((to, batch.signatures.len())),
        _ => None,
    });
    asked.collect()
}

/// One of `size` transfers is refused until validator 1 hears of its money, `lag` after it was submitted.
fn not_yet(mut world: World, size: u64, lag: Millis) -> World {
    believe(&mut world, 0..1, 0);
    pay(&mut world, 0..size);
    world.run(lag);
    believe(&mut world, 0..1, OPENING_BALANCE);
    world.run(6_000);
    assert_eq!(
        (world.confirmed.len() as u64, world.codes()),
        (size, vec![])
    );
    world
}

#[test]
fn a_run_that_an_honest_validator_refused_is_tried_again_alone_and_soon() {
    for round_trip in [20, 220] {
        for silence in [JUST_NOW, LONG_AGO] {
            let world = not_yet(dark_since(silence, round_trip), 10, round_trip);
            assert_eq!(asked(&world), [(&[0, 1, 2, 3][..], 10), (&[0, 1, 2, 3], 1)]);
            assert!(
                world.slowest() <= 20 + 5 * round_trip / 2 + 5,
                "{}",
                world.slowest()
            );
        }
    }
}

#[test]
fn a_small_part_of_a_batch_is_retried() {
    let world = not_yet(dark_since(JUST_NOW, 100), 32, 100);
    assert_eq!(asked(&world), [(&[0, 1, 2, 3][..], 32), (&[0, 1, 2, 3], 1)]);
}

#[test]
fn one_hot_sender_is_retried_however_much_of_the_batch_it_fills() {
    let mut world = dark_since(JUST_NOW, 100);
    believe(&mut world, 0..1, 0);
    let hot = (0..20).map(|sequence| world.transfer(0, sequence, 9_999, 1));
    world.submit(
        0,
        1,
        hot.chain((1..80).map(|from| world.transfer(from, 0, 9_999, 1)))
            .collect(),
    );
    world.run(100);
    believe(&mut world, 0..1, OPENING_BALANCE);
    world.run(1_000);
    assert_eq!((world.confirmed.len(), world.codes()), (99, vec![]));
    assert!(
        asked(&world).iter().all(|(to, _)| to.len() == 4),
        "{:?}",
        asked(&world)
    );
}

#[test]
fn a_liar_that_refuses_much_does_not_make_one_that_refused_little_check_the_batch_again() {
    let mut world = World::new(7, 100);
    pay(&mut world, 100..101);
    world.run(200);
    world.effects.clear();
    // Validator 6 lies, 0 has just gone dark, and 2 has stalled. Meanwhile every run needs 1 and 6.
    world.cast(6..7, Role::Nibbler);
    world.cast(0..1, Role::Dark);
    world.stall(2, 1_500);
    // Both refuse the fourth run, and runs are in order of address.
    let mut senders: Vec<_> = (0..68).collect();
    senders.sort_by_key(|&sender| wallet(sender).address());
    let fourth = senders[3]..senders[3] + 1;
    believe(&mut world, fourth.clone(), 0);
    pay(&mut world, 0..68);
    world.run(100);
    believe(&mut world, fourth, OPENING_BALANCE);
    world.run(3_000);
    assert_eq!((world.confirmed.len(), world.codes()), (69, vec![]));
    let sizes: Vec<_> = asked(&world).iter().map(|(_, size)| *size).collect();
    assert_eq!(sizes, [68, 1]);
}

#[test]
fn a_refuser_that_insists_is_asked_again_only_for_what_it_refused() {
    let world = not_yet(dark_since(JUST_NOW, 100), 10, 1_600);
    let sizes: Vec<_> = asked(&world).iter().map(|(_, size)| *size).collect();
    assert_eq!(sizes, [&[10][..], &[1; 8]].concat());
    assert!(world.slowest() <= 2_300, "{}", world.slowest());
}

#[test]
fn a_second_vote_takes_back_nothing_that_the_first_covered() {
    let mut world = dark_since(JUST_NOW, 100);
    believe(&mut world, 0..1, 0);
    pay(&mut world, 0..10);
    world.run(160);
    // It now accepts the one that it refused, and refuses the nine that have their receipts.
    believe(&mut world, 0..1, OPENING_BALANCE);
    world.validators[1].remembers = false;
    let first_ask = world.effects.iter().find_map(|effect| match effect {
        Effect::Send { ask, .. } if matches!(ask.request, Request::Vote(_)) => Some(ask.clone()),
        _ => None,
    });
    let ask = first_ask.unwrap();
    let answer = ReplyFrame {
        id: ask.id,
        reply: world.validators[1].answer(ask).unwrap(),
    };
    world.input(0, Input::Reply(1, answer.verified(&world.network).unwrap()));
    assert_eq!(
        world.confirmed.len(),
        9,
        "a certificate with that vote would not cover the nine"
    );
    world.run(3_000);
    assert_eq!((world.confirmed.len(), world.codes()), (10, vec![]));
}
