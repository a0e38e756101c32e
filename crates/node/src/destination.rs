//! The vault that the settings name, and whether it is there at a start.

use crate::{Config, Error};
use lantern_protocol::{Network, ValidatorId};
use lantern_store::Store;
use lantern_vault::{Access, Vault};
use std::{fs, time::Duration};
use tokio::time::timeout;

/// A write that takes this long counts as failing. It is still waited for, since each new one would hang another thread.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

/// The file in the store that names the vault that has had a parcel, or is empty if none has.
pub(crate) const MARKER: &str = "copied-to";

/// The vault that a validator copies to.
#[derive(Clone)]
pub(crate) struct Destination {
    pub vault: Vault,
    pub me: ValidatorId,
}

impl Destination {
    /// The one that `config` names, if any. This fails for wrong settings, but not for a vault that is away.
    pub fn of(config: &Config, network: &Network, me: ValidatorId) -> Result<Option<Self>, Error> {
        let open = |address| Vault::open(address, network.id(), Access::Write);
        let vault = config.vault().map(open).transpose()?;
        Ok(vault.map(|vault| Self { vault, me }))
    }

    /// A folder that this store has never copied to must be there. Otherwise a slip in the settings would show only when the
    /// first segment closes, which can take days. A test network is only warned.
    pub async fn check_is_there(config: &Config, network: &Network) -> Result<(), Error> {
        let Some(vault) = config.vault().cloned() else {
            return Ok(());
        };
        let known = fs::read_to_string(config.store.join(MARKER)).ok();
        // A volume that hangs is there.
        let look = tokio::task::spawn_blocking(move || vault.check_is_there(known.as_deref()));
        match timeout(PATIENCE, look).await {
            Ok(Ok(Err(error))) if network.genesis().test => tracing::warn!("{error}"),
            Ok(Ok(found)) => found?,
            _ => {}
        }
        Ok(())
    }

    /// A store of `619b9194` does not say where it copied to, so a new folder looks like one that is not mounted. The operator
    /// who upgrades it must settle that at once. Otherwise votes would stop much later, perhaps at many validators together.
    pub async fn check_at_upgrade(&self, config: &Config, store: &Store) -> Result<(), Error> {
        let has_copied = store.bookmark()?.is_some_and(|needs| needs.end > 0);
        if has_copied && !config.store.join(MARKER).exists() {
            timeout(PATIENCE, self.vault.check_is_mounted())
                .await
                .unwrap_or(Ok(()))?;
        }
        Ok(())
    }
}
