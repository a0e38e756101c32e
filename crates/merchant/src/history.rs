//! Following the history service, which keeps every payment for ever, as validators do not.
//!
//! The feed is quicker, and this is complete: after an outage of any length, it brings what the validators have
//! pruned, each payment with the time of its batch. So an invoice that was paid in time is marked so. Meanwhile
//! `books/reconciling.rs` keeps that invoice from expiring.
//!
//! The first indexer is followed all the time, and the
//! others only during a search, or while the books are in doubt. No indexer is trusted: each payment comes with its receipt.

use crate::{Config, Error, Merchant, records::HistoryCursor};
use futures_util::future::try_join_all;
use lantern_client::History;
use lantern_protocol::{
    Network,
    history::{Direction, Order, Search},
};
use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};
use tokio::time::sleep;

/// How often an indexer that had nothing new is asked again. The feed brings payments sooner, so
/// this need not be quick.
const POLL: Duration = Duration::from_secs(1);

/// How long an indexer is tried before the service turns to other things.
const TIMEOUT: Duration = Duration::from_secs(10);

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
    let Merchant { books, config, .. } = merchant;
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
        let search = Search {
            direction: Some(Direction::In),
            since: books.opened_at(),
            order: Order::Oldest,
            cursor: stored.map(|stored| stored.cursor),
            limit: Some(PAGE),
            ..Search::account(config.account)
        };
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
