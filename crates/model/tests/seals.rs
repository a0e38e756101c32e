//! What a seal or the sender's signature would do about retired keys, and what neither would.

mod common;

use common::{breaks, holds};
use lantern_model::seals::{
    Design::{Seal, *},
    Flaw::*,
    *,
};

fn quiet(signs: u8, disks: u8) -> Scenario {
    Scenario {
        signs,
        disks,
        ..Scenario::default()
    }
}

fn leaking(signs: u8, disks: u8) -> Scenario {
    Scenario {
        leaks: true,
        ..quiet(signs, disks)
    }
}

fn restarting() -> Scenario {
    Scenario {
        restarts: true,
        ..quiet(A | B, 0)
    }
}

fn old() -> Scenario {
    Scenario {
        is_old: true,
        ..quiet(A | B | C, 1)
    }
}

fn strict(design: Design) -> Scenario {
    Scenario {
        design,
        is_strict: true,
        ..leaking(A | B, 0)
    }
}

/// The `sound` scenario holds, and each flaw breaks its property there.
fn needs(name: &str, sound: Scenario, flaws: &[(Flaw, &'static str)]) {
    holds(name, sound);
    for &(flaw, property) in flaws {
        let (name, flaw) = (format!("{flaw:?}"), Some(flaw));
        breaks(&name, Scenario { flaw, ..sound }, property);
    }
}

#[test]
fn a_seal_stops_an_attacker_that_has_not_planned() {
    let flaws = [
        (BarsNothing, NO_SPLIT),
        (PermitPassesTheList, NO_SPLIT),
        (TakesSealedCheckpoint, NO_THEFT),
        (NoRecheck, NO_THEFT),
    ];
    needs("two rivals and a leak", leaking(A | B, 0), &flaws);
}

/// The first design needed it. But a list now holds no slot that the base has passed.
#[test]
fn the_base_need_not_come_first() {
    let flaw = Some(BaseIsNotFirst);
    holds(
        "with no wait for the base",
        Scenario {
            flaw,
            ..leaking(A | B, 0)
        },
    );
}

#[test]
fn and_after_a_lost_disk() {
    holds("two rivals, a leak and a lost disk", leaking(A | B, 1));
}

#[test]
fn flaw_1_needs_its_cure() {
    let flaws = [
        (ListBecomesLocks, NO_NEW_FLAG),
        (RivalsBarEachOther, NO_NEW_HOLD),
    ];
    needs("three rivals", quiet(A | B | C, 0), &flaws);
}

#[test]
fn flaws_2_3_and_6_need_their_cures() {
    let flaws = [
        (DeliveryNeedsMemory, DELIVERIES_END),
        (SealedIsAnError, RECEIPTS_ARE_PAID),
        (StockIsNotLogged, APPROVALS_LAST),
        (ListsPassedLocks, LIST_IS_BOUNDED),
        (ListOmitsLocks, RECEIPTS_ARE_PAID),
        (BaseOmitsSettled, RECEIPTS_ARE_PAID),
    ];
    needs("restarts", restarting(), &flaws);
}

#[test]
fn flaw_4_needs_its_cure() {
    needs(
        "an old network",
        old(),
        &[(OldLocksKeptTheHeaviest, RECEIPTS_ARE_PAID)],
    );
}

#[test]
fn flaw_5_needs_its_cure() {
    needs(
        "a run",
        quiet(A | B | NEXT, 0),
        &[(DemandsUnfundedLocks, NEVER_STUCK)],
    );
}

#[test]
fn flaw_7_needs_more_than_its_cure() {
    let flaws = [
        (BuildDropsList, RECEIPTS_ARE_PAID),
        (AdmitsWithoutList, RECEIPTS_ARE_PAID),
        (InheritsOnlyAFinalList, NEVER_STUCK),
    ];
    needs("two lost disks", quiet(A | B, 2), &flaws);
}

#[test]
fn an_account_that_was_frozen_beforehand_splits_ledgers_and_can_be_robbed() {
    breaks("the limit", strict(Seal), NO_SPLIT);
    breaks("flaw 8", strict(Seal), NO_THEFT);
}

#[test]
fn a_signature_that_must_be_found_loses_true_receipts_with_no_leak() {
    let with = |design, scenario| Scenario { design, ..scenario };
    breaks(
        "its own",
        with(OwnSignature, quiet(A | B, 0)),
        RECEIPTS_ARE_PAID,
    );
    holds(
        "a peer's, two rivals",
        with(PeersSignature, quiet(A | B, 1)),
    );
    breaks(
        "a peer's, three",
        with(PeersSignature, quiet(A | B | C, 1)),
        RECEIPTS_ARE_PAID,
    );
}

#[test]
fn a_signature_in_the_receipt_stops_theft_and_no_split() {
    let carried = |scenario| Scenario {
        design: CarriedSignature,
        ..scenario
    };
    holds("with no leak", carried(quiet(A | B | C, 1)));
    holds("an honest owner", carried(leaking(A, 1)));
    breaks(
        "rivals signed after the leak",
        carried(leaking(A | B, 0)),
        NO_SPLIT,
    );
    let flaw = Some(TakesSealedCheckpoint);
    breaks(
        "a checkpoint has none",
        Scenario {
            flaw,
            ..carried(leaking(A, 0))
        },
        NO_THEFT,
    );
}
