//! Receipts that payers hand in. One is final by itself, so a till with no connection can take it. But its money cannot be
//! spent until validators hold it, so one that cannot be delivered at once is kept, and delivered when they can be reached.

use crate::{Error, Merchant};
use lantern_protocol::Receipt;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// How long a till waits for a delivery. One takes a round trip if the network is there.
const AT_ONCE: Duration = Duration::from_secs(2);

/// The pause between rounds of later deliveries.
const INTERVAL: Duration = Duration::from_secs(2);

impl Merchant {
    /// Delivers `receipt`, or else sees to it that it will be.
    pub(crate) async fn deliver_soon(&self, receipt: &Receipt) -> Result<(), Error> {
        match timeout(AT_ONCE, self.client.deliver(receipt)).await {
            Ok(Ok(_)) => Ok(()),
            _ => self.books.owe_delivery(receipt).await,
        }
    }
}

/// Delivers the receipts that were kept.
pub async fn deliver(merchant: Arc<Merchant>) -> Result<(), Error> {
    loop {
        let mut id = String::new();
        while let Some(row) = merchant.books.next_undelivered(&id).await? {
            id.clone_from(&row.id);
            let delivery =
                async { Ok::<_, Error>(merchant.client.deliver(&row.receipt()?).await?) };
            match delivery.await {
                Ok(_) => merchant.books.note_delivered(&id).await?,
                Err(error) => tracing::warn!("payment {id} is yet to be delivered: {error}"),
            }
        }
        sleep(INTERVAL).await;
    }
}
