//! Compact proofs of reads.

mod common;

use common::{breaks, holds};
use lantern_model::proposals::{CERTIFIED, FRESH, Flaw, HELD, Scenario};

#[test]
fn each_honest_witness_is_fresh_and_each_rule_for_proposals_is_needed() {
    holds("a compact proof", Scenario { flaw: None });
    for (flaw, property) in [
        (Flaw::SignsUnanswered, FRESH),
        (Flaw::SignsBelowFirst, FRESH),
        (Flaw::SignsAboveNow, CERTIFIED),
        (Flaw::MixesMoments, HELD),
    ] {
        let name = format!("{flaw:?}");
        breaks(&name, Scenario { flaw: Some(flaw) }, property);
    }
}

/// Two validators have each settled another of two equal payments, and have no lock on the one that they lack.
#[test]
fn a_quorum_with_equal_counters_and_no_open_lock_may_be_stale() {
    let flaw = Some(Flaw::OneRound);
    breaks("a read in one round", Scenario { flaw }, FRESH);
}
