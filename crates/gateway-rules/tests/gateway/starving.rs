//! Ways to keep an honest client waiting for ever, although it reaches an honest gateway and a quorum.

use crate::{
    backlog::{set_links, waits_of},
    load::pay,
    scripted::{ACCOMPLICES_AMOUNT, Role},
    world::{World, wallet},
};
use lantern_gateway_rules::{Call, Effect, Input, Settings};
use lantern_protocol::{
    Millis, Nonce, Query, SignedTransfer, Verify,
    api::{Code, UndecidedQuery},
    wire::Request,
};
use std::{collections::BTreeSet, ops::Range};

const ATTACKER: u64 = 1;
const WALLET: u64 = 2;

/// Submits under `ticket`, unless that still waits for the transfer.
fn keep_submitted(world: &mut World, gateway: usize, ticket: u64, signed: SignedTransfer) {
    let waiting = (gateway, ticket, signed.transfer.slot());
    if !world.unanswered.contains(&waiting) {
        world.submit(gateway, ticket, vec![signed]);
    }
}

/// Submits to the first gateway under a ticket of its own, which the world does not follow.
fn submit_under(world: &mut World, client: u64, ticket: u64, transfers: Vec<SignedTransfer>) {
    let transfers = transfers.verified(&world.network).unwrap();
    world.input(
        0,
        Input::Submit {
            client,
            ticket,
            transfers,
        },
    );
}

fn ask(world: &mut World, client: u64, ticket: u64, call: Call) {
    world.input(
        0,
        Input::Call {
            client,
            ticket,
            call,
        },
    );
}

/// Whether each of the wallet's calls that has ended was answered. Its tickets end in its number.
fn answered(world: &World) -> Vec<bool> {
    let answer = |effect: &Effect| match effect {
        Effect::Answered { ticket, result } if ticket % 10 == WALLET => Some(result.is_ok()),
        _ => None,
    };
    world.effects.iter().filter_map(answer).collect()
}

fn with_a_sibling() -> World {
    let settings = Settings {
        siblings: 1,
        ..Settings::default()
    };
    World::with_settings(4, 100, settings)
}

/// A wallet's first gateway has all that the wallet ever signed, and has the newest 5 s before any other gateway does.
/// It needs no money, no backlog and no validator's help.
#[test]
fn a_hostile_first_gateway_cannot_hold_up_a_payment_at_the_second_with_replays() {
    let mut world = World::new(4, 100);
    let old: Vec<_> = (0..4).map(|at| world.transfer(7, at, 8, 1)).collect();
    world.submit(0, WALLET, old.clone());
    world.run(1_000);

    let new = world.transfer(7, 4, 8, 2);
    world.submit(0, ATTACKER, vec![old[0], old[2], new]);
    for step in 0..12_000 {
        for replay in [old[0], old[2]] {
            keep_submitted(&mut world, 0, ATTACKER, replay);
        }
        if step >= 500 && waits_of(&world, 2).is_empty() {
            keep_submitted(&mut world, 0, WALLET, new);
        }
        world.run(10);
    }

    let waits = world.unanswered.contains(&(0, WALLET, new.transfer.slot()));
    assert!(
        !waits_of(&world, 2).is_empty(),
        "no receipt after 120 s. Its request still waits: {waits}. Refusals: {:?}",
        world.codes()
    );
}

/// The attacker keeps the transfer at the back of its own long line, and takes all of its tickets.
#[test]
fn a_wallet_can_take_its_transfer_back_however_many_requests_wait_for_it() {
    let mut world = World::new(4, 100);
    world.cost_us = 400;
    world.submit(0, ATTACKER, pay(&world, 1_000..21_000, 1));
    world.run(3_500);

    let victim = pay(&world, 0..1, 2);
    let slots = vec![victim[0].transfer.slot()];
    let tickets = 100..132;
    for second in 0..5 {
        // The world times only what it has seen submitted.
        world.submit(0, ATTACKER, victim.clone());
        for ticket in tickets.clone().chain([ATTACKER]) {
            let slots = slots.clone();
            world.input(0, Input::Withdraw { ticket, slots });
        }
        for ticket in tickets.clone() {
            submit_under(&mut world, ATTACKER, ticket, victim.clone());
        }

        let first = 100_000 + 2_500 * second;
        world.submit(0, ATTACKER, pay(&world, first..first + 2_500, 1));
        for _ in 0..2 {
            keep_submitted(&mut world, 0, WALLET, victim[0]);
            world.run(500);
        }
    }

    let refusals = world.codes();
    assert!(
        !waits_of(&world, 2).is_empty() && !refusals.contains(&Code::Overloaded),
        "no receipt after 5 s, and {} refusals, the last {:?}",
        refusals.len(),
        refusals.last()
    );
}

