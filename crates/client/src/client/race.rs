//! Hedging. One gateway is asked first. Another joins whenever one misses, or when the hedge passes with
//! no answer. None is cancelled until one wins, so a slow gateway costs the hedge and no more.
//!
//! When the validators are slow, every wallet hedges at once, and would multiply their load. So an attempt
//! beside another says that it is a *copy*, which a gateway takes only if it expects to do better.

use super::{
    Client,
    gateway::{Gateway, Miss},
};
use crate::Hint;
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use lantern_protocol::api::Code;
use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

/// After this long nothing is called a copy, or a liar could sit on a transfer while the network is busy.
const INSIST_AFTER: Duration = Duration::from_secs(5);

impl Client {
    /// The first success of `attempt` at any gateway. Fails once the patience is spent, or once no gateway
    /// is worth asking again.
    pub(super) async fn race<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        hedge: Duration,
        attempt: impl Fn(Gateway) -> F,
    ) -> Result<T, Hint> {
        let (count, first) = (self.gateways.len(), self.favourite.load(Relaxed));
        let (began, attempt, under_way) = (Instant::now(), &attempt, &AtomicUsize::new(0));
        let start = |index: usize, pause: Duration| async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let mut gateway = self.gateways[index].clone();
            gateway.is_copy = under_way.fetch_add(1, Relaxed) > 0 && began.elapsed() < INSIST_AFTER;
            let result = attempt(gateway).await;
            under_way.fetch_sub(1, Relaxed);
            (index, result)
        };
        let mut waiting = (0..count).map(|turn| (first + turn) % count);
        let mut running = FuturesUnordered::new();
        let mut hint = self.gateways[first].miss("it did not answer in time").hint;
        let race = async {
            loop {
                running.extend(waiting.next().map(|index| start(index, Duration::ZERO)));
                let Ok(finished) = timeout(hedge, running.next()).await else { continue };
                match finished? {
                    (index, Ok(answer)) => {
                        self.favourite.store(index, Relaxed);
                        return Some(answer);
                    }
                    (index, Err(miss)) => {
                        running.extend(miss.retry.map(|pause| start(index, pause)));
                        if weight(&miss.hint) >= weight(&hint) {
                            hint = miss.hint;
                        }
                    }
                }
            }
        };
        timeout(self.patience, race).await.ok().flatten().ok_or(hint)
    }
}

/// Callers look into a conflict or an expired receipt, so a liar's other excuses must not drown those out.
/// And any reason says more than silence.
fn weight(hint: &Hint) -> u8 {
    match hint.code {
        Some(Code::Conflict) => 3,
        Some(Code::ReceiptExpired) => 2,
        Some(_) => 1,
        None => 0,
    }
}
