//! What waits for the screen's word (`../screening.rs`), and what comes of that.
//!
//! A payout waits as `unsigned` with a problem, which nothing signs. One that is refused is called off, so the refusal is as
//! final as any cancellation. A deposit waits as an unmatched payment, and its link claims it once it is allowed or released.

use super::{
    Books, Write, payout_write::PayoutWrite, sql, twins::discovered_like, unvetted::UNVETTED,
};
use crate::{
    Error, Payout, PayoutKind, PayoutStatus,
    records::{DepositLink, HistoryCursor, Kind, Payment},
    send_log::LoggedLink,
};
use lantern_protocol::Reference;
use std::collections::{HashMap, HashSet};

/// The problem of a payout that waits for the screen.
pub const UNSCREENED: &str = "the screen has yet to allow it";

/// That of one which it has refused.
const REFUSED: &str = "refused";

/// Picks a page of the payouts that wait, after the time `$1` and the id `$2`.
pub const UNSCREENED_PAYOUTS: &str = "WHERE confirmed_at IS NULL AND status = 'unsigned' \
    AND problem LIKE 'the screen%' AND (created_at, id) > ($1, $2) ORDER BY created_at, id LIMIT 1000";

/// Picks a page of the payments that may wait, after the number `$1`.
const UNMATCHED: &str =
    "WHERE invoice IS NULL AND customer IS NULL AND number > $1 ORDER BY number LIMIT 1000";

fn mark_of(payment: &Payment) -> String {
    format!("held {}", payment.id)
}

impl Books {
    /// Whether a payout that was as `before` must be screened, now that it is as `after`.
    pub(super) fn must_screen(&self, before: Option<&Payout>, after: &Payout) -> bool {
        let has_passed = |it: &Payout| {
            let is_held = it.status == PayoutStatus::AwaitingApproval || it.is_in_doubt();
            !is_held && it.problem.as_deref() != Some(UNVETTED)
        };
        self.config.screen.is_some()
            && matches!(after.kind, PayoutKind::Withdrawal | PayoutKind::Refund)
            && (after.status, &after.problem) == (PayoutStatus::Unsigned, &None)
            && !before.is_some_and(has_passed)
    }

    /// Lets go or calls off each payout that still waits, as the screen allows it or not.
    pub async fn note_screened_payouts(&self, verdicts: &[(Reference, bool)]) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        write.needs_every_transfer()?;
        let ids = Vec::from_iter(verdicts.iter().map(|&(id, _)| id));
        let mut found = write.by_id(&ids).await?;
        found.retain(|_, it| it.problem.as_deref() == Some(UNSCREENED));
        let waiting = Vec::from_iter(found.values().cloned());
        let discovered = discovered_like(&mut write.inner.db, &waiting).await?;
        for (id, is_allowed) in verdicts {
            let Some(payout) = found.get(id) else {
                continue;
            };
            if *is_allowed {
                write.save(Some(payout), payout.moved_to(PayoutStatus::Unsigned));
            } else if !write.hold_if_paid(payout, &discovered) {
                // What may have been paid is never called refused.
                write.refuse(payout).await?;
            }
        }
        write.commit().await
    }

    /// The deposits that wait among a page of payments after the number `after`, each with its customer. Also gives where the
    /// page ends, unless it is empty.
    pub async fn unscreened_deposits(
        &self,
        after: u64,
    ) -> Result<(Vec<(Payment, String)>, Option<u64>), Error> {
        let page: Vec<Payment> = self.select(UNMATCHED, &[after.into()]).await?;
        let end = page.last().map(|payment| payment.number);
        let references = Vec::from_iter(page.iter().map(|payment| payment.reference));
        let links = self.find::<DepositLink>(&references).await?;
        let customers: HashMap<_, _> = links.into_iter().map(|it| (it.id, it.customer)).collect();
        let page = unheld(&mut *self.readers.acquire().await?, page).await?;
        let with_customer = |it: Payment| Some((customers.get(&it.reference)?.clone(), it));
        let waiting = page.into_iter().filter_map(with_customer);
        Ok((waiting.map(|(customer, it)| (it, customer)).collect(), end))
    }

    /// Credits or holds each deposit that still waits, as the screen allows it or not.
    pub async fn note_screened_deposits(
        &self,
        verdicts: HashMap<String, bool>,
    ) -> Result<(), Error> {
        let mut write = self.write().await?;
        write.needs_every_log()?;
        let ids = Vec::from_iter(verdicts.keys());
        let found = sql::find(&mut write.db, "customer IS NULL AND id", &ids).await?;
        let waiting = write.unheld(found).await?.into_iter();
        let (allowed, others): (Vec<_>, Vec<_>) = waiting.partition(|it| verdicts[&it.id]);
        write.hold(&others).await?;
        write.credit(allowed).await?;
        write.commit().await
    }

    /// Credits the held deposit with `id`, unless that is done.
    pub async fn release(&self, id: &str) -> Result<(), Error> {
        let mut write = self.write().await?;
        write.needs_every_log()?;
        let found: Vec<Payment> =
            sql::find(&mut write.db, "customer IS NULL AND id", &[id]).await?;
        if !write.unheld(found.clone()).await?.is_empty() {
            return Err(Error::Invalid("This payment is not held.".into()));
        }
        if found.iter().any(|it| it.refundable() < it.amount) {
            return Err(Error::Invalid("Some of this payment is refunded.".into()));
        }
        write.credit(found).await?;
        write.commit().await
    }
}

impl PayoutWrite<'_> {
    async fn refuse(&mut self, payout: &Payout) -> Result<(), Error> {
        let cancelling = self.call_off(payout).await?;
        self.save(
            Some(&cancelling),
            cancelling.held_in(cancelling.status, REFUSED),
        );
        Ok(())
    }
}

async fn unheld(
    db: &mut sqlx::AnyConnection,
    mut payments: Vec<Payment>,
) -> Result<Vec<Payment>, Error> {
    let names = Vec::from_iter(payments.iter().map(mark_of));
    let marks = sql::find::<HistoryCursor>(db, "id", &names).await?;
    let held: HashSet<_> = marks.into_iter().map(|mark| mark.id).collect();
    payments.retain(|payment| !held.contains(&mark_of(payment)));
    Ok(payments)
}

impl Write<'_> {
    /// Those of `payments` that have never been held.
    pub(super) async fn unheld(&mut self, payments: Vec<Payment>) -> Result<Vec<Payment>, Error> {
        unheld(&mut self.db, payments).await
    }

    /// Leaves `payments` unmatched until a person releases or refunds them.
    pub(super) async fn hold(&mut self, payments: &[Payment]) -> Result<(), Error> {
        payments
            .iter()
            .for_each(|it| self.tell(Kind::DepositHeld, it));
        self.set_marks(payments.iter().map(mark_of).collect()).await
    }

    async fn credit(&mut self, payments: Vec<Payment>) -> Result<(), Error> {
        let references = Vec::from_iter(payments.iter().map(|payment| payment.reference));
        let found = sql::find::<DepositLink>(&mut self.db, "id", &references).await?;
        let mut links = found.into_iter().map(|link| (link.id, link)).collect();
        self.claim(payments, &mut links).await?;
        let links = Vec::from_iter(links.into_values());
        sql::put(&mut self.db, &links).await?;
        let logged = |link| LoggedLink {
            link,
            revision: None,
        };
        self.entry.links.extend(links.into_iter().map(logged));
        Ok(())
    }
}
