//! Whose reports end a recovery or a doubt, when validators have no anchor. No wait changes the count.

use super::{
    reboots::{DAY, reboot, spends_again},
    *,
};
use lantern_protocol::Entry;
use lantern_sim::MemoryDisk;
use std::ops::Range;

fn of_size(size: ValidatorId) -> Cluster {
    let founding = Founding::new(size.into(), &[100, 100, 0, 0], Parameters::default());
    Cluster::new(founding)
}

/// Has `voters` and `liars` certify Alice's payment of all her money, while no validator can reach another.
fn pays_in_secret(cluster: &mut Cluster, voters: &[ValidatorId], liars: &[ValidatorId]) -> Entry {
    cluster.validators().for_each(|id| cluster.isolate(id));
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
    let certificate = cluster.collect(&batch, voters, liars);
    assert!(certificate.covers(&cluster.founding.network, 0, 0));
    Entry::Batch(batch.batch.clone(), certificate)
}

fn all_join(cluster: &mut Cluster, validators: Range<ValidatorId>) {
    validators.for_each(|id| joins(cluster, id));
}

fn none_joins(cluster: &mut Cluster, validators: Range<ValidatorId>) {
    let one_votes = |cluster: &Cluster| validators.clone().any(|id| cluster.is_voting(id));
    assert!(!cluster.run_until(120_000, one_votes), "one did not wait");
}

