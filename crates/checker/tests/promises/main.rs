//! Each promise's check can fail, and names the right promise when it does.

mod lanes;
mod reads;
mod run;
mod shards;

use lantern_checker::{Act, Comparison, Event, Fault, Promise::*, Recorder, Setup, check_record};
use lantern_protocol::{Shortfall, Vote, encode};
use run::*;

#[test]
fn a_good_run_exercises_and_keeps_every_promise() {
    for comparison in [Comparison::Exact, FINGERPRINT] {
        let mut run = Run::new(Setup {
            comparison,
            ..setup()
        });
        run.event(Event::Fault(1, Fault::Crash));
        run.event(Event::Fault(2, Fault::Amnesia));

        let mut settled: Vec<_> = (0..11)
            .map(|i| run.send(transfer(i % 3, (i / 3).into(), 20, 1), Act::Pay))
            .collect();
        run.confirm(&settled, &[0, 1, 3]);
        run.event(Event::Delivered(settled[0].to_bytes()));
        run.read(20, &[credited(11); 3]);
        settled.push(run.pay(transfer(20, 0, 21, 11)));
        settled.push(run.send(transfer(4, 0, 5, 7), Act::Abandon));
        run.send(transfer(6, 0, 7, 9), Act::Equivocate);
        settled.push(run.send(transfer(6, 0, 8, 9), Act::Equivocate));
        run.send(transfer(9, 0, 1, 1 << 62), Act::Overdraw);

        let verdict = run.judge(&[&settled[..]; 4]);
        assert_broken(&verdict, &[]);
        assert!(
            verdict.findings().all(|(_, finding)| finding.evidence > 0),
            "{verdict}"
        );
    }
}

#[test]
fn an_empty_run_exercises_nothing() {
    assert_eq!(
        Run::new(setup())
            .judge(&[])
            .to_string()
            .matches("not exercised")
            .count(),
        10
    );
}

#[test]
fn a_record_is_checked_alone_later_unless_it_was_cut_short() {
    let mut run = Run::new(setup());
    let paid = run.pay(transfer(0, 0, 1, 5));
    let mut recorder = Recorder::new(Vec::new(), &run.setup).unwrap();
    run.events
        .iter()
        .for_each(|(at, event)| recorder.record(*at, event).unwrap());
    let file = recorder.finish().unwrap();
    let summary = check_record(&file[..]).unwrap();
    assert_eq!(
        judge(&summary, Comparison::Exact, &[accounts(&[paid])]),
        run.judge(&[&[paid]])
    );
    assert!(check_record(&file[..file.len() - 1]).is_err());
}

#[test]
fn p1_fails_on_every_kind_of_false_receipt() {
    type Forgery = fn(&mut lantern_protocol::Receipt);
    let forgeries: [Forgery; 7] = [
        |receipt| receipt.certificate.votes.truncate(2),
        |receipt| receipt.certificate.votes[2] = receipt.certificate.votes[1].clone(),
        |receipt| receipt.certificate.votes[2].signature.0[0] ^= 1,
        |receipt| receipt.certificate.votes[2].voter = 4,
        |receipt| receipt.inclusion.first_path = [receipt.certificate.header.root].into(),
        |receipt| receipt.inclusion.earlier = vec![receipt.transfer().into()].try_into().unwrap(),
        |receipt| {
            let shortfalls = vec![Shortfall {
                run: 0,
                accepted: 0,
            }];
            receipt.certificate.votes[2] = Vote::new(
                &network(),
                2,
                &key(2),
                &receipt.certificate.header,
                shortfalls,
            );
        },
    ];

    for forge in forgeries {
        let mut run = Run::new(setup());
        let stray = run.send(transfer(0, 0, 1, 5), Act::Stray);
        let mut receipt = run.bundle(&[stray], &[0, 1, 2]).receipts().next().unwrap();
        forge(&mut receipt);
        run.event(Event::Receipt(encode(&receipt)));
        assert_broken(&run.judge(&[&[]]), &[Confirmed]);
    }
}

#[test]
fn p1_fails_on_a_transfer_that_nobody_sent() {
    let mut run = Run::new(setup());
    let forged = transfer(0, 0, 1, 5);
    assert_broken(&run.judge(&[&[forged]]), &[Confirmed]);
    run.confirm(&[forged], &[0, 1, 2]);
    assert_broken(&run.judge(&[&[]]), &[Confirmed]);
}

