//! How far `refund_late` has followed the events.

use super::{
    Books, Write,
    lane_notes::{note, store},
    sql,
};
use crate::Error;
use lantern_protocol::Millis;

/// Its name among the cursors.
const NAME: &str = "late refunds";

/// When it was last set or unset, and if it is set, the number of the last event that was looked at.
type Reached = (Millis, Option<u64>);

impl Books {
    /// Notes whether it `is_set`, in the send log too. If that is news, it begins with the newest event.
    pub async fn set_late_refunds(&self, is_set: bool) -> Result<(), Error> {
        if !is_set && self.late_refunds_reached().await?.1.is_none() {
            return Ok(());
        }
        let mut write = self.write().await?;
        let (mut since, after): Reached = note(&mut write.db, NAME).await?;
        if after.is_some() != is_set {
            since = write.now.max(since + 1);
            let newest = "SELECT coalesce(max(number), 0) FROM events";
            let newest = sql::count(&mut write.db, newest).await?;
            store(&mut write.db, NAME, &(since, is_set.then_some(newest))).await?;
        }
        write.entry.refund_late = Some((since, is_set));
        write.commit().await
    }

    pub async fn late_refunds_reached(&self) -> Result<Reached, Error> {
        note(&mut *self.readers.acquire().await?, NAME).await
    }

    /// Moves on from `before` to the event with `number`, unless a restore has come between.
    pub async fn note_late_refunds(&self, before: Reached, number: u64) -> Result<(), Error> {
        let mut write = self.write().await?;
        if note::<Reached>(&mut write.db, NAME).await? == before {
            store(&mut write.db, NAME, &(before.0, number)).await?;
        }
        write.commit().await
    }
}

impl Write<'_> {
    /// Brings back a change of the setting that the books had forgotten. Every event is then looked at again.
    pub(super) async fn restore_late_refunds(
        &mut self,
        since: Millis,
        is_set: bool,
    ) -> Result<(), Error> {
        if note::<Reached>(&mut self.db, NAME).await?.0 < since {
            store(&mut self.db, NAME, &(since, is_set.then_some(0))).await?;
        }
        Ok(())
    }
}
