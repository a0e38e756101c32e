//! What an invoice's payers are owed. The dashboard offers that, and `refund_late` sends the late part of it.

use crate::{Error, Invoice, Merchant, Payout, PayoutStatus, records::Payment};

/// All that decides how much of `payment` is owed. A refund's being confirmed does not change it.
pub fn refund_basis(payment: &Payment, invoice: Option<&Invoice>) -> String {
    let sums = |it: &Invoice| [it.received, it.received_late, it.refunded + it.refunding];
    let [received, late, returned] = invoice.map(sums).unwrap_or_default();
    format!("{}-{received}-{late}-{returned}", payment.refundable())
}

impl Merchant {
    /// What the shop holds of `invoice` beyond what it has earned, and has not yet undertaken to return.
    ///
    /// A refund returns the surplus that there was when it was asked for. The rest of it comes out of the price, as for
    /// damaged goods, and so takes nothing from whoever pays afterwards.
    pub(crate) async fn surplus(&self, invoice: &Invoice) -> Result<u128, Error> {
        let (clause, id) = ("WHERE invoice = $1", [invoice.id.to_string().into()]);
        let payments: Vec<Payment> = self.books.select(clause, &id).await?;
        let mut refunds: Vec<Payout> = self.books.select(clause, &id).await?;
        refunds.retain(|refund| refund.status != PayoutStatus::Cancelled);
        refunds.sort_by_key(|refund| refund.created_at);

        let price = invoice.earnings();
        let mut returned = 0;
        for refund in refunds {
            // Two instances' clocks may differ, but no refund comes before its own payment.
            let had_come = |it: &&Payment| {
                it.created_at <= refund.created_at || refund.payment.as_ref() == Some(&it.id)
            };
            let received = payments
                .iter()
                .filter(had_come)
                .map(|it| u128::from(it.amount));
            let beyond_price = received.sum::<u128>().saturating_sub(price);
            returned = beyond_price.clamp(returned, returned + u128::from(refund.amount));
        }
        Ok(invoice.received.saturating_sub(price + returned))
    }
}
