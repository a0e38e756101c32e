//! Certified batches that wait for a predecessor take memory. Whoever sends them unasked must not thereby keep a
//! validator from settling its gateways' certificates, for it would soon stop voting.

use super::*;
use lantern_protocol::{Entry, wire::Request};

/// The room for parked entries. A padded batch takes a tenth of it.
const ROOM: usize = 1 << 20;
const PADDING: u64 = 1_000;

/// Validator 2 has missed Alice's first transfer, and cannot fetch it. Returns her next forty, each certified in a
/// batch that is padded with transfers that nobody accepts.
fn a_victim_and_entries_that_it_must_park() -> (Cluster, Vec<Entry>) {
    let mut cluster = cluster();
    cluster.conditions.parked_bytes = Some(ROOM);
    cluster.crash(2);
    cluster.start(2);
    cluster.conditions.parked_bytes = None;
    cluster.start(LIAR);
    [2, LIAR].into_iter().for_each(|validator| joins(&mut cluster, validator));
    for peer in [0, 1] {
        cluster.cut(2, peer);
        cluster.cut(LIAR, peer);
    }

    let padding: Vec<_> = (1..=PADDING).map(|at| cluster.founding.transfer(RIVAL, at, RIVAL, 1)).collect();
    let mut entries = Vec::new();
    for sequence in 0..=40 {
        let payment = [cluster.founding.transfer(ALICE, sequence, ALICE, 1)];
        let batch = cluster.batch(&[&padding[..], &payment].concat());
        let entry = Entry::Batch(batch.batch.clone(), cluster.collect(&batch, &[0, 1], &[LIAR]));
        [0, 1].into_iter().for_each(|voter| _ = cluster.deliver(voter, entry.clone()).unwrap());
        entries.push(entry);
    }
    entries.remove(0);
    (cluster, entries)
}

#[track_caller]
fn the_victim_settles_a_gateways_certificate(cluster: &mut Cluster) {
    assert!(cluster.validator(2).status().parked > 0);
    let batch = cluster.batch(&[cluster.founding.transfer(BOB, 0, SHOP, 10)]);
    let certificate = cluster.collect(&batch, HONEST, &[]);
    cluster.tell(cluster.client(), [2], Request::Certify(certificate));
    cluster.run(10);
    assert_eq!(cluster.account(2, SHOP).balance, 10, "the certificate was dropped");
}

#[test]
fn a_stranger_cannot_fill_the_room_for_parked_batches() {
    let (mut cluster, entries) = a_victim_and_entries_that_it_must_park();
    entries.into_iter().for_each(|entry| _ = cluster.deliver(2, entry));
    the_victim_settles_a_gateways_certificate(&mut cluster);

    cluster.heal();
    assert!(cluster.run_until(10_000, |cluster| cluster.account(2, ALICE).next == 41));
}

#[test]
fn nor_can_a_byzantine_validators_feed() {
    let (mut cluster, entries) = a_victim_and_entries_that_it_must_park();
    // The liar lists them all, but not the first transfer.
    entries.into_iter().for_each(|entry| _ = cluster.deliver(LIAR, entry).unwrap());
    cluster.run(3_000);
    the_victim_settles_a_gateways_certificate(&mut cluster);
}
