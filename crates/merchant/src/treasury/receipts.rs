//! Fetching the receipts that the books lack: of payouts that were confirmed without their own, and of sales on short ones.

use crate::{Error, Merchant, Payout, records::Payment};
use futures_util::{FutureExt as _, future::select_ok};
use lantern_protocol::{Bundle, Receipt, Slot, Verify as _};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// How long the sources have to show one receipt, and the pause between rounds. Validators keep receipts for longer.
const PATIENCE: Duration = Duration::from_secs(5);

impl Merchant {
    /// The receipt of `payout`: from the books, or else from any gateway or indexer.
    pub(crate) async fn payout_receipt(&self, payout: &Payout) -> Result<Receipt, Error> {
        let is_proved = payout.confirmed_at.is_some() && payout.written_off_at.is_none();
        match (self.books.payout_receipt(payout).await, payout.sequence) {
            (Err(Error::NotFound(_)), Some(sequence)) if is_proved => {
                self.fetch_receipt(sequence).await
            }
            (stored, _) => stored,
        }
    }

    async fn fetch_receipt(&self, sequence: u64) -> Result<Receipt, Error> {
        let slot = Slot {
            sender: self.config.account,
            sequence,
        };
        let receipt = self.find_receipt(slot).await?;
        self.books.keep_receipt(&receipt).await?;
        Ok(receipt)
    }

    /// It is verified.
    async fn find_receipt(&self, slot: Slot) -> Result<Receipt, Error> {
        let mut sources = vec![self.client.receipt(slot).boxed()];
        for indexer in self.indexers.iter() {
            sources.push(indexer.history.receipt(slot).boxed());
        }
        let Ok(Ok((receipt, _))) = timeout(PATIENCE, select_ok(sources)).await else {
            return Err(Error::ReceiptToCome);
        };
        Ok(receipt.into_inner())
    }
}

/// Fetches those that learning left out, before validators prune them. They prune the oldest first.
pub async fn fetch_receipts(merchant: Arc<Merchant>) -> Result<(), Error> {
    // A round ends at a failure, and the next goes on below that. So one that nobody has keeps no older one waiting.
    let mut failed = None;
    loop {
        sleep(PATIENCE).await;
        for id in merchant.books.short_sales().await? {
            if let Some(slot) = Payment::slot_of(&id)
                && let Ok(Receipt {
                    inclusion,
                    certificate,
                }) = merchant.find_receipt(slot).await
            {
                let bundle = Bundle {
                    inclusions: vec![inclusion],
                    certificate,
                }
                .verified(merchant.client.network());
                merchant.books.record(bundle.ok().as_slice()).await?;
            }
        }
        let to_come = merchant.books.receipts_to_come().await?;
        for &sequence in to_come.range(..failed.take().unwrap_or(u64::MAX)).rev() {
            if merchant.fetch_receipt(sequence).await.is_err() {
                failed = Some(sequence);
                break;
            }
        }
    }
}
