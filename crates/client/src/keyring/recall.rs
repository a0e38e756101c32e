//! Fetching the receipts of slots that an account used elsewhere, or just before a crash. Each is stored as it comes, and
//! the time starts again, so a history of any length arrives in one call, and is fetched once.

use super::{Keyring, outbox};
use crate::{Client, Error, Hint, History, wallet::bundle};
use lantern_protocol::{
    BASE_DEPTH, Lane, Receipt, Transfer,
    history::{Direction, MAX_LIMIT, Order, Search},
};
use std::ops::{Range, RangeInclusive};
use tokio::time::{Instant, timeout};

impl Keyring {
    /// While accounts queue to fetch their receipts, as after a restore, this reads on in the whole network's transfers, for
    /// those of every account. Nothing depends on it: it takes one page, and only if no other call is at that.
    pub(super) async fn recall_all(&self, client: &Client) -> Result<(), Error> {
        let (shared, history) = (&self.shared, self.client.history());
        let (Some(history), 0) = (history, shared.alone.available_permits()) else {
            return Ok(());
        };
        let Ok(mut turn) = shared.sifting.try_lock() else {
            return Ok(());
        };
        let indexers = Vec::from_iter(history.distinct());
        let (indexer, table) = (&indexers[*turn % indexers.len()], self.table().await?);
        let [url, place] = [(); 2].map(|()| indexer.url().to_owned());
        let stored = move |db: &_| outbox::place(db, outbox::EVERY_ACCOUNT, &place);
        let stored = shared.outbox.run(stored).await?;
        let before = stored.and_then(|it| it.parse().ok()).unwrap_or(0);

        let sender = move |it: &Transfer| table.read().account_of(&it.sender);
        let is_ours = sender.clone();
        let page = indexer.sift(before, move |it| is_ours(it).is_some());
        let page = timeout(client.time_left() / 3, page).await;
        let Some((bundles, after)) = page.ok().and_then(Result::ok).filter(|it| it.1 > before)
        else {
            *turn += 1;
            return Ok(());
        };
        let store = move |db: &_| {
            for bundle in &bundles {
                outbox::prove(db, bundle, |at| sender(&bundle.inclusions[at].transfer))?;
            }
            outbox::set_place(db, outbox::EVERY_ACCOUNT, &url, &after.to_string())
        };
        shared.outbox.run(store).await
    }

    /// Fetches the receipts of `slots`, which have settled in `lane`. Returns those from the first that nobody shows, if
    /// there is one. Progress renews the time of `client`.
    pub(super) async fn recall(
        &self,
        client: &mut Client,
        account: u32,
        lane: Lane,
        mut slots: Range<u64>,
    ) -> Result<Option<Range<u64>>, Error> {
        let late = |_| Error::Unanswered(Hint::own("too many accounts are fetching receipts"));
        let alone = timeout(client.time_left(), self.shared.alone.acquire()).await;
        let _alone = alone.map_err(late)?;

        let indexers = self.client.history().into_iter().flat_map(History::each);
        let mut indexers = Vec::from_iter(indexers).into_iter();
        while !slots.is_empty() {
            if slots.end - slots.start > BASE_DEPTH.into()
                && let Some(indexer) = indexers.next()
            {
                self.copy_sent(client, &indexer, account, lane).await?;
            } else {
                let bundle = match client.receipt(lane.slot(slots.start)).await {
                    // It proves its whole run.
                    Ok(receipt) => {
                        (receipt.bundle(|_| true)).unwrap_or_else(|| bundle(receipt.into_inner()))
                    }
                    Err(Error::NoReceipt(_)) => return Ok(Some(slots)),
                    Err(error) => return Err(error),
                };
                let prove = move |db: &_| outbox::prove(db, &bundle, |_| Some(account));
                self.shared.outbox.run(prove).await?;
                *client = client.since(Instant::now());
                slots.start += 1;
            }
            if !slots.is_empty() {
                let unproved = move |db: &_| outbox::unproved(db, account, lane);
                slots.start = slots.start.max(self.shared.outbox.run(unproved).await?);
            }
        }
        Ok(None)
    }

    /// Reads on in an indexer's list of what the account sent, until that ends or has long brought nothing new.
    async fn copy_sent(
        &self,
        client: &mut Client,
        indexer: &History,
        account: u32,
        lane: Lane,
    ) -> Result<(), Error> {
        let (store, url) = (&self.shared.outbox, indexer.url().to_owned());
        let place = url.clone();
        let mut search = Search {
            direction: Some(Direction::Out),
            order: Order::Oldest,
            limit: Some(MAX_LIMIT),
            cursor: store
                .run(move |db| outbox::place(db, account, &place))
                .await?,
            ..Search::account(lane.owner)
        };
        // Other indexers, and gateways, need some of the time too.
        let mut turn = client.within(client.time_left() / 3);
        while !turn.time_left().is_zero()
            && let Ok(Ok(page)) = timeout(turn.time_left(), indexer.page(&search)).await
        {
            let (url, more) = (url.clone(), page.more);
            search.cursor = Some(page.cursor.clone());
            let is_new = store.run(move |db| {
                let mut is_new = false;
                for bundle in &page.bundles {
                    is_new |= outbox::prove(db, bundle, |_| Some(account))?;
                }
                outbox::set_place(db, account, &url, &page.cursor)?;
                Ok(is_new)
            });
            if is_new.await? {
                *client = client.since(Instant::now());
                turn = client.within(client.time_left() / 3);
            }
            if !more {
                break;
            }
        }
        Ok(())
    }

    /// The first receipt that the outbox has for one of these slots.
    pub(super) async fn own_receipt(
        &self,
        account: u32,
        slots: RangeInclusive<u64>,
    ) -> Result<Option<Receipt>, Error> {
        let receipt = move |db: &_| outbox::receipt(db, account, slots);
        self.shared.outbox.run(receipt).await
    }
}
