//! Lists of undecided transfers must end, and must not crowd out reads.

use super::*;
use lantern_gateway_rules::{Call, Effect, Gateway, Input, Response, Settings};
use lantern_protocol::{
    Nonce, Query, Signed, UndecidedPage,
    api::UndecidedQuery,
    wire::{Reply, ReplyFrame, Request},
};
use std::collections::{BTreeSet, VecDeque};

fn query(cluster: &Cluster, wallet: usize) -> Query {
    Query {
        nonce: Nonce::default(),
        account: cluster.founding.address(wallet),
    }
}

#[test]
fn a_list_ends_though_its_senders_keep_thawing() {
    const SENDERS: std::ops::Range<usize> = 4..64;
    let mut cluster = Cluster::new(Founding::new(4, &[100; SENDERS.end], Parameters::default()));
    cluster.crash(LIAR);

    // Each sender contests its first slot, and pays the shop from its second.
    let mut receipts = Vec::new();
    for sender in SENDERS {
        let transfer = |sequence, to| cluster.founding.transfer(sender, sequence, to, 1);
        let [first, rival, paid] = [transfer(0, BOB), transfer(0, RIVAL), transfer(1, SHOP)];
        cluster.vote(2, &cluster.batch(&[rival])).unwrap();
        receipts.push(pocket(&mut cluster, &[first], &[0, 1]));
        pocket(&mut cluster, &[first, paid], &[0, 1]);
    }
    cluster.run(3_000);

    // One thaws every 100 ms, so there is always a lock to wait for.
    let mut list = None;
    for receipt in receipts {
        cluster.deliver(0, receipt).unwrap();
        let request = Request::Undecided(query(&cluster, SHOP), None, Lineup::ZERO);
        let id = *list.get_or_insert_with(|| cluster.tell(cluster.client(), [0], request));
        let Some((_, Reply::Undecided(page))) = cluster.await_reply(id, cluster.now() + 100) else {
            continue;
        };

        let listed: BTreeSet<_> = page
            .statement
            .transfers
            .iter()
            .map(|item| item.proof.slot().sender)
            .collect();
        for sender in SENDERS {
            let is_listed = listed.contains(&cluster.founding.address(sender));
            assert!(
                is_listed || cluster.account(0, sender).next == 2,
                "wallet {sender} is left out"
            );
        }
        return;
    }
    panic!("no list came while senders were thawing");
}

/// After a partition, a gateway's requests can wait this long behind its batches.
#[test]
fn a_list_arrives_though_it_waits_twelve_seconds_in_the_validators_queues() {
    const QUEUE: u64 = 12_000;
    let mut cluster = cluster();
    cluster
        .vote(
            2,
            &cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 10)]),
        )
        .unwrap();
    let paid = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    pocket(&mut cluster, &[paid], &[0, 1]);

    let network = cluster.founding.network.clone();
    let client = cluster.client();
    let mut gateway = Gateway::new(network.clone(), Settings::default(), 1);
    let mut queued = VecDeque::new();
    let mut ids = BTreeSet::new();
    let mut call_at = Some(2_000);
    while cluster.now() < 30_000 {
        cluster.run(10);
        if call_at.take_if(|at| *at <= cluster.now()).is_some() {
            let call = Call::Undecided(UndecidedQuery {
                query: query(&cluster, SHOP),
                after: None,
                blocked: false,
            });
            gateway.handle(
                cluster.time(client),
                Input::Call {
                    client: 1,
                    ticket: 1,
                    call,
                },
            );
        }

        for &id in &ids {
            while let Some((from, reply)) = cluster.await_reply(id, cluster.now()) {
                let answer = ReplyFrame { id, reply }.verified(&network).unwrap();
                gateway.handle(cluster.time(client), Input::Reply(from, answer));
            }
        }

        gateway.tick(cluster.time(client));
        while let Some(effect) = gateway.poll() {
            match effect {
                Effect::Send { to, ask } if matches!(ask.request, Request::Undecided(..)) => {
                    ids.insert(ask.id);
                    queued.push_back((cluster.now() + QUEUE, to, ask));
                }
                Effect::Send { to, ask } => {
                    ids.insert(ask.id);
                    cluster.send(client, to, &ask);
                }
                Effect::Answered { result: Err(_), .. } => call_at = Some(cluster.now() + 500),
                Effect::Answered {
                    result: Ok(Response::Undecided(pages)),
                    ..
                } => {
                    let mut listed = pages.iter().flat_map(|page| &page.statement.transfers);
                    return assert!(listed.any(|item| item.transfer == paid));
                }
                _ => {}
            }
        }

        while let Some((_, to, ask)) = queued.pop_front_if(|(due, ..)| *due <= cluster.now()) {
            cluster.send(client, to, &ask);
        }
    }
    panic!("no list came");
}

