//! The API for money that comes in. Every request is safe to repeat, given the same idempotency key.
//!
//! Each handler's documentation is its entry in the OpenAPI file.

use super::{Answer, Body, Key, Options, Service, idempotency_key};
use crate::{
    Error, Invoice, Merchant, Scope, Status, Terms,
    answers::patiently,
    books::{Filter, LinkOrder, PAGE},
    now,
    records::{DepositLink, Event, Kind, Metadata, Payment, Totals, check_text},
};
use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
    http::HeaderMap,
};
use lantern_http::has_long_string;
use lantern_protocol::Receipt;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

/// The longest that a request may wait for a change. Proxies commonly cut one off after a minute.
const MAX_WAIT_SECONDS: u64 = 60;

/// How often an invoice that someone waits on is looked up. Another instance's writes wake nobody here.
const LOOK_AGAIN: Duration = Duration::from_secs(1);

/// An invoice, with the ways to pay it.
#[derive(Serialize, ToSchema)]
pub struct Payable {
    #[serde(flatten)]
    invoice: Invoice,
    /// The page to send the payer to.
    checkout_url: String,
    /// The link that pays what is due, while anything should be paid.
    payment_link: Option<String>,
}

fn payable(merchant: &Merchant, invoice: Invoice) -> Answer<Payable> {
    let payment_link = merchant.payment_link(&invoice);
    Ok(Json(Payable {
        checkout_url: merchant.checkout_url(&invoice),
        payment_link,
        invoice,
    }))
}

/// Open an invoice
///
/// Scope: `invoices`.
#[utoipa::path(
    post, path = "/invoices", tag = "Invoices", request_body = Terms,
    params(("Idempotency-Key" = Option<String>, Header, description = "The same key gives the same invoice")),
    responses((status = 200, description = "The invoice", body = Payable)),
)]
pub async fn open_invoice(
    State(merchant): Service,
    caller: Key,
    headers: HeaderMap,
    terms: Body<Terms>,
) -> Answer<Payable> {
    caller.needs(&[Scope::Invoices])?;
    let invoice = merchant
        .open_invoice(terms?.0, idempotency_key(&headers)?)
        .await?;
    payable(&merchant, invoice)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Patience {
    /// How many seconds to wait for it to close, up to 60.
    #[serde(default)]
    wait: u64,
}

impl Patience {
    pub fn deadline(&self) -> Instant {
        Instant::now() + Duration::from_secs(self.wait.min(MAX_WAIT_SECONDS))
    }
}

/// An invoice
///
/// Scope: `read` or `invoices`.
#[utoipa::path(
    get, path = "/invoices/{id}", tag = "Invoices", params(("id" = String, Path), Patience),
    responses((status = 200, description = "The invoice", body = Payable)),
)]
pub async fn invoice(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
    options: Options<Patience>,
) -> Answer<Payable> {
    caller.needs(&[Scope::Read, Scope::Invoices])?;
    let deadline = options?.deadline();
    let reference = id.parse().or(Err(Error::NotFound("invoice")))?;

    let mut changes = merchant.books.watchers.watch(reference);
    loop {
        let invoice = merchant.invoice(&id).await?;
        if invoice.status != Status::Open || deadline <= Instant::now() {
            return payable(&merchant, invoice);
        }
        timeout_at(deadline.min(Instant::now() + LOOK_AGAIN), changes.changed())
            .await
            .ok();
    }
}

/// List and search invoices
///
/// Scope: `read`.
#[utoipa::path(
    get, path = "/invoices", tag = "Invoices", params(Filter),
    responses((status = 200, description = "One page", body = Vec<Invoice>)),
)]
pub async fn invoices(
    State(merchant): Service,
    caller: Key,
    filter: Options<Filter>,
) -> Answer<Vec<Invoice>> {
    caller.needs(&[Scope::Read])?;
    merchant.list(&filter?.0).await.map(Json)
}

