//! One operator's gateways: wherever wallets send copies of a transfer, it is voted on once.

use crate::{
    backlog::{batched, set_links},
    load::pay,
    scripted::{OPENING_BALANCE, Role},
    world::World,
};
use lantern_gateway_rules::{Effect, Failure, Input, Settings, SiblingMessage};
use lantern_protocol::{Digest, SignedTransfer, Slot, api::Code, decode, encode};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// Two gateways of one operator, 75 ms apart, before validators that take 2,500 transfers a second.
fn siblings() -> World {
    let mut world = World::with_settings(
        4,
        100,
        Settings {
            siblings: 1,
            ..Settings::default()
        },
    );
    world.cost_us = 400;
    world
}

/// Submits at the first gateway. The first half begins a backlog, and a second later the rest come as copies.
fn submit_with_half_passed(world: &mut World, senders: Range<u64>) {
    let mut first = pay(world, senders, 1);
    let copies = first.split_off(first.len() / 2);
    world.submit(0, 1, first);
    world.run(1_000);
    world.try_at_sibling(&copies);
    world.run(150);
    world.submit(0, 1, copies);
}

/// Offers 1,500 a second through an outage of 8 s. Each wallet sends a copy to the other gateway after a second.
fn outage_with_copies(mut world: World) -> World {
    set_links(&mut world, 0..2, 0..2, false);
    for step in 0..900 {
        let gateway = step as usize % 2;
        if step < 800 {
            world.submit(gateway, 1, pay(&world, 15 * step..15 * (step + 1), 1));
        }
        if let Some(earlier) = step.checked_sub(100).filter(|earlier| *earlier < 700) {
            world.submit(
                1 - gateway,
                2,
                pay(&world, 15 * earlier..15 * (earlier + 1), 1),
            );
        }
        if step == 800 {
            set_links(&mut world, 0..2, 0..2, true);
        }
        world.run(10);
    }
    world.run(10_000);
    world
}

#[test]
fn copies_at_two_siblings_are_voted_on_once_and_both_get_the_receipt() {
    let world = outage_with_copies(siblings());
    assert_eq!(
        (world.confirmed.len(), world.codes()),
        (12_000 + 10_500, vec![])
    );
    assert_eq!(batched(&world), 12_000);
    assert!(
        world.slowest() <= 10_000,
        "the outage, and a window from each: {}",
        world.slowest()
    );

    let mut strangers = World::new(4, 100);
    strangers.cost_us = 400;
    assert!(
        batched(&outage_with_copies(strangers)) >= 22_500,
        "without siblings every copy is voted on"
    );
}

/// Z700. A wallet with no receipt after five seconds sends a copy to the other gateway, as the SDKs do.
#[test]
fn twice_the_capacity_for_ten_seconds_costs_under_a_tenth_of_goodput() {
    let mut world = siblings();
    let mut paid = BTreeSet::new();
    let due = |world: &World, step: u64| pay(world, 50 * step..50 * (step + 1), 1);
    // At full capacity, the last would be confirmed after 20 s.
    for step in 0..2_200 {
        let gateway = step as usize % 2;
        if step < 1_000 {
            world.submit(gateway, 1, due(&world, step));
        }
        if (500..1_500).contains(&step) {
            let mut copies = due(&world, step - 500);
            copies.retain(|signed| !paid.contains(&signed.transfer.slot()));
            world.submit(1 - gateway, 2, copies);
        }
        world.run(10);
        paid.extend(world.confirmed.drain(..).map(|(it, _)| it.slot()));
    }
    assert_eq!((paid.len(), world.codes()), (50_000, vec![]));
}

#[test]
fn without_a_backlog_nothing_is_passed() {
    let mut world = siblings();
    world.submit(0, 1, pay(&world, 0..100, 1));
    world.run(200);
    assert_eq!(
        (world.confirmed.len(), world.gateways[1].meter().batched),
        (100, 0)
    );
}

/// Z3502.
#[test]
fn a_slow_sibling_holds_up_nobody_elses_senders() {
    let mut world = siblings();
    world.sibling_lag = 1_500;
    set_links(&mut world, 0..2, 0..2, false);
    world.submit(0, 1, pay(&world, 0..500, 1));
    world.run(1_000);
    set_links(&mut world, 0..2, 0..2, true);
    world.run(10_000);
    assert_eq!((world.confirmed.len(), world.codes()), (500, vec![]));
    assert!(world.slowest() <= 1_500, "{} ms", world.slowest());
}

