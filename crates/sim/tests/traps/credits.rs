//! Proving what a payee's books lack, from real validators' word on what a read counted.

use super::*;
use lantern_protocol::{
    Lack, Marks, Reckoning, Slot,
    wire::{Reply, Request},
};
use lantern_sim::liars::Kind;

type Paid = (Slot, u64);

fn pay(cluster: &mut Cluster, sender: usize, sequence: u64, amount: u64) -> Paid {
    let transfer = cluster.founding.transfer(sender, sequence, SHOP, amount);
    cluster.pay(transfer, HONEST);
    (transfer.transfer.slot(), amount)
}

fn reckon(cluster: &mut Cluster, validators: &[ValidatorId]) -> Reckoning {
    let (query, proof) = cluster.prove(SHOP, validators).expect("a quorum answers");
    Reckoning::new(&cluster.founding.network, &query, &proof).unwrap()
}

/// Asks every validator that runs about `payments`, and takes any answer that verifies.
fn place(cluster: &mut Cluster, reckoning: &mut Reckoning, payments: &[Paid]) {
    let slots: Vec<_> = payments.iter().map(|it| it.0).collect();
    for validator in cluster.validators() {
        let request = Request::Credits(reckoning.query(&slots));
        if cluster.is_running(validator)
            && let Some(Reply::Credits(page)) = cluster.ask(validator, request)
        {
            _ = reckoning.hear(&cluster.founding.network, &slots, &[page]);
        }
    }
}

fn exactly(lack: i128) -> Lack {
    Lack {
        at_least: lack,
        at_most: lack,
    }
}

#[test]
fn later_payments_do_not_cover_a_hidden_one_and_whole_books_are_proved_beside_any_liar() {
    let kinds = [
        Kind::LiesInReads,
        Kind::BadSignatures,
        Kind::Stalls,
        Kind::Forges,
        Kind::Fickle,
    ];
    for kind in kinds {
        let mut cluster = honest_cluster();
        cluster.corrupt(LIAR, Some(kind));
        for round in 0..10 {
            let sure = 7 * u128::from(round);
            let in_flight = pay(&mut cluster, ALICE, 2 * round, 1);
            let hidden = pay(&mut cluster, BOB, round, 3);
            let mut reckoning = reckon(&mut cluster, ALL);
            let later = pay(&mut cluster, ALICE, 2 * round + 1, 3);
            settles(&mut cluster, HONEST, SHOP, 7 * (round + 1));

            place(&mut cluster, &mut reckoning, &[in_flight, later, hidden]);
            let lack = |held: &[Paid]| reckoning.lack(sure, held);
            assert_eq!(lack(&[in_flight, later]), exactly(3), "{kind:?}");
            assert_eq!(lack(&[in_flight, later, hidden]), exactly(0), "{kind:?}");
        }
    }
}

#[test]
fn an_equivocators_pocketed_receipt_covers_nothing_and_holds_up_no_proof() {
    let mut cluster = cluster();
    let rival = cluster.founding.transfer(ALICE, 0, RIVAL, 10);
    cluster.vote(2, &cluster.batch(&[rival])).unwrap();
    let paid = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[paid], &[0, 1]);
    let (pocketed, hidden) = ((paid.transfer.slot(), 10), pay(&mut cluster, BOB, 0, 10));

    let mut reckoning = reckon(&mut cluster, HONEST);
    assert!(reckoning.balance.counters.undecided);
    place(&mut cluster, &mut reckoning, &[pocketed, hidden]);
    assert_eq!(reckoning.lack(0, &[pocketed]), exactly(10));
    assert_eq!(reckoning.lack(0, &[pocketed, hidden]), exactly(0));
    assert!(!reckoning.is_settled(pocketed.0) && reckoning.is_settled(hidden.0));

    cluster.deliver(2, receipt).unwrap();
    settles(&mut cluster, HONEST, SHOP, 20);
    place(&mut cluster, &mut reckoning, &[pocketed]);
    assert_eq!(reckoning.lack(0, &[pocketed]), exactly(10));
    assert!(reckoning.is_settled(pocketed.0));
}

#[test]
fn marks_tell_new_payments_from_old_through_pruning_and_never_call_an_old_one_new() {
    let mut cluster = honest_cluster();
    let old = pay(&mut cluster, ALICE, 0, 1);
    let (mut first, mut marks) = (reckon(&mut cluster, HONEST), Marks::default());
    place(&mut cluster, &mut first, &[]);
    first.add_marks(&mut marks);

    let new = pay(&mut cluster, ALICE, 1, 1);
    prune(&mut cluster, HONEST, 2);
    let mut second = reckon(&mut cluster, HONEST);
    place(&mut cluster, &mut second, &[old, new]);
    assert!(second.is_after(&marks, new.0) && !second.is_after(&marks, old.0));

    // Once they have restarted, they know neither the read nor the marks.
    let mut third = reckon(&mut cluster, HONEST);
    let later = pay(&mut cluster, ALICE, 2, 1);
    for &validator in HONEST {
        cluster.crash(validator);
        cluster.start(validator);
        joins(&mut cluster, validator);
    }
    place(&mut cluster, &mut third, &[old, new, later]);
    assert_eq!(third.lack(1, &[later]).at_most, 1);
    assert!(!third.is_after(&marks, old.0) && !third.is_after(&marks, later.0));
}

#[test]
fn books_that_count_openings_and_refunds_are_whole_after_the_shop_and_its_customer_thaw() {
    const LANE: u64 = 1 << 40;
    let parameters = Parameters {
        reserve: 5,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[1_000, 1_000, 100, 5], parameters));
    cluster.corrupt(LIAR, None);
    cluster.crash(LIAR);
    let founding = cluster.founding.clone();
    let rival = founding.transfer(ALICE, 0, RIVAL, 30);
    cluster.vote(2, &cluster.batch(&[rival])).unwrap();
    let held = founding.transfer(ALICE, 0, SHOP, 10);
    let withheld = pocket(&mut cluster, &[held], &[0, 1]);
    cluster.pay(founding.opening(ALICE, 1, 35), HONEST);

    let settled = [
        founding.transfer(ALICE, LANE + 1, SHOP, 10),
        founding.opening(SHOP, 1, 25),
        founding.transfer(SHOP, 0, SHOP, 20),
    ];
    for signed in settled {
        cluster.pay(signed, HONEST);
    }
    let paid = |signed: &SignedTransfer| (signed.transfer.slot(), signed.transfer.amount);
    let books: Vec<_> = settled.iter().chain([&held]).map(paid).collect();
    let assert_exact = |cluster: &mut Cluster| {
        let mut reckoning = reckon(cluster, HONEST);
        place(cluster, &mut reckoning, &books);
        assert_eq!(reckoning.lack(100, &books), exactly(0));
        assert_eq!(reckoning.lack(100, &books[1..]), exactly(10));
    };
    assert_exact(&mut cluster);
    cluster.deliver(2, withheld).unwrap();
    settles(&mut cluster, HONEST, SHOP, 115);
    assert_exact(&mut cluster);
}
