//! P8, from below and from above.

use crate::run::*;
use lantern_checker::{Act, Event, Fault, Promise::*, Setup};
use lantern_protocol::Counters;

#[test]
fn a_read_must_show_what_was_certified_before_it_and_no_more_than_was_sent() {
    for (shown, broken) in [(4, true), (5, false), (12, false), (13, true)] {
        let mut run = Run::new(setup());
        let before = run.pay(transfer(0, 0, 20, 5));
        let query = run.begin_read(20);
        let during = run.pay(transfer(1, 0, 20, 7));
        run.end_read(query, &[credited(shown); 3]);
        let after = run.pay(transfer(2, 0, 20, 1));
        assert_broken(
            &run.judge(&[&[before, during, after]]),
            if broken { &[Fresh] } else { &[] },
        );
    }
}

#[test]
fn a_read_must_show_debits_too() {
    for (next, debited, broken) in [(1, 5, false), (0, 5, true), (1, 0, true), (2, 5, true)] {
        let mut run = Run::new(setup());
        let paid = run.pay(transfer(0, 0, 20, 5));
        run.read(
            0,
            &[Counters {
                next,
                debited,
                ..credited(OPENING.into())
            }; 3],
        );
        assert_broken(&run.judge(&[&[paid]]), if broken { &[Fresh] } else { &[] });
    }
}

#[test]
fn a_certificate_in_a_pocket_counts_unless_its_sender_equivocated_and_the_read_says_so() {
    let cases = [
        (Act::Abandon, true, true),
        (Act::Equivocate, false, true),
        (Act::Equivocate, true, false),
    ];
    for (act, undecided, broken) in cases {
        let mut run = Run::new(Setup {
            liars: vec![3],
            ..setup()
        });
        let pocketed = run.send(transfer(0, 0, 20, 5), act);
        run.collect(pocketed, &[0, 1]);
        run.read(
            20,
            &[Counters {
                undecided,
                ..credited(0)
            }; 3],
        );
        assert_broken(
            &run.judge(&[&[pocketed]]),
            if broken { &[Fresh] } else { &[] },
        );
    }
}

#[test]
fn a_read_must_not_count_a_mere_lock() {
    for (sees_every_vote, settles) in [(true, true), (false, false)] {
        let mut run = Run::new(Setup {
            sees_every_vote,
            ..setup()
        });
        let locked = [run.send(transfer(0, 0, 20, 5), Act::Stray)];
        run.collect(locked[0], &[0]);
        run.read(20, &[credited(5); 3]);
        assert_broken(&run.judge(&[&locked[..settles.into()]]), &[Fresh]);
    }
}

#[test]
fn a_later_read_must_not_show_less() {
    let mut run = Run::new(setup());
    let stray = run.send(transfer(0, 0, 20, 5), Act::Stray);
    run.read(20, &[credited(5); 3]);
    run.read(20, &[credited(0); 3]);
    assert_broken(&run.judge(&[&[stray]]), &[Fresh]);
}

#[test]
fn a_read_needs_a_quorum() {
    let mut run = Run::new(setup());
    run.read(20, &[credited(0); 2]);
    assert_broken(&run.judge(&[]), &[Fresh]);
}

#[test]
fn one_stale_witness_is_caught_though_the_median_hides_it() {
    let cases = [
        (vec![0], Fault::Lag, &[][..]),
        (vec![], Fault::Lag, &[Fresh]),
        (vec![], Fault::Amnesia, &[Amnesia]),
    ];
    for (liars, fault, broken) in cases {
        let mut run = Run::new(Setup { liars, ..setup() });
        let paid = run.pay(transfer(0, 0, 20, 5));
        run.event(Event::Fault(0, fault));
        run.read(20, &[credited(0), credited(5), credited(5)]);
        assert_broken(&run.judge(&[&[paid]]), broken);
    }
}
