//! A validator that is killed at any instant comes back with every lock and every settled transfer.

use crate::{
    cluster::{ALL, Cluster, WALLETS},
    wire::batch,
};
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use lantern_protocol::{
    SignedBatch,
    wire::{Reply, Request, RequestError, VoteRefusal},
};
use rustix::process::Signal;
use std::collections::BTreeSet;

#[tokio::test]
async fn a_lock_that_one_validator_holds_survives_the_death_of_all() {
    let mut cluster = Cluster::new().await;
    cluster.pay(&ALL, &cluster.run(1, 0..100, 1)).await;
    assert_eq!(cluster.refusals(0, &cluster.run(2, 0..1, 5)).await, []);
    cluster.restart(&ALL).await;
    let refusals = cluster.refusals(0, &cluster.run(2, 0..1, 6)).await;
    assert!(matches!(
        refusals[..],
        [VoteRefusal::Conflict(_) | VoteRefusal::Settled]
    ));
    // Nobody is left to finish the locked transfer but the validators.
    cluster.assert_settled(&ALL, 101).await;
}

#[tokio::test]
async fn every_vote_that_was_heard_survives_a_kill_in_mid_stream() {
    let mut cluster = Cluster::new().await;
    for round in 0..8 {
        let senders = (1..WALLETS).filter(|sender| sender % 8 == round);
        let runs: Vec<_> = senders
            .map(|sender| (sender, batch(&cluster.run(sender, 0..200, 1))))
            .collect();
        // A busy machine sheds strangers' batches.
        let vote = async |(sender, batch): &(_, SignedBatch)| loop {
            match cluster.ask(0, Request::Vote(batch.clone())).await? {
                Reply::Rejected(RequestError::Busy) => {}
                reply => return matches!(reply, Reply::Vote { .. }).then_some(*sender),
            }
        };
        let mut voting: FuturesUnordered<_> = runs.iter().map(&vote).collect();

        // The other batches are then at every stage between the socket and the disk.
        let first = voting.next().await;
        cluster.signal(0, Signal::KILL);
        let rest: Vec<_> = voting.collect().await;
        cluster.restart(&ALL).await;

        let heard: Vec<_> = first.into_iter().chain(rest).flatten().collect();
        assert!(!heard.is_empty());
        for sender in heard {
            let rival = [
                cluster.run(sender, 0..199, 1),
                cluster.run(sender, 199..200, 2),
            ]
            .concat();
            assert_ne!(cluster.refusals(0, &rival).await, []);
        }

        assert_eq!(
            cluster.status(0).await.position.incarnation,
            0,
            "a crash is not damage"
        );
    }
}

#[tokio::test]
async fn an_equivocator_gets_at_most_one_certificate_across_restarts() {
    let mut cluster = Cluster::new().await;
    // Each sender shows its first transfer to one of the sixteen sets of validators.
    let rivals = |sender| [1, 2].map(|amount| batch(&cluster.run(sender, 0..1, amount)));
    let rivals: Vec<_> = (0..16).map(|set| rivals(set + 1)).collect();
    let mut voters = vec![[BTreeSet::new(), BTreeSet::new()]; 16];
    for (step, restarted) in [&ALL[..], &[0, 1], &[2], &[]].into_iter().enumerate() {
        let side = step % 2;
        for (set, id) in (0..16).flat_map(|set| ALL.map(|id| (set, id))) {
            if step > 0 || set >> id & 1 == 1 {
                let vote = cluster.vote(id, &rivals[set][side]).await;
                voters[set][side].extend(vote.filter(|(vote, _)| vote.covers(0, 0)).map(|_| id));
            }
        }
        cluster.restart(restarted).await;
    }

    // No validator signed both, and two quorums would share one.
    assert!(
        voters
            .iter()
            .all(|[first, second]| first.is_disjoint(second)),
        "{voters:?}"
    );
    assert!(
        voters[15][0].len() >= 3 && voters[0][1].len() >= 3,
        "either side can win: {voters:?}"
    );
}

#[tokio::test]
async fn a_restart_rejoins_and_catches_up_with_one_other_dark() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0]);
    cluster.pay(&[1, 2, 3], &cluster.run(1, 0..500, 1)).await;
    cluster.kill(&[3]);
    cluster.restart(&[0]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(1, 500..600, 1)).await;
    cluster.assert_settled(&[0, 1, 2], 600).await;
}