fn bob_pays(cluster: &mut Cluster, voters: Range<ValidatorId>) {
    let next = cluster.account(voters.start, BOB).next;
    let payment = cluster.founding.transfer(BOB, next, BOB, 1);
    cluster.pay(payment, &Vec::from_iter(voters));
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Bug V1b.
#[test]
fn a_reboot_of_thirteen_waits_for_the_last_one() {
    let mut cluster = of_size(13);
    cluster.crash(0);
    (1..13).for_each(|id| reboot(&mut cluster, id));
    none_joins(&mut cluster, 1..13);
    cluster.start(0);
    all_join(&mut cluster, 0..13);
    bob_pays(&mut cluster, 1..13);
}

#[test]
fn an_anchored_reboot_of_all_needs_nobody_beside_f_dark() {
    for dark in [1, 4] {
        let founding = Founding::new(13, &[100, 100, 0, 0], Parameters::default());
        let mut cluster = Cluster::anchored(founding);
        (0..dark).for_each(|id| cluster.crash(id));
        (dark..13).for_each(|id| reboot(&mut cluster, id));
        all_join(&mut cluster, dark..13);
        bob_pays(&mut cluster, dark..13);
    }
}

/// Bug V1b. Of thirteen, four lie. Validator 4 alone still has the lock, and is cut off.
#[test]
fn f_old_disks_wait_for_the_one_voter_that_remembers() {
    let (mut cluster, liars) = (of_size(13), [9, 10, 11, 12]);
    cluster.run(30_000);
    let backups = [0, 1, 2, 3].map(|id| cluster.disk(id).clone());
    pays_in_secret(&mut cluster, &[0, 1, 2, 3, 4], &liars);
    cluster.heal();
    cluster.isolate(4);
    for (id, backup) in (0..).zip(backups) {
        cluster.roll_back_in_silence(id, backup);
        reboot(&mut cluster, id);
    }
    cluster.run(60_000);
    let is_spent_twice = spends_again(&mut cluster, &[0, 5, 6, 7, 8], &liars);
    assert!(!is_spent_twice, "money was spent twice");
    cluster.heal();
    all_join(&mut cluster, 0..4);
    assert!(!spends_again(&mut cluster, &[0, 5, 6, 7, 8], &liars));
    bob_pays(&mut cluster, 0..9);
}

/// Operators must vouch until `r` validators vote. The rest then need nobody.
#[test]
fn a_mass_reboot_beside_more_dark_waits_until_operators_vouch() {
    for (size, dark, rebooted, vouched) in [(7, 1, 6, 5), (7, 1, 2, 1), (13, 2, 3, 1)] {
        let mut cluster = of_size(size);
        (0..dark).for_each(|id| cluster.crash(id));
        (dark..dark + rebooted).for_each(|id| reboot(&mut cluster, id));
        for id in dark..dark + vouched {
            none_joins(&mut cluster, id..dark + rebooted);
            cluster.vouch_for_disk(id);
        }
        all_join(&mut cluster, dark..size);
        bob_pays(&mut cluster, dark..size);
    }
}

#[test]
fn a_mass_reboot_that_waits_ends_by_itself_once_the_dark_one_returns() {
    let mut cluster = of_size(7);
    cluster.crash(0);
    (1..7).for_each(|id| reboot(&mut cluster, id));
    none_joins(&mut cluster, 1..7);
    cluster.start(0);
    all_join(&mut cluster, 0..7);
    bob_pays(&mut cluster, 0..7);
}

/// A peer says that it doubts, and then never reports, as a liar might. No pause or step of a clock makes the others do without it.
#[test]
fn a_doubter_that_gives_no_report_holds_up_a_reboot_of_seven_whatever_their_clocks_do() {
    for (pause, step) in [(0, 0), (20_000, 0), (0, -10_000), (0, DAY)] {
        let mut cluster = of_size(7);
        (0..7).for_each(|id| reboot(&mut cluster, id));
        let has_claimed = |it: &Cluster| it.validator(0).safety().life().is_some();
        assert!(cluster.run_until(6_000, has_claimed));
        cluster.crash(6);
        cluster.run(2_000);
        for id in 0..6 {
            cluster.pause(id, pause);
            cluster.skew(id, step);
        }
        none_joins(&mut cluster, 0..6);
        (0..6).for_each(|id| cluster.skew(id, 0));
        (0..5).for_each(|id| cluster.vouch_for_disk(id));
        all_join(&mut cluster, 0..6);
        bob_pays(&mut cluster, 0..6);
    }
}

/// Validator 1's word is not enough while it doubts, with validator 0 dark.
#[test]
fn a_doubter_that_has_reported_is_asked_again_once_it_votes() {
    let mut cluster = of_size(7);
    cluster.crash(0);
    (1..3).for_each(|id| reboot(&mut cluster, id));
    none_joins(&mut cluster, 1..3);
    cluster.vouch_for_disk(1);
    joins(&mut cluster, 2);
}

#[test]
fn one_lost_disk_does_not_hold_up_a_reboot_of_all() {
    let mut cluster = of_size(7);
    cluster.wipe(0);
    (0..7).for_each(|id| reboot(&mut cluster, id));
    all_join(&mut cluster, 0..7);
    bob_pays(&mut cluster, 0..7);
}

/// Every machine reboots, and two on old disks. Validator 2 has the lock, and is paused from just before anybody asks for it.
#[test]
fn two_old_disks_wait_for_the_other_voter_however_late_it_reports() {
    for pause in [500, 5_000, 50_000] {
        let mut cluster = of_size(7);
        cluster.run(30_000);
        let backups = [0, 1].map(|id| cluster.disk(id).clone());
        pays_in_secret(&mut cluster, &[0, 1, 2], &[5, 6]);
        for (id, backup) in (0..).zip(backups) {
            cluster.roll_back_in_silence(id, backup);
        }
        cluster.heal();
        (0..7).for_each(|id| reboot(&mut cluster, id));
        cluster.run(6_900);
        cluster.pause(2, pause);
        (0..2).for_each(|id| joins(&mut cluster, id));
        (3..5).for_each(|id| joins(&mut cluster, id));
        let is_spent_twice = spends_again(&mut cluster, &[0, 1, 3, 4], &[5, 6]);
        assert!(!is_spent_twice, "after a pause of {pause} ms");
        settles(&mut cluster, &[0, 1, 2, 3, 4], SHOP, 100);
    }
}

/// Bug KN1. Everyone who has signed a payment is restored from a backup, and nobody says so.
#[test]
fn copies_do_not_count_each_other_but_on_their_operators_word() {
    let mut cluster = of_size(4);
    cluster.run(30_000);
    let backups = [0, 1, 2].map(|id| cluster.disk(id).clone());
    pays_in_secret(&mut cluster, &[0, 1, 2], &[]);
    for (id, backup) in (0..).zip(backups) {
        cluster.roll_back_in_silence(id, backup);
        cluster.copy_files(id);
        reboot(&mut cluster, id);
    }
    cluster.heal();
    none_joins(&mut cluster, 0..3);

    // So it is that whole stores are moved together.
    (0..3).for_each(|id| cluster.vouch_for_key(id));
    all_join(&mut cluster, 0..4);
}

#[test]
fn one_copy_joins_once_a_reboot_of_the_others_is_over() {
    let mut cluster = of_size(4);
    cluster.copy_files(0);
    (0..4).for_each(|id| reboot(&mut cluster, id));
    all_join(&mut cluster, 0..4);
    bob_pays(&mut cluster, 0..4);
}

/// Two old disks among seven. Validator 2 is in their reach, and has the lock. It recovers needlessly, on its whole store.
/// So over `f` seats have lost their memory at once, which is bug KN1.
#[test]
#[should_panic(expected = "one did not wait")]
fn a_peer_that_recovers_on_a_whole_store_is_not_passed_over() {
    let mut cluster = of_size(7);
    cluster.run(30_000);
    let backups = [0, 1].map(|id| cluster.disk(id).clone());
    pays_in_secret(&mut cluster, &[0, 1, 2], &[5, 6]);

    let whole = cluster.disk(2).clone();
    cluster.roll_back(2, whole, true);
    cluster.start(2);
    for (id, backup) in (0..).zip(backups) {
        cluster.roll_back_in_silence(id, backup);
        reboot(&mut cluster, id);
    }
    cluster.heal();
    none_joins(&mut cluster, 0..2);

    // Its operator takes the declaration back, and it reports what it has.
    cluster.vouch_for_key(2);
    all_join(&mut cluster, 0..3);
    assert!(!spends_again(&mut cluster, &[0, 3, 4], &[5, 6]));
    settles(&mut cluster, &[0, 1, 2, 3, 4], SHOP, 100);
}

/// Among four, both honest voters of a payment forget it. One knows that, and so must not take the other's word.
#[test]
fn a_recovery_never_counts_a_doubter() {
    let mut cluster = of_size(4);
    cluster.run(30_000);
    let backup = cluster.disk(1).clone();
    pays_in_secret(&mut cluster, &[0, 1], &[LIAR]);
    cluster.wipe(0);
    cluster.roll_back_in_silence(1, backup);
    (0..2).for_each(|id| reboot(&mut cluster, id));
    cluster.heal();
    none_joins(&mut cluster, 0..2);
}

/// Every peer is up and voting. The operator has set `trust_disk`, and later restores a backup.
#[test]
fn a_trusted_disk_still_asks_the_voters_that_are_there() {
    let mut cluster = of_size(4);
    cluster.run(30_000);
    let backup = cluster.disk(0).clone();
    pays_in_secret(&mut cluster, &[0, 1], &[LIAR]);
    cluster.roll_back_in_silence(0, backup);
    cluster.trust_disk(0);
    cluster.heal();
    cluster.cut(1, 2);
    cluster.cut(1, LIAR);
    reboot(&mut cluster, 0);
    joins(&mut cluster, 0);

    scatter(&mut cluster);
    cluster.run(3_000);
    assert!(!spends_again(&mut cluster, &[0, 2], &[LIAR]));
}

/// K10 is a limit among `3f + 1` and `3f + 2`.
#[test]
fn only_among_3f_plus_3_a_reboot_or_a_lost_disk_beside_f_dark_needs_nobody() {
    for (size, wipes) in [5, 6, 8, 9]
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let dark = (size - 1) / 3;
        let mut cluster = of_size(size);
        (0..dark).for_each(|id| cluster.crash(id));
        bob_pays(&mut cluster, dark..size);
        if wipes {
            cluster.wipe(dark);
        }
        reboot(&mut cluster, dark);
        if size == 3 * dark + 2 {
            none_joins(&mut cluster, dark..dark + 1);
            cluster.start(0);
        }
        joins(&mut cluster, dark);
        bob_pays(&mut cluster, dark..size);
    }
}

