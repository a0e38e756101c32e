//! How fast a validator that is far behind fetches, over long links and beside liars. Time is simulated.

use lantern_protocol::{Certificate, Entry, Millis, Parameters, Shortfall, Vote, wire::Request};
use lantern_sim::{Cluster, Founding, liars::Kind};
use lantern_validator_rules::Event;

const VALIDATORS: usize = 16;
const LAGGARD: u16 = 0;
const RUNS: usize = 3;

/// The laggard is down while the others settle so many `batches`, each by as many `certificates`.
fn missed(batches: usize, certificates: usize) -> Cluster {
    let mut cluster = Cluster::new(Founding::new(
        VALIDATORS,
        &[10_000; RUNS],
        Parameters::default(),
    ));
    cluster.crash(LAGGARD);

    let founding = cluster.founding.clone();
    for sequence in 0..batches as u64 {
        let transfers: Vec<_> = (0..RUNS)
            .map(|from| founding.transfer(from, sequence, from, 1))
            .collect();
        let batch = cluster.batch(&transfers).batch;
        let header = batch.header();
        let votes: Vec<_> = (1..=founding.network.quorum() as u16)
            .map(|voter| founding.blind_vote(voter, &header))
            .collect();
        for covered in RUNS + 1 - certificates..=RUNS {
            let short = (covered..RUNS)
                .map(|run| Shortfall {
                    run: run as u16,
                    accepted: 0,
                })
                .collect();
            let mut votes = votes.clone();
            votes[0] = Vote::new(&founding.network, 1, &founding.keys[1], &header, short);
            let entry = Entry::Batch(batch.clone(), Certificate { header, votes });
            cluster.tell(
                cluster.client(),
                1..VALIDATORS as u16,
                Request::Deliver(entry),
            );
        }
        cluster.run(1);
    }
    cluster.run(1_000);
    cluster
}

/// How long the laggard takes to join, with so many liars that list entries and never send them.
fn joins_after(cluster: &mut Cluster, liars: u16) -> Millis {
    for liar in 1..=liars {
        cluster.corrupt(liar, Some(Kind::Stalls));
    }
    cluster.run(2_000);
    cluster.conditions.latency = 150;
    let start = cluster.now();
    cluster.start(LAGGARD);
    assert!(cluster.run_until(200_000, |cluster| cluster.is_voting(LAGGARD)));
    assert_eq!(
        cluster.validator(LAGGARD).status().settled,
        cluster.validator(15).status().settled
    );
    cluster.now() - start
}

#[test]
fn liars_that_stall_on_the_oldest_entries_do_not_stop_it_reading_on() {
    let [alone, beside_liars] = [0, 5].map(|liars| joins_after(&mut missed(12_000, 1), liars));
    assert!(
        beside_liars < 2 * alone,
        "{beside_liars} ms, against {alone}"
    );
}

#[test]
fn a_batch_that_was_certified_by_degrees_is_fetched_once() {
    let mut cluster = missed(1_000, RUNS);
    joins_after(&mut cluster, 0);
    assert!(
        cluster.count(LAGGARD, Event::Fetched) < 1_050,
        "{}",
        cluster.count(LAGGARD, Event::Fetched)
    );
}
