//! Z5503 and Z5505. What finishing takes of a validator whose gateways wait, and what it leaves alone.

use super::*;
use lantern_protocol::{Millis, SignedBatch, wire::Request};

const SENDERS: usize = 1_000;

/// Validator 3 is dark, and gateways `wait` for each of `slow`.
fn with_slow(slow: &[ValidatorId], wait: Millis) -> Cluster {
    let mut cluster = Cluster::new(Founding::new(4, &[2_000; SENDERS], Parameters::default()));
    cluster.crash(3);
    slow.iter().for_each(|&id| cluster.fall_behind(id, wait));
    cluster.run(2_000);
    cluster
}

fn payments(cluster: &Cluster) -> SignedBatch {
    let pay_itself = |sender| cluster.founding.transfer(sender, 0, sender, 1);
    cluster.batch(&Vec::from_iter((0..SENDERS).map(pay_itself)))
}

/// How long so many transfers take to settle at validator 0, from the first to the last.
fn time_to_settle(cluster: &mut Cluster, count: usize) -> Millis {
    let settled = |cluster: &Cluster| cluster.validator(0).status().settled as usize;
    assert!(cluster.run_until(3_000, |cluster| settled(cluster) > 0));
    let began = cluster.now();
    assert!(cluster.run_until(20_000, |cluster| settled(cluster) == count));
    cluster.now() - began
}

#[test]
fn a_slow_holder_hands_over_a_little_at_a_time() {
    let [calm, slow] = [0, 50].map(|wait| {
        let mut cluster = with_slow(&[0], wait);
        cluster.vote(0, &payments(&cluster)).unwrap();
        time_to_settle(&mut cluster, SENDERS)
    });
    assert!(calm <= 200, "{calm} ms");
    assert!((1_000..3_000).contains(&slow), "{slow} ms");
}

#[test]
fn a_slow_holder_leaves_to_another_what_both_hold() {
    let mut cluster = with_slow(&[0], 50);
    cluster.collect(&payments(&cluster), &[0, 1], &[]);
    assert!(cluster.run_until(1_300, |it| it.validator(0).status().locked == 0));
    assert_eq!(cluster.count(0, Event::Overdue), 0);
}

#[test]
fn a_slow_collector_takes_little_of_what_it_is_handed() {
    let taken = [0, 50].map(|wait| {
        let mut cluster = with_slow(&[0], wait);
        cluster.tell(1, [0], Request::Finish(payments(&cluster)));
        cluster.run(500);
        let status = cluster.validator(0).status();
        status.settled + status.locked
    });
    assert_eq!(taken, [SENDERS as u64, 64]);
}

#[test]
fn a_long_run_is_finished_though_all_are_slow() {
    let mut cluster = with_slow(HONEST, 50);
    let run = (0..300).map(|sequence| cluster.founding.transfer(0, sequence, 0, 1));
    (cluster.vote(0, &cluster.batch(&Vec::from_iter(run)))).unwrap();
    time_to_settle(&mut cluster, 300);
}

/// Bug Z7560.
#[test]
fn a_flood_is_finished_in_time_however_long_its_holders_are_slow() {
    for slow in [HONEST, &[0]] {
        let mut cluster = with_slow(slow, 50);
        for first in (0..SENDERS).step_by(100) {
            let slots = (first..first + 100).flat_map(|id| (0..30).map(move |nth| (id, nth)));
            let pay = |(sender, nth)| cluster.founding.transfer(sender, nth, sender, 1);
            let batch = cluster.batch(&Vec::from_iter(slots.map(pay)));
            cluster.vote(0, &batch).unwrap();
        }
        let began = cluster.now();
        cluster.run_until(60_000, |it| it.validator(0).status().settled == 30_000);
        let took = cluster.now() - began;
        assert!(took < 15_000, "it took {took} ms");
    }
}

#[test]
fn a_hand_over_that_waited_in_a_liars_queue_settles_nothing() {
    let settled = [5_000, 11_000].map(|age| {
        let mut cluster = with_slow(&[], 0);
        let batch = payments(&cluster);
        cluster.run(age);
        cluster.tell(1, [0], Request::Finish(batch));
        cluster.run(3_000);
        cluster.validator(0).status().settled
    });
    assert_eq!(settled, [SENDERS as u64, 0]);
}
