//! One validator's row, in PostgreSQL.
//!
//! Each request is one message of the simple protocol, and so one transaction and one round trip. It leaves nothing set or
//! prepared, and asks in that same transaction whether the server is fit. So it is right behind a pooler, and after a failover.
//! The answer counts only once the commit has been confirmed. Only numbers and hexadecimal digits are put into a statement.
//!
//! No URL says for certain which table it leads to. But a life writes to one row at one address, so no other can vouch for it.

use crate::{Problem, problem::TIMEOUT, stamp};
use lantern_postgres::Servers;
use lantern_protocol::{Address, Digest, Network, decode, encode};
use lantern_validator_rules::{
    RowVersions,
    anchor::{Head, Row, Swap},
};
use sqlx::{AssertSqlSafe, PgConnection, Row as _, postgres::PgRow};

/// A row's `swaps` is a [`stamp`]. One with no head counts as empty: version 1 of the rules left those.
const CREATE: &str = "CREATE TABLE lantern_anchors (
    network text, validator text, head text, swaps bigint NOT NULL DEFAULT 0, PRIMARY KEY (network, validator))";

/// Where one key's row is, and a connection to there if the last request succeeded.
pub(crate) struct Database {
    servers: Servers,
    is_test: bool,
    /// The row's primary key, in SQL.
    key: String,
    connection: Option<PgConnection>,
    /// Whether the role of that connection may see when the server's files were made, for the [`stamp`].
    sees_files: bool,
    /// The last [version](stamp::version) of the row, if that was not foreign.
    known: Option<i64>,
}

impl Database {
    /// The row of the key `me` at `url`.
    pub fn at(url: &str, network: &Network, me: Address) -> Result<Self, Problem> {
        let mut servers: Servers = url.parse().map_err(Problem::Malformed)?;

        // Whoever can answer for the anchor can make the validator vote twice. So TLS is never left to chance.
        let is_test = network.genesis().test;
        if !is_test {
            servers = servers.with_verified_tls().map_err(Problem::Malformed)?;
        }
        Ok(Self {
            servers: servers.called_by("lantern-validator"),
            is_test,
            key: format!("'{}', '{}'", hex::encode(network.id().0), hex::encode(me.0)),
            connection: None,
            sees_files: false,
            known: None,
        })
    }

    /// Its hosts and its database, as the settings name them.
    pub fn address(&self) -> String {
        self.servers.name()
    }

    /// The same anchor, with a connection of its own.
    pub fn another(&self) -> Self {
        Self {
            servers: self.servers.clone(),
            key: self.key.clone(),
            connection: None,
            ..*self
        }
    }

    /// Makes the table, unless it is there.
    pub async fn set_up(&mut self) -> Result<(), Problem> {
        // Of two that made it at once, one would fail. `IF NOT EXISTS` looks in only one schema, and could hide a table in the next.
        let making = format!(
            "SELECT pg_advisory_xact_lock(7400);
             DO $$ BEGIN IF to_regclass('lantern_anchors') IS NULL THEN {CREATE}; END IF; END $$;"
        );
        self.attempt(&making).await.map(drop)
    }

    /// Carries out `swap` as [`Swap::apply`] says, if there is one. Returns the row.
    pub async fn ask(&mut self, swap: Option<Swap>) -> Result<Row, Problem> {
        Ok(self.ask_with_versions(swap).await?.0)
    }

    /// The same, with the row's versions. A version is the transaction that wrote the row, and the time at which the server started.
    /// A restored dump changes the first. A failover or a restored disk changes the second.
    pub async fn ask_with_versions(
        &mut self,
        swap: Option<Swap>,
    ) -> Result<(Row, RowVersions), Problem> {
        let Some(Swap { expects, new }) = swap else {
            return self.run("").await;
        };
        let (key, new) = (&self.key, quoted(new));
        let (stamp, is_foreign) = (
            stamp::next("lantern_anchors.swaps"),
            stamp::is_foreign(self.known),
        );
        let change = match expects.map(quoted) {
            // Only an expression in SET sees the very version that is replaced. The setting ends with the transaction.
            Some(expects) => format!(
                "UPDATE lantern_anchors SET head = {new},
                     swaps = {stamp} + (set_config('lantern.replaced', xmin::text, true) IS NULL)::int
                 WHERE (network, validator) = ({key}) AND head IN ({expects}, {new}) AND NOT {is_foreign};"
            ),
            None => format!(
                "INSERT INTO lantern_anchors VALUES ({key}, {new}, {})
                 ON CONFLICT (network, validator) DO UPDATE SET head = {new}, swaps = {stamp}
                 WHERE lantern_anchors.head = {new} OR lantern_anchors.head IS NULL OR {is_foreign};",
                stamp::next("0"),
            ),
        };
        self.run(&change).await
    }

    /// Returns the row, but only if a swap could be committed now. It waits for the row's lock, and writes another row in every way.
    /// To write this one would be a break for its holder.
    pub async fn rehearse(&mut self) -> Result<Row, Problem> {
        let (key, spare) = (&self.key, format!("'', '{}'", rand::random::<u64>()));
        let change = format!(
            "INSERT INTO lantern_anchors VALUES ({spare});
             UPDATE lantern_anchors SET head = '', swaps = 1 WHERE (network, validator) = ({spare});
             DELETE FROM lantern_anchors WHERE (network, validator) = ({spare});
             SELECT FROM lantern_anchors WHERE (network, validator) = ({key}) FOR UPDATE;"
        );
        Ok(self.run(&change).await?.0)
    }

