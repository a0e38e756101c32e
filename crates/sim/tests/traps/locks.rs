//! Depth bounds what a sender can leave behind, recovery keeps within it, and a receipt settles whatever was forgotten.

use super::{review::answer_as_liar, *};
use lantern_protocol::{
    Entry, MAX_RUN, Nonce, Position, Query, Shortfall,
    wire::{
        Claims, LifeReport, LifeStage, Reply, Report, ReportedLock, Request, Survey, VoteRefusal,
    },
};
use lantern_validator_rules::Disk;
use std::{cell::Cell, ops::Range};

const RESERVE: u64 = 1;

/// Three honest validators, and the liar. Alice has staked so many `reserves` in her slot 0, and every wallet exists.
fn staked(reserves: u64) -> Cluster {
    let parameters = Parameters {
        reserve: RESERVE,
        checkpoint_turn_ms: 3_000,
        checkpoint_bytes: 6_000,
        chunk_accounts: 2,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(
        4,
        &[10_000, 100, RESERVE, RESERVE],
        parameters,
    ));
    cluster.corrupt(LIAR, None);
    cluster.crash(LIAR);

    let stake = cluster.founding.address(ALICE).stake_address();
    cluster.pay(
        cluster
            .founding
            .transfer_to(ALICE, 0, stake, reserves * RESERVE),
        HONEST,
    );
    cluster
}

/// Alice pays the shop one unit in each of these slots.
fn run(cluster: &Cluster, sequences: Range<u64>) -> Vec<SignedTransfer> {
    sequences
        .map(|sequence| cluster.founding.transfer(ALICE, sequence, SHOP, 1))
        .collect()
}

/// Two transfers that Alice never meant to have certified, for each of these slots.
pub fn decoys(cluster: &Cluster, sequences: Range<u64>) -> Vec<ReportedLock> {
    let decoy = |sequence, amount| cluster.founding.transfer(ALICE, sequence, RIVAL, amount);
    sequences
        .map(|sequence| ReportedLock {
            conflicting: Some(decoy(sequence, 2)),
            ..decoy(sequence, 1).into()
        })
        .collect()
}

/// Has `victim` lose its disk and begin to recover, with the liar's `held` as the first report that it hears. Honest ones take a grace.
fn wipe_and_lie(cluster: &mut Cluster, victim: ValidatorId, held: &[ReportedLock]) {
    cluster.wipe(victim);
    cluster.heal();
    cluster.start(victim);
    cluster.run(6_000);
    lie(cluster, victim, held);
}

fn lie(cluster: &mut Cluster, victim: ValidatorId, held: &[ReportedLock]) {
    let report = Report {
        position: Position::default(),
        held: held.to_vec(),
        more: false,
        yours: None,
    };
    let (stage, life) = (LifeStage::Voting, cluster.lineup().life(LIAR));
    let survey = Survey {
        stage,
        claim: None,
        position: report.position,
        is_lodged: true,
        your_claim: None,
        your_end: None,
    };
    let report = LifeReport {
        life,
        stage,
        floors: Claims::default(),
        turn: 0,
        roster: None,
        page: report,
    };
    let has_reported = Cell::new(false);
    while !has_reported.get() {
        answer_as_liar(cluster, victim, |request| match request {
            Request::Lodge(_) => Some(Reply::Survey(survey.clone().into())),
            Request::LifeReport(..) => {
                has_reported.set(true);
                Some(Reply::LifeReport(report.clone().into()))
            }
            _ => None,
        });
    }
    cluster.run(100);
}

/// Has `victim` lose its disk and recover, having heard the liar's `held` before any honest report.
pub fn recover_amid(cluster: &mut Cluster, victim: ValidatorId, held: &[ReportedLock]) {
    wipe_and_lie(cluster, victim, held);
    let deadline = cluster.now() + 60_000;
    if !cluster.run_until(20_000, |cluster| cluster.is_voting(victim)) {
        // It installed a checkpoint, and so asks for every report again.
        lie(cluster, victim, held);
    }
    let left = deadline - cluster.now();
    assert!(
        cluster.run_until(left, |cluster| cluster.is_voting(victim)),
        "validator {victim} joins"
    );
}

