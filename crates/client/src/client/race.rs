//! Hedging, for requests that no gateway queues, such as reads. Transfers follow `retry.rs` instead.
//!
//! One gateway is asked first. Another is asked as well whenever one fails, when all so far ail, or when the hedging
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
use tokio::time::{Instant, sleep, sleep_until, timeout};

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

        let mut waiting = Vec::from_iter((0..count).map(|turn| (first + turn) % count));
        let (mut asked, mut vigil) = (Vec::new(), self.vigil());
        let mut running = FuturesUnordered::new();
        let mut hint = self.gateways[first].miss("it did not answer in time").hint;
        let last_call = match self.shared_start() {
            Some(began) => began + self.timeout / 3,
            None => Instant::now() + self.last_call(),
        };
        let race = async {
            let mut next_turn = Instant::now();
            loop {
                let (now, outlook) = (Instant::now(), self.outlook());
                waiting.sort_by_key(|&index| outlook.ails(index));
                let has_better = asked.iter().all(|&index| outlook.ails(index))
                    && waiting.first().is_some_and(|&index| !outlook.ails(index));
                if now >= next_turn || has_better {
                    let joining = if now >= last_call { count } else { 1 };
                    for index in waiting.drain(..joining.min(waiting.len())) {
                        asked.push(index);
                        running.push(start(index, Duration::ZERO));
                    }
                    next_turn = now + hedge.min(last_call - now);
                }

                let finished = tokio::select! {
                    biased;
                    finished = running.next() => finished,
                    () = sleep_until(next_turn), if !waiting.is_empty() => continue,
                    () = vigil.watch(&asked), if !waiting.is_empty() => continue,
                };
                next_turn = now;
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
