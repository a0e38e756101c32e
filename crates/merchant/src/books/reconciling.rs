//! What a quorum read says of the books, and so which invoices may expire.
//!
//! Each read ends in a [`Comparison`], which bounds what the books lack (`proof.rs`). An overdue invoice expires only if
//! one of these proves that it was not paid:
//!
//! - More is due than the books can lack. Usually they lack nothing.
//! - It was opened after the last *doubt*, and every read since has shown that nothing more is lacking. An invoice's id is
//!   random, so no payment can name it before it exists. So one lost receipt holds only the invoices of its time.
//!
//! Any other is held open. So is one that an undecided payment names, and one whose price is in hand under a late date.
//! No feed or gateway has a say in that.

use super::{Books, Write, sql, unplaced::Unplaced};
use crate::{
    Error, Hold, Invoice, Status,
    records::{DepositLink, HistoryCursor, Kind, Payment, Totals},
    send_log::Opening,
    undecided::Unsettled,
};
use lantern_protocol::{Lack, Marks, Millis, Numberings, Reckoning, Reference, Slot};
use serde::{Deserialize, Serialize};
use sqlx::AnyConnection;
use std::collections::HashSet;

/// A page at a time, so that payments do not wait long behind it.
const OVERDUE: &str = "WHERE status = 'open' AND expires_at < $1 AND (expires_at, id) > ($2, $3) \
    ORDER BY expires_at, id LIMIT 512";

/// The name under which the books keep what the last read said was credited, among the cursors.
const CREDITED: &str = "credited";

/// The name under which they keep their [`Progress`].
const PROGRESS: &str = "progress";

/// The name under which an earlier version kept what is now [`Progress::old`].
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

/// What the reads so far have shown of the books' payments, which are taken in order of number.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    /// How many comparisons have been noted.
    pub round: u64,
    /// The last payment that a comparison has taken in.
    pub compared: u64,
    /// Every read counts the payments up to this one, but for those that are `unsettled`.
    pub settled: u64,
    pub unsettled: Vec<(Slot, u64)>,
    /// The opening balance, and where validators stood at a read after it was set.
    pub opening: (u128, Marks),
    /// When a loss was last given up. Invoices and deposit links from before then may have payments in that balance.
    pub given_up_at: Option<Millis>,
    /// The payments that it may hold already: those that are still asked about, and the sum of the rest.
    pub suspects: Vec<(Slot, u64)>,
    pub old: u128,
    /// Where the witnesses stood at the last read that raised a doubt, if all said.
    pub doubt: Option<Marks>,
    /// When the last read began that showed nothing missing.
    #[serde(default)]
    pub whole_at: Millis,
    /// Whether the last read lacked payments that the books have, as after validators have accepted a loss.
    #[serde(default)]
    pub exceeds_ledger: bool,
    /// Those of them that are known, and that no quorum has settled since.
    #[serde(default)]
    pub lost: Vec<(Slot, u64)>,
    /// The validators' numberings when the ledger was last known to have lost no others.
    #[serde(default)]
    pub numberings: Numberings,
    /// Where validators stood while they had credited just the opening balance, and the sum of the payments from before that.
    #[serde(default)]
    pub at_opening: Marks,
    #[serde(default)]
    pub proved_old: u128,
    #[serde(default)]
    pub unplaced: Unplaced,
}

impl Progress {
    /// Begins again with `marks`, since the opening balance of `totals` may hold any payment so far. Each start raises a doubt.
    pub fn reopen(&mut self, totals: &Totals, marks: Marks) {
        if totals.opening_balance < self.opening.0 {
            (self.at_opening, self.proved_old) = Default::default();
        }
        // A sum that is given up was lacking at the last doubt.
        if totals.opening_balance > self.opening.0 {
            self.unplaced.marks = self.doubt.clone().unwrap_or_default();
            if self.round > 0 {
                self.unplaced.raised_at = self.given_up_at.max(totals.doubted_at);
            }
        }
        self.opening = (totals.opening_balance, marks);
        if self.round > 0 {
            self.given_up_at = self.given_up_at.max(totals.doubted_at);
        }
    }

