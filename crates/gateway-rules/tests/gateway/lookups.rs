//! Z1003 and its kin. A lookup ends in time, and says no more than the validators that answered can show.

use crate::{backlog::set_links, scripted::Role, world::World};
use lantern_gateway_rules::{Call, Effect, Input, Response, Settings};
use lantern_protocol::{Batch, SignedTransfer, api::Code};

/// Only the last validator keeps the transfer's receipt.
fn archived() -> (World, SignedTransfer) {
    archive_in(World::new(4, 20))
}

fn archive_in(mut world: World) -> (World, SignedTransfer) {
    let paid = world.transfer(1, 0, 2, 7);
    world.submit(0, 1, vec![paid]);
    world.run(1_000);
    for (id, validator) in world.validators.iter_mut().enumerate() {
        (validator.keeps, validator.remembers) = (id == 3, false);
    }
    (world, paid)
}

fn look_up(world: &mut World, paid: SignedTransfer) -> Result<(), Code> {
    let answer = world.call(Call::Receipt(paid.transfer.slot()));
    answer.map(drop).map_err(|failure| failure.code)
}

#[test]
fn an_archive_that_pauses_is_waited_for() {
    let (mut world, paid) = archived();
    world.stall(3, 2_000);
    assert_eq!(look_up(&mut world, paid), Ok(()));

    world.stall(3, 2_000);
    world.submit(0, 1, vec![paid]);
    world.run(3_000);
    assert_eq!((world.confirmed.len(), world.codes()), (2, vec![]));
}

#[test]
fn no_answer_is_final_until_the_archive_has_given_its_own() {
    for role in [Role::Dark, Role::Hoarder] {
        let (mut world, paid) = archived();
        world.cast(3..4, role);
        for _ in 0..3 {
            world.submit(0, 1, vec![paid]);
            assert_eq!(look_up(&mut world, paid), Err(Code::Unavailable));
            world.run(7_000);
            let (_, failure) = world.unconfirmed.pop().expect("it has an outcome in 12 s");
            assert!(failure.code == Code::ReceiptExpired && failure.is_out_of_reach());
            world.run(60_000);
        }

        world.cast(3..4, Role::Honest);
        assert_eq!(look_up(&mut world, paid), Ok(()));
        world.validators[3].keeps = false;
        assert_eq!(look_up(&mut world, paid), Err(Code::ReceiptExpired));
        world.submit(0, 1, vec![paid]);
        world.run(1_000);
        let (_, failure) = &world.unconfirmed[0];
        assert!(failure.code == Code::ReceiptExpired && !failure.is_out_of_reach());
    }
}

#[test]
fn while_an_archive_restarts_a_lookup_makes_no_later_answer_final() {
    let (mut world, paid) = archived();
    world.cast(3..4, Role::Dark);
    set_links(&mut world, 0..1, 3..4, false);
    assert_eq!(look_up(&mut world, paid), Err(Code::Unavailable));
    world.submit(0, 1, vec![paid]);
    world.run(60_000);
    assert_eq!(world.codes(), [Code::ReceiptExpired]);
    assert!(world.unconfirmed[0].1.is_out_of_reach());
}

#[test]
fn a_validator_that_has_long_gone_is_not_waited_for() {
    let (mut world, paid) = archived();
    world.cast(3..4, Role::Dark);
    set_links(&mut world, 0..1, 3..4, false);
    world.run(60_000);
    let asked = world.now;
    assert_eq!(look_up(&mut world, paid), Err(Code::Unavailable));
    assert!(world.now < asked + 1_000);
}

#[test]
fn an_archive_that_is_long_away_does_not_make_its_receipts_expired() {
    let (mut world, paid) = archived();
    world.stall(3, 70_000);
    world.run(65_000);
    let answer = look_up(&mut world, paid);
    assert_ne!(answer, Err(Code::ReceiptExpired), "it is called expired");
}

/// Bug Z1700.
#[test]
fn an_archive_that_has_shown_the_receipt_is_waited_for_anew() {
    let (mut world, paid) = archived();
    for _ in 0..2 {
        world.stall(3, 2_000);
        assert_eq!(look_up(&mut world, paid), Ok(()));
        world.run(61_000);
    }
}

/// Bug Z1800. The first lookup has its denials, and still waits for the dark validator, when the transfer is paid.
#[test]
fn denials_from_before_a_receipt_do_not_answer_a_lookup_that_follows_it() {
    let mut world = World::new(4, 2);
    world.cast(3..4, Role::Dark);
    world.run(5_000);
    let paid = world.transfer(1, 0, 2, 7);
    let ask = |ticket| Input::Call {
        client: ticket,
        ticket,
        call: Call::Receipt(paid.transfer.slot()),
    };
    world.input(0, ask(1));
    world.run(20);
    world.submit(1, 1, vec![paid]);
    world.run(20);
    assert_eq!(world.confirmed.len(), 1);
    world.input(0, ask(2));
    world.run(3_000);

    let found = world.effects.iter().filter_map(|effect| match effect {
        Effect::Answered { ticket, result } => Some((*ticket, result.is_ok())),
        _ => None,
    });
    assert_eq!(Vec::from_iter(found), [(1, false), (2, true)]);
}

/// Bugs Z1701 and Z2102.
#[test]
fn only_a_quorums_plain_denials_make_a_receipt_not_found() {
    for (dark, undecided, code) in [
        (0, 1, Code::NotFound),
        (0, 2, Code::Pending),
        (1, 1, Code::Pending),
    ] {
        let mut world = World::new(4, 20);
        world.cast(0..undecided, Role::Undecided);
        world.cast(4 - dark..4, Role::Dark);
        let sought = world.transfer(1, 0, 2, 7);
        assert_eq!(look_up(&mut world, sought), Err(code));
    }
}

