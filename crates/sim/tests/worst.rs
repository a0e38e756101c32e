//! The worst liar really does what it claims. Otherwise a run that survives it would prove nothing.

use lantern_protocol::{
    Parameters, SignedBatch, ValidatorId,
    wire::{Reply, Request},
};
use lantern_sim::{Cluster, Founding, liars::Kind};
use lantern_validator_rules::Event;
use std::collections::BTreeSet;

const HONEST: [ValidatorId; 3] = [0, 1, 2];
const LIAR: ValidatorId = 3;
const SENDERS: usize = 100;

fn cluster() -> Cluster {
    let mut cluster = Cluster::new(Founding::new(4, &[100; SENDERS], Parameters::default()));
    cluster.corrupt(LIAR, Some(Kind::Worst));
    cluster.run(1_000);
    cluster
}

/// A batch in which every wallet pays `amount`.
fn batch(cluster: &Cluster, amount: u64) -> SignedBatch {
    let transfers: Vec<_> = (0..SENDERS)
        .map(|wallet| cluster.founding.transfer(wallet, 0, 0, amount))
        .collect();
    cluster.batch(&transfers)
}

#[test]
fn it_refuses_a_few_or_all_or_falls_silent_and_fakes_its_queue() {
    let mut cluster = cluster();
    let mut refused = BTreeSet::new();
    let mut queues = BTreeSet::new();
    for _ in 0..20 {
        // It keeps a batch back every half second, so this one is not answered.
        cluster.tell(cluster.client(), [LIAR], Request::Vote(batch(&cluster, 1)));
        cluster.run(50);
        refused.insert(match cluster.ask(LIAR, Request::Vote(batch(&cluster, 1))) {
            Some(Reply::Vote { vote, .. }) => Some(vote.shortfalls.len()),
            _ => None,
        });
        if let Some(Reply::Status(status)) = cluster.ask(LIAR, Request::Status) {
            queues.insert(status.queue_ms);
        }
        cluster.run(400);
    }

    assert!(matches!(
        Vec::from_iter(refused)[..],
        [None, Some(10..40), Some(SENDERS)]
    ));
    assert_eq!(Vec::from_iter(queues), [0, 3_000]);
}

#[test]
fn in_a_backlog_it_rejects_batches_so_as_not_to_vouch_for_them() {
    let mut cluster = cluster();
    let gateway = cluster.client();
    let signed = batch(&cluster, 1);
    let certificate = cluster.collect(&signed, &HONEST, &[]);
    cluster.run(1_000);
    cluster.tell(gateway, [LIAR], Request::Certify(certificate));
    cluster.tell(gateway, [LIAR], Request::Vote(batch(&cluster, 1)));
    cluster.run(50);

    assert!(cluster.vote(LIAR, &batch(&cluster, 1)).is_err());
}

#[test]
fn it_votes_late_before_a_status() {
    let mut cluster = cluster();
    let kept = cluster.tell(cluster.client(), [LIAR], Request::Vote(batch(&cluster, 1)));
    assert!(cluster.await_reply(kept, cluster.now() + 5_500).is_none());

    cluster.ask(LIAR, Request::Status);
    assert!(matches!(
        cluster.await_reply(kept, cluster.now() + 100),
        Some((LIAR, Reply::Vote { .. }))
    ));
}

#[test]
fn it_keeps_every_floor_rising() {
    let mut cluster = cluster();
    for _ in 0..3 {
        let stale = batch(&cluster, 1);
        cluster.run(8_200);
        assert!(HONEST.iter().all(|&id| cluster.vote(id, &stale).is_err()));
    }
}

#[test]
fn it_keeps_every_peers_floor_rising() {
    let mut cluster = cluster();
    for _ in 0..3 {
        let stale = batch(&cluster, 1);
        let before = HONEST.map(|id| cluster.validator(id).safety().floor(LIAR));
        cluster.run(20_000);
        for (id, before) in HONEST.into_iter().zip(before) {
            assert!(cluster.validator(id).safety().floor(LIAR) > before);
            assert!(cluster.vote(id, &stale).is_err());
        }
    }
}

#[test]
fn it_makes_every_peer_batch_what_it_overhears() {
    let mut cluster = cluster();
    cluster.ask(LIAR, Request::Vote(batch(&cluster, 1)));
    cluster.run(2_000);

    // No client showed the batch to an honest validator.
    assert!(
        HONEST
            .into_iter()
            .all(|id| cluster.count(id, Event::Voted) > 0)
    );
}

#[test]
fn it_sends_a_gateway_signatures_to_check_and_requests_to_relay() {
    let mut cluster = cluster();
    let gateway = cluster.client();
    let signed = batch(&cluster, 1);
    let certificate = cluster.collect(&signed, &HONEST, &[]);
    let offer = cluster.tell(gateway, [LIAR], cluster.offer_to_relay());
    for _ in 0..3 {
        cluster.tell(gateway, [LIAR], Request::Vote(signed.clone()));
        cluster.tell(gateway, [LIAR], Request::Certify(certificate.clone()));
        cluster.run(200);
    }

    let end = cluster.now() + 500;
    assert!(
        matches!(cluster.await_reply(0, end), Some((LIAR, Reply::AccountInfo(look))) if !look.locks.is_empty())
    );
    assert!(matches!(
        cluster.await_reply(offer, end),
        Some((LIAR, Reply::Relayed(_)))
    ));
}
