//! What a gateway makes of validators' words on lanes. The tests speak for the validators.

use crate::{
    scripted::Role,
    world::{World, wallet},
};
use lantern_gateway_rules::{Call, Effect, Input, Response};
use lantern_protocol::{api::*, wire::*, *};

const LANE: u64 = 1 << 40;

fn world() -> World {
    let mut world = World::new(4, 20);
    world.cast(0..4, Role::Dark);
    world
}

fn opening(world: &World, lane: u16, base: u128) -> SignedTransfer {
    Transfer::opening(wallet(1).address().lane(lane), base).sign(&world.network, &wallet(1))
}

fn row(next: u64, balance: u64, debited: u128) -> Account {
    Account {
        address: wallet(1).address(),
        next,
        balance,
        debited,
    }
}

fn ask(world: &mut World, call: Call) {
    let (client, ticket) = (0, 0);
    world.input(
        0,
        Input::Call {
            client,
            ticket,
            call,
        },
    );
    world.run(1);
}

/// The last request that `is_wanted`.
fn request(world: &World, is_wanted: fn(&Request) -> bool) -> (Vec<ValidatorId>, RequestFrame) {
    let sent = world.effects.iter().rev().find_map(|effect| match effect {
        Effect::Send { to, ask } if is_wanted(&ask.request) => Some((to.clone(), ask.clone())),
        _ => None,
    });
    sent.expect("it was sent")
}

fn reply(world: &mut World, from: ValidatorId, id: u64, reply: Reply) {
    let frame = ReplyFrame { id, reply }.verified(&world.network).unwrap();
    world.input(0, Input::Reply(from, frame));
}

/// The view, if the validators have these `rows`, and each has its own `locks`. The last invents its rows.
fn view(rows: &[Account], locks: impl Fn(&World) -> [Vec<SignedTransfer>; 4]) -> LanesView {
    let mut world = world();
    ask(&mut world, Call::Lanes(wallet(1).address()));
    let (_, asked) = request(&world, |request| matches!(request, Request::Lanes(_)));
    for (locks, from) in locks(&world).into_iter().zip(0..) {
        let rows = if from == 3 {
            &[row(9 * LANE, 1, 1 << 90)]
        } else {
            rows
        };
        let rows = rows.iter().map(|row| (*row, 16)).collect();
        reply(
            &mut world,
            from,
            asked.id,
            Reply::Lanes(LanesInfo { rows, locks }.into()),
        );
    }
    match world.effects.pop() {
        Some(Effect::Answered {
            result: Ok(Response::Lanes(view)),
            ..
        }) => (*view).clone(),
        other => panic!("the call ended in {other:?}"),
    }
}

fn weights(view: &LanesView) -> Vec<u128> {
    view.locks
        .iter()
        .map(|lock| lock.transfer.weight())
        .collect()
}

#[test]
fn a_liars_unfunded_rival_does_not_hide_the_heaviest_that_counts() {
    let rows = [row(5, 100, 7)];
    let view = view(&rows, |world| {
        [10, 30, 20, 500].map(|amount| vec![world.transfer(1, 5, 2, amount)])
    });
    assert_eq!((weights(&view), view.contested), (vec![10, 30, 500], true));
    assert_eq!((view.lanes[0].next, view.lanes[0].debited), (5, 7));
    let known = view.locks.iter().map(|lock| &lock.transfer);
    assert_eq!(rows[0].least_base(0, 1, known), 37);
}

#[test]
fn replays_of_what_has_settled_do_not_make_an_account_look_contested() {
    let view = view(&[row(2 * LANE + 3, 100, 50)], |world| {
        let old = [1, 2].map(|amount| world.transfer(1, 2 * LANE + 2, 2, amount));
        let openings = [opening(world, 1, 20), opening(world, 2, 40)];
        let pending = world.transfer(1, 2 * LANE + 3, 2, 9);
        [vec![pending], vec![], vec![], [old, openings].concat()]
    });
    assert_eq!((weights(&view), view.contested), (vec![9], false));
}

#[test]
fn a_thawed_account_shows_what_is_held_and_is_contested_only_by_a_new_opening() {
    let rows = [row(0, 30, 0), row(LANE + 1, 70, 31)];
    let held = |world: &World| [10, 30, 10, 10].map(|amount| vec![world.transfer(1, 0, 2, amount)]);
    let thawed = view(&rows, held);
    assert_eq!((weights(&thawed), thawed.contested), (vec![10, 30], false));
    assert_eq!(
        thawed.lanes[1].stake_address,
        wallet(1).address().lane(1).stake_address()
    );

    let again = view(&rows, |world| {
        [vec![], vec![opening(world, 2, 40)], vec![], vec![]]
    });
    assert_eq!((weights(&again), again.contested), (vec![40], true));
}

/// What becomes of a payment if so many validators say that an opening blocks it, and the rest are dark.
fn blocked_by(refusers: ValidatorId) -> (Code, bool) {
    let mut world = world();
    let hint = Blocked {
        transfer: world.transfer(1, 0, 2, 30),
        opening: opening(&world, 1, 5),
    };
    world.cast(usize::from(refusers)..3, Role::Honest);
    world.submit(0, 1, vec![hint.transfer]);
    while world.unconfirmed.is_empty() {
        world.run(50);
        let (_, asked) = request(&world, |request| matches!(request, Request::Vote(_)));
        let Request::Vote(signed) = asked.request else {
            unreachable!()
        };
        let header = signed.batch.header();
        for from in 0..refusers {
            let shortfalls = vec![Shortfall {
                run: 0,
                accepted: 0,
            }];
            let key = crate::scripted::validator_key(from);
            let vote = Vote::new(&world.network, from, &key, &header, shortfalls);
            let refusals = vec![VoteRefusal::Conflict(hint.opening.into())];
            reply(
                &mut world,
                from,
                asked.id,
                Reply::Vote {
                    header,
                    vote,
                    refusals,
                },
            );
        }
    }
    let (_, failure) = &world.unconfirmed[0];
    assert_eq!(failure.proof, None);
    (failure.code, failure.blocked == Some(hint.into()))
}

#[test]
fn an_opening_in_a_refusal_is_a_hint_and_makes_a_conflict_only_from_more_than_f() {
    assert_eq!(blocked_by(1), (Code::Pending, true));
    assert_eq!(blocked_by(2), (Code::Conflict, true));
}

/// Bug Z320.
#[test]
fn payments_that_were_sent_with_an_opening_go_in_long_runs_once_it_has_settled() {
    let mut world = World::new(4, 20);
    for validator in &mut world.validators {
        validator.account(wallet(1).address()).next = LANE;
    }
    let payments = (1..=320).map(|count| world.transfer(1, LANE + count, 2, 1));
    let all = [opening(&world, 1, 5)]
        .into_iter()
        .chain(payments)
        .collect();
    world.submit(0, 1, all);
    world.run(2_000);
    assert_eq!((world.confirmed.len(), world.codes()), (321, vec![]));
}
