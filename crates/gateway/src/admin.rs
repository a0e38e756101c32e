//! The admin port: Prometheus metrics, health and readiness.

use crate::{
    Engine,
    engine::Snapshot,
    http::{Fault, health, ready},
};
use axum::{Extension, Router, http::header::CONTENT_TYPE, response::IntoResponse, routing::get};
use lantern_core::gateway::Meter;
use lantern_http::{Limits, Server};
use lantern_protocol::api::ValidatorView;
use std::fmt::Display;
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
        .route("/health", get(health))
        .route("/ready", get(ready));
    Server::new(listener, LIMITS)
        .serve(routes.layer(Extension(engine)), std::future::pending())
        .await;
}

async fn metrics(Extension(engine): Extension<Engine>) -> Result<impl IntoResponse, Fault> {
    Ok((
        [(CONTENT_TYPE, "text/plain; version=0.0.4")],
        render(&engine.snapshot().await?),
    ))
}

/// Prometheus's text format. Every value is read from one snapshot, so there is nothing to register.
#[derive(Default)]
struct Page(String);

impl Page {
    /// Each sample is what follows the name, and the value.
    fn family<V: Display>(
        &mut self,
        name: &str,
        kind: &str,
        help: &str,
        samples: impl IntoIterator<Item = (String, V)>,
    ) {
        self.0 += &format!(
            "# HELP lantern_gateway_{name} {help}\n# TYPE lantern_gateway_{name} {kind}\n"
        );
        self.0.extend(
            samples
                .into_iter()
                .map(|(rest, value)| format!("lantern_gateway_{name}{rest} {value}\n")),
        );
    }

    fn one(&mut self, name: &str, help: &str, value: impl Display) {
        let kind = if name.ends_with("_total") {
            "counter"
        } else {
            "gauge"
        };
        self.family(name, kind, help, [(String::new(), value)]);
    }
}

fn render(
    Snapshot {
        status,
        meter,
        unconfirmed,
        has_backlog,
    }: &Snapshot,
) -> String {
    let mut page = Page::default();
    page.one("batches_total", "Batches issued.", meter.batches);
    page.one(
        "batched_transfers_total",
        "Transfers put in batches, repeats included.",
        meter.batched,
    );
    page.one(
        "certificates_total",
        "Certificates sent to the validators.",
        meter.certificates,
    );
    page.one(
        "pooled_transfers",
        "Transfers that wait for a receipt.",
        status.gateway.pooled,
    );
    page.one(
        "window_transfers",
        "Transfers that may be out for votes at once.",
        status.gateway.window,
    );
    page.one(
        "backlog",
        "Whether transfers wait for the window, here or at a sibling.",
        u8::from(*has_backlog),
    );
    page.one(
        "voting_validators",
        "Validators that are reachable and voting.",
        status.voting,
    );
    page.one(
        "spare_validators",
        "How many more can fail before payments stop.",
        status.spare,
    );
    page.one(
        "double_voters",
        "Validators caught signing twice for one slot.",
        status.double_votes.len(),
    );

    let by_code = unconfirmed
        .iter()
        .map(|(code, count)| (format!("{{code={}}}", serde_json::json!(code)), count));
    page.family(
        "unconfirmed_total",
        "counter",
        "Transfers let go without a receipt.",
        by_code,
    );

    let seconds = |ms: u64| ms as f64 / 1e3;
    let (mut histogram, mut count) = (Vec::new(), 0.0);
    for (bound, within) in Meter::BOUNDS.into_iter().zip(meter.waits) {
        count += within as f64;
        histogram.push((format!("_bucket{{le=\"{}\"}}", seconds(bound)), count));
    }
    let totals = [
        ("_bucket{le=\"+Inf\"}", count),
        ("_sum", seconds(meter.waited)),
        ("_count", count),
    ];
    histogram.extend(totals.map(|(rest, value)| (rest.to_owned(), value)));
    page.family(
        "confirm_seconds",
        "histogram",
        "From taking a transfer to its receipt.",
        histogram,
    );

    let mut each = |name, help, value: &dyn Fn(&ValidatorView) -> Option<f64>| {
        let sample =
            |view: &ValidatorView| Some((format!("{{validator=\"{}\"}}", view.id), value(view)?));
        page.family(
            name,
            "gauge",
            help,
            status.validators.iter().filter_map(sample),
        );
    };
    each(
        "validator_reachable",
        "Whether it has answered lately.",
        &|it| Some(u8::from(it.reachable).into()),
    );
    each(
        "validator_vote_seconds",
        "From issuing a batch to its vote.",
        &|it| it.vote_ms.map(seconds),
    );
    each(
        "validator_lag_transfers",
        "How far behind it has settled.",
        &|it| Some(it.lag? as f64),
    );
    each(
        "validator_clock_offset_seconds",
        "How far ahead its clock is.",
        &|it| Some(it.clock_offset_ms? as f64 / 1e3),
    );
    page.0
}
