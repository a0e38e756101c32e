//! What monitors ask. It comes from the books, so every instance gives the same answer, once it has compared them with a quorum.

use super::{Key, Service, payouts::TreasuryView};
use crate::{
    Error, Invoice, Merchant, Payout, Scope,
    books::{
        Books, HELD, IN_DOUBT, REBOOTED, Standing, TreasuryState, WAITING_DEPOSITS, lane_start,
        undismissed,
    },
    now,
    records::Payment,
    webhooks,
};
use axum::{
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
};
use lantern_protocol::Build;
use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::ConstCounter, gauge::ConstGauge, info::Info},
    registry::Registry,
};
use std::sync::atomic::Ordering::SeqCst;

/// Reconciling runs every few seconds, and a payout takes about one. A minute for either is an outage.
const STALE_MS: u64 = 60_000;

/// Picks the payouts that nobody means to wait, and that have a problem or have been due since before `$1`.
/// Of those that a closed lane holds, below the slot `$2`, it picks only those that someone asked for.
const STUCK: &str = "confirmed_at IS NULL AND status IN ('unsigned', 'awaiting_funds', 'signed') \
    AND (problem NOT LIKE 'the screen%' OR coalesce(approved_at, created_at) < $1) \
    AND (coalesce(sequence, $2) >= $2 OR requested_by IS NOT NULL)";

/// Picks a held invoice. One that has its price is in the list for attention. Any payer can bring that about, by being a second late.
fn held_short() -> String {
    format!("WHERE {HELD} AND CAST(received AS NUMERIC) < CAST(amount AS NUMERIC) LIMIT 1")
}

/// Each gauge that is a count of rows: its name, its help, and its query.
const COUNTS: [(&str, &str, &str); 8] = [
    (
        "deposits_waiting",
        "Deposits of which the screen has yet to say anything",
        "SELECT count(*) FROM payments WHERE deposit_status <> 'allowed' AND deposit_status = 'waiting'",
    ),
    (
        "deposits_held",
        "Deposits that a person must release, refund or keep",
        "SELECT count(*) FROM payments WHERE deposit_status <> 'allowed' AND deposit_status = 'held'",
    ),
    (
        "invoices_open",
        "Invoices that are open",
        "SELECT count(*) FROM invoices WHERE status = 'open'",
    ),
    (
        "invoices_held",
        "Invoices that are held open past their deadline",
        "SELECT count(*) FROM invoices WHERE hold IS NOT NULL",
    ),
    (
        "payouts_awaiting_approval",
        "Payouts that a second key must approve",
        "SELECT count(*) FROM payouts WHERE confirmed_at IS NULL AND status = 'awaiting_approval'",
    ),
    (
        "payouts_awaiting_funds",
        "Payouts that the account cannot cover",
        "SELECT count(*) FROM payouts WHERE confirmed_at IS NULL AND status = 'awaiting_funds'",
    ),
    (
        "payouts_under_way",
        "Payouts that are about to be signed, or signed and not confirmed",
        "SELECT count(*) FROM payouts WHERE confirmed_at IS NULL AND status IN ('unsigned', 'signed')",
    ),
    (
        "webhooks_due",
        "Events that are yet to be delivered",
        "SELECT count(*) FROM events WHERE due_at IS NOT NULL",
    ),
];

/// Something that needs a person.
pub struct Trouble {
    pub words: &'static str,
    /// The list or the record that shows more, in the API and in the dashboard alike.
    pub see: &'static str,
}

/// Whether the database and a quorum both answer and agree, and nothing waits for a person. Anyone may
/// ask, so it gives no sums and no ids.
pub async fn health(State(merchant): Service) -> Result<(StatusCode, String), Error> {
    let troubles = merchant.for_the_public(troubles(&merchant)).await?;
    if troubles.is_empty() {
        return Ok((StatusCode::OK, "ok\n".into()));
    }
    let line = |Trouble { words, see }| format!("{words} See /v1/{see}.\n");
    Ok((
        StatusCode::SERVICE_UNAVAILABLE,
        troubles.into_iter().map(line).collect(),
    ))
}

