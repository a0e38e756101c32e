//! The HTTP connections to gateways, and what to do when those that are kept have died without a word.
//!
//! After a change of network, a request on a kept connection gets no answer, while a new connection works at once. A
//! gateway with a backlog is silent too, and must not be sent copies. So a silent request is repeated, on a new
//! connection, only once the gateway has said on one that it has no backlog. The first request stays open.

use super::record::note_connection;
use crate::UrlKind;
use lantern_protocol::api::Pulse;
use reqwest::{Client, ClientBuilder, Request, Response, StatusCode, header::AUTHORIZATION};
use std::{
    collections::BTreeMap,
    future::pending,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};
use tower::util::MapResponseLayer;

/// How long a request may be silent before its connection is doubted. That doubles each time.
const DOUBT_AFTER: Duration = Duration::from_millis(1_500);

/// How long any connection may be silent before it counts as dead. A gateway holds a request for up to 30 s.
const LONGEST_HOLD: Duration = Duration::from_secs(35);

/// More than any pulse takes.
const PULSE_BYTES: u64 = 1_024;

/// The connections to all gateways of one kind.
#[derive(Debug)]
pub struct Connections {
    kind: UrlKind,
    /// The client that keeps its connections, and when it was made.
    kept: Mutex<(Client, Instant)>,
    /// One that keeps none.
    fresh: OnceLock<Option<Client>>,
    /// By its URL, whether each gateway last said that it had no backlog, and when that was.
    pulses: Mutex<BTreeMap<Arc<str>, LastPulse>>,
}

type LastPulse = Arc<tokio::sync::Mutex<Option<(bool, Instant)>>>;

impl Connections {
    pub fn new(kind: UrlKind) -> reqwest::Result<Self> {
        Ok(Self {
            kind,
            kept: Mutex::new((builder(kind).build()?, Instant::now())),
            fresh: OnceLock::new(),
            pulses: Mutex::default(),
        })
    }

    pub fn client(&self) -> Client {
        self.kept.lock().expect("no holder panics").0.clone()
    }

    /// Sends `request` to the gateway at `url`. Every request is safe to repeat.
    pub async fn send(&self, url: &Arc<str>, request: Request) -> reqwest::Result<Response> {
        let (copy, began) = (request.try_clone(), Instant::now());
        tokio::select! {
            biased;
            response = self.client().execute(request) => response,
            // Few requests get this far, so the rest do not carry its state.
            response = async { sleep(DOUBT_AFTER).await; Box::pin(self.repeat(url, copy)).await } => {
                self.forget_those_from(began);
                Ok(response)
            }
        }
    }

    /// Sends `request` on new connections until one answers.
    async fn repeat(&self, url: &Arc<str>, request: Option<Request>) -> Response {
        let fresh = || builder(self.kind).pool_max_idle_per_host(0).build().ok();
        let (Some(fresh), Some(request)) = (self.fresh.get_or_init(fresh), request) else {
            return pending().await;
        };
        let mut wait = DOUBT_AFTER;
        loop {
            wait = LONGEST_HOLD.min(2 * wait);
            let attempt = async {
                if self.is_ready(fresh, url, &request).await
                    && let Some(copy) = request.try_clone()
                    && let Ok(response) = fresh.execute(copy).await
                    // A copy that is turned away must not cost the first its place in the queue.
                    && response.status() != StatusCode::TOO_MANY_REQUESTS
                {
                    return response;
                }
                pending().await
            };
            if let Ok(response) = timeout(wait, attempt).await {
                return response;
            }
        }
    }

    /// Whether the gateway says that it has no backlog. Requests that are silent together share one answer.
    async fn is_ready(&self, fresh: &Client, url: &Arc<str>, request: &Request) -> bool {
        let last = (self.pulses.lock().expect("no holder panics"))
            .entry(url.clone())
            .or_default()
            .clone();
        let mut last = last.lock().await;
        if let Some((is_ready, _)) = last.filter(|(_, at)| at.elapsed() < DOUBT_AFTER) {
            return is_ready;
        }
        let mut pulse = fresh.get(format!("{url}/v1/pulse"));
        if let Some(token) = request.headers().get(AUTHORIZATION) {
            pulse = pulse.header(AUTHORIZATION, token);
        }
        let is_ready = match pulse.send().await {
            Ok(answer) if answer.content_length().is_some_and(|it| it < PULSE_BYTES) => {
                matches!(answer.json().await, Ok(Pulse { backlog: false }))
            }
            _ => false,
        };
        last.insert((is_ready, Instant::now())).0
    }

    /// Drops every connection that is kept, unless that has been done since a dead one was used at `then`.
    fn forget_those_from(&self, then: Instant) {
        let mut kept = self.kept.lock().expect("no holder panics");
        if kept.1 <= then
            && let Ok(client) = builder(self.kind).build()
        {
            *kept = (client, Instant::now());
        }
    }
}

fn builder(kind: UrlKind) -> ClientBuilder {
    (kind.client())
        .read_timeout(LONGEST_HOLD)
        .connector_layer(MapResponseLayer::new(note_connection))
        .http1_only()
}
