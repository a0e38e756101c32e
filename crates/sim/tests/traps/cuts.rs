//! The holes that a hostile reading of the turns found. `journal/incidents/hostile-review.md` tells each.

use super::*;
use lantern_protocol::{
    Certificate, Cut, Entry, Lineup, MAX_RUN, Millis, Position, Shortfall, Signed, SignedBatch,
    Vote, wire::Request,
};
use lantern_validator_rules::{Disk, DiskPressure};
use std::ops::Range;

const TURN: Millis = 30_000;
/// Two wallets that can afford many runs.
const RICH: [usize; 2] = [4, 5];

/// Three honest validators and the liar, this long before the turn of the honest proposer that is returned.
fn before_a_turn(lead: Millis) -> (Cluster, ValidatorId) {
    let parameters = Parameters {
        checkpoint_bytes: 6_000,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(
        4,
        &[100, 100, 0, 0, 1 << 20, 1 << 20],
        parameters,
    ));
    cluster.corrupt(LIAR, None);
    cluster.crash(LIAR);
    loop {
        let wall = cluster.time(cluster.client()).wall;
        let turn = (wall + lead + 1).next_multiple_of(TURN);
        cluster.run(turn - lead - wall);
        match cluster.founding.network.proposer(turn).unwrap().0 {
            LIAR => {}
            proposer => return (cluster, proposer),
        }
    }
}

fn run_up_to(cluster: &mut Cluster, lead: Millis) {
    cluster.run(TURN - lead - cluster.time(cluster.client()).wall % TURN);
}

fn run_of(cluster: &Cluster, wallet: usize, sequences: Range<u64>) -> Vec<SignedTransfer> {
    sequences
        .map(|sequence| cluster.founding.transfer(wallet, sequence, wallet, 1))
        .collect()
}

fn certified(cluster: &mut Cluster, batch: &SignedBatch, voters: &[ValidatorId]) -> Entry {
    Entry::Batch(batch.batch.clone(), cluster.collect(batch, voters, &[LIAR]))
}

/// The honest votes on a batch of two longest runs.
fn large_batch(cluster: &mut Cluster) -> Certificate {
    let batch = cluster.batch(
        &RICH
            .map(|wallet| run_of(cluster, wallet, 0..MAX_RUN as u64))
            .concat(),
    );
    cluster.collect(&batch, HONEST, &[])
}

/// Another entry for that batch: the liar's vote replaces one, and accepts so much of each run.
fn cut_short<const RUNS: usize>(
    cluster: &Cluster,
    whole: &Certificate,
    accepted: [u16; RUNS],
) -> Certificate {
    let short = accepted
        .into_iter()
        .zip(0..)
        .map(|(accepted, run)| Shortfall { run, accepted })
        .collect();
    let (mut certificate, Founding { network, keys, .. }) = (whole.clone(), &*cluster.founding);
    certificate.votes[2] = Vote::new(
        network,
        LIAR,
        &keys[usize::from(LIAR)],
        &whole.header,
        short,
    );
    certificate
}

