//! The API for saying that something needs no more attention.

use super::{Answer, Key, Service};
use crate::{Invoice, Payout, records::Payment};
use axum::{
    Json,
    extract::{Path, State},
};

/// Keep an invoice's late or odd money
///
/// It leaves the list for attention, until more comes. While a refund of it is pending, the answer is `refund_pending`. Scope: `refunds`.
#[utoipa::path(
    post, path = "/invoices/{id}/dismiss", tag = "Invoices", params(("id" = String, Path)),
    responses((status = 200, description = "The invoice", body = Invoice)),
)]
pub async fn dismiss_invoice(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Invoice> {
    merchant.dismiss(&caller, &id, None).await.map(Json)
}

/// Keep an unmatched payment, or a held deposit
///
/// It leaves the list for attention. While a refund of it is pending, the answer is `refund_pending`. Scope: `refunds`.
#[utoipa::path(
    post, path = "/payments/{id}/dismiss", tag = "Payments", params(("id" = String, Path)),
    responses((status = 200, description = "The payment", body = Payment)),
)]
pub async fn dismiss_payment(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Payment> {
    merchant.dismiss(&caller, &id, None).await.map(Json)
}

/// Accept that a closed lane holds a payout
///
/// It no longer fails `/health`, and may still go through. Scope: `operate`.
#[utoipa::path(
    post, path = "/payouts/{id}/dismiss", tag = "Payouts", params(("id" = String, Path)),
    responses((status = 200, description = "The payout", body = Payout)),
)]
pub async fn dismiss_payout(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Payout> {
    merchant.dismiss(&caller, &id, None).await.map(Json)
}

/// Release a deposit that the screen has held
///
/// It becomes its customer's, and raises `deposit.received`. Scope: `approve`.
#[utoipa::path(
    post, path = "/payments/{id}/release", tag = "Deposits", params(("id" = String, Path)),
    responses((status = 200, description = "The deposit", body = Payment)),
)]
pub async fn release_deposit(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Payment> {
    merchant.release(&caller, &id).await.map(Json)
}
