//! How far `refund_late` has followed the events.

use super::{Books, sql};
use crate::{Error, now, records::HistoryCursor};
use lantern_protocol::Millis;

/// Its name among the cursors.
const NAME: &str = "late refunds";

impl Books {
    /// When it was set, and the number of the last event that was looked at. It begins with the newest.
    pub async fn late_refunds_reached(&self) -> Result<(Millis, u64), Error> {
        let stored = self.find::<HistoryCursor>(&[NAME]).await?.pop();
        if let Some(reached) = stored.and_then(|stored| serde_json::from_str(&stored.cursor).ok()) {
            return Ok(reached);
        }
        let since = now();
        let newest = self
            .count("SELECT coalesce(max(number), 0) FROM events")
            .await? as u64;
        self.note_late_refunds(since, newest).await?;
        Ok((since, newest))
    }

    pub async fn note_late_refunds(&self, since: Millis, number: u64) -> Result<(), Error> {
        let row = HistoryCursor {
            id: NAME.into(),
            cursor: format!("[{since},{number}]"),
        };
        let mut write = self.write().await?;
        sql::put(&mut write.db, &[row]).await?;
        write.commit().await
    }

    pub async fn forget_late_refunds(&self) -> Result<(), Error> {
        if self.find::<HistoryCursor>(&[NAME]).await?.is_empty() {
            return Ok(());
        }
        let mut write = self.write().await?;
        sql::delete::<HistoryCursor>(&mut write.db, &[NAME]).await?;
        write.commit().await
    }
}