/// Z3502. Their first gateway still answers, so it is not taken for dead.
#[test]
fn copies_that_flee_a_slow_sibling_are_not_passed_back_to_it() {
    let mut world = siblings();
    (world.sibling_lag, world.cost_us) = (1_500, 1);
    let transfers = pay(&world, 0..40_000, 1);
    world.submit(1, 1, transfers.clone());
    world.run(2_500);
    assert!(world.gateways[0].has_backlog());
    assert_eq!(
        world.gateways.each_ref().map(|it| it.is_busy()),
        [false, true]
    );

    world.submit(0, 2, transfers[39_900..].to_vec());
    world.run(200);
    assert!(world.unanswered.iter().all(|(gateway, ..)| *gateway == 1));
    assert_eq!(world.codes(), []);
}

/// Z3504.
#[test]
fn a_copy_costs_no_signature_check_and_a_forgery_of_it_does() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    let mut transfers = pay(&world, 0..3, 1);
    world.submit(1, 1, transfers.clone());
    world.run(1_000);

    transfers[1].signature.0[0] ^= 1;
    transfers[2].transfer.amount += 1;
    let forged = transfers[1..].to_vec();
    assert_eq!(world.admit(0, 2, &mut transfers), []);
    assert_eq!(transfers, forged);

    set_links(&mut world, 0..2, 0..2, true);
    world.run(1_000);
    assert_eq!((world.confirmed.len(), batched(&world)), (4, 3));
}

#[test]
fn siblings_that_a_partition_kept_apart_tell_each_other_what_they_hold() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    world.are_siblings_cut = true;
    let transfers = pay(&world, 0..500, 1);
    (0..2).for_each(|gateway| world.submit(gateway, 1, transfers.clone()));
    stall_siblings(&mut world, 3_000);

    set_links(&mut world, 0..2, 0..2, true);
    world.run(1_000);
    assert_eq!((world.confirmed.len(), batched(&world)), (1_000, 500));
}

#[test]
fn copies_that_come_to_both_siblings_at_once_are_voted_on_once() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    // The first are announced when the backlog begins, and the rest as they come.
    for senders in [0..250, 250..500] {
        (0..2).for_each(|gateway| world.submit(gateway, 1, pay(&world, senders.clone(), 1)));
        world.run(1_000);
    }
    set_links(&mut world, 0..2, 0..2, true);
    world.run(1_000);
    assert_eq!((world.confirmed.len(), batched(&world)), (1_000, 500));
}

#[test]
fn what_a_dead_sibling_held_is_taken_back() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    submit_with_half_passed(&mut world, 0..500);
    world.run(1_000);
    assert!(world.gateways[1].load().0 > 100);

    world.are_siblings_cut = true;
    set_links(&mut world, 0..1, 0..2, true);
    world.run(1_500);
    assert_eq!((world.confirmed.len(), world.codes()), (500, vec![]));
}

/// If each took back what it had passed, both would batch it when the network returned.
#[test]
fn a_sibling_is_not_taken_for_dead_while_the_validators_are_silent_too() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    submit_with_half_passed(&mut world, 0..500);
    world.run(1_000);

    world.are_siblings_cut = true;
    world.run(3_000);
    set_links(&mut world, 0..2, 0..2, true);
    world.run(50);
    world.are_siblings_cut = false;
    world.run(1_000);
    assert_eq!((world.confirmed.len(), batched(&world)), (500, 500));
}

#[test]
fn what_was_lost_between_siblings_is_passed_again_when_their_link_mends() {
    for dialler in 0..2 {
        let mut world = siblings();
        set_links(&mut world, 0..2, 0..2, false);
        submit_with_half_passed(&mut world, 0..500);
        world.run(1_000);

        // The receipts are lost, but for too short a time for either to take the other for dead.
        world.are_siblings_cut = true;
        set_links(&mut world, 0..2, 0..2, true);
        world.run(500);
        assert!(world.confirmed.len() < 500);
        world.are_siblings_cut = false;
        world.input(
            dialler,
            Input::SiblingLink {
                sibling: 0,
                up: true,
            },
        );
        world.run(500);
        assert_eq!((world.confirmed.len(), world.codes()), (500, vec![]));
    }
}

