//! Telling a program that knows nothing of rosters that validators' keys have changed, before it has sent a transfer.
//!
//! It would find every new proof false, and might take a payment for failed. So from the first change on, a request for a proof
//! must say that its sender follows rosters, by `?committee=` and the newest that it knows.

use super::extract::Fault;
use crate::{Engine, problem::problem};
use axum::{
    extract::{MatchedPath, Request, State},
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

/// Whether a request with this `query` says that its sender follows rosters.
pub fn follows(query: Option<&str>) -> bool {
    let mut pairs = query.unwrap_or_default().split('&');
    pairs.any(|pair| pair.starts_with("committee="))
}

/// Whether whoever asks with this `query` can verify what the committee signs.
pub fn can_verify(engine: &Engine, query: Option<&str>) -> bool {
    follows(query) || engine.network().committee().number() == 0
}

/// Ends once that is no longer so. A stream or a feed must end then, and its client gets the refusal when it comes again.
pub fn outdated(engine: &Engine, query: Option<&str>) -> impl Future<Output = ()> + use<> {
    let change = (!follows(query)).then(|| engine.first_change_of_keys());
    async {
        match change {
            Some(change) => change.await,
            None => std::future::pending().await,
        }
    }
}

pub async fn check(
    State(engine): State<Engine>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let query = request.uri().query();
    if follows(query) || UNPROVED.contains(&route.as_str()) {
        next.run(request).await
    } else if can_verify(&engine, query) {
        unless_outdated(&engine, false, next.run(request).await)
    } else {
        refusal(&engine)
    }
}

/// `response`, unless keys have changed while it was made, for a client that `follows` no rosters.
pub fn unless_outdated(engine: &Engine, follows: bool, response: Response) -> Response {
    match follows || can_verify(engine, None) {
        true => response,
        false => refusal(engine),
    }
}

fn refusal(engine: &Engine) -> Response {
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
