//! The file that holds a validator's or a gateway's key.
//!
//! Only its owner may read it, it is never overwritten, and no error quotes it. A key that was made
//! for a test says so, and a real network refuses it. A validator's key may name its store's volume, in its last line.
//! The seed may be sealed, under a passphrase in the file that `LANTERN_KEY_PASSPHRASE_FILE` names.

use crate::FileError;
use lantern_passphrase::Sealed;
use lantern_protocol::{Network, SecretKey};
use serde::Deserialize;
use std::{
    fs::{self, File},
    io::{self, Write as _},
    os::unix::fs::{
        FileExt as _, MetadataExt as _, OpenOptionsExt as _, PermissionsExt as _, fchown,
    },
    path::{Path, PathBuf},
    sync::OnceLock,
};
use zeroize::Zeroizing;

const PASSPHRASE_FILE: &str = "LANTERN_KEY_PASSPHRASE_FILE";

/// A key, and what it may be used for.
pub struct KeyFile {
    seed: Zeroizing<[u8; 32]>,
    test: bool,
    volume: Option<PathBuf>,
}

#[derive(Deserialize)]
struct Text {
    test: bool,
    seed: Option<Zeroizing<String>>,
    sealed: Option<Sealed>,
    volume: Option<PathBuf>,
}

/// A key file's `text` as far as its last other setting, and the comments that follow that.
fn without_volume(text: &str) -> (&str, String) {
    let (mut kept, mut comments) = (text.trim_end(), String::new());
    while let Some((before, last)) = kept.rsplit_once('\n') {
        if last.trim_start().starts_with('#') {
            comments = format!("{last}\n{comments}");
        } else if !last.starts_with("volume") {
            break;
        }
        kept = before.trim_end();
    }
    (kept, comments)
}

fn volume_line(volume: Option<&Path>) -> String {
    let quoted = volume.map(|it| toml::Value::from(&*it.to_string_lossy()));
    quoted.map_or(String::new(), |it| format!("volume = {it}\n"))
}

impl KeyFile {
    /// A new random key, for a test network or a real one.
    pub fn generate(test: bool) -> Self {
        Self {
            seed: Zeroizing::new(lantern_protocol::entropy::fresh()),
            test,
            volume: None,
        }
    }

    /// The key for a chosen seed. Others may know it, so it is only ever a test key.
    pub fn for_test(seed: [u8; 32]) -> Self {
        Self {
            seed: Zeroizing::new(seed),
            test: true,
            volume: None,
        }
    }

    /// The key.
    pub fn key(&self) -> SecretKey {
        SecretKey::from_seed(&self.seed)
    }

    /// Whether it is only for test networks.
    pub fn is_test(&self) -> bool {
        self.test
    }

    /// The mount point of the volume that its validator's store was made on.
    pub fn volume(&self) -> Option<&Path> {
        self.volume.as_deref()
    }

    /// Durably names that `volume` in the file at `path`. Only what follows its last other setting is touched, so the key is never
    /// at risk, and the folder need not be writable.
    pub fn set_volume(path: &Path, volume: &Path) -> Result<(), FileError> {
        let write = || -> io::Result<()> {
            let text = Zeroizing::new(fs::read_to_string(path)?);
            let (kept, comments) = without_volume(&text);
            // An operator may have put it further up.
            if kept.lines().any(|it| it.starts_with("volume")) {
                return Ok(());
            }
            let lines = format!("\n{comments}{}", volume_line(Some(volume)));
            let file = File::options().write(true).open(path)?;
            // A kill before the file is cut must leave no stump of a line.
            let padded = format!("{lines:\n<0$}", text.len() - kept.len());
            file.write_all_at(padded.as_bytes(), kept.len() as u64)?;
            file.set_len((kept.len() + lines.len()) as u64)?;
            file.sync_all()
        };
        write().map_err(|why| FileError::new(path, format!("cannot name a volume in it: {why}")))
    }

    /// Writes it durably to `path`, which must not exist. It is encrypted if the environment gives a passphrase.
    pub fn create(&self, path: &Path) -> Result<(), FileError> {
        let passphrase = passphrase().map_err(|why| FileError::new(path, why))?;
        let write = || -> io::Result<()> {
            let file = File::options()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(path)?;
            self.write(&file, passphrase)?;
            File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
        };
        write().map_err(|error| FileError::new(path, error))
    }

    /// Puts the file at `path` under a new `passphrase` or none, whole or not at all. It keeps its owner and its volume.
    pub fn set_passphrase(path: &Path, passphrase: Option<&str>) -> Result<Self, FileError> {
        let key = Self::load(path)?;
        let write = || -> io::Result<()> {
            let path = path.canonicalize()?;
            let (folder, old) = (path.with_file_name(""), path.metadata()?);
            let draft = tempfile::NamedTempFile::new_in(&folder)?;
            fchown(&draft, Some(old.uid()), None)?;
            key.write(draft.as_file(), passphrase)?;
            draft.persist(path)?;
            File::open(folder)?.sync_all()
        };
        write().map_err(|error| FileError::new(path, error))?;
        Ok(key)
    }

