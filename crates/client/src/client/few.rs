//! How many of its gateways a subscription follows.
//!
//! If each subscriber followed every gateway, each gateway would serve every payment, and adding one would add no room. So one
//! that knows all that it holds follows two, and now and then [proves](super::gaps) that it lacks nothing. Each proof that
//! fails adds a gateway, until one shows what the others hid. One that cannot try such a proof follows them all.

use super::gaps::Prover;
use futures_util::{FutureExt as _, future::BoxFuture};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// With a second, one gateway that hides a payment does not delay it until the next proof.
pub(super) const FEW: usize = 2;

/// How often a subscriber's sum is checked, while it does not hear from every gateway.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Few {
    pub count: usize,
    /// When the next proof begins.
    due: Instant,
    proof: Option<BoxFuture<'static, bool>>,
}

impl Few {
    pub fn first_checked(after: Duration) -> Self {
        Self {
            count: FEW,
            due: Instant::now() + after,
            proof: None,
        }
    }

    /// Waits until another number of these `gateways` must be followed. Cancelling this loses nothing.
    pub async fn changed(&mut self, gateways: usize, prover: Option<Prover>) {
        let before = self.count;
        while self.count == before {
            sleep_until(self.due).await;
            self.count = match &prover {
                None => gateways,
                Some(prover) => {
                    let begin = || prover.clone().lacks_nothing().boxed();
                    match self.proof.get_or_insert_with(begin).await {
                        true => FEW,
                        false => gateways.min(before + 1),
                    }
                }
            };
            self.proof = None;
            if [FEW, gateways].contains(&self.count) {
                self.due = Instant::now() + CHECK_INTERVAL;
            } else {
                self.due = Instant::now();
            }
        }
    }
}
