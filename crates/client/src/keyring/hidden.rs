//! Finding a deposit that indexers hide from an account that is paid all the time.
//!
//! By the time that such an account's read is compared with the inbox, later deposits have made up the sum. So validators are
//! asked [which of those the read counted](crate::Client::reckon), which leaves just what is lacking.

use super::{ALONE_AT_ONCE, Keyring, follow::News, inbox};
use crate::Error;
use futures_util::future::{join_all, try_join_all};
use lantern_protocol::Slot;
use lantern_wallet_rules::PATIENCE;
use std::convert::Infallible;
use tokio::{sync::watch, time::sleep};

/// How many times a read's deposits are waited for.
const WAITS: usize = 3;

impl Keyring {
    /// Goes round the accounts that the audit has found busy. It fetches what one lacks, and reports what nobody shows.
    pub(super) async fn reckon_busy(self, news: watch::Sender<News>) -> Infallible {
        let mut first = 0;
        loop {
            let busy = Vec::from_iter(
                (news.borrow().busy.range(first..))
                    .take(ALONE_AT_ONCE / 2)
                    .map(|it| *it.0),
            );
            first = busy.last().map_or(0, |last| last + 1);
            if busy.is_empty() {
                sleep(PATIENCE / 2).await;
            } else if let Err(error) = self.reckon(&busy, &news).await {
                tracing::warn!("cannot check that no deposit is hidden: {error}");
                sleep(PATIENCE).await;
            }
        }
    }

    async fn reckon(&self, busy: &[u32], news: &watch::Sender<News>) -> Result<(), Error> {
        let mut lacks = self.lacks(busy).await?;
        let lacking = Vec::from_iter(lacks.iter().filter(|it| it.1 > 0).map(|it| it.0));
        if !lacking.is_empty() {
            self.copy_from_all(&lacking, true).await?;
            lacks.retain(|it| it.1 == 0);
            lacks.extend(self.lacks(&lacking).await?);
        }
        news.send_modify(|news| {
            for (account, lack) in lacks {
                match news.busy.get_mut(&account) {
                    Some(hidden) if lack > 0 => *hidden = lack,
                    _ => _ = news.busy.remove(&account),
                }
            }
        });
        Ok(())
    }

    /// How much each of `accounts` is proved to lack, once what was on its way has had time to come. One whose read is
    /// undecided is left out.
    async fn lacks(&self, accounts: &[u32]) -> Result<Vec<(u32, u128)>, Error> {
        let (store, asked) = (&self.shared.inbox, accounts.to_vec());
        let (sure, last) = store.run(move |db| inbox::known_of(db, asked)).await?;
        let reckon = async |&account: &u32| self.client.reckon(self.address(account)?).await;
        let reads = try_join_all(accounts.iter().map(reckon)).await?;
        let mut open = Vec::from_iter(accounts.iter().copied().zip(sure).zip(reads));
        open.retain(|(_, read)| !read.balance.counters.undecided);

        let mut lacks = Vec::new();
        for wait in 1..=WAITS {
            sleep(PATIENCE).await;
            let asked = Vec::from_iter(open.iter().map(|it| it.0.0));
            let later = store.run(move |db| inbox::since(db, last, &asked)).await?;
            let lack = async |((account, sure), read): &mut ((u32, u128), _)| {
                let own = later.iter().filter(|it| it.1 == *account);
                let unsure = Vec::from_iter(own.map(|it| (it.2.slot(), it.2.amount)));
                let slots: Vec<Slot> = unsure.iter().map(|it| it.0).collect();
                self.client.place(read, &slots).await;
                (
                    *account,
                    u128::try_from(read.lack(*sure, &unsure).at_least).unwrap_or(0),
                )
            };
            let found = join_all(open.iter_mut().map(lack)).await;
            lacks.extend(found.into_iter().filter(|it| it.1 == 0 || wait == WAITS));
            open.retain(|it| lacks.iter().all(|done| done.0 != it.0.0));
            if open.is_empty() {
                break;
            }
        }
        Ok(lacks)
    }
}
