//! Telling a program that knows nothing of rosters that validators' keys have changed, before it has sent a transfer.
//!
//! It would find every new proof false, and might take a payment for failed. So from the first change on, a request for a proof
//! must say that its sender follows rosters, by `?committee=` and the newest that it knows.

use super::extract::Fault;
use crate::{Engine, problem::problem};
use axum::{
    extract::{MatchedPath, Request, State},
    http::Uri,
    middleware::Next,
    response::{IntoResponse as _, Response},
};
use lantern_protocol::api::{Code, Problem};

/// The routes that give nothing that a committee has signed, or that are needed to learn of one.
const UNPROVED: [&str; 10] = [
    "/v1/rosters",
    "/v1/receipts",
    "/v1/receipts/check",
    "/v1/network",
    "/v1/status",
    "/v1/pulse",
    "/v1/accounts/{address}",
    "/v1/accounts/{address}/lanes",
    "/health",
    "/ready",
];

/// Whether whoever asks for `uri` can verify what the committee signs.
pub fn can_verify(engine: &Engine, uri: &Uri) -> bool {
    let mut pairs = uri.query().unwrap_or_default().split('&');
    pairs.any(|pair| pair.starts_with("committee=")) || engine.network().committee().number() == 0
}

pub async fn check(
    State(engine): State<Engine>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    if can_verify(&engine, request.uri()) || UNPROVED.contains(&route.as_str()) {
        return next.run(request).await;
    }

    let committee = engine.network().committee().number();
    let detail =
        "validators' keys have changed; upgrade this program, so that it follows the rosters";
    let outdated = Problem {
        status: 426,
        title: "The committee has changed".into(),
        next: format!(
            "Verify /v1/rosters, and send the same again with ?committee={committee}. Never sign another transfer for this sequence."
        ),
        retry: false,
        retry_after_ms: None,
        ..problem(Code::Unavailable, detail)
    };
    Fault::from(outdated).into_response()
}