#[test]
fn p2_fails_when_a_confirmed_transfer_is_lost() {
    for comparison in [Comparison::Exact, FINGERPRINT] {
        let mut run = Run::new(Setup {
            comparison,
            ..setup()
        });
        let kept = run.pay(transfer(0, 0, 1, 5));
        run.pay(transfer(0, 1, 1, 5));
        assert_broken(&run.judge(&[&[kept], &[kept]]), &[Durable]);
    }
}

/// Validator 0 votes for one of two rivals, suffers `fault`, and votes for the other.
fn double_vote(
    setup: Setup,
    fault: Fault,
    voters: [&[u16]; 2],
) -> (Run, [lantern_protocol::Transfer; 2]) {
    let mut run = Run::new(setup);
    let rivals = [1, 2].map(|recipient| run.send(transfer(0, 0, recipient, 5), Act::Equivocate));
    run.collect(rivals[0], voters[0]);
    run.event(Event::Fault(0, fault));
    run.collect(rivals[1], voters[1]);
    (run, rivals)
}

#[test]
fn p2_fails_when_a_crash_loses_a_lock() {
    let (run, _) = double_vote(
        Setup {
            sees_every_vote: true,
            ..setup()
        },
        Fault::Crash,
        [&[0], &[0]],
    );
    assert_broken(&run.judge(&[&[]]), &[Durable, Unique]);
}

#[test]
fn p3_fails_on_a_double_vote_unless_the_second_had_settled() {
    let (run, [_, second]) = double_vote(setup(), Fault::Lag, [&[0], &[0]]);
    assert_broken(&run.judge(&[&[]]), &[Unique]);
    assert_broken(&run.judge(&[&[second]]), &[]);
    let (run, [first, _]) = double_vote(setup(), Fault::Lag, [&[0, 1, 2], &[0]]);
    assert_broken(&run.judge(&[&[first]]), &[Unique]);
    let all_seen = Setup {
        sees_every_vote: true,
        ..setup()
    };
    let (run, [_, second]) = double_vote(all_seen.clone(), Fault::Lag, [&[0], &[1, 2, 3, 0]]);
    assert_broken(&run.judge(&[&[second]]), &[]);
    let (run, [_, second]) = double_vote(all_seen, Fault::Lag, [&[0], &[1, 2, 0]]);
    assert_broken(&run.judge(&[&[second]]), &[Unique]);
}

#[test]
fn p3_assumes_that_liars_signed_both_sides() {
    let (run, _) = double_vote(
        Setup {
            liars: vec![3],
            ..setup()
        },
        Fault::Lag,
        [&[0], &[1, 2]],
    );
    assert_broken(&run.judge(&[&[]]), &[]);

    let (run, _) = double_vote(
        Setup {
            liars: vec![2, 3],
            ..setup()
        },
        Fault::Lag,
        [&[0], &[1]],
    );
    assert_broken(&run.judge(&[&[]]), &[Unique]);
}

#[test]
fn p3_fails_on_a_second_receipt_long_after_the_first() {
    let mut run = Run::new(Setup {
        liars: vec![1, 2],
        ..setup()
    });
    let paid = run.pay(transfer(0, 0, 1, 5));
    let rival = run.send(transfer(0, 0, 2, 5), Act::Equivocate);
    run.confirm(&[rival], &[1, 2, 3]);
    assert_broken(&run.judge(&[&[paid]]), &[Unique]);
}

#[test]
fn p3_fails_when_validators_settle_different_rivals() {
    let (run, [first, second]) = double_vote(setup(), Fault::Lag, [&[], &[]]);
    assert_broken(&run.judge(&[&[first], &[second]]), &[Unique]);
}

#[test]
fn p4_fails_on_money_made_or_misplaced() {
    for comparison in [Comparison::Exact, FINGERPRINT] {
        let mut run = Run::new(Setup {
            comparison,
            ..setup()
        });
        let paid = run.pay(transfer(0, 0, 1, 5));
        assert_broken(&run.judge(&[&[transfer(0, 0, 2, 5)]]), &[Conserved]);
        let mut minted = accounts(&[paid]);
        minted[0].balance += 5;
        assert_broken(
            &judge(&run.summary(), comparison, &[minted.clone()]),
            &[Conserved],
        );
        run.event(Event::Snapshot(0, minted.iter().flat_map(encode).collect()));
        assert_broken(&run.judge(&[&[paid]]), &[Conserved]);
    }
}

