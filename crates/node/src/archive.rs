//! An archive is pruned only on its operator's word, and never because its settings were replaced.
//!
//! So the store remembers what it is, by the name of an empty file. The settings can make it an archive, but only
//! renaming that file makes it an ordinary store again.

use crate::{Config, Error, hub::Hub};
use lantern_validator_rules::Validator;
use std::fs::File;

const ARCHIVE: &str = "archive";
const ORDINARY: &str = "not-an-archive";

/// Tells the operator of a hole in the archive, while an indexer or a vault may still have what it lacks.
pub(crate) fn report(hub: &Hub, validator: &Validator) {
    let (metrics, seeks) = (&hub.metrics.archive, validator.seeks_receipts());
    let sought = metrics.missing.set(seeks.into()) == 1;
    if seeks && !sought {
        tracing::warn!("this archive has missed receipts, and is fetching them from its peers");
    } else if sought && !seeks && validator.has_lost_receipts() {
        tracing::error!(
            "no peer has the rest of the receipts that this archive may have missed; check that an indexer or a vault has them"
        );
        metrics.missed_at.set((hub.now().wall / 1_000) as i64);
    }
}

/// Fails if these settings would prune an archive.
pub(crate) fn check(config: &Config) -> Result<(), Error> {
    let marker = config.store.join(ARCHIVE);
    if !config.archive && marker.is_file() {
        return Err(Error::Archive(marker, ORDINARY));
    }
    Ok(())
}

/// Marks the store whose log takes `log_bytes`, before anything is pruned or wiped. It `is_overdue` if it has never
/// been pruned, and is too long for these settings.
pub(crate) fn mark(config: &Config, log_bytes: u64, is_overdue: bool) -> Result<(), Error> {
    // A store from before there were marks was an archive if it holds more than an ordinary one would have kept.
    let is_archive = config.budget().is_none_or(|budget| {
        !config.store.join(ORDINARY).exists() && (is_overdue || log_bytes > budget)
    });
    let marker = config
        .store
        .join(if is_archive { ARCHIVE } else { ORDINARY });
    if !marker.exists() {
        let made = File::create(&marker).and_then(|file| file.sync_all());
        made.and_then(|()| File::open(&config.store)?.sync_all())
            .map_err(|error| lantern_store::Error::of(&marker, error))?;
    }
    check(config)
}
