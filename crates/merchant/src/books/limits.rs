//! What has used the daily limit within the last 24 hours. The calendar's day alone would let a stolen key take the limit
//! twice around midnight.

use super::{
    DAY_MS,
    lane_notes::{note, store},
};
use crate::Error;
use lantern_protocol::Millis;
use sqlx::AnyConnection;
use std::collections::BTreeMap;

/// Its name among the cursors.
const NAME: &str = "spent lately";

/// Payouts are summed in spans of this length, so each counts for up to that much longer than a day.
const SPAN_MS: u64 = 10 * 60 * 1000;

pub(super) struct Window {
    /// The first span that counts.
    first: u64,
    sums: BTreeMap<u64, u128>,
}

impl Window {
    pub async fn read(db: &mut AnyConnection, now: Millis) -> Result<Self, Error> {
        let first = now.saturating_sub(DAY_MS) / SPAN_MS;
        let mut sums: BTreeMap<u64, u128> = note(db, NAME).await?;
        Ok(Self {
            first,
            sums: sums.split_off(&first),
        })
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