#[test]
fn a_receipt_settles_after_both_its_honest_voters_have_lost_their_disks() {
    let mut cluster = cluster();
    let run = [(BOB, 0), (SHOP, 1)]
        .map(|(to, sequence)| cluster.founding.transfer(ALICE, sequence, to, 10));
    cluster
        .vote(
            2,
            &cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 10)]),
        )
        .unwrap();
    let receipt = pocket(&mut cluster, &run, &[0, 1]);

    // One at a time, and each recovers fully before the next. Then no honest validator knows the run.
    let decoys = decoys(&cluster, 0..2);
    for victim in [0, 1] {
        recover_amid(&mut cluster, victim, &decoys);
    }
    cluster.deliver(2, receipt).unwrap();
    settles(&mut cluster, HONEST, SHOP, 10);
    assert_eq!(cluster.account(0, BOB).balance, 110);
}

#[test]
fn a_deep_receipt_settles_and_binds_through_any_lost_disks_and_pruning() {
    let losses: [&[ValidatorId]; 3] = [&[], &[0, 1], &[2, 0, 1, 0]];
    for victims in losses {
        for is_pruned in [false, true] {
            for settled in [0, 5] {
                deliver_deep_receipts(victims, is_pruned, settled);
            }
        }
    }
}

/// A run of 40, of which some have `settled` already, is certified in a pocket. Its next slot is contested.
fn deliver_deep_receipts(victims: &[ValidatorId], is_pruned: bool, settled: usize) {
    let mut cluster = staked(2);
    let run = run(&cluster, 1..41);
    for &transfer in &run[..settled] {
        cluster.pay(transfer, HONEST);
    }
    let next = 1 + settled as u64;
    let decoys = decoys(&cluster, next..16);
    cluster
        .vote(2, &cluster.batch(&[decoys[0].signed]))
        .unwrap();
    let batch = cluster.batch(&run);
    let certificate = cluster.collect(&batch, &[0, 1], &[LIAR]);

    let checkpoints = if is_pruned { 2 } else { 0 };
    prune(&mut cluster, HONEST, checkpoints);
    for &victim in victims {
        recover_amid(&mut cluster, victim, &decoys);
    }
    prune(&mut cluster, HONEST, checkpoints);
    cluster.run(30_000);
    assert_eq!(cluster.account(0, ALICE).next, next);

    // The rest of the run is certified too, so no rival for its next slot may be.
    cluster
        .deliver(2, Cluster::receipt(&batch, 16, &certificate))
        .unwrap();
    assert!(cluster.run_until(60_000, |cluster| {
        HONEST
            .iter()
            .all(|&id| cluster.account(id, ALICE).next >= 18)
    }));

    let conflicting = cluster.batch(&[cluster.founding.transfer(ALICE, 18, RIVAL, 3)]);
    assert!(!cluster.collect(&conflicting, HONEST, &[LIAR]).covers(
        &cluster.founding.network,
        0,
        0
    ));

    cluster
        .deliver(0, Cluster::receipt(&batch, 39, &certificate))
        .unwrap();
    settles(&mut cluster, HONEST, SHOP, RESERVE + 40);
}

#[test]
fn a_vote_covers_an_accounts_depth_and_no_more() {
    for (reserves, depth) in [(1, 32), (3, 64)] {
        let mut cluster = staked(reserves);
        let (vote, refusals) = cluster
            .vote(0, &cluster.batch(&run(&cluster, 1..100)))
            .unwrap();
        assert_eq!(
            vote.shortfalls[..],
            [Shortfall {
                run: 0,
                accepted: depth
            }]
        );
        assert_eq!(refusals, [VoteRefusal::TooDeep { depth }]);

        let look = cluster.validator(0).look(&cluster.founding.address(ALICE));
        assert_eq!((look.depth, look.locks.len()), (depth, depth.into()));
    }

    // Settled transfers count, or a receipt could be longer than its sender has paid for.
    let mut cluster = staked(1);
    let unstaked: Vec<_> = (0..17)
        .map(|sequence| cluster.founding.transfer(BOB, sequence, SHOP, 1))
        .collect();
    cluster.pay(unstaked[0], HONEST);
    assert_eq!(
        cluster.vote(0, &cluster.batch(&unstaked)).unwrap().1,
        [VoteRefusal::TooDeep { depth: 16 }]
    );
}

