//! What the API and the dashboard can ask for, and who may.

use crate::{
    Error, Invoice, Merchant, Payout, PayoutKind, PayoutStatus, Scope, Terms, Vouched,
    answers::{Answered, patiently},
    books::{Order, PAGE, RefundOrder, Resuming},
    caller::Caller,
    reconcile::check_cancellation,
    records::Payment,
};
use futures_util::future::join_all;
use lantern_protocol::Reference;
use std::sync::Arc;

impl Merchant {
    /// Opens an invoice, or gives the one that `idempotency_key` already has.
    pub async fn open_invoice(
        &self,
        terms: Terms,
        idempotency_key: Option<String>,
    ) -> Result<Invoice, Error> {
        terms.check()?;
        let order = Order {
            terms,
            idempotency_key,
            clock_error: self.books.clock.error(),
        };
        self.invoice_writes.place(order).await
    }

    pub(crate) async fn cancel_invoice(&self, caller: &Caller, id: &str) -> Result<Invoice, Error> {
        caller.needs(&[Scope::Invoices])?;
        let invoice = self
            .books
            .cancel_invoice(self.invoice(id).await?.id)
            .await?;
        if let Err(error) = check_cancellation(self, invoice.id).await {
            tracing::warn!(
                "cannot tell whether invoice {id} was paid before it was cancelled: {error}"
            );
        }
        Ok(invoice)
    }

    /// Opens a withdrawal or a sweep, or gives the one that its id already has.
    pub(crate) async fn open_payout(
        &self,
        caller: &Caller,
        request: Payout,
    ) -> Result<Payout, Error> {
        let mut answers = self.open_payouts(caller, vec![request]).await?;
        answers.remove(0)
    }

    /// Answers each of `requests` as if it had come alone, in this order. They share reads and writes.
    pub(crate) async fn open_payouts(
        &self,
        caller: &Caller,
        requests: Vec<Payout>,
    ) -> Result<Vec<Result<Payout, Error>>, Error> {
        caller.needs(&[Scope::Payouts])?;
        self.wallet()?;
        let ids = Vec::from_iter(requests.iter().map(|it| it.id));
        let refusals = self.books.past.refusals(&ids).await?;
        let place = |(request, refusal): (Result<Payout, Error>, Option<Error>)| async move {
            refusal.map_or(Ok(()), Err)?;
            let request = Payout {
                requested_by: Some(caller.name().into()),
                ..request?
            };
            patiently(|| self.payout_writes.place(request.clone())).await
        };
        let requests = self.vet(requests).await?.into_iter().zip(refusals);
        Ok(join_all(requests.map(place)).await)
    }

    /// Asks for some of a payment to be returned, or all that is left of it.
    pub(crate) async fn open_refund(
        &self,
        caller: &Caller,
        order: RefundOrder<'_>,
    ) -> Result<Payout, Error> {
        caller.needs(&[Scope::Refunds])?;
        self.wallet()?;
        let payment: Payment = self.look_up(order.payment).await?;
        let warning = self.warning_about(payment.sender).await;
        let order = RefundOrder {
            payment: &payment.id,
            ..order
        };
        patiently(|| self.books.open_refund(order, caller.name(), warning)).await
    }

    pub(crate) async fn approve_payout(&self, caller: &Caller, id: &str) -> Result<Payout, Error> {
        caller.needs(&[Scope::Approve])?;
        let payout: Payout = self.look_up(id).await?;
        self.books.approve_payout(payout.id, caller.name()).await
    }

    /// Says whether a discovered payout that looks like this one, or a slot that was written off, has `paid` it.
    pub(crate) async fn resolve_payout(
        &self,
        caller: &Caller,
        id: &str,
        paid: bool,
    ) -> Result<Payout, Error> {
        caller.needs(&[Scope::Approve])?;
        let payout: Payout = self.look_up(id).await?;
        let is_word = payout.vouched_as.is_some() || self.books.is_about_hidden(&payout).await?;
        if payout.written_off_at.is_some()
            || (is_word && self.books.twin_of(&payout).await?.is_none())
        {
            return Ok(self.vouch(caller, &[payout.id], paid).await?.remove(0));
        }
        self.books
            .resolve_payout(payout.id, caller.name(), paid)
            .await
    }

