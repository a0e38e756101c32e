//! The indexes beside the safety core, on validator 0 of four. Transfers bear no real signatures, since a replica takes
//! them as verified.

use super::*;
use crate::validator::{
    Disk, Identity, Restore, tuning::replica::STAKE_ADDRESSES, weight::entry_weight,
};
use lantern_protocol::{wire::ReportedLock, *};
use lantern_safety::{CertifiedEntry, Hints, Known, Permit, Replay, Row, SHARDS, Setup};

const ALICE: Address = Address([0x11; 32]);
const BOB: Address = Address([0x22; 32]);
const RESERVE: u64 = 10;
/// What Alice and Bob can each spend at first.
const FUNDS: u64 = 1_000;
const NOW: Now = Now {
    wall: WallTime(1_000_000),
    steady: Instant(500),
};

fn key(validator: ValidatorId) -> SecretKey {
    SecretKey::from_seed(&[validator as u8; 32])
}

fn network() -> Arc<Network> {
    let member = |id| Member {
        name: format!("v{id}"),
        key: key(id).address(),
    };
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: "unit".into(),
        test: true,
        decimals: 0,
        epoch: 0,
        validators: (0..4).map(member).collect(),
        parameters: Parameters {
            reserve: RESERVE,
            ..Parameters::default()
        },
        supply: 2 * (FUNDS + RESERVE),
        state: State {
            transfers: 0,
            accounts: 2,
            manifest: Digest::default(),
        },
        asset: String::new(),
    };
    Arc::new(Network::new(genesis).unwrap())
}

fn opening_accounts() -> [Account; 2] {
    [ALICE, BOB].map(|address| Account {
        address,
        balance: FUNDS + RESERVE,
        ..Account::default()
    })
}

fn setup() -> Setup {
    Setup {
        network: network(),
        me: 0,
        key: key(0),
        hasher: Hasher::with_seeds(1, 2, 3, 4),
        secret: [7; 16],
        max_pinned: 100,
    }
}

/// Starts on a checkpoint of these `accounts`, and the log on top of it.
fn start(accounts: &[Account], log: &[Record]) -> Replica {
    let hasher = setup().hasher;
    let mut replay = Replay::new(setup(), 2, LogIndex(0));
    replay.load_accounts(accounts);

    let mut indexes = Indexes::new(hasher.clone());
    for record in log {
        let batch_at = |index: LogIndex| log[index.0 as usize].batch().cloned();
        indexes
            .replay(&mut replay, record.clone(), batch_at)
            .unwrap();
    }

    let parts = Parts {
        network: network(),
        me: 0,
        feed: Feed::new(hasher.clone(), LogIndex(0), 0),
        hasher,
        safety: replay.finish(NOW.wall),
        indexes,
        snapshot: None,
        parked_limit: 1 << 20,
    };
    Replica::new(parts, NOW)
}

fn wiped() -> Replica {
    start(&opening_accounts(), &[])
}

fn voting() -> Replica {
    let mut replica = start(&opening_accounts(), &[Record::Founded]);
    replica.resume();
    replica
}

fn take_records(replica: &mut Replica) -> Vec<Record> {
    std::iter::from_fn(|| replica.take_record()).collect()
}

fn restart(mut replica: Replica) -> Replica {
    start(&opening_accounts(), &take_records(&mut replica))
}

/// Alice pays Bob, and anyone else pays Alice.
fn pay(sender: Address, sequence: u64, amount: u64) -> SignedTransfer {
    let recipient = if sender == ALICE { BOB } else { ALICE };
    let reference = Reference::default();
    SignedTransfer {
        transfer: Transfer {
            sender,
            sequence,
            recipient,
            amount,
            reference,
        },
        signature: Signature([0; 64]),
    }
}

fn equivocation(sender: Address, sequence: u64) -> Equivocation {
    Equivocation {
        first: pay(sender, sequence, 1),
        second: pay(sender, sequence, 2),
    }
}

fn batch(transfers: &[SignedTransfer]) -> SignedBatch {
    SignedBatch::new(NOW.wall.0, transfers.to_vec()).unwrap()
}

/// The other three validators' votes for all of `signed` but the `shortfalls`.
fn certificate(signed: &SignedBatch, shortfalls: &[Shortfall]) -> Certificate {
    let vote = |voter| Vote {
        voter,
        shortfalls: shortfalls.into(),
        signature: Signature([0; 64]),
    };
    Certificate {
        header: signed.batch.header(),
        votes: (1..4).map(vote).collect(),
    }
}

