//! One indexer at a time writes a ClickHouse database: the one whose *term* is the greatest in the table `lease`.
//!
//! The holder shows every second that it is alive. Another takes the lease only once that has stopped for a while, and
//! needs no clock but its own to tell. A holder that was only paused finds out before its next insert. An insert that
//! was already on its way lands at positions which the new holder has set aside.
//!
//! The holder also leaves a *stamp* in that table on every shard, once. A shard that lacks it has another disk than the
//! one that was opened, whose rows may have been stored again elsewhere, and whose terms say nothing of ours.

use super::{block::Block, note, shard::Shard};
use crate::store::{Label, Result, Salt, StoreError};
use futures_util::future::try_join_all;
use lantern_protocol::decode;
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};
use tokio::{task::JoinSet, time::sleep};

const BEAT_EVERY: Duration = Duration::from_secs(1);

/// A holder that misses this many beats has lost the lease. Every restart waits that long.
const MISSED_BEATS: u32 = 5;

/// What this process remembers of its last lease, when it opens the database again.
#[derive(Default)]
pub struct Term {
    /// So that it need not wait for itself.
    held: AtomicU64,
    /// The last term whose stamp reached every shard, or zero.
    stamped: AtomicU64,
}

impl Term {
    /// Whether `shards` have the disks that this process last opened, if it has opened any.
    pub async fn knows(&self, shards: &[Shard]) -> Result<bool> {
        match self.stamped.load(Relaxed) {
            0 => Ok(true),
            term => Ok(unstamped(shards, term).await?.is_none()),
        }
    }
}

pub struct Lease {
    shard: Shard,
    term: u64,
    /// Names the database in which the term counts.
    salt: Salt,
    /// Stops the beats when dropped.
    _beating: JoinSet<()>,
}

impl Lease {
    pub async fn take(shard: &Shard, ours: &Term, salt: Salt) -> Result<Self> {
        let (last, beat) = holder(shard).await?;
        if last != 0 && last != ours.held.load(Relaxed) {
            for _ in 0..MISSED_BEATS {
                sleep(BEAT_EVERY).await;
                if holder(shard).await? != (last, beat) {
                    return Err(StoreError::Unavailable(taken(shard)));
                }
            }
        }

        // Of two that take it at once, the random half decides.
        let term = ((last >> 32) + 1) << 32 | u64::from(rand::random::<u32>());
        ours.held.store(term, Relaxed);
        show(shard, term, 0).await?;

        let mut beating = JoinSet::new();
        let own = shard.clone();
        beating.spawn(async move {
            for beat in 1.. {
                sleep(BEAT_EVERY).await;
                // The writer meets the same failure, and reports it.
                _ = show(&own, term, beat).await;
            }
        });
        Ok(Self {
            shard: shard.clone(),
            term,
            salt,
            _beating: beating,
        })
    }

    pub async fn stamp(&self, shards: &[Shard], ours: &Term) -> Result<()> {
        for shard in shards {
            show(shard, stamp_of(self.term), 0).await?;
        }
        ours.stamped.store(self.term, Relaxed);
        Ok(())
    }

    /// Fails if any of `shards` has another disk than the one that was stamped.
    pub async fn check_stamps(&self, shards: &[Shard]) -> Result<()> {
        let found = unstamped(shards, self.term).await?;
        found.map_or(Ok(()), |shard| Err(replaced(shard)))
    }

    /// Fails if another indexer has taken the lease, or if a backup has taken the place of this database.
    pub async fn check(&self) -> Result<()> {
        let (term, _) = holder(&self.shard).await?;
        let label = note(&self.shard, Label::NOTE).await?.unwrap_or_default();
        if decode(&label).is_ok_and(|label: Label| label.salt != self.salt) {
            return Err(replaced(&self.shard));
        }
        if term > self.term {
            self.check_stamps(std::slice::from_ref(&self.shard)).await?;
            return Err(StoreError::Unusable(taken(&self.shard)));
        }
        Ok(())
    }
}

/// The random half of a term. It is below every term, and no beat writes it again.
fn stamp_of(term: u64) -> u64 {
    term & u64::from(u32::MAX)
}

/// The first of `shards` that lacks the stamp of `term`.
async fn unstamped(shards: &[Shard], term: u64) -> Result<Option<&Shard>> {
    let sql = format!("SELECT count() FROM lease WHERE term = {}", stamp_of(term));
    let counts = try_join_all(shards.iter().map(|shard| shard.number(&sql))).await?;
    let lacking = counts.iter().position(|&count| count == 0);
    Ok(lacking.map(|number| &shards[number]))
}

fn replaced(shard: &Shard) -> StoreError {
    StoreError::Lost(format!("{} has been replaced", shard.name()))
}

fn taken(shard: &Shard) -> String {
    let name = shard.name();
    format!("another indexer is writing to {name}; give each its own database")
}

/// The greatest term and its latest beat, or zeros.
async fn holder(shard: &Shard) -> Result<(u64, u64)> {
    let sql = "SELECT term, beat FROM lease ORDER BY term DESC, beat DESC LIMIT 1";
    let found = shard.select(sql, |columns, row| {
        columns.number(0, row).zip(columns.number(1, row))
    });
    Ok(found.await?.pop().unwrap_or_default())
}

async fn show(shard: &Shard, term: u64, beat: u64) -> Result<()> {
    let block = Block::of(&[()])
        .number("term", |()| term)
        .number("beat", |()| beat)
        .finish();
    shard.insert_freely("lease", "term, beat", block).await
}
