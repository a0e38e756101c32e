//! Filling holes from a [vault](lantern_vault).
//!
//! A hole lies after the last checkpoint that was proved, so its parcel was most likely made after that checkpoint's time.
//! Those hours are read first. But a parcel's time is only its maker's clock, so while holes remain, the earlier hours are
//! read too, from the latest back.
//!
//! Each vault has a task of its own, and each entry is verified. So a vault that is forged or damaged wastes only that task's time.

use crate::{
    audit::Checkpoints, blocking::blocking, intake::Intake, position, shared::Lacking as _,
};
use futures_util::{StreamExt as _, stream};
use lantern_protocol::{Digest, Millis};
use lantern_vault::{Hour, Parcel, ParcelName, Splicer, Vault, VaultError};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// How long between tries. Most holes are only entries that are still on their way from a validator.
const PAUSE: Duration = Duration::from_secs(2);

/// Parcels may still come for an hour this long after it has ended.
const OPEN_FOR: Millis = 3_600_000;

/// A damaged parcel may be put right. It is read again after an eighth of the time since it was found, or this if that is less.
const LONGEST_WAIT: Duration = Duration::from_secs(3_600);

/// How many parcels are fetched and verified at once.
const PARCELS_AT_ONCE: usize = 4;

pub struct Import {
    intake: Arc<Intake>,
    checkpoints: Arc<Checkpoints>,
    vault: Vault,
    /// The parcels that have been read, of the hours that are not finished.
    read: BTreeMap<Hour, BTreeSet<ParcelName>>,
    /// The hours that are over, and of which every parcel has been read, each with a hash of its listing.
    finished: BTreeMap<Hour, Digest>,
    /// Those that have yet to be listed again in this round.
    to_list_again: Vec<Hour>,
    /// When each damaged parcel was found so, and when it is to be read again.
    damaged: BTreeMap<ParcelName, (Instant, Instant)>,
}

/// What came of reading a parcel.
enum Reading {
    Done,
    Damaged,
    Failed,
}

impl Import {
    pub fn new(intake: Arc<Intake>, checkpoints: Arc<Checkpoints>, vault: Vault) -> Self {
        Self {
            intake,
            checkpoints,
            vault,
            read: BTreeMap::new(),
            finished: BTreeMap::new(),
            to_list_again: Vec::new(),
            damaged: BTreeMap::new(),
        }
    }

    pub async fn run(mut self) -> Infallible {
        loop {
            sleep(PAUSE).await;
            if self.intake.missing() > 0
                && let Err(error) = self.fill().await
            {
                tracing::warn!("cannot fill holes from a vault: {error}");
            }
        }
    }

    async fn fill(&mut self) -> Result<(), VaultError> {
        let proved = self.checkpoints.last_proof();
        let since = Hour::of(proved.map_or(0, |proved| proved.milestone().time));
        let mut earlier = self.vault.hours().await?;
        if earlier.is_empty() {
            tracing::warn!("a vault holds nothing of this network");
        }
        self.reopen_if_changed().await;
        earlier.retain(|hour| !self.finished.contains_key(hour));
        let likely = earlier.split_off(earlier.partition_point(|hour| *hour < since));

        for hour in likely {
            self.read_hour(hour).await;
        }
        // The parcel that is wanted may be yet to come, so this goes only one hour further back in each try.
        for hour in earlier.into_iter().rev() {
            if self.read_hour(hour).await > 0 {
                break;
            }
        }
        Ok(())
    }

    /// Lists one finished hour again. An old hour gains parcels when the vault is copied back from a backup.
    async fn reopen_if_changed(&mut self) {
        if self.to_list_again.is_empty() {
            self.to_list_again.extend(self.finished.keys().cloned());
        }
        if let Some(hour) = self.to_list_again.pop()
            && let Ok(names) = self.vault.parcels(&hour).await
            && self.finished.get(&hour) != Some(&hash_of(&names))
        {
            self.finished.remove(&hour);
        }
    }

    /// Takes in the parcels of `hour` that are unread, while there are holes. Returns how many it has read.
    async fn read_hour(&mut self, hour: Hour) -> usize {
        let (intake, vault) = (&self.intake, &self.vault);
        if intake.missing() == 0 {
            return 0;
        }
        let is_over = hour < Hour::of(position::now().saturating_sub(OPEN_FOR));
        let mut unread = match vault.parcels(&hour).await {
            Ok(names) => names,
            Err(error) => {
                tracing::warn!("cannot list an hour of a vault: {error}");
                return 0;
            }
        };
        let listing = hash_of(&unread);
        let read = self.read.entry(hour.clone()).or_default();
        unread.retain(|name| !read.contains(name));

        let wanted = unread.len();
        let now = Instant::now();
        unread.retain(|name| self.damaged.get(name).is_none_or(|(_, due)| *due <= now));
        let taken = stream::iter(unread)
            .take_while(|_| std::future::ready(intake.missing() > 0))
            .map(|name| async move { (take_in(intake, vault, &name).await, name) })
            .buffered(PARCELS_AT_ONCE);
        let before = read.len();
        for (reading, name) in taken.collect::<Vec<_>>().await {
            let found = self.damaged.remove(&name).map_or(now, |(found, _)| found);
            let due = now + LONGEST_WAIT.min((now - found) / 8);
            match reading {
                Reading::Done => _ = read.insert(name),
                Reading::Damaged => _ = self.damaged.insert(name, (found, due)),
                Reading::Failed => {}
            }
        }

        let count = read.len() - before;
        if is_over && count == wanted {
            self.read.remove(&hour);
            self.finished.insert(hour, listing);
        }
        count
    }
}

fn hash_of(names: &[ParcelName]) -> Digest {
    let lines = BTreeSet::from_iter(names.iter().map(|name| format!("{name}\n")));
    Digest::of(&[String::from_iter(lines).as_bytes()])
}

/// Takes in each entry of a parcel that verifies.
async fn take_in(intake: &Arc<Intake>, vault: &Vault, name: &ParcelName) -> Reading {
    intake.room().await;
    let parcel: Parcel = match vault.get(name).await {
        Ok(parcel) => parcel,
        Err(error) => {
            tracing::warn!("cannot read a parcel: {error}");
            return match error {
                VaultError::NotAParcel(_) => Reading::Damaged,
                _ => Reading::Failed,
            };
        }
    };

    let decode = move || {
        let mut splices = Vec::new();
        let entries = Vec::from_iter(parcel.entries(&mut splices).map(Result::ok));
        (entries, splices)
    };
    let (entries, splices) = blocking(decode).await;
    let count = entries.len() + splices.len();
    let mut sound = (intake.add_sound(entries.into_iter().flatten().collect())).await;

    // One at a time, since each may come to a thousand times its size.
    let mut splicer = Splicer::new(vault, name);
    for splice in splices {
        intake.room().await;
        match splicer.entry(splice).await {
            Ok(None) => {}
            Ok(Some(entry)) => {
                if intake.add_sound(vec![entry]).await > 0 {
                    sound += 1;
                    splicer.patience.note_sound();
                }
            }
            Err(error) => tracing::debug!(parcel = %name, "cannot read what it refers to: {error}"),
        }
    }
    if sound < count {
        tracing::warn!(parcel = %name, entries = count - sound, "a vault holds entries that do not verify");
        return Reading::Damaged;
    }
    Reading::Done
}
