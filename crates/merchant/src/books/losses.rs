//! Saying "I do not know" once a send log has been lost, or may have been.
//!
//! What the books and the log have both forgotten cannot be brought back. But the service need not deny it. So it
//! notes the *loss*, which is certain if a witness showed it or an awaited instance was retired. A reboot, a copied log,
//! a transfer that no log remembers or a log that its tail has mended only makes it possible, and that ends when the operator resumes.

use super::{Books, Comparison, Write, doubts::MENDED, gaps::Gap, lane_notes::lane_of, sql};
use crate::{
    Error, Invoice, Payout, Status,
    clock::TOLERANCE,
    records::{HistoryCursor, Treasury},
};
use lantern_protocol::Millis;
use serde::{Deserialize, Serialize};
use sqlx::AnyConnection;

/// The name under which the books keep it, among the cursors.
const NAME: &str = "loss";

/// When the newest invoice was made, and the newest payout.
const NEWEST: [&str; 2] = [
    "SELECT coalesce(max(created_at), 0) FROM invoices",
    "SELECT coalesce(max(created_at), 0) FROM payouts",
];

/// The latest loss.
#[derive(Serialize, Deserialize)]
pub struct Loss {
    /// When it was noticed, and no earlier than any record then. Only older records can have gone back.
    noticed_at: Millis,
    /// The books lack nothing that was recorded before this time (`periods.rs`).
    #[serde(default)]
    whole_until: Millis,
    /// The first time since then that the network has confirmed (`gaps.rs`).
    #[serde(default)]
    dated_at: Option<Millis>,
    /// The lowest lane in which it may have taken a signature (`hidden.rs`).
    #[serde(default)]
    lane: u16,
    /// Whether it, or any before it, was certain.
    pub(super) is_certain: bool,
    /// Whether the books have since been proved to hold every payment.
    pub(super) is_reconciled: bool,
    /// Whether signing has been halted ever since. The treasury's reason cannot tell, since a later one replaces it.
    #[serde(default)]
    is_halted: bool,
    /// Whether the opening of a lane has been signed since, or fillers have begun.
    #[serde(default)]
    has_opening: bool,
    /// Whether only what another machine did can be lost. The ledger has every payout that has ended there.
    #[serde(skip)]
    is_elsewhere: bool,
}

impl Loss {
    pub(super) async fn read(db: &mut AnyConnection) -> Result<Option<Self>, Error> {
        let row = sql::find::<HistoryCursor>(db, "id", &[NAME]).await?.pop();
        Ok(row.and_then(|row| serde_json::from_str(&row.cursor).ok()))
    }

    async fn store(&self, db: &mut AnyConnection) -> Result<(), Error> {
        let cursor = serde_json::to_string(self).expect("a loss is plain JSON");
        let id = NAME.into();
        Ok(sql::put(db, &[HistoryCursor { id, cursor }]).await?)
    }

    fn gap(&self) -> Gap {
        // Nobody checked the clocks behind `noticed_at`, and one that is further ahead dates no line.
        let slack = TOLERANCE.as_millis() as Millis;
        let until = |dated: Millis| self.noticed_at.clamp(dated, dated.saturating_add(slack));
        Gap {
            since: self.whole_until,
            until: self.dated_at.map(until),
        }
    }

    /// When it may have taken lines of a statement. That outlasts the halt only if it is kept.
    pub(super) fn possible_gap(&self) -> Option<Gap> {
        (self.is_halted && !self.is_elsewhere).then(|| self.gap())
    }

    /// Whether it may have been shown as paid. One that is held already says that this is not known.
    pub fn may_have_reopened(&self, invoice: &Invoice) -> bool {
        self.finds_open(invoice) && invoice.hold.is_none()
    }

    /// Whether it is open, and older than a loss that may have taken payments of its.
    pub(super) fn finds_open(&self, invoice: &Invoice) -> bool {
        invoice.status == Status::Open
            && !self.is_reconciled
            && invoice.created_at <= self.noticed_at
    }

    /// Whether it may have been held, or cancelled by a release with no call-offs. By resuming, the operator says that it was not.
    pub fn may_have_revived(&self, payout: &Payout) -> bool {
        self.is_halted
            && !self.is_elsewhere
            && payout.is_cancellable()
            && payout.created_at <= self.noticed_at
    }
}

impl Books {
    /// The loss that answers must allow for, if there is one.
    pub async fn loss(&self) -> Result<Option<Loss>, Error> {
        let mut db = self.readers.acquire().await?;
        let Some(mut loss) = Loss::read(&mut db).await? else {
            return Ok(None);
        };
        let Treasury { halted, .. } = sql::only(&mut db).await?;
        loss.is_halted &= halted.is_some();
        loss.is_elsewhere = halted.as_deref() == Some(MENDED);
        Ok((loss.is_certain || loss.is_halted).then_some(loss))
    }

    /// Notes whether `comparison` has proved that the books hold every payment. Call this once it has expired invoices.
    pub async fn reconcile_loss(&self, comparison: &Comparison) -> Result<(), Error> {
        let is_due = |loss: &Loss| !loss.is_reconciled && comparison.most_lacking() == 0;
        let loss = Loss::read(&mut *self.readers.acquire().await?).await?;
        if !loss.as_ref().is_some_and(is_due) {
            return Ok(());
        }
        let mut write = self.write().await?;
        let is_current = write.totals.era == comparison.before.era && !write.awaits_instances();
        let Some(mut loss) = Loss::read(&mut write.db).await?.filter(|_| is_current) else {
            return write.rollback().await;
        };
        loss.is_reconciled = true;
        loss.store(&mut write.db).await?;
        write.commit().await
    }
}

