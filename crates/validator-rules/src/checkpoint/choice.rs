//! Which of the checkpoints on show to download.
//!
//! One that more than `f` peers show is *backed*: an honest peer serves it, so it comes first and may take its time.
//! But Byzantine peers can back an honest one's checkpoint and then stop, and so cut every download short. So one whose backing
//! has *lapsed* during a download needs more than `2f` holders from then on, which is a backing that they cannot take away.
//!
//! Any other may be held by Byzantine peers alone, who can drip it for ever, and the disk has room for one at a time. So
//! those get *tries* of a limited length, in *rounds*. A round has one try for each checkpoint that was on show as it began.
//! They share as much time as all earlier tries took, and each gets [`FIRST_TRY`] more. So rounds double, and a checkpoint that
//! is shown late earns nothing by that. If an honest peer can serve its own in a time `T`, each other costs about `4T` at most.

use crate::{follow::Follower, replica::Replica, tuning::checkpoint::FIRST_TRY};
use lantern_protocol::{Checkpoint, Digest, ValidatorId};
use lantern_safety::{Duration, Instant};
use std::collections::BTreeSet;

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
    tries: &Tries,
) -> Option<&'a Checkpoint> {
    let mut newer: Vec<_> = on_show(replica, follower).map(|(_, shown)| shown).collect();
    newer.retain(|shown| !tries.has_refused(shown));
    newer.sort_by_key(|shown| transfers(shown));

    let mut groups = newer.chunk_by(|a, b| transfers(a) == transfers(b));
    let holders = groups.rfind(|holders| {
        let has_lapsed = tries.lapsed.contains(&transfers(holders[0]));
        holders.len() > replica.network().faults() * if has_lapsed { 2 } else { 1 }
    })?;
    Some(holders[0])
}

/// One try at a checkpoint that is not backed.
#[derive(Debug)]
pub(super) struct Try {
    /// The peers that showed it as the try began.
    pub holders: Vec<ValidatorId>,
    ends: Instant,
}

impl Try {
    pub fn is_over(&self, now: Instant) -> bool {
        now >= self.ends
    }
}

/// The tries since our snapshot last moved.
#[derive(Debug, Default)]
pub(super) struct Tries {
    /// How long they have taken, up to `counted_until`.
    spent: Duration,
    counted_until: Instant,
    /// The checkpoints that have yet to be tried in this round, by their transfers.
    round: BTreeSet<u64>,
    /// How long each try of this round may last.
    length: Duration,
    /// The checkpoints whose backing has lapsed, by their transfers.
    lapsed: BTreeSet<u64>,
    /// The checkpoints that did not contain ours, by their manifests. Nor will they contain any later one.
    refused: BTreeSet<Digest>,
}

impl Tries {
    /// Our snapshot has moved.
    pub fn begin_again(&mut self) {
        *self = Self {
            refused: std::mem::take(&mut self.refused),
            ..Self::default()
        };
    }

    pub fn refuse(&mut self, checkpoint: &Checkpoint) {
        self.refused.insert(checkpoint.claim.state.manifest);
    }

    pub fn has_refused(&self, checkpoint: &Checkpoint) -> bool {
        self.refused.contains(&checkpoint.claim.state.manifest)
    }

    /// The next try, at one of the checkpoints that are `wanted`. The newest comes first in its round.
    pub fn next<'a>(
        &mut self,
        now: Instant,
        wanted: &[(ValidatorId, &'a Checkpoint)],
    ) -> Option<(&'a Checkpoint, Try)> {
        // Nothing is wanted while a cut is awaited, and that must not send the oldest to the back of a new round.
        if wanted.is_empty() {
            return None;
        }
        let all: BTreeSet<_> = wanted.iter().map(|(_, shown)| transfers(shown)).collect();
        self.round.retain(|waiting| all.contains(waiting));
        if self.round.is_empty() {
            self.length = FIRST_TRY + self.spent / all.len() as u64;
            self.round = all;
        }

        let chosen = self.round.pop_last()?;
        let mut same = (wanted.iter()).filter(|(_, shown)| transfers(shown) == chosen);
        let next = Try {
            holders: same.clone().map(|&(holder, _)| holder).collect(),
            ends: now + self.length,
        };
        self.counted_until = now;
        Some((same.next()?.1, next))
    }

    /// Notes that `checkpoint` lost its backing while it was being downloaded.
    pub fn on_lapse(&mut self, checkpoint: &Checkpoint) {
        self.lapsed.insert(transfers(checkpoint));
    }

    /// Counts the time that the try under way has taken.
    pub fn count(&mut self, now: Instant) {
        self.spent = self.spent + (now - self.counted_until);
        self.counted_until = now;
    }
}
