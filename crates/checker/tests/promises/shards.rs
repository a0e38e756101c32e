//! Large runs: several records, merged, against fingerprints.

use crate::run::*;
use lantern_checker::{Act, Checker, Comparison, Promise::*, Setup, Shard, Summary};
use lantern_protocol::{Transfer, encode};
use std::time::{Duration, Instant};

fn shard(comparison: Comparison) -> Run {
    let shard = Shard {
        watched: vec![wallet(20).0],
        clock_error: 1000,
    };
    Run::new(Setup {
        comparison,
        shard: Some(shard),
        ..setup()
    })
}

/// Merges the summaries, each having travelled as bytes.
fn merged(shards: &[Run]) -> Summary {
    let mut summaries = shards
        .iter()
        .map(|run| borsh::from_slice::<Summary>(&encode(&run.summary())).unwrap());
    let mut all = summaries.next().unwrap();
    summaries.for_each(|summary| all.merge(summary));
    all
}

#[test]
fn a_read_is_bounded_by_the_credits_of_every_shard() {
    for (shown, broken) in [(11, true), (12, false), (13, true)] {
        let mut shards = [shard(FINGERPRINT), shard(FINGERPRINT)];
        let mut settled = vec![
            shards[0].pay(transfer(0, 0, 20, 5)),
            shards[1].pay(transfer(1, 0, 20, 7)),
        ];
        shards.iter_mut().for_each(|shard| shard.now = 100_000);
        settled.push(shards[1].pay(transfer(1, 1, 21, 1)));
        shards[0].now = 200_000;
        shards[0].read(20, &[credited(shown); 3]);
        shards[1].now = 300_000;
        settled.push(shards[1].pay(transfer(1, 2, 20, 1)));
        let verdict = judge(&merged(&shards), FINGERPRINT, &[accounts(&settled)]);
        assert_broken(&verdict, if broken { &[Fresh] } else { &[] });
    }
}

#[test]
fn hundreds_of_equivocations_that_ended_unseen_are_worked_out() {
    for comparison in [Comparison::Exact, FINGERPRINT] {
        let mut shards = [shard(comparison), shard(comparison)];
        let mut settled: Vec<Transfer> = Vec::new();
        for number in 0..600 {
            let funder = number % 10;
            let equivocator = 100 + number;
            let shard = &mut shards[funder as usize % 2];
            settled.push(shard.pay(transfer(funder, (number / 10).into(), equivocator, 1)));
            // One rival pays the same hot merchant as everyone else's, and both pay the same amount.
            let rivals = [20, 1000 + number]
                .map(|to| shard.send(transfer(equivocator, 0, to, 1), Act::Equivocate));
            settled.extend(rivals.get(number as usize % 3));
        }

        let summary = merged(&shards);
        assert_broken(&judge(&summary, comparison, &[accounts(&settled)]), &[]);
        settled[1].recipient = wallet(21);
        assert_broken(
            &judge(&summary, comparison, &[accounts(&settled)]),
            &[Conserved],
        );
    }
}

#[test]
fn a_few_that_settled_among_many_thousands_in_doubt_are_found() {
    let mut run = Run::new(Setup {
        comparison: FINGERPRINT,
        ..setup()
    });
    let paid = run.pay(transfer(0, 0, 1, 5));
    let strays: Vec<_> = (100..26_100)
        .map(|n| run.send(transfer(n, 0, 20, 0), Act::Stray))
        .collect();
    let summary = run.summary();
    let judged = |settled: &[Transfer]| judge(&summary, FINGERPRINT, &[accounts(settled)]);

    for count in [7, 500] {
        let mut settled = vec![paid];
        settled.extend(strays.iter().step_by(51).take(count));
        assert_broken(&judged(&settled), &[]);

        // The ledger is really held to the record: the same number of transfers does not pass if one is another.
        settled[0].recipient = wallet(2);
        assert!(!judged(&settled).violations().is_empty());
        settled[0] = transfer(1, 0, 2, 5);
        assert!(!judged(&settled).violations().is_empty());
    }
}

