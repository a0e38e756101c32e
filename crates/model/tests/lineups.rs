//! No slot gets two certificates, and no read is stale, whatever twins and old disks do. Each rule of that is needed.
//!
//! `journal/decisions/lineups-model.md` has the counts. `--nocapture` prints them, and every schedule.

use lantern_model::lineups::{Case, Flaw::*};

fn holds(case: Case) {
    let finding = case.attack();
    assert_eq!(finding.schedule, None);
    assert!(case.makes_progress(), "the rules refuse everything");
    println!("holds in all {} states", finding.states);
}

fn breaks(case: Case) {
    let schedule = case.attack().schedule;
    println!("{}", schedule.expect("it has a counterexample"));
}

macro_rules! cases {
    ($check:ident; $($(#[$attribute:meta])* $name:ident: $case:expr;)*) => {
        $(
            #[test]
            $(#[$attribute])*
            fn $name() {
                $check($case);
            }
        )*
    };
}

/// Any number of lost disks among four, which may reboot before they are admitted.
fn losses() -> Case {
    Case {
        old_disks: false,
        impaired: Some(4),
        ..Case::doubts(4, 4).no_twins().at_once()
    }
}

/// One old disk among four, and any number of lost ones.
fn one_old_disk(lives: usize) -> Case {
    Case {
        lost_is_impaired: false,
        ..Case::doubts(4, lives).no_twins()
    }
}

/// Any number of restores from backups, reboots and lost disks among four (KN1).
fn restores() -> Case {
    Case {
        copies: true,
        impaired: Some(4),
        ..Case::doubts(4, 3).no_twins()
    }
}

/// Count a alone, where each start is a step.
fn starts(n: usize, lives: usize) -> Case {
    Case {
        starts: true,
        ..Case::twins(n, lives)
    }
}

cases! { holds;
    twins_of_4: Case::twins(4, 4);
    twins_of_5: Case::twins(5, 3);
    twins_of_6: Case::twins(6, 3);
    twins_of_7: Case::twins(7, 2);
    twins_of_8: Case::twins(8, 2);
    reads_of_4: Case::twins(4, 4).reads();
    reads_of_7: Case::twins(7, 2).reads();
    one_key_of_4: Case::twins(4, 2).new_keys(1);
    two_keys_of_4: Case::twins(4, 1).new_keys(2);
    three_keys_of_4: Case::twins(4, 0).new_keys(3);
    two_keys_of_7: Case::twins(7, 0).new_keys(2);
    keys_and_reads: Case::twins(4, 1).new_keys(2).reads();
    doubts_of_4: Case::doubts(4, 3);
    doubts_of_5: Case::doubts(5, 2);
    doubts_of_7: Case::doubts(7, 2);
    doubts_and_reads: Case::doubts(4, 3).reads();
    doubts_and_a_key: Case::doubts(4, 1).new_keys(1);
    one_old_disk_and_lost_ones: one_old_disk(3);
    a_loss_outlives_a_crash: losses();
    any_number_of_copies: restores();
    words_of_4: Case::words(4, 3);
    jumps_that_tie: Case::words(4, 3).tying();
    words_of_5: Case::words(5, 3);
    words_and_a_kept_store: Case::words(4, 1).new_keys(1).on_kept_stores();
    three_reports_of_5_with_no_twins: starts(5, 3).no_twins().with(OneReportFewer);
}

cases! { holds;
    #[ignore = "large"] long_twins_of_4: Case::twins(4, 6);
    #[ignore = "large"] long_twins_of_5: Case::twins(5, 4);
    #[ignore = "large"] long_twins_of_7: Case::twins(7, 3);
    #[ignore = "large"] long_two_keys_of_4: Case::twins(4, 2).new_keys(2);
    #[ignore = "large"] long_three_keys_of_4: Case::twins(4, 1).new_keys(3);
    #[ignore = "large"] long_two_keys_of_7: Case::twins(7, 1).new_keys(2);
    #[ignore = "large"] long_doubts_of_4: Case::doubts(4, 5).no_twins().at_once();
    #[ignore = "large"] long_doubts_of_7: Case::doubts(7, 3).at_once();
    #[ignore = "large"] long_doubts_and_a_key: Case::doubts(4, 2).new_keys(1);
    #[ignore = "large"] long_one_old_disk_and_lost_ones: one_old_disk(4);
    #[ignore = "large"] long_alone_of_4_with_3_lives: Case::alone(4, 3);
    #[ignore = "large"] long_alone_of_4_with_4_lives: Case::alone(4, 4);
    #[ignore = "large"] long_alone_of_5: Case::alone(5, 3);
    #[ignore = "large"] long_alone_of_7: Case::alone(7, 3).at_once();
    #[ignore = "large"] long_alone_of_7_with_no_twins: Case::alone(7, 3).no_twins().at_once();
    #[ignore = "large"] long_alone_and_a_key: Case::alone(4, 2).new_keys(1);
    #[ignore = "large"] long_alone_and_one_kept_store: Case::alone(4, 2).new_keys(1).on_kept_stores();
    #[ignore = "large"] long_alone_and_two_kept_stores: Case::alone(4, 1).new_keys(2).on_kept_stores();
    #[ignore = "large"] long_words_of_4: Case::words(4, 4).at_once();
    #[ignore = "large"] long_words_of_7: Case::words(7, 3).at_once();
    #[ignore = "large"] long_words_and_reads: Case::words(4, 3).reads();
    #[ignore = "large"] long_words_and_a_kept_store: Case::words(4, 2).new_keys(1).on_kept_stores();
}

cases! { breaks;
    votes_in_any_life: Case::twins(4, 1).with(VotesInAnyLife);
    ignores_floors: Case::twins(4, 1).with(IgnoresFloors);
    adopts_no_locks: Case::twins(4, 1).with(AdoptsNoLocks);
    adopts_no_floors: Case::twins(4, 2).with(AdoptsNoFloors);
    counts_superseded_reports: Case::twins(4, 2).with(CountsSupersededReports);
    two_reports_of_4: Case::twins(4, 1).with(OneReportFewer);
    three_reports_of_5: Case::twins(5, 2).with(OneReportFewer);
    three_reports_of_6: Case::twins(6, 3).with(OneReportFewer);
    three_reports_of_5_with_one_impaired_at_a_time: Case { impaired: Some(1), ..starts(5, 2).with(OneReportFewer) };
    three_voters_of_5_beside_everyone: Case::twins(5, 4).at_once().with(FewerVotersBesideEveryone);
    counts_unadmitted: Case::twins(4, 2).with(CountsUnadmitted);
    counts_own_seat: Case::twins(4, 2).with(CountsOwnSeat);
    no_nonce: Case::twins(4, 2).with(NoNonce);
    barriers_ignore_lineups: Case::twins(4, 1).reads().with(BarriersIgnoreLineups);
    out_passes_later_keys: Case::twins(4, 0).new_keys(2).with(OutPassesLaterKeys);
    votes_name_no_roster: Case::twins(4, 0).new_keys(2).with(VotesNameNoRoster);
    reports_of_any_roster: Case::twins(4, 1).new_keys(2).with(ReportsOfAnyRoster);
    newcomer_not_admitted: Case::twins(4, 0).new_keys(1).with(NewcomerNotAdmitted);
    one_may_be_missing: Case::doubts(7, 2).no_twins().with(OneMayBeMissing);
    one_round: Case::doubts(4, 3).with(OneRound);
    one_round_with_no_twins: Case::doubts(7, 3).no_twins().with(NoOneMoment);
    word_counts_doubters: Case::alone(4, 3).with(WordCountsDoubters);
    lost_counts_as_doubter: one_old_disk(2).with(LostCountsAsDoubter);
    trust_tells_nobody: Case::alone(4, 2).with(TrustTellsNobody);
    accepts_lower_claims: Case::alone(4, 2).with(AcceptsLowerClaims);
    copy_counts_doubters: restores().with(CopyCountsDoubters);
    crash_ends_loss: losses().with(CrashEndsLoss);
    word_after_a_takeover: Case::words(4, 2).with(WordIgnoresTwins);
    word_with_no_jump: Case::words(4, 3).with(NoJump);
    jumps_tie: Case::words(4, 3).with(JumpsTie);
    new_key_is_no_jump: Case::words(4, 1).new_keys(1).on_kept_stores().with(NewKeyIsNoJump);
}

// The design's stated limits are real.
cases! { breaks;
    limit_false_word: Case::alone(4, 1).with(FalseWord);
    limit_clone_keeps_its_life: starts(4, 1).with(CloneKeepsLife);
    limit_two_impaired_of_4: Case { impaired: Some(2), ..Case::doubts(4, 2) };
    limit_one_liar_more_in_a_past_roster: Case::twins(4, 0).new_keys(1).with(OneLiarMoreInARoster);
}

#[test]
fn pruning_hides_no_counterexample() {
    for case in [
        Case::twins(4, 3).reads(),
        Case::twins(4, 1).new_keys(1),
        Case::words(4, 2),
    ] {
        let whole = Case {
            prunes: false,
            ..case
        }
        .attack();
        assert_eq!(whole.schedule, None);
        assert!(whole.states > case.attack().states);
    }
}
