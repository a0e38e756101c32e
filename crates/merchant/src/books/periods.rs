//! **Nothing is recorded in a period that a statement has given out,** whatever a clock says, and however long a write takes.

use super::{Books, Write, lane_notes::note};
use crate::Error;
use lantern_protocol::Millis;

/// The mark for the end of the latest such period.
const CLOSED: &str = "closed until";

impl Books {
    /// Closes the period that has ended at `until`. This machine's clock alone does not show that it has.
    pub async fn close_period(&self, until: Millis) -> Result<(), Error> {
        if self.clock.offset().is_none() && self.mark(CLOSED).await? < until.into() {
            return Err(Error::CatchingUp);
        }
        self.raise(CLOSED, until.into()).await
    }
}

impl Write<'_> {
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
