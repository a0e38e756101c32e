//! Lookups, looks, deliveries and reads.

use crate::{
    backlog::set_links,
    scripted::{ACCOMPLICES_AMOUNT, OPENING_BALANCE, Role, validator_key},
    world::{EPOCH, World, wallet},
};
use lantern_gateway_rules::{Call, Effect, Input, Response, Settings, Time};
use lantern_protocol::{
    Batch, Certificate, Digest, InclusionBuilder, MAX_RUN, Nonce, Query, Receipt, SignedTransfer,
    Slot, Transfer, Verify, Vote,
    api::{Code, Delivered},
    encode,
    wire::{AccountInfo, Delivery, Reply, ReplyFrame, Request, RequestFrame},
};
use std::collections::BTreeSet;

/// Wallet 1 has paid 7 to wallet 2, and the nearest validators lie.
fn paid() -> World {
    let mut world = World::new(7, 40);
    world.round_trips[..2].fill(2);
    world.cast(0..1, Role::Refuser);
    world.cast(1..2, Role::WrongBatch);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 7)]);
    world.run(2_000);
    world
}

#[test]
fn one_validator_that_keeps_a_receipt_is_enough_and_one_that_denies_it_is_not() {
    let mut world = paid();
    world.validators[..6]
        .iter_mut()
        .for_each(|validator| validator.keeps = false);
    let slot = |sequence| Slot {
        sender: wallet(1).address(),
        sequence,
    };
    let Ok(Response::Receipt(receipt)) = world.call(Call::Receipt(slot(0))) else {
        panic!()
    };
    assert_eq!(receipt.transfer().amount, 7);
    assert_eq!(
        world.call(Call::Receipt(slot(1))),
        Err(Code::NotFound.into())
    );
    world.cast(0..3, Role::Dark);
    assert_eq!(
        world.call(Call::Receipt(slot(1))),
        Err(Code::Unavailable.into())
    );
}

#[test]
fn a_look_takes_the_median_account_and_anyones_locks() {
    let mut world = paid();
    let stuck = world.transfer(1, 1, 2, 3);
    world.validators[2].lock(stuck);
    let Ok(Response::AccountInfo(view)) = world.call(Call::AccountInfo(wallet(1).address())) else {
        panic!()
    };
    assert_eq!(
        (view.next, view.balance, &view.pending),
        (1, OPENING_BALANCE - 7, &vec![stuck])
    );
}

/// Only the farthest validator has locked a transfer. Says whether account information shows that, and how long it took.
fn look_for_a_far_lock(size: u16, role: Role) -> (bool, u64) {
    let mut world = World::new(size, 40);
    let farthest = usize::from(size) - 1;
    world.round_trips[farthest] = 200;
    world.run(5_000);
    let stuck = world.transfer(1, 0, 2, 3);
    world.validators[farthest].lock(stuck);
    world.validators[0].role = role;
    let began = world.now;
    let Ok(Response::AccountInfo(view)) = world.call(Call::AccountInfo(wallet(1).address())) else {
        panic!()
    };
    (view.pending == [stuck], world.now - began)
}

/// Z186. A restored wallet that is not shown the lock signs a rival, just as its read makes the holder spread the first.
#[test]
fn a_look_shows_a_lock_that_only_the_farthest_validator_holds() {
    for size in [4, 7] {
        assert_eq!(look_for_a_far_lock(size, Role::Honest), (true, 200));
        let (is_shown, took) = look_for_a_far_lock(size, Role::Dark);
        assert!(is_shown && took <= 600, "{is_shown}, after {took} ms");
    }
}

#[test]
fn a_look_shows_the_farthest_validators_lock_in_a_larger_committee() {
    let (is_shown, _) = look_for_a_far_lock(10, Role::Honest);
    assert!(is_shown, "the lock was not shown");
}

/// A committee of 100, whose last validator is far away, and alone has locked the transfer.
fn a_hundred_with_a_far_lock(round_trip: u64) -> (World, SignedTransfer) {
    let mut world = World::new(100, 40);
    world.round_trips[..7].fill(2);
    world.round_trips[99] = round_trip;
    world.run(5_000);
    let stuck = world.transfer(1, 0, 2, 3);
    world.validators[99].lock(stuck);
    (world, stuck)
}

/// The transfers that account information shows pending, and how long that took, rounded up to 100 ms.
fn look(world: &mut World) -> (Vec<SignedTransfer>, u64) {
    let began = world.now;
    let Ok(Response::AccountInfo(view)) = world.call(Call::AccountInfo(wallet(1).address())) else {
        panic!("there was no account information")
    };
    (view.pending.clone(), world.now - began)
}

