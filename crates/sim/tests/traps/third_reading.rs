//! What a third reader found in version 2. Validator 3 lies by what the test signs for it, and by forgetting what it was told.

use super::{
    lives::{certify, of_four},
    reboots::reboot,
    second_reading::{joins_unheard, pays_the_rival, pays_the_shop},
    *,
};
use lantern_protocol::wire::{LifeStage, Request};
use lantern_sim::{Conditions, MemoryDisk, Party};
use lantern_validator_rules::anchor::Row;

/// Stops `validator`, and takes a snapshot of its disk.
fn snapshot(cluster: &mut Cluster, validator: Party) -> MemoryDisk {
    cluster.crash(validator);
    cluster.run(100);
    cluster.disk(validator).clone()
}

fn restore(cluster: &mut Cluster, validator: Party, disk: MemoryDisk) {
    cluster.roll_back_in_silence(validator, disk);
    cluster.start(validator);
}

/// From now on the liar denies all that it has heard since that snapshot.
fn liar_forgets(cluster: &mut Cluster, disk: MemoryDisk) {
    cluster.roll_back_in_silence(LIAR, disk);
    cluster.forget_anchor(LIAR);
    cluster.vouch_for_disk(LIAR);
}

/// A second process for seat 0 on that `disk`, which is stopped. Peers reach it in place of the first.
fn on_a_copy(cluster: &mut Cluster, disk: MemoryDisk) -> Party {
    let twin = cluster.add_twin(0);
    cluster.roll_back_in_silence(twin, disk);
    cluster.reboot(twin);
    cluster.copy_files(twin);
    ALL[1..].iter().for_each(|&it| cluster.divert(it, twin));
    twin
}

/// Bug Z4300. Validator 1 is dark, so validator 0 drops its anchor on a true word. Then its machine is put back from a snapshot,
/// with the settings of that time. The database has not gone back.
#[test]
fn an_old_disk_does_not_outlive_a_change_of_anchor_on_a_true_word() {
    let mut cluster = anchored_cluster();
    cluster.run(10_000);
    cluster.isolate(1);
    let [backup, liars] = [0, LIAR].map(|it| snapshot(&mut cluster, it));
    cluster.corrupt(LIAR, None);
    cluster.forget_anchor(0);
    cluster.vouch_for_disk(0);
    joins(&mut cluster, 0);
    cluster.run(30_000);
    scatter(&mut cluster);
    assert!(certify(&mut cluster, [(0, 0), (2, 2)], SHOP));

    liar_forgets(&mut cluster, liars);
    cluster.roll_back_in_silence(0, backup);
    cluster.name_anchor(0);
    reboot(&mut cluster, 0);
    [1, LIAR].into_iter().for_each(|peer| cluster.mend(0, peer));
    cluster.run(30_000);
    let is_paid = certify(&mut cluster, [(0, 0), (1, 1)], RIVAL);
    assert!(!is_paid, "money was spent twice");
}

/// Bug Z4300. The same, but the database is down as the anchor is dropped, so its row stays.
#[test]
fn a_word_waits_until_the_row_of_the_last_life_is_deleted() {
    let mut cluster = anchored_cluster();
    cluster.run(10_000);
    cluster.isolate(1);
    cluster.crash(0);
    cluster.forget_anchor(0);
    cluster.set_anchor_down(0, true);
    cluster.vouch_for_disk(0);
    assert!(!cluster.run_until(60_000, |it| it.is_voting(0)));

    cluster.set_anchor_down(0, false);
    cluster.vouch_for_disk(0);
    joins(&mut cluster, 0);
    assert_eq!(cluster.anchor_row(0), Row::Empty);

    // Once it has joined, no later word needs that database.
    cluster.run(100);
    cluster.set_anchor_down(0, true);
    cluster.vouch_for_disk(0);
    joins(&mut cluster, 0);
}

/// The row that would be deleted is the only sign that the word is false.
#[test]
fn a_former_row_that_shows_the_disk_to_be_old_voids_the_word() {
    let mut cluster = anchored_cluster();
    cluster.run(10_000);
    scatter(&mut cluster);
    let backup = cluster.disk(0).clone();
    assert!(certify(&mut cluster, [(0, 0), (1, 1)], SHOP));
    cluster.roll_back_in_silence(0, backup);
    cluster.forget_anchor(0);
    cluster.stop_and_vouch(0);
    cluster.start(0);
    assert!(!pays_the_rival(&mut cluster, 0), "money was spent twice");
    assert_ne!(cluster.anchor_row(0), Row::Empty);
}

