//! What senders leave behind: abandoned transfers and frozen accounts. However much there is, it must not hold up a
//! read, and frozen accounts must not hold up the finishing of anybody else's transfer.

use super::*;
use lantern_protocol::{Millis, wire::Request};
use std::{collections::VecDeque, ops::Range};

/// The wallets from here on are a crowd. Every wallet starts with `BALANCE`.
const CROWD: usize = 4;
const BALANCE: u64 = 2_000;

fn cluster_of(validators: usize, crowd: usize) -> Cluster {
    Cluster::new(Founding::new(
        validators,
        &vec![BALANCE; CROWD + crowd],
        Parameters::default(),
    ))
}

/// Each of `senders` shows `holders` a payment of `amount` to itself, and then vanishes.
fn abandon(cluster: &mut Cluster, senders: Range<usize>, amount: u64, holders: &[ValidatorId]) {
    let pay_itself = |sender| cluster.founding.transfer(sender, 0, sender, amount);
    let transfers: Vec<_> = senders.map(pay_itself).collect();
    cluster.tell(
        cluster.client(),
        holders.iter().copied(),
        Request::Vote(cluster.batch(&transfers)),
    );
}

/// Alice crashes half way through paying the shop.
fn alice_crashes(cluster: &mut Cluster) {
    let payment = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 7)]);
    cluster.collect(&payment, &[0, 1], &[]);
}

/// How long the shop's read takes. It must count Alice's payment.
#[track_caller]
fn time_the_shops_read(cluster: &mut Cluster) -> Millis {
    let began = cluster.now();
    let balance = cluster.read(SHOP, ALL).expect("the read ends");
    assert_eq!(balance.amount, u128::from(BALANCE + 7));
    cluster.now() - began
}

#[test]
fn a_hundred_frozen_accounts_with_long_runs_delay_nobodys_finishing() {
    const FROZEN: usize = 100;
    let mut cluster = cluster_of(4, FROZEN);
    for wallet in CROWD..CROWD + FROZEN {
        let mut run: Vec<_> = (0..1_024)
            .map(|at| cluster.founding.transfer(wallet, at, wallet, 1))
            .collect();
        cluster.collect(&cluster.batch(&run), &[0, 1], &[]);
        run[0] = cluster.founding.transfer(wallet, 0, wallet, 2);
        cluster.collect(&cluster.batch(&run), &[2, 3], &[]);
    }
    cluster.run(120_000);

    alice_crashes(&mut cluster);
    assert!(
        cluster.run_until(1_500, |cluster| cluster.account(0, SHOP).balance
            == BALANCE + 7)
    );
}

#[test]
fn a_read_does_not_wait_for_a_lock_to_grow_overdue() {
    // Finishing goes by turns, so try each moment of one.
    for delay in (0..250).step_by(50) {
        let mut cluster = cluster_of(4, 0);
        cluster.run(delay);
        alice_crashes(&mut cluster);
        let took = time_the_shops_read(&mut cluster);
        assert!(took < 700, "the read took {took} ms");
    }
}

#[test]
fn a_read_does_not_wait_behind_other_abandoned_transfers() {
    const ABANDONED: usize = 24_000;
    let mut cluster = cluster_of(4, ABANDONED);
    for first in (CROWD..CROWD + ABANDONED).step_by(8_000) {
        abandon(&mut cluster, first..first + 8_000, 1, &[0, 1]);
    }
    cluster.run(1_000);

    alice_crashes(&mut cluster);
    let took = time_the_shops_read(&mut cluster);
    assert!(took < 1_000, "the read took {took} ms");
}

#[test]
fn senders_that_sit_on_their_certificates_delay_nobodys_finishing() {
    const STEPS: usize = 80;
    const SENDERS_PER_STEP: usize = 50;
    let mut cluster = cluster_of(4, STEPS * SENDERS_PER_STEP);
    let mut withheld = VecDeque::new();
    for step in 0..STEPS {
        // Each batch is contested, so that finishing cannot overtake its certificate.
        let senders = CROWD + step * SENDERS_PER_STEP..CROWD + (step + 1) * SENDERS_PER_STEP;
        abandon(&mut cluster, senders.clone(), 2, &[2, 3]);
        let transfers: Vec<_> = senders
            .map(|from| cluster.founding.transfer(from, 0, from, 1))
            .collect();
        withheld.push_back(cluster.collect(&cluster.batch(&transfers), &[0, 1], &[LIAR]));
        if withheld.len() > 30 {
            let certificate = withheld.pop_front().unwrap();
            cluster.tell(cluster.client(), [0, 1], Request::Certify(certificate));
        }

        // Meanwhile an honest gateway certifies promptly.
        let honest = cluster.batch(&[cluster.founding.transfer(BOB, step as u64, BOB, 1)]);
        let certificate = cluster.collect(&honest, ALL, &[]);
        cluster.tell(
            cluster.client(),
            ALL.iter().copied(),
            Request::Certify(certificate),
        );
        cluster.run(100);
    }

    alice_crashes(&mut cluster);
    assert!(
        cluster.run_until(1_500, |cluster| cluster.account(0, SHOP).balance
            == BALANCE + 7)
    );
}