#[test]
fn a_fully_staked_sender_has_the_longest_run_confirmed_at_once() {
    let mut cluster = staked(255);
    let batch = cluster.batch(&run(&cluster, 1..1 + MAX_RUN as u64));
    let certificate = cluster.collect(&batch, HONEST, &[]);
    assert!(
        certificate
            .votes
            .iter()
            .all(|vote| vote.shortfalls.is_empty())
    );

    cluster
        .deliver(0, Cluster::receipt(&batch, MAX_RUN - 1, &certificate))
        .unwrap();
    settles(&mut cluster, HONEST, SHOP, RESERVE + MAX_RUN as u64);
}

#[test]
fn settling_ignores_depth() {
    let mut cluster = Cluster::new(Founding::new(
        4,
        &[100, 100],
        Parameters {
            reserve: 1,
            ..Default::default()
        },
    ));
    cluster.isolate(3);
    // Validator 3 never hears that Bob has staked for Alice.
    let stake = cluster.founding.address(ALICE).stake_address();
    cluster.pay(cluster.founding.transfer_to(BOB, 0, stake, 1), HONEST);

    let run: Vec<_> = (0..32)
        .map(|sequence| cluster.founding.transfer(ALICE, sequence, BOB, 1))
        .collect();
    let batch = cluster.batch(&run);
    let certificate = cluster.collect(&batch, HONEST, &[]);
    cluster
        .deliver(3, Cluster::receipt(&batch, 31, &certificate))
        .unwrap();
    assert_eq!(cluster.account(3, ALICE).next, 32);
}

#[test]
fn a_report_with_a_lock_that_no_honest_validator_can_hold_is_refused_whole() {
    // One slot beyond Alice's depth, and a lock of an account that does not exist.
    for (sender, sequence) in [(ALICE, 16), (SHOP, 0)] {
        let parameters = Parameters {
            reserve: 1,
            ..Default::default()
        };
        let mut cluster = Cluster::new(Founding::new(4, &[100, 100, 0, 0], parameters));
        cluster.corrupt(LIAR, None);
        cluster.crash(LIAR);

        let mut held = decoys(&cluster, 0..16);
        held.push(cluster.founding.transfer(sender, sequence, BOB, 1).into());
        held.sort_by_key(ReportedLock::slot);
        wipe_and_lie(&mut cluster, 0, &held);
        cluster.run(10_000);
        assert_eq!(cluster.count(0, Event::ReportRefused), 1);
        assert!(
            !cluster.is_voting(0),
            "the report does not count towards its quorum"
        );
        assert_eq!(cluster.validator(0).status().locked, 0);

        // The peer is asked again, and may do better.
        let held = decoys(&cluster, 0..16);
        lie(&mut cluster, 0, &held);
        joins(&mut cluster, 0);
    }
}

#[test]
fn a_recovery_adopts_more_locks_than_fit_in_one_report() {
    let mut cluster = staked(255);
    scatter(&mut cluster);
    let rivals = [
        decoys(&cluster, 1..2)[0].signed,
        cluster.founding.transfer(BOB, 0, RIVAL, 1),
    ];
    cluster.vote(2, &cluster.batch(&rivals)).unwrap();
    let mut runs = run(&cluster, 1..1 + MAX_RUN as u64);
    runs.extend((0..16).map(|sequence| cluster.founding.transfer(BOB, sequence, SHOP, 1)));
    cluster.collect(&cluster.batch(&runs), &[0, 1], &[]);

    cluster.wipe(0);
    cluster.heal();
    cluster.start(0);
    cluster.run(10_000);
    lie(&mut cluster, 0, &[]);
    if !cluster.run_until(20_000, |cluster| cluster.is_voting(0)) {
        lie(&mut cluster, 0, &[]);
    }

    joins(&mut cluster, 0);
    let locks = |wallet| {
        cluster
            .validator(0)
            .look(&cluster.founding.address(wallet))
            .locks
            .len()
    };
    assert_eq!([ALICE, BOB].map(locks), [MAX_RUN, 16]);
}

