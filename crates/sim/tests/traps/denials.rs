//! Whose word shows that validator 0 has no successor. Of seven, 5 and 6 lie, and 2 never hears of its standby.

use super::{
    anchors::{anchored, bob_pays, reboot, refuses_the_rival, votes_for},
    takeovers::{Sleeper, after_a_takeover, unseen_standby},
    *,
};
use lantern_sim::{MemoryDisk, Party};
use lantern_validator_rules::anchor::Row;

const LIARS: [ValidatorId; 2] = [5, 6];

/// Seven validators, and the disks to which the liars will go back.
fn seven(anchored: &[ValidatorId]) -> (Cluster, [MemoryDisk; 2]) {
    let mut cluster = Cluster::new(Founding::new(7, &[100, 100, 0, 0], Parameters::default()));
    anchored.iter().for_each(|&id| cluster.anchor(id));
    cluster.run(10_000);
    anchored.iter().for_each(|&id| joins(&mut cluster, id));
    let disks = LIARS.map(|id| cluster.disk(id).clone());
    (cluster, disks)
}

/// A standby votes for Alice's payment. The liars then forget all that they have heard, and reach only each other.
fn takeover(cluster: &mut Cluster, disks: [MemoryDisk; 2]) -> (Sleeper, Party) {
    let sleeper = Sleeper::new(cluster);
    cluster.pause(2, 30_000);
    let standby = unseen_standby(cluster);
    cluster.isolate(standby);
    (0..7).for_each(|id| cluster.isolate(id));
    assert!(votes_for(cluster, 0, SHOP));
    // What waits for validator 2 is lost.
    cluster.resume_snapshot(2, cluster.disk(2).clone());
    for (liar, mut disk) in LIARS.into_iter().zip(disks) {
        // No position that a liar has signed makes it recover.
        disk.pad_to(cluster.disk(liar).end());
        cluster.resume_snapshot(liar, disk);
    }
    (sleeper, standby)
}

/// Bug A15, in its three forms.
#[test]
fn a_doubter_that_has_forgotten_a_successor_is_not_believed() {
    for (anchored, restarts) in [(&[0][..], false), (&[0], true), (&[0, 1, 3, 4], false)] {
        let (mut cluster, disks) = seven(anchored);
        let backup = cluster.disk(3).clone();
        let (sleeper, standby) = takeover(&mut cluster, disks);
        cluster.roll_back_in_silence(3, backup);
        if cluster.is_anchored(3) {
            cluster.set_anchor_row(3, Row::Empty);
        }
        reboot(&mut cluster, 3);
        sleeper.wakes(&mut cluster, standby, &[2, 3, 5, 6]);
        if restarts {
            reboot(&mut cluster, 0);
        }
        refuses_the_rival(&mut cluster, 20_000);

        cluster.heal();
        assert!(cluster.run_until(60_000, |it| it.is_doubting(0)));
        (0..7).for_each(|id| joins(&mut cluster, id));
    }
}

/// Bug Z1100. Validator 3's own standby reported to ours, and its row is restored too. No honest disk goes back.
#[test]
fn a_peer_that_was_itself_replaced_is_not_believed() {
    for restarts in [false, true] {
        let (mut cluster, disks) = seven(&[0, 3]);
        cluster.isolate(3);
        cluster.run(100);
        cluster.pause(3, 100_000);
        cluster.run(100);
        let row = cluster.anchor_row(3);
        let theirs = cluster.add_twin(3);
        cluster.wipe(theirs);
        cluster.start(theirs);
        joins(&mut cluster, theirs);
        cluster.divert(theirs + 1, theirs);

        let (sleeper, ours) = takeover(&mut cluster, disks);
        cluster.crash(theirs);
        cluster.set_anchor_row(3, row);
        sleeper.wakes(&mut cluster, ours, &[2, 3, 5, 6]);
        if restarts {
            [0, 3].into_iter().for_each(|id| reboot(&mut cluster, id));
        }
        refuses_the_rival(&mut cluster, 20_000);
    }
}

/// Bug U4. The row is emptied after a takeover, and the operator is right that the disk never went back.
#[test]
fn no_word_about_the_disk_brings_back_a_replaced_process() {
    for is_a_setting in [false, true] {
        let mut cluster = after_a_takeover(&[2, LIAR], |_, _| {});
        cluster.set_anchor_row(0, Row::Empty);
        if is_a_setting {
            cluster.trust_disk(0);
        }
        refuses_the_rival(&mut cluster, 30_000);
        cluster.vouch_for_disk(0);
        refuses_the_rival(&mut cluster, 30_000);

        cluster.heal();
        joins(&mut cluster, 0);
        settles(&mut cluster, HONEST, SHOP, 100);
    }
}

#[test]
fn words_about_their_disks_end_two_doubts_that_have_told_peers_of_their_claims() {
    let (mut cluster, _) = seven(&[0, 1]);
    cluster.crash(6);
    (0..2).for_each(|id| cluster.set_anchor_row(id, Row::Empty));
    cluster.run(30_000);
    cluster.crash(5);
    assert!((0..2).all(|id| cluster.is_doubting(id)));
    (0..2).for_each(|id| cluster.vouch_for_disk(id));
    (0..2).for_each(|id| joins(&mut cluster, id));
    bob_pays(&mut cluster, &[0, 1, 2, 3, 4]);
}

#[test]
fn a_reboot_of_all_ends_by_itself_whoever_has_an_anchor() {
    for count in 1..7 {
        let (mut cluster, _) = seven(&Vec::from_iter(0..count));
        cluster.set_anchor_row(0, cluster.anchor_row(0));
        (1..7).for_each(|id| reboot(&mut cluster, id));
        (0..7).for_each(|id| joins(&mut cluster, id));
        bob_pays(&mut cluster, &[0, 1, 2, 5, 6]);
    }
}

#[test]
fn roll_calls_and_an_anchored_reboot_beside_a_dark_validator_do_not_wait_for_each_other() {
    let mut cluster = anchored();
    cluster.crash(LIAR);
    cluster.crash(0);
    (1..3).for_each(|id| cluster.set_anchor_row(id, cluster.anchor_row(id)));
    cluster.run(2_000);
    reboot(&mut cluster, 0);
    assert!(cluster.run_until(3_000, |it| it.is_voting(0)));
    bob_pays(&mut cluster, HONEST);
}
