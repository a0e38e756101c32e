//! **Nothing is recorded in a period that a statement has given out,** whatever a clock says, and however long a write takes.
//!
//! A loss can take lines of such a period, and they are then recorded again, later. So **no period is given that begins or
//! ends in a *gap*:** between the last time that the books are known to have been whole, and the loss.

use super::{
    Books, Write,
    lane_notes::{note, store},
};
use crate::{Error, records::HistoryCursor};
use lantern_protocol::Millis;

/// The mark for the end of the latest such period.
const CLOSED: &str = "closed until";

/// The note of a time before which the books hold all that any instance recorded. It is in no log, so it goes back with them.
const WHOLE: &str = "recorded until";

/// The mark for the end of the gap that began at `since`.
fn gap(since: Millis) -> String {
    format!("{GAP}{since:020}")
}

const GAP: &str = "gap since ";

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

    /// Refuses a period with these `ends`, if one is in a gap.
    pub async fn check_remembered(&self, ends: [Millis; 2]) -> Result<(), Error> {
        let between = "WHERE id >= $1 AND id <= $2";
        let names = [0, Millis::MAX].map(|time| gap(time).into());
        let marks: Vec<HistoryCursor> = self.select(between, &names).await?;
        let parse = |mark: &HistoryCursor| {
            Some((
                mark.id.strip_prefix(GAP)?.parse().ok()?,
                mark.cursor.parse().ok()?,
            ))
        };
        let possible = self.loss().await?.and_then(|loss| loss.possible_gap());
        let mut gaps = marks.iter().filter_map(parse).chain(possible);
        match gaps.find(|&(since, until)| ends.iter().any(|&end| since < end && end <= until)) {
            Some((since, until)) => Err(Error::PeriodForgotten(since, until)),
            None => Ok(()),
        }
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

    pub(super) async fn note_gap(&mut self, since: Millis, until: Millis) -> Result<(), Error> {
        self.raise(&gap(since), until.into()).await
    }

    /// Notes that the books may lack whatever was recorded since they were last whole. The clock may have gone back with them.
    pub(super) async fn note_gap_until_now(&mut self) -> Result<(), Error> {
        let since = self.whole_until().await?;
        let until = self.books.clock.later(self.now).unwrap_or(self.now);
        self.note_gap(since, until).await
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
