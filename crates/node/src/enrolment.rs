//! What an operator can do with an anchor: set it up, enrol a key in it, look at it, and leave it.
//!
//! The key file names its anchor, so that the key cannot run without it. That name is written first and removed last. So a
//! command that is killed leaves at worst an empty row or a tombstone, and neither vouches for anything.
//!
//! Under version 2 of the rules a key is tied to no anchor, and only setting up and looking are left.

use crate::{
    Config, Error, Problem,
    database::Database,
    disk::mend,
    farewell::Holdings,
    files::{Files, declare_alone, declare_old, declare_unanchored, record},
    former, home,
    salvage::{Salvage, read},
    system::now,
};
use lantern_net::KeyFile;
use lantern_protocol::{Millis, Position, Protocol, decode, time::WallTime};
use lantern_store::{Log, Store};
use lantern_validator_rules::{
    LogIndex, Record, Testimony,
    anchor::{Mark, Row, Standing},
    end_of_log, farewell, hearers_needed, is_leaving_held, last_leaving, standing_at_enrolment,
};
use serde::Serialize;
use std::time::Duration;

/// A holder swaps its row every second.
const WATCH: Duration = Duration::from_millis(2_500);

/// What the next start will be, after [`enrol`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Enrolled {
    /// The key was enrolled already, and nothing has changed.
    Already,
    /// The witness showed that the store is whole, so it is an ordinary restart.
    Whole,
    /// Nothing showed that, so the validator will ask its peers.
    Unproved,
}