/// Cancel an invoice
///
/// It becomes expired, unless it was paid first. Scope: `invoices`.
#[utoipa::path(
    post, path = "/invoices/{id}/cancel", tag = "Invoices", params(("id" = String, Path)),
    responses((status = 200, description = "The invoice", body = Payable)),
)]
pub async fn cancel_invoice(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Payable> {
    payable(&merchant, merchant.cancel_invoice(&caller, &id).await?)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DepositLinkRequest {
    /// Your own name for the customer.
    customer: String,
    /// It replaces the link's metadata, if it is given.
    metadata: Option<Metadata>,
}

/// A deposit link, with the way to pay it.
#[derive(Serialize, ToSchema)]
pub struct PayableLink {
    #[serde(flatten)]
    link: DepositLink,
    /// What to give the customer. It takes any amount, any number of times.
    payment_link: String,
}

fn payable_link(merchant: &Merchant, link: DepositLink) -> PayableLink {
    PayableLink {
        payment_link: merchant.deposit_uri(&link),
        link,
    }
}

/// Get a customer's deposit link
///
/// The same customer always gets the same link. Scope: `deposits`.
#[utoipa::path(
    post, path = "/deposit-links", tag = "Deposits", request_body = DepositLinkRequest,
    responses((status = 200, description = "The link", body = PayableLink)),
)]
pub async fn open_deposit_link(
    State(merchant): Service,
    caller: Key,
    request: Body<DepositLinkRequest>,
) -> Answer<PayableLink> {
    caller.needs(&[Scope::Deposits])?;
    let Json(DepositLinkRequest { customer, metadata }) = request?;
    if customer.is_empty() {
        return Err(Error::Invalid("`customer` cannot be empty.".into()));
    }
    check_text(&customer)?;
    metadata.as_ref().map_or(Ok(()), Metadata::check)?;

    let order = LinkOrder { customer, metadata };
    let link = merchant.link_writes.place(order).await?;
    Ok(Json(payable_link(&merchant, link)))
}

/// List and search deposit links
///
/// Scope: `read`.
#[utoipa::path(
    get, path = "/deposit-links", tag = "Deposits", params(Filter),
    responses((status = 200, description = "One page", body = Vec<DepositLink>)),
)]
pub async fn deposit_links(
    State(merchant): Service,
    caller: Key,
    filter: Options<Filter>,
) -> Answer<Vec<DepositLink>> {
    caller.needs(&[Scope::Read])?;
    merchant.list(&filter?.0).await.map(Json)
}

/// List and search payments
///
/// Credited deposits are those with a `customer`. One that waited comes again once it is credited. Scope: `read`.
#[utoipa::path(
    get, path = "/payments", tag = "Payments", params(Filter),
    responses((status = 200, description = "One page", body = Vec<Payment>)),
)]
pub async fn payments(
    State(merchant): Service,
    caller: Key,
    filter: Options<Filter>,
) -> Answer<Vec<Payment>> {
    caller.needs(&[Scope::Read])?;
    merchant.list(&filter?.0).await.map(Json)
}

