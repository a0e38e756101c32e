//! Proposals, barriers that are pushed in part, and the index of recent locks.

use super::*;
use lantern_gateway_rules::{Call, Effect, Gateway, Input, Response, Settings};
use lantern_protocol::{
    CompactProof, Counters, Millis, Nonce, Proposal, Query, Read,
    wire::{Reply, Request, RequestError},
};
use lantern_sim::{ScriptedGateway, liars::Kind};

/// The liar is stopped, and the test's client is a listed gateway.
fn listed() -> Cluster {
    let mut cluster = cluster();
    cluster.list(cluster.client());
    cluster.run(2_000);
    cluster
}

fn query(cluster: &Cluster, wallet: usize) -> Query {
    let nonce = Nonce(u128::from(cluster.now()).to_le_bytes());
    let account = cluster.founding.address(wallet);
    Query { nonce, account }
}

/// Begins a read at the honest validators. No barrier of it is passed on.
fn begin(cluster: &mut Cluster, wallets: &[usize]) -> (u64, Read) {
    let read = Read {
        queries: wallets.iter().map(|&it| query(cluster, it)).collect(),
        lineup: cluster.lineup(),
    };
    let request = Request::Read(read.clone());
    (cluster.tell(cluster.client(), 0..3, request), read)
}

/// The credits of each query that a result answers.
fn credits(reply: Reply) -> Option<Vec<Option<u128>>> {
    let leaves = match reply {
        Reply::ReadResult(all, _) => all.into_iter().map(Some).collect(),
        Reply::PartResult(some, _) => some,
        _ => return None,
    };
    Some(
        leaves
            .iter()
            .map(|it| Some(it.as_ref()?.credited))
            .collect(),
    )
}

/// Validator 2's results within so many ms.
fn results(cluster: &mut Cluster, id: u64, span: Millis) -> Vec<Vec<Option<u128>>> {
    let end = cluster.now() + span;
    let replies = std::iter::from_fn(|| cluster.await_reply(id, end));
    let own = replies.filter(|(from, _)| *from == 2);
    own.filter_map(|(_, reply)| credits(reply)).collect()
}

/// Whether validator 2 signs these `counters` for the query at `index`.
fn signs(cluster: &mut Cluster, read: &Read, index: u16, counters: Counters) -> bool {
    let proposal = Proposal {
        read: read.id(),
        counters: vec![(index, counters)],
    };
    match cluster.ask(2, Request::Attest(proposal)).unwrap() {
        Reply::ReadResult(_, signed) => {
            let alone = Read::new(vec![read.queries[usize::from(index)]]);
            signed.statement.root == alone.tree(&[counters]).root()
        }
        Reply::PartResult(..) | Reply::Rejected(RequestError::NotKept) => false,
        other => panic!("{other:?}"),
    }
}

fn paid(credited: u128) -> Counters {
    Counters {
        credited,
        ..Counters::default()
    }
}

fn pay(cluster: &mut Cluster, from: usize, sequence: u64, to: usize) {
    cluster.pay(cluster.founding.transfer(from, sequence, to, 10), HONEST);
    cluster.run(500);
}

#[test]
fn a_proposal_is_signed_only_between_the_first_answer_and_the_ledger() {
    let mut cluster = listed();
    pay(&mut cluster, ALICE, 0, SHOP);
    let (id, read) = begin(&mut cluster, &[SHOP]);
    assert_eq!(results(&mut cluster, id, 500), [[Some(10)]]);
    pay(&mut cluster, ALICE, 1, SHOP);

    let signed = [9, 10, 15, 20, 21].map(|it| signs(&mut cluster, &read, 0, paid(it)));
    assert_eq!(signed, [false, true, true, true, false]);
    assert!(!signs(&mut cluster, &read, 1, paid(10)));

    // It never had 30, which the credits of now and the debits of then would show.
    pay(&mut cluster, SHOP, 0, BOB);
    pay(&mut cluster, BOB, 0, SHOP);
    assert!(!signs(&mut cluster, &read, 0, paid(30)));
}

