//! A gateway that has sent one transfer for a slot sends no other while validators hold that, and so does not split the votes.

use crate::{backlog::set_links, scripted::Role, world::World};
use lantern_gateway_rules::{Gateway, Input, Settings};
use lantern_protocol::{Equivocation, SignedTransfer, Verify, api::Code, wire::Request};

pub fn was_sent(world: &World, signed: &SignedTransfer) -> bool {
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
fn a_rival_waits_for_the_holders_of_a_transfer_whose_client_hung_up() {
    let (world, rivals) = hang_up();
    assert_kept(world, rivals);
}

/// Bug Z1062. A quorum serves the gateway all the while, and nobody finishes the first transfer.
#[test]
fn time_does_not_free_the_slot() {
    for role in [Role::Honest, Role::Busy] {
        let (mut world, rivals) = hang_up();
        world.cast(0..4, role);
        world.run(20 * Settings::default().max_hold_ms);
        assert_kept(world, rivals);
    }
}

#[test]
fn a_full_memory_forgets_the_transfer_that_was_let_go_longest_ago() {
    let (mut world, _) = cut_off();
    world.cast(0..4, Role::Busy);
    let [retried, oldest, next] = [1, 2, 3].map(|from| world.transfer(from, 0, 5, 1));
    let mut all = vec![retried, oldest, next, retried];
    all.extend((0..65_534).map(|sequence| world.transfer(4, sequence, 5, 1)));
    for some in all.chunks(1).take(4).chain(all[4..].chunks(4_096)) {
        world.submit(0, 1, some.to_vec());
        let slots = some.iter().rev().map(|it| it.transfer.slot()).collect();
        world.input(0, Input::Withdraw { ticket: 1, slots });
    }

    let answers = [retried, oldest, next]
        .map(|signed| world.gateways[0].crowded_out(signed.transfer.slot()).code);
    assert_eq!(answers, [Code::Pending, Code::Overloaded, Code::Pending]);

    // Only the forgotten one's rival is forwarded, which is Z1581.
    world.cast(0..4, Role::Honest);
    world.validators[..2]
        .iter_mut()
        .for_each(|it| it.lock(next));
    set_links(&mut world, 1..2, 0..4, false);
    set_links(&mut world, 0..1, 0..4, true);
    world.run(15_000);
    world.validators[..2]
        .iter_mut()
        .for_each(|it| it.lock(oldest));
    let [of_oldest, of_next] = [2, 3].map(|from| world.transfer(from, 0, 6, 1));
    world.submit(0, 2, vec![of_oldest, of_next]);
    world.run(5_000);
    assert!(was_sent(&world, &of_oldest));
    assert!(!was_sent(&world, &of_next));
}

#[test]
fn a_rival_waits_for_the_holders_of_a_transfer_that_the_gateway_gave_up_on() {
    let mut world = World::new(4, 20);
    let rivals = [2, 3].map(|to| world.transfer(1, 0, to, 1));
    world.cast(2..4, Role::Dark);
    world.submit(0, 1, vec![rivals[0]]);
    while world.unconfirmed.is_empty() {
        world.run(100);
    }
    assert_kept(world, rivals);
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

/// The first gateway reaches no validator, and passes everything to its sibling.
pub fn cut_off() -> (World, [SignedTransfer; 2]) {
    let settings = Settings {
        siblings: 1,
        ..Settings::default()
    };
    let mut world = World::with_settings(4, 100, settings);
    set_links(&mut world, 0..1, 0..4, false);
    world.run(3_000);

    let rivals = [2, 3].map(|to| world.transfer(1, 0, to, 1));
    (world, rivals)
}

#[test]
fn a_home_hands_its_transfer_to_the_sibling_that_passes_it_a_rival() {
    let (mut world, rivals) = cut_off();
    world.submit(1, 1, vec![rivals[0]]);
    world.submit(0, 2, vec![rivals[1]]);
    world.run(5_000);
    assert_returned(&world, rivals);
    assert_eq!(world.confirmed[0].0, rivals[0].transfer);
}

pub fn withdraw(world: &mut World, ticket: u64, signed: &SignedTransfer) {
    let slots = vec![signed.transfer.slot()];
    world.input(0, Input::Withdraw { ticket, slots });
}

pub fn await_answer(world: &mut World) -> Code {
    let before = world.unconfirmed.len();
    while world.unconfirmed.len() == before {
        assert!(world.confirmed.is_empty());
        world.run(100);
    }
    world.codes()[before]
}

/// Half of the validators lock the first transfer, and the gateway lets it go in the outage of the rest.
fn outage() -> (World, [SignedTransfer; 2]) {
    let mut world = World::new(4, 20);
    let rivals = [2, 3].map(|to| world.transfer(1, 0, to, 1));
    world.cast(2..4, Role::Dark);
    world.submit(0, 1, vec![rivals[0]]);
    world.run(1_000);
    set_links(&mut world, 0..1, 2..4, false);
    assert_eq!(await_answer(&mut world), Code::Unavailable);
    (world, rivals)
}

/// The rival is not sent, however long it waits. The other gateway stands in for the holders, who finish the first.
#[track_caller]
fn assert_kept(mut world: World, [first, rival]: [SignedTransfer; 2]) {
    world.cast(0..4, Role::Honest);
    set_links(&mut world, 0..1, 0..4, true);
    world.submit(0, 2, vec![rival]);
    assert_eq!(await_answer(&mut world), Code::Pending);

    world.submit(0, 2, vec![rival]);
    set_links(&mut world, 1..2, 0..4, true);
    world.submit(1, 1, vec![first]);
    world.run(15_000);
    assert!(!was_sent(&world, &rival), "the rival was forwarded");
    assert_eq!(world.confirmed[0].0, first.transfer);
    assert_eq!(world.codes().last(), Some(&Code::Conflict));
}

/// Bug E2.
#[test]
fn a_retry_that_hangs_up_does_not_free_the_slot() {
    let (mut world, rivals) = outage();
    world.submit(0, 1, vec![rivals[0]]);
    world.run(1_000);
    withdraw(&mut world, 1, &rivals[0]);
    assert_kept(world, rivals);
}

/// Bug E2.
#[test]
fn a_long_outage_does_not_free_the_slot() {
    let (mut world, rivals) = outage();
    world.run(4 * Settings::default().max_hold_ms);
    assert_kept(world, rivals);
}

/// Bug E3.
#[test]
fn an_old_refusal_is_not_said_of_a_transfer_that_has_been_locked_since() {
    let mut world = World::new(4, 20);
    let rivals = [u64::MAX / 2, 1].map(|amount| world.transfer(1, 0, 2, amount));
    world.submit(0, 1, vec![rivals[0]]);
    world.run(2_000);
    for validator in &mut world.validators {
        validator.account(rivals[0].transfer.sender).balance = u64::MAX;
    }
    world.cast(2..4, Role::Dark);
    world.run(1_000);
    set_links(&mut world, 0..1, 2..4, false);
    assert_eq!(await_answer(&mut world), Code::Unavailable);
    assert_kept(world, rivals);
}

/// Bug E3. A validator refuses a run that begins after its account's next slot, even if it has locked all of it.
#[test]
fn a_new_refusal_does_not_undo_an_earlier_sending() {
    let mut world = World::new(4, 20);
    let rivals = [2, 3].map(|to| world.transfer(1, 1, to, 1));
    world.cast(2..4, Role::Dark);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 1), rivals[0]]);
    await_answer(&mut world);

    world.cast(2..4, Role::Honest);
    world.submit(0, 1, vec![rivals[0]]);
    assert_eq!(await_answer(&mut world), Code::MissingPredecessor);
    world.submit(0, 2, vec![rivals[1]]);
    assert_eq!(await_answer(&mut world), Code::Pending);
    assert!(!was_sent(&world, &rivals[1]));
}

