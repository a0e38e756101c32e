//! Payouts that were taken while no quorum said whether their recipients are frozen. None is signed until one has.

use super::Books;
use crate::{Error, Payout, PayoutStatus};
use lantern_protocol::Reference;

/// The problem of such a payout, which is `unsigned`.
pub const UNVETTED: &str = "no quorum has said yet whether its recipient's account is frozen";

/// Picks a page of them, after the time `$1` and the id `$2`.
pub const UNVETTED_PAGE: &str = "WHERE confirmed_at IS NULL AND status = 'unsigned' AND problem LIKE 'no quorum%' \
    AND (created_at, id) > ($1, $2) ORDER BY created_at, id LIMIT 1000";

impl Payout {
    /// A copy that waits for whatever `warning` about its recipient calls for.
    pub(crate) fn warned(&self, warning: Option<&str>) -> Self {
        match warning {
            None => self.moved_to(PayoutStatus::Unsigned),
            Some(UNVETTED) => self.held_in(PayoutStatus::Unsigned, UNVETTED),
            Some(warning) => self.held_in(PayoutStatus::AwaitingApproval, warning),
        }
    }
}

impl Books {
    /// Gives each payout the warning about its recipient, if it still waits for that.
    pub async fn note_vetted(&self, verdicts: &[(Reference, Option<&str>)]) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        let ids: Vec<_> = verdicts.iter().map(|&(id, _)| id).collect();
        let mut found = write.by_id(&ids).await?;
        found.retain(|_, it| it.problem.as_deref() == Some(UNVETTED));
        for (id, warning) in verdicts {
            if let Some(payout) = found.get(id).filter(|_| *warning != Some(UNVETTED)) {
                write.save(Some(payout), payout.warned(*warning));
            }
        }
        write.commit().await
    }
}
