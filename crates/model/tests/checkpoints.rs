//! Checkpoints form a chain, and each rule that makes them do so is needed.

mod common;

use common::{breaks, holds};
use lantern_model::checkpoints::{Flaw::*, *};

const KEPT: Scenario = Scenario {
    transfers: 2,
    loss: false,
    flaw: None,
};
const LOST: Scenario = Scenario { loss: true, ..KEPT };

#[test]
fn checkpoints_form_a_chain_through_restarts_and_a_lost_disk() {
    holds("checkpoints of two transfers, with a lost disk", LOST);
}

#[test]
#[ignore = "large"]
fn checkpoints_of_three_transfers_form_a_chain() {
    holds(
        "checkpoints of three transfers",
        Scenario {
            transfers: 3,
            ..KEPT
        },
    );
}

#[test]
fn with_f_plus_one_signatures_pruning_forks_the_ledger() {
    breaks(
        "few signatures",
        Scenario {
            flaw: Some(FewSignatures),
            ..KEPT
        },
        NOTHING_LOST,
    );
}

#[test]
fn a_signer_must_keep_all_that_it_signed_before() {
    breaks(
        "no floor",
        Scenario {
            flaw: Some(NoFloor),
            ..KEPT
        },
        CHAIN,
    );
    breaks(
        "no floor after a restart",
        Scenario {
            flaw: Some(RestartForgetsFloor),
            ..KEPT
        },
        CHAIN,
    );
}

#[test]
fn a_recovered_signer_must_keep_all_that_it_caught_up_to() {
    breaks(
        "no floor after recovery",
        Scenario {
            flaw: Some(RecoveryForgetsFloor),
            ..LOST
        },
        CHAIN,
    );
}

#[test]
fn cuts_must_be_fenced_like_batches() {
    breaks(
        "cuts not fenced",
        Scenario {
            flaw: Some(CutsNotFenced),
            ..LOST
        },
        CHAIN,
    );
}

#[test]
fn only_a_greater_checkpoint_may_be_installed() {
    breaks(
        "install a smaller one",
        Scenario {
            flaw: Some(InstallSmaller),
            ..KEPT
        },
        NOTHING_LOST,
    );
}

#[test]
fn seals_settle_only_what_is_certified_and_each_of_their_rules_is_needed() {
    use lantern_model::seals::{
        Flaw, ONE_HIDDEN, ONLY_CERTIFIED, RECEIPTED, SETTLES_ALONE, Scenario,
    };
    let scenario = |flaw, is_one_run| Scenario { flaw, is_one_run };
    holds("seals", scenario(None, false));
    holds("seals of one run", scenario(None, true));
    for (flaw, property) in [
        (Flaw::SlotIsProof, ONLY_CERTIFIED),
        (Flaw::CarriedIsProof, ONLY_CERTIFIED),
        (Flaw::NoWait, ONE_HIDDEN),
        (Flaw::FewSigners, ONE_HIDDEN),
        (Flaw::PartOfARun, SETTLES_ALONE),
        (Flaw::NoReceipt, RECEIPTED),
    ] {
        breaks(
            &format!("{flaw:?}"),
            scenario(Some(flaw), flaw == Flaw::PartOfARun),
            property,
        );
    }
}
