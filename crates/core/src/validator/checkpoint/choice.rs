//! Which of the checkpoints on show to download.
//!
//! One that more than `f` peers show is *backed*: an honest peer serves it, so it comes first and may take its time.
//!
//! Any other may be held by Byzantine peers alone, who can drip it for ever, and the disk has room for one at a time. So
//! those get *tries* of a limited length. The next try goes to the peer that has been tried for the least time, and may last
//! that long and [`FIRST_TRY`] more. So tries double, and no peer gets far ahead of an honest one. If that one can serve its
//! checkpoint in a time `T`, each other peer costs at most the greater of `4T` and the first try.

use crate::validator::{follow::Follower, replica::Replica, tuning::checkpoint::FIRST_TRY};
use lantern_protocol::{Checkpoint, ValidatorId};
use lantern_safety::{Duration, Instant};
use std::{cmp::Reverse, collections::BTreeMap};

fn transfers(checkpoint: &Checkpoint) -> u64 {
    checkpoint.claim.state.transfers
}

/// The checkpoints on show that are newer than ours, and who shows each.
pub(super) fn on_show<'a>(
    replica: &Replica,
    follower: &'a Follower,
) -> impl Iterator<Item = (ValidatorId, &'a Checkpoint)> + use<'a> {
    let ours = replica.snapshot_state().transfers;
    (replica.others())
        .filter_map(|peer| Some((peer, follower.checkpoint_of(peer)?)))
        .filter(move |(_, shown)| transfers(shown) > ours)
}

/// The newest checkpoint that is backed.
pub(super) fn newest_backed<'a>(
    replica: &Replica,
    follower: &'a Follower,
) -> Option<&'a Checkpoint> {
    let mut newer: Vec<_> = on_show(replica, follower).map(|(_, shown)| shown).collect();
    newer.sort_by_key(|shown| transfers(shown));

    let mut groups = newer.chunk_by(|a, b| transfers(a) == transfers(b));
    let holders = groups.rfind(|holders| holders.len() > replica.network().faults())?;
    Some(holders[0])
}

/// One try at a checkpoint that is not backed.
#[derive(Debug)]
pub(super) struct Try {
    /// The peers that showed it as the try began. The time is charged to them.
    pub holders: Vec<ValidatorId>,
    began: Instant,
    /// For how long the least tried of them had been tried before.
    before: Duration,
}

impl Try {
    pub fn is_over(&self, now: Instant) -> bool {
        now >= self.began + self.before + FIRST_TRY
    }
}

/// For how long each peer has been tried, since our snapshot last moved.
#[derive(Debug, Default)]
pub(super) struct Tries(BTreeMap<ValidatorId, Duration>);

impl Tries {
    /// The next try, at one of the checkpoints that are `wanted`.
    pub fn next<'a>(
        &self,
        now: Instant,
        wanted: &[(ValidatorId, &'a Checkpoint)],
    ) -> Option<(&'a Checkpoint, Try)> {
        let tried = |peer| self.0.get(&peer).copied().unwrap_or_default();
        let &(peer, checkpoint) = (wanted.iter())
            .min_by_key(|&&(peer, shown)| (tried(peer), Reverse(transfers(shown))))?;

        let same = (wanted.iter()).filter(|(_, shown)| transfers(shown) == transfers(checkpoint));
        let next = Try {
            holders: same.map(|&(holder, _)| holder).collect(),
            began: now,
            before: tried(peer),
        };
        Some((checkpoint, next))
    }

    /// Brings the holders' times up to date. They are raised and not added to, or Byzantine peers could show an honest
    /// one's checkpoint in turn, and so run its time up in short tries.
    pub fn charge(&mut self, now: Instant, under_way: &Try) {
        for &holder in &under_way.holders {
            let tried = self.0.entry(holder).or_default();
            *tried = (*tried).max(under_way.before + (now - under_way.began));
        }
    }
}