#[test]
fn a_read_says_so_if_its_only_witness_to_a_payment_has_forgotten_it() {
    let mut cluster = cluster();
    let decoys = decoys(&cluster, 0..1);
    cluster
        .vote(2, &cluster.batch(&[decoys[0].signed]))
        .unwrap();
    let paid = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    let receipt = pocket(&mut cluster, &[paid], &[0, 1]);
    recover_amid(&mut cluster, 0, &decoys);

    // Validator 1 still holds the payment, but it is not in the read's quorum. The liar joins, and knows nothing.
    cluster.isolate(1);
    cluster.start(LIAR);
    joins(&mut cluster, LIAR);
    let read = cluster.read(SHOP, &[0, 2, LIAR]).unwrap();
    assert_eq!((read.amount, read.counters.undecided), (0, true));

    let query = Query {
        nonce: Nonce::default(),
        account: cluster.founding.address(SHOP),
    };
    let is_incomplete = |cluster: &mut Cluster| match cluster
        .ask(0, Request::Undecided(query, None, cluster.lineup()))
    {
        Some(Reply::Undecided(page)) => page.statement.unlisted > 0,
        other => panic!("{other:?}"),
    };
    assert!(is_incomplete(&mut cluster));

    cluster.heal();
    cluster.deliver(2, receipt).unwrap();
    settles(&mut cluster, ALL, SHOP, 100);
    assert!(
        !cluster
            .read(SHOP, &[0, 2, LIAR])
            .unwrap()
            .counters
            .undecided
    );
    assert!(!is_incomplete(&mut cluster));
}