/// Bug Z1008.
#[test]
fn a_request_too_many_is_not_told_that_validators_never_saw_its_transfer() {
    let mut world = World::new(4, 20);
    let signed = world.transfer(1, 0, 2, 1);
    (0..33).for_each(|client| world.submit(0, client, vec![signed]));
    assert!(was_sent(&world, &signed));
    assert_eq!(world.codes(), [Code::Pending]);

    let (world, [let_go, _]) = outage();
    let answers = [let_go, world.transfer(1, 1, 2, 1)]
        .map(|signed| world.gateways[0].crowded_out(signed.transfer.slot()).code);
    assert_eq!(answers, [Code::Pending, Code::Overloaded]);
}

/// Bug Z1017.
#[test]
fn a_transfer_that_went_through_a_sibling_keeps_its_slot_once_passing_has_ended() {
    for hangs_up in [false, true] {
        let (mut world, rivals) = cut_off();
        world.cast(2..4, Role::Busy);
        world.submit(0, 1, vec![rivals[0]]);
        world.run(1_000);
        assert!(was_sent(&world, &rivals[0]));
        match hangs_up {
            true => withdraw(&mut world, 1, &rivals[0]),
            false => assert_eq!(await_answer(&mut world), Code::Pending),
        }
        set_links(&mut world, 1..2, 0..4, false);
        set_links(&mut world, 0..1, 0..4, true);
        world.are_siblings_cut = true;
        world.run(10_000);
        assert_kept(world, rivals);
    }
}

