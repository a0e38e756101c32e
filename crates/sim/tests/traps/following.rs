//! Catching up.

use super::*;
use lantern_protocol::{
    Entry,
    wire::{Refusal, Reply, Request},
};

#[test]
fn two_certificates_for_one_batch_can_cover_different_transfers() {
    let mut cluster = cluster();
    scatter(&mut cluster);
    // Validator 0 cannot accept Alice's transfer, and validator 1 cannot accept Bob's.
    cluster.vote(0, &cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 1)])).unwrap();
    cluster.vote(1, &cluster.batch(&[cluster.founding.transfer(BOB, 0, RIVAL, 1)])).unwrap();
    let batch = cluster.batch(&[ALICE, BOB].map(|sender| cluster.founding.transfer(sender, 0, SHOP, 10)));
    for voter in [0, 1] {
        let certificate = cluster.collect(&batch, &[voter, 2], &[LIAR]);
        cluster.deliver(voter, Entry::Batch(batch.batch.clone(), certificate)).unwrap();
        assert_eq!(cluster.account(voter, SHOP).balance, 10);
    }
    cluster.heal();
    settles(&mut cluster, HONEST, SHOP, 20);
}

#[test]
fn a_missed_credit_reaches_a_validator_that_can_reach_no_other() {
    let mut cluster = cluster();
    scatter(&mut cluster);
    let credit = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[credit], &[0, 1]);
    for voter in [0, 1] {
        cluster.deliver(voter, receipt.clone()).unwrap();
    }
    let debit = cluster.founding.transfer(SHOP, 0, RIVAL, 10);
    cluster.run(5_000);
    assert_eq!(cluster.vote(2, &cluster.batch(&[debit])).unwrap().1, [Refusal::Unfunded { available: 0 }]);

    // The client carries letters, which it cannot forge and need not read.
    let (client, end) = (cluster.client(), cluster.now() + 5_000);
    let offer = cluster.tell(client, [2], Request::Relay);
    while let Some((_, Reply::Letter(letter))) = cluster.await_reply(offer, end) {
        if letter.statement.to != LIAR
            && let Some(Reply::Letter(answer)) = cluster.ask(letter.statement.to, Request::Letter(letter))
        {
            cluster.tell(client, [2], Request::Letter(answer));
        }
    }
    cluster.pay(debit, HONEST);
}