/// The most that validator 0 says may be missing from a bystander's list.
fn unlisted(cluster: &mut Cluster) -> u64 {
    let query = Query {
        nonce: Nonce::default(),
        account: cluster.founding.address(BOB),
    };
    match cluster.ask(0, Request::Undecided(query, None, cluster.lineup())) {
        Some(Reply::Undecided(page)) => page.statement.unlisted,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_sender_casts_doubt_on_no_more_than_it_keeps_in_its_contested_account() {
    let mut cluster = cluster();
    let decoys = decoys(&cluster, 0..3);
    let run = [(0, 99), (1, 1)]
        .map(|(sequence, amount)| cluster.founding.transfer(ALICE, sequence, SHOP, amount));
    cluster
        .vote(2, &cluster.batch(&[decoys[0].signed]))
        .unwrap();

    let last = pocket(&mut cluster, &run, &[0, 1]);
    let first = last
        .bundle(|transfer| transfer.sequence == 0)
        .unwrap()
        .receipts()
        .next()
        .unwrap();
    let for_good = ReportedLock {
        has_more: true,
        ..decoys[2].clone()
    };
    recover_amid(
        &mut cluster,
        0,
        &[decoys[0].clone(), decoys[1].clone(), for_good],
    );
    assert_eq!(unlisted(&mut cluster), 100);

    cluster.deliver(0, first).unwrap();
    assert_eq!(unlisted(&mut cluster), 1);

    // Slot 2 stays contested, but Alice has nothing left that it could pay.
    cluster.deliver(0, last).unwrap();
    assert_eq!(unlisted(&mut cluster), 0);
    assert!(!cluster.read(BOB, HONEST).unwrap().counters.undecided);
}

#[test]
fn a_cut_that_fails_writes_no_locks() {
    let mut cluster = staked(63);
    // Validator 2 computes no state, so no cut gets a quorum.
    cluster.stall_jobs(2, 600_000);
    // The liar helps to certify a rival that spends all Alice's money, so validator 0 keeps her run for ever.
    let locked = run(&cluster, 1..1_025);
    cluster.vote(0, &cluster.batch(&locked)).unwrap();
    let rest = cluster.account(0, ALICE).balance - RESERVE;
    let conflicting = cluster.batch(&[cluster.founding.transfer(ALICE, 1, RIVAL, rest)]);
    let certificate = cluster.collect(&conflicting, &[1, 2], &[LIAR]);
    cluster
        .deliver(0, Entry::Batch(conflicting.batch, certificate))
        .unwrap();
    cluster.run(1_000);

    let start = cluster.disk(0).end();
    cluster.run(120_000);
    assert!(cluster.count(0, Event::Endorsed) >= 5 && cluster.count(0, Event::Checkpointed) == 0);
    let disk = cluster.disk(0);
    let written: usize = (start..disk.end())
        .filter_map(|index| disk.record(index))
        .map(|bytes| bytes.len())
        .sum();
    let one_copy = 1_023 * 170;
    assert!(written < one_copy, "{written} bytes were written");
    assert_eq!(cluster.validator(0).status().lock_bytes, one_copy as u64);
}

/// Z186.
#[test]
fn a_validator_leaves_out_only_the_very_locks_that_the_asker_has_seen() {
    use lantern_protocol::wire::Unseen;

    let mut cluster = staked(16);
    let account = cluster.founding.address(ALICE);
    let transfer = |sequence, amount| cluster.founding.transfer(ALICE, sequence, SHOP, amount);
    let run: Vec<_> = (1..=200).map(|sequence| transfer(sequence, 1)).collect();
    // The asker has a rival in the second stretch, and lacks the end of the fourth.
    let mut shown = run[..199].to_vec();
    shown[99] = transfer(100, 2);
    let mut seen = Vec::new();
    Unseen::retain(&mut shown, |name, _| {
        seen.push(name);
        true
    });
    cluster.vote(0, &cluster.batch(&run)).unwrap();

    for lanes in [false, true] {
        let seen = seen.clone();
        let locks = match cluster.ask(
            0,
            Request::Unseen(Unseen {
                account,
                lanes,
                seen,
            }),
        ) {
            Some(Reply::AccountInfo(info)) if !lanes => info.locks,
            Some(Reply::Lanes(info)) if lanes => info.locks,
            other => panic!("{other:?}"),
        };
        assert!(locks == [&run[63..127], &run[191..]].concat());
    }
}

/// A gateway passes on its clients' questions, and their answers share its link with the votes.
#[test]
fn questions_about_a_frozen_account_bring_only_so_many_of_its_locks_each_second() {
    const LOCKS: u64 = 256;
    const MOST_AT_ONCE: usize = 24_000;
    let mut cluster = staked(LOCKS / 16);
    let alice = cluster.founding.address(ALICE);
    let run = |amount, length| {
        let transfer = |sequence| cluster.founding.transfer(ALICE, sequence, SHOP, amount);
        cluster.batch(&(1..=length).map(transfer).collect::<Vec<_>>())
    };
    let [long, conflicting] = [run(1, LOCKS), run(2, 1)];
    cluster.vote(0, &long).unwrap();
    cluster.vote(1, &conflicting).unwrap();
    cluster.run(20_000);

    let questions: [&dyn Fn(u8) -> Request; 2] = [&|_| Request::AccountInfo(alice), &|nth| {
        Request::Undecided(
            Query {
                nonce: Nonce([nth; 16]),
                account: alice,
            },
            None,
            Lineup::ZERO,
        )
    }];
    for question in questions {
        let began = cluster.now();
        let mut signatures = 0;
        for _ in 0..4 {
            let client = cluster.client();
            let ids: Vec<_> = (0..100)
                .map(|nth| cluster.tell(client, [0], question(nth)))
                .collect();
            let end = cluster.now() + 200;
            for id in ids {
                signatures += match cluster.await_reply(id, end) {
                    Some((_, Reply::AccountInfo(look))) => look.locks.len(),
                    Some((_, Reply::Undecided(page))) => 3 * page.statement.transfers.len(),
                    _ => 0,
                };
            }
        }

        assert!(
            (1..=MOST_AT_ONCE).contains(&signatures),
            "{signatures} in {} ms",
            cluster.now() - began
        );

        let ordinary = Request::AccountInfo(cluster.founding.address(SHOP));
        assert!(matches!(
            cluster.ask(0, ordinary),
            Some(Reply::AccountInfo(_))
        ));
        cluster.run(1_000);
        assert!(matches!(
            cluster.ask(0, question(255)),
            Some(Reply::AccountInfo(_) | Reply::Undecided(_))
        ));
        cluster.run(10_000);
    }
}
