//! Bug V1a. With no anchor, a snapshot of memory is resumed. It looks like a pause, so only peers can tell.

use super::{
    amnesia::cannot_spend_again,
    anchors::{bob_pays, refuses_the_rival},
    keys::replace,
    lives::of_four,
    reboots::{reboot, spends_again},
    *,
};
use lantern_protocol::wire::{Reply, Request};
use lantern_sim::MemoryDisk;
use lantern_validator_rules::{Handover, anchor::Row};

/// Validator 0 is put back to before its vote for the shop, and is cut off. Validator 2 holds the rival, and has followed
/// validator 0 further. Returns the receipt.
fn resumed(jump: fn(&mut Cluster)) -> (Cluster, Receipt) {
    let mut cluster = honest_cluster();
    cluster.run(1_000);
    let image = cluster.image(0);
    scatter(&mut cluster);
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    let paid = pocket(&mut cluster, &[payment], &[0, 1]);
    let rival = cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 100)]);
    for voter in [2, LIAR] {
        cluster.vote(voter, &rival).unwrap();
    }
    cluster.heal();
    cluster.pay(cluster.founding.transfer(BOB, 0, BOB, 1), ALL);
    cluster.run(3_000);
    jump(&mut cluster);

    cluster.isolate(0);
    cluster.resume_image(0, image);
    assert!(cluster.is_voting(0));
    (cluster, paid)
}

fn gives_no_second_vote((mut cluster, paid): (Cluster, Receipt)) {
    cannot_spend_again(&mut cluster, &paid);
    cluster.mend(0, LIAR);
    cluster.cut(LIAR, 2);
    cluster.mend(0, 2);
    cluster.run(10_000);
    cannot_spend_again(&mut cluster, &paid);
    assert_eq!(cluster.count(0, Event::OldDisk), 1);

    cluster.heal();
    joins(&mut cluster, 0);
    cannot_spend_again(&mut cluster, &paid);
    cluster.pay(cluster.founding.transfer(BOB, 1, BOB, 1), HONEST);
}

#[test]
fn an_old_snapshot_of_memory_asks_its_peers_before_it_votes() {
    gives_no_second_vote(resumed(|cluster| cluster.run(60_000)));
}

/// A virtual machine's steady clock stands still in its snapshot.
#[test]
fn so_does_one_whose_time_of_day_alone_has_jumped() {
    gives_no_second_vote(resumed(|cluster| cluster.skew(0, 3_600_000)));
}

/// It takes in so many receipts that its log passes the position that would expose it.
#[test]
fn what_it_logs_meanwhile_hides_nothing() {
    let (mut cluster, paid) = resumed(|cluster| cluster.run(60_000));
    for sequence in 1..100 {
        let payment = cluster.founding.transfer(BOB, sequence, BOB, 1);
        let receipt = pocket(&mut cluster, &[payment], &[1, 2]);
        cluster.tell(cluster.client(), 0..3, Request::Deliver(receipt.into()));
        cluster.run(20);
    }
    cluster.run(2_000);
    assert!(cluster.disk(0).end() > 99);
    let (from, checkpoint) = Default::default();
    let page = cluster.ask(0, Request::Follow { from, checkpoint });
    assert!(matches!(page, Some(Reply::Page(page)) if page.end.is_none()));

    cluster.heal();
    cluster.run(5_000);
    assert_eq!(cluster.count(0, Event::OldDisk), 1);
    cannot_spend_again(&mut cluster, &paid);
}

/// Bug Z4622. The same, but the process is restarted before any peer has answered, and may first load its store again.
/// Its witness came back with the snapshot.
#[test]
fn nor_does_a_restart_forget_where_it_was_paused() {
    for reloads in [true, false] {
        let (mut cluster, paid) = resumed(|cluster| cluster.run(60_000));
        for sequence in 1..100 {
            let payment = cluster.founding.transfer(BOB, sequence, BOB, 1);
            let receipt = pocket(&mut cluster, &[payment], &[1, 2]);
            cluster.tell(cluster.client(), 0..3, Request::Deliver(receipt.into()));
            cluster.run(20);
        }
        if reloads {
            cluster.run(2_000);
            cluster.resume_image(0, cluster.image(0));
        }
        cluster.run(2_000);
        cluster.crash(0);
        cluster.start(0);

        cluster.heal();
        joins(&mut cluster, 0);
        cannot_spend_again(&mut cluster, &paid);
        assert_eq!(cluster.count(0, Event::OldDisk), 1);
    }
}

