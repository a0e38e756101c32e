//! Feeds and barriers that are pushed from peer to peer.

use super::*;
use lantern_protocol::{
    Nonce, Query, Read,
    wire::{Reply, Request},
};

/// Validator 1 is away, and the liar is up but never saw the batch that it signed. So only validator 0 holds the shop's payment.
fn with_one_holder() -> (Cluster, Receipt) {
    let mut cluster = cluster();
    cluster.start(LIAR);
    cluster.list(cluster.client());
    cluster.run(2_000);
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[payment], &[0, 1]);
    cluster.crash(1);
    (cluster, receipt)
}

/// Every such read has the same nonce, and no barrier of it is ever passed on.
fn begin_a_read(cluster: &mut Cluster) -> u64 {
    let queries = vec![Query {
        nonce: Nonce::default(),
        account: cluster.founding.address(SHOP),
    }];
    cluster.tell(cluster.client(), 0..4, Request::Read(Read::new(queries)))
}

/// What a quorum's results say that the shop was paid.
fn credits(cluster: &mut Cluster, read: u64) -> Vec<u128> {
    let end = cluster.now() + 3_000;
    let replies = std::iter::from_fn(|| cluster.await_reply(read, end));
    let results = replies.filter_map(|(_, reply)| match reply {
        Reply::ReadResult(counters, _) => Some(counters[0].credited),
        _ => None,
    });
    results.take(3).collect()
}

#[test]
fn a_listed_gateways_read_needs_no_second_request_and_misses_nothing() {
    let (mut cluster, _) = with_one_holder();
    let read = begin_a_read(&mut cluster);
    assert_eq!(credits(&mut cluster, read), [10; 3]);
}

#[test]
fn a_push_does_not_count_if_the_one_before_was_lost() {
    // A poll would mend the gap, so try at several moments between two.
    for delay in (0..250).step_by(50) {
        let (mut cluster, receipt) = with_one_holder();
        cluster.run(delay);
        cluster.isolate(0);
        cluster.deliver(0, receipt).unwrap();
        begin_a_read(&mut cluster);
        cluster.run(30);
        cluster.heal();

        let read = begin_a_read(&mut cluster);
        assert_eq!(credits(&mut cluster, read), [10; 3]);
    }
}

#[test]
fn a_read_with_a_used_nonce_gets_new_barriers() {
    let mut cluster = honest_cluster();
    cluster.list(cluster.client());
    cluster.run(2_000);
    let queries = vec![Query {
        nonce: Nonce::default(),
        account: cluster.founding.address(SHOP),
    }];
    let request = Request::Read(Read::new(queries));
    cluster.tell(cluster.client(), 0..3, request.clone());
    cluster.run(100);

    let read = cluster.tell(cluster.client(), [3], request);
    assert_eq!(credits(&mut cluster, read), [0; 0]);
}
