//! The vault: a folder or an S3 bucket that keeps receipts after validators have pruned them.
//!
//! Validators put [parcels](Parcel) there, and indexers fill their holes from those. Nobody need trust a vault, since each
//! entry proves itself. `docs/history.md` is the guide.
//!
//! ```text
//! NETWORK/2027-01-08T12/1799411820000-7-4096    the hour and the time of the copy, the validator, and its first record
//! ```
//!
//! Nothing is ever changed or deleted. No name is used twice, so any number of validators may share a vault.

mod address;
mod keys;
mod listing;
mod packer;
mod parcel;
mod patience;
mod sharing;
mod splice;
mod splicer;
mod transport;

pub use address::VaultAddress;
pub use packer::Packer;
pub use parcel::Parcel;
pub use patience::Patience;
pub use splice::Splice;
pub use splicer::Splicer;

use address::Place;
use jiff::Timestamp;
use lantern_protocol::{Digest, Millis, ValidatorId};
use listing::Listing;
use object_store::{
    ObjectStore, ObjectStoreExt as _, RetryConfig,
    aws::{AmazonS3, Checksum},
    local::LocalFileSystem,
    path::Path,
};
use std::{env, path::PathBuf, sync::Arc};
use transport::Transport;

/// Why a vault cannot be used.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum VaultError {
    #[error(
        "a vault is a folder, or a URL of the form https://ENDPOINT/BUCKET[/PREFIX][?region=REGION][&keys=NAME]; \
         its keys belong in LANTERN_VAULT_KEY_ID and LANTERN_VAULT_SECRET"
    )]
    Malformed,
    #[error("a vault is a folder or a URL, but {0}")]
    NotAFolder(lantern_net::NotAPath),
    #[error(
        "the vault {} is no folder; make it, or mount it. A bucket's URL begins with https://, and the word for no vault is \"none\"",
        .0.display()
    )]
    Absent(PathBuf),
    #[error("set both {0} and {1}, for the vault")]
    NoKeys(String, String),
    #[error("{} is not there, though this validator may have copied to a vault; mount its volume, or if it is new or lost, make the folder", .0.display())]
    Unmounted(PathBuf),
    #[error("{0} holds a character that no key has")]
    OddKey(String),
    #[error("cannot list {}: {}", .0.display(), .1)]
    Unlisted(PathBuf, std::io::Error),
    #[error("cannot make the folder {0} in the vault: {1}")]
    Unwritable(String, std::io::Error),
    #[error("the listing of {0} is too long to be a vault's")]
    Endless(String),
    #[error("{0} is too large to be a parcel")]
    NotAParcel(String),
    #[error(transparent)]
    Http(#[from] reqwest::Error),
    #[error(transparent)]
    Store(#[from] object_store::Error),
}

/// What its user will do with a vault.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Only read it. With no keys, a bucket is taken to be public.
    Read,
    /// Add to it.
    Write,
}

/// One network's part of a vault.
#[derive(Clone)]
pub struct Vault {
    backend: Backend,
    root: Path,
}

#[derive(Clone)]
enum Backend {
    Folder(PathBuf),
    Bucket(Arc<AmazonS3>),
}

/// The parcels that were made in one hour, by their makers' clocks. Hours sort in order of time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hour(String);

impl Hour {
    /// The one that holds `time`.
    pub fn of(time: Millis) -> Self {
        let time = Timestamp::from_millisecond(time as i64).unwrap_or(Timestamp::MAX);
        Self(time.strftime("%Y-%m-%dT%H").to_string())
    }
}

/// Where a parcel is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ParcelName(Path);

impl Vault {
    /// This sends nothing, so it works while the vault is away. A bucket's keys come from the environment.
    pub fn open(
        address: &VaultAddress,
        network: Digest,
        access: Access,
    ) -> Result<Self, VaultError> {
        let (backend, prefix) = match address.place() {
            Place::Folder(folder) => (Backend::Folder(folder.clone()), Path::default()),
            Place::Bucket {
                endpoint,
                bucket,
                region,
                prefix,
                keys,
            } => {
                let retry = RetryConfig {
                    // Whoever uses a vault tries again for ever, and must hear of each failure.
                    max_retries: 0,
                    ..RetryConfig::default()
                };
                let builder = keys::builder(keys.as_deref(), access, |name| env::var(name).ok())?
                    .with_endpoint(endpoint)
                    .with_bucket_name(bucket)
                    .with_region(region)
                    .with_retry(retry)
                    // A bucket with Object Lock takes nothing without one.
                    .with_checksum_algorithm(Checksum::SHA256)
                    .with_http_connector(Transport::new(endpoint)?);
                (Backend::Bucket(Arc::new(builder.build()?)), prefix.clone())
            }
        };
        let root = prefix.join(network.to_string());
        Ok(Self { backend, root })
    }

