//! A subscriber misses no payment, through any change of gateway or of sources.

use crate::{
    scripted::{Role, Scripted},
    world::{World, wallet},
};
use lantern_gateway_rules::{Cursor, Effect, Gateway, Input, Settings, Ticket};
use lantern_protocol::{Digest, Verify, api::PaymentEvent, wire::Request};
use std::collections::BTreeSet;

pub const SHOP: u64 = 1_000_000;

pub fn subscribe(world: &mut World, gateway: usize, ticket: Ticket, cursor: Option<&str>) {
    let cursor = cursor.map(|text| text.parse().unwrap());
    world.input(
        gateway,
        Input::Subscribe {
            client: 1,
            ticket,
            account: wallet(SHOP).address(),
            cursor,
        },
    );
}

/// Pays the shop ten times a second, each time a new amount.
pub fn trade(world: &mut World, payments: u64) {
    for _ in 0..payments {
        world.submit(
            0,
            1,
            vec![
                world.transfer(world.now, 0, SHOP, world.now),
                world.transfer(world.now + 1, 0, 5, 1),
            ],
        );
        world.run(100);
    }
}

fn events(world: &World, wanted: Ticket) -> impl Iterator<Item = &PaymentEvent> {
    world.effects.iter().filter_map(move |effect| match effect {
        Effect::Payments { ticket, event } if *ticket == wanted => Some(event),
        _ => None,
    })
}

pub fn amounts(world: &World, ticket: Ticket) -> Vec<u64> {
    let bundles = events(world, ticket).flat_map(|event| &event.bundles);
    let verified = bundles.inspect(|bundle| bundle.verify(&world.network).unwrap());
    verified
        .flat_map(|bundle| &bundle.inclusions)
        .map(|inclusion| inclusion.transfer.amount)
        .collect()
}

pub fn assert_none_missed(world: &World, tickets: &[Ticket]) {
    let paid = world
        .confirmed
        .iter()
        .filter(|(transfer, _)| transfer.recipient == wallet(SHOP).address());
    let seen: BTreeSet<_> = tickets
        .iter()
        .flat_map(|&ticket| amounts(world, ticket))
        .collect();
    assert_eq!(seen, paid.map(|(transfer, _)| transfer.amount).collect());
    assert!(
        tickets
            .iter()
            .flat_map(|&ticket| events(world, ticket))
            .all(|event| !event.gap)
    );
}

pub fn cursor(world: &World, ticket: Ticket) -> String {
    events(world, ticket).last().unwrap().cursor.clone()
}

fn sources(cursor: &str) -> Vec<usize> {
    cursor
        .split('-')
        .map(|part| part.split('.').next().unwrap().parse().unwrap())
        .collect()
}

#[test]
fn subscribers_share_polls_and_get_each_payment_once_whichever_f_validators_censor() {
    for first in 0..8 {
        let mut world = World::new(10, 20);
        world.cast(first..first + 3, Role::Censor);
        (0..5).for_each(|ticket| subscribe(&mut world, 1, ticket, None));
        trade(&mut world, 20);
        world.run(500);
        assert_none_missed(&world, &[4]);
        assert_eq!(amounts(&world, 4).len(), 20);
        let polls = world
            .requests()
            .filter(|(_, request)| matches!(request, Request::Payments { .. }));
        assert!(polls.count() <= 4 * 27, "four sources, ten times a second");
    }
}

#[test]
fn a_cursor_resumes_at_another_gateway_although_one_source_died_and_one_censors() {
    let mut world = World::new(10, 20);
    subscribe(&mut world, 0, 1, None);
    trade(&mut world, 10);
    world.input(0, Input::Unsubscribe(1));
    let left = cursor(&world, 1);
    let old = sources(&left);
    world.validators[old[0]].role = Role::Dark;
    world.validators[old[1]].role = Role::Censor;
    trade(&mut world, 60);
    subscribe(&mut world, 1, 2, Some(&left));
    trade(&mut world, 120);
    world.run(500);
    assert_none_missed(&world, &[1, 2]);

    // The new cursor does not depend on the dead source: it repeats nothing, and goes on to what is new.
    world.run(5_000);
    let left = cursor(&world, 2);
    subscribe(&mut world, 0, 3, Some(&left));
    trade(&mut world, 1);
    world.run(500);
    assert_eq!(amounts(&world, 3).len(), 1);
}

#[test]
fn resuming_at_every_moment_of_a_handover_misses_nothing() {
    let mut world = World::new(7, 20);
    let (mut at, mut tickets) = (Some("oldest".to_owned()), Vec::new());
    for ticket in 0..30 {
        let gateway = ticket as usize % 2;
        subscribe(&mut world, gateway, ticket, at.as_deref());
        world.run(20 + 7 * ticket);
        world.input(gateway, Input::Unsubscribe(ticket));
        at = Some(cursor(&world, ticket));
        tickets.push(ticket);
        trade(&mut world, 2);
    }
    subscribe(&mut world, 0, 30, at.as_deref());
    world.run(2_000);
    tickets.push(30);
    assert_none_missed(&world, &tickets);
}

#[test]
fn when_every_source_is_gone_it_starts_again_from_the_oldest() {
    let mut world = World::new(4, 20);
    trade(&mut world, 20);
    world.cast(3..4, Role::Dark);
    world.run(5_000);
    subscribe(&mut world, 1, 1, Some("3.0.0"));
    world.run(10_000);
    assert_none_missed(&world, &[1]);
}

#[test]
fn pruned_history_is_reported_as_a_gap() {
    let mut world = World::new(4, 20);
    trade(&mut world, 3);
    world
        .validators
        .iter_mut()
        .for_each(|validator| validator.keeps = false);
    subscribe(&mut world, 1, 1, Some("0.0.0-1.0.0"));
    world.run(500);
    assert!(events(&world, 1).any(|event| event.gap));
}

#[test]
fn liars_cannot_hide_a_gap() {
    let mut world = World::new(7, 20);
    trade(&mut world, 3);
    world.cast(0..2, Role::Censor);
    world.validators[2..]
        .iter_mut()
        .for_each(|validator| validator.keeps = false);
    subscribe(&mut world, 1, 1, Some("0.0.0-1.0.0-2.0.0"));
    world.run(100);
    assert!(events(&world, 1).any(|event| event.gap));
}

#[test]
fn a_payment_comes_as_long_as_one_honest_validator_keeps_it() {
    let mut world = World::new(7, 20);
    trade(&mut world, 3);
    world.cast(0..2, Role::Censor);
    world.validators[2..6]
        .iter_mut()
        .for_each(|validator| validator.keeps = false);
    subscribe(&mut world, 1, 1, Some("0.0.0-1.0.0-2.0.0"));
    world.run(1_000);
    assert_none_missed(&world, &[1]);
}

#[test]
fn a_gap_is_reported_although_the_subscriber_changes_gateway_while_the_losses_add_up() {
    let mut world = World::new(4, 20);
    subscribe(&mut world, 0, 1, None);
    world.input(0, Input::Unsubscribe(1));
    trade(&mut world, 3);
    world.cast(0..1, Role::Censor);
    world.cast(3..4, Role::Dark);
    world.validators.iter_mut().skip(1).for_each(Scripted::wipe);

    let left = cursor(&world, 1);
    subscribe(&mut world, 0, 2, Some(&left));
    world.run(20_000);
    world.input(0, Input::Unsubscribe(2));

    world.cast(3..4, Role::Honest);
    let left = cursor(&world, 2);
    subscribe(&mut world, 1, 3, Some(&left));
    world.run(5_000);
    assert!(events(&world, 3).any(|event| event.gap));
}

