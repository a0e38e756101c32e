//! What the API and the dashboard can ask for, and who may.
//!
//! A payout is checked here for all that does not depend on the account's funds. Once signed, a transfer that
//! validators refuse would hold its slot, and so every later payout, for ever.

use crate::{
    Error, Invoice, Merchant, Payout, PayoutKind, PayoutStatus, Scope, Terms, Vouched,
    answers::patiently,
    books::{Order, PAGE, lane_of},
    keys::Caller,
    records::{Payment, check_text},
};
use lantern_protocol::{Address, Reference};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// How long a request waits to learn whether its recipient is frozen. A first read of such an account takes a second.
const FREEZE_TIMEOUT: Duration = Duration::from_secs(3);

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
        };
        self.invoice_writes.place(order).await
    }

    pub(crate) async fn cancel_invoice(&self, caller: &Caller, id: &str) -> Result<Invoice, Error> {
        caller.needs(&[Scope::Invoices])?;
        self.books.cancel_invoice(self.invoice(id).await?.id).await
    }

    /// Opens a withdrawal or a sweep, or gives the one that its id already has.
    pub(crate) async fn open_payout(
        &self,
        caller: &Caller,
        request: Payout,
    ) -> Result<Payout, Error> {
        caller.needs(&[Scope::Payouts])?;
        request.customer.as_deref().map_or(Ok(()), check_text)?;
        request.metadata.check()?;
        self.check_transfer(&request).await?;

        let request = Payout {
            requested_by: Some(caller.name().into()),
            ..request
        };
        let request = match self.warning_about(request.recipient).await {
            Some(warning) => request.held_in(PayoutStatus::AwaitingApproval, warning),
            None => request,
        };
        patiently(|| self.payout_writes.place(request.clone())).await
    }

    /// Why a second key should look at a payout to `recipient`. A request is still taken while no quorum answers.
    pub(crate) async fn warning_about(&self, recipient: Address) -> Option<&'static str> {
        let freeze = timeout(FREEZE_TIMEOUT, self.client.freeze(recipient)).await;
        matches!(freeze, Ok(Ok(Some(_))))
            .then_some("its recipient's account is frozen, and cannot spend it unless it thaws")
    }

    async fn check_transfer(&self, payout: &Payout) -> Result<(), Error> {
        self.wallet()?;
        let invalid = |reason: &dyn std::fmt::Display| {
            Error::Invalid(format!("This cannot be paid: {reason}."))
        };

        let transfer = payout.transfer(self.config.account, 0);
        transfer.check_fields().map_err(|error| invalid(&error))?;
        if !payout.recipient.is_point() {
            let lane = self
                .config
                .account
                .lane(lane_of(self.books.next_sequence().await?));
            if payout.recipient != lane.stake_address() {
                return Err(invalid(&lantern_client::Error::Unspendable(
                    payout.recipient,
                )));
            }
        }
        if payout.recipient == self.config.account {
            return Err(invalid(&"the recipient is this service's own account"));
        }

        // Every transfer that this service signs must have a reference, since one without is taken
        // to have been made by hand.
        if payout.reference == Reference::default() {
            return Err(invalid(
                &"a `reference` cannot be all zeros, so leave it out",
            ));
        }

        if payout.reference != payout.id && Payout::is_id(payout.reference) {
            return Err(invalid(&"a `reference` cannot begin as payouts' ids do"));
        }

        // An account that has been opened stays open, so this need not be checked again at signing.
        let reserve = self.client.network().parameters().reserve;
        if payout.amount < reserve
            && self.client.read(payout.recipient).await?.counters.credited == 0
        {
            let reserve = self.money(reserve.into());
            return Err(invalid(&format!(
                "the recipient is a new account, which takes {reserve} to open"
            )));
        }
        Ok(())
    }

    /// Asks for `amount` of a payment to be returned, or all that is left of it.
    pub(crate) async fn open_refund(
        &self,
        caller: &Caller,
        key: &str,
        payment: &str,
        amount: Option<u64>,
    ) -> Result<Payout, Error> {
        caller.needs(&[Scope::Refunds])?;
        self.wallet()?;
        let payment: Payment = self.look_up(payment).await?;
        let warning = self.warning_about(payment.sender).await;
        patiently(|| {
            self.books
                .open_refund(key, &payment.id, amount, caller.name(), warning)
        })
        .await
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
        let is_repeat = payout.vouched_as.is_some() && self.books.twin_of(&payout).await?.is_none();
        if payout.written_off_at.is_some() || is_repeat {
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

    pub(crate) async fn halt_for(&self, caller: &Caller) -> Result<(), Error> {
        caller.needs(&[Scope::Operate])?;
        self.halt(&format!("It was halted with the key {}.", caller.name()))
            .await
    }

    /// Takes back a payout that has not been signed.
    pub(crate) async fn cancel_payout(&self, caller: &Caller, id: &str) -> Result<Payout, Error> {
        let payout: Payout = self.look_up(id).await?;
        caller.needs(&[scope_of(&payout), Scope::Approve])?;
        self.wallet()?;
        patiently(|| self.books.cancel_payout(payout.id)).await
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

pub async fn take_payouts(merchant: Arc<Merchant>) -> Result<(), Error> {
    let books = &merchant.books;
    let write = |requests: Vec<Payout>| async move { books.open_payouts(&requests).await };
    merchant.payout_writes.serve(write).await
}
