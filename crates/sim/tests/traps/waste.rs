//! An honest feed can be made to list large entries that hold nothing new for its followers. Byzantine feeds can list
//! any number of such entries too, and nothing tells the two apart. Neither may slow the following of an honest feed.

use super::*;
use lantern_protocol::{
    Batch, Certificate, Digest, Entry, MAX_RUN, Millis, Shortfall, Transfer, Vote, wire::Request,
};
use std::{ops::Range, sync::Arc};

/// Two wallets that have no money, whose transfers pad a batch to the largest size.
const PADDERS: [usize; 2] = [4, 5];

/// How many transfers Alice has made before. They pad her payments too, so that a receipt is no smaller a proof.
const EARLIER: u64 = MAX_RUN as u64 - 1;

/// A batch with a run of payments to the shop from each wallet.
fn batch_of(cluster: &Cluster, runs: &[(usize, Range<u64>)]) -> Arc<Batch> {
    let run = |(wallet, sequences): &(usize, Range<u64>)| {
        let first = cluster.founding.transfer(*wallet, 0, SHOP, 1).transfer;
        (sequences.clone()).map(move |sequence| Transfer { sequence, ..first })
    };
    let mut transfers: Vec<_> = runs.iter().flat_map(run).collect();
    transfers.sort_by_key(Transfer::slot);
    Arc::new(Batch::new(1, transfers, Digest::default()).unwrap())
}

fn settle_earlier(cluster: &mut Cluster, to: impl IntoIterator<Item = ValidatorId>) {
    let batch = batch_of(cluster, &[(ALICE, 0..EARLIER)]);
    deliver(cluster, to, certified(cluster, &batch, |_, length| length));
}

/// An entry for `batch`, as if a quorum had accepted so much of each run. Collecting real votes would only take longer.
fn certified(
    cluster: &Cluster,
    batch: &Arc<Batch>,
    accepted: impl Fn(usize, usize) -> usize,
) -> Entry {
    let Founding { network, keys, .. } = &*cluster.founding;
    let header = batch.header();
    let runs = batch
        .runs()
        .enumerate()
        .filter(|(run, leaves)| accepted(*run, leaves.len()) < leaves.len());
    let short: Vec<_> = runs
        .map(|(run, leaves)| Shortfall {
            run: run as u16,
            accepted: accepted(run, leaves.len()) as u16,
        })
        .collect();

    let voters = network.validators().take(network.quorum());
    let votes = voters
        .map(|id| Vote::new(network, id, &keys[usize::from(id)], &header, short.clone()))
        .collect();
    Entry::Batch(batch.clone(), Certificate { header, votes })
}

/// Two entries for Alice's payment that is the `nth` since: a plain one, and a padded one.
fn plain_and_padded(cluster: &Cluster, nth: u64) -> [Entry; 2] {
    let end = EARLIER + nth + 1;
    let plain = batch_of(cluster, &[(ALICE, end - 1..end)]);
    let padded = batch_of(cluster, &[(ALICE, nth..end), (PADDERS[0], 0..EARLIER)]);
    let only_alices = |_, length| length * usize::from(length as u64 != EARLIER);
    [plain, padded].map(|batch| certified(cluster, &batch, only_alices))
}

fn deliver(cluster: &mut Cluster, to: impl IntoIterator<Item = ValidatorId>, entry: Entry) {
    cluster.tell(cluster.client(), to, Request::Deliver(entry));
}

/// How long `follower` takes to follow `source` to its end, where a payment by Bob is put.
fn time_to_follow(cluster: &mut Cluster, follower: ValidatorId, source: ValidatorId) -> Millis {
    let last = cluster.batch(&[cluster.founding.transfer(BOB, 0, SHOP, 1)]);
    deliver(
        cluster,
        [source],
        certified(cluster, &last.batch, |_, length| length),
    );
    let began = cluster.now();
    assert!(cluster.run_until(60_000, |cluster| cluster.account(follower, BOB).next == 1));
    cluster.now() - began
}

