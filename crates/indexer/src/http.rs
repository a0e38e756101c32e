//! The public API, and the admin port. The routes and their OpenAPI document come from one list.

mod explorer;
mod problem;
mod routes;
mod statement;
mod turns;

use crate::shared::Shared;
use axum::{
    Extension, Router,
    http::{Method, header::CONTENT_TYPE},
    routing::get,
};
use lantern_http::{Access, Limits};
use lantern_protocol::api::Problem;
use problem::Fault;
use std::{io, sync::Arc};
use tokio::net::TcpListener;
use tower_http::cors::{Any, CorsLayer};
use turns::Turns;
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Lantern Pay indexer",
        description = "Finds any certified transfer, however old. An indexer is untrusted: verify each receipt against \
                       the genesis, and compare an account's sums with a quorum read. The network puts no order on \
                       different senders' transfers, so lists are in the order in which this indexer stored them. \
                       `issued` is by the clock of the gateway that batched a transfer, and `indexed` is by the \
                       indexer's. docs/history.md has more."
    ),
    components(schemas(Problem))
)]
struct Base;

fn api() -> OpenApiRouter {
    OpenApiRouter::with_openapi(Base::openapi())
        .routes(routes!(routes::search))
        .routes(routes!(routes::by_id))
        .routes(routes!(routes::receipt_by_id))
        .routes(routes!(routes::of_account))
        .routes(routes!(routes::by_slot))
        .routes(routes!(routes::receipt_by_slot))
        .routes(routes!(routes::opening))
        .routes(routes!(statement::statement))
        .routes(routes!(routes::volume))
        .routes(routes!(routes::status))
        .routes(routes!(routes::holes))
        .routes(routes!(routes::entries))
        .routes(routes!(routes::network))
        .routes(routes!(routes::rosters))
        .routes(routes!(routes::ready))
}

/// The API's OpenAPI document.
pub fn openapi_json() -> String {
    let document = api().into_openapi().to_pretty_json();
    document.expect("the document is JSON") + "\n"
}

pub async fn serve(shared: Arc<Shared>, listener: TcpListener, stop: impl Future<Output = ()>) {
    let access = Access {
        tokens: Vec::new(),
        proxies: shared.config.proxies.clone(),
    };
    let limits = Limits {
        body_bytes: |_| 0,
        ..Limits::default()
    };

    // All of this is public, and no route changes anything, so any page may call any route.
    let cors = CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET])
        .allow_headers(Any);
    let router = Router::from(api())
        .route(
            "/v1/openapi.json",
            get(([(CONTENT_TYPE, "application/json")], openapi_json())),
        )
        .merge(explorer::router())
        .fallback(async || Fault::not_found("there is no such route; see /v1/openapi.json"))
        .method_not_allowed_fallback(async || Fault::wrong_method())
        .layer(cors)
        .layer(Extension(Arc::new(Turns::new(shared.config.queries))))
        .layer(Extension(shared));

    let server = lantern_http::Server::new(listener, limits).with_access(access);
    server
        .with_refusals(problem::refuse)
        .serve(router, stop)
        .await;
}

pub async fn serve_admin(shared: Arc<Shared>, listener: TcpListener) -> io::Result<()> {
    let metrics = async |Extension(shared): Extension<Arc<Shared>>| {
        let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
        let is_current = shared.view().is_some_and(|view| view.reach.is_current());
        (
            [(CONTENT_TYPE, kind)],
            shared.metrics.render(&shared.status(), is_current),
        )
    };
    let router = Router::new()
        .route("/metrics", get(metrics))
        .route("/ready", get(routes::ready));
    let server = lantern_http::Server::new(listener, Limits::default());
    server
        .serve(router.layer(Extension(shared)), std::future::pending())
        .await;
    Ok(())
}
