//! One connection to the payment feed at a time. Every receipt is verified, so a gateway cannot invent a payment.
//!
//! A cursor is a gateway's word. One that another gateway refuses is dropped, and the feed starts again from the
//! oldest payment, which can only repeat some.

use super::{
    Client,
    gateway::{Gateway, MAX_ANSWER, Miss},
};
use crate::Hint;
use lantern_protocol::{
    Address, Bundle, Network, Transfer, Verified, Verify as _,
    api::{Code, Followed, PaymentEvent},
};
use reqwest::{Response, StatusCode};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
    vec,
};
use tokio::{sync::watch, task::yield_now, time::timeout};

/// Verified payments to a subscription's accounts. A payment may come more than once, so keep the slots already seen.
#[derive(Clone, Debug)]
pub struct Paid {
    /// The receipts. There are none when only the cursor moved.
    pub bundles: Vec<Verified<Bundle>>,
    /// Where to resume, once the receipts are stored.
    pub cursor: String,
    /// Whether a missed payment cannot be ruled out: a gateway says that some are no longer kept, or is too full to check on another or to follow this list, and it could not be
    /// proved that the subscriber [holds](crate::Payments::holding) them all. By itself this does not say that any was missed.
    pub gap: bool,
    /// With a gap: a quorum read proves that the subscriber lacks payments of at least this much. It is zero if no loss is
    /// proved, and always unless the subscriber has said what it [holds](crate::Payments::holding).
    pub missing: u128,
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

/// How long a feed may be silent before it counts as dead. An idle one speaks twice as often.
const SILENCE: Duration = Duration::from_secs(12);

/// The cursor before all that is kept.
pub(super) const OLDEST: &str = "oldest";

/// It reconnects by itself, at the next gateway, from its last cursor.
pub struct Feed {
    pub client: Client,
    /// In rising order.
    pub accounts: Arc<[Address]>,
    pub cursor: String,
    /// Whether it only checks on another feed, and so gives way at a gateway that is full.
    pub is_witness: bool,
    /// Is told each cursor, and dropped when the feed leaves its gateway.
    pub home: Option<watch::Sender<String>>,
    /// The shortest wait that a gateway asked for, when all last failed.
    pub rest: Duration,
    /// The most of that wait that a lead grants. It starts short, since a flood from its own address can keep a gateway full.
    longest_rest: Duration,
    /// Whether it has just lost a connection. It then evicts nobody, who would only evict another in turn.
    is_patient: bool,
    pub gateway: usize,
    events: Option<Events>,
    /// An event as far as it is verified, and the rest of its bundles.
    arriving: Option<(Paid, vec::IntoIter<Bundle>)>,
}

impl Feed {
    pub fn new(client: Client, accounts: Arc<[Address]>, cursor: Option<String>) -> Self {
        let cursor = cursor.filter(|cursor| is_cursor(cursor, &client.network));
        Self {
            accounts,
            is_witness: false,
            home: None,
            rest: Duration::ZERO,
            longest_rest: SILENCE / 8,
            is_patient: false,
            cursor: cursor.unwrap_or_else(|| OLDEST.into()),
            gateway: client.favourite.load(Relaxed),
            events: None,
            arriving: None,
            client,
        }
    }

    /// Goes on at the gateway with this index. Indexes wrap round.
    pub fn move_to(&mut self, gateway: usize) {
        self.gateway = gateway % self.client.gateways.len();
        self.home = None;
        self.events = None;
        self.arriving = None;
    }

    /// The next event, unless every gateway fails in turn. The hint says `too_large` only if each did. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Result<Paid, Hint> {
        // The gateway in use gets a second chance, since a long-lived connection can break innocently.
        let mut chances = self.client.gateways.len() + usize::from(self.events.is_some());
        self.rest = SILENCE;
        let mut other_reason = None;
        loop {
            let Miss { hint, retry, .. } = match self.receive().await {
                Ok(paid) => return Ok(paid),
                Err(miss) => miss,
            };
            if chances <= self.client.gateways.len() {
                let is_too_large = hint.code == Some(Code::TooLarge);
                let asked = retry.or(is_too_large.then_some(SILENCE));
                self.rest = self.rest.min(asked.unwrap_or_default());
                if !is_too_large {
                    other_reason = Some(hint.clone());
                }
            }
            self.move_to(self.gateway + 1);
            chances -= 1;
            if chances == 0 {
                if std::mem::take(&mut self.is_patient) && !self.is_witness {
                    self.rest = self.rest.min(self.longest_rest);
                    self.longest_rest = self.longest_rest.max(2 * self.rest);
                }
                return Err(other_reason.unwrap_or(hint));
            }
        }
    }

