//! The public API, and the status page. The routes and their OpenAPI document come from one list.

mod connections;
mod door;
mod extract;
mod openapi;
mod routes;
mod stream;

pub use door::Door;
pub use extract::Fault;
pub use routes::{health, ready};

use crate::problem::problem;
use axum::{
    Router,
    body::Bytes,
    http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE},
    routing::{MethodRouter, get},
};
use lantern_protocol::api::{Code, Problem};
use std::time::Duration;
use tower_http::cors::{Any, CorsLayer};
use utoipa::OpenApi as _;
use utoipa_axum::{router::OpenApiRouter, routes};

fn api() -> OpenApiRouter {
    OpenApiRouter::with_openapi(openapi::Base::openapi())
        .routes(routes!(routes::network))
        .routes(routes!(routes::status))
        .routes(routes!(routes::pay))
        .routes(routes!(stream::open))
        .routes(routes!(routes::deliver))
        .routes(routes!(routes::check))
        .routes(routes!(routes::look))
        .routes(routes!(routes::receipt))
        .routes(routes!(routes::payments))
        .routes(routes!(routes::read))
        .routes(routes!(routes::undecided))
        .routes(routes!(routes::health))
        .routes(routes!(routes::ready))
}

/// The public API's OpenAPI document.
pub fn openapi_json() -> String {
    api().into_openapi().to_pretty_json().expect("the document is JSON") + "\n"
}

/// Each request must carry its client's [`Engine`](crate::Engine) as an extension.
fn router() -> Router {
    // No route uses cookies, and every payment carries its own signature, so any page may call any route.
    let cors = CorsLayer::new().allow_origin(Any).allow_methods(Any).allow_headers(Any).expose_headers(Any);
    Router::from(api())
        .route("/", file("text/html; charset=utf-8", include_str!("../../page/index.html")))
        .route("/page.css", file("text/css; charset=utf-8", include_str!("../../page/page.css")))
        .route("/page.js", file("text/javascript; charset=utf-8", include_str!("../../page/page.js")))
        .route("/v1/openapi.json", file("application/json", openapi_json()))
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
        // Builds each handler's service once, and not for every request.
        .with_state(())
}

fn file(kind: &'static str, bytes: impl Into<Bytes>) -> MethodRouter {
    let policy = "default-src 'self'; img-src data:; frame-ancestors 'none'";
    get(([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, policy)], bytes.into()))
}
