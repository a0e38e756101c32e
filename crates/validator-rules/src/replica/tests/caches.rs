//! What only saves time, and the copies of the ledger that other threads read.

use super::*;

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
    replay.load_accounts(|load| load(&Vec::from_iter((0..100).map(account))));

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
fn a_loan_walks_the_shards_in_order_of_address() {
    let account = |byte: u8| Account {
        address: Address([byte; 32]),
        ..Account::default()
    };
    let mut replica = start(&[200, 3, 90].map(account), &[]);

    let mut lend = |start, until| {
        let shards = replica.lend_shards(start..until, 2);
        let rows = shards.iter().flat_map(|shard| shard.rows().0.copied());
        (Vec::from_iter(rows), start + shards.len())
    };
    let (first, end) = lend(0, 0);
    assert_eq!(first, [account(3), account(90)]);
    assert_eq!(lend(end, end), (vec![account(200)], SHARDS));
    assert_eq!(lend(0, end + 1), (first, end + 1));
}

#[test]
fn a_stake_address_that_was_found_for_another_account_is_not_used() {
    let mut replica = voting();
    let mut stake = pay(ALICE, 0, RESERVE);
    stake.transfer.recipient = ALICE.stake_address();
    settle(&mut replica, &[stake]);

    for located in [ALICE, BOB] {
        replica.expect(Located::stake(located));
        let depths = [ALICE, BOB].map(|owner| replica.depth(&owner.lane(0)));
        assert_eq!(depths, [2 * BASE_DEPTH, BASE_DEPTH]);
    }
}
