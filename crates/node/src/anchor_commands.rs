//! What an operator can do with an anchor: set it up, look at it, and found a store with it.

use crate::{
    Config, Error, Problem,
    database::Database,
    files::{Files, record},
    former, home,
};
use lantern_store::Store;
use lantern_validator_rules::{
    LogIndex, Record,
    anchor::{Mark, Row},
};
use serde::Serialize;
use std::time::Duration;

/// A holder swaps its row every second.
const WATCH: Duration = Duration::from_millis(2_500);

/// What an anchor holds for a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "row")]
pub enum Inspection {
    /// Nothing.
    Empty,
    /// A row that a restore or a failover has brought there.
    Restored,
    /// The head of a log.
    Held {
        /// How long that log is.
        records: u64,
        /// Whether a process is moving the row.
        is_live: bool,
    },
}

fn named(files: &Files) -> Result<Database, Problem> {
    files
        .anchor
        .as_ref()
        .map(Database::another)
        .ok_or(Problem::Unnamed)
}

/// Makes the anchor's table, and checks that its server is fit. Returns the anchor's name.
pub async fn set_up(config: &Config) -> Result<String, Error> {
    let mut database = named(&Files::load(config)?)?;
    database.set_up().await?;
    Ok(database.address())
}

/// Checks that the anchor takes writes, and watches the key's row for a moment. Returns the anchor's name too.
pub async fn inspect(config: &Config) -> Result<(String, Inspection), Error> {
    let mut database = named(&Files::load(config)?)?;
    let before = database.rehearse().await?;
    tokio::time::sleep(WATCH).await;
    let inspection = match database.ask(None).await? {
        Row::Empty => Inspection::Empty,
        Row::Restored(_) => Inspection::Restored,
        row @ Row::Held(head, _) => Inspection::Held {
            records: head.index(),
            is_live: row != before,
        },
    };
    Ok((database.address(), inspection))
}

/// Checks that `lantern init` may go on, before it changes anything. Returns the anchor, if there is one.
pub(crate) async fn may_found(config: &Config, files: &Files) -> Result<Option<Database>, Error> {
    let is_test = files.identity.network.genesis().test;
    files.check_anchor_is_chosen(config)?;
    let Ok(mut database) = named(files) else {
        return Ok(None);
    };
    // A test network may be founded again.
    if database.ask(None).await? != Row::Empty && !is_test {
        return Err(Problem::HasRun.into());
    }
    Ok(Some(database))
}

/// Vouches for a store that is known to be whole. Returns the end of its log.
pub(crate) async fn found(
    config: &Config,
    files: &Files,
    store: &Store,
    database: &mut Database,
) -> Result<u64, Error> {
    home::mark(&config.store)?;
    former::note(config, files)?;
    let mark = Mark::founding(rand::random());
    let head = mark.head_at(LogIndex(record(store, &Record::Anchor(mark))?));
    let end = record(store, &mark.founding_keeper(&database.address()))?;
    database.overwrite(head).await?;
    Ok(end)
}