    /// Takes marks from each witness that has given none since it started.
    pub fn add_opening_marks(&mut self, reckoning: &Reckoning) {
        let (balance, marks) = &mut self.opening;
        reckoning.add_marks(marks);
        reckoning.add_marks_if(&mut self.at_opening, |credited| credited == *balance);
    }

    /// How much more of the opening balance `totals` count twice, if every suspect is old.
    pub fn cover(&self, totals: &Totals) -> u128 {
        let suspects: u128 = self.suspects.iter().map(|it| u128::from(it.1)).sum();
        let old = (self.old + suspects).min(totals.opening_balance);
        old.saturating_sub(totals.counted_twice)
    }
}

async fn progress(db: &mut AnyConnection, totals: &Totals) -> Result<Progress, Error> {
    let row = sql::find::<HistoryCursor>(db, "id", &[PROGRESS])
        .await?
        .pop();
    if let Some(mut kept) = row.and_then(|row| serde_json::from_str::<Progress>(&row.cursor).ok()) {
        if kept.unplaced.marks == Marks::default() {
            kept.unplaced.marks = kept.opening.1.clone();
            kept.unplaced.raised_at = kept.given_up_at;
        }
        return Ok(kept);
    }
    // If an earlier version has compared these books, it did so with the payments from before this start.
    let early = noted(db, EARLY).await?.unwrap_or(0);
    Ok(Progress {
        compared: totals.reconciled_at.map_or(0, |_| totals.era),
        old: totals
            .reconciled_at
            .map_or(0, |_| early.max(totals.counted_twice)),
        ..Progress::default()
    })
}

async fn keep(db: &mut AnyConnection, progress: &Progress) -> Result<(), Error> {
    let cursor = serde_json::to_string(progress).expect("it is plain JSON");
    let id = PROGRESS.into();
    Ok(sql::put(db, &[HistoryCursor { id, cursor }]).await?)
}

/// One quorum read, beside the books.
pub struct Comparison {
    /// When the read began.
    pub began: Millis,
    /// The deadlines before this had passed then, by the network's clock too. There is none unless the clocks agree.
    pub overdue_by: Option<Millis>,
    /// The totals then. The read says nothing of books that have been restored since.
    pub before: Totals,
    /// All that the account had been credited, by the read.
    pub credited: u128,
    /// What the books lack, if they count no more twice than those totals say.
    pub lack: Lack,
    /// Whether they may lack a payment that they did not at the last doubt.
    pub raises_doubt: bool,
    /// The payments that the read may have left out, if it is flagged.
    pub undecided: Option<Unsettled>,
    /// Where its witnesses stood.
    pub marks: Marks,
    /// What to keep for the next read.
    pub progress: Progress,
}

impl Comparison {
    /// Whether the ledger has lost payments that are yet to be named. Those could cover any other.
    fn is_blind(&self) -> bool {
        self.progress.exceeds_ledger && self.lack.at_most < 0
    }

    /// The most that the books can lack, of what was paid before the read began.
    pub(super) fn most_lacking(&self) -> u128 {
        if self.is_blind() {
            return u64::MAX.into();
        }
        let cover = self.progress.cover(&self.before);
        cover.saturating_add_signed(self.lack.at_most)
    }

    /// What they certainly lack.
    pub fn missing(&self) -> u128 {
        self.lack.at_least.try_into().unwrap_or(0)
    }

    /// Whether a payment from before the opening may be covering one that they lack.
    pub fn may_be_covered(&self) -> bool {
        self.progress.cover(&self.before) > 0 && self.most_lacking() > 0
    }

    /// Whether payments that the read left out may be for `invoice`, of which so much is `due`.
    pub(super) fn may_leave_out(&self, invoice: Reference, due: u128) -> bool {
        (self.undecided.iter())
            .any(|it| it.references.contains(&invoice) || due <= it.unnamed.into())
    }

