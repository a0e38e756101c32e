//! What can be wrong with an anchor, as an operator is told it.

use std::time::Duration;

/// A request that takes longer, with any connecting, is given up and sent again. The server gives it up too, or they would pile up.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);

const UNDEFINED_TABLE: &str = "42P01";
const READ_ONLY: &str = "25006";

/// Why an anchor cannot be used. None of these shows the URL, which may hold a password.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Problem {
    #[error(
        "on a real network, set `anchor` to the URL of a PostgreSQL database on another machine. \
         Or set anchor = \"none\": each reboot then waits for peers, and a snapshot of memory could make it vote twice"
    )]
    Unchosen,
    #[error("`anchor` must be \"none\", or a URL such as postgres://USER@HOST/DATABASE: {0}")]
    Malformed(sqlx::Error),
    #[error("the settings name no anchor; set `anchor` to the URL of a PostgreSQL database")]
    Unnamed,
    #[error(
        "the anchor shows that this key has run, so it must not be given a new store by `lantern init`; just start, and it recovers"
    )]
    HasRun,
    #[error(
        "the anchor is on this machine, so a snapshot could take it back with the disk; use another machine"
    )]
    SameMachine,
    #[error("the anchor is a standby or is read-only; name the primary server")]
    Standby,
    #[error(
        "the table lantern_anchors is unlogged or temporary, so a crash would empty it; run ALTER TABLE lantern_anchors SET LOGGED"
    )]
    Unlogged,
    #[error(
        "the anchor has {0} = off, so a power cut could lose what it has confirmed; set that on"
    )]
    Unsynced(&'static str),
    #[error("the anchor has no table; run `lantern anchor setup`")]
    NoTable,
    #[error("the row in lantern_anchors is malformed; delete it, and the validator asks its peers")]
    MalformedRow,
    #[error("its URL is damaged in the store, or was sealed under another key")]
    Forgotten,
    #[error("its row has got further than this store")]
    Ahead,
    #[error("the anchor did not answer within {} s", TIMEOUT.as_secs())]
    Silent,
    #[error("the anchor failed: {0}")]
    Failed(sqlx::Error),
}

impl From<sqlx::Error> for Problem {
    fn from(error: sqlx::Error) -> Self {
        let code = error.as_database_error().and_then(|error| error.code());
        match code.as_deref() {
            Some(UNDEFINED_TABLE) => Self::NoTable,
            Some(READ_ONLY) => Self::Standby,
            _ => Self::Failed(error),
        }
    }
}
