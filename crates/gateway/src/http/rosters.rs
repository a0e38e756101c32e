//! `GET /v1/rosters`.

use super::{
    extract::{Charged, Fault, Valid},
    openapi::Problems,
    routes::long_view,
};
use axum::{Extension, extract::Query, response::Response};
use lantern_http::Caller;
use lantern_protocol::{ProvedRoster, api::RosterList};
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;

/// As JSON, a descriptor is no longer than so many signed transfers, unless its operator's name is very long.
const TRANSFERS_PER_DESCRIPTOR: usize = 4;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct After {
    /// The number of the newest roster that the caller has. The genesis is roster 0.
    #[serde(default)]
    after: u16,
}

/// The rosters that have opened since the genesis
///
/// They raise the version of the rules, and move validators. It lists up to eight, so ask again until it lists fewer. Verify
/// each, and that it follows the one before. A gateway can hide a roster, but not forge one.
#[utoipa::path(
    get, path = "/v1/rosters", params(After),
    responses((status = 200, description = "The rosters", body = RosterList), Problems),
)]
pub async fn rosters(
    Charged(engine): Charged,
    Extension(caller): Extension<Caller>,
    Valid(Query(After { after })): Valid<Query<After>>,
) -> Result<Response, Fault> {
    let list = engine.rosters(after)?;
    let length = |proved: &ProvedRoster| {
        proved.signatures.len() + TRANSFERS_PER_DESCRIPTOR * proved.roster.descriptors.len()
    };
    let length = list.rosters.iter().map(length).sum();
    long_view(&engine, &caller, length, Arc::new(list)).await
}