    async fn receive(&mut self) -> Result<Paid, Miss> {
        let gateway = &self.client.gateways[self.gateway];
        let network = &self.client.network;
        let events = match &mut self.events {
            Some(events) => events,
            none => {
                let role =
                    (self.is_witness.then_some("witness")).or(self.is_patient.then_some("patient"));
                let opening = Events::open(gateway, &self.accounts, &self.cursor, role);
                let opened = timeout(SILENCE, opening).await;
                none.insert(opened.map_err(|_| gateway.miss("it went silent"))??)
            }
        };
        let (paid, unverified) = match &mut self.arriving {
            Some(arriving) => arriving,
            none => {
                let PaymentEvent {
                    bundles,
                    cursor,
                    gap,
                } = events.next(gateway).await?;
                if !is_cursor(&cursor, network) {
                    return Err(gateway.lied("its cursor is not one"));
                }
                let paid = Paid {
                    bundles: Vec::new(),
                    cursor,
                    gap,
                    missing: 0,
                };
                none.insert((paid, bundles.into_iter()))
            }
        };

        // Each bundle costs a quorum of signatures, and the gateway chooses how many there are.
        loop {
            yield_now().await;
            if let Some(next) = unverified.as_slice().first() {
                gateway.learn_of(next.certificate.header.committee).await?;
            }
            let Some(bundle) = unverified.next() else {
                break;
            };
            let bundle = bundle.verified(network);
            paid.bundles
                .push(bundle.map_err(|invalid| gateway.lied(invalid))?);
        }
        if paid
            .transfers()
            .any(|transfer| self.accounts.binary_search(&transfer.recipient).is_err())
        {
            return Err(gateway.lied("a payment is to another account"));
        }

        let (paid, _) = self.arriving.take().expect("it has just arrived");
        self.is_patient = true;
        self.cursor.clone_from(&paid.cursor);
        if let Some(home) = &self.home {
            home.send_replace(paid.cursor.clone());
        }
        Ok(paid)
    }
}

/// Whether `text` can be stored anywhere, even in a list with commas, and is short enough that a gateway will read a request with it.
fn is_cursor(text: &str, network: &Network) -> bool {
    let escaped = form_urlencoded::byte_serialize(text.as_bytes());
    text.bytes()
        .all(|byte| byte.is_ascii_graphic() && byte != b',')
        && escaped.map(str::len).sum::<usize>() <= 2_048 + 40 * network.size()
}

/// Server-sent events, each one `data:` line of JSON.
struct Events {
    response: Response,
    buffer: Vec<u8>,
    /// Where in the buffer the next line begins.
    start: usize,
    /// How much of the buffer is known to hold no end of that line.
    searched: usize,
}

impl Events {
    async fn open(
        gateway: &Gateway,
        accounts: &[Address],
        cursor: &str,
        role: Option<&str>,
    ) -> Result<Self, Miss> {
        let open = |cursor: &str| {
            let request = match accounts {
                [account] => gateway.request(&format!("/v1/accounts/{account}/payments")),
                _ => gateway.posting(
                    "/v1/payments",
                    &Followed {
                        accounts: accounts.into(),
                    },
                ),
            };
            let role = role.map(|role| (role, true));
            let request = request.query(&[("cursor", cursor)]).query(role.as_slice());
            gateway.send(request, StatusCode::OK)
        };
        let response = match open(cursor).await {
            Err(miss) if miss.retry.is_none() && miss.hint.code != Some(Code::TooLarge) => {
                open(OLDEST).await?
            }
            response => response?,
        };
        Ok(Self {
            response,
            buffer: Vec::new(),
            start: 0,
            searched: 0,
        })
    }

    async fn next(&mut self, gateway: &Gateway) -> Result<PaymentEvent, Miss> {
        loop {
            while let Some(end) = self.buffer[self.searched..]
                .iter()
                .position(|&byte| byte == b'\n')
            {
                self.searched += end + 1;
                let line = std::mem::replace(&mut self.start, self.searched)..self.searched;
                if let Some(data) = self.buffer[line].strip_prefix(b"data:") {
                    return serde_json::from_slice(data)
                        .map_err(|_| gateway.lied("it is malformed"));
                }
            }

            self.buffer.drain(..std::mem::take(&mut self.start));
            self.searched = self.buffer.len();
            if self.searched > MAX_ANSWER {
                return Err(gateway.lied("it is too long"));
            }
            // A gateway that always has a comment ready must not keep the caller's timers from being polled.
            yield_now().await;
            let chunk = timeout(SILENCE, self.response.chunk())
                .await
                .map_err(|_| gateway.miss("it went silent"))?;
            let chunk = chunk.map_err(|error| gateway.broke(&error))?;
            self.buffer
                .extend_from_slice(&chunk.ok_or_else(|| gateway.miss("it closed the feed"))?);
        }
    }
}