/// A payment
///
/// Scope: `read`.
#[utoipa::path(
    get, path = "/payments/{id}", tag = "Payments", params(("id" = String, Path)),
    responses((status = 200, description = "The payment", body = Payment)),
)]
pub async fn payment(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Payment> {
    caller.needs(&[Scope::Read])?;
    merchant.look_up(&id).await.map(Json)
}

/// A payment's receipt
///
/// Dust has none. Scope: `read`.
#[utoipa::path(
    get, path = "/payments/{id}/receipt", tag = "Payments", params(("id" = String, Path)),
    responses((status = 200, description = "The receipt", body = Receipt)),
)]
pub async fn receipt(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Receipt> {
    caller.needs(&[Scope::Read])?;
    let payment = merchant.look_up(&id).await?;
    merchant.books.receipt(&payment).await.map(Json)
}

/// Hand in a payer's receipt
///
/// No feed may ever have had it. It is recorded, and delivered to the validators as soon as they can be reached.
/// Scope: `invoices` or `deposits`.
#[utoipa::path(
    post, path = "/receipts", tag = "Payments", request_body = Receipt,
    responses((status = 200, description = "Its payment", body = Payment)),
)]
pub async fn take_receipt(State(merchant): Service, caller: Key, body: Bytes) -> Answer<Payment> {
    caller.needs(&[Scope::Invoices, Scope::Deposits])?;
    if has_long_string(&body) {
        return Err(Error::Invalid("A string in the body is too long.".into()));
    }
    let Json(receipt) = Json::<Receipt>::from_bytes(&body)?;
    merchant.take_receipt(&receipt).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventPage {
    /// Only events of this type.
    #[serde(rename = "type")]
    kind: Option<Kind>,
    /// The `number` of the last event of the page before.
    after: Option<u64>,
    /// Start with the newest, not the oldest.
    #[serde(default)]
    newest: bool,
    /// The most to give: up to 1,000, which is the default.
    limit: Option<usize>,
}

/// An event, and how its delivery has gone.
#[derive(Serialize, ToSchema)]
pub struct Delivery {
    /// The `webhook-id` of every attempt.
    id: String,
    /// Its place among the events. Numbers only rise, and leap at each restart or restore.
    number: u64,
    body: Option<EventBody>,
    /// How many attempts have ended.
    attempts: u32,
    /// When the next is due, unless it was delivered or given up.
    due_at: Option<u64>,
    /// When it was taken.
    delivered_at: Option<u64>,
    /// Why the last attempt failed.
    error: Option<String>,
}

/// The body of a webhook.
#[derive(Serialize, Deserialize, ToSchema)]
struct EventBody {
    r#type: Kind,
    /// When it happened, in RFC 3339.
    timestamp: String,
    /// The invoice, payment or payout that it happened to, as that was just afterwards.
    data: Value,
}

impl From<Event> for Delivery {
    fn from(event: Event) -> Self {
        Self {
            id: event.id,
            number: event.number,
            body: serde_json::from_str(&event.body).ok(),
            attempts: event.attempts,
            due_at: event.due_at,
            delivered_at: event.delivered_at,
            error: event.error,
        }
    }
}

/// List events
///
/// Scope: `read`.
#[utoipa::path(
    get, path = "/events", tag = "Books", params(EventPage),
    responses((status = 200, description = "One page", body = Vec<Delivery>)),
)]
pub async fn events(
    State(merchant): Service,
    caller: Key,
    options: Options<EventPage>,
) -> Answer<Vec<Delivery>> {
    caller.needs(&[Scope::Read])?;
    let Query(EventPage {
        kind,
        after,
        newest,
        limit,
    }) = options?;
    // A body begins with its type.
    let pattern = kind.map_or("%".into(), |kind| {
        format!("{{\"type\":{}%", serde_json::json!(kind))
    });
    let (beyond, after, direction) = match newest {
        true => ("<", after.unwrap_or(u64::MAX), "DESC"),
        false => (">", after.unwrap_or(0), "ASC"),
    };
    let limit = limit.unwrap_or(PAGE).min(PAGE);
    let clause = format!(
        "WHERE number {beyond} $1 AND body LIKE $2 ORDER BY number {direction} LIMIT {limit}"
    );
    let (books, values) = (&merchant.books, [after.into(), pattern.into()]);
    let events: Vec<Event> =
        patiently(|| books.when_whole(false, || books.select(&clause, &values))).await?;
    Ok(Json(events.into_iter().map(Delivery::from).collect()))
}

/// Send an event again
///
/// Scope: `operate`.
#[utoipa::path(
    post, path = "/events/{id}/resend", tag = "Books", params(("id" = String, Path)),
    responses((status = 200, description = "The event, due again", body = Delivery)),
)]
pub async fn resend_event(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Delivery> {
    caller.needs(&[Scope::Operate])?;
    let event = Event {
        attempts: 0,
        due_at: Some(now()),
        ..merchant.books.get(&id).await?
    };
    merchant
        .books
        .update_events(std::slice::from_ref(&event))
        .await?;
    Ok(Json(event.into()))
}

/// The totals, and what they cannot show.
#[derive(Serialize, ToSchema)]
pub struct Account {
    #[serde(flatten)]
    totals: Totals,
    /// The most that may be missing besides. Validators could not tell whether payments of this sum are in the opening balance.
    #[serde(with = "lantern_protocol::decimal")]
    #[schema(value_type = crate::Amount)]
    may_be_missing: u128,
}

/// The totals of what came in
///
/// Scope: `read`.
#[utoipa::path(
    get, path = "/account", tag = "Books",
    responses((status = 200, description = "The totals, and what is `missing`", body = Account)),
)]
pub async fn account(State(merchant): Service, caller: Key) -> Answer<Account> {
    caller.needs(&[Scope::Read])?;
    let books = &merchant.books;
    let read = || async {
        Ok(Account {
            totals: books.totals().await?,
            may_be_missing: books.may_be_missing().await?,
        })
    };
    patiently(|| books.when_whole(false, read)).await.map(Json)
}
