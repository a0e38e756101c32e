//! Two processes with validator 0's key, which share no anchor.

use super::{
    anchors::{anchored, bob_pays, votes_for},
    lives::life,
    *,
};
use lantern_protocol::{
    Life,
    wire::{Reply, Request},
};
use lantern_sim::Party;
use lantern_validator_rules::anchor::Row;

/// Starts the `twin`. Once it votes, it and the first process are each offered a payment for one slot.
fn only_the_twin_votes(cluster: &mut Cluster, twin: Party) {
    cluster.start(twin);
    joins(cluster, twin);
    scatter(cluster);
    cluster.isolate(twin);
    let has_voted = votes_for(cluster, 0, SHOP);
    cluster.divert(cluster.client(), twin);
    assert!(votes_for(cluster, 0, RIVAL));
    assert!(!has_voted, "a second vote");
}

/// With no anchor, a process that has done so runs on, and claims no life.
fn has_given_way(cluster: &Cluster, process: Party) -> bool {
    !cluster.is_voting(process) && cluster.validator(process).safety().life().is_none()
}

fn empty_twin(cluster: &mut Cluster) -> Party {
    cluster.run(10_000);
    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    twin
}

/// Bug U2.
#[test]
fn a_process_with_no_anchor_never_votes_beside_its_twin() {
    let mut cluster = honest_cluster();
    let twin = empty_twin(&mut cluster);
    only_the_twin_votes(&mut cluster, twin);
    cluster.heal();
    cluster.run(30_000);
    assert!(cluster.is_voting(0) != cluster.is_voting(twin));

    [twin, 0].into_iter().for_each(|it| cluster.crash(it));
    cluster.divert(cluster.client(), 0);
    cluster.start(0);
    joins(&mut cluster, 0);
    bob_pays(&mut cluster, HONEST);
}

/// Bugs V1a and W30b. The key has run elsewhere, where no peer followed it, and this witness still vouches for this disk.
#[test]
fn a_restart_asks_whether_its_key_has_run_elsewhere() {
    let mut cluster = honest_cluster();
    let twin = empty_twin(&mut cluster);
    cluster.crash(0);
    cluster.start(twin);
    joins(&mut cluster, twin);
    let twins = life(&cluster, twin);
    cluster.crash(twin);

    cluster.start(0);
    joins(&mut cluster, 0);
    assert!(life(&cluster, 0) > twins);
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z1673.
#[test]
fn a_recovery_that_began_on_a_fast_clock_hides_no_twin() {
    let mut cluster = honest_cluster();
    cluster.replace_machine(0, 3_600_000);
    cluster.start(0);
    cluster.run(9_000);
    cluster.skew(0, 0);
    joins(&mut cluster, 0);
    let twin = empty_twin(&mut cluster);
    only_the_twin_votes(&mut cluster, twin);
    assert!(has_given_way(&cluster, 0));
}

/// Beside a dark validator, a twin tells the others of itself, and is ended. The first process is restarted.
fn after_a_stray_start() -> Cluster {
    let mut cluster = honest_cluster();
    let stray = empty_twin(&mut cluster);
    cluster.crash(LIAR);
    cluster.start(stray);
    let has_yielded = cluster.run_until(20_000, |it| !it.is_voting(0));
    assert!(!has_yielded);
    cluster.run(10_000);
    [stray, 0].into_iter().for_each(|it| cluster.crash(it));
    cluster.start(0);
    cluster.run(60_000);
    cluster
}

/// Bug Z1672.
#[test]
fn a_twin_that_never_voted_stops_no_payment_beside_a_dark_validator() {
    assert!(
        after_a_stray_start().is_voting(0),
        "it waits for the dark one"
    );
}

/// Bug Z1715.
#[test]
fn two_trusted_copies_do_not_both_go_on_to_vote() {
    for follows_a_standby in [true, false] {
        let mut cluster = honest_cluster();
        if follows_a_standby {
            let standby = empty_twin(&mut cluster);
            cluster.crash(0);
            cluster.start(standby);
            cluster.run(500);
            cluster.crash(standby);
        }
        let copies = [0, cluster.add_twin(0)];
        cluster.crash(0);
        cluster.roll_back_in_silence(copies[1], cluster.disk(0).clone());
        copies.into_iter().for_each(|it| cluster.vouch_for_disk(it));
        cluster.run(30_000);
        let voters = copies.into_iter().filter(|&it| cluster.is_voting(it));
        assert!(voters.count() < 2, "both vote");
    }
}

/// Bug Z1716.
#[test]
fn a_trusted_start_on_a_fast_clock_passes_no_later_twin() {
    for is_cut_off in [false, true] {
        let mut cluster = honest_cluster();
        cluster.skew(0, 3_600_000);
        if is_cut_off {
            cluster.isolate(0);
        }
        cluster.vouch_for_disk(0);
        cluster.run(3_000);
        cluster.skew(0, if is_cut_off { 3_600_000 } else { 0 });
        let twin = empty_twin(&mut cluster);
        cluster.isolate(0);
        (1..4).for_each(|peer| cluster.mend(twin, peer));
        cluster.start(twin);
        joins(&mut cluster, twin);
        cluster.crash(twin);
        cluster.heal();
        cluster.run(5_000);
        assert!(!cluster.is_voting(0), "it votes without the twin's locks");
    }
}

/// Bug Z1985. The word is true when it is given.
#[test]
fn a_word_covers_no_standby_that_begins_after_it() {
    for (has_standby, ahead) in [(true, 0), (false, 0), (true, 3_600_000), (false, 3_600_000)] {
        let mut cluster = honest_cluster();
        let standby = empty_twin(&mut cluster);
        cluster.crash(0);
        cluster.skew(0, ahead);
        cluster.stop_and_vouch(0);
        cluster.skew(0, 0);
        let mut passed = Life::ZERO;
        if has_standby {
            cluster.start(standby);
            joins(&mut cluster, standby);
            passed = life(&cluster, standby);
            cluster.crash(standby);
        }
        cluster.run(10_000);
        cluster.start(0);
        joins(&mut cluster, 0);
        assert!(life(&cluster, 0) > passed);
    }
}

/// Bug Z1860. The standby starts, and then the first process helps to certify a payment, and stops.
#[test]
fn a_standby_that_was_cut_off_recovers_what_was_signed_meanwhile() {
    let mut cluster = honest_cluster();
    let standby = empty_twin(&mut cluster);
    (1..4).for_each(|peer| cluster.cut(standby, peer));
    cluster.start(standby);
    recovers_what_is_signed_during_a_cut(&mut cluster, standby, false);
}

fn recovers_what_is_signed_during_a_cut(cluster: &mut Cluster, standby: Party, is_killed: bool) {
    (1..4).for_each(|peer| cluster.cut(standby, peer));
    cluster.run(30_000);

    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
    let vote = |cluster: &mut Cluster, voter| {
        let reply = cluster.ask(voter, Request::Vote(batch.clone()));
        matches!(reply, Some(Reply::Vote { .. }))
    };
    assert!(vote(cluster, 0));
    cluster.crash(0);
    if is_killed {
        cluster.crash(standby);
        cluster.start(standby);
    }
    cluster.heal();
    joins(cluster, standby);
    assert!(!vote(cluster, 1), "a forgotten vote can still count");
}

#[test]
fn a_recovery_ends_though_the_bound_on_skew_is_under_a_tick() {
    let parameters = Parameters {
        skew_ms: 8,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100; 4], parameters));
    cluster.wipe(0);
    cluster.start(0);
    joins(&mut cluster, 0);
}

