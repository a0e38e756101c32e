//! One log can fill while the others stay small. Its validator must get a checkpoint all the same.

use super::*;
use lantern_protocol::{
    CheckpointRequest, Entry, Millis, Signed, SignedBatch,
    wire::{Request, RequestError},
};
use lantern_sim::liars::Kind;
use lantern_validator_rules::{Disk, DiskPressure};

const TURN: Millis = 3_000;

/// The bytes of log that a validator may not prune.
fn log_bytes(cluster: &Cluster, validator: ValidatorId) -> usize {
    let snapshot = cluster.validator(validator).snapshot();
    let disk = cluster.disk(validator);
    (snapshot.map_or(0, |snapshot| snapshot.keep_from)..disk.end())
        .filter_map(|index| disk.record(index))
        .map(|record| record.len())
        .sum()
}

fn certified(cluster: &mut Cluster, batch: &SignedBatch) -> Entry {
    Entry::Batch(batch.batch.clone(), cluster.collect(batch, ALL, &[]))
}

/// A sender has each payment certified twice: alone, and in a batch that is padded with its own earlier transfers. It
/// delivers the padded batch to two validators, and the small one to the other two. No validator lies.
#[test]
fn a_sender_cannot_fill_some_logs_while_the_others_see_no_need_for_a_checkpoint() {
    const CHECKPOINT_BYTES: usize = 400_000;
    // The least that the operator's guide allows, which is also what the default budget leaves.
    const BUDGET: usize = CHECKPOINT_BYTES * 9 / 2;

    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        checkpoint_bytes: CHECKPOINT_BYTES as u64,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[1_000, 100, 0, 0], parameters));
    let mut run: Vec<_> = (0..500)
        .map(|sequence| cluster.founding.transfer(ALICE, sequence, ALICE, 1))
        .collect();
    let batch = cluster.batch(&run);
    let certificate = cluster.collect(&batch, ALL, &[]);
    cluster.tell(cluster.client(), 0..4, Request::Certify(certificate));
    cluster.run(10);

    while log_bytes(&cluster, 0) < BUDGET * 15 / 16 {
        let next = cluster.account(0, ALICE).next;
        let payment = cluster.founding.transfer(ALICE, next, ALICE, 1);
        run.push(payment);
        let small = cluster.batch(&[payment]);
        let padded = cluster.batch(&run);
        let [small, padded] = [small, padded].map(|batch| certified(&mut cluster, &batch));
        for (validator, entry) in [(0, &padded), (1, &padded), (2, &small), (3, &small)] {
            cluster.deliver(validator, entry.clone()).unwrap();
        }
    }

    assert!(log_bytes(&cluster, 2) < CHECKPOINT_BYTES / 2);

    // The sender goes away. Two validators are near their budgets, so there is no quorum until they prune.
    for validator in [0, 1] {
        cluster.cramp(validator, DiskPressure::High);
    }
    let has_room = |cluster: &Cluster| cluster.validator(0).snapshot().is_some();
    assert!(
        cluster.run_until(200 * TURN, has_room),
        "no checkpoint in 200 turns, from {} cuts; the logs hold {:?} bytes",
        cluster.count(0, Event::Proposed) + cluster.count(1, Event::Proposed),
        [0, 1, 2, 3].map(|validator| log_bytes(&cluster, validator)),
    );
}

/// Nobody lies. Validator 0 misses one transfer while it cannot reach its peers, parks the next, and fills its disk. Just
/// after the others' next checkpoint, it reaches them again and validator 3 goes down.
#[test]
fn a_validator_that_a_checkpoint_did_not_free_gets_another() {
    const BUDGET: usize = 10 << 20;
    let parameters = Parameters {
        checkpoint_bytes: 1_536 << 10,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[10_000, 100], parameters));
    let founding = cluster.founding.clone();
    cluster.isolate(0);
    cluster.pay(founding.transfer(BOB, 0, BOB, 1), &[1, 2, 3]);
    let receipt = cluster.pay(founding.transfer(BOB, 1, BOB, 1), &[1, 2, 3]);
    cluster.deliver(0, receipt).unwrap();

    for first in (0..).step_by(2_000) {
        let made = cluster.count(1, Event::Checkpointed);
        let run: Vec<_> = (first..first + 2_000)
            .map(|sequence| founding.transfer(ALICE, sequence, ALICE, 1))
            .collect();
        let certificate = cluster.collect(&cluster.batch(&run), ALL, &[]);
        cluster.tell(cluster.client(), 0..4, Request::Certify(certificate));
        cluster.run(30_000);
        if log_bytes(&cluster, 0) > BUDGET - BUDGET / 32 {
            cluster.cramp(0, DiskPressure::Full);
            if cluster.count(1, Event::Checkpointed) > made {
                break;
            }
        }
    }
    cluster.crash(3);
    cluster.heal();
    assert!(cluster.run_until(60_000, |cluster| cluster.validator(0).snapshot().is_some()));

    // It is indispensable, so its driver lets it settle beyond its budget.
    assert!(log_bytes(&cluster, 0) > BUDGET - BUDGET / 16);
    assert!(cluster.run_until(60_000, |cluster| cluster.is_voting(0)));
    cluster.cramp(0, DiskPressure::High);
    assert!(
        cluster.run_until(600_000, |cluster| log_bytes(cluster, 0) < BUDGET / 2),
        "after ten minutes its log holds {} bytes",
        log_bytes(&cluster, 0)
    );
}

