//! A shared send log keeps twins and snapshots honest, and each of its rules is needed.

mod common;

use common::{breaks, holds};
use lantern_model::send_log::{Flaw::*, *};

const TWINS: Scenario = Scenario {
    twins: true,
    loss: Loss::Machine,
    losses: 1,
    flaw: None,
};
const SHARED: Scenario = Scenario {
    twins: false,
    ..TWINS
};
const LOST_TABLE: Scenario = Scenario {
    loss: Loss::Table,
    losses: 2,
    ..SHARED
};

#[test]
fn twins_and_resumed_snapshots_pay_once_and_deny_nothing() {
    holds("twins, with a resumed snapshot", TWINS);
    holds("shared books, with a resumed snapshot", SHARED);
}

#[test]
fn a_table_that_goes_back_breaks_nothing_while_the_books_do_not() {
    holds("a table that goes back twice", LOST_TABLE);
}

/// The stated limit. A twin's books are as good as old ones.
#[test]
fn nothing_notices_if_the_table_and_the_books_both_go_back() {
    let twins = Scenario {
        twins: true,
        ..LOST_TABLE
    };
    breaks("a lost table, and a twin that is behind", twins, PAID_ONCE);
}

#[test]
fn each_weakened_rule_has_a_counterexample() {
    let flaws = [
        (CommitFirst, TWINS, PAID_ONCE),
        (NoCompare, TWINS, PAID_ONCE),
        (TimeoutIsSuccess, TWINS, PAID_ONCE),
        (NoLookForReads, TWINS, FRESH),
        (EarlierLook, TWINS, FRESH),
        (TableInSnapshot, SHARED, PAID_ONCE),
        (NoHashes, LOST_TABLE, WHOLE),
        (NoPrevious, LOST_TABLE, WHOLE),
        (TrustShortTable, LOST_TABLE, WHOLE),
    ];
    for (flaw, scenario, property) in flaws {
        let scenario = Scenario {
            flaw: Some(flaw),
            ..scenario
        };
        breaks(&format!("{flaw:?}"), scenario, property);
    }
}