/// With `n > 3f + 1`, `2f + 1` reporters hold just one honest voter, and do not end a recovery. One more does.
#[test]
fn reports_from_r_voters_restore_a_vote_and_a_read() {
    for size in [5, 6, 8, 9] {
        let faults = (size - 1) / 3;
        let first_non_voter = size - 2 * faults;
        let liars = Vec::from_iter(size - faults..size);
        let mut cluster = of_size(size);
        cluster.run(30_000);
        pays_in_secret(&mut cluster, &Vec::from_iter(0..first_non_voter), &liars);
        cluster.wipe(0);
        (first_non_voter..size).for_each(|peer| cluster.mend(0, peer));
        cluster.start(0);
        none_joins(&mut cluster, 0..1);
        cluster.mend(0, 1);
        none_joins(&mut cluster, 0..1);
        cluster.mend(0, 2);
        joins(&mut cluster, 0);

        let rival = cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 100)]);
        assert!(!cluster.vote(0, &rival).unwrap().0.covers(0, 0));
        let mut readers = Vec::from_iter(first_non_voter..size);
        readers.extend(0..size - 3 * faults);
        cluster.heal();
        joins(&mut cluster, 2);
        let read = cluster.read(SHOP, &readers).unwrap().counters;
        assert!(read.undecided || read.credited == 100, "{read:?}");
    }
}

