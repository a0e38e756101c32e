//! Giving up a recovery that can never end, since more than `f` disks were lost at once.

use crate::{
    Config, Error,
    disk::mend,
    files::{Files, record},
};
use lantern_protocol::{ValidatorId, decode};
use lantern_store::Store;
use lantern_validator_rules::Record;

/// Turns the recovery that is under way into a doubt, in which others that doubt count too. Returns the validator's id.
pub fn accept_loss(config: &Config) -> Result<ValidatorId, Error> {
    let files = Files::load(config)?;
    let store = Store::lock_existing(files.setup)?;
    mend(&store)?;
    let log = store.open_log()?;
    let read = |index| decode(log.reader().read(index..index + 1).ok()?.first()?).ok();
    let accepting = Record::accepting_loss(log.reader().held().rev().map_while(read));
    drop(log);
    record(&store, &accepting.ok_or(Error::NotRecovering)?)?;
    Ok(files.identity.me)
}
