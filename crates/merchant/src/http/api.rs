//! The shop's API. Every request is safe to repeat, given the same idempotency key.

use super::Service;
use crate::{
    Error, Invoice, Merchant, Status, Terms,
    books::{Books, HELD, PENDING},
    now,
    records::{Event, Payment, Refund, Totals},
};
use axum::{
    Json,
    extract::{
        Path, Query, State,
        rejection::{JsonRejection, QueryRejection},
    },
    http::{HeaderMap, StatusCode},
};
use lantern_protocol::{Bundle, Receipt, Reference, Verify, decimal};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

const MAX_WAIT_SECONDS: u64 = 60;
const PAGE: &str = "ORDER BY number LIMIT 1000";
/// Reconciling runs every few seconds, and a refund takes about one. A minute for either is an outage.
const STALE_MS: u64 = 60_000;

type Answer<T> = Result<Json<T>, Error>;
type Body<T> = Result<Json<T>, JsonRejection>;
type Options<T> = Result<Query<T>, QueryRejection>;

/// An invoice, with the ways to pay it.
#[derive(Serialize)]
pub struct Payable {
    #[serde(flatten)]
    invoice: Invoice,
    checkout_url: String,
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

fn idempotency_key(headers: &HeaderMap) -> Result<Option<String>, Error> {
    match headers.get("idempotency-key").map(|key| key.to_str()) {
        None => Ok(None),
        Some(Ok(key)) if (1..=255).contains(&key.len()) => Ok(Some(key.into())),
        Some(_) => Err(Error::Invalid(
            "An `Idempotency-Key` has 1 to 255 ASCII characters.".into(),
        )),
    }
}

fn invoice_id(id: &str) -> Result<Reference, Error> {
    id.parse().or(Err(Error::NotFound("invoice")))
}

pub async fn open_invoice(
    State(merchant): Service,
    headers: HeaderMap,
    terms: Body<Terms>,
) -> Answer<Payable> {
    payable(
        &merchant,
        merchant
            .open_invoice(terms?.0, idempotency_key(&headers)?)
            .await?,
    )
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Patience {
    /// How many seconds to wait for the invoice to close.
    #[serde(default)]
    wait: u64,
}

pub async fn invoice(
    State(merchant): Service,
    Path(id): Path<String>,
    options: Options<Patience>,
) -> Answer<Payable> {
    let deadline = Instant::now() + Duration::from_secs(options?.wait.min(MAX_WAIT_SECONDS));
    let mut changes = merchant.books.watchers.watch(invoice_id(&id)?);
    loop {
        let invoice = merchant.invoice(&id).await?;
        if invoice.status != Status::Open || timeout_at(deadline, changes.changed()).await.is_err()
        {
            return payable(&merchant, invoice);
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvoicePage {
    after: Option<String>,
    #[serde(default)]
    held: bool,
}

pub async fn invoices(
    State(merchant): Service,
    options: Options<InvoicePage>,
) -> Answer<Vec<Invoice>> {
    let Query(InvoicePage { after, held }) = options?;
    let last = match after {
        Some(id) => Some(merchant.invoice(&id).await?),
        None => None,
    };
    let condition = if held { HELD } else { "true" };
    merchant
        .books
        .page(condition, last.map(|last| (last.created_at, last.id)))
        .await
        .map(Json)
}

pub async fn cancel_invoice(State(merchant): Service, Path(id): Path<String>) -> Answer<Payable> {
    payable(
        &merchant,
        merchant.books.cancel_invoice(invoice_id(&id)?).await?,
    )
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PaymentPage {
    #[serde(default)]
    after: u64,
    invoice: Option<Reference>,
}

pub async fn payments(
    State(merchant): Service,
    options: Options<PaymentPage>,
) -> Answer<Vec<Payment>> {
    let Query(PaymentPage { after, invoice }) = options?;
    let (filter, values) = match invoice {
        Some(invoice) => ("AND invoice = $2", vec![json!(after), json!(invoice)]),
        None => ("", vec![json!(after)]),
    };
    merchant
        .books
        .select(&format!("WHERE number > $1 {filter} {PAGE}"), &values)
        .await
        .map(Json)
}

pub async fn payment(State(merchant): Service, Path(id): Path<String>) -> Answer<Payment> {
    merchant.books.get(&id).await.map(Json)
}

pub async fn receipt(State(merchant): Service, Path(id): Path<String>) -> Answer<Receipt> {
    merchant
        .books
        .receipt(&merchant.books.get(&id).await?)
        .await
        .map(Json)
}

/// Takes a receipt that a payer handed over, which no feed may ever have had.
pub async fn take_receipt(State(merchant): Service, receipt: Body<Receipt>) -> Answer<Payment> {
    let Json(receipt) = receipt?;
    let bundle = Bundle {
        inclusions: vec![receipt.inclusion.clone()],
        certificate: receipt.certificate.clone(),
    };
    let bundle = (bundle.verified(merchant.client.network())).or(Err(Error::BadReceipt(
        "was tampered with, or is from another network",
    )))?;
    if receipt.transfer().recipient != merchant.config.account {
        return Err(Error::BadReceipt("is for a payment to someone else"));
    }
    merchant.books.record(&[bundle], None).await?;
    let payment = merchant
        .books
        .get(&Payment::id_of(receipt.transfer().slot()))
        .await?;
    // The certificate may be in no validator's hands, and until it is the money cannot be spent.
    merchant.client.deliver(&receipt).await?;
    Ok(Json(payment))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RefundOrder {
    payment: String,
    amount: Option<Amount>,
}

#[derive(Deserialize)]
struct Amount(#[serde(with = "decimal")] u64);

pub async fn open_refund(
    State(merchant): Service,
    headers: HeaderMap,
    order: Body<RefundOrder>,
) -> Answer<Refund> {
    let Json(RefundOrder { payment, amount }) = order?;
    let amount = amount.map(|Amount(amount)| amount);
    let key = idempotency_key(&headers)?;
    let key = key.ok_or(Error::Invalid(
        "A refund needs an `Idempotency-Key` header.".into(),
    ))?;
    if merchant.till.is_none() {
        return Err(Error::NotRefundable(
            "This service holds no key. Set `wallet` in merchant.toml.".into(),
        ));
    }
    let payment: Payment = merchant.books.get(&payment).await?;
    merchant
        .books
        .open_refund(&key, &payment.id, amount)
        .await
        .map(Json)
}

pub async fn refund(State(merchant): Service, Path(id): Path<String>) -> Answer<Refund> {
    merchant.books.get(&id).await.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RefundPage {
    after: Option<String>,
    #[serde(default)]
    pending: bool,
}

pub async fn refunds(
    State(merchant): Service,
    options: Options<RefundPage>,
) -> Answer<Vec<Refund>> {
    let Query(RefundPage { after, pending }) = options?;
    let last = match after {
        Some(id) => Some(merchant.books.get::<Refund>(&id).await?),
        None => None,
    };
    let condition = if pending { PENDING } else { "true" };
    merchant
        .books
        .page(condition, last.map(|last| (last.created_at, last.id)))
        .await
        .map(Json)
}

pub async fn cancel_refund(State(merchant): Service, Path(id): Path<String>) -> Answer<Refund> {
    let refund: Refund = merchant.books.get(&id).await?;
    let no_wallet = "Only the wallet knows whether it was signed. Set `wallet` in merchant.toml.";
    let till = merchant
        .till
        .as_ref()
        .ok_or(Error::NotCancellable(no_wallet))?;
    till.cancel(&merchant.books, refund.id).await.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EventPage {
    #[serde(default)]
    after: u64,
}

pub async fn events(State(merchant): Service, options: Options<EventPage>) -> Answer<Vec<Value>> {
    let clause = format!("WHERE number > $1 {PAGE}");
    Ok(Json(
        merchant
            .books
            .select(&clause, &[options?.after.into()])
            .await?
            .iter()
            .map(unfolded)
            .collect(),
    ))
}

pub async fn resend_event(State(merchant): Service, Path(id): Path<String>) -> Answer<Value> {
    let event = Event {
        attempts: 0,
        due_at: Some(now()),
        ..merchant.books.get(&id).await?
    };
    merchant
        .books
        .update_events(std::slice::from_ref(&event))
        .await?;
    Ok(Json(unfolded(&event)))
}

/// An event, with its body as JSON rather than as a string of it.
fn unfolded(event: &Event) -> Value {
    let mut value = json!(event);
    value["body"] = serde_json::from_str(&event.body).unwrap_or_default();
    value
}

pub async fn account(State(merchant): Service) -> Answer<Totals> {
    merchant.books.totals().await.map(Json)
}

/// Whether the database and a quorum both answer and agree, and nothing waits for a person. Anyone may
/// ask, so it gives no sums and no ids.
pub async fn health(State(merchant): Service) -> Result<(StatusCode, String), Error> {
    let troubles = merchant.for_the_public(troubles(&merchant.books)).await?;
    if troubles.is_empty() {
        return Ok((StatusCode::OK, "ok\n".into()));
    }
    Ok((StatusCode::SERVICE_UNAVAILABLE, troubles))
}

/// A line for each thing that is wrong.
async fn troubles(books: &Books) -> Result<String, Error> {
    let stale = now().saturating_sub(STALE_MS);
    let totals = books.totals().await?;
    let held: Vec<Invoice> = books.select(&format!("WHERE {HELD} LIMIT 1"), &[]).await?;
    let stuck = format!("WHERE {PENDING} AND (problem IS NOT NULL OR created_at < $1) LIMIT 1");
    let stuck: Vec<Refund> = books.select(&stuck, &[stale.into()]).await?;

    let checks = [
        (
            totals.reconciled_at < Some(stale),
            "The books have not been compared with a quorum lately.\n",
        ),
        (
            totals.missing > 0,
            "Payments are missing from the books. See /v1/account.\n",
        ),
        (
            !held.is_empty(),
            "An invoice is held open past its deadline. See /v1/invoices?held=true.\n",
        ),
        (
            !stuck.is_empty(),
            "A refund is stuck. See /v1/refunds?pending=true.\n",
        ),
    ];
    Ok(checks
        .iter()
        .filter(|(fails, _)| *fails)
        .map(|(_, words)| *words)
        .collect())
}
