//! The database of one run, read directly. It is deleted when this is dropped.

use anyhow::{Context as _, Result, ensure};
use lantern_protocol::{Address, Reference, Transfer, decode};
use reqwest::{Response, Url};
use std::{ffi::OsString, fs, path::PathBuf};

/// The columns, in the order of a transfer's bytes.
const SELECT: &str = "SELECT sender, sequence, recipient, amount, reference FROM transfers";

pub enum Database {
    /// In a folder that goes with the network's.
    Sqlite(PathBuf),
    ClickHouse(Vec<Shard>),
}

#[derive(Clone)]
pub struct Shard {
    server: Url,
    database: String,
}

impl Shard {
    async fn query(&self, sql: String) -> Result<Response> {
        let http = reqwest::Client::builder().no_proxy().build()?;
        let request = http
            .post(self.server.clone())
            .query(&[("database", &self.database)]);
        let response = request.body(sql).send().await?;
        ensure!(
            response.status().is_success(),
            "ClickHouse says: {}",
            response.text().await?
        );
        Ok(response)
    }
}

impl Database {
    pub fn new(clickhouse: &[String], folder: PathBuf) -> Result<Self> {
        if clickhouse.is_empty() {
            return Ok(Self::Sqlite(folder));
        }

        let shard = |url: &String| {
            Ok(Shard {
                server: Url::parse(url)
                    .and_then(|url| url.join("/"))
                    .context("--clickhouse takes a URL")?,
                database: format!("lantern_lab_{:x}", rand::random::<u64>()),
            })
        };
        clickhouse
            .iter()
            .map(shard)
            .collect::<Result<_>>()
            .map(Self::ClickHouse)
    }

    /// The arguments that give it to `lantern indexer`.
    pub fn arguments(&self) -> Vec<OsString> {
        match self {
            Self::Sqlite(folder) => vec!["--data".into(), folder.into()],
            Self::ClickHouse(shards) => {
                let argument = |shard: &Shard| {
                    format!("--clickhouse={}{}", shard.server, shard.database).into()
                };
                shards.iter().map(argument).collect()
            }
        }
    }

    pub async fn each_transfer(&self, mut visit: impl FnMut(&Transfer)) -> Result<()> {
        match self {
            Self::Sqlite(folder) => {
                let connection = rusqlite::Connection::open(folder.join("history.sqlite"))?;
                let mut select = connection.prepare(SELECT)?;
                let mut rows = select.query([])?;
                while let Some(row) = rows.next()? {
                    visit(&Transfer {
                        sender: Address(row.get(0)?),
                        sequence: row.get(1)?,
                        recipient: Address(row.get(2)?),
                        amount: row.get::<_, i64>(3)?.cast_unsigned(),
                        reference: Reference(row.get(4)?),
                    });
                }
            }
            Self::ClickHouse(shards) => {
                for shard in shards {
                    let mut response = shard.query(format!("{SELECT} FORMAT RowBinary")).await?;
                    let mut unread = Vec::new();
                    while let Some(chunk) = response.chunk().await? {
                        unread.extend_from_slice(&chunk);
                        let (rows, rest) = unread.as_chunks::<{ Transfer::SIZE }>();
                        for row in rows {
                            visit(&decode(row)?);
                        }
                        unread = rest.to_vec();
                    }
                    ensure!(unread.is_empty(), "ClickHouse's answer broke off");
                }
            }
        }
        Ok(())
    }

    /// What it takes on disk. That leaves out ClickHouse's parts that have been merged, and are about to be deleted.
    pub async fn bytes(&self) -> Result<u64> {
        let mut bytes = 0;
        match self {
            Self::Sqlite(folder) => {
                for file in fs::read_dir(folder)? {
                    bytes += file?.metadata()?.len();
                }
            }
            Self::ClickHouse(shards) => {
                for shard in shards {
                    let sql = "SELECT sum(bytes_on_disk) FROM system.parts WHERE active AND database = currentDatabase()";
                    bytes += shard
                        .query(sql.into())
                        .await?
                        .text()
                        .await?
                        .trim()
                        .parse::<u64>()?;
                }
            }
        }
        Ok(bytes)
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        let Self::ClickHouse(shards) = self else {
            return;
        };

        // This may be a task of a runtime that is shutting down, so the requests get a thread and a runtime of their own.
        let drop_all = || -> Result<()> {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?;
            for shard in &*shards {
                runtime.block_on(shard.query(format!("DROP DATABASE {}", shard.database)))?;
            }
            Ok(())
        };
        if let Ok(Err(error)) = std::thread::scope(|scope| scope.spawn(drop_all).join()) {
            eprintln!("the run's ClickHouse database was not dropped: {error}");
        }
    }
}