/// Ten validators, of which `down` are, that have just made a checkpoint. Nothing that they log will make another due.
fn just_after_a_checkpoint(down: ValidatorId) -> Cluster {
    just_after_a_checkpoint_with(down, TURN)
}

fn just_after_a_checkpoint_with(down: ValidatorId, turn: Millis) -> Cluster {
    just_after_a_checkpoint_of(&[100, 10_000], down, turn)
}

fn just_after_a_checkpoint_of(balances: &[u64], down: ValidatorId, turn: Millis) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: turn,
        checkpoint_bytes: 100_000,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(10, balances, parameters));
    let voters: Vec<_> = (0..10 - down).collect();
    (10 - down..10).for_each(|validator| cluster.crash(validator));

    let run: Vec<_> = (0..1_500)
        .map(|sequence| cluster.founding.transfer(BOB, sequence, BOB, 1))
        .collect();
    let certificate = cluster.collect(&cluster.batch(&run), &voters, &[]);
    cluster.tell(cluster.client(), voters, Request::Certify(certificate));
    assert!(cluster.run_until(20 * turn, |cluster| {
        cluster.validator(0).snapshot().is_some()
    }));
    cluster
}

/// Its log has not grown since, as when an old batch keeps that from being pruned.
#[test]
fn a_cramped_validator_that_payments_wait_for_gets_a_checkpoint_at_once() {
    let mut cluster = just_after_a_checkpoint(3);
    assert!(cluster.validator(0).is_indispensable());
    cluster.cramp(0, DiskPressure::High);
    assert!(
        cluster.run_until(3 * TURN, |cluster| cluster.count(0, Event::Checkpointed)
            > 1)
    );
}

/// Only a checkpoint frees the validator, so a roll call must show the need for one before the next turn begins.
#[test]
fn payments_wait_no_longer_than_30_s_for_a_cramped_validator_beside_liars() {
    let turn = Parameters::default().checkpoint_turn_ms;
    let mut cluster = just_after_a_checkpoint_with(0, turn);
    (7..10).for_each(|liar| cluster.corrupt(liar, Some(Kind::Stalls)));
    // The next turn begins before the payment has failed often enough for that to make the request count.
    cluster.run(turn - (cluster.time(0).wall + 5_000) % turn);
    let made = cluster.count(0, Event::Checkpointed);
    cluster.cramp(0, DiskPressure::High);
    let payment = cluster.batch(&[cluster.founding.transfer(ALICE, 0, BOB, 1)]);
    cluster.tell(cluster.client(), 0..10, Request::Vote(payment));

    let began = cluster.now();
    assert!(cluster.run_until(10 * turn, |cluster| {
        cluster.count(0, Event::Checkpointed) > made
    }));
    let took = cluster.now() - began;
    assert!(took <= 30_000, "payments stopped for over 30 s: {took} ms");
}

