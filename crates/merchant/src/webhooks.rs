//! Webhooks, signed as [Standard Webhooks](https://www.standardwebhooks.com) says.
//!
//! The events table is the queue. An event stays due until the shop's answer is stored, so a crash
//! can repeat an event, with the same id and body, but never lose one.

use crate::{Error, Merchant, books::Books, now, records::Event};
use base64::{Engine, prelude::BASE64_STANDARD};
use hmac::{Hmac, KeyInit, Mac};
use reqwest::{Client, Url, header::CONTENT_TYPE, redirect::Policy};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use std::{collections::HashSet, sync::Arc, time::Duration};
use tokio::{task::JoinSet, time::sleep};

const MAX_IN_FLIGHT: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(15);
/// The pause after each failure: about three days in all.
const RETRY_SECONDS: [u64; 13] = [1, 2, 5, 15, 60, 300, 1800, 7200, 18_000, 36_000, 50_400, 72_000, 86_400];

/// Where events go.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// The shop's URL.
    pub url: String,
    /// `whsec_`, and the signing key in base64.
    pub secret: String,
}

impl Endpoint {
    /// An endpoint at `url`, with a new secret.
    pub fn new(url: String) -> Self {
        Self { url, secret: format!("whsec_{}", BASE64_STANDARD.encode(rand::random::<[u8; 32]>())) }
    }
}

/// Delivers the events, if there is an endpoint.
pub async fn deliver(merchant: Arc<Merchant>) -> Result<(), Error> {
    match &merchant.courier {
        Some(courier) => courier.run(&merchant.books).await,
        None => Ok(()),
    }
}

/// Delivers events to one endpoint.
#[derive(Clone)]
pub struct Courier {
    http: Client,
    url: Url,
    key: Hmac<Sha256>,
}

impl Courier {
    pub fn new(endpoint: &Endpoint) -> Result<Self, Error> {
        let setup = |error: &dyn std::fmt::Display| Error::Setup(format!("Check `[webhook]`: {error}."));
        let key = endpoint.secret.strip_prefix("whsec_").and_then(|key| BASE64_STANDARD.decode(key).ok());
        let key = key.filter(|key| key.len() >= 24);
        let key = key.ok_or_else(|| setup(&"the secret must be whsec_ and at least 24 bytes in base64"))?;
        let http = Client::builder().timeout(TIMEOUT).redirect(Policy::none()).build();
        Ok(Self {
            http: http.map_err(|error| setup(&error))?,
            url: endpoint.url.parse().map_err(|error| setup(&error))?,
            key: Hmac::new_from_slice(&key).expect("HMAC takes a key of any length"),
        })
    }

    /// Delivers events as they fall due. A slow delivery holds up no other.
    async fn run(&self, books: &Books) -> Result<(), Error> {
        let (mut attempts, mut in_flight) = (JoinSet::new(), HashSet::new());
        let due = format!("WHERE due_at <= $1 ORDER BY due_at LIMIT {MAX_IN_FLIGHT}");
        loop {
            for event in books.select::<Event>(&due, &[now().into()]).await? {
                if in_flight.len() < MAX_IN_FLIGHT && in_flight.insert(event.number) {
                    attempts.spawn(self.clone().attempt(event));
                }
            }
            let first = tokio::select! {
                Some(first) = attempts.join_next() => Some(first),
                () = books.new_events.notified() => None,
                () = sleep(Duration::from_millis(500)) => None,
            };
            if first.is_some() {
                // Attempts that began together end together. Let them share one write.
                sleep(Duration::from_millis(5)).await;
            }
            let rest = std::iter::from_fn(|| attempts.try_join_next());
            let ended: Vec<_> = first.into_iter().chain(rest).flatten().collect();
            if !ended.is_empty() {
                books.update_events(&ended).await?;
            }
            for event in ended {
                in_flight.remove(&event.number);
            }
        }
    }

    async fn attempt(self, mut event: Event) -> Event {
        let seconds = now() / 1000;
        let request = (self.http.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", &event.id)
            .header("webhook-timestamp", seconds)
            .header("webhook-signature", self.sign(&event.id, seconds, &event.body))
            .body(event.body.clone());
        event.error = match request.send().await {
            Ok(response) if response.status().is_success() => None,
            Ok(response) => Some(format!("the shop answered {}", response.status())),
            Err(error) if error.is_timeout() => Some("the shop did not answer in time".into()),
            Err(_) => Some("the shop could not be reached".into()),
        };
        match &event.error {
            None => (event.due_at, event.delivered_at) = (None, Some(now())),
            Some(error) => {
                let pause = RETRY_SECONDS.get(event.attempts as usize);
                event.due_at = pause.map(|seconds| now() + seconds * rand::random_range(900..=1100));
                if pause.is_none() {
                    tracing::warn!("gave up on webhook {}: {error}", event.id);
                }
            }
        }
        event.attempts += 1;
        event
    }

    fn sign(&self, id: &str, seconds: u64, body: &str) -> String {
        let tag = self.key.clone().chain_update(format!("{id}.{seconds}.{body}")).finalize();
        format!("v1,{}", BASE64_STANDARD.encode(tag.into_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signs_the_published_example() {
        let secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw".into();
        let courier = Courier::new(&Endpoint { url: "http://localhost/".into(), secret }).unwrap();
        let signature = courier.sign("msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, r#"{"test": 2432232314}"#);
        assert_eq!(signature, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }
}
