//! Taking news on credit costs nothing when validators are only dark, slow, cut off or restarted.

use lantern_core::validator::{DiskPressure, Event};
use lantern_protocol::{
    Batch, Certificate, Digest, Entry, MAX_RUN, Millis, Parameters, Transfer, ValidatorId,
    wire::{Request, RequestError},
};
use lantern_sim::{Cluster, Founding};
use std::sync::Arc;

const TURN: Millis = 3_000;
const RUN: u64 = MAX_RUN as u64;

/// Forty longest runs are 15 MiB: thirty times a peer's credit, and twice the strangers'.
const RUNS: u64 = 40;

fn cluster(validators: usize, checkpoint_bytes: u64) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        checkpoint_bytes,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(validators, &[1 << 20], parameters));
    cluster.run(1_000);
    cluster
}

/// The certified run with this number. To save time its votes are signed here.
fn run(cluster: &Cluster, number: u64) -> Entry {
    let founding = &cluster.founding;
    let first = founding.transfer(0, 0, 0, 1).transfer;
    let sequences = number * RUN..(number + 1) * RUN;
    let transfers = sequences.map(|sequence| Transfer { sequence, ..first });
    let batch = Batch::new(1, transfers.collect(), Digest::default()).unwrap();
    let header = batch.header();
    let voters = 0..founding.network.quorum() as ValidatorId;
    let votes = voters.map(|id| founding.blind_vote(id, &header)).collect();
    Entry::Batch(Arc::new(batch), Certificate { header, votes })
}

/// Gives all the runs to `holders`, while no validator reaches another.
fn hand_out(cluster: &mut Cluster, holders: &[ValidatorId]) {
    cluster.validators().for_each(|id| cluster.isolate(id));
    cluster.run(4_000);
    for number in 0..RUNS {
        let entry = run(cluster, number);
        for &holder in holders {
            cluster.deliver(holder, entry.clone()).unwrap();
        }
    }
    cluster.run(100);
    cluster.conditions.latency = 150;
    cluster.heal();
}

#[track_caller]
fn spreads_within(cluster: &mut Cluster, limit: Millis) {
    let start = cluster.now();
    let is_current = |cluster: &Cluster| {
        let mut running = cluster.validators().filter(|&id| cluster.is_running(id));
        running.all(|id| cluster.is_voting(id) && cluster.account(id, 0).next == RUNS * RUN)
    };
    assert!(cluster.run_until(10 * limit, is_current), "it never spread");
    let took = cluster.now() - start;
    println!("{took} ms");
    assert!(took < limit, "it took {took} ms");
}

#[test]
fn following_goes_on_with_more_than_f_down() {
    let mut cluster = cluster(4, u64::MAX);
    [2, 3].into_iter().for_each(|id| cluster.crash(id));
    hand_out(&mut cluster, &[0]);
    spreads_within(&mut cluster, 4_000);
}

#[test]
fn a_laggard_needs_no_credit_for_what_the_others_hold() {
    let mut cluster = cluster(7, u64::MAX);
    [5, 6].into_iter().for_each(|id| cluster.crash(id));
    hand_out(&mut cluster, &[1, 2, 3, 4]);
    spreads_within(&mut cluster, 3_000);
}

#[test]
fn what_only_one_holds_spreads_beside_f_dark_validators() {
    let mut cluster = cluster(7, u64::MAX);
    [5, 6].into_iter().for_each(|id| cluster.crash(id));
    hand_out(&mut cluster, &[0]);
    spreads_within(&mut cluster, 20_000);
}

#[test]
fn and_does_when_all_have_just_restarted() {
    let mut cluster = cluster(4, u64::MAX);
    hand_out(&mut cluster, &[0]);
    cluster.validators().for_each(|id| cluster.crash(id));
    (0..3).for_each(|id| cluster.start(id));
    spreads_within(&mut cluster, 20_000);
}

/// One gateway, which is not even listed, has 150,000 payments a second certified. One validator is dark, and another is
/// too busy to follow anyone.
#[test]
fn honest_load_runs_up_no_debt() {
    let mut cluster = cluster(4, u64::MAX);
    cluster.crash(3);
    cluster.starve(2, 1_000);
    for first in (0..RUNS * RUN).step_by(1_024) {
        let pay = |sequence| cluster.founding.transfer(0, sequence, 0, 1);
        let batch = cluster.batch(&(first..first + 1_024).map(pay).collect::<Vec<_>>());
        let certificate = cluster.collect(&batch, &[0, 1, 2], &[]);
        cluster.tell(cluster.client(), 0..3, Request::Certify(certificate));
    }
    spreads_within(&mut cluster, 100);
    assert_eq!([0, 1, 2].map(|id| cluster.count(id, Event::Shed)), [0; 3]);
}

