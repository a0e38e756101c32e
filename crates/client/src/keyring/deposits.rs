//! The stream of deposits to all of a keyring's accounts. It is read from the inbox, so a cursor resumes it exactly.

use super::{
    Keyring,
    accounts::Listed,
    follow::News,
    inbox::{self, Mark, Stored},
    screening::Pass,
};
use crate::Error;
use lantern_protocol::{MAX_BATCH, Transfer};
use std::{collections::BTreeMap, convert::Infallible};
use tokio::{sync::watch, task::JoinSet};

/// A final payment to one of a keyring's accounts, from any other account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deposit {
    /// The account that was paid.
    pub account: u32,
    /// The account that paid, if that is the keyring's too.
    pub from_account: Option<u32>,
    /// The transfer. Its [receipt](Keyring::receipt) was verified, and is stored.
    pub transfer: Transfer,
}

/// The next stretch of the stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deposited {
    /// The deposits. There are none if only `missing` has changed.
    pub deposits: Vec<Deposit>,
    /// Where to resume. Store it in one transaction with the deposits, and each is stored once.
    pub cursor: String,
    /// The accounts that a quorum read proves to have been paid more than any indexer has shown, and by how much. Those
    /// deposits come once one does.
    pub missing: BTreeMap<u32, u128>,
}

/// A reader of the stream. The keyring fetches deposits for as long as there is one.
pub struct Deposits {
    keyring: Keyring,
    mark: Mark,
    news: watch::Receiver<News>,
    /// What it last reported.
    missing: BTreeMap<u32, u128>,
    _tasks: JoinSet<Infallible>,
}

pub(super) fn deposit(listed: &Listed, (_, account, transfer): Stored) -> Deposit {
    Deposit {
        account,
        from_account: listed.account_of(&transfer.sender),
        transfer,
    }
}

impl Keyring {
    /// The deposits to all its open accounts after `cursor`, or else all that there have ever been. The client needs an
    /// [indexer](crate::Client::with_indexers).
    pub async fn deposits(&self, cursor: Option<&str>) -> Result<Deposits, Error> {
        let history = self.client.history().ok_or(Error::NoIndexer)?;
        let parse = |cursor: &str| {
            let (count, hash) = cursor.split_once('-')?;
            let count = count.parse::<i64>().ok()?.try_into().ok()?;
            Some((count, hex::decode(hash).ok()?.try_into().ok()?))
        };
        let mark = cursor.map_or(Some(Mark::default()), parse);
        let mark = mark.ok_or(Error::ForeignCursor)?;

        let (mut tasks, (sender, news)) = (JoinSet::new(), watch::channel(News::default()));
        for indexer in history.distinct() {
            let state = (indexer.url().into(), Ok(false));
            sender.send_modify(|news| news.indexers.extend([state]));
            tasks.spawn(self.clone().follow(indexer, sender.clone()));
        }
        tasks.spawn(self.clone().audit(sender.clone()));
        tasks.spawn(self.clone().reckon_busy(sender.clone()));
        tasks.spawn(self.clone().mend(sender));
        Ok(Deposits {
            keyring: self.clone(),
            mark,
            news,
            missing: BTreeMap::new(),
            _tasks: tasks,
        })
    }
}

impl Deposits {
    /// Waits for deposits. It fails if no indexer answers, or the hook fails, and may then be called again. Cancelling it
    /// loses nothing.
    pub async fn next(&mut self) -> Result<Deposited, Error> {
        let (store, table) = (&self.keyring.shared.inbox, self.keyring.table().await?);
        let (count, hash) = self.mark;
        loop {
            let (is_at_end, missing) = {
                let news = self.news.borrow_and_update();
                (news.is_at_end(), news.missing())
            };
            let read = move |db: &_| {
                Ok((
                    inbox::hash_at(db, count)?,
                    inbox::stream(db, count, MAX_BATCH)?,
                ))
            };
            let (found, page) = store.run(read).await?;
            if found.is_some_and(|found| found != hash) {
                return Err(Error::ForeignCursor);
            }
            if page.is_empty() {
                match self.keyring.screen_for_stream().await? {
                    Pass {
                        has_verdict: true, ..
                    }
                    | Pass {
                        has_new: true,
                        failure: None,
                        ..
                    } => continue,
                    Pass {
                        failure: Some(why), ..
                    } if missing == self.missing => return Err(Error::Screen(why)),
                    _ => {}
                }
            }
            // A folder that was restored may come to the same stream again, but has had its chance.
            if found.is_none() && is_at_end {
                return Err(Error::ForeignCursor);
            }

            if !page.is_empty() || missing != self.missing {
                self.mark = page.last().map_or(self.mark, |it| it.1);
                self.missing.clone_from(&missing);
                let listed = table.read();
                return Ok(Deposited {
                    deposits: page.iter().map(|it| deposit(&listed, it.0)).collect(),
                    cursor: format!("{}-{}", self.mark.0, hex::encode(self.mark.1)),
                    missing,
                });
            }
            _ = self.news.changed().await;
            let news = self.news.borrow();
            if news.indexers.values().all(Result::is_err)
                && let Some(Err(hint)) = news.indexers.values().next()
            {
                return Err(Error::NoHistory(hint.clone()));
            }
        }
    }
}
