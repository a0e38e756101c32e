//! Asking for refunds, and keeping their sums on payments and invoices.

use super::{
    Books, Loss, Write,
    payout_write::Change,
    returns::{refund_id, returned_sequence},
    sql,
};
use crate::{
    Error, Invoice, Payout, PayoutKind, PayoutStatus, Status,
    owed::{left_to_refund, refund_basis},
    records::{Amount, DepositStatus, Payment, Treasury},
};
use lantern_client::format_amount;
use lantern_protocol::{Address, Reference, Slot, Transfer};
use sqlx::AnyConnection;
use std::collections::{HashMap, HashSet};

/// A request to return some of a payment.
#[derive(Clone, Copy)]
pub struct RefundOrder<'a> {
    /// Its idempotency key.
    pub key: &'a str,
    pub payment: &'a str,
    /// With none, it is for all that is left.
    pub amount: Option<u64>,
    /// The [`refund_basis`] from which the amount was worked out, if it was. The refund is refused if that has changed.
    pub basis: Option<&'a str>,
}

impl Books {
    /// Promises to return `amount` of `payment`, or all that is left of it. A payment's refunds go to its
    /// sender, and never sum to more than it.
    pub async fn open_refund(
        &self,
        RefundOrder {
            key,
            payment,
            amount,
            basis,
        }: RefundOrder<'_>,
        requested_by: &str,
        warning: Option<&str>,
    ) -> Result<Payout, Error> {
        let slot = Payment::slot_of(payment).ok_or(Error::NotFound("payment"))?;
        let key_hash = Payout::id_of(PayoutKind::Refund, key);
        // Refunds from earlier versions of the books have the last two.
        let ids = [
            refund_id(key, slot),
            key_hash,
            Payout::unprefixed_id_of(PayoutKind::Refund, key),
        ];
        let mut write = self.write_payouts().await?;
        write.needs_every_transfer()?;
        let db = &mut write.inner.db;
        let found = sql::find::<Payment>(db, "id", &[payment]).await?.pop();
        let payment = found.ok_or(Error::NotFound("payment"))?;
        let invoices = sql::find::<Invoice>(db, "id", payment.invoice.as_slice()).await?;
        let by_key = sql::find::<Payout>(db, "key_hash", &[key_hash]).await?;
        let known = write.by_id(&ids).await?.into_values().chain(by_key).next();
        let id = known.as_ref().map_or(ids[0], |known| known.id);
        if let Some(known) = &known
            && (self.loss().await?).is_some_and(|loss| loss.may_have_revived(known))
        {
            return Err(Error::CatchingUp);
        }

        let forgotten = forgotten_refunds(&mut write.inner.db, self, &payment).await?;
        let dismissal = write.inner.dismissal_of(&payment).await?;
        let has_changed =
            |basis| basis != refund_basis(&payment, invoices.first(), &forgotten, dismissal);
        if known.is_none() && basis.is_some_and(has_changed) {
            return Err(Error::Outdated);
        }

        // A request that is repeated means by "all that is left" what was left the first time.
        let left = match &known {
            Some(known) => known.refundable.map_or(known.amount, |left| left.0),
            None => left_to_refund(&payment, &forgotten),
        };
        let amount = amount.unwrap_or(left);
        if known.is_none() && !(1..=left).contains(&amount) {
            let [amount, left] = [amount, left].map(|units| format_amount(units, self.decimals));
            return Err(Error::NotRefundable(format!(
                "{amount} was asked for, and {left} is left to refund."
            )));
        }

        if known.is_none() {
            check_deposit(&payment, amount == left)?;
        }

        // Otherwise money that had gone back would still count towards the price.
        if known.is_none()
            && let Some(open) = invoices.iter().find(|it| it.status == Status::Open)
        {
            if open.hold.is_none() || open.received < open.amount.into() {
                return Err(Error::NotRefundable(
                    "Its invoice is still open. Cancel that first.".into(),
                ));
            }
            // It is held for the shop's word on a late date, and this is that word.
            write.inner.rollback().await?;
            self.cancel_invoice(open.id).await?;
            let order = RefundOrder {
                key,
                payment: &payment.id,
                amount: Some(amount),
                basis: None,
            };
            return Box::pin(self.open_refund(order, requested_by, warning)).await;
        }

        // Payments have the network's dates. By a slow clock, a refund would seem to come before what it returns.
        let db = &mut write.inner.db;
        let paid = sql::find::<Payment>(db, "invoice", payment.invoice.as_slice()).await?;
        let not_before = paid.iter().map(|it| it.made_at).max().unwrap_or(0);
        let request = Payout {
            customer: payment.customer,
            payment: Some(payment.id),
            invoice: payment.invoice,
            key_hash: Some(key_hash),
            refundable: Some(Amount(left)),
            requested_by: Some(requested_by.into()),
            ..Payout::new(id, PayoutKind::Refund, payment.sender, amount, not_before)
        };
        let request = request.warned(warning);
        let lines = write.written_off_lines().await?;
        let mut refund = write.open(&request, known.as_ref(), &lines)?;
        write.heed_call_offs().await?;
        write.refresh(&mut refund);
        write.commit().await?;
        Ok(refund)
    }

