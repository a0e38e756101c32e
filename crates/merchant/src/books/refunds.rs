//! Recording refunds. A payment's refunds go to its sender, and never sum to more than it.

use super::{Books, sql};
use crate::{
    Error, Invoice, Status,
    records::{Kind, Payment, Refund},
};
use lantern_protocol::{Digest, Reference};

impl Books {
    /// Promises to return `amount` of `payment`, or all that is left of it.
    pub async fn open_refund(&self, key: &str, payment: &str, amount: Option<u64>) -> Result<Refund, Error> {
        // Derived, not random: the wallet then knows a repeat even if the books were restored from a backup.
        let digest = Digest::of(&[b"lantern/refund", key.as_bytes()]);
        let id = Reference(*digest.0.first_chunk().expect("a digest is longer than a reference"));

        let mut write = self.write().await?;
        if let Some(refund) = sql::find::<Refund>(&mut write.db, "id", &[id]).await?.pop() {
            let is_same = refund.payment == payment && amount.is_none_or(|amount| amount == refund.amount);
            return if is_same { Ok(refund) } else { Err(Error::KeyReused) };
        }
        let found = sql::find::<Payment>(&mut write.db, "id", &[payment]).await?.pop();
        let mut payment = found.ok_or(Error::NotFound("payment"))?;
        let left = payment.amount - payment.refunded;
        let amount = amount.unwrap_or(left);
        if !(1..=left).contains(&amount) {
            return Err(Error::NotRefundable(format!(
                "{amount} was asked for, and {left} is left to refund."
            )));
        }
        for mut invoice in sql::find::<Invoice>(&mut write.db, "id", payment.invoice.as_slice()).await? {
            // Otherwise money that had gone back would still count towards the price.
            if invoice.status == Status::Open {
                return Err(Error::NotRefundable("Its invoice is still open. Cancel that first.".into()));
            }
            invoice.refunded += u128::from(amount);
            write.invoices.push(invoice);
        }
        payment.refunded += amount;
        let refund = Refund {
            id,
            payment: payment.id.clone(),
            invoice: payment.invoice,
            recipient: payment.sender,
            amount,
            created_at: write.now,
            confirmed_at: None,
        };
        sql::put(&mut write.db, &[payment]).await?;
        sql::put(&mut write.db, std::slice::from_ref(&refund)).await?;
        write.commit().await?;
        self.new_refunds.notify_one();
        Ok(refund)
    }

    /// Notes that the refund with `id` has its receipt.
    pub async fn confirm_refund(&self, id: Reference) -> Result<(), Error> {
        let mut write = self.write().await?;
        let pending = "WHERE id = $1 AND confirmed_at IS NULL";
        for mut refund in sql::select::<Refund>(&mut write.db, pending, &[id.to_string().into()]).await? {
            refund.confirmed_at = Some(write.now);
            write.tell(Kind::RefundConfirmed, &refund);
            sql::put(&mut write.db, &[refund]).await?;
        }
        write.commit().await
    }
}
