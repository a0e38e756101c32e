//! A loss can take lines of a period that a statement has given out, and they are then recorded again, later. So **no period is
//! given that begins or ends in a *gap*:** between the last time that the books are known to have been whole, and the loss.
//!
//! The clock may have gone back with the books, or be ahead. So **a gap is *open*, with no end, until the network has confirmed
//! the time.**

use super::{Books, Write, lane_notes::note, losses::Loss, reboots::Reboot, sql};
use crate::{Error, now, records::HistoryCursor};
use lantern_protocol::Millis;
use sqlx::AnyConnection;
use std::collections::BTreeMap;

/// How the marks begin that say when each gap ends.
const END: &str = "gap since ";

/// A gap is open while this mark of its is the higher. So marks that only rise can open and end it many times.
const OPEN: &str = "open gap since ";

/// A gap is none while this mark of its is as high as its end (`reboots.rs`).
const LIFTED: &str = "lifted gap since ";

fn mark(kind: &str, since: Millis) -> String {
    format!("{kind}{since:020}")
}

/// A time in which lines may have been recorded that the books have lost.
#[derive(Clone, Copy)]
pub(super) struct Gap {
    pub since: Millis,
    /// None while it is open.
    pub until: Option<Millis>,
}

impl Gap {
    fn is_open(&self) -> bool {
        self.until.is_none()
    }
}

/// Each mark of one `kind`, by when its gap began.
async fn marks(db: &mut AnyConnection, kind: &str) -> Result<BTreeMap<Millis, Millis>, Error> {
    let names = [0, Millis::MAX].map(|time| mark(kind, time).into());
    let rows: Vec<HistoryCursor> = sql::select(db, "WHERE id >= $1 AND id <= $2", &names).await?;
    let parse = |row: &HistoryCursor| {
        let since = row.id.strip_prefix(kind)?.parse().ok()?;
        Some((since, row.cursor.parse().ok()?))
    };
    Ok(rows.iter().filter_map(parse).collect())
}

/// The gaps that outlast a halt.
async fn kept(db: &mut AnyConnection) -> Result<Vec<Gap>, Error> {
    let (ends, open) = (marks(db, END).await?, marks(db, OPEN).await?);
    let gap = |(since, until)| Gap {
        since,
        until: (open.get(&since) <= Some(&until)).then_some(until),
    };
    let lifted = marks(db, LIFTED).await?;
    let stands = |gap: &Gap| gap.is_open() || lifted.get(&gap.since) < gap.until.as_ref();
    Ok(ends.into_iter().map(gap).filter(stands).collect())
}

impl Books {
    async fn gaps(&self) -> Result<Vec<Gap>, Error> {
        // First, since its gap may be kept at any moment, and its halt then ended.
        let possible = self.loss().await?.as_ref().and_then(Loss::possible_gap);
        let kept = kept(&mut *self.readers.acquire().await?).await?;
        Ok(kept.into_iter().chain(possible).collect())
    }

    /// Refuses a period with these `ends`, if one is in a gap, or may be.
    pub async fn check_remembered(&self, ends: &[Millis]) -> Result<(), Error> {
        self.end_gaps().await?;
        // First, since it ends when its gap is lifted.
        let reboot = Reboot::read(&mut *self.readers.acquire().await?).await?;
        for gap in self.gaps().await? {
            let may_be_lifted = reboot.as_ref().is_some_and(|it| it.since == gap.since);
            match (ends.iter().filter(|&&end| gap.since < end).min(), gap.until) {
                (Some(_), None) => return Err(Error::CatchingUp),
                (Some(&end), Some(until)) if end <= until && may_be_lifted => {
                    return Err(Error::CatchingUp);
                }
                (Some(&end), Some(until)) if end <= until => {
                    return Err(Error::PeriodForgotten(gap.since, until));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Ends each open gap now, if the clocks agree.
    pub async fn end_gaps(&self) -> Result<(), Error> {
        if self.clock.agreed(now()).is_none() || !self.gaps().await?.iter().any(Gap::is_open) {
            return Ok(());
        }
        let mut write = self.write().await?;
        let Some(time) = self.clock.agreed(write.now) else {
            return write.rollback().await;
        };
        for gap in kept(&mut write.db).await? {
            if gap.is_open() {
                let open = note(&mut write.db, &mark(OPEN, gap.since)).await?;
                write
                    .raise(&mark(END, gap.since), time.max(open).into())
                    .await?;
            }
        }
        write.date_loss(time).await?;
        write.commit().await
    }
}

impl Write<'_> {
    /// Keeps `gap` for good.
    pub(super) async fn note_gap(&mut self, gap: Gap) -> Result<(), Error> {
        let end = mark(END, gap.since);
        Reboot::forget(&mut self.db).await?;
        let lifted: Millis = note(&mut self.db, &mark(LIFTED, gap.since)).await?;
        let until = gap.until.unwrap_or(gap.since).max(lifted + 1);
        self.raise(&end, until.into()).await?;
        if gap.is_open() {
            let until: u128 = note(&mut self.db, &end).await?;
            self.raise(&mark(OPEN, gap.since), until + 1).await?;
        }
        Ok(())
    }

    pub(super) async fn has_gap_since(&mut self, since: Millis) -> Result<bool, Error> {
        Ok((kept(&mut self.db).await?.iter()).any(|gap| gap.since == since))
    }

    /// Lifts the gap that began at `since`, unless it is open. Says whether it did.
    pub(super) async fn lift_gap(&mut self, since: Millis) -> Result<bool, Error> {
        let gaps = kept(&mut self.db).await?;
        let Some(until) = (gaps.iter().find(|gap| gap.since == since)).and_then(|gap| gap.until)
        else {
            return Ok(false);
        };
        self.raise(&mark(LIFTED, since), until.into()).await?;
        Ok(true)
    }

    /// Notes that the books may lack whatever was recorded since they were last whole.
    pub(super) async fn note_gap_until_now(&mut self) -> Result<(), Error> {
        let gap = Gap {
            since: self.whole_until().await?,
            until: self.books.clock.agreed(self.now),
        };
        self.note_gap(gap).await
    }
}
