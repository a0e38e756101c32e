//! Timing an indexer through its public API while the load runs. Each probe starts when it is due, however the others fare.

use super::PATIENCE;
use crate::{
    line::lock,
    measure::{Clock, Latencies, Micros, SECOND},
};
use lantern_client::History;
use lantern_protocol::{
    Address, Transfer,
    history::{Page, Record, Search},
};
use serde_json::{Value, json};
use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::time::sleep;
use tokio_util::task::TaskTracker;

/// How often a payment is chosen to be searched for by its id, and how often it is searched for until it is found.
const SAMPLE_EVERY: Micros = SECOND / 5;
const SEARCH_EVERY: Micros = SECOND / 4;

/// How often a first page is asked for.
const QUERY_EVERY: Micros = SECOND / 10;

/// Of each ten first pages, one is asked for with proofs, and half of the others are the busiest account's.
const PROVED_ONE_IN: u64 = 10;

/// The accounts to ask about are those of this many recent payments.
const RECENT: usize = 2_048;

/// How many payments' accounts have their whole histories checked at the end.
const PAYMENTS_WATCHED: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// From a payment's receipt until it is found.
    Lag,
    /// The same from when it was due, which adds the network's own delay.
    LagFromDue,
    OrdinaryPage,
    BusiestPage,
    ProvedPage,
}

/// One probe: when it was due, and when it succeeded, if it did.
struct Timing {
    kind: Kind,
    due: Micros,
    ended: Option<Micros>,
}

#[derive(Default)]
pub struct Seen {
    /// Of every payment that was confirmed.
    pub hashes: Vec<u64>,
    recent: VecDeque<Transfer>,
    next_sample: Micros,
}

pub struct Probes {
    http: reqwest::Client,
    url: String,
    history: History,
    clock: Clock,
    hasher: ahash::RandomState,
    pub seen: Mutex<Seen>,
    timings: Mutex<Vec<Timing>>,
    tasks: TaskTracker,
}

impl Probes {
    pub fn start(
        http: reqwest::Client,
        url: String,
        history: History,
        clock: Clock,
        span: Micros,
    ) -> Arc<Self> {
        let probes = Arc::new(Self {
            http,
            url,
            history,
            clock,
            hasher: ahash::RandomState::new(),
            seen: Mutex::default(),
            timings: Mutex::default(),
            tasks: TaskTracker::new(),
        });
        probes.tasks.spawn(probes.clone().ask_for_pages(span));
        probes
    }

    pub fn hash(&self, transfer: &Transfer) -> u64 {
        self.hasher.hash_one(transfer)
    }

    pub fn confirmed(&self) -> u64 {
        lock(&self.seen).hashes.len() as u64
    }

    /// Some accounts that have lately paid or been paid.
    pub fn accounts(&self) -> Vec<Address> {
        let seen = lock(&self.seen);
        let payments = seen.recent.iter().step_by(RECENT / PAYMENTS_WATCHED);
        payments
            .flat_map(|transfer| [transfer.sender, transfer.recipient])
            .collect()
    }

    pub fn on_confirmed(self: &Arc<Self>, transfer: &Transfer, due: Micros) {
        let mut seen = lock(&self.seen);
        seen.hashes.push(self.hash(transfer));
        if seen.recent.len() == RECENT {
            seen.recent.pop_front();
        }
        seen.recent.push_back(*transfer);

        if due >= seen.next_sample {
            seen.next_sample = due + SAMPLE_EVERY;
            self.tasks.spawn(self.clone().find(*transfer, due));
        }
    }

    /// Times a payment that was `due` then, and has just been confirmed, until a search finds it. Its receipt must then verify.
    async fn find(self: Arc<Self>, transfer: Transfer, due: Micros) {
        let confirmed = self.clock.now();
        let id = transfer.id();
        let mut ended = None;
        while ended.is_none() && self.clock.now() < confirmed + 5 * PATIENCE {
            let waited = self.clock.now() - confirmed;
            sleep(Duration::from_micros(SEARCH_EVERY.max(waited / 16))).await;
            let found = self.get::<Record>(&format!("transfers/{id}")).await;
            ended = found
                .filter(|record| record.transfer == transfer)
                .map(|_| self.clock.now());
        }

        let has_receipt = ended.is_some() && self.history.receipt(transfer.slot()).await.is_ok();
        let ended = ended.filter(|_| has_receipt);
        self.note(Kind::Lag, confirmed, ended);
        self.note(Kind::LagFromDue, due, ended);
    }