#[test]
fn a_gateway_that_is_cut_off_from_the_validators_pays_through_its_sibling() {
    let mut world = siblings();
    set_links(&mut world, 0..1, 0..2, false);
    world.submit(0, 1, pay(&world, 0..100, 1));
    world.run(2_100);
    assert_eq!((world.confirmed.len(), world.codes()), (100, vec![]));
}

#[test]
fn a_passed_transfer_is_traced_with_its_own_wait_and_not_its_senders() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    for sequence in 0..2 {
        world.submit(0, 1, vec![world.transfer(1, sequence, 2, 1)]);
        world.run(1_000);
    }

    // Both have waited at the first gateway, and now only its sibling can batch them.
    set_links(&mut world, 1..2, 0..2, true);
    world.run(3_000);
    assert_eq!(world.queued[0] - world.queued[1], 1_000);
}

#[test]
fn a_refusal_at_the_home_reaches_the_wallet() {
    let mut world = siblings();
    set_links(&mut world, 0..1, 0..2, false);
    world.submit(0, 1, pay(&world, 0..1, 2 * OPENING_BALANCE));
    world.run(7_000);
    assert_eq!(world.codes(), [Code::InsufficientFunds]);
    assert_eq!(
        world.gateways.each_ref().map(|gateway| gateway.load().0),
        [0, 0]
    );
}

#[test]
fn a_withdrawn_copy_is_never_voted_on_wherever_it_waits() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    let transfers = pay(&world, 0..100, 1);
    submit_with_half_passed(&mut world, 0..100);
    world.submit(0, 2, transfers[45..55].to_vec());
    world.run(1_000);

    let slots = transfers
        .iter()
        .map(|signed| signed.transfer.slot())
        .collect();
    world.input(0, Input::Withdraw { ticket: 1, slots });
    world.run(100);
    set_links(&mut world, 0..2, 0..2, true);
    world.run(1_000);
    assert_eq!(
        (world.confirmed.len(), batched(&world)),
        (10, 10),
        "another client still wanted these"
    );
}

/// Each wallet's copy crosses its receipt on the way, as happens when a backlog's waits are near a wallet's patience.
#[test]
fn in_a_backlog_a_copy_that_just_missed_its_receipt_is_not_voted_on_again() {
    let mut world = siblings();
    let transfers = pay(&world, 0..30_000, 1);
    let by_slot: BTreeMap<_, _> = transfers
        .iter()
        .map(|signed| (signed.transfer.slot(), *signed))
        .collect();
    world.submit(0, 1, transfers);
    world.run(4_000);

    let mut copied = BTreeSet::new();
    for _ in 0..40 {
        let before = world.confirmed.len();
        world.run(100);
        let slots = world.confirmed[before..]
            .iter()
            .map(|(transfer, _)| transfer.slot());
        let copies: Vec<_> = slots
            .filter(|slot| copied.insert(*slot))
            .map(|slot| by_slot[&slot])
            .collect();
        world.submit(1, 2, copies);
    }
    world.run(12_000);

    assert!(copied.len() >= 9_000);
    assert_eq!(
        (world.confirmed.len(), world.codes()),
        (30_000 + copied.len(), vec![])
    );
    assert_eq!(batched(&world), 30_000);
}

/// Links time out at different moments. What is passed to a home stays there, so that one would drain it all alone.
#[test]
fn the_last_gateway_to_notice_an_outage_is_not_handed_the_whole_backlog() {
    let mut world = siblings();
    world.run(3_000);
    world.cast(0..2, Role::Dark);

    set_links(&mut world, 0..1, 0..2, false);
    world.submit(0, 1, pay(&world, 0..1_000, 1));
    world.run(500);
    set_links(&mut world, 1..2, 0..2, false);
    world.run(2_000);

    assert_eq!(world.gateways[1].load().0, 0);
}

