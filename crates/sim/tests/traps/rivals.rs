//! Two processes with validator 0's key, which share no anchor.

use super::{
    anchors::{anchored, bob_pays, votes_for},
    *,
};
use lantern_protocol::{Signed, wire::Request};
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

/// What is left of U2, W30a and W30b. It sees what it would if its peers' links had failed, and a sender reached a quorum.
#[test]
#[should_panic(expected = "a second vote")]
fn so_does_one_that_reaches_no_peer() {
    let mut cluster = honest_cluster();
    let twin = empty_twin(&mut cluster);
    cluster.isolate(0);
    only_the_twin_votes(&mut cluster, twin);
}

/// Bug Z1060.
#[test]
fn an_anchored_process_gives_way_to_a_twin_that_has_left_the_anchor() {
    let mut cluster = anchored();
    let twin = empty_twin(&mut cluster);
    cluster.leave_anchor(twin);
    only_the_twin_votes(&mut cluster, twin);
}

/// Bug W30b.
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
#[test]
fn a_key_file_for_an_anchor_that_the_key_has_left_is_barred() {
    let mut cluster = anchored();
    let standby = empty_twin(&mut cluster);
    for _ in 0..2 {
        let enrolment = cluster.validator(1).safety().tenure_of(0).unwrap();
        let farewell = enrolment.farewell(cluster.time(0).wall).unwrap();
        let founding = cluster.founding.clone();
        let signed = Signed::new(&founding.network, 0, &founding.keys[0], farewell);
        cluster.leave_anchor(0);
        cluster.tell(0, 1..4, Request::Tenure(signed));
        cluster.run(1_000);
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
