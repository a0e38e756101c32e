//! The beginning and the end of a key that takes part in a handover.

use crate::{Config, Error, enrolment, files::Files, process::found};
use lantern_net::{FileError, KeyFile, NetworkFolder};
use lantern_protocol::ValidatorId;
use lantern_store::Store;
use std::fs;

/// Makes a key that is to take `seat`, and its store. The two are made together, since only a key that has never voted may
/// take over from its predecessors.
pub async fn found_newcomer(config: &Config, seat: ValidatorId) -> Result<(), Error> {
    let is_test = NetworkFolder::load_genesis(&config.network)?.genesis().test;
    KeyFile::generate(is_test)
        .for_seat(seat)
        .create(&config.key)?;
    let founded = async { found(config, Files::load(config)?).await }.await;
    if founded.is_err() {
        delete_key(config)?;
    }
    founded.map(drop)
}

/// Ends a stopped validator's key for good: its anchor gets a tombstone, and its file is deleted.
pub async fn retire(config: &Config) -> Result<(), Error> {
    let files = Files::load(config)?;
    if files.enrolled_in.is_some() {
        enrolment::leave(config, false).await?;
    }
    let _stopped = Store::lock(files.setup)?;
    delete_key(config)
}

fn delete_key(config: &Config) -> Result<(), Error> {
    Ok(fs::remove_file(&config.key).map_err(|error| FileError::new(&config.key, error))?)
}