/// Has a wallet make 800 payments. Returns those, and its next.
fn busy_wallet(world: &mut World) -> (Vec<SignedTransfer>, SignedTransfer) {
    let old: Vec<_> = (0..800).map(|at| world.transfer(7, at, 8, 1)).collect();
    world.submit(0, WALLET, old.clone());
    world.run(2_000);
    (old, world.transfer(7, 800, 8, 2))
}

/// A busy wallet's hostile first gateway submits its new transfer, and replays every other old one under a request of
/// its own. Returns how long the wallet's second gateway then takes.
fn time_behind_replays(come_first: bool, has_accomplice: bool) -> Millis {
    let mut world = World::new(4, 200);
    let (old, new) = busy_wallet(&mut world);

    // Nothing leaves meanwhile, as in a backlog, so the attacker chooses the order.
    set_links(&mut world, 0..1, 0..4, false);
    world.submit(0, ATTACKER, vec![new]);
    if !come_first {
        world.submit(0, WALLET, vec![new]);
    }
    for (&replay, ticket) in old.iter().step_by(2).zip(100..) {
        submit_under(&mut world, ATTACKER, ticket, vec![replay]);
        if has_accomplice {
            submit_under(&mut world, 3, 3, vec![replay, new]);
        }
    }
    keep_submitted(&mut world, 0, WALLET, new);
    set_links(&mut world, 0..1, 0..4, true);
    time_to_pay(&mut world, new)
}

fn time_to_pay(world: &mut World, new: SignedTransfer) -> Millis {
    let began = world.now;
    while waits_of(world, 2).is_empty() && world.now < began + 100_000 {
        keep_submitted(world, 0, WALLET, new);
        world.run(100);
    }
    world.now - began
}

#[test]
fn a_busy_wallets_old_transfers_do_not_cost_it_a_round_trip_each() {
    for (come_first, has_accomplice) in [(true, false), (false, false), (true, true), (false, true)]
    {
        let took = time_behind_replays(come_first, has_accomplice);
        assert!(
            took < 2_000,
            "{took} ms, with {come_first} and {has_accomplice}"
        );
    }
}

/// The gateway is cut off, and passes all of them to its sibling, for which they are one client's.
#[test]
fn a_busy_wallets_old_transfers_do_not_hold_it_up_at_its_home() {
    let mut world = with_a_sibling();
    let (old, new) = busy_wallet(&mut world);
    set_links(&mut world, 0..1, 0..4, false);
    world.run(3_000);
    world.submit(
        0,
        ATTACKER,
        old.into_iter().step_by(2).chain([new]).collect(),
    );
    let took = time_to_pay(&mut world, new);
    assert!(took < 2_000, "{took} ms");
}

/// Whether the other payments are within what validators can take, or beyond it: from one client, or each from its own.
#[derive(Clone, Copy)]
enum Load {
    Light,
    Flood,
    Crowd,
}

