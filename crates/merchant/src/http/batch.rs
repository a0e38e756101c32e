//! Many withdrawals in one request.

use super::{Answer, Body, Key, Service, checked_key, payouts::PayoutRequest};
use crate::{Error, Payout, books::PAGE, error::Problem};
use axum::{Json, extract::State};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The longest body: a kilobyte for each withdrawal, where one with no metadata takes a fifth of that.
pub const BYTES: usize = 1 << 20;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyedPayoutRequest {
    /// The `Idempotency-Key` of this withdrawal. It names the same one in any batch, or alone.
    idempotency_key: String,
    payout: PayoutRequest,
}

/// What `POST /payouts` would have answered.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PayoutAnswer {
    Payout(Box<Payout>),
    Error(Problem),
}

/// Ask for many withdrawals
///
/// Up to 1,000, in at most 1 MiB. Each is taken or refused by itself, under the same limits and approvals as one that comes
/// alone. If any is malformed, none is taken. Scope: `payouts`.
#[utoipa::path(
    post, path = "/payouts/batch", tag = "Payouts", request_body = Vec<KeyedPayoutRequest>,
    responses((status = 200, description = "An answer for each, in order", body = Vec<PayoutAnswer>)),
)]
pub async fn open_payouts(
    State(merchant): Service,
    caller: Key,
    rows: Body<Vec<KeyedPayoutRequest>>,
) -> Answer<Vec<PayoutAnswer>> {
    let Json(rows) = rows?;
    if !(1..=PAGE).contains(&rows.len()) {
        return Err(Error::Invalid(format!("Ask for 1 to {PAGE} withdrawals.")));
    }
    let request = |(index, row): (usize, KeyedPayoutRequest)| {
        let key = checked_key(row.idempotency_key.as_bytes());
        let key = key.map_err(|error| Error::Invalid(format!("[{index}]: {error}")))?;
        Ok(row.payout.under(&key))
    };
    let requests = rows.into_iter().enumerate().map(request);
    let requests = requests.collect::<Result<_, Error>>()?;

    let answer = |outcome: Result<Payout, Error>| match outcome {
        Ok(payout) => PayoutAnswer::Payout(payout.into()),
        Err(error) => PayoutAnswer::Error(error.into()),
    };
    let outcomes = merchant.open_payouts(&caller, requests).await?;
    Ok(Json(outcomes.into_iter().map(answer).collect()))
}
