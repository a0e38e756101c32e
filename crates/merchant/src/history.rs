//! Following the history service, which keeps every payment for ever, as validators do not.
//!
//! The feed is quicker, and this is complete: after an outage of any length, it brings what the validators have
//! pruned, each payment with the time of its batch. So an invoice that was paid in time is marked so. Meanwhile
//! `books/reconciling.rs` keeps that invoice from expiring.
//!
//! The first indexer is followed all the time, and the
//! others only during a search, or while the books are in doubt. No indexer is trusted: each payment comes with its receipt.
//! Nor is its cursor, which may have passed over a payment. So a search reads every indexer's whole list again.

use crate::{Config, Error, Merchant, records::HistoryCursor};
use futures_util::future::{join_all, try_join_all};
use lantern_client::History;
use lantern_protocol::{
    Network,
    history::{Direction, Order, Search},
    time::Backoff,
};
use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};
use tokio::time::{sleep, timeout};

/// How often an indexer that had nothing new is asked again. The feed brings payments sooner, so
/// this need not be quick.
const POLL: Duration = Duration::from_secs(1);

/// How long an indexer is tried before the service turns to other things.
const TIMEOUT: Duration = Duration::from_secs(10);

/// How long each of a search's passes takes. It grows to hours, so that even the longest list is read to its end.
const PASS_TIME: Backoff<Duration> = Backoff {
    first: Duration::from_secs(10),
    longest: Duration::from_secs(10 << 10),
};

/// The most that an indexer gives in one page.
pub const PAGE: u32 = 1_000;

/// One of the settings' `indexers`.
pub struct Indexer {
    pub url: String,
    pub history: History,
}

impl Indexer {
    pub fn all(config: &Config, network: &Arc<Network>) -> Result<Vec<Self>, Error> {
        let connect = |url: &String| {
            Ok(Self {
                url: url.clone(),
                history: History::new(network.clone(), &[url])?.with_timeout(TIMEOUT),
            })
        };
        config.indexers.iter().map(connect).collect()
    }
}

/// Follows each indexer from its stored cursor.
pub async fn follow(merchant: Arc<Merchant>) -> Result<(), Error> {
    let indexers = merchant.indexers.iter().enumerate();
    let followers = indexers.map(|(index, indexer)| follow_one(&merchant, indexer, index == 0));
    try_join_all(followers).await.map(drop)
}

async fn follow_one(merchant: &Merchant, indexer: &Indexer, is_first: bool) -> Result<(), Error> {
    let books = &merchant.books;
    loop {
        let is_searching = merchant.is_searching.load(SeqCst);
        let is_wanted = is_first || is_searching || books.totals().await?.doubted_at.is_some();
        // While an instance is awaited, no cursor moves.
        let is_awaiting = !books.standing().await?.absent.is_empty();
        if !is_wanted || is_awaiting || !*merchant.is_leader.borrow() {
            sleep(POLL).await;
            continue;
        }

        // Read each time, so that a database that has gone back in time takes its cursor back with it.
        let stored = books.find::<HistoryCursor>(&[&indexer.url]).await?.pop();
        let search = payments(merchant, Order::Oldest, stored.map(|stored| stored.cursor));
        let page = match indexer.history.page(&search).await {
            Ok(page) => page,
            Err(error) => {
                tracing::warn!("cannot follow the history: {error}");
                sleep(TIMEOUT).await;
                continue;
            }
        };

        // An empty page's cursor is worth a sync only if the search must go on from it.
        if page.more || !page.bundles.is_empty() {
            let cursor = HistoryCursor {
                id: indexer.url.clone(),
                cursor: page.cursor,
            };
            books
                .record_history(&page.bundles, search.cursor, cursor)
                .await?;
        }
        if !page.more {
            sleep(POLL).await;
        }
    }
}

/// The page of the account's payments at `cursor`.
fn payments(merchant: &Merchant, order: Order, cursor: Option<String>) -> Search {
    Search {
        direction: Some(Direction::In),
        since: merchant.books.opened_at(),
        order,
        cursor,
        limit: Some(PAGE),
        ..Search::account(merchant.config.account)
    }
}

/// Reads all that each indexer lists, from the newest, again and again until it is dropped.
pub async fn search(merchant: Arc<Merchant>) {
    for pass in 0.. {
        let time = PASS_TIME.after(pass);
        let readings = merchant.indexers.iter().map(|it| read_all(&merchant, it));
        _ = tokio::join!(timeout(time, join_all(readings)), sleep(time));
    }
}

async fn read_all(merchant: &Merchant, indexer: &Indexer) -> Result<(), Error> {
    let mut search = payments(merchant, Order::Newest, None);
    loop {
        let page = indexer.history.page(&search).await?;
        if !page.bundles.is_empty() {
            merchant.books.record(&page.bundles).await?;
        }
        if !page.more {
            return Ok(());
        }
        search.cursor = Some(page.cursor);
    }
}