#[test]
fn payments_that_others_still_hold_come_without_a_gap_after_any_f_plus_one_lose_their_disks() {
    let mut world = World::new(7, 20);
    subscribe(&mut world, 0, 1, None);
    trade(&mut world, 5);
    world.run(500);
    world.input(0, Input::Unsubscribe(1));
    let left = cursor(&world, 1);

    trade(&mut world, 20);
    for validator in sources(&left).into_iter().take(3) {
        world.validators[validator].wipe();
    }
    world.run(2_000);
    subscribe(&mut world, 0, 2, Some(&left));
    world.run(3_000);
    assert_none_missed(&world, &[1, 2]);
}

#[test]
fn losses_that_are_made_good_do_not_add_up_to_a_gap() {
    let mut world = World::new(4, 20);
    subscribe(&mut world, 0, 1, None);
    for validator in 0..4 {
        trade(&mut world, 3);
        world.validators[validator].wipe();
        world.run(if validator == 0 { 8_000 } else { 16_000 });
    }
    assert_none_missed(&world, &[1]);
}

#[test]
fn liars_cannot_raise_a_false_gap() {
    let mut world = World::new(4, 20);
    world.validators[0].role = Role::CriesGap;
    subscribe(&mut world, 1, 1, Some("0.0.0-1.0.0"));
    trade(&mut world, 30);
    world.run(500);
    assert_none_missed(&world, &[1]);
}

/// The fast sources: those that have been asked what is new at least a tenth as often as the supplier.
fn polled_often(world: &World) -> BTreeSet<usize> {
    let mut polls = vec![0; world.validators.len()];
    for (to, request) in world.requests() {
        polls[usize::from(to[0])] += usize::from(matches!(request, Request::Notices { .. }));
    }
    let most = *polls.iter().max().unwrap();
    BTreeSet::from_iter((0..polls.len()).filter(|&it| 10 * polls[it] >= most))
}

pub fn asked_for_receipts(world: &World) -> BTreeSet<usize> {
    let polls = world
        .requests()
        .filter(|(_, request)| matches!(request, Request::Payments { .. }));
    polls.map(|(to, _)| usize::from(to[0])).collect()
}

#[test]
fn four_liars_cannot_hide_a_payment_although_they_are_all_that_the_gateway_polls_often() {
    let mut world = World::new(13, 20);
    subscribe(&mut world, 1, 1, None);
    trade(&mut world, 50);
    assert_eq!(
        asked_for_receipts(&world).len(),
        1,
        "while that one is honest, nobody else is asked for a receipt"
    );
    let trusted = polled_often(&world);
    assert_eq!(trusted.len(), 4);

    trusted
        .into_iter()
        .for_each(|validator| world.validators[validator].role = Role::Censor);
    trade(&mut world, 5);
    world.run(3_000);
    assert_none_missed(&world, &[1]);
}

#[test]
fn a_thousand_idle_subscribers_cause_no_more_requests_than_one() {
    let requests = |idle: u64| {
        let mut world = World::new(4, 20);
        for ticket in 0..idle {
            let account = wallet(SHOP + 1 + ticket).address();
            world.input(
                1,
                Input::Subscribe {
                    client: ticket,
                    ticket,
                    account,
                    cursor: None,
                },
            );
        }
        world.run(3_000);
        world.effects.clear();
        trade(&mut world, 40);
        assert!(asked_for_receipts(&world).is_empty());
        world.requests().count()
    };
    assert!(requests(1_000) <= requests(1));
}

#[test]
fn cursors_are_read_strictly() {
    for text in ["oldest", "0.0.0", "1.2.3-4.5.6"] {
        assert_eq!(text.parse::<Cursor>().unwrap().to_string(), text);
    }
    for text in [
        "",
        "1.2",
        "1.2.3.4",
        "4.0.0-1.0.0",
        "1.0.0-1.0.0",
        "70000.0.0",
    ] {
        assert!(text.parse::<Cursor>().is_err(), "{text}");
    }
}

/// A gateway first hears from one validator while an audit is under way. Some of what lies before that validator's end
/// was certified after the audit began.
#[test]
fn an_audit_does_not_write_off_what_came_after_it_began() {
    for joins in (1_500..2_000).step_by(100) {
        for after in (0..=4_500).step_by(100) {
            pay_during_an_audit(joins, after);
        }
    }
}

/// The subscriber `joins` so many milliseconds after another has begun the polls, and the payment comes so many `after` that.
fn pay_during_an_audit(joins: u64, after: u64) {
    let link = |world: &mut World, validator, up| world.input(1, Input::Link { validator, up });
    let mut world = World::new(4, 20);
    world.gateways[1] = Gateway::new(world.network.clone(), Settings::default(), 3);
    link(&mut world, 3, false);
    world.submit(0, 1, vec![world.transfer(3, 0, 5, 1)]);
    world.run(1_000);
    subscribe(&mut world, 1, 9, None);
    world.run(joins);

    // The liar causes an audit, with one loss that the audit writes off.
    world.cast(0..1, Role::Censor);
    subscribe(&mut world, 1, 1, None);
    world.validators[0].wipe();
    world.run(after);

    // Meanwhile the shop is paid, and the gateway reaches only the liar and the newcomer.
    (1..3).for_each(|validator| link(&mut world, validator, false));
    trade(&mut world, 1);
    link(&mut world, 3, true);
    world.run(5_000);

    // By the time that it reaches the other two again, they no longer keep that payment. The newcomer does.
    world.validators[1..3].iter_mut().for_each(Scripted::wipe);
    (1..3).for_each(|validator| link(&mut world, validator, true));
    world.run(120_000);

    let has_gap = events(&world, 1).any(|event| event.gap);
    assert!(
        has_gap || amounts(&world, 1).len() == 1,
        "the payment never came, and no gap was reported"
    );
}

/// After the first audit the next would be a minute away, and by then too few would be left to answer it.
#[test]
fn losses_a_few_seconds_apart_do_not_add_up_to_a_gap() {
    let mut world = World::new(4, 20);
    subscribe(&mut world, 0, 1, None);
    for wiped in [0..1, 1..2, 2..4, 0..1] {
        trade(&mut world, 3);
        world.validators[wiped].iter_mut().for_each(Scripted::wipe);
        world.run(9_000);
    }
    assert_none_missed(&world, &[1]);
}

#[test]
fn a_paused_subscriber_is_given_nothing_until_it_resumes_and_holds_up_no_other() {
    let mut world = World::new(4, 20);
    let pause = |world: &mut World, is_paused| {
        world.input(
            0,
            Input::Pause {
                ticket: 1,
                is_paused,
            },
        )
    };
    (1..3).for_each(|ticket| subscribe(&mut world, 0, ticket, None));
    pause(&mut world, true);
    trade(&mut world, 20);
    world.run(15_000);
    assert_eq!(amounts(&world, 1), [0; 0]);
    assert_none_missed(&world, &[2]);

    pause(&mut world, false);
    world.run(2_000);
    assert_none_missed(&world, &[1]);
    assert_eq!(amounts(&world, 1).len(), 20);
}

/// K11. The subscriber is shown every payment, while each of a quorum loses a stretch.
#[test]
fn losses_in_quick_succession_do_not_add_up_to_a_gap() {
    let mut world = World::new(4, 20);
    subscribe(&mut world, 0, 1, None);
    for validator in 0..3 {
        trade(&mut world, 3);
        world.validators[validator].wipe();
        world.run(500);
    }
    world.run(10_000);
    assert_eq!(amounts(&world, 1).len(), 9);
    assert_none_missed(&world, &[1]);
}

