//! A gateway says that money is lacking only when no validator could still lock the transfer.

use crate::{
    backlog::set_links,
    rivals::{await_answer, cut_off, was_sent, withdraw},
    scripted::{OPENING_BALANCE, Role},
    world::World,
};
use lantern_protocol::{SignedTransfer, api::Code};

fn overdraft(world: &World) -> SignedTransfer {
    world.transfer(1, 0, 2, OPENING_BALANCE + 1)
}

#[track_caller]
fn assert_left_open(world: &mut World) {
    assert_eq!(await_answer(world), Code::Pending);
    let (_, failure) = world.unconfirmed.last().unwrap();
    assert_eq!(failure.reason, Some(Code::InsufficientFunds));
}

/// Bug Z2101. Validators wait for a lock that pays the sender, and so finish no read of it.
#[test]
fn money_that_may_have_a_receipt_is_not_called_lacking() {
    let mut world = World::new(4, 20);
    let signed = overdraft(&world);
    (world.validators.iter_mut()).for_each(|it| it.waits_for = Some(signed.transfer.sender));
    world.submit(0, 1, vec![signed]);
    assert_left_open(&mut world);

    (world.validators.iter_mut()).for_each(|it| it.waits_for = None);
    world.submit(0, 1, vec![signed]);
    assert_eq!(await_answer(&mut world), Code::InsufficientFunds);
}

/// Bug Z2104.
#[test]
fn a_refusal_is_pending_while_a_validator_has_yet_to_see_the_batch() {
    let mut world = World::new(4, 20);
    world.stall(0, 8_000);
    world.submit(0, 1, vec![overdraft(&world)]);
    assert_left_open(&mut world);
}

/// Bug Z2104. The late validator locks the first, and the rival would need its vote.
#[test]
fn a_refusal_does_not_let_a_rival_past_a_late_batch() {
    let mut world = World::new(4, 20);
    let (first, rival) = (overdraft(&world), world.transfer(1, 0, 2, 7));
    world.stall(0, 8_000);
    world.submit(0, 1, vec![first]);
    await_answer(&mut world);
    world.validators[0].account(first.transfer.sender).balance *= 2;
    world.cast(3..4, Role::Dark);
    world.submit(0, 2, vec![rival]);
    world.run(20_000);
    assert!(!was_sent(&world, &rival));
}

#[test]
fn a_validator_that_is_down_leaves_a_refusal_open_only_while_it_could_vote_on_it() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::Dark);
    world.submit(0, 1, vec![overdraft(&world)]);
    world.run(100);
    set_links(&mut world, 0..1, 0..1, false);
    assert_left_open(&mut world);
    world.submit(0, 1, vec![overdraft(&world)]);
    assert_left_open(&mut world);

    world.submit(0, 1, vec![world.transfer(2, 0, 1, OPENING_BALANCE + 1)]);
    assert_eq!(await_answer(&mut world), Code::InsufficientFunds);
    world.run(60_000);
    world.submit(0, 1, vec![overdraft(&world)]);
    assert_eq!(await_answer(&mut world), Code::InsufficientFunds);
}

/// Bug Z3005.
#[test]
fn a_stay_at_a_sibling_does_not_hide_a_missing_predecessor() {
    let (mut world, _) = cut_off();
    let early = world.transfer(1, 1, 2, 1);
    world.submit(0, 1, vec![early]);
    world.run(1_000);
    withdraw(&mut world, 1, &early);
    set_links(&mut world, 0..1, 0..4, true);
    world.run(20_000);
    world.submit(0, 1, vec![early]);
    assert_eq!(await_answer(&mut world), Code::MissingPredecessor);
}