/// What an anchor holds for a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "row")]
pub enum Inspection {
    /// Nothing.
    Empty,
    /// A tombstone.
    Left,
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
/// An enrolled key takes another table only on its operator's word that its own `is_lost`.
pub async fn set_up(config: &Config, is_lost: bool) -> Result<String, Error> {
    let files = Files::load(config)?;
    if is_lost {
        files.check_has_enrolments()?;
    }
    let mut database = named(&files)?;
    if database.set_up(is_lost).await? {
        // A later leaving would lift the bar on a key file that is stale.
        database.name_table(&config.key, database.enrolled_after)?;
    }
    Ok(database.name())
}

/// Checks that the anchor takes writes, and watches the key's row for a moment. Returns the anchor's name too.
pub async fn inspect(config: &Config) -> Result<(String, Inspection), Error> {
    let mut database = named(&Files::load(config)?)?;
    let before = database.rehearse().await?;
    tokio::time::sleep(WATCH).await;
    let inspection = match database.ask(None).await? {
        Row::Empty => Inspection::Empty,
        Row::Left => Inspection::Left,
        Row::Restored(_) => Inspection::Restored,
        row @ Row::Held(head, _) => Inspection::Held {
            records: head.index(),
            is_live: row != before,
        },
    };
    Ok((database.name(), inspection))
}

/// Checks that `lantern init` may go on, before it changes anything. Returns the anchor, if there is one.
pub(crate) async fn may_found(config: &Config, files: &Files) -> Result<Option<Database>, Error> {
    let is_test = files.identity.network.genesis().test;
    files.check_not_enrolled_elsewhere()?;
    files.check_anchor_is_chosen(config)?;
    let Ok(mut database) = named(files) else {
        return Ok(None);
    };
    // A test network may be founded again.
    if database.ask(None).await? != Row::Empty && !is_test {
        return Err(Problem::HasRun.into());
    }
    if !files.has_lineups {
        database.check_has_id()?;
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
    let mark = Mark::enrolling(rand::random());
    let mut end = record(store, &Record::Anchor(mark))?;
    let row = Row::Held(mark.head_at(LogIndex(end)), 0);
    if files.identity.network.genesis().protocol() >= Protocol::LINEUPS {
        end = record(store, &mark.founding_keeper(&database.address()))?;
    }
    database.overwrite(row).await?;
    Ok(end)
}

/// Ties a stopped validator's key to the anchor in its settings.
pub async fn enrol(config: &Config) -> Result<(String, Enrolled), Error> {
    let files = Files::load(config)?;
    files.check_has_enrolments()?;
    let mut database = named(&files)?;
    let name = database.name();
    files.check_not_enrolled_elsewhere()?;
    let row = database.ask(None).await?;
    if files.enrolled_in.is_some() {
        return match row {
            Row::Left => Err(Problem::Left.into()),
            _ => Ok((name, Enrolled::Already)),
        };
    }

    database.check_has_id()?;
    let store = Store::lock(files.setup.clone())?;
    let mut witness = files.witness(config)?;
    let end = end_unless_damaged(&store)?;
    let leaving = leaving_to_follow(config, &files, &store, row).await?;

    let standing = end.map(|end| standing_at_enrolment(row, end, witness.testimony()));
    if standing == Some(Standing::Old) {
        declare_old(config, &store)?;
    }
    database.name_table(&config.key, Some(leaving))?;

    if standing == Some(Standing::Whole) {
        let end = found(config, &files, &store, &mut database).await?;
        witness.keep(Testimony::Word(end));
        return Ok((name, Enrolled::Whole));
    }
    if end.is_some() {
        record(
            &store,
            &Record::Anchor(Mark::enrolling_in_doubt(rand::random())),
        )?;
    }
    if row == Row::Left {
        database.overwrite(Row::Empty).await?;
    }
    Ok((name, Enrolled::Unproved))
}

/// The key's last leaving, if peers will bar every earlier key file by it. If this misses the last, the new one is barred too.
async fn leaving_to_follow(
    config: &Config,
    files: &Files,
    store: &Store,
    row: Row,
) -> Result<Millis, Error> {
    let network = &files.identity.network;
    let peers = files.peers(config, store, Some(&files.identity.key))?;
    let holdings = Holdings::ask(files, &peers).await;
    let past = OwnPast::read(config, files, store);

    let leaving = (past.leaving).max(holdings.unanchored.map_or(0, |it| it.attested));
    // With a row, this is an older copy of the key file. But a tenure does not name its anchor, so once the key has left one, the
    // row may be that one's.
    let is_copy = !matches!(row, Row::Empty | Row::Left) && leaving == 0;
    if !is_copy && (past.is_enrolled || holdings.show_enrolment()) {
        return Err(Problem::NeverLeft.into());
    }
    match is_leaving_held(network, &holdings.answers, leaving) {
        true => Ok(leaving),
        false => Err(Problem::LeavingUnheard(hearers_needed(network)).into()),
    }
}

/// What a key file and its store show of earlier anchors.
struct OwnPast {
    /// The `attested` that the last leaving has at least.
    leaving: Millis,
    /// Whether the store has an anchor that it has not left.
    is_enrolled: bool,
}

impl OwnPast {
    fn read(config: &Config, files: &Files, store: &Store) -> Self {
        let logged = Salvage::new(config, store).skim(|log, from| {
            let records = (from..log.held().end).filter_map(|index| read(log, index));
            Vec::from_iter(records.filter(|it| {
                matches!(
                    it,
                    Record::Tenures(_) | Record::Anchor(_) | Record::Unanchored(_)
                )
            }))
        });
        let last = logged.iter().rfind(|it| !matches!(it, Record::Tenures(_)));
        Self {
            is_enrolled: matches!(last, Some(Record::Anchor(_))),
            leaving: last_leaving(files.identity.me, logged, None).max(files.least_leaving),
        }
    }
}

/// Gives a stopped validator its operator's word that no other process runs with its key.
pub fn vouch_alone(config: &Config) -> Result<(), Error> {
    let files = Files::load(config)?;
    let store = Store::lock(files.setup.clone())?;
    let mut witness = files.witness(config)?;
    let end = end_unless_damaged(&store)?;

    // The record lengthens the log, which must not change what the witness shows.
    if end.is_some_and(|end| witness.testimony().exposes(end)) {
        declare_old(config, &store)?;
    }
    declare_alone(config, &store, now())?;
    let mut testimony = witness.testimony();
    if let Testimony::Word(index) | Testimony::Vouched(index, _) = &mut testimony
        && end.is_some_and(|end| end.index == *index)
    {
        *index += 1;
        witness.keep(testimony);
    }
    Ok(())
}

fn end_unless_damaged(store: &Store) -> Result<Option<Position>, Error> {
    match mend(store).and_then(|()| end_of(&store.open_log()?)) {
        Err(lantern_store::Error::Damaged { .. }) => Ok(None),
        end => Ok(Some(end?)),
    }
}

pub(crate) fn end_of(log: &Log) -> Result<Position, lantern_store::Error> {
    let mut failure = Ok(());
    let latest_first = log.reader().held().rev().map_while(|index| {
        let bytes = log.reader().read(index..index + 1);
        bytes.map_err(|error| failure = Err(error)).ok()
    });
    let end = end_of_log(
        log.end(),
        latest_first.filter_map(|it| decode(&it.concat()).ok()),
    );
    failure.map(|()| end)
}

/// What came of [`leave`].
#[derive(Clone, Debug, Serialize)]
pub struct Left {
    /// The anchor's name, unless the key file is from before enrolment too.
    pub anchor: Option<String>,
    /// Whether enough peers know that the key can recover on any store. Otherwise this store's next start tells them.
    pub peers_know: bool,
}

/// Frees a stopped validator's key from its anchor. A copy may have run until now, so the next start recovers.
/// If the anchor `is_lost`, it gets no tombstone, and no peer need answer, since theirs may be lost too.
pub async fn leave(config: &Config, is_lost: bool) -> Result<Left, Error> {
    let files = Files::load(config)?;
    files.check_has_enrolments()?;
    let store = Store::lock(files.setup.clone())?;
    let mut witness = files.witness(config)?;
    let needed = hearers_needed(&files.identity.network);
    let peers = files.peers(config, &store, Some(&files.identity.key))?;
    let mut holdings = Holdings::ask(&files, &peers).await;
    let (anchor, left_at) = match is_lost {
        true if still_runs(config, &files, &store).await? => return Err(Problem::StillRuns.into()),
        true => (files.enrolled_in.clone(), now()),
        false => {
            files.check_not_enrolled_elsewhere()?;
            let mut database = named(&files)?;
            let answered = holdings.answered();
            if answered < needed {
                return Err(Problem::FewPeers { answered, needed }.into());
            }
            (
                Some(database.name()),
                vacate(&mut database, &holdings).await?,
            )
        }
    };

    // With no witness, the recovery also waits out its whole quarantine.
    declare_unanchored(config, &store, left_at)?;
    witness.keep(Testimony::Nothing);
    let mut leaving = OwnPast::read(config, &files, &store).leaving;
    if let Some(farewell) = farewell(&holdings.answers, leaving, left_at) {
        // After going back a release, the next enrolment would take it for a copy's tenure.
        declare_alone(config, &store, WallTime(farewell.since))?;
        holdings = Holdings::tell(&files, &peers, farewell).await;
        leaving = farewell.attested;
    }
    let peers_know = holdings.freed() >= needed;
    if !peers_know && !is_lost {
        return Err(Problem::Untold.into());
    }
    KeyFile::set_left(&config.key, leaving)?;
    Ok(Left { anchor, peers_know })
}

async fn still_runs(config: &Config, files: &Files, store: &Store) -> Result<bool, Error> {
    let seats = files.seats(config, store, None)?;
    Ok(seats[usize::from(files.identity.me)]
        .connect()
        .await
        .is_ok())
}

/// Frees a `store` from before its key left an anchor, as after a restore or a cut. It then recovers. This is no operator's word,
/// and lifts no enrolment. So if the peers that answer here are wrong, the recovery is barred, as that of an empty store would be.
pub(crate) async fn follow_key(config: &Config, files: &Files, store: &Store) -> Result<(), Error> {
    let peers = files.peers(config, store, Some(&files.identity.key))?;
    if !Holdings::ask(files, &peers).await.show_leaving() {
        return Err(Problem::OldKeyFile.into());
    }
    tracing::error!("peers show that this store is from before its key left an anchor");
    declare_unanchored(config, store, WallTime::default())
}

/// Whether the `row` changes once more. One change may be the last swap of a process that has just ended.
async fn is_moving(database: &mut Database, row: Row) -> Result<bool, Problem> {
    tokio::time::sleep(WATCH).await;
    Ok(database.ask(None).await? != row)
}

/// Leaves a tombstone, unless there is one. Returns when the key left this anchor.
/// A tenure does not name its anchor, so only a row that was written after it shows that it is for this one.
async fn vacate(database: &mut Database, holdings: &Holdings) -> Result<WallTime, Problem> {
    let before = database.ask(None).await?;
    tokio::time::sleep(WATCH).await;
    let (row, left_at) = database.ask_with_time().await?;
    let now = now();
    match row {
        _ if row != before && is_moving(database, row).await? => Err(Problem::StillRuns),
        _ if holdings.show_move_since(database.enrolled_after) => Err(Problem::OtherEnrolment),
        Row::Left | Row::Empty if holdings.outlast(left_at) => Err(Problem::OtherEnrolment),
        Row::Left => Ok(left_at),
        _ if holdings.outlast(now) => Err(Problem::EnrolledLater),
        _ if holdings.outlast(left_at) => Err(Problem::OtherEnrolment),
        _ => database.bury(holdings.end().min(now)).await.map(|()| now),
    }
}
