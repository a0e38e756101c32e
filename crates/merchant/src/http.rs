//! The routes. Those under `/v1` are the shop's, and need its key. The rest are the payer's: an
//! invoice's id cannot be guessed, and shows only what the checkout page does.

mod api;
mod checkout;
mod statement;

use crate::{Error, Merchant};
use axum::{
    Router,
    extract::{Request, State},
    http::{HeaderValue, header},
    middleware::{Next, from_fn_with_state, map_response},
    response::Response,
    routing::{get, post},
};
use lantern_protocol::Digest;
use std::sync::Arc;
use subtle::ConstantTimeEq;

type Service = State<Arc<Merchant>>;

/// The browser itself refuses any outside request, any inline script, and any frame around the page.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub fn router(merchant: Arc<Merchant>) -> Router {
    let shop = Router::new()
        .route("/invoices", post(api::open_invoice).get(api::invoices))
        .route("/invoices/{id}", get(api::invoice))
        .route("/invoices/{id}/cancel", post(api::cancel_invoice))
        .route("/payments", get(api::payments))
        .route("/payments/{id}", get(api::payment))
        .route("/payments/{id}/receipt", get(api::receipt))
        .route("/receipts", post(api::take_receipt))
        .route("/refunds", post(api::open_refund).get(api::refunds))
        .route("/refunds/{id}", get(api::refund))
        .route("/refunds/{id}/cancel", post(api::cancel_refund))
        .route("/events", get(api::events))
        .route("/events/{id}/resend", post(api::resend_event))
        .route("/account", get(api::account))
        .route("/statement.csv", get(statement::download))
        .fallback(async || Error::NotFound("route"))
        .method_not_allowed_fallback(async || Error::WrongMethod)
        .layer(from_fn_with_state(merchant.clone(), authenticate));
    Router::new()
        .nest("/v1", shop)
        .route("/pay/{id}", get(checkout::page))
        .route("/pay/{id}/events", get(checkout::events))
        .route("/assets/{name}", get(checkout::asset))
        .route("/health", get(api::health))
        .layer(map_response(harden))
        .with_state(merchant)
}

async fn authenticate(State(merchant): Service, request: Request, next: Next) -> Result<Response, Error> {
    let header = request.headers().get(header::AUTHORIZATION);
    let key = header.and_then(|value| value.as_bytes().strip_prefix(b"Bearer ")).unwrap_or_default();
    // Hashed first, so that not even the key's length shows in the time taken.
    let [given, expected] = [key, merchant.config.api_key.as_bytes()].map(|key| Digest::of(&[key]).0);
    if given.ct_eq(&expected).into() { Ok(next.run(request).await) } else { Err(Error::Unauthorized) }
}

async fn harden(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::CACHE_CONTROL, "no-store"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
