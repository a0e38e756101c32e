//! Whether a statement's period can be given.

use super::Dated;
use crate::{Error, Merchant, answers::patiently, now};
use lantern_protocol::Millis;
use std::time::Duration;
use tokio::time::sleep;

/// Makes sure that the period can be given, and if it is `Recorded` and has ended, that it will never change. Gives the
/// count of check-ins for which that holds.
pub async fn prepare(
    merchant: &Merchant,
    from: Millis,
    until: i64,
    dated: Dated,
) -> Result<u64, Error> {
    let until = Millis::try_from(until).unwrap_or(0);
    prepare_end(merchant, until, dated).await?;
    let check_ins = merchant.books.check_ins();
    if matches!(dated, Dated::Recorded) {
        // A statement that was given no end is in no gap.
        let ends = Vec::from_iter(
            [from, until]
                .into_iter()
                .filter(|&it| it < i64::MAX as Millis),
        );
        patiently(|| merchant.books.check_remembered(&ends)).await?;
    }
    Ok(check_ins)
}

async fn prepare_end(merchant: &Merchant, until: Millis, dated: Dated) -> Result<(), Error> {
    // This machine's clock may be a little slow, so a period that it would soon end is waited for.
    let has_ended = merchant.books.clock.may_have_reached(until);
    if has_ended && merchant.books.clock.is_wrong() {
        return Err(Error::ClockWrong);
    }
    if has_ended && until > now() {
        sleep(Duration::from_millis(until.saturating_sub(now()) + 1)).await;
    }
    let is_final = has_ended && matches!(dated, Dated::Recorded);
    if !is_final {
        return patiently(|| check_reconciled(merchant, until)).await;
    }
    // Only a read tells which of its payments the opening balance held.
    let totals = merchant.books.totals().await?;
    if totals.counted_twice < totals.opening_balance {
        let check = || async {
            let is_compared = merchant.books.totals().await?.reconciled_at >= Some(until);
            is_compared.then_some(()).ok_or(Error::CatchingUp)
        };
        patiently(check).await?;
    }
    patiently(|| merchant.books.close_period(until)).await
}

/// Refuses a period that has ended until the books have been compared with a quorum since. After an outage they may not
/// yet hold its last payments. While some are missing, it refuses any period that they may be in.
async fn check_reconciled(merchant: &Merchant, until: Millis) -> Result<(), Error> {
    let totals = merchant.books.totals().await?;
    let is_known = match totals.missing {
        0 => until > now() || totals.reconciled_at >= Some(until),
        _ => merchant.books.last_progress().await?.whole_at >= until,
    };
    is_known.then_some(()).ok_or(Error::CatchingUp)
}
