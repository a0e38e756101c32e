//! Validators that wait for each other, while a quorum of honest ones is up and connected.

use super::{
    anchors::{anchored, bob_pays},
    takeovers::Sleeper,
    *,
};
use lantern_validator_rules::anchor::Row;

/// Beside `f` dark, validator 0 loses its disk. During its recovery, something strikes validator 1.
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
    assert!(
        cluster.run_until(60_000, |it| it.is_voting(0)),
        "they wait for each other"
    );
    bob_pays(&mut cluster, &Vec::from_iter(0..quorum));
}

/// Bug A10.
#[test]
fn a_restart_during_a_recovery_beside_f_dark_needs_nobody() {
    for size in [5, 6, 8, 9] {
        during_a_recovery(Cluster::new, size, |cluster| {
            cluster.crash(1);
            cluster.start(1);
        });
    }
}

/// The open part of bug A10. Validator 1's standby could have told only the dark one, the lost disk and a liar.
#[test]
#[should_panic(expected = "they wait for each other")]
fn a_break_during_a_recovery_beside_f_dark_needs_nobody() {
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
#[should_panic(expected = "they wait for each other")]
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
