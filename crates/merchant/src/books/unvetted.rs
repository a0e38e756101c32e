//! Payouts that were taken while no quorum said whether their recipients are frozen, or open. None is signed until one has.
//!
//! A second key may approve a payout to a frozen account. But validators refuse one that is too little to open its account, and
//! it would hold its slot for ever. So that question is a field of its own, which **only a quorum's answer clears.**

use super::Books;
use crate::{Error, Payout, PayoutStatus};
use lantern_protocol::Reference;

/// The problem of such a payout, which is `unsigned`.
pub const UNVETTED: &str = "no quorum has said yet whether its recipient's account is frozen";

/// That of one which is too little, while no quorum has answered.
const UNREAD: &str = "no quorum has said yet whether its recipient's account is open";

/// That of one which is too little for a new account.
const UNOPENED: &str = "its recipient is a new account, which takes more to open: cancel it, or approve it once that is open";

/// What a quorum has said of a recipient.
#[derive(Clone, Copy)]
pub struct Recipient {
    pub warning: Option<&'static str>,
    /// Whether it has ever been paid, if that was read.
    pub is_open: Option<bool>,
}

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

    /// Has it wait for a read of its recipient, if that may be unopened, and nothing else holds it up.
    pub(super) fn wait_if_unopened(&mut self) {
        if self.unopened_since.is_some() && self.status == PayoutStatus::Unsigned {
            self.problem = Some(UNREAD.into());
        }
    }

    /// What `recipient` makes of it, if that says enough.
    fn vetted(&self, recipient: Recipient) -> Option<Self> {
        if self.unopened_since.is_some() && !recipient.is_open? {
            return Some(self.warned(Some(UNOPENED)));
        }
        (recipient.warning != Some(UNVETTED)).then(|| Self {
            unopened_since: None,
            ..self.warned(recipient.warning)
        })
    }
}

impl Books {
    /// Gives each payout the warning about its recipient, if it still waits for that.
    pub async fn note_vetted(&self, verdicts: &[(Reference, Recipient)]) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        let ids: Vec<_> = verdicts.iter().map(|&(id, _)| id).collect();
        let mut found = write.by_id(&ids).await?;
        found.retain(|_, it| matches!(it.problem.as_deref(), Some(UNVETTED | UNREAD)));
        for (id, recipient) in verdicts {
            if let Some(payout) = found.get(id)
                && let Some(vetted) = payout.vetted(*recipient)
            {
                write.save(Some(payout), vetted);
            }
        }
        write.commit().await
    }
}