/// No feed can say what those stretches held. The subscriber is told once, and its cursor then lies past them.
#[test]
fn a_quorum_that_loses_its_feeds_at_once_is_one_gap() {
    let mut world = with_pruned_feeds();
    assert_none_missed(&world, &[1]);
    world.validators[..3].iter_mut().for_each(Scripted::wipe);
    world.run(10_000);
    assert_eq!(events(&world, 1).filter(|event| event.gap).count(), 1);

    let left = cursor(&world, 1);
    subscribe(&mut world, 0, 2, Some(&left));
    world.run(5_000);
    assert!(events(&world, 2).all(|event| !event.gap));
}

/// While gateway 1 is cut off, a stranger is paid, and the shop may be paid 7. Every validator then prunes that.
fn lose_a_stretch(world: &mut World, pays_the_shop: bool) {
    let set_links = |world: &mut World, up| {
        let validators = world.network.validators();
        validators.for_each(|validator| world.input(1, Input::Link { validator, up }));
    };
    set_links(world, false);
    let recipient = if pays_the_shop { SHOP } else { 5 };
    world.submit(0, 1, vec![world.transfer(2, 0, recipient, 7)]);
    world.run(500);
    world.validators.iter_mut().for_each(Scripted::prune);
    set_links(world, true);
}

#[test]
fn a_busy_shop_is_told_of_a_lost_stretch_whatever_a_liar_does() {
    for role in [Role::Honest, Role::Censor, Role::CriesGap, Role::Dark] {
        for before in [60, 75] {
            let mut world = World::new(4, 20);
            world.cast(3..4, role);
            subscribe(&mut world, 1, 1, None);
            trade(&mut world, before);
            world.run(400);
            lose_a_stretch(&mut world, true);
            trade(&mut world, 80);
            let has_gap = events(&world, 1).any(|event| event.gap);
            assert!(has_gap, "{role:?}, after {before}");
        }
    }
}

/// Each spell of faults is judged by itself.
#[test]
fn amid_random_losses_restarts_and_liars_no_payment_is_missed_without_a_gap() {
    let mut missed = 0;
    for seed in 0..40_u8 {
        let faults = 1 + usize::from(seed % 4 == 0);
        let mut world = World::new(3 * faults as u16 + 1, 20);
        let set_links = |world: &mut World, up| {
            let validators = world.network.validators();
            validators.for_each(|validator| world.input(1, Input::Link { validator, up }));
        };
        let pay = |world: &mut World, recipient| {
            world.submit(0, 1, vec![world.transfer(100 + world.now, 0, recipient, 7)]);
            world.run(200);
        };
        subscribe(&mut world, 0, 0, None);
        (0..3).for_each(|_| pay(&mut world, SHOP));
        world.run(3_000);
        world.input(0, Input::Unsubscribe(0));
        let mut old = Vec::from_iter(events(&world, 0).flat_map(|event| event.bundles.clone()));
        subscribe(&mut world, 1, 1, None);
        world.run(6_000);

        for spell in 0..4_u8 {
            let (paid, told) = (world.confirmed.len(), events(&world, 1).count());
            let roles = [Role::Censor, Role::CriesGap, Role::Deaf, Role::Stalling];
            world.cast(0..faults, roles[usize::from((seed / 4 + spell) % 4)]);
            for step in 0..8_u8 {
                let [action, who, wait, ..] = Digest::of(&[&[seed, spell, step]]).0;
                if step == 5 {
                    set_links(&mut world, false);
                    pay(&mut world, 5);
                }
                let some = &mut world.validators[usize::from(who % 4)..];
                match action % 12 {
                    0..4 => pay(&mut world, SHOP),
                    4 => some.iter_mut().for_each(Scripted::reboot),
                    5 => some[0].wipe(),
                    6 => some.iter_mut().for_each(Scripted::prune),
                    7 => some.iter_mut().for_each(|it| it.is_undecided = wait < 99),
                    8 | 9 => {
                        let again = Vec::from_iter(old.pop());
                        some.iter_mut().for_each(|it| it.stuffing = again.clone());
                    }
                    _ => {}
                }
                world.run(wait.into());
            }
            world.validators.iter_mut().for_each(Scripted::prune);
            set_links(&mut world, true);
            world.run(20_000);

            let bundles = events(&world, 1).flat_map(|event| &event.bundles);
            let shown = Vec::from_iter(bundles.flat_map(|it| &it.inclusions).map(|it| it.transfer));
            let is_missed = (world.confirmed[paid..].iter())
                .any(|(it, _)| it.recipient == wallet(SHOP).address() && !shown.contains(it));
            let has_gap = events(&world, 1).skip(told).any(|event| event.gap);
            assert!(has_gap || !is_missed, "seed {seed}, spell {spell}");
            missed += usize::from(is_missed);
        }
    }
    assert!(missed > 20, "{missed}");
}

#[test]
fn subscribers_that_have_caught_up_cost_no_read() {
    let reads = |world: &World| {
        let ids = world.requests().filter_map(|(_, request)| match request {
            Request::Read(read) => Some(read.id()),
            _ => None,
        });
        BTreeSet::from_iter(ids).len()
    };
    let mut world = World::new(4, 20);
    for ticket in 0..30 {
        subscribe(&mut world, 1, ticket, None);
        trade(&mut world, 4);
    }
    assert!(reads(&world) <= 4, "{}", reads(&world));
    world.run(15_000);
    let before = reads(&world);
    trade(&mut world, 100);
    world.run(120_000);
    assert_eq!(reads(&world), before);
}

/// No audit can pass, since one is dark and two have lost their feeds. The fourth vouches, and then loses its own.
/// A payment may then be missed, which that vouch must not hide, whether the dark one returns to lie or not.
#[test]
fn losses_that_cannot_hold_the_same_payment_are_no_gap_and_hide_none() {
    for (is_missed, role) in [
        (false, Role::Censor),
        (true, Role::Censor),
        (true, Role::Dark),
    ] {
        let mut world = with_pruned_feeds();
        world.cast(3..4, Role::Dark);
        for wiped in [0..2, 2..3] {
            world.validators[wiped].iter_mut().for_each(Scripted::wipe);
            world.run(8_000);
        }
        assert_none_missed(&world, &[1]);

        if is_missed {
            set_links(&mut world, false);
            trade(&mut world, 1);
            world.run(1_000);
            world.validators[..3].iter_mut().for_each(Scripted::wipe);
            set_links(&mut world, true);
        }
        world.cast(3..4, role);
        world.run(40_000);
        assert_eq!(amounts(&world, 1).len(), 3);
        assert_eq!(events(&world, 1).any(|event| event.gap), is_missed);

        let left = cursor(&world, 1);
        subscribe(&mut world, 0, 2, Some(&left));
        world.run(5_000);
        assert!(events(&world, 2).all(|event| !event.gap));
    }
}

/// Each visit is shorter than the time between two polls of a slow source.
#[test]
fn losses_do_not_add_up_over_visits_of_a_second_and_a_half() {
    let mut world = World::new(7, 20);
    let mut at = "oldest".to_owned();
    for ticket in 0..21 {
        let gateway = ticket as usize % 2;
        subscribe(&mut world, gateway, ticket, Some(&at));
        trade(&mut world, 10);
        world.run(500);
        world.input(gateway, Input::Unsubscribe(ticket));
        at = cursor(&world, ticket);
        if ticket % 3 == 0 {
            world.validators[ticket as usize / 3].wipe();
        }
    }
    assert_none_missed(&world, &Vec::from_iter(0..21));
}