/// The second gateway has lost its link to one honest validator. The Byzantine one is silent, or votes only for an
/// accomplice's five payments a second. So it has a quorum of links, and confirms next to nothing. The first reaches every
/// honest validator, and is sent 400 payments every tenth of a second. Returns how many of 20 wallets it pays in 20 s.
/// Those hang up and try again whenever their `patience` ends.
fn paid_beside_a_sick_sibling(liar: Role, load: Load, patience: Option<Millis>) -> usize {
    let mut world = with_a_sibling();
    world.cast(0..1, liar);
    set_links(&mut world, 1..2, 3..4, false);
    world.cost_us = match load {
        Load::Light => 0,
        Load::Flood => 1_000,
        Load::Crowd => 300,
    };

    // After 6 s the load balancer sees that the second is not ready, and sends everyone to the first.
    let wallets = pay(&world, 0..20, 2);
    for step in 0..300 {
        let gateway = usize::from(step < 60 && step % 2 == 0);
        let first = 1_000 + 400 * step;
        let payments = pay(&world, first..first + 400, 1);
        match load {
            Load::Light => world.submit(gateway, 10 + step, payments),
            Load::Flood => world.submit(gateway, ATTACKER, payments),
            Load::Crowd => (payments.into_iter().zip(first + 10_000..))
                .for_each(|(signed, client)| world.submit(gateway, client, vec![signed])),
        }
        if step % 2 == 0 {
            let own = world.transfer(9_000_000 + step, 0, 8, ACCOMPLICES_AMOUNT);
            world.submit(1, 5_000 + step, vec![own]);
        }
        world.effects.clear();

        world.try_at_sibling(&wallets[..10]);
        if patience.is_some_and(|patience| 100 * step % patience == 0) {
            world.give_up(WALLET..WALLET + 1);
            world.unanswered.retain(|(_, ticket, _)| *ticket != WALLET);
        }
        for signed in wallets.iter().filter(|_| step >= 100 && step % 10 == 0) {
            if !(world.confirmed.iter()).any(|(paid, _)| *paid == signed.transfer) {
                keep_submitted(&mut world, 0, WALLET, *signed);
            }
        }
        world.run(100);
    }
    waits_of(&world, 2).len()
}

#[test]
fn a_sibling_that_can_confirm_nothing_does_not_stay_a_home() {
    assert_eq!(
        paid_beside_a_sick_sibling(Role::Dark, Load::Light, None),
        20
    );
}

#[test]
fn a_sibling_that_confirms_almost_nothing_does_not_stay_a_home() {
    assert_eq!(
        paid_beside_a_sick_sibling(Role::Selective, Load::Light, None),
        20
    );
}

#[test]
fn a_flood_at_the_healthy_gateway_does_not_keep_wallets_at_a_sibling_that_confirms_nothing() {
    assert_eq!(
        paid_beside_a_sick_sibling(Role::Dark, Load::Flood, None),
        20
    );
}

#[test]
fn a_crowd_at_the_healthy_gateway_does_not_keep_wallets_at_a_sibling_that_confirms_nothing() {
    assert_eq!(
        paid_beside_a_sick_sibling(Role::Dark, Load::Crowd, None),
        20
    );
}

/// No one try lasts long enough to be taken back.
#[test]
fn wallets_that_hang_up_and_try_again_do_not_stay_at_a_sibling_that_confirms_nothing() {
    for patience in [1_000, 4_000] {
        let paid = paid_beside_a_sick_sibling(Role::Dark, Load::Light, Some(patience));
        assert_eq!(paid, 20);
    }
}

/// In a backlog the pool is looked over every 5 s. A wallet that tries for 3 s and rests for 2 may be away each time.
#[test]
fn wallets_that_rest_between_tries_do_not_stay_at_a_sibling_that_confirms_nothing() {
    let mut world = with_a_sibling();
    world.cast(0..1, Role::Dark);
    set_links(&mut world, 1..2, 3..4, false);
    world.cost_us = 1_000;

    let wallets = pay(&world, 0..50, 2);
    for step in 0..300 {
        let first = 1_000 + 150 * step;
        world.submit(0, ATTACKER, pay(&world, first..first + 150, 1));
        world.effects.clear();

        world.try_at_sibling(&wallets[..25]);
        for (&signed, at) in wallets.iter().zip(0..).filter(|_| step >= 50) {
            let ticket = 100 + at;
            let is_paid = (world.confirmed.iter()).any(|(paid, _)| *paid == signed.transfer);
            match (step + at) % 50 {
                0 if !is_paid => world.submit(0, ticket, vec![signed]),
                30 => {
                    let slots = vec![signed.transfer.slot()];
                    world.input(0, Input::Withdraw { ticket, slots });
                }
                _ => {}
            }
        }
        world.run(100);
    }
    assert_eq!(waits_of(&world, 2).len(), 50);
}