/// How many times a validator has been asked for account information.
fn looks_sent(world: &World) -> usize {
    let looks =
        (world.requests()).filter(|(_, request)| matches!(request, Request::AccountInfo(_)));
    looks.map(|(to, _)| to.len()).sum()
}

#[test]
fn validators_that_fall_silent_only_delay_a_look_and_not_for_long() {
    for (dark, limit) in [(0..0, 400), (40..73, 600), (0..3, 1_100), (0..33, 1_100)] {
        let (mut world, stuck) = a_hundred_with_a_far_lock(300);
        world.cast(dark, Role::Dark);
        let (pending, took) = look(&mut world);
        assert!(pending == [stuck] && took <= limit, "after {took} ms");

        world.run(10_000);
        let (pending, took) = look(&mut world);
        assert!(pending == [stuck] && took <= 400, "after {took} ms");
    }
}

#[test]
fn long_account_information_is_not_fetched_from_all_of_a_large_committee() {
    let (mut world, _) = a_hundred_with_a_far_lock(300);
    let run: Vec<_> = (0..17).map(|slot| world.transfer(1, slot, 2, 3)).collect();
    for validator in &mut world.validators {
        run.iter().for_each(|&signed| validator.lock(signed));
    }
    // It takes as long as a short one: the farthest validator may hold a lock more.
    assert!(look(&mut world) == (run, 400));
    assert_eq!(looks_sent(&world), 7);

    let (rest, request) = (world.requests())
        .find(|(_, request)| matches!(request, Request::Unseen(_)))
        .map(|(to, request)| (to.to_vec(), request.clone()))
        .unwrap();
    assert!(rest.len() >= 93);
    for id in rest {
        let request = request.clone();
        let reply = world.validators[usize::from(id)].answer(RequestFrame { id: 0, request });
        assert!(matches!(reply, Some(Reply::AccountInfo(info)) if info.locks.is_empty()));
    }
}

/// Z186.
#[test]
fn ninety_nine_long_answers_hide_no_far_lock() {
    let (mut world, _) = a_hundred_with_a_far_lock(300);
    let run: Vec<_> = (0..70).map(|slot| world.transfer(1, slot, 2, 3)).collect();
    for validator in &mut world.validators {
        run[..69].iter().for_each(|&signed| validator.lock(signed));
    }
    world.validators[99].lock(run[69]);
    assert!(look(&mut world) == (run, 400));
}

#[test]
fn a_validator_that_is_busy_for_ever_delays_a_look_by_one_turn_at_most() {
    let mut world = World::new(7, 40);
    world.run(5_000);
    for validator in &mut world.validators {
        validator.long.insert(wallet(1).address(), 1_000);
    }
    world.validators[6]
        .long
        .insert(wallet(1).address(), 1 << 40);
    look(&mut world);
    let (_, took) = look(&mut world);
    assert!(took <= 1_700, "in a turn, after {took} ms");

    world.run(2_000);
    let (_, took) = look(&mut world);
    assert!(took <= 600, "after {took} ms");
}

/// Twelve clients ask at once, each about another account whose answer takes 100 ms of an allowance. Says how many are told.
fn looks_answered_in_turns(has_liar: bool) -> usize {
    let mut world = World::new(7, 40);
    world.run(5_000);
    for ticket in 1..=12 {
        let account = wallet(ticket).address();
        for (id, validator) in world.validators.iter_mut().enumerate() {
            let cost = if has_liar && id == 6 { 1 << 40 } else { 100 };
            validator.long.insert(account, cost);
        }
        let input = Input::Call {
            client: ticket as _,
            ticket,
            call: Call::AccountInfo(account),
        };
        world.input(0, input);
    }
    world.run(10_000);
    let is_answer = |it: &&Effect| matches!(it, Effect::Answered { result: Ok(_), .. });
    world.effects.iter().filter(is_answer).count()
}

/// Z692.
#[test]
fn one_validator_that_stays_busy_makes_no_look_time_out() {
    assert_eq!(looks_answered_in_turns(false), 12);
    assert_eq!(looks_answered_in_turns(true), 12, "looks timed out");
}

