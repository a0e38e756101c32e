//! The routes for short receipts.

use super::{
    extract::{Charged, Fault, Valid},
    form::Posted,
    openapi::{Problems, ReceiptBytes},
    routes::long_view,
};
use axum::{Extension, Json, extract::Query, response::Response};
use lantern_http::Caller;
use lantern_protocol::Receipt;
use lantern_short::{Code as _, KeyHints, KeyList, Shortened};
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;

/// As JSON, a key is no longer than so many signed transfers.
const TRANSFERS_PER_KEY: usize = 2;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// The `keys` of the till's link. Only the keys that it names are used.
    keys: Option<String>,
}

/// Shorten a receipt
///
/// Delivers it, and gathers a quorum's word that it has settled, which fits in a QR code. Verify that with the short keys.
#[utoipa::path(
    post, path = "/v1/receipts/short", params(Wanted),
    request_body(content((Receipt = "application/json"), (ReceiptBytes = "application/vnd.lantern.borsh"))),
    responses((status = 200, description = "The short receipt", body = Shortened), Problems),
)]
pub async fn shorten(
    Charged(engine): Charged,
    Valid(Query(Wanted { keys })): Valid<Query<Wanted>>,
    posted: Posted,
) -> Result<Json<Shortened>, Fault> {
    let wanted = keys.as_deref().map(KeyHints::from_code).transpose();
    let wanted = wanted.map_err(Fault::invalid)?;
    let network = engine.network();
    if let Some(hints) = &wanted
        && (hints.0.len() != network.size() || hints.seats().count() < network.quorum())
    {
        return Err(Fault::invalid(
            "`keys` does not name the keys of a quorum of this network",
        ));
    }

    let receipt = engine.check(move || posted.parse()).await?;
    let code = engine.shorten(receipt, wanted).await?.to_code();
    Ok(Json(Shortened { code }))
}

/// The keys that verify short receipts
///
/// Check each against the genesis, and save them. Ask every gateway, and add to what you have: a list may lack some.
#[utoipa::path(
    get, path = "/v1/short-keys",
    responses((status = 200, description = "The keys", body = KeyList), Problems),
)]
pub async fn short_keys(
    Charged(engine): Charged,
    Extension(caller): Extension<Caller>,
) -> Result<Response, Fault> {
    let list = engine.short_keys().await?;
    let length = TRANSFERS_PER_KEY * list.keys.len();
    long_view(&engine, &caller, length, Arc::new(list)).await
}
