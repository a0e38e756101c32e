//! What becomes of a damaged store: it keeps what it can use, sets the rest aside, and recovers.
//!
//! The log is cut before the first record that cannot be replayed. That leaves an old disk, whose certificates are true and
//! whose locks can only refuse more. It is declared old in the same step, so no accident lets it vote before it has recovered.
//! Nothing is deleted, since this may be the last copy of the ledger, as when it is the only backup.

use crate::{Config, Error, archive, disk::mend};
use lantern_protocol::{ProvedRoster, decode, encode};
use lantern_store::{Error as StoreError, Log, LogReader, Store};
use lantern_validator_rules::{Record, Snapshot, Testimony, UNKNOWN_RECEIPTS};
use serde::Serialize;
use std::{fmt, ops::RangeInclusive, path::PathBuf};

/// What was done about one piece of damage.
#[derive(Clone, Debug, Serialize)]
pub struct Repair {
    /// What was wrong.
    pub damage: String,
    /// The checkpoint was kept, and the log before this record. With none, the store began again.
    pub kept_until: Option<u64>,
    /// Where the rest is, if there was any.
    pub set_aside: Option<PathBuf>,
}

impl fmt::Display for Repair {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}. ", self.damage)?;
        match self.kept_until {
            Some(end) => write!(
                out,
                "The checkpoint is kept, and the log before record {end}."
            )?,
            None => write!(out, "The store begins again, empty.")?,
        }
        (self.set_aside.iter()).try_for_each(|it| write!(out, " The rest is in {}.", it.display()))
    }
}

/// Opens one store, and remembers what that took.
pub(crate) struct Salvage<'a> {
    config: &'a Config,
    store: &'a Store,
    /// What the witness says of the log.
    pub testimony: Testimony,
    pub repairs: Vec<Repair>,
}

impl<'a> Salvage<'a> {
    pub fn new(config: &'a Config, store: &'a Store) -> Self {
        Self {
            config,
            store,
            testimony: Testimony::Nothing,
            repairs: Vec::new(),
        }
    }

    /// The snapshot, and a log that goes on from it.
    pub fn open(&mut self) -> Result<(Option<Snapshot>, Log), Error> {
        let snapshot = match self.snapshot() {
            // Nothing says whose log this is, or what it is to be replayed on.
            Err(damage @ StoreError::Damaged { .. }) => {
                self.repair(&damage, |store| Ok((None, store.start_afresh()?)))?;
                self.snapshot()?
            }
            snapshot => snapshot?,
        };

        let covered = snapshot.as_ref().map_or(0, |snapshot| snapshot.covered);
        let log = match self.log_from(covered) {
            Err(damage @ StoreError::Damaged { .. }) => {
                self.cut(&damage, covered..=u64::MAX)?;
                self.log_from(covered)?
            }
            log => log?,
        };
        Ok((snapshot, log))
    }

    /// Makes the log end as late in `ends` as it can, and declares it old.
    pub fn cut(&mut self, damage: &StoreError, ends: RangeInclusive<u64>) -> Result<(), Error> {
        let mut records = vec![encode(&Record::Suspect), encode(&Record::Cut)];
        records.extend(self.config.archive.then(|| encode(&UNKNOWN_RECEIPTS)));
        self.repair(damage, |store| {
            let (end, set_aside) = store.cut_log(ends, &records)?;
            Ok((Some(end), set_aside))
        })
    }

    fn repair(
        &mut self,
        damage: &StoreError,
        act: impl FnOnce(&Store) -> Result<(Option<u64>, Option<PathBuf>), StoreError>,
    ) -> Result<(), Error> {
        archive::mark(self.config, self.store.log_bytes()?, false)?;
        let (kept_until, set_aside) = act(self.store)?;
        let repair = Repair {
            damage: damage.to_string(),
            kept_until,
            set_aside,
        };
        tracing::error!(%repair, "the store cannot be trusted, so this validator recovers from its peers");
        self.repairs.push(repair);
        Ok(())
    }

    fn snapshot(&self) -> Result<Option<Snapshot>, StoreError> {
        mend(self.store)?;
        let bytes = self.store.snapshot()?;
        let snapshot = (!bytes.is_empty()).then(|| decode(&bytes)).transpose();
        snapshot.map_err(|_| StoreError::damaged(&self.config.store, "its base is malformed"))
    }

    fn log_from(&self, covered: u64) -> Result<Log, StoreError> {
        // No vote rests on a record beyond what the witness saw synced, which is all that the watermark is for.
        if let Testimony::Seen { synced, .. } = self.testimony
            && self.store.mend_watermark(synced.index)?
        {
            tracing::error!("the log's `watermark` was damaged, and is restored; check the disk");
        }
        let problem = "its log ends before its checkpoint";
        Some(self.store.open_log()?)
            .filter(|log| log.end() >= covered)
            .ok_or_else(|| StoreError::damaged(&self.config.store, problem))
    }
}

/// The record at `index`, if it can be read.
pub(crate) fn read(log: &LogReader, index: u64) -> Option<Record> {
    decode(log.read(index..index + 1).ok()?.first()?).ok()
}

/// The rosters that can be read `from` an index on, with no ledger.
pub(crate) fn rosters_from(log: &LogReader, from: u64) -> impl Iterator<Item = Box<ProvedRoster>> {
    (from..log.held().end).filter_map(|index| match read(log, index)? {
        Record::Roster(proved) => Some(proved),
        _ => None,
    })
}
