//! What has used the daily limit within the last 24 hours. The calendar's day alone would let a stolen key take the limit
//! twice around midnight.

use super::{
    lane_notes::{note, store},
    sql,
};
use crate::{Error, Payout, PayoutKind, PayoutStatus, records::HistoryCursor};
use lantern_protocol::Millis;
use sqlx::AnyConnection;
use std::collections::BTreeMap;

pub const DAY_MS: u64 = 24 * 3600 * 1000;

/// Its name among the cursors.
const NAME: &str = "spent lately";

/// Payouts are summed in spans of this length, so each counts for up to that much longer than a day.
const SPAN_MS: u64 = 10 * 60 * 1000;

const EARLIER: &str = "WHERE (position, created_at, id) < ($1, $2, $3) \
    ORDER BY position DESC, created_at DESC, id DESC LIMIT 4096";

pub(super) struct Window {
    /// Whether the books had none, so that it was summed from the payouts.
    pub is_new: bool,
    /// The first span that counts.
    first: u64,
    sums: BTreeMap<u64, u128>,
}

impl Window {
    pub async fn read(db: &mut AnyConnection, now: Millis) -> Result<Self, Error> {
        let first = now.saturating_sub(DAY_MS) / SPAN_MS;
        let kept: Option<BTreeMap<u64, u128>> = note(db, NAME).await?;
        let mut window = Self {
            is_new: kept.is_none(),
            first,
            sums: kept.unwrap_or_default().split_off(&first),
        };
        if window.is_new {
            window.fill(db).await?;
        }
        Ok(window)
    }

    /// Adds the payouts from the newest back, until a whole page is too old.
    async fn fill(&mut self, db: &mut AnyConnection) -> Result<(), Error> {
        let mut place = [u64::MAX.into(), u64::MAX.into(), "".into()];
        loop {
            let page: Vec<Payout> = sql::select(db, EARLIER, &place).await?;
            let counts = page.iter().any(|it| it.created_at / SPAN_MS >= self.first);
            let Some(last) = page.last().filter(|_| counts) else {
                return Ok(());
            };
            let id = last.id.to_string();
            place = [last.position.into(), last.created_at.into(), id.into()];
            for payout in &page {
                self.add(payout.created_at, limited(payout).into());
            }
        }
    }

    /// Deletes it, since nothing keeps it true while there is no limit.
    pub async fn forget(db: &mut AnyConnection) -> Result<(), Error> {
        Ok(sql::delete::<HistoryCursor>(db, &[NAME]).await?)
    }

    pub async fn store(&self, db: &mut AnyConnection) -> Result<(), Error> {
        store(db, NAME, &self.sums).await
    }

    pub fn sum(&self) -> u128 {
        self.sums.values().sum()
    }

    /// Changes the sum of what was asked for at `time`.
    pub fn add(&mut self, time: Millis, amount: i128) {
        if time / SPAN_MS >= self.first {
            let sum = self.sums.entry(time / SPAN_MS).or_default();
            *sum = sum.saturating_add_signed(amount);
        }
    }
}

/// How much of a day's limit `payout` uses.
pub(super) fn limited(payout: &Payout) -> u64 {
    let counts = payout.approved_by.is_none()
        && !matches!(
            payout.kind,
            PayoutKind::Sweep | PayoutKind::WrittenOff | PayoutKind::Upkeep
        )
        && !matches!(
            payout.status,
            PayoutStatus::AwaitingApproval | PayoutStatus::Cancelling | PayoutStatus::Cancelled
        );
    if counts { payout.amount } else { 0 }
}
