//! One validator's row, in PostgreSQL.
//!
//! Each request is one message of the simple protocol, and so one transaction and one round trip. It leaves nothing set or
//! prepared, and asks in that same transaction whether the server is fit. So it is right behind a pooler, and after a failover.
//! The answer counts only once the commit has been confirmed. Only numbers and hexadecimal digits are put into a statement.
//!
//! No URL says for certain which table it leads to: that depends on the role, its schemas and any pooler. So the table has a
//! random id, in its comment, which outlasts its rows and goes into a dump. Each request first checks that it has [the key's table](Table).
//! Version 2 of the rules needs no such check. A life writes to one row at one address, so no other can vouch for it.

use crate::{Config, Problem, problem::TIMEOUT, stamp};
use lantern_net::{FileError, KeyFile};
use lantern_postgres::Servers;
use lantern_protocol::{Address, Digest, Millis, Network, decode, encode, time::WallTime};
use lantern_validator_rules::{
    RowVersions,
    anchor::{Head, Row, Swap},
};
use parking_lot::Mutex;
use sqlx::{AssertSqlSafe, PgConnection, Row as _, postgres::PgRow};
use std::{path::Path, sync::Arc};

/// A row with no head is a tombstone. Its `swaps` is a time: the key has left every enrolment from before that.
/// Any other row's is a [`stamp`].
const CREATE: &str = "CREATE TABLE lantern_anchors (
    network text, validator text, head text, swaps bigint NOT NULL DEFAULT 0, PRIMARY KEY (network, validator))";

/// Gives the table's `comment`, and its `id`, which is empty if it has none.
const LABEL: &str = "SELECT max(description) AS comment, coalesce(left(split_part(max(description), 'lantern-anchor:', 2), 32), '') AS id
    FROM pg_description WHERE (objoid, classoid, objsubid) = ('lantern_anchors'::regclass, 'pg_class'::regclass, 0)";

/// The id that a table from before ids is given. It names its cluster, database and schema, and so a dump that is put back there.
const PLACE: &str =
    "md5(concat_ws(' ', (SELECT system_identifier FROM pg_control_system()), current_database(),
    (SELECT relnamespace::regnamespace FROM pg_class WHERE oid = 'lantern_anchors'::regclass)))";

/// Whether the row was restored. The test depends on how the table is known, so it is put in last.
const IS_FOREIGN: &str = ":is_foreign";

/// Which table a key may use.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Table {
    /// It is not enrolled in an anchor of this name, and so cannot run with it.
    Any,
    /// The one with the id in its file.
    ById,
    /// The same, as it was before it had an id: the one in that [`PLACE`], with the key's row.
    ByPlace,
    /// Its file has no id. So it is the one that has the key's row, or that this process has seen to have it.
    ByRow,
}

/// Where one key's row is, and a connection to there if the last request succeeded.
pub(crate) struct Database {
    servers: Servers,
    is_test: bool,
    /// Under version 2, a tombstone counts as empty, a row with no stamp as restored, and a missing table is made.
    has_lineups: bool,
    /// The row's primary key, in SQL.
    key: String,
    table: Table,
    /// The id in the key file, or else that of the table that last answered.
    id: Arc<Mutex<Option<String>>>,
    /// The leaving that the key's enrolment follows, unless an older build enrolled it.
    pub enrolled_after: Option<Millis>,
    connection: Option<PgConnection>,
    /// Whether the role of that connection may see when the server's files were made, for the [`stamp`].
    sees_files: bool,
}

impl Database {
    /// The anchor that `config` names, if any. This does not connect.
    pub fn of(
        config: &Config,
        network: &Network,
        key: &KeyFile,
        has_lineups: bool,
    ) -> Result<Option<Self>, Problem> {
        let Some(url) = config.anchor_url() else {
            return Ok(None);
        };
        let database = Self::at(url, network, key.key().address())?;
        let enrolment = key.enrolment().filter(|_| !has_lineups);
        let (table, id, enrolled_after) = match enrolment.filter(|it| it.0 == database.name()) {
            None => (Table::Any, None, None),
            Some((_, None, _)) => (Table::ByRow, None, None),
            Some((_, id, time)) => (Table::ById, id.map(Into::into), time),
        };
        Ok(Some(Self {
            has_lineups,
            table,
            id: Arc::new(Mutex::new(id)),
            enrolled_after,
            ..database
        }))
    }

