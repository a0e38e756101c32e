//! What needs a person, until its money has gone back or someone has *dismissed* it.
//!
//! A dismissal is a mark that holds a figure of the record, such as what an invoice has received. So more money needs
//! attention again, while what was there stays *kept*. Nothing is dismissed while its refund is pending, and a refund's
//! form is refused after a dismissal. Both are checked in the write, so the two cannot cross.

use super::{Books, PENDING, Write, lane_notes::note, lane_start, sql};
use crate::{
    Error, Invoice, Payout, PayoutStatus, Status,
    owed::left_to_refund,
    records::{DepositStatus, Payment},
};
use sqlx::AnyConnection;

/// The condition that a row of `table` is not dismissed at `figure`, which is text.
pub fn undismissed(table: &str, figure: &str) -> String {
    format!(
        "NOT EXISTS (SELECT 1 FROM history_cursors AS marks \
         WHERE marks.id = 'dismissed ' || {table}.id AND marks.cursor = {figure})"
    )
}

/// A record that needs attention, as it now is.
pub struct Concern {
    pub id: String,
    pub figure: u128,
}

/// With a record's id after it, the mark of its dismissal.
pub(super) const DISMISSED: &str = "dismissed ";

fn mark_of(id: &str) -> String {
    format!("{DISMISSED}{id}")
}

/// The record whose dismissal keeps `payment`: its invoice, or else itself.
fn keeper_of(payment: &Payment) -> String {
    (payment.invoice).map_or_else(|| payment.id.clone(), |id| id.to_string())
}

/// Refuses the invoice or payment with `id` if a refund of it is pending.
async fn needs_no_refund(db: &mut AnyConnection, id: &str) -> Result<(), Error> {
    let clause = format!("WHERE (invoice = $1 OR payment = $1) AND {PENDING} LIMIT 1");
    let pending: Vec<Payout> = sql::select(db, &clause, &[id.into()]).await?;
    pending.is_empty().then_some(()).ok_or(Error::RefundPending)
}

/// Refuses the record with `id` if it is a deposit that is its customer's, or may yet be.
async fn needs_no_claim(db: &mut AnyConnection, id: &str) -> Result<(), Error> {
    let found = sql::find::<Payment>(db, "id", &[id]).await?.pop();
    let refusal = match found.and_then(|it| it.deposit_status) {
        Some(DepositStatus::Waiting) => "it waits for the screen",
        Some(DepositStatus::Allowed | DepositStatus::Released) => "it is credited to its customer",
        _ => return Ok(()),
    };
    Err(Error::Invalid(format!(
        "This deposit cannot be kept, since {refusal}."
    )))
}

impl Write<'_> {
    /// As [`Books::dismissal_of`].
    pub(super) async fn dismissal_of(&mut self, payment: &Payment) -> Result<u128, Error> {
        note(&mut self.db, &mark_of(&keeper_of(payment))).await
    }
}

impl Books {
    /// Dismisses the record with `id` at `figure`. With none, it needs no attention, and this only checks why.
    pub async fn dismiss(&self, id: &str, figure: Option<u128>) -> Result<(), Error> {
        let mut write = self.write().await?;
        write.needs_every_log()?;
        needs_no_refund(&mut write.db, id).await?;
        needs_no_claim(&mut write.db, id).await?;
        write.raise(&mark_of(id), figure.unwrap_or(0)).await?;
        write.commit().await
    }

    /// The figure at which the record with `id` was last dismissed, or zero.
    pub async fn dismissal(&self, id: &str) -> Result<u128, Error> {
        self.mark(&mark_of(id)).await
    }

    /// That of the invoice of `payment`, or else its own.
    pub async fn dismissal_of(&self, payment: &Payment) -> Result<u128, Error> {
        self.dismissal(&keeper_of(payment)).await
    }

    pub async fn is_dismissed(&self, id: &str, figure: u128) -> Result<bool, Error> {
        Ok(self.dismissal(id).await? >= figure.max(1))
    }

    /// Whether `payment` had come when the shop chose to keep what there was.
    pub async fn is_kept(&self, payment: &Payment) -> Result<bool, Error> {
        if let Some(status) = payment.deposit_status {
            return Ok(status == DepositStatus::Kept);
        }
        let figure = self.dismissal_of(payment).await?;
        let Some(invoice) = payment.invoice.filter(|_| figure > 0) else {
            return Ok(figure > 0);
        };
        let values = [invoice.to_string().into(), payment.number.into()];
        let so_far = self.sum::<Payment>("WHERE invoice = $1 AND number <= $2", &values);
        Ok(so_far.await? <= figure)
    }

    async fn concern_if(
        &self,
        is_odd: bool,
        id: String,
        figure: u128,
    ) -> Result<Option<Concern>, Error> {
        Ok((is_odd && !self.is_dismissed(&id, figure).await?).then_some(Concern { id, figure }))
    }

    /// It is underpaid, or holds money that is not the shop's.
    pub async fn invoice_concern(&self, invoice: &Invoice) -> Result<Option<Concern>, Error> {
        let is_under_way = invoice.status == Status::Open || invoice.refunding > 0;
        let is_odd = (is_under_way && invoice.open_exception().is_some())
            || self.odd_money(invoice).await?.owed > 0;
        self.concern_if(is_odd, invoice.id.to_string(), invoice.received)
            .await
    }

    /// It is a held deposit. Or it matches nothing, and is not from one of the service's own accounts.
    pub async fn payment_concern(&self, payment: &Payment) -> Result<Option<Concern>, Error> {
        let is_nobodys = match payment.deposit_status {
            Some(status) => status == DepositStatus::Held,
            None => {
                payment.invoice.is_none() && self.own_accounts().all(|own| own != payment.sender)
            }
        };
        let is_odd =
            is_nobodys && left_to_refund(payment, &self.forgotten_refunds(payment).await?) > 0;
        self.concern_if(is_odd, payment.id.clone(), payment.amount.into())
            .await
    }

    /// A closed lane holds it, perhaps for ever.
    pub async fn payout_concern(&self, payout: &Payout) -> Result<Option<Concern>, Error> {
        let slot = payout.sequence.unwrap_or(u64::MAX);
        let is_held = payout.status == PayoutStatus::Signed
            && !payout.is_in_doubt()
            && slot < lane_start(self.next_sequence().await?);
        self.concern_if(is_held, payout.id.to_string(), u128::from(slot) + 1)
            .await
    }

    pub(super) fn own_accounts(&self) -> impl Iterator<Item = lantern_protocol::Address> + use<> {
        let cold = self.config.cold.as_ref().map(|cold| cold.account);
        cold.into_iter().chain([self.config.account])
    }
}
