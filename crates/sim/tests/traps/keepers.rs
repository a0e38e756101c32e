//! Adding, moving and dropping an anchor. Validator 3 lies only by what the test signs for it.

use super::{
    anchors::{bob_pays, votes_for},
    lives::{life, of_four, recovers},
    reboots::{reboot, spends_again},
    second_reading::{joins_unheard, pays_the_rival, pays_the_shop},
    switched::switched,
    *,
};
use lantern_protocol::Life;
use lantern_sim::Conditions;
use lantern_validator_rules::anchor::Row;

/// Anchored networks in which validator 0 is a founder, has taken a life, or began in version 1.
fn anchored_networks() -> [Cluster; 3] {
    let mut networks = [(); 2].map(|()| Cluster::anchored(founding_of_four()));
    recovers(&mut networks[1], 0);
    let mut switched = switched();
    for &id in ALL {
        switched.anchor(id);
        joins(&mut switched, id);
    }
    let [founded, recovered] = networks;
    [founded, recovered, switched].map(|mut cluster| {
        cluster.run(15_000);
        cluster
    })
}

/// Validator 0 is restarted after that `change`, and pays the shop. A clone from before then starts with the first anchor.
fn a_clone_from_before(change: fn(&mut Cluster)) {
    for mut cluster in anchored_networks() {
        cluster.crash(0);
        cluster.run(100);
        let (backup, row) = (cluster.disk(0).clone(), cluster.anchor_row(0));
        change(&mut cluster);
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
}

/// Bug Z4060.
#[test]
fn a_validator_that_drops_its_anchor_takes_a_new_life() {
    a_clone_from_before(|cluster| cluster.forget_anchor(0));
}

#[test]
fn so_does_one_that_is_given_another_anchor() {
    a_clone_from_before(|cluster| cluster.anchor(0));
}

#[test]
fn so_does_one_whose_database_has_moved_with_all_its_files() {
    a_clone_from_before(|cluster| cluster.rename_anchor(0));
}

#[test]
fn so_does_one_that_moves_to_an_empty_table() {
    a_clone_from_before(|cluster| cluster.set_anchor_row(0, Row::Empty));
}

/// The row of an earlier life is in the old log, and the start that finds it there is over before it has claimed anything.
#[test]
fn a_start_with_a_former_anchor_leaves_no_witness_for_an_old_disk() {
    let mut cluster = Cluster::anchored(founding_of_four());
    cluster.run(2_000);
    cluster.crash(0);
    cluster.forget_anchor(0);
    joins_unheard(&mut cluster, 0);
    cluster.run(100);
    let backup = cluster.disk(0).clone();
    pays_the_shop(&mut cluster, 0);

    cluster.roll_back_in_silence(0, backup);
    cluster.reboot(0);
    cluster.name_anchor(0);
    cluster.start(0);
    assert!(cluster.run_until(20_000, |it| it.is_running(0)));
    cluster.run(1_000);
    cluster.crash(0);
    cluster.forget_anchor(0);
    cluster.start(0);
    assert!(!pays_the_rival(&mut cluster, 0), "money was spent twice");
}

/// Their logs no longer hold the heads in those rows. If that made them lost, nothing could admit them.
#[test]
fn all_can_go_back_at_once_to_anchors_that_they_dropped() {
    let mut cluster = Cluster::anchored(founding_of_four());
    for change in [Cluster::forget_anchor, Cluster::name_anchor] {
        prune(&mut cluster, ALL, 2);
        let before = life(&cluster, 0);
        for &id in ALL {
            cluster.crash(id);
            change(&mut cluster, id);
        }
        ALL.iter().for_each(|&id| cluster.start(id));
        ALL.iter().for_each(|&id| joins(&mut cluster, id));
        assert!(life(&cluster, 0) > before);
    }
    bob_pays(&mut cluster, HONEST);
}

#[test]
fn founders_whose_rows_are_empty_begin_beside_a_dark_one() {
    let founding = founding_of_four();
    let mut cluster = Cluster::stopped(founding, Conditions::default(), 0);
    for &id in HONEST {
        cluster.set_up_anchor(id);
        cluster.start(id);
    }
    HONEST.iter().for_each(|&id| joins(&mut cluster, id));
    cluster.run(1_000);
    reboot(&mut cluster, 0);
    joins(&mut cluster, 0);
    assert_eq!(life(&cluster, 0), Life::ZERO);
    bob_pays(&mut cluster, HONEST);
}

/// Bug W30b. The first process runs on with no anchor, and reaches no peer.
#[test]
fn a_process_from_before_the_anchor_gives_only_void_votes() {
    let mut cluster = of_four();
    cluster.isolate(0);
    let (twin, backup) = (cluster.add_twin(0), cluster.disk(0).clone());
    cluster.roll_back_in_silence(twin, backup);
    cluster.reboot(twin);
    cluster.set_up_anchor(0);
    cluster.forget_anchor(0);
    ALL.iter().for_each(|&peer| cluster.divert(peer, twin));
    joins_unheard(&mut cluster, twin);
    pays_the_shop(&mut cluster, twin);
    cluster.divert(cluster.client(), 0);
    assert!(cluster.is_voting(0));
    let is_paid = spends_again(&mut cluster, &[0, 2], &[LIAR]);
    assert!(!is_paid, "money was spent twice");
}

/// Bug W30a. The first process runs on with the old primary, and reaches no peer. A clone starts on the promoted replica.
#[test]
fn of_two_processes_on_two_primaries_one_gives_only_void_votes() {
    for mut cluster in anchored_networks() {
        cluster.isolate(0);
        cluster.run(1_000);
        let (twin, backup) = (cluster.add_twin(0), cluster.disk(0).clone());
        cluster.roll_back_in_silence(twin, backup);
        cluster.reboot(twin);
        cluster.split_anchor(twin, Row::Restored(cluster.anchor_row(0).head().unwrap()));
        cluster.run(100);
        let head = cluster.anchor_row(0).head();
        ALL.iter().for_each(|&peer| cluster.divert(peer, twin));
        joins_unheard(&mut cluster, twin);
        pays_the_shop(&mut cluster, twin);

        cluster.divert(cluster.client(), 0);
        assert!(votes_for(&mut cluster, 0, RIVAL), "it has noticed nothing");
        assert_ne!(cluster.anchor_row(0).head(), head);
        let is_paid = spends_again(&mut cluster, &[0, 2], &[LIAR]);
        assert!(!is_paid, "money was spent twice");
    }
}

/// Bugs Z2270 and Z2271. The key has moved on. A standby has its first settings, whose table is empty again, and no store.
#[test]
fn a_standby_with_the_settings_of_a_former_anchor_voids_the_validator_it_replaces() {
    let mut cluster = Cluster::anchored(founding_of_four());
    cluster.crash(0);
    cluster.set_up_anchor(0);
    cluster.rename_anchor(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    cluster.run(1_000);
    cluster.isolate(0);

    let standby = cluster.add_twin(0);
    cluster.wipe(standby);
    cluster.split_anchor(standby, Row::Empty);
    ALL.iter().for_each(|&peer| cluster.divert(peer, standby));
    joins_unheard(&mut cluster, standby);
    pays_the_shop(&mut cluster, standby);
    cluster.divert(cluster.client(), 0);
    assert!(votes_for(&mut cluster, 0, RIVAL), "it has noticed nothing");
    let is_paid = spends_again(&mut cluster, &[0, 2], &[LIAR]);
    assert!(!is_paid, "money was spent twice");
}

/// Validators that are founded with anchors, and have never started.
fn anchored_founders() -> Cluster {
    let mut cluster = Cluster::stopped(founding_of_four(), Conditions::default(), 0);
    cluster.validators().for_each(|id| cluster.anchor(id));
    cluster
}

#[test]
fn anchored_founders_begin_beside_a_dark_one_after_a_reboot() {
    let mut cluster = anchored_founders();
    for id in 0..3 {
        cluster.reboot(id);
        cluster.start(id);
    }
    (0..3).for_each(|id| joins(&mut cluster, id));
    assert_eq!(life(&cluster, 0), Life::ZERO);
}

/// So the witness's word must not give it life 0 too.
#[test]
fn an_anchored_founder_that_first_starts_with_no_anchor_takes_a_new_life() {
    let mut cluster = anchored_founders();
    cluster.forget_anchor(0);
    cluster.validators().for_each(|id| cluster.start(id));
    joins(&mut cluster, 0);
    assert_ne!(life(&cluster, 0), Life::ZERO);
}
