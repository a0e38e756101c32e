//! Quiet reads. The tests speak for the validators.

use crate::{
    lanes::{reply, request, world},
    scripted::validator_key,
    world::{World, wallet},
};
use lantern_gateway_rules::{Call, Effect, Input, Response};
use lantern_protocol::{wire::*, *};

fn query(number: u64) -> QuietQuery {
    QuietQuery {
        nonce: Nonce([3; 16]),
        account: wallet(number).address(),
        next: 1,
        credited: 9,
        debited: 2,
    }
}

/// Each has its number for a ticket.
fn ask(world: &mut World, count: u64) {
    for ticket in 0..count {
        let (client, call) = (ticket, Call::Quiet(query(ticket)));
        let (now, input) = (
            world.time(),
            Input::Call {
                client,
                ticket,
                call,
            },
        );
        // Only the last is followed by a tick, so that they share a read.
        match ticket + 1 < count {
            true => world.gateways[0].handle(now, input),
            false => world.input(0, input),
        }
    }
    world.run(1);
}

fn is_quiet(request: &Request) -> bool {
    matches!(request, Request::Quiet(..))
}

fn agree(world: &mut World, from: ValidatorId, agreed: u128, lineup: LineupId) {
    let (
        _,
        RequestFrame {
            id,
            request: Request::Quiet(queries, _),
        },
    ) = request(world, is_quiet)
    else {
        unreachable!()
    };
    let result = QuietResult {
        lineup,
        leaves: queries.len() as u16,
        root: QuietQuery::tree(&queries).root(),
        agreed,
    };
    let signed = Signed::new(&world.network, from, &validator_key(from), result);
    reply(world, from, id, Reply::Quiet(signed));
}

/// Who has been answered, and whether with a proof that verifies.
fn answers(world: &World) -> Vec<(u64, bool)> {
    let answer = |effect: &Effect| match effect {
        Effect::Answered {
            ticket,
            result: Ok(Response::Quiet(proof)),
        } => {
            let verify = |it: &QuietProof| it.verify(&world.network, &query(*ticket)).unwrap();
            Some((*ticket, proof.as_ref().map(verify).is_some()))
        }
        _ => None,
    };
    world.effects.iter().filter_map(answer).collect()
}

#[test]
fn each_caller_is_answered_as_soon_as_its_own_query_is_decided() {
    let mut world = world();
    ask(&mut world, 3);
    agree(&mut world, 3, 0b001, LineupId::ZERO);
    agree(&mut world, 0, 0b011, LineupId::ZERO);
    assert_eq!(answers(&world), [(2, false)]);
    agree(&mut world, 0, 0b111, LineupId::ZERO);
    agree(&mut world, 1, 0b111, LineupId::ZERO);
    assert_eq!(answers(&world), [(2, false), (0, true)]);
    agree(&mut world, 2, 0b111, LineupId::ZERO);
    assert_eq!(answers(&world), [(2, false), (0, true), (1, true)]);
    assert_eq!(world.requests().filter(|it| is_quiet(it.1)).count(), 1);
}

#[test]
fn a_result_under_another_lineup_spoils_no_proof() {
    let mut world = world();
    ask(&mut world, 1);
    let hash = Digest([1; 32]);
    agree(&mut world, 0, 1, LineupId { hash, committee: 0 });
    (1..4).for_each(|from| agree(&mut world, from, 1, LineupId::ZERO));
    assert_eq!(answers(&world), [(0, true)]);
}

#[test]
fn silence_ends_it_with_no_proof() {
    let mut world = world();
    ask(&mut world, 1);
    world.run(3_100);
    assert_eq!(answers(&world), [(0, false)]);
}

#[test]
fn a_validator_with_an_older_wire_is_not_asked() {
    let mut world = world();
    world.gateways[0].set_wire(1, 6);
    ask(&mut world, 1);
    assert_eq!(request(&world, is_quiet).0, [0, 2, 3]);

    world.gateways[0].set_wire(2, 6);
    ask(&mut world, 1);
    world.run(30);
    assert_eq!(answers(&world), [(0, false)]);
    assert_eq!(world.requests().filter(|it| is_quiet(it.1)).count(), 1);
}

/// Z7481 is open. A whole read would have been answered by these three.
#[test]
#[should_panic(expected = "it waited for the silent one")]
fn one_silent_validator_does_not_hold_up_a_read_that_a_quorum_has_answered() {
    let mut world = world();
    ask(&mut world, 1);
    for (from, agreed) in [(0, 1), (1, 1), (2, 0)] {
        agree(&mut world, from, agreed, LineupId::ZERO);
    }
    world.run(1_000);
    let early = answers(&world);
    world.run(2_100);
    assert_eq!(answers(&world), [(0, false)]);
    assert_eq!(early, [(0, false)], "it waited for the silent one");
}
