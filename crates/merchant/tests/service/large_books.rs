//! Slow reads of the books must cost nothing that lasts, and must not hold up sales.

use crate::shop::{Shop, eventually};
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use sqlx::{Connection as _, Executor as _, SqliteConnection, sqlite::SqliteConnectOptions};

/// Gives the books `count` invoices that expired long ago.
async fn add_old_invoices(shop: &Shop, count: u32) {
    let id = match shop.is_on_postgres() {
        true => "lpad(to_hex(n), 32, '0')",
        false => "printf('%032x', n)",
    };
    shop.execute(&format!(
        "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {count}) \
         INSERT INTO invoices (id, status, amount, received, received_late, refunded, refunding, description, metadata, \
         created_at, expires_at, expired_at) \
         SELECT {id}, 'expired', '1250', '0', '0', '0', '0', words, '{{}}', n, n + 1000, n + 1000 \
         FROM numbers, (SELECT '{}' AS words) AS description",
        "Two books and a map, by post. ".repeat(10)
    ))
    .await;
}

/// Z3102. It counts the searches that end first, so the machine's speed does not matter.
#[tokio::test]
async fn a_lookup_does_not_wait_behind_a_crowd_of_searches() {
    const SEARCHES: usize = 48;
    let shop = Shop::open().await;
    let id = shop.invoice(900).await;
    add_old_invoices(&shop, 100_000).await;
    let search = |_| shop.get("/v1/invoices?newest=true&q=fitzwilliams");
    let mut searches = FuturesUnordered::from_iter((0..SEARCHES).map(search));
    searches.next().await;

    let path = format!("/v1/invoices/{id}");
    let ended = searches.take_until(shop.get(&path)).count().await;
    assert!(ended < SEARCHES / 2, "{ended} searches came first");
}

/// Z3113.
#[tokio::test]
async fn the_log_of_sqlite_shrinks_after_a_long_read() {
    let shop = Shop::open().await;
    if shop.is_on_postgres() {
        return;
    }
    let database = &shop.config.database;
    let mebibytes = || std::fs::metadata(format!("{database}-wal")).unwrap().len() >> 20;
    let options = SqliteConnectOptions::new().filename(database);
    let mut backup = SqliteConnection::connect_with(&options).await.unwrap();
    backup
        .execute("BEGIN; SELECT count(*) FROM invoices")
        .await
        .unwrap();
    shop.execute("CREATE TABLE filler AS SELECT zeroblob(80000000)")
        .await;
    assert!(mebibytes() > 64);

    backup.close().await.unwrap();
    eventually(async || (mebibytes() <= 64).then_some(())).await;
}
