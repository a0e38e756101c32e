//! Passing over receipts, thinning batches, and metering callers. `journal/decisions/small-proofs.md` has the rules.

use super::*;
use lantern_protocol::{
    Entry, Listing, Position, Shortfall, Vote,
    wire::{Delivery, Page, Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use lantern_validator_rules::{Defences, Disk, Effect, Input, Machine, Time, Validator};

fn run_of(
    cluster: &Cluster,
    wallet: usize,
    sequences: std::ops::Range<u64>,
) -> Vec<SignedTransfer> {
    Vec::from_iter(sequences.map(|at| cluster.founding.transfer(wallet, at, SHOP, 1)))
}

/// A receipt for each of `run`, with the votes of 0, 1 and the liar. No validator has seen that batch.
fn receipts(cluster: &Cluster, run: &[SignedTransfer]) -> Vec<Entry> {
    let batch = cluster.batch(run);
    let header = batch.batch.header();
    let votes = [0, 1, LIAR]
        .map(|id| cluster.founding.blind_vote(id, &header))
        .to_vec();
    let certificate = lantern_protocol::Certificate { header, votes };
    Vec::from_iter((0..run.len()).map(|leaf| Cluster::receipt(&batch, leaf, &certificate).into()))
}

fn meter(cluster: &mut Cluster, validator: ValidatorId, per_second: u16) {
    let defences = Defences {
        deliveries_per_s: per_second.try_into().unwrap(),
        ..Defences::default()
    };
    cluster.defend(validator, defences);
}

/// The proposer settles from ten receipts, and its signers from one other entry, just before the cut.
#[test]
fn a_cut_may_name_receipts_that_were_never_fetched() {
    for rank in 0..3 {
        let parameters = Parameters {
            checkpoint_bytes: 100,
            ..Default::default()
        };
        let mut cluster = Cluster::new(Founding::new(7, &[100, 100, 0, 0], parameters));
        let network = cluster.founding.network.clone();
        let speakers = |turn| [0, 1, 2].map(|at| network.proposer(turn + at * 1_000).unwrap().0);
        let first = (cluster.time(0).wall + 5_000).next_multiple_of(30_000);
        let mut turns = (first..).step_by(30_000);
        let turn = turns
            .find(|&turn| !speakers(turn)[..rank].contains(&speakers(turn)[rank]))
            .unwrap();
        cluster.run(turn - 2_000 - cluster.time(0).wall);
        let (dark, proposer) = (speakers(turn)[..rank].to_vec(), speakers(turn)[rank]);
        let up = Vec::from_iter(cluster.validators().filter(|id| !dark.contains(id)));
        (cluster.validators().filter(|id| dark.contains(id))).for_each(|id| cluster.crash(id));
        cluster.run(500 + rank as u64 * 1_000);
        let made = |cluster: &Cluster| {
            Vec::from_iter(up.iter().map(|&id| cluster.count(id, Event::Checkpointed)))
        };
        let before = made(&cluster);

        let batch = cluster.batch(&run_of(&cluster, ALICE, 0..10));
        let voters = Vec::from_iter(cluster.validators().filter(|id| *id != proposer));
        let certificate = cluster.collect(&batch, &[], &voters);
        for &id in &up {
            let entries = match id == proposer {
                true => Vec::from_iter(
                    (0..10).map(|leaf| Cluster::receipt(&batch, leaf, &certificate).into()),
                ),
                false => vec![Entry::Batch(batch.batch.clone(), certificate.clone())],
            };
            (entries.into_iter()).for_each(|entry| {
                _ = cluster.tell(cluster.client(), [id], Request::Deliver(entry))
            });
        }

        cluster.run(10_000);
        assert!(
            made(&cluster)
                .iter()
                .zip(before)
                .all(|(now, was)| *now > was),
            "rank {rank}"
        );
        for &id in up.iter().filter(|id| **id != proposer) {
            let seen = cluster.validator(id).conduct();
            assert_eq!(seen.peers[usize::from(proposer)].receipts_fetched, 0);
            assert_eq!(cluster.validator(id).status().checkpoint, 10);
        }
    }
}

/// Answers every poll with one listing, and nothing else.
struct Lister(Box<dyn Machine>, Listing, Option<Effect>);

impl Machine for Lister {
    fn handle(&mut self, _: Time, input: Input) {
        if let Input::Request(caller, ask) = input
            && let RequestFrame {
                id,
                request: Request::Follow { from, .. },
            } = ask.into_inner()
        {
            let reply = Reply::Page(Box::new(Page {
                entries: vec![(from.index, self.1.clone())],
                until: Position {
                    index: from.index + 1,
                    ..from
                },
                needs: 0,
                checkpoint: None,
                end: None,
            }));
            self.2 = Some(Effect::Reply(caller.connection, ReplyFrame { id, reply }));
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.2.take()
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

#[test]
fn a_liar_that_lists_a_real_id_with_a_settled_slot_hides_nothing() {
    let mut cluster = honest_cluster();
    let settled = cluster.pay(cluster.founding.transfer(BOB, 0, BOB, 1), ALL);
    let receipt = receipts(&cluster, &run_of(&cluster, ALICE, 0..1)).remove(0);
    let lie = Listing::Receipt(
        receipt.id(&cluster.founding.network),
        settled.transfer().slot(),
    );
    cluster.wrap(LIAR, |inner| Box::new(Lister(inner, lie, None)));

    // Only the liar's feed is heard, through each one's turn to propose.
    (1..3).for_each(|follower| cluster.cut(0, follower));
    cluster.deliver(0, receipt).unwrap();
    cluster.run(12_000);
    cluster.heal();
    assert!(cluster.run_until(2_000, |it| (1..3).all(|id| it.account(id, ALICE).next == 1)));
}

#[test]
fn a_receipt_is_fetched_if_only_its_last_slot_is_missing_or_parked() {
    for (held, is_parked) in [(0..2, false), (2..3, true)] {
        let mut cluster = cluster();
        scatter(&mut cluster);
        let ours = receipts(&cluster, &run_of(&cluster, ALICE, held))
            .pop()
            .unwrap();
        assert_eq!(cluster.deliver(2, ours) == Ok(Delivery::Parked), is_parked);
        let whole = receipts(&cluster, &run_of(&cluster, ALICE, 0..3))
            .pop()
            .unwrap();
        cluster.deliver(0, whole).unwrap();
        cluster.heal();
        assert!(cluster.run_until(2_000, |it| it.account(2, ALICE).next == 3));
    }
}

/// Alice's first three transfers, in a batch with a thousand that nobody accepts.
fn padded(cluster: &mut Cluster) -> Entry {
    let transfers = [
        run_of(cluster, ALICE, 0..3),
        run_of(cluster, RIVAL, 1..1_001),
    ];
    let batch = cluster.batch(&transfers.concat());
    Entry::Batch(
        batch.batch.clone(),
        cluster.collect(&batch, &[0, 1], &[LIAR]),
    )
}

#[test]
fn a_thinned_payment_is_in_the_feed_with_its_date_and_outlives_a_restart() {
    for parks_the_last in [false, true] {
        let mut cluster = cluster();
        scatter(&mut cluster);
        if parks_the_last {
            let last = receipts(&cluster, &run_of(&cluster, ALICE, 2..3)).remove(0);
            cluster.deliver(2, last).unwrap();
        }
        let entry = padded(&mut cluster);
        let from = cluster.validator(2).safety().position();
        assert_eq!(cluster.deliver(2, entry.clone()), Ok(Delivery::Settled));
        let records =
            (from.index..cluster.disk(2).end()).filter_map(|at| cluster.disk(2).record(at));
        assert!(records.map(|record| record.len()).sum::<usize>() < 2_000);

        cluster.crash(2);
        cluster.start(2);
        assert_eq!(cluster.account(2, SHOP).balance, 3);
        cluster.heal();
        joins(&mut cluster, 2);

        let Some(Reply::Export(export)) = cluster.ask(2, Request::Export(from)) else {
            panic!("no export");
        };
        let (Entry::Batch(batch, _), [Entry::Receipt(run)]) = (&entry, &export.entries[..]) else {
            panic!("{export:?}");
        };
        run.receipt().verify(&cluster.founding.network).unwrap();
        assert_eq!(run.receipt().certificate.header, batch.header());
        assert_eq!(export.entries[0].transfers().len(), 3);
    }
}

#[test]
fn a_strangers_flood_is_metered_and_leaves_gateways_their_own_meter() {
    let mut cluster = cluster();
    meter(&mut cluster, 0, 1);
    let flood = receipts(&cluster, &run_of(&cluster, ALICE, 0..40));
    let taken = flood
        .iter()
        .take_while(|&receipt| cluster.deliver(0, receipt.clone()).is_ok());
    assert_eq!(taken.count(), 9);
    assert_eq!(
        cluster.deliver(0, flood[39].clone()),
        Err(RequestError::Busy)
    );
    assert_eq!(cluster.deliver(0, flood[8].clone()), Ok(Delivery::Settled));
    cluster.run(1_000);
    assert_eq!(cluster.deliver(0, flood[9].clone()), Ok(Delivery::Settled));
    assert_eq!(
        cluster.deliver(0, flood[10].clone()),
        Err(RequestError::Busy)
    );

    cluster.list(cluster.client());
    let merchants = receipts(&cluster, &run_of(&cluster, BOB, 0..1)).remove(0);
    assert_eq!(cluster.deliver(0, merchants), Ok(Delivery::Settled));
}

/// A receipt holds its whole run, however little of that is news.
#[test]
fn a_large_entry_is_metered_by_its_size() {
    let mut cluster = Cluster::new(Founding::new(
        4,
        &[10_000, 100, 0, 0],
        Parameters::default(),
    ));
    meter(&mut cluster, 0, 1);
    let run = run_of(&cluster, ALICE, 0..1_001);
    let [first, second] = [0..1_000, 1..1_001].map(|leaves| {
        let batch = cluster.batch(&run[leaves]);
        let certificate = cluster.collect(&batch, &[], &[1, 2, 3]);
        Cluster::receipt(&batch, 999, &certificate)
    });
    assert_eq!(cluster.deliver(0, first), Ok(Delivery::Settled));
    assert_eq!(cluster.deliver(0, second), Err(RequestError::Busy));
}

#[test]
fn later_parts_of_a_certificate_are_metered_and_a_first_is_free() {
    let mut cluster = cluster();
    scatter(&mut cluster);
    meter(&mut cluster, 0, 1);
    let batch = cluster.batch(&run_of(&cluster, ALICE, 0..40));
    let mut part = cluster.collect(&batch, &[0, 1], &[LIAR]);
    for accepted in 1..=40 {
        let Founding { network, keys, .. } = &*cluster.founding;
        let short = vec![Shortfall { run: 0, accepted }];
        part.votes[2] = Vote::new(network, LIAR, &keys[3], &part.header, short);
        cluster.tell(cluster.client(), [0], Request::Certify(part.clone()));
        cluster.run(2);
    }
    assert_eq!(cluster.account(0, ALICE).next, 10);

    let other = cluster.batch(&run_of(&cluster, BOB, 0..1));
    let first = cluster.collect(&other, HONEST, &[]);
    cluster.tell(cluster.client(), [0], Request::Certify(first));
    cluster.run(10);
    assert_eq!(cluster.account(0, BOB).next, 1);
}

#[test]
fn a_shunned_peer_brings_nothing_and_is_still_served() {
    let mut cluster = honest_cluster();
    let shunning = Defences {
        shunned: [LIAR].into(),
        ..Defences::default()
    };
    (HONEST.iter()).for_each(|&id| cluster.defend(id, shunning.clone()));
    let receipt = receipts(&cluster, &run_of(&cluster, ALICE, 0..1)).remove(0);
    cluster.deliver(LIAR, receipt.clone()).unwrap();
    cluster.tell(LIAR, 0..3, Request::Deliver(receipt));
    cluster.pay(cluster.founding.transfer(BOB, 0, BOB, 1), HONEST);
    cluster.run(5_000);
    assert!(
        HONEST
            .iter()
            .all(|&id| cluster.account(id, ALICE).next == 0)
    );
    assert_eq!(cluster.account(LIAR, BOB).next, 1);

    cluster.defend(0, Defences::default());
    settles(&mut cluster, ALL, SHOP, 1);
}