    /// Gives the row this `head`, whatever it holds. Only an operator's command may.
    pub async fn overwrite(&mut self, head: Head) -> Result<(), Problem> {
        let (key, head, stamp) = (&self.key, quoted(head), stamp::next("0"));
        let change = format!(
            "DELETE FROM lantern_anchors WHERE (network, validator) = ({key});
             INSERT INTO lantern_anchors VALUES ({key}, {head}, {stamp});"
        );
        self.run(&change).await.map(drop)
    }

    /// Deletes the row, if it is still that `row`. Returns whether there is now none.
    pub async fn delete(&mut self, row: Row) -> Result<bool, Problem> {
        let (Row::Held(head, _) | Row::Restored(head)) = row else {
            return Ok(true);
        };
        let (key, head) = (&self.key, quoted(head));
        let change = format!(
            "DELETE FROM lantern_anchors WHERE (network, validator) = ({key}) AND head = {head};"
        );
        Ok(self.run(&change).await?.0 == Row::Empty)
    }

    /// Whether a restart of the server that last answered can be told from a restored copy of its files.
    pub fn sees_files(&self) -> bool {
        self.sees_files
    }

    /// Commits `change`, and returns the row as that left it.
    async fn run(&mut self, change: &str) -> Result<(Row, RowVersions), Problem> {
        match self.attempt(change).await {
            // An empty row vouches for nothing, so a new table costs only a new life.
            Err(Problem::NoTable) => {
                self.set_up().await?;
                self.attempt(change).await
            }
            outcome => outcome,
        }
    }

    /// The same, if there is a table.
    async fn attempt(&mut self, change: &str) -> Result<(Row, RowVersions), Problem> {
        let (key, is_foreign) = (&self.key, stamp::is_foreign(self.known));
        let version = stamp::version();
        let statements = format!(
            "SET LOCAL statement_timeout = {}; {change}
             SELECT head, swaps, {is_foreign} AS is_foreign, {version} AS version, pg_is_in_recovery() AS is_standby,
                 lantern_anchors.xmin::text AS writer, nullif(current_setting('lantern.replaced', true), '') AS replaced,
                 extract(epoch FROM pg_postmaster_start_time())::text AS started,
                 current_setting('fsync') AS fsync, current_setting('synchronous_commit') AS synchronous_commit,
                 (SELECT relpersistence = 'p' FROM pg_class WHERE oid = 'lantern_anchors'::regclass) AS is_logged
             FROM (SELECT) AS one LEFT JOIN lantern_anchors ON (network, validator) = ({key})",
            TIMEOUT.as_millis(),
        );
        let exchange = async {
            // After any failure the connection is dropped, so that no late answer is taken for a later request's.
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => self.connect().await?,
            };
            let statements = stamp::complete(&statements, self.sees_files);
            let query = sqlx::raw_sql(AssertSqlSafe(statements));
            let mut answers = query.fetch_all(&mut connection).await?;
            let answer = answers.pop().ok_or(sqlx::Error::RowNotFound)?;
            let version = answer.try_get("version")?;
            let answer = (read(&answer)?, versions(&answer)?);
            self.known = matches!(answer.0, Row::Held(..)).then_some(version);
            self.connection = Some(connection);
            Ok(answer)
        };
        (tokio::time::timeout(TIMEOUT, exchange).await).map_err(|_| Problem::Silent)?
    }

    async fn connect(&mut self) -> Result<PgConnection, Problem> {
        if !self.is_test && self.servers.include_this_machine().await? {
            return Err(Problem::SameMachine);
        }
        let mut connection = self.servers.primary().await?.connection;
        let answer = sqlx::raw_sql(stamp::SEES_FILES).fetch_one(&mut connection);
        self.sees_files = answer.await?.try_get(0)?;
        Ok(connection)
    }
}

fn quoted(head: Head) -> String {
    format!("'{}'", hex::encode(encode(&head)))
}

fn versions(answer: &PgRow) -> Result<RowVersions, Problem> {
    let started: &str = answer.try_get("started")?;
    let writer: Option<&str> = answer.try_get("writer")?;
    let replaced: Option<&str> = answer.try_get("replaced")?;
    let [found, left] = [replaced.or(writer), writer]
        .map(|writer| Digest::of(&[started.as_bytes(), b" ", writer.unwrap_or("").as_bytes()]));
    let run = Digest::of(&[started.as_bytes()]);
    Ok(RowVersions { found, left, run })
}

/// The row in an answer, if the server that gave it is fit.
fn read(answer: &PgRow) -> Result<Row, Problem> {
    if answer.try_get("is_standby")? {
        return Err(Problem::Standby);
    }
    if !answer.try_get::<bool, _>("is_logged")? {
        return Err(Problem::Unlogged);
    }
    for setting in ["fsync", "synchronous_commit"] {
        if answer.try_get::<&str, _>(setting)? == "off" {
            return Err(Problem::Unsynced(setting));
        }
    }

    let swaps: Option<i64> = answer.try_get("swaps")?;
    Ok(match (answer.try_get::<Option<&str>, _>("head")?, swaps) {
        (None, _) | (_, None) => Row::Empty,
        (Some(head), Some(swaps)) => {
            let head = hex::decode(head).ok().and_then(|bytes| decode(&bytes).ok());
            let head = head.ok_or(Problem::MalformedRow)?;
            match answer.try_get("is_foreign")? {
                true => Row::Restored(head),
                false => Row::Held(head, swaps.cast_unsigned()),
            }
        }
    })
}
