//! Each thing that a validator does, once, on a quiet cluster.

use lantern_protocol::{Parameters, wire::Delivery};
use lantern_sim::{Cluster, Founding};
use lantern_validator_rules::{Disk, Event};

const ALL: &[u16] = &[0, 1, 2, 3];

fn cluster() -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: 3_000,
        checkpoint_bytes: 4_000,
        chunk_accounts: 2,
        ..Default::default()
    };
    Cluster::new(Founding::new(4, &[100, 100, 0], parameters))
}

/// Waits until wallet 2 holds `balance` at every validator, and all of them vote.
fn settles(cluster: &mut Cluster, balance: u64) {
    let is_done = |cluster: &Cluster| {
        ALL.iter()
            .all(|&id| cluster.is_voting(id) && cluster.account(id, 2).balance == balance)
    };
    assert!(cluster.run_until(20_000, is_done));
    assert_eq!(cluster.violations(), [""; 0]);
}

fn pay_many(cluster: &mut Cluster, sequences: std::ops::Range<u64>, voters: &[u16]) {
    for sequence in sequences {
        cluster.pay(cluster.founding.transfer(0, sequence, 2, 1), voters);
        cluster.run(400);
    }
}

#[test]
fn a_validator_that_missed_a_payment_follows_the_others() {
    let mut cluster = cluster();
    cluster.pay(cluster.founding.transfer(0, 0, 2, 7), &[0, 1, 2]);
    settles(&mut cluster, 7);
    assert_eq!(cluster.count(3, Event::Fetched), 1);
}

#[test]
fn one_holder_is_enough_to_finish_a_transfer() {
    let mut cluster = cluster();
    cluster
        .vote(1, &cluster.batch(&[cluster.founding.transfer(0, 0, 2, 7)]))
        .unwrap();
    settles(&mut cluster, 7);
}

#[test]
fn a_read_sees_a_certificate_that_is_in_a_pocket() {
    let mut cluster = cluster();
    let batch = cluster.batch(&[cluster.founding.transfer(0, 0, 2, 7)]);
    let certificate = cluster.collect(&batch, &[0, 1], &[3]);
    assert_eq!(cluster.read(2, &[1, 2, 3]).unwrap().amount, 7);
    assert_eq!(
        cluster.deliver(0, Cluster::receipt(&batch, 0, &certificate)),
        Ok(Delivery::Settled)
    );
}

#[test]
fn the_whole_cluster_restarts() {
    let mut cluster = cluster();
    pay_many(&mut cluster, 0..30, ALL);
    ALL.iter().for_each(|&validator| cluster.crash(validator));
    ALL.iter().for_each(|&validator| cluster.start(validator));
    settles(&mut cluster, 30);
}

#[test]
fn a_wiped_validator_installs_a_checkpoint_and_votes_again() {
    let mut cluster = cluster();
    pay_many(&mut cluster, 0..30, ALL);
    assert!(cluster.disk(0).first() > 0, "the log is pruned");
    cluster.wipe(3);
    cluster.start(3);
    settles(&mut cluster, 30);
    assert!(cluster.count(3, Event::Installed) > 0);
    pay_many(&mut cluster, 30..31, &[1, 2, 3]);
}

#[test]
fn a_parked_transfer_outlives_pruning() {
    let mut cluster = cluster();
    // Honest voters would soon supply the predecessor, so this certificate has none of them.
    let batch = cluster.batch(&[cluster.founding.transfer(1, 1, 2, 50)]);
    let certificate = cluster.collect(&batch, &[], &[1, 2, 3]);
    assert_eq!(
        cluster.deliver(0, Cluster::receipt(&batch, 0, &certificate)),
        Ok(Delivery::Parked)
    );
    pay_many(&mut cluster, 0..30, ALL);
    ALL.iter().for_each(|&validator| cluster.crash(validator));
    ALL.iter().for_each(|&validator| cluster.start(validator));
    settles(&mut cluster, 30);
    cluster.pay(cluster.founding.transfer(1, 0, 2, 1), ALL);
    settles(&mut cluster, 81);
}

#[test]
fn peers_show_a_validator_that_its_disk_is_old() {
    let mut cluster = cluster();
    let backup = cluster.disk(3).clone();
    pay_many(&mut cluster, 0..3, ALL);
    cluster.roll_back(3, backup, false);
    cluster.start(3);
    settles(&mut cluster, 3);
    assert_eq!(cluster.count(3, Event::OldDisk), 1);
}