/// Bug Z4300. The first machine is suspended until long after its copy votes, so the word is true. Validator 1 is dark at the move,
/// and then has a minute in touch with everyone.
#[test]
fn a_peer_that_was_dark_at_a_move_comes_to_refuse_the_first_machine() {
    let mut cluster = of_four();
    [0, 1].into_iter().for_each(|it| cluster.isolate(it));
    cluster.run(1_000);
    cluster.pause(0, 1_000_000);
    let disk = cluster.disk(0).clone();
    let moved = on_a_copy(&mut cluster, disk);
    cluster.cut(moved, 1);
    cluster.vouch_for_key(moved);
    joins(&mut cluster, moved);
    for peer in [moved, 2, LIAR] {
        cluster.mend(1, peer);
    }
    cluster.run(60_000);

    scatter(&mut cluster);
    cluster.isolate(moved);
    assert!(certify(&mut cluster, [(0, moved), (2, 2)], SHOP));
    cluster.pause(0, 0);
    cluster.run(1_000);
    let is_paid = certify(&mut cluster, [(0, 0), (1, 1)], RIVAL);
    assert!(!is_paid, "money was spent twice");
}

/// Bug Z4302. Validator 0 never reboots. It is put back to one snapshot, which the witness exposes, and then to a later one.
#[test]
fn a_witness_that_follows_a_lost_store_vouches_for_no_other() {
    let mut cluster = of_four();
    cluster.isolate(2);
    let [earlier, liars] = [0, LIAR].map(|it| snapshot(&mut cluster, it));
    cluster.corrupt(LIAR, None);
    cluster.start(0);
    joins(&mut cluster, 0);
    cluster.run(100);
    let later = snapshot(&mut cluster, 0);
    cluster.start(0);
    joins(&mut cluster, 0);
    scatter(&mut cluster);
    assert!(certify(&mut cluster, [(0, 0), (1, 1)], SHOP));

    restore(&mut cluster, 0, earlier);
    cluster.run(1_000);
    assert_eq!(cluster.validator(0).safety().life_stage(), LifeStage::Lost);
    // Anything that it logs will do, such as the receipts that a stranger delivers.
    for sequence in 0..later.end() - cluster.disk(0).end() {
        let payment = cluster.founding.transfer(BOB, sequence, BOB, 1);
        let receipt = pocket(&mut cluster, &[payment], &[1, 2]);
        cluster.ask(0, Request::Deliver(receipt.into()));
        cluster.run(100);
    }
    assert_eq!(cluster.disk(0).end(), later.end());

    liar_forgets(&mut cluster, liars);
    restore(&mut cluster, 0, later);
    assert!(!pays_the_rival(&mut cluster, 0), "money was spent twice");
}

/// Bug Z4303. As Z4062, but the standby's copy was made while the store waited to be admitted.
#[test]
fn a_copy_from_the_middle_of_a_recovery_jumps() {
    for seed in 0..10 {
        let founding = founding_of_four();
        let mut cluster = Cluster::stopped(founding, Conditions::default(), seed).started();
        cluster.run(2_000);
        cluster.wipe(0);
        cluster.start(0);
        cluster.run(5_000);
        let backup = cluster.disk(0).clone();
        joins(&mut cluster, 0);
        cluster.run(30_000);

        cluster.cut(0, 1);
        cluster.vouch_for_disk(0);
        assert!(cluster.run_until(10_000, |it| it.validator(0).safety().life().is_some()));
        cluster.isolate(0);
        let standby = on_a_copy(&mut cluster, backup);
        joins_unheard(&mut cluster, standby);
        pays_the_shop(&mut cluster, standby);
        cluster.crash(standby);
        assert!(!pays_the_rival(&mut cluster, 0), "money was spent twice");
    }
}

/// Bug Z4304. Validators 0 and 1 have each dropped an anchor, and gone back to it. Then only their disks go back.
#[test]
fn a_row_that_was_left_and_taken_again_still_proves_a_disk_old() {
    let mut cluster = anchored_cluster();
    cluster.run(10_000);
    for id in [0, 1] {
        for change in [Cluster::forget_anchor, Cluster::name_anchor] {
            cluster.crash(id);
            change(&mut cluster, id);
            cluster.start(id);
            joins(&mut cluster, id);
            cluster.run(1_000);
        }
    }
    scatter(&mut cluster);
    cluster.run(1_000);
    let backups = [0, 1].map(|id| (id, cluster.disk(id).clone()));
    assert!(certify(&mut cluster, [(0, 0), (1, 1)], SHOP));
    for (id, backup) in backups {
        cluster.roll_back_in_silence(id, backup);
        reboot(&mut cluster, id);
    }
    cluster.heal();
    cluster.run(60_000);
    let is_paid = certify(&mut cluster, [(0, 0), (2, 2)], RIVAL);
    assert!(!is_paid, "money was spent twice");
}

