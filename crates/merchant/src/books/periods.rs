//! **Nothing is recorded in a period that a statement has given out,** whatever a clock says, and however long a write takes.

use super::{Books, Write, lane_notes::note};
use crate::Error;
use lantern_protocol::Millis;

/// The mark for the end of the latest such period.
const CLOSED: &str = "closed until";

impl Books {
    /// Closes the period that has ended at `until`.
    pub async fn close_period(&self, until: Millis) -> Result<(), Error> {
        self.raise(CLOSED, until.into()).await
    }
}

impl Write<'_> {
    /// The time at which this write records a payment, or confirms a payout.
    pub(super) async fn recording_time(&mut self) -> Result<Millis, Error> {
        Ok(self.now.max(self.closed_until().await?))
    }

    pub(super) async fn closed_until(&mut self) -> Result<Millis, Error> {
        note(&mut self.db, CLOSED).await
    }
}
