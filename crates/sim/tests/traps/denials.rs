//! Whose word shows that validator 0 has no successor. Of seven, 5 and 6 lie, and 2 never hears of its standby.

use super::{
    anchors::{anchored, bob_pays, pocket_alices, reboot, refuses_the_rival, votes_for},
    takeovers::{Sleeper, after_a_takeover, has_given_up, hide_successors, unseen_standby},
    *,
};
use lantern_protocol::{Signed, wire::Request};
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
    for (liar, disk) in LIARS.into_iter().zip(disks) {
        cluster.resume_snapshot(liar, disk);
    }
    (sleeper, standby)
}

/// Bug A15, in its three forms.
#[apply(in_both_versions)]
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
        assert!(cluster.run_until(60_000, has_given_up));
        (0..7).for_each(|id| joins(&mut cluster, id));
    }
}

/// Bug Z1100. Validator 3's own standby reported to ours, and its row is restored too. No honest disk goes back.
#[apply(in_both_versions)]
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
#[apply(in_both_versions)]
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

/// It sleeps just after its peers' denials, and so takes its fence after the standby's.
#[apply(in_version_1)]
#[test]
fn a_later_fence_of_its_own_hides_no_successor_from_a_doubter() {
    let mut cluster = anchored();
    cluster.set_anchor_row(0, Row::Empty);
    let is_denied = |it: &Cluster| it.is_doubting(0) && !it.validator(0).safety().may_be_replaced();
    assert!(cluster.run_until(20_000, |it| it.is_doubting(0)));
    // Its reports come first.
    (1..4).for_each(|peer| tenures::lose_answers(&mut cluster, peer, 3));
    assert!(cluster.run_until(5_000, is_denied));
    assert_eq!(cluster.validator(0).safety().fence_to_request(), None);
    cluster.pause(0, 1_000);
    let sleeper = Sleeper::new(&mut cluster);
    let standby = unseen_standby(&mut cluster);
    cluster.isolate(standby);
    pocket_alices(&mut cluster);
    hide_successors(&mut cluster, LIAR);

    cluster.set_anchor_down(0, true);
    sleeper.wakes(&mut cluster, standby, &[2, LIAR]);
    cluster.run(3_000);
    let [own, theirs] = [0, 2].map(|id| cluster.validator(id).safety().tenure_of(0));
    assert!(own > theirs);
    cluster.set_anchor_down(0, false);
    refuses_the_rival(&mut cluster, 20_000);
    cluster.vouch_for_disk(0);
    refuses_the_rival(&mut cluster, 30_000);
    cluster.heal();
    joins(&mut cluster, 0);
}

#[apply(in_both_versions)]
#[test]
fn words_about_their_disks_end_two_doubts_that_have_told_peers_of_their_fences() {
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

#[apply(in_both_versions)]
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

#[apply(in_both_versions)]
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

/// The standby's operator leaves the anchor, and the database then goes back to before the takeover.
#[apply(in_version_1)]
#[test]
fn a_farewell_hides_no_successor() {
    wake_after_a_farewell(seven(&[0]));
}

/// The farewell then seems older than the enrolment, and so does not bar the sleeper. Nor does it pass for a
/// later fence, since the sleeper has had one of its own.
#[apply(in_version_1)]
#[test]
fn nor_does_it_if_the_key_was_enrolled_on_a_fast_clock() {
    let (mut cluster, _) = seven(&[]);
    cluster.crash(0);
    cluster.skew(0, reboots::DAY);
    cluster.anchor(0);
    cluster.skew(0, 0);
    cluster.start(0);
    joins(&mut cluster, 0);
    cluster.wipe(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    cluster.run(10_000);
    let disks = LIARS.map(|id| cluster.disk(id).clone());
    wake_after_a_farewell((cluster, disks));
}

fn wake_after_a_farewell((mut cluster, disks): (Cluster, [MemoryDisk; 2])) {
    let (sleeper, standby) = takeover(&mut cluster, disks);
    let enrolment = cluster.validator(1).safety().tenure_of(0).unwrap();
    let farewell = enrolment.farewell(cluster.time(1).wall).unwrap();
    let signed = Signed::new(
        &cluster.founding.network,
        0,
        &cluster.founding.keys[0],
        farewell,
    );
    cluster.crash(standby);
    cluster.heal();
    cluster.isolate(0);
    cluster.tell(standby, 1..7, Request::Tenure(signed));
    cluster.run(1_000);
    cluster.wipe(3);
    cluster.start(3);
    joins(&mut cluster, 3);
    assert_eq!(cluster.validator(3).safety().tenure_of(0), Some(farewell));
    sleeper.wakes(&mut cluster, standby, &[2, 3, 5, 6]);
    refuses_the_rival(&mut cluster, 5_000);
}