/// Links break, validators lose their feeds, one lies, and the subscriber pauses, or resumes at a gateway that has just started.
/// Up to so many lose their feeds `at_once`. Returns in how many of 200 runs the subscriber was told of no gap.
fn pay_through_random_faults(at_once: usize) -> usize {
    let mut without_a_gap = 0;
    for seed in 0..200_u64 {
        let mut world = World::new(4, 20);
        let mut ticket = 0;
        subscribe(&mut world, 1, ticket, Some("oldest"));
        let (mut before_gap, mut gaps) = (0, 0);
        let link = |world: &mut World, validator, up| world.input(1, Input::Link { validator, up });

        for step in 0..40_u64 {
            let [action, who, flag, wait, ..] =
                Digest::of(&[&seed.to_le_bytes(), &step.to_le_bytes()]).0;
            let (validator, flag) = (who % 4, flag % 2 == 0);
            match action % 10 {
                0..3 => trade(&mut world, 1),
                3..6 => link(&mut world, validator.into(), flag),
                6 => world.validators[usize::from(validator)..]
                    .iter_mut()
                    .take(at_once)
                    .for_each(Scripted::wipe),
                7 => world.cast(0..1, if flag { Role::CriesGap } else { Role::Censor }),
                8 => world.input(
                    1,
                    Input::Pause {
                        ticket,
                        is_paused: flag,
                    },
                ),
                _ => {
                    let left = cursor(&world, ticket);
                    world.gateways[1] = Gateway::new(world.network.clone(), Settings::default(), 3);
                    link(&mut world, validator.into(), false);
                    ticket += 1;
                    subscribe(&mut world, 1, ticket, Some(&left));
                }
            }
            if step == 39 {
                (0..4).for_each(|validator| link(&mut world, validator, true));
                world.input(
                    1,
                    Input::Pause {
                        ticket,
                        is_paused: false,
                    },
                );
            }
            world.run(if step == 39 {
                20_000
            } else {
                10 * u64::from(wait)
            });

            let told = (0..=ticket)
                .flat_map(|ticket| events(&world, ticket))
                .filter(|event| event.gap)
                .count();
            if told > gaps {
                (gaps, before_gap) = (told, world.now);
            }
        }

        // Each amount is the time of its payment.
        let seen: BTreeSet<_> = (0..=ticket)
            .flat_map(|ticket| amounts(&world, ticket))
            .collect();
        for (transfer, _) in &world.confirmed {
            let is_owed =
                transfer.recipient == wallet(SHOP).address() && transfer.amount >= before_gap;
            assert!(!is_owed || seen.contains(&transfer.amount), "seed {seed}");
        }
        without_a_gap += usize::from(gaps == 0);
    }
    without_a_gap
}

#[test]
fn whatever_happens_a_payment_is_shown_or_followed_by_a_gap() {
    assert!(pay_through_random_faults(4) > 10);
}

#[test]
fn many_subscribers_see_no_gap_if_feeds_are_lost_one_at_a_time() {
    assert!(pay_through_random_faults(1) > 50);
}

/// Its cursor carries its losses to the next gateway, so an audit must pass during one short visit.
#[test]
fn losses_do_not_add_up_for_a_subscriber_that_changes_gateway_every_three_seconds() {
    let mut world = World::new(4, 20);
    let mut at = "oldest".to_owned();
    for ticket in 0..20 {
        let gateway = ticket as usize % 2;
        subscribe(&mut world, gateway, ticket, Some(&at));
        trade(&mut world, 3);
        world.run(2_700);
        world.input(gateway, Input::Unsubscribe(ticket));
        at = cursor(&world, ticket);

        if ticket % 5 == 1 {
            trade(&mut world, 1);
            world.validators[ticket as usize / 5].wipe();
        }
    }
    assert_none_missed(&world, &Vec::from_iter(0..20));
}

/// The account's total grows by just what the subscriber is shown. But that is an old payment, which a liar shows again.
#[test]
fn an_old_receipt_for_the_same_amount_does_not_hide_a_gap() {
    let mut world = World::new(4, 20);
    subscribe(&mut world, 0, 1, None);
    world.submit(0, 1, vec![world.transfer(1, 0, SHOP, 7)]);
    world.run(3_000);
    let old = events(&world, 1).flat_map(|event| event.bundles.clone());
    world.validators[0].stuffing = old.collect();
    world.input(0, Input::Unsubscribe(1));
    let left = cursor(&world, 1);

    world.submit(0, 1, vec![world.transfer(2, 0, SHOP, 7)]);
    world.run(1_000);
    world.cast(0..1, Role::Censor);
    world.validators[1..].iter_mut().for_each(Scripted::wipe);
    subscribe(&mut world, 1, 2, Some(&left));
    world.run(10_000);
    assert_eq!(amounts(&world, 2), [7]);
    assert!(events(&world, 2).any(|event| event.gap));
}

/// The first audit begins with the first page that tells of the loss, and so does not cover the later ones.
#[test]
fn a_loss_that_goes_on_for_a_moment_is_audited_again() {
    let mut world = World::new(4, 20);
    subscribe(&mut world, 0, 1, None);
    trade(&mut world, 10);
    world.cast(0..1, Role::CriesGap);
    world.run(400);
    world.cast(0..1, Role::Honest);
    world.run(10_000);

    world.validators[1..3].iter_mut().for_each(Scripted::wipe);
    world.run(10_000);
    assert_none_missed(&world, &[1]);
}

/// Gateway 1 is cut off, while a subscriber reads on at gateway 0. It then tries gateway 1 for a moment. Returns the cursors
/// with which it came and left. Gateway 1 may have `other` subscribers, or know only the validators' last status.
fn visit_a_gateway_that_is_cut_off(world: &mut World, other: bool) -> (String, String) {
    if other {
        subscribe(world, 1, 9, None);
    }
    subscribe(world, 0, 1, None);
    trade(world, 3);
    set_links(world, false);
    trade(world, 20);
    world.run(3_000);
    world.input(0, Input::Unsubscribe(1));
    let came = cursor(world, 1);
    subscribe(world, 1, 2, Some(&came));
    world.run(2_500);
    (came, cursor(world, 2))
}

fn set_links(world: &mut World, up: bool) {
    (0..4).for_each(|validator| world.input(1, Input::Link { validator, up }));
}

#[test]
fn a_gateway_that_is_behind_does_not_set_a_cursor_back() {
    for other in [false, true] {
        let mut world = World::new(4, 20);
        let (came, left) = visit_a_gateway_that_is_cut_off(&mut world, other);
        world.input(1, Input::Unsubscribe(2));
        world.validators.iter_mut().for_each(Scripted::prune);
        subscribe(&mut world, 0, 3, Some(&left));
        trade(&mut world, 3);
        world.run(5_000);
        assert_none_missed(&world, &[1, 2, 3]);
        assert_eq!(left, came);
    }
}

/// The gateway itself has lost a stretch. That is a gap only for a subscriber that was not shown all of it elsewhere.
#[test]
fn what_a_gateway_lost_while_it_was_cut_off_is_a_gap_only_for_those_who_missed_it() {
    for missed in [0, 1] {
        let mut world = World::new(4, 20);
        visit_a_gateway_that_is_cut_off(&mut world, true);
        trade(&mut world, missed);
        world.validators.iter_mut().for_each(Scripted::prune);
        trade(&mut world, 3);
        set_links(&mut world, true);
        world.run(5_000);
        trade(&mut world, 3);
        world.run(5_000);

        assert!(events(&world, 9).any(|event| event.gap));
        assert_eq!(amounts(&world, 2).len(), 6);
        assert_eq!(events(&world, 2).any(|event| event.gap), missed > 0);
    }
}

#[test]
fn a_cursor_beyond_the_end_of_every_feed_hides_nothing_new() {
    for at in ["0.1000", "7.0"] {
        let mut world = World::new(4, 20);
        let beyond = Vec::from_iter((0..4).map(|validator| format!("{validator}.{at}")));
        subscribe(&mut world, 1, 1, Some(&beyond.join("-")));
        trade(&mut world, 5);
        world.run(3_000);
        assert_none_missed(&world, &[1]);
    }
}

