//! What can be wrong with an anchor, as an operator is told it.

use std::time::Duration;

/// A request that takes longer, with any connecting, is given up and sent again. The server gives it up too, or they would pile up.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);

const DIVISION_BY_ZERO: &str = "22012";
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
        "this key is enrolled in the anchor {0}, and must not run without it; name that in `anchor`, or see `lantern anchor leave`. \
         If the network has opened version 2 of the rules, run `lantern roster fetch` instead"
    )]
    Elsewhere(String),
    #[error(
        "this network runs version 2 of the rules, which needs no such command; nothing has changed. To add, change or drop an \
         anchor, edit `anchor` in the settings, and restart the validator"
    )]
    Obsolete,
    #[error(
        "this store is enrolled in an anchor, but the key file names none, and no peer shows that the key has left. If it has, start \
         again once peers answer. If the key file is from before that, name the anchor in `anchor`, and run `lantern anchor enrol`. \
         To do without it, name it and run `lantern anchor leave`, or add --lost if it is gone for good"
    )]
    OldKeyFile,
    #[error(
        "this key is not enrolled in the anchor {0}; stop the validator, and run `lantern anchor enrol`. If the network has \
         opened version 2 of the rules, run `lantern roster fetch` instead"
    )]
    Unenrolled(String),
    #[error(
        "a build from before 0.2.0 enrolled this key file, so nothing bars the key's files for earlier anchors; nothing has changed. \
         While peers are up, run `lantern anchor leave` and `lantern anchor enrol`. Then give each standby the new key file"
    )]
    Undated,
    #[error(
        "this key has left its anchor, so this key file is an old copy; replace it and the `anchor` setting with the current ones. \
         If `lantern anchor leave` did not finish, run that again"
    )]
    Left,
    #[error(
        "peers hold an enrolment of this key that this row does not show, so it may be in another anchor; nothing has changed. \
         Use the current key file and `anchor` setting. If these are current, let the validator vote once more first. \
         If there are none, end every other process with this key, and add --lost"
    )]
    OtherEnrolment,
    #[error(
        "a process with this key moves the row, or answers at the validator's address; nothing has changed. \
         End it first, and use its key file and `anchor` setting"
    )]
    StillRuns,
    #[error(
        "peers hold an enrolment of this key that is later than this machine's clock; nothing has changed, so check the clock"
    )]
    EnrolledLater,
    #[error(
        "the anchor shows that this key has run, so it must not be given a new store by `lantern init`; just start, and it recovers"
    )]
    HasRun,
    #[error(
        "only {answered} peers answer, of the {needed} that must hear that this key has left, and that its recovery needs; \
         nothing has changed, so leave once they are up"
    )]
    FewPeers { answered: usize, needed: usize },
    #[error(
        "peers stopped answering before enough had heard that this key has left; run `lantern anchor leave` again"
    )]
    Untold,
    #[error(
        "fewer than {0} peers show that this key has left its last anchor, so a key file for that could still vote; nothing has changed. \
         Once they are up, run `lantern anchor leave --lost`, and enrol again"
    )]
    LeavingUnheard(usize),
    #[error(
        "this key's peers or its store hold an enrolment that has not ended, and it may be in another anchor; nothing has changed. \
         End every other process with this key, run `lantern anchor leave --lost` while peers are up, and enrol again"
    )]
    NeverLeft,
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
    #[error("the anchor has no table, or one with no id; run `lantern anchor setup`")]
    NoTable,
    #[error(
        "the table lantern_anchors is missing here, or is not the one that this key was enrolled in; check the URL's role and \
         its search_path. If that table is gone for good, or this is that table, end every other process with this key, run \
         `lantern anchor setup --lost`, and start again"
    )]
    OtherTable,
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
            Some(DIVISION_BY_ZERO) => Self::OtherTable,
            Some(READ_ONLY) => Self::Standby,
            _ => Self::Failed(error),
        }
    }
}
