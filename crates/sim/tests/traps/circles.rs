//! Validators that wait for each other, while a quorum of honest ones is up and connected.

use super::{
    anchors::{anchored, bob_pays, reboot},
    takeovers::Sleeper,
    *,
};
use lantern_validator_rules::anchor::Row;

/// Beside `f` dark, validator 0 loses its disk. During its recovery, something strikes validator 1.
/// Among `3f + 2` the recovery needs one of the dark ones, and the others must then need nobody else.
fn during_a_recovery(found: fn(Founding) -> Cluster, size: ValidatorId, strike: fn(&mut Cluster)) {
    let mut cluster = found(Founding::new(
        size.into(),
        &[100, 100, 0, 0],
        Parameters::default(),
    ));
    let quorum = size - (size - 1) / 3;
    (quorum..size).for_each(|id| cluster.crash(id));
    cluster.wipe(0);
    cluster.start(0);
    assert!(cluster.run_until(20_000, |it| it.count(0, Event::Recovering) > 0));
    strike(&mut cluster);
    if size % 3 == 2 {
        assert!(!cluster.run_until(60_000, |it| it.is_voting(0)));
        cluster.start(quorum);
    }
    assert!(
        cluster.run_until(60_000, |it| it.is_voting(0)),
        "they wait for each other"
    );
    bob_pays(&mut cluster, &Vec::from_iter(0..quorum));
}

/// Bug A10.
#[test]
fn a_restart_during_a_recovery_needs_no_more_peers_than_the_recovery_does() {
    for size in [5, 6, 8, 9] {
        during_a_recovery(Cluster::new, size, |cluster| {
            cluster.crash(1);
            cluster.start(1);
        });
    }
}

#[test]
fn nor_does_an_anchored_restart_or_a_break_among_3f_plus_3() {
    for size in [6, 9] {
        during_a_recovery(Cluster::anchored, size, |cluster| reboot(cluster, 1));
        during_a_recovery(Cluster::anchored, size, |cluster| {
            cluster.set_anchor_row(1, cluster.anchor_row(1))
        });
    }
}

/// Bugs Z1300 and Z3602.
#[test]
fn among_3f_plus_3_those_that_forget_together_wait_for_a_dark_one_only_below_2f_plus_2_voters() {
    let cases = [(6, 1, false), (9, 1, false), (9, 2, true)];
    for ((size, dark, is_lost), is_one_short) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let founding = Founding::new(size.into(), &[100, 100, 0, 0], Parameters::default());
        let mut cluster = Cluster::new(founding);
        let (up, away) = (size - dark, size / 3 + u16::from(is_one_short) - dark);
        (up..size).for_each(|id| cluster.crash(id));
        for id in 0..away {
            if is_lost {
                cluster.wipe(id);
            }
            reboot(&mut cluster, id);
        }
        if is_one_short {
            assert!(!cluster.run_until(120_000, |it| (0..away).any(|id| it.is_voting(id))));
            cluster.start(up);
        }
        (0..away).for_each(|id| joins(&mut cluster, id));
        bob_pays(&mut cluster, &Vec::from_iter(0..up));
    }
}

/// Bug A10.
#[test]
fn nor_does_a_break_among_3f_plus_2() {
    during_a_recovery(Cluster::anchored, 5, |cluster| {
        cluster.set_anchor_row(1, cluster.anchor_row(1))
    });
}

/// A standby tells its peers of itself, and is stopped. The row is restored, and validator 1's is emptied.
fn a_dead_standby_beside_an_emptied_row() -> Cluster {
    let mut cluster = anchored();
    let sleeper = Sleeper::new(&mut cluster);
    let standby = cluster.add_twin(0);
    cluster.wipe(standby);
    cluster.start(standby);
    assert!(cluster.run_until(20_000, |it| it.is_running(standby)));
    cluster.run(2_000);
    sleeper.wakes(&mut cluster, standby, &[1, 2, 3]);
    cluster.set_anchor_row(1, Row::Empty);
    cluster.run(60_000);
    cluster
}

/// Bug A6.
#[test]
fn a_replaced_process_and_a_doubter_of_four_need_nobody() {
    let cluster = a_dead_standby_beside_an_emptied_row();
    assert!(cluster.is_voting(0), "they wait for each other");
}

#[test]
fn a_word_about_the_doubters_disk_ends_that_wait() {
    let mut cluster = a_dead_standby_beside_an_emptied_row();
    cluster.vouch_for_disk(1);
    (0..2).for_each(|id| joins(&mut cluster, id));
    bob_pays(&mut cluster, HONEST);
}

/// Bug O16.
#[test]
fn a_word_before_a_copys_first_start_counts_unless_the_row_shows_it_to_be_old() {
    for is_old in [false, true] {
        let mut cluster = anchored();
        let backup = cluster.disk(0).clone();
        cluster.crash(LIAR);
        bob_pays(&mut cluster, HONEST);
        cluster.crash(0);
        if is_old {
            cluster.roll_back_in_silence(0, backup);
        }
        cluster.copy_files(0);
        cluster.vouch_for_key(0);
        assert_eq!(cluster.run_until(60_000, |it| it.is_voting(0)), !is_old);
    }
}

/// Bug Z1064.
#[test]
fn two_trusted_disks_whose_rows_are_emptied_beside_a_dark_validator_need_nobody() {
    let mut cluster = anchored();
    cluster.crash(LIAR);
    for id in 0..2 {
        cluster.trust_disk(id);
        cluster.set_anchor_row(id, Row::Empty);
    }
    assert!(cluster.run_until(20_000, |it| it.is_doubting(0) && it.is_doubting(1)));
    (0..2).for_each(|id| joins(&mut cluster, id));
    bob_pays(&mut cluster, HONEST);
}

/// Bug A8.
#[test]
fn a_restart_on_a_fast_clock_beside_a_dark_validator_needs_nobody() {
    for ahead in [6_000, 86_400_000] {
        let mut cluster = cluster();
        cluster.skew(0, ahead);
        cluster.crash(0);
        cluster.start(0);
        joins(&mut cluster, 0);
        bob_pays(&mut cluster, HONEST);
    }
}