/// When only seven were asked, one address could have 35,000 questions put in a burst.
#[test]
fn a_flood_of_looks_asks_no_more_of_a_large_committee_and_hides_no_lock() {
    let (mut world, stuck) = a_hundred_with_a_far_lock(300);
    world.cast(50..51, Role::Dark);
    let mut ask = |client, ticket, account| {
        let call = Call::AccountInfo(account);
        world.input(
            0,
            Input::Call {
                client,
                ticket,
                call,
            },
        );
    };
    let (ours, other) = (wallet(1).address(), wallet(2).address());
    (1..6_000).for_each(|ticket| ask(77, ticket, other));
    ask(0, 0, ours);
    world.run(1_000);

    let is_shown = |effect: &Effect| matches!(effect, Effect::Answered { ticket: 0, result: Ok(Response::AccountInfo(view)) } if view.pending == [stuck]);
    assert!(world.effects.iter().any(is_shown));
    let sent = looks_sent(&world);
    assert!((30_000..=35_000).contains(&sent), "{sent} were sent");
}

/// A stated limit, from Z186. A holder that is this slow cannot be told from one that will never answer.
#[test]
#[should_panic(expected = "the lock was not shown")]
fn a_look_shows_a_lock_whose_only_holder_is_paused() {
    let (mut world, stuck) = a_hundred_with_a_far_lock(300);
    world.stall(99, 3_000);
    assert!(look(&mut world).0 == [stuck], "the lock was not shown");
}

/// Only the farthest of 100 has locked wallet 1's next transfer. So many of the nearest show 17 others that it has
/// signed. Says whether account information shows the far one.
fn is_shown_beside_many_locks(liars: usize) -> bool {
    let mut world = World::new(100, 40);
    world.round_trips[..7].fill(2);
    world.round_trips[..liars].fill(1);
    world.round_trips[99] = 300;
    let others: Vec<_> = (1..18).map(|slot| world.transfer(1, slot, 2, 3)).collect();
    world.run(5_000);
    for liar in &mut world.validators[..liars] {
        others.iter().for_each(|&signed| liar.lock(signed));
    }
    let stuck = world.transfer(1, 0, 2, 3);
    world.validators[99].lock(stuck);
    look(&mut world).0.contains(&stuck)
}

#[test]
fn two_near_liars_with_many_locks_hide_no_far_one() {
    assert!(is_shown_beside_many_locks(2));
}

#[test]
fn three_near_liars_with_many_locks_hide_no_far_one() {
    assert!(is_shown_beside_many_locks(3), "the lock was not shown");
}

/// As above, in a committee of `size`, where the first seven are the nearest. Those that `lie` answer before others that
/// are as near.
fn is_shown_beside_liars(size: u16, lie: impl Iterator<Item = usize>) -> bool {
    let mut world = World::new(size, 40);
    let liars: Vec<_> = lie.collect();
    let farthest = usize::from(size) - 1;
    world.round_trips[..7].fill(4);
    world.round_trips[farthest] = 300;
    for &liar in &liars {
        world.round_trips[liar] /= 2;
    }
    let others: Vec<_> = (1..18).map(|slot| world.transfer(1, slot, 2, 3)).collect();
    world.run(5_000);
    for liar in liars {
        (others.iter()).for_each(|&signed| world.validators[liar].lock(signed));
    }
    let stuck = world.transfer(1, 0, 2, 3);
    world.validators[farthest].lock(stuck);
    look(&mut world).0.contains(&stuck)
}

#[test]
fn a_third_that_lie_hide_no_far_lock_unless_the_nearest_seven_all_lie() {
    assert!(is_shown_beside_liars(10, 0..3));
    assert!(is_shown_beside_liars(21, 0..6));
    assert!(is_shown_beside_liars(100, 7..40));
    assert!(is_shown_beside_liars(100, (0..6).chain(7..34)));
}

/// Z186. Their answers are those of seven honest validators.
#[test]
fn the_nearest_seven_hide_no_far_lock_though_they_all_lie() {
    let is_shown = is_shown_beside_liars(100, 0..7);
    assert!(is_shown, "the lock was not shown");
}

/// Z186. One honest validator of ten has 17 locks, and three liars say the same. The farthest has one more.
#[test]
fn one_honest_long_answer_beside_the_liars_hides_no_far_lock() {
    let mut world = World::new(10, 40);
    world.round_trips[9] = 300;
    world.run(5_000);
    let run: Vec<_> = (0..18).map(|slot| world.transfer(1, slot, 2, 3)).collect();
    for (id, count) in [(0, 17), (1, 17), (2, 17), (3, 17), (9, 18)] {
        (run[..count].iter()).for_each(|&signed| world.validators[id].lock(signed));
    }
    let (pending, _) = look(&mut world);
    assert!(pending.starts_with(&run[..17]));
    assert!(pending == run, "the lock was not shown");
}

