//! Working out an invoice's [odd money](OddMoney) from its payments.

use super::Books;
use crate::{Error, Invoice, Payout, PayoutStatus, owed::OddMoney, records::Payment};

impl Books {
    /// The odd money of `invoice`.
    pub(crate) async fn odd_money(&self, invoice: &Invoice) -> Result<OddMoney, Error> {
        if invoice.received <= invoice.earnings() {
            return Ok(OddMoney::default());
        }
        let id = [invoice.id.to_string().into()];
        let mut forgotten = Vec::new();
        for any in self
            .select::<Payment>("WHERE invoice = $1 LIMIT 1", &id)
            .await?
        {
            forgotten = self.forgotten_refunds(&any).await?;
        }
        self.odd_money_after(invoice, &forgotten).await
    }

    /// The same, given its `forgotten` refunds. What had come by a dismissal counts as a price does.
    pub(crate) async fn odd_money_after(
        &self,
        invoice: &Invoice,
        forgotten: &[Payout],
    ) -> Result<OddMoney, Error> {
        let all = self.surplus(invoice, forgotten, invoice.earnings()).await?;
        let dismissal = self.dismissal(&invoice.id.to_string()).await?;
        let owed = match dismissal > invoice.earnings() {
            true => self.surplus(invoice, forgotten, dismissal).await?.min(all),
            false => all,
        };
        Ok(OddMoney {
            owed,
            kept: all - owed,
        })
    }

    /// What the shop holds of `invoice` beyond `price`, and has not yet undertaken to return.
    ///
    /// A refund returns the surplus that there was when it was asked for. The rest of it comes out of the price, as for
    /// damaged goods, and so takes nothing from whoever pays afterwards.
    async fn surplus(
        &self,
        invoice: &Invoice,
        forgotten: &[Payout],
        price: u128,
    ) -> Result<u128, Error> {
        let (clause, id) = ("WHERE invoice = $1", [invoice.id.to_string().into()]);

        let mut refunds: Vec<Payout> = self.select(clause, &id).await?;
        refunds.retain(|refund| refund.status != PayoutStatus::Cancelled);
        refunds.extend_from_slice(forgotten);
        refunds.sort_by_key(|refund| refund.created_at);

        if refunds.is_empty() {
            return Ok(invoice.received.saturating_sub(price));
        }
        let payments: Vec<Payment> = self.select(clause, &id).await?;
        let mut returned = 0;
        for refund in refunds {
            // A person may know of a payment before the books do.
            // Two instances' clocks may differ, but no refund comes before its own payment.
            let had_come = |it: &&Payment| {
                it.made_at.min(it.created_at) <= refund.created_at
                    || refund.payment.as_ref() == Some(&it.id)
            };
            let received = payments
                .iter()
                .filter(had_come)
                .map(|it| u128::from(it.amount));
            let beyond_price = received.sum::<u128>().saturating_sub(price);
            returned = beyond_price.clamp(returned, returned + u128::from(refund.amount));
        }
        // More may have come since `invoice` was read.
        let received = payments.iter().map(|it| u128::from(it.amount)).sum();
        Ok(invoice
            .received
            .max(received)
            .saturating_sub(price + returned))
    }
}