/// Cuts the link between the siblings for a `span`, and then has both dial again.
fn stall_siblings(world: &mut World, span: u64) {
    world.are_siblings_cut = true;
    world.run(span);
    world.are_siblings_cut = false;
    for gateway in 0..2 {
        let reconnected = Input::SiblingLink {
            sibling: 0,
            up: true,
        };
        world.input(gateway, reconnected);
    }
    world.run(500);
}

/// A backlog fills the network, and links then stall. To take back a sibling's share each time would fill it further.
#[test]
fn a_sibling_whose_link_has_stalled_before_is_not_taken_for_dead_when_it_stalls_for_longer() {
    let mut world = siblings();
    submit_with_half_passed(&mut world, 0..40_000);
    world.run(1_000);

    stall_siblings(&mut world, 600);
    stall_siblings(&mut world, 2_000);
    stall_siblings(&mut world, 5_000);
    world.run(12_000);
    assert_eq!((world.confirmed.len(), world.codes()), (40_000, vec![]));
    assert_eq!(batched(&world), 40_000);
}

#[test]
fn a_sibling_that_dies_is_taken_for_dead_however_long_its_link_stalled_before() {
    let mut world = siblings();
    set_links(&mut world, 0..2, 0..2, false);
    submit_with_half_passed(&mut world, 0..500);
    world.run(1_000);
    stall_siblings(&mut world, 10_000);

    world.are_siblings_cut = true;
    set_links(&mut world, 0..1, 0..2, true);
    world.run(8_500);
    assert_eq!((world.confirmed.len(), world.codes()), (500, vec![]));
}

#[test]
fn after_a_backlog_a_sibling_is_again_taken_for_dead_in_a_second() {
    let mut world = siblings();
    world.submit(0, 1, pay(&world, 0..20_000, 1));
    world.run(2_000);
    stall_siblings(&mut world, 3_000);
    world.run(15_000);
    assert_eq!(world.confirmed.len(), 20_000);

    set_links(&mut world, 0..2, 0..2, false);
    submit_with_half_passed(&mut world, 20_000..20_500);
    world.run(1_000);
    world.are_siblings_cut = true;
    set_links(&mut world, 0..1, 0..2, true);
    world.run(1_500);
    assert_eq!(world.confirmed.len(), 20_500);
}

#[test]
fn a_copy_is_not_voted_on_again_however_late_in_the_backlog_it_comes() {
    let mut world = siblings();
    let transfers = pay(&world, 0..60_000, 1);
    world.submit(0, 1, transfers.clone());
    world.run(4_000);
    let before = world.confirmed.len();
    world.run(1_000);
    let early = world.confirmed[before..].iter();
    let early: BTreeSet<_> = early.map(|(transfer, _)| transfer.slot()).collect();
    world.run(15_000);

    let is_early = |signed: &&SignedTransfer| early.contains(&signed.transfer.slot());
    world.submit(1, 2, transfers.iter().filter(is_early).copied().collect());
    world.run(10_000);
    assert!(early.len() >= 2_000);
    assert_eq!(world.confirmed.len(), 60_000 + early.len());
    assert_eq!(batched(&world), 60_000);
}

/// The first gateway is cut off. Its home's refusal of one transfer crosses a withdrawal, and a rival for the slot.
#[test]
fn a_siblings_refusal_is_not_applied_to_a_rival() {
    let settings = Settings {
        siblings: 1,
        ..Settings::default()
    };
    let mut world = World::with_settings(4, 100, settings);
    set_links(&mut world, 0..1, 0..4, false);
    world.run(3_000);

    let [first, rival] = [u64::MAX / 2, 1].map(|amount| world.transfer(7, 0, 8, amount));
    let slots = vec![first.transfer.slot()];
    let refusal = SiblingMessage::Unconfirmed(slots.clone(), Code::InsufficientFunds.into());
    world.submit(0, 1, vec![first]);
    world.input(0, Input::Sibling(0, refusal.clone()));
    assert_eq!(world.codes(), [Code::InsufficientFunds]);

    world.submit(0, 1, vec![first]);
    world.input(0, Input::Withdraw { ticket: 1, slots });
    world.submit(0, 2, vec![rival]);
    world.input(0, Input::Sibling(0, refusal.clone()));
    assert_eq!(world.codes()[1..], [Code::Pending]);

    // Nor is it applied to a later sending of the same transfer.
    world.submit(0, 3, vec![first]);
    world.input(0, Input::Sibling(0, refusal));
    set_links(&mut world, 0..1, 0..4, true);
    world.run(15_000);
    assert_eq!(world.codes()[1..], [Code::Pending, Code::Pending]);
}

