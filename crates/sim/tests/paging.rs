//! Sizes that no seed reaches: feeds and reports of several pages, and the longest run.

use lantern_protocol::{MAX_RUN, Parameters, wire::MAX_PAGE};
use lantern_sim::{Cluster, Founding};

fn cluster(wallets: usize) -> Cluster {
    Cluster::new(Founding::new(
        4,
        &vec![10_000; wallets],
        Parameters::default(),
    ))
}

#[test]
fn a_validator_catches_up_over_several_pages_of_feed() {
    let mut cluster = cluster(2);
    let count = 2 * MAX_PAGE as u64 + 1;
    cluster.crash(3);
    for sequence in 0..count {
        cluster.pay(cluster.founding.transfer(0, sequence, 1, 1), &[0, 1, 2]);
    }
    cluster.start(3);
    assert!(cluster.run_until(10_000, |cluster| cluster.is_voting(3)));
    assert_eq!(cluster.account(3, 0).next, count);
}

#[test]
fn recovery_adopts_every_lock_of_a_report_of_several_pages() {
    const SENDERS: usize = 5_000;
    let mut cluster = cluster(SENDERS);
    // Two rivals for each slot, with two votes each, stay locked for ever.
    for (amount, voters) in [(1, [0, 1]), (2, [2, 3])] {
        let transfers: Vec<_> = (0..SENDERS)
            .map(|from| cluster.founding.transfer(from, 0, 0, amount))
            .collect();
        cluster.collect(&cluster.batch(&transfers), &voters, &[]);
    }
    cluster.wipe(3);
    cluster.start(3);
    assert!(cluster.run_until(20_000, |cluster| cluster.is_voting(3)));
    assert_eq!(cluster.validator(3).status().locked, SENDERS as u64);
}

#[test]
fn one_holder_finishes_the_longest_run() {
    let mut cluster = cluster(2);
    let run: Vec<_> = (0..MAX_RUN as u64)
        .map(|sequence| cluster.founding.transfer(0, sequence, 1, 1))
        .collect();
    cluster.vote(2, &cluster.batch(&run)).unwrap();
    let is_done = |cluster: &Cluster| {
        cluster
            .validators()
            .all(|id| cluster.validator(id).status().settled == MAX_RUN as u64)
    };
    assert!(cluster.run_until(20_000, is_done));
}
