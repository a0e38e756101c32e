//! Certified batches that wait for a predecessor take memory. Whoever sends them unasked must not thereby keep a
//! validator from settling its gateways' certificates, for it would soon stop voting. Nor may strangers take the room
//! for its gateways' reads.

use super::*;
use lantern_protocol::{
    Entry, MAX_QUERIES, Nonce, Query, Read,
    wire::{Reply, Request},
};

/// The room for parked entries. A batch takes a tenth of it.
const ROOM: usize = 1 << 20;
const RUN: u64 = 1_000;

/// Validator 2 has missed Alice's first run, and cannot fetch it. Returns her next forty, each certified in a batch.
fn a_victim_and_entries_that_it_must_park() -> (Cluster, Vec<Entry>) {
    let parameters = founding_of_four().network.parameters().clone();
    let founding = Founding::new(4, &[RUN, 100, 0, 0], parameters);
    let mut cluster = with_the_liar(Cluster::new(founding));
    cluster.conditions.parked_bytes = Some(ROOM);
    cluster.crash(2);
    cluster.start(2);
    cluster.conditions.parked_bytes = None;
    cluster.start(LIAR);
    [2, LIAR]
        .into_iter()
        .for_each(|validator| joins(&mut cluster, validator));
    for peer in [0, 1] {
        cluster.cut(2, peer);
        cluster.cut(LIAR, peer);
    }

    let mut entries = Vec::new();
    for nth in 0..=40 {
        let pay = |at| cluster.founding.transfer(ALICE, nth * RUN + at, ALICE, 1);
        let batch = cluster.batch(&Vec::from_iter((0..RUN).map(pay)));
        let entry = Entry::Batch(
            batch.batch.clone(),
            cluster.collect(&batch, &[0, 1], &[LIAR]),
        );
        [0, 1]
            .into_iter()
            .for_each(|voter| _ = cluster.deliver(voter, entry.clone()).unwrap());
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
    assert_eq!(
        cluster.account(2, SHOP).balance,
        10,
        "the certificate was dropped"
    );
}

#[test]
fn a_stranger_cannot_fill_the_room_for_parked_batches() {
    let (mut cluster, entries) = a_victim_and_entries_that_it_must_park();
    entries
        .into_iter()
        .for_each(|entry| _ = cluster.deliver(2, entry));
    the_victim_settles_a_gateways_certificate(&mut cluster);

    cluster.heal();
    assert!(cluster.run_until(10_000, |cluster| cluster.account(2, ALICE).next == 41 * RUN));
}

#[test]
fn a_byzantine_validators_feed_cannot_fill_the_room_for_parked_batches() {
    let (mut cluster, entries) = a_victim_and_entries_that_it_must_park();
    // The liar lists them all, but not the first transfer.
    entries
        .into_iter()
        .for_each(|entry| _ = cluster.deliver(LIAR, entry).unwrap());
    cluster.run(3_000);
    the_victim_settles_a_gateways_certificate(&mut cluster);
}

#[test]
fn a_laggard_whose_room_strangers_have_half_filled_still_parks_its_gateways_batches() {
    let (mut cluster, mut entries) = a_victim_and_entries_that_it_must_park();
    let last = entries.pop().unwrap();
    entries
        .into_iter()
        .for_each(|entry| _ = cluster.deliver(2, entry));
    assert!(cluster.deliver(2, last.clone()).is_err());

    // A validator with a queue takes a batch and its certificate together, as a delivery.
    cluster.list(cluster.client());
    assert!(cluster.deliver(2, last).is_ok());
}

fn read_of(cluster: &Cluster, queries: usize) -> Request {
    let query = Query {
        nonce: Nonce::default(),
        account: cluster.founding.address(ALICE),
    };
    Request::Read(Read::new(vec![query; queries]))
}

/// Sends validator 0 a read, then `flood`, and then the barriers. Returns whether it still answered.
fn a_read_outlasts(cluster: &mut Cluster, flood: impl Fn(&mut Cluster)) -> bool {
    let client = cluster.client();
    // Otherwise its peers would send it their barriers themselves, and it would answer before the flood.
    scatter(cluster);
    let id = cluster.tell(client, HONEST.iter().copied(), read_of(cluster, 1));
    let mut barriers = Vec::new();
    while let Some((_, Reply::ReadBarrier(barrier))) = cluster.await_reply(id, cluster.now() + 100)
    {
        barriers.push(barrier);
    }

    cluster.heal();
    flood(cluster);
    cluster.run(100);
    barriers
        .into_iter()
        .for_each(|barrier| _ = cluster.tell(client, [0], Request::AwaitBarriers(vec![barrier])));
    matches!(
        cluster.await_reply(id, cluster.now() + 2_000),
        Some((0, Reply::ReadResult(..)))
    )
}

#[test]
fn strangers_with_many_addresses_push_out_none_of_a_listed_gateways_reads() {
    let mut cluster = cluster();
    cluster.list(cluster.client());
    assert!(a_read_outlasts(&mut cluster, |cluster| {
        // The gateway has more reads open than any one stranger.
        (0..20).for_each(|_| _ = cluster.tell(cluster.client(), [0], read_of(cluster, 1)));
        cluster.run(5);
        for _ in 0..256 {
            let stranger = cluster.add_client();
            (0..10).for_each(|_| _ = cluster.tell(stranger, [0], read_of(cluster, 1)));
        }
    }));
}

#[test]
fn the_room_for_reads_is_counted_in_queries() {
    let mut cluster = cluster();
    let strangers = [(); 4].map(|()| cluster.add_client());
    let mut ids = Vec::new();
    for stranger in strangers {
        ids.extend((0..128).map(|_| cluster.tell(stranger, [0], read_of(&cluster, MAX_QUERIES))));
    }

    // They all arrive in one millisecond, so those that are pushed out are never marked.
    cluster.run(100);
    let marked = ids
        .into_iter()
        .filter(|&id| cluster.await_reply(id, cluster.now()).is_some())
        .count();
    assert!(
        (100..300).contains(&marked),
        "it held {marked} of 512 largest reads"
    );
}