/// Bug Z4307. The database moves with all its files between `lantern init` and the first start. The first server is left running.
#[test]
fn a_founder_takes_life_0_at_one_address_only() {
    let mut cluster = Cluster::stopped(founding_of_four(), Conditions::default(), 0);
    cluster.anchor(0);
    let (backup, row) = (cluster.disk(0).clone(), cluster.anchor_row(0));
    cluster.rename_anchor(0);
    ALL[1..].iter().for_each(|&id| cluster.start(id));
    joins_unheard(&mut cluster, 0);
    pays_the_shop(&mut cluster, 0);
    cluster.crash(0);

    cluster.run(100);
    cluster.set_anchor_row(0, row);
    let clone = cluster.add_twin(0);
    cluster.roll_back_in_silence(clone, backup);
    cluster.reboot(clone);
    cluster.start(clone);
    let is_paid = pays_the_rival(&mut cluster, clone);
    assert!(!is_paid, "money was spent twice");
}

/// A standby has taken over. The first machine starts again, and hears of that life. It then gets an old snapshot of
/// the standby's volume.
#[test]
fn a_lost_stores_witness_vouches_for_no_later_life() {
    let mut cluster = of_four();
    cluster.crash(0);
    let standby = cluster.add_twin(0);
    cluster.wipe(standby);
    ALL[1..].iter().for_each(|&it| cluster.divert(it, standby));
    joins_unheard(&mut cluster, standby);
    cluster.run(100);
    let [old, liars] = [standby, LIAR].map(|it| snapshot(&mut cluster, it));
    cluster.corrupt(LIAR, None);
    cluster.start(standby);
    [1, LIAR]
        .into_iter()
        .for_each(|it| cluster.mend(standby, it));
    joins(&mut cluster, standby);
    cluster.run(2_000);
    scatter(&mut cluster);
    cluster.isolate(standby);
    assert!(certify(&mut cluster, [(0, standby), (1, 1)], SHOP));
    cluster.crash(standby);

    cluster.divert(1, 0);
    cluster.mend(0, 1);
    cluster.start(0);
    while cluster.disk(0).end() <= old.end() {
        cluster.run(1_000);
        cluster.crash(0);
        cluster.start(0);
    }
    cluster.isolate(0);
    liar_forgets(&mut cluster, liars);
    restore(&mut cluster, 0, old);
    assert!(!pays_the_rival(&mut cluster, 0), "money was spent twice");
}

/// Bug Z4308.
#[test]
fn a_witness_vouches_for_no_log_that_grew_elsewhere() {
    grow_a_log_elsewhere(of_four());
}

/// Bug Z4308, on a network that began in version 1.
#[test]
fn nor_does_it_after_a_switch() {
    grow_a_log_elsewhere(super::switched::switched());
}

/// An old snapshot is started on another machine, where it doubts. That volume is then moved to the first machine.
fn grow_a_log_elsewhere(mut cluster: Cluster) {
    cluster.isolate(2);
    let [old, liars] = [0, LIAR].map(|it| snapshot(&mut cluster, it));
    cluster.corrupt(LIAR, None);
    cluster.start(0);
    joins(&mut cluster, 0);
    scatter(&mut cluster);
    assert!(certify(&mut cluster, [(0, 0), (1, 1)], SHOP));
    let length = snapshot(&mut cluster, 0).end();

    let standby = cluster.add_twin(0);
    cluster.isolate(standby);
    cluster.roll_back_in_silence(standby, old);
    while cluster.disk(standby).end() < length {
        reboot(&mut cluster, standby);
        cluster.run(100);
    }
    let grown = snapshot(&mut cluster, standby);
    assert_eq!(grown.end(), length);
    liar_forgets(&mut cluster, liars);
    restore(&mut cluster, 0, grown);
    assert!(!pays_the_rival(&mut cluster, 0), "money was spent twice");
}

/// Bug Z4308. The other machine has an anchor, and each start there is killed once it has claimed the row.
#[test]
fn nor_for_one_that_grew_by_claims_of_a_row() {
    let mut cluster = of_four();
    cluster.isolate(2);
    let [old, liars] = [0, LIAR].map(|it| snapshot(&mut cluster, it));
    cluster.corrupt(LIAR, None);
    cluster.start(0);
    joins(&mut cluster, 0);
    scatter(&mut cluster);
    assert!(certify(&mut cluster, [(0, 0), (1, 1)], SHOP));
    let length = snapshot(&mut cluster, 0).end();

    let standby = cluster.add_twin(0);
    cluster.isolate(standby);
    cluster.set_up_anchor(0);
    cluster.forget_anchor(0);
    cluster.roll_back_in_silence(standby, old);
    cluster.reboot(standby);
    for end in cluster.disk(standby).end()..length {
        cluster.set_anchor_row(0, Row::Empty);
        cluster.start(standby);
        assert!(cluster.run_until(1_000, |it| it.disk(standby).end() > end));
        assert!(!cluster.is_running(standby));
        cluster.crash(standby);
        cluster.run(100);
    }
    let grown = cluster.disk(standby).clone();
    assert_eq!(grown.end(), length);
    liar_forgets(&mut cluster, liars);
    restore(&mut cluster, 0, grown);
    assert!(!pays_the_rival(&mut cluster, 0), "money was spent twice");
}
