//! Finishing must not feed a backlog, and must not take stuck transfers for one.

use super::*;
use lantern_protocol::wire::Request;
use std::ops::Range;

/// Shows one validator a payment from each of `senders`, and tells nobody the vote.
fn abandon(cluster: &mut Cluster, senders: Range<usize>) {
    let transfers: Vec<_> = senders.map(|sender| cluster.founding.transfer(sender, 0, 0, 1)).collect();
    cluster.tell(cluster.client(), [0], Request::Vote(cluster.batch(&transfers)));
}

#[test]
fn a_backlog_that_builds_for_two_seconds_is_not_overdue() {
    let mut cluster = Cluster::new(Founding::new(4, &[100; 30_000], Parameters::default()));
    for first in (0..30_000).step_by(1_500) {
        abandon(&mut cluster, first..first + 1_500);
        cluster.run(100);
    }
    assert_eq!(cluster.count(0, Event::Overdue), 0);
    assert!(cluster.run_until(4_000, |it| it.count(0, Event::Overdue) > 0), "but it is in the end");
}

#[test]
fn many_transfers_that_are_stuck_at_once_are_overdue_as_soon_as_one_would_be() {
    let mut cluster = Cluster::new(Founding::new(4, &[100; 4_000], Parameters::default()));
    abandon(&mut cluster, 0..4_000);
    assert!(cluster.run_until(1_100, |it| it.count(0, Event::Overdue) > 0));
}
