//! Slots that have settled, and whose receipts the books lack. One of them may be a refund of any older deposit.
//!
//! **It cannot be the refund of a deposit that was made after a quorum had shown it settled.** So the books note when that
//! was, and a receipt that nobody has kept holds up no later deposit.

use super::{
    Books, Write,
    lane_notes::{note, store},
    payout_write::PayoutWrite,
    sql,
    standing::Standing,
};
use crate::{Error, Payout, records::Treasury};
use lantern_protocol::Millis;
use sqlx::AnyConnection;
use std::collections::BTreeMap;

/// The name under which the books keep the [`Sightings`], among the cursors.
const NAME: &str = "settled by";

/// When a quorum first showed every slot below each of these settled.
type Sightings = BTreeMap<u64, Millis>;

impl PayoutWrite<'_> {
    /// Notes that a quorum has just shown every slot below `next` settled. The caller commits, though nothing else has changed.
    pub(super) async fn note_settled_below(&mut self, next: u64) -> Result<(), Error> {
        self.treasury.certified_below = self.treasury.certified_below.max(next);
        let (first, below) = (self.treasury.next_sequence, self.treasury.certified_below);
        let time = self.inner.books.clock.later(self.inner.now);
        let Some(time) = time.filter(|_| first < below) else {
            return Ok(());
        };
        let mut sightings: Sightings = note(&mut self.inner.db, NAME).await?;
        sightings.retain(|&end, _| first < end);
        // Each time is late enough, and one from a clock that was ahead is far too late.
        for (_, earlier) in sightings.range_mut(..=below) {
            *earlier = time.min(*earlier);
        }
        sightings.entry(below).or_insert(time);
        store(&mut self.inner.db, NAME, &sightings).await
    }
}

/// When a quorum first showed settled all the slots that the books lack, if they have noted that.
async fn sighted_at(db: &mut AnyConnection) -> Result<Option<Millis>, Error> {
    let sightings: Sightings = note(db, NAME).await?;
    let mut end = sql::only::<Treasury>(db).await?.certified_below;
    let clause = "WHERE sequence IS NOT NULL AND sequence >= $1 AND sequence < $2 AND confirmed_at IS NOT NULL";
    let mut earliest = None;
    // An earlier sighting will do if the books have every slot since.
    for (&start, &time) in sightings.range(..=end).rev() {
        let learnt: Vec<Payout> = sql::select(db, clause, &[start.into(), end.into()]).await?;
        if (learnt.len() as u64) < end - start {
            break;
        }
        (end, earliest) = (start, Some(time));
    }
    Ok(earliest)
}

impl Books {
    /// As [`Write::refunds_known_from`], for books that have this `standing`, without waiting for a write.
    pub async fn refunds_known_from(&self, standing: &Standing) -> Result<Option<Millis>, Error> {
        if !standing.absent.is_empty() || !standing.is_surveyed {
            return Ok(None);
        }
        match standing.is_current() {
            true => Ok(Some(0)),
            false => sighted_at(&mut *self.readers.acquire().await?).await,
        }
    }
}

impl Write<'_> {
    /// The books know every refund of the payments that were made from this time on. It fails if there is no such time.
    pub(super) async fn refunds_known_from(&mut self) -> Result<Millis, Error> {
        if self.knows_every_refund().await? {
            return Ok(0);
        }
        if self.awaits_instances() || !self.books.is_surveyed() {
            return Err(Error::CatchingUp);
        }
        sighted_at(&mut self.db).await?.ok_or(Error::CatchingUp)
    }
}
