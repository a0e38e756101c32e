//! A wallet's key at rest: its phrase, sealed under a passphrase. Of a key that stays outside, only the address.
//!
//! A key without a passphrase is a *test key*, and no wallet uses one on a network whose money is real.

use super::Phrase;
use crate::Error;
use lantern_passphrase::Sealed;
use lantern_protocol::{Address, SecretKey};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write as _},
    os::unix::fs::DirBuilderExt as _,
    path::Path,
};

const NAME: &str = "key.json";
const VERSION: u16 = 1;

/// What a wallet's folder says of its key. The address can be read without the passphrase.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile {
    version: u16,
    address: Address,
    account: u32,
    secret: Secret,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Secret {
    TestPhrase(String),
    Sealed(Sealed),
    /// An outside signer has the key.
    Outside,
}

impl KeyFile {
    /// Makes `folder` the wallet for one `account` of `phrase`. Without a passphrase, its key is a test
    /// key. Never replaces a key.
    pub fn create(
        folder: &Path,
        phrase: &Phrase,
        account: u32,
        passphrase: Option<&str>,
    ) -> Result<Self, Error> {
        let secret = match passphrase {
            None => Secret::TestPhrase(phrase.reveal().to_string()),
            Some(_) if phrase.is_well_known() => return Err(Error::TestKey),
            Some(passphrase) => Secret::Sealed(Sealed::new(phrase.reveal().as_bytes(), passphrase)),
        };
        Self::create_with(folder, phrase.key(account)?.address(), account, secret)
    }

    /// Makes `folder` the wallet for a key that an [outside signer](super::OutsideSigner) keeps. Never replaces a key.
    pub fn create_outside(folder: &Path, address: Address) -> Result<Self, Error> {
        if !address.is_point() || address.is_weak() {
            return Err(Error::Unspendable(address));
        }
        Self::create_with(folder, address, 0, Secret::Outside)
    }

    fn create_with(
        folder: &Path,
        address: Address,
        account: u32,
        secret: Secret,
    ) -> Result<Self, Error> {
        // A key in a folder named `~` is soon deleted, or committed.
        if folder.to_string_lossy().starts_with(['~', '$', '%']) {
            return Err(Error::Unexpanded(folder.into()));
        }
        let file = Self {
            version: VERSION,
            address,
            account,
            secret,
        };
        match file.write(folder, |holder| File::open(holder)?.sync_all()) {
            Ok(()) => Ok(file),
            Err(_) if folder.join(NAME).exists() => Err(Error::WalletExists(folder.into())),
            Err(error) => Err(Error::File(folder.into(), error)),
        }
    }

    /// The key appears whole or not at all, readable by its owner alone, and is on disk on return.
    fn write(&self, folder: &Path, sync: fn(&Path) -> io::Result<()>) -> io::Result<()> {
        let folder = &std::path::absolute(folder)?;
        let new_folders = folder
            .ancestors()
            .take_while(|ancestor| !ancestor.exists())
            .count();
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(folder)?;

        super::offline::name_folder(folder)?;
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(&serde_json::to_vec_pretty(self)?)?;
        draft.as_file().sync_all()?;
        draft.persist_noclobber(folder.join(NAME))?;

        // A name lasts only once the folder that holds it is synced, and that goes for new folders' names too.
        let mut holders = folder.ancestors().take(new_folders + 1);
        // Nobody has been shown this key's phrase or address, and it would stand in the way of another try.
        (holders.try_for_each(sync)).inspect_err(|_| _ = fs::remove_file(folder.join(NAME)))
    }

    /// Reads the key file in `folder`.
    pub fn load(folder: &Path) -> Result<Self, Error> {
        let path = folder.join(NAME);
        let bytes = fs::read(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::NoWallet(folder.into()),
            _ => Error::File(path.clone(), error),
        })?;
        serde_json::from_slice(&bytes)
            .ok()
            .filter(|file: &Self| file.version == VERSION)
            .ok_or(Error::Damaged(path))
    }

    /// The wallet's address.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Whether this is a test key, which needs no passphrase.
    pub fn is_test(&self) -> bool {
        matches!(self.secret, Secret::TestPhrase(_))
    }

    /// Whether its key is one of the accounts of `phrase`.
    pub fn is_of(&self, phrase: &Phrase) -> bool {
        super::Branch::of(phrase).key(self.account).address() == self.address
    }

    /// The recovery phrase. A test key ignores `passphrase`.
    pub fn phrase(&self, passphrase: &str) -> Result<Phrase, Error> {
        match &self.secret {
            Secret::TestPhrase(words) => Phrase::parse(words),
            Secret::Sealed(sealed) => {
                let words = sealed.open(passphrase).ok_or(Error::Passphrase)?;
                Phrase::parse(&String::from_utf8_lossy(&words))
            }
            Secret::Outside => Err(Error::KeyOutside),
        }
    }

    /// The secret key. Sign transfers only through a [`Wallet`](super::Wallet), which never signs twice for a slot.
    pub fn key(&self, passphrase: &str) -> Result<SecretKey, Error> {
        // A stored number may be 2^31 too high, and then stands for the lesser one.
        let account = self.account % super::phrase::HARDENED;
        let key = self.phrase(passphrase)?.key(account)?;
        (key.address() == self.address)
            .then_some(key)
            .ok_or(Error::Damaged(NAME.into()))
    }
}

/// Bug Z1827.
#[test]
fn a_key_whose_folder_cannot_be_synced_is_not_left_there() {
    let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let create = |folder| KeyFile::create(folder, &Phrase::generate(), 0, None).unwrap();
    let failing = |_: &Path| Err(io::Error::other("the disk failed"));
    create(first.path())
        .write(second.path(), failing)
        .unwrap_err();
    create(second.path());
}
