//! Stuck and contested accounts.

use super::*;
use lantern_protocol::wire::{Delivery, Request, VoteRefusal};
use std::iter::repeat;

#[test]
fn one_honest_lock_is_enough_even_with_the_liar_dark() {
    let mut cluster = cluster();
    cluster
        .vote(
            1,
            &cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 10)]),
        )
        .unwrap();
    settles(&mut cluster, HONEST, SHOP, 10);
}

#[test]
fn many_stuck_transfers_become_a_few_batches() {
    const SENDERS: usize = 200;
    let mut cluster = Cluster::new(Founding::new(31, &[1; SENDERS + 1], Parameters::default()));
    for sender in 0..SENDERS {
        let batch = cluster.batch(&[cluster.founding.transfer(sender, 0, SENDERS, 1)]);
        let holders = (0..12).map(|step| ((sender + step) % 31) as ValidatorId);
        cluster.tell(
            cluster.client(),
            holders,
            lantern_protocol::wire::Request::Vote(batch),
        );
    }

    settles(&mut cluster, &[0, 30], SENDERS, 1 + SENDERS as u64);
    let batches: u64 = cluster
        .validators()
        .map(|id| cluster.count(id, Event::Finished))
        .sum();
    assert!(batches <= 4, "31 holders made {batches} batches");
}

#[test]
fn finishing_backs_off_when_it_does_not_help() {
    let mut cluster = cluster();
    scatter(&mut cluster);
    cluster
        .vote(
            0,
            &cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 10)]),
        )
        .unwrap();
    cluster.run(60_000);
    assert!(cluster.count(0, Event::Overdue) <= 15);
    cluster.heal();
    settles(&mut cluster, HONEST, SHOP, 10);
}

#[test]
fn a_contested_slot_is_never_unlocked_and_settles_when_its_certificate_turns_up() {
    let mut cluster = cluster();
    let other = cluster.founding.transfer(ALICE, 0, RIVAL, 100);
    cluster.vote(2, &cluster.batch(&[other])).unwrap();
    let paid = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    let receipt = pocket(&mut cluster, &[paid], &[0, 1]);
    cluster.run(60_000);

    for &voter in &[0, 1] {
        assert!(
            cluster
                .validator(voter)
                .look(&cluster.founding.address(ALICE))
                .proof
                .is_some()
        );
        assert_eq!(
            cluster.vote(voter, &cluster.batch(&[other])).unwrap().1,
            [VoteRefusal::Conflict(Box::new(paid))]
        );
    }

    // Frozen, it still receives.
    cluster.pay(cluster.founding.transfer(BOB, 0, ALICE, 5), HONEST);
    assert_eq!(cluster.deliver(2, receipt), Ok(Delivery::Settled));
    settles(&mut cluster, HONEST, SHOP, 100);
    cluster.pay(cluster.founding.transfer(ALICE, 1, BOB, 5), HONEST);
}

#[test]
fn a_dormant_lock_is_not_waited_for_and_a_credit_wakes_it() {
    let mut cluster = cluster();
    let run = [(0, 10), (1, 50)]
        .map(|(sequence, amount)| cluster.founding.transfer(ALICE, sequence, SHOP, amount));
    cluster.vote(2, &cluster.batch(&run)).unwrap();
    // A larger transfer beats the first lock, and leaves too little for the second.
    let larger = cluster.founding.transfer(ALICE, 0, RIVAL, 90);
    let receipt = pocket(&mut cluster, &[larger], &[0, 1]);
    cluster.deliver(2, receipt).unwrap();
    assert_eq!(cluster.read(SHOP, HONEST).unwrap().amount, 0);

    cluster.pay(cluster.founding.transfer(BOB, 0, ALICE, 40), HONEST);
    settles(&mut cluster, HONEST, SHOP, 50);
}

