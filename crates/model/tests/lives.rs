//! What `lineups.rs` takes for granted: a life has one history.

use lantern_model::{Finding, images, keepers, snapshots, witnesses};

fn holds(finding: Finding) {
    assert_eq!(finding.schedule, None);
    println!("holds in all {} states", finding.states);
}

fn breaks(flaw: impl std::fmt::Debug, finding: Finding) {
    let schedule = finding.schedule;
    println!(
        "{flaw:?}: {}",
        schedule.unwrap_or_else(|| panic!("{flaw:?} holds"))
    );
}

#[test]
fn a_life_has_one_history() {
    holds(keepers::Case(None).attack());
}

#[test]
fn each_rule_of_keepers_is_needed_and_each_limit_is_real() {
    use keepers::Flaw::*;
    for flaw in [
        FounderHasNoKeeper,
        IgnoresAddress,
        AnyRowLeavesAWitness,
        WitnessGoesBack,
        RowGoesBack,
    ] {
        breaks(flaw, keepers::Case(Some(flaw)).attack());
    }
}

#[test]
fn a_witness_needs_only_a_length() {
    holds(witnesses::Case(None).attack());
}

#[test]
fn each_rule_of_witnesses_is_needed() {
    use witnesses::Flaw::*;
    for flaw in [
        DoubtIsNotLogged,
        ClaimIsNotLogged,
        FollowsALostStore,
        SpanGrowsWithALostStore,
        ExposesNothing,
    ] {
        breaks(flaw, witnesses::Case(Some(flaw)).attack());
    }
}

#[test]
fn no_image_of_a_machine_spends_twice() {
    use images::Image::*;
    for image in [Anchored, SeesAJump, SeesNothing, HasClaimed] {
        holds(images::Case(image, None).attack());
    }
}

#[test]
fn each_rule_against_images_is_needed_and_each_limit_is_real() {
    use images::{Flaw::*, Image::*};
    for (image, flaw) in [
        (Anchored, WordLeavesTheRow),
        (Anchored, StampIgnoresFiles),
        (SeesAJump, VotesAtOnce),
        (SeesAJump, LogGrowsWhileItAsks),
        (SeesAJump, APeerHasMissedAll),
        (HasClaimed, KeepsItsClaim),
        (SeesNothing, ShownRaisesNoFloor),
        (SeesNothing, APeerHasMissedAll),
        (SeesNothing, APeerVotedBeforeItHeard),
    ] {
        breaks(flaw, images::Case(image, Some(flaw)).attack());
    }
}

#[test]
fn snapshots_do_not_clear_each_other_unless_liars_help() {
    use snapshots::{Case, Flaw::*};
    for size in 4..=7 {
        holds(Case(size, None).attack());
    }
    for flaw in [
        AnswersAsAVoter,
        RestartEndsThePause,
        Liars,
        RestartForgetsTheWitness,
        DarkensInAPause,
        ReusesIds,
        DarkWitness,
        FalseWord,
    ] {
        breaks(flaw, Case(4, Some(flaw)).attack());
    }
}
