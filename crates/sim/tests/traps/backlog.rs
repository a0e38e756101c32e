//! Finishing must not feed a backlog, and must not take stuck transfers for one.

use super::*;
use lantern_protocol::{
    Millis,
    wire::{Delivery, Reply, Request, RequestError},
};
use std::ops::Range;

/// Shows one validator a payment from each of `senders`, and tells nobody the vote.
fn abandon(cluster: &mut Cluster, senders: Range<usize>) {
    let transfers: Vec<_> = senders
        .map(|sender| cluster.founding.transfer(sender, 0, 0, 1))
        .collect();
    cluster.tell(
        cluster.client(),
        [0],
        Request::Vote(cluster.batch(&transfers)),
    );
}

#[test]
fn a_backlog_that_builds_for_two_seconds_is_not_overdue() {
    let mut cluster = Cluster::new(Founding::new(4, &[100; 30_000], Parameters::default()));
    for first in (0..30_000).step_by(1_500) {
        abandon(&mut cluster, first..first + 1_500);
        cluster.run(100);
    }
    assert_eq!(cluster.count(0, Event::Overdue), 0);
    assert!(
        cluster.run_until(4_000, |cluster| cluster.count(0, Event::Overdue) > 0),
        "but it is in the end"
    );
}

#[test]
fn many_transfers_that_are_stuck_at_once_are_overdue_as_soon_as_one_would_be() {
    let mut cluster = Cluster::new(Founding::new(4, &[100; 4_000], Parameters::default()));
    abandon(&mut cluster, 0..4_000);
    assert!(cluster.run_until(1_100, |cluster| cluster.count(0, Event::Overdue) > 0));
}

/// Validator 2 missed a payment, holds a lock on another, and says that its queue is `behind`. Returns how long it
/// takes to fetch the one, and to hand over the other.
fn fetches_and_finishes_after(behind: Millis) -> [Millis; 2] {
    let mut cluster = cluster();
    cluster.run(2_000);
    cluster.fall_behind(2, behind);
    let start = cluster.now();
    let missed = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[missed], &[0, 1]);
    cluster.deliver(0, receipt).unwrap();
    cluster
        .vote(
            2,
            &cluster.batch(&[cluster.founding.transfer(BOB, 0, SHOP, 10)]),
        )
        .unwrap();

    let times = [Event::Fetched, Event::Overdue].map(|event| {
        assert!(cluster.run_until(10_000, |cluster| cluster.count(2, event) > 0));
        cluster.now() - start
    });
    settles(&mut cluster, HONEST, SHOP, 20);
    times
}

#[test]
fn what_may_be_in_its_own_queue_is_neither_fetched_nor_finished_but_not_for_ever() {
    for (behind, expected) in [
        (0, 0..1_200),
        (2_000, 2_000..3_200),
        (Millis::MAX, 3_000..4_200),
    ] {
        let times = fetches_and_finishes_after(behind);
        assert!(
            times.iter().all(|time| expected.contains(time)),
            "{behind} ms behind: {times:?}"
        );
    }
}

#[test]
fn a_validator_that_does_not_vote_yet_does_not_wait_for_its_own_queue() {
    let [prompt, behind] = [0, Millis::MAX].map(|behind| {
        let mut cluster = honest_cluster();
        cluster.run(2_000);
        cluster.crash(3);
        cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 10), HONEST);
        cluster.run(100);
        cluster.start(3);
        cluster.fall_behind(3, behind);
        let start = cluster.now();
        assert!(cluster.run_until(10_000, |cluster| cluster.is_voting(3)));
        assert_eq!(cluster.account(3, SHOP).balance, 10);
        cluster.now() - start
    });
    assert_eq!(behind, prompt);
}