    /// Allows for a payment that settled between a flagged read and its list, and so is in neither. The next read counts
    /// it. So only what was overdue in the `last` round is judged, and by both lists. This round then becomes the last.
    pub fn allow_for(&mut self, last: &mut (Option<Millis>, Unsettled)) {
        let this = (self.overdue_by, self.undecided.clone().unwrap_or_default());
        let (overdue_by, listed) = std::mem::replace(last, this);
        if let Some(undecided) = &mut self.undecided {
            self.overdue_by = self.overdue_by.min(overdue_by);
            undecided.references.extend(listed.references);
            undecided.unnamed = undecided.unnamed.max(listed.unnamed);
        }
    }

    /// Why the overdue `invoice` must stay open, if it must.
    fn hold(&self, invoice: &Invoice, totals: &Totals) -> Option<Hold> {
        // Late money counts here, since its date may be that of a second receipt.
        let due = u128::from(invoice.amount).saturating_sub(invoice.received);
        if due == 0 || self.may_leave_out(invoice.id, due) {
            return Some(Hold::Unreconciled);
        }
        let existed = invoice.created_at <= totals.doubted_at?;
        // Its payments that came after the read began are both in `due` and in the bound, which is safe.
        let could_be_paid = due <= self.most_lacking();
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

    /// Whether an invoice that is in doubt is still open, or may be at an instance that is awaited.
    async fn has_invoice_in_doubt(&mut self) -> Result<bool, Error> {
        let Some(doubted_at) = self.totals.doubted_at else {
            return Ok(false);
        };
        let in_doubt = "WHERE status = 'open' AND created_at <= $1 LIMIT 1";
        let found = sql::select::<Invoice>(&mut self.db, in_doubt, &[doubted_at.into()]).await?;
        Ok(!found.is_empty() || self.awaits_instances())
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
    /// The totals, and what earlier reads have shown.
    pub async fn progress(&self) -> Result<(Totals, Progress), Error> {
        let mut write = self.write().await?;
        let progress = progress(&mut write.db, &write.totals.clone()).await?;
        let totals = write.totals.clone();
        write.rollback().await?;
        Ok((totals, progress))
    }

    /// What the reads so far have shown, without waiting for a write.
    pub async fn last_progress(&self) -> Result<Progress, Error> {
        let totals = self.totals().await?;
        progress(&mut *self.readers.acquire().await?, &totals).await
    }

    /// Notes the marks of a read that began after the opening balance was set.
    pub async fn mark_opening(&self, reckoning: &Reckoning) -> Result<(), Error> {
        let mut write = self.write().await?;
        let mut kept = progress(&mut write.db, &write.totals.clone()).await?;
        kept.reopen(&write.totals, Marks::default());
        kept.add_opening_marks(reckoning);
        if self.is_new && write.totals.payments == 0 {
            let credited = reckoning.balance.counters.credited;
            kept.unplaced.before_start = credited.saturating_sub(write.totals.opening_balance);
        }
        keep(&mut write.db, &kept).await?;
        write.commit().await
    }

    /// A page of the payments that come after the one whose `first_number` this is.
    pub async fn payments_after(&self, number: u64) -> Result<Vec<Payment>, Error> {
        let after = "WHERE first_number > $1 ORDER BY first_number LIMIT 4096";
        self.select(after, &[number.into()]).await
    }

    /// Of the invoices and deposit links that `payments` name, those that were made by `time`.
    pub async fn named_by(
        &self,
        payments: &[Payment],
        time: Millis,
    ) -> Result<HashSet<Reference>, Error> {
        let references: Vec<_> = payments.iter().map(|payment| payment.reference).collect();
        let invoices = self.find::<Invoice>(&references).await?;
        let links = self.find::<DepositLink>(&references).await?;
        let invoices = invoices.iter().map(|it| (it.id, it.created_at));
        let all = invoices.chain(links.iter().map(|it| (it.id, it.created_at)));
        Ok(all.filter(|it| it.1 <= time).map(|it| it.0).collect())
    }

    /// Notes what `comparison` shows, unless the books have been restored or compared since it began. Says whether
    /// invoices may be judged by it.
    pub async fn reconcile(&self, comparison: &Comparison) -> Result<bool, Error> {
        let (before, mut next) = (&comparison.before, comparison.progress.clone());
        let mut write = self.write().await?;
        let round = progress(&mut write.db, before).await?.round;
        if write.totals.era != before.era || round != next.round {
            write.rollback().await?;
            return Ok(false);
        }

        // The books cannot truly explain more than was credited. If they seem to, the feed has shown payments
        // that the opening balance already held, and that surplus would hide a later loss.
        let has_shrunk = Some(comparison.credited) < noted(&mut write.db, CREDITED).await?;
        let totals = &mut write.totals;
        let surplus = comparison.lack.at_most.min(0).unsigned_abs();
        let counted_twice = (before.counted_twice + surplus).min(totals.opening_balance);
        // Or else the ledger has gone back.
        let has_gone_back = surplus > 0 && (has_shrunk || next.exceeds_ledger);
        next.exceeds_ledger = has_gone_back
            || counted_twice < before.counted_twice + surplus
            || !next.lost.is_empty();
        // The read that first shows that proves nothing else. The next asks which payments are lost.
        let is_valid = comparison.progress.exceeds_ledger || !next.exceeds_ledger;
        // An old payment that leaves no surplus is covering one that the books lack. The next read reports that.
        let proved_old = next.proved_old.min(totals.opening_balance);
        let is_covering = proved_old > counted_twice;
        let counted_twice = counted_twice.max(proved_old);
        if is_valid && !comparison.is_blind() && comparison.missing() == 0 && !is_covering {
            next.whole_at = comparison.began;
            write.note_whole_under_committee().await?;
        }
        let totals = &mut write.totals;
        if counted_twice > totals.counted_twice && !has_gone_back {
            totals.counted_twice = counted_twice;
            write.entry.opening = Some(Opening::of(totals));
        }

        if totals.opening_balance > 0 {
            write.date_old_payments().await?;
        }

        if is_valid {
            write.judge_reboot(comparison).await?;
        }
        write.note_whole(comparison.began).await?;
        let totals = &mut write.totals;
        let is_news = comparison.missing() > totals.missing;
        if is_valid {
            totals.missing = comparison.missing();
            totals.reconciled_at = Some(comparison.began);
        }
        if comparison.raises_doubt || comparison.is_blind() || !is_valid {
            write.doubt().await?;
        } else if comparison.most_lacking() == 0 && totals.doubted_at == before.doubted_at {
            totals.doubted_at = None;
        }
        if is_news {
            write.tell(Kind::PaymentMissing, &write.totals.clone());
        }

        // Suspects matter only to the invoices that were open when they came.
        if !write.has_invoice_in_doubt().await? {
            if comparison.may_be_covered() {
                next.reopen(&write.totals, comparison.marks.clone());
            }
            next.suspects.clear();
            next.old = write.totals.counted_twice;
        }
        next.round += 1;
        keep(&mut write.db, &next).await?;
        note(&mut write.db, CREDITED, comparison.credited).await?;
        write.commit().await?;
        Ok(is_valid)
    }

    /// What the account had been credited, by the last read that was compared with the books.
    pub async fn last_credited(&self) -> Result<Option<u128>, Error> {
        noted(&mut *self.readers.acquire().await?, CREDITED).await
    }

    /// Whether any open invoice's deadline has passed by `time`.
    pub async fn has_overdue_invoice(&self, time: Millis) -> Result<bool, Error> {
        let any = "WHERE status = 'open' AND expires_at < $1 LIMIT 1";
        Ok(!self
            .select::<Invoice>(any, &[time.into()])
            .await?
            .is_empty())
    }

    /// Expires or holds each open invoice whose deadline had passed by `time`, which is before the read began.
    pub async fn close_overdue_invoices(
        &self,
        comparison: &Comparison,
        time: Millis,
    ) -> Result<(), Error> {
        let totals = self.totals().await?;
        let mut after = (0, String::new());
        loop {
            let values = [time.into(), after.0.into(), after.1.into()];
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
        if write.awaits_instances() || write.totals.era != comparison.before.era {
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