/// Whether this instance can use its database and its send log, for a load balancer. What ails every instance alike,
/// such as a stuck payout or an outage of the network, is no reason to send requests elsewhere.
pub async fn ready(State(merchant): Service) -> Result<&'static str, Error> {
    merchant
        .for_the_public(merchant.books.check_usable())
        .await?;
    Ok("ok\n")
}

/// Whether it fails, and the words and the list of its [`Trouble`].
type Check = (bool, &'static str, &'static str);

/// The clock is unknown at each start, as all is until a quorum has answered.
fn clock_check(merchant: &Merchant, has_compared: bool) -> Check {
    let (fails, words) = match merchant.books.clock.offset() {
        Some(_) => (
            merchant.books.clock.is_wrong(),
            "This machine's clock differs from the validators', so no invoice expires.",
        ),
        None => (
            has_compared,
            "No gateway has shown the validators' clocks, so no invoice expires.",
        ),
    };
    (fails, words, "metrics")
}

/// Each fails while a deposit waits that was recorded before `stale`: for the screen, and for the books to learn of any refund.
async fn overdue_deposits(
    books: &Books,
    standing: &Standing,
    stale: u64,
) -> Result<[Check; 2], Error> {
    let known_from = books.refunds_known_from(standing).await?;
    let values = [stale.into(), known_from.unwrap_or(u64::MAX).into()];
    let exists = async |comparison: &str| {
        let clause = format!(
            "WHERE {WAITING_DEPOSITS} AND created_at < $1 AND made_at {comparison} $2 LIMIT 1"
        );
        let found = books.select::<Payment>(&clause, &values).await;
        found.map(|found| !found.is_empty())
    };
    let see = "payments?status=waiting";
    Ok([
        (
            exists(">=").await?,
            "A deposit has waited a minute for the screen.",
            see,
        ),
        (
            exists("<").await?,
            "A deposit has waited a minute, since the books lack a transfer that may have refunded it.",
            see,
        ),
    ])
}

pub async fn troubles(merchant: &Merchant) -> Result<Vec<Trouble>, Error> {
    let books = &merchant.books;
    books.follow_table().await?;
    let stale = now().saturating_sub(STALE_MS);
    // Before the totals, since a search that has ended has left its outcome there.
    let is_searching = merchant.is_searching.load(SeqCst);
    let totals = books.totals().await?;
    let standing = books.standing().await?;
    let state = standing.state();
    let held: Vec<Invoice> = books.select(&held_short(), &[]).await?;
    let doubted: Vec<Payout> = books
        .select(&format!("WHERE {IN_DOUBT} LIMIT 1"), &[])
        .await?;
    let open_from = lane_start(standing.treasury.next_sequence);
    let undismissed = undismissed("payouts", "CAST(sequence + 1 AS TEXT)");
    let is_stuck = async |kind: &str| {
        let clause = format!(
            "WHERE {STUCK} AND written_off_at IS NULL AND kind {kind} AND {undismissed} LIMIT 1"
        );
        let found = books
            .select::<Payout>(&clause, &[stale.into(), open_from.into()])
            .await;
        found.map(|found| !found.is_empty())
    };

    let [awaits_screen, awaits_books] = overdue_deposits(books, &standing, stale).await?;
    let has_compared = totals.reconciled_at != merchant.outdated_comparison;
    let checks = [
        clock_check(merchant, has_compared),
        (
            totals.reconciled_at < Some(stale),
            "The books have not been compared with a quorum lately.",
            "account",
        ),
        (
            is_searching || !has_compared,
            "It is not known yet whether the books hold every payment.",
            "account",
        ),
        (
            totals.missing > 0,
            "Payments are missing from the books.",
            "account",
        ),
        (
            books.may_lack_a_payment().await?,
            "A payment from before the opening may be covering one that is missing.",
            "account",
        ),
        (
            merchant.exceeds_ledger().await?,
            "The ledger lacks transfers that the books have.",
            "account",
        ),
        (
            !held.is_empty(),
            "An invoice is held open past its deadline.",
            "invoices?held=true",
        ),
        awaits_screen,
        awaits_books,
        (
            books.waits_for_owner().await?,
            "Payouts wait for a payment by hand. Finish it, or run `lantern cancel`, with the leading instance's wallet.",
            "payouts?pending=true",
        ),
        (
            is_stuck("= 'refund'").await?,
            "A refund is stuck.",
            "refunds?pending=true",
        ),
        (
            is_stuck("<> 'refund'").await?,
            "A payout is stuck.",
            "payouts?pending=true",
        ),
        (
            !doubted.is_empty(),
            "Nobody has said whether a payout that was written off was paid.",
            "payouts?in_doubt=true",
        ),
        (
            webhooks::are_failing(merchant).await?,
            "Webhooks are not being delivered.",
            "events",
        ),
        (
            state != TreasuryState::Signing,
            "The treasury is not signing.",
            "treasury",
        ),
        (
            standing.treasury.halted.as_deref() == Some(REBOOTED),
            REBOOTED,
            "treasury",
        ),
    ];

    let failed = checks.into_iter().filter(|(fails, ..)| *fails);
    Ok(failed
        .map(|(_, words, see)| Trouble { words, see })
        .collect())
}

