//! One ClickHouse server, over HTTP.

use super::block::Columns;
use crate::store::{LONGEST_QUERY, Result, StoreError};
use lantern_client::UrlKind;
use reqwest::{RequestBuilder, Url};
use std::{fmt::Display, time::Duration};

const DEFAULT_DATABASE: &str = "lantern";

/// Longer than any statement should take, so that a server that hangs counts as down.
const TIMEOUT: Duration = Duration::from_secs(60);

/// The server closes a connection that is idle for three seconds, and a request must not meet that close.
const IDLE: Duration = Duration::from_secs(2);

/// The codes of the errors that a server gives once it has lost its disk.
const UNKNOWN_TABLE: &str = "60";
const UNKNOWN_DATABASE: &str = "81";

#[derive(Clone)]
pub struct Shard {
    http: reqwest::Client,
    /// It may hold a password, so it is never shown.
    url: Url,
    /// The host and the port.
    name: String,
    pub database: String,
    /// Whether its URL ends in `#cold`.
    pub is_cold: bool,
}

impl Shard {
    pub fn new(url: &str) -> Result<Self> {
        let malformed = || {
            let form = "https://USER:PASSWORD@HOST:8443/DATABASE[#cold], where DATABASE is letters, digits and _";
            StoreError::Unusable(format!("a ClickHouse URL has the form {form}"))
        };
        let mut url = Url::parse(url).map_err(|_| malformed())?;
        let database = match url.path().trim_matches('/') {
            "" => DEFAULT_DATABASE.to_owned(),
            named => named.to_owned(),
        };
        let is_plain = database
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        let is_cold = url.fragment() == Some("cold");
        if !is_plain
            || (url.fragment().is_some() && !is_cold)
            || !matches!(url.scheme(), "http" | "https")
        {
            return Err(malformed());
        }
        url.set_path("/");

        let (name, kind) = (
            url.origin().ascii_serialization(),
            UrlKind::of(url.as_str()),
        );
        let has_password =
            url.password().is_some() || url.query_pairs().any(|(key, _)| key == "password");
        if has_password && !kind.is_private() {
            return Err(StoreError::Unusable(format!(
                "the password for {name} would cross the network in the clear. Use https://, or a tunnel on loopback"
            )));
        }
        let http = (kind.client().no_proxy())
            .timeout(TIMEOUT)
            .pool_idle_timeout(IDLE);

        Ok(Self {
            http: http
                .build()
                .map_err(|error| StoreError::Unusable(error.to_string()))?,
            name,
            url,
            database,
            is_cold,
        })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub async fn create_database(&self) -> Result<()> {
        let sql = format!("CREATE DATABASE IF NOT EXISTS `{}`", self.database);
        self.send(self.http.post(self.url.clone()).body(sql))
            .await
            .map(drop)
    }

    pub async fn execute(&self, sql: &str) -> Result<()> {
        self.send(self.request().body(sql.to_owned()))
            .await
            .map(drop)
    }

    /// Runs a query, and makes an item of each row.
    pub async fn select<T>(
        &self,
        sql: &str,
        item: impl Fn(&Columns, usize) -> Option<T>,
    ) -> Result<Vec<T>> {
        // With one thread, a query that has a LIMIT reads no further than it must, and takes one core at most.
        let settings = [
            ("max_threads", 1),
            ("max_execution_time", LONGEST_QUERY.as_secs()),
        ];
        self.rows(self.request().query(&settings), sql, item).await
    }

    /// Runs a query that gives one number. It fails while an insert into `table` is still running, as one may be after
    /// its sender has timed out or been killed. So the answer tells for certain whether that insert took effect.
    pub async fn number_after_inserts(&self, table: &str, sql: &str) -> Result<u64> {
        let numbers = self.rows(self.alone_on(table), sql, |columns, row| {
            columns.number(0, row)
        });
        Ok(numbers.await?.pop().unwrap_or(0))
    }

    pub async fn insert(&self, table: &str, columns: &str, block: Vec<u8>) -> Result<()> {
        self.send_block(self.alone_on(table), table, columns, block)
            .await
    }

    /// An insert that may run beside another into the same table.
    pub async fn insert_freely(&self, table: &str, columns: &str, block: Vec<u8>) -> Result<()> {
        self.send_block(self.request(), table, columns, block).await
    }

    async fn send_block(
        &self,
        request: RequestBuilder,
        table: &str,
        columns: &str,
        block: Vec<u8>,
    ) -> Result<()> {
        let sql = format!("INSERT INTO {table} ({columns}) FORMAT Native");
        self.send(request.query(&[("query", sql)]).body(block))
            .await
            .map(drop)
    }

    /// Runs a query that gives one number.
    pub async fn number(&self, sql: &str) -> Result<u64> {
        let numbers = self.select(sql, |columns, row| columns.number(0, row));
        Ok(numbers.await?.pop().unwrap_or(0))
    }

    fn request(&self) -> RequestBuilder {
        self.http
            .post(self.url.clone())
            .query(&[("database", &self.database)])
            // Current servers buffer inserts by default. One would then outlive its query, and the id that keeps it alone.
            .query(&[("async_insert", "0")])
    }

    /// The server refuses a query while another with the same id is running.
    fn alone_on(&self, table: &str) -> RequestBuilder {
        self.request()
            .query(&[("query_id", format!("{}.{table}", self.database))])
    }

    async fn rows<T>(
        &self,
        request: RequestBuilder,
        sql: &str,
        item: impl Fn(&Columns, usize) -> Option<T>,
    ) -> Result<Vec<T>> {
        let answer = self
            .send(request.body(format!("{sql} FORMAT Native")))
            .await?;
        let malformed = || self.says("its answer broke off");

        let mut bytes = &answer[..];
        let mut items = Vec::new();
        while !bytes.is_empty() {
            let block = Columns::read(&mut bytes).ok_or_else(malformed)?;
            for row in 0..block.rows {
                items.push(item(&block, row).ok_or_else(malformed)?);
            }
        }
        Ok(items)
    }

    async fn send(&self, request: RequestBuilder) -> Result<axum::body::Bytes> {
        let broke = |error: reqwest::Error| self.says(innermost(&error.without_url()));
        let response = request.send().await.map_err(broke)?;
        let status = response.status();
        let body = response.bytes().await.map_err(broke)?;
        if status.is_success() {
            return Ok(body);
        }

        let text = String::from_utf8_lossy(&body);
        let error = self.says(text.lines().next().unwrap_or(status.as_str()));
        let code = text
            .strip_prefix("Code: ")
            .and_then(|rest| rest.split([',', '.']).next());
        Err(match code {
            Some(UNKNOWN_TABLE | UNKNOWN_DATABASE) => StoreError::Lost(error.to_string()),
            _ => error,
        })
    }

    fn says(&self, what: impl Display) -> StoreError {
        StoreError::Unavailable(format!("ClickHouse at {}: {what}", self.name))
    }
}

/// Whether a server gave up a query at its time limit.
pub fn took_too_long(error: &StoreError) -> bool {
    error.to_string().contains("Code: 159")
}

/// Only the innermost cause of a failed request says anything useful.
fn innermost(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), innermost)
}

/// Z4220. It sends nothing.
#[test]
fn a_password_goes_over_plain_http_only_to_loopback() {
    for url in [
        "http://me:secret@db.example:8123/a",
        "HTTP://:secret@192.0.2.1",
        "http://db.example/?user=me&password=secret",
    ] {
        let refusal = Shard::new(url).err().expect(url).to_string();
        assert!(refusal.contains("https://") && !refusal.contains("secret"));
    }
    for url in [
        "http://me:secret@127.0.0.1",
        "http://me:secret@localhost",
        "http://me@db.example",
    ] {
        assert!(Shard::new(url).is_ok(), "{url}");
    }
}
