//! What a quorum read says of the books, and so which invoices may expire.
//!
//! A read gives only a sum: all that the account was ever credited. Payments keep arriving while it is
//! under way, so it bounds what the books lack from two sides.
//!
//! - Whatever of that sum the books still cannot explain some time *after* the read is certainly
//!   missing. New payments hide this shortfall, so in a busy shop it can be zero although a payment
//!   is lost.
//! - The books lacked at most what they could not explain *before* the read. Payments in flight
//!   inflate this bound. When it is zero, the books are proved complete.
//!
//! The books are *in doubt* from when a search for money begins, or a feed admits a gap or is interrupted, until
//! they are proved whole. Meanwhile an invoice is held open if what they lack could have paid it. So neither an outage nor
//! pruning expires an invoice that was paid in time. An invoice opened after the last sign of loss, or with
//! more due than could be lacking, expires as usual. So one lost receipt, or lost dust, holds few.
//!
//! A payment from before the shop opened is in the opening balance already, and would cover a missing one. So the
//! second bound leaves out *early* payments: those that name no invoice or link, and are dated before `opened_at`. That
//! time is one clock's word, so it moves no sum and begins no doubt. It only keeps a doubt alive for the invoices that are in it.
//!
//! The limit: if every gateway that is followed leaves a payment out and admits no gap, and new payments hide the shortfall until
//! its invoice is overdue, that invoice expires. Its receipt then marks it as overlooked.

use super::{Books, Write, sql};
use crate::{
    Error, Hold, Invoice, Status,
    records::{HistoryCursor, Kind, Totals},
    send_log::Opening,
};
use lantern_protocol::Millis;
use sqlx::AnyConnection;

/// A page at a time, so that payments do not wait long behind it.
const OVERDUE: &str = "WHERE status = 'open' AND expires_at < $1 AND (expires_at, id) > ($2, $3) \
    ORDER BY expires_at, id LIMIT 512";

/// The name under which the books keep what the last read said was credited, among the cursors.
const CREDITED: &str = "credited";

/// The name under which they keep the sum of the early payments.
const EARLY: &str = "early";

/// The sum that is kept under `name`.
async fn noted(db: &mut AnyConnection, name: &str) -> Result<Option<u128>, Error> {
    let mut found = sql::find::<HistoryCursor>(db, "id", &[name]).await?;
    Ok(found.pop().and_then(|row| row.cursor.parse().ok()))
}

async fn note(db: &mut AnyConnection, name: &str, sum: u128) -> Result<(), Error> {
    let (id, cursor) = (name.into(), sum.to_string());
    Ok(sql::put(db, &[HistoryCursor { id, cursor }]).await?)
}

/// One quorum read, beside the books as they were just before it.
pub struct Comparison {
    /// When the read began.
    pub began: Millis,
    /// All that the account had been credited, by the read.
    pub credited: u128,
    /// How much the books could explain before the read began.
    pub explained_before: u128,
    /// How much of the opening balance they counted twice then.
    pub counted_twice_before: u128,
    /// How much more of it they may have counted twice, to judge by the dates of payments.
    pub suspect_before: u128,
    /// Their last sign of loss then.
    pub doubted_before: Option<Millis>,
    /// When the read began that they had last been compared with then.
    pub reconciled_before: Option<Millis>,
    /// Their era then. The read says nothing of books that have been restored since.
    pub era: u64,
    /// The most that the account can have been credited with the payments that the books held then. A read does not
    /// count one whose sender equivocated, until its receipt is delivered.
    pub credited_at_most: u128,
}

impl Comparison {
    /// The most that the books can have lacked when the read began.
    pub(super) fn most_lacking(&self) -> u128 {
        let surely_explained = self.explained_before.saturating_sub(self.suspect_before);
        self.credited.saturating_sub(surely_explained)
    }

    /// Whether an early payment may be covering one that the books lack.
    pub fn may_be_covered(&self) -> bool {
        self.suspect_before > 0 && self.most_lacking() > 0
    }

