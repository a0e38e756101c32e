//! The part of a statement that is neither a payment nor a payout: what the account had done before the books.

use super::Dated;
use crate::{Error, Merchant, books::Unlisted, now, reconcile::checked_totals, timestamp};
use lantern_protocol::Millis;
use std::{collections::BTreeMap, time::Duration};

/// How long a balance waits for a quorum read.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Opening {
    /// What it adds to the balance, and when. At the time zero is what has no date.
    changes: BTreeMap<Millis, i128>,
    /// When the books were made, or zero for older ones.
    made_at: Millis,
    /// Until then the account sent transfers of which the books have only the sum.
    unknown_until: Millis,
}

impl Opening {
    /// It comes with the number of the last payment that it is true of. A later one may be a part of it, so if it
    /// `is_for_balance`, that takes a read.
    pub async fn of(
        merchant: &Merchant,
        dated: Dated,
        is_for_balance: bool,
    ) -> Result<(Self, u64), Error> {
        let books = &merchant.books;
        let mut history = books.openings().await?;
        let made_at = history.first().map_or(0, |it| it.since);
        if matches!(dated, Dated::Made) {
            history.clear();
        }

        let mut last = i64::MAX as u64;
        if is_for_balance {
            let (totals, is_exact) = checked_totals(merchant, READ_TIMEOUT).await?;
            is_exact.then_some(()).ok_or(Error::CatchingUp)?;
            last = totals.last_payment_number();
            let since = match dated {
                Dated::Made => 0,
                Dated::Recorded => now().max(history.last().map_or(0, |it| it.since)),
            };
            let sum = totals.opening_balance - totals.counted_twice;
            history.push(Unlisted { since, sum });
        }

        let (mut changes, mut before) = (BTreeMap::new(), 0);
        for Unlisted { since, sum } in history {
            *changes.entry(since).or_default() += sum as i128 - before;
            before = sum as i128;
        }
        let spent = books.standing().await?.treasury.opening_spent;
        let spent_by = match made_at {
            0 => merchant.config.init_at.unwrap_or(0),
            _ => made_at,
        };
        *changes.entry(spent_by).or_default() -= spent as i128;
        changes.retain(|_, change| *change != 0);

        let has_no_past = spent == 0 || (matches!(dated, Dated::Recorded) && made_at > 0);
        let unknown_until = if has_no_past { 0 } else { spent_by };
        let made_at = if matches!(dated, Dated::Made) {
            0
        } else {
            made_at
        };
        Ok((
            Self {
                changes,
                made_at,
                unknown_until,
            },
            last,
        ))
    }

    /// Refuses to give a balance at any of `times` that the books cannot know.
    pub fn check_known(&self, times: &[i64]) -> Result<(), Error> {
        if !times
            .iter()
            .any(|time| (1..=self.unknown_until as i64).contains(time))
        {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "The books have no balances until {}, since the account had sent money before then. Choose a later period.",
            timestamp(self.unknown_until)
        )))
    }

    /// Its part of a period's opening balance, and its lines within that period. A period with no start opens with
    /// what the books were made with.
    pub fn split(self, from: Millis, until: i64) -> (i128, Vec<(Millis, i128)>) {
        let start = if from == 0 { self.made_at + 1 } else { from };
        let changes = self.changes.into_iter().filter(|it| (it.0 as i64) < until);
        let (before, within): (Vec<_>, _) = changes.partition(|it| it.0 < start);
        (before.iter().map(|it| it.1).sum(), within)
    }
}