    /// Says whether payouts whose slots were written off were `paid`.
    pub(crate) async fn vouch(
        &self,
        caller: &Caller,
        ids: &[Reference],
        paid: bool,
    ) -> Result<Vec<Payout>, Error> {
        caller.needs(&[Scope::Approve])?;
        if !(1..=PAGE).contains(&ids.len()) {
            return Err(Error::Invalid(format!("Name 1 to {PAGE} payouts.")));
        }
        let word = if paid { Vouched::Paid } else { Vouched::Unpaid };
        patiently(|| self.books.vouch(ids, caller.name(), word)).await
    }

    /// Says that the invoice, payment or payout with `id` needs no more attention, unless it has changed since `basis`.
    pub(crate) async fn dismiss<R: Answered>(
        &self,
        caller: &Caller,
        id: &str,
        basis: Option<&str>,
    ) -> Result<R, Error> {
        caller.needs(&[if R::IS_PAYOUT {
            Scope::Operate
        } else {
            Scope::Refunds
        }])?;
        let record: R = self.look_up(id).await?;
        let figure = record.concern(&self.books).await?.map(|it| it.figure);
        if let Some(basis) = basis {
            // A form that is sent twice finds its own dismissal.
            let now = figure.unwrap_or(self.books.dismissal(id).await?);
            if basis != now.to_string() {
                return Err(Error::Outdated);
            }
        }
        self.books.dismiss(id, figure).await?;
        self.look_up(id).await
    }

    /// Credits a held deposit, unless that is done.
    pub(crate) async fn release(&self, caller: &Caller, id: &str) -> Result<Payment, Error> {
        caller.needs(&[Scope::Approve])?;
        let payment: Payment = self.look_up(id).await?;
        patiently(|| self.books.release(&payment.id)).await?;
        self.look_up(id).await
    }

    pub(crate) async fn halt_for(&self, caller: &Caller) -> Result<(), Error> {
        caller.needs(&[Scope::Operate])?;
        self.halt(&format!("It was halted with the key {}.", caller.name()))
            .await
    }

    /// Ends the halt, unless it is another than `basis` names. After a loss, it first signs the opening of a new lane.
    pub(crate) async fn resume_for(
        &self,
        caller: &Caller,
        basis: Option<&str>,
    ) -> Result<(), Error> {
        caller.needs(&[Scope::Operate])?;
        let Resuming::MustClose(lane) = self.books.resume(basis).await? else {
            return Ok(());
        };
        self.open_lane_at_once(lane).await?;
        match self.books.resume(basis).await? {
            Resuming::Done => Ok(()),
            Resuming::MustClose(_) => Err(Error::CatchingUp),
        }
    }

    /// Calls off a payout that has not been signed, and waits a little for the network to confirm that.
    pub(crate) async fn cancel_payout(&self, caller: &Caller, id: &str) -> Result<Payout, Error> {
        let payout: Payout = self.look_up(id).await?;
        caller.needs(&[scope_of(&payout), Scope::Approve])?;
        self.wallet()?;
        let held = patiently(|| self.books.cancel_payout(payout.id, caller.name())).await?;
        let ended = || async {
            let payout: Payout = self.look_up(id).await?;
            let is_halted = self.books.standing().await?.treasury.halted.is_some();
            (payout.status != PayoutStatus::Cancelling || is_halted)
                .then_some(payout)
                .ok_or(Error::CatchingUp)
        };
        let payout = patiently(ended).await.unwrap_or(held);
        match payout.status {
            PayoutStatus::Cancelling | PayoutStatus::Cancelled => Ok(payout),
            PayoutStatus::Signed | PayoutStatus::Confirmed => Err(Error::NotCancellable(
                "Another copy of the service has signed it.",
            )),
            _ => Err(Error::CatchingUp),
        }
    }
}

/// The scope that asks for payouts like this one.
pub fn scope_of(payout: &Payout) -> Scope {
    if payout.kind == PayoutKind::Refund {
        Scope::Refunds
    } else {
        Scope::Payouts
    }
}

pub async fn take_invoices(merchant: Arc<Merchant>) -> Result<(), Error> {
    let books = &merchant.books;
    let write = |orders: Vec<Order>| async move { books.open_invoices(&orders).await };
    merchant.invoice_writes.serve(write).await
}

pub async fn take_links(merchant: Arc<Merchant>) -> Result<(), Error> {
    let write = |orders| merchant.books.open_deposit_links(orders);
    merchant.link_writes.serve(write).await
}

pub async fn take_payouts(merchant: Arc<Merchant>) -> Result<(), Error> {
    let books = &merchant.books;
    let write = |requests: Vec<Payout>| async move { books.open_payouts(&requests).await };
    merchant.payout_writes.serve(write).await
}
