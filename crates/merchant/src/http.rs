//! The routes. Those under `/v1` need an API key, and those under `/dashboard` a session that was begun with
//! one. The rest are the payer's: an invoice's id cannot be guessed, and shows only what the checkout page does.
//!
//! Each key is also a token at the server, so its connections and bytes are apart from the public's.

mod api;
mod batch;
mod checkout;
mod dashboard;
mod dismissals;
mod health;
mod openapi;
mod payouts;
pub(crate) mod short;
mod statement;

pub use openapi::openapi_json;

use crate::{Config, Error, Merchant, caller::Caller};
use axum::{
    Json, Router,
    extract::{
        DefaultBodyLimit, Query, Request, State,
        rejection::{JsonRejection, QueryRejection},
    },
    http::{HeaderMap, HeaderValue, header},
    middleware::{Next, from_fn_with_state, map_response},
    response::{IntoResponse, Response},
    routing::get,
};
use lantern_http::{Access, Limits, Server, Token};
use lantern_protocol::Receipt;
use std::sync::Arc;
use tokio::net::TcpListener;
use utoipa_axum::{router::OpenApiRouter, routes};

type Service = State<Arc<Merchant>>;
type Key = axum::Extension<Caller>;
type Answer<T> = Result<Json<T>, Error>;
type Body<T> = Result<Json<T>, JsonRejection>;
type Options<T> = Result<Query<T>, QueryRejection>;

/// The browser itself refuses any outside request, any inline script, and any frame around the page.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'";

/// Room for the longest receipt of 128 validators. Twice this must fit in the bytes that one key has.
const RECEIPT_BYTES: usize = Receipt::longest(128).json;

/// Room for an invoice's texts and metadata, even if every character is escaped.
const BODY_BYTES: usize = 32 << 10;

/// Each key gets as many bytes as the whole public, in which one address has a quarter.
const SHOP_WEIGHT: u32 = 4;

/// The server for the routes, or for a site that includes them.
pub fn server(listener: TcpListener, config: &Config) -> Server {
    let body_bytes = |path: &str| match path {
        "/v1/receipts" => RECEIPT_BYTES,
        // A page of ids, even if they are indented.
        "/v1/payouts/resolve" => 2 * BODY_BYTES,
        "/v1/payouts/batch" => batch::BYTES,
        _ => BODY_BYTES,
    };

    Server::new(
        listener,
        Limits {
            body_bytes,
            ..Limits::default()
        },
    )
    .with_access(access(config))
    .with_refusals(|refusal| Error::from(refusal).into_response())
}

/// The keys and proxies that the server must know.
pub fn access(config: &Config) -> Access {
    let token = |Caller(key)| Token {
        hash: key.sha256,
        weight: SHOP_WEIGHT,
    };
    Access {
        tokens: Caller::all(config).map(token).collect(),
        proxies: config.proxies.clone(),
    }
}

/// The routes under `/v1`.
fn api() -> OpenApiRouter<Arc<Merchant>> {
    OpenApiRouter::new()
        .routes(routes!(api::open_invoice, api::invoices))
        .routes(routes!(api::invoice))
        .routes(routes!(api::cancel_invoice))
        .routes(routes!(short::short_keys))
        .routes(routes!(short::check_short_receipt))
        .routes(routes!(api::open_deposit_link, api::deposit_links))
        .routes(routes!(api::payments))
        .routes(routes!(api::payment))
        .routes(routes!(api::receipt))
        .routes(routes!(api::take_receipt))
        .routes(routes!(payouts::open_refund, payouts::refunds))
        .routes(routes!(payouts::refund))
        .routes(routes!(payouts::cancel_refund))
        .routes(routes!(payouts::open_payout, payouts::payouts))
        .routes(routes!(batch::open_payouts))
        .routes(routes!(payouts::payout))
        .routes(routes!(payouts::payout_receipt))
        .routes(routes!(payouts::approve_payout))
        .routes(routes!(payouts::resolve_payout))
        .routes(routes!(payouts::resolve_payouts))
        .routes(routes!(payouts::cancel_payout))
        .routes(routes!(payouts::sweep))
        .routes(routes!(payouts::treasury))
        .routes(routes!(payouts::halt))
        .routes(routes!(payouts::resume))
        .routes(routes!(payouts::retire))
        .routes(routes!(payouts::write_off))
        .routes(routes!(payouts::open_lane))
        .routes(routes!(dismissals::dismiss_invoice))
        .routes(routes!(dismissals::dismiss_payment))
        .routes(routes!(dismissals::dismiss_payout))
        .routes(routes!(dismissals::release_deposit))
        .routes(routes!(api::events))
        .routes(routes!(api::resend_event))
        .routes(routes!(api::account))
        .routes(routes!(statement::download))
        .routes(routes!(health::metrics))
}

pub fn router(merchant: Arc<Merchant>) -> Router {
    let shop = Router::from(api())
        .fallback(async || Error::NotFound("route"))
        .method_not_allowed_fallback(async || Error::WrongMethod)
        // The server has limits of its own.
        .layer(DefaultBodyLimit::max(RECEIPT_BYTES.max(batch::BYTES)))
        .layer(from_fn_with_state(merchant.clone(), authenticate));
    Router::new()
        .nest("/v1", shop)
        .route("/pay/{id}", get(checkout::page))
        .route("/pay/{id}/events", get(checkout::events))
        .route("/assets/{name}", get(checkout::asset))
        .route(lantern_client::ShopKeys::PATH, get(crate::links::keys))
        .route("/health", get(health::health))
        .route("/ready", get(health::ready))
        .route("/openapi.json", get(openapi::serve))
        .merge(dashboard::router())
        .layer(map_response(harden))
        .with_state(merchant)
}

async fn authenticate(
    State(merchant): Service,
    mut request: Request,
    next: Next,
) -> Result<Response, Error> {
    let header = request.headers().get(header::AUTHORIZATION);
    let parts = header.and_then(|value| value.to_str().ok()?.split_once(' '));
    let secret = parts.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let secret = secret.map(|(_, secret)| secret.trim());
    let caller = Caller::by_secret(&merchant.config, secret.unwrap_or_default());
    request
        .extensions_mut()
        .insert(caller.ok_or(Error::Unauthorized)?);
    Ok(next.run(request).await)
}

fn idempotency_key(headers: &HeaderMap) -> Result<Option<String>, Error> {
    let key = headers.get("idempotency-key");
    key.map(|key| checked_key(key.as_bytes())).transpose()
}

/// Takes only what a header carries unchanged, so that a key names the same payout in a batch as alone.
fn checked_key(key: &[u8]) -> Result<String, Error> {
    let is_whole = (1..=255).contains(&key.len()) && key.trim_ascii() == key;
    let header = HeaderValue::from_bytes(key).ok().filter(|_| is_whole);
    let text = header.and_then(|header| header.to_str().ok().map(String::from));
    text.ok_or_else(|| {
        Error::Invalid(
            "An `Idempotency-Key` has 1 to 255 ASCII characters, and no space at either end."
                .into(),
        )
    })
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