/// The subscriber moves between two gateways, whose links break while feeds are pruned or lost. A payment that it is not
/// shown must be followed by a gap.
#[test]
fn between_gateways_that_fall_behind_a_payment_is_shown_or_followed_by_a_gap() {
    move_between_gateways(false);
}

#[test]
fn a_moving_subscriber_that_pauses_amid_reboots_is_shown_each_payment_or_a_gap() {
    move_between_gateways(true);
}

fn move_between_gateways(has_reboots: bool) {
    let mut without_a_gap = 0;
    for seed in 0..100_u64 {
        let mut world = World::new(4, 20);
        (0..2).for_each(|gateway| subscribe(&mut world, gateway, 1_000 + gateway as u64, None));
        let (mut ticket, mut before_gap, mut gaps) = (0, 0, 0);
        subscribe(&mut world, 0, ticket, Some("oldest"));

        for step in 0..=40_u64 {
            let [action, who, flag, wait, ..] =
                Digest::of(&[&seed.to_le_bytes(), &step.to_le_bytes()]).0;
            let (validator, up) = (who % 4, flag % 3 == 0);
            if has_reboots {
                let rebooted = world.validators.iter_mut().skip(usize::from(wait % 8));
                rebooted.for_each(Scripted::reboot);
                let is_paused = step < 40 && who >= 128;
                world.input(ticket as usize % 2, Input::Pause { ticket, is_paused });
            }
            let validators = &mut world.validators[usize::from(validator)..];
            match action % 12 {
                _ if step == 40 => set_links(&mut world, true),
                0..4 => trade(&mut world, 1 + u64::from(flag % 12)),
                4 => set_links(&mut world, up),
                5 => {
                    let validator = validator.into();
                    world.input(1, Input::Link { validator, up });
                }
                6 => validators.iter_mut().for_each(Scripted::prune),
                7 => validators[0].wipe(),
                8 => world.cast(0..1, if up { Role::CriesGap } else { Role::Censor }),
                _ => {
                    world.input(ticket as usize % 2, Input::Unsubscribe(ticket));
                    let left = cursor(&world, ticket);
                    ticket += 1;
                    subscribe(&mut world, ticket as usize % 2, ticket, Some(&left));
                }
            }
            world.run(if step == 40 {
                20_000
            } else {
                4 * u64::from(wait)
            });

            let told = (0..=ticket).flat_map(|ticket| events(&world, ticket));
            let told = told.filter(|event| event.gap).count();
            if told > gaps {
                (gaps, before_gap) = (told, world.now);
            }
        }

        let seen = BTreeSet::from_iter((0..=ticket).flat_map(|ticket| amounts(&world, ticket)));
        for (transfer, _) in &world.confirmed {
            let is_owed =
                transfer.recipient == wallet(SHOP).address() && transfer.amount >= before_gap;
            assert!(!is_owed || seen.contains(&transfer.amount), "seed {seed}");
        }
        without_a_gap += usize::from(gaps == 0);
    }
    assert!(without_a_gap > 10, "{without_a_gap}");
}

/// A subscriber that has been shown three payments, which every validator has then pruned.
fn with_pruned_feeds() -> World {
    let mut world = World::new(4, 20);
    subscribe(&mut world, 1, 1, None);
    trade(&mut world, 3);
    world.run(5_000);
    world.validators.iter_mut().for_each(Scripted::prune);
    world
}

#[test]
fn a_reboot_of_every_validator_is_no_gap() {
    let mut world = with_pruned_feeds();
    set_links(&mut world, false);
    trade(&mut world, 20);
    world.validators.iter_mut().for_each(Scripted::reboot);
    trade(&mut world, 20);
    set_links(&mut world, true);
    world.run(10_000);
    assert_none_missed(&world, &[1]);
}

/// Others have invented cursors of former incarnations, a few or a great many.
#[test]
fn a_reboot_is_no_gap_for_a_subscriber_that_was_away_unless_it_has_missed_something() {
    return_after_reboots(&[(false, 0), (false, 5), (true, 0), (true, 500)]);
}

#[test]
fn a_reboot_is_no_gap_for_a_returning_subscriber_after_hundreds_of_invented_cursors() {
    return_after_reboots(&[(false, 500)]);
}

fn return_after_reboots(cases: &[(bool, u64)]) {
    for &(is_missed, forged) in cases {
        let mut world = with_pruned_feeds();
        world.input(1, Input::Unsubscribe(1));
        trade(&mut world, 20);
        if is_missed {
            world.validators.iter_mut().for_each(Scripted::prune);
        }
        for _ in 0..2 {
            world.validators.iter_mut().for_each(Scripted::reboot);
            trade(&mut world, 20);
        }

        // Forged cursors get ahead of the honest one only once the gateway knows of the reboots.
        world.run(if forged > 0 { 10_000 } else { 0 });
        for ticket in 100..100 + forged {
            let at = Vec::from_iter((0..4).map(|id| format!("{id}.1.0{}", 1_000 - ticket)));
            let subscribe = Input::Subscribe {
                client: ticket,
                ticket,
                account: wallet(5).address(),
                cursor: at.join("-").parse().ok(),
            };
            world.input(1, subscribe);
        }
        world.run(20);
        let left = cursor(&world, 1);
        subscribe(&mut world, 1, 2, Some(&left));
        world.run(20_000);
        assert_eq!(
            events(&world, 2).any(|event| event.gap),
            is_missed,
            "the report of a gap is wrong"
        );
        assert_eq!(amounts(&world, 2).len(), if is_missed { 40 } else { 60 });
    }
}

/// Subscribes to another account, from the same `place` in every feed.
fn invent(world: &mut World, client: u64, ticket: Ticket, place: &str) {
    let at = Vec::from_iter((0..4).map(|id| format!("{id}.{place}")));
    let subscribe = Input::Subscribe {
        client,
        ticket,
        account: wallet(5).address(),
        cursor: at.join("-").parse().ok(),
    };
    world.input(1, subscribe);
}

/// Such a cursor is no place in any feed, so it is read from the start.
#[test]
fn a_cursor_of_a_later_incarnation_does_not_delay_others_new_payments() {
    let mut world = World::new(4, 20);
    trade(&mut world, 300);
    world.run(2_000);
    subscribe(&mut world, 1, 1, None);
    world.run(1_000);
    subscribe(&mut world, 1, 2, Some("0.7.00-1.7.00-2.7.00-3.7.00"));
    for paid in 1..=10 {
        invent(&mut world, 9, 100 + paid, "7.00");
        world.run(200);
        trade(&mut world, 1);
        world.run(300);
        let shown = amounts(&world, 1).len() as u64;
        assert_eq!(shown, paid, "a new payment was late");
    }
    world.run(10_000);
    assert_none_missed(&world, &[2]);
}

/// The cursor may be marked or not, whatever has just become of the validators' disks.
#[test]
fn no_invented_cursor_delays_others_new_payments_after_a_reboot_or_a_restore() {
    let faults: [fn(&mut Scripted); 3] = [|_| {}, Scripted::reboot, |it| it.restore(5)];
    for (kind, fault) in faults.into_iter().enumerate() {
        let mut world = World::new(4, 20);
        trade(&mut world, 200);
        world.run(2_000);
        subscribe(&mut world, 1, 1, None);
        world.run(1_000);
        let mut ticket = 100;
        for paid in 1..=8 {
            world.validators.iter_mut().for_each(fault);
            // Some come before the gateway has heard of the fault, and some while it finds out.
            for _ in 0..4 {
                for incarnation in [0, paid - 1, paid, paid + 1] {
                    for index in ["1", "01", "0100", "0199", "9999", "09999"] {
                        ticket += 1;
                        invent(
                            &mut world,
                            ticket,
                            ticket,
                            &format!("{incarnation}.{index}"),
                        );
                    }
                }
                world.run(50);
            }
            trade(&mut world, 1);
            world.run(300);
            let shown = amounts(&world, 1).into_iter();
            let new = shown.filter(|amount| *amount >= world.now - 400).count();
            assert_eq!(new, 1, "payment {paid} was late, with fault {kind}");
        }
    }
}

