//! An invoice expires only on proof, a busy shop gets its proof, and each rule that makes it so is needed.

mod common;

use common::{breaks, holds};
use lantern_model::credits::{Flaw::*, *};

const LOSS: Scenario = Scenario {
    opening: false,
    contest: false,
    flaw: None,
};
const OPENING: Scenario = Scenario {
    opening: true,
    ..LOSS
};
const CONTEST: Scenario = Scenario {
    contest: true,
    ..OPENING
};

fn weaken(scenario: Scenario, flaws: &[Flaw], property: &'static str) {
    for &flaw in flaws {
        let weakened = Scenario {
            flaw: Some(flaw),
            ..scenario
        };
        breaks(&format!("{flaw:?}"), weakened, property);
    }
}

#[test]
fn an_invoice_expires_only_on_proof_and_whole_books_get_one() {
    holds("credits, with a loss and a later invoice", LOSS);
    holds("credits, with an opening balance and restarts", OPENING);
    holds("credits, with those and a payer who equivocates", CONTEST);
}

#[test]
fn a_proof_needs_places_from_f_plus_one_witnesses_and_no_more() {
    weaken(LOSS, &[SumsOnly, OneWitness], NO_WRONG_EXPIRY);
    weaken(LOSS, &[NoPlaces, EveryWitness], NO_ENDLESS_HOLD);
}

#[test]
fn a_flagged_read_counts_only_what_a_quorum_has_settled() {
    weaken(CONTEST, &[FlagIgnored, SettledByFew], NO_WRONG_EXPIRY);
}

#[test]
fn only_a_mark_tells_a_new_payment_from_one_in_the_opening_balance() {
    weaken(OPENING, &[DatesBelieved, NumberingIgnored], NO_WRONG_EXPIRY);
    weaken(OPENING, &[AlwaysSuspect], NO_ENDLESS_HOLD);
}

#[test]
fn a_payment_that_is_found_must_not_cover_one_that_is_newly_hidden() {
    weaken(LOSS, &[NothingFound, FoundByFew], NO_WRONG_EXPIRY);
}
