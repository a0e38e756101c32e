//! Peers stop a process that a recovery has replaced, whatever becomes of the row. Each rule is needed, and each limit is real.

mod common;

use common::{breaks, holds};
use lantern_model::takeover::{Flaw::*, *};

fn beside_f_liars(size: usize) -> Scenario {
    Scenario {
        size,
        liars: (size - 1) / 3,
        disks: 0,
        fences: if size == 4 { 3 } else { 2 },
        is_copy: false,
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