#[test]
fn a_stranger_that_outruns_the_feeds_must_wait_for_them() {
    let mut cluster = cluster(4, u64::MAX);
    let mut refusals = 0;
    for number in 0..RUNS {
        let entry = run(&cluster, number);
        while cluster.deliver(0, entry.clone()) == Err(RequestError::Busy) {
            refusals += 1;
            assert!(refusals < 100, "its credit is never repaid");
            cluster.run(100);
        }
    }
    assert!(refusals > 0);
    spreads_within(&mut cluster, 5_000);
}

/// Pays for so many turns. Every payment must be voted on at once.
fn pays_for(cluster: &mut Cluster, voters: &[ValidatorId], turns: u64) {
    let end = cluster.now() + turns * TURN;
    while cluster.now() < end {
        let next = cluster.account(voters[0], 0).next;
        cluster.pay(cluster.founding.transfer(0, next, 0, 1), voters);
        cluster.run(300);
    }
}

#[test]
fn f_validators_that_are_dark_or_out_of_room_cause_no_pause() {
    let mut cluster = cluster(10, 1_000);
    [7, 8].into_iter().for_each(|id| cluster.crash(id));
    cluster.cramp(9, DiskPressure::High);
    pays_for(&mut cluster, &[0, 1, 2, 3, 4, 5, 6], 200);
}

/// One validator is dark, and another computes no state.
#[test]
fn nor_do_checkpoints_that_fail_while_every_disk_has_room() {
    let mut cluster = cluster(4, 1_000);
    cluster.crash(3);
    cluster.stall_jobs(2, 100 * TURN);
    pays_for(&mut cluster, &[0, 1, 2], 50);
    assert_eq!(cluster.count(0, Event::Checkpointed), 0);
}

/// Validator 3 is dark, and validator 0 missed a payment while its disk was full. The other two hold it under different
/// entries, and have restarted since they passed over each other's.
#[test]
fn what_was_set_aside_settles_though_a_peer_has_forgotten_its_id() {
    const TURN: Millis = 30_000;
    let mut cluster = Cluster::new(Founding::new(4, &[100, 100], Parameters::default()));
    let founding = cluster.founding.clone();
    cluster.corrupt(3, None);
    cluster.crash(3);
    for sequence in 0..20 {
        cluster.pay(founding.transfer(1, sequence, 1, 1), &[0, 1, 2]);
    }
    cluster.cramp(0, DiskPressure::Full);

    for holder in [1, 2] {
        let batch = cluster.batch(&[founding.transfer(0, 0, 0, 1)]);
        let certificate = cluster.collect(&batch, &[1, 2], &[3]);
        cluster
            .deliver(holder, Entry::Batch(batch.batch, certificate))
            .unwrap();
    }
    cluster.run(6_000);
    let batch = cluster.batch(&[founding.transfer(1, 20, 1, 1)]);
    let certificate = cluster.collect(&batch, &[1, 2], &[3]);
    cluster.tell(cluster.client(), [1, 2], Request::Certify(certificate));
    cluster.run(6_000);
    [1, 2].into_iter().for_each(|id| cluster.crash(id));
    [1, 2].into_iter().for_each(|id| cluster.start(id));

    let is_quiet =
        |id, cluster: &Cluster| cluster.validator(id).rejects_batches() == Some(RequestError::Busy);
    assert!(cluster.run_until(10 * TURN, |cluster| is_quiet(1, cluster)
        && is_quiet(2, cluster)));
    loop {
        let wall = cluster.time(cluster.client()).wall;
        let turn = (wall + 1).next_multiple_of(TURN);
        cluster.run(turn + 100 - wall);
        if matches!(founding.network.proposer(turn + TURN), Some((1 | 2, _))) {
            break;
        }
    }

    cluster.cramp(0, DiskPressure::High);
    assert!(cluster.run_until(10_000, |cluster| cluster.account(0, 0).next == 1));
    assert!(cluster.run_until(TURN, |cluster| {
        cluster.validator(1).rejects_batches().is_none()
    }));
}