/// Each names an incarnation of its own, and so needs a poll of its own. Those of one client share its turns.
#[test]
fn invented_incarnations_delay_a_backlog_and_cause_no_gap() {
    for (forged, clients, patience) in [(500, 1, 3_000), (100, 100, 20_000)] {
        let mut world = with_pruned_feeds();
        world.input(1, Input::Unsubscribe(1));
        trade(&mut world, 20);
        for _ in 0..600 {
            world.validators.iter_mut().for_each(Scripted::reboot);
        }
        world.run(10_000);
        for at in 1..=forged {
            invent(
                &mut world,
                100 + at % clients,
                100 + at,
                &format!("{at}.01"),
            );
        }
        world.run(20);
        let left = cursor(&world, 1);
        subscribe(&mut world, 1, 2, Some(&left));
        world.run(patience);
        assert_none_missed(&world, &[1, 2]);
    }
}

/// Other subscribers return from much further back. What lies between must not be read again, since it may soon be pruned.
#[test]
fn an_older_cursor_does_not_set_another_back_after_a_reboot() {
    let mut world = World::new(4, 20);
    subscribe(&mut world, 1, 1, None);
    trade(&mut world, 200);
    world.run(5_000);
    world.input(1, Input::Unsubscribe(1));
    world.validators.iter_mut().for_each(Scripted::reboot);
    world.run(10_000);

    (8..10).for_each(|ticket| invent(&mut world, ticket, ticket, "0.01"));
    world.run(5);
    let left = cursor(&world, 1);
    subscribe(&mut world, 1, 2, Some(&left));
    world.run(200);
    world.validators.iter_mut().for_each(Scripted::prune);
    trade(&mut world, 3);
    world.run(10_000);
    assert_none_missed(&world, &[1, 2]);
    assert_eq!(amounts(&world, 2).len(), 3);
}

/// The watch goes on from where it stood, so it does not pass over that stretch again.
#[test]
fn what_a_subscriber_had_yet_to_read_before_a_reboot_is_read_after_it() {
    let mut world = with_pruned_feeds();
    let pause = |world: &mut World, is_paused| {
        world.input(
            1,
            Input::Pause {
                ticket: 1,
                is_paused,
            },
        )
    };
    pause(&mut world, true);
    trade(&mut world, 40);
    world.run(5_000);
    world.validators.iter_mut().for_each(Scripted::reboot);
    world.run(5_000);
    pause(&mut world, false);
    world.run(10_000);
    assert_none_missed(&world, &[1]);
}

/// A subscriber is part of the way through its backlog, which it has gone on reading after a reboot. The page with its
/// newest payment is late, so that one's place is of the former incarnation, although it is later in the log.
fn with_places_on_both_sides_of_a_reboot() -> World {
    let mut world = World::new(4, 20);
    subscribe(&mut world, 1, 1_000, None);
    trade(&mut world, 300);
    world.run(1_000);
    subscribe(&mut world, 1, 1, Some("oldest"));
    world.run(60);
    for validator in &mut world.validators {
        validator.pages_lost_from = 290;
    }
    trade(&mut world, 2);
    world.validators.iter_mut().for_each(Scripted::reboot);
    world.run(200);
    assert!((1..250).contains(&amounts(&world, 1).len()));
    for validator in &mut world.validators {
        validator.pages_lost_from = u64::MAX;
    }
    world
}

#[test]
fn a_cursor_from_just_after_a_reboot_skips_none_of_the_backlog() {
    let mut world = with_places_on_both_sides_of_a_reboot();
    world.input(1, Input::Unsubscribe(1));
    let left = cursor(&world, 1);
    subscribe(&mut world, 0, 2, Some(&left));
    world.run(20_000);
    assert_none_missed(&world, &[1, 2]);
}

#[test]
fn a_subscriber_that_pauses_just_after_a_reboot_skips_none_of_the_backlog() {
    let mut world = with_places_on_both_sides_of_a_reboot();
    let ticket = 1;
    for is_paused in [true, false] {
        world.input(1, Input::Pause { ticket, is_paused });
        world.run(20_000);
    }
    assert_none_missed(&world, &[1]);
}

/// At that moment an older gateway writes the late page's place, which it takes to mean "from the start".
#[test]
fn an_older_gateways_cursor_from_just_after_a_reboot_skips_no_backlog_in_silence() {
    let mut world = with_places_on_both_sides_of_a_reboot();
    world.input(1, Input::Unsubscribe(1));
    subscribe(&mut world, 0, 2, Some("0.0.300-1.0.300-2.0.300-3.0.300"));
    world.run(20_000);
    let seen = BTreeSet::from_iter(
        [1, 2]
            .into_iter()
            .flat_map(|ticket| amounts(&world, ticket)),
    );
    assert!(
        seen.len() == 302 || events(&world, 2).any(|event| event.gap),
        "the backlog was skipped in silence"
    );
}

/// The new gateway has yet to hear of the reboot, so the cursor looks current. The subscriber may move on at any moment.
#[test]
fn a_cursor_skips_no_backlog_at_or_by_way_of_a_gateway_that_has_not_heard_of_a_reboot() {
    for index in [250, 300, 302] {
        for stay in [0, 20, 40, 60, 100, 150, 250, 500, 1_000, 20_000] {
            let mut world = World::new(4, 20);
            subscribe(&mut world, 1, 1_000, None);
            trade(&mut world, 300);
            world.run(1_000);
            trade(&mut world, 2);
            world.validators.iter_mut().for_each(Scripted::reboot);

            let old = Vec::from_iter((0..4).map(|id| format!("{id}.0.{index}")));
            subscribe(&mut world, 1, 1, Some(&old.join("-")));
            world.run(stay);
            world.input(1, Input::Unsubscribe(1));
            let left = cursor(&world, 1);
            subscribe(&mut world, 0, 2, Some(&left));
            world.run(20_000);
            println!("{index}, {stay} ms, {left}");
            assert_none_missed(&world, &[1, 2]);
        }
    }
}

/// With no reboot it is as good as any, and is soon exchanged for one that outlives a reboot. The price is a false gap
/// if the reboot comes first.
#[test]
fn an_older_gateways_cursor_holds_until_a_reboot() {
    let mut world = with_pruned_feeds();
    world.input(1, Input::Unsubscribe(1));
    // An older gateway reads these as numbers, and so drops the marks.
    let numbers = |place: &str| {
        let numbers = place.split('.').map(|it| it.parse::<u64>().unwrap());
        Vec::from_iter(numbers.map(|it| it.to_string())).join(".")
    };
    let old = Vec::from_iter(cursor(&world, 1).split('-').map(numbers)).join("-");
    assert_eq!(old, "0.0.3-1.0.3-2.0.3-3.0.3");

    trade(&mut world, 5);
    subscribe(&mut world, 1, 2, Some(&old));
    world.run(20_000);
    world.input(1, Input::Unsubscribe(2));
    world.validators.iter_mut().for_each(Scripted::reboot);
    trade(&mut world, 2);
    let left = cursor(&world, 2);
    subscribe(&mut world, 1, 3, Some(&left));
    subscribe(&mut world, 0, 4, Some(&old));
    world.run(20_000);

    assert_none_missed(&world, &[1, 2, 3]);
    assert_eq!([2, 3].map(|ticket| amounts(&world, ticket).len()), [5, 2]);
    assert!(events(&world, 4).any(|event| event.gap));
}

