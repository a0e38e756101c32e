//! An account that thaws. Wallet 0 signs rivals of 10 and 30, and opens lane 1.

use crate::run::*;
use lantern_checker::{Act, Comparison, Promise::*, Setup, Verdict};
use lantern_protocol::{Account, Counters, Transfer};

const LANE: u64 = 1 << 40;

/// The rivals are undecided. It has opened at `base`, and paid 50 to wallet 2.
fn thawed(comparison: Comparison, base: u128) -> (Run, Transfer) {
    let mut run = Run::new(Setup {
        comparison,
        ..setup()
    });
    let [_, heavier] = [10, 30].map(|amount| run.send(transfer(0, 0, 1, amount), Act::Equivocate));
    run.pay(Transfer::opening(wallet(0).lane(1), base));
    run.pay(transfer(0, LANE + 1, 2, 50));
    (run, heavier)
}

/// The accounts after that, if the closed row has `paid` so much to wallet 1.
fn rows(base: u64, paid: u64) -> Vec<Account> {
    let row = |next, balance, debited: u64| Account {
        address: wallet(0),
        next,
        balance,
        debited: debited.into(),
    };
    let mut all = accounts(&[]);
    all.retain(|account| account.address != wallet(0));
    for (number, credit) in [(1, paid), (2, 50)] {
        all.iter_mut()
            .find(|one| one.address == wallet(number))
            .unwrap()
            .balance += credit;
    }
    all.push(row(LANE + 2, OPENING - base - 50, base + 51));
    all.push(row((paid > 0).into(), base - paid, paid));
    all
}

fn verdict(run: &Run, rows: Vec<Account>) -> Verdict {
    judge(&run.summary(), run.setup.comparison, &[rows])
}

#[test]
fn a_thawed_account_may_end_with_either_rival_or_neither() {
    for comparison in [Comparison::Exact, FINGERPRINT] {
        let (run, _) = thawed(comparison, 30);
        for paid in [0, 10, 30] {
            assert_broken(&verdict(&run, rows(30, paid)), &[]);
        }
        assert_broken(&verdict(&run, rows(30, 20)), &[Conserved]);
        assert_broken(&verdict(&run, rows(31, 10)), &[Conserved]);
    }
}

#[test]
fn a_transfer_that_is_certified_beyond_a_base_is_caught_even_if_it_is_withheld() {
    let (mut run, heavier) = thawed(Comparison::Exact, 29);
    assert_broken(&verdict(&run, rows(29, 0)), &[]);
    run.confirm(&[heavier], &[0, 1, 2]);
    assert_broken(&verdict(&run, rows(29, 0)), &[Conserved]);
}

#[test]
fn a_new_lane_is_promised_its_receipts_again() {
    let (mut run, _) = thawed(Comparison::Exact, 30);
    run.send(transfer(0, LANE + 2, 2, 1), Act::Pay);
    assert_broken(&verdict(&run, rows(30, 0)), &[Live]);
}

#[test]
fn a_read_of_a_thawed_account_must_show_the_highest_rows_debits() {
    for (next, debited, broken) in [
        (0, 81, &[][..]),
        (LANE + 2, 81, &[]),
        (0, 51, &[Fresh]),
        (LANE + 3, 81, &[Fresh]),
    ] {
        let (mut run, _) = thawed(Comparison::Exact, 30);
        run.read(
            0,
            &[Counters {
                next,
                debited,
                ..credited(101)
            }; 3],
        );
        assert_broken(&verdict(&run, rows(30, 0)), broken);
    }
}
