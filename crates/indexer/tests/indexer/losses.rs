//! Crashes, and a database that fails, loses rows or is altered.

use crate::{
    indexer::{Indexer, by_slot, eventually, query, spoil},
    world::World,
};
use lantern_indexer::Database;
use lantern_protocol::{
    Account,
    history::{Order, Search},
};
use std::time::{Duration, Instant};

#[tokio::test]
async fn crashes_at_any_moment_lose_nothing_and_repeat_nothing() {
    let world = World::new().await;
    let mut indexer = Indexer::start(&world);
    for round in 0..8 {
        // Enough in all that parts of the ledger are saved, and loaded again.
        world.pay(5_000);
        tokio::time::sleep(Duration::from_millis(60 * round)).await;
        indexer = Indexer::on(&world, indexer.crash().await, &[]);
        if round % 2 == 1 {
            indexer.caught_up(&world).await;
        }
    }

    let saved = "SELECT count(*) FROM notes WHERE name LIKE 'ledger%'";
    eventually("a saved part", async || {
        (query(&indexer.database, saved).await > 0).then_some(())
    })
    .await;

    // Every feed starts again, so each transfer comes a second time.
    world
        .script
        .lock()
        .feeds
        .iter_mut()
        .for_each(|feed| feed.incarnation = 1);

    let indexer = Indexer::on(&world, indexer.crash().await, &[]);
    world.pay(1);
    world.checkpoint();
    indexer.proved_complete(&world).await;
    assert_eq!(
        query(&indexer.database, "SELECT count(*) FROM transfers").await,
        40_001
    );
}

/// An indexer that holds one transfer for 3, among others.
async fn holding_a_three(world: &World) -> Indexer {
    let indexer = Indexer::start(world);
    world.pay(2);
    world.publish(world.certify(vec![world.transfer(4, 5, 3)], 1, &[]));
    indexer.caught_up(world).await;
    indexer
}

#[tokio::test]
async fn a_row_that_the_database_loses_is_noticed_at_the_next_checkpoint_and_fetched_again() {
    let world = World::new().await;
    let indexer = holding_a_three(&world).await;
    let mut follower = Search {
        order: Order::Oldest,
        ..Search::default()
    };
    indexer.list(&mut follower).await;

    spoil(&indexer.database, "transfers", None, "amount = 3").await;
    world.checkpoint();
    indexer.proved_complete(&world).await;
    assert_eq!(
        by_slot(indexer.list(&mut Search::default()).await),
        by_slot(world.certified())
    );
    assert_eq!(indexer.list(&mut follower).await, world.certified()[2..]);
}

#[tokio::test]
async fn sums_that_differ_from_the_checkpoint_fail_the_audit() {
    let changes: [(fn(&mut Account), _); 2] = [
        (|account| account.debited += 1, "debits"),
        (|account| account.balance += 1, "credits"),
    ];
    for (change, words) in changes {
        let world = World::new().await;
        let indexer = holding_a_three(&world).await;
        world.tamper(4, change);
        world.checkpoint();
        let status = indexer
            .wait_for("a failed audit", |status| status.damage.is_some())
            .await;
        assert!(status.damage.unwrap().contains(words) && status.complete.is_none());
    }
}

#[tokio::test]
async fn it_waits_for_a_sqlite_file_that_takes_no_more_and_says_so() {
    let world = World::new().await;
    let indexer = Indexer::on(
        &world,
        Database::Sqlite(world.root.path().join("data")),
        &[],
    );
    world.pay(10);
    indexer.caught_up(&world).await;

    // It fails at the end of a commit, when the other tables have been written.
    let trigger = "CREATE TRIGGER no_room BEFORE INSERT ON spans BEGIN SELECT RAISE(FAIL, 'the disk is full'); END";
    query(&indexer.database, trigger).await;
    world.pay(10);
    let status = indexer
        .wait_for("waiting", |status| status.waiting.is_some())
        .await;
    assert!(status.waiting.unwrap().contains("the disk is full"));
    world.pay(10);
    assert_eq!(indexer.list(&mut Search::default()).await.len(), 10);

    query(&indexer.database, "DROP TRIGGER no_room").await;
    indexer.assert_exact(&world).await;
    indexer
        .wait_for("the end of the wait", |status| status.waiting.is_none())
        .await;
}

#[tokio::test]
async fn another_networks_database_is_refused() {
    let world = World::new().await;
    let database = holding_a_three(&world).await.crash().await;
    let failure = Indexer::on(&World::new().await, database, &[])
        .failure()
        .await;
    assert!(failure.contains("another network's history"), "{failure}");
}

/// A backup reads for long, and meanwhile the write-ahead log cannot be emptied.
#[tokio::test]
async fn another_program_that_reads_the_sqlite_file_holds_up_nothing() {
    let world = World::new().await;
    let folder = world.root.path().join("data");
    let database = Database::Sqlite(folder.clone());
    let indexer = Indexer::on(&world, database.clone(), &[]);
    world.pay(1);
    indexer.caught_up(&world).await;

    let backup = rusqlite::Connection::open(folder.join("history.sqlite")).unwrap();
    let begin = "BEGIN; CREATE TEMP TABLE copy AS SELECT * FROM transfers";
    backup.execute_batch(begin).unwrap();
    let fill = "INSERT INTO notes VALUES ('long', zeroblob(130 << 20))";
    query(&database, fill).await;

    // Each of these once waited 5 s for that reader, and so did every search.
    let began = Instant::now();
    for _ in 0..6 {
        world.pay(1);
        indexer.assert_lists_all(&world).await;
    }
    assert!(began.elapsed().as_secs() < 30, "{:?}", began.elapsed());

    drop(backup);
    world.pay(1);
    indexer.caught_up(&world).await;
    let log = std::fs::metadata(folder.join("history.sqlite-wal")).unwrap();
    assert!(log.len() < 128 << 20);
}

/// Z2140. The new checkpoint is smaller than the one that the indexer has proved.
#[tokio::test]
async fn what_is_paid_after_an_accepted_loss_is_not_skipped() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    world.pay(10);
    world.checkpoint();
    indexer.proved_complete(&world).await;
    // The proof is saved within two seconds. A slow machine can only hide the bug.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let database = indexer.crash().await;

    world.accept_loss();
    world.add_archive();
    let paid = world.transfer(20, 21, 500);
    world.publish(world.certify(vec![paid], 1, &[]));
    world.prune();
    let indexer = Indexer::on(&world, database, &[]);
    let path = format!("accounts/{}/statement.csv?since=1", paid.recipient);
    let statement = async || {
        indexer
            .fetch(&path)
            .await
            .error_for_status()
            .ok()?
            .text()
            .await
            .ok()
    };
    let statement = eventually("a statement", statement).await;
    assert!(statement.contains(&paid.id().to_string()), "{statement}");
}
