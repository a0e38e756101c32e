//! Peers stop a process that a recovery has replaced, whatever becomes of the row. Each rule is needed, and each limit is real.

mod common;

use common::{breaks, holds};
use lantern_model::{
    takeover::{Flaw::*, *},
    tenure,
};

fn beside_f_liars(size: usize) -> Scenario {
    Scenario {
        size,
        liars: (size - 1) / 3,
        disks: 0,
        fences: if size == 4 { 3 } else { 2 },
        is_copy: false,
        sees_restores: false,
        flaw: None,
    }
}

#[test]
fn liars_and_forgetful_reporters_may_be_f_together_and_no_more() {
    for size in [4, 5, 7] {
        let most = beside_f_liars(size);
        for disks in 0..=1 {
            let liars = most.liars - disks;
            let name = format!("{size} validators, {liars} liars");
            holds(
                &name,
                Scenario {
                    liars,
                    disks,
                    ..most
                },
            );
            let disks = disks + 1;
            breaks(
                &name,
                Scenario {
                    liars,
                    disks,
                    ..most
                },
                NO_STALE_VOTE,
            );
        }
    }
}

#[test]
fn each_rule_is_needed() {
    for flaw in [HeadIsEnough, FewAnswers, KeepAnswers, KeepFence].map(Some) {
        breaks(
            &format!("{flaw:?}"),
            Scenario {
                flaw,
                ..beside_f_liars(4)
            },
            NO_STALE_VOTE,
        );
    }
}

#[test]
fn a_whole_copy_leaves_no_trace() {
    breaks(
        "a copy",
        Scenario {
            is_copy: true,
            ..beside_f_liars(4)
        },
        NO_STALE_VOTE,
    );
}

/// Bug Z400.
#[test]
fn nor_need_it_if_restores_give_themselves_away() {
    let scenario = Scenario {
        is_copy: true,
        sees_restores: true,
        ..beside_f_liars(4)
    };
    holds("a copy", scenario);
}

fn told(size: usize, has_fence: bool, flaw: Option<tenure::Flaw>) -> tenure::Scenario {
    tenure::Scenario {
        size,
        disks: if size < 6 { 3 } else { 2 },
        old_disks: 0,
        older: 0,
        has_fence,
        asks_again: false,
        has_copy: false,
        flaw,
    }
}

#[test]
fn no_lost_disk_forgets_a_tenure() {
    for size in 4..=7 {
        for has_fence in [false, true] {
            holds(&format!("{size} validators"), told(size, has_fence, None));
        }
    }
}

/// Bug Z1300.
#[test]
fn beside_enough_voters_a_peer_that_recovers_or_doubts_may_keep_a_tenure() {
    for (disks, old_disks) in [(2, 0), (1, 1)] {
        let scenario = tenure::Scenario {
            disks,
            old_disks,
            asks_again: true,
            ..told(6, true, None)
        };
        holds("6 validators", scenario);
    }
}

#[test]
fn each_rule_of_tenures_is_needed() {
    use tenure::{Flaw::*, *};
    for (size, has_fence, flaw, property) in [
        (7, true, NotPassedOn, NO_ROLL_CALL_MISSES_IT),
        (7, false, NotPassedOn, NO_RECOVERY_MISSES_IT),
        (7, true, AnswersLast, NO_ROLL_CALL_MISSES_IT),
        (6, true, FewAnswers, NO_ROLL_CALL_MISSES_IT),
        (5, false, CountsRecovering, NO_RECOVERY_MISSES_IT),
    ] {
        breaks(
            &format!("{flaw:?}"),
            told(size, has_fence, Some(flaw)),
            property,
        );
    }
}

fn enrolled(size: usize, older: usize, flaw: Option<tenure::Flaw>) -> tenure::Scenario {
    tenure::Scenario {
        disks: 1,
        old_disks: 1,
        older,
        ..told(size, false, flaw)
    }
}

#[test]
fn no_old_disk_or_older_build_hides_an_enrolment() {
    for size in 4..=7 {
        for (older, disks, old_disks) in [(0, 1, 1), (1, 1, 0), (1, 0, 1)] {
            let scenario = tenure::Scenario {
                disks,
                old_disks,
                ..enrolled(size, older, None)
            };
            holds(&format!("{scenario:?}"), scenario);
        }
    }
}

/// Bug Z762.
#[test]
fn no_two_forgotten_disks_beside_an_older_build_hide_an_enrolment() {
    let asking = |asks_again| tenure::Scenario {
        asks_again,
        ..enrolled(6, 1, None)
    };
    holds("6 validators", asking(true));
    breaks("asking once", asking(false), tenure::NO_RECOVERY_MISSES_IT);
}

#[test]
fn each_rule_of_enrolment_is_needed() {
    use tenure::{Flaw::*, *};
    for (size, older, flaw, property) in [
        (7, 0, CountsDoubters, NO_RECOVERY_MISSES_IT),
        (4, 1, CountsOlder, NO_RECOVERY_MISSES_IT),
        (4, 0, TrustsItsDisk, NO_RECOVERY_MISSES_IT),
        (7, 0, DoubtNeedsFew, NO_DOUBT_MISSES_IT),
    ] {
        breaks(
            &format!("{flaw:?}"),
            enrolled(size, older, Some(flaw)),
            property,
        );
    }
}

fn copied(
    size: usize,
    disks: usize,
    old_disks: usize,
    flaw: Option<tenure::Flaw>,
) -> tenure::Scenario {
    tenure::Scenario {
        disks,
        old_disks,
        asks_again: true,
        has_copy: true,
        ..told(size, false, flaw)
    }
}

/// Bug Z761.
#[test]
fn an_enrolment_and_a_copy_do_not_both_join() {
    holds("6 validators", copied(6, 0, 0, None));
    for size in [4, 5, 7] {
        for (disks, old_disks) in [(1, 0), (0, 1)] {
            let scenario = copied(size, disks, old_disks, None);
            holds(&format!("{scenario:?}"), scenario);
        }
    }
}

/// Bug Z765.
#[test]
fn among_3f_plus_3_no_lost_disk_beside_f_liars_hides_a_copy() {
    holds("6 validators", copied(6, 1, 0, None));
}

#[test]
fn each_rule_about_copies_is_needed() {
    use tenure::{Flaw::*, *};
    for (size, disks, old_disks, flaw) in [
        (4, 0, 0, IgnoresCopies),
        (4, 0, 0, ErasesCopies),
        (4, 1, 0, CountsRecovering),
        (5, 1, 0, NotPassedOn),
        (6, 1, 0, FewAnswers),
        (7, 0, 1, CountsDoubters),
    ] {
        breaks(
            &format!("{flaw:?}"),
            copied(size, disks, old_disks, Some(flaw)),
            ONE_VOTES,
        );
    }
}
