//! What a write costs PostgreSQL, in pages and in round trips. Neither depends on the machine's speed.

use crate::{gateway::key, shop::Shop};
use serde_json::{Value, json};
use sqlx::{Connection as _, Executor as _, PgConnection};
use std::{
    ops::Range,
    sync::{Arc, Mutex},
};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _, copy},
    net::{TcpListener, TcpStream},
};

/// Notes a `{counter}` of each write that adds a row to `{table}`. Other writes can only add to it.
const COUNT_PAGES: &str = "CREATE TABLE pages (count BIGINT);
    CREATE FUNCTION count_pages() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO pages (count) SELECT sum(pg_stat_get_xact_{counter}(oid)) FROM pg_class
            WHERE relnamespace = 'public'::regnamespace;
        PERFORM pg_stat_force_next_flush();
        RETURN NULL;
    END $$;
    CREATE CONSTRAINT TRIGGER count_pages AFTER INSERT ON {table} INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION count_pages()";

impl Shop {
    /// Holds a snapshot for as long as the connection lasts.
    async fn begin_dump(&self) -> PgConnection {
        let mut dump = PgConnection::connect(&self.config.database).await.unwrap();
        let snapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM birthmark";
        dump.execute(snapshot).await.unwrap();
        dump
    }

    /// The least `counter` of any write of `work` that adds to `table`.
    async fn least(&self, counter: &str, table: &str, work: impl Future) -> i64 {
        self.execute(
            &COUNT_PAGES
                .replace("{table}", table)
                .replace("{counter}", counter),
        )
        .await;
        work.await;
        let mut db = PgConnection::connect(&self.config.database).await.unwrap();
        let fewest = sqlx::query_scalar("SELECT min(count) FROM pages");
        let fewest = fewest.fetch_one(&mut db).await.unwrap();
        self.execute("DROP FUNCTION count_pages CASCADE; DROP TABLE pages")
            .await;
        fewest
    }
}

/// Z3112 and Z5702.
#[tokio::test]
async fn an_old_transaction_slows_no_new_record() {
    let check = async |shop: Option<Shop>| {
        let Some(shop) = shop.filter(Shop::is_on_postgres) else {
            return;
        };
        let _dump = shop.begin_dump().await;
        let make_links = async |customers: Range<u32>| {
            for customer in customers {
                shop.link_of(&customer.to_string()).await;
            }
        };
        let first = shop
            .least("blocks_fetched", "deposit_links", make_links(0..30))
            .await;
        make_links(30..570).await;
        // PostgreSQL may do this at any time, and then plans for tables of one row.
        shop.execute("ANALYZE").await;
        // Each index gains a level. On a busy machine, other writes come between, and count too.
        let mut counts = Vec::new();
        for start in (570..).step_by(30).take(20) {
            let links = make_links(start..start + 30);
            counts.push(shop.least("blocks_fetched", "deposit_links", links).await);
            if counts.last() < Some(&(2 * first)) {
                return;
            }
        }
        panic!("{first} pages, and then {counts:?}");
    };
    tokio::join!(
        async { check(Some(Shop::funded(1_000).await)).await },
        async { check(Shop::with_a_table().await).await },
    );
}

/// This much of Z5702 is open, so this expects a failure. `should_panic` would expect one on SQLite too.
#[tokio::test]
async fn an_old_transaction_still_slows_signing() {
    let shop = Shop::funded(1_000_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let _dump = shop.begin_dump().await;
    let pay = async |keys: Range<u32>| {
        for key in keys {
            shop.paid(&key.to_string(), 10).await;
        }
    };
    let payout = json!({"recipient": key(8).address(), "amount": "10"});
    let row = |key| json!({"idempotency_key": format!("row {key}"), "payout": payout});
    let rows = Value::from_iter((0..1_000).map(row));
    shop.insist("/v1/payouts/batch", "k", rows).await;
    shop.paid("behind those", 10).await;
    let last = shop.least("tuples_returned", "outbox", pay(0..4)).await;
    assert!(last > 1_000, "it passed only {last} entries of indexes");
}

/// What was sent in each round trip of each write that has been committed.
type Writes = Arc<Mutex<Vec<Vec<String>>>>;

/// Carries connections to `server`, and gives its own address.
async fn recording(server: String, writes: Writes) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let carry = async |mut near: TcpStream, mut far: TcpStream, writes: Writes| {
        let ((mut requests, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
        let forward = async {
            let (mut bytes, mut trips) = (vec![0; 1 << 16], Vec::new());
            while let Ok(length @ 1..) = requests.read(&mut bytes).await {
                let text = String::from_utf8_lossy(&bytes[..length]).into_owned();
                if text.contains("BEGIN") {
                    trips.clear();
                }
                let is_last = text.contains("COMMIT\0");
                trips.push(text);
                if is_last {
                    writes.lock().unwrap().push(std::mem::take(&mut trips));
                }
                to_far.write_all(&bytes[..length]).await.ok();
            }
        };
        tokio::select! {
            () = forward => {}
            _ = copy(&mut answers, &mut to_near) => {}
        }
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(&server).await.unwrap();
            near.set_nodelay(true).unwrap();
            far.set_nodelay(true).unwrap();
            tokio::spawn(carry(near, far, writes.clone()));
        }
    });
    address
}

impl Shop {
    async fn restart_recorded(&mut self) -> Writes {
        let (url, writes) = (self.config.database.clone(), Writes::default());
        let server = url.split(['@', '/']).nth(3).unwrap();
        self.config.database = url.replace(server, &recording(server.into(), writes.clone()).await);
        self.restart().await;
        writes
    }
}

/// Z7620. PgBouncer keeps a prepared statement by its text, and PostgreSQL refuses one whose table has gained columns.
#[tokio::test]
async fn no_statement_for_all_columns_is_prepared_as_an_earlier_version_did() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let writes = shop.restart_recorded().await;
    shop.paid("first", 10).await;
    let mut prepared = writes.lock().unwrap().concat();
    prepared.retain(|trip| trip.starts_with('P') && trip.contains("SELECT * "));
    assert!(!prepared.is_empty());
    for statement in prepared {
        assert!(statement.contains("/* books "), "{statement}");
    }
}

/// Z3108 is open, so this expects many: four writes could take six each. `should_panic` would expect a failure on SQLite too.
/// It counts the fewest of several, since a statement's first use takes more, and so does a machine that stalls.
#[tokio::test]
async fn a_withdrawals_writes_still_take_many_round_trips() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let writes = shop.restart_recorded().await;
    for key in 0..50 {
        let payout = shop.paid(&key.to_string(), 10).await;
        let is_about = |trip: &String| trip.contains(payout["id"].as_str().unwrap());
        let mut writes = std::mem::take(&mut *writes.lock().unwrap());
        writes.retain(|trips| trips.iter().any(is_about));
        let trips = writes.concat().len();
        if trips <= 48 {
            return assert!(trips > 24, "only {trips} round trips");
        }
    }
    panic!("each took over 48 round trips");
}