    /// The refunds of `payment`, and of its invoice's other payments, whose requests a restore has lost. Each has its
    /// `payment` filled in, which its reference still names.
    pub async fn forgotten_refunds(&self, payment: &Payment) -> Result<Vec<Payout>, Error> {
        let mut db = self.readers.acquire().await?;
        forgotten_refunds(&mut db, self, payment).await
    }
}

impl Write<'_> {
    /// A loss may have reopened an invoice whose payment was then refunded. Of the `new` payments of such `invoices`, gives
    /// those of which the books cannot tell that yet, and those that went back in full.
    pub(super) async fn refunded_before_loss(
        &mut self,
        new: &HashSet<Transfer>,
        invoices: &HashMap<Reference, Invoice>,
    ) -> Result<(HashSet<Transfer>, HashSet<Transfer>), Error> {
        let mut suspects = HashSet::new();
        if !invoices.is_empty()
            && let Some(loss) = Loss::read(&mut self.db).await?
        {
            let is_suspect = |it: &&Transfer| {
                invoices
                    .get(&it.reference)
                    .is_some_and(|it| loss.finds_open(it))
            };
            suspects.extend(new.iter().filter(is_suspect).copied());
        }
        if suspects.is_empty() {
            return Ok(Default::default());
        }
        if !self.has_learnt_every_transfer().await? {
            return Ok((suspects, HashSet::new()));
        }

        let senders = Vec::from_iter(suspects.iter().map(|it| it.sender));
        let sums = self.forgotten_refunds_to(&senders).await?;
        suspects.retain(|it| sums.sum(it.slot()) >= it.amount.into());
        Ok((HashSet::new(), suspects))
    }

    async fn has_learnt_every_transfer(&mut self) -> Result<bool, Error> {
        let treasury: Treasury = sql::only(&mut self.db).await?;
        Ok(self.books.is_surveyed() && treasury.next_sequence >= treasury.certified_below)
    }

    /// Whether no log, and no transfer on the ledger, can show a refund that the books lack.
    pub(super) async fn knows_every_refund(&mut self) -> Result<bool, Error> {
        Ok(!self.awaits_instances() && self.has_learnt_every_transfer().await?)
    }

    pub(super) async fn forgotten_refunds_to(
        &mut self,
        payers: &[Address],
    ) -> Result<Forgotten, Error> {
        Forgotten::read(&mut self.db, self.totals.id, payers).await
    }

    pub(super) async fn forgotten_refunds_of(
        &mut self,
        payments: &[Payment],
    ) -> Result<Forgotten, Error> {
        let payers = Vec::from_iter(payments.iter().map(|it| it.sender));
        self.forgotten_refunds_to(&payers).await
    }
}

/// The refunds to some payers whose requests a restore has lost, by the slot of the payment that each returns.
pub(super) struct Forgotten(HashMap<Slot, Vec<Payout>>);

impl Forgotten {
    pub async fn read(
        db: &mut AnyConnection,
        account: Address,
        payers: &[Address],
    ) -> Result<Self, Error> {
        let mut refunds = HashMap::<_, Vec<_>>::new();
        for payout in sql::find::<Payout>(db, "kind = 'discovered' AND recipient", payers).await? {
            if let Some(slot) = slot_returned_by(&payout, account) {
                refunds.entry(slot).or_default().push(payout);
            }
        }
        Ok(Self(refunds))
    }

    fn of(&self, slot: Slot) -> impl Iterator<Item = &Payout> {
        self.0.get(&slot).into_iter().flatten()
    }

    /// What they return, or may yet, of the payment in `slot`.
    pub fn sum(&self, slot: Slot) -> u128 {
        self.of(slot).map(|it| u128::from(it.amount)).sum()
    }

    /// Whether nothing of `payment` has gone back, or is about to, by these or by any other.
    pub fn leaves_whole(&self, payment: &Payment) -> bool {
        payment.refundable() == payment.amount && self.sum(payment.slot()) == 0
    }

    /// Whether all of `payment` has gone back, by these or by any other.
    pub fn completes_refund_of(&self, payment: &Payment) -> bool {
        let confirmed = self
            .of(payment.slot())
            .filter(|it| it.confirmed_at.is_some());
        let sum = confirmed
            .map(|it| it.amount)
            .fold(payment.refunded, u64::saturating_add);
        sum >= payment.amount
    }
}

