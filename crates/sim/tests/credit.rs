//! Taking news on credit holds up no honest validator or caller, and attackers cannot have it lifted.

use lantern_core::{
    Time,
    validator::{DiskPressure, Effect, Event, Input, Machine, Validator},
};
use lantern_protocol::{
    Batch, Certificate, Digest, Entry, MAX_RUN, Millis, Parameters, Shortfall, Transfer,
    ValidatorId, Vote,
    wire::{Delivery, Request, RequestError},
};
use lantern_sim::{Cluster, Founding};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

const TURN: Millis = 3_000;
const RUN: u64 = MAX_RUN as u64;

/// So many longest runs are 21 MiB, which is more than the credit for lean entries.
const RUNS: u64 = 56;

/// About what a padded batch takes.
const PADDED: u64 = 400_000;

fn cluster(validators: usize, checkpoint_bytes: u64) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        checkpoint_bytes,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(
        validators,
        &[1 << 20, 1_000, 1_000],
        parameters,
    ));
    cluster.run(1_000);
    cluster
}

/// The certified run with this number. To save time its votes are signed here.
fn run(cluster: &Cluster, number: u64) -> Entry {
    run_by(cluster, 0, number)
}

fn run_by(cluster: &Cluster, wallet: usize, number: u64) -> Entry {
    let founding = &cluster.founding;
    let first = founding.transfer(wallet, 0, wallet, 1).transfer;
    let sequences = number * RUN..(number + 1) * RUN;
    let transfers = sequences.map(|sequence| Transfer { sequence, ..first });
    let batch = Batch::new(1, transfers.collect(), Digest::default()).unwrap();
    let header = batch.header();
    let voters = 0..founding.network.quorum() as ValidatorId;
    let votes = voters.map(|id| founding.blind_vote(id, &header)).collect();
    Entry::Batch(Arc::new(batch), Certificate { header, votes })
}

/// A batch that certifies only wallet 1's transfer with this `sequence`, beside a longest run that nobody accepts.
fn padded(cluster: &Cluster, sequence: u64) -> Entry {
    let Founding { network, keys, .. } = &*cluster.founding;
    let payment = cluster.founding.transfer(1, sequence, 1, 1).transfer;
    let pad = cluster.founding.transfer(0, 0, 0, 2).transfer;
    let padding = (0..RUN).map(|sequence| Transfer { sequence, ..pad });
    let mut transfers: Vec<_> = padding.chain([payment]).collect();
    transfers.sort_by_key(|transfer| (transfer.sender, transfer.sequence));
    let run = u16::from(transfers[0] == payment);

    let batch = Batch::new(1, transfers, Digest::default()).unwrap();
    let header = batch.header();
    let vote = |id| {
        let refused = vec![Shortfall { run, accepted: 0 }];
        Vote::new(network, id, &keys[usize::from(id)], &header, refused)
    };
    let votes = (0..network.quorum() as ValidatorId).map(vote).collect();
    Entry::Batch(Arc::new(batch), Certificate { header, votes })
}

/// Gives `holder` so many padded batches, beyond any credit.
fn load(cluster: &mut Cluster, holder: ValidatorId, count: u64) {
    cluster.lend_freely([holder]);
    for sequence in 0..count {
        cluster.deliver(holder, padded(cluster, sequence)).unwrap();
    }
}

/// Gives all the runs to `holders`, while no validator reaches another.
fn hand_out(cluster: &mut Cluster, holders: &[ValidatorId]) {
    cluster.validators().for_each(|id| cluster.isolate(id));
    cluster.lend_freely(holders.iter().copied());
    cluster.run(4_000);
    for number in 0..RUNS {
        let entry = run(cluster, number);
        for &holder in holders {
            cluster.deliver(holder, entry.clone()).unwrap();
        }
    }
    cluster.run(100);
    cluster.conditions.latency = 150;
    cluster.heal();
}

#[track_caller]
fn spreads_within(cluster: &mut Cluster, limit: Millis) {
    let start = cluster.now();
    let is_current = |cluster: &Cluster| {
        let mut running = cluster.validators().filter(|&id| cluster.is_running(id));
        running.all(|id| cluster.is_voting(id) && cluster.account(id, 0).next == RUNS * RUN)
    };
    assert!(cluster.run_until(10 * limit, is_current), "it never spread");
    let took = cluster.now() - start;
    println!("{took} ms");
    assert!(took < limit, "it took {took} ms");
}

