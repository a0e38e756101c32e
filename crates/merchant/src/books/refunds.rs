//! Recording refunds. A payment's refunds go to its sender, and never sum to more than it.
//!
//! A pending refund counts as `refunding` on its payment and invoice. It moves to `refunded` only in the
//! write that confirms it, so nothing that reads the books can call money returned before it is.

use super::{Books, Write, sql};
use crate::{
    Error, Invoice, Status,
    records::{Kind, Payment, Refund, RefundStatus},
};
use lantern_protocol::{Digest, Reference};

/// Picks the refunds that are still to be paid.
pub const PENDING: &str = "status IN ('unsigned', 'signed')";

/// What has happened to a pending refund.
pub enum Progress {
    /// Its transfer was signed, with this sequence number.
    Signed(u64),
    /// Another transfer from the same key was certified for that slot, so it needs signing again.
    Beaten,
    /// An attempt to sign or send it failed, for this reason.
    Failed(String),
    /// The payer has the money.
    Confirmed,
    /// The shop took it back, and the wallet has signed nothing that could pay it.
    Cancelled,
}

impl Books {
    /// Promises to return `amount` of `payment`, or all that is left of it.
    pub async fn open_refund(
        &self,
        key: &str,
        payment: &str,
        amount: Option<u64>,
    ) -> Result<Refund, Error> {
        // Derived, not random: the wallet then knows a repeat even if the books were restored from a backup.
        let digest = Digest::of(&[b"lantern/refund", key.as_bytes()]);
        let id = Reference(
            *digest
                .0
                .first_chunk()
                .expect("a digest is longer than a reference"),
        );

        let mut write = self.write().await?;
        if let Some(refund) = sql::find::<Refund>(&mut write.db, "id", &[id]).await?.pop() {
            let is_same =
                refund.payment == payment && amount.is_none_or(|amount| amount == refund.amount);
            return if is_same {
                Ok(refund)
            } else {
                Err(Error::KeyReused)
            };
        }
        let found = sql::find::<Payment>(&mut write.db, "id", &[payment])
            .await?
            .pop();
        let mut payment = found.ok_or(Error::NotFound("payment"))?;
        let left = payment.amount - payment.refunded - payment.refunding;
        let amount = amount.unwrap_or(left);
        if !(1..=left).contains(&amount) {
            return Err(Error::NotRefundable(format!(
                "{amount} was asked for, and {left} is left to refund."
            )));
        }
        for mut invoice in
            sql::find::<Invoice>(&mut write.db, "id", payment.invoice.as_slice()).await?
        {
            // Otherwise money that had gone back would still count towards the price.
            if invoice.status == Status::Open {
                return Err(Error::NotRefundable(
                    "Its invoice is still open. Cancel that first.".into(),
                ));
            }
            invoice.refunding += u128::from(amount);
            write.invoices.push(invoice);
        }
        payment.refunding += amount;
        let refund = Refund {
            id,
            status: RefundStatus::Unsigned,
            problem: None,
            sequence: None,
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

    /// Notes `progress` on the refund with `id`, unless that is no longer pending. Returns it as it now is.
    pub async fn advance_refund(&self, id: Reference, progress: Progress) -> Result<Refund, Error> {
        let mut write = self.write().await?;
        let found = sql::find::<Refund>(&mut write.db, "id", &[id]).await?.pop();
        let before = found.ok_or(Error::NotFound("refund"))?;
        if matches!(
            before.status,
            RefundStatus::Confirmed | RefundStatus::Cancelled
        ) {
            return Ok(before);
        }

        let mut refund = Refund {
            problem: None,
            ..before.clone()
        };
        match progress {
            Progress::Signed(sequence) => {
                refund.status = RefundStatus::Signed;
                refund.sequence = Some(sequence);
            }
            Progress::Beaten => {
                refund.status = RefundStatus::Unsigned;
                refund.sequence = None;
            }
            Progress::Failed(problem) => {
                // It may quote a gateway, and PostgreSQL refuses a NUL.
                refund.problem = Some(problem.replace(char::is_control, " "));
                if before.problem.is_none() {
                    write.tell(Kind::RefundStuck, &refund);
                }
            }
            Progress::Confirmed => {
                refund.status = RefundStatus::Confirmed;
                refund.confirmed_at = Some(write.now);
                write.end_refund(&refund, refund.amount).await?;
                write.tell(Kind::RefundConfirmed, &refund);
            }
            Progress::Cancelled => {
                refund.status = RefundStatus::Cancelled;
                refund.sequence = None;
                write.end_refund(&refund, 0).await?;
            }
        }

        // A stuck refund fails the same way every few seconds, which is not worth a sync.
        if refund != before {
            sql::put(&mut write.db, std::slice::from_ref(&refund)).await?;
            write.commit().await?;
        }
        Ok(refund)
    }
}

impl Write<'_> {
    /// Stops counting `refund` as pending on its payment and invoice, and counts `returned` as refunded.
    async fn end_refund(&mut self, refund: &Refund, returned: u64) -> Result<(), Error> {
        for mut payment in sql::find::<Payment>(&mut self.db, "id", &[&refund.payment]).await? {
            payment.refunding -= refund.amount;
            payment.refunded += returned;
            sql::put(&mut self.db, &[payment]).await?;
        }
        for mut invoice in
            sql::find::<Invoice>(&mut self.db, "id", refund.invoice.as_slice()).await?
        {
            invoice.refunding -= u128::from(refund.amount);
            invoice.refunded += u128::from(returned);
            self.invoices.push(invoice);
        }
        Ok(())
    }
}
