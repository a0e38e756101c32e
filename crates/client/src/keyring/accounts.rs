//! The accounts that a keyring has opened: those numbered from 0 up to a count.
//!
//! A key is derived each time that it signs, so a payment needs no table. Only deposits do. That is kept on disk, sealed
//! with the phrase so that nobody without it can slip in an address, and is loaded when first needed.

use super::{Keyring, inbox, outbox};
use crate::Error;
use futures_util::{StreamExt as _, stream};
use hashbrown::HashTable;
use lantern_protocol::{Address, Balance, MAX_BATCH, MAX_QUERIES};
use std::{
    ops::Range,
    sync::{
        Arc, RwLock, RwLockReadGuard,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
    thread::available_parallelism,
};
use tokio::{
    sync::{Mutex, OnceCell},
    task::spawn_blocking,
};

/// Their table takes under 5 GB.
const MOST_ACCOUNTS: u32 = 1 << 26;

pub struct Accounts {
    opened: AtomicU32,
    table: OnceCell<Arc<Table>>,
    /// Held while more are opened.
    opening: Mutex<()>,
}

impl Accounts {
    pub fn new(opened: u32) -> Self {
        Self {
            opened: opened.into(),
            table: OnceCell::new(),
            opening: Mutex::default(),
        }
    }
}

/// Each account's address, and each address's account. It may be ahead of those that are open.
#[derive(Default)]
pub struct Table(RwLock<Listed>);

#[derive(Default)]
pub struct Listed {
    addresses: Vec<Address>,
    numbers: HashTable<u32>,
}

/// Our own addresses are random, and nobody else's is ever inserted.
fn hash(address: &Address) -> u64 {
    u64::from_le_bytes(*address.0.first_chunk().expect("an address is longer"))
}

impl Table {
    pub fn read(&self) -> RwLockReadGuard<'_, Listed> {
        self.0.read().expect("no holder panics")
    }

    /// Lists `new`, whose accounts begin at `first`, as far as they are not listed yet.
    fn extend(&self, first: u32, new: &[Address]) {
        let Listed { addresses, numbers } = &mut *self.0.write().expect("no holder panics");
        for address in new.iter().skip(addresses.len() - first as usize) {
            let number = addresses.len() as u32;
            addresses.push(*address);
            numbers.insert_unique(hash(address), number, |&it| hash(&addresses[it as usize]));
        }
    }
}

impl Listed {
    pub fn account_of(&self, address: &Address) -> Option<u32> {
        let is_it = |&number: &u32| self.addresses[number as usize] == *address;
        self.numbers.find(hash(address), is_it).copied()
    }
}

impl Keyring {
    /// How many accounts it has opened.
    pub fn opened(&self) -> u32 {
        self.shared.accounts.opened.load(SeqCst)
    }

