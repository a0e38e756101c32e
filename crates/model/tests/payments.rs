//! Each scenario is sound as the validator has it, and broken by each flaw that it was made to catch.
//!
//! `cargo test --release -p lantern-model -- --include-ignored --nocapture` prints every count and schedule.

mod common;

use common::{breaks, holds};
use lantern_model::payments::{Account::*, Flaw::*, Start::*, Transfer::*, *};

const QUIET: Scenario = Scenario {
    batches: &[],
    decoys: &[],
    crashes: 0,
    losses: &[],
    starts: &[],
    read: None,
    flaw: None,
};

const RUNS: Scenario = Scenario {
    batches: &[
        (1, &[ToMia, ThenToMia]),
        (1, &[ToNed, ThenToNed]),
        (1, &[AllToNed]),
        (1, &[Onward]),
    ],
    ..QUIET
};
const CRASH: Scenario = Scenario {
    batches: &[(1, &[ToMia]), (1, &[ToNed])],
    crashes: 1,
    ..QUIET
};
const READ: Scenario = Scenario {
    batches: &[(1, &[ToMia, ThenToMia]), (1, &[AllToNed])],
    read: Some(Mia),
    ..QUIET
};
const HONEST_READ: Scenario = Scenario {
    batches: &[(1, &[ToMia]), (1, &[Onward])],
    read: Some(Mia),
    ..QUIET
};
const LOSS: Scenario = Scenario {
    batches: &[(1, &[ToMia]), (1, &[ToNed]), (2, &[ToMia]), (2, &[ToNed])],
    losses: &[0],
    ..QUIET
};
const TWO_LOSSES: Scenario = Scenario {
    batches: &[(1, &[ToMia]), (2, &[ToNed]), (3, &[ToNed])],
    losses: &[0, 1],
    ..QUIET
};
const READ_AFTER_LOSS: Scenario = Scenario {
    batches: &[(1, &[ToMia]), (2, &[ToNed])],
    losses: &[0],
    read: Some(Mia),
    ..QUIET
};
const READ_OF_THREE_RIVALS: Scenario = Scenario {
    decoys: &[AllToNed],
    ..READ_AFTER_LOSS
};
const RUN_AND_LOSS: Scenario = Scenario {
    batches: &[(1, &[ToMia, ThenToMia]), (2, &[ThenToNed])],
    ..LOSS
};

const ROLLBACK: Scenario = Scenario {
    starts: &[RolledBack],
    ..LOSS
};
const ROLLBACK_AND_LOSS: Scenario = Scenario {
    batches: &[(1, &[ToMia]), (3, &[ToNed])],
    starts: &[RolledBack, Wiped],
    ..TWO_LOSSES
};

macro_rules! sound {
    ($($(#[$attribute:meta])* $name:ident: $scenario:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            holds(stringify!($name), $scenario);
        }
    )*};
}

macro_rules! traps {
    ($($name:ident: $scenario:expr, $flaw:expr => $property:expr;)*) => {$(
        #[test]
        fn $name() {
            breaks(stringify!($name), Scenario { flaw: Some($flaw), ..$scenario }, $property);
        }
    )*};
}

sound! {
    rival_runs: RUNS;
    a_crash: CRASH;
    a_read_of_an_equivocators_payee: READ;
    a_read_of_money_spent_on_arrival: HONEST_READ;
    a_lost_disk: LOSS;
    two_lost_disks: TWO_LOSSES;
    a_rollback: ROLLBACK;
    a_rollback_and_a_lost_disk: ROLLBACK_AND_LOSS;
    a_rollback_and_then_a_reboot: Scenario { starts: &[RolledBack, Rebooted], ..ROLLBACK_AND_LOSS };
    a_reboot_and_then_a_rollback: Scenario { starts: &[Rebooted, RolledBack], ..ROLLBACK_AND_LOSS };
    a_run_and_a_lost_disk: RUN_AND_LOSS;
    a_run_whose_voters_both_forget_it: Scenario { batches: &[(1, &[ToMia, ThenToMia]), (1, &[ToNed])], decoys: &[AllToNed], ..TWO_LOSSES };
    a_read_and_a_lost_disk: READ_AFTER_LOSS;
    a_lost_disk_and_three_rivals: Scenario { decoys: &[AllToNed], ..LOSS };
    a_read_a_lost_disk_and_three_rivals: READ_OF_THREE_RIVALS;
    #[ignore = "large"]
    a_read_two_lost_disks_and_three_rivals: Scenario { losses: &[0, 1], ..READ_OF_THREE_RIVALS };
    #[ignore = "large"]
    a_crash_and_a_lost_disk: Scenario { crashes: 1, ..LOSS };
    #[ignore = "large"]
    rival_runs_and_a_lost_disk: Scenario { batches: &[(1, &[ToMia, ThenToMia]), (2, &[ToNed, ThenToNed]), (2, &[ThenToNed]), (1, &[Onward])], ..LOSS };
    #[ignore = "large"]
    a_read_of_runs_and_a_lost_disk: Scenario { losses: &[0], ..READ };
    #[ignore = "large"]
    a_read_and_a_crash: Scenario { read: Some(Mia), ..CRASH };
}

