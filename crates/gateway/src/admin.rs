//! The admin port: Prometheus metrics, traces, health and readiness.

use crate::{
    Engine,
    http::{Fault, health, ready},
    metrics::render,
};
use axum::{
    Extension, Json, Router,
    extract::Query,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
    routing::get,
};
use lantern_http::{Limits, Server};
use serde::Deserialize;
use std::sync::Arc;
use tokio::net::TcpListener;

/// Enough for a few monitors.
const LIMITS: Limits = Limits {
    connections: 64,
    bytes: 8 << 20,
    head_bytes: 8 << 10,
    body_bytes: |_| 0,
};

pub async fn serve(listener: TcpListener, engine: Engine) {
    let routes = Router::new()
        .route("/metrics", get(metrics))
        .route("/traces", get(traces))
        .route("/health", get(health))
        .route("/ready", get(ready));
    Server::new(listener, LIMITS)
        .serve(routes.layer(Extension(engine)), std::future::pending())
        .await;
}

async fn metrics(Extension(engine): Extension<Engine>) -> Result<impl IntoResponse, Fault> {
    let page = render(&engine.snapshot().await?, &engine.tracer().by_voter());
    let format = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    Ok(([(CONTENT_TYPE, format)], page))
}

#[derive(Deserialize)]
struct Resume {
    /// The number of the last trace that the caller has.
    #[serde(default)]
    after: u64,
}

async fn traces(Extension(engine): Extension<Engine>, Query(resume): Query<Resume>) -> Response {
    let traces = engine.tracer().traces(resume.after);
    Json(traces.iter().map(Arc::as_ref).collect::<Vec<_>>()).into_response()
}