fn entry(transfers: &[SignedTransfer]) -> Entry {
    let signed = batch(transfers);
    Entry::Batch(signed.batch.clone(), certificate(&signed, &[]))
}

fn settle(replica: &mut Replica, transfers: &[SignedTransfer]) {
    replica.learn(entry(transfers), None);
}

/// A real permit, for tests of what stores them.
pub(super) fn a_permit() -> Permit {
    let mut replica = voting();
    let paid = pay(ALICE, 0, 1);
    settle(&mut replica, &[paid]);
    replica
        .indexes
        .caches
        .history
        .permit(paid.transfer.slot())
        .unwrap()
}

fn take_events(replica: &mut Replica) -> Vec<Event> {
    std::iter::from_fn(|| replica.take_event()).collect()
}

fn refusals(replica: &mut Replica, transfers: &[SignedTransfer]) -> Vec<VoteRefusal> {
    replica
        .vote(&batch(transfers), Source::Validator(1))
        .unwrap()
        .1
}

fn adopt(
    replica: &mut Replica,
    peer: ValidatorId,
    held: impl IntoIterator<Item = impl Into<ReportedLock>>,
) {
    let held = held.into_iter().map(Into::into).collect();
    let report = Report {
        position: Position::default(),
        held,
        more: false,
        yours: None,
    };
    replica
        .adopt_report(peer, &report, report.position)
        .unwrap();
}

#[test]
fn an_account_is_frozen_only_while_its_next_slot_is_contested() {
    let mut replica = voting();
    assert!(replica.learn_equivocation(equivocation(ALICE, 1)));
    assert!(!replica.is_frozen(&ALICE));

    settle(&mut replica, &[pay(ALICE, 0, 1)]);
    assert!(replica.is_frozen(&ALICE));
    assert_eq!(replica.contested_accounts(), 1);

    settle(&mut replica, &[pay(ALICE, 1, 2)]);
    assert!(!replica.is_frozen(&ALICE));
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
        replica.lock_without_voting(&conflicting),
        Ok(vec![equivocation(BOB, 1)])
    );
    assert_eq!(replica.lock_without_voting(&conflicting), Ok(Vec::new()));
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
        replica.equivocation_by(&ALICE),
        Some(&equivocation(ALICE, 1))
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
    assert!(start(&opening_accounts(), &log).is_frozen(&ALICE));

    let point = replica.relog_state(replica.safety.wal().end(), Vec::new());
    replica.relog_locks(point);
    let (accounts, _) = replica.copy_shards(0, u32::MAX);
    assert!(start(&accounts, &take_records(&mut replica)).is_frozen(&ALICE));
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
            restart(replica).is_frozen(&ALICE),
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
    assert!(start(&opening_accounts(), &records).is_frozen(&ALICE));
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
        assert!(replica.is_frozen(&ALICE));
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

#[test]
fn locks_are_live_until_a_gap_or_the_end_of_the_balance() {
    let mut replica = wiped();
    let held = [pay(ALICE, 0, FUNDS), pay(ALICE, 1, 1), pay(ALICE, 3, 1)];
    adopt(&mut replica, 1, held);
    assert!(replica.live_locks(&ALICE).eq([held[0]]));

    settle(&mut replica, &[pay(BOB, 0, 5)]);
    assert!(replica.live_locks(&ALICE).eq([held[0], held[1]]));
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
    };
    let state = network().genesis().state;
    let snapshot = Snapshot {
        checkpoint: Checkpoint {
            claim: StateClaim { time: 0, state },
            signatures: Vec::new(),
        },
        covered: 9,
        keep_from: 0,
        installed: Default::default(),
    };
    let mut restore = Restore::new(identity, Some(snapshot));
    restore.accounts(&opening_accounts());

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
    assert_eq!(replica.copy_shards(0, u32::MAX).0, opening_accounts());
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
    assert_eq!(replica.copy_shards(0, u32::MAX).0, accounts);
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

#[test]
fn rows_that_were_found_for_another_batch_are_not_used() {
    let mut replica = voting();
    let other = batch(&[pay(BOB, 0, 1)]);
    replica.expect(Located::new(
        replica.safety.ledger().locator(),
        &other.batch,
    ));

    let run = [0, 1, 2].map(|sequence| pay(ALICE, sequence, 1));
    assert_eq!(refusals(&mut replica, &run), []);
    let seen = replica.batches.get(&batch(&run).batch.header()).unwrap();
    assert_eq!(seen.rows.len(), 3);
}