/// A validator is restored, and a backlog is read on, past where its two disks part. A late page keeps another place on the
/// first disk. Then it gets that disk back, where a payment lies in the stretch that was read on the second.
#[test]
fn a_second_restore_that_brings_the_newer_disk_back_hides_no_payment() {
    let mut world = World::new(4, 20);
    invent(&mut world, 9, 9, "0.00");
    for _ in 0..2 {
        for _ in 0..150 {
            world.submit(0, 1, vec![world.transfer(world.now, 0, 5, 1)]);
            world.run(100);
        }
        trade(&mut world, 1);
    }
    world.run(3_000);
    let fast = polled_often(&world);
    world.effects.clear();

    subscribe(&mut world, 1, 1, Some("oldest"));
    for validator in &mut world.validators {
        validator.pages_lost_from = 290;
    }
    trade(&mut world, 1);
    world.run(100);
    let asked = world.requests().filter_map(|(to, request)| {
        let is_backlog = matches!(request, Request::Payments { from, .. } if from.index < 100);
        is_backlog.then(|| usize::from(to[0]))
    });
    let [restored] = Vec::from_iter(BTreeSet::from_iter(asked))[..] else {
        panic!("one source supplies the backlog");
    };
    let liar = fast.into_iter().find(|&it| it != restored).unwrap();
    world.validators[liar].role = Role::Censor;
    world.validators[restored].restore(153);
    world.run(100);
    for _ in 0..1_000 {
        if amounts(&world, 1).is_empty() {
            world.run(10);
        }
    }
    assert_eq!(amounts(&world, 1).len(), 2);
    world.input(1, Input::Unsubscribe(1));

    // The other two lose their feeds, and are too few for a gap.
    for (id, validator) in world.validators.iter_mut().enumerate() {
        validator.pages_lost_from = u64::MAX;
        if id == restored {
            validator.undo_restore(153);
        } else if id != liar {
            validator.wipe();
        }
    }
    world.run(10_000);
    let left = cursor(&world, 1);
    subscribe(&mut world, 0, 2, Some(&left));
    world.run(20_000);
    assert_none_missed(&world, &[1, 2]);
}

/// Only one validator shows payments: one lies, and two keep nothing. So what is skipped in its feed is missed in silence.
fn with_one_keeper(keeper: usize) -> World {
    let mut world = World::new(4, 20);
    world.validators[(keeper + 1) % 4].role = Role::Censor;
    (2..4).for_each(|at| world.validators[(keeper + at) % 4].keeps = false);
    world
}

/// The two places are merged when the late page finds the subscriber paused. No notice comes from the second disk, or the
/// watch would go over the first again from its start.
#[test]
fn a_second_restore_hides_no_payment_from_a_subscriber_that_stays_connected() {
    let pay_others = |world: &mut World, payments| {
        for _ in 0..payments {
            world.submit(0, 1, vec![world.transfer(world.now, 0, 5, 1)]);
            world.run(100);
        }
    };
    for keeper in 0..4 {
        let mut world = with_one_keeper(keeper);
        pay_others(&mut world, 4);
        let older = world.validators[keeper].copy_disk();
        trade(&mut world, 1);
        pay_others(&mut world, 10);
        world.run(3_000);
        world.validators[keeper].pages_lost_from = 0;
        subscribe(&mut world, 1, 1, Some("oldest"));
        trade(&mut world, 1);
        pay_others(&mut world, 5);
        world.run(3_000);

        // On this disk the first payment comes last, and the second just after the one page that arrives.
        let validator = &mut world.validators[keeper];
        let newer = validator.copy_disk();
        validator.mount(&older);
        (validator.pages_lost_from, validator.loses_notices) = (8, true);
        world.run(7_000);
        let ticket = 1;
        let pause =
            |world: &mut World, is_paused| world.input(1, Input::Pause { ticket, is_paused });
        pause(&mut world, true);
        world.validators[keeper].pages_lost_from = u64::MAX;
        world.run(4_000);

        world.validators[keeper].mount(&newer);
        world.validators[keeper].loses_notices = false;
        world.run(4_000);
        pause(&mut world, false);
        world.run(10_000);
        assert_none_missed(&world, &[1]);
    }
}

/// Z185. A page that was asked for from a stranger's place tells of a loss, and serves a hole that begins before that place.
/// The validator then gets back the disk that has what was lost, and the subscriber moves to another gateway.
#[test]
fn a_loss_that_was_found_from_a_strangers_place_hides_no_payment() {
    let pay_others = |world: &mut World, payments| {
        for _ in 0..payments {
            world.submit(0, 1, vec![world.transfer(world.now, 0, 5, 1)]);
            world.run(100);
        }
    };
    for keeper in 0..4 {
        let mut world = World::new(4, 20);
        let others = [2, 3].map(|at| (keeper + at) % 4);
        world.validators[(keeper + 1) % 4].role = Role::Censor;
        (others.iter()).for_each(|&id| world.validators[id].pages_lost_from = 0);
        subscribe(&mut world, 1, 1, None);
        pay_others(&mut world, 4);
        let older = world.validators[keeper].copy_disk();
        pay_others(&mut world, 36);
        world.run(3_000);

        // The payment has the index 40 on the newer disk, and 7 on the older. The subscriber's hole begins at 40.
        let ticket = 1;
        let pause =
            |world: &mut World, is_paused| world.input(1, Input::Pause { ticket, is_paused });
        pause(&mut world, true);
        world.validators[keeper].loses_notices = true;
        trade(&mut world, 1);
        pay_others(&mut world, 3);
        let validator = &mut world.validators[keeper];
        let newer = validator.copy_disk();
        validator.mount(&older);
        validator.loses_notices = false;
        world.run(15_000);

        // The subscriber's own poll is lost, so the next is the stranger's.
        world.validators[keeper].prune_before(10);
        world.validators[keeper].pages_lost_from = 0;
        pause(&mut world, false);
        invent(&mut world, 9, 9, "0.044");
        world.run(500);
        world.validators[keeper].pages_lost_from = u64::MAX;
        world.run(15_000);
        world.input(1, Input::Unsubscribe(1));

        // The other two lose their feeds, and are too few for a gap.
        world.validators[keeper].mount(&newer);
        for id in others {
            world.validators[id].wipe();
            world.validators[id].pages_lost_from = u64::MAX;
        }
        world.run(10_000);
        let left = cursor(&world, 1);
        subscribe(&mut world, 0, 2, Some(&left));
        world.run(20_000);
        println!("{keeper} keeps it, and the cursor is {left}");
        assert_none_missed(&world, &[1, 2]);
    }
}

/// Each is read from the start, beside the honest subscriber's backlog and its new payments.
#[test]
fn a_flood_of_unmarked_cursors_hides_nothing() {
    let mut world = with_pruned_feeds();
    world.input(1, Input::Unsubscribe(1));
    trade(&mut world, 20);
    world.validators.iter_mut().for_each(Scripted::reboot);
    world.run(10_000);
    let left = cursor(&world, 1);
    for ticket in 100..600 {
        let place = format!("{}.{ticket}", ticket % 3);
        invent(&mut world, ticket, ticket, &place);
        if ticket == 400 {
            subscribe(&mut world, 1, 2, Some(&left));
        }
        if ticket % 25 == 0 {
            trade(&mut world, 1);
        }
    }
    world.run(5_000);
    assert_none_missed(&world, &[1, 2]);
}

