//! The payment feed. Every receipt in it is verified, so a gateway cannot invent a payment.
//!
//! It can still leave one out. A quorum read shows that: what the account was credited then exceeds
//! what its receipts add up to. Subscribe again at another gateway, from an earlier cursor.

use super::{
    Client,
    gateway::{Gateway, MAX_ANSWER, Miss, PAUSE},
};
use crate::Hint;
use lantern_protocol::{Address, Bundle, Transfer, Verified, Verify as _, api::PaymentEvent};
use reqwest::{Response, StatusCode};
use std::{sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::timeout;

/// How long a feed may be silent before it counts as dead. An idle one speaks twice as often.
const SILENCE: Duration = Duration::from_secs(12);

/// The cursor before all that is kept.
const OLDEST: &str = "oldest";

/// Verified payments to one account. A payment may come more than once, so keep the slots already seen.
#[derive(Clone, Debug)]
pub struct Paid {
    /// The receipts. There are none when only the cursor moved.
    pub bundles: Vec<Verified<Bundle>>,
    /// Where to resume, once the receipts are stored.
    pub cursor: String,
    /// Whether the gateway says that earlier payments are no longer kept, and may have been missed.
    pub gap: bool,
}

impl Paid {
    /// The transfers that the receipts prove.
    pub fn transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.bundles
            .iter()
            .flat_map(|bundle| &bundle.inclusions)
            .map(|inclusion| &inclusion.transfer)
    }
}

/// A subscription. It reconnects by itself, at the next gateway, from its last cursor.
#[derive(Debug)]
pub struct Payments {
    client: Client,
    account: Address,
    cursor: Option<String>,
    gateway: usize,
    events: Option<Events>,
}

impl Client {
    /// Subscribes to payments to `account`, from `cursor`, or else from the oldest that is kept.
    pub fn payments(&self, account: Address, cursor: Option<String>) -> Payments {
        Payments {
            client: self.clone(),
            account,
            cursor,
            gateway: self.favourite.load(Relaxed),
            events: None,
        }
    }
}

impl Payments {
    /// Starts at the gateway with this index. Indexes wrap round.
    pub fn starting_at(self, gateway: usize) -> Self {
        Self {
            gateway: gateway % self.client.gateways.len(),
            events: None,
            ..self
        }
    }

    /// Waits for the next event, however long that takes. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Paid {
        loop {
            match self.try_next().await {
                Ok(paid) => return paid,
                Err(hint) => {
                    tracing::warn!("no gateway serves the payment feed; still trying ({hint})")
                }
            }
            tokio::time::sleep(5 * PAUSE).await;
        }
    }

    /// As [`Self::next`], but gives up once every gateway has failed in turn.
    pub async fn try_next(&mut self) -> Result<Paid, Hint> {
        let count = self.client.gateways.len();
        // The gateway in use gets a second chance, since a long-lived connection can break innocently.
        let mut chances = count + usize::from(self.events.is_some());
        loop {
            let Miss { hint, .. } = match self.receive().await {
                Ok(paid) => return Ok(paid),
                Err(miss) => miss,
            };
            self.events = None;
            self.gateway = (self.gateway + 1) % count;
            chances -= 1;
            if chances == 0 {
                return Err(hint);
            }
        }
    }

    async fn receive(&mut self) -> Result<Paid, Miss> {
        let gateway = &self.client.gateways[self.gateway];
        let network = &self.client.network;
        let events = match &mut self.events {
            Some(events) => events,
            none => {
                let opened = timeout(
                    SILENCE,
                    Events::open(gateway, self.account, self.cursor.as_deref()),
                )
                .await;
                none.insert(opened.map_err(|_| gateway.miss("it went silent"))??)
            }
        };
        let event: PaymentEvent = events.next(gateway).await?;
        let bundles: Result<_, _> = event
            .bundles
            .into_iter()
            .map(|bundle| bundle.verified(network))
            .collect();
        let bundles = bundles.map_err(|invalid| gateway.lied(invalid))?;
        let paid = Paid {
            bundles,
            cursor: event.cursor,
            gap: event.gap,
        };
        if paid
            .transfers()
            .any(|transfer| transfer.recipient != self.account)
        {
            return Err(gateway.lied("a payment is to another account"));
        }
        self.cursor = Some(paid.cursor.clone());
        Ok(paid)
    }
}

/// Server-sent events, each one `data:` line of JSON.
#[derive(Debug)]
struct Events {
    response: Response,
    buffer: Vec<u8>,
    /// How much of the buffer is known to hold no line's end.
    searched: usize,
}

impl Events {
    async fn open(gateway: &Gateway, account: Address, cursor: Option<&str>) -> Result<Self, Miss> {
        let path = format!("/v1/accounts/{account}/payments");
        let open = |cursor: &str| {
            gateway.send(
                gateway.request(&path).query(&[("cursor", cursor)]),
                StatusCode::OK,
            )
        };
        let response = match open(cursor.unwrap_or(OLDEST)).await {
            // A Byzantine gateway may have given us a cursor that no other accepts. Start again
            // from the oldest payment, which can only repeat some.
            Err(miss) if miss.retry.is_none() => open(OLDEST).await?,
            response => response?,
        };
        Ok(Self {
            response,
            buffer: Vec::new(),
            searched: 0,
        })
    }

    async fn next(&mut self, gateway: &Gateway) -> Result<PaymentEvent, Miss> {
        loop {
            while let Some(end) = self.buffer[self.searched..]
                .iter()
                .position(|&byte| byte == b'\n')
            {
                let line: Vec<u8> = self
                    .buffer
                    .drain(..=std::mem::take(&mut self.searched) + end)
                    .collect();
                if let Some(data) = line.strip_prefix(b"data:") {
                    return serde_json::from_slice(data)
                        .map_err(|_| gateway.lied("it is malformed"));
                }
            }

            self.searched = self.buffer.len();
            if self.searched > MAX_ANSWER {
                return Err(gateway.lied("it is too long"));
            }
            let chunk = timeout(SILENCE, self.response.chunk())
                .await
                .map_err(|_| gateway.miss("it went silent"))?;
            let chunk = chunk.map_err(|error| gateway.broke(&error))?;
            self.buffer
                .extend_from_slice(&chunk.ok_or_else(|| gateway.miss("it closed the feed"))?);
        }
    }
}