/// Bug Z1719. They cannot end their recoveries until the dark one is back.
#[test]
fn of_two_that_recover_together_only_one_votes() {
    for lead in [0, 30, 1_000, 3_000, 20_000] {
        let mut cluster = honest_cluster();
        let twin = empty_twin(&mut cluster);
        cluster.crash(LIAR);
        cluster.wipe(0);
        for process in [0, twin] {
            cluster.reboot(process);
            cluster.start(process);
            cluster.run(lead);
        }
        cluster.run(30_000);
        cluster.start(LIAR);
        let voters = |it: &Cluster| [0, twin].iter().filter(|&&id| it.is_voting(id)).count();
        assert!(
            !cluster.run_until(60_000, |it| voters(it) == 2),
            "both vote"
        );
        assert_eq!(voters(&cluster), 1);
    }
}

/// Bug Z1677.
#[test]
fn after_a_switchover_a_whole_log_wins_against_an_empty_one_that_came_first() {
    let mut cluster = anchored();
    let standby = empty_twin(&mut cluster);
    cluster.pause(0, 2_000);
    cluster.run(100);
    switch_over(&mut cluster);
    cluster.start(standby);
    assert!(cluster.run_until(40_000, |it| it.has_yielded(standby)));
    joins(&mut cluster, 0);
}

fn switch_over(cluster: &mut Cluster) {
    let head = cluster.anchor_row(0).head().unwrap();
    cluster.set_anchor_row(0, Row::Restored(head));
}

/// Bug Z1674.
#[test]
#[should_panic(expected = "it waits for the dark one")]
fn a_switchover_that_loses_nothing_stops_no_payment_beside_a_dark_validator() {
    let mut cluster = anchored();
    cluster.crash(LIAR);
    switch_over(&mut cluster);
    cluster.run(60_000);
    let has_joined = cluster.is_voting(0);

    cluster.vouch_for_disk(0);
    joins(&mut cluster, 0);
    bob_pays(&mut cluster, HONEST);
    assert!(has_joined, "it waits for the dark one");
}

/// Bug Z462. The files of the anchor's server are put back, to heads that an empty log cannot place.
#[test]
fn restores_in_quick_succession_do_not_look_like_a_twin_to_an_empty_store() {
    let mut cluster = anchored();
    let backups = [(); 8].map(|()| {
        bob_pays(&mut cluster, HONEST);
        cluster.anchor_row(0)
    });
    cluster.wipe(0);
    cluster.start(0);
    for row in backups {
        cluster.set_anchor_row(0, row);
        cluster.run(2_000);
    }
    assert!(!cluster.has_yielded(0), "it gave way to nobody");
}
