//! Of two processes with one key and no anchor, one stops, whatever their clocks read. Each rule of that is needed.

mod common;

use common::{breaks, holds};
use lantern_model::rivals::{Flaw::*, *};

#[test]
fn one_of_two_stops() {
    for trusted in 0..=2 {
        let flaw = None;
        holds(&format!("{trusted} trusted"), Scenario { trusted, flaw });
    }
}

/// Bugs Z1715, Z1716, Z1860, Z1985 and Z2160.
#[test]
fn each_rule_is_needed() {
    for (trusted, weakened, property) in [
        (2, NoNonce, ONE_STOPS),
        (1, TrustTellsNobody, ONE_STOPS),
        (1, WordLasts, NOTHING_EARLIER_IS_MISSED),
        (1, WordHasNoDate, NOTHING_EARLIER_IS_MISSED),
        (0, TellsLate, NOTHING_EARLIER_IS_MISSED),
        (0, FenceLasts, NOTHING_EARLIER_IS_MISSED),
    ] {
        let flaw = Some(weakened);
        breaks(
            &format!("{weakened:?}"),
            Scenario { trusted, flaw },
            property,
        );
    }
}

/// Bugs Z1987, Z1988 and Z1991.
#[test]
fn only_the_latest_key_file_votes_and_each_rule_of_that_is_needed() {
    use lantern_model::moves::{EARLIER_FILES_ARE_BARRED, Flaw::*, Scenario};
    holds("moves", Scenario(None));
    for flaw in [EndsOnlyWhatRan, EnrolsUnheard, CopyErases] {
        breaks(
            &format!("{flaw:?}"),
            Scenario(Some(flaw)),
            EARLIER_FILES_ARE_BARRED,
        );
    }
}
