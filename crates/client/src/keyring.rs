//! The keyring: all the accounts of one phrase, in one process and one folder.
//!
//! Each payment runs by itself (`pay.rs`), and does what [`Rules::turn`](lantern_wallet_rules::Rules::turn) says. Those that
//! run at once share their reads and streams (`batches.rs`), and their writes to disk (`store.rs`). An account that meets a
//! rival is lent to a [`Wallet`], which thaws it. Deposits have a file of their own (`inbox.rs`), so that
//! a flood of them holds up no payment.

mod accounts;
mod batches;
mod cancel;
mod carried;
mod deposits;
mod follow;
mod hidden;
mod inbox;
mod outbox;
mod pay;
mod recall;
mod screening;
mod store;
mod survey;
mod turns;

pub use deposits::{Deposit, Deposited, Deposits};

use crate::{
    Client, Error, KeyFile, ScreenError, Sent, Wallet,
    wallet::{Branch, has_pending},
};
use accounts::Accounts;
use batches::Batches;
use cancel::Cancels;
use lantern_protocol::{Network, Receipt, Slot, Transfer};
use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use store::Store;
use survey::Survey;
use tokio::sync::Semaphore;
use turns::Turns;

/// The least time between two batches. Each costs a request, and a quorum's signatures to check.
const PACE: Duration = Duration::from_millis(10);

/// How many requests about single accounts are made at once. An indexer lets one client have so many waiting.
const ALONE_AT_ONCE: usize = 64;

const OUTBOX: &str = "outbox.sqlite";

/// What a [screening hook](Keyring::with_screen) is asked about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Screened {
    /// A payment that is not paid yet, and is about to be signed.
    Payout {
        /// The account that would pay.
        account: u32,
        /// The payment's key.
        id: String,
        /// What would be signed.
        transfer: Transfer,
    },
    /// A deposit that is final, and is about to enter the stream.
    Deposit(Deposit),
}

type Screen = Arc<dyn Fn(&Screened) -> Result<bool, ScreenError> + Send + Sync>;

/// Any number of accounts of one phrase. Clones share them. One keyring at a time can have a folder open.
#[derive(Clone)]
pub struct Keyring {
    client: Client,
    shared: Arc<Shared>,
    screen: Option<Screen>,
    /// The caller's word that no other folder has paid what it asks for.
    not_paid_before: bool,
}

struct Shared {
    branch: Branch,
    outbox: Store,
    inbox: Store,
    /// Holds a wallet's folder for each account that has been lent to one.
    lent: PathBuf,
    accounts: Accounts,
    /// The sum of each account's held deposits, which it may not spend.
    held: Mutex<HashMap<u32, u128>>,
    /// Held while new deposits are screened.
    screening: Arc<tokio::sync::Mutex<()>>,
    /// Held while the hook is asked again about those that it has failed on. That may be slow, so no new one waits for it.
    asking_again: Arc<tokio::sync::Mutex<()>>,
    /// Which indexer is being read for what all the accounts sent. It is held for a page.
    sifting: tokio::sync::Mutex<usize>,
    survey: Survey,
    turns: Turns,
    cancels: Cancels,
    batches: Batches,
    alone: Semaphore,
    /// The file without which opening balances have not passed screening, if they need one.
    openings_word: Option<PathBuf>,
}