/// What it signs after a true pause is its own at the next start.
#[test]
fn a_restart_after_a_true_pause_finds_no_old_disk() {
    let mut cluster = cluster();
    cluster.run(1_000);
    cluster.pause(0, 60_000);
    cluster.run(60_100);
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 1), HONEST);
    cluster.run(3_000);
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    assert_eq!(cluster.count(0, Event::OldDisk), 0);
}

/// The other voter loses its disk, and asks for the snapshot's report, which lacks the lock. The snapshot hears from nobody else.
#[test]
fn nor_does_it_count_as_a_voter_for_a_lost_disk() {
    let (mut cluster, _) = resumed(|cluster| cluster.run(60_000));
    cluster.wipe(1);
    cluster.start(1);
    cluster.mend(0, 1);
    assert!(!cluster.run_until(60_000, |it| it.is_voting(1)));
}

fn pause_together(cluster: &mut Cluster, paused: &[ValidatorId]) {
    cluster.run(1_000);
    paused.iter().for_each(|&id| cluster.pause(id, 60_000));
    cluster.run(60_100);
}

/// A true pause costs a round trip: for `f` beside a dark validator, and for any number if all answer.
#[test]
fn a_true_pause_keeps_its_life() {
    for (mut cluster, paused) in [(cluster(), &HONEST[..1]), (honest_cluster(), ALL)] {
        pause_together(&mut cluster, paused);
        cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 1), HONEST);
        for &id in paused {
            assert_eq!(cluster.count(id, Event::Paused), 1);
            assert_eq!(cluster.count(id, Event::Joined), 1);
        }
    }
}

#[test]
fn more_than_f_that_were_paused_wait_for_a_dark_validator_or_their_operators_word() {
    let mut cluster = cluster();
    pause_together(&mut cluster, HONEST);
    let is_cleared = |it: &Cluster| !it.validator(0).safety().awaits_denials();
    assert!(!cluster.run_until(60_000, is_cleared));
    HONEST.iter().for_each(|&id| cluster.vouch_for_disk(id));
    HONEST.iter().for_each(|&id| joins(&mut cluster, id));
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z7091, as in the scenario `freeze`. Their pauses begin together, or one after another.
#[test]
fn any_number_that_were_paused_beside_f_long_dark_resume() {
    for (paused, apart) in [(2, 0), (3, 0), (5, 0), (3, 15_000)] {
        let mut cluster = Cluster::new(Founding::new(7, &[100, 0, 0], Parameters::default()));
        (5..7).for_each(|id| cluster.crash(id));
        cluster.run(12_000);
        let end = cluster.now() + 60_000;
        for id in 0..paused {
            cluster.pause(id, end - cluster.now());
            cluster.run(apart);
        }
        cluster.run(end + 200 - cluster.now());
        assert_eq!(cluster.count(paused - 1, Event::Paused), 1);
        let payment = cluster.founding.transfer(ALICE, 0, SHOP, 1);
        cluster.pay(payment, &[0, 1, 2, 3, 4]);
    }
}

/// As in Z7000. But the snapshots are taken while cut off, or are paused again once they have heard a quorum, perhaps after a restart.
#[test]
fn a_second_pause_or_being_cut_off_drops_no_witness() {
    for (cut_off_for, restarts) in [(0, false), (0, true), (30_000, false)] {
        let mut cluster = honest_cluster();
        cluster.run(1_000);
        scatter(&mut cluster);
        cluster.mend(0, 1);
        cluster.run(cut_off_for);
        let images = [0, 1].map(|id| cluster.image(id));
        cluster.heal();
        cluster.isolate(3);
        cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 100), HONEST);
        cluster.run(60_000);

        scatter(&mut cluster);
        for (id, image) in (0..).zip(images) {
            cluster.resume_image(id, image);
            cluster.run(1_000);
            if restarts {
                cluster.crash(id);
                cluster.start(id);
            }
        }
        for (one, other) in [(0, 1), (0, 3), (1, 3)] {
            cluster.mend(one, other);
        }
        cluster.run(15_000);
        pause_together(&mut cluster, &[0, 1]);
        cluster.run(5_000);
        assert!(!spends_again(&mut cluster, &[0, 1, 3], &[]));
    }
}