/// Bug Z1122.
#[test]
fn a_transfer_that_is_passed_and_withdrawn_in_one_tick_does_not_stay_at_its_home() {
    let (mut world, [gone, _]) = cut_off();
    let wanted = world.transfer(2, 0, 1, 1);
    let transfers = vec![gone, wanted].verified(&world.network).unwrap();
    let now = world.time();
    world.gateways[0].submit(now, 1, 1, now.steady, &transfers);
    withdraw(&mut world, 1, &gone);
    world.submit(0, 1, vec![wanted]);
    world.run(1_000);
    assert!(!was_sent(&world, &gone) && was_sent(&world, &wanted));
}

/// Bug Z1007.
#[test]
fn a_paid_transfer_is_not_called_a_conflict_while_its_receipt_cannot_be_looked_for() {
    let mut world = World::new(4, 20);
    let [paid, stale] = [2, 3].map(|to| world.transfer(1, 0, to, 1));
    world.submit(0, 1, vec![paid]);
    world.run(1_000);
    world.confirmed.clear();

    set_links(&mut world, 0..1, 0..4, false);
    world.submit(0, 2, vec![stale]);
    world.submit(0, 1, vec![paid]);
    assert_eq!(await_answer(&mut world), Code::Pending);

    set_links(&mut world, 0..1, 0..4, true);
    world.submit(0, 1, vec![paid]);
    world.run(2_000);
    assert_eq!(world.confirmed[0].0, paid.transfer);
    assert_eq!(world.codes(), [Code::Pending, Code::Conflict]);
}

/// Bug Z1400. The liar's vote always comes before the last honest one.
#[test]
fn a_liar_that_votes_for_an_unfunded_transfer_does_not_make_it_keep_its_slot() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::SignsAnything);
    world.round_trips[3] = 300;
    let [unfunded, sound] = [u64::MAX / 2, 1].map(|amount| world.transfer(1, 0, 2, amount));
    world.submit(0, 1, vec![unfunded]);
    assert_eq!(await_answer(&mut world), Code::Pending);
    assert_eq!(
        world.unconfirmed.last().unwrap().1.reason,
        Some(Code::InsufficientFunds)
    );

    world.submit(0, 1, vec![sound]);
    world.run(1_000);
    assert_eq!(world.confirmed[0].0, sound.transfer);
}

/// Bug Z1402. It has never gone behind its predecessor, so whoever refuses it for that gap has never locked it.
#[test]
fn after_an_outage_a_transfer_that_lacks_its_predecessor_is_told_so() {
    let mut world = World::new(4, 20);
    let [early, other] = [2, 3].map(|to| world.transfer(1, 1, to, 1));
    world.cast(2..4, Role::Dark);
    world.submit(0, 1, vec![early]);
    assert_eq!(await_answer(&mut world), Code::Pending);
    world.cast(2..4, Role::Honest);
    world.submit(0, 1, vec![early]);
    assert_eq!(await_answer(&mut world), Code::MissingPredecessor);

    world.submit(0, 1, vec![world.transfer(1, 0, 2, 1), other]);
    world.run(1_000);
    assert_eq!(world.confirmed[1].0, other.transfer);
}