#[test]
fn two_thousand_equivocators_a_second_hold_up_no_read_and_fill_no_feed() {
    const STEPS: usize = 80;
    const SENDERS_PER_STEP: usize = 200;
    let mut cluster = cluster_of(4, STEPS * SENDERS_PER_STEP);
    for step in 0..STEPS {
        let senders = CROWD + step * SENDERS_PER_STEP..CROWD + (step + 1) * SENDERS_PER_STEP;
        abandon(&mut cluster, senders.clone(), 1, &[0, 1]);
        abandon(&mut cluster, senders, 2, &[2, 3]);
        cluster.run(100);
    }

    alice_crashes(&mut cluster);
    let took = time_the_shops_read(&mut cluster);
    assert!(took < 1_000, "the read took {took} ms");

    cluster.run(2_000);
    for &validator in ALL {
        let status = cluster.validator(validator).status();
        assert_eq!(
            status.contested as usize,
            STEPS * SENDERS_PER_STEP,
            "every contest is found"
        );
        assert!(
            status.position.index < 1_000,
            "validator {validator} wrote {:?}",
            status.position
        );
    }
}

#[test]
fn three_thousand_crashes_a_second_are_each_finished_within_two_seconds() {
    const STEPS: usize = 150;
    const SENDERS_PER_STEP: usize = 300;
    const STEPS_ALLOWED: usize = 20;
    let mut cluster = cluster_of(10, STEPS * SENDERS_PER_STEP);
    [7, 8, 9].into_iter().for_each(|dark| cluster.crash(dark));
    cluster.run(2_000);

    for step in 0..STEPS + STEPS_ALLOWED {
        if step < STEPS {
            let first = CROWD + step * SENDERS_PER_STEP;
            let holders = [0, 1, 3].map(|offset| ((step + offset) % 7) as ValidatorId);
            abandon(&mut cluster, first..first + SENDERS_PER_STEP, 1, &holders);
        }
        if let Some(earlier) = step.checked_sub(STEPS_ALLOWED) {
            let mut senders =
                CROWD + earlier * SENDERS_PER_STEP..CROWD + (earlier + 1) * SENDERS_PER_STEP;
            assert!(
                senders.all(|sender| cluster.account(0, sender).next == 1),
                "step {earlier} is stuck"
            );
        }
        cluster.run(100);
    }
}

#[test]
fn finishing_piles_up_no_batches_for_validators_that_are_frozen() {
    const LOCKED: usize = 16_000;
    let mut cluster = cluster_of(4, LOCKED);
    [2, 3]
        .into_iter()
        .for_each(|validator| cluster.pause(validator, 8_000));
    for first in (CROWD..CROWD + LOCKED).step_by(8_000) {
        abandon(&mut cluster, first..first + 8_000, 1, &[0, 1]);
    }

    cluster.run(8_001);
    let waiting = cluster.count(2, Event::Voted);
    assert!(waiting <= 6, "{waiting} batches were waiting for it");
    assert!(
        cluster.run_until(15_000, |cluster| cluster.validator(2).status().settled
            == LOCKED as u64)
    );
}

#[test]
fn a_byzantine_holder_cannot_have_transfers_that_are_under_way_batched_again() {
    const STEPS: usize = 60;
    let mut cluster = cluster_of(4, STEPS);
    cluster.crash(LIAR);

    let mut under_way = VecDeque::new();
    for sender in CROWD..CROWD + STEPS {
        // The liar claims that each transfer is stuck: to validator 0 even before the gateway's batch arrives.
        let batch = cluster.batch(&[cluster.founding.transfer(sender, 0, SHOP, 1)]);
        cluster.tell(LIAR, [0], Request::Finish(batch.clone()));
        cluster.run(1);
        under_way.push_back(cluster.collect(&batch, HONEST, &[]));
        cluster.tell(LIAR, [1, 2], Request::Finish(batch));

        // The gateway is far away, so its certificates take 200 ms.
        cluster.run(45);
        if under_way.len() == 4 {
            let certificate = under_way.pop_front().unwrap();
            cluster.tell(
                cluster.client(),
                HONEST.iter().copied(),
                Request::Certify(certificate),
            );
        }
    }

    let batches: u64 = HONEST
        .iter()
        .map(|&validator| cluster.count(validator, Event::Finished))
        .sum();
    assert_eq!(batches, 0);
}

#[test]
fn a_byzantine_validator_that_keeps_asking_for_votes_on_a_transfer_does_not_put_off_its_finishing()
{
    for delay in (0..3_000).step_by(500) {
        let mut cluster = cluster_of(4, 0);
        cluster.crash(LIAR);
        cluster.run(2_000 + delay);

        let payment = cluster.founding.transfer(ALICE, 0, SHOP, 7);
        let began = cluster.now();
        while cluster.account(0, SHOP).balance == BALANCE {
            assert!(
                cluster.now() < began + 1_300,
                "begun after {delay} ms, it is still stuck"
            );
            cluster.tell(
                LIAR,
                HONEST.iter().copied(),
                Request::Vote(cluster.batch(&[payment])),
            );
            cluster.run(50);
        }
    }
}
