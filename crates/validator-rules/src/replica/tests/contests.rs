//! Proofs of equivocation, frozen accounts, and the transfers that recovery drops.

use super::*;

#[test]
fn an_account_is_frozen_only_while_its_next_slot_is_contested() {
    let mut replica = voting();
    assert!(replica.learn_equivocation(equivocation(ALICE, 1)));
    assert!(!replica.is_frozen(&ALICE.lane(0)));

    settle(&mut replica, &[pay(ALICE, 0, 1)]);
    assert!(replica.is_frozen(&ALICE.lane(0)));
    assert_eq!(replica.contested_accounts(), 1);

    settle(&mut replica, &[pay(ALICE, 1, 2)]);
    assert!(!replica.is_frozen(&ALICE.lane(0)));
    assert_eq!(replica.contested_accounts(), 0);
    assert_eq!(restart(replica).contested_accounts(), 0);
}

#[test]
fn a_proof_is_resolved_by_its_own_slot_and_no_earlier_one() {
    let mut replica = voting();
    replica.learn_equivocation(equivocation(ALICE, 1));

    let mut resolved_by = |signed| {
        let certified = CertifiedEntry::new(&network(), entry(&[signed]).into());
        let mut hints = replica.indexes.caches.for_settling(None, None);
        let settled = replica
            .safety
            .settle(certified, Known::default(), &mut hints);
        replica.indexes.on_settled(&settled, None)
    };
    assert_eq!(resolved_by(pay(ALICE, 0, 1)), []);
    assert_eq!(resolved_by(pay(ALICE, 1, 2)), [equivocation(ALICE, 1)]);
}

#[test]
fn only_a_proof_for_the_next_slot_replaces_another() {
    let mut replica = voting();
    settle(&mut replica, &[pay(ALICE, 0, 1)]);
    let kept = [0, 9, 8, 1, 1, 5]
        .map(|sequence| replica.learn_equivocation(equivocation(ALICE, sequence)));
    assert_eq!(kept, [false, true, false, true, false, false]);
}

#[test]
fn a_proof_against_no_account_costs_nothing() {
    assert!(!voting().learn_equivocation(equivocation(Address([0x33; 32]), 0)));
}

#[test]
fn a_vote_that_meets_a_lock_finds_the_proof_once() {
    let mut replica = voting();
    refusals(&mut replica, &[pay(BOB, 0, 1), pay(BOB, 1, 1)]);

    let conflicting = batch(&[pay(ALICE, 7, 1), pay(BOB, 0, 1), pay(BOB, 1, 2)]);
    assert_eq!(
        replica.lock_without_voting(&conflicting, 1),
        Ok(vec![Finding::Rivals(equivocation(BOB, 1))])
    );
    assert_eq!(replica.lock_without_voting(&conflicting, 1), Ok(Vec::new()));
}

#[test]
fn a_signed_vote_finds_the_proof_too() {
    let mut replica = voting();
    refusals(&mut replica, &[pay(ALICE, 0, 1), pay(ALICE, 1, 1)]);
    refusals(
        &mut replica,
        &[pay(ALICE, 0, 1), pay(ALICE, 1, 2), pay(ALICE, 2, 1)],
    );
    assert_eq!(
        replica.equivocation_by(&ALICE.lane(0)),
        Some(equivocation(ALICE, 1))
    );
    assert_eq!(replica.contested_accounts(), 1);
}

#[test]
fn a_proof_for_a_later_slot_outlives_a_restart_and_pruning() {
    let mut replica = voting();
    refusals(&mut replica, &[pay(ALICE, 0, 5), pay(ALICE, 1, 1)]);
    settle(&mut replica, &[pay(ALICE, 0, 5)]);
    replica.learn_equivocation(equivocation(ALICE, 1));
    replica.log_new_equivocations();

    let mut log = vec![Record::Founded];
    log.extend(take_records(&mut replica));
    assert!(start(&opening_accounts(), &log).is_frozen(&ALICE.lane(0)));

    let point = replica.relog_state(replica.safety.wal().end(), Vec::new());
    replica.relog_locks(point);
    let accounts = rows(&replica);
    assert!(start(&accounts, &take_records(&mut replica)).is_frozen(&ALICE.lane(0)));
}

#[test]
fn each_adopted_lock_and_each_conflict_is_counted_once() {
    let mut replica = wiped();
    let mut events_of = |peer, amount| {
        adopt(&mut replica, peer, [pay(ALICE, 0, amount)]);
        take_events(&mut replica)
    };
    assert_eq!(events_of(1, 1), [Event::Adopted]);
    assert_eq!(events_of(2, 1), []);
    assert_eq!(events_of(3, 2), [Event::Silenced, Event::Contested]);
    assert_eq!(events_of(1, 2), []);
}

#[test]
fn a_proof_outlives_a_restart_unless_the_disk_was_full() {
    for pressure in [DiskPressure::High, DiskPressure::Full] {
        let mut replica = voting();
        replica.learn_equivocation(equivocation(ALICE, 0));
        replica.set_disk_pressure(pressure);
        replica.log_new_equivocations();
        replica.set_disk_pressure(DiskPressure::Normal);
        replica.log_new_equivocations();
        assert_eq!(
            restart(replica).is_frozen(&ALICE.lane(0)),
            pressure != DiskPressure::Full
        );
    }
}

#[test]
fn proofs_are_logged_again_with_the_locks_in_the_bytes_that_were_kept_free() {
    let mut replica = voting();
    for amount in [1, 2] {
        refusals(&mut replica, &[pay(ALICE, 0, amount)]);
    }
    let point = replica.relog_state(replica.safety.wal().end(), Vec::new());
    take_records(&mut replica);

    let weight = replica.relog_locks(point).weight;
    assert_eq!(weight, replica.log_weight());
    let records = take_records(&mut replica);
    let bytes: usize = records.iter().map(|record| encode(record).len()).sum();
    assert!(replica.relog_bytes().abs_diff(bytes as u64) < 16);
    assert!(start(&opening_accounts(), &records).is_frozen(&ALICE.lane(0)));
}

#[test]
fn a_transfer_that_recovery_dropped_is_bounded_by_its_senders_funds() {
    let second_hand = ReportedLock {
        has_more: true,
        ..pay(ALICE, 0, 1).into()
    };
    for last in [pay(ALICE, 0, 3).into(), second_hand] {
        let mut replica = wiped();
        adopt(&mut replica, 1, [pay(ALICE, 0, 1)]);
        adopt(&mut replica, 2, [pay(ALICE, 0, 2)]);
        assert!(replica.is_frozen(&ALICE.lane(0)));
        assert_eq!(replica.largest_dropped_amount(), 0);

        adopt(&mut replica, 3, [last]);
        assert_eq!(replica.largest_dropped_amount(), FUNDS);

        let mut replica = restart(replica);
        assert_eq!(replica.largest_dropped_amount(), FUNDS);
        settle(&mut replica, &[pay(BOB, 0, 5)]);
        assert_eq!(replica.largest_dropped_amount(), FUNDS);
        adopt(&mut replica, 1, [pay(ALICE, 0, 1)]);
        assert_eq!(replica.largest_dropped_amount(), FUNDS + 5);

        settle(&mut replica, &[pay(ALICE, 0, 3)]);
        assert_eq!(replica.largest_dropped_amount(), 0);
        assert_eq!(replica.relog_bytes(), 0);
    }
}