/// Z186, with no liar. All seven have 17 locks, and the farthest has one more. A second question soon after
/// the first finds their allowance spent, and so waits for a turn.
#[test]
fn a_look_that_waited_for_a_turn_shows_a_far_lock() {
    let mut world = World::new(7, 40);
    world.round_trips[6] = 300;
    world.run(5_000);
    let run: Vec<_> = (0..18).map(|slot| world.transfer(1, slot, 2, 3)).collect();
    for validator in &mut world.validators {
        run[..17].iter().for_each(|&signed| validator.lock(signed));
        validator.long.insert(wallet(1).address(), 1_000);
    }
    world.validators[6].lock(run[17]);
    assert!(look(&mut world).0 == run);
    assert!(look(&mut world).0 == run, "the lock was not shown");
}

/// One near validator hides the locks, or is silent. That must not have all the rest asked for their whole answers.
#[test]
fn long_account_information_is_not_fetched_from_all_because_of_one_near_validator() {
    for (role, limit) in [(Role::Honest, 400), (Role::Dark, 600)] {
        let (mut world, _) = a_hundred_with_a_far_lock(300);
        let run: Vec<_> = (0..17).map(|slot| world.transfer(1, slot, 2, 3)).collect();
        for validator in &mut world.validators[1..] {
            run.iter().for_each(|&signed| validator.lock(signed));
        }
        world.cast(0..1, role);
        let (pending, took) = look(&mut world);
        assert!(pending == run && took <= limit, "after {took} ms");
        assert_eq!(looks_sent(&world), 7);
    }
}

#[test]
fn a_delivery_reports_what_a_quorum_has_reached() {
    let mut world = paid();
    let receipt = world
        .last
        .as_ref()
        .unwrap()
        .receipts()
        .next()
        .unwrap()
        .verified(&world.network)
        .unwrap();
    for (deaf, state) in [(2, Delivery::Settled), (3, Delivery::Parked)] {
        world.cast(0..deaf, Role::Deaf);
        assert_eq!(
            world.call(Call::Deliver(receipt.clone())),
            Ok(Response::Deliver(Delivered { state }))
        );
    }
}

/// The receipt for the last transfer of the longest run.
fn long_receipt(world: &World) -> Receipt {
    let first = world.transfer(3, 0, 2, 1).transfer;
    let run = (0..MAX_RUN as u64).map(|sequence| Transfer { sequence, ..first });
    let batch = Batch::new(1, run.collect(), Digest::default()).unwrap();
    let vote = |id| {
        Vote::new(
            &world.network,
            id,
            &validator_key(id),
            &batch.header(),
            Vec::new(),
        )
    };
    let certificate = Certificate {
        header: batch.header(),
        votes: (0..7).map(vote).collect(),
    };
    Receipt {
        inclusion: InclusionBuilder::new(&batch).inclusion(MAX_RUN - 1),
        certificate,
    }
}

#[test]
fn many_clients_that_deliver_a_long_receipt_neither_flood_the_links_nor_hold_up_a_short_one() {
    let mut world = paid();
    let short = world
        .last
        .as_ref()
        .unwrap()
        .receipts()
        .next()
        .unwrap()
        .verified(&world.network)
        .unwrap();
    let long = long_receipt(&world);
    let size = encode(&long).len();
    let long = long.verified(&world.network).unwrap();

    for client in 1..=200 {
        world.input(
            0,
            Input::Call {
                client,
                ticket: client,
                call: Call::Deliver(long.clone()),
            },
        );
    }
    world.input(
        0,
        Input::Call {
            client: 0,
            ticket: 0,
            call: Call::Deliver(short),
        },
    );
    world.run(1_000);

    let is_long =
        |request: &Request| matches!(request, Request::Deliver(_)) && encode(request).len() >= size;
    let passed_on = world
        .requests()
        .filter(|(_, request)| is_long(request))
        .count();
    assert!(
        (1 << 20..=6 << 20).contains(&(passed_on * size)),
        "{passed_on} were sent to every validator"
    );
    let is_answered = |effect: &Effect| {
        matches!(
            effect,
            Effect::Answered {
                ticket: 0,
                result: Ok(_)
            }
        )
    };
    assert!(world.effects.iter().any(is_answered));
}