#[test]
fn lists_that_a_gateway_passes_on_take_none_of_its_reads() {
    let mut cluster = cluster();
    cluster.collect(
        &cluster.batch(&[cluster.founding.transfer(BOB, 0, RIVAL, 1)]),
        HONEST,
        &[],
    );
    for _ in 0..200 {
        cluster.tell(
            cluster.client(),
            [0],
            Request::Undecided(query(&cluster, RIVAL), None, Lineup::ZERO),
        );
    }

    assert_eq!(
        cluster.read(ALICE, HONEST).map(|balance| balance.amount),
        Some(100)
    );
}

/// U15. More senders than a page holds each block a payment with an opening. A liar answers first, with an endless list.
#[test]
fn blocked_payments_are_listed_in_pages_and_a_liars_list_takes_no_honest_ones_place() {
    const SENDERS: std::ops::Range<usize> = 4..74;
    let parameters = Parameters {
        reserve: 5,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100; SENDERS.end], parameters));
    let founding = cluster.founding.clone();
    let mut wanted = BTreeSet::new();
    cluster.crash(LIAR);
    for sender in SENDERS {
        let paid = founding.transfer(sender, 0, SHOP, 30);
        let opening = founding.opening(sender, 1, 5);
        cluster.vote(2, &cluster.batch(&[opening])).unwrap();
        pocket(&mut cluster, &[paid], &[0, 1]);
        wanted.insert(paid.transfer.slot());
    }
    cluster.run(5_000);

    let (client, query) = (cluster.client(), query(&cluster, SHOP));
    let mut gateway = Gateway::new(founding.network.clone(), Settings::default(), 1);
    let mut list = |after| {
        let call = Call::Undecided(UndecidedQuery {
            query,
            after,
            blocked: true,
        });
        gateway.handle(
            cluster.time(client),
            Input::Call {
                client: 1,
                ticket: 1,
                call,
            },
        );
        loop {
            match gateway.poll().expect("the call has ended") {
                Effect::Send { ask, .. }
                    if matches!(ask.request, Request::UndecidedOrBlocked(..)) =>
                {
                    let answer = |id| match cluster.ask(id, ask.request.clone()) {
                        Some(Reply::Undecided(page)) => page,
                        other => panic!("{other:?}"),
                    };
                    let honest = [2, 0, 1].map(answer);
                    let endless = UndecidedPage {
                        more: true,
                        ..honest[0].statement.clone()
                    };
                    let lie = Signed::new(
                        &founding.network,
                        LIAR,
                        &founding.keys[usize::from(LIAR)],
                        endless,
                    );
                    for page in [lie].into_iter().chain(honest) {
                        let (from, reply) = (page.signer, Reply::Undecided(page));
                        let frame = ReplyFrame { id: ask.id, reply }.verified(&founding.network);
                        gateway.handle(cluster.time(client), Input::Reply(from, frame.unwrap()));
                    }
                }
                Effect::Answered {
                    result: Ok(Response::Undecided(pages)),
                    ..
                } => {
                    assert_eq!(pages.len(), 4);
                    return pages[0].statement.clone();
                }
                _ => {}
            }
        }
    };
    let slots = |page: &UndecidedPage| Vec::from_iter(page.listed().map(|it| it.transfer.slot()));
    let first = list(None);
    let second = list(slots(&first).pop());
    assert_eq!([slots(&first).len(), slots(&second).len()], [64, 6]);
    assert_eq!([first.more, second.more], [true, false]);
    assert_eq!([first.unlisted, second.unlisted], [0, 0]);
    assert_eq!(
        [slots(&first), slots(&second)].concat(),
        Vec::from_iter(wanted)
    );
}
