//! An indexer under test, and its database.

use crate::world::World;
use lantern_client::History;
use lantern_indexer::{Config, Database, Error, Server};
use lantern_protocol::{
    Millis, Transfer,
    history::{IndexerStatus, MAX_LIMIT, Order, Search},
};
use serde::de::DeserializeOwned;
use std::time::{Duration, Instant};
use tokio::task::JoinHandle;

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
        let config = Config {
            database: database.clone(),
            peers: peers.iter().map(|&peer| peer.into()).collect(),
            ..Config::new(world.folder(), "", ([127, 0, 0, 1], 0).into())
        };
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
        eventually(what, async || {
            Some(self.get("status").await).filter(&is_wanted)
        })
        .await
    }

    pub async fn caught_up(&self, world: &World) {
        let count = world.certified().len() as u64;
        self.wait_for("catching up", |status| status.transfers >= count)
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

    /// Checks that it holds each certified transfer once, in the API and in each table, and nothing else.
    pub async fn assert_exact(&self, world: &World) {
        self.caught_up(world).await;
        let mut all = Search {
            order: Order::Oldest,
            limit: Some(MAX_LIMIT),
            ..Search::default()
        };
        let certified = world.certified();
        assert_eq!(
            by_slot(self.list(&mut all).await),
            by_slot(certified.clone())
        );

        let count = certified.len() as u64;
        assert_eq!(
            query(&self.database, "SELECT count(*) FROM transfers").await,
            count
        );
        assert_eq!(
            query(&self.database, "SELECT sum(transfers) FROM spans").await,
            count
        );
    }
}

pub fn by_slot(listed: Vec<(Transfer, Millis)>) -> Vec<Transfer> {
    let mut transfers: Vec<_> = listed.into_iter().map(|(transfer, _)| transfer).collect();
    transfers.sort_by_key(Transfer::slot);
    transfers
}
