//! The network folder: all that is public about a network.
//!
//! `genesis.json` says who the validators are, and is trusted. `peers.toml` says where they are, and
//! need not be: a wrong address fails the handshake. `state/` holds the blobs of the opening balances.
//! `rosters.json`, if it is there, holds the rosters that have been [kept](Kept). Each proves itself.

use crate::{Dialer, Kept, kept::ROSTERS, make_folder, parse_json, parse_toml, replace_file};
use lantern_protocol::{
    Address, Digest, Genesis, Manifest, Network, Protocol, Rosters, SecretKey, ValidatorId,
    api::RosterList, decode, decode_chunk,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    fmt::Display,
    fs,
    path::{Path, PathBuf},
};

const GENESIS: &str = "genesis.json";
const PEERS: &str = "peers.toml";

/// A file could not be read, understood or written.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong, and on which line if one is at fault.
    pub problem: String,
}

impl FileError {
    /// Says that `path` has `problem`.
    pub fn new(path: &Path, problem: impl Display) -> Self {
        Self {
            path: path.to_owned(),
            problem: problem.to_string(),
        }
    }
}

/// Reads a TOML file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    parse_toml(&read(path)?).map_err(|error| FileError::new(path, error))
}

/// Writes a TOML file that holds no secret.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    write(
        path,
        &toml::to_string_pretty(value).map_err(|error| FileError::new(path, error))?,
    )
}

/// Reads a JSON file, unless there is none.
pub fn read_json_if_there<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, FileError> {
    match fs::read(path) {
        Ok(bytes) => parse_json(&bytes).map_err(|error| FileError::new(path, error)),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(FileError::new(path, error)),
    }
}

/// Writes a JSON file that holds no secret.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text = serde_json::to_string_pretty(value).map_err(|error| FileError::new(path, error))?;
    write(path, &(text + "\n"))
}

fn write(path: &Path, text: &str) -> Result<(), FileError> {
    replace_file(path, text.as_bytes()).map_err(|error| FileError::new(path, error))
}

fn read(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(|error| FileError::new(path, error))
}

/// Where a network's servers are. This may change without a new genesis.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peers {
    /// Each validator's `host:port`, in order of id.
    pub validators: Vec<String>,
    /// The URLs of some gateways.
    #[serde(default)]
    pub gateways: Vec<String>,
    /// The URLs of some indexers, which keep every payment after validators have pruned it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub indexers: Vec<String>,
}

/// The contents of a network folder.
#[derive(Clone, Debug)]
pub struct NetworkFolder {
    /// The genesis.
    pub network: Network,
    /// The addresses: one for each validator.
    pub peers: Peers,
}

impl NetworkFolder {
    /// Reads and checks the folder at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let network = Self::load_genesis(path)?;
        let path = path.join(PEERS);
        let peers: Peers = read_toml(&path)?;
        let listed = peers.validators.len();
        let size = network.size();
        if listed != size {
            return Err(FileError::new(
                &path,
                format!("lists {listed} validators; the genesis has {size}"),
            ));
        }

