//! Bug Z4740. What validators fetch through a gateway is bounded for all of them together, and liars cannot take it all.

use crate::world::World;
use lantern_gateway_rules::Input;
use lantern_protocol::{
    Digest, ValidatorId, Verify, encode,
    wire::{Phase, RelayPayload, RelayedMessage, Reply, ReplyFrame, Request, RequestFrame},
};

const LIARS: [ValidatorId; 3] = [0, 1, 2];
const LAGGARD: ValidatorId = 3;
const SOURCE: ValidatorId = 9;

/// The liars and the laggard have been offered a relay.
fn world() -> World {
    let mut world = World::new(10, 20);
    for validator in &mut world.validators[..=LAGGARD.into()] {
        validator.phase = Phase::Joining;
    }
    world.run(3_000);
    world
}

fn write(world: &mut World, from: ValidatorId, to: ValidatorId, payload: &RelayPayload) {
    let relayed = world.validators[usize::from(from)].sign(RelayedMessage {
        generation: 0,
        to,
        payload: encode(payload),
    });
    let reply = Reply::Relayed(relayed);
    let answer = ReplyFrame { id: 0, reply }.verified(&world.network);
    world.input(0, Input::Reply(from, answer.unwrap()));
}

fn ask(world: &mut World, from: ValidatorId, id: u64, request: Request) {
    let payload = RelayPayload::Request(RequestFrame { id, request });
    write(world, from, SOURCE, &payload);
}

fn answer(world: &mut World, from: ValidatorId, to: ValidatorId, id: u64, bytes: usize) {
    let reply = Reply::Blob(vec![0; bytes]);
    write(
        world,
        from,
        to,
        &RelayPayload::Reply(ReplyFrame { id, reply }),
    );
}

/// How many messages of these `writers` have been carried to the source.
fn carried(world: &World, writers: &[ValidatorId]) -> usize {
    let is_theirs = |(to, request): &(&[_], &Request)| {
        *to == [SOURCE] && matches!(request, Request::Relayed(it) if writers.contains(&it.signer))
    };
    world.requests().filter(is_theirs).count()
}

/// Each liar asks for entries and for a blob, every 10 ms. A fellow answers them at once, in the source's place.
fn flood(world: &mut World, rounds: u64) {
    for id in 0..rounds {
        for liar in LIARS {
            ask(world, liar, id, Request::Fetch(Vec::new()));
            ask(world, liar, id, Request::Blob(Digest([0; _])));
            answer(world, (liar + 1) % 3, liar, id, 0);
        }
        world.run(10);
    }
}

#[test]
fn liars_together_draw_only_a_few_full_answers_a_second() {
    let mut world = world();
    flood(&mut world, 300);

    // Four at once, and four in each second.
    let fetches = carried(&world, &LIARS);
    assert!((12..=17).contains(&fetches), "{fetches}");

    ask(&mut world, LIARS[0], 0, Request::Status);
    assert_eq!(carried(&world, &LIARS), fetches + 1, "others do not wait");
}

#[test]
fn no_liar_goes_ahead_of_a_laggard_twice() {
    let mut world = world();
    flood(&mut world, 100);
    for id in 0..8 {
        ask(&mut world, LAGGARD, id, Request::Fetch(Vec::new()));
        let before = carried(&world, &LIARS);
        let end = world.time().steady + 2_000;
        while carried(&world, &[LAGGARD]) <= id as usize {
            assert!(world.time().steady < end);
            assert!(carried(&world, &LIARS) <= before + LIARS.len());
            flood(&mut world, 1);
        }
        answer(&mut world, SOURCE, LAGGARD, id, 1_000);
    }
}

#[test]
fn a_lone_laggard_waits_only_for_what_its_answers_take() {
    for (bytes, expected) in [(1_000, 100), (2 << 20, 4)] {
        let mut world = world();
        for id in 0..100 {
            ask(&mut world, LAGGARD, id, Request::Fetch(Vec::new()));
            if carried(&world, &[LAGGARD]) > id as usize {
                answer(&mut world, SOURCE, LAGGARD, id, bytes);
            }
        }
        assert_eq!(carried(&world, &[LAGGARD]), expected);
    }
}

/// How many fetches the liars get through in three seconds, if the source sends this `reply` under each one's id.
fn fetches_beside(reply: &Reply) -> usize {
    let mut world = world();
    let mut answered = 0;
    for id in 0..300 {
        ask(&mut world, LIARS[0], id, Request::Fetch(Vec::new()));
        while answered < carried(&world, &LIARS) {
            let frame = ReplyFrame {
                id: answered as u64,
                reply: reply.clone(),
            };
            write(&mut world, SOURCE, LIARS[0], &RelayPayload::Reply(frame));
            answered += 1;
        }
        world.run(10);
    }
    answered
}

/// Bug Z4900.
#[test]
fn only_entries_or_a_blob_give_back_what_a_fetch_paid() {
    assert_eq!(fetches_beside(&Reply::Entries(Vec::new())), 300);
    assert!(fetches_beside(&Reply::Checkpoint(None)) <= 17, "Z4900");
}

/// Bug Z4901.
#[test]
fn an_answer_of_any_length_costs_one_turn() {
    assert!(fetches_beside(&Reply::Blob(vec![0; 7 << 20])) >= 14);
}

/// Bug Z4901. Among 100, 33 liars keep asking for entries that nobody sends. Each of the laggard's answers takes 200 ms.
#[test]
fn a_laggard_draws_a_full_answer_in_its_turn_however_many_fetches_that_takes() {
    const HONEST: ValidatorId = 43;
    let liars = 10..HONEST;
    let mut world = World::new(100, 20);
    for validator in &mut world.validators[10..=HONEST.into()] {
        validator.phase = Phase::Joining;
    }
    world.run(3_000);

    let mut answered = 0;
    for step in 0..100 {
        for liar in liars.clone() {
            ask(&mut world, liar, step, Request::Fetch(Vec::new()));
        }
        if step % 10 == 0 && answered == 0 {
            ask(&mut world, HONEST, 0, Request::Fetch(Vec::new()));
        }
        world.run(200);
        if carried(&world, &[HONEST]) > answered as usize {
            answer(&mut world, SOURCE, HONEST, answered, 40_000);
            answered += 1;
            ask(&mut world, HONEST, answered, Request::Fetch(Vec::new()));
        }
    }
    assert!(answered >= 50, "{answered} fetches in 20 s");
}

/// Bug Z4901. A short answer comes first, so that the liar may go on without a turn.
#[test]
fn what_is_drawn_out_of_turn_is_charged_even_if_it_comes_late() {
    let mut world = world();
    let (liar, mut answered) = (LIARS[0], 0);
    for _ in 0..300 {
        ask(&mut world, liar, answered, Request::Fetch(Vec::new()));
        if carried(&world, &[liar]) > answered as usize {
            let bytes = (answered as usize % 2) << 21;
            answer(&mut world, SOURCE, liar, answered, bytes);
            answered += 1;
        }
        world.run(10);
    }
    assert!(answered / 2 <= 17, "{answered}");

    let mut world = self::world();
    ask(&mut world, liar, 0, Request::Fetch(Vec::new()));
    answer(&mut world, SOURCE, liar, 0, 0);
    ask(&mut world, liar, 1, Request::Fetch(Vec::new()));
    world.run(5_000);
    answer(&mut world, SOURCE, liar, 1, 2 << 20);
    for id in 2..10 {
        ask(&mut world, liar, id, Request::Fetch(Vec::new()));
    }
    assert_eq!(carried(&world, &[liar]), 2 + 3);
}