/// Metrics
///
/// For Prometheus. Amounts are in the smallest unit. Scope: `read`.
#[utoipa::path(
    get, path = "/metrics", tag = "Books",
    responses((status = 200, description = "OpenMetrics text", body = String, content_type = "application/openmetrics-text")),
)]
pub async fn metrics(State(merchant): Service, caller: Key) -> Result<impl IntoResponse, Error> {
    caller.needs(&[Scope::Read])?;
    let totals = merchant.books.totals().await?;
    let treasury = TreasuryView::of(&merchant).await?;
    let is_healthy = troubles(&merchant).await?.is_empty();

    let mut registry = Registry::with_prefix("lantern_merchant");
    registry.register(
        "build",
        "The version and commit that run",
        Info::new(Build::running().labels()),
    );
    for (name, help, query) in COUNTS {
        registry.register(
            name,
            help,
            ConstGauge::new(merchant.books.count(query).await?),
        );
    }

    let counters = [
        ("payments", "Payments in the books", totals.payments),
        (
            "transfers_sent",
            "Transfers that the account has sent in its present lane",
            treasury.next_sequence - lane_start(treasury.next_sequence),
        ),
        ("events", "Events raised", totals.events),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }

    let reconciled = totals.reconciled_at.unwrap_or_default() as f64 / 1000.0;
    let gauges = [
        ("healthy", "Whether /health says ok", f64::from(is_healthy)),
        (
            "webhooks_failing",
            "Whether some event keeps being refused",
            f64::from(webhooks::are_failing(&merchant).await?),
        ),
        (
            "leader",
            "Whether this instance is the one that signs",
            f64::from(*merchant.is_leader.borrow()),
        ),
        (
            "signing",
            "Whether the treasury signs",
            f64::from(treasury.state == TreasuryState::Signing),
        ),
        (
            "balance",
            "The balance, by the books",
            treasury.balance as f64,
        ),
        (
            "lane",
            "The lane in which the treasury signs",
            treasury.lane.into(),
        ),
        (
            "held",
            "What closed lanes keep for transfers that may still go through",
            treasury.held.iter().map(|held| held.amount.0 as f64).sum(),
        ),
        (
            "spent_today",
            "How much of today's limit is used",
            treasury.spent_today as f64,
        ),
        (
            "missing",
            "What a quorum says was paid in beyond the books",
            totals.missing as f64,
        ),
        (
            "reconciled_timestamp_seconds",
            "When the books were last compared with a quorum",
            reconciled,
        ),
    ];

    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }

    if let Some(offset) = merchant.books.clock.offset() {
        registry.register(
            "clock_offset_seconds",
            "How far this machine's clock is ahead of the validators', to within a second or two",
            ConstGauge::new(offset as f64 / 1000.0),
        );
    }

    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any write");
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    Ok(([(CONTENT_TYPE, kind)], text))
}