/// Two of four lose their disks. Validator 2 has the lock of a withheld payment.
#[test]
fn more_than_f_lost_disks_wait_whatever_their_operators_say() {
    lose_two_disks(honest_cluster());
    lose_two_disks(anchored_cluster());
}

/// Bug U38. An anchor that held the locks could end this wait.
#[test]
#[should_panic(expected = "they wait for their operators")]
fn more_than_f_lost_disks_recover_from_their_anchors() {
    let mut cluster = anchored_cluster();
    for id in 0..2 {
        cluster.wipe(id);
        cluster.start(id);
    }
    let has_joined = cluster.run_until(60_000, |it| it.is_voting(0));
    assert!(has_joined, "they wait for their operators");
}

/// Bug K10. So could it this one.
#[test]
#[should_panic(expected = "it waits for the dark one")]
fn a_lost_disk_beside_f_dark_recovers_from_its_anchor() {
    let mut cluster = anchored_cluster();
    cluster.crash(LIAR);
    cluster.wipe(0);
    cluster.start(0);
    let has_joined = cluster.run_until(60_000, |it| it.is_voting(0));
    assert!(has_joined, "it waits for the dark one");
}

fn lose_two_disks(mut cluster: Cluster) {
    bob_pays(&mut cluster, 0..4);
    pays_in_secret(&mut cluster, &[0, 2], &[LIAR]);
    for id in 0..2 {
        cluster.wipe(id);
        cluster.start(id);
        (0..4).for_each(|peer| cluster.mend(id, peer));
    }
    for id in 0..2 {
        none_joins(&mut cluster, 0..2);
        cluster.vouch_for_key(id);
    }
    none_joins(&mut cluster, 0..2);
    assert!(!spends_again(&mut cluster, &[0, 1], &[LIAR]));
}

/// Reboots every machine on a clock that is a day fast, and sets the clocks after a `span`.
fn rebooted_on_fast_clocks(span: u64) -> Cluster {
    let mut cluster = of_size(4);
    for id in 0..4 {
        cluster.unpin_clock(id);
        cluster.skew(id, DAY);
        reboot(&mut cluster, id);
    }
    cluster.run(span);
    (0..4).for_each(|id| cluster.skew(id, 0));
    all_join(&mut cluster, 0..4);
    cluster
}

/// Z281.
#[test]
fn a_doubt_ends_once_clocks_that_were_all_fast_are_set() {
    bob_pays(&mut rebooted_on_fast_clocks(5_000), 0..4);
}

/// Bug Z281.
#[test]
fn validators_that_joined_on_clocks_that_were_all_fast_need_no_operator() {
    let mut cluster = rebooted_on_fast_clocks(10_000);
    cluster.run(60_000);
    let batch = cluster.batch(&[cluster.founding.transfer(BOB, 0, BOB, 1)]);
    cluster.vote(0, &batch).unwrap();
}

