//! On ClickHouse, rows and tables that could pass for the indexer's own. Each test passes at once on SQLite.

use crate::{
    clickhouse::{meddled_with, run_all, shards},
    indexer::{Indexer, eventually, http, new_database, on_shard},
    world::{ISSUED, World, wallet},
};
use axum::http::StatusCode;
use lantern_indexer::Database;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

async fn on_clickhouse() -> Option<World> {
    let world = World::new().await;
    matches!(new_database(&world), Database::ClickHouse(_)).then_some(world)
}

/// While the indexer is down, a `table` gets three of its four commits again from a stray insert. If it `loses`, it also
/// loses the other one. Then all of its parts are merged. The scrub is held, as it would be far away in a long history.
/// The strays come by way of another table if they `are_attached`.
async fn statement_after_strays(table: &str, loses: bool, are_attached: bool) {
    let Some(world) = on_clickhouse().await else {
        return;
    };
    let holds_scrub = Arc::new(AtomicBool::new(true));
    let holds = holds_scrub.clone();
    let hold = move |sql: &str| {
        let is_scrub = sql.starts_with("SELECT position FROM proofs WHERE (position >= 1 ");
        (is_scrub && holds.load(Relaxed)).then_some(StatusCode::GATEWAY_TIMEOUT)
    };
    let (database, shard) = meddled_with(&world, hold).await;
    let indexer = Indexer::on(&world, database, &[]);
    indexer.is_whole(&world).await;
    run_all(&shard, &[&format!("SYSTEM STOP MERGES {table}")]).await;

    let path = format!("accounts/{}/statement.csv?since={ISSUED}", wallet(22));
    let statement = async |indexer: &Indexer| {
        let is_damaged = indexer
            .wait_for("a status", |_| true)
            .await
            .damage
            .is_some();
        assert!(loses || !is_damaged, "{table}");
        holds_scrub.fetch_and(!is_damaged, Relaxed);
        let answer = indexer.fetch(&path).await.error_for_status().ok()?;
        let lines = answer.text().await.unwrap().lines().count();
        assert_eq!(
            lines,
            1 + world.certified().len(),
            "{table}: the statement lacks a transfer"
        );
        Some(())
    };
    for from in 10..14 {
        world.publish(world.certify(vec![world.transfer(from, 22, 500)], ISSUED, &[]));
        indexer.is_whole(&world).await;
        eventually("a statement", async || statement(&indexer).await).await;
    }
    let database = indexer.crash().await;

    let second = format!("SELECT DISTINCT _part FROM {table} ORDER BY _part LIMIT 1 OFFSET 1");
    let second = on_shard(&shard, &second).await;
    let second = second.trim();
    let lose = format!("ALTER TABLE {table} DETACH PART '{second}'");
    let copy = |to| format!(" INSERT INTO {to} SELECT * FROM {table} WHERE _part != '{second}'");
    if are_attached {
        let create = format!("CREATE TABLE other AS {table}");
        let attach = format!("ALTER TABLE {table} ATTACH PARTITION MONTH FROM other");
        run_all(
            &shard,
            &[
                &create,
                &copy("other"),
                "OPTIMIZE TABLE other FINAL",
                &attach,
            ],
        )
        .await;
    } else {
        run_all(&shard, &[&copy(table)]).await;
    }
    let steps = [
        if loses { &lose } else { "SELECT 1" },
        &format!("SYSTEM START MERGES {table}"),
        &format!("OPTIMIZE TABLE {table} PARTITION MONTH FINAL"),
    ];
    run_all(&shard, &steps).await;

    let indexer = Indexer::on(&world, database, &[]);
    eventually("a statement", async || statement(&indexer).await).await;
}

#[tokio::test]
async fn an_older_part_that_is_lost_beside_a_stray_insert_hides_nothing_even_after_a_merge() {
    tokio::join!(
        statement_after_strays("keys", true, false),
        statement_after_strays("transfers", true, false),
        statement_after_strays("keys", false, false),
    );
}

/// U21.
#[tokio::test]
async fn a_part_that_is_attached_by_hand_and_merged_does_not_pass_for_older_rows() {
    statement_after_strays("keys", true, true).await;
}

#[tokio::test]
async fn a_database_with_the_engine_ordinary_is_refused() {
    let Some(world) = on_clickhouse().await else {
        return;
    };
    let shard = shards(&new_database(&world)).remove(0);
    let (server, name) = shard.rsplit_once('/').unwrap();
    let create = format!(
        "CREATE DATABASE {name} ENGINE = Ordinary SETTINGS allow_deprecated_database_ordinary = 1"
    );
    let created = http().post(server).body(create).send().await.unwrap();
    created.error_for_status().unwrap();

    let indexer = Indexer::on(&world, Database::ClickHouse(vec![shard]), &[]);
    let failure = indexer.failure().await;
    assert!(failure.contains("convert it to Atomic"), "{failure}");
}

/// The server gives up on every query about blocks, as it may if a huge part has just taken in a commit.
#[tokio::test]
async fn a_month_whose_inserts_take_too_long_to_tell_apart_is_read_back_instead() {
    let Some(world) = on_clickhouse().await else {
        return;
    };
    let give_up = |sql: &str| {
        sql.contains("(_block_number")
            .then_some(StatusCode::REQUEST_TIMEOUT)
    };
    let (database, _) = meddled_with(&world, give_up).await;
    let indexer = Indexer::on(&world, database, &[]);
    for _ in 0..2 {
        world.pay(10);
        indexer.is_whole(&world).await;
        indexer.assert_lists_all(&world).await;
    }
}
