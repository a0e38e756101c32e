//! **Nothing is recorded in a period that a statement has given out,** whatever a clock says, and however long a write takes.

use super::{
    Books, Write,
    lane_notes::{note, store},
};
use crate::Error;
use lantern_protocol::Millis;

/// The mark for the end of the latest such period.
const CLOSED: &str = "closed until";

/// The note of a time before which the books hold all that any instance recorded. It is in no log, so it goes back with them.
const WHOLE: &str = "recorded until";

impl Books {
    /// Closes the period that has ended at `until`. This machine's clock alone does not show that it has.
    pub async fn close_period(&self, until: Millis) -> Result<(), Error> {
        if self.clock.offset().is_none() && self.mark(CLOSED).await? < until.into() {
            return Err(Error::CatchingUp);
        }
        self.raise(CLOSED, until.into()).await?;
        if note::<Millis>(&mut *self.readers.acquire().await?, WHOLE).await? >= until {
            return Ok(());
        }
        let mut write = self.write().await?;
        write.note_whole(until).await?;
        write.commit().await
    }
}

impl Write<'_> {
    /// When a gap would begin, if a loss were noticed now.
    pub(super) async fn whole_until(&mut self) -> Result<Millis, Error> {
        let noted: Option<Millis> = note(&mut self.db, WHOLE).await?;
        Ok(noted.or(self.totals.reconciled_at).unwrap_or(0))
    }

    /// Notes that the books lack nothing that was recorded before `time`, unless an instance that is awaited may have it.
    pub(super) async fn note_whole(&mut self, time: Millis) -> Result<(), Error> {
        let time = if self.awaits_instances() {
            0
        } else {
            time.min(self.checked_now())
        };
        let time = time.max(self.whole_until().await?);
        store(&mut self.db, WHOLE, &time).await
    }

    /// A time that has surely come.
    pub(super) fn checked_now(&self) -> Millis {
        self.books.clock.checked(self.now).unwrap_or(0)
    }

    /// The time at which this write records a payment or confirms a payout, unless its receipt's is later. So whatever
    /// gateways say of the time, no line is dated before its receipt.
    pub(super) async fn recording_time(&mut self) -> Result<Millis, Error> {
        Ok(self.checked_now().max(self.closed_until().await?))
    }

    pub(super) async fn closed_until(&mut self) -> Result<Millis, Error> {
        note(&mut self.db, CLOSED).await
    }
}
