//! What a gateway makes of validators' words on lanes. The tests speak for the validators.

use crate::{
    scripted::Role,
    world::{World, wallet},
};
use lantern_gateway_rules::{Call, Effect, Input, Response};
use lantern_protocol::{api::*, wire::*, *};

const LANE: u64 = 1 << 40;

pub fn world() -> World {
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
pub fn request(world: &World, is_wanted: fn(&Request) -> bool) -> (Vec<ValidatorId>, RequestFrame) {
    let sent = world.effects.iter().rev().find_map(|effect| match effect {
        Effect::Send { to, ask } if is_wanted(&ask.request) => Some((to.clone(), ask.clone())),
        _ => None,
    });
    sent.expect("it was sent")
}

pub fn reply(world: &mut World, from: ValidatorId, id: u64, reply: Reply) {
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

/// A glance at the first wallet, in a committee of 40. The first of those who are asked give these answers.
fn glance(
    answers: impl Fn(&World) -> Vec<(u64, Vec<SignedTransfer>)>,
) -> Result<(u64, bool), Code> {
    let mut world = World::new(40, 20);
    world.run(1_000);
    ask(&mut world, Call::Glance(wallet(1).address()));
    let (to, asked) = request(&world, |request| matches!(request, Request::Lanes(_)));
    assert_eq!(to.len(), 5);
    for ((next, locks), from) in answers(&world).into_iter().zip(to) {
        let rows = vec![(row(next, 100, 0), 16)];
        let info = Reply::Lanes(LanesInfo { rows, locks }.into());
        // No validator counts twice.
        reply(&mut world, from, asked.id, info.clone());
        reply(&mut world, from, asked.id, info);
    }
    world.cast(0..40, Role::Dark);
    world.run(1_000);
    let mut ended = world.effects.iter().filter_map(|effect| match effect {
        Effect::Answered { result, .. } => Some(result.clone()),
        _ => None,
    });
    let result = ended.next().expect("it has ended");
    assert_eq!(ended.next(), None);
    match result.map_err(|failure| failure.code)? {
        Response::Glance(Glance { next, locked }) => Ok((next, locked)),
        other => panic!("the call ended in {other:?}"),
    }
}

#[test]
fn a_glance_takes_the_median_row_and_any_lock() {
    let plain = |nexts: [u64; 3]| glance(|_| nexts.map(|next| (next, Vec::new())).into());
    assert_eq!([plain([9, 3, 3]), plain([0, 3, 3])], [Ok((3, false)); 2]);

    let lock = |world: &World, from| vec![world.transfer(from, 3, 2, 10)];
    let locked = glance(|world| vec![(3, vec![]), (3, lock(world, 1)), (3, vec![])]);
    assert_eq!(locked, Ok((3, true)));
    let strangers = glance(|it| vec![(3, lock(it, 5)), (3, vec![]), (3, vec![]), (3, vec![])]);
    assert_eq!(strangers, Ok((3, false)));
}

#[test]
fn a_glance_that_too_few_answer_ends() {
    assert_eq!(glance(|_| vec![(3, vec![]); 2]), Err(Code::Unavailable));
}

#[test]
fn no_glance_is_given_while_no_quorum_answers() {
    let mut world = World::new(4, 20);
    world.run(1_000);
    world.cast(2..4, Role::Dark);
    world.run(2_000);
    ask(&mut world, Call::Glance(wallet(1).address()));
    assert!(
        !world
            .requests()
            .any(|(_, it)| matches!(it, Request::Lanes(_)))
    );
    let is_refusal = |it: &Effect| matches!(it, Effect::Answered { result: Err(_), .. });
    assert!(world.effects.iter().any(is_refusal));
}