#[test]
fn p4_fails_on_an_overdraft_even_if_it_is_repaid() {
    let mut run = Run::new(setup());
    let circle = [
        run.pay(transfer(20, 0, 21, 5)),
        run.pay(transfer(21, 0, 20, 5)),
    ];
    assert_broken(&run.judge(&[&circle]), &[Conserved]);

    let mut run = Run::new(setup());
    let overdraft = run.send(transfer(0, 0, 1, 1 << 62), Act::Overdraw);
    run.confirm(&[overdraft], &[0, 1, 2]);
    assert_broken(&run.judge(&[]), &[Conserved]);
}

#[test]
fn p5_fails_on_a_payment_lost_refused_or_late_outside_an_outage() {
    let mut run = Run::new(setup());
    let paid = run.send(transfer(0, 0, 1, 5), Act::Pay);
    assert_broken(&run.judge(&[&[paid]]), &[Live]);

    let wait = |before: Option<Event>, after: Option<Event>, pause| {
        let mut run = Run::new(setup());
        run.send(paid, Act::Pay);
        before.into_iter().for_each(|event| run.event(event));
        run.now += pause;
        after.into_iter().for_each(|event| run.event(event));
        run.confirm(&[paid], &[0, 1, 2]);
        run.judge(&[&[paid]])
    };
    assert_broken(&wait(None, None, PATIENCE), &[Live]);
    assert_broken(&wait(None, Some(Event::Outage), PATIENCE), &[Live]);
    assert_broken(
        &wait(Some(Event::Refused(paid.to_bytes())), None, 0),
        &[Live],
    );
    assert_broken(
        &wait(Some(Event::Outage), Some(Event::Healed), PATIENCE),
        &[],
    );
}

#[test]
fn p6_fails_when_an_abandoned_transfer_stays_stuck() {
    let mut run = Run::new(setup());
    run.send(transfer(0, 0, 1, 5), Act::Abandon);
    run.send(transfer(1, 0, 2, 5), Act::Stray);
    assert_broken(&run.judge(&[&[]]), &[Finishable]);
}

#[test]
fn p7_fails_when_a_delivered_certificate_does_not_settle() {
    let (mut run, [first, second]) = double_vote(setup(), Fault::Lag, [&[0, 1, 2], &[3]]);
    assert_broken(&run.judge(&[&[]]), &[]);
    run.event(Event::Delivered(first.to_bytes()));
    assert_broken(&run.judge(&[&[]]), &[Deliverable]);
    assert_broken(&run.judge(&[&[second]]), &[Conserved]);
    assert_broken(&run.judge(&[&[first]]), &[]);
}

#[test]
fn p9_and_p10_fail_when_a_validator_stays_behind() {
    for (fault, promise) in [(Fault::Lag, CatchUp), (Fault::Amnesia, Amnesia)] {
        let mut run = Run::new(setup());
        run.event(Event::Fault(1, fault));
        let stray = run.send(transfer(0, 0, 1, 5), Act::Stray);
        assert_broken(&run.judge(&[&[stray], &[]]), &[promise]);
    }
}

#[test]
fn p10_allows_a_second_vote_only_if_the_first_can_join_no_certificate() {
    let setup = Setup {
        liars: vec![3],
        sees_every_vote: true,
        ..setup()
    };
    let (run, _) = double_vote(setup.clone(), Fault::Amnesia, [&[0], &[0, 2]]);
    assert_broken(&run.judge(&[&[]]), &[]);
    let (run, _) = double_vote(setup, Fault::Amnesia, [&[0, 1], &[0, 2]]);
    assert_broken(&run.judge(&[&[]]), &[Unique, Amnesia]);
}

/// The lab's attacker left a transfer out of the record if the answer to its part came late.
#[test]
fn a_gap_in_the_record_of_a_run_breaks_p1_and_a_whole_record_allows_only_that_run() {
    let all: Vec<_> = (0..16).map(|nth| transfer(0, nth, 0, 1)).collect();
    let verdict = |left_out, settled: &[_]| {
        let mut run = Run::new(Setup {
            comparison: FINGERPRINT,
            ..setup()
        });
        for &transfer in all.iter().filter(|one| Some(one.sequence) != left_out) {
            run.send(transfer, Act::Abandon);
        }
        run.judge(&[settled])
    };

    // All that follows the gap goes uncounted too.
    let gapped = verdict(Some(10), &all);
    assert_broken(&gapped, &[Confirmed]);
    assert!(gapped.to_string().contains("not 10"), "{gapped}");

    assert_broken(&verdict(None, &all), &[]);
    assert_broken(&verdict(None, &all[..15]), &[Finishable]);
    let rival = [&[transfer(0, 0, 0, 2)], &all[1..]].concat();
    assert_broken(&verdict(None, &rival), &[Conserved]);
}