/// The gateway restarts in the [outage], which goes on for a while.
fn restarted() -> (World, [SignedTransfer; 2]) {
    let (mut world, rivals) = outage();
    world.validators[..2]
        .iter_mut()
        .for_each(|it| it.locked = 1);
    world.gateways[0] = Gateway::new(world.network.clone(), Settings::default(), 3);
    world.run(60_000);
    world.cast(0..4, Role::Honest);
    (world, rivals)
}

/// It has [restarted], and is brought the rival.
fn restart() -> (World, [SignedTransfer; 2]) {
    let (mut world, rivals) = restarted();
    world.submit(0, 2, vec![rivals[1]]);
    (world, rivals)
}

/// The other gateway stands in for the holders, who finish the first transfer.
#[track_caller]
fn assert_held_back(mut world: World, [first, rival]: [SignedTransfer; 2]) {
    let other = world.transfer(7, 0, 2, 1);
    world.submit(0, 3, vec![other]);
    world.run(500);
    assert_eq!(world.confirmed[0].0, other.transfer);

    world.run(5_000);
    world.submit(1, 1, vec![first]);
    world.run(2_000);
    assert!(!was_sent(&world, &rival), "the rival was forwarded");
    assert_eq!(world.codes().last(), Some(&Code::Conflict));
}

/// Bug Z1581.
#[test]
fn a_restart_does_not_free_the_slot() {
    let (world, rivals) = restart();
    assert_held_back(world, rivals);
}

/// While half of the validators are dark, the first gateway lets go of so many full `runs`.
fn overflow(world: &mut World, runs: u64) {
    world.cast(0..2, Role::Busy);
    set_links(world, 0..1, 0..4, true);
    for from in 10..10 + runs {
        let run = (0..4_096).map(|sequence| world.transfer(from, sequence, 5, 1));
        world.submit(0, from, run.collect());
        await_answer(world);
    }
}

/// Bug Z1581.
#[test]
fn a_memory_that_overflows_in_an_outage_does_not_free_the_slot() {
    let (mut world, rivals) = outage();
    world.validators[..2]
        .iter_mut()
        .for_each(|it| it.locked = 1);
    overflow(&mut world, 16);
    let forgotten = world.gateways[0].crowded_out(rivals[0].transfer.slot());
    assert_eq!(forgotten.code, Code::Overloaded);

    world.cast(0..4, Role::Honest);
    world.submit(0, 2, vec![rivals[1]]);
    assert_held_back(world, rivals);
}

/// Bug Z1581.
#[test]
fn a_restart_does_not_free_a_slot_that_its_holders_cannot_finish() {
    let (mut world, [_, rival]) = restart();
    world.run(20_000);
    assert!(!was_sent(&world, &rival), "the rival was forwarded");
}

/// It has [restarted], and the holders say that they hear every peer. So the gateway's spell ends after 10 s.
fn restarted_beside_slow_holders() -> (World, [SignedTransfer; 2]) {
    let (mut world, rivals) = restarted();
    world.validators.iter_mut().for_each(|it| it.peers = 3);
    (world, rivals)
}

/// Bug Z1581.
#[test]
fn a_rival_that_was_held_back_stays_so_however_often_it_is_sent_and_the_locked_one_goes() {
    let (mut world, [first, rival]) = restarted_beside_slow_holders();
    for _ in 0..3 {
        world.submit(0, 2, vec![rival]);
        assert_eq!(await_answer(&mut world), Code::Pending);
    }
    assert!(!was_sent(&world, &rival), "the rival was forwarded");

    world.submit(0, 1, vec![first]);
    world.run(3_000);
    assert_eq!(world.confirmed[0].0, first.transfer);
}

/// Bug Z1581.
#[test]
fn a_late_rival_waits_for_holders_that_are_cut_off_from_their_peers() {
    let (mut world, [_, rival]) = restarted();
    world.run(60_000);
    world.submit(0, 2, vec![rival]);
    world.run(20_000);
    assert!(!was_sent(&world, &rival), "the rival was forwarded");
}

/// Bug Z1581.
#[test]
fn a_locked_transfer_does_not_clear_the_rival_behind_it() {
    let (mut world, [first, _]) = restarted_beside_slow_holders();
    let [second, rival] = [2, 3].map(|to| world.transfer(1, 1, to, 1));
    (world.validators[..2].iter_mut()).for_each(|it| it.lock(second));
    world.submit(0, 1, vec![first, rival]);
    world.run(20_000);
    assert!(!was_sent(&world, &rival), "the rival was forwarded");
}

