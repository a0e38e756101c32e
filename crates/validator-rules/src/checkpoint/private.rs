//! When to make a [private snapshot](PrivateSnapshot), so that a restart stays short while attackers spoil every checkpoint.
//!
//! Beside `f` dark validators, payments stop for as long as one restart takes. So once a checkpoint is some turns overdue, a
//! state is kept for each checkpoint's worth of log. That is the candidate if there is one, which costs nothing to build.
//! Otherwise it is the ledger as it stands, whose build gives way to any cut.

use super::{Checkpoints, Stage, next_slice, schedule::Timing};
use crate::{
    disk::{DiskPressure, PrivateSnapshot},
    event::Event,
    follow::Follower,
    jobs::{Builder, Draft, Hint, Job, Kept},
    net::Net,
    replica::{PrunePoint, Replica},
    tuning::{budget::PRIVATE_SHARE, checkpoint::PATIENT_TURNS},
};
use lantern_protocol::State;
use lantern_safety::{LogIndex, WallTime};

/// What stands for the time of a cut, in a build that has none.
pub(super) const NO_CUT: WallTime = WallTime::ZERO;

impl Checkpoints {
    /// This comes after [`Self::tick_download`], so that a download is never kept waiting for a second build.
    pub fn tick_private(&mut self, replica: &mut Replica, net: &mut Net, follower: &Follower) {
        let is_idle = matches!(self.stage, Stage::Idle) && self.download.is_none();
        if !is_idle || !self.is_private_due(replica) {
            return;
        }
        let now = replica.now().steady;
        match self.candidate {
            Some(it) if it.prune_point.covered > replica.replay_index() => {
                self.keep_privately(replica, net, follower, it.claim.state, it.prune_point)
            }
            // A build would delete its blobs, and it may yet become a checkpoint.
            Some(it) if now < it.signed_at + Timing::of(replica).turn => {}
            _ => {
                self.candidate = None;
                let point = replica.relog_state(replica.safety().wal().end(), follower.cursors());
                self.start_builder(replica, net, Hint::default(), NO_CUT);
                self.stage = Stage::BuildingPrivately(now, point);
            }
        }
    }

    /// Each one logs every lock again, and no checkpoint comes to free that. So that must be a small share of the log.
    fn is_private_due(&self, replica: &Replica) -> bool {
        // We wait as long for a checkpoint of our own as before we download one.
        let is_overdue = self.due_for(replica) >= Timing::of(replica).turn * PATIENT_TURNS;
        let unsaved = match replica.private_snapshot() {
            Some(private) => self.growth(replica).saturating_sub(private.weight),
            None if is_overdue && !self.is_cramped_for_a_state => self.growth(replica),
            None => return false,
        };
        let usual = replica.network().parameters().checkpoint_bytes;
        unsaved >= usual.max(replica.relog_bytes() * PRIVATE_SHARE)
            && replica.disk_pressure() == DiskPressure::Normal
    }

    /// Starts on a state, once the blobs of the last that was not kept are gone.
    pub(super) fn start_builder(
        &self,
        replica: &mut Replica,
        net: &mut Net,
        hint: Hint,
        time: WallTime,
    ) {
        // Old blobs are deleted at once. Held for a sync, this would run after the slices and delete what they wrote.
        net.start_job_at_once(replica, Job::retain(kept_blobs(replica)));

        replica.collect_new_steps();
        let builder = Builder::new(replica.network().clone(), replica.hasher().clone(), hint);
        next_slice(replica, net, time, replica.now().steady, Box::new(builder));
    }

    /// Makes `state` the private snapshot, once the records that were logged again for it are durable.
    pub(super) fn keep_privately(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        state: State,
        point: PrunePoint,
    ) {
        replica.relog_locks(point);
        replica.log_cursors(follower.cursors());

        let (last, feed) = (replica.private_snapshot(), replica.feed());
        let unlisted = replica.replay_index()..point.covered;
        let private = PrivateSnapshot {
            state,
            from: point.covered,
            end: replica.safety().wal().end(),
            seal: None,
            weight: point.weight - self.weight_at_snapshot,
            jump: replica.snapshot().and_then(|it| it.jump().map(LogIndex)),
            restarts: feed.restarts(),
            lists: last.map_or(Vec::new(), |last| last.lists.clone()),
            entries: last.map_or(0, |last| last.entries),
        };
        let draft = Draft {
            private,
            items: feed.items_within(unlisted).copied().collect(),
            base: replica.snapshot().cloned(),
        };
        net.start_job(replica, Job::keep(draft));
        self.stage = Stage::Keeping;
    }

    pub fn on_kept(&mut self, replica: &mut Replica, private: PrivateSnapshot) {
        // Its state may have become a checkpoint meanwhile.
        if matches!(self.stage, Stage::Keeping) {
            self.stage = Stage::Idle;
        }
        replica.count(Event::KeptPrivately);
        replica.set_private_snapshot(Some(private));
    }
}

pub(super) fn kept_blobs(replica: &Replica) -> Kept {
    Kept {
        manifests: vec![replica.snapshot_state().manifest],
        private: replica.private_snapshot().cloned(),
    }
}