/// What is left of Z7091: the dark ones fall silent only just before the pause.
#[test]
#[should_panic(expected = "they wait for the dark ones")]
fn two_that_were_paused_beside_f_dark_resume() {
    let resumes = |paused: &[ValidatorId]| {
        let mut cluster = Cluster::new(Founding::new(7, &[100], Parameters::default()));
        (5..7).for_each(|id| cluster.crash(id));
        pause_together(&mut cluster, paused);
        assert_eq!(cluster.count(0, Event::Paused), 1);
        cluster.run_until(60_000, |it| !it.validator(0).safety().awaits_denials())
    };
    assert!(resumes(&[0]));
    assert!(resumes(&[0, 1]), "they wait for the dark ones");
}

/// Lets `span` pass, in which the processes of `busy` read their clocks.
fn keep_vigil(cluster: &mut Cluster, busy: &[ValidatorId], span: u64) {
    for _ in 0..span / 250 {
        cluster.run(250);
        busy.iter().for_each(|&id| cluster.read_clocks(id));
    }
}

/// Bug Z7400.
#[test]
fn two_whose_own_work_took_long_beside_f_dark_go_on() {
    let mut cluster = Cluster::new(Founding::new(7, &[100, 0, 0], Parameters::default()));
    (5..7).for_each(|id| cluster.crash(id));
    cluster.run(1_000);
    (0..2).for_each(|id| cluster.pause(id, 60_000));
    keep_vigil(&mut cluster, &[0, 1], 60_250);
    assert_eq!(cluster.count(0, Event::Paused), 0);
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 1);
    cluster.pay(payment, &[0, 1, 2, 3, 4]);
}

/// The snapshot is taken and resumed in such work. The clocks jump at its start, in its middle, or at its end.
#[test]
fn own_work_hides_no_snapshot() {
    let jumps: [fn(&mut Cluster); 2] = [|it| it.run(9_000), |it| it.skew(0, 9_000)];
    for (before, after) in [(0, 20_000), (10_000, 10_000), (20_000, 0)] {
        for jump in jumps {
            let mut cluster = honest_cluster();
            cluster.run(1_000);
            cluster.pause(0, 60_000);
            keep_vigil(&mut cluster, &[0], before);
            jump(&mut cluster);
            keep_vigil(&mut cluster, &[0], after);
            cluster.pause(0, 0);
            cluster.await_vault(0, false);
            assert!(cluster.validator(0).safety().awaits_denials());
        }
    }
}

/// Bug Z7000. Nobody lies. Validator 3 has missed the payment, and validator 2, which remembers it, is cut off.
#[test]
fn two_snapshots_do_not_clear_each_other() {
    for restarts in [false, true] {
        let mut cluster = honest_cluster();
        cluster.run(1_000);
        let images = [0, 1].map(|id| cluster.image(id));
        cluster.isolate(3);
        cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 100), HONEST);
        cluster.run(60_000);

        scatter(&mut cluster);
        for (id, image) in (0..).zip(images) {
            cluster.resume_image(id, image);
            cluster.run(1_000);
            if restarts {
                cluster.crash(id);
                cluster.start(id);
            }
        }
        for (one, other) in [(0, 1), (0, 3), (1, 3)] {
            cluster.mend(one, other);
        }
        cluster.run(30_000);
        assert!(!spends_again(&mut cluster, &[0, 1, 3], &[]));

        cluster.heal();
        cluster.run(30_000);
        assert!(!spends_again(&mut cluster, &[0, 1, 3], &[]));
    }
}

/// What is left of Z7000: validator 2 was also cut off for a while as the snapshots were taken.
#[test]
#[should_panic(expected = "the snapshots clear each other")]
fn nor_do_two_that_were_out_of_touch_with_the_witness() {
    let spends_twice = |silent_for| {
        let mut cluster = honest_cluster();
        cluster.run(1_000);
        cluster.isolate(2);
        cluster.run(silent_for);
        let images = [0, 1].map(|id| cluster.image(id));
        cluster.heal();
        cluster.isolate(3);
        cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 100), HONEST);
        cluster.run(60_000);

        scatter(&mut cluster);
        for (id, image) in (0..).zip(images) {
            cluster.resume_image(id, image);
        }
        for (one, other) in [(0, 1), (0, 3), (1, 3)] {
            cluster.mend(one, other);
        }
        cluster.run(30_000);
        spends_again(&mut cluster, &[0, 1, 3], &[])
    };
    assert!(!spends_twice(5_000));
    assert!(!spends_twice(15_000), "the snapshots clear each other");
}

/// Bug Z7090. As in Z7000, but validator 1 has an anchor, which does not answer.
#[test]
fn nor_does_an_anchored_snapshot_clear_another() {
    beside_an_anchored_snapshot(|cluster, image| cluster.resume_image(1, image));
}