    /// Opens the accounts numbered below `count`, and tells `progress` how many are open. It derives each that is new, and reads
    /// it, to learn whether it has had deposits already. That moves no money. If it is stopped, it goes on from there.
    pub async fn open_accounts(
        &self,
        count: u32,
        mut progress: impl FnMut(usize),
    ) -> Result<(), Error> {
        if count > MOST_ACCOUNTS {
            return Err(Error::TooManyAccounts(MOST_ACCOUNTS));
        }
        let _opening = self.shared.accounts.opening.lock().await;
        if count <= self.opened() {
            return Ok(());
        }
        // A call that was dropped may have stored more than it counted.
        let (table, first) = (
            self.table().await?,
            self.shared.inbox.run(inbox::opened).await?,
        );
        self.shared.accounts.opened.store(first, SeqCst);

        let derive = |first: u32| {
            let (shared, end) = (self.shared.clone(), count.min(first + MAX_QUERIES as u32));
            let address = move |account| shared.branch.key(account).address();
            spawn_blocking(move || Vec::from_iter((first..end).map(address)))
        };
        let derived = stream::iter((first..count).step_by(MAX_QUERIES)).map(derive);
        let derived = derived.buffered(available_parallelism().map_or(1, Into::into));
        let mut derived = derived.chunks(MAX_BATCH / MAX_QUERIES * self.client.gateway_count());
        while let Some(lists) = derived.next().await {
            let lists = lists
                .into_iter()
                .map(|it| it.expect("deriving does not panic"));
            let (first, addresses) = (self.opened(), Vec::from_iter(lists.flatten()));
            // They are followed from here on, and the read counts whatever came before.
            table.extend(first, &addresses);
            let balances = self.client.read_many(&addresses).await?;

            self.note_behind(first, &balances).await?;
            let funded = (first..)
                .zip(&balances)
                .filter(|it| it.1.counters.credited > 0);
            let funded = Vec::from_iter(funded.map(|it| it.0));
            (self
                .shared
                .outbox
                .run(move |db| outbox::note_restored(db, &funded)))
            .await?;

            let bytes = Vec::from_iter(addresses.iter().flat_map(|it| it.0));
            let seal = self.shared.branch.seal(&[&first.to_le_bytes(), &bytes]);
            let store = move |db: &_| {
                inbox::open(db, first, &bytes, &seal)?;
                inbox::note_reads(db, first, &balances, true)
            };
            self.shared.inbox.run(store).await?;
            let opened = first + addresses.len() as u32;
            self.shared.accounts.opened.store(opened, SeqCst);
            progress(opened as usize);
        }
        Ok(())
    }

    /// The address of an open account.
    pub fn address(&self, account: u32) -> Result<Address, Error> {
        self.check_opened(account)?;
        Ok(self.shared.branch.key(account).address())
    }

    /// The addresses of these open accounts.
    pub async fn addresses(&self, accounts: Range<u32>) -> Result<Vec<Address>, Error> {
        let Some(last) = accounts.clone().next_back() else {
            return Ok(Vec::new());
        };
        self.check_opened(last)?;
        let table = self.table().await?;
        Ok(table.read().addresses[accounts.start as usize..=last as usize].into())
    }

    /// The open account that has `address`, if one does.
    pub async fn account_of(&self, address: Address) -> Result<Option<u32>, Error> {
        let account = self.table().await?.read().account_of(&address);
        Ok(account.filter(|&account| account < self.opened()))
    }

    /// A [quorum read](crate::Client::read_many) of each of these open accounts. It tells `progress` how many it has read.
    pub async fn balances(
        &self,
        accounts: Range<u32>,
        progress: impl FnMut(usize),
    ) -> Result<Vec<Balance>, Error> {
        let addresses = self.addresses(accounts).await?;
        self.client.read_many_showing(&addresses, progress).await
    }

    pub(super) fn check_opened(&self, account: u32) -> Result<(), Error> {
        match self.opened() {
            opened if account < opened => Ok(()),
            opened => Err(Error::NotOpened { account, opened }),
        }
    }

    pub(super) async fn table(&self) -> Result<Arc<Table>, Error> {
        let load = async || {
            let shared = self.shared.clone();
            let table = self.shared.inbox.run(move |db| {
                let (table, mut next) = (Table::default(), 0u32);
                let is_sealed = inbox::each_list(db, |bytes, seal| {
                    let is_sealed = shared.branch.seal(&[&next.to_le_bytes(), bytes]) == seal;
                    let addresses =
                        Vec::from_iter(bytes.as_chunks().0.iter().copied().map(Address));
                    table.extend(next, &addresses);
                    next += addresses.len() as u32;
                    is_sealed
                })?;
                Ok((is_sealed && next == inbox::opened(db)?).then_some(table))
            });
            let damaged = || Error::Damaged(self.shared.inbox.path().into());
            table.await?.map(Arc::new).ok_or_else(damaged)
        };
        self.shared
            .accounts
            .table
            .get_or_try_init(load)
            .await
            .cloned()
    }
}