#[test]
fn a_proposal_is_not_signed_for_a_query_that_still_waits() {
    let mut cluster = listed();
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    pocket(&mut cluster, &[payment], &[0, 1]);
    let (id, read) = begin(&mut cluster, &[SHOP, BOB]);
    assert!(!signs(&mut cluster, &read, 0, paid(0)));

    assert_eq!(results(&mut cluster, id, 100), [[None, Some(100)]]);
    assert!(!signs(&mut cluster, &read, 0, paid(0)));
    assert!(signs(&mut cluster, &read, 1, paid(100)));
    assert_eq!(results(&mut cluster, id, 3_000), [[Some(10), Some(100)]]);
}

#[test]
fn a_payment_that_is_on_its_way_is_not_held_up_by_one_that_was_abandoned() {
    let mut cluster = listed();
    let abandoned = cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 10)]);
    let stranger = cluster.add_client();
    let payment = cluster.founding.transfer(BOB, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[payment], HONEST);
    cluster.tell(stranger, [0], Request::Vote(abandoned));
    cluster.run(10);

    let (id, _) = begin(&mut cluster, &[RIVAL, SHOP]);
    cluster.run(30);
    cluster.tell(cluster.client(), 0..3, Request::Deliver(receipt.into()));
    let mut results = results(&mut cluster, id, 5_000);
    results.retain(|result| *result != [None, None]);
    assert_eq!(results, [[None, Some(10)], [Some(10), Some(10)]]);
}

#[test]
fn a_read_finds_the_locks_that_came_while_another_of_its_account_waited() {
    let mut cluster = listed();
    let [early, late] = [ALICE, BOB].map(|from| cluster.founding.transfer(from, 0, SHOP, 10));
    let receipt = pocket(&mut cluster, &[early], &[0, 1]);
    begin(&mut cluster, &[SHOP]);
    cluster.run(30);
    pocket(&mut cluster, &[late], &[0, 1]);
    let (id, _) = begin(&mut cluster, &[SHOP]);
    cluster.run(30);
    cluster.tell(cluster.client(), 0..3, Request::Deliver(receipt.into()));
    assert_eq!(results(&mut cluster, id, 3_000), [[Some(20)]]);
}

#[test]
fn a_read_finds_a_lock_that_was_dormant_when_an_earlier_one_passed_over_it() {
    let mut cluster = Cluster::new(Founding::new(
        4,
        &[100, 100, 0, 0, 100],
        Parameters::default(),
    ));
    cluster.crash(LIAR);
    cluster.list(cluster.client());
    cluster.run(2_000);
    let transfer =
        |from, sequence, to, amount| cluster.founding.transfer(from, sequence, to, amount);
    let (lost, payment) = (transfer(ALICE, 0, RIVAL, 1), transfer(ALICE, 1, SHOP, 50));
    let (won, funding, other) = (
        transfer(ALICE, 0, BOB, 90),
        transfer(BOB, 0, ALICE, 90),
        transfer(4, 0, SHOP, 1),
    );

    // A dearer rival wins the first slot, which leaves validator 0's lock on the second unfunded.
    cluster.vote(0, &cluster.batch(&[lost, payment])).unwrap();
    let won = pocket(&mut cluster, &[won], &[1, 2]);
    cluster.tell(cluster.client(), 0..3, Request::Deliver(won.into()));
    let other = pocket(&mut cluster, &[other], &[0, 1]);
    begin(&mut cluster, &[SHOP]);
    cluster.run(30);

    // That read still waits for the other payment when the lock wakes, and is certified.
    let funding = pocket(&mut cluster, &[funding], &[0, 1]);
    cluster.tell(cluster.client(), 0..3, Request::Deliver(funding.into()));
    cluster.run(20);
    pocket(&mut cluster, &[payment], &[0, 1]);
    let (id, _) = begin(&mut cluster, &[SHOP]);
    cluster.run(30);
    cluster.tell(cluster.client(), 0..3, Request::Deliver(other.into()));

    let end = cluster.now() + 100;
    while let Some((from, reply)) = cluster.await_reply(id, end) {
        assert!(from != 0 || !matches!(reply, Reply::ReadBarrier(_)));
    }
    assert_eq!(results(&mut cluster, id, 3_000), [[Some(51)]]);
}

