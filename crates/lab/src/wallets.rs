//! The lab's wallets. A wallet is a number, and anyone can derive its key from that.
//!
//! So machines that share nothing agree on every key, and on the opening state. The keys are public
//! knowledge, which is why the lab only ever founds test networks.

mod derive;

pub use derive::secret;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    Account, Address, ChunkWriter, Digest, EncodedAccounts, Manifest, Network, Parameters,
    Reference, SecretKey, SignedTransfer, State, Transfer, decode, decode_chunk,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs,
    ops::Bound::{Excluded, Included, Unbounded},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::OnceLock,
};

/// A wallet's number.
pub type Wallet = u64;

/// Are paid by the second transfer of each equivocation. No generated row names them, so they fund nothing by accident.
pub const ACCOMPLICES: [Wallet; 2] = [u64::MAX, u64::MAX - 1];

/// The name of the list of addresses, in a cache.
const ADDRESSES: &str = "addresses";

/// The key of `wallet`.
pub fn key(wallet: Wallet) -> SecretKey {
    SecretKey::from_public_seed(&seed(wallet))
}

/// The seed of that key.
pub fn seed(wallet: Wallet) -> [u8; 32] {
    Digest::of(&[b"lantern-lab/wallet", &wallet.to_le_bytes()]).0
}

/// Finds wallets' addresses in a [list](Funds::list_addresses), and derives those that it lacks.
#[derive(Default)]
pub struct Directory(Option<fs::File>);

impl Directory {
    /// Uses the list at `path`, if there is one.
    pub fn open(path: &Path) -> Self {
        Self(fs::File::open(path).ok())
    }

    /// The address of `wallet`.
    pub fn address(&self, wallet: Wallet) -> Address {
        let listed = || {
            let mut bytes = [0; 32];
            let offset = wallet.checked_mul(32)?;
            self.0.as_ref()?.read_exact_at(&mut bytes, offset).ok()?;
            Some(Address(bytes))
        };
        listed().unwrap_or_else(|| key(wallet).address())
    }
}

/// The first transfer of `wallet`: one unit, to itself.
pub fn self_payment(network: &Network, wallet: Wallet) -> SignedTransfer {
    let key = key(wallet);
    let reference = Reference::default();
    let sender = key.address();
    Transfer {
        sender,
        sequence: 0,
        recipient: sender,
        amount: 1,
        reference,
    }
    .sign(network, &key)
}

/// Who holds what in the genesis.
#[derive(
    Clone, Copy, Debug, clap::Args, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Funds {
    /// How many wallets start with money.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub wallets: u64,
    /// What each of them starts with.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub balance: u64,
    /// What opens an account, what it can never spend, and the price of depth [default: a thousandth of the balance].
    #[arg(long)]
    pub reserve: Option<u64>,
}

/// An opening state on disk.
#[derive(Clone, Debug)]
pub struct Opening {
    /// Its name in the genesis.
    pub state: State,
    /// The folder of its blobs.
    pub blobs: PathBuf,
}

impl Funds {
    /// What `wallet` starts with.
    pub fn of(&self, wallet: Wallet) -> u64 {
        if wallet < self.wallets {
            self.balance
        } else {
            0
        }
    }

    /// The reserve of the genesis.
    pub fn reserve(&self) -> u64 {
        self.reserve.unwrap_or((self.balance / 1_000).max(1))
    }

    /// What each funded wallet can spend.
    pub fn spendable(&self) -> u64 {
        self.balance.saturating_sub(self.reserve())
    }

    /// The sum of all balances.
    pub fn supply(&self) -> Result<u64> {
        self.wallets
            .checked_mul(self.balance)
            .context("the wallets' balances add up to more than 64 bits hold")
    }

    /// Finds the state of the funded wallets alone in `cache`, or derives it there: on every core, in 32 bytes a wallet.
    ///
    /// Runs that share a cache take turns here, so none writes a blob that another is reading.
    pub fn opening(&self, cache: &Path) -> Result<Opening> {
        let (folder, _turn) = self.take_turn(cache)?;
        let blobs = folder.join("state");
        let index = folder.join("state.json");
        fs::create_dir_all(&blobs).with_context(|| format!("creating {}", blobs.display()))?;

        if let Some(state) = fs::read(&index)
            .ok()
            .and_then(|bytes| serde_json::from_slice(&bytes).ok())
        {
            return Ok(Opening { state, blobs });
        }

        let mut addresses = self.addresses(&folder);
        addresses.par_sort_unstable();
        let funded = |&address| Account {
            address: Address(address),
            balance: self.balance,
            ..Account::default()
        };
        let parts = Vec::from_iter(addresses.chunks(Parameters::default().chunk_accounts as usize));
        let part = |nth: usize| Ok(parts[nth].iter().map(funded).collect());
        let state = write_state(&blobs, parts.len(), part).context("writing the opening state")?;
        // Written last, so that an interrupted derivation is never taken for a whole one.
        fs::write(index, serde_json::to_vec(&state)?)?;
        Ok(Opening { state, blobs })
    }

    /// Lists the funded wallets' addresses in `cache`, by number, unless that has been done. Returns the list's path.
    pub fn list_addresses(&self, cache: &Path) -> Result<PathBuf> {
        let (folder, _turn) = self.take_turn(cache)?;
        let path = folder.join(ADDRESSES);
        if !path.exists() {
            let unfinished = path.with_extension("new");
            fs::write(&unfinished, self.addresses(&folder).as_flattened())?;
            fs::rename(unfinished, &path)?;
        }
        Ok(path)
    }

