//! Reads and lists that take long.

use super::*;
use lantern_gateway_rules::{Call, Effect, Failure, Gateway, Input, Response, Settings};
use lantern_protocol::{
    Millis, Nonce, PartBarrier, Query, Read, ReadBarrier, Signed,
    wire::{Reply, ReplyFrame, Request, RequestFrame},
};
use std::{collections::BTreeSet, iter::repeat};

/// Gives a real gateway the replies to the requests in `ids`, and sends its new ones. Returns its answer to a call, if any.
pub(super) fn drive(
    gateway: &mut Gateway,
    cluster: &mut Cluster,
    ids: &mut BTreeSet<u64>,
) -> Option<Result<Response, Failure>> {
    let client = cluster.client();
    for &id in &*ids {
        while let Some((from, reply)) = cluster.await_reply(id, cluster.now()) {
            let answer = ReplyFrame { id, reply }.verified(&cluster.founding.network);
            gateway.handle(cluster.time(client), Input::Reply(from, answer.unwrap()));
        }
    }

    gateway.tick(cluster.time(client));
    let mut answer = None;
    while let Some(effect) = gateway.poll() {
        match effect {
            Effect::Send { to, ask } => {
                ids.insert(ask.id);
                cluster.send(client, to, &ask);
            }
            Effect::Answered { result, .. } => answer = Some(result),
            _ => {}
        }
    }
    answer
}

/// Whether a read of `wallet` through a real gateway is flagged as undecided.
fn is_undecided(cluster: &mut Cluster, wallet: usize) -> bool {
    let network = cluster.founding.network.clone();
    let query = Query {
        nonce: Nonce([cluster.now() as u8; 16]),
        account: cluster.founding.address(wallet),
    };
    let mut gateway = Gateway::new(network.clone(), Settings::default(), cluster.now());
    let call = Input::Call {
        client: 1,
        ticket: 1,
        call: Call::Read(query),
    };
    gateway.handle(cluster.time(cluster.client()), call);

    let mut ids = BTreeSet::new();
    loop {
        cluster.run(1);
        if let Some(answer) = drive(&mut gateway, cluster, &mut ids) {
            // The next gateway numbers its requests afresh, so it must not meet late replies to these.
            cluster.run(1_000);
            drive(&mut gateway, cluster, &mut ids);

            let Ok(Response::Read(proof)) = answer else {
                panic!("{answer:?}")
            };
            return proof.verify(&network, &query).unwrap().counters.undecided;
        }
    }
}

#[test]
fn one_validator_that_may_have_forgotten_a_payment_casts_doubt_only_while_a_read_needs_it() {
    let mut cluster = honest_cluster();
    scatter(&mut cluster);
    for validator in 1..4 {
        let rival = cluster.founding.transfer(ALICE, 0, RIVAL, validator.into());
        cluster.vote(validator, &cluster.batch(&[rival])).unwrap();
    }

    // It is told of three transfers for the slot, keeps two, and cannot say whom the third pays.
    cluster.wipe(0);
    cluster.start(0);
    cluster.heal();
    joins(&mut cluster, 0);
    cluster.run(3_000);

    // Its barrier is among the first three to come.
    cluster.pause(3, 100);
    assert!(!is_undecided(&mut cluster, BOB));
    assert!(is_undecided(&mut cluster, RIVAL));

    cluster.crash(3);
    assert!(is_undecided(&mut cluster, BOB));
}

