//! An anchor keeps old disks, snapshots and twins honest, and each of its rules is needed.

mod common;

use common::{breaks, holds};
use lantern_model::anchor::{Flaw::*, RowFault::*, *};

const COPIED: Scenario = Scenario {
    longest: 3,
    has_copy: true,
    row: Sound,
    flaw: None,
};
const EMPTIED: Scenario = Scenario {
    row: Emptied,
    ..COPIED
};
const RESTORED: Scenario = Scenario {
    row: Restored,
    ..COPIED
};

#[test]
fn a_copy_of_a_disk_or_of_memory_gives_no_second_vote_and_no_stale_read() {
    holds("a copy", COPIED);
    let longest = 2;
    holds(
        "a copy, and a row that is emptied",
        Scenario { longest, ..EMPTIED },
    );
}

#[test]
fn a_row_that_goes_back_breaks_nothing_while_the_disk_does_not() {
    let (longest, has_copy) = (5, false);
    holds(
        "a row that goes back",
        Scenario {
            longest,
            has_copy,
            ..RESTORED
        },
    );
}

/// The stated limit.
#[test]
fn nothing_notices_if_the_row_and_the_disk_both_go_back() {
    breaks("a row and a disk that go back", RESTORED, ONE_VOTE);
}

#[test]
fn each_weakened_rule_of_the_anchor_has_a_counterexample() {
    let flaws = [
        (BesideTheSync, COPIED, NO_NEEDLESS_RECOVERY),
        (ForgiveOneCommit, COPIED, ONE_VOTE),
        (NoHashes, COPIED, ONE_VOTE),
        (VoteBeforeTheAnswer, COPIED, ONE_VOTE),
        (TimeoutIsSuccess, COPIED, ONE_VOTE),
        (GoOnWhenUnreachable, COPIED, ONE_VOTE),
        (NoCompare, COPIED, ONE_VOTE),
        (RetryFromAnyHead, COPIED, ONE_VOTE),
        (TrustTheTail, COPIED, ONE_VOTE),
        (BelieveAnEmptyRow, EMPTIED, ONE_VOTE),
        (NoRoundForReads, COPIED, FRESH),
        (LookBeforeTheRound, COPIED, FRESH),
        (RoundsOnlyForRecords, COPIED, ONE_VOTE),
        (FenceBeforeTheClaim, COPIED, ONE_VOTE),
    ];
    for (flaw, scenario, property) in flaws {
        let flaw = Some(flaw);
        breaks(
            &format!("{flaw:?}"),
            Scenario { flaw, ..scenario },
            property,
        );
    }
}
