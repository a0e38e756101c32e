//! Peers charge a validator for all that it sends, and its polls wait behind that. So liars must not make it send much.

use super::*;
use lantern_protocol::{
    Millis, Shortfall, Signed, Vote, decode, encode,
    wire::{RelayPayload, RelayedMessage, Reply, ReplyFrame, Request, VoteRefusal},
};
use lantern_validator_rules::{Disk, Record};

const SENDERS: usize = 2_048;

/// `validators`, of which `f` are liars that have each sender's first transfer in two versions.
fn with_rivals(validators: usize) -> (Cluster, ValidatorId, [Vec<SignedTransfer>; 2]) {
    let founding = Founding::new(validators, &[100; SENDERS], Parameters::default());
    let mut cluster = Cluster::new(founding);
    let liar = cluster.founding.network.quorum() as ValidatorId;
    for liar in liar..cluster.validators().end {
        cluster.corrupt(liar, None);
        cluster.crash(liar);
    }
    cluster.run(2_000);
    let rivals = [1, 2].map(|amount| {
        let pay_itself = |sender| cluster.founding.transfer(sender, 0, sender, amount);
        (0..SENDERS).map(pay_itself).collect()
    });
    (cluster, liar, rivals)
}

#[test]
fn a_collector_sends_everyone_only_a_few_of_the_proofs_that_liars_hand_it() {
    let (mut cluster, liar, rivals) = with_rivals(4);
    for transfers in &rivals {
        cluster.tell(liar, [0], Request::Finish(cluster.batch(transfers)));
    }
    cluster.run(300);

    let contested = |id| cluster.count(id, Event::Contested) as usize;
    assert_eq!(contested(0), SENDERS);
    assert!((1..200).contains(&contested(1)), "{}", contested(1));
}

#[test]
fn every_holder_still_learns_that_its_lock_is_contested() {
    let (mut cluster, _, rivals) = with_rivals(4);
    for (holders, transfers) in [0..2, 2..3].into_iter().zip(&rivals) {
        cluster.tell(
            cluster.client(),
            holders,
            Request::Vote(cluster.batch(transfers)),
        );
    }
    let knows_all =
        |cluster: &Cluster, id| cluster.validator(id).status().contested == SENDERS as u64;
    assert!(cluster.run_until(6_000, |cluster| {
        HONEST.iter().all(|&id| knows_all(cluster, id))
    }));
}

#[test]
fn a_collector_whose_peers_are_slow_to_answer_sends_them_less() {
    let (mut cluster, liar, [transfers, _]) = with_rivals(31);
    let (first, second) = transfers.split_at(SENDERS / 2);
    let voted = |cluster: &Cluster| cluster.validator(1).status().locked as usize;

    // Validator 2 is needed, and does not answer.
    cluster.pause(2, 10_000);
    cluster.tell(liar, [0], Request::Finish(cluster.batch(first)));
    cluster.run(500);
    assert_eq!(voted(&cluster), first.len());

    // Nobody else may hand validator 1 anything.
    (2..liar).for_each(|peer| cluster.isolate(peer));
    cluster.run(2_400);
    cluster.tell(liar, [0], Request::Finish(cluster.batch(second)));
    cluster.run(500);
    let sent = voted(&cluster) - first.len();
    assert!((1..second.len() / 2).contains(&sent), "it sent {sent}");
}

/// Each liar's vote completes the quorum for one more run, and every peer must verify each certificate whole. The first comes
/// so long `after` the batch.
fn votes_come_one_by_one(after: Millis) {
    const LIARS: u16 = 10;
    let (mut cluster, first_liar, [transfers, _]) = with_rivals(31);
    let founding = cluster.founding.clone();
    cluster.crash(1);
    cluster.run(2_000);
    let handed = cluster.batch(&transfers[..LIARS.into()]);
    cluster.tell(first_liar, [0], Request::Finish(handed));
    assert!(cluster.run_until(1_000, |cluster| cluster.count(2, Event::Voted) > 0));
    cluster.run(after);

    let disk = cluster.disk(2);
    let mut records = (disk.first()..).map_while(|index| disk.record(index));
    let header = records.find_map(|record| match decode(&record) {
        Ok(Record::Voted(signed, _)) => Some(signed.batch.header()),
        _ => None,
    });
    let header = header.unwrap();
    for nth in 0..LIARS {
        let liar = first_liar + nth;
        let key = &founding.keys[usize::from(liar)];
        let refused = (0..LIARS).filter(|&run| run != nth);
        let shortfalls = refused.map(|run| Shortfall { run, accepted: 0 }).collect();
        let reply = Reply::Vote {
            header,
            vote: Vote::new(&founding.network, liar, key, &header, shortfalls),
            refusals: vec![VoteRefusal::Unopened; usize::from(LIARS) - 1],
        };
        let payload = encode(&RelayPayload::Reply(ReplyFrame { id: 0, reply }));
        let message = RelayedMessage {
            generation: 0,
            to: 0,
            payload,
        };
        let relayed = Signed::new(&founding.network, liar, key, message);
        cluster.tell(cluster.client(), [0], Request::Relayed(relayed));
        cluster.run(50);
    }

    assert!(
        cluster.run_until(2_000, |cluster| cluster.validator(2).status().settled
            == u64::from(LIARS))
    );
    let sent = cluster.count(0, Event::Finished);
    assert!(sent <= 3, "it sent {sent}");
}

#[test]
fn liars_that_vote_one_by_one_get_only_a_few_certificates_sent() {
    votes_come_one_by_one(100);
}

/// They are in time, but the round ends before the collector would send again.
#[test]
fn votes_that_come_late_in_a_round_are_still_sent() {
    votes_come_one_by_one(2 * Parameters::default().delay_ms - 1_200);
}