/// Bug Z4353. A meter serves whoever asks first, so each client must ask as often as another.
#[test]
fn while_validators_refuse_deliveries_a_flood_has_no_more_tries_than_one_receipt() {
    let mut world = paid();
    let receipt = world.last.as_ref().unwrap().receipts().next().unwrap();
    let receipt = receipt.verified(&world.network).unwrap();
    let all = 0..world.validators.len();
    world.cast(all.clone(), Role::Busy);
    let tries = |world: &World| {
        let requests = world.requests();
        (requests.filter(|(_, request)| matches!(request, Request::Deliver(_)))).count()
    };

    let mut early = 0;
    for ticket in 0..300 {
        let (client, call) = (ticket.min(1), Call::Deliver(receipt.clone()));
        world.input(
            0,
            Input::Call {
                client,
                ticket,
                call,
            },
        );
        world.run(10);
        if ticket == 50 {
            early = tries(&world);
        }
    }
    let later = tries(&world) - early;
    assert!((2..=12).contains(&later), "{later} tries");

    // Nothing is held back once they take deliveries again.
    world.cast(all, Role::Honest);
    world.run(4_000);
    let is_taken = |it: &&Effect| matches!(it, Effect::Answered { result: Ok(_), .. });
    assert_eq!(world.effects.iter().filter(is_taken).count(), 300);
}

#[test]
fn one_client_cannot_flood_every_validator_by_delivering_a_long_receipt_again_and_again() {
    let mut world = paid();
    let receipt = long_receipt(&world);
    let size = encode(&receipt).len();
    let receipt = receipt.verified(&world.network).unwrap();

    // One second's worth of calls. Whatever is passed on shares each validator's link with the batches.
    for ticket in 0..500 {
        world.input(
            0,
            Input::Call {
                client: 1,
                ticket,
                call: Call::Deliver(receipt.clone()),
            },
        );
    }
    let passed_on = world
        .requests()
        .filter(|(_, request)| matches!(request, Request::Deliver(_)))
        .count();
    assert!(
        (size..=4 << 20).contains(&(passed_on * size)),
        "{passed_on} were sent to every validator"
    );
}

#[test]
fn queries_share_reads_and_each_proof_verifies_despite_false_read_results() {
    let mut world = paid();
    let query = |ticket: u64| Query {
        nonce: Nonce([ticket as u8; 16]),
        account: wallet(2).address(),
    };
    for ticket in 0..200 {
        world.input(
            0,
            Input::Call {
                client: 1,
                ticket,
                call: Call::Read(query(ticket)),
            },
        );
        world.run(1);
    }
    world.run(500);
    let proved = world.effects.iter().filter(|effect| match effect {
        Effect::Answered {
            ticket,
            result: Ok(Response::Read(proof)),
        } => {
            proof
                .verify(&world.network, &query(*ticket))
                .unwrap()
                .amount
                == u128::from(OPENING_BALANCE + 7)
        }
        _ => false,
    });
    assert_eq!(proved.count(), 200);
    assert!(
        world
            .requests()
            .filter(|(_, request)| matches!(request, Request::Read(_)))
            .count()
            < 20
    );
}

#[test]
fn a_read_that_outlasts_its_callers_patience_ends_all_the_same() {
    // Two round trips take 10 s. One caller asks again at once, and the other when the round has ended.
    for away in [0, 8_000] {
        let mut world = World::new(4, 5_000);
        let query = Query {
            nonce: Nonce([1; 16]),
            account: wallet(2).address(),
        };
        assert_eq!(world.call(Call::Read(query)), Err(Code::Unavailable.into()));
        world.run(away);
        let Ok(Response::Read(proof)) = world.call(Call::Read(query)) else {
            panic!("no proof")
        };
        proof.verify(&world.network, &query).unwrap();
        let other = Query {
            nonce: Nonce([2; 16]),
            ..query
        };
        assert_eq!(world.call(Call::Read(other)), Err(Code::Unavailable.into()));
    }
}

#[test]
fn a_client_that_floods_calls_is_refused_and_another_is_not() {
    let mut world = paid();
    for client in [1; 6_000] {
        world.input(
            0,
            Input::Call {
                client,
                ticket: 1,
                call: Call::Receipt(Slot {
                    sender: wallet(1).address(),
                    sequence: 0,
                }),
            },
        );
    }
    world.run(100);
    assert!(world.effects.contains(&Effect::Answered {
        ticket: 1,
        result: Err(Code::Overloaded.into())
    }));
    world.effects.clear();
    assert!(world.call(Call::AccountInfo(wallet(1).address())).is_ok());
}

