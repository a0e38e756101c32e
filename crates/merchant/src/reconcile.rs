//! Checking the books against a quorum, and only then expiring invoices.
//!
//! A gateway cannot forge a payment, but it can leave one out, and validators prune their feeds. A quorum
//! read proves how much had been credited when it began. If the books do not reach that sum, a search
//! starts at the other gateways, and what it does not find is reported as missing. An invoice expires only
//! after a read that began past its deadline has been through this. `books/reconciling.rs` says which
//! invoices stay open even then.

use crate::{Error, Merchant, books::Comparison, feed, now, records::Totals, undecided};
use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

/// The pause between quorum reads. An overdue invoice expires only after one, so this is about how
/// late that happens.
const INTERVAL: Duration = Duration::from_secs(2);
/// How long the feed may bring nothing before a search starts.
const FEED_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a search may bring nothing before the money is called missing.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(12);
/// How many times over a wait may be extended by progress. Dust must not extend it for ever.
const EXTENSIONS: u32 = 30;

/// The totals, with no payment counted both in the opening balance and as received, and whether that is exact.
///
/// Only a quorum read tells an old payment from a new one. So if some have come since the last, this makes another.
/// If that fails or outlasts `patience`, they are all taken for old.
pub async fn checked_totals(
    merchant: &Merchant,
    patience: Duration,
) -> Result<(Totals, bool), Error> {
    let mut totals = merchant.books.totals().await?;
    if totals.counted_twice == totals.opening_balance {
        return Ok((totals, true));
    }
    // An earlier version did not keep that sum, but its books too were measured at each read.
    let measured = totals.reconciled_at.map(|_| totals.explained());
    let proved = merchant.books.last_credited().await?.or(measured);
    let proved = proved.unwrap_or(0).max(totals.opening_balance);
    if totals.explained() <= proved {
        return Ok((totals, true));
    }

    let read = async {
        let counters = merchant
            .client
            .read(merchant.config.account)
            .await?
            .counters;
        match counters.undecided && counters.credited < totals.explained() {
            true => undecided::credited_at_most(merchant).await,
            false => Ok(counters.credited),
        }
    };
    let credited = timeout(patience, read).await.ok().and_then(Result::ok);
    let credited = credited.filter(|&credited| credited < u128::MAX);
    let surplus = (totals.explained()).saturating_sub(credited.unwrap_or(proved));
    totals.counted_twice = (totals.counted_twice + surplus).min(totals.opening_balance);
    Ok((totals, credited.is_some()))
}

/// Reconciles every few seconds.
pub async fn run(merchant: Arc<Merchant>) -> Result<(), Error> {
    let Merchant {
        books,
        client,
        config,
        ..
    } = &*merchant;

    let start_search = || AbortOnDropHandle::new(tokio::spawn(feed::search(merchant.clone())));
    let mut search = None;
    loop {
        // In this order: whatever the books hold now was certified before the read begins.
        let (before, suspect_before) = books.totals_and_suspect().await?;
        let began = now();
        let counters = client.read(config.account).await?.counters;
        let credited = counters.credited;

        let mut credited_at_most = credited;
        if counters.undecided {
            merchant.may_be_undecided.notify_one();
            if before.explained() > credited {
                let at_most = undecided::credited_at_most(&merchant).await;
                credited_at_most = at_most.unwrap_or(u128::MAX);
            }
        }

        let known_missing = before.missing;
        let expected = credited.saturating_sub(known_missing);
        if !reaches(&merchant, expected, FEED_TIMEOUT).await? {
            // A search brings new payments before old ones, and they may cover the sum.
            books.doubt().await?;
            merchant.is_searching.store(true, SeqCst);
            search = Some(start_search());
            reaches(&merchant, expected, SEARCH_TIMEOUT).await?;
        }

        let comparison = Comparison {
            began,
            credited,
            explained_before: before.explained(),
            counted_twice_before: before.counted_twice,
            suspect_before,
            doubted_before: before.doubted_at,
            reconciled_before: before.reconciled_at,
            era: before.era,
            credited_at_most,
        };
        let missing = books.reconcile(&comparison).await?;
        if books.totals().await?.era == comparison.era {
            merchant.is_searching.store(false, SeqCst);
        }
        if missing > known_missing {
            let missing = merchant.money(missing);
            tracing::error!(
                "a quorum says that {missing} more was paid than any gateway has shown"
            );
        }
        let is_wanted = missing > 0 || comparison.may_be_covered();
        search = is_wanted.then(|| search.unwrap_or_else(start_search));

        books.close_overdue_invoices(&comparison).await?;
        books.reconcile_loss(&comparison).await?;
        sleep(INTERVAL).await;
    }
}

/// Whether the books reach `expected` before they stand still for `patience`.
async fn reaches(merchant: &Merchant, expected: u128, patience: Duration) -> Result<bool, Error> {
    let began = Instant::now();
    let mut moved = Instant::now();
    let mut last = 0;
    loop {
        let explained = merchant.books.totals().await?.explained();
        if std::mem::replace(&mut last, explained) != explained {
            moved = Instant::now();
        }
        if explained >= expected
            || moved.elapsed() > patience
            || began.elapsed() > patience * EXTENSIONS
        {
            return Ok(explained >= expected);
        }
        sleep(Duration::from_millis(50)).await;
    }
}