#[test]
fn a_liar_that_shows_a_rival_does_not_hold_up_the_locked_transfer() {
    let (mut world, [first, rival]) = restarted();
    world.validators[3].lock(rival);
    world.submit(0, 1, vec![first]);
    world.run(3_000);
    assert_eq!(world.confirmed[0].0, first.transfer);
}

/// What is left of Z1581. No status says how old a validator's locks are.
#[test]
#[should_panic(expected = "the rival was forwarded")]
fn a_late_rival_waits_for_holders_that_are_only_slow() {
    let (mut world, [_, rival]) = restarted_beside_slow_holders();
    world.run(20_000);
    world.submit(0, 2, vec![rival]);
    world.run(5_000);
    assert!(!was_sent(&world, &rival), "the rival was forwarded");
}

/// Bug Z1706. The laggard's refusal always comes before the last for lack of money.
#[test]
fn a_laggard_that_refuses_for_a_gap_does_not_make_an_unfunded_transfer_keep_its_slot() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::Deaf);
    world.round_trips[3] = 300;
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 1)]);
    world.run(2_000);
    assert!(world.confirmed.pop().is_some());

    let [unfunded, sound] = [u64::MAX / 2, 1].map(|amount| world.transfer(1, 1, 2, amount));
    world.cast(2..4, Role::Dark);
    world.submit(0, 1, vec![unfunded]);
    assert_eq!(await_answer(&mut world), Code::Pending);
    world.cast(2..4, Role::Honest);
    world.submit(0, 1, vec![unfunded]);
    assert_eq!(await_answer(&mut world), Code::Pending);
    assert_eq!(
        world.unconfirmed.last().unwrap().1.reason,
        Some(Code::InsufficientFunds)
    );

    world.submit(0, 1, vec![sound]);
    world.run(2_000);
    assert_eq!(world.confirmed[0].0, sound.transfer);
}

/// Bug Z1802. The strangers are one address, or else many, and then the payer has a token.
#[test]
fn copies_of_a_transfer_do_not_keep_its_receipt_from_its_payer() {
    for addresses in [1, 100] {
        let mut world = World::new(4, 20);
        if addresses > 1 {
            world.gateways[0].set_weights([(1, 1)].into());
        }
        let signed = world.transfer(1, 0, 2, 1);
        for ticket in 100..200 {
            if ticket == 150 {
                world.submit(0, 1, vec![signed]);
            }
            let transfers = vec![signed].verified(&world.network).unwrap();
            let client = 100 + ticket % addresses;
            world.input(
                0,
                Input::Submit {
                    client,
                    ticket,
                    transfers,
                },
            );
        }
        assert!(world.unanswered.contains(&(0, 1, signed.transfer.slot())));
        world.run(100);
        assert_eq!((world.confirmed.len(), world.unanswered.len()), (32, 0));
    }
}

/// Bug Z2004. The rival comes while the later one is looked up, is out for votes, or has been refused.
#[test]
fn after_a_restart_a_later_sequence_does_not_clear_an_earlier_slot() {
    for lead in (10..150).step_by(10) {
        let (mut world, rivals) = restarted();
        world.submit(0, 4, vec![world.transfer(1, 1, 3, 1)]);
        world.run(lead);
        world.submit(0, 2, vec![rivals[1]]);
        assert_held_back(world, rivals);
    }
}

/// Half of the validators have locked a transfer that the first gateway sent before it restarted. It reaches none since.
fn restarted_and_cut_off() -> (World, [SignedTransfer; 2]) {
    let (mut world, rivals) = cut_off();
    for validator in &mut world.validators[..2] {
        validator.lock(rivals[0]);
        validator.locked = 1;
    }
    world.run(20_000);
    let settings = Settings {
        siblings: 1,
        ..Settings::default()
    };
    world.gateways[0] = Gateway::new(world.network.clone(), settings, 3);
    set_links(&mut world, 0..1, 0..4, false);
    let (sibling, up) = (0, true);
    world.input(0, Input::SiblingLink { sibling, up });
    world.run(2_500);
    (world, rivals)
}

