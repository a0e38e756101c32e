//! What is known of locks and entries as they settle, park, or are recalled from the log.

use super::*;

#[test]
fn locks_are_live_until_a_gap_or_the_end_of_the_balance() {
    let mut replica = wiped();
    let held = [pay(ALICE, 0, FUNDS), pay(ALICE, 1, 1), pay(ALICE, 3, 1)];
    adopt(&mut replica, 1, held);
    assert!(replica.live_locks(&ALICE.lane(0)).eq([held[0]]));

    settle(&mut replica, &[pay(BOB, 0, 5)]);
    assert!(replica.live_locks(&ALICE.lane(0)).eq([held[0], held[1]]));
}

#[test]
fn an_entry_has_settled_once_the_last_of_each_run_has() {
    let mut replica = voting();
    let whole = entry(&[pay(ALICE, 0, 1), pay(ALICE, 1, 1), pay(BOB, 0, 1)]);
    settle(&mut replica, &[pay(ALICE, 0, 1), pay(BOB, 0, 1)]);
    assert!(!replica.has_settled(&whole));

    let record = replica.safety.wal().end();
    settle(&mut replica, &[pay(ALICE, 1, 1)]);
    assert!(replica.has_settled(&whole));

    let record_of = |sequence| replica.record_that_settled(pay(ALICE, sequence, 1).transfer.slot());
    assert_eq!([1, 2].map(record_of), [Some(record), None]);
}

#[test]
fn a_settled_slot_keeps_its_permit_and_its_own_entrys_record() {
    let mut replica = voting();
    let run = [pay(ALICE, 0, 1), pay(ALICE, 1, 1), pay(ALICE, 2, 1)];
    let first = replica.safety.wal().end();
    settle(&mut replica, &run[1..2]);
    settle(&mut replica, &run[..1]);

    let records = run.map(|signed| replica.record_that_settled(signed.transfer.slot()));
    assert_eq!(records, [Some(LogIndex(first.0 + 1)), Some(first), None]);
    assert_eq!(refusals(&mut replica, &run), []);
}

#[test]
fn the_history_allows_a_second_vote_only_for_a_winner_that_beat_no_lock_of_ours() {
    let mut replica = voting();
    refusals(&mut replica, &[pay(BOB, 0, 1)]);
    settle(&mut replica, &[pay(ALICE, 0, 1), pay(BOB, 0, 2)]);

    assert_eq!(refusals(&mut replica, &[pay(ALICE, 0, 1)]), []);
    for refused in [pay(ALICE, 0, 2), pay(BOB, 0, 1), pay(BOB, 0, 2)] {
        assert_eq!(refusals(&mut replica, &[refused]), [VoteRefusal::Settled]);
    }
}

/// A disk for a test that must not read one.
struct NoDisk;

impl Disk for NoDisk {
    fn first(&self) -> u64 {
        unreachable!()
    }

    fn record(&self, _: u64) -> Option<Vec<u8>> {
        unreachable!()
    }

    fn blob(&self, _: &Digest) -> Option<Vec<u8>> {
        unreachable!()
    }

    fn put_blob(&self, _: &Digest, _: &[u8]) {
        unreachable!()
    }

    fn retain_blobs(&self, _: &[Digest]) {
        unreachable!()
    }

    fn set_snapshot(&self, _: &Snapshot) {
        unreachable!()
    }

    fn sync_blobs(&self) {
        unreachable!()
    }
}

#[test]
fn a_recalled_entry_has_its_receipts_found_and_moves_no_money() {
    let identity = Identity {
        network: network(),
        me: 0,
        key: key(0),
        entropy: [7; 32],
        parked_bytes: 1 << 20,
        memory_bytes: 0,
    };
    let state = network().genesis().state;
    let snapshot = Snapshot {
        checkpoint: Checkpoint {
            claim: StateClaim {
                time: 0,
                state,
                lineup: LineupId::ZERO,
            },
            signatures: Vec::new(),
        },
        covered: 9,
        keep_from: 0,
        installed: Default::default(),
    };
    let mut restore = Restore::new(identity, Some(snapshot));
    restore.accounts(|load| load(&opening_accounts()));

    // The transfer is next in its account and is funded, so to replay this record would apply it.
    let recalled = pay(ALICE, 0, 5);
    restore.recall(4, Record::Learnt(entry(&[recalled]).into()), &NoDisk);
    assert_eq!(restore.replay_from(), 9);

    let replica = restore.finish(crate::Time::default()).replica;
    assert_eq!(
        replica.record_that_settled(recalled.transfer.slot()),
        Some(LogIndex(4))
    );
    assert_eq!(replica.safety.ledger().transfers(), 0);
    assert_eq!(rows(&replica), opening_accounts());
}

#[test]
fn receipts_are_found_for_transfers_that_the_checkpoint_already_holds() {
    let [recalled, replayed] = [pay(ALICE, 0, 5), pay(ALICE, 1, 5)];
    let mut accounts = opening_accounts();
    accounts[0].next = 2;
    let mut replica = start(
        &accounts,
        &[Record::Founded, Record::Learnt(entry(&[replayed]).into())],
    );
    replica
        .indexes
        .recall(&network(), LogIndex(0), &entry(&[recalled]));

    let records =
        [recalled, replayed].map(|signed| replica.record_that_settled(signed.transfer.slot()));
    assert_eq!(records, [Some(LogIndex(0)), Some(LogIndex(1))]);
    assert_eq!(rows(&replica), accounts);
}

#[test]
fn a_parked_entry_is_counted_against_its_source() {
    let mut replica = voting();
    let fetched = entry(&[pay(ALICE, 1, 1), pay(ALICE, 2, 1)]);
    let unasked = entry(&[pay(BOB, 1, 1)]);
    let weights = [&unasked, &fetched].map(entry_weight);
    assert!(replica.learn(fetched.clone(), Some(2)));
    assert!(!replica.learn(fetched, Some(2)));
    // The feed knew that repeat by its id. This one is another entry, so it reaches the safety core.
    assert!(!replica.learn(entry(&[pay(ALICE, 1, 1)]), Some(2)));
    replica.learn(unasked, None);

    let bytes = |replica: &Replica| {
        let parked = &replica.indexes.parked_bytes;
        [
            parked.unasked(),
            parked.fetched(),
            parked.fetched_from(1),
            parked.fetched_from(2),
        ]
    };
    assert_eq!(bytes(&replica), [weights[0], weights[1], 0, weights[1]]);
    let parked = replica.safety.parked();
    assert_eq!((parked.transfers(), parked.senders().count()), (3, 2));

    settle(&mut replica, &[pay(ALICE, 0, 1), pay(BOB, 0, 1)]);
    assert_eq!(bytes(&replica), [0; 4]);
    assert_eq!(replica.safety.parked().entries().count(), 0);
}
