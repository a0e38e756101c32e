//! Telling clients that the validators' keys have changed, before they are given a proof that they could not verify.
//!
//! From the first change on, every answer names the committee in a header. A request for a proof must say, by `?committee=`, that
//! its sender knows that one. So a program that knows nothing of rosters is stopped before it has sent a transfer.

use super::extract::Fault;
use crate::{Engine, problem::problem};
use axum::{
    extract::{Request, State},
    middleware::Next,
    response::{IntoResponse as _, Response},
};
use lantern_protocol::api::{COMMITTEE_HEADER, Code, Problem};

/// Where the routes begin that take or give proofs.
const PROVED: [&str; 6] = [
    "/v1/transfers",
    "/v1/stream",
    "/v1/receipts",
    "/v1/accounts",
    "/v1/reads",
    "/v1/payments",
];

pub async fn check(State(engine): State<Engine>, request: Request, next: Next) -> Response {
    let committee = || engine.network().committee().number();
    let is_proved =
        |request: &Request| PROVED.iter().any(|it| request.uri().path().starts_with(it));
    let mut response = match declared(&request) < committee() && is_proved(&request) {
        true => outdated(committee()).into_response(),
        false => next.run(request).await,
    };
    if committee() > 0 {
        (response.headers_mut()).insert(COMMITTEE_HEADER, committee().into());
    }
    response
}

/// The newest committee that the sender of `request` says that it knows.
pub fn declared(request: &Request) -> u16 {
    let mut pairs = request.uri().query().unwrap_or_default().split('&');
    let number = pairs.find_map(|pair| pair.strip_prefix("committee=")?.parse().ok());
    number.unwrap_or(0)
}

fn outdated(committee: u16) -> Fault {
    let detail =
        "validators' keys have changed; upgrade this program, so that it fetches the rosters";
    Fault::from(Problem {
        status: 426,
        title: "The committee has changed".into(),
        next: format!(
            "Verify /v1/rosters, and send the same again with ?committee={committee}. Never sign another transfer for this sequence."
        ),
        retry: false,
        retry_after_ms: None,
        ..problem(Code::Unavailable, detail)
    })
}
