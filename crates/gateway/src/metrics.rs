//! What a gateway tells Prometheus. Every value is read from one snapshot, so nothing is kept between scrapes.

use crate::{engine::Snapshot, trace::Totals};
use lantern_gateway_rules::Meter;
use lantern_net::Counts;
use lantern_protocol::{
    Build, ValidatorId,
    api::{Stage, ValidatorView},
};
use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder, NoLabelSet, text},
    metrics::{
        MetricType,
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        info::Info,
    },
    registry::Registry,
};
use serde::Serialize;
use std::{collections::BTreeMap, fmt, sync::atomic::AtomicU64};

type Labelled<const N: usize, M> = Family<[(&'static str, String); N], M>;

/// The page of metrics, in the OpenMetrics text format.
pub fn render(snapshot: &Snapshot, by_voter: &BTreeMap<ValidatorId, Totals>) -> String {
    let mut registry = Registry::with_prefix("lantern_gateway");
    registry.register(
        "build",
        "The version and commit that run",
        Info::new(Build::running().labels()),
    );
    add_counters(&mut registry, snapshot);
    add_gauges(&mut registry, snapshot);
    add_validators(&mut registry, &snapshot.status.validators);
    add_links(&mut registry, &snapshot.links);
    add_stages(&mut registry, by_voter);

    let mut page = String::new();
    text::encode(&mut page, &registry).expect("writing to a string cannot fail");
    page
}

fn add_counters(registry: &mut Registry, snapshot: &Snapshot) {
    let meter = &snapshot.meter;
    let mut add = |name, help, count: u64| registry.register(name, help, ConstCounter::new(count));
    add("batches", "Batches issued", meter.batches);
    add(
        "batched_transfers",
        "Transfers put in batches, repeats included",
        meter.batched,
    );
    add(
        "certificates",
        "Certificates sent to the validators",
        meter.certificates,
    );
    add(
        "unexpanded_batches",
        "Compact batches that a validator could not expand, and was sent again",
        snapshot.packing.misses,
    );

    let unconfirmed = Labelled::<1, Counter>::default();
    for (code, count) in &snapshot.unconfirmed {
        let labels = [("code", json_name(code))];
        unconfirmed.get_or_create(&labels).inc_by(*count);
    }

    registry.register(
        "unconfirmed",
        "Transfers let go without a receipt",
        unconfirmed,
    );
    registry.register(
        "confirm_seconds",
        "From taking a transfer to its receipt",
        ConfirmTimes(meter.clone()),
    );
}

fn add_gauges(registry: &mut Registry, snapshot: &Snapshot) {
    let status = &snapshot.status;
    let mut add = |name, help, value: i64| registry.register(name, help, ConstGauge::new(value));
    add(
        "pooled_transfers",
        "Transfers that wait for a receipt",
        status.gateway.pooled as i64,
    );
    add(
        "window_transfers",
        "Transfers that may be out for votes at once",
        status.gateway.window as i64,
    );
    add(
        "backlog",
        "Whether transfers wait for the window, here or at most siblings",
        snapshot.has_backlog.into(),
    );
    add(
        "voting_validators",
        "Validators that are reachable and voting",
        status.voting.into(),
    );
    add(
        "spare_validators",
        "How many more can fail before payments stop",
        status.spare.into(),
    );
    add(
        "known_accounts",
        "About how many accounts it can send by name",
        snapshot.packing.known_accounts as i64,
    );
    add(
        "named_links",
        "Validators to which it sends accounts by name",
        snapshot.packing.named_links as i64,
    );
    add(
        "double_voters",
        "Validators whose present key was caught signing twice for one slot",
        snapshot.double_voters as i64,
    );
}

fn add_validators(registry: &mut Registry, views: &[ValidatorView]) {
    let reachable = Labelled::<1, Gauge>::default();
    let lag = Labelled::<1, Gauge>::default();
    let vote = Labelled::<1, Gauge<f64, AtomicU64>>::default();
    let clock_offset = Labelled::<1, Gauge<f64, AtomicU64>>::default();
    for view in views {
        let labels = [("validator", view.id.to_string())];
        reachable.get_or_create(&labels).set(view.reachable.into());
        if let Some(transfers) = view.lag {
            lag.get_or_create(&labels).set(transfers as i64);
        }
        if let Some(ms) = view.vote_ms {
            vote.get_or_create(&labels).set(ms as f64 / 1e3);
        }
        if let Some(ms) = view.clock_offset_ms {
            clock_offset.get_or_create(&labels).set(ms as f64 / 1e3);
        }
    }

    let registry = registry.sub_registry_with_prefix("validator");
    registry.register("reachable", "Whether it has answered lately", reachable);
    registry.register("lag_transfers", "How far behind it has settled", lag);
    registry.register("vote_seconds", "From issuing a batch to its vote", vote);
    registry.register(
        "clock_offset_seconds",
        "How far ahead its clock is",
        clock_offset,
    );
}

fn add_links(registry: &mut Registry, links: &[Counts]) {
    let ids = (0..).map(|id: ValidatorId| id.to_string());
    Counts::register(registry, "validator", ids.zip(links.iter().copied()));
}

fn add_stages(registry: &mut Registry, by_voter: &BTreeMap<ValidatorId, Totals>) {
    let transfers = Labelled::<1, Counter>::default();
    let seconds = Labelled::<2, Counter<f64, AtomicU64>>::default();
    let stages = Stage::ALL.map(|stage| (stage, json_name(stage)));
    for (voter, totals) in by_voter {
        let voter = ("validator", voter.to_string());
        for (stage, name) in &stages {
            let labels = [voter.clone(), ("stage", name.clone())];
            seconds
                .get_or_create(&labels)
                .inc_by(totals.seconds(*stage));
        }
        transfers
            .get_or_create(&[voter])
            .inc_by(totals.payments as u64);
    }

    let registry = registry.sub_registry_with_prefix("last_voter");
    registry.register(
        "transfers",
        "Transfers whose quorum this validator's vote completed",
        transfers,
    );
    registry.register(
        "stage_seconds",
        "The time that those transfers together spent in each stage",
        seconds,
    );
}

/// What the API calls this variant of an enum.
fn json_name(variant: impl Serialize) -> String {
    let name = serde_json::json!(variant);
    name.as_str().expect("it has no fields").to_owned()
}

/// The meter's histogram. The gateway's rules keep its counts, since they must replay without locks or atomics.
#[derive(Debug)]
struct ConfirmTimes(Meter);

impl EncodeMetric for ConfirmTimes {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let Self(meter) = self;
        let bounds = Meter::BOUNDS.map(|ms| ms as f64 / 1e3);
        let mut buckets: Vec<_> = bounds.into_iter().zip(meter.waits).collect();
        buckets.push((f64::INFINITY, 0));

        let sum = meter.waited as f64 / 1e3;
        encoder.encode_histogram::<NoLabelSet>(sum, meter.waits.iter().sum(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