/// Bug Z7445.
#[test]
fn nor_does_one_that_has_seen_no_pause() {
    beside_an_anchored_snapshot(|cluster, (disk, _)| cluster.resume_snapshot(1, disk));
}

fn beside_an_anchored_snapshot(resume: fn(&mut Cluster, (MemoryDisk, Handover))) {
    let mut cluster = honest_cluster();
    cluster.anchor(1);
    joins(&mut cluster, 1);
    cluster.run(1_000);
    let [unanchored, anchored] = [0, 1].map(|id| cluster.image(id));
    cluster.isolate(3);
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 100), HONEST);
    cluster.run(60_000);

    scatter(&mut cluster);
    cluster.set_anchor_down(1, true);
    cluster.resume_image(0, unanchored);
    resume(&mut cluster, anchored);
    for (one, other) in [(0, 1), (0, 3), (1, 3)] {
        cluster.mend(one, other);
    }
    refuses_the_rival(&mut cluster, 30_000);

    cluster.set_anchor_down(1, false);
    refuses_the_rival(&mut cluster, 30_000);
    cluster.heal();
    refuses_the_rival(&mut cluster, 30_000);
}

#[test]
fn anchored_validators_that_were_paused_beside_a_dark_one_resume() {
    let mut cluster = with_the_liar(anchored_cluster());
    pause_together(&mut cluster, HONEST);
    let is_cleared = |it: &Cluster, id| !it.validator(id).safety().awaits_denials();
    assert!(cluster.run_until(1_000, |it| HONEST.iter().all(|&id| is_cleared(it, id))));
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z4800. The snapshot is from after a claim. The process went on to be admitted in that life, and to vote. Every peer is in
/// reach, but a report lists only the locks from before that claim was lodged.
fn does_not_join_the_life_that_it_had_claimed(mut cluster: Cluster, then: fn(&mut Cluster)) {
    let has_claimed = |it: &Cluster| {
        it.is_running(0) && !it.is_voting(0) && it.validator(0).safety().claim().is_some()
    };
    assert!(cluster.run_until(60_000, has_claimed));
    let image = cluster.image(0);
    joins(&mut cluster, 0);
    cluster.run(1_000);

    scatter(&mut cluster);
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    let paid = pocket(&mut cluster, &[payment], &[0, 1]);
    let rival = cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 100)]);
    for voter in [2, LIAR] {
        cluster.vote(voter, &rival).unwrap();
    }
    cluster.heal();
    bob_pays(&mut cluster, ALL);
    cluster.run(60_000);

    cluster.crash(0);
    then(&mut cluster);
    cluster.resume_image(0, image);
    joins(&mut cluster, 0);
    cannot_spend_again(&mut cluster, &paid);
    bob_pays(&mut cluster, HONEST);
}

#[test]
fn a_snapshot_of_a_recovery_claims_another_life() {
    for has_a_new_key in [true, false] {
        let mut cluster = of_four();
        if has_a_new_key {
            replace(&mut cluster, &[0], ALL);
            cluster.hand_over(0);
        }
        cluster.wipe(0);
        cluster.start(0);
        does_not_join_the_life_that_it_had_claimed(cluster, |_| {});
    }
}

#[test]
fn so_does_one_of_a_doubt() {
    let mut cluster = of_four();
    reboot(&mut cluster, 0);
    does_not_join_the_life_that_it_had_claimed(cluster, |_| {});
}

#[test]
fn and_one_whose_anchor_has_lost_its_row() {
    for is_wiped in [true, false] {
        let mut cluster = anchored_cluster();
        cluster.run(2_000);
        match is_wiped {
            true => cluster.wipe(0),
            false => cluster.crash(0),
        }
        cluster.set_anchor_row(0, Row::Empty);
        cluster.start(0);
        does_not_join_the_life_that_it_had_claimed(cluster, |it| it.set_anchor_row(0, Row::Empty));
    }
}

/// Bug Z4803. The process may have gone on to sign a better cut's state in its place, which need not contain this one.
#[test]
fn a_state_that_was_begun_before_a_pause_waits_for_peers_too() {
    let mut cluster = of_four();
    cluster.stall_jobs(0, 20_000);
    while cluster.count(1, Event::Endorsed) == 0 {
        bob_pays(&mut cluster, &[1, 2, LIAR]);
        cluster.run(400);
    }
    cluster.isolate(0);
    cluster.pause(0, 30_000);
    cluster.run(31_000);
    assert_eq!(cluster.count(0, Event::Paused), 1);
    assert_eq!(cluster.count(0, Event::Endorsed), 0, "it has signed");
    cluster.heal();
    assert!(cluster.run_until(5_000, |it| it.count(0, Event::Endorsed) == 1));
}

