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
