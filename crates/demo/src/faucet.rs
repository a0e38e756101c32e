//! Gives test money to anyone who asks.

use axum::{Json, Router, extract::State, http::StatusCode, routing::post};
use lantern_client::{Error, Payment, Wallet};
use lantern_protocol::{Address, Receipt};
use serde::Deserialize;

/// In whole units.
const GIFT: u64 = 100;

#[derive(Deserialize)]
struct Request {
    address: Address,
}

pub fn router(wallet: Wallet, unit: u64) -> Router {
    Router::new()
        .route("/faucet", post(give))
        .with_state((wallet, unit.saturating_mul(GIFT)))
}

async fn give(
    State((wallet, amount)): State<(Wallet, u64)>,
    Json(Request { address }): Json<Request>,
) -> Result<Json<Receipt>, (StatusCode, String)> {
    match wallet
        .pay(Payment {
            recipient: address,
            amount,
            ..Payment::default()
        })
        .await
    {
        Ok(receipt) => Ok(Json(receipt.into_inner())),
        Err(error @ (Error::Invalid(_) | Error::Unspendable(_))) => {
            Err((StatusCode::BAD_REQUEST, error.to_string()))
        }
        Err(error) => Err((StatusCode::SERVICE_UNAVAILABLE, error.to_string())),
    }
}