/// Nobody is missing, but those in doubt have only `2f` peers that can report.
#[test]
fn a_reboot_of_all_beside_f_lost_disks_waits_until_operators_vouch() {
    for (size, lost) in [(4, 1), (7, 2)] {
        let mut cluster = of_size(size);
        (0..lost).for_each(|id| cluster.wipe(id));
        (0..size).for_each(|id| reboot(&mut cluster, id));
        none_joins(&mut cluster, 0..size);
        (lost..size).for_each(|id| cluster.vouch_for_disk(id));
        all_join(&mut cluster, 0..size);
        bob_pays(&mut cluster, 0..size);
    }
}

/// Three of seven forget a payment, and never more than two at a time. Validator 0 doubts an old disk all the while.
fn forgotten_in_turn(hears_of_the_loss: bool) -> Cluster {
    let mut cluster = of_size(7);
    cluster.run(30_000);
    let [first, second] = [0, 1].map(|id| cluster.disk(id).clone());
    pays_in_secret(&mut cluster, &[0, 1, 2], &[5, 6]);
    cluster.roll_back_in_silence(0, first);
    reboot(&mut cluster, 0);
    (3..7).for_each(|peer| cluster.mend(0, peer));

    cluster.wipe(2);
    cluster.start(2);
    recovers_unseen(&mut cluster, hears_of_the_loss);
    cluster.roll_back_in_silence(1, second);
    reboot(&mut cluster, 1);
    for peer in [0, 3, 4, 5, 6] {
        cluster.mend(1, peer);
    }
    cluster.run(60_000);
    cluster
}

/// Validator 2 has forgotten the lock. It gets that back from validator 1, and is cut off.
fn recovers_unseen(cluster: &mut Cluster, hears_of_the_loss: bool) {
    if hears_of_the_loss {
        cluster.mend(0, 2);
    }
    cluster.run(30_000);
    cluster.cut(0, 2);
    for peer in [1, 3, 4, 5, 6] {
        cluster.mend(2, peer);
    }
    joins(cluster, 2);
    cluster.isolate(2);
    cluster.run(3_000);
    let alice = cluster.founding.address(ALICE);
    assert_eq!(cluster.validator(2).look(&alice).locks.len(), 1);
}

/// Whether the money is then spent again.
fn forget_in_turn(hears_of_the_loss: bool) -> bool {
    let mut cluster = forgotten_in_turn(hears_of_the_loss);
    spends_again(&mut cluster, &[0, 3, 4], &[5, 6])
}

#[test]
fn a_doubter_waits_for_a_peer_that_is_cut_off_after_recovering() {
    assert!(!forget_in_turn(false));
}

/// Bug Z301.
#[test]
fn a_doubter_does_not_excuse_a_peer_for_a_loss_that_it_has_since_recovered_from() {
    assert!(!forget_in_turn(true), "money was spent twice");
}

/// Validator 1 then gets the lock back from validator 2, which loses its disk again, and gives the same excuse as at first.
#[test]
fn a_second_loss_does_not_confirm_the_excuse_for_the_first() {
    let mut cluster = forgotten_in_turn(true);
    cluster.cut(0, 1);
    cluster.mend(1, 2);
    joins(&mut cluster, 1);
    cluster.isolate(1);

    cluster.wipe(2);
    cluster.start(2);
    cluster.mend(0, 2);
    cluster.run(60_000);
    let is_spent_twice = spends_again(&mut cluster, &[0, 3, 4], &[5, 6]);
    assert!(!is_spent_twice, "money was spent twice");
    cluster.heal();
    all_join(&mut cluster, 0..3);
}

/// Validator 0 boots on an old disk, and hears from its `peers`. It then loses validator 1, which has yet to report.
fn loses_a_reporter(cluster: &mut Cluster, backup: MemoryDisk, peers: &[ValidatorId]) {
    cluster.roll_back_in_silence(0, backup);
    reboot(cluster, 0);
    peers.iter().for_each(|&peer| cluster.mend(0, peer));
    assert!(cluster.run_until(60_000, |it| it.validator(0).safety().life().is_some()));
    cluster.cut(0, 1);
}