    /// Why the overdue `invoice` must stay open, if it must.
    fn hold(&self, invoice: &Invoice, totals: &Totals) -> Option<Hold> {
        // An invoice's id is random, so no payment can name it before it exists.
        let existed = invoice.created_at <= totals.doubted_at?;
        // Its payments that came after the read began are both in `due` and in the bound, which is safe.
        let could_be_paid = u128::from(invoice.due()) <= self.most_lacking();
        let reason = if totals.missing > 0 {
            Hold::PaymentMissing
        } else {
            Hold::Unreconciled
        };
        (existed && could_be_paid).then_some(reason)
    }
}

impl Write<'_> {
    /// Gives the books the opening balance of the settings. What was counted twice is kept: until it was measured
    /// again, that sum would pass for payments that the books lack.
    pub(super) fn take_opening_balance(&mut self) {
        let (totals, balance) = (&mut self.totals, self.books.config.opening_balance);
        let added = balance.saturating_sub(totals.opening_balance);
        totals.counted_twice = Opening::of(totals).counted_twice_under(balance);
        totals.opening_balance = balance;
        // What was given up as missing must not be allowed for twice.
        totals.missing = totals.missing.saturating_sub(added);
    }

    /// Brings back what a log says was counted twice, for the same reason.
    pub(super) fn restore_opening(&mut self, logged: Opening) {
        self.take_opening_balance();
        let counted_twice = logged.counted_twice_under(self.totals.opening_balance);
        self.totals.counted_twice = self.totals.counted_twice.max(counted_twice);
    }

    /// Notes that early payments of `amount` in all have been recorded.
    pub(super) async fn add_early(&mut self, amount: u128) -> Result<(), Error> {
        if amount == 0 {
            return Ok(());
        }
        let early = noted(&mut self.db, EARLY).await?.unwrap_or(0);
        note(&mut self.db, EARLY, early + amount).await
    }

    /// Takes the payments that were suspect before `comparison` for new, if no open invoice is in doubt. Otherwise
    /// a wrong `opened_at` would keep the books in doubt for ever.
    async fn clear_suspects(&mut self, comparison: &Comparison) -> Result<(), Error> {
        if comparison.suspect_before == 0 || self.awaits_instances() {
            return Ok(());
        }
        if let Some(doubted_at) = self.totals.doubted_at {
            let in_doubt = "WHERE status = 'open' AND created_at <= $1 LIMIT 1";
            let found =
                sql::select::<Invoice>(&mut self.db, in_doubt, &[doubted_at.into()]).await?;
            if !found.is_empty() {
                return Ok(());
            }
        }
        // The read says nothing of any that have come since.
        let early = noted(&mut self.db, EARLY).await?.unwrap_or(0);
        let compared = comparison.counted_twice_before + comparison.suspect_before;
        if early.min(self.totals.opening_balance) > compared {
            return Ok(());
        }
        note(&mut self.db, EARLY, early.min(self.totals.counted_twice)).await
    }

    /// Notes a sign of loss: later than the last one, and than every invoice, whatever any clock has said.
    pub(super) async fn doubt(&mut self) -> Result<(), Error> {
        let newest = "SELECT coalesce(max(created_at), 0) FROM invoices";
        let newest = sql::count(&mut self.db, newest).await? as Millis;
        let next = self.totals.doubted_at.map_or(0, |last| last + 1);
        self.totals.doubted_at = Some(self.now.max(newest).max(next));
        Ok(())
    }
}

impl Books {
    /// Notes that the feed may have skipped payments.
    pub async fn doubt(&self) -> Result<(), Error> {
        let mut write = self.write().await?;
        write.doubt().await?;
        write.commit().await
    }

