//! Finishing costs every validator far more than abandoning costs the sender, so whoever abandons must wait for it.

use super::*;
use lantern_protocol::{
    Millis,
    wire::{Request, RequestError},
};
use std::ops::Range;

#[test]
fn beside_gateways_that_wait_a_stranger_gets_no_vote_until_what_it_left_is_finished() {
    const SENDERS: usize = 100;
    let mut cluster = Cluster::new(Founding::new(4, &[100; SENDERS + 1], Parameters::default()));
    let pay_itself = |cluster: &Cluster, sender| cluster.founding.transfer(sender, 0, sender, 1);
    let abandoned: Vec<_> = (0..SENDERS).map(|id| pay_itself(&cluster, id)).collect();
    let next = pay_itself(&cluster, SENDERS);

    scatter(&mut cluster);
    cluster.fall_behind(0, 50);
    cluster.vote(0, &cluster.batch(&abandoned)).unwrap();
    cluster.run(1_000);
    let refusal = cluster.vote(0, &cluster.batch(&[next])).err();
    assert_eq!(refusal, Some(RequestError::Busy));

    // Another address is not affected.
    let other = cluster.add_client();
    cluster.tell(other, [0], Request::Vote(cluster.batch(&[next])));
    cluster.run(100);
    assert_eq!(cluster.validator(0).status().locked, SENDERS as u64 + 1);

    cluster.heal();
    assert!(cluster.run_until(20_000, |cluster| cluster.validator(0).status().locked == 0));
    cluster.run(100);
    let again = cluster.batch(&[cluster.founding.transfer(0, 1, 0, 1)]);
    assert!(cluster.vote(0, &again).is_ok());
}

/// A gateway that is not listed is one address, and cannot know that a sender has signed a rival.
#[test]
fn one_sender_that_equivocates_through_a_strangers_gateway_does_not_block_it() {
    const FROZEN: usize = 100;
    let mut cluster = Cluster::new(Founding::new(4, &[1_000; 300], Parameters::default()));
    let founding = cluster.founding.clone();
    let pay_themselves = |senders: Range<usize>, amount| -> Vec<_> {
        let pay_itself = |sender| founding.transfer(sender, 0, sender, amount);
        senders.map(pay_itself).collect()
    };
    let elsewhere = cluster.add_client();
    let freeze = |cluster: &mut Cluster, shown: &[SignedTransfer], rivals: &[SignedTransfer]| {
        cluster.tell(elsewhere, [2, 3], Request::Vote(cluster.batch(rivals)));
        cluster.collect(&cluster.batch(shown), &[0, 1], &[]);
        cluster.fall_behind(0, 50);
        cluster.run(3_000);
    };

    let run: Vec<_> = (0..100)
        .map(|sequence| founding.transfer(0, sequence, 0, 1))
        .collect();
    freeze(&mut cluster, &run, &pay_themselves(0..1, 2));

    // Honest payments are in flight, as they always are.
    for senders in [1..100, 100..101] {
        let batch = cluster.batch(&pay_themselves(senders, 1));
        assert_eq!(cluster.vote(0, &batch).err(), None);
        cluster.run(100);
    }
    assert!(cluster.run_until(5_000, |cluster| cluster.account(0, 100).next == 1));

    // An address that freezes many accounts must still wait.
    let [shown, rivals] = [1, 2].map(|amount| pay_themselves(101..101 + FROZEN, amount));
    freeze(&mut cluster, &shown, &rivals);
    let batch = cluster.batch(&pay_themselves(299..300, 1));
    assert_eq!(cluster.vote(0, &batch).err(), Some(RequestError::Busy));
}

/// How long a read of the shop takes, after it has been paid 20,480 abandoned transfers a second for eight seconds.
fn read_after_a_flood(is_the_liars: bool) -> Millis {
    const PER_BATCH: usize = 256;
    const BATCHES: usize = 40;
    let balances = vec![100; 4 + PER_BATCH * BATCHES];
    let mut cluster = Cluster::new(Founding::new(4, &balances, Parameters::default()));
    cluster.corrupt(LIAR, None);
    cluster.crash(LIAR);
    let from = if is_the_liars {
        LIAR
    } else {
        cluster.add_client()
    };

    let founding = cluster.founding.clone();
    for first in (4..).step_by(PER_BATCH).take(BATCHES) {
        let slots = (first..first + PER_BATCH).flat_map(|id| (0..16).map(move |nth| (id, nth)));
        let transfers: Vec<_> = slots
            .map(|(sender, sequence)| founding.transfer(sender, sequence, SHOP, 1))
            .collect();
        cluster.tell(from, 0..LIAR, Request::Vote(cluster.batch(&transfers)));
        cluster.run(200);
    }

    let began = cluster.now();
    let balance = (0..10).find_map(|_| cluster.read(SHOP, HONEST));
    assert!(balance.unwrap().amount > 10_000);
    cluster.now() - began
}

/// To finish the whole flood takes three times as long.
const LIMIT: Millis = 9_000;

#[test]
fn a_stranger_that_abandons_faster_than_validators_finish_delays_no_read_for_long() {
    let took = read_after_a_flood(false);
    assert!(took < LIMIT, "the read took {took} ms");
}

/// J3 is open for a flood that comes on a validator's link, since a collector's batches must not be refused.
#[test]
#[should_panic(expected = "the read took")]
fn nor_does_a_liar() {
    let took = read_after_a_flood(true);
    assert!(took < LIMIT, "the read took {took} ms");
}