/// Refuses a refund that would leave `payment` a deposit which is neither whole nor gone, and so can never be credited.
fn check_deposit(payment: &Payment, is_for_all: bool) -> Result<(), Error> {
    let refusal = match payment.deposit_status {
        Some(DepositStatus::Waiting) => {
            "This deposit waits for the screen, which may yet allow it."
        }
        Some(DepositStatus::Held) if !is_for_all => {
            "A held deposit goes back whole. To refund a part, release it or keep it first."
        }
        _ => return Ok(()),
    };
    Err(Error::NotRefundable(refusal.into()))
}

/// The payment that a discovered `payout` of `account` returns, if it is a refund.
fn slot_returned_by(payout: &Payout, account: Address) -> Option<Slot> {
    let sequence = returned_sequence(&payout.transfer(account, payout.sequence?))?;
    Some(Slot {
        sender: payout.recipient,
        sequence,
    })
}

async fn forgotten_refunds(
    db: &mut AnyConnection,
    books: &Books,
    payment: &Payment,
) -> Result<Vec<Payout>, Error> {
    let (column, id) = match payment.invoice {
        Some(invoice) => ("invoice", invoice.to_string()),
        None => ("id", payment.id.clone()),
    };
    let clause = format!(
        "WHERE kind = 'discovered' AND recipient IN (SELECT sender FROM payments WHERE payments.{column} = $1)"
    );
    let mut found: Vec<Payout> = sql::select(db, &clause, &[id.into()]).await?;
    for payout in &mut found {
        payout.payment =
            slot_returned_by(payout, books.config.account).map(|slot| books.payment_ids.of(slot));
    }

    let ids: Vec<_> = found.iter().flat_map(|it| &it.payment).collect();
    let mut named = sql::find::<Payment>(db, "id", &ids).await?;
    named.retain(|it| {
        it.id == payment.id || (it.invoice.is_some() && it.invoice == payment.invoice)
    });
    found.retain(|refund| {
        named
            .iter()
            .any(|it| refund.payment.as_ref() == Some(&it.id))
    });
    Ok(found)
}

/// What one refund adds to its payment's and its invoice's sums.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Refunded {
    pub pending: u64,
    pub confirmed: u64,
}

impl Refunded {
    pub fn by(payout: Option<&Payout>) -> Self {
        match payout.filter(|payout| payout.payment.is_some()) {
            Some(refund) if refund.is_pending() => Self {
                pending: refund.amount,
                confirmed: 0,
            },
            Some(refund) if refund.status == PayoutStatus::Confirmed => Self {
                pending: 0,
                confirmed: refund.amount,
            },
            _ => Self::default(),
        }
    }
}

/// Brings `refunding` and `refunded` up to date, on the payments and invoices that `changes` concern. It takes three
/// statements, however many there are.
pub(super) async fn count_refunds(write: &mut Write<'_>, changes: &[Change]) -> Result<(), Error> {
    let discovered = changes
        .iter()
        .filter(|it| it.latest.kind == PayoutKind::Discovered);
    let account = write.totals.id;
    let returned = discovered.filter_map(|it| slot_returned_by(&it.latest, account));
    let ids = write.books.payment_ids;
    write.unsettled.extend(returned.map(|slot| ids.of(slot)));

    let sums = |change: &Change| [change.stored.as_ref(), Some(&change.latest)].map(Refunded::by);
    let moved = changes.iter().map(|change| (&change.latest, sums(change)));
    let moved: Vec<_> = moved.filter(|(_, [old, new])| old != new).collect();

    let ids: Vec<_> = moved.iter().flat_map(|(it, _)| &it.payment).collect();
    let found = sql::find::<Payment>(&mut write.db, "id", &ids).await?;
    let mut payments: HashMap<_, _> = found.into_iter().map(|it| (it.id.clone(), it)).collect();
    let ids: Vec<_> = moved.iter().flat_map(|(it, _)| &it.invoice).collect();
    let found = sql::find::<Invoice>(&mut write.db, "id", &ids).await?;
    let mut invoices: HashMap<_, _> = found.into_iter().map(|it| (it.id, it)).collect();

    for (refund, [old, new]) in moved {
        if let Some(payment) = refund.payment.as_ref().and_then(|id| payments.get_mut(id)) {
            write.totals.withheld -= payment.withheld();
            payment.refunding = payment.refunding - old.pending + new.pending;
            // A discovered refund can be claimed for a payment that was refunded again after the restore.
            payment.refunded = (payment.refunded.saturating_add(new.confirmed)).min(payment.amount);
            write.totals.withheld += payment.withheld();
            write
                .unsettled
                .extend(payment.deposit_status.map(|_| payment.id.clone()));
        }
        if let Some(invoice) = refund.invoice.and_then(|id| invoices.get_mut(&id)) {
            invoice.refunding =
                invoice.refunding - u128::from(old.pending) + u128::from(new.pending);
            invoice.refunded += u128::from(new.confirmed);
        }
    }
    sql::put(&mut write.db, &Vec::from_iter(payments.into_values())).await?;
    write.invoices.extend(invoices.into_values());
    Ok(())
}