#[test]
fn a_validator_whose_clock_is_far_behind_does_not_count_as_voting() {
    let mut world = paid();
    world.validators.iter_mut().for_each(|it| it.clock = 1);
    world.run(1_500);
    let views = world.gateways[0].validators();
    assert!(views.iter().all(|view| view.reachable && !view.voting));
}

/// They would refuse its batches as too old. It must not call itself ready, even before it has sent any.
#[test]
fn validators_do_not_count_as_voting_at_a_gateway_whose_clock_is_over_a_minute_slow() {
    for (ahead, is_voting) in [(50_000, true), (90_000, false)] {
        let mut world = World::new(4, 40);
        for validator in &mut world.validators {
            validator.clock = EPOCH + ahead;
        }
        world.run(2_000);
        let views = world.gateways[0].validators();
        assert!(
            views
                .iter()
                .all(|view| view.reachable && view.voting == is_voting)
        );
    }
}

/// The gateway has lost its link to one honest validator, so it needs the vote of a `liar`. It has paid nobody in 20 s.
fn stuck_on(liar: Role) -> World {
    let mut world = World::new(4, 40);
    for validator in &mut world.validators {
        validator.clock = EPOCH + 55_000;
    }
    world.cast(0..1, liar);
    set_links(&mut world, 0..1, 3..4, false);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 7)]);
    world.run(20_000);
    assert!(world.confirmed.is_empty());
    world
}

fn count_voting(world: &World) -> usize {
    let views = world.gateways[0].validators();
    views.iter().filter(|view| view.voting).count()
}

#[test]
fn a_validator_that_withholds_its_votes_does_not_count_as_voting() {
    let mut world = stuck_on(Role::Selective);
    assert_eq!(count_voting(&world), 2);

    world.cast(0..1, Role::Honest);
    world.submit(0, 1, vec![world.transfer(50, 0, 99, 7)]);
    world.run(3_000);
    assert_eq!(count_voting(&world), 3);
}

/// A load balancer sends nothing to a gateway that is not ready.
#[test]
fn a_validator_that_withheld_its_votes_counts_again_once_no_batch_has_been_sent_for_long() {
    let mut world = stuck_on(Role::Selective);
    world.give_up(1..2);
    world.run(10_000);
    assert_eq!(count_voting(&world), 2);

    for validator in &mut world.validators {
        validator.clock = EPOCH + 100_000;
    }
    world.run(40_000);
    assert_eq!(count_voting(&world), 3);
}

#[test]
fn a_validator_whose_votes_refuse_everything_does_not_count_as_voting() {
    let world = stuck_on(Role::Settler);
    assert_eq!(count_voting(&world), 2, "it counts a quorum as voting");
}

#[test]
fn a_validator_whose_votes_are_of_no_use_counts_again_once_a_receipt_holds_its_vote() {
    for liar in [Role::Settler, Role::WrongBatch] {
        let mut world = stuck_on(liar);
        assert_eq!(count_voting(&world), 2, "{liar:?}");
        world.cast(0..1, Role::Honest);
        world.submit(0, 1, vec![world.transfer(50, 0, 99, 7)]);
        world.run(3_000);
        assert_eq!(count_voting(&world), 3, "{liar:?}");
    }
}

/// Otherwise anyone could take an idle gateway out of its load balancer.
#[test]
fn transfers_that_honest_validators_refuse_leave_them_counted_as_voting() {
    let mut world = World::new(4, 40);
    for validator in &mut world.validators {
        validator.clock = EPOCH + 55_000;
    }
    set_links(&mut world, 0..1, 3..4, false);
    let rival = world.transfer(1, 0, 2, 8);
    world.validators[0].lock(rival);
    let (locked, unfunded) = (
        world.transfer(1, 0, 2, 7),
        world.transfer(3, 0, 2, u64::MAX),
    );
    world.submit(0, 1, vec![locked, unfunded, world.transfer(4, 9, 2, 7)]);
    for _ in 0..20 {
        world.run(1_000);
        assert_eq!(count_voting(&world), 3);
    }
}

/// What is left of G2, which no gateway can mend. The liar votes for an accomplice, who could be any payer.
#[test]
#[should_panic(expected = "it counts a quorum as voting")]
fn a_validator_that_votes_only_for_an_accomplice_does_not_count_as_voting() {
    let mut world = stuck_on(Role::Selective);
    world.submit(0, 2, vec![world.transfer(50, 0, 99, ACCOMPLICES_AMOUNT)]);
    world.run(1_000);
    assert_eq!(world.confirmed.len(), 1);
    assert_eq!(count_voting(&world), 2, "it counts a quorum as voting");
}

