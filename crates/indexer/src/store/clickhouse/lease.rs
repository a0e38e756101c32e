//! One indexer at a time writes a ClickHouse database: the one whose *term* is the greatest in the table `lease`.
//!
//! The holder shows every second that it is alive. Another takes the lease only once that has stopped for a while, and
//! needs no clock but its own to tell. A holder that was only paused finds out before its next insert. An insert that
//! was already on its way lands at positions which the new holder has set aside.

use super::{block::Block, note, shard::Shard};
use crate::store::{Label, Result, Salt, StoreError};
use lantern_protocol::decode;
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};
use tokio::{task::JoinSet, time::sleep};

const BEAT_EVERY: Duration = Duration::from_secs(1);

/// A holder that misses this many beats has lost the lease. Every restart waits that long.
const MISSED_BEATS: u32 = 5;

/// The term that this process last held, so that it need not wait for itself when it opens the database again.
#[derive(Default)]
pub struct Term(AtomicU64);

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
        if last != 0 && last != ours.0.load(Relaxed) {
            for _ in 0..MISSED_BEATS {
                sleep(BEAT_EVERY).await;
                if holder(shard).await? != (last, beat) {
                    return Err(StoreError::Unavailable(taken(shard)));
                }
            }
        }

        // Of two that take it at once, the random half decides.
        let term = ((last >> 32) + 1) << 32 | u64::from(rand::random::<u32>());
        ours.0.store(term, Relaxed);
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

    /// Fails if another indexer has taken the lease, or if a backup has taken the place of this database.
    pub async fn check(&self) -> Result<()> {
        let (term, _) = holder(&self.shard).await?;
        let label = note(&self.shard, Label::NOTE).await?.unwrap_or_default();
        if decode(&label).is_ok_and(|label: Label| label.salt != self.salt) {
            let name = self.shard.name();
            return Err(StoreError::Lost(format!("{name} has been replaced")));
        }
        if term > self.term {
            return Err(StoreError::Unusable(taken(&self.shard)));
        }
        Ok(())
    }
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