    /// A folder is looked for each time, and never made: if it is missing, its volume may not be mounted.
    async fn store(&self) -> Result<Arc<dyn ObjectStore>, VaultError> {
        Ok(match self.backend.clone() {
            Backend::Folder(folder) => {
                let found = blocking(|| LocalFileSystem::new_with_prefix(folder)).await?;
                Arc::new(found?.with_fsync(true))
            }
            Backend::Bucket(bucket) => bucket,
        })
    }

    /// Names the vault, however the path to its folder is spelt.
    pub async fn place(&self) -> Result<String, VaultError> {
        Ok(match self.backend.clone() {
            Backend::Folder(folder) => {
                let folder = blocking(|| folder.canonicalize().unwrap_or(folder)).await?;
                folder.display().to_string()
            }
            Backend::Bucket(bucket) => bucket.to_string(),
        })
    }

    /// For one who has put parcels here before. A volume that is not mounted leaves a folder, but not the network's within it.
    pub async fn check_is_mounted(&self) -> Result<(), VaultError> {
        let Backend::Folder(folder) = &self.backend else {
            return Ok(());
        };
        let root = folder.join(self.root.as_ref());
        blocking(|| {
            root.is_dir()
                .then_some(())
                .ok_or(VaultError::Unmounted(root))
        })
        .await?
    }

    /// Durably stores a parcel that `validator` has made `now`, of its log from the record `first`.
    pub async fn put(
        &self,
        parcel: Parcel,
        validator: ValidatorId,
        first: u64,
        now: Millis,
    ) -> Result<(), VaultError> {
        let folder = self.root.clone().join(Hour::of(now).0);
        if let Backend::Folder(vault) = self.backend.clone() {
            let within = PathBuf::from(folder.as_ref());
            let made = blocking(move || sharing::make_folders(&vault, &within)).await?;
            made.map_err(|error| VaultError::Unwritable(folder.to_string(), error))?;
        }
        let name = folder.join(file_name(validator, first, now));
        self.store()
            .await?
            .put(&name, parcel.into_bytes().into())
            .await?;
        Ok(())
    }

    /// The hours that have parcels, oldest first.
    pub async fn hours(&self) -> Result<Vec<Hour>, VaultError> {
        let folders = self.list(&self.root).await?.folders;
        let names = folders.iter().filter_map(Path::filename);
        let mut hours = Vec::from_iter(names.map(|name| Hour(name.into())));
        hours.sort_unstable();
        Ok(hours)
    }

    /// The parcels of `hour`, oldest first.
    pub async fn parcels(&self, hour: &Hour) -> Result<Vec<ParcelName>, VaultError> {
        let mut names = self.list(&self.root.clone().join(&*hour.0)).await?.objects;
        names.sort_unstable();
        Ok(names.into_iter().map(ParcelName).collect())
    }

    async fn list(&self, folder: &Path) -> Result<Listing, VaultError> {
        match &self.backend {
            Backend::Folder(vault) => Listing::of_folder(vault.clone(), folder.clone()).await,
            Backend::Bucket(bucket) => Listing::of_bucket(bucket, folder).await,
        }
    }

    /// Fetches a parcel. Nothing in it has been verified.
    pub async fn get(&self, ParcelName(name): &ParcelName) -> Result<Parcel, VaultError> {
        let object = self.store().await?.get(name).await?;
        if object.meta.size > Parcel::MAX_BYTES as u64 {
            return Err(VaultError::NotAParcel(name.to_string()));
        }
        Ok(Parcel::from_bytes(object.bytes().await?.into()))
    }
}

impl std::fmt::Display for ParcelName {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(out)
    }
}

fn file_name(validator: ValidatorId, first: u64, now: Millis) -> String {
    format!("{now}-{validator}-{first}")
}

/// Runs `work` on another thread, since a file system may hang.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, VaultError> {
    let outcome = tokio::task::spawn_blocking(work).await;
    Ok(outcome.map_err(|source| object_store::Error::JoinError { source })?)
}

#[cfg(test)]
mod tests;
