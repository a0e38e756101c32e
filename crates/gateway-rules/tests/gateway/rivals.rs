//! A gateway that has sent one transfer for a slot hands it to whoever brings another, and does not split the votes.

use crate::{backlog::set_links, scripted::Role, world::World};
use lantern_gateway_rules::{Input, Settings};
use lantern_protocol::{Equivocation, SignedTransfer, api::Code, wire::Request};

fn was_sent(world: &World, signed: &SignedTransfer) -> bool {
    world.requests().any(|(_, request)| {
        matches!(request, Request::Vote(batch) if batch.batch.transfers().contains(&signed.transfer))
    })
}

#[track_caller]
fn assert_returned(world: &World, [first, second]: [SignedTransfer; 2]) {
    let (_, failure) = world.unconfirmed.last().expect("the second is answered");
    let proof = Some(Box::new(Equivocation { first, second }));
    assert_eq!((failure.code, &failure.proof), (Code::Conflict, &proof));
    assert!(!was_sent(world, &second));
}

/// Half of the validators lock the first transfer, and then its client hangs up.
fn hang_up() -> (World, [SignedTransfer; 2]) {
    let mut world = World::new(4, 20);
    let rivals = [2, 3].map(|to| world.transfer(1, 0, to, 1));
    world.cast(2..4, Role::Busy);
    world.submit(0, 1, vec![rivals[0]]);
    while world.gateways[0].load().0 > 0 {
        world.run(10);
        let slots = vec![rivals[0].transfer.slot()];
        world.input(0, Input::Withdraw { ticket: 1, slots });
    }
    world.cast(2..4, Role::Honest);
    (world, rivals)
}

#[test]
fn a_rival_is_handed_the_transfer_whose_client_hung_up() {
    let (mut world, rivals) = hang_up();
    world.submit(0, 2, vec![rivals[1]]);
    world.run(5_000);
    assert_returned(&world, rivals);

    world.submit(0, 2, vec![rivals[0]]);
    world.run(1_000);
    assert_eq!(world.confirmed[0].0, rivals[0].transfer);
}

#[test]
fn a_transfer_that_was_let_go_keeps_its_slot_only_for_a_while() {
    let (mut world, rivals) = hang_up();
    world.run(Settings::default().max_hold_ms);
    world.submit(0, 2, vec![rivals[1]]);
    world.run(100);
    assert!(was_sent(&world, &rivals[1]));
}

#[test]
fn a_rival_is_handed_the_transfer_that_the_gateway_gave_up_on() {
    let mut world = World::new(4, 20);
    let rivals = [2, 3].map(|to| world.transfer(1, 0, to, 1));
    world.cast(2..4, Role::Dark);
    world.submit(0, 1, vec![rivals[0]]);
    while world.unconfirmed.is_empty() {
        world.run(100);
    }

    world.cast(2..4, Role::Honest);
    world.submit(0, 2, vec![rivals[1]]);
    world.run(5_000);
    assert_returned(&world, rivals);
}

#[test]
fn a_transfer_that_validators_refused_does_not_keep_its_slot() {
    let mut world = World::new(4, 20);
    let [unfunded, sound] = [u64::MAX / 2, 1].map(|amount| world.transfer(1, 0, 2, amount));
    world.submit(0, 1, vec![unfunded]);
    world.run(5_000);
    assert_eq!(world.codes(), [Code::InsufficientFunds]);

    world.submit(0, 1, vec![sound]);
    world.run(1_000);
    assert_eq!(world.confirmed[0].0, sound.transfer);
}

#[test]
fn a_home_hands_its_transfer_to_the_sibling_that_passes_it_a_rival() {
    let settings = Settings {
        siblings: 1,
        ..Settings::default()
    };
    let mut world = World::with_settings(4, 100, settings);
    set_links(&mut world, 0..1, 0..4, false);
    world.run(3_000);

    let rivals = [2, 3].map(|to| world.transfer(1, 0, to, 1));
    world.submit(1, 1, vec![rivals[0]]);
    world.submit(0, 2, vec![rivals[1]]);
    world.run(5_000);
    assert_returned(&world, rivals);
    assert_eq!(world.confirmed[0].0, rivals[0].transfer);
}