/// Each tries for 3 s, rests for 20, and tries once more. Both tries meet the same flood.
#[test]
fn wallets_that_rest_for_long_do_not_stay_at_a_sibling_that_confirms_nothing() {
    let mut world = with_a_sibling();
    world.cast(0..1, Role::Dark);
    set_links(&mut world, 1..2, 3..4, false);
    world.cost_us = 1_000;

    let wallets = pay(&world, 0..50, 2);
    let mut next = 1_000;
    let mut try_for_three_seconds = |world: &mut World| {
        for step in 0..53 {
            world.submit(0, ATTACKER, pay(world, next..next + 150, 1));
            next += 150;
            world.effects.clear();
            world.try_at_sibling(&wallets[..25]);
            for (&signed, ticket) in wallets.iter().zip(100..).filter(|_| step == 23) {
                if (world.confirmed.iter()).all(|(paid, _)| *paid != signed.transfer) {
                    world.submit(0, ticket, vec![signed]);
                }
            }
            world.run(100);
        }
        world.give_up(100..150);
        world.give_up(ATTACKER..ATTACKER + 1);
        waits_of(world, 2).len()
    };
    let paid = try_for_three_seconds(&mut world);
    assert!((1..50).contains(&paid), "{paid}");
    world.run(18_000);
    assert_eq!(try_for_three_seconds(&mut world), 50);
}

/// Both gateways are healthy. One sees a single payment that its sender cannot afford.
#[test]
fn one_unfunded_transfer_does_not_make_a_gateway_pass_everything_on() {
    let mut world = with_a_sibling();
    world.submit(0, ATTACKER, pay(&world, 0..1, u64::MAX / 2));
    world.run(6_000);

    // Had it passed this on, the payment would also have crossed to its sibling and back.
    world.submit(0, WALLET, vec![world.transfer(7, 0, 8, 2)]);
    world.run(1_000);
    let waits = waits_of(&world, 2);
    assert!(matches!(waits[..], [..150]), "it took {waits:?} ms");
}

/// A wallet asks for a receipt ten times, a second apart, while `attack` is done with 100 new senders in each tenth of a second.
fn fetch_receipts_during(attack: impl Fn(&mut World, Range<u64>)) -> Vec<bool> {
    let mut world = World::new(4, 200);
    let paid = world.transfer(7, 0, 8, 1);
    world.submit(0, WALLET, vec![paid]);
    world.run(1_000);

    for step in 0..260 {
        attack(&mut world, 1_000 + 100 * step..1_100 + 100 * step);
        world.run(100);
        if (150..250).contains(&step) && step % 10 == 0 {
            ask(
                &mut world,
                WALLET,
                step + WALLET,
                Call::Receipt(paid.transfer.slot()),
            );
        }
    }
    answered(&world)
}

/// It has no money. Each rival of its own transfer makes the gateway look for the slot's receipt.
#[test]
fn one_client_that_sends_rivals_does_not_keep_others_from_their_receipts() {
    let answers = fetch_receipts_during(|world, senders| {
        world.submit(0, ATTACKER, pay(world, senders.clone(), u64::MAX / 2));
        world.submit(0, ATTACKER, pay(world, senders, u64::MAX / 3));
    });
    assert_eq!(answers, [true; 10]);
}

/// Each sender has two transfers with a gap between them, from different clients. So the first may be a replay.
#[test]
fn clients_that_feign_replays_do_not_keep_others_from_their_receipts() {
    let answers = fetch_receipts_during(|world, senders| {
        for (client, sequence) in [(senders.start, 5), (ATTACKER, 9)] {
            let transfer = |sender| world.transfer(sender, sequence, 8, 1);
            world.submit(0, client, senders.clone().map(transfer).collect());
        }
    });
    assert_eq!(answers, [true; 10]);
}

/// One honest validator waits for the attacker's account, and `f` liars withhold their barriers. Every honest validator
/// could answer the other reads at once. Those come every so many hundredths of a second for 20 s.
fn reads_beside_a_slow_query(validators: u16, liar: Role, every: u64) -> Vec<bool> {
    let settings = Settings {
        batch_interval_ms: Some(Settings::default().batch_interval(100)),
        ..Settings::default()
    };
    let mut world = World::with_settings(validators, 40, settings);
    world.validators[0].waits_for = Some(wallet(0).address());
    let liars = world.network.quorum()..world.network.size();
    world.cast(liars.clone(), liar);
    world.round_trips[liars].fill(10);

    for step in 0..3_000_u64 {
        let mut read = |client, account| {
            let ticket = 10 * step + client;
            let query = Query {
                nonce: Nonce(u128::from(ticket).to_le_bytes()),
                account: wallet(account).address(),
            };
            ask(&mut world, client, ticket, Call::Read(query));
        };
        read(ATTACKER, 0);
        if step % every == every / 2 && step < 2_000 {
            read(WALLET, 1);
        }
        world.run(10);
    }
    answered(&world)
}

