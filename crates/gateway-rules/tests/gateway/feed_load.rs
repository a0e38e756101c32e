//! Z3501. What the payment feed costs a gateway, counted in certificates, when pages are late or validators lie.

use crate::{
    feed::{SHOP, amounts, asked_for_receipts, assert_none_missed, subscribe, trade},
    scripted::Role,
    world::World,
};

/// Ten of 31 validators are dark, and the shop follows the second gateway.
fn followed() -> World {
    let mut world = World::new(31, 20);
    world.cast(21..31, Role::Dark);
    world.run(5_000);
    subscribe(&mut world, 1, 1, None);
    world.run(3_000);
    world
}

/// How many milliseconds the shop waits for one more payment.
fn next_payment_takes(world: &mut World) -> u64 {
    let (began, shown) = (world.now, amounts(world, 1).len());
    trade(world, 1);
    while amounts(world, 1).len() == shown {
        assert!(world.now < began + 60_000, "it never came");
        world.run(50);
    }
    world.now - began
}

#[test]
fn each_payment_is_fetched_once() {
    let mut world = followed();
    trade(&mut world, 100);
    world.run(5_000);
    assert_none_missed(&world, &[1]);
    assert_eq!(world.checked, 100);
}

/// To check each payment once takes a fifth of the gateway's time.
#[test]
fn a_feed_that_was_held_up_does_not_multiply_its_work() {
    let checked = [700, 2_000, 8_000].map(|stall| {
        let mut world = followed();
        world.check_ms = 20;
        trade(&mut world, 30);
        world.checking_until = world.now + stall;
        trade(&mut world, 200);
        world.run(500);
        let is_level = amounts(&world, 1).len() == 230;
        (world.checked, is_level)
    });
    println!("{checked:?}");
    let is_cheap = |(count, is_level)| count < 2 * 230 && is_level;
    assert!(checked.into_iter().all(is_cheap), "{checked:?}");
}

#[test]
fn pages_that_always_come_after_their_timeout_still_count() {
    let mut world = followed();
    world.round_trips.fill(4_000);
    trade(&mut world, 5);
    world.run(40_000);
    assert_none_missed(&world, &[1]);
}

/// The supplier hides every payment. It and its accomplices invent others, and never answer when they are asked for those.
#[test]
fn liars_that_sit_on_their_turns_hide_nothing_and_delay_one_payment() {
    for (accomplices, patience) in [(0, 800), (9, 4_000)] {
        let mut world = World::new(31, 20);
        subscribe(&mut world, 1, 1, None);
        trade(&mut world, 10);
        world.run(500);
        let [supplier] = Vec::from_iter(asked_for_receipts(&world))[..] else {
            panic!("one source supplies");
        };
        let others = (0..31).rev().filter(|&it| it != supplier).take(accomplices);
        for liar in others.chain([supplier]) {
            let liar = &mut world.validators[liar];
            (liar.role, liar.invents_notices, liar.pages_lost_from) = (Role::Censor, true, 0);
        }
        world.run(15_000);

        let took = [(); 3].map(|()| next_payment_takes(&mut world));
        println!("{accomplices} accomplices: {took:?}");
        assert!(took[0] <= patience && took[2] <= 300, "{took:?}");
        assert_none_missed(&world, &[1]);
    }
}

#[test]
fn liars_that_sit_on_their_turns_do_not_keep_out_the_one_validator_that_keeps_a_payment() {
    for cursor in [None, Some("oldest")] {
        let mut world = World::new(31, 20);
        for liar in &mut world.validators[..10] {
            (liar.role, liar.invents_notices, liar.pages_lost_from) = (Role::Censor, true, 0);
        }
        (world.validators[10..30].iter_mut()).for_each(|it| it.keeps = false);
        trade(&mut world, if cursor.is_some() { 3 } else { 0 });
        subscribe(&mut world, 1, 1, cursor);
        trade(&mut world, 3);
        world.run(15_000);
        assert_none_missed(&world, &[1]);
    }
}

/// How long after its payer the shop is shown one more payment.
fn lag(world: &mut World) -> u64 {
    let (paid, shown) = (world.confirmed.len(), amounts(world, 1).len());
    world.submit(0, 1, vec![world.transfer(world.now, 0, SHOP, world.now)]);
    while world.confirmed.len() == paid {
        world.run(1);
    }
    let confirmed = world.now;
    while amounts(world, 1).len() == shown {
        assert!(world.now < confirmed + 60_000, "it never came");
        world.run(1);
    }
    world.now - confirmed
}

#[test]
fn a_payment_through_the_shops_own_gateway_is_shown_at_once_and_only_once() {
    let mut world = World::with_settings(4, 200, Default::default());
    subscribe(&mut world, 0, 1, None);
    world.run(3_000);
    assert_eq!(lag(&mut world), 0);
    world.run(5_000);
    assert_eq!(amounts(&world, 1).len(), 1);
}

/// Only the first validator is near.
#[test]
fn a_near_supplier_is_prompt_and_has_its_place_again_after_it_was_late() {
    let mut world = World::new(13, 200);
    world.round_trips[0] = 4;
    world.run(3_000);
    subscribe(&mut world, 1, 1, None);
    world.run(3_000);
    let slowest = |world: &mut World| (0..9).map(|_| lag(world)).max();
    assert!(slowest(&mut world) <= Some(35));

    world.validators[0].role = Role::Censor;
    assert!(lag(&mut world) > 200);
    world.validators[0].role = Role::Honest;
    world.run(11_000);
    assert!(slowest(&mut world) <= Some(35));
    assert_none_missed(&world, &[1]);
}