/// Bug J19. Peers have hung up meanwhile, so its first questions are lost.
#[test]
fn a_question_that_is_lost_after_a_pause_is_soon_asked_again() {
    let mut cluster = honest_cluster();
    cluster.run(1_000);
    cluster.pause(0, 60_000);
    cluster.isolate(0);
    cluster.run(60_020);
    let has_denials = |it: &Cluster| !it.validator(0).safety().awaits_denials();
    assert!(!has_denials(&cluster));
    cluster.heal();
    assert!(cluster.run_until(150, has_denials));
}

/// Whether validator 0 sends a vote that was waiting for its sync when `meanwhile` began. The payment must then succeed.
fn sends_its_held_vote(is_listed: bool, meanwhile: fn(&mut Cluster)) -> bool {
    let mut cluster = honest_cluster();
    if is_listed {
        cluster.list(cluster.client());
    }
    cluster.run(1_000);
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
    let end = cluster.disk(0).end();
    let id = cluster.tell(cluster.client(), [0], Request::Vote(batch));
    assert!(cluster.run_until(1_000, |it| it.disk(0).end() > end));
    meanwhile(&mut cluster);
    let reply = cluster.await_reply(id, cluster.now() + 2_000);
    cluster.skew(0, 0);
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 100), HONEST);
    matches!(reply, Some((_, Reply::Vote { .. })))
}

fn sleep(cluster: &mut Cluster, span: u64) {
    cluster.pause(0, span);
    cluster.run(span);
}

/// Bug Z7480. If it is a snapshot, the original may have been killed before that sync, and have voted for a rival since.
#[test]
fn a_vote_that_was_held_at_a_pause_never_leaves() {
    for is_listed in [true, false] {
        assert!(!sends_its_held_vote(is_listed, |it| sleep(it, 12_000)));
        assert!(!sends_its_held_vote(is_listed, |it| it.skew(0, 12_000)));
    }
}

#[test]
fn a_slow_sync_alone_loses_no_vote() {
    for is_listed in [true, false] {
        assert!(sends_its_held_vote(is_listed, |_| {}));
        assert!(sends_its_held_vote(is_listed, |it| sleep(it, 3_000)));
        assert!(sends_its_held_vote(is_listed, |it| {
            it.pause(0, 12_000);
            keep_vigil(it, &[0], 12_000);
        }));
    }
}

/// Bug Z7482. Validator 0 ends a pause on the others' word, and has yet to hear validator 2 again when the next begins.
#[test]
fn our_own_pause_is_no_silence_of_a_witness() {
    let mut cluster = honest_cluster();
    cluster.run(1_000);
    cluster.pause(0, 60_000);
    cluster.run(59_000);
    cluster.isolate(2);
    cluster.run(3_000);
    assert!(!cluster.validator(0).safety().awaits_denials());

    pause_together(&mut cluster, &[0, 1]);
    let is_cleared = |it: &Cluster| !it.validator(0).safety().awaits_denials();
    assert!(!cluster.run_until(5_000, is_cleared));
    cluster.heal();
    assert!(cluster.run_until(5_000, is_cleared));
}

/// Bug Z7002. It cannot reach its peers, and its ledger lacks a payment that it has shown.
#[test]
fn a_snapshot_shows_no_account_until_its_peers_have_answered() {
    let (mut cluster, _) = resumed(|cluster| cluster.run(60_000));
    let bob = cluster.founding.address(BOB);
    for request in [Request::AccountInfo(bob), Request::Lanes(bob)] {
        let refusal = Reply::Rejected(lantern_protocol::wire::RequestError::NotReady);
        assert_eq!(cluster.ask(0, request), Some(refusal));
    }
    assert!(cluster.validator(0).may_be_a_snapshot());
}

#[test]
fn an_anchored_one_knows_that_it_may_be_one_until_its_anchor_has_answered() {
    let mut cluster = super::anchors::anchored();
    cluster.pause(0, 20_000);
    assert!(cluster.run_until(21_000, |it| it.validator(0).may_be_a_snapshot()));
    assert!(cluster.run_until(5_000, |it| !it.validator(0).may_be_a_snapshot()));
    bob_pays(&mut cluster, HONEST);
}