    /// The row of the key `me` at `url`, under version 2.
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
            has_lineups: true,
            key: format!("'{}', '{}'", hex::encode(network.id().0), hex::encode(me.0)),
            table: Table::Any,
            id: Arc::default(),
            enrolled_after: None,
            connection: None,
            sees_files: false,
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
            id: self.id.clone(),
            connection: None,
            ..*self
        }
    }

    /// What the key file calls it.
    pub fn name(&self) -> String {
        self.servers.name()
    }

    /// Fails unless the table that last answered has an id, which a new enrolment needs.
    pub fn check_has_id(&self) -> Result<(), Problem> {
        let has_id = self.id.lock().as_ref().is_some_and(|id| !id.is_empty());
        has_id.then_some(()).ok_or(Problem::NoTable)
    }

    /// Names the table that last answered in the key file at `path`, with the leaving that the key was `enrolled_after`.
    pub fn name_table(&self, path: &Path, enrolled_after: Option<Millis>) -> Result<(), FileError> {
        let id = self.id.lock();
        KeyFile::set_anchor(path, Some((&self.name(), id.as_deref(), enrolled_after)))
    }

    /// Makes the table and its id, unless they are there. An enrolled key takes another table only if its own `is_lost`.
    /// Returns whether the key is enrolled, and its file now lacks the id.
    pub async fn set_up(&mut self, is_lost: bool) -> Result<bool, Problem> {
        let (is_enrolled, known) = (self.table != Table::Any, self.id.lock().clone());
        if is_lost {
            self.table = Table::Any;
        }
        // A table that replaces a lost one gets its id, so that every copy of every key file that names it stays good.
        let id = known.as_ref().and_then(|id| hex::decode(id).ok());
        let id = id.map_or("NULL".into(), |id| format!("'{}'", hex::encode(id)));
        let fresh = hex::encode(rand::random::<[u8; 16]>());
        // Of two that made it at once, one would fail. `IF NOT EXISTS` looks in only one schema, and could hide a table in the next.
        let making = format!(
            "SELECT pg_advisory_xact_lock(7400);
             DO $$ DECLARE label record; wanted text := {id}; BEGIN
                 IF to_regclass('lantern_anchors') IS NULL THEN {CREATE}; wanted := coalesce(wanted, '{fresh}'); END IF;
                 SELECT * INTO label FROM ({LABEL}) AS it;
                 IF label.id = '' THEN
                     EXECUTE format('COMMENT ON TABLE lantern_anchors IS %L',
                         concat_ws(' ', label.comment, 'lantern-anchor:' || coalesce(wanted, {PLACE})));
                 END IF;
             END $$;"
        );
        self.commit(&making, &self.key.clone()).await?;
        Ok(is_enrolled && *self.id.lock() != known)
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
        let stamp = stamp::next("lantern_anchors.swaps");
        let change = match expects.map(quoted) {
            // Only an expression in SET sees the very version that is replaced. The setting ends with the transaction.
            Some(expects) => format!(
                "UPDATE lantern_anchors SET head = {new},
                     swaps = {stamp} + (set_config('lantern.replaced', xmin::text, true) IS NULL)::int
                 WHERE (network, validator) = ({key}) AND head IN ({expects}, {new}) AND NOT {IS_FOREIGN};"
            ),
            None => format!(
                "INSERT INTO lantern_anchors VALUES ({key}, {new}, {})
                 ON CONFLICT (network, validator) DO UPDATE SET head = {new}, swaps = {stamp}
                 WHERE lantern_anchors.head = {new} OR CASE WHEN lantern_anchors.head IS NULL THEN {} ELSE {IS_FOREIGN} END;",
                stamp::next("0"),
                self.has_lineups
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

    /// Replaces the row, whatever it holds. Only an operator's command may.
    pub async fn overwrite(&mut self, row: Row) -> Result<(), Problem> {
        let key = &self.key;
        let mut change =
            format!("DELETE FROM lantern_anchors WHERE (network, validator) = ({key});");
        if row != Row::Empty {
            let head = row.head().map_or("NULL".into(), quoted);
            let stamp = stamp::next("0");
            change += &format!("INSERT INTO lantern_anchors VALUES ({key}, {head}, {stamp});");
        }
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

    /// Returns the row and a time. It knows of no enrolment from then on.
    pub async fn ask_with_time(&mut self) -> Result<(Row, WallTime), Problem> {
        let (row, answer) = self.commit("", &self.key.clone()).await?;
        let swaps: Option<i64> = answer.try_get("swaps")?;
        let time = match (row, swaps.unwrap_or(0).cast_unsigned()) {
            (Row::Empty | Row::Left, time) => WallTime(time),
            (_, stamp) => stamp::end(stamp),
        };
        Ok((row, time))
    }

    /// Replaces the row with a tombstone for the enrolments from before a time.
    pub async fn bury(&mut self, WallTime(before): WallTime) -> Result<(), Problem> {
        let change = format!(
            "INSERT INTO lantern_anchors VALUES ({}, NULL, {before})
             ON CONFLICT (network, validator) DO UPDATE SET head = NULL, swaps = {before};",
            self.key
        );
        self.run(&change).await.map(drop)
    }

    /// A statement that ends its transaction, unless the table is the key's. Plain SQL has no other way to raise an error.
    fn guard(&self) -> String {
        // Any number of tables may have no id.
        let id = self.id.lock().clone().filter(|id| !id.is_empty());
        let id = id.map_or("NULL".into(), |id| format!("'{}'", hex::encode(id)));
        let is_ours = |it: &str| format!("encode({it}::bytea, 'hex') = {id}");
        let key = &self.key;
        let has_row =
            format!("EXISTS (SELECT FROM lantern_anchors WHERE (network, validator) = ({key}))");
        let test = match self.table {
            Table::Any => return String::new(),
            Table::ById => is_ours("id"),
            Table::ByPlace => format!("id = '' AND {} AND {has_row}", is_ours(PLACE)),
            Table::ByRow => format!("{} OR {has_row}", is_ours("id")),
        };
        format!("SELECT 1 / count(*) FROM ({LABEL}) AS it WHERE {test};")
    }

    /// Commits `change`, and returns the row as that left it.
    async fn run(&mut self, change: &str) -> Result<(Row, RowVersions), Problem> {
        let key = self.key.clone();
        let (row, answer) = match self.commit(change, &key).await {
            // An empty row vouches for nothing, so a new table costs only a new life.
            Err(Problem::NoTable) if self.has_lineups => {
                self.set_up(false).await?;
                self.commit(change, &key).await?
            }
            outcome => outcome?,
        };
        let is_empty = row == Row::Left && self.has_lineups;
        Ok((if is_empty { Row::Empty } else { row }, versions(&answer)?))
    }

    /// The same, for the row that has this `key`, with the whole answer.
    async fn commit(&mut self, change: &str, key: &str) -> Result<(Row, PgRow), Problem> {
        let outcome = self.attempt(change, key).await;
        self.table = match (&outcome, self.table) {
            (Err(Problem::OtherTable), Table::ById) => Table::ByPlace,
            (Err(Problem::OtherTable), Table::ByPlace) => Table::ById,
            _ => return outcome,
        };
        self.attempt(change, key).await
    }

    /// The same, if the table is known as it last was. In `change`, [`IS_FOREIGN`] stands for that test.
    async fn attempt(&mut self, change: &str, key: &str) -> Result<(Row, PgRow), Problem> {
        let (guard, table) = (self.guard(), self.table);
        let id = match table {
            Table::ById | Table::ByPlace => "NULL::text".into(),
            _ => format!("(SELECT id FROM ({LABEL}) AS it)"),
        };
        // A table that has lost its id has been restored.
        let is_foreign = stamp::is_foreign(table == Table::ByPlace, self.has_lineups);
        let change = change.replace(IS_FOREIGN, &is_foreign);
        let statements = format!(
            "SET LOCAL statement_timeout = {}; {guard} {change}
             SELECT head, swaps, {id} AS id, {is_foreign} AS is_foreign, pg_is_in_recovery() AS is_standby,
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
            if let Some(id) = answer.try_get("id")? {
                *self.id.lock() = Some(id);
            }
            let answer = (read(&answer)?, answer);
            self.connection = Some(connection);
            Ok(answer)
        };
        match (tokio::time::timeout(TIMEOUT, exchange).await).map_err(|_| Problem::Silent)? {
            Err(Problem::NoTable) if table != Table::Any => Err(Problem::OtherTable),
            outcome => outcome,
        }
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
        (_, None) => Row::Empty,
        (None, Some(_)) => Row::Left,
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
