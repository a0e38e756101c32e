//! Whether the leader's wallet has a payment by hand in the next slot, which only its owner can finish or cancel.

use super::{
    Books,
    lane_notes::{note, store},
};
use crate::Error;

/// Its name among the cursors.
const NAME: &str = "waits for its owner";

impl Books {
    pub async fn waits_for_owner(&self) -> Result<bool, Error> {
        note(&mut *self.readers.acquire().await?, NAME).await
    }

    pub async fn note_wait_for_owner(&self, waits: bool) -> Result<(), Error> {
        if self.waits_for_owner().await? == waits {
            return Ok(());
        }
        let mut write = self.write().await?;
        store(&mut write.db, NAME, &waits).await?;
        write.commit().await
    }
}
