//! The lab's wallets. A wallet is a number, and anyone can derive its key from that.
//!
//! So machines that share nothing agree on every key, and on the opening state. The keys are public
//! knowledge, which is why the lab only ever founds test networks.

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Account, Address, ChunkWriter, Digest, Parameters, SecretKey, State};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
};

/// A wallet's number.
pub type Wallet = u64;

/// The key of `wallet`.
pub fn key(wallet: Wallet) -> SecretKey {
    SecretKey::from_seed(&Digest::of(&[b"lantern-lab/wallet", &wallet.to_le_bytes()]).0)
}

/// Who holds what in the genesis.
#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Funds {
    /// How many wallets start with money.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub wallets: u64,
    /// What each of them starts with.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub balance: u64,
}

/// An opening state on disk.
#[derive(Debug)]
pub struct Opening {
    /// Its name in the genesis.
    pub state: State,
    /// The folder of its blobs.
    pub blobs: PathBuf,
}

impl Funds {
    /// What `wallet` starts with.
    pub fn of(&self, wallet: Wallet) -> u64 {
        if wallet < self.wallets { self.balance } else { 0 }
    }

    /// The sum of all balances.
    pub fn supply(&self) -> Result<u64> {
        self.wallets
            .checked_mul(self.balance)
            .context("the wallets' balances add up to more than 64 bits hold")
    }

    /// Finds the opening state in `cache`, or derives it there: on every core, in 32 bytes a wallet.
    pub fn opening(&self, cache: &Path) -> Result<Opening> {
        let folder = cache.join(format!("{}-wallets-of-{}", self.wallets, self.balance));
        let (blobs, index) = (folder.join("state"), folder.join("state.json"));
        if let Some(state) = fs::read(&index).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()) {
            return Ok(Opening { state, blobs });
        }
        fs::create_dir_all(&blobs).with_context(|| format!("creating {}", blobs.display()))?;
        let state = self.write_blobs(&blobs).context("writing the opening state")?;
        // Written last, so that an interrupted derivation is never taken for a whole one.
        fs::write(index, serde_json::to_vec(&state)?)?;
        Ok(Opening { state, blobs })
    }

    fn write_blobs(&self, folder: &Path) -> std::io::Result<State> {
        let numbers = (0..self.wallets as usize).into_par_iter();
        let mut addresses: Vec<Address> = numbers.map(|wallet| key(wallet as Wallet).address()).collect();
        addresses.par_sort_unstable();

        let mut written = Ok(());
        let mut put = |name: Digest, bytes: &[u8]| {
            if written.is_ok() {
                written = fs::write(folder.join(name.to_string()), bytes);
            }
        };
        let mut writer = ChunkWriter::new(Parameters::default().chunk_accounts);
        for address in addresses {
            writer.push(&Account { address, balance: self.balance, ..Account::default() }, &mut put);
        }
        let state = writer.finish(&mut put);
        written.map(|()| state)
    }
}
