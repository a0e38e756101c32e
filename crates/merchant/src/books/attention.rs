//! What needs a person, until its money has gone back or someone has *dismissed* it.
//!
//! A dismissal is a mark that holds a figure of the record, such as what an invoice has received. So more money undoes it.

use super::{Books, lane_start};
use crate::{Error, Invoice, Payout, PayoutStatus, Status, owed::left_to_refund, records::Payment};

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

fn mark_of(id: &str) -> String {
    format!("dismissed {id}")
}

impl Books {
    pub async fn dismiss(&self, concern: &Concern) -> Result<(), Error> {
        self.raise(&mark_of(&concern.id), concern.figure).await
    }

    pub async fn is_dismissed(&self, id: &str, figure: u128) -> Result<bool, Error> {
        Ok(self.mark(&mark_of(id)).await? >= figure.max(1))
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
        let is_odd =
            (is_under_way && invoice.open_exception().is_some()) || self.owed(invoice).await? > 0;
        self.concern_if(is_odd, invoice.id.to_string(), invoice.received)
            .await
    }

    /// It matches nothing, and is not from one of the service's own accounts.
    pub async fn payment_concern(&self, payment: &Payment) -> Result<Option<Concern>, Error> {
        let is_odd = payment.invoice.is_none()
            && payment.customer.is_none()
            && self.own_accounts().all(|own| own != payment.sender)
            && left_to_refund(payment, &self.forgotten_refunds(payment).await?) > 0;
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
