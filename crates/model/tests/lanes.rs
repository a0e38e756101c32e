//! Lanes keep every promise, and each of their rules is needed. `examples/lanes.rs` searches further.

use lantern_model::lanes::{Flaw::*, *};

fn holds(signed: Vec<Transfer>) {
    let scenario = Scenario {
        signed,
        loss: true,
        credit: true,
        flaw: None,
    };
    assert_eq!(scenario.explore().err(), None, "{scenario:?}");
}

/// The rules hold if the owner has `signed` these, and the `flaw` breaks that `promise`.
fn is_needed(loss: bool, flaw: Flaw, promise: &str, signed: &[Transfer]) {
    let mut scenario = Scenario {
        signed: signed.to_vec(),
        loss,
        ..Scenario::default()
    };
    assert_eq!(scenario.explore().err(), None, "{scenario:?}");

    scenario.flaw = Some(flaw);
    let found = scenario
        .explore()
        .expect_err("the flaw has a counterexample");
    assert_eq!(found.broken, promise, "{flaw:?}: {found:?}");
    println!("{flaw:?}: {}", found.steps.join("; "));
}

#[test]
fn any_two_transfers_keep_every_promise_through_a_lost_disk() {
    choices(2).into_iter().for_each(holds);
}

#[test]
fn a_sample_of_three_transfers_keeps_every_promise_through_a_lost_disk() {
    choices(3).into_iter().step_by(20).for_each(holds);
}

#[test]
fn each_rule_of_voting_is_needed() {
    let check = |flaw, promise, signed: &[_]| is_needed(false, flaw, promise, signed);
    check(
        ReachOmitsLockedPayments,
        OVERDRAWN,
        &[pay(0, 0, 1), open(1, 1)],
    );
    check(
        ReachCountsOnlyTheFirstSlot,
        OVERDRAWN,
        &[pay(0, 0, 1), pay(0, 1, 1), open(1, 2)],
    );
    check(
        ReachOmitsWhatSettled,
        OVERDRAWN,
        &[pay(0, 0, 1), open(1, 1)],
    );
    check(
        ReachOmitsLockedOpenings,
        OVERDRAWN,
        &[open(1, 1), open(2, 2)],
    );
    check(
        ReachOmitsAnOpeningsUnit,
        OVERDRAWN,
        &[open(1, 1), open(2, 2)],
    );
    check(NoCeilingForPayments, OVERDRAWN, &[pay(0, 0, 1), open(1, 1)]);
    check(NoCeilingForOpenings, OVERDRAWN, &[open(1, 1), open(2, 2)]);
    check(BaseMayPassTheCredits, OVERDRAWN, &[open(1, 1), open(2, 2)]);
    check(
        PassedOpeningStaysACeiling,
        NO_REFUND,
        &[pay(0, 0, 1), open(1, 1), open(2, 3)],
    );
}

#[test]
fn each_rule_of_settling_and_reading_is_needed() {
    let check = |flaw, promise, signed: &[_]| is_needed(false, flaw, promise, signed);
    check(
        FailedOpeningIsForgotten,
        OVERDRAWN,
        &[pay(0, 0, 1), open(1, 1), open(2, 3)],
    );
    check(
        ClosedLanesLocksAreDropped,
        SIGNED_TWICE,
        &[pay(0, 0, 1), pay(0, 0, 2), open(1, 2)],
    );
    check(
        LateReceiptIsTakenForARepeat,
        OVERDRAWN,
        &[pay(0, 0, 1), pay(0, 0, 2)],
    );
    check(OpeningPaysNothing, WRONG_SUMS, &[pay(0, 0, 1), open(1, 1)]);
    check(
        ReadShowsTheHighestLane,
        FALSELY_SETTLED,
        &[pay(0, 0, 1), open(1, 2)],
    );
}

#[test]
fn each_rule_of_recovery_is_needed() {
    let check = |flaw, promise, signed: &[_]| is_needed(true, flaw, promise, signed);
    check(MergeSkipsOpenings, OVERDRAWN, &[pay(0, 0, 1), open(1, 1)]);
    check(
        ReachCountsOnlyTheFirstRival,
        OVERDRAWN,
        &[pay(0, 0, 1), pay(0, 0, 6), open(1, 1)],
    );
    check(
        ReachCountsUnfundedLocks,
        STAYS_FROZEN,
        &[pay(0, 0, 1), pay(0, 0, 6)],
    );
    check(
        ReachFundsAfterTheHeaviest,
        OVERDRAWN,
        &[pay(0, 0, 1), pay(0, 0, 2), pay(0, 1, 4), open(1, 3)],
    );
    check(
        ReachOmitsDroppedRivals,
        OVERDRAWN,
        &[pay(0, 0, 2), pay(0, 0, 6), pay(0, 0, 7), open(1, 2)],
    );
    check(
        MergeKeepsOnlyTheHeaviest,
        OVERDRAWN,
        &[pay(0, 0, 1), pay(0, 0, 2), pay(0, 0, 6), open(1, 2)],
    );
    check(
        DroppedRivalMayBeTheHeaviest,
        STAYS_FROZEN,
        &[pay(0, 0, 1), pay(0, 0, 6)],
    );
    check(
        MergeKeepsTheFirstTwo,
        OVERDRAWN,
        &[pay(0, 0, 1), pay(0, 0, 2), pay(0, 0, 3), open(1, 3)],
    );
    check(
        MergeDropsTheLightestOpening,
        OVERDRAWN,
        &[pay(0, 0, 1), open(1, 1), open(1, 2), open(1, 3)],
    );
    check(
        DroppedOpeningIsNoCeiling,
        OVERDRAWN,
        &[
            pay(0, 0, 1),
            pay(0, 1, 1),
            open(1, 1),
            open(1, 2),
            open(1, 3),
        ],
    );
    check(
        MergeKeepsTheHeaviestFunded,
        OVERDRAWN,
        &[
            pay(0, 0, 1),
            pay(0, 0, 3),
            pay(0, 1, 2),
            pay(0, 1, 4),
            pay(0, 1, 6),
            open(1, 4),
        ],
    );
}
