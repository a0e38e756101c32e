//! An indexer under test, and its database.

use crate::world::World;
use lantern_client::History;
use lantern_indexer::{Config, Database, Error, Server};
use lantern_protocol::{
    Millis, Transfer,
    history::{IndexerStatus, MAX_LIMIT, Order, Search, Volume},
};
use serde::de::DeserializeOwned;
use std::time::{Duration, Instant, SystemTime};
use tokio::{sync::Semaphore, task::JoinHandle};

/// Waits for `attempt` to succeed. The limit is only there to turn a hang into a failure.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = attempt().await {
            return outcome;
        }
        assert!(
            began.elapsed() < Duration::from_secs(90),
            "this never happened: {what}"
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Runs every one of a test's `cases`, each of which starts indexers of its own.
///
/// All indexers share two ClickHouse servers, and each asks them something all the time. So the cases of all tests take
/// turns, or the wait for one would be spent on the others' queries.
pub async fn in_turns(cases: impl IntoIterator<Item = impl Future<Output = ()>>) {
    static TURNS: Semaphore = Semaphore::const_new(4);
    let is_shared = std::env::var_os("LANTERN_TEST_CLICKHOUSE").is_some();
    let cases = cases.into_iter().map(async |case| {
        let _turn = TURNS.acquire_many(is_shared.into()).await;
        case.await
    });
    futures_util::future::join_all(cases).await;
}

pub fn http() -> reqwest::Client {
    reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .unwrap()
}

/// A database that nothing has used.
pub fn new_database(world: &World) -> Database {
    let name = format!("test_{:x}", rand::random::<u64>());
    match std::env::var("LANTERN_TEST_CLICKHOUSE") {
        Ok(servers) => {
            let shard = |(server, number)| format!("{server}/{name}_{number}");
            Database::ClickHouse(servers.split(',').zip(0..).map(shard).collect())
        }
        Err(_) => Database::Sqlite(world.root.path().join(name)),
    }
}

/// A request that runs `sql` on the ClickHouse shard at `url`.
pub fn request(url: &str, sql: &str) -> reqwest::RequestBuilder {
    let (server, database) = url.rsplit_once('/').unwrap();
    let request = http().post(server).query(&[("database", database)]);
    if sql.starts_with("INSERT") {
        request.query(&[("query", sql)])
    } else {
        request.body(sql.to_owned())
    }
}

pub async fn on_shard(url: &str, sql: &str) -> String {
    let response = request(url, sql).send().await.unwrap();
    let is_success = response.status().is_success();
    let text = response.text().await.unwrap();
    assert!(is_success, "{sql}: {text}");
    text
}

/// Runs `sql` on every shard, and adds up the numbers that it gives.
pub async fn query(database: &Database, sql: &str) -> u64 {
    match database {
        Database::Sqlite(folder) => {
            let connection = rusqlite::Connection::open(folder.join("history.sqlite")).unwrap();
            let mut statement = connection.prepare(sql).unwrap();
            let numbers = statement.query_map([], |row| row.get::<_, u64>(0)).unwrap();
            numbers.map(Result::unwrap).sum()
        }
        Database::ClickHouse(shards) => {
            let mut sum = 0;
            for shard in shards {
                sum += on_shard(shard, sql).await.trim().parse().unwrap_or(0);
            }
            sum
        }
    }
}

/// Deletes the `chosen` rows of a table, or sets some of their columns. ClickHouse does that in the background, so
/// this waits until none is chosen any more.
pub async fn spoil(database: &Database, table: &str, change: Option<&str>, chosen: &str) {
    let sql = match (database, change) {
        (Database::Sqlite(_), None) => format!("DELETE FROM {table}"),
        (Database::Sqlite(_), Some(change)) => format!("UPDATE {table} SET {change}"),
        (Database::ClickHouse(_), None) => format!("ALTER TABLE {table} DELETE"),
        (Database::ClickHouse(_), Some(change)) => format!("ALTER TABLE {table} UPDATE {change}"),
    };
    // What the indexer stores meanwhile, to mend this, is left alone.
    let newest = match table {
        "spans" => "last",
        _ => "position",
    };
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() + 1;
    let chosen = format!("WHERE {chosen} AND {newest} < {}", now << 21);
    query(database, &format!("{sql} {chosen}")).await;

    let pending =
        "SELECT count() FROM system.mutations WHERE database = currentDatabase() AND NOT is_done";
    let is_done =
        async || matches!(database, Database::Sqlite(_)) || query(database, pending).await == 0;
    eventually("the change", async || is_done().await.then_some(())).await;
}

/// The position of the entry that holds the one transfer for `amount`.
pub async fn entry_with(database: &Database, amount: u64) -> u64 {
    let sql = format!("SELECT position FROM transfers WHERE amount = {amount}");
    query(database, &sql).await / 8_192 * 8_192
}

/// Dropping this stops it wherever it is, as a crash would.
pub struct Indexer {
    pub url: String,
    pub history: History,
    pub database: Database,
    pub task: JoinHandle<Result<(), Error>>,
}

impl Drop for Indexer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Indexer {
    pub fn start(world: &World) -> Self {
        Self::on(world, new_database(world), &[])
    }

    pub fn on(world: &World, database: Database, peers: &[&str]) -> Self {
        Self::with(world, database, |config| {
            config.peers = peers.iter().map(|&peer| peer.into()).collect()
        })
    }

    pub fn with(world: &World, database: Database, change: impl FnOnce(&mut Config)) -> Self {
        let mut config = Config {
            database: database.clone(),
            ..Config::new(world.folder(), "", ([127, 0, 0, 1], 0).into())
        };
        change(&mut config);
        let server = Server::bind(config).unwrap();
        let url = format!("http://{}", server.address());
        Self {
            history: History::new(world.network.clone(), &[&url]).unwrap(),
            task: tokio::spawn(server.serve(std::future::pending())),
            url,
            database,
        }
    }

    /// Returns its database.
    pub async fn crash(mut self) -> Database {
        self.task.abort();
        _ = (&mut self.task).await;
        self.database.clone()
    }

    /// Why it has stopped.
    pub async fn failure(mut self) -> String {
        eventually("a stop", async || self.task.is_finished().then_some(())).await;
        (&mut self.task).await.unwrap().unwrap_err().to_string()
    }

    pub async fn fetch(&self, path: &str) -> reqwest::Response {
        http()
            .get(format!("{}/v1/{path}", self.url))
            .send()
            .await
            .unwrap()
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> T {
        self.fetch(path)
            .await
            .error_for_status()
            .unwrap()
            .json()
            .await
            .unwrap()
    }

    pub async fn wait_for(
        &self,
        what: &str,
        is_wanted: impl Fn(&IndexerStatus) -> bool,
    ) -> IndexerStatus {
        let mut last = None;
        eventually(what, async || {
            let status: IndexerStatus = self.get("status").await;
            // Only a test that fails shows this.
            let why = (status.incomplete.clone(), status.waiting.clone());
            if last.replace(why.clone()).as_ref() != Some(&why) {
                eprintln!("{what}: {why:?}");
            }
            Some(status).filter(&is_wanted)
        })
        .await
    }

    pub async fn caught_up(&self, world: &World) {
        let count = world.certified().len() as u64;
        self.wait_for("catching up", |status| status.transfers >= count)
            .await;
    }

    /// Waits until it holds all that is certified, and knows that it does.
    pub async fn is_whole(&self, world: &World) {
        let count = world.certified().len() as u64;
        self.wait_for("being whole", |status| {
            status.transfers >= count && status.incomplete.is_none()
        })
        .await;
    }

    pub async fn proved_complete(&self, world: &World) {
        let count = world.certified().len() as u64;
        let is_proved = |status: &IndexerStatus| {
            status
                .complete
                .is_some_and(|complete| complete.transfers == count)
        };
        self.wait_for("a proof of completeness", is_proved).await;
    }

    /// Every page of `search`, with each receipt verified. The search is left at its last cursor.
    pub async fn list(&self, search: &mut Search) -> Vec<(Transfer, Millis)> {
        let mut listed = Vec::new();
        loop {
            let page = self.history.page(search).await.unwrap();
            assert!(!page.restarted);
            listed.extend(
                page.records
                    .iter()
                    .map(|record| (record.transfer, record.issued)),
            );
            search.cursor = Some(page.cursor);
            if !page.more {
                return listed;
            }
        }
    }

    /// Checks that it lists each certified transfer once, with its receipt, and nothing else.
    pub async fn assert_lists_all(&self, world: &World) {
        self.caught_up(world).await;
        let mut all = Search {
            order: Order::Oldest,
            limit: Some(MAX_LIMIT),
            ..Search::default()
        };
        assert_eq!(
            by_slot(self.list(&mut all).await),
            by_slot(world.certified())
        );
    }

    /// The same, and that each table holds just those.
    pub async fn assert_exact(&self, world: &World) {
        self.assert_lists_all(world).await;
        let count = world.certified().len() as u64;
        assert_eq!(
            query(&self.database, "SELECT count(*) FROM transfers").await,
            count
        );
        assert_eq!(
            query(&self.database, "SELECT sum(transfers) FROM spans").await,
            count
        );
    }

    /// Waits until it is whole, and checks that every way to ask agrees with what was certified.
    pub async fn assert_mended(&self, world: &World) {
        self.is_whole(world).await;
        self.assert_lists_all(world).await;
        let certified = world.certified();
        for (transfer, issued) in certified.iter().step_by(certified.len().div_ceil(10)) {
            self.history.receipt_by_id(transfer.id()).await.unwrap();
            let mut search = Search {
                since: Some(*issued),
                until: Some(issued + 1),
                limit: Some(MAX_LIMIT),
                ..Search::account(transfer.sender)
            };
            assert!(self.list(&mut search).await.contains(&(*transfer, *issued)));
        }

        let status: IndexerStatus = self.get("status").await;
        let Volume { buckets, .. } = self.get("volume?since=0&step=1000000000000000").await;
        let amounts = certified.iter().map(|(paid, _)| u128::from(paid.amount));
        let count = certified.len() as u64;
        assert_eq!(
            (status.transfers, buckets[0].transfers, buckets[0].amount),
            (count, count, amounts.sum())
        );
    }
}

pub fn by_slot(listed: Vec<(Transfer, Millis)>) -> Vec<Transfer> {
    let mut transfers: Vec<_> = listed.into_iter().map(|(transfer, _)| transfer).collect();
    transfers.sort_by_key(Transfer::slot);
    transfers
}
