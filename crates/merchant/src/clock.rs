//! Checking this machine's clock against the validators'.
//!
//! The shop's clock sets deadlines, but payers' wallets and validators' batches are judged by other clocks. So **a deadline
//! has passed only when both clocks say so,** and while they differ nothing expires.
//!
//! Nor is a line of a statement dated by a clock that is ahead, since it would stay out of its period for good.
//!
//! A reading is carried forward on the steady clock, so a step of ours shows at once. It is a gateway's word, and any
//! gateway that agrees with us is believed. So no gateway can bring an expiry forward, and one honest one lets it go ahead.

use crate::{Error, Merchant, now};
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use lantern_client::Client;
use lantern_protocol::Millis;
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

/// By how much the clocks may differ. It allows for the age of a reading, and is also how often one that agrees is renewed.
pub const TOLERANCE: Duration = Duration::from_secs(10);

/// The pause before gateways are asked again, unless they agreed.
const RETRY: Duration = Duration::from_secs(1);

/// A time that the network had reached by an instant.
#[derive(Clone, Copy)]
struct Reading {
    time: Millis,
    heard: Instant,
}

impl Reading {
    fn at(self, instant: Instant) -> Millis {
        let since = |later: Instant, earlier| later.duration_since(earlier).as_millis() as Millis;
        (self.time.saturating_add(since(instant, self.heard)))
            .saturating_sub(since(self.heard, instant))
    }

    /// How far our clock is ahead, in milliseconds.
    fn offset(self) -> i128 {
        i128::from(now()) - i128::from(self.at(Instant::now()))
    }

    fn agrees(self) -> bool {
        self.offset().unsigned_abs() <= TOLERANCE.as_millis()
    }
}

/// What is known of the network's time.
#[derive(Default)]
pub struct NetworkClock(watch::Sender<Option<Reading>>);

impl NetworkClock {
    /// How far this machine's clock is ahead of the network's, in milliseconds, once a gateway has said.
    pub fn offset(&self) -> Option<i128> {
        self.0.borrow().map(Reading::offset)
    }

    /// Whether the two are known to differ.
    pub fn is_wrong(&self) -> bool {
        self.0.borrow().is_some_and(|it| !it.agrees())
    }

    /// How far this machine's clock is from the network's, if it is wrong.
    pub fn error(&self) -> Millis {
        let offset = self.offset().filter(|_| self.is_wrong()).unwrap_or(0);
        Millis::try_from(offset.abs()).unwrap_or(Millis::MAX)
    }

    /// Whether the network's clock may have reached `time`, though ours has not.
    pub fn may_have_reached(&self, time: Millis) -> bool {
        let doubt = self.error().saturating_add(TOLERANCE.as_millis() as Millis);
        time <= now().saturating_add(doubt)
    }

    /// This machine's time `now`, or the network's if ours is wrong and ahead. There is none until a gateway has said.
    pub fn checked(&self, now: Millis) -> Option<Millis> {
        let reading = (*self.0.borrow())?;
        Some(match reading.agrees() {
            true => now,
            false => now.min(reading.at(Instant::now())),
        })
    }

    /// The later of this machine's time `now` and the network's. There is none until a gateway has said.
    pub fn later(&self, now: Millis) -> Option<Millis> {
        Some(now.max((*self.0.borrow())?.at(Instant::now())))
    }

    /// The same, if the two are known to agree.
    pub fn agreed(&self, now: Millis) -> Option<Millis> {
        self.later(now).filter(|_| !self.is_wrong())
    }

    /// A time that the network had reached at `instant`, if the clocks are known to agree.
    pub fn reached_at(&self, instant: Instant) -> Option<Millis> {
        let reading = self.0.borrow().filter(|it| it.agrees())?;
        Some(reading.at(instant))
    }

    /// A first reading, if a gateway gives one soon.
    pub async fn start(client: &Client) -> Self {
        let clock = Self::default();
        clock.read(client, RETRY).await;
        clock
    }

    /// Takes the nearest reading that gateways give within `patience`. Says whether it agrees.
    async fn read(&self, client: &Client, patience: Duration) -> bool {
        let gateways = client.dealt(client.gateway_count());
        let answers = FuturesUnordered::from_iter(gateways.iter().map(|it| it.network_time()));
        let mut answers = pin!(answers.take_until(sleep(patience)));
        let mut nearest: Option<Reading> = None;
        while let Some(answer) = answers.next().await {
            let heard = Instant::now();
            let readings = answer.map(|time| Reading { time, heard }).into_iter();
            nearest = readings.chain(nearest).min_by_key(|it| it.offset().abs());
            if nearest.is_some_and(Reading::agrees) {
                break;
            }
        }

        let was_wrong = self.is_wrong();
        self.0.send_modify(|last| *last = nearest.or(*last));
        if let Some(offset) = self.offset().filter(|_| self.is_wrong() && !was_wrong) {
            tracing::error!("this machine's clock is {offset:+} ms from the validators'");
        }
        nearest.is_some_and(Reading::agrees)
    }
}

pub async fn run(merchant: Arc<Merchant>) -> Result<(), Error> {
    loop {
        let agrees = merchant.books.clock.read(&merchant.client, TOLERANCE).await;
        merchant.books.end_gaps().await?;
        sleep(if agrees { TOLERANCE } else { RETRY }).await;
    }
}