/// Z31. The first gateway is cut off. It remembers the withdrawal for good, but hides its home's refusals only for a while.
#[test]
fn an_old_withdrawal_neither_hides_a_refusal_nor_keeps_a_transfer_from_its_home() {
    for rest in [17_000, 120_000] {
        let settings = Settings {
            siblings: 1,
            ..Settings::default()
        };
        let mut world = World::with_settings(4, 100, settings);
        set_links(&mut world, 0..1, 0..4, false);
        world.run(3_000);

        let [unfunded, sound] = [u64::MAX / 2, 1].map(|amount| world.transfer(7, 0, 8, amount));
        let slots = vec![unfunded.transfer.slot()];
        world.submit(0, 1, vec![unfunded]);
        world.input(0, Input::Withdraw { ticket: 1, slots });
        world.run(rest);

        world.submit(0, 2, vec![unfunded]);
        world.run(10_000);
        assert_eq!(world.codes().last(), Some(&Code::InsufficientFunds));
        world.submit(0, 3, vec![sound]);
        world.run(3_000);
        assert_eq!(world.confirmed.len(), 1);
    }
}

/// The first gateway is cut off, and passes the transfer home. Validators may have seen it, if it was batched before that.
#[test]
fn a_homes_overloaded_is_passed_on_only_for_a_transfer_that_has_gone_nowhere_else() {
    for (was_batched, code) in [(false, Code::Overloaded), (true, Code::Pending)] {
        let settings = Settings {
            siblings: 1,
            ..Settings::default()
        };
        let mut world = World::with_settings(4, 100, settings);
        let signed = world.transfer(7, 0, 8, 1);
        world.cast(0..4, Role::Busy);
        if was_batched {
            world.submit(0, 1, vec![signed]);
            world.run(200);
        }
        set_links(&mut world, 0..1, 0..4, false);
        world.run(15_000);
        if !was_batched {
            world.submit(0, 1, vec![signed]);
        }

        let slots = vec![signed.transfer.slot()];
        let refusal = SiblingMessage::Unconfirmed(slots, Code::Overloaded.into());
        world.input(0, Input::Sibling(0, refusal));
        assert_eq!(world.codes(), [code]);
    }
}

/// Wallets send a sound transfer and an unfunded rival, and withdraw them or close their streams, at random. The first
/// gateway is cut off, so its home's refusals cross those withdrawals.
#[test]
fn through_random_withdrawals_no_sound_transfer_gets_its_rivals_refusal() {
    let (mut refused, mut confirmed) = (0, 0);
    for (seed, slowness) in (0..60_u64)
        .map(|it| (it, 1))
        .chain((0..10).map(|it| (it, 3)))
    {
        let settings = Settings {
            siblings: 1,
            refused_hold_ms: 100,
            ..Settings::default()
        };
        let mut world = World::with_settings(4, 20, settings);
        set_links(&mut world, 0..1, 0..4, false);
        world.run(3_000);

        let mut tickets = BTreeMap::new();
        for ticket in 1..=200_u64 {
            let [who, kind, how, wait, ..] =
                Digest::of(&[&seed.to_le_bytes(), &ticket.to_le_bytes()]).0;
            let (sender, is_sound) = (ticket / 10 * 2 + u64::from(who % 2), kind % 4 == 0);
            let amount = if is_sound { 1 } else { u64::MAX / 2 };
            let signed = world.transfer(sender, 0, 999, amount);
            let slots = vec![signed.transfer.slot()];
            match tickets.insert(sender, ticket) {
                Some(ticket) if how % 2 == 0 => world.input(0, Input::Close(ticket)),
                Some(ticket) => world.input(0, Input::Withdraw { ticket, slots }),
                None => {}
            }
            world.run(u64::from(how / 128));
            world.submit(0, ticket, vec![signed]);

            let before = world.unconfirmed.len();
            world.run(slowness * u64::from(wait));
            let is_refused = |(slot, failure): &(Slot, Failure)| {
                *slot == signed.transfer.slot() && failure.code == Code::InsufficientFunds
            };
            if world.unconfirmed[before..].iter().any(is_refused) {
                assert!(!is_sound, "seed {seed}, ticket {ticket}");
                refused += 1;
            }
        }

        (tickets.into_values()).for_each(|ticket| world.input(0, Input::Close(ticket)));
        world.run(2_000);
        assert_eq!(world.gateways.each_ref().map(|it| it.load().0), [0, 0]);
        confirmed += world.confirmed.len();
    }
    assert!(refused > 0 && confirmed > 0, "{refused} and {confirmed}");
}