/// Nothing is pruned, so there is no excuse. The subscriber has a long backlog, and the faults come faster than it is read.
#[test]
fn no_payment_is_missed_through_restores_reboots_and_lost_pages() {
    for seed in 0..12_u64 {
        let mut world = World::new(if seed % 4 == 0 { 7 } else { 4 }, 20);
        (0..2).for_each(|gateway| subscribe(&mut world, gateway, 1_000 + gateway as u64, None));
        trade(&mut world, 150);
        let mut ticket = 0;
        let mut left = "oldest".to_owned();
        subscribe(&mut world, 0, ticket, Some(&left));

        for step in 0..30_u64 {
            let [action, how, wait, ..] = Digest::of(&[&seed.to_le_bytes(), &step.to_le_bytes()]).0;
            let gateway = ticket as usize % 2;
            let validators = world.validators.iter_mut();
            match action % 8 {
                0 | 1 => trade(&mut world, 1),
                2 => validators.for_each(Scripted::reboot),
                3 => validators.for_each(|validator| validator.restore(u64::from(how % 64))),
                4 => validators.for_each(|validator| validator.pages_lost_from = how.into()),
                5 => {
                    let is_paused = how % 2 == 0;
                    world.input(gateway, Input::Pause { ticket, is_paused });
                }
                6 => world.run(16 * u64::from(how % 2) * u64::from(wait)),
                _ => {
                    world.input(gateway, Input::Unsubscribe(ticket));
                    let last = events(&world, ticket).last();
                    left = last.map_or(left, |event| event.cursor.clone());
                    ticket += 1;
                    subscribe(&mut world, 1 - gateway, ticket, Some(&left));
                }
            }
            world.run(u64::from(wait % 100));
        }

        for validator in &mut world.validators {
            validator.pages_lost_from = u64::MAX;
        }
        let is_paused = false;
        world.input(ticket as usize % 2, Input::Pause { ticket, is_paused });
        world.run(20_000);
        println!("seed {seed}");
        assert_none_missed(&world, &Vec::from_iter(0..=ticket));
    }
}

#[test]
fn a_feed_of_many_accounts_has_a_gap_only_if_a_stretch_was_lost() {
    let accounts = Vec::from_iter((SHOP - 20..SHOP + 20).map(|it| wallet(it).address()));
    for is_missed in [false, true] {
        let mut world = World::new(4, 20);
        world.cast(3..4, Role::Censor);
        let now = world.time();
        world.gateways[1].subscribe(now, 1, 1, accounts.clone(), None);
        world.run(500);
        let to_each = (SHOP - 20..SHOP).map(|it| world.transfer(it - 500_000, 0, it, 3));
        world.submit(0, 1, to_each.collect());
        trade(&mut world, 60);
        world.run(if is_missed { 12_000 } else { 400 });
        if is_missed {
            lose_a_stretch(&mut world, true);
        }
        world.run(10_000);
        assert_eq!(amounts(&world, 1).len(), 80);
        let gaps = events(&world, 1).filter(|it| it.gap);
        assert_eq!(gaps.count(), usize::from(is_missed));
    }
}

/// The shop has been paid, and all have pruned that but an archive, which is away.
fn archive_away() -> World {
    let mut world = World::new(4, 20);
    trade(&mut world, 20);
    world.validators[..3].iter_mut().for_each(Scripted::prune);
    world.cast(3..4, Role::Dark);
    world
}

/// Bug Z1000.
#[test]
fn after_a_gap_an_archive_is_still_read_here_or_at_the_next_gateway() {
    for moves in [false, true] {
        let mut world = archive_away();
        subscribe(&mut world, 0, 1, Some("oldest"));
        world.run(15_000);
        assert!(events(&world, 1).any(|event| event.gap));
        if moves {
            world.input(0, Input::Unsubscribe(1));
            let left = cursor(&world, 1);
            subscribe(&mut world, 1, 1, Some(&left));
            world.run(15_000);
        }

        world.cast(3..4, Role::Honest);
        world.run(15_000);
        assert_eq!(amounts(&world, 1).len(), 20);
        assert_eq!(cursor(&world, 1), "00.0.020-1.0.020-2.0.020-3.0.020");
    }
}

/// Bug Z1001.
#[test]
fn a_subscription_that_cannot_begin_is_refused() {
    let mut world = World::new(4, 20);
    world.cast(0..2, Role::Dark);
    world.gateways[1] = Gateway::new(world.network.clone(), Settings::default(), 3);
    subscribe(&mut world, 1, 1, None);
    world.run(6_000);
    let result = Err(lantern_protocol::api::Code::Unavailable.into());
    assert!(
        world
            .effects
            .contains(&Effect::Answered { ticket: 1, result })
    );

    subscribe(&mut world, 1, 2, None);
    world.cast(0..2, Role::Honest);
    world.run(1_000);
    trade(&mut world, 3);
    world.run(1_000);
    assert_eq!(events(&world, 1).count(), 0);
    assert_none_missed(&world, &[2]);
}

/// Bug Z1703. An older gateway writes the cursor back without the zeros before it and before an incarnation.
#[test]
fn after_a_gap_an_archive_is_still_read_with_a_cursor_from_an_older_gateway() {
    let mut world = archive_away();
    subscribe(&mut world, 0, 1, Some("oldest"));
    world.run(15_000);
    world.input(0, Input::Unsubscribe(1));
    let unmarked = cursor(&world, 1).replace(".00.", ".0.");
    let (first, rest) = unmarked.split_once('.').unwrap();
    let unmarked = format!("{}.{rest}", first.parse::<u16>().unwrap());
    subscribe(&mut world, 1, 1, Some(&unmarked));
    world.run(15_000);

    world.cast(3..4, Role::Honest);
    world.run(15_000);
    assert_eq!(amounts(&world, 1).len(), 20, "the archive was not read");
}

/// Bug Z1801.
#[test]
fn an_archive_that_was_stalled_shows_a_payment_after_its_gap() {
    let mut world = World::new(4, 20);
    subscribe(&mut world, 1, 1, None);
    world.run(6_500);
    crate::backlog::set_links(&mut world, 1..2, 0..4, false);
    world.submit(0, 1, vec![world.transfer(2, 0, SHOP, 7)]);
    world.run(500);
    world.validators[..3].iter_mut().for_each(Scripted::prune);
    world.stall(3, 8_000);
    crate::backlog::set_links(&mut world, 1..2, 0..4, true);
    world.run(20_000);

    assert_eq!(amounts(&world, 1).len(), 1);
    let gaps = events(&world, 1).filter(|event| event.gap);
    assert_eq!(gaps.count(), 1);
}

/// Bug Z1808.
#[test]
fn idle_lists_keep_out_no_short_one() {
    let mut world = World::new(4, 20);
    let list = |count: u16| {
        let address = |it: u16| lantern_protocol::Address(Digest::of(&[&it.to_le_bytes()]).0);
        Vec::from_iter((0..count).map(address))
    };
    let (now, mut ticket) = (world.time(), 1);
    for client in 10..26 {
        for count in (0..170).map(|step| 1_024 >> (step / 17)) {
            ticket += 1;
            world.gateways[0].subscribe(now, client, ticket, list(count), None);
        }
    }
    let shops = [list(2), vec![wallet(SHOP).address()]].concat();
    world.gateways[0].subscribe(now, 1, 1, shops, None);
    trade(&mut world, 3);
    world.run(1_000);
    assert_eq!(amounts(&world, 1).len(), 3);
}

/// Bug Z3201.
#[test]
fn a_list_that_does_not_fit_is_refused_as_too_large() {
    let mut world = World::new(4, 20);
    let address = |it: u16| lantern_protocol::Address(Digest::of(&[&it.to_le_bytes()]).0);
    for ticket in 0..17 {
        let (now, list) = (world.time(), (0..1_024).map(address).collect());
        world.gateways[0].subscribe(now, 1, ticket, list, None);
        world.run(500);
    }
    let refusals = world.effects.iter().filter_map(|effect| match effect {
        Effect::Answered { ticket, result } => Some((*ticket, result.clone().unwrap_err().code)),
        _ => None,
    });
    let too_large = lantern_protocol::api::Code::TooLarge;
    assert_eq!(Vec::from_iter(refusals), [(16, too_large)]);
}
