//! Bringing a ledger that has gone back up to the books. Validators that accept a loss forget transfers whose receipts the
//! books hold, and delivering those settles them again.

use crate::{
    Error, Merchant, Payout,
    books::{Filter, PAGE},
    records::Payment,
};
use lantern_protocol::Receipt;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::sleep;

/// The pause between looks at the books.
const INTERVAL: Duration = Duration::from_secs(1);

/// The pause after a round of deliveries. A slot that has been spent again can never be mended.
const REST: Duration = Duration::from_secs(10);

impl Merchant {
    /// Whether the last reads lacked some transfer that the books have.
    pub(crate) async fn exceeds_ledger(&self) -> Result<bool, Error> {
        let books = &self.books;
        Ok(books.last_progress().await?.exceeds_ledger || books.first_lost_slot().await?.is_some())
    }

    async fn deliver_again(&self, receipt: Result<Receipt, Error>) {
        // Older dust has none.
        if let Ok(receipt) = receipt
            && let Err(error) = self.client.deliver(&receipt).await
        {
            let id = self.books.payment_ids.of(receipt.transfer().slot());
            tracing::warn!("transfer {id} is yet to be delivered: {error}");
        }
    }
}

pub async fn run(merchant: Arc<Merchant>) -> Result<(), Error> {
    loop {
        sleep(INTERVAL).await;
        if merchant.exceeds_ledger().await? {
            tracing::error!(
                "the ledger lacks transfers that the books have; delivering their receipts"
            );
            payments(&merchant).await?;
            payouts(&merchant).await?;
            sleep(REST).await;
        }
    }
}

/// Nothing says which are lost, so it works back a page at a time until a read agrees.
async fn payments(merchant: &Merchant) -> Result<(), Error> {
    let books = &merchant.books;
    let mut filter = Filter {
        newest: true,
        ..Filter::default()
    };
    let mut dust = books.dust_receipts().await?;
    while books.last_progress().await?.exceeds_ledger {
        let page: Vec<Payment> = books.list(&filter).await?;
        let Some(oldest) = page.last() else {
            break;
        };
        filter.after = Some(oldest.number.to_string());
        for payment in page.iter().rev() {
            let receipt = match dust.remove(&payment.slot()) {
                Some(receipt) => Ok(receipt),
                None => books.receipt(payment).await,
            };
            merchant.deliver_again(receipt).await;
        }
        note_replaced(merchant, &page).await?;
    }
    Ok(())
}

/// Looks for rivals of those of `payments` whose slots are settled, if the books still exceed the ledger.
async fn note_replaced(merchant: &Merchant, payments: &[Payment]) -> Result<(), Error> {
    let progress = merchant.books.last_progress().await?;
    let known = BTreeSet::from_iter(progress.lost);
    for payment in payments.iter().filter(|_| progress.exceeds_ledger) {
        if !known.contains(&(payment.slot(), payment.amount))
            && is_replaced(merchant, payment).await
        {
            tracing::error!("payment {} is lost, and its slot is spent", payment.id);
            merchant.books.note_replaced(payment).await?;
        }
    }
    Ok(())
}

/// Whether another transfer has been certified for its slot since. No delivery then brings it back.
async fn is_replaced(merchant: &Merchant, payment: &Payment) -> bool {
    let Ok(receipt) = merchant.client.receipt(payment.slot()).await else {
        return false;
    };
    let transfer = receipt.transfer();
    let terms = (transfer.recipient, transfer.amount, transfer.reference);
    terms != (merchant.config.account, payment.amount, payment.reference)
        && receipt.certificate.header.issued > payment.made_at
}

async fn payouts(merchant: &Merchant) -> Result<(), Error> {
    let books = &merchant.books;
    let clause =
        format!("WHERE sequence IS NOT NULL AND sequence >= $1 ORDER BY sequence LIMIT {PAGE}");
    let mut next = books.first_lost_slot().await?;
    while let Some(first) = next.take() {
        for payout in books.select::<Payout>(&clause, &[first.into()]).await? {
            merchant
                .deliver_again(books.payout_receipt(&payout).await)
                .await;
            next = payout.sequence.map(|slot| slot + 1);
        }
    }
    Ok(())
}