/// The bytes of the relayed messages that a validator with stuck transfers writes in four seconds, while all its peers are
/// silent. Checks that they are within its allowance, and returns that too.
fn relayed_bytes_among(validators: ValidatorId) -> (usize, usize) {
    // Its part of the postage, in bytes a millisecond, and a second's worth of debt.
    let rate = 32_768 / usize::from(validators);
    let span = 4_000;
    let allowance = rate * (span as usize + 1_000);
    let mut cluster = Cluster::new(Founding::new(
        validators.into(),
        &[100; 4_000],
        Parameters::default(),
    ));
    (1..validators).for_each(|peer| cluster.crash(peer));
    cluster.run(4_000);
    abandon(&mut cluster, 0..4_000);
    let mut costs = Vec::new();

    // An offer that is renewed must not renew the allowance.
    for _ in 0..span / 500 {
        let offer = cluster.tell(cluster.client(), [0], cluster.offer_to_relay());
        let end = cluster.now() + 500;
        while let Some((_, Reply::Relayed(relayed))) = cluster.await_reply(offer, end) {
            costs.push(128 + relayed.statement.payload.len());
        }
    }

    let spent = costs.iter().sum::<usize>();
    let dearest = costs.iter().max().unwrap();
    assert!(spent < allowance + dearest, "{spent} bytes, of {allowance}");
    (spent, allowance)
}

#[test]
fn a_validator_writes_no_more_relayed_requests_than_its_carrier_would_take() {
    relayed_bytes_among(16);
    // In a larger committee it has more to write than its part allows, and must use most of that.
    let (spent, allowance) = relayed_bytes_among(40);
    assert!(spent >= allowance / 2, "{spent} bytes, of {allowance}");
}

/// For 40 s, 1,500 transfers a second are left with two holders. Returns how many are locked at the end.
fn locked_after(mut upset: impl FnMut(&mut Cluster, usize) -> usize) -> u64 {
    let mut cluster = Cluster::new(Founding::new(4, &vec![100; 140_000], Parameters::default()));
    let mut sent = 0;
    for step in 0..400 {
        let senders = sent..sent + 150 + upset(&mut cluster, step);
        sent = senders.end;
        let transfers: Vec<_> = senders
            .map(|sender| cluster.founding.transfer(sender, 0, 0, 1))
            .collect();
        cluster.tell(
            cluster.client(),
            [0, 1],
            Request::Vote(cluster.batch(&transfers)),
        );
        cluster.run(100);
    }
    cluster.validator(0).status().locked
}

#[test]
fn finishing_keeps_up_after_a_small_burst() {
    assert!(locked_after(|_, step| if step < 10 { 600 } else { 0 }) < 10_000);
}

#[test]
fn finishing_keeps_up_after_a_large_burst() {
    assert!(locked_after(|_, step| if step < 20 { 600 } else { 0 }) < 10_000);
}

#[test]
fn finishing_keeps_up_after_a_pause() {
    let pause = |cluster: &mut Cluster, step| {
        if step == 30 {
            [2, 3]
                .into_iter()
                .for_each(|validator| cluster.pause(validator, 4_000));
        }
        0
    };
    assert!(locked_after(pause) < 10_000);
}

#[test]
fn finishing_keeps_up_with_twice_as_many_after_a_burst() {
    assert!(locked_after(|_, step| if step < 20 { 600 } else { 150 }) < 10_000);
}

#[test]
fn finishing_keeps_up_with_twice_as_many() {
    assert!(locked_after(|_, _| 150) < 10_000);
}

#[test]
fn a_laggard_with_no_room_to_park_stops_voting_before_its_locks_pile_up() {
    let mut cluster = Cluster::new(Founding::new(4, &vec![100; 48_001], Parameters::default()));
    cluster.conditions.parked_bytes = Some(1);
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    cluster.isolate(0);
    let hot = |cluster: &Cluster, sequence| cluster.founding.transfer(48_000, sequence, 0, 1);
    cluster.pay(hot(&cluster, 0), &[1, 2, 3]);

    let receipt = cluster.pay(hot(&cluster, 1), &[1, 2, 3]);
    assert_eq!(cluster.deliver(0, receipt), Ok(Delivery::Parked));
    (0..12).for_each(|batch| abandon(&mut cluster, 4_000 * batch..4_000 * (batch + 1)));
    cluster.run(100);
    assert_eq!(cluster.validator(0).status().locked, 36_000);
    assert_eq!(
        cluster.validator(0).rejects_batches(),
        Some(RequestError::Busy)
    );
    cluster.heal();
    assert!(cluster.run_until(10_000, |cluster| {
        cluster.validator(0).rejects_batches().is_none()
    }));
}
