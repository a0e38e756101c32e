//! Z1003. A receipt is not called expired while the validator that may keep it is slow, or briefly away.

use crate::{backlog::set_links, scripted::Role, world::World};
use lantern_gateway_rules::Call;
use lantern_protocol::{SignedTransfer, api::Code};

/// Only the last validator keeps the transfer's receipt.
fn archived() -> (World, SignedTransfer) {
    let mut world = World::new(4, 20);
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
fn while_an_archive_restarts_the_answer_is_not_final_and_once_it_has_long_gone_it_is() {
    let (mut world, paid) = archived();
    world.cast(3..4, Role::Dark);
    set_links(&mut world, 0..1, 3..4, false);
    world.submit(0, 1, vec![paid]);
    assert_eq!(look_up(&mut world, paid), Err(Code::Unavailable));
    world.run(60_000);
    assert_eq!(world.codes(), [Code::Pending]);

    let asked = world.now;
    assert_eq!(look_up(&mut world, paid), Err(Code::ReceiptExpired));
    assert!(world.now < asked + 1_000);
}

#[test]
fn a_liar_that_ignores_lookups_cannot_put_the_answer_off_for_ever() {
    let (mut world, paid) = archived();
    world.cast(3..4, Role::Hoarder);
    assert_eq!(look_up(&mut world, paid), Err(Code::Unavailable));
    world.run(60_000);
    assert_eq!(look_up(&mut world, paid), Err(Code::ReceiptExpired));
}

/// What is left of Z1003.
#[test]
#[should_panic(expected = "it is called expired")]
fn an_archive_that_is_long_away_does_not_make_its_receipts_expired() {
    let (mut world, paid) = archived();
    world.stall(3, 70_000);
    world.run(65_000);
    let answer = look_up(&mut world, paid);
    assert_ne!(answer, Err(Code::ReceiptExpired), "it is called expired");
}

#[test]
fn a_transfer_that_is_sent_again_has_its_outcome_well_within_the_bound() {
    let (mut world, paid) = archived();
    world.cast(3..4, Role::Hoarder);
    for _ in 0..2 {
        world.submit(0, 1, vec![paid]);
        world.run(6_000);
    }
    assert_eq!(world.codes(), [Code::Pending, Code::ReceiptExpired]);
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