#[test]
fn following_goes_on_with_more_than_f_down() {
    let mut cluster = cluster(4, u64::MAX);
    [2, 3].into_iter().for_each(|id| cluster.crash(id));
    hand_out(&mut cluster, &[0]);
    spreads_within(&mut cluster, 6_000);
}

#[test]
fn a_laggard_needs_no_credit_for_what_the_others_hold() {
    let mut cluster = cluster(7, u64::MAX);
    [5, 6].into_iter().for_each(|id| cluster.crash(id));
    hand_out(&mut cluster, &[1, 2, 3, 4]);
    spreads_within(&mut cluster, 3_000);
}

#[test]
fn what_only_one_holds_spreads_beside_f_dark_validators() {
    let mut cluster = cluster(7, u64::MAX);
    [5, 6].into_iter().for_each(|id| cluster.crash(id));
    hand_out(&mut cluster, &[0]);
    spreads_within(&mut cluster, 6_000);
}

#[test]
fn and_does_when_all_have_just_restarted() {
    let mut cluster = cluster(4, u64::MAX);
    hand_out(&mut cluster, &[0]);
    cluster.validators().for_each(|id| cluster.crash(id));
    (0..3).for_each(|id| cluster.start(id));
    spreads_within(&mut cluster, 6_000);
}

/// One gateway, which is not even listed, has 150,000 payments a second certified. One validator is dark, and another is
/// too busy to follow anyone.
#[test]
fn honest_load_runs_up_no_debt() {
    let mut cluster = cluster(4, u64::MAX);
    cluster.crash(3);
    cluster.starve(2, 1_000);
    for first in (0..RUNS * RUN).step_by(1_024) {
        let pay = |sequence| cluster.founding.transfer(0, sequence, 0, 1);
        let batch = cluster.batch(&(first..first + 1_024).map(pay).collect::<Vec<_>>());
        let certificate = cluster.collect(&batch, &[0, 1, 2], &[]);
        cluster.tell(cluster.client(), 0..3, Request::Certify(certificate));
    }
    spreads_within(&mut cluster, 100);
    assert_eq!([0, 1, 2].map(|id| cluster.count(id, Event::Shed)), [0; 3]);
}

#[test]
fn a_stranger_that_outruns_the_feeds_must_wait_for_them() {
    let mut cluster = cluster(4, u64::MAX);
    let mut refusals = 0;
    for number in 0..RUNS {
        let entry = run(&cluster, number);
        while cluster.deliver(0, entry.clone()) == Err(RequestError::Busy) {
            refusals += 1;
            assert!(refusals < 100, "its credit is never repaid");
            cluster.run(100);
        }
    }
    assert!(refusals > 0);
    spreads_within(&mut cluster, 5_000);
}

/// A validator of an older release, which cannot read a question until it is upgraded.
struct Older {
    inner: Box<dyn Machine>,
    is_upgraded: Arc<AtomicBool>,
}