    fn write(&self, mut file: &File, passphrase: Option<&str>) -> io::Result<()> {
        let address = self.key().address();
        writeln!(file, "# The secret key of {address}. Show it to nobody.")?;
        writeln!(file, "test = {}", self.test)?;
        if let Some(passphrase) = passphrase {
            let sealed = toml::Value::try_from(Sealed::new(&*self.seed, passphrase));
            writeln!(file, "sealed = {}", sealed.map_err(io::Error::other)?)?;
        } else {
            let seed = Zeroizing::new(hex::encode(&self.seed[..]));
            writeln!(file, "seed = \"{}\"", *seed)?;
        }
        file.write_all(volume_line(self.volume()).as_bytes())?;
        file.sync_all()
    }

    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let failed = |error: io::Error| FileError::new(path, error);
        if fs::metadata(path).map_err(failed)?.permissions().mode() & 0o077 != 0 {
            return Err(FileError::new(
                path,
                "other users can read this key; run `chmod 600` on it",
            ));
        }

        let malformed = || FileError::new(path, "this is not a key file");
        let text = Zeroizing::new(fs::read_to_string(path).map_err(failed)?);
        let text: Text = toml::from_str(&text).map_err(|_| malformed())?;
        let mut seed = Zeroizing::new([0; 32]);
        match (text.seed, text.sealed) {
            (Some(plain), None) => {
                hex::decode_to_slice(&*plain, &mut *seed).map_err(|_| malformed())?
            }
            (None, Some(sealed)) => {
                let opened = unseal(&sealed).map_err(|why| FileError::new(path, why))?;
                *seed = opened[..].try_into().map_err(|_| malformed())?;
            }
            _ => return Err(malformed()),
        }
        Ok(Self {
            seed,
            test: text.test,
            volume: text.volume,
        })
    }

    /// Reads the key at `path`, for use on `network`.
    pub fn load_for(path: &Path, network: &Network) -> Result<SecretKey, FileError> {
        let file = Self::load(path)?;
        if file.test && !network.genesis().test {
            return Err(FileError::new(
                path,
                "this is a test key, and the network is real",
            ));
        }
        Ok(file.key())
    }
}

fn unseal(sealed: &Sealed) -> Result<Zeroizing<Vec<u8>>, String> {
    let passphrase = passphrase()?.ok_or_else(|| {
        format!("this key is encrypted; name the file of its passphrase in {PASSPHRASE_FILE}")
    })?;
    (sealed.open(passphrase)).ok_or_else(|| format!("the passphrase in {PASSPHRASE_FILE} is wrong"))
}

/// The passphrase that the environment gives. It is read only once, since its file may be a pipe.
fn passphrase() -> Result<Option<&'static str>, String> {
    static TEXT: OnceLock<io::Result<Zeroizing<String>>> = OnceLock::new();
    let Some(file) = std::env::var_os(PASSPHRASE_FILE) else {
        return Ok(None);
    };
    let text = TEXT.get_or_init(|| lantern_passphrase::read(file.as_ref()));
    // The variable's value is never quoted: someone may have put the passphrase itself there.
    match text.as_ref().map(|it| it.as_str()) {
        Ok("") => Err(format!("the passphrase in {PASSPHRASE_FILE} is empty")),
        Ok(passphrase) => Ok(Some(passphrase)),
        Err(error) => Err(format!(
            "cannot read the file that {PASSPHRASE_FILE} names: {error}"
        )),
    }
}

/// Bugs Z1449 and O19. Version 1 of the rules named anchors in the file.
#[test]
fn a_key_file_keeps_its_comments_and_its_volume() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    KeyFile::generate(true).create(&path).unwrap();
    let old_lines = "anchor_after = 7\nanchor = \"db\"\n# backed up";
    fs::write(&path, fs::read_to_string(&path).unwrap() + old_lines).unwrap();

    for volume in ["/mnt/a longer name", "/mnt/a b"].map(Path::new) {
        KeyFile::set_volume(&path, volume).unwrap();
        assert_eq!(KeyFile::load(&path).unwrap().volume(), Some(volume));
        assert!(fs::read_to_string(&path).unwrap().contains("# backed up"));
    }
    KeyFile::set_passphrase(&path, None).unwrap();
    let volume = Some(Path::new("/mnt/a b"));
    assert_eq!(KeyFile::load(&path).unwrap().volume(), volume);
}
