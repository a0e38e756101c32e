//! The public API.

mod connections;
mod door;
mod extract;
mod routes;
mod stream;

pub use door::Door;
pub use extract::Fault;
pub use routes::{health, ready};

use crate::problem::problem;
use axum::{
    Router,
    routing::{get, post},
};
use lantern_protocol::api::{Code, Problem};
use std::time::Duration;
use tower_http::cors::{Any, CorsLayer};

/// Each request must carry its client's [`Engine`](crate::Engine) as an extension.
fn router() -> Router {
    // No route uses cookies, and every payment carries its own signature, so any page may call any route.
    let cors = CorsLayer::new().allow_origin(Any).allow_methods(Any).allow_headers(Any).expose_headers(Any);
    Router::new()
        .route("/v1/network", get(routes::network))
        .route("/v1/status", get(routes::status))
        .route("/v1/transfers", post(routes::pay))
        .route("/v1/stream", get(stream::open))
        .route("/v1/receipts", post(routes::deliver))
        .route("/v1/accounts/{address}", get(routes::look))
        .route("/v1/accounts/{address}/receipts/{sequence}", get(routes::receipt))
        .route("/v1/accounts/{address}/payments", get(routes::payments))
        .route("/v1/reads", post(routes::read))
        .route("/v1/reads/undecided", post(routes::undecided))
        .route("/health", get(health))
        .route("/ready", get(ready))
        .fallback(async || {
            let problem = problem(Code::NotFound, "there is no such route; see /v1/openapi.json");
            Fault::from(Problem { retry: false, retry_after_ms: None, ..problem })
        })
        .method_not_allowed_fallback(async || {
            Fault::from(Problem {
                status: 405,
                ..problem(Code::Invalid, "this route does not take that method")
            })
        })
        .layer(cors.max_age(Duration::from_secs(86_400)))
}