/// Bug Z2144. Two vote for it again, and nobody says that it has settled.
#[test]
fn a_settled_payment_gets_its_receipt_though_no_quorum_will_vote_again() {
    for role in [Role::Busy, Role::Dark] {
        let mut world = World::new(4, 20);
        let paid = world.transfer(1, 0, 2, 7);
        world.submit(0, 1, vec![paid]);
        world.run(1_000);
        world.cast(1..2, role);
        world.cast(2..3, Role::Dark);
        world.submit(0, 1, vec![paid]);
        world.run(12_000);
        assert_eq!((world.confirmed.len(), world.codes()), (2, vec![]));
    }
}

/// Bug Z1804.
#[test]
fn an_account_is_not_shown_on_the_word_of_fewer_than_a_quorum() {
    let mut world = World::new(4, 20);
    let look = || Call::AccountInfo(crate::world::wallet(1).address());
    world.cast(0..1, Role::Dark);
    assert!(world.call(look()).is_ok());
    world.cast(0..2, Role::Dark);
    assert_eq!(world.call(look()), Err(Code::Unavailable.into()));
}

/// Bug Z1806.
#[test]
fn in_an_outage_many_lookups_all_end_in_time() {
    let (mut world, paid) = archived();
    world.cast(0..4, Role::Dark);
    for ticket in 0..1_500 {
        let call = Call::Receipt(paid.transfer.lane().slot(ticket));
        world.input(
            0,
            Input::Call {
                client: 1,
                ticket,
                call,
            },
        );
        world.run(1);
    }
    world.run(16_000);
    let is_answer = |effect: &&Effect| matches!(effect, Effect::Answered { result: Err(failure), .. } if failure.code == Code::Unavailable);
    assert_eq!(world.effects.iter().filter(is_answer).count(), 1_500);
}

/// Bug Z2000.
#[test]
fn a_sibling_calls_a_receipt_gone_just_when_its_home_does() {
    for (role, is_out_of_reach) in [(Role::Honest, false), (Role::Hoarder, true)] {
        let settings = Settings {
            siblings: 1,
            ..Settings::default()
        };
        let (mut world, paid) = archive_in(World::with_settings(4, 20, settings));
        (world.validators[3].keeps, world.validators[3].role) = (false, role);
        set_links(&mut world, 0..1, 0..4, false);
        world.submit(0, 1, vec![paid]);
        world.run(20_000);
        assert_eq!(world.codes(), [Code::ReceiptExpired]);
        assert_eq!(world.unconfirmed[0].1.is_out_of_reach(), is_out_of_reach);
    }
}

/// Z1875. The liar is the nearest, and one honest validator was away until the second certificate.
#[test]
fn the_earliest_receipt_is_that_of_a_quorum_whatever_a_liar_shows() {
    let mut world = World::new(4, 20);
    let paid = world.transfer(1, 0, 2, 7);
    world.submit(0, 1, vec![paid]);
    world.run(1_000);
    let first = world.last.as_ref().unwrap().certificate.header.issued;
    for late in 0..2 {
        let again = Batch::new(first + 500, vec![paid.transfer], <_>::default());
        world.validators[late].show_only(again.unwrap());
        world.round_trips[late] = 2;
    }
    let earliest = |world: &mut World| {
        let answer = world.call(Call::EarliestReceipt(paid.transfer.slot()));
        answer.map_err(|failure| failure.code).map(|it| match it {
            Response::Receipt(receipt) => receipt.certificate.header.issued,
            other => panic!("{other:?}"),
        })
    };
    assert_eq!(earliest(&mut world), Ok(first));
    world.validators[2].keeps = false;
    assert_eq!(earliest(&mut world), Ok(first));
    world.cast(3..4, Role::Dark);
    assert_eq!(earliest(&mut world), Err(Code::Unavailable));
    world.cast(3..4, Role::Honest);
    world.validators[3].keeps = false;
    assert_eq!(earliest(&mut world), Ok(first + 500));

    // Z5103. Only the farthest keeps one.
    (world.validators[0].keeps, world.validators[1].keeps) = (false, false);
    assert_eq!(earliest(&mut world), Err(Code::ReceiptExpired));
    (world.validators[3].keeps, world.round_trips[3]) = (true, 200);
    assert_eq!(earliest(&mut world), Ok(first));
}

/// Bugs Z2123 and Z2124. A receipt takes a validator 50 ms, and one client keeps 32 lookups under way.
#[test]
fn validators_that_are_slow_with_receipts_are_not_asked_faster_than_they_answer() {
    let mut world = World::new(4, 20);
    let paid = Vec::from_iter((0..600).map(|sender| world.transfer(sender, 0, 1_000, 7)));
    world.submit(0, 1, paid.clone());
    world.run(1_000);
    world.lookup_ms = 50;

    let (mut asked, mut found) = (0, 0);
    while found < paid.len() {
        for signed in paid.iter().take(found + 32).skip(asked) {
            asked += 1;
            let (client, ticket) = (1, asked as u64);
            let call = Call::Receipt(signed.transfer.slot());
            world.input(
                1,
                Input::Call {
                    client,
                    ticket,
                    call,
                },
            );
        }
        world.run(10);
        for effect in world.effects.drain(..) {
            if let Effect::Answered { result, .. } = effect {
                assert!(result.is_ok(), "{result:?} after {found}");
                found += 1;
            }
        }
    }
    let made: usize = world.looked_up.iter().sum();
    assert!(
        made < world.validators.len() * found,
        "{made} receipts were made for {found}"
    );
}
