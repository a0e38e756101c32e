//! Twins: discovered transfers that may have paid a payout already.

use super::{lane_notes::rival_payouts, sql};
use crate::{Error, Payout, PayoutStatus};
use sqlx::AnyConnection;
use std::collections::BTreeSet;

/// The discovered payouts, and the rivals that may become such, that share a reference with any of `due`.
///
/// One whose reference is an id has that payout's own transfer, if the payout held another slot when it was found.
pub(super) async fn discovered_like(
    db: &mut AnyConnection,
    due: &[Payout],
) -> Result<Vec<Payout>, Error> {
    let references: Vec<_> = due.iter().map(|payout| payout.reference).collect();
    let mut like = sql::find(db, "kind = 'discovered' AND reference", &references).await?;
    if !due.is_empty() {
        let references: BTreeSet<_> = references.into_iter().collect();
        like.extend(
            rival_payouts(db)
                .await?
                .into_iter()
                .filter(|rival| references.contains(&rival.reference)),
        );
    }
    Ok(like)
}

/// The discovered payout that may have paid `payout`, if that is unsigned and there is one.
pub(super) async fn twin_of(
    db: &mut AnyConnection,
    payout: &Payout,
) -> Result<Option<Payout>, Error> {
    let discovered = discovered_like(db, std::slice::from_ref(payout)).await?;
    let is_waiting = payout.is_cancellable() || payout.status == PayoutStatus::Cancelling;
    let is_twin = |twin: &Payout| is_waiting && may_have_paid(twin, payout);
    Ok(discovered.into_iter().find(is_twin))
}

/// Whether `discovered` could be the transfer of `payout`, and nobody has resolved that it is not. A
/// transfer with a reference of the caller's choice does not say which request it paid.
pub(super) fn may_have_paid(discovered: &Payout, payout: &Payout) -> bool {
    // To ask for a cancellation resolves nothing.
    let is_unresolved = payout.status == PayoutStatus::Cancelling && payout.vouched_as.is_none();
    // Two call-offs do no harm.
    !payout.is_own_unit()
        && discovered.sequence.is_some()
        && discovered.reference == payout.reference
        && discovered.recipient == payout.recipient
        && discovered.amount == payout.amount
        && (is_unresolved || discovered.sequence >= payout.resolved_below)
}
