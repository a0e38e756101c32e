//! Runs, prefixes and settling.

use super::*;
use lantern_protocol::{
    Entry, Invalid, Shortfall,
    wire::{Delivery, RequestError, VoteRefusal},
};

#[test]
fn a_later_transfer_is_never_certified_past_a_contested_one() {
    let mut cluster = cluster();
    scatter(&mut cluster);
    let [first, second] =
        [0, 1].map(|sequence| cluster.founding.transfer(ALICE, sequence, SHOP, 10));
    let other = cluster.founding.transfer(ALICE, 0, RIVAL, 10);
    cluster.collect(&cluster.batch(&[other]), &[1, 2], &[]);

    let batch = cluster.batch(&[first, second]);
    let (vote, refusals) = cluster.vote(1, &batch).unwrap();
    assert_eq!(
        vote.shortfalls[..],
        [Shortfall {
            run: 0,
            accepted: 0
        }]
    );
    assert_eq!(refusals, [VoteRefusal::Conflict(Box::new(other))]);

    let certificate = cluster.collect(&batch, HONEST, &[LIAR]);
    assert_eq!(
        Cluster::receipt(&batch, 1, &certificate).verify(&cluster.founding.network),
        Err(Invalid::Quorum)
    );

    // Nor can the second start a run of its own.
    assert_eq!(
        cluster.vote(0, &cluster.batch(&[second])).unwrap().1,
        [VoteRefusal::Gap { next: 0 }]
    );
}

#[test]
fn a_run_may_start_with_settled_transfers_only_if_they_are_the_ones_that_settled() {
    let mut cluster = cluster();
    let [first, second] =
        [0, 1].map(|sequence| cluster.founding.transfer(ALICE, sequence, SHOP, 10));
    cluster.pay(first, HONEST);

    let impostor = cluster.founding.transfer(ALICE, 0, RIVAL, 10);
    let (vote, refusals) = cluster
        .vote(0, &cluster.batch(&[impostor, second]))
        .unwrap();
    assert_eq!(
        (vote.shortfalls[0].accepted, refusals),
        (0, vec![VoteRefusal::Settled])
    );
    assert_eq!(
        cluster
            .vote(0, &cluster.batch(&[first, second]))
            .unwrap()
            .0
            .shortfalls[..],
        []
    );
}

#[test]
fn a_validator_whose_lock_was_beaten_never_signs_the_winner() {
    let mut cluster = cluster();
    scatter(&mut cluster);
    cluster
        .vote(
            2,
            &cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 10)]),
        )
        .unwrap();
    let winner = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[winner], &[0, 1]);

    assert_eq!(cluster.deliver(2, receipt), Ok(Delivery::Settled));
    assert_eq!(
        cluster.vote(2, &cluster.batch(&[winner])).unwrap().1,
        [VoteRefusal::Settled]
    );
}

#[test]
fn a_receipt_from_the_middle_of_a_run_settles_it_even_after_pruning() {
    let mut cluster = cluster();
    let run = [0, 1, 2].map(|sequence| cluster.founding.transfer(ALICE, sequence, SHOP, 10));
    cluster.pay(run[0], HONEST);

    // Validator 2 is locked to another second transfer, so the run can never be certified again.
    cluster
        .vote(
            2,
            &cluster.batch(&[cluster.founding.transfer(ALICE, 1, RIVAL, 10)]),
        )
        .unwrap();

    let receipt = pocket(&mut cluster, &run, &[0, 1]);
    prune(&mut cluster, HONEST, 3);
    for &validator in HONEST {
        cluster.crash(validator);
        cluster.start(validator);
    }
    joins(&mut cluster, 2);
    assert_eq!(cluster.account(0, SHOP).balance, 10);

    // To the one validator that knows nothing of the run.
    assert_eq!(cluster.deliver(2, receipt), Ok(Delivery::Settled));
    settles(&mut cluster, HONEST, SHOP, 30);
}

