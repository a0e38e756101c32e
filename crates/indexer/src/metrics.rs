//! What an indexer tells Prometheus. `deploy/alerts.yml` says which values should wake someone.

use crate::miss::Miss;
use lantern_protocol::{Build, history::IndexerStatus};
use prometheus_client::{
    encoding::text,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::ConstGauge,
        histogram::{Histogram, exponential_buckets},
        info::Info,
    },
    registry::Registry,
};

pub struct Metrics {
    pub fetched: Counter,
    misses: Family<[(&'static str, &'static str); 1], Counter>,
    pub commits: Histogram,
    pub queries: Histogram,
    pub refused: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        let timer = || Histogram::new(exponential_buckets(0.001, 2.0, 15));
        Self {
            fetched: Counter::default(),
            misses: Family::default(),
            commits: timer(),
            queries: timer(),
            refused: Counter::default(),
        }
    }
}

impl Metrics {
    pub fn missed(&self, miss: &Miss) {
        let reason = match miss {
            Miss::Connection(_) => "connection",
            Miss::Rejected(_) => "rejected",
            Miss::Late => "late",
            Miss::Withheld | Miss::Retired => "withheld",
            Miss::Invalid(_) => "invalid",
        };
        self.misses.get_or_create(&[("reason", reason)]).inc();
    }

    pub fn render(&self, status: &IndexerStatus, is_current: bool) -> String {
        let mut registry = Registry::with_prefix("lantern_indexer");
        registry.register(
            "build",
            "The version and commit that run",
            Info::new(Build::running().labels()),
        );
        registry.register(
            "fetched",
            "Transfers fetched, repeats included",
            self.fetched.clone(),
        );
        registry.register(
            "misses",
            "Requests to validators that failed",
            self.misses.clone(),
        );
        registry.register(
            "commit_seconds",
            "The time to store one commit",
            self.commits.clone(),
        );
        registry.register(
            "query_seconds",
            "The time of one query, once it had its turn",
            self.queries.clone(),
        );
        registry.register(
            "refused",
            "Queries that got no turn in time",
            self.refused.clone(),
        );

        let behind = status.settled.unwrap_or(0).saturating_sub(status.transfers);
        let complete = status.complete.unwrap_or_default();
        let gauges = [
            ("transfers", "Transfers stored", status.transfers),
            (
                "behind",
                "Transfers that validators have settled, beyond those stored",
                behind,
            ),
            (
                "following",
                "Validators that answered lately",
                status.following.into(),
            ),
            (
                "current",
                "Whether it has lately stored all that a quorum of validators list",
                is_current.into(),
            ),
            (
                "missing",
                "Transfers of the newest checkpoint that are not held",
                status.missing,
            ),
            (
                "complete_transfers",
                "The size of the newest checkpoint proved complete",
                complete.transfers,
            ),
            (
                "complete_timestamp_seconds",
                "The time of that checkpoint",
                complete.time / 1_000,
            ),
            (
                "waiting",
                "Whether the database is down or full",
                status.waiting.is_some().into(),
            ),
            (
                "damaged",
                "Whether damage has been found, and is not yet mended",
                status.damage.is_some().into(),
            ),
        ];

        for (name, help, value) in gauges {
            registry.register(name, help, ConstGauge::new(value));
        }

        let mut page = String::new();
        text::encode(&mut page, &registry).expect("writing to a string cannot fail");
        page
    }
}