#[test]
fn an_account_with_a_pile_of_abandoned_payments_holds_up_no_read_beside_it() {
    const SENDERS: std::ops::Range<usize> = 4..4 + 3 * 512;
    let mut cluster = Cluster::new(Founding::new(4, &[100; SENDERS.end], Parameters::default()));
    cluster.crash(LIAR);
    for senders in Vec::from_iter(SENDERS).chunks(512) {
        let slots = senders.iter().flat_map(|&sender| repeat(sender).zip(0..16));
        let pay = |(sender, sequence)| cluster.founding.transfer(sender, sequence, RIVAL, 1);
        let batch = cluster.batch(&slots.map(pay).collect::<Vec<_>>());
        cluster.collect(&batch, HONEST, &[]);
    }

    let network = cluster.founding.network.clone();
    let mut gateway = Gateway::new(network.clone(), Settings::default(), 1);
    let queries = [RIVAL, BOB].map(|wallet| Query {
        nonce: Nonce::default(),
        account: cluster.founding.address(wallet),
    });
    for (query, client) in queries.into_iter().zip(0..) {
        let call = Input::Call {
            client,
            ticket: client,
            call: Call::Read(query),
        };
        gateway.handle(cluster.time(cluster.client()), call);
    }

    let mut ids = BTreeSet::new();
    let answer = loop {
        cluster.run(5);
        if let Some(answer) = drive(&mut gateway, &mut cluster, &mut ids) {
            break answer;
        }
    };
    let Ok(Response::Read(proof)) = answer else {
        panic!("{answer:?}")
    };
    assert_eq!(proof.verify(&network, &queries[1]).unwrap().amount, 100);
    let still_locked = cluster.validator(0).status().locked;
    assert!(still_locked > 0, "Bob's read waited for the whole pile");
}

/// How long a read through a real gateway takes, if it ends in 40 s. Payments go on, each reaches one validator
/// first, and the others are `behind`. The reader asks again whenever it is told to.
fn read_in_a_backlog(behind: Millis) -> Option<Millis> {
    let mut cluster = Cluster::new(Founding::new(4, &[100; 500], Parameters::default()));
    let client = cluster.client();
    let mut gateway = Gateway::new(cluster.founding.network.clone(), Settings::default(), 1);
    ALL.iter().for_each(|&id| cluster.fall_behind(id, behind));

    let query = Query {
        nonce: Nonce([1; 16]),
        account: cluster.founding.address(0),
    };
    let start = cluster.now() + 4_000;
    let mut sender = 0;
    let mut ids = BTreeSet::new();
    let mut is_asked = false;
    while cluster.now() < start + 40_000 {
        if cluster.now() + 4_000 >= start + 100 * sender as Millis {
            sender += 1;
            let transfer = cluster.founding.transfer(sender, 0, sender, 1);
            let batch = cluster.batch(&[transfer]);
            let certificate = cluster.collect(&batch, ALL, &[]);
            cluster
                .deliver(
                    sender as ValidatorId % 4,
                    Cluster::receipt(&batch, 0, &certificate),
                )
                .unwrap();
        }

        cluster.run(5);
        if cluster.now() >= start && !std::mem::replace(&mut is_asked, true) {
            gateway.handle(
                cluster.time(client),
                Input::Call {
                    client: 1,
                    ticket: 1,
                    call: Call::Read(query),
                },
            );
        }

        match drive(&mut gateway, &mut cluster, &mut ids) {
            Some(Ok(_)) => return Some(cluster.now() - start),
            Some(Err(_)) => is_asked = false,
            None => {}
        }
    }
    None
}

#[test]
fn a_read_ends_though_validators_stay_three_seconds_behind_each_other() {
    let times = [0, 1_000, 2_000, 2_500, 3_000].map(|behind| (behind, read_in_a_backlog(behind)));
    assert!(
        times
            .iter()
            .all(|(_, time)| time.is_some_and(|took| took < 6_000)),
        "{times:?}"
    );
}

#[test]
fn a_list_shows_or_waits_for_a_transfer_whose_sender_thawed_meanwhile() {
    for refreezes in [false, true] {
        let mut cluster = cluster();
        scatter(&mut cluster);
        let transfer = |from, sequence, to| cluster.founding.transfer(from, sequence, to, 10);
        let first = transfer(ALICE, 0, BOB);
        let rival = transfer(ALICE, 0, RIVAL);
        let paid = transfer(ALICE, 1, SHOP);
        let slow = transfer(BOB, 0, SHOP);
        let second_rival = transfer(ALICE, 1, RIVAL);
        let first_receipt = pocket(&mut cluster, &[first], &[0, 1]);
        pocket(&mut cluster, &[first, paid], &[0, 1]);
        let slow_receipt = pocket(&mut cluster, &[slow], &[0, 1]);
        cluster.vote(0, &cluster.batch(&[rival])).unwrap();
        cluster.run(3_000);

        let query = Query {
            nonce: Nonce::default(),
            account: cluster.founding.address(SHOP),
        };
        let id = cluster.tell(
            cluster.client(),
            [0],
            Request::Undecided(query, None, Lineup::ZERO),
        );
        cluster.run(100);
        cluster.deliver(0, first_receipt).unwrap();
        if refreezes {
            cluster.vote(0, &cluster.batch(&[second_rival])).unwrap();
        }

        cluster.deliver(0, slow_receipt).unwrap();
        let reply = cluster.await_reply(id, cluster.now() + 1_000);
        assert_eq!(
            cluster.account(0, ALICE).next,
            1,
            "the pocketed transfer has not settled"
        );

        if let Some((_, Reply::Undecided(page))) = reply {
            let listed: Vec<_> = page
                .statement
                .transfers
                .iter()
                .map(|undecided| undecided.transfer)
                .collect();
            assert!(listed == [paid], "refreezes: {refreezes}");
        } else {
            assert!(!refreezes);
        }
    }
}