/// The liar says that it waits for nothing.
#[test]
fn a_liar_cannot_have_a_slow_query_released_with_the_quick_ones() {
    let answers = reads_beside_a_slow_query(4, Role::Stalling, 100);
    assert_eq!(answers, [true; 20]);
}

/// Each quick query seems to be held up by another set of validators, and they come faster than reads can start.
#[test]
fn liars_cannot_give_each_quick_query_a_read_of_its_own() {
    let answers = reads_beside_a_slow_query(31, Role::Splitting, 2);
    let failed = answers.iter().filter(|is_answered| !**is_answered).count();
    assert_eq!(answers.len(), 1_000);
    assert_eq!(failed, 0, "quick reads failed");
}

/// As above, but each quick read has a client and an account of its own. So has each slow one, if they are to be `fresh`.
/// Returns how many of 500 quick ones failed.
fn failed_in_a_crowd(fresh: bool) -> usize {
    let settings = Settings {
        batch_interval_ms: Some(Settings::default().batch_interval(100)),
        ..Settings::default()
    };
    let mut world = World::with_settings(31, 40, settings);
    let liars = world.network.quorum()..world.network.size();
    world.cast(liars.clone(), Role::Splitting);
    world.round_trips[liars].fill(10);

    for step in 0..900_u64 {
        let slow = wallet(if fresh { 10_000 + step } else { 0 }).address();
        world.validators[0].also_waits_for.insert(slow);
        let quick = wallet(1 + step).address();
        let reads = [(ATTACKER, slow), (WALLET, quick)];
        for (kind, account) in reads.into_iter().take(if step < 500 { 2 } else { 1 }) {
            let ticket = 10 * step + kind;
            let nonce = Nonce(u128::from(ticket).to_le_bytes());
            let call = Call::Read(Query { nonce, account });
            ask(&mut world, 100 + ticket, ticket, call);
        }
        world.run(20);
    }
    500 - answered(&world).iter().filter(|is_so| **is_so).count()
}

#[test]
fn liars_fail_no_quick_read_though_every_query_has_a_client_of_its_own() {
    assert_eq!(failed_in_a_crowd(false), 0);
}

/// Bug J9.
#[test]
fn liars_fail_no_quick_read_though_every_slow_query_has_a_new_address_and_account() {
    assert_eq!(failed_in_a_crowd(true), 0, "quick reads failed");
}

/// Validators limit long answers for each gateway, so the gateway must share that among its clients.
#[test]
fn a_client_that_asks_about_frozen_accounts_does_not_fail_others_questions() {
    for (validators, accounts) in [(4, 1), (4, 500), (31, 500)] {
        let mut world = World::new(validators, 100);
        let frozen: Vec<_> = (0..=accounts).map(|at| wallet(at).address()).collect();
        for validator in &mut world.validators {
            validator
                .long
                .extend(frozen.iter().map(|&account| (account, 1_000)));
        }

        for step in 0..4_000 {
            let account = frozen[1 + (step % accounts) as usize];
            ask(&mut world, ATTACKER, 10 * step, Call::AccountInfo(account));
            world.run(5);
            if (500..3_000).contains(&step) && step % 500 == 77 {
                ask(
                    &mut world,
                    WALLET,
                    10 * step + WALLET,
                    Call::AccountInfo(frozen[0]),
                );
            }
        }
        assert_eq!(answered(&world), [true; 5], "{validators} and {accounts}");
    }
}

/// Each of twelve addresses keeps one question open about a frozen account of its own, whose answer takes a second of the
/// allowance. After 15 s a wallet with fewer locks asks every 3 s. So many `meddlers` keep asking about its account.
fn looks_beside_long_answers(meddlers: u64) -> Vec<bool> {
    const ATTACKERS: u64 = 12;
    let mut world = World::new(4, 100);
    for account in 0..=ATTACKERS {
        let (locks, allowance) = if account == 0 { (20, 5) } else { (400, 1_000) };
        let locks = (0..locks).map(|sequence| world.transfer(account, sequence, 99, 1));
        let locks: Vec<_> = locks.collect();
        for validator in &mut world.validators {
            validator.long.insert(wallet(account).address(), allowance);
            locks.iter().for_each(|&lock| validator.lock(lock));
        }
    }

    let about = |account| Call::AccountInfo(wallet(account).address());
    let mut idle: Vec<_> = (1..=ATTACKERS + meddlers).collect();
    for step in 0..1_000 {
        for attacker in idle.drain(..) {
            let account = if attacker > ATTACKERS { 0 } else { attacker };
            ask(&mut world, 100 + attacker, 10 * attacker, about(account));
        }
        if (300..900).contains(&step) && step % 60 == 7 {
            ask(&mut world, WALLET, 10 * step + WALLET, about(0));
        }
        world.run(50);

        world.effects.retain(|effect| match effect {
            Effect::Answered { ticket, .. } if ticket % 10 == 0 => {
                idle.push(ticket / 10);
                false
            }
            _ => true,
        });
    }
    answered(&world)
}