    async fn ask_for_pages(self: Arc<Self>, span: Micros) {
        for number in 1..span / QUERY_EVERY {
            let due = number * QUERY_EVERY;
            self.clock.reach(due).await;
            let kind = match number {
                _ if number % PROVED_ONE_IN == 0 => Kind::ProvedPage,
                _ if number % 2 == 0 => Kind::OrdinaryPage,
                _ => Kind::BusiestPage,
            };
            if let Some(account) = self.choose(kind) {
                self.tasks
                    .spawn(self.clone().first_page(kind, account, due));
            }
        }
    }

    fn choose(&self, kind: Kind) -> Option<Address> {
        let recent = lock(&self.seen).recent.clone();
        let mut accounts = recent
            .iter()
            .flat_map(|transfer| [transfer.sender, transfer.recipient]);
        if kind != Kind::BusiestPage {
            return accounts.nth(rand::random_range(0..=2 * recent.len()).saturating_sub(1));
        }

        let mut counts = HashMap::new();
        for account in accounts {
            *counts.entry(account).or_insert(0) += 1;
        }
        counts
            .into_iter()
            .max_by_key(|&(_, count)| count)
            .map(|(account, _)| account)
    }

    async fn first_page(self: Arc<Self>, kind: Kind, account: Address, due: Micros) {
        let is_answered = if kind == Kind::ProvedPage {
            self.history.page(&Search::account(account)).await.is_ok()
        } else {
            self.get::<Page>(&format!("accounts/{account}/transfers"))
                .await
                .is_some()
        };
        self.note(kind, due, is_answered.then(|| self.clock.now()));
    }

    async fn get<T: serde::de::DeserializeOwned>(&self, path: &str) -> Option<T> {
        let request = self.http.get(format!("{}/v1/{path}", self.url));
        let response = request
            .timeout(Duration::from_micros(PATIENCE))
            .send()
            .await
            .ok()?;
        response.error_for_status().ok()?.json().await.ok()
    }

    fn note(&self, kind: Kind, due: Micros, ended: Option<Micros>) {
        lock(&self.timings).push(Timing { kind, due, ended });
    }

    /// Waits for the last probe, and gives the figures. Those "outside the kill" leave out the payments that had not been
    /// found when the indexer was `killed`, until it had `recovered`, and the pages until it was `answering` again.
    pub async fn end(
        &self,
        killed: Micros,
        answering: Micros,
        recovered: Micros,
        violations: &mut Vec<String>,
    ) -> Value {
        self.tasks.close();
        self.tasks.wait().await;
        let timings = lock(&self.timings);

        let spread = |kinds: &[Kind], excused_until: Micros| {
            let mut latencies = Latencies::default();
            for timing in timings.iter().filter(|timing| kinds.contains(&timing.kind)) {
                // A page fails at once, so one that failed well before the kill is not excused by it.
                let ended = timing.ended.unwrap_or(timing.due + SECOND);
                if ended < killed || timing.due >= excused_until {
                    latencies.due += 1;
                    timing
                        .ended
                        .inspect(|ended| latencies.finish(ended.saturating_sub(timing.due)));
                }
            }
            latencies.spread()
        };

        let unfound = timings
            .iter()
            .filter(|timing| timing.kind == Kind::Lag && timing.ended.is_none())
            .count();
        if unfound > 0 {
            violations.push(format!(
                "{unfound} sampled payments were never found with a receipt that verified"
            ));
        }

        json!({
            "lag_ms": spread(&[Kind::Lag], recovered),
            "lag_from_due_ms": spread(&[Kind::LagFromDue], recovered),
            "lag_with_kill_ms": spread(&[Kind::Lag], 0),
            "query_ms": spread(&[Kind::OrdinaryPage, Kind::BusiestPage], answering),
            "busiest_query_ms": spread(&[Kind::BusiestPage], answering),
            "proved_query_ms": spread(&[Kind::ProvedPage], answering),
        })
    }
}
