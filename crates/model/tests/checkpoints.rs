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