#[test]
fn several_clients_with_long_answers_do_not_fail_one_whose_answers_are_shorter() {
    assert_eq!(looks_beside_long_answers(0), [true; 10]);
}

/// What others have had of an account counts against its owner in only every other turn.
#[test]
fn others_cannot_use_up_the_turns_of_a_wallets_account() {
    let answers = looks_beside_long_answers(6);
    assert_eq!(answers, [true; 10], "its questions failed");
}

#[test]
fn a_crowd_of_others_cannot_use_up_the_turns_of_a_wallets_account() {
    for meddlers in [1, 30, 200] {
        assert_eq!(
            looks_beside_long_answers(meddlers),
            [true; 10],
            "{meddlers}"
        );
    }
}

/// Z127. Strangers can make any account's undecided list long, but only its owner can lengthen its account information.
#[test]
fn a_flood_of_long_lists_holds_up_no_short_account_information() {
    // The last flood comes from the wallet's own address, and is about many accounts.
    for (attacker, accounts) in [(ATTACKER, 1), (WALLET, 1), (WALLET, 8)] {
        let mut world = World::new(4, 100);
        (world.validators.iter_mut()).for_each(|validator| validator.refuses_lists = true);
        let mut asked = 0;
        for step in 0..1_000 {
            let query = Query {
                nonce: Nonce(u128::from(step).to_le_bytes()),
                account: wallet(step % accounts).address(),
            };
            let list = Call::Undecided(UndecidedQuery {
                query,
                after: None,
                blocked: false,
            });
            ask(&mut world, attacker, 10 * step, list);
            world.run(10);
            if step % 100 == 50 {
                let look = Call::AccountInfo(wallet(0).address());
                ask(&mut world, WALLET, 10 * step + WALLET, look);
                asked += 1;
            } else if step % 100 == 99 {
                assert_eq!(answered(&world), vec![true; asked], "{attacker} {accounts}");
            }
        }
    }
}

/// docs/gateway.md: "Status 429 means that the gateway did not take the request." A client falls into debt, while a
/// sender of its own has a run out for votes and another transfer behind that.
#[test]
fn a_transfer_that_was_out_for_votes_is_not_called_overloaded() {
    // With a depth of one, the second is left over from a run that has ended.
    for (depth, together) in [(16, 1), (1, 2)] {
        let mut world = World::new(4, 400);
        (world.validators.iter_mut()).for_each(|validator| validator.depth = depth);
        world.submit(0, WALLET, pay(&world, 1_000..13_000, u64::MAX / 2));
        world.run(700);

        let run = [0, 1].map(|at| world.transfer(7, at, 8, 2));
        world.submit(0, WALLET, run[..together].to_vec());
        world.run(90);
        world.submit(0, WALLET, run[together..].to_vec());
        world.run(500);

        // What has gone nowhere is still refused as overloaded.
        world.submit(0, WALLET, vec![world.transfer(9, 0, 8, 2)]);
        assert_eq!(world.codes().last(), Some(&Code::Overloaded));
        world.run(2_500);

        let sent = world.requests().flat_map(|(_, request)| match request {
            Request::Vote(batch) => batch.batch.transfers(),
            _ => &[],
        });
        let sent: BTreeSet<_> = sent.map(|transfer| transfer.slot()).collect();
        assert!(sent.contains(&run[0].transfer.slot()));
        for (slot, failure) in &world.unconfirmed {
            assert!(
                failure.code != Code::Overloaded || !sent.contains(slot),
                "validators voted on {slot:?}"
            );
        }
    }
}
