//! Hedging, for requests that no gateway queues, such as reads. Transfers follow `retry.rs` instead.
//!
//! One gateway is asked first. Another is asked as well whenever one fails, or when the hedging
//! delay passes with no answer. None is cancelled until one succeeds, so a slow gateway costs that
//! delay and no more. When two thirds of the timeout have passed, all that are left are asked.
//! Requests that share a timeout do that after a third of it, so that together they lose no more than that.

use super::{
    Client,
    gateway::{Gateway, Miss, keep_weightier},
};
use crate::Hint;
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use std::{sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::{Instant, sleep, timeout};

impl Client {
    /// The first success of `attempt` at any gateway. Fails once the timeout has passed, or once no gateway
    /// is worth asking again.
    pub(super) async fn race<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        hedge: Duration,
        attempt: impl Fn(Gateway) -> F,
    ) -> Result<T, Hint> {
        let count = self.gateways.len();
        let first = self.favourite.load(Relaxed);
        let attempt = &attempt;
        let start = |index: usize, pause: Duration| async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            (index, attempt(self.gateways[index].clone()).await)
        };

        let mut waiting = (0..count).map(|turn| (first + turn) % count);
        let mut running = FuturesUnordered::new();
        let mut hint = self.gateways[first].miss("it did not answer in time").hint;
        let last_call = match self.began {
            Some(began) => began + self.timeout / 3,
            None => Instant::now() + self.last_call(),
        };
        let race = async {
            loop {
                let left = last_call.saturating_duration_since(Instant::now());
                let (joining, wait) = if left.is_zero() {
                    (count, hedge)
                } else {
                    (1, hedge.min(left))
                };
                let joining = waiting.by_ref().take(joining);
                running.extend(joining.map(|index| start(index, Duration::ZERO)));
                let Ok(finished) = timeout(wait, running.next()).await else {
                    continue;
                };
                match finished? {
                    (index, Ok(answer)) => {
                        self.favourite.store(index, Relaxed);
                        return Some(answer);
                    }
                    (index, Err(miss)) => {
                        running.extend(miss.pause().map(|pause| start(index, pause)));
                        keep_weightier(&mut hint, miss.hint);
                    }
                }
            }
        };
        timeout(self.time_left(), race)
            .await
            .ok()
            .flatten()
            .ok_or(hint)
    }
}
