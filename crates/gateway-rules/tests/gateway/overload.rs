//! A backlog must drain in about the order that it came, and liars must not add to it.

use crate::{load::pay, scripted::Role, world::World};
use lantern_gateway_rules::{Effect, Input};
use lantern_protocol::{
    Digest, Millis, Slot, Verify,
    wire::{Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use std::collections::BTreeMap;

/// Offers 88% of capacity for 40 s, from wallets that try again when refused. `upset` is told the time as it passes.
#[track_caller]
fn no_payment_takes_twenty_seconds(mut upset: impl FnMut(&mut World, Millis)) {
    let mut world = World::new(4, 100);
    world.cost_us = 800;
    let (mut due, mut waiting, mut slowest) =
        (BTreeMap::new(), BTreeMap::<Millis, Vec<_>>::new(), 0);
    for step in 0..4_000 {
        upset(&mut world, 10 * step);
        let mut transfers = waiting.remove(&step).unwrap_or_default();
        for signed in pay(&world, 11 * step..11 * (step + 1), 1) {
            due.insert(signed.transfer.sender, (signed, world.now));
            transfers.push(signed);
        }
        transfers.sort_by_key(|signed| Digest::of(&[&signed.signature.0, &step.to_le_bytes()]));
        let refused = world.admit(0, 1, &mut transfers);
        world.submit(0, 1, transfers);
        world.run(10);
        for Slot { sender, .. } in refused
            .into_iter()
            .chain(world.unconfirmed.drain(..).map(|outcome| outcome.0))
        {
            waiting
                .entry(step + 25 + Millis::from(sender.0[0]) % 50)
                .or_default()
                .push(due[&sender].0);
        }
        for (transfer, _) in world.confirmed.drain(..) {
            slowest = slowest.max(
                due.remove(&transfer.sender)
                    .map_or(0, |(_, at)| world.now - at),
            );
        }
    }
    let slowest = due
        .values()
        .map(|(_, at)| world.now - at)
        .fold(slowest, Millis::max);
    assert!(slowest <= 20_000, "{slowest} ms");
}

#[test]
fn after_eight_seconds_with_half_of_the_links_down() {
    no_payment_takes_twenty_seconds(|world, time| {
        if let 1_000 | 9_000 = time {
            (0..2).for_each(|validator| {
                world.input(
                    0,
                    Input::Link {
                        validator,
                        up: time == 9_000,
                    },
                )
            });
        }
    });
}

#[test]
fn after_a_pause_whose_links_drop_after_four_seconds() {
    no_payment_takes_twenty_seconds(|world, time| match time {
        1_000 => (0..2).for_each(|validator| world.stall(validator, 8_000)),
        5_000 | 9_000 => (0..2).for_each(|validator| {
            world.forget_queue(validator);
            world.input(
                0,
                Input::Link {
                    validator,
                    up: time == 9_000,
                },
            );
        }),
        _ => {}
    });
}

#[test]
fn after_a_stall_of_validators_that_do_not_shed() {
    no_payment_takes_twenty_seconds(|world, time| {
        if time == 1_000 {
            (0..2).for_each(|validator| world.stall(validator, 8_000));
        }
    });
}

#[test]
fn after_a_stall_of_validators_that_shed() {
    for span in [3_900, 8_000] {
        no_payment_takes_twenty_seconds(|world, time| {
            world.sheds = true;
            if time == 1_000 {
                (0..2).for_each(|validator| world.stall(validator, span));
            }
        });
    }
}

#[test]
fn liars_that_say_settled_in_a_backlog_do_not_get_everyone_asked_for_receipts() {
    let mut world = World::new(10, 220);
    world.cast(0..3, Role::Settler);
    world.submit(0, 1, pay(&world, 0..20, 1));
    world.run(1_000);
    // Longer than a batch is waited for, so the liars' word is all that the gateway has.
    world.stall(3, 6_000);
    world.submit(0, 1, pay(&world, 20..40, 1));
    world.run(8_000);
    assert_eq!((world.confirmed.len(), world.codes()), (40, vec![]));
    // How many validators each lookup asked.
    let mut asked = BTreeMap::<_, usize>::new();
    for effect in &world.effects {
        if let Effect::Send {
            to,
            ask:
                RequestFrame {
                    id,
                    request: Request::Receipt(..),
                },
        } = effect
        {
            *asked.entry(id).or_default() += to.len();
        }
    }
    assert!(asked.len() >= 20, "their word is followed up");
    assert!(
        asked.values().all(|&count| count <= 4),
        "two of them, and two more: {:?}",
        asked.values()
    );
}

#[test]
fn an_accomplice_that_was_not_asked_does_not_get_everyone_asked_for_receipts() {
    let mut world = World::new(10, 220);
    world.cast(0..2, Role::Settler);
    world.cast(2..3, Role::Dark);
    world.submit(0, 1, pay(&world, 0..20, 1));
    world.run(1_000);
    world.stall(3, 6_000);
    world.submit(0, 1, pay(&world, 20..40, 1));
    let mut asked = BTreeMap::<_, usize>::new();
    for _ in 0..8_000 {
        world.run(1);
        for effect in std::mem::take(&mut world.effects) {
            if let Effect::Send {
                to,
                ask:
                    RequestFrame {
                        id,
                        request: Request::Receipt(..),
                    },
            } = effect
            {
                *asked.entry(id).or_default() += to.len();
                for liar in 0..3 {
                    let answer = ReplyFrame {
                        id,
                        reply: Reply::Rejected(RequestError::NotKept),
                    };
                    world.input(
                        0,
                        Input::Reply(liar, answer.verified(&world.network).unwrap()),
                    );
                }
            }
        }
    }
    assert!(asked.len() >= 20);
    assert!(
        asked.values().all(|&count| count <= 4),
        "{:?}",
        asked.values()
    );
}

#[test]
fn a_validator_that_stays_busy_is_sent_a_batch_ever_more_rarely() {
    let mut world = World::new(4, 20);
    world.cast(0..2, Role::Busy);
    world.submit(0, 1, pay(&world, 0..20, 1));
    world.run(9_900);
    let sent = world
        .requests()
        .filter(|(to, request)| matches!(request, Request::Vote(_)) && to.contains(&0))
        .count();
    assert!((5..=8).contains(&sent), "{sent}");
}

#[test]
fn a_useless_reply_that_ends_a_long_silence_does_not_end_the_wait() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::Settler);
    // Both are heard from all the while, as validators with long queues are.
    world.round_trips[..2].copy_from_slice(&[6_500, 8_000]);
    world.run(10_000);
    world.submit(0, 1, pay(&world, 0..20, 1));
    world.run(9_000);
    let first = world.requests().find_map(|(_, request)| {
        if let Request::Vote(request) = request {
            Some(request.batch.header())
        } else {
            None
        }
    });
    assert_eq!(world.confirmed.len(), 20);
    assert_eq!(
        world.last.as_ref().map(|bundle| bundle.certificate.header),
        first,
        "the votes on the first batch counted"
    );
}
