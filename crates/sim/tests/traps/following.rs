//! Catching up.

use super::*;
use lantern_protocol::{
    Entry, Signed,
    wire::{RelayedMessage, Reply, Request, VoteRefusal},
};

#[test]
fn two_certificates_for_one_batch_can_cover_different_transfers() {
    let mut cluster = cluster();
    scatter(&mut cluster);
    // Validator 0 cannot accept Alice's transfer, and validator 1 cannot accept Bob's.
    cluster
        .vote(
            0,
            &cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 1)]),
        )
        .unwrap();
    cluster
        .vote(
            1,
            &cluster.batch(&[cluster.founding.transfer(BOB, 0, RIVAL, 1)]),
        )
        .unwrap();

    let batch =
        cluster.batch(&[ALICE, BOB].map(|sender| cluster.founding.transfer(sender, 0, SHOP, 10)));
    for voter in [0, 1] {
        let certificate = cluster.collect(&batch, &[voter, 2], &[LIAR]);
        cluster
            .deliver(voter, Entry::Batch(batch.batch.clone(), certificate))
            .unwrap();
        assert_eq!(cluster.account(voter, SHOP).balance, 10);
    }
    cluster.heal();
    settles(&mut cluster, HONEST, SHOP, 20);
}

/// Validators that cannot reach each other, and a debit that validator 2 refuses for want of a credit.
fn a_missed_credit() -> (Cluster, SignedTransfer) {
    let mut cluster = cluster();
    scatter(&mut cluster);
    let credit = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[credit], &[0, 1]);
    for voter in [0, 1] {
        cluster.deliver(voter, receipt.clone()).unwrap();
    }
    let debit = cluster.founding.transfer(SHOP, 0, RIVAL, 10);
    cluster.run(5_000);
    assert_eq!(
        cluster.vote(2, &cluster.batch(&[debit])).unwrap().1,
        [VoteRefusal::Unfunded { available: 0 }]
    );
    (cluster, debit)
}

/// The client carries a relayed message from validator 2, and its answer. It cannot forge them, and need not read them.
fn carry(cluster: &mut Cluster, relayed: Signed<RelayedMessage>) {
    if relayed.statement.to != LIAR
        && let Some(Reply::Relayed(answer)) =
            cluster.ask(relayed.statement.to, Request::Relayed(relayed))
    {
        cluster.tell(cluster.client(), [2], Request::Relayed(answer));
    }
}

/// Bug A11.
#[test]
fn a_roll_call_ends_through_a_relay_though_its_validator_holds_all_the_votes_that_it_can() {
    let mut cluster = anchors::anchored();
    cluster.isolate(2);
    cluster.set_anchor_down(2, true);
    cluster.list(cluster.client());
    let batch = cluster.batch(&[cluster.founding.transfer(BOB, 0, BOB, 1)]);
    for _ in 0..20_000 {
        cluster.tell(cluster.client(), [2], Request::Vote(batch.clone()));
    }
    cluster.run(15_000);
    cluster.set_anchor_down(2, false);

    for _ in 0..4 {
        let offer = cluster.tell(cluster.client(), [2], cluster.offer_to_relay());
        let end = cluster.now() + 5_000;
        while let Some((_, Reply::Relayed(relayed))) = cluster.await_reply(offer, end) {
            carry(&mut cluster, relayed);
        }
    }
    anchors::bob_pays(&mut cluster, HONEST);
}

#[test]
fn a_missed_credit_reaches_a_validator_that_can_reach_no_other() {
    let (mut cluster, debit) = a_missed_credit();
    let offer = cluster.tell(cluster.client(), [2], cluster.offer_to_relay());
    let end = cluster.now() + 5_000;
    while let Some((_, Reply::Relayed(relayed))) = cluster.await_reply(offer, end) {
        carry(&mut cluster, relayed);
    }
    cluster.pay(debit, HONEST);
}

#[test]
fn a_missed_credit_arrives_even_if_only_the_first_relayed_request_of_each_offer_is_carried() {
    let (mut cluster, debit) = a_missed_credit();
    let end = cluster.now() + 10_000;
    while cluster.now() < end && cluster.account(2, SHOP).balance == 0 {
        if let Some(Reply::Relayed(relayed)) = cluster.ask(2, cluster.offer_to_relay()) {
            carry(&mut cluster, relayed);
        }
    }
    cluster.pay(debit, HONEST);
}