impl Keyring {
    /// Opens the keyring of the phrase that [`KeyFile::create`] put in `folder`. A test key needs no `passphrase`.
    pub fn open(folder: &Path, client: Client, passphrase: Option<&str>) -> Result<Self, Error> {
        let (file, network) = (KeyFile::load(folder)?, client.network());
        if file.is_test() && !network.genesis().test {
            return Err(Error::TestKey);
        }
        let passphrase = passphrase.or(file.is_test().then_some(""));
        let branch = Branch::of(&file.phrase(passphrase.ok_or(Error::Locked)?)?);

        let folder = std::path::absolute(folder).map_err(|it| Error::File(folder.into(), it))?;
        if has_pending(&folder, network)? {
            return Err(Error::WalletsFolder(folder));
        }
        crate::former::note_founding(&folder, network)?;
        let (path, owner) = (|name| path(&folder, network, name), branch.key(0).address());
        let (outbox, level_at) =
            Store::open(&path(OUTBOX), owner, outbox::SCHEMA, outbox::upgrade)?;
        let carried = carried::find(&folder, network)?;
        let load = |db: &_| {
            inbox::upgrade(db)?;
            let knows_holds = carried::add(db, carried.as_ref())?;
            Ok((inbox::opened(db)?, inbox::held_sums(db)?, knows_holds))
        };
        let (inbox, (opened, held, knows_holds)) =
            Store::open(&path("inbox.sqlite"), owner, inbox::SCHEMA, load)?;
        let shared = Shared {
            survey: Survey::new(outbox.path(), level_at, opened)?,
            branch,
            outbox,
            inbox,
            lent: path("lent"),
            accounts: Accounts::new(opened),
            held: held.into(),
            openings_word: (network.genesis().is_founded_again() && !knows_holds)
                .then(|| carried::word(&folder, &network.id())),
            screening: Default::default(),
            asking_again: Default::default(),
            sifting: Default::default(),
            turns: Turns::default(),
            cancels: Cancels::default(),
            batches: Batches::default(),
            alone: Semaphore::new(ALONE_AT_ONCE),
        };
        Ok(Self {
            client,
            shared: shared.into(),
            screen: None,
            not_paid_before: false,
        })
    }

    /// This keyring, with a hook that says whether to allow each payout and deposit. It may block, and is called on many
    /// threads at once. A payout that it does not allow is [refused](Error::Refused), and a deposit is [held](Self::held).
    /// If the client has an indexer, an account spends only deposits that the hook has allowed, or that were released.
    pub fn with_screen(
        self,
        screen: impl Fn(&Screened) -> Result<bool, ScreenError> + Send + Sync + 'static,
    ) -> Self {
        let screen = Some(Arc::new(screen) as Screen);
        Self { screen, ..self }
    }

    /// This keyring, for payments that the caller has checked were not paid before a restore, or from another copy. It signs
    /// them where it would be unsure, and still never one that it finds paid.
    pub fn not_paid_before(&self) -> Self {
        Self {
            not_paid_before: true,
            ..self.clone()
        }
    }

    /// Its connection to the network.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The pending or confirmed transfer that this folder holds for a payment's key. Another folder may have paid one for
    /// which there is none: only [`Self::pay`] looks for that.
    pub async fn find(&self, key: &str) -> Result<Option<Sent>, Error> {
        let key = key.to_owned();
        (self.shared.outbox.run(move |db| outbox::find(db, &key))).await
    }

    /// The receipt that it holds for one of its payments or deposits.
    pub async fn receipt(&self, slot: Slot) -> Result<Option<Receipt>, Error> {
        let deposit = self.shared.inbox.run(move |db| inbox::receipt(db, slot));
        match (deposit.await?, self.account_of(slot.sender).await?) {
            (None, Some(account)) => {
                self.own_receipt(account, slot.sequence..=slot.sequence)
                    .await
            }
            (receipt, _) => Ok(receipt),
        }
    }

    /// The wallet to which `account` is lent.
    async fn lend(&self, account: u32, client: &Client) -> Result<Wallet, Error> {
        let folder = self.shared.lent.join(account.to_string());
        let (client, key) = (client.clone(), self.shared.branch.key(account));
        let opening = tokio::task::spawn_blocking(move || Wallet::lent(&folder, client, key));
        opening.await.expect("opening does not panic")
    }

    /// Lets go of the folder, as dropping every clone does. Later calls fail, and what is pending stays so.
    pub async fn close(&self) {
        tokio::join!(self.shared.outbox.close(), self.shared.inbox.close());
    }
}

fn path(folder: &Path, network: &Network, name: &str) -> PathBuf {
    folder.join(format!("keyring-{}-{name}", network.id()))
}

/// Fails if a keyring keeps an outbox in `folder`, which a wallet there knows nothing of.
pub(crate) fn check_none_in(folder: &Path, network: &Network) -> Result<(), Error> {
    match path(folder, network, OUTBOX).exists() {
        true => Err(Error::KeyringsFolder(folder.into())),
        false => Ok(()),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