#[track_caller]
fn the_turn_succeeds(cluster: &mut Cluster) {
    let is_made = |cluster: &Cluster| {
        HONEST
            .iter()
            .all(|&id| cluster.count(id, Event::Checkpointed) > 0)
    };
    assert!(!is_made(cluster));
    assert!(
        cluster.run_until(TURN / 2, is_made),
        "an honest proposer's turn was lost"
    );
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Just before a cut, has one validator learn of 600 entries that hold no news.
fn flood(is_proposer: bool) {
    let (mut cluster, proposer) = before_a_turn(5_000);
    let victim = if is_proposer {
        proposer
    } else {
        (proposer + 1) % 3
    };
    let whole = large_batch(&mut cluster);
    cluster.tell(
        cluster.client(),
        HONEST.iter().copied(),
        Request::Certify(whole.clone()),
    );

    // The proposer settles a payment from one entry, and the others from another.
    run_up_to(&mut cluster, 1_000);
    let [first, second] = [0, 1].map(|_| {
        let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
        certified(&mut cluster, &batch, &[0, 1])
    });
    cluster.deliver(proposer, first.clone()).unwrap();
    for &validator in HONEST {
        [&second, &first]
            .into_iter()
            .for_each(|receipt| _ = cluster.deliver(validator, receipt.clone()));
    }

    for variant in 0..600 {
        let certificate = cut_short(&cluster, &whole, [variant / 30, variant % 30]);
        cluster.tell(cluster.client(), [victim], Request::Certify(certificate));
    }
    the_turn_succeeds(&mut cluster);
}

#[test]
fn one_batch_certified_in_many_ways_spoils_no_cut() {
    flood(true);
    flood(false);
}

#[test]
fn half_a_gigabyte_of_old_entries_spoils_no_cut() {
    let (mut cluster, proposer) = before_a_turn(10_000);
    let victim = (proposer + 1) % 3;
    let old = cluster.batch(
        &RICH
            .map(|wallet| run_of(&cluster, wallet, 0..MAX_RUN as u64))
            .concat(),
    );
    let whole = cluster.collect(&old, HONEST, &[]);
    cluster.tell(
        cluster.client(),
        HONEST.iter().copied(),
        Request::Certify(whole.clone()),
    );

    // The cut will name the entry that the proposer settled a payment from. To the victim, that one held no news.
    run_up_to(&mut cluster, 1_500);
    let [first, second] = [0, 1].map(|_| {
        let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
        certified(&mut cluster, &batch, &[0, 1])
    });
    cluster.deliver(proposer, first.clone()).unwrap();
    cluster.deliver(victim, second).unwrap();
    cluster.deliver(victim, first).unwrap();

    for variant in 0..600 {
        let entry = Entry::Batch(
            old.batch.clone(),
            cut_short(&cluster, &whole, [variant / 30, variant % 30]),
        );
        cluster.deliver(victim, entry).unwrap();
    }
    the_turn_succeeds(&mut cluster);
}

#[test]
fn runs_that_wake_together_spoil_no_cut() {
    let (mut cluster, proposer) = before_a_turn(5_000);
    let voters: Vec<_> = HONEST
        .iter()
        .copied()
        .filter(|id| *id != proposer)
        .collect();
    run_up_to(&mut cluster, 2_000);

    // The proposer gets them last first, so all but one are parked.
    let mut entries = Vec::new();
    cluster.isolate(proposer);
    for start in (0..9).map(|run| run * MAX_RUN as u64) {
        let runs = RICH.map(|wallet| run_of(&cluster, wallet, start..start + MAX_RUN as u64));
        let batch = cluster.batch(&runs.concat());
        let entry = certified(&mut cluster, &batch, &voters);
        voters
            .iter()
            .for_each(|&voter| _ = cluster.deliver(voter, entry.clone()));
        entries.push(entry);
    }

    cluster.heal();
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
    let paid = certified(&mut cluster, &batch, &voters);
    HONEST
        .iter()
        .for_each(|&validator| _ = cluster.deliver(validator, paid.clone()));
    entries
        .into_iter()
        .rev()
        .for_each(|entry| _ = cluster.deliver(proposer, entry));
    assert!(cluster.count(proposer, Event::Woke) >= 16 * MAX_RUN as u64);
    the_turn_succeeds(&mut cluster);
}

#[test]
fn a_cramped_validator_installs_the_checkpoint_that_it_was_left_out_of() {
    let (mut cluster, proposer) = before_a_turn(10_000);
    let left_out = (proposer + 1) % 3;
    cluster.start(LIAR);
    joins(&mut cluster, LIAR);
    for sequence in 0..20 {
        cluster.pay(cluster.founding.transfer(BOB, sequence, BOB, 1), ALL);
    }

    run_up_to(&mut cluster, 50);
    cluster.cut_one_way(proposer, left_out);
    assert!(
        cluster.run_until(TURN, |cluster| cluster.count(proposer, Event::Checkpointed)
            > 0)
    );
    cluster.heal();
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 1), ALL);

    // The liar falls silent. With one vote too few the others' logs cannot grow, so they never sign again.
    cluster.crash(LIAR);
    cluster.cramp(left_out, DiskPressure::High);
    assert!(cluster.run_until(
        600_000,
        |cluster| cluster.validator(left_out).status().checkpoint > 0
    ));
}