/// No checkpoint comes at all, as when liars waste turn after turn.
#[test]
fn payments_do_not_wait_for_a_cramped_validators_checkpoint_while_the_voting_reserve_lasts() {
    for pressure in [DiskPressure::High, DiskPressure::OverBudget] {
        let parameters = Parameters {
            checkpoint_turn_ms: 3_600_000,
            ..Default::default()
        };
        let mut cluster = Cluster::new(Founding::new(10, &[100; 600], parameters));
        let founding = cluster.founding.clone();
        cluster.run(10_000);
        (7..10).for_each(|liar| cluster.corrupt(liar, Some(Kind::Stalls)));
        cluster.cramp(0, pressure);
        let pay = |sequence| founding.transfer(ALICE, sequence, BOB, 1);
        assert_eq!(
            cluster.vote(0, &cluster.batch(&[pay(0)])).err(),
            Some(RequestError::Busy)
        );

        // The first is finished, and from then on a gateway gets its receipts by itself.
        cluster.tell(
            cluster.client(),
            0..10,
            Request::Vote(cluster.batch(&[pay(0)])),
        );
        let is_finished = |cluster: &Cluster| cluster.account(0, ALICE).next == 1;
        assert!(
            !cluster.run_until(14_000, is_finished),
            "it did not wait for a checkpoint first"
        );
        assert!(cluster.run_until(11_000, is_finished));
        let second = cluster.batch(&[pay(1)]);
        let certificate = cluster.collect(&second, &[0, 1, 2, 3, 4, 5, 6], &[]);
        assert!(
            Cluster::receipt(&second, 0, &certificate)
                .verify(&founding.network)
                .is_ok()
        );
        cluster.tell(cluster.client(), 0..7, Request::Certify(certificate));

        // But not at any pace.
        let slots = (2..502).flat_map(|id| (0..16).map(move |nth| (id, nth)));
        let flood: Vec<_> = slots
            .map(|(id, nth)| founding.transfer(id, nth, id, 1))
            .collect();
        assert!(cluster.vote(0, &cluster.batch(&flood)).is_ok());
        assert_eq!(
            cluster.vote(0, &cluster.batch(&[pay(2)])).err(),
            Some(RequestError::Busy)
        );
        cluster.run(1_000);
        assert!(cluster.vote(0, &cluster.batch(&[pay(2)])).is_ok());
    }
}

/// The request that `signer` would sign now.
fn checkpoint_request(cluster: &Cluster, signer: ValidatorId) -> Request {
    let time = cluster.time(signer).wall;
    let request = CheckpointRequest { time };
    let key = &cluster.founding.keys[usize::from(signer)];
    Request::WantCheckpoint(Signed::new(&cluster.founding.network, signer, key, request))
}

const TURNS: u64 = 40;

/// How many checkpoints are made in [`TURNS`], while three liars ask for one, and pass on `others`.
fn made_by_requests(mut cluster: Cluster, others: &[Request]) -> u64 {
    assert!(!cluster.validator(0).is_indispensable());
    for _ in 0..2 * TURNS {
        for liar in 7..10 {
            for request in others
                .iter()
                .cloned()
                .chain([checkpoint_request(&cluster, liar)])
            {
                cluster.tell(liar, 0..7, request);
            }
        }
        cluster.run(TURN / 2);
    }
    cluster.count(0, Event::Checkpointed) - 1
}

#[test]
fn liars_requests_bring_a_checkpoint_only_every_few_turns() {
    let made = made_by_requests(just_after_a_checkpoint(0), &[]);
    assert!((1..=TURNS / 4).contains(&made), "{made} were made");
}

#[test]
fn liars_gain_nothing_by_repeating_an_honest_validators_old_request() {
    let mut cluster = just_after_a_checkpoint(0);
    let old = [0, 1].map(|honest| checkpoint_request(&cluster, honest));
    cluster.run(2 * TURN);
    let made = made_by_requests(cluster, &old);
    assert!((1..=TURNS / 4).contains(&made), "{made} were made");
}

#[test]
fn liars_gain_no_extra_checkpoints_by_freezing_an_account() {
    let mut cluster = just_after_a_checkpoint(0);
    for (amount, voters) in [(1, 0..5), (2, 5..10)] {
        let rival = cluster.batch(&[cluster.founding.transfer(ALICE, 0, ALICE, amount)]);
        cluster.tell(cluster.client(), voters, Request::Vote(rival));
    }
    let made = made_by_requests(cluster, &[]);
    assert!((1..=TURNS / 4).contains(&made), "{made} were made");
}

/// Each honest validator has a sender of its own, and an outage makes a few tries fail. After it every try succeeds. But a
/// newer lock is overdue before the next, so the account stays overdue.
#[test]
fn liars_gain_no_extra_checkpoints_by_abandoning_one_transfer_after_another() {
    const TURN: Millis = 30_000;
    const TURNS: u64 = 12;
    const STEP: Millis = 2_000;
    let mut cluster = just_after_a_checkpoint_of(&[10_000; 9], 0, TURN);
    (6..10).for_each(|validator| cluster.pause(validator, 15_000));

    for last in 0..TURNS * TURN / STEP {
        for holder in 0..7 {
            let sender = usize::from(holder) + 2;
            let next = cluster.account(holder, sender).next;
            assert!(last < next + 30, "they are not finished");
            let pay_itself = |sequence| cluster.founding.transfer(sender, sequence, sender, 1);
            let batch = cluster.batch(&(next..=last).map(pay_itself).collect::<Vec<_>>());
            cluster.tell(cluster.client(), [holder], Request::Vote(batch));
        }
        for liar in 7..10 {
            cluster.tell(liar, 0..7, checkpoint_request(&cluster, liar));
        }
        cluster.run(STEP);
    }

    // One is owed to the outage.
    let made = cluster.count(0, Event::Checkpointed) - 1;
    assert!((1..=1 + TURNS / 4).contains(&made), "{made} were made");
}