/// Bug Z2003.
#[test]
fn a_home_checks_the_slots_that_a_restarted_sibling_passes() {
    let (mut world, [_, rival]) = restarted_and_cut_off();
    let other = world.transfer(7, 0, 2, 1);
    world.submit(0, 2, vec![rival, other]);
    world.run(5_000);
    assert_eq!(world.confirmed[0].0, other.transfer);
    assert_eq!(world.gateways[1].load().0, 1);
    assert!(!was_sent(&world, &rival), "the rival was forwarded");
}

/// Bug Z2003.
#[test]
fn a_stay_at_a_sibling_does_not_count_as_a_check() {
    for hangs_up in [false, true] {
        let (mut world, [_, rival]) = restarted_and_cut_off();
        world.submit(0, 2, vec![rival]);
        world.run(1_000);
        if hangs_up {
            withdraw(&mut world, 2, &rival);
        }
        set_links(&mut world, 1..2, 0..4, false);
        set_links(&mut world, 0..1, 0..4, true);
        world.run(3_000);
        let other = world.transfer(7, 0, 2, 1);
        world.submit(0, 2, vec![rival, other]);
        world.run(5_000);
        assert_eq!(world.confirmed[0].0, other.transfer);
        assert!(!was_sent(&world, &rival), "the rival was forwarded");
    }
}

#[test]
fn a_home_sends_the_very_transfer_that_is_locked_in_the_end() {
    let (mut world, [first, _]) = restarted_and_cut_off();
    world.submit(0, 1, vec![first]);
    world.run(10_000);
    assert_eq!(world.confirmed[0].0, first.transfer);
}

/// Bug Z2003. The sibling has seen none of the transfers that filled the memory.
#[test]
fn a_home_checks_the_slots_of_a_sibling_whose_memory_has_overflowed() {
    let (mut world, [_, rival]) = restarted_and_cut_off();
    set_links(&mut world, 0..1, 0..4, true);
    world.run(15_000);
    set_links(&mut world, 1..2, 0..4, false);
    world.cast(2..4, Role::Dark);
    overflow(&mut world, 17);

    set_links(&mut world, 0..1, 0..4, false);
    set_links(&mut world, 1..2, 0..4, true);
    world.cast(0..4, Role::Honest);
    let other = world.transfer(7, 0, 2, 1);
    world.submit(0, 2, vec![rival, other]);
    world.run(7_000);
    assert_eq!(world.confirmed[0].0, other.transfer);
    assert!(!was_sent(&world, &rival), "the rival was forwarded");
}

/// A gateway starts beside a network that always has locks, 160 ms away, with two of seven in this `role`.
fn started(role: Role) -> World {
    let mut world = World::new(7, 160);
    world.cast(0..2, role);
    world.validators.iter_mut().for_each(|it| it.locked = 1);
    world.gateways[0] = Gateway::new(world.network.clone(), Settings::default(), 3);
    world.run(500);
    world
}

#[test]
fn a_new_gateways_check_costs_one_round_trip_and_a_little_for_those_that_never_answer() {
    let slowest = [Role::Honest, Role::Dark, Role::Hoarder].map(|role| {
        let mut world = started(role);
        for sender in 0..100 {
            world.submit(0, 1, vec![world.transfer(sender, 0, 200, 1)]);
            world.run(50);
        }
        world.run(2_000);
        assert_eq!(world.confirmed.len(), 100);
        world.slowest()
    });
    println!("{slowest:?}");
    assert!(
        slowest[0] <= 350 && slowest.iter().all(|ms| *ms <= 450),
        "{slowest:?}"
    );
}

#[test]
fn replays_at_a_new_gateway_do_not_have_every_validator_make_their_receipts() {
    let mut world = started(Role::Honest);
    let paid = crate::load::pay(&world, 0..500, 1);
    world.submit(1, 1, paid.clone());
    world.run(1_000);
    world.submit(0, 1, paid);
    world.run(3_000);
    assert_eq!(world.confirmed.len(), 1_000);
    let made: usize = world.looked_up.iter().sum();
    assert!((1_000..1_100).contains(&made), "{made}");
}
