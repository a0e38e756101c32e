//! Whether the leader's wallet has a payment by hand in the next slot, which only its owner can finish or cancel.

use super::{
    Books,
    lane_notes::{note, store},
};
use crate::{Error, Payout, PayoutStatus};

/// Its name among the cursors.
const NAME: &str = "waits for its owner";

impl Books {
    pub async fn waits_for_owner(&self) -> Result<bool, Error> {
        note(&mut *self.readers.acquire().await?, NAME).await
    }

    /// Gives that as the problem of those of `payouts` that it holds up. It is only for showing, and is never stored.
    pub async fn explain_wait(&self, payouts: &mut [Payout]) -> Result<(), Error> {
        let is_due = |it: &&mut Payout| it.status == PayoutStatus::Unsigned && it.problem.is_none();
        let due = Vec::from_iter(payouts.iter_mut().filter(is_due));
        if !due.is_empty() && self.waits_for_owner().await? {
            for payout in due {
                payout.problem =
                    Some("a payment by hand must first be finished or cancelled".into());
            }
        }
        Ok(())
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