/// They seem able, so only the payments that fail can show that the one that asks is needed.
#[test]
fn liars_that_answer_polls_and_withhold_votes_do_not_make_a_needed_request_wait() {
    const TURN: Millis = 30_000;
    let mut cluster = just_after_a_checkpoint_with(0, TURN);
    (7..10).for_each(|liar| cluster.corrupt(liar, Some(Kind::Stalls)));
    cluster.cramp(0, DiskPressure::High);
    let payment = cluster.batch(&[cluster.founding.transfer(ALICE, 0, BOB, 1)]);
    cluster.tell(cluster.client(), 0..10, Request::Vote(payment));

    let began = cluster.now();
    assert!(
        cluster.run_until(10 * TURN, |cluster| cluster.count(0, Event::Checkpointed)
            > 1)
    );
    let took = cluster.now() - began;
    assert!(took < 2 * TURN, "payments stopped for {took} ms");

    cluster.cramp(0, DiskPressure::Normal);
    assert!(cluster.run_until(TURN, |cluster| cluster.account(1, ALICE).next == 1));
}

/// Liars choose the transfer on which the roll is called. Whatever it is, every honest validator must answer.
#[test]
fn liars_gain_no_extra_checkpoints_by_spoiling_the_roll_call() {
    for (sender, sequence, is_split) in [(ALICE, 0, true), (ALICE, 1 << 40, false), (2, 0, false)] {
        let mut cluster = just_after_a_checkpoint_of(&[100, 10_000, 0], 0, TURN);
        let founding = cluster.founding.clone();
        for _ in 0..TURNS {
            for voter in 0..7 {
                let liar = 7 + voter % 3;
                let amount = 1 + u64::from(voter) * u64::from(is_split);
                let bait = cluster.batch(&[founding.transfer(sender, sequence, BOB, amount)]);
                cluster.tell(liar, [voter], Request::Vote(bait));
                super::floors::claims_again(&mut cluster, liar, voter);
            }
            for liar in 7..10 {
                cluster.tell(liar, 0..7, checkpoint_request(&cluster, liar));
            }
            cluster.run(TURN / 2);
        }
        let made = cluster.count(0, Event::Checkpointed) - 1;
        assert!((1..=TURNS / 8).contains(&made), "{made} were made");
        assert_eq!(cluster.violations(), [""; 0]);
    }
}

/// Validator 3 is away for the second. The others' is new by the time that it returns, so it must ask for another.
#[test]
fn a_quiet_network_makes_one_checkpoint_a_day_and_a_restart_does_not_put_it_off() {
    const HOUR: i64 = 3_600_000;
    let mut cluster = honest_cluster();
    let made_by = |cluster: &mut Cluster, hours: i64, running: &[ValidatorId]| {
        ALL.iter().for_each(|&id| cluster.crash(id));
        (0..=cluster.client()).for_each(|party| cluster.skew(party, hours * HOUR));
        running.iter().for_each(|&id| cluster.start(id));
        cluster.run(10 * TURN);
        [0, 1, 2, 3].map(|id| cluster.count(id, Event::Checkpointed))
    };
    assert_eq!(made_by(&mut cluster, 100, ALL), [0; 4], "nothing was paid");
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 1), ALL);
    assert_eq!(made_by(&mut cluster, 122, ALL), [0; 4]);
    assert_eq!(made_by(&mut cluster, 124, ALL), [1; 4]);
    assert_eq!(cluster.validator(0).status().checkpoint, 1);
    assert_eq!(made_by(&mut cluster, 146, ALL), [1; 4]);
    assert_eq!(made_by(&mut cluster, 148, HONEST), [2, 2, 2, 1]);
    assert_eq!(made_by(&mut cluster, 149, ALL), [3, 3, 3, 2]);
    assert_eq!(made_by(&mut cluster, 150, ALL), [3, 3, 3, 2]);
    assert_eq!(cluster.violations(), [""; 0]);
}
