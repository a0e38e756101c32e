//! What an operator does about lost disks: declare a restored store old, and give up a recovery that can never end.
//!
//! Both load the store as a start would, so that the operator sees which ledger it holds.

use crate::{
    Config, Error, Repair,
    farewell::Holdings,
    files::{Files, LARGEST_SEGMENT, record},
    hub::Hub,
    restore::{Replayed, replayed},
    salvage::{Salvage, read, rosters_from},
    witness::WitnessFile,
    writer,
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

/// A recovery that could be given up. Its store is locked meanwhile.
pub struct Loss {
    /// Whose store it is.
    pub validator: ValidatorId,
    /// The ledger that it would go on from, with whatever its peers have.
    pub holding: Holding,
    loaded: Replayed,
    accepting: Record,
}

impl Loss {
    /// Fails unless a recovery is under way, and the ledger has all that the store's folder could give it.
    pub async fn weigh(config: &Config) -> Result<Self, Error> {
        let files = Files::load(config)?;
        let store = Arc::new(Store::lock_existing(files.setup.clone())?);
        check_nothing_forks(config, &files, &store).await?;
        let loaded = match load(config, &files, &store, &mut Salvage::new(config, &store)) {
            Err(Error::BlobLost) => return Err(Error::NoLedger),
            loaded => loaded?,
        };
        if let Some(folder) = store.set_aside()?.pop() {
            return Err(Error::SetAside(folder));
        }

        let log = &loaded.storage.log;
        let accepting = Record::accepting_loss(log.held().rev().map_while(|at| read(log, at)));
        Ok(Self {
            validator: files.identity.me,
            holding: Holding::of(&loaded),
            accepting: accepting.ok_or(Error::NotRecovering)?,
            loaded,
        })
    }

    /// Turns the recovery into a doubt, in which others that doubt count too.
    pub fn accept(mut self) -> Result<(), Error> {
        for record in self.rosters().iter().chain([&self.accepting]) {
            writer::append(&mut self.loaded.log, record);
        }
        Ok(self.loaded.log.sync()?)
    }

    /// Each checkpoint logs the rosters again, but a backup's log may end before that. No peer may have them, so they are
    /// taken from the time of the checkpoint before.
    fn rosters(&self) -> Vec<Record> {
        let (log, network) = (&self.loaded.storage.log, &self.loaded.storage.hub.network);
        let reach = (network.parameters().checkpoint_bytes.max(LARGEST_SEGMENT)).saturating_mul(5);
        let recent = (log.held().rev()).take_while(|&index| log.bytes_from(index) <= reach);
        let from = recent.last().unwrap_or(log.held().end);
        Vec::from_iter(rosters_from(log, from).map(Record::Roster))
    }
}

/// A checkpoint that was given up stays valid, and a backup or an old machine can bring it back over later payments. So a real
/// network gives none up: every quorum must include a peer that still votes.
async fn check_nothing_forks(config: &Config, files: &Files, store: &Store) -> Result<(), Error> {
    let network = &files.identity.network;
    if network.genesis().test {
        return Ok(());
    }
    let peers = files.peers(config, store, Some(&files.identity.key))?;
    let voters = Holdings::ask(files, &peers).await.voters;
    let needed = network.size() - network.quorum() + 1;
    match voters >= needed {
        true => Ok(()),
        false => Err(Error::MayFork { voters, needed }),
    }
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