traps! {
    a_quorum_one_short_spends_twice: RUNS, ShortQuorum => UNIQUE;
    a_vote_before_its_sync_spends_twice: CRASH, VoteBeforeSync => UNIQUE;
    a_bit_for_each_transfer_certifies_past_a_contested_slot: RUNS, BitPerTransfer => UNIQUE;
    a_settled_start_of_a_run_must_match_by_id: RUNS, AnyIdIfSettled => UNIQUE;
    voting_for_the_winner_signs_two: RUNS, VoteForTheWinner => ONE_VOTE;
    unlocking_a_contested_slot_spends_twice: RUNS, UnlockContested => UNIQUE;
    settling_without_funds_goes_negative: RUNS, SettleUnfunded => SOLVENT;
    a_receipt_from_the_middle_of_a_run_must_hold_its_start: RUNS, BareReceipts => FINISHABLE;
    a_read_must_wait_for_locks: HONEST_READ, MarkAtOnce => FRESH;
    a_read_must_wait_for_credits_too: HONEST_READ, MarkSendersOnly => FRESH;
    a_read_must_not_wait_for_dormant_locks: READ, WaitForDormant => FINISHABLE;
    a_read_must_say_what_it_skipped: READ, SkipInSilence => FRESH;
    a_read_needs_its_second_round: HONEST_READ, NoMeeting => FRESH;
    asking_for_locks_without_a_fence_spends_twice: LOSS, NoFence => UNIQUE;
    a_fence_must_allow_for_skew: LOSS, FenceWithoutSkew => UNIQUE;
    a_batch_from_the_future_escapes_the_fence: LOSS, NoLimitOnIssue => UNIQUE;
    recovery_needs_a_quorum_of_others: LOSS, RecoverWithSelf => UNIQUE;
    a_doubt_needs_a_quorum_of_others: ROLLBACK, DoubtWithSelf => UNIQUE;
    even_if_its_store_looks_new: ROLLBACK, NewWithSelf => UNIQUE;
    recovery_must_not_count_a_doubter: ROLLBACK_AND_LOSS, RecoverWithDoubters => UNIQUE;
    recovery_must_follow_the_feeds: LOSS, RecoverWithoutFollowing => UNIQUE;
    conflicting_reports_must_silence_both: LOSS, AdoptFirst => UNIQUE;
    a_read_must_admit_to_a_dropped_rival: READ_OF_THREE_RIVALS, DropInSilence => FRESH;
    a_read_must_admit_to_a_rival_that_a_peer_dropped: Scenario { losses: &[0, 1], ..READ_OF_THREE_RIVALS }, IgnoreOthersDrops => FRESH;
    dropping_locks_that_look_too_deep_spends_twice: RUN_AND_LOSS, DropDeepLocks => UNIQUE;
    adopted_locks_must_be_reported: TWO_LOSSES, HideAdopted => UNIQUE;
}

#[test]
fn a_read_in_parts_is_fresh_only_if_each_query_has_a_quorum_of_its_own() {
    use lantern_model::parts::{FRESH, Flaw, NOT_HELD_UP, Scenario};
    holds("a read in parts", Scenario { flaw: None });
    for (flaw, property) in [
        (Flaw::PartCountsAsWhole, FRESH),
        (Flaw::SignerCountsTwice, FRESH),
        (Flaw::FollowedOnce, FRESH),
        (Flaw::NoParts, NOT_HELD_UP),
    ] {
        breaks(
            &format!("{flaw:?}"),
            Scenario { flaw: Some(flaw) },
            property,
        );
    }
}

#[test]
fn a_short_receipts_money_arrives_and_each_rule_of_its_shares_is_needed() {
    use lantern_model::shares::{ARRIVES, Flaw::*, Scenario};

    let scenario = |flaw| Scenario { disks: 4, flaw };
    holds("shares and four lost disks", scenario(None));
    for flaw in [Undated, SignsEarly, ReportersDoNotFence, SkipsFeeds] {
        breaks(&format!("{flaw:?}"), scenario(Some(flaw)), ARRIVES);
    }
}
