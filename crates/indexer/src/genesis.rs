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
        let mut candidates = &manifest[..];
        while candidates.len() > 1 {
            let (earlier, later) = candidates.split_at(candidates.len() / 2);
            let mut first = Address::default();
            File::open(self.path(later[0]))?.read_exact(&mut first.0)?;
            candidates = if address < first { earlier } else { later };
        }
        let Some(&name) = candidates.first() else {
            return Ok(Opening::default());
        };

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
