//! A gateway never brings back a payment that its owner has left, and never stands in the way of its call-off.

use crate::{
    backlog::set_links,
    rivals::{await_answer, was_sent, withdraw},
    scripted::Role,
    world::{World, wallet},
};
use lantern_protocol::{SignedTransfer, Transfer, api::Code};
use lantern_wallet_rules::CALL_OFF;

/// A payment that has gone in a batch which no validator has taken, and its call-off.
fn sent_in_vain() -> (World, [SignedTransfer; 2]) {
    let mut world = World::new(4, 20);
    let payment = world.transfer(1, 0, 2, 700);
    let call_off = Transfer {
        recipient: payment.transfer.sender,
        amount: 1,
        reference: CALL_OFF,
        ..payment.transfer
    };
    world.cast(0..4, Role::Dark);
    world.submit(0, 1, vec![payment]);
    world.run(100);
    assert!(was_sent(&world, &payment));
    let call_off = call_off.sign(&world.network, &wallet(1));
    (world, [payment, call_off])
}

/// Ends the outage once that batch has had its time.
fn heal(world: &mut World) {
    world.run(10_000);
    world.cast(0..4, Role::Honest);
    world.effects.clear();
}

/// Bugs Z3001, Z3002 and Z3401.
#[test]
fn after_an_outage_a_slot_that_no_validator_holds_is_free() {
    for is_another_device in [false, true] {
        let (mut world, [payment, call_off]) = sent_in_vain();
        await_answer(&mut world);
        heal(&mut world);

        let next = match is_another_device {
            true => world.transfer(1, 0, 3, 5),
            false => call_off,
        };
        world.submit(0, 2, vec![next]);
        world.run(1_000);
        assert_eq!(world.confirmed.len(), 1, "{:?}", world.codes());
        assert_eq!(world.confirmed[0].0, next.transfer);
        assert!(!was_sent(&world, &payment));
    }
}

#[test]
fn a_payment_that_nobody_waits_for_is_neither_tried_again_nor_handed_out() {
    let (mut world, [payment, _]) = sent_in_vain();
    withdraw(&mut world, 1, &payment);
    world.submit(0, 2, vec![world.transfer(1, 0, 3, 5)]);
    heal(&mut world);
    world.run(30_000);
    assert!(!was_sent(&world, &payment));
    assert!(world.unconfirmed.iter().all(|(_, it)| it.proof.is_none()));
}

/// Someone else has the payment, and goes on sending it.
#[test]
fn a_gateway_that_has_seen_a_call_off_never_sends_its_payment_again() {
    for is_out_for_votes in [true, false] {
        let (mut world, [payment, call_off]) = sent_in_vain();
        if !is_out_for_votes {
            set_links(&mut world, 0..1, 0..4, false);
            world.run(11_000);
        }
        world.submit(0, 2, vec![call_off]);
        withdraw(&mut world, 2, &call_off);
        world.submit(0, 1, vec![payment]);
        heal(&mut world);
        set_links(&mut world, 0..1, 0..4, true);

        world.submit(0, 1, vec![payment]);
        assert_eq!(await_answer(&mut world), Code::Conflict);
        let (_, failure) = world.unconfirmed.last().unwrap();
        assert_eq!(failure.proof.as_ref().unwrap().first, call_off);
        world.submit(0, 1, vec![call_off]);
        world.run(1_000);
        assert_eq!(world.confirmed[0].0, call_off.transfer);
        assert!(!was_sent(&world, &payment));
    }
}

#[test]
fn a_call_off_is_not_sent_while_validators_hold_its_payment() {
    let (mut world, [payment, call_off]) = sent_in_vain();
    await_answer(&mut world);
    world.validators[..2]
        .iter_mut()
        .for_each(|it| it.lock(payment));
    heal(&mut world);
    world.submit(0, 2, vec![call_off]);
    assert_eq!(await_answer(&mut world), Code::Pending);
    assert!(!was_sent(&world, &call_off) && !was_sent(&world, &payment));
}