    /// Notes what `comparison` shows. Says how much is missing.
    pub async fn reconcile(&self, comparison: &Comparison) -> Result<u128, Error> {
        let mut write = self.write().await?;
        let totals = &mut write.totals;
        // Another instance's read may be the newer one, so what it found missing stands until the next.
        let is_overtaken = totals.reconciled_at != comparison.reconciled_before
            && comparison.credited.saturating_sub(totals.explained()) < totals.missing;
        if totals.era != comparison.era || is_overtaken {
            return Ok(totals.missing);
        }

        // The books cannot truly explain more than was credited. If they seem to, the feed has shown payments
        // that the opening balance already held, and that surplus would hide a later loss.
        let surplus = comparison
            .explained_before
            .saturating_sub(comparison.credited_at_most);
        // Not added to the present figure, since another instance may have measured the same surplus.
        let counted_twice = totals
            .counted_twice
            .max(comparison.counted_twice_before + surplus);
        let known = totals.counted_twice;
        totals.counted_twice = counted_twice.min(totals.opening_balance);
        if totals.counted_twice != known {
            write.entry.opening = Some(Opening::of(totals));
        }

        let missing = comparison.credited.saturating_sub(totals.explained());
        let is_news = missing > totals.missing;
        totals.missing = missing;
        totals.reconciled_at = Some(comparison.began);

        if is_news {
            write.doubt().await?;
            write.tell(Kind::PaymentMissing, &write.totals.clone());
        } else if comparison.most_lacking() == 0 && totals.doubted_at == comparison.doubted_before {
            totals.doubted_at = None;
        }
        write.clear_suspects(comparison).await?;
        note(&mut write.db, CREDITED, comparison.credited).await?;
        write.commit().await?;
        Ok(missing)
    }

    /// What the account had been credited, by the last read that was compared with the books.
    pub async fn last_credited(&self) -> Result<Option<u128>, Error> {
        noted(&mut *self.readers.acquire().await?, CREDITED).await
    }

    /// The totals, and how much more of the opening balance they count twice if every early payment is old.
    pub async fn totals_and_suspect(&self) -> Result<(Totals, u128), Error> {
        let mut db = self.readers.acquire().await?;
        loop {
            let early = noted(&mut db, EARLY).await?;
            let totals: Totals = sql::only(&mut db).await?;
            // Both must be of one moment.
            if noted(&mut db, EARLY).await? == early {
                let early = early.unwrap_or(0).min(totals.opening_balance);
                let suspect = early.saturating_sub(totals.counted_twice);
                return Ok((totals, suspect));
            }
        }
    }

    /// Expires or holds each open invoice whose deadline had passed when the read began.
    pub async fn close_overdue_invoices(&self, comparison: &Comparison) -> Result<(), Error> {
        let totals = self.totals().await?;
        let mut after = (0, String::new());
        loop {
            let values = [comparison.began.into(), after.0.into(), after.1.into()];
            let mut page: Vec<Invoice> = self.select(OVERDUE, &values).await?;
            let Some(last) = page.last() else {
                return Ok(());
            };
            after = (last.expires_at, last.id.to_string());

            // An invoice may be held for days, and needs no write until the reason changes.
            page.retain(|invoice| {
                invoice.hold.is_none() || invoice.hold != comparison.hold(invoice, &totals)
            });
            if !page.is_empty() {
                self.close(&page, comparison).await?;
            }
        }
    }

    async fn close(&self, overdue: &[Invoice], comparison: &Comparison) -> Result<(), Error> {
        let mut write = self.write().await?;
        if write.awaits_instances() || write.totals.era != comparison.era {
            return write.rollback().await;
        }

        // Read again under the lock, since a payment may just have closed one.
        let ids: Vec<_> = overdue.iter().map(|invoice| invoice.id).collect();
        let mut overdue = sql::find::<Invoice>(&mut write.db, "id", &ids).await?;
        overdue.retain(|invoice| invoice.status == Status::Open);

        for mut invoice in overdue {
            let Some(hold) = comparison.hold(&invoice, &write.totals) else {
                write.expire(invoice);
                continue;
            };
            if invoice.hold.replace(hold).is_none() {
                write.tell(Kind::InvoiceHeld, &invoice);
            }
            write.invoices.push(invoice);
        }
        write.commit().await
    }
}
