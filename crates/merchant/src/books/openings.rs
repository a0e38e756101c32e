//! What the opening balance has added to the books' balance, over time.
//!
//! That falls when a feed shows a payment which it held, and rises when a search is given up. Each change is dated as a
//! payment is, so that it changes no period which a statement has given out.

use super::{Books, Write, sql};
use crate::{
    Error,
    records::{HistoryCursor, Payment},
};
use lantern_protocol::Millis;
use sqlx::AnyConnection;

/// Each is a mark with this name and its time. Its value is one more than the sum, since a mark of zero is none.
const PREFIX: &str = "opening at ";

/// From `since` on, the opening balance had `sum` that was not among the payments.
#[derive(Clone, Copy, Default)]
pub struct Unlisted {
    pub since: Millis,
    pub sum: u128,
}

fn name(time: Millis) -> String {
    format!("{PREFIX}{time:020}")
}

async fn all(db: &mut AnyConnection) -> Result<Vec<Unlisted>, Error> {
    let between = "WHERE id >= $1 AND id <= $2 ORDER BY id";
    let ends = [0, Millis::MAX].map(|time| name(time).into());
    let parse = |mark: &HistoryCursor| {
        let since = mark.id.strip_prefix(PREFIX)?.parse().ok()?;
        let sum = mark.cursor.parse::<u128>().ok()?.checked_sub(1)?;
        Some(Unlisted { since, sum })
    };
    let marks = sql::select(db, between, &ends).await?;
    Ok(marks.iter().filter_map(parse).collect())
}

impl Books {
    /// Each change, in order. Before the first, the sum was zero.
    pub async fn openings(&self) -> Result<Vec<Unlisted>, Error> {
        all(&mut *self.readers.acquire().await?).await
    }
}

impl Write<'_> {
    /// Dates the opening balance that the books were made with. Older books have always shown theirs from the beginning.
    pub(super) async fn date_first_opening(&mut self) -> Result<(), Error> {
        if all(&mut self.db).await?.is_empty() {
            let is_new = self.books.is_new && self.totals.payments == 0;
            let time = (self.books.clock.checked(self.now))
                .unwrap_or(self.now.min(self.books.config.init_at.unwrap_or(self.now)));
            self.date_opening(if is_new { time } else { 0 }).await?;
        }
        Ok(())
    }

    /// Dates what a read has shown to be counted twice by the latest payment that may be old.
    pub(super) async fn date_old_payments(&mut self) -> Result<(), Error> {
        if self.change_of_opening().await?.is_none() {
            return Ok(());
        }
        let unnamed = "WHERE invoice IS NULL AND customer IS NULL ORDER BY number DESC LIMIT 1";
        let latest = sql::select::<Payment>(&mut self.db, unnamed, &[]).await?;
        let time = latest
            .first()
            .map_or(self.checked_now(), |it| it.created_at);
        self.date_opening(time.max(1)).await
    }

    /// Notes any change, at `time` or as soon after as it can be.
    pub(super) async fn date_opening(&mut self, time: Millis) -> Result<(), Error> {
        let Some(Unlisted { since, sum }) = self.change_of_opening().await? else {
            return Ok(());
        };
        let time = match time {
            0 => 0,
            _ => time.max(since).max(self.closed_until().await?),
        };
        self.raise(&name(time), sum.saturating_add(1)).await
    }

    /// The present sum, if that is news, and the first time that it could be given.
    async fn change_of_opening(&mut self) -> Result<Option<Unlisted>, Error> {
        // An instance that is awaited may have noted it.
        if self.awaits_instances() {
            return Ok(None);
        }
        let sum = self.totals.opening_balance - self.totals.counted_twice;
        let last = all(&mut self.db).await?.pop().unwrap_or_default();
        let since = last.since + 1;
        Ok((sum != last.sum).then_some(Unlisted { since, sum }))
    }
}