    /// These funds' folder in `cache`, and a lock on it.
    fn take_turn(&self, cache: &Path) -> Result<(PathBuf, fs::File)> {
        let folder = cache.join(format!("{}-wallets-of-{}", self.wallets, self.balance));
        fs::create_dir_all(&folder).with_context(|| format!("creating {}", folder.display()))?;
        let turn = fs::File::open(&folder)?;
        turn.lock().context("waiting for a turn at the cache")?;
        Ok((folder, turn))
    }

    fn addresses(&self, folder: &Path) -> Vec<[u8; 32]> {
        let count = self.wallets as usize;
        let listed = fs::File::open(folder.join(ADDRESSES)).and_then(|list| {
            let mut addresses = vec![[0; 32]; count];
            list.read_exact_at(addresses.as_flattened_mut(), 0)?;
            Ok(addresses)
        });
        listed.unwrap_or_else(|_| derive::addresses(count))
    }
}

impl Opening {
    /// This state with `credits` added, written to `blobs`. It derives no key, so it takes seconds at any size.
    pub fn with(self, credits: BTreeMap<Address, u64>, blobs: &Path) -> Result<Self> {
        if credits.is_empty() {
            return Ok(self);
        }

        let read = |name: &Digest| fs::read(self.blobs.join(name.to_string()));
        let chunks: Manifest = decode(&read(&self.state.manifest)?)?;
        let chunk = |nth: usize| -> Result<_> { Ok(decode_chunk(&read(&chunks[nth])?)?) };
        // A chunk takes the credits from its first address on, and the first chunk takes any before that.
        let start = |nth: usize| -> Result<_> {
            let Some(name) = chunks.get(nth).filter(|_| nth > 0) else {
                return Ok(None);
            };
            let mut address = Address::default();
            fs::File::open(self.blobs.join(name.to_string()))?.read_exact_at(&mut address.0, 0)?;
            Ok(Some(address))
        };
        let credit_chunk = |nth: usize| {
            let mut accounts = chunk(nth)?;
            let from = start(nth)?.map_or(Unbounded, Included);
            let until = start(nth + 1)?.map_or(Unbounded, Excluded);
            for (&address, &amount) in credits.range((from, until)) {
                match accounts.binary_search_by_key(&address, |account| account.address) {
                    Ok(found) => accounts[found].balance += amount,
                    Err(place) => accounts.insert(
                        place,
                        Account {
                            address,
                            balance: amount,
                            ..Account::default()
                        },
                    ),
                }
            }
            Ok(accounts)
        };

        fs::create_dir_all(blobs)?;
        let state = write_state(blobs, chunks.len(), credit_chunk)?;
        Ok(Self {
            state,
            blobs: blobs.to_owned(),
        })
    }
}

/// Writes the blobs of the state that has the accounts of so many `parts`, which are in order.
fn write_state(
    folder: &Path,
    parts: usize,
    part: impl Fn(usize) -> Result<Vec<Account>> + Sync,
) -> Result<State> {
    let failure = OnceLock::new();
    let put = |name: Digest, bytes: &[u8]| {
        if let Err(error) = fs::write(folder.join(name.to_string()), bytes) {
            failure.get_or_init(|| error);
        }
        name
    };
    let encode = |&nth: &usize| -> Result<_> {
        let accounts = part(nth)?;
        let mut stretch = EncodedAccounts::with_capacity(accounts.len());
        accounts.iter().for_each(|account| stretch.push(account));
        Ok(stretch)
    };

    let mut writer = ChunkWriter::new(Parameters::default().chunk_accounts);
    for together in Vec::from_iter(0..parts).chunks(4 * rayon::current_num_threads()) {
        let stretches = Result::<Vec<_>>::from_par_iter(together.par_iter().map(encode))?;
        writer.extend(&stretches, |chunks| {
            (chunks
                .par_iter()
                .map(|chunk| put(Digest::of(&[chunk]), chunk)))
            .collect()
        });
    }
    let state = writer.finish(&mut |name, bytes| _ = put(name, bytes));
    Ok(failure.into_inner().map_or(Ok(state), Err)?)
}

#[test]
fn runs_that_share_a_cache_never_write_a_blob_that_one_of_them_may_be_reading() {
    let cache = tempfile::tempdir().unwrap();
    let funds = Funds {
        wallets: 5_000,
        balance: 100,
        reserve: None,
    };
    let together = std::sync::Barrier::new(8);
    let run = || {
        together.wait();
        let opening = funds.opening(cache.path()).unwrap();
        let manifest = opening.blobs.join(opening.state.manifest.to_string());
        let written = fs::metadata(&manifest).unwrap().modified().unwrap();
        assert_eq!(
            Digest::of(&[&fs::read(manifest).unwrap()]),
            opening.state.manifest
        );
        (opening.state.accounts, written)
    };

    let found = std::thread::scope(|scope| {
        let runs = [(); 8].map(|()| scope.spawn(run));
        runs.map(|run| run.join().unwrap())
    });
    assert_eq!(found, [(funds.wallets, found[0].1); 8]);
}
