//! No peer that may have forgotten a successor helps the replaced process to vote, and each rule of that count is needed.

mod common;

use common::{breaks, holds};
use lantern_model::denials::{Flaw::*, *};

fn scenario(size: usize, takeovers: usize, old_disks: usize, flaw: Option<Flaw>) -> Scenario {
    Scenario {
        size,
        takeovers,
        old_disks,
        flaw,
    }
}

#[test]
fn a_replaced_process_stays_out() {
    for size in 4..=7 {
        holds(&format!("{size} validators"), scenario(size, 2, 2, None));
    }
}

/// Bugs A15, Z1100 and V1b.
#[test]
fn each_rule_of_the_count_is_needed() {
    for (takeovers, old_disks, flaw) in [
        (1, 1, CountsDoubters),
        (2, 0, CountsTheReplaced),
        (1, 2, OneMayBeMissing),
    ] {
        let scenario = scenario(7, takeovers, old_disks, Some(flaw));
        breaks(&format!("{flaw:?}"), scenario, STAYS_OUT);
    }
}

/// Bug A10.
#[test]
fn no_fewer_consents_will_do() {
    for size in [5, 6] {
        breaks("2f", scenario(size, 1, 0, Some(FewConsents)), STAYS_OUT);
    }
}