/// U55.
#[test]
fn a_lost_peers_answer_is_no_report() {
    let mut cluster = of_size(4);
    cluster.run(30_000);
    let backup = cluster.disk(0).clone();
    pays_in_secret(&mut cluster, &[0, 1], &[LIAR]);
    loses_a_reporter(&mut cluster, backup, &[1, 2, LIAR]);

    cluster.wipe(1);
    cluster.start(1);
    cluster.mend(0, 1);
    cluster.run(60_000);
    let is_spent_twice = spends_again(&mut cluster, &[0, 2], &[LIAR]);
    assert!(!is_spent_twice, "money was spent twice");
}

/// U55. Never more than two have forgotten at once.
fn doubts_despite_a_stale_report() -> (Cluster, Entry) {
    let mut cluster = of_size(7);
    cluster.run(30_000);
    let [first, third] = [0, 2].map(|id| cluster.disk(id).clone());
    let withheld = pays_in_secret(&mut cluster, &[0, 1, 2], &[5, 6]);
    loses_a_reporter(&mut cluster, first, &[1, 3, 4, 5, 6]);
    cluster.roll_back_in_silence(2, third);
    reboot(&mut cluster, 2);
    (3..7).for_each(|peer| cluster.mend(2, peer));
    recovers_unseen(&mut cluster, true);

    cluster.wipe(1);
    cluster.start(1);
    cluster.mend(0, 1);
    cluster.run(60_000);
    (cluster, withheld)
}

/// Only the doubter is shown the rival, so the locks are not split.
#[test]
fn after_a_stale_report_the_hidden_payment_settles_unaided() {
    let (mut cluster, _) = doubts_despite_a_stale_report();
    spends_again(&mut cluster, &[0], &[5, 6]);
    assert!(cluster.is_doubting(0));
    cluster.heal();
    all_join(&mut cluster, 0..3);
    settles(&mut cluster, &[0, 1, 2, 3, 4], SHOP, 100);
}

#[test]
fn a_stale_report_ends_no_doubt() {
    let (mut cluster, withheld) = doubts_despite_a_stale_report();
    let is_spent_twice = spends_again(&mut cluster, &[0, 3, 4], &[5, 6]);
    assert!(!is_spent_twice, "money was spent twice");

    // Validator 2 doubts again, and cannot report until it has been told the time.
    reboot(&mut cluster, 2);
    cluster.mend(0, 2);
    cluster.run(60_000);
    let is_spent_twice = spends_again(&mut cluster, &[0, 3, 4], &[5, 6]);
    assert!(!is_spent_twice, "a later doubt confirmed the report");

    cluster.heal();
    all_join(&mut cluster, 0..3);
    assert!(!spends_again(&mut cluster, &[0, 3, 4], &[5, 6]));

    // Alice has split the locks, so only her certificate can settle the slot.
    let [alice, shop] = [ALICE, SHOP].map(|wallet| cluster.founding.address(wallet));
    let keeps_it = |id: &ValidatorId| {
        cluster.validator(*id).look(&alice).locks[0]
            .transfer
            .recipient
            == shop
    };
    assert_eq!(Vec::from_iter((0..7).filter(keeps_it)), [0, 2]);
    cluster.deliver(0, withheld).unwrap();
    settles(&mut cluster, &[0, 1, 2, 3, 4], SHOP, 100);
}

/// U55. Both honest voters have forgotten, and everyone answers.
#[test]
fn a_recovery_takes_no_report_from_an_old_disk_though_nobody_is_missing() {
    let mut cluster = of_size(4);
    cluster.run(30_000);
    let backup = cluster.disk(1).clone();
    pays_in_secret(&mut cluster, &[0, 1], &[LIAR]);
    cluster.wipe(0);
    cluster.start(0);
    cluster.roll_back_in_silence(1, backup);
    reboot(&mut cluster, 1);
    cluster.heal();
    cluster.run(60_000);
    assert!(!spends_again(&mut cluster, &[0, 2], &[LIAR]));
}