#[test]
fn a_read_cannot_be_kept_for_ever() {
    let mut cluster = cluster();
    scatter(&mut cluster);
    let credit = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[credit], &[0, 1]);
    let query = Query {
        nonce: Nonce::default(),
        account: cluster.founding.address(SHOP),
    };
    let request = Request::Read(Read::new(vec![query]));
    let ask = RequestFrame {
        id: cluster.tell(cluster.client(), [0], request.clone()),
        request,
    };
    cluster.run(1_000);

    let later = cluster.founding.transfer(BOB, 0, SHOP, 10);
    pocket(&mut cluster, &[later], &[0, 1]);
    for _ in 0..60 {
        cluster.run(5_000);
        cluster.send(cluster.client(), [0], &ask);
    }

    // Only a pass from five minutes ago lacks the later lock.
    cluster.deliver(0, receipt).unwrap();
    assert!(
        cluster.await_reply(ask.id, cluster.now() + 1_000).is_none(),
        "the first pass is still pinned"
    );
}

/// Validator 0 alone knows of a hidden receipt for the shop. Validator 2 hears from it, from itself, and from the liar.
#[test]
fn a_barrier_in_part_counts_only_for_the_queries_that_it_covers() {
    let mut cluster = cluster();
    cluster.start(LIAR);
    joins(&mut cluster, LIAR);
    cluster.run(2_000);
    let position = cluster.validator(LIAR).status().position;
    cluster.crash(LIAR);
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    pocket(&mut cluster, &[payment], &[0, 1]);
    cluster.crash(1);

    let (founding, client) = (cluster.founding.clone(), cluster.client());
    let query = |wallet| Query {
        nonce: Nonce::default(),
        account: founding.address(wallet),
    };
    let read = Read::new(vec![query(SHOP), query(BOB)]);
    let id = cluster.tell(client, [0, 2], Request::Read(read.clone()));
    let request = Request::AwaitParts(Vec::new());
    cluster.send(client, [0], &RequestFrame { id, request });
    cluster.run(100);

    // The liar's word must count once, however it gives it.
    let barrier = ReadBarrier {
        read: read.id(),
        position,
        skipped: Vec::new(),
    };
    let (network, key) = (&founding.network, &founding.keys[usize::from(LIAR)]);
    let whole = Signed::new(network, LIAR, key, barrier.clone());
    let waiting = vec![1];
    let part = Signed::new(network, LIAR, key, PartBarrier { barrier, waiting });
    cluster.tell(client, [2], Request::AwaitBarriers(vec![whole]));
    cluster.tell(client, [2], Request::AwaitParts(vec![part]));

    let mut answered = Vec::new();
    let end = cluster.now() + 2_000;
    while let Some((_, reply)) = cluster.await_reply(id, end) {
        match reply {
            Reply::ReadBarrier(whole) => {
                _ = cluster.tell(client, [2], Request::AwaitBarriers(vec![whole]))
            }
            Reply::PartBarrier(part) => {
                _ = cluster.tell(client, [2], Request::AwaitParts(vec![part]))
            }
            Reply::PartResult(leaves, _) => answered = leaves,
            other => panic!("the shop's query was answered: {other:?}"),
        }
    }
    let credited = answered
        .iter()
        .map(|leaf| leaf.map(|counters| counters.credited));
    assert_eq!(credited.collect::<Vec<_>>(), [None, Some(100)]);
}