        let has_port = |endpoint: &str| {
            endpoint
                .rsplit_once(':')
                .is_some_and(|(_, port)| port.parse::<u16>().is_ok())
        };
        if let Some(endpoint) = peers.validators.iter().find(|endpoint| !has_port(endpoint)) {
            return Err(FileError::new(
                &path,
                format!("\"{endpoint}\" is not of the form host:port"),
            ));
        }
        Ok(Self { network, peers })
    }

    /// Fails unless this folder, which is at `path`, shows the rules that validators and gateways run.
    pub fn check_rules(&self, path: &Path) -> Result<(), FileError> {
        let version = self.network.protocol();
        let cure = match version {
            _ if version >= Protocol::LINEUPS => return Ok(()),
            Protocol::THAWS => "",
            _ => "switch on thawing with release 0.2.0, and ",
        };
        let why = format!(
            "this folder shows version {version} of the rules, and this release runs only version 2. Nothing was changed. If that \
             has opened, run `lantern roster fetch` for this folder. If not, {cure}open version 2 with release 0.3.0: have a quorum \
             of operators approve `lantern roster draft --protocol 2`, fetch it, and then upgrade"
        );
        Err(FileError::new(path, why))
    }

    /// Reads the addresses at `path` again, for a server that runs on `network`.
    pub fn reload(path: &Path, network: &Network) -> Result<Peers, FileError> {
        let folder = Self::load(path)?;
        if folder.network.id() != network.id() {
            return Err(FileError::new(path, "this is now another network's folder"));
        }
        Ok(folder.peers)
    }

    /// Reads only the addresses in `folder`. A wallet's may list no validators.
    pub fn load_peers(folder: &Path) -> Result<Peers, FileError> {
        read_toml(&folder.join(PEERS))
    }

    /// Reads only the genesis of `folder` and the saved rosters, which is enough to verify offline what their committees signed.
    /// The network [keeps](Kept) each roster that it learns from then on.
    pub fn load_genesis(folder: &Path) -> Result<Network, FileError> {
        let network = Self::read_genesis(folder)?;
        let kept = Kept::of(folder, &network);
        for error in kept.load_rosters(&network) {
            tracing::warn!(%error, "going on without the saved rosters; `lantern roster fetch` replaces them");
        }
        network.keep_rosters_with(move |network, rosters| kept.save_rosters(network, rosters));
        Ok(network)
    }

    pub(crate) fn read_genesis(folder: &Path) -> Result<Network, FileError> {
        let path = &folder.join(GENESIS);
        let genesis: Genesis =
            parse_json(read(path)?.as_bytes()).map_err(|error| FileError::new(path, error))?;
        Network::new(genesis).map_err(|error| FileError::new(path, error))
    }

    /// Replaces the addresses in `folder`.
    pub fn save_peers(&self, folder: &Path) -> Result<(), FileError> {
        write_toml(&folder.join(PEERS), &self.peers)
    }

    /// Saves the open `rosters` in `folder`.
    pub fn save_rosters(folder: &Path, rosters: &Rosters) -> Result<(), FileError> {
        let rosters = rosters.open().to_vec();
        write_json(&folder.join(ROSTERS), &RosterList { rosters })
    }

    /// Writes the genesis and the addresses to the folder at `path`, which is made if it is missing.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        make_folder(path).map_err(|error| FileError::new(path, error))?;
        write_json(&path.join(GENESIS), self.network.genesis())?;
        self.save_peers(path)
    }

    /// Where the folder at `path` keeps the blobs of the genesis state, each named by its hash in hex.
    pub fn state(path: &Path) -> PathBuf {
        path.join("state")
    }

    /// What `account` held at genesis, if the network folder has the opening state. Wallets can do without it.
    pub fn opening_balance(folder: &Path, network: &Network, account: Address) -> Option<u64> {
        let blob = |name: Digest| {
            let bytes = fs::read(Self::state(folder).join(name.to_string())).ok()?;
            (Digest::of(&[&bytes]) == name).then_some(bytes)
        };
        let manifest: Manifest = decode(&blob(network.genesis().state.manifest)?).ok()?;

        // Accounts are in order of address, so a binary search reads only a few chunks.
        let mut candidates = &manifest[..];
        while !candidates.is_empty() {
            let middle = candidates.len() / 2;
            let chunk = decode_chunk(&blob(candidates[middle])?).ok()?;
            match chunk.binary_search_by_key(&account, |entry| entry.address) {
                Ok(index) => return Some(chunk[index].balance),
                Err(0) => candidates = &candidates[..middle],
                Err(index) if index == chunk.len() => candidates = &candidates[middle + 1..],
                Err(_) => break,
            }
        }
        Some(0)
    }

    /// A dialer for `validator`, who must be in the committee.
    pub fn dialer(&self, validator: ValidatorId, identity: Option<&SecretKey>) -> Dialer {
        let endpoint = &self.peers.validators[usize::from(validator)];
        Dialer::of_seat(&self.network, validator, endpoint, identity)
    }

    /// A stranger's dialer for each validator.
    pub fn dialers(&self) -> Vec<Dialer> {
        Vec::from_iter(self.network.validators().map(|it| self.dialer(it, None)))
    }

    /// Learns the rosters that the validators have. Returns whether a quorum had no more.
    pub async fn fetch_rosters(&self) -> bool {
        crate::fetch_rosters(&self.dialers(), self.network.quorum()).await
    }
}

/// Bug Y13. Only root can set this up, and for others it shows that the file is still written.
#[test]
fn a_file_that_root_replaces_keeps_its_owner() {
    use std::os::unix::fs::{MetadataExt as _, fchown};
    let file = tempfile::NamedTempFile::new().unwrap();
    _ = fchown(&file, Some(65534), Some(65534));
    let owner = || fs::metadata(&file).map(|it| (it.uid(), it.gid())).unwrap();
    let before = owner();
    write_json(file.path(), &7).unwrap();
    assert_eq!(read_json_if_there(file.path()).unwrap(), Some(7));
    assert_eq!(owner(), before);
}