/// The test plays a third gateway. It says that it holds all that the first does, and then confirms nothing.
#[test]
fn copies_are_taken_back_from_a_home_that_is_heard_and_confirms_nothing() {
    let settings = Settings {
        siblings: 2,
        ..Settings::default()
    };
    let mut world = World::with_settings(4, 100, settings);
    world.cost_us = 400;
    let (sibling, up) = (1, true);
    world.input(0, Input::SiblingLink { sibling, up });
    let (salt, has_backlog, has_quorum, is_cut_off) = (u64::MAX, true, true, false);
    let status = encode(&(0u8, salt, has_backlog, has_quorum, is_cut_off));

    world.submit(0, 1, pay(&world, 0..12_000, 1));
    let mut was_passed = false;
    for _ in 0..160 {
        world.input(0, Input::Sibling(sibling, decode(&status).unwrap()));
        for effect in std::mem::take(&mut world.effects) {
            let Effect::Tell { message, .. } = effect else {
                continue;
            };
            was_passed |= matches!(message, SiblingMessage::Pass(_));
            if let SiblingMessage::Holds(_) = message {
                world.input(0, Input::Sibling(sibling, message));
            }
        }
        world.run(100);
    }
    assert!(was_passed);
    assert_eq!((world.confirmed.len(), world.codes()), (12_000, vec![]));
}

/// Z3502. Validators report a queue, so the copies are first passed to the gateway that they have fled.
#[test]
fn copies_that_flee_a_slow_sibling_beside_busy_validators_are_soon_taken_back() {
    let mut world = siblings();
    (world.sibling_lag, world.cost_us) = (1_500, 1);
    world.cast(0..1, Role::Dark);
    world.standing = (1, 80);
    let transfers = pay(&world, 0..50_000, 1);
    world.submit(1, 1, transfers.clone());
    world.run(2_500);
    assert!(world.gateways[0].has_backlog() && !world.gateways[0].is_busy());

    world.submit(0, 2, transfers[49_900..].to_vec());
    world.run(2_300);
    assert!(world.unanswered.iter().all(|(gateway, ..)| *gateway == 1));
}

/// Z4760. The test plays a third gateway. Beside busy validators, only its word shows whether the second is merely slow.
#[test]
fn a_backlog_at_one_sibling_of_two_is_not_ours_and_no_copy_is_passed_to_it() {
    for has_backlog in [false, true] {
        let settings = Settings {
            siblings: 2,
            ..Settings::default()
        };
        let mut world = World::with_settings(4, 100, settings);
        (world.sibling_lag, world.cost_us) = (1_500, 1);
        world.cast(0..1, Role::Dark);
        world.standing = (1, 80);
        // Until then, the dark one's empty queue counts.
        world.run(5_000);
        let (sibling, up) = (1, true);
        world.input(0, Input::SiblingLink { sibling, up });
        let (salt, has_quorum, is_cut_off) = (0u64, true, false);
        let status = encode(&(0u8, salt, has_backlog, has_quorum, is_cut_off));
        let run = |world: &mut World, tenths| {
            for _ in 0..tenths {
                world.input(0, Input::Sibling(sibling, decode(&status).unwrap()));
                world.run(100);
            }
        };

        let transfers = pay(&world, 0..50_000, 1);
        world.submit(1, 1, transfers.clone());
        run(&mut world, 25);
        assert!(world.gateways[1].is_busy());
        assert_eq!(world.gateways[0].has_backlog(), has_backlog);

        world.submit(0, 2, transfers[49_900..].to_vec());
        run(&mut world, 2);
        let waits = world.unanswered.iter().any(|(gateway, ..)| *gateway == 0);
        assert_eq!(waits, has_backlog);
    }
}