#[test]
fn too_many_payments_in_doubt_fail_the_run_under_the_promise_that_left_them() {
    let mut run = Run::new(Setup {
        comparison: FINGERPRINT,
        ..setup()
    });
    let paid = run.pay(transfer(0, 0, 1, 5));
    let unconfirmed: Vec<_> = (100..60_000)
        .map(|n| run.send(transfer(n, 0, 20, 0), Act::Pay))
        .collect();
    let summary = run.summary();
    let judged = |finals: &[&[Transfer]]| {
        judge(
            &summary,
            FINGERPRINT,
            &finals.iter().map(|part| accounts(part)).collect::<Vec<_>>(),
        )
    };

    let [one, other] =
        [&unconfirmed[..30_000], &unconfirmed[1..30_001]].map(|part| [&[paid], part].concat());
    assert_broken(&judged(&[&one, &one]), &[Live]);
    assert!(
        judged(&[&one]).to_string().contains("in doubt")
            && !judged(&[&[paid]]).to_string().contains("in doubt")
    );
    assert_broken(&judged(&[&one, &other]), &[Unique, Live]);
    assert_broken(&judged(&[&[]]), &[Durable, Live]);

    let unsigned = transfer(1, 0, 2, 5);
    assert_broken(
        &judged(&[&[&[paid, unsigned], &unconfirmed[..]].concat()]),
        &[Confirmed, Live],
    );
}

#[test]
fn a_halt_that_leaves_abandoned_transfers_unfinished_is_not_called_lost_data() {
    for unconfirmed in [1, 60_000] {
        let mut run = Run::new(Setup {
            comparison: FINGERPRINT,
            ..setup()
        });
        let paid = run.pay(transfer(0, 0, 1, 5));
        run.send(transfer(1, 0, 2, 5), Act::Abandon);
        for sender in 100..100 + unconfirmed {
            run.send(transfer(sender, 0, 20, 0), Act::Pay);
        }
        let summary = run.summary();
        let judged = |settled: &[Transfer]| judge(&summary, FINGERPRINT, &[accounts(settled)]);
        assert_broken(&judged(&[paid]), &[Live, Finishable]);
        assert_broken(&judged(&[]), &[Durable, Live]);
    }
}

#[test]
fn rivals_that_differ_only_by_a_swap_are_not_mistaken_for_a_violation() {
    let mut run = Run::new(setup());
    let rivals = [0, 1, 2]
        .map(|n| [0, 1].map(|k| run.send(transfer(n, 0, 20 + (n + k) % 3, 5), Act::Equivocate)));
    assert_broken(&run.judge(&[&rivals.map(|pair| pair[1])]), &[]);
}

#[test]
fn a_summary_does_not_grow_with_the_record() {
    let mut run = shard(FINGERPRINT);
    for round in 0..30_000 {
        run.now += 20_000;
        run.send(transfer(round, 0, 20, 1), Act::Abandon);
    }
    assert!(encode(&run.summary()).len() < 700_000);
}

#[test]
#[ignore = "a measurement: run it with --release --nocapture"]
fn one_shard_of_the_largest_run() {
    const SENDERS: u32 = 3_300_000;
    let mut run = shard(FINGERPRINT);
    let mut checker = Checker::new(run.setup.clone()).unwrap();
    let mut busy = Duration::ZERO;
    for batch in 0..10_000 {
        let nth = |n: u32| {
            transfer(
                n % SENDERS,
                (n / SENDERS).into(),
                n.wrapping_mul(7919) % 40_000_000,
                1,
            )
        };
        let transfers: Vec<_> = (0..750)
            .map(|i| run.send(nth(750 * batch + i), Act::Pay))
            .collect();
        run.confirm(&transfers, &[0, 1, 2]);

        let began = Instant::now();
        run.events
            .drain(..)
            .for_each(|(at, event)| checker.record(80 * at, &event));
        busy += began.elapsed();
    }

    let summary = checker.finish();
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status
        .lines()
        .find(|line| line.starts_with("VmHWM"))
        .unwrap_or_default();
    println!(
        "{:?} a transfer, a summary of {} bytes, {peak}",
        busy / 7_500_000,
        encode(&summary).len()
    );
    assert_broken(&judge(&summary, FINGERPRINT, &[]), &[]);
}