#[test]
fn a_debit_that_arrives_before_its_credit_is_parked_and_never_overdraws() {
    let mut cluster = honest_cluster();
    cluster.isolate(3);
    let credit = cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 10), HONEST);
    let debit = cluster.pay(cluster.founding.transfer(SHOP, 0, RIVAL, 10), HONEST);

    assert_eq!(cluster.deliver(3, debit.clone()), Ok(Delivery::Parked));
    assert_eq!(cluster.account(3, RIVAL).balance, 0);
    for receipt in [credit.clone(), credit, debit] {
        assert_eq!(cluster.deliver(3, receipt), Ok(Delivery::Settled));
    }
    assert_eq!(
        [ALICE, SHOP, RIVAL].map(|wallet| cluster.account(3, wallet).balance),
        [90, 0, 10]
    );
}

#[test]
fn an_overdraft_by_one_unit_holds_up_nothing_else_in_its_batch() {
    let mut cluster = cluster();
    let transfer = |from, sequence, amount| cluster.founding.transfer(from, sequence, SHOP, amount);
    let batch = cluster.batch(&[
        transfer(ALICE, 0, 60),
        transfer(ALICE, 1, 41),
        transfer(BOB, 0, 100),
    ]);
    assert_eq!(
        cluster.vote(0, &batch).unwrap().1,
        [VoteRefusal::Unfunded { available: 40 }]
    );

    let certificate = cluster.collect(&batch, HONEST, &[]);
    cluster
        .deliver(0, Entry::Batch(batch.batch, certificate))
        .unwrap();
    settles(&mut cluster, HONEST, SHOP, 160);
}

#[test]
fn paying_oneself_makes_no_money_and_cannot_fund_the_same_run() {
    let mut cluster = cluster();
    let run = [0, 1].map(|sequence| cluster.founding.transfer(ALICE, sequence, ALICE, 100));
    assert_eq!(
        cluster.vote(0, &cluster.batch(&run)).unwrap().1,
        [VoteRefusal::Unfunded { available: 0 }]
    );
    cluster.pay(run[0], HONEST);
    let account = cluster.account(0, ALICE);
    assert_eq!(
        (account.balance, account.debited, account.credited()),
        (100, 100, 200)
    );
}

#[test]
fn a_reserve_bounds_the_accounts_that_dust_can_open() {
    let mut cluster = Cluster::new(Founding::new(
        4,
        &[100, 100, 0],
        Parameters {
            reserve: 5,
            ..Default::default()
        },
    ));
    let dust = cluster.founding.transfer(ALICE, 0, SHOP, 4);
    assert_eq!(
        cluster.vote(0, &cluster.batch(&[dust])).unwrap().1,
        [VoteRefusal::Unopened]
    );
    cluster.pay(cluster.founding.transfer(BOB, 0, SHOP, 5), ALL);
    cluster.pay(dust, ALL);

    // The reserve cannot move on to open another.
    let onward = cluster.batch(&[cluster.founding.transfer(SHOP, 0, BOB, 5)]);
    assert_eq!(
        cluster.vote(0, &onward).unwrap().1,
        [VoteRefusal::Unfunded { available: 4 }]
    );
}

#[test]
fn a_payer_cannot_have_a_payment_certified_under_an_old_date() {
    let mut cluster = cluster();
    let backdated = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 10)]);
    let only_slow = cluster.batch(&[cluster.founding.transfer(BOB, 0, SHOP, 10)]);

    cluster.run(55_000);
    assert!(cluster.vote(0, &only_slow).is_ok());
    cluster.run(10_000);
    assert_eq!(cluster.vote(0, &backdated), Err(RequestError::Fenced));
}

#[test]
fn a_batch_is_not_too_old_while_it_is_within_the_genesis_bound_on_delay() {
    let parameters = Parameters {
        delay_ms: 90_000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100; 4], parameters));
    let slow = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 10)]);

    cluster.run(85_000);
    assert!(cluster.vote(0, &slow).is_ok());
    cluster.run(10_000);
    assert_eq!(cluster.vote(1, &slow), Err(RequestError::Fenced));
}
