//! What can go wrong only on ClickHouse, where a commit is several inserts, on one of several servers.

use crate::{
    indexer::{Indexer, http, new_database, on_shard, query, request},
    world::{World, wallet},
};
use axum::{
    Router,
    body::Bytes,
    extract::DefaultBodyLimit,
    http::{StatusCode, Uri},
};
use lantern_indexer::Database;
use lantern_protocol::history::Search;
use parking_lot::Mutex;
use std::sync::Arc;

/// Makes inserts into a table fail. They take effect all the same if the second value is set.
type Fault = Arc<Mutex<Option<(&'static str, bool)>>>;

fn shards(database: &Database) -> Vec<String> {
    match database {
        Database::ClickHouse(shards) => shards.clone(),
        Database::Sqlite(_) => panic!("set LANTERN_TEST_CLICKHOUSE"),
    }
}

/// Returns the URL of a proxy in front of `shard`.
async fn proxy(shard: String, fault: Fault) -> String {
    let (server, database) = shard.rsplit_once('/').unwrap();
    let server = server.to_owned();
    let forward = async move |uri: Uri, body: Bytes| {
        let no_room = (
            StatusCode::INTERNAL_SERVER_ERROR,
            Bytes::from("Code: 243, Cannot reserve 1.00 MiB, not enough space"),
        );
        let fault = fault
            .lock()
            .filter(|(table, _)| uri.to_string().contains(&format!("INSERT+INTO+{table}")));
        if let Some((_, false)) = fault {
            return no_room;
        }

        let response = http()
            .post(format!("{server}{uri}"))
            .body(body)
            .send()
            .await
            .unwrap();
        let answer = (response.status(), response.bytes().await.unwrap());
        if fault.is_some() { no_room } else { answer }
    };

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/{database}", listener.local_addr().unwrap());
    let router = Router::new()
        .fallback(forward)
        .layer(DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

async fn fail_at_each_insert(crashes: bool) {
    let world = World::new().await;
    let fault = Fault::default();
    let proxies = shards(&new_database(&world))
        .into_iter()
        .map(|shard| proxy(shard, fault.clone()));
    let mut indexer = Indexer::on(
        &world,
        Database::ClickHouse(futures_util::future::join_all(proxies).await),
        &[],
    );

    for table in ["proofs", "keys", "transfers", "spans"] {
        for takes_effect in [false, true] {
            *fault.lock() = Some((table, takes_effect));
            world.pay(10);
            let status = indexer
                .wait_for("waiting", |status| status.waiting.is_some())
                .await;
            assert!(status.waiting.unwrap().contains("not enough space"));

            if crashes {
                indexer = Indexer::on(&world, indexer.crash().await, &[]);
            }
            *fault.lock() = None;
            indexer.assert_exact(&world).await;
            indexer
                .wait_for("the end of the wait", |status| status.waiting.is_none())
                .await;
        }
    }

    if !crashes {
        assert_eq!(
            query(&indexer.database, "SELECT count() FROM keys").await,
            4 * 80
        );
    }
    world.checkpoint();
    indexer.proved_complete(&world).await;
}

#[tokio::test]
#[ignore = "needs ClickHouse"]
async fn an_insert_that_fails_is_repeated_only_if_it_took_no_effect() {
    fail_at_each_insert(false).await;
}

#[tokio::test]
#[ignore = "needs ClickHouse"]
async fn a_crash_between_any_two_inserts_loses_nothing_and_repeats_nothing() {
    fail_at_each_insert(true).await;
}

#[tokio::test]
#[ignore = "needs ClickHouse"]
async fn a_shard_can_be_added_or_wiped_but_not_left_out() {
    let world = World::new().await;
    let mut all = shards(&new_database(&world));
    let indexer = Indexer::on(&world, Database::ClickHouse(all.clone()), &[]);
    world.pay(10);
    indexer.caught_up(&world).await;
    indexer.crash().await;

    all.insert(0, shards(&new_database(&world)).remove(0));
    let indexer = Indexer::on(&world, Database::ClickHouse(all.clone()), &[]);
    for _ in &all {
        world.pay(10);
        indexer.caught_up(&world).await;
    }
    for shard in &all {
        assert_ne!(
            on_shard(shard, "SELECT count() FROM transfers")
                .await
                .trim(),
            "0"
        );
    }

    let (_, database) = all[0].rsplit_once('/').unwrap();
    on_shard(&all[0], &format!("DROP DATABASE {database}")).await;
    world.pay(10);
    world.checkpoint();
    indexer.proved_complete(&world).await;
    indexer.assert_exact(&world).await;
    indexer.crash().await;

    let failure = Indexer::on(&world, Database::ClickHouse(all[1..].to_vec()), &[])
        .failure()
        .await;
    assert!(failure.contains("shards, but only"), "{failure}");
}

#[tokio::test]
#[ignore = "needs ClickHouse"]
async fn it_waits_for_a_server_that_is_down_when_it_starts() {
    let world = World::new().await;
    let indexer = Indexer::on(
        &world,
        Database::ClickHouse(vec!["http://me:secret@127.0.0.1:1".into()]),
        &[],
    );
    let reason = indexer
        .wait_for("waiting", |status| status.waiting.is_some())
        .await
        .waiting
        .unwrap();
    assert!(
        reason.contains("127.0.0.1:1") && !reason.contains("secret"),
        "{reason}"
    );
    assert_eq!(
        indexer.fetch("transfers").await.status(),
        StatusCode::SERVICE_UNAVAILABLE
    );
}

/// This is the procedure in `docs/history.md`.
#[tokio::test]
#[ignore = "needs ClickHouse"]
async fn a_month_can_be_moved_to_a_cold_shard_while_it_is_being_searched() {
    let world = World::new().await;
    let hot = shards(&new_database(&world)).remove(0);
    let cold = shards(&new_database(&world)).pop().unwrap();
    let both = Database::ClickHouse(vec![hot.clone(), format!("{cold}#cold")]);
    let mut indexer = Indexer::on(&world, both.clone(), &[]);
    for _ in 0..2 {
        world.pay(10);
        indexer.caught_up(&world).await;
    }

    assert_eq!(
        on_shard(&cold, "SELECT count() FROM transfers")
            .await
            .trim(),
        "0"
    );

    let month_of = "toYYYYMM(toDateTime(intDiv(position, 2097152000), 'UTC'))";
    let month = on_shard(&hot, &format!("SELECT min({month_of}) FROM transfers")).await;
    for table in ["transfers", "proofs", "keys"] {
        let rows = request(
            &hot,
            &format!("SELECT * FROM {table} WHERE {month_of} = {month} FORMAT Native"),
        );
        let rows = rows.send().await.unwrap().bytes().await.unwrap();
        let insert = request(&cold, &format!("INSERT INTO {table} FORMAT Native"));
        insert
            .body(rows)
            .send()
            .await
            .unwrap()
            .error_for_status()
            .unwrap();
        assert_eq!(indexer.list(&mut Search::account(wallet(0))).await.len(), 4);
        on_shard(&hot, &format!("ALTER TABLE {table} DROP PARTITION {month}")).await;
    }

    indexer = Indexer::on(&world, indexer.crash().await, &[]);
    world.pay(10);
    world.checkpoint();
    indexer.proved_complete(&world).await;
    indexer.database = Database::ClickHouse(vec![hot, cold]);
    indexer.assert_exact(&world).await;
}
