//! How far `refund_late` has followed the events.

use super::{Books, sql};
use crate::{Error, records::HistoryCursor};

/// Its name among the cursors.
const NAME: &str = "late refunds";

impl Books {
    /// The number of the last event that was looked at. It begins with the newest.
    pub async fn late_refunds_reached(&self) -> Result<u64, Error> {
        let stored = self.find::<HistoryCursor>(&[NAME]).await?.pop();
        if let Some(number) = stored.and_then(|stored| stored.cursor.parse().ok()) {
            return Ok(number);
        }
        let newest = self
            .count("SELECT coalesce(max(number), 0) FROM events")
            .await? as u64;
        self.note_late_refunds(newest).await?;
        Ok(newest)
    }

    pub async fn note_late_refunds(&self, number: u64) -> Result<(), Error> {
        let row = HistoryCursor {
            id: NAME.into(),
            cursor: number.to_string(),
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
