//! A paying opening keeps one ledger, each of its rules is needed, and what it cannot give.

mod common;

use common::{breaks, holds};
use lantern_model::{
    explore,
    paying::{Flaw::*, Item::*, *},
};

fn paying(start: u8, debited: u8, payments: u8) -> Item {
    Paying(List {
        start,
        debited,
        payments,
    })
}

fn scenario(items: &[Item], disks: u8) -> Scenario {
    Scenario {
        items: items.to_vec(),
        disks,
        ..Scenario::default()
    }
}

/// Two rivals, a later payment, and a list of each kind.
fn two_devices() -> Scenario {
    let payments = [Payment(0, 1), Payment(0, 2), Payment(1, 4)];
    let lists = [
        paying(0, 0, 0b001),
        paying(0, 0, 0b011),
        paying(0, 0, 0b111),
        paying(1, 2, 0b100),
    ];
    scenario(&[&payments[..], &lists].concat(), 1)
}

fn equal_rivals() -> Scenario {
    scenario(
        &[
            Payment(0, 2),
            Payment(0, 2),
            paying(0, 0, 0b01),
            paying(0, 0, 0b11),
        ],
        1,
    )
}

fn equal_sums() -> Scenario {
    let payments = [Payment(0, 1), Payment(0, 2), Payment(1, 1), Payment(1, 2)];
    scenario(&[&payments[..], &[paying(0, 0, 0b1111)]].concat(), 0)
}

fn beside_openings() -> Scenario {
    scenario(
        &[
            Payment(0, 3),
            Payment(0, 4),
            Payment(0, 5),
            Opening(5),
            paying(0, 0, 0b011),
            paying(0, 0, 0b110),
        ],
        1,
    )
}

fn three_rivals() -> Scenario {
    scenario(
        &[
            Payment(0, 1),
            Payment(0, 2),
            Payment(0, 4),
            paying(0, 0, 0b110),
            paying(0, 0, 0b111),
        ],
        2,
    )
}

#[test]
fn it_keeps_one_ledger_and_pays_each_payee_once() {
    holds("two devices", two_devices());
    holds("equal rivals", equal_rivals());
    holds("equal sums", equal_sums());
    holds("beside openings", beside_openings());
    holds("three rivals", three_rivals());
}

#[test]
fn each_rule_is_needed() {
    let cases = [
        (IgnoresLocks, two_devices(), ONE_LEDGER),
        (VotesOutsideTheList, two_devices(), ONE_LEDGER),
        (IgnoresSettled, two_devices(), ONE_LEDGER),
        (DoesNotAwaitTheStart, two_devices(), ONE_LEDGER),
        (PaysAgain, two_devices(), PAID_ONCE),
        (RowStaysOpen, two_devices(), PAID_ONCE),
        (SecondListMayGrow, two_devices(), ONE_LEDGER),
        (RecoveryOmitsLists, two_devices(), ONE_LEDGER),
        (TrustsCounters, equal_rivals(), ONE_LEDGER),
        (SumsMayRepeat, equal_sums(), ONE_LEDGER),
        (BaseCoversTheHeaviest, beside_openings(), NO_OVERDRAFT),
        (OpeningIgnoresLists, beside_openings(), NO_OVERDRAFT),
        (ListIgnoresOpenings, beside_openings(), NO_OVERDRAFT),
        (IgnoresDroppedRivals, three_rivals(), ONE_LEDGER),
    ];
    for (flaw, sound, property) in cases {
        let (name, flaw) = (format!("{flaw:?}"), Some(flaw));
        breaks(&name, Scenario { flaw, ..sound }, property);
    }
}

/// Two rivals that the owner can afford together.
fn strict(openings: &[Item], disks: u8) -> Scenario {
    let items = [&[Payment(0, 1), Payment(0, 2)], openings].concat();
    Scenario {
        is_strict: true,
        ..scenario(&items, disks)
    }
}

#[test]
fn a_receipt_no_longer_shows_that_its_rival_is_unpaid() {
    holds("today", strict(&[], 1));
    breaks(
        "with a list",
        strict(&[paying(0, 0, 0b11)], 0),
        LOSERS_STAY_UNPAID,
    );
}

#[test]
fn money_is_still_held() {
    let whole = paying(0, 0, 0b11);
    let broken = explore(strict(&[whole], 0), Some(NOTHING_IS_HELD)).broken;
    assert!(
        broken.iter().all(|it| it.0 != NOTHING_IS_HELD),
        "one whole list needs no luck"
    );

    breaks(
        "a list that lacks a rival",
        strict(&[paying(0, 0, 0b01), whole], 0),
        NOTHING_IS_HELD,
    );
    breaks(
        "a whole list and a recovery",
        strict(&[whole], 1),
        NOTHING_IS_HELD,
    );
    breaks(
        "an opening of today",
        strict(&[Opening(2)], 0),
        NOTHING_IS_HELD,
    );
    breaks(
        "a dropped rival",
        strict(&[Payment(0, 4)], 1),
        NOTHING_IS_HELD,
    );
}
