//! Filling the inbox. A gateway's feed holds too few accounts, so this reads the whole network's transfers from each indexer,
//! and keeps the receipts of those that pay the keyring. That costs the same for any number of accounts.
//!
//! An indexer cannot invent a deposit, but can leave one out. So an *audit* goes round the accounts with quorum reads. Where
//! one was credited more than the inbox knows of, every indexer is asked for that account's history. What is still lacking is reported.

use super::{ALONE_AT_ONCE, Keyring, inbox};
use crate::{Error, Hint, History};
use futures_util::{StreamExt as _, TryStreamExt as _, future::try_join_all, stream};
use lantern_protocol::{
    Bundle, MAX_BATCH, MAX_QUERIES, Transfer, Verified,
    history::{Direction, MAX_LIMIT, Order, Search},
};
use lantern_wallet_rules::PATIENCE;
use std::{
    collections::{BTreeMap, HashSet},
    convert::Infallible,
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

/// How long after an empty page an indexer is asked again. It looks at validators' feeds half as often.
pub const POLL: Duration = Duration::from_millis(100);

/// An indexer's position is its clock in milliseconds, times two to this power.
const POSITION_BITS: u32 = 21;

/// How far the tasks that fill the inbox have got.
#[derive(Default)]
pub struct News {
    /// For each indexer that has been asked: whether its last page was empty, or why it gave none.
    pub indexers: BTreeMap<String, Result<bool, Hint>>,
    /// The accounts that lack deposits which no indexer has shown, and by how much.
    lacking: BTreeMap<u32, u128>,
    /// The accounts whose last read was ahead of the inbox, and how much of that is proved to be [hidden](super::hidden).
    pub busy: BTreeMap<u32, u128>,
}

impl News {
    /// All that is proved to be lacking.
    pub fn missing(&self) -> BTreeMap<u32, u128> {
        let mut missing = self.lacking.clone();
        missing.extend(self.busy.iter().filter(|it| *it.1 > 0));
        missing
    }

    /// Whether some indexer has nothing more just now.
    pub fn is_at_end(&self) -> bool {
        self.indexers.values().any(|it| *it == Ok(true))
    }
}

impl Keyring {
    pub(super) async fn follow(self, indexer: History, news: watch::Sender<News>) -> Infallible {
        loop {
            let state = self.next_page(&indexer).await.map_err(|error| match error {
                Error::NoHistory(hint) => hint,
                other => Hint::own(other),
            });
            let pause = match &state {
                Ok(false) => Duration::ZERO,
                Ok(true) => POLL,
                Err(hint) => {
                    tracing::warn!("cannot follow deposits at {}: {hint}", indexer.url());
                    PATIENCE
                }
            };
            news.send_modify(|news| _ = news.indexers.insert(indexer.url().into(), state));
            sleep(pause).await;
        }
    }

    /// Stores the deposits in an indexer's next page. Says whether there was none.
    async fn next_page(&self, indexer: &History) -> Result<bool, Error> {
        let (store, table) = (&self.shared.inbox, self.table().await?);
        let [url, place] = [(); 2].map(|()| indexer.url().to_owned());
        let stored = store.run(move |db| inbox::place(db, &place)).await?;
        let before = match stored {
            Some(after) => after,
            None => self.first_place(indexer).await?,
        };
        let is_ours = move |it: &Transfer| table.read().account_of(&it.recipient).is_some();
        let (bundles, after) = indexer.sift(before, is_ours).await?;
        if stored != Some(after) {
            let add = self.adding(bundles).await?;
            (store.run(move |db| add(db).and_then(|()| inbox::set_place(db, &url, after)))).await?;
        }
        Ok(after <= before)
    }

    /// Where to begin at an indexer: a little before the inbox was made. The audit fetches what is older, unless so many accounts
    /// have a past that it is quicker to read the whole network's.
    async fn first_place(&self, indexer: &History) -> Result<u64, Error> {
        let status = indexer.status().await?;
        let (lacking, age) = self.shared.inbox.run(inbox::past).await?;
        let time = status.clock.saturating_sub((age + 60) * 1_000);
        Ok(match lacking * u64::from(MAX_LIMIT) < status.transfers {
            true => time << POSITION_BITS,
            false => 0,
        })
    }

    /// The work of storing the deposits in `bundles`.
    async fn adding(
        &self,
        bundles: Vec<Verified<Bundle>>,
    ) -> Result<impl FnOnce(&rusqlite::Connection) -> rusqlite::Result<()> + use<>, Error> {
        let table = self.table().await?;
        Ok(move |db: &rusqlite::Connection| {
            bundles.iter().try_for_each(|bundle| {
                let recipients = bundle.inclusions.iter().map(|it| it.transfer.recipient);
                let accounts = Vec::from_iter(recipients.map(|it| table.read().account_of(&it)));
                inbox::add(db, bundle, &accounts)
            })
        })
    }

    /// Reads a list of accounts in each turn, round and round.
    pub(super) async fn audit(self, news: watch::Sender<News>) -> Infallible {
        let read = async || {
            let first = self.shared.inbox.run(inbox::audited).await?;
            let (opened, end) = (self.opened(), first + MAX_QUERIES as u32);
            let accounts = first..end.min(opened);
            let asked = accounts.clone();
            let (known, _) = (self.shared.inbox.run(move |db| inbox::known_of(db, asked))).await?;
            let reads = self.balances(accounts.clone(), |_| ()).await?;
            news.send_modify(|news| {
                for ((account, known), read) in accounts.zip(known).zip(&reads) {
                    if read.counters.credited > known {
                        news.busy.entry(account).or_default();
                    } else if !read.counters.undecided {
                        news.busy.remove(&account);
                    }
                }
            });
            let note = move |db: &_| {
                inbox::note_reads(db, first, &reads, false)?;
                inbox::set_audited(db, if end < opened { end } else { 0 })
            };
            self.shared.inbox.run(note).await
        };
        loop {
            if let Err(error) = read().await {
                tracing::warn!("cannot check that no deposit is missing: {error}");
            }
            sleep(PATIENCE / 2).await;
        }
    }

    /// Fetches what the audit finds lacking, and reports what nobody shows.
    pub(super) async fn mend(self, news: watch::Sender<News>) -> Infallible {
        let mut first = 0;
        loop {
            match self.mend_from(first, &news).await {
                Ok(next) => first = next,
                Err(error) => {
                    tracing::warn!("cannot fetch missing deposits: {error}");
                    sleep(PATIENCE).await;
                }
            }
        }
    }

    /// Sees to some accounts from `first` on, and returns where to go on.
    async fn mend_from(&self, first: u32, news: &watch::Sender<News>) -> Result<u32, Error> {
        let lacking =
            || (self.shared.inbox).run(move |db| inbox::lacking(db, first, 4 * MAX_BATCH));
        let suspects = BTreeMap::from_iter(lacking().await?);
        let last = suspects.keys().last().copied();
        let still = async || {
            let mut lacking = lacking().await?;
            lacking.retain(|(account, _)| suspects.contains_key(account));
            Ok::<_, Error>(lacking)
        };

        // Most are only on their way, so this waits for as long as they keep coming.
        let mut count = suspects.len();
        let left = loop {
            sleep(PATIENCE).await;
            let left = still().await?;
            if std::mem::replace(&mut count, left.len()) == left.len() || left.is_empty() {
                break left;
            }
        };
        if !left.is_empty() {
            let mut watching = news.subscribe();
            _ = timeout(self.client.timeout(), watching.wait_for(News::is_at_end)).await;
        }
        let left = Vec::from_iter(still().await?.into_iter().map(|it| it.0));
        let is_mended = async {
            while !still().await?.is_empty() {
                sleep(PATIENCE / 2).await;
            }
            Ok::<_, Error>(())
        };
        // An indexer that is dead holds up nothing that another has shown.
        tokio::select! {
            copied = self.copy_from_all(&left, false) => copied?,
            mended = is_mended => mended?,
        }

        let (missing, seen) = (still().await?, first..=last.unwrap_or(u32::MAX));
        news.send_modify(|news| {
            news.lacking.retain(|account, _| !seen.contains(account));
            (news.lacking).extend(missing.into_iter().filter(|it| it.1 > 0));
        });
        Ok(last.map_or(0, |last| last + 1))
    }

    /// Copies the deposits of `accounts` from all indexers side by side. One that fails is asked no more.
    pub(super) async fn copy_from_all(
        &self,
        accounts: &[u32],
        is_whole: bool,
    ) -> Result<(), Error> {
        let copy = async |indexer: History| {
            let fetch = |account| self.copy_received(&indexer, account, is_whole);
            let fetched = stream::iter(accounts.to_vec()).map(fetch);
            match fetched
                .buffer_unordered(ALONE_AT_ONCE / 2)
                .try_collect()
                .await
            {
                Ok(()) | Err(Error::NoHistory(_)) => Ok(()),
                failed => failed,
            }
        };
        let indexers = Vec::from_iter(
            self.client
                .history()
                .into_iter()
                .flat_map(History::distinct),
        );
        try_join_all(indexers.into_iter().map(copy)).await.map(drop)
    }

    /// Copies an account's deposits from an indexer, newest first: the whole list, or until the sums show none lacking. Then it
    /// asks for its opening balance.
    pub(super) async fn copy_received(
        &self,
        indexer: &History,
        account: u32,
        is_whole: bool,
    ) -> Result<(), Error> {
        let (store, address) = (&self.shared.inbox, self.address(account)?);
        let mut search = Search {
            direction: Some(Direction::In),
            order: Order::Newest,
            limit: Some(MAX_LIMIT),
            ..Search::account(address)
        };
        // A Byzantine indexer could give the same pages for ever.
        let (mut progressed, mut seen) = (Instant::now(), HashSet::new());
        while progressed.elapsed() < self.client.timeout() {
            let page = indexer.page(&search).await?;
            let before = seen.len();
            seen.extend(page.records.iter().map(|it| it.transfer.slot()));
            if seen.len() > before {
                progressed = Instant::now();
            }
            let (add, is_all) = (
                self.adding(page.bundles).await?,
                !page.more && !page.incomplete,
            );
            let lacking = store.run(move |db| {
                add(db)?;
                if is_all {
                    inbox::note_past_read(db, account)?;
                }
                inbox::lacking(db, account, 1)
            });
            if lacking.await?.iter().all(|it| it.0 != account) && !is_whole {
                return Ok(());
            }
            if !page.more {
                break;
            }
            search.cursor = Some(page.cursor);
        }
        match indexer.opening(address).await? {
            0 => Ok(()),
            opening => (store.run(move |db| inbox::note_opening(db, account, opening))).await,
        }
    }
}