#[test]
fn waste_from_byzantine_feeds_does_not_slow_an_honest_feed_that_is_made_to_waste() {
    const FOLLOWER: ValidatorId = 0;
    const SOURCE: ValidatorId = 1;
    const BATCHES_PER_FEED: u64 = 12;
    let mut cluster = Cluster::new(Founding::new(
        31,
        &[10_000, 100, 0, 0, 0, 0],
        Parameters::default(),
    ));

    // Only the follower hears anyone. The honest source is followed by ten Byzantine ones.
    let feeds = SOURCE..=SOURCE + 10;
    (feeds.end() + 1..31).for_each(|other| cluster.crash(other));
    for feed in feeds.clone() {
        (FOLLOWER..=*feeds.end())
            .for_each(|peer| _ = (peer != FOLLOWER).then(|| cluster.cut(feed, peer)));
    }

    let everyone = FOLLOWER..=*feeds.end();
    settle_earlier(&mut cluster, everyone.clone());
    for (source, sequence) in feeds.clone().cycle().zip(0..11 * BATCHES_PER_FEED) {
        let [plain, padded] = plain_and_padded(&cluster, sequence);
        deliver(&mut cluster, [source], padded);
        deliver(&mut cluster, everyone.clone(), plain);
    }

    // A poll, and the grace before a fetch, come to 550 ms.
    let took = time_to_follow(&mut cluster, FOLLOWER, SOURCE);
    assert!(took < 1_000, "following took {took} ms");
}

#[test]
fn thousands_of_parts_of_a_batch_that_a_follower_has_settled_do_not_slow_an_honest_feed() {
    let mut cluster = Cluster::new(Founding::new(
        100,
        &[0, 100, 0, 0, 1 << 20, 1 << 20],
        Parameters::default(),
    ));
    (2..100).for_each(|other| cluster.crash(other));
    cluster.cut(0, 1);
    // Only a listed gateway can have so many parts logged at once.
    cluster.list(cluster.client());

    let run = |wallet| (0..MAX_RUN as u64).map(move |at| (wallet, at));
    let slots = PADDERS.into_iter().flat_map(run);
    let transfers: Vec<_> = slots
        .map(|(wallet, at)| cluster.founding.transfer(wallet, at, wallet, 1))
        .collect();
    let batch = cluster.batch(&transfers);
    cluster.tell(cluster.client(), [0, 1], Request::Vote(batch.clone()));

    let certify = |cluster: &mut Cluster, to, accepted| {
        let Entry::Batch(_, certificate) = certified(cluster, &batch.batch, |_, _| accepted) else {
            unreachable!()
        };
        cluster.tell(cluster.client(), [to], Request::Certify(certificate));
    };
    certify(&mut cluster, 0, MAX_RUN);
    (1..=2_500).for_each(|accepted| certify(&mut cluster, 1, accepted));
    certify(&mut cluster, 1, MAX_RUN);
    cluster.run(10);
    assert_eq!(cluster.validator(1).status().settled, 2 * MAX_RUN as u64);

    // Each of ten pages of certified sets costs a poll and a grace, but no more.
    cluster.heal();
    let took = time_to_follow(&mut cluster, 0, 1);
    assert!(took < 5_500, "following took {took} ms");
}

#[test]
fn a_cut_may_name_an_entry_from_a_proposer_that_is_made_to_waste() {
    const TURN: Millis = 30_000;
    let parameters = Parameters {
        checkpoint_bytes: 6_000,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[10_000, 100, 0, 0, 0, 0], parameters));
    let wall = cluster.time(0).wall;
    let turn = (wall + 2_000).next_multiple_of(TURN);
    let proposer = cluster.founding.network.proposer(turn).unwrap().0;
    cluster.run(turn - 1_500 - wall);

    // The proposer settles each payment from a padded batch, and the signers from a plain one.
    settle_earlier(&mut cluster, ALL.iter().copied());
    for sequence in 0..40 {
        let [plain, padded] = plain_and_padded(&cluster, sequence);
        deliver(&mut cluster, [proposer], padded);
        deliver(&mut cluster, ALL.iter().copied(), plain);
    }

    let is_made = |cluster: &Cluster| {
        ALL.iter()
            .all(|&id| cluster.count(id, Event::Checkpointed) > 0)
    };
    assert!(
        cluster.run_until(TURN / 2, is_made),
        "an honest proposer's turn was lost"
    );
}