/// Certifies a large batch in so many `steps`. The liar's vote falls short on `RUNS` runs, of which two exist.
fn certified_by_degrees<const RUNS: usize>(steps: u16) -> Cluster {
    let (mut cluster, _) = before_a_turn(5_000);
    let whole = large_batch(&mut cluster);
    // Each of these is news to the one validator that gets it, and soon to no other.
    for step in 1..=steps {
        for &validator in HONEST {
            let mut accepted = [0; RUNS];
            accepted[..2].copy_from_slice(&[step, validator]);
            let certificate = cut_short(&cluster, &whole, accepted);
            cluster.tell(cluster.client(), [validator], Request::Certify(certificate));
        }
        cluster.run(1);
    }
    cluster
}

#[test]
fn a_batch_certified_by_degrees_blocks_no_read_and_spoils_no_cut() {
    let mut cluster = certified_by_degrees::<2>(200);
    assert!(cluster.read(BOB, HONEST).is_some(), "the read ends");
    the_turn_succeeds(&mut cluster);
}

#[test]
fn a_batch_certified_by_degrees_is_logged_once_by_a_validator_that_did_not_vote() {
    const PARTS: u16 = 100;
    let (mut cluster, _) = before_a_turn(5_000);
    scatter(&mut cluster);

    let batch = cluster.batch(
        &RICH
            .map(|wallet| run_of(&cluster, wallet, 0..MAX_RUN as u64))
            .concat(),
    );
    let whole = cluster.collect(&batch, &[0, 1], &[LIAR]);
    for part in 1..=PARTS {
        cluster
            .deliver(
                2,
                Entry::Batch(batch.batch.clone(), cut_short(&cluster, &whole, [part, 0])),
            )
            .unwrap();
    }

    let disk = cluster.disk(2);
    let logged: usize = (disk.first()..)
        .map_while(|index| disk.record(index))
        .map(|record| record.len())
        .sum();
    assert!(
        logged < 2 * size_of_val(batch.batch.transfers()),
        "it logged {logged} bytes"
    );

    cluster.crash(2);
    cluster.start(2);
    assert_eq!(cluster.validator(2).status().settled, u64::from(PARTS));
}

#[test]
fn a_cut_may_name_an_entry_that_its_signers_never_fetched() {
    let (mut cluster, proposer) = before_a_turn(5_000);
    let whole = large_batch(&mut cluster);
    cluster.tell(
        cluster.client(),
        HONEST.iter().copied(),
        Request::Certify(whole),
    );
    run_up_to(&mut cluster, 1_000);
    let batch = cluster.batch(
        &[ALICE, BOB]
            .map(|wallet| run_of(&cluster, wallet, 0..3))
            .concat(),
    );
    let whole = cluster.collect(&batch, HONEST, &[]);

    // All settle both runs, each from entries of its own.
    for &validator in HONEST {
        for accepted in [[3, validator], [validator, 3]] {
            let certificate = cut_short(&cluster, &whole, accepted);
            cluster.tell(cluster.client(), [validator], Request::Certify(certificate));
        }
    }

    the_turn_succeeds(&mut cluster);
    assert!(
        HONEST
            .iter()
            .all(|&id| id == proposer || cluster.count(id, Event::Unfetched) > 0)
    );
}

#[test]
fn long_outlines_block_no_read() {
    let mut cluster = certified_by_degrees::<{ 2 * MAX_RUN }>(400);
    assert!(cluster.read(BOB, HONEST).is_some(), "the read ends");
}

/// How long a read takes after `large` padded batches for one source, and a slightly padded one for `others`.
fn read_after_padding(large: u64, others: &[ValidatorId]) -> Millis {
    let mut cluster = Cluster::new(Founding::new(
        10,
        &[10_000, 100, 0, 0, 0, 0],
        Parameters::default(),
    ));
    let honest = [0, 1, 2, 3, 4, 5, 6];
    let liars = [7, 8, 9];
    for liar in liars {
        cluster.corrupt(liar, None);
        cluster.crash(liar);
    }

    // Half of the padding is the payment's own run, so that its receipt is no smaller a proof.
    const EARLIER: usize = MAX_RUN - 1;
    let run = run_of(&cluster, ALICE, 0..MAX_RUN as u64 + 100);
    let earlier = cluster.batch(&run[..EARLIER]);
    let earlier = cluster.collect(&earlier, &honest, &[]);
    cluster.tell(cluster.client(), honest, Request::Certify(earlier));
    cluster.run(10);

    let padding = run_of(&cluster, 4, 1..MAX_RUN as u64);
    let sources = (others.iter().map(|&id| (id, 1))).chain((0..large).map(|_| (0, EARLIER)));
    for ((source, length), last) in sources.zip(EARLIER..) {
        let padded = cluster.batch(&[&padding[..length], &run[last - length..=last]].concat());
        let plain = cluster.batch(&run[last..=last]);
        let [padded, plain] = [
            cluster.collect(&padded, &honest[..4], &liars),
            cluster.collect(&plain, &honest, &[]),
        ];
        cluster.tell(cluster.client(), [source], Request::Certify(padded));
        cluster.tell(cluster.client(), honest, Request::Certify(plain));
    }

    let began = cluster.now();
    assert!(cluster.read(BOB, &honest).is_some(), "the read ends");
    cluster.now() - began
}