#[test]
fn a_shared_locator_gives_the_row_of_a_later_account_or_says_that_it_is_unknown() {
    let account = |number: u8| Account {
        address: Address(std::array::from_fn(|at| if at == 31 { number } else { 7 })),
        ..Account::default()
    };
    let mut replay = Replay::new(setup(), 10 * SHARDS as u64, LogIndex(0));
    let early = replay.ledger().locator().share();
    replay.load_accounts(&(0..100).map(account).collect::<Vec<_>>());

    let row =
        |locator, number| locator::find_each(locator, [&account(number).address].into_iter())[0].0;
    assert_eq!(
        [5, 99].map(|number| row(&early, number)),
        [5, Row::UNKNOWN.0]
    );
    assert_eq!(
        [5, 99].map(|number| row(replay.ledger().locator(), number)),
        [5, 99]
    );
}

#[test]
fn cached_stake_addresses_are_right_however_many_senders_there_are() {
    let mut caches = hints::Caches::new(setup().hasher);
    let mut pass = caches.for_voting(None, RESERVE);
    for number in (0..STAKE_ADDRESSES + 2).chain([0, STAKE_ADDRESSES + 1]) {
        let sender = Address(Digest::of(&[&number.to_le_bytes()]).0);
        assert_eq!(pass.stake_address(&sender), sender.stake_address());
    }
}

#[test]
fn the_cached_position_is_signed_only_once_joining_is_durable_and_follows_each_sync() {
    let mut replica = start(&opening_accounts(), &[Record::Founded]);
    let sync = |replica: &mut Replica| {
        take_records(replica);
        replica.on_synced(replica.safety.wal().end());
        replica.signed_end().map(|signed| signed.statement)
    };
    assert_eq!(sync(&mut replica), None);

    replica.resume();
    assert_eq!(replica.signed_end(), None);
    let joined = sync(&mut replica);
    assert_eq!(joined, Some(replica.safety.position()));

    refusals(&mut replica, &[pay(ALICE, 0, 1)]);
    assert_eq!(replica.signed_end().map(|signed| signed.statement), joined);
    assert_eq!(sync(&mut replica), Some(replica.safety.position()));
}

#[test]
fn a_copy_walks_the_shards_in_order_of_address() {
    let account = |byte: u8| Account {
        address: Address([byte; 32]),
        ..Account::default()
    };
    let replica = start(&[200, 3, 90].map(account), &[]);

    let (first, end) = replica.copy_shards(0, 2);
    assert_eq!(first, [account(3), account(90)]);
    assert_eq!(replica.copy_shards(end, 2), (vec![account(200)], SHARDS));
}

#[test]
fn the_logs_weight_counts_replayed_and_new_records_whether_or_not_they_were_taken() {
    let mut replica = voting();
    refusals(&mut replica, &[pay(ALICE, 0, 1)]);
    let weight = replica.log_weight();

    let new: u64 = take_records(&mut replica).iter().map(record_weight).sum();
    assert_eq!(weight, record_weight(&Record::Founded) + new);
    assert_eq!(weight, replica.log_weight());
}

/// Checkpoints fall due by weight, so a weight far below the truth would let the disk fill.
#[test]
fn a_large_records_weight_is_near_its_length() {
    let run = (0..200)
        .map(|sequence| pay(ALICE, sequence, 1))
        .collect::<Vec<_>>();
    let signed = batch(&run);
    let shortfalls: Vec<_> = (0..200).map(|run| Shortfall { run, accepted: 0 }).collect();
    let mut certificate = certificate(&signed, &shortfalls[..20]);
    certificate.votes = vec![certificate.votes[0].clone(); 67];
    let receipt = Receipt {
        inclusion: InclusionBuilder::new(&signed.batch).inclusion(0),
        certificate: certificate.clone(),
    };
    let end = Signed::new(&network(), 0, &key(0), Position::default());

    let records = [
        Record::Voted(signed.clone(), Vec::new()),
        Record::Certified(LogIndex(0), certificate.clone()),
        Record::Learnt(Entry::Batch(signed.batch.clone(), certificate).into()),
        Record::Learnt(Arc::new(receipt.into())),
        Record::Locks(
            run.iter()
                .map(|&signed| ReportedLock::from(signed).into())
                .collect(),
        ),
        Record::Cursors(vec![(Position::default(), Some(end)); 100]),
        Record::Proofs(vec![equivocation(ALICE, 0); 100]),
    ];
    for record in records {
        let percent = 100 * record_weight(&record) / encode(&record).len() as u64;
        assert!(
            (95..=110).contains(&percent),
            "{percent}% for kind {}",
            encode(&record)[0]
        );
    }
    assert!(record_weight(&Record::Founded) > 0);
}
