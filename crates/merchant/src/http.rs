//! The routes. Those under `/v1` are the shop's, and need its key. The rest are the payer's: an
//! invoice's id cannot be guessed, and shows only what the checkout page does.
//!
//! The key is also the shop's token at the server, so its connections and bytes are apart from the public's.

mod api;
mod checkout;
mod statement;

use crate::{Config, Error, Merchant};
use axum::{
    Router,
    extract::{Request, State},
    http::{HeaderValue, header},
    middleware::{Next, from_fn_with_state, map_response},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use lantern_http::{Access, Limits, Server, Token};
use lantern_protocol::Digest;
use std::sync::Arc;
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;

type Service = State<Arc<Merchant>>;

/// The browser itself refuses any outside request, any inline script, and any frame around the page.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// Room for a receipt with the longest run before its transfer. It is also the most that axum would parse.
const RECEIPT_BYTES: usize = 2 << 20;

/// Room for an invoice's three texts, even if every character is escaped.
const BODY_BYTES: usize = 16 << 10;

/// The shop gets as many bytes as the whole public, in which one address has a quarter.
const SHOP_WEIGHT: u32 = 4;

/// The server for the routes, or for a site that includes them.
pub fn server(listener: TcpListener, config: &Config) -> Server {
    let body_bytes = |path: &str| {
        if path == "/v1/receipts" {
            RECEIPT_BYTES
        } else {
            BODY_BYTES
        }
    };
    let shop = Token {
        hash: Digest::of(&[config.api_key.as_bytes()]),
        weight: SHOP_WEIGHT,
    };
    Server::new(
        listener,
        Limits {
            body_bytes,
            ..Limits::default()
        },
    )
    .with_access(Access {
        tokens: vec![shop],
        proxies: config.proxies.clone(),
    })
    .with_refusals(|refusal| Error::from(refusal).into_response())
}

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
        .route(lantern_client::ShopKeys::PATH, get(crate::links::keys))
        .route("/health", get(api::health))
        .layer(map_response(harden))
        .with_state(merchant)
}

async fn authenticate(
    State(merchant): Service,
    request: Request,
    next: Next,
) -> Result<Response, Error> {
    let header = request.headers().get(header::AUTHORIZATION);
    let key = header
        .and_then(|value| value.as_bytes().strip_prefix(b"Bearer "))
        .unwrap_or_default();
    // Hashed first, so that not even the key's length shows in the time taken.
    let [given, expected] =
        [key, merchant.config.api_key.as_bytes()].map(|key| Digest::of(&[key]).0);
    if given.ct_eq(&expected).into() {
        Ok(next.run(request).await)
    } else {
        Err(Error::Unauthorized)
    }
}

async fn harden(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::CACHE_CONTROL, "no-store"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    response
        .headers_mut()
        .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