/// Reads a shop that is paid every millisecond, beside an account that is not. Returns the proofs of both, and their queries.
fn read_a_busy_shop(proof_bytes: usize, lie: Option<Kind>) -> Vec<(Query, CompactProof)> {
    let mut cluster = Cluster::new(Founding::new(7, &[100; 2_000], Parameters::default()));
    cluster.corrupt(0, lie);
    cluster.spread_over_regions();
    let mut gateway = ScriptedGateway::start(&mut cluster);
    let settings = Settings {
        proof_bytes,
        batch_interval_ms: Some(5),
        ..Settings::default()
    };
    gateway.rules = Gateway::new(gateway.network.clone(), settings, 0);
    gateway.run(&mut cluster, 2_000);

    let (mut queries, mut proofs, mut confirmed, mut least) = (Vec::new(), Vec::new(), 0, 0);
    for sender in 4..2_000 {
        let (now, (client, ticket)) = (cluster.time(gateway.party), (sender as u64, sender as u64));
        let transfers = vec![cluster.founding.transfer(sender, 0, SHOP, 1)];
        let transfers = transfers.verified(&gateway.network).unwrap();
        (gateway.rules).handle(
            now,
            Input::Submit {
                client,
                ticket,
                transfers,
            },
        );
        if sender == 500 {
            least = 100 + confirmed;
            queries = [SHOP, BOB].map(|it| query(&cluster, it)).into();
            for (ticket, &query) in (0..).zip(&queries) {
                let call = Call::CompactRead(query);
                (gateway.rules).handle(
                    now,
                    Input::Call {
                        client,
                        ticket,
                        call,
                    },
                );
            }
        }
        for effect in gateway.step(&mut cluster) {
            match effect {
                Effect::Confirmed { inclusions, .. } => confirmed += inclusions.len() as u128,
                Effect::Answered { ticket, result } => {
                    let (query, Ok(Response::Compact(proof))) = (queries[ticket as usize], result)
                    else {
                        panic!("a read has failed");
                    };
                    let (balance, _) = proof.read(&gateway.network, &query).unwrap();
                    let bounds = [least..=100 + confirmed, 100..=100];
                    assert!(bounds[ticket as usize].contains(&balance.amount));
                    proofs.push((query, proof));
                }
                _ => {}
            }
        }
        if proofs.len() == 2 {
            return proofs;
        }
    }
    panic!("the reads have not ended");
}

fn assert_a_proposal_shortens_proofs(lie: Option<Kind>) {
    let lengths = |proofs: Vec<(Query, CompactProof)>| {
        Vec::from_iter(proofs.into_iter().map(|(_, proof)| proof.0.len()))
    };
    let five_under_one_root = 6 + 5 * 67 + 9 * (1 + 4);
    let long = lengths(read_a_busy_shop(usize::MAX, lie));
    assert!(long.iter().any(|it| *it > five_under_one_root));
    let short = lengths(read_a_busy_shop(0, lie));
    assert!(
        short.iter().all(|it| *it <= five_under_one_root),
        "the proofs are long: {short:?}"
    );
}

#[test]
fn a_proposal_gives_a_busy_shop_as_short_a_proof_as_a_quiet_account() {
    assert_a_proposal_shortens_proofs(None);
}

/// Bug Z4720.
#[test]
#[should_panic(expected = "the proofs are long")]
fn a_proposal_shortens_proofs_beside_a_liar_that_answers_at_once() {
    assert_a_proposal_shortens_proofs(Some(Kind::LiesInReads));
}

/// It is among the first quorum, so nothing is worth proposing, and the proofs are long.
#[test]
fn a_liar_that_answers_at_once_leaves_compact_proofs_right() {
    assert_eq!(read_a_busy_shop(0, Some(Kind::LiesInReads)).len(), 2);
}
