//! Two processes with validator 0's key, which share no anchor.

use super::{
    anchors::{anchored, bob_pays, votes_for},
    *,
};
use lantern_protocol::{
    Signed,
    wire::{Reply, Request, Tenure},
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

fn empty_twin(cluster: &mut Cluster) -> Party {
    cluster.run(10_000);
    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    twin
}

/// Bug U2.
#[apply(in_version_1)]
#[test]
fn a_process_with_no_anchor_gives_way_to_a_twin_until_it_is_restarted() {
    let mut cluster = honest_cluster();
    let twin = empty_twin(&mut cluster);
    only_the_twin_votes(&mut cluster, twin);
    cluster.heal();
    cluster.run(30_000);
    assert!(cluster.has_yielded(0) && cluster.is_voting(twin));

    [twin, 0].into_iter().for_each(|it| cluster.crash(it));
    cluster.divert(cluster.client(), 0);
    cluster.start(0);
    joins(&mut cluster, 0);
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z1060.
#[apply(in_version_1)]
#[test]
fn an_anchored_process_gives_way_to_a_twin_that_has_left_the_anchor() {
    let mut cluster = anchored();
    let twin = empty_twin(&mut cluster);
    cluster.leave_anchor(twin);
    only_the_twin_votes(&mut cluster, twin);
}

/// Bug W30b.
#[apply(in_version_1)]
#[test]
fn a_copy_that_votes_stops_once_its_key_is_enrolled() {
    let mut cluster = honest_cluster();
    let copy = cluster.add_twin(0);
    cluster.forget_anchor(copy);
    joins(&mut cluster, copy);
    cluster.anchor(0);
    joins(&mut cluster, 0);
    cluster.run(30_000);
    assert!(cluster.count(copy, Event::Barred) > 0 && !cluster.is_voting(copy));
    bob_pays(&mut cluster, HONEST);
}

/// Bugs V1a and W30b. The key has run elsewhere, where no peer followed it, and this witness still vouches for this disk.
#[apply(in_version_1)]
#[test]
fn a_restart_asks_whether_its_key_has_run_elsewhere() {
    let mut cluster = honest_cluster();
    let twin = empty_twin(&mut cluster);
    cluster.crash(0);
    cluster.start(twin);
    joins(&mut cluster, twin);
    cluster.crash(twin);

    cluster.start(0);
    joins(&mut cluster, 0);
    assert!(cluster.count(0, Event::Recovering) > 0);
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z1443. The key moves to another anchor, twice. A standby has the first key file, and the tombstone is lost.
#[apply(in_version_1)]
#[test]
fn a_key_file_for_an_anchor_that_the_key_has_left_is_barred() {
    let mut cluster = anchored();
    let standby = empty_twin(&mut cluster);
    for _ in 0..2 {
        cluster.say_farewell(0);
        cluster.anchor(0);
        cluster.start(0);
        joins(&mut cluster, 0);
        cluster.run(1_000);
    }
    for peer in 1..4 {
        cluster.wipe(peer);
        cluster.start(peer);
        joins(&mut cluster, peer);
        cluster.run(1_000);
    }
    bob_pays(&mut cluster, HONEST);

    cluster.crash(0);
    cluster.set_anchor_row(0, Row::Empty);
    cluster.start(standby);
    assert!(!cluster.run_until(60_000, |it| it.is_voting(standby)));
    assert_eq!(cluster.count(standby, Event::Barred), 1);
}

/// Validator 0 starts on its new anchor, and is cut off. The one that the `standby`'s key file names comes back.
fn the_move_bars(cluster: &mut Cluster, standby: Party) {
    cluster.start(0);
    joins(cluster, 0);
    bob_pays(cluster, HONEST);
    cluster.crash(0);
    cluster.set_anchor_row(0, Row::Empty);
    cluster.start(standby);
    assert!(!cluster.run_until(40_000, |it| it.is_voting(standby)));
    assert_eq!(cluster.count(standby, Event::Barred), 1);
}

/// Bug Z1987.
#[apply(in_version_1)]
#[test]
fn a_key_file_for_an_anchor_that_never_ran_is_barred() {
    for is_first in [true, false] {
        let mut cluster = if is_first {
            honest_cluster()
        } else {
            anchored()
        };
        cluster.run(1_000);
        cluster.crash(0);
        if !is_first {
            cluster.say_farewell(0);
        }
        cluster.anchor(0);
        let standby = empty_twin(&mut cluster);
        cluster.say_farewell(0);
        assert!(cluster.may_enrol(0));
        cluster.anchor(0);
        the_move_bars(&mut cluster, standby);
    }
}

/// Bug Z1988.
#[apply(in_version_1)]
#[test]
fn a_key_is_enrolled_again_only_once_enough_peers_hold_its_leaving() {
    let mut cluster = anchored();
    let standby = empty_twin(&mut cluster);
    cluster.leave_anchor(0);
    cluster.wipe(0);
    assert!(!cluster.may_enrol(0));
    cluster.cut(0, 1);
    cluster.say_farewell(0);
    assert!(!cluster.may_enrol(0));

    cluster.heal();
    cluster.say_farewell(0);
    assert!(cluster.may_enrol(0));
    cluster.anchor(0);
    the_move_bars(&mut cluster, standby);
}

/// Bug Z1991. Peers hear of the copy before the leaving, or after it. Each other key has two tenures, which fills their answers.
#[apply(in_version_1)]
#[test]
fn a_copys_tenure_erases_no_leaving() {
    for is_before in [true, false] {
        let mut cluster = anchored();
        let standby = empty_twin(&mut cluster);
        for peer in 1..4 {
            cluster.say_farewell(peer);
            cluster.start(peer);
            joins(&mut cluster, peer);
            cluster.run(1_000);
            cluster.anchor(peer);
            joins(&mut cluster, peer);
        }
        cluster.crash(0);
        for is_copy in [is_before, !is_before] {
            if is_copy {
                cluster.tell(0, 1..4, Request::Tenure(unanchored_tenure(&cluster, 0)));
                cluster.run(5_000);
            } else {
                cluster.say_farewell(0);
            }
        }
        cluster.anchor(0);
        cluster.start(0);
        assert!(
            !cluster.run_until(40_000, |it| it.is_voting(0)),
            "the copy is forgotten"
        );
        cluster.vouch_alone(0, 0);
        the_move_bars(&mut cluster, standby);
    }
}

/// Bug Z1717. The second enrolment reaches no peer.
#[apply(in_version_1)]
#[test]
fn the_clock_at_an_enrolment_neither_lifts_a_bar_nor_brings_one() {
    for ahead in [3_600_000, -3_600_000] {
        let enrol = |cluster: &mut Cluster| {
            ALL.iter().for_each(|&it| cluster.crash(it));
            cluster.skew(0, ahead);
            cluster.anchor(0);
            cluster.skew(0, 0);
            ALL.iter().for_each(|&it| cluster.start(it));
            joins(cluster, 0);
        };
        let mut cluster = honest_cluster();
        enrol(&mut cluster);
        let standby = empty_twin(&mut cluster);
        cluster.say_farewell(0);
        enrol(&mut cluster);

        cluster.crash(0);
        cluster.set_anchor_row(0, Row::Empty);
        cluster.start(standby);
        cluster.run(40_000);
        assert!(!cluster.is_voting(standby) && cluster.count(standby, Event::Barred) == 1);
    }
}

/// Bug Z1720. `619b9194` takes whatever an enrolment has not cleared for a copy.
#[apply(in_version_1)]
#[test]
fn an_enrolment_clears_the_farewell_before_it() {
    let mut cluster = anchored();
    cluster.run(1_000);
    let farewell = cluster.say_farewell(0);
    cluster.anchor(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    assert!(cluster.validator(1).safety().tenure_of(0).unwrap().cleared >= farewell.since);
}

/// Bug Z1671. The recovery after leaving has taken the place of any farewell.
#[apply(in_version_1)]
#[test]
fn so_is_one_with_no_date_once_the_key_has_run_with_no_anchor() {
    let mut cluster = anchored();
    let standby = empty_twin(&mut cluster);
    cluster.undate_key(standby);
    cluster.leave_anchor(0);
    cluster.start(0);
    joins(&mut cluster, 0);

    cluster.start(standby);
    cluster.run(40_000);
    assert_eq!(cluster.count(standby, Event::Barred), 1);
    bob_pays(&mut cluster, HONEST);

    // An older build enrols it again, and its store is upgraded.
    cluster.crash(standby);
    cluster.anchor(0);
    joins(&mut cluster, 0);
    bob_pays(&mut cluster, HONEST);
    cluster.crash(0);
    cluster.undate_key(0);
    cluster.start(0);
    joins(&mut cluster, 0);
}

/// What a process on a second primary signs as it takes its fence.
fn anchored_tenure(cluster: &Cluster, attested: u64) -> Signed<Tenure> {
    let founding = &cluster.founding;
    let fence = attested + founding.network.parameters().skew_ms;
    let tenure = Tenure {
        attested,
        since: fence,
        is_anchored: true,
        fence,
        cleared: 0,
    };
    Signed::new(&founding.network, 0, &founding.keys[0], tenure)
}

/// Bug Z1670. Just after the first process has asked its peers, one on a second primary tells them of itself.
#[apply(in_version_1)]
#[test]
fn a_restart_or_a_break_just_before_a_twins_tenure_does_not_hide_it() {
    for (is_restart, age) in [(true, 0), (false, 0), (true, 5_000), (false, 5_000)] {
        let mut cluster = anchored();
        if is_restart {
            cluster.crash(0);
            cluster.start(0);
        } else {
            cluster.set_anchor_row(0, cluster.anchor_row(0));
        }
        joins(&mut cluster, 0);
        bob_pays(&mut cluster, HONEST);

        let signed = anchored_tenure(&cluster, cluster.time(0).wall - age);
        cluster.tell(0, 3..4, Request::Tenure(signed.clone()));
        cluster.run(6_000);
        bob_pays(&mut cluster, HONEST);

        cluster.tell(0, 1..3, Request::Tenure(signed));
        assert!(
            cluster.run_until(6_000, |it| !it.is_voting(0)),
            "it votes on"
        );
        assert_eq!(cluster.count(0, Event::GaveWay) > 0, age == 0);
    }
}

/// Bug Z1673.
#[apply(in_version_1)]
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
    assert!(cluster.has_yielded(0));
}

/// Beside a dark validator, a twin tells the others of itself, and is ended. The first process is restarted.
fn after_a_stray_start() -> Cluster {
    let mut cluster = honest_cluster();
    let stray = empty_twin(&mut cluster);
    cluster.crash(LIAR);
    cluster.start(stray);
    let has_yielded = cluster.run_until(20_000, |it| it.has_yielded(0));
    assert_eq!(has_yielded, !cluster.founding.has_lineups());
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

#[apply(in_version_1)]
#[test]
fn its_operators_word_that_the_twin_never_voted_ends_that_wait() {
    let mut cluster = after_a_stray_start();
    cluster.accept_loss(0);
    cluster.vouch_for_disk(0);
    joins(&mut cluster, 0);
    cluster.run(10_000);
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z1715. The operator's word is true, since the standby waits for the dark one.
#[apply(in_version_1)]
#[test]
fn a_trusted_start_and_a_waiting_standby_do_not_both_go_on_to_vote() {
    let mut cluster = honest_cluster();
    let standby = empty_twin(&mut cluster);
    [0, LIAR].into_iter().for_each(|it| cluster.crash(it));
    cluster.start(standby);
    cluster.run(30_000);
    assert!(cluster.validator(1).safety().tenure_of(0).is_some() && !cluster.is_voting(standby));
    cluster.vouch_for_disk(0);
    joins(&mut cluster, 0);

    cluster.start(LIAR);
    cluster.run(60_000);
    let voters = [0, standby].into_iter().filter(|&it| cluster.is_voting(it));
    assert_eq!(voters.count(), 1);
}

/// Beside a dark validator, validator 0 is stopped, and a standby tells the others of itself, and waits.
fn beside_a_waiting_standby() -> (Cluster, Party) {
    let mut cluster = honest_cluster();
    let standby = empty_twin(&mut cluster);
    [0, LIAR].into_iter().for_each(|it| cluster.crash(it));
    cluster.start(standby);
    cluster.run(30_000);
    (cluster, standby)
}

/// Bug Z1715. A standby's fence is still ahead of their clocks, so both count on from that.
#[apply(in_both_versions)]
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

/// Bug Z1715. Each boot of the wrong disk reaches another peer.
#[apply(in_version_1)]
#[test]
fn a_trusted_start_passes_every_earlier_process() {
    let (mut cluster, standby) = beside_a_waiting_standby();
    cluster.crash(standby);
    let founding = cluster.founding.clone();
    let mut tenure = cluster.validator(1).safety().tenure_of(0).unwrap();
    let mut tell_of_another = |cluster: &mut Cluster, peer| {
        tenure.since += 5_000;
        let signed = Signed::new(&founding.network, 0, &founding.keys[0], tenure);
        cluster.tell(0, [peer], Request::Tenure(signed));
        cluster.run(5_000);
    };
    tell_of_another(&mut cluster, 2);
    cluster.vouch_for_disk(0);
    joins(&mut cluster, 0);
    cluster.run(1_000);
    tell_of_another(&mut cluster, 1);
    assert!(cluster.is_voting(0), "it recovers");
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z1716.
#[apply(in_both_versions)]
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
#[apply(in_version_1)]
#[test]
fn a_word_covers_no_standby_that_begins_after_it() {
    for (has_standby, ahead) in [(true, 0), (false, 0), (true, 3_600_000), (false, 3_600_000)] {
        let mut cluster = honest_cluster();
        let standby = empty_twin(&mut cluster);
        cluster.crash(0);
        cluster.skew(0, ahead);
        cluster.stop_and_vouch(0);
        cluster.skew(0, 0);
        if has_standby {
            cluster.start(standby);
            joins(&mut cluster, standby);
            cluster.crash(standby);
        }
        cluster.run(10_000);
        cluster.start(0);
        joins(&mut cluster, 0);
        assert_eq!(cluster.count(0, Event::Recovering) > 0, has_standby);
    }
}

/// Bug Z1990. It signs before it is shown the twin, and must not outrank that unseen.
#[apply(in_version_1)]
#[test]
fn a_trusted_start_that_was_cut_off_dates_its_tenure_by_the_word() {
    for ahead in [0, 3_600_000] {
        let mut cluster = honest_cluster();
        cluster.isolate(0);
        cluster.skew(0, ahead);
        cluster.vouch_for_disk(0);
        cluster.run(10_000);
        let twins = unanchored_tenure(&cluster, 0);
        cluster.run(20_000);
        cluster.skew(0, 0);
        cluster.heal();
        joins(&mut cluster, 0);
        cluster.run(1_000);
        cluster.tell(0, 1..4, Request::Tenure(twins));
        assert!(
            cluster.run_until(6_000, |it| !it.is_voting(0)),
            "it votes on"
        );
    }
}

/// What a standby with no anchor signs as it takes its fence now.
fn unanchored_tenure(cluster: &Cluster, attested: u64) -> Signed<Tenure> {
    let founding = &cluster.founding;
    let tenure = Tenure {
        attested,
        since: cluster.time(1).wall + founding.network.parameters().skew_ms,
        fence: 1,
        ..Tenure::default()
    };
    Signed::new(&founding.network, 0, &founding.keys[0], tenure)
}

/// Bug Z1986. It is cut off between signing its tenure and telling that, and a standby takes over.
#[apply(in_version_1)]
#[test]
fn the_first_recovery_after_a_leaving_fences_off_a_later_standby() {
    for is_killed in [false, true] {
        let mut cluster = anchored();
        cluster.run(10_000);
        let farewell = cluster.say_farewell(0);
        cluster.start(0);
        let own = |it: &Cluster| it.validator(0).safety().tenure_of(0).unwrap();
        assert!(cluster.run_until(60_000, |it| it.is_running(0) && !own(it).is_anchored));
        cluster.isolate(0);
        cluster.run(20_000);
        let standbys = unanchored_tenure(&cluster, farewell.attested);
        let standby = cluster.add_twin(0);
        cluster.crash(standby);
        cluster.tell(standby, 1..4, Request::Tenure(standbys.clone()));
        cluster.run(20_000);
        assert_eq!(
            cluster.validator(1).safety().tenure_of(0),
            Some(standbys.statement)
        );

        let last_vote = cluster.time(0).wall;
        cluster.heal();
        if !is_killed {
            // To sign again would not do, since the standby may vote before peers hear of that.
            assert!(
                cluster.run_until(10_000, |it| it.has_yielded(0)),
                "it goes on"
            );
        }
        cluster.crash(0);
        cluster.start(0);
        joins(&mut cluster, 0);
        assert!(
            cluster.validator(0).safety().fence().0 > last_vote,
            "its fence is stale"
        );
        assert!(own(&cluster).since > last_vote);
        bob_pays(&mut cluster, HONEST);
    }
}

/// Bug Z1989. The store has joined with the second anchor, and the key file does not say that it is for that one.
#[apply(in_version_1)]
#[test]
fn a_word_proves_nothing_about_an_older_builds_key_file() {
    let mut cluster = anchored();
    cluster.run(1_000);
    cluster.say_farewell(0);
    cluster.anchor(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    cluster.vouch_for_disk(0);
    joins(&mut cluster, 0);

    cluster.undate_key(0);
    cluster.vouch_for_disk(0);
    for _start in 0..2 {
        assert!(cluster.run_until(60_000, |it| it.is_running(0)));
        assert_eq!(cluster.validator(0).safety().proved_enrolled_after(), None);
        assert!(!cluster.run_until(30_000, |it| it.is_voting(0)));
        cluster.crash(0);
        cluster.start(0);
    }
}

/// Bug Z1860. The standby takes its fence, and then the first process helps to certify a payment, and stops.
#[apply(in_both_versions)]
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

/// Bug Z2160. The standby is cut off only once it has signed its tenure, which outranks the first process's for ever.
#[apply(in_version_1)]
#[test]
fn so_does_one_whose_tenure_reached_its_peers_late() {
    for is_killed in [false, true] {
        let mut cluster = honest_cluster();
        let standby = empty_twin(&mut cluster);
        cluster.start(standby);
        assert!(cluster.run_until(60_000, |it| {
            it.is_running(standby) && it.validator(standby).safety().tenure_of(0).is_some()
        }));
        recovers_what_is_signed_during_a_cut(&mut cluster, standby, is_killed);
    }
}

#[apply(in_both_versions)]
#[test]
fn a_fence_that_passes_within_a_tick_ends_a_recovery_all_the_same() {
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
#[apply(in_version_1)]
#[test]
fn of_two_that_recover_together_one_gives_way_before_either_votes() {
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
        let left = [0, twin].into_iter().filter(|&it| !cluster.has_yielded(it));
        let [winner] = Vec::from_iter(left)[..] else {
            panic!("both or neither gave way");
        };
        cluster.start(LIAR);
        joins(&mut cluster, winner);
    }
}

/// Bug Z1718. The twin is on a second primary, with a clock that is a little ahead.
#[apply(in_version_1)]
#[test]
fn an_anchored_process_that_gave_way_takes_its_operators_word_at_once() {
    let mut cluster = anchored();
    cluster.crash(LIAR);
    cluster.run(10_000);
    let signed = anchored_tenure(&cluster, cluster.time(0).wall + 1_900);
    cluster.tell(0, 1..3, Request::Tenure(signed));
    assert!(cluster.run_until(6_000, |it| it.has_yielded(0)));

    cluster.accept_loss(0);
    cluster.vouch_for_disk(0);
    joins(&mut cluster, 0);
    cluster.run(10_000);
    bob_pays(&mut cluster, HONEST);
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);
}

/// Bug Z1677.
#[apply(in_both_versions)]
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
#[apply(in_both_versions)]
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