impl Machine for Older {
    fn handle(&mut self, now: Time, input: Input) {
        let is_question =
            matches!(&input, Input::Request(_, ask) if matches!(ask.request, Request::Knows(_)));
        if !is_question || self.is_upgraded.load(Relaxed) {
            self.inner.handle(now, input);
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.inner.poll()
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

#[test]
fn one_validator_that_is_upgraded_before_the_rest_follows_them() {
    let mut cluster = cluster(4, u64::MAX);
    cluster.crash(3);
    let upgrade = Arc::<AtomicBool>::default();
    for older in [1, 2] {
        let is_upgraded = upgrade.clone();
        cluster.wrap(older, |inner| Box::new(Older { inner, is_upgraded }));
    }
    cluster.cut(1, 2);
    load(&mut cluster, 1, 60);
    assert!(cluster.run_until(10_000, |cluster| cluster.account(0, 1).next == 60));

    // Once they can answer, their word is needed again.
    upgrade.store(true, Relaxed);
    cluster.run(15_000);
    cluster.cramp(2, DiskPressure::Full);
    for sequence in 60..80 {
        cluster.deliver(1, padded(&cluster, sequence)).unwrap();
    }
    cluster.run(2_000);
    assert!((61..65).contains(&cluster.account(0, 1).next));
}

/// The liar has 24 MB of padded batches for `victim`, which no honest validator can come to hold. It is taken at a trickle.
#[track_caller]
fn is_only_trickled_to(cluster: &mut Cluster, victim: ValidatorId) {
    load(cluster, 3, 60);
    cluster.run(10_000);
    let taken = cluster.account(victim, 1).next;
    assert!((4..4_000_000 / PADDED).contains(&taken), "it took {taken}");
    assert!(cluster.run_until(100_000, |cluster| cluster.account(victim, 1).next == 60));
}

#[test]
fn a_validator_that_is_cut_off_cannot_be_loaded() {
    let mut cluster = cluster(4, u64::MAX);
    for (one, other) in [(0, 1), (0, 2), (3, 1), (3, 2)] {
        cluster.cut(one, other);
    }
    cluster.run(5_000);
    is_only_trickled_to(&mut cluster, 0);
}

#[test]
fn nor_can_one_that_recovers() {
    let mut cluster = cluster(4, u64::MAX);
    cluster.crash(2);
    cluster.cut(3, 1);
    cluster.wipe(0);
    cluster.start(0);
    is_only_trickled_to(&mut cluster, 0);
    assert!(!cluster.is_voting(0));
}

#[test]
fn nor_with_lean_entries_beyond_a_limit() {
    let mut cluster = cluster(4, u64::MAX);
    [1, 2].into_iter().for_each(|id| cluster.crash(id));
    cluster.lend_freely([3]);
    for number in 0..220 {
        cluster.deliver(3, run(&cluster, number)).unwrap();
    }
    cluster.run(10_000);
    let taken = cluster.account(0, 0).next / RUN;
    assert!((170..190).contains(&taken), "it took {taken}");
}

/// What is left of bug Z10: these file systems have less room beyond the budget than the credit for lean entries.
#[test]
#[should_panic(expected = "payments have stopped for good")]
fn credit_fits_in_any_file_system_that_is_a_seventh_larger_than_its_budget() {
    const BUDGET: u64 = 14_000_000;
    let mut cluster = cluster(4, BUDGET * 3 / 5);
    cluster.conditions.budget = Some(BUDGET);
    cluster.conditions.file_system = Some(BUDGET + BUDGET / 7);
    cluster.crash(3);
    (0..3).for_each(|id| cluster.cut(id, (id + 1) % 3));
    for number in 0..34 {
        for victim in [0, 1] {
            let entry = run_by(&cluster, victim.into(), number);
            cluster.deliver(victim, entry).unwrap();
        }
    }
    cluster.run(TURN);
    cluster.heal();
    let all_vote =
        |cluster: &Cluster| (0..3).all(|id| cluster.validator(id).rejects_batches().is_none());
    assert!(
        cluster.run_until(50 * TURN, all_vote),
        "payments have stopped for good"
    );
}

/// Nothing is repaid, since validator 0 reaches no peer.
#[test]
fn hostile_strangers_block_no_honest_receipt_and_no_unlisted_gateway() {
    let mut cluster = cluster(4, u64::MAX);
    (1..4).for_each(|peer| cluster.cut(0, peer));
    let gateway = cluster.add_client();
    cluster.list(gateway);

    // One address can spend only its own credit.
    let hostile = cluster.add_client();
    for sequence in 0..40 {
        cluster.tell(hostile, [0], Request::Deliver(padded(&cluster, sequence)));
    }
    cluster.run(100);
    let next = cluster.account(0, 1).next;
    let delivery = cluster.deliver(0, padded(&cluster, next));
    assert!(delivery.is_ok() && cluster.validator(0).status().settled < 10);

    // Many can spend all that there is for padded entries.
    for sequence in 0..40 {
        let hostile = cluster.add_client();
        cluster.tell(hostile, [0], Request::Deliver(padded(&cluster, sequence)));
        cluster.run(10);
    }
    let refusal = cluster.deliver(0, padded(&cluster, 40));
    assert_eq!(refusal, Err(RequestError::Busy));

    let receipt = cluster.pay(cluster.founding.transfer(2, 0, 2, 1), &[1, 2, 3]);
    assert_eq!(cluster.deliver(0, receipt), Ok(Delivery::Settled));

    // Lean entries can spend the rest. A certificate for a fresh vote needs none of it.
    let refused = (0..RUNS).find(|&number| cluster.deliver(0, run(&cluster, number)).is_err());
    assert!(refused.is_some());
    let batch = cluster.batch(&[cluster.founding.transfer(2, 1, 2, 1)]);
    let certificate = cluster.collect(&batch, &[0, 1, 2, 3], &[]);
    cluster.tell(cluster.client(), 0..4, Request::Certify(certificate));
    cluster.run(10);
    assert_eq!(cluster.account(0, 2).next, 2);

    // A listed gateway has its own credit.
    let receipt = cluster.pay(cluster.founding.transfer(2, 2, 2, 1), &[1, 2, 3]);
    cluster.tell(gateway, [0], Request::Deliver(receipt.into()));
    cluster.run(10);
    assert_eq!(cluster.account(0, 2).next, 3);
}

/// Pays for so many turns. Every payment must be voted on at once.
fn pays_for(cluster: &mut Cluster, voters: &[ValidatorId], turns: u64) {
    let end = cluster.now() + turns * TURN;
    while cluster.now() < end {
        let next = cluster.account(voters[0], 0).next;
        cluster.pay(cluster.founding.transfer(0, next, 0, 1), voters);
        cluster.run(300);
    }
}

#[test]
fn f_validators_that_are_dark_or_out_of_room_cause_no_pause() {
    let mut cluster = cluster(10, 1_000);
    [7, 8].into_iter().for_each(|id| cluster.crash(id));
    cluster.cramp(9, DiskPressure::High);
    pays_for(&mut cluster, &[0, 1, 2, 3, 4, 5, 6], 200);
}

/// One validator is dark, and another computes no state.
#[test]
fn nor_do_checkpoints_that_fail_while_every_disk_has_room() {
    let mut cluster = cluster(4, 1_000);
    cluster.crash(3);
    cluster.stall_jobs(2, 100 * TURN);
    pays_for(&mut cluster, &[0, 1, 2], 50);
    assert_eq!(cluster.count(0, Event::Checkpointed), 0);
}

/// One validator says that it is out of room, as a liar may, and another computes no state.
#[test]
fn nor_do_f_calls_while_payments_can_go_on() {
    let mut cluster = cluster(4, 1_000);
    [2, 3]
        .into_iter()
        .for_each(|id| cluster.stall_jobs(id, 100 * TURN));
    pays_for(&mut cluster, &[0, 1, 2, 3], 2);
    cluster.cramp(3, DiskPressure::Full);
    pays_for(&mut cluster, &[0, 1, 2], 50);
    assert_eq!(cluster.count(0, Event::Checkpointed), 0);
}

/// The same, while transfers are abandoned, so that the roll is called. By then everyone pleads, but only one calls.
#[test]
fn nor_do_they_beside_a_wallet_that_abandons_its_transfers() {
    let mut cluster = cluster(4, 1_000);
    [2, 3]
        .into_iter()
        .for_each(|id| cluster.stall_jobs(id, 100 * TURN));
    pays_for(&mut cluster, &[0, 1, 2, 3], 2);
    cluster.cramp(3, DiskPressure::Full);
    for _ in 0..30 {
        let next = cluster.account(0, 1).next;
        let abandoned = cluster.batch(&[cluster.founding.transfer(1, next, 1, 1)]);
        cluster.collect(&abandoned, &[0], &[]);
        pays_for(&mut cluster, &[0, 1, 2], 1);
    }
    assert!(cluster.account(0, 1).next > 0);
    assert_eq!(cluster.count(0, Event::Checkpointed), 0);
}

/// No checkpoint can be made, since one validator is dark, and another computes no state.
#[test]
fn raising_a_budget_ends_the_quiet() {
    let mut cluster = cluster(4, 1_000);
    cluster.crash(3);
    cluster.stall_jobs(2, 100 * TURN);
    pays_for(&mut cluster, &[0, 1, 2], 5);
    let voters = |cluster: &Cluster| {
        let votes = |id: &ValidatorId| cluster.validator(*id).rejects_batches().is_none();
        (0..3).filter(votes).count()
    };

    cluster.cramp(0, DiskPressure::Full);
    assert!(cluster.run_until(20 * TURN, |cluster| voters(cluster) == 0));
    cluster.cramp(0, DiskPressure::Normal);
    assert!(cluster.run_until(TURN, |cluster| voters(cluster) == 3));
    pays_for(&mut cluster, &[0, 1, 2], 10);
    assert_eq!(cluster.count(0, Event::Checkpointed), 0);
}

/// What is left of bug L2: the same, but validator 3 goes on calling, as a liar may.
#[test]
#[should_panic(expected = "the quiet goes on")]
fn and_does_though_a_liar_goes_on_calling() {
    let mut cluster = cluster(4, 1_000);
    [2, 3]
        .into_iter()
        .for_each(|id| cluster.stall_jobs(id, 100 * TURN));
    pays_for(&mut cluster, &[0, 1, 2, 3], 5);
    let votes = |cluster: &Cluster| cluster.validator(1).rejects_batches().is_none();

    cluster.cramp(0, DiskPressure::Full);
    cluster.cramp(3, DiskPressure::Full);
    assert!(cluster.run_until(20 * TURN, |cluster| !votes(cluster)));
    cluster.cramp(0, DiskPressure::Normal);
    assert!(cluster.run_until(20 * TURN, votes), "the quiet goes on");
}

/// One validator is dark, another is slow to compute states, and all are short of room. Their ledgers agree, so quiet
/// would not bring a checkpoint.
#[test]
fn leeway_is_not_given_up_while_nobody_keeps_ledgers_apart() {
    let mut cluster = cluster(4, 1_000);
    cluster.crash(3);
    cluster.stall_jobs(2, 100 * TURN);
    pays_for(&mut cluster, &[0, 1, 2], 2);
    let next = cluster.account(0, 1).next;
    let abandoned = cluster.batch(&[cluster.founding.transfer(1, next, 1, 1)]);
    cluster.collect(&abandoned, &[0], &[]);
    (0..3).for_each(|id| cluster.cramp(id, DiskPressure::High));

    cluster.run(30 * TURN);
    assert_eq!(cluster.account(0, 1).next, next + 1, "it was not finished");
    assert_eq!(cluster.count(0, Event::WentQuiet), 0);
}

/// What credit costs: a feed passes on padded entries one at a time. Without credit this read takes about a second.
#[test]
#[should_panic(expected = "the read took")]
fn a_few_padded_batches_from_one_address_slow_no_read() {
    let mut cluster = cluster(4, u64::MAX);
    cluster.crash(3);
    cluster.conditions.latency = 300;
    for sequence in 0..6 {
        let request = Request::Deliver(padded(&cluster, sequence));
        cluster.tell(cluster.client(), [0], request);
    }
    cluster.run(300);
    let start = cluster.now();
    assert!(cluster.read(2, &[0, 1, 2]).is_some());
    let took = cluster.now() - start;
    assert!(took < 2_500, "the read took {took} ms");
}

/// Validator 3 is dark, and validator 0 missed a payment while its disk was full. The other two hold it under different
/// entries, and have restarted since they passed over each other's.
#[test]
fn what_was_set_aside_settles_though_a_peer_has_forgotten_its_id() {
    const TURN: Millis = 30_000;
    let mut cluster = Cluster::new(Founding::new(4, &[100, 100], Parameters::default()));
    let founding = cluster.founding.clone();
    cluster.corrupt(3, None);
    cluster.crash(3);
    for sequence in 0..20 {
        cluster.pay(founding.transfer(1, sequence, 1, 1), &[0, 1, 2]);
    }
    cluster.cramp(0, DiskPressure::Full);

    for holder in [1, 2] {
        let batch = cluster.batch(&[founding.transfer(0, 0, 0, 1)]);
        let certificate = cluster.collect(&batch, &[1, 2], &[3]);
        cluster
            .deliver(holder, Entry::Batch(batch.batch, certificate))
            .unwrap();
    }
    cluster.run(6_000);
    let batch = cluster.batch(&[founding.transfer(1, 20, 1, 1)]);
    let certificate = cluster.collect(&batch, &[1, 2], &[3]);
    cluster.tell(cluster.client(), [1, 2], Request::Certify(certificate));
    cluster.run(6_000);
    [1, 2].into_iter().for_each(|id| cluster.crash(id));
    [1, 2].into_iter().for_each(|id| cluster.start(id));

    let is_quiet =
        |id, cluster: &Cluster| cluster.validator(id).rejects_batches() == Some(RequestError::Busy);
    assert!(cluster.run_until(10 * TURN, |cluster| is_quiet(1, cluster)
        && is_quiet(2, cluster)));
    loop {
        let wall = cluster.time(cluster.client()).wall;
        let turn = (wall + 1).next_multiple_of(TURN);
        cluster.run(turn + 100 - wall);
        if matches!(founding.network.proposer(turn + TURN), Some((1 | 2, _))) {
            break;
        }
    }

    cluster.cramp(0, DiskPressure::High);
    assert!(cluster.run_until(10_000, |cluster| cluster.account(0, 0).next == 1));
    assert!(cluster.run_until(TURN, |cluster| {
        cluster.validator(1).rejects_batches().is_none()
    }));
}
