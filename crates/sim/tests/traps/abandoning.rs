//! Finishing costs every validator far more than abandoning costs the sender, so whoever abandons must wait for it.

use super::*;
use lantern_protocol::{
    Millis, Query, Read,
    wire::{Reply, Request, RequestError},
};
use lantern_sim::Party;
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
    read_after_a_flood_from(|cluster| match is_the_liars {
        true => vec![LIAR],
        false => vec![cluster.add_client()],
    })
}

fn read_after_a_flood_from(callers: impl FnOnce(&mut Cluster) -> Vec<Party>) -> Millis {
    const PER_BATCH: usize = 256;
    const BATCHES: usize = 40;
    let balances = vec![100; 4 + PER_BATCH * BATCHES];
    let mut cluster = Cluster::new(Founding::new(4, &balances, Parameters::default()));
    cluster.corrupt(LIAR, None);
    cluster.crash(LIAR);
    let callers = callers(&mut cluster);

    let founding = cluster.founding.clone();
    for (first, &from) in (4..)
        .step_by(PER_BATCH)
        .take(BATCHES)
        .zip(callers.iter().cycle())
    {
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

/// Its batches look like a collector's.
#[test]
fn a_liar_that_abandons_faster_than_validators_finish_delays_no_read_for_long() {
    let took = read_after_a_flood(true);
    assert!(took < LIMIT, "the read took {took} ms");
}

/// Bug J3.
#[test]
fn many_addresses_that_abandon_faster_than_validators_finish_delay_no_read_for_long() {
    let took = read_after_a_flood_from(|cluster| (0..8).map(|_| cluster.add_client()).collect());
    assert!(took < LIMIT, "the read took {took} ms");
}

/// Bug J3. Nothing tells a new address from an honest one, and the shop's read must wait for all that pays it.
#[test]
fn new_addresses_that_each_abandon_a_batch_delay_no_read_of_the_account_that_they_pay() {
    let mut cluster = Cluster::new(Founding::new(4, &[100; 4 + 6 * 512], Parameters::default()));
    for first in (4..).step_by(512).take(6) {
        let slots = (first..first + 512).flat_map(|id| (0..16).map(move |nth| (id, nth)));
        let pay = |(sender, nth)| cluster.founding.transfer(sender, nth, SHOP, 1);
        let batch = cluster.batch(&slots.map(pay).collect::<Vec<_>>());
        let from = cluster.add_client();
        cluster.tell(from, 0..4, Request::Vote(batch));
    }
    let began = cluster.now();
    cluster.read(SHOP, ALL).unwrap();
    let took = cluster.now() - began;
    assert!(took < 2_000, "the read took {took} ms");
}

/// Bug J3. A new address abandons 4,096 transfers to the shop every 100 ms, which is twice what validators finish. Meanwhile an
/// unlisted gateway pays the shop 1,000 times a second, a newcomer pays it once, and another pays somebody else.
#[test]
fn a_lasting_flood_from_new_addresses_delays_no_read_for_long_and_keeps_out_no_payer() {
    const STEPS: usize = 60;
    const HONEST_SENDERS: usize = 1_500;
    let balances = vec![100; 4 + HONEST_SENDERS + 256 * STEPS];
    let mut cluster = Cluster::new(Founding::new(4, &balances, Parameters::default()));
    let founding = cluster.founding.clone();
    let pay = |cluster: &mut Cluster, senders: Range<usize>, nth, payee| {
        let batch = Vec::from_iter(senders.map(|it| founding.transfer(it, nth, payee, 1)));
        let batch = cluster.batch(&batch);
        let certificate = cluster.collect(&batch, ALL, &[]);
        let settle = Request::Certify(certificate.clone());
        cluster.tell(cluster.client(), 0..4, settle);
        assert!(certificate.votes.len() >= 3);
        assert!(certificate.votes.iter().all(|it| it.shortfalls.is_empty()));
    };
    for nth in 0..50 {
        pay(&mut cluster, 4..104, nth, SHOP);
        cluster.run(100);
    }

    let mut most_locked = 0;
    for step in 0..STEPS {
        let first = 4 + HONEST_SENDERS + 256 * step;
        let slots = (first..first + 256).flat_map(|id| (0..16).map(move |nth| (id, nth)));
        let flood = Vec::from_iter(slots.map(|(id, nth)| founding.transfer(id, nth, SHOP, 1)));
        let from = cluster.add_client();
        cluster.tell(from, 0..4, Request::Vote(cluster.batch(&flood)));
        cluster.run(50);
        most_locked = most_locked.max(cluster.validator(0).status().locked * 16);
        if step < 40 {
            pay(&mut cluster, 4..104, 50 + step as u64, SHOP);
        }

        if step % 20 == 19 {
            let first = 104 + step * 20;
            for (senders, payee) in [(first..first + 1, SHOP), (first + 1..first + 200, BOB)] {
                let batch = senders.clone().map(|it| founding.transfer(it, 0, payee, 1));
                let (from, batch) = (cluster.add_client(), Vec::from_iter(batch));
                let id = cluster.tell(from, [0], Request::Vote(cluster.batch(&batch)));
                let reply = cluster.await_reply(id, cluster.now() + 100);
                let is_whole = matches!(&reply, Some((_, Reply::Vote { refusals, .. })) if refusals.is_empty());
                assert!(is_whole, "{reply:?}");
            }
        }
        cluster.run(50);
    }
    assert!((16_384..32_768).contains(&most_locked), "{most_locked}");

    let began = cluster.now();
    cluster.read(SHOP, ALL).unwrap();
    let took = cluster.now() - began;
    assert!(took < 2_000, "the read took {took} ms");
}

/// So many strangers' accounts from 4 on lock 16 payments to the shop at validator 0 that it is crowded.
const CROWD: usize = 1_024;

fn crowded_shop() -> Cluster {
    let balances = vec![100; 4 + CROWD + 3_000];
    let mut cluster = Cluster::new(Founding::new(4, &balances, Parameters::default()));
    scatter(&mut cluster);
    for first in [4, 4 + CROWD / 2] {
        let slots = (first..first + CROWD / 2).flat_map(|id| (0..16).map(move |nth| (id, nth)));
        let pay = |(sender, nth)| cluster.founding.transfer(sender, nth, SHOP, 1);
        let (batch, from) = (Vec::from_iter(slots.map(pay)), cluster.add_client());
        cluster.tell(from, [0], Request::Vote(cluster.batch(&batch)));
    }
    cluster.run(100);
    cluster
}

/// How many a new gateway is refused, of 2,000 payments to the shop and 1,000 to Bob. Each of Bob's must be accepted.
fn refused_of_a_burst(cluster: &mut Cluster) -> usize {
    let payee = |sender| if sender % 3 == 0 { BOB } else { SHOP };
    let pay = |sender| cluster.founding.transfer(sender, 0, payee(sender), 1);
    let batch = cluster.batch(&Vec::from_iter((4 + CROWD..4 + CROWD + 3_000).map(pay)));
    let (vote, _) = cluster.vote(0, &batch).unwrap();
    for shortfall in vote.shortfalls.iter() {
        let refused = batch.batch.transfers()[usize::from(shortfall.run)];
        assert_eq!(refused.recipient, cluster.founding.address(SHOP));
    }
    vote.shortfalls.len()
}

/// Bug Z7762.
#[test]
fn a_batch_that_pays_a_crowded_payee_loses_only_what_is_beyond_its_part() {
    let refused = refused_of_a_burst(&mut crowded_shop());
    assert!((1..2_000).contains(&refused), "{refused}");
}

/// Bug Z7762. A rival of each first payment empties its account.
#[test]
fn locks_that_can_never_settle_crowd_nobody() {
    let mut cluster = crowded_shop();
    let reserve = Parameters::default().reserve;
    let rival = |sender| cluster.founding.transfer(sender, 0, ALICE, 100 - reserve);
    let rivals = cluster.batch(&Vec::from_iter((4..4 + CROWD).map(rival)));
    let certificate = cluster.collect(&rivals, &[1, 2, 3], &[]);
    let entry = lantern_protocol::Entry::Batch(rivals.batch, certificate);
    cluster.deliver(0, entry).unwrap();
    cluster.run(2_000);
    assert_eq!(cluster.validator(0).status().locked, CROWD as u64);
    assert_eq!(refused_of_a_burst(&mut cluster), 0);
}

/// Ten validators, of which three lie and are stopped. Each of the returned batches pays the shop 2,048 times.
fn floods_among_ten(count: usize) -> (Cluster, Vec<Vec<SignedTransfer>>) {
    let mut cluster = Cluster::new(Founding::new(
        10,
        &vec![100; 4 + 128 * count],
        Parameters::default(),
    ));
    for liar in 7..10 {
        cluster.corrupt(liar, None);
        cluster.crash(liar);
    }
    let flood = |first| {
        let slots = (first..first + 128).flat_map(|id| (0..16).map(move |nth| (id, nth)));
        (slots.map(|(sender, nth)| cluster.founding.transfer(sender, nth, SHOP, 1))).collect()
    };
    let floods = (4..).step_by(128).take(count).map(flood).collect();
    (cluster, floods)
}

/// What is left of J3. Each validator's limit holds, but each has been left other locks.
#[test]
#[should_panic(expected = "the read took")]
fn strangers_that_flood_each_validator_apart_delay_no_read_of_the_account_that_they_pay() {
    let (mut cluster, floods) = floods_among_ten(7 * 8);
    for (validator, flood) in (0..7).cycle().zip(floods) {
        let from = cluster.add_client();
        cluster.tell(from, [validator], Request::Vote(cluster.batch(&flood)));
    }
    let began = cluster.now();
    let honest = Vec::from_iter(0..7);
    let is_read = cluster.read(SHOP, &honest).is_some();
    let took = cluster.now() - began;
    assert!(is_read && took < 2_000, "the read took {took} ms");
}

/// Nothing can be finished, so whatever is locked stays so.
#[test]
fn a_liar_leaves_only_so_many_locks_however_it_brings_them_and_others_still_may() {
    for request in [Request::Vote, Request::Finish] {
        let (mut cluster, floods) = floods_among_ten(9);
        cluster.crash(6);
        for flood in &floods[..8] {
            cluster.tell(7, [0], request(cluster.batch(flood)));
            cluster.run(60);
        }
        let locked = |cluster: &Cluster| cluster.validator(0).status().locked * 16;
        assert_eq!(
            locked(&cluster),
            6 * 2_048,
            "its third of 32,768, and one batch"
        );

        cluster.tell(8, [0], request(cluster.batch(&floods[8])));
        cluster.run(60);
        assert_eq!(locked(&cluster), 7 * 2_048);

        cluster.start(6);
        assert!(cluster.run_until(60_000, |cluster| locked(cluster) == 0));
        cluster.tell(7, [0], request(cluster.batch(&floods[7])));
        cluster.run(60);
        assert_eq!(locked(&cluster), 2_048);
    }
}

/// Bug Z15. A collector issues only some of what it is handed, so in a backlog every honest holder reaches its limit there.
#[test]
fn a_holder_at_its_limit_still_gets_votes_when_it_collects() {
    let (mut cluster, floods) = floods_among_ten(8);
    cluster.crash(6);
    for flood in &floods[..7] {
        cluster.tell(1, [0], Request::Finish(cluster.batch(flood)));
        cluster.run(60);
    }
    assert_eq!(cluster.validator(0).status().locked * 16, 6 * 2_048);

    let collected = cluster.batch(&floods[7][..1_024]);
    cluster.tell(1, [0], Request::Vote(collected));
    cluster.run(60);
    assert_eq!(cluster.validator(0).status().locked * 16, 6 * 2_048 + 1_024);
}

/// It can leave other locks at each validator. If they counted for only a minute, then in a large committee one address
/// could add them faster than they are finished, for ever.
#[test]
fn a_strangers_locks_count_for_longer_in_a_larger_committee_but_not_for_ever() {
    let (mut cluster, floods) = floods_among_ten(1);
    (1..7).for_each(|id| cluster.crash(id));
    cluster.conditions.tick = 100;
    cluster.fall_behind(0, 50);
    cluster.vote(0, &cluster.batch(&floods[0][..80])).unwrap();
    let mut refusal_after = |span| {
        cluster.run(span);
        cluster.vote(0, &cluster.batch(&floods[0][80..96])).err()
    };
    assert_eq!(refusal_after(170_000), Some(RequestError::Busy));
    assert_eq!(refusal_after(11_000), None);
}

/// Each new read of the shop lists all the locks that pay it.
#[test]
fn reads_that_wait_share_their_lists_of_locks_and_still_miss_nothing() {
    const SENDERS: usize = 8_000;
    let mut cluster = Cluster::new(Founding::new(4, &[100; 4 + SENDERS], Parameters::default()));
    scatter(&mut cluster);
    let pay = |cluster: &Cluster, sender| cluster.founding.transfer(sender, 0, SHOP, 1);
    let flood: Vec<_> = (4..4 + SENDERS).map(|id| pay(&cluster, id)).collect();
    cluster.vote(0, &cluster.batch(&flood)).unwrap();

    let account = flood[0].transfer.recipient;
    let read = |cluster: &mut Cluster, from, nth: u16| {
        let mut query = Query {
            account,
            nonce: Default::default(),
        };
        query.nonce.0[..2].copy_from_slice(&nth.to_le_bytes());
        cluster.tell(from, [0], Request::Read(Read::new(vec![query])))
    };
    let readers = [(); 4].map(|()| cluster.add_client());
    for nth in 0..300 {
        read(&mut cluster, readers[usize::from(nth) % 4], nth);
        cluster.run(20);
    }
    let bytes = cluster.validator(0).waiting_read_bytes();
    assert!(bytes < 32 << 20, "reads hold {bytes} bytes");

    // This read shares a list, which a later one takes over. It must wait for the newest lock too.
    cluster
        .vote(0, &cluster.batch(&[pay(&cluster, ALICE)]))
        .unwrap();
    let client = cluster.client();
    let id = read(&mut cluster, client, 300);
    cluster.run(100);
    read(&mut cluster, readers[0], 301);
    assert_eq!(cluster.await_reply(id, cluster.now() + 100), None);
    cluster.heal();
    assert!(cluster.await_reply(id, cluster.now() + 10_000).is_some());
    assert_eq!(cluster.account(0, SHOP).balance, 101 + SENDERS as u64);
    cluster.run(31_000);
    assert_eq!(cluster.validator(0).waiting_read_bytes(), 0);
}

/// Its locks count for three minutes here. But it must wait only until they are finished.
#[test]
fn after_an_outage_an_honest_stranger_is_soon_served_again() {
    let (mut cluster, floods) = floods_among_ten(1);
    cluster.crash(6);
    cluster.conditions.tick = 100;
    cluster.fall_behind(0, 50);
    cluster.vote(0, &cluster.batch(&floods[0][..80])).unwrap();
    cluster.run(70_000);
    let refusal = |cluster: &mut Cluster| cluster.vote(0, &cluster.batch(&floods[0][80..96])).err();
    assert_eq!(refusal(&mut cluster), Some(RequestError::Busy));

    cluster.start(6);
    assert!((0..15).any(|_| {
        cluster.run(1_000);
        refusal(&mut cluster).is_none()
    }));
}

/// Why the lab's abandoned transfers take 11 s beside `--abuse direct`: their senders share its address, and get no vote.
#[test]
fn a_flood_of_freezes_bars_its_own_address_for_ten_seconds_and_no_other() {
    const FROZEN: usize = 200;
    let mut cluster = Cluster::new(Founding::new(4, &[100; FROZEN + 2], Parameters::default()));
    let founding = cluster.founding.clone();
    let pay = |senders: Range<usize>, amount| {
        Vec::from_iter(senders.map(|sender| founding.transfer(sender, 0, sender, amount)))
    };
    for (voters, amount) in [([0, 1], 1), ([2, 3], 2)] {
        let batch = cluster.batch(&pay(0..FROZEN, amount));
        cluster.tell(cluster.client(), voters, Request::Vote(batch));
    }
    cluster.fall_behind(0, 5);
    cluster.run(1_000);

    let (began, other) = (cluster.now(), cluster.add_client());
    let apart = cluster.batch(&pay(FROZEN..FROZEN + 1, 1));
    cluster.tell(other, [0], Request::Vote(apart));
    assert!(cluster.run_until(2_000, |it| it.account(0, FROZEN).next == 1));

    let beside = pay(FROZEN + 1..FROZEN + 2, 1);
    while cluster.vote(0, &cluster.batch(&beside)).is_err() {
        assert!(cluster.now() < began + 10_000, "the bar never ends");
        cluster.run(100);
    }
    assert!(cluster.now() > began + 8_000);
    assert!(cluster.run_until(2_000, |it| it.account(0, FROZEN + 1).next == 1));
}

/// Z5504. A driver refuses a barred address by itself, so the rules no longer hear it ask.
#[test]
fn a_bar_is_shown_to_the_driver_and_ends_unasked() {
    let mut cluster = Cluster::new(Founding::new(4, &[100; 101], Parameters::default()));
    let founding = cluster.founding.clone();
    let pay = |senders: Range<usize>| {
        Vec::from_iter(senders.map(|sender| founding.transfer(sender, 0, sender, 1)))
    };
    let barred = |cluster: &Cluster| cluster.validator(0).barred_strangers().len();
    [2, 3].into_iter().for_each(|dark| cluster.crash(dark));
    cluster.vote(0, &cluster.batch(&pay(0..100))).unwrap();
    cluster.fall_behind(0, 5);
    cluster.run(1_000);

    assert!(cluster.vote(0, &cluster.batch(&pay(100..101))).is_err());
    cluster.run(1_000);
    assert_eq!(barred(&cluster), 1);
    cluster.start(2);
    assert!(cluster.run_until(20_000, |cluster| barred(cluster) == 0));
    assert_eq!(cluster.validator(0).status().settled, 100);
}
