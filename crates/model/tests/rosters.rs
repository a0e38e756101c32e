//! Rosters never fork and never get stuck, and each of their rules is needed.

mod common;

use common::{breaks, holds};
use lantern_model::rosters::{Flaw::*, *};

fn scenario(turns: u8, disks: u8) -> Scenario {
    let flaw = None;
    Scenario { turns, disks, flaw }
}

fn is_needed(flaw: Flaw, sound: Scenario, property: &'static str) {
    let (name, flaw) = (format!("{flaw:?}"), Some(flaw));
    breaks(&name, Scenario { flaw, ..sound }, property);
}

#[test]
fn at_most_one_draft_is_final_and_one_always_can_be() {
    holds("two turns and a lost disk", scenario(2, 1));
}

#[test]
fn each_rule_is_needed() {
    is_needed(KeepsFirstBond, scenario(2, 0), NEVER_STUCK);
    for flaw in [BacksTwice, BondDoesNotBind, CommitsLate] {
        is_needed(flaw, scenario(2, 0), NO_FORK);
    }
    for flaw in [NoOwnFence, ReportsOmitBonds, ReportersDoNotFence] {
        is_needed(flaw, scenario(2, 1), NO_FORK);
    }
}

#[test]
#[ignore = "it takes minutes"]
fn the_same_holds_for_longer() {
    is_needed(TakesAnyBond, scenario(3, 0), NO_FORK);
    holds("two turns and two lost disks", scenario(2, 2));
    holds("three turns and a lost disk", scenario(3, 1));
}

mod handovers {
    use crate::common::{breaks, holds};
    use lantern_model::handover::{Flaw::*, *};

    const X: u8 = LIAR;
    const REPLACED: &[&[u8]] = &[&[0, 1, 2, X], &[3, 1, 2, X]];
    const SWAPPED: &[&[u8]] = &[&[0, 1, 2, X], &[X, 1, 2, 3]];
    const TWO_AT_ONCE: &[&[u8]] = &[&[0, 1, 2, X], &[3, 4, 2, X]];

    fn scenario(committees: &'static [&[u8]], disks: u8, flaw: Option<Flaw>) -> Scenario {
        Scenario {
            committees,
            disks,
            flaw,
        }
    }

    #[test]
    fn nothing_is_spent_twice_or_missed_by_a_read() {
        holds("a working seat is replaced", scenario(REPLACED, 1, None));
        holds("the liar changes seats", scenario(SWAPPED, 1, None));
    }

    #[test]
    fn each_rule_is_needed() {
        for (flaw, committees, disks) in [
            (VotesWhenClosed, REPLACED, 0),
            (BarriersWhenClosed, REPLACED, 0),
            (ReportsWithoutClosing, REPLACED, 0),
            (ReportsByTime, REPLACED, 0),
            (FewReports, REPLACED, 0),
            (ReportsOmitRosters, REPLACED, 1),
            (JoinsBeforeOpening, REPLACED, 1),
            (TakesOverTwice, REPLACED, 1),
            (MixesCommittees, SWAPPED, 0),
        ] {
            breaks(
                &format!("{flaw:?}"),
                scenario(committees, disks, Some(flaw)),
                UNIQUE_AND_FRESH,
            );
        }
    }

    #[test]
    #[ignore = "it takes minutes"]
    fn the_same_holds_for_longer() {
        holds("two lost disks", scenario(REPLACED, 2, None));
        holds("two seats at once", scenario(TWO_AT_ONCE, 1, None));
        holds(
            "two seats in turn",
            scenario(&[&[0, 1, 2, X], &[3, 1, 2, X], &[3, 4, 2, X]], 1, None),
        );
        holds(
            "one seat twice",
            scenario(&[&[0, 1, 2, X], &[3, 1, 2, X], &[4, 1, 2, X]], 1, None),
        );
        holds(
            "a liar leaves, and another comes",
            scenario(&[&[0, 1, 2, X], &[0, 1, 2, 3], &[X, 1, 2, 3]], 1, None),
        );
    }
}