/// Otherwise a gateway would call itself ready, and the network safe to upgrade, while validators' disks are full.
#[test]
fn a_validator_that_turns_batches_down_does_not_count_as_voting_until_it_votes_again() {
    let mut world = World::new(4, 40);
    for validator in &mut world.validators {
        validator.clock = EPOCH + 10_000;
    }
    let voting = |world: &World| {
        let views = world.gateways[0].validators();
        views.iter().filter(|view| view.voting).count()
    };

    world.cast(0..2, Role::Busy);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 7)]);
    world.run(2_000);
    assert_eq!(voting(&world), 2);

    world.cast(0..2, Role::Honest);
    world.submit(0, 1, vec![world.transfer(3, 0, 2, 7)]);
    world.run(100);
    assert_eq!(voting(&world), 4);
}

/// One honest validator waits for an account, and a Byzantine one withholds the barrier that could replace its own. The
/// liar's hints release that account's query from every read, although the next read will be just as slow.
#[test]
fn queries_that_are_released_too_soon_keep_no_later_read_from_starting() {
    let settings = Settings {
        batch_interval_ms: Some(Settings::default().batch_interval(100)),
        ..Settings::default()
    };
    let mut world = World::with_settings(4, 40, settings);
    world.validators[0].waits_for = Some(wallet(0).address());
    world.cast(3..4, Role::Stalling);
    let read = |account, nonce| {
        Call::Read(Query {
            nonce: Nonce([nonce; 16]),
            account: wallet(account).address(),
        })
    };

    for ticket in 1..=90 {
        let call = read(0, ticket);
        let (client, ticket) = (1, ticket.into());
        world.input(
            0,
            Input::Call {
                client,
                ticket,
                call,
            },
        );
        world.run(50);
    }

    // The attacker's callers time out, and it asks no more.
    for nonce in 0..3 {
        world.run(10_000);
        world.effects.clear();
        assert!(matches!(world.call(read(1, nonce)), Ok(Response::Read(_))));
    }

    world.run(40_000);
    world.effects.clear();
    world.run(5_000);
    let is_read = |(_, request)| matches!(request, &Request::Read(_));
    assert!(!world.requests().any(is_read), "nobody waits for these");
}

#[test]
fn the_longer_reads_take_the_further_apart_they_go() {
    let mut world = World::new(4, 2_000);
    for ticket in 0..500 {
        let query = Query {
            nonce: Nonce([0; 16]),
            account: wallet(ticket).address(),
        };
        world.input(
            0,
            Input::Call {
                client: 1,
                ticket,
                call: Call::Read(query),
            },
        );
        world.run(20);
    }
    world.run(6_000);
    let answered = |effect: &&Effect| {
        matches!(
            effect,
            Effect::Answered {
                result: Ok(Response::Read(_)),
                ..
            }
        )
    };
    assert_eq!(world.effects.iter().filter(answered).count(), 500);
    let reads = world.requests().filter_map(|(_, request)| {
        if let Request::Read(read) = request {
            Some(read.id())
        } else {
            None
        }
    });
    assert!(
        reads.collect::<BTreeSet<_>>().len() < 100,
        "by their rate alone, there would be 500"
    );
}

#[test]
fn a_read_that_nobody_waits_for_is_asked_again_less_often() {
    let mut world = World::new(4, 40);
    world
        .validators
        .iter_mut()
        .for_each(|validator| validator.reads_out = false);
    let query = Query {
        nonce: Nonce([1; 16]),
        account: wallet(2).address(),
    };
    assert_eq!(world.call(Call::Read(query)), Err(Code::Unavailable.into()));
    world.run(60_000);
    let asked = world
        .requests()
        .filter(|(_, request)| matches!(request, Request::Read(_)))
        .count();
    assert!(asked <= 10, "{asked} times, where every 1.5 s would be 20");
}

