//! What an invoice's payers are owed. The dashboard offers that, and `refund_late` sends the late part of it.

use crate::{Error, Exception, Invoice, Payout, PayoutStatus, books::Books, records::Payment};

/// All that can make less of `payment` owed. More money coming in does not change it, nor a refund's being confirmed.
///
/// Here and below, `forgotten` is what `Books::forgotten_refunds` gives, and `dismissal` what `Books::dismissal_of` does.
pub fn refund_basis(
    payment: &Payment,
    invoice: Option<&Invoice>,
    forgotten: &[Payout],
    dismissal: u128,
) -> String {
    let sums = |it: &Invoice| [it.earnings(), it.refunded + it.refunding];
    let [earned, returned] = invoice.map(sums).unwrap_or_default();
    let is_overlooked = invoice.is_some_and(|it| it.exception == Some(Exception::Overlooked));
    let (left, made_at, found) = (payment.refundable(), payment.made_at, forgotten.len());
    format!("{left}-{made_at}-{earned}-{returned}-{found}-{is_overlooked}-{dismissal}")
}

/// How much of `payment` has neither gone back nor been promised.
pub fn left_to_refund(payment: &Payment, forgotten: &[Payout]) -> u64 {
    let is_its_own = |it: &&Payout| it.payment.as_ref() == Some(&payment.id);
    let amounts = forgotten.iter().filter(is_its_own).map(|it| it.amount);
    amounts.fold(payment.refundable(), u64::saturating_sub)
}

/// What the shop holds of an invoice beyond what it has earned, and has not undertaken to return.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct OddMoney {
    /// The part that its payers are owed.
    pub owed: u128,
    /// The part that the shop has chosen to keep.
    pub kept: u128,
}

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
