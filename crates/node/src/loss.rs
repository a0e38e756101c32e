//! `lantern recover`: an operator declares a restored store old.
//!
//! It loads the store as a start would, so that the operator sees which ledger it holds.

use crate::{
    Config, Error, Repair,
    files::{Files, record},
    hub::Hub,
    restore::{Replayed, replayed},
    salvage::{Salvage, read},
    witness::WitnessFile,
};
use lantern_protocol::ValidatorId;
use lantern_store::{LogReader, Store};
use lantern_validator_rules::Record;
use serde::Serialize;
use std::sync::Arc;

/// The ledger that a store holds by itself.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Holding {
    /// How many transfers it has settled.
    pub settled: u64,
    /// How many of those are in its checkpoint.
    pub checkpoint: u64,
}

impl Holding {
    fn of(Replayed { restore, .. }: &Replayed) -> Self {
        Self {
            settled: restore.settled(),
            checkpoint: restore.state().transfers,
        }
    }
}

/// What [`recover`] found and did.
#[derive(Debug)]
pub struct Recovered {
    /// Whose store it is.
    pub validator: ValidatorId,
    /// What was done about damage.
    pub repairs: Vec<Repair>,
    /// Its ledger. There is none if blobs of its checkpoint must first come from a peer.
    pub holding: Option<Holding>,
}

/// Declares that the store may be an old copy, so that the next start recovers.
pub fn recover(config: &Config) -> Result<Recovered, Error> {
    let files = Files::load(config)?;
    let store = Arc::new(Store::lock_existing(files.setup.clone())?);
    let mut salvage = Salvage::new(config, &store);

    let (snapshot, log) = salvage.open()?;
    let began_empty = snapshot.is_none() && has_never_voted(log.reader());
    drop(log);

    // This comes first, so that it holds whatever follows. A cut says it again.
    record(&store, &Record::Suspect)?;
    if began_empty && salvage.repairs.is_empty() && store.set_aside()?.is_empty() {
        return Err(Error::BeganEmpty(config.store.clone()));
    }
    let holding = match load(config, &files, &store, &mut salvage) {
        Err(Error::BlobLost) => None,
        loaded => Some(Holding::of(&loaded?)),
    };
    Ok(Recovered {
        validator: files.identity.me,
        repairs: salvage.repairs,
        holding,
    })
}

/// Whether a log is still in the recovery that it began with. A start makes such a store if its volume is not mounted.
fn has_never_voted(log: &LogReader) -> bool {
    log.held().all(|index| match read(log, index) {
        None | Some(Record::Founded) => false,
        Some(Record::Recovery(state)) => state.is_recovering(),
        Some(_) => true,
    })
}

fn load(
    config: &Config,
    files: &Files,
    store: &Arc<Store>,
    salvage: &mut Salvage,
) -> Result<Replayed, Error> {
    let network = files.identity.network.clone();
    let hub = Arc::new(Hub::new(config.clone(), network, WitnessFile::none()));
    replayed(&hub, store, &files.identity, 0, salvage)
}