#[test]
fn an_unfunded_transfer_can_be_replayed_once_money_arrives() {
    let mut cluster = cluster();
    let early = cluster.founding.transfer(SHOP, 0, RIVAL, 10);
    assert_eq!(
        cluster.vote(0, &cluster.batch(&[early])).unwrap().1,
        [VoteRefusal::Unfunded { available: 0 }]
    );
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 10), HONEST);
    cluster.pay(early, HONEST);
}

/// Peers limit the work that each may ask of them. If senders could make a collector ask for more, its polls would wait
/// behind its batches, and every read with them.
#[test]
fn senders_who_show_each_validator_different_runs_cannot_swell_a_collectors_batch() {
    const WALLETS: usize = 256;
    let mut cluster = Cluster::new(Founding::new(4, &[100; WALLETS], Parameters::default()));
    for (senders, &holder) in Vec::from_iter(0..WALLETS).chunks(WALLETS / 4).zip(ALL) {
        let slots = senders.iter().flat_map(|&sender| repeat(sender).zip(0..16));
        let pay = |(sender, sequence)| cluster.founding.transfer(sender, sequence, sender, 1);
        let batch = cluster.batch(&slots.map(pay).collect::<Vec<_>>());
        cluster.tell(cluster.client(), [holder], Request::Vote(batch));
    }

    let settled = |cluster: &Cluster| cluster.validator(0).status().settled;
    while settled(&cluster) < 16 * WALLETS as u64 {
        let before = settled(&cluster);
        assert!(cluster.run_until(10_000, |cluster| settled(cluster) > before));
        assert!(settled(&cluster) - before <= 1_024);
    }
}

/// A validator that is short of room refuses a longer batch, so the locks that had filled it would never be finished.
#[test]
fn one_long_run_cannot_swell_a_collectors_batch_though_its_window_has_grown() {
    const RUN: u64 = 4_000;
    let mut cluster = Cluster::new(Founding::new(4, &[10_000], Parameters::default()));
    let settled = |cluster: &Cluster| cluster.validator(0).status().settled;
    for first in [0, RUN] {
        let pay = |sequence| cluster.founding.transfer(ALICE, sequence, ALICE, 1);
        let run: Vec<_> = (first..first + RUN).map(pay).collect();
        cluster.collect(&cluster.batch(&run), ALL, &[]);
        while settled(&cluster) < first + RUN {
            let before = settled(&cluster);
            assert!(cluster.run_until(10_000, |cluster| settled(cluster) > before));
            assert!(settled(&cluster) - before <= 1_024);
        }
    }
}

/// Bug Z1580.
#[test]
fn a_voter_does_not_call_a_slot_unsettled_while_its_lock_may_be_certified() {
    use lantern_protocol::wire::{Reply, RequestError};
    let mut cluster = cluster();
    let [paid, unsent] = [0, 1].map(|it| cluster.founding.transfer(ALICE, it, SHOP, 10));
    let look_up = |cluster: &mut Cluster, signed: SignedTransfer| {
        cluster.look_up(0, signed.transfer.slot()).unwrap()
    };
    scatter(&mut cluster);
    pocket(&mut cluster, &[paid], &[0, 1]);
    assert_eq!(
        look_up(&mut cluster, paid),
        Reply::Rejected(RequestError::Busy)
    );
    assert_eq!(
        look_up(&mut cluster, unsent),
        Reply::Rejected(RequestError::Unsettled)
    );

    cluster.heal();
    settles(&mut cluster, HONEST, SHOP, 10);
    assert!(matches!(look_up(&mut cluster, paid), Reply::Receipt(_)));

    // Split votes never settle, and must not leave a lookup with no answer.
    let rivals = [SHOP, RIVAL].map(|to| cluster.founding.transfer(BOB, 0, to, 10));
    for (voter, rival) in (0..).zip(rivals) {
        cluster.vote(voter, &cluster.batch(&[rival])).unwrap();
    }
    cluster.run(5_000);
    assert_eq!(
        look_up(&mut cluster, rivals[0]),
        Reply::Rejected(RequestError::Undecided)
    );
}
