//! Checking the books against a quorum, and only then expiring invoices.
//!
//! A gateway cannot forge a payment, but it can leave one out, and validators prune their feeds. A quorum read proves how
//! much had been credited when it began, and `proof.rs` works out how much of that the books lack. If the feeds do not
//! bring it, a search starts at gateways and indexers, and what that does not find is reported as missing. An invoice expires
//! only after a read that began past its deadline has been through this. `books/reconciling.rs` says which stay open even then.

use crate::{
    Error, Merchant, books::Comparison, earlier_receipts, feed, history, proof::Proof,
    records::Totals,
};
use futures_util::future::join;
use lantern_protocol::Reference;
use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

/// The pause between quorum reads. An overdue invoice expires only after one, so this is about how
/// late that happens.
const INTERVAL: Duration = Duration::from_secs(2);
/// How long the feeds may bring none of what is lacking before a search starts.
const FEED_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a search may bring none of it before the money is called missing.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(12);
/// How long the answer to a cancellation waits for a read.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(3);
/// How many times over a wait may be extended by progress. Dust must not extend it for ever.
const EXTENSIONS: u32 = 30;
/// How often a wait looks for new payments. Each look that finds some asks every validator about them.
const POLL: Duration = Duration::from_millis(100);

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

    let Ok(Ok((least, most))) = timeout(patience, counted_twice(merchant, &totals)).await else {
        let surplus = totals.explained() - proved;
        totals.counted_twice = (totals.counted_twice + surplus).min(totals.opening_balance);
        return Ok((totals, false));
    };
    let [least, most] =
        [least, most].map(|it| it.clamp(totals.counted_twice, totals.opening_balance));
    totals.counted_twice = most;
    Ok((totals, least == most))
}

/// The least and the most that a new read shows `totals` to count twice.
async fn counted_twice(merchant: &Merchant, totals: &Totals) -> Result<(u128, u128), Error> {
    let read = merchant.client.read(merchant.config.account).await?;
    let surplus = totals.explained().saturating_sub(read.counters.credited);
    if surplus == 0 || !read.counters.undecided {
        return Ok((
            totals.counted_twice + surplus,
            totals.counted_twice + surplus,
        ));
    }
    // The surplus may be payments that the read left out.
    let mut proof = Proof::begin(merchant).await?;
    proof.advance().await?;
    Ok(proof.counted_twice())
}

/// Makes the read that can show cancelled `invoices` to have been unpaid, if that is wanted. Whatever is paid once this
/// has succeeded is late for certain.
pub async fn check_cancellations(merchant: &Merchant, invoices: &[Reference]) -> Result<(), Error> {
    let unproved = merchant.books.cancelled_unproved(invoices).await?;
    if unproved.is_empty() {
        return Ok(());
    }
    let mut comparison = compare(merchant, true).await?;
    // A payment may settle between a flagged read and its list. The next read counts it.
    if comparison.undecided.is_some() {
        let mut list = Default::default();
        comparison.allow_for(&mut list);
        comparison = compare(merchant, true).await?;
        comparison.allow_for(&mut list);
    }
    (merchant.books.judge_cancellations(&unproved, &comparison)).await
}

/// What a new read shows the books to lack for certain, once the feeds have had time to bring it.
pub async fn unexplained(merchant: &Merchant) -> Result<u128, Error> {
    Ok(compare(merchant, false).await?.missing())
}

/// Whether a new read leaves it open that the account was paid something which the books do not list.
pub async fn may_lack_payments(merchant: &Merchant) -> Result<bool, Error> {
    let comparison = compare(merchant, false).await?;
    let Totals {
        opening_balance,
        counted_twice,
        ..
    } = comparison.before;
    Ok(comparison.lack.at_most > 0 || counted_twice < opening_balance)
}

/// Compares the books with a new read, outside the usual rounds.
async fn compare(merchant: &Merchant, judges_any: bool) -> Result<Comparison, Error> {
    let mut proof = Proof::begin(merchant).await?;
    is_brought(&mut proof, FEED_TIMEOUT).await?;
    proof.end(judges_any).await
}

/// The same, for a caller who waits. What this gives up, `late_refunds.rs` does once a quorum answers.
pub async fn check_cancellation(merchant: &Merchant, invoice: Reference) -> Result<(), Error> {
    // In an outage, only the first cancellations wait.
    let asked = merchant
        .unanswered_since
        .borrow()
        .unwrap_or_else(Instant::now);
    let invoices = [invoice];
    let check = check_cancellations(merchant, &invoices);
    (timeout_at(asked + CANCELLATION_TIMEOUT, check).await).unwrap_or(Ok(()))
}

/// Reconciles every few seconds.
pub async fn run(merchant: Arc<Merchant>) -> Result<(), Error> {
    let books = &merchant.books;
    let start_search = || {
        let both = join(
            feed::search(merchant.clone()),
            history::search(merchant.clone()),
        );
        AbortOnDropHandle::new(tokio::spawn(both))
    };
    let mut search = None;
    let (mut last_list, mut dated) = Default::default();
    loop {
        let mut proof = Proof::begin(&merchant).await?;
        let is_short = !is_brought(&mut proof, FEED_TIMEOUT).await?;
        if is_short {
            merchant.is_searching.store(true, SeqCst);
            search = Some(start_search());
            is_brought(&mut proof, SEARCH_TIMEOUT).await?;
        }

        let mut comparison = proof.end(false).await?;
        earlier_receipts::look_for(&merchant, comparison.began, &mut dated).await?;
        comparison.allow_for(&mut last_list);
        let is_noted = books.reconcile(&comparison).await?;
        if is_noted || !is_short {
            merchant.is_searching.store(false, SeqCst);
        }
        if comparison.missing() > comparison.before.missing {
            let missing = merchant.money(comparison.missing());
            tracing::error!(
                "a quorum says that {missing} more was paid than any gateway has shown"
            );
        }
        let is_wanted = comparison.missing() > 0
            || comparison.may_be_covered()
            || books.may_be_missing().await? > 0;
        search = is_wanted.then(|| search.unwrap_or_else(start_search));

        if let Some(time) = comparison.overdue_by.filter(|_| is_noted) {
            books.close_overdue_invoices(&comparison, time).await?;
            books.reconcile_loss(&comparison).await?;
        }
        sleep(INTERVAL).await;
    }
}

/// Waits for the books to take in what the read counted, until they have come no nearer for `patience`. Says whether they
/// have, for all that can be shown.
async fn is_brought(proof: &mut Proof<'_>, patience: Duration) -> Result<bool, Error> {
    let began = Instant::now();
    let (mut moved, mut least) = (began, i128::MAX);
    loop {
        let news = proof.advance().await?;
        if news.at_least < least {
            (moved, least) = (Instant::now(), news.at_least);
        }
        let is_over = moved.elapsed() > patience || began.elapsed() > patience * EXTENSIONS;
        if is_over || (news.at_least <= 0 && !proof.may_improve()) {
            return Ok(news.at_least <= 0);
        }
        sleep(POLL).await;
    }
}
