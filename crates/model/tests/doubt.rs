//! A doubt survives exactly `n - 2f - 1 - m` forgetful disks at once, and each rule of the count is needed.

mod common;

use common::{breaks, holds};
use lantern_model::doubt::{Flaw::*, *};

/// As many disks fail as the bound allows.
fn at_the_bound(size: usize, missing: usize) -> Scenario {
    Scenario {
        size,
        missing,
        disks: size - 2 * ((size - 1) / 3) - 1 - missing,
        flaw: None,
    }
}

#[test]
fn the_bound_on_forgetful_disks_is_exact() {
    for size in [4, 5, 7, 8, 10] {
        for missing in 0..at_the_bound(size, 0).disks {
            let name = format!("{size} validators, of which {missing} may be missing");
            let scenario = at_the_bound(size, missing);
            holds(&name, scenario);
            let disks = scenario.disks + 1;
            breaks(&name, Scenario { disks, ..scenario }, LOCK_KEPT);
        }
    }
}

#[test]
fn reports_from_2f_voters_are_too_few() {
    let scenario = Scenario {
        disks: 1,
        flaw: Some(FewVoters),
        ..at_the_bound(8, 0)
    };
    breaks("few voters", scenario, LOCK_KEPT);
}

#[test]
fn a_peer_that_recovers_on_a_whole_store_must_not_be_excused() {
    let scenario = Scenario {
        flaw: Some(ExcuseAnyRecovery),
        ..at_the_bound(7, 0)
    };
    breaks("any recovery excuses", scenario, LOCK_KEPT);
}

/// The first is bug Z301.
#[test]
fn disks_that_fail_in_turn_need_every_part_of_the_roll_call() {
    for flaw in [NoRollCall, NoCommonMoment, SpellsRepeat, SpellAfterWord] {
        let scenario = Scenario {
            flaw: Some(flaw),
            ..at_the_bound(7, 0)
        };
        breaks(&format!("{flaw:?}"), scenario, LOCK_KEPT);
    }
}
