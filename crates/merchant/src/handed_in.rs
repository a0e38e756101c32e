//! Receipts that payers hand in. One is final by itself, so a till with no connection can take it. But its money cannot be
//! spent until validators hold it, so it is kept from before it counts until it has been delivered.
//! A receipt that the books have set aside is kept in the same way, until they have counted it too.

use crate::{Error, Merchant, reconcile::unexplained, records::Payment};
use lantern_protocol::{Bundle, Invalid, Receipt, Verified};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// How long a till waits for a delivery. One takes a round trip if the network is there.
const AT_ONCE: Duration = Duration::from_secs(2);

/// How long validators have to shorten a receipt. They never do a forged one, and later receipts wait behind it.
const SHORTENING: Duration = Duration::from_secs(5);

/// The pause between rounds of later deliveries.
const INTERVAL: Duration = Duration::from_secs(2);

impl Merchant {
    async fn check_receipt(&self, receipt: &Receipt) -> Result<Verified<Bundle>, Error> {
        let bundle = Bundle {
            inclusions: vec![receipt.inclusion.clone()],
            certificate: receipt.certificate.clone(),
        };
        let bundle = self.client.verify(bundle).await.map_err(|invalid| {
            Error::BadReceipt(match invalid {
                Invalid::Committee => "names validators that no gateway has shown",
                _ => "was tampered with, or is from another network",
            })
        })?;
        if receipt.transfer().recipient != self.config.account {
            return Err(Error::BadReceipt("is for a payment to someone else"));
        }
        Ok(bundle)
    }

    /// Checks `receipt`, and gives it to the books. Says whether they now have its payment.
    async fn count_receipt(&self, receipt: &Receipt) -> Result<bool, Error> {
        if self
            .books
            .record(&[self.check_receipt(receipt).await?])
            .await?
            > 0
        {
            return Ok(true);
        }
        let id = [self.books.payment_ids.of(receipt.transfer().slot()).into()];
        let known: Vec<Payment> = self.books.select("WHERE id = $1", &id).await?;
        Ok(!known.is_empty())
    }

    /// As [`Self::count_receipt`], for one that has been delivered and did not count. `lack` is what this round's read has
    /// shown the books to lack, if it has been made.
    async fn count_if_borne_out(
        &self,
        receipt: &Receipt,
        lack: &mut Option<u128>,
    ) -> Result<bool, Error> {
        if !self
            .books
            .awaits_read(&self.check_receipt(receipt).await?)
            .await?
        {
            return Ok(false);
        }
        let lack = match lack {
            Some(lack) => lack,
            None => lack.insert(unexplained(self).await?),
        };
        let Some(rest) = lack.checked_sub(receipt.transfer().amount.into()) else {
            return Ok(false);
        };
        // A sum does not say which transfer was paid. Validators shorten only the one that settled the slot.
        if (self.client.clone().with_timeout(SHORTENING))
            .shorten(receipt, None)
            .await
            .is_err()
        {
            return Ok(false);
        }
        *lack = rest;
        self.books.bear_out(receipt.transfer()).await?;
        self.count_receipt(receipt).await
    }

    /// Records `receipt`, and delivers it, or else sees to it that it will be.
    pub(crate) async fn take_receipt(&self, receipt: &Receipt) -> Result<Payment, Error> {
        self.check_receipt(receipt).await?;
        self.books.owe_delivery(receipt).await?;
        if !self.count_receipt(receipt).await? {
            return Err(Error::CatchingUp);
        }
        let payment: Payment = self
            .look_up(&self.books.payment_ids.of(receipt.transfer().slot()))
            .await?;
        if let Ok(Ok(_)) = timeout(AT_ONCE, self.client.deliver(receipt)).await {
            self.books.note_delivered(&payment.id).await?;
        }
        Ok(payment)
    }
}

/// Delivers the receipts that were kept.
pub async fn deliver(merchant: Arc<Merchant>) -> Result<(), Error> {
    loop {
        let (mut id, mut lack) = (String::new(), None);
        while let Some(row) = merchant.books.next_undelivered(&id).await? {
            id.clone_from(&row.id);
            let delivery = async {
                let receipt = row.receipt()?;
                let is_counted = merchant.count_receipt(&receipt).await;
                merchant.client.deliver(&receipt).await?;
                Ok::<_, Error>(
                    is_counted? || merchant.count_if_borne_out(&receipt, &mut lack).await?,
                )
            };
            match delivery.await {
                Ok(true) => merchant.books.note_delivered(&id).await?,
                Ok(false) => {}
                Err(error) => tracing::warn!("payment {id} is yet to be delivered: {error}"),
            }
        }
        sleep(INTERVAL).await;
    }
}
