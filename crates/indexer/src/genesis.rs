//! The opening balances, from the network folder's `state/`. An indexer works without them, but then cannot tell a
//! wallet what its account began with.

use lantern_net::NetworkFolder;
use lantern_protocol::{
    Account, Address, Digest, Manifest, Network, decode, decode_chunk, history::Opening,
};
use std::{
    fs::{self, File},
    io::{self, Read as _},
    path::{Path, PathBuf},
};

pub struct GenesisState {
    folder: PathBuf,
    manifest: Digest,
}

impl GenesisState {
    pub fn new(network_folder: &Path, network: &Network) -> Self {
        Self {
            folder: NetworkFolder::state(network_folder),
            manifest: network.genesis().state.manifest,
        }
    }

    /// Shows every account to `visit`.
    pub fn each_account(&self, mut visit: impl FnMut(&Account)) -> io::Result<()> {
        for name in self.manifest()? {
            let accounts = decode_chunk(&self.blob(name)?).map_err(io::Error::other)?;
            accounts.iter().for_each(&mut visit);
        }
        Ok(())
    }

    pub fn opening(&self, address: Address) -> io::Result<Opening> {
        let manifest = self.manifest()?;

        // Chunks are in order of address, and each begins with its first.
        let (mut low, mut high) = (0_usize, manifest.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            let mut first = Address::default();
            File::open(self.path(manifest[middle]))?.read_exact(&mut first.0)?;
            (low, high) = if address < first {
                (low, middle)
            } else {
                (middle, high)
            };
        }
        let Some(&name) = manifest.get(low) else {
            return Ok(Opening::default());
        };
        // The search was right if this chunk and the next are sound.
        if let Some(&next) = manifest.get(high) {
            self.blob(next)?;
        }

        let chunk = self.blob(name)?;
        let accounts = decode_chunk(&chunk).map_err(io::Error::other)?;
        Ok(
            match accounts.iter().find(|account| account.address == address) {
                Some(account) if account.balance > 0 => Opening {
                    balance: account.balance,
                    manifest,
                    chunk: hex::encode(chunk),
                },
                _ => Opening::default(),
            },
        )
    }

    fn manifest(&self) -> io::Result<Manifest> {
        decode(&self.blob(self.manifest)?).map_err(io::Error::other)
    }

    fn path(&self, name: Digest) -> PathBuf {
        self.folder.join(name.to_string())
    }

    fn blob(&self, name: Digest) -> io::Result<Vec<u8>> {
        let bytes = fs::read(self.path(name))?;
        if Digest::of(&[&bytes]) != name {
            return Err(io::Error::other(format!("the blob {name} is damaged")));
        }
        Ok(bytes)
    }
}

/// Bug Z1055.
#[test]
fn a_damaged_chunk_gives_an_error_and_never_another_balance() {
    let folder = tempfile::tempdir().unwrap();
    let put =
        &mut |name, bytes: &[u8]| fs::write(folder.path().join(format!("{name}")), bytes).unwrap();
    let mut writer = lantern_protocol::ChunkWriter::new(2);
    let addresses = Vec::from_iter((100..110).map(|byte| Address([byte; 32])));
    for &address in &addresses {
        writer.push(
            &Account {
                address,
                balance: 7,
                ..Account::default()
            },
            put,
        );
    }
    let state = GenesisState {
        folder: folder.path().into(),
        manifest: writer.finish(put).manifest,
    };
    let balances = || {
        Vec::from_iter(
            addresses
                .iter()
                .flat_map(|it| state.opening(*it))
                .map(|it| it.balance),
        )
    };
    assert_eq!(balances(), [7; 10]);

    for name in state.manifest().unwrap() {
        let sound = state.blob(name).unwrap();
        for byte in [0, 255] {
            put(name, &[&[byte], &sound[1..]].concat());
            let given = balances();
            assert!(given.len() < 10 && !given.contains(&0), "{given:?}");
        }
        put(name, &sound);
    }
}
