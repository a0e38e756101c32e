//! An honest sender's abandoned transfer is finished as soon beside attackers as without them.

use super::*;
use lantern_protocol::{Millis, Nonce, Query, Read, wire::Request};
use lantern_sim::{Party, liars::Kind};
use std::ops::Range;

/// The wallets from here on are a crowd.
const CROWD: usize = 4;

fn cluster_of(validators: usize, crowd: usize) -> Cluster {
    let balances = vec![100; CROWD + crowd];
    Cluster::new(Founding::new(validators, &balances, Parameters::default()))
}

/// Each of these members of the crowd shows `holders` sixteen payments, and vanishes.
fn abandon(
    cluster: &mut Cluster,
    from: Party,
    members: Range<usize>,
    recipient: fn(usize) -> usize,
    holders: Range<ValidatorId>,
) {
    let slots = members.flat_map(|member| (0..16).map(move |nth| (CROWD + member, nth)));
    let pay = |(sender, nth)| cluster.founding.transfer(sender, nth, recipient(sender), 1);
    let batch = cluster.batch(&slots.map(pay).collect::<Vec<_>>());
    cluster.tell(from, holders, Request::Vote(batch));
}

/// How long it takes to settle Alice's next payment to the shop, which she shows only to validator 0.
fn time_alices_crash(cluster: &mut Cluster) -> Millis {
    let (began, next) = (cluster.now(), cluster.account(0, ALICE).next);
    let payment = cluster.batch(&[cluster.founding.transfer(ALICE, next, SHOP, 1)]);
    cluster.vote(0, &payment).unwrap();
    assert!(cluster.run_until(30_000, |cluster| cluster.account(0, ALICE).next > next));
    cluster.now() - began
}

/// The flood came first, and most of it must still be open when Alice's payment has settled.
fn alice_overtakes_a_flood(shares_her_address: bool, recipient: fn(usize) -> usize) {
    const SENDERS: usize = 1_536;
    let mut cluster = cluster_of(4, SENDERS);
    let from = match shares_her_address {
        true => cluster.client(),
        false => cluster.add_client(),
    };
    for first in (0..SENDERS).step_by(512) {
        abandon(&mut cluster, from, first..first + 512, recipient, 0..4);
    }
    time_alices_crash(&mut cluster);
    let left = cluster.validator(0).status().locked as usize;
    assert!(left > SENDERS / 2, "she waited until only {left} were left");
}

#[test]
fn a_flood_from_another_address_delays_no_payment_to_the_same_shop() {
    alice_overtakes_a_flood(false, |_| SHOP);
}

#[test]
fn a_crowd_of_payments_to_one_account_delays_no_other_from_the_same_address() {
    alice_overtakes_a_flood(true, |_| RIVAL);
}

/// Both collectors of a period are liars about once in fifteen times.
#[test]
fn liars_that_answer_polls_and_collect_nothing_soon_cost_no_second_try() {
    let mut cluster = cluster_of(10, 0);
    (7..10).for_each(|liar| cluster.corrupt(liar, Some(Kind::Worst)));
    cluster.run(2_000);
    let times: Vec<_> = (0..80).map(|_| time_alices_crash(&mut cluster)).collect();
    assert!(times[25..].iter().all(|&took| took < 1_000), "{times:?}");
}

#[test]
fn sixteen_thousand_abandoned_transfers_a_second_leave_no_backlog_across_the_world() {
    const STEPS: usize = 40;
    const SENDERS_PER_STEP: usize = 100;
    let mut cluster = cluster_of(10, STEPS * SENDERS_PER_STEP);
    (7..10).for_each(|dark| cluster.crash(dark));
    cluster.spread_over_regions();
    cluster.run(2_000);

    let client = cluster.client();
    for first in (0..).step_by(SENDERS_PER_STEP).take(STEPS) {
        let senders = first..first + SENDERS_PER_STEP;
        abandon(&mut cluster, client, senders, |sender| sender, 0..3);
        cluster.run(100);
    }
    cluster.run(1_500);
    let settled = cluster.validator(6).status().settled as usize;
    assert_eq!(settled, 16 * STEPS * SENDERS_PER_STEP);
}

#[test]
fn beside_prompt_certificates_a_stranger_that_keeps_crashing_waits_little_each_time() {
    let mut cluster = cluster_of(4, 0);
    for step in 0..48 {
        let batch = cluster.batch(&[cluster.founding.transfer(BOB, step, BOB, 1)]);
        let certificate = cluster.collect(&batch, ALL, &[]);
        cluster.tell(cluster.client(), 0..4, Request::Certify(certificate));
        if step % 6 == 0 {
            assert_eq!(cluster.account(0, ALICE).next, step / 6);
            let payment = cluster.founding.transfer(ALICE, step / 6, SHOP, 1);
            cluster.vote(0, &cluster.batch(&[payment])).unwrap();
        }
        cluster.run(80);
    }
}

/// Validator 0 gets Alice's payment just before the read, and the others just after. It is a collector in few periods.
#[test]
fn a_read_needs_no_second_try_because_collectors_saw_the_payment_just_after_it() {
    let mut cluster = cluster_of(16, 0);
    let client = cluster.client();
    for sequence in 0..5 {
        let batch = cluster.batch(&[cluster.founding.transfer(ALICE, sequence, SHOP, 1)]);
        cluster.vote(0, &batch).unwrap();
        let queries = vec![Query {
            nonce: Nonce([sequence as u8; 16]),
            account: cluster.founding.address(SHOP),
        }];
        let read = Request::Read(Read::new(queries));
        cluster.tell(client, 1..16, read.clone());
        cluster.run(20);
        cluster.tell(client, 1..16, Request::Vote(batch));

        let id = cluster.tell(client, [0], read);
        assert!(cluster.await_reply(id, cluster.now() + 300).is_some());
        cluster.run(1_000);
    }
}