#[test]
fn padded_batches_that_a_follower_never_saw_block_no_read() {
    read_after_padding(50, &[]);
}

#[test]
fn a_little_waste_takes_little_of_the_allowance() {
    let [alone, shared] = [&[][..], &[1, 2, 3]].map(|others| read_after_padding(80, others));
    assert!(
        shared < 2 * alone,
        "the read took {shared} ms, and {alone} with no other waste"
    );
}

/// A checkpoint is due, and the liar is the first backup of an honest proposer, who is returned. It is 2 s before that turn.
fn before_a_lying_backup() -> (Cluster, ValidatorId) {
    let (mut cluster, _) = before_a_turn(10_000);
    let network = cluster.founding.network.clone();
    let proposer_at = |time| network.proposer(time).unwrap().0;
    let mut turn = cluster.time(cluster.client()).wall + 10_000;
    while proposer_at(turn) == LIAR || proposer_at(turn + 1_000) != LIAR {
        turn += TURN;
        cluster.run(TURN);
    }
    for sequence in 0..20 {
        cluster.pay(cluster.founding.transfer(BOB, sequence, BOB, 1), HONEST);
    }
    run_up_to(&mut cluster, 2_000);
    (cluster, proposer_at(turn))
}

/// At its moment, the liar sends its cut to the honest validators that do not propose.
fn speak_as_backup(cluster: &mut Cluster, proposer: ValidatorId) {
    run_up_to(cluster, TURN - 1_000);
    let cut = Cut {
        time: cluster.time(cluster.client()).wall,
        position: Position::default(),
        entries: Vec::new(),
        parked: Vec::new(),
        lineup: Lineup::ZERO,
    };
    let founding = cluster.founding.clone();
    let cut = Signed::new(&founding.network, LIAR, &founding.keys[3], cut);
    let signers = HONEST.iter().copied().filter(|&id| id != proposer);
    cluster.tell(LIAR, signers, Request::Propose(cut));
}

#[track_caller]
fn keeps_its_turn(cluster: &mut Cluster, proposer: ValidatorId) {
    run_up_to(cluster, 1_000);
    assert!(
        cluster.count(proposer, Event::Checkpointed) > 0,
        "an honest proposer's turn was lost, after {:?} signatures",
        [0, 1, 2].map(|id| cluster.count(id, Event::Endorsed))
    );
}

/// The proposer's clock is 1.5 s behind, which is within the bound. Once the backup's state was signed, the signers could
/// not undo the payment that they alone had just been shown.
#[test]
fn a_backup_that_speaks_first_leaves_the_signers_free_to_undo() {
    let (mut cluster, proposer) = before_a_lying_backup();
    cluster.skew(proposer, -1_500);
    cluster.run(2_800);

    let signers: Vec<_> = HONEST
        .iter()
        .copied()
        .filter(|&id| id != proposer)
        .collect();
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
    let entry = certified(&mut cluster, &batch, &signers);
    cluster.tell(cluster.client(), signers, Request::Deliver(entry));
    cluster.fall_behind(proposer, 1_000);

    speak_as_backup(&mut cluster, proposer);
    keeps_its_turn(&mut cluster, proposer);
}

/// The proposer's cut comes so late that the backup's state has been signed. Those signatures have the later date.
#[test]
fn a_signature_for_a_backup_does_not_shut_out_one_for_the_proposer() {
    let (mut cluster, proposer) = before_a_lying_backup();
    cluster.skew(proposer, -4_000);
    cluster.run(2_000);
    speak_as_backup(&mut cluster, proposer);
    keeps_its_turn(&mut cluster, proposer);
}