#[test]
fn calls_from_many_clients_that_fill_a_queue_do_not_shut_out_another() {
    let [account, payee] = [1, 2].map(|number| wallet(number).address());
    let calls: [&dyn Fn(u64) -> Call; 3] = [
        &|_| Call::AccountInfo(payee),
        &|nth| {
            Call::Read(Query {
                nonce: Nonce(u128::from(nth).to_le_bytes()),
                account,
            })
        },
        &|nth| {
            Call::Receipt(Slot {
                sender: account,
                sequence: nth,
            })
        },
    ];
    for call in calls {
        let mut world = World::new(4, 40);
        world.submit(0, 1, vec![world.transfer(1, 0, 2, 7)]);
        world.run(200);

        let now = Time {
            wall: 0,
            steady: world.now,
        };
        for nth in 1..=9_000 {
            world.gateways[0].handle(
                now,
                Input::Call {
                    client: 1 + nth % 9,
                    ticket: nth,
                    call: call(nth),
                },
            );
        }
        world.gateways[0].handle(
            now,
            Input::Call {
                client: 0,
                ticket: 0,
                call: call(0),
            },
        );

        world.run(200);
        let is_answered = |effect: &Effect| {
            matches!(
                effect,
                Effect::Answered {
                    ticket: 0,
                    result: Ok(_)
                }
            )
        };
        assert!(world.effects.iter().any(is_answered), "{:?}", call(0));
    }
}

#[test]
fn long_replies_are_charged_to_the_client_who_asked_for_them() {
    let mut world = World::new(4, 40);
    let lock = world.transfer(1, 0, 2, 1);
    let look = AccountInfo {
        account: None,
        locks: vec![lock; 64],
        proof: None,
        depth: 64,
    };
    let answer = |id| {
        ReplyFrame {
            id,
            reply: Reply::AccountInfo(Box::new(look.clone())),
        }
        .verified(&world.network)
        .unwrap()
    };

    // These fit until one validator answers each, at length. The others say nothing.
    let now = Time {
        wall: 0,
        steady: world.now,
    };
    let gateway = &mut world.gateways[0];
    gateway.handle(
        now,
        Input::Call {
            client: 0,
            ticket: 0,
            call: Call::AccountInfo(wallet(2).address()),
        },
    );
    for ticket in 1..4_000 {
        gateway.handle(
            now,
            Input::Call {
                client: 1,
                ticket,
                call: Call::AccountInfo(lock.transfer.sender),
            },
        );
    }
    let effects: Vec<_> = std::iter::from_fn(|| gateway.poll()).collect();
    for effect in effects.into_iter().take(200) {
        let Effect::Send { ask, .. } = effect else {
            panic!("{effect:?}")
        };
        gateway.handle(now, Input::Reply(0, answer(ask.id)));
    }

    let ended = std::iter::from_fn(|| gateway.poll()).map(|effect| match effect {
        Effect::Answered {
            ticket,
            result: Err(_),
        } => ticket,
        other => panic!("{other:?}"),
    });
    assert!(
        ended.min() > Some(0),
        "some of the flood was ended, and nothing else"
    );
}

/// Each of thousands of waiting requests gets a certificate, before any is charged for it.
#[test]
fn requests_that_wait_for_one_batch_share_the_memory_of_its_long_certificate() {
    let mut world = World::new(4, 40);
    let unfunded = (100..600).map(|sender| world.transfer(sender, 0, 2, OPENING_BALANCE + 1));
    let mut transfers: Vec<_> = unfunded.chain([world.transfer(1, 0, 2, 7)]).collect();
    transfers.sort_by_key(|signed| signed.transfer.slot());
    world.submit(0, 1, transfers);
    world.run(200);

    let bundle = world.last.as_ref().unwrap();
    let receipt = bundle.receipts().next().unwrap();
    for (vote, copy) in bundle
        .certificate
        .votes
        .iter()
        .zip(&receipt.certificate.votes)
    {
        assert_eq!(vote.shortfalls.len(), 500);
        assert_eq!(
            vote.shortfalls.as_ptr(),
            copy.shortfalls.as_ptr(),
            "a copy was made"
        );
    }
}

/// No quorum answers, and more deliveries come than the gateway has room for. Only the first few have been sent.
#[test]
fn an_evicted_delivery_is_called_overloaded_only_if_it_was_never_sent() {
    let mut world = paid();
    let receipt = long_receipt(&world).verified(&world.network).unwrap();
    world.cast(0..7, Role::Dark);
    for ticket in 0..400 {
        let (client, call) = (ticket, Call::Deliver(receipt.clone()));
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

    let code = |effect: &Effect| match effect {
        Effect::Answered { ticket, result } => Some((*ticket, result.as_ref().err()?.code)),
        _ => None,
    };
    let evicted: Vec<_> = world.effects.iter().filter_map(code).collect();
    assert_eq!(evicted[0], (0, Code::Unavailable));
    assert_eq!(evicted[evicted.len() - 1].1, Code::Overloaded);
}