impl Write<'_> {
    /// Notes a loss that `is_new`, or a certain one that the books have forgotten. The caller begins an era.
    pub(super) async fn note_loss(&mut self, is_new: bool, is_certain: bool) -> Result<(), Error> {
        let earlier = Loss::read(&mut self.db).await?;
        let was_certain = earlier.as_ref().is_some_and(|loss| loss.is_certain);
        if !is_new && (was_certain || !is_certain) {
            return Ok(());
        }
        // The clock may have gone back with the disk, or another instance's may be ahead.
        let mut noticed_at = self.now;
        for newest in NEWEST {
            noticed_at = noticed_at.max(sql::count(&mut self.db, newest).await? as Millis);
        }
        self.entry.is_loss |= is_new;
        let whole_until = match earlier.as_ref().filter(|loss| loss.is_halted) {
            Some(unended) => unended.whole_until,
            None => self.whole_until().await?,
        };
        let treasury: Treasury = sql::only(&mut self.db).await?;
        let last_signed = treasury
            .remembered_below
            .saturating_sub(1)
            .max(self.books.config.opening_sequence);
        let unended = earlier
            .as_ref()
            .filter(|loss| loss.is_halted && !loss.has_opening);
        let lane = lane_of(treasury.next_sequence.min(last_signed));
        let loss = Loss {
            lane: unended.map_or(lane, |loss| loss.lane.min(lane)),
            noticed_at,
            whole_until,
            dated_at: self.books.clock.agreed(self.now),
            is_certain: is_certain || was_certain,
            is_reconciled: false,
            is_elsewhere: false,
            has_opening: !is_new && earlier.as_ref().is_some_and(|loss| loss.has_opening),
            is_halted: is_new || earlier.is_some_and(|loss| loss.is_halted),
        };
        if is_new && is_certain {
            self.note_gap(loss.gap()).await?;
        }
        loss.store(&mut self.db).await
    }

    /// Notes that the table may have gone back together with the books, which nothing can show.
    pub(super) async fn note_unseen_restore(&mut self) -> Result<(), Error> {
        self.note_loss(true, false).await?;
        self.note_gap_until_now().await?;
        self.begin_era().await
    }

    /// Notes the first `time` since the loss that the network has confirmed.
    pub(super) async fn date_loss(&mut self, time: Millis) -> Result<(), Error> {
        let Some(mut loss) = Loss::read(&mut self.db).await? else {
            return Ok(());
        };
        loss.dated_at.get_or_insert(time);
        loss.store(&mut self.db).await
    }

    /// Has the gap of a possible loss outlast its halt, since the network has shown what the books had forgotten.
    pub(super) async fn keep_gap(&mut self) -> Result<(), Error> {
        match Loss::read(&mut self.db).await? {
            Some(loss) => self.note_gap(loss.gap()).await,
            None => Ok(()),
        }
    }

    /// Notes that a log has brought back a record that was made at `time`. The clock that noticed the loss may have
    /// been behind that.
    pub(super) async fn extend_loss(&mut self, time: Option<Millis>) -> Result<(), Error> {
        let is_earlier = |loss: &Loss| Some(loss.noticed_at) < time;
        let Some(mut loss) = Loss::read(&mut self.db).await?.filter(is_earlier) else {
            return Ok(());
        };
        loss.noticed_at = time.unwrap_or(loss.noticed_at);
        loss.store(&mut self.db).await
    }

    /// Whether a loss has been noted since the operator last resumed.
    pub(super) async fn is_halted_for_loss(&mut self) -> Result<bool, Error> {
        let loss = Loss::read(&mut self.db).await?;
        Ok(loss.is_some_and(|loss| loss.is_halted))
    }

    /// Whether that is so, and no opening has been signed since the loss.
    pub(super) async fn may_have_lost_signature(&mut self) -> Result<bool, Error> {
        let loss = Loss::read(&mut self.db).await?;
        Ok(loss.is_some_and(|loss| loss.is_halted && !loss.has_opening))
    }

    /// Notes that an opening has been signed, or that fillers begin, in books that have every slot below `next`. Nothing is
    /// paid until those have settled.
    pub(super) async fn note_fence(&mut self, next: u64) -> Result<(), Error> {
        let is_unfenced = |loss: &Loss| loss.is_halted && !loss.has_opening;
        let Some(mut loss) = Loss::read(&mut self.db).await?.filter(is_unfenced) else {
            return Ok(());
        };
        self.note_lost_signatures(loss.lane, next).await?;
        loss.has_opening = true;
        loss.store(&mut self.db).await
    }

    /// Notes that the operator has resumed.
    pub(super) async fn end_halt_for_loss(&mut self) -> Result<(), Error> {
        let Some(mut loss) = Loss::read(&mut self.db).await? else {
            return Ok(());
        };
        loss.is_halted = false;
        loss.store(&mut self.db).await
    }
}
