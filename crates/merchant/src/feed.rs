//! Following the payment feed. The cursor is stored with the payments before it, so a restart resumes
//! exactly there, and that is how payments made during an outage are found.

use crate::{Error, Merchant};
use lantern_client::{Paid, Payments};
use lantern_protocol::time::Backoff;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};
use tokio_util::task::AbortOnDropHandle;

/// How many events may be verified ahead of the books, and so how many share one write.
const MAX_EVENTS: usize = 64;
/// How often a cursor that came with no payments is stored. Each write costs a sync, and resuming
/// from an old cursor only repeats payments.
const CURSOR_INTERVAL: Duration = Duration::from_secs(5);

/// How long a search stays at one gateway. It starts short, so that a gateway that hides payments
/// costs little, and grows to hours, so that even the longest feed is read to its end.
const SEARCH_TIME: Backoff<Duration> = Backoff {
    first: Duration::from_secs(3),
    longest: Duration::from_secs(3 << 12),
};
const TURNS_FOR_EACH_DOUBLING: usize = 4;

/// Follows the feed from the stored cursor, at whichever gateway is preferred.
pub async fn follow(merchant: Arc<Merchant>) -> Result<(), Error> {
    let mut gateway = merchant.gateway.subscribe();
    loop {
        let cursor = merchant.books.totals().await?.feed_cursor;
        let payments = merchant.client.payments(merchant.config.account, cursor);
        let (sender, receiver) = mpsc::channel(MAX_EVENTS);
        let payments = payments.starting_at(*gateway.borrow_and_update());
        let _reader = AbortOnDropHandle::new(tokio::spawn(read(payments, sender)));
        tokio::select! {
            failure = write(&merchant, receiver) => return failure,
            _ = gateway.changed() => {}
        }
    }
}

async fn read(mut payments: Payments, sender: mpsc::Sender<Paid>) {
    while sender.send(payments.next().await).await.is_ok() {}
}

async fn write(merchant: &Merchant, mut receiver: mpsc::Receiver<Paid>) -> Result<(), Error> {
    let mut events = Vec::new();
    let mut cursor_due = Instant::now();
    while receiver.recv_many(&mut events, MAX_EVENTS).await > 0 {
        if events.iter().any(|paid| paid.gap) {
            tracing::info!(
                "the feed has dropped old entries; reconciling will show if any were payments"
            );
            // Record the gap before the cursor moves past it, so that no crash can make us forget
            // it.
            merchant.books.doubt().await?;
        }
        let cursor = events.last().map(|paid| paid.cursor.clone());
        let bundles: Vec<_> = events.drain(..).flat_map(|paid| paid.bundles).collect();
        if !bundles.is_empty() || cursor_due <= Instant::now() {
            merchant.books.record(&bundles, cursor.as_deref()).await?;
            cursor_due = Instant::now() + CURSOR_INTERVAL;
        }
    }
    Ok(())
}

/// Reads all that is kept, at one gateway after another, each for longer than the last. Runs beside
/// the live feed until it is dropped, and moves that to a gateway that shows what it lacked.
pub async fn search(merchant: Arc<Merchant>) {
    let suspect = *merchant.gateway.borrow();
    for turn in 0usize.. {
        let gateway = suspect + 1 + turn;
        let mut payments = merchant
            .client
            .payments(merchant.config.account, None)
            .starting_at(gateway);
        let replay = async {
            loop {
                let Paid { bundles, .. } = payments.next().await;
                if !bundles.is_empty() && merchant.books.record(&bundles, None).await? > 0 {
                    merchant
                        .gateway
                        .send_if_modified(|old| std::mem::replace(old, gateway) != gateway);
                }
            }
        };
        let time = SEARCH_TIME.after((turn / TURNS_FOR_EACH_DOUBLING) as u32);
        if let Ok(Err::<(), Error>(error)) = timeout(time, replay).await {
            tracing::warn!("the search for payments will try again: {error}");
        }
    }
}
