//! Installing a peer's checkpoint: when to download one, and what to do once it has come.
//!
//! Only a checkpoint with more transfers than our own is installed. Checkpoints form a chain, so it contains ours. One that does
//! not is from before an accepted loss, and is refused.
//! Whatever of the log goes beyond it is then replayed on top, so no lock and no settled transfer is lost. We vote until
//! that moment, and again straight after. If the ledger already holds the whole checkpoint, we only prune the log.

use super::{
    Checkpoints, Stage,
    backfill::Backfill,
    choice::{newest_backed, on_show},
    download::Download,
    log_share,
    schedule::Timing,
};
use crate::{
    disk::{DiskPressure, Installed, Snapshot},
    event::Event,
    follow::Follower,
    jobs::{Job, Reconciled, Reconciler, Stored},
    net::Net,
    replica::Replica,
    tuning::{
        budget::ACCOUNT_BYTES,
        checkpoint::{DOWNLOAD_AT_LOG_PERCENT, PATIENT_TURNS, WORTHWHILE_LOG_PERCENT},
        jobs::SIDE_BY_SIDE,
    },
};
use lantern_protocol::{
    Checkpoint, Digest, Transfer, ValidatorId,
    wire::{Export, Phase},
};
use lantern_safety::{LogIndex, WallTime};

/// Why a peer's checkpoint is worth downloading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum InstallReason {
    FarBehind,
    PeersPruned,
    LogTooLarge,
    DiskNearlyFull,
}

impl Checkpoints {
    /// While a checkpoint is being downloaded: how many chunks we have, and how many there are.
    pub fn download_progress(&self) -> Option<(u32, u32)> {
        self.download.as_ref().map(Download::progress)
    }

    /// Whether a checkpoint is on its way that will make fetching entries needless.
    pub(super) fn is_download_replacing_entries(&self, replica: &Replica) -> bool {
        let download = self.download.as_ref();
        download.is_some_and(|download| {
            download.is_backed() && is_far_behind(replica, &download.checkpoint)
        })
    }

    /// Whether a download is sure to succeed. No other may stand in the way of a cut, since Byzantine validators can keep
    /// a checkpoint to themselves until nobody honest holds its blobs, and then show it and serve nothing.
    pub(super) fn is_bound_to_install(&self) -> bool {
        let download = self.download.as_ref();
        download.is_some_and(|download| download.is_backed() || download.is_complete())
    }

    /// Starts, continues or gives up a download. `is_rejoin_stalled` says that we wait in vain for a quorum's feeds.
    pub fn tick_download(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        is_rejoin_stalled: bool,
    ) {
        if (self.download.as_ref()).is_some_and(|download| !download.is_backed()) {
            self.tries.count(replica.now().steady);
        }
        let must_give_way = |download: &mut Download| download.must_give_way(replica, follower);
        if let Some(ended) = self.download.take_if(must_give_way)
            && ended.is_backed()
            && ended.is_in_doubt(replica, follower)
        {
            self.tries.on_lapse(&ended.checkpoint);
        }

        // One can begin just after a load, before the driver has looked at the disk.
        (self.download).take_if(|download| self.awaits_vault && !download.is_complete());

        // The disk holds the snapshot and one more state. A candidate makes way once its signatures have had time to come.
        let has_room = matches!(self.stage, Stage::Idle) && self.new_candidate(replica).is_none();
        if has_room
            && !self.awaits_vault
            && !self.is_bound_to_install()
            && let Some(download) = self.next_download(replica, net, follower, is_rejoin_stalled)
        {
            self.download = Some(download);
            self.candidate = None;
            replica.count(Event::Installing);
        }

        if let Some(download) = &mut self.download {
            download.fetch_blobs(replica, net, follower);
        }
        if let Some(backfill) = &mut self.backfill {
            if backfill.tick(replica, net, follower) {
                self.reconcile(replica, net);
            }
        } else if !replica.missing().is_empty() {
            replica.forget_missing();
        }
    }

    pub fn keep_every_receipt(&mut self) {
        self.backfill.get_or_insert_default();
    }

    pub fn on_export(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        peer: ValidatorId,
        id: u64,
        page: Export,
    ) {
        if let Some(backfill) = &mut self.backfill {
            backfill.on_export(replica, net, peer, id, page);
        }
    }

    /// The download to begin, if any. One that is backed takes the place of one that is not.
    fn next_download(
        &mut self,
        replica: &Replica,
        net: &Net,
        follower: &Follower,
        is_rejoin_stalled: bool,
    ) -> Option<Download> {
        // A cut comes first, unless we cannot hope to catch up with it.
        let is_wanted = |checkpoint: &Checkpoint| {
            let reason = self.install_reason(replica, net, follower, checkpoint, is_rejoin_stalled);
            reason.is_some_and(|reason| {
                self.schedule.awaited.is_none()
                    || reason == InstallReason::FarBehind
                    || replica.disk_pressure() == DiskPressure::Full
            })
        };

        if let Some(checkpoint) = newest_backed(replica, follower, &self.tries) {
            return is_wanted(checkpoint).then(|| Download::new(replica, checkpoint.clone(), None));
        }
        if self.download.is_some() {
            return None;
        }
        let wanted: Vec<_> = on_show(replica, follower)
            .filter(|(_, shown)| !self.tries.has_refused(shown) && is_wanted(shown))
            .collect();
        let (checkpoint, next) = self.tries.next(replica.now().steady, &wanted)?;
        Some(Download::new(replica, checkpoint.clone(), Some(next)))
    }

    fn install_reason(
        &self,
        replica: &Replica,
        net: &Net,
        follower: &Follower,
        checkpoint: &Checkpoint,
        is_rejoin_stalled: bool,
    ) -> Option<InstallReason> {
        let now = replica.now();
        let timing = Timing::of(replica);
        let made_at = WallTime(checkpoint.claim.time);
        let is_old = now.wall >= made_at + timing.turn * PATIENT_TURNS;

        if is_far_behind(replica, checkpoint) {
            return Some(InstallReason::FarBehind);
        }

        // A Byzantine peer can claim to have pruned, and installing may stop our votes for a moment. So as long as a
        // quorum can still be followed, our own next checkpoint gets time to come first.
        let has_pruned = |peer| follower.needs_checkpoint_of(peer);
        if replica.others().any(has_pruned) {
            let usable = replica
                .others()
                .filter(|&peer| !has_pruned(peer) && net.reaches(peer, now.steady));
            let own_disk = usize::from(replica.safety().phase() != Phase::Recovering);
            if usable.count() + own_disk < replica.network().quorum() || is_rejoin_stalled || is_old
            {
                return Some(InstallReason::PeersPruned);
            }
        }

        // A state of our own would be newer and cheaper. So a checkpoint that was made during our last download does not
        // count at first: we missed it only because of that download.
        let is_missed = made_at >= self.downloaded_at || is_old;
        // At a million transfers a second, one turn's log is over the limit. One missed checkpoint must still cost no download,
        // if there is room to wait for the next.
        let growth = self.growth(replica);
        let ours = replica
            .snapshot()
            .map(|it| WallTime(it.checkpoint.claim.time));
        let can_wait = replica.disk_pressure() == DiskPressure::Normal
            && ours.is_some_and(|ours| now.wall < ours + timing.turn * PATIENT_TURNS);
        if is_missed && !can_wait && growth > log_share(replica, DOWNLOAD_AT_LOG_PERCENT) {
            return Some(InstallReason::LogTooLarge);
        }

        // Without our votes the others' logs may never grow, and then no other checkpoint comes. But the disk takes a
        // moment to show what the last one freed.
        if replica.disk_pressure() >= DiskPressure::High
            && now.steady >= replica.safety().undo_horizon() + timing.margin
        {
            return Some(InstallReason::DiskNearlyFull);
        }
        None
    }

    pub fn on_blob(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        peer: ValidatorId,
        id: u64,
        bytes: Option<Vec<u8>>,
    ) {
        if let Some(download) = &mut self.download
            && download.on_blob(replica, net, peer, id, bytes)
        {
            download.fetch_blobs(replica, net, follower);
        }
    }

    pub fn on_stored(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        peer: ValidatorId,
        name: Digest,
        stored: Stored,
    ) {
        let Some(download) = &mut self.download else {
            return;
        };
        if !download.on_stored(replica.now().steady, peer, name, stored) {
            return;
        }
        if !download.is_complete() {
            return download.fetch_blobs(replica, net, follower);
        }

        self.reconcile(replica, net);
    }

    /// Finds how much of the log the downloaded checkpoint holds.
    fn reconcile(&self, replica: &mut Replica, net: &mut Net) {
        let download = self.download.as_ref().expect("a complete download is kept");

        // A parked transfer may settle while the ledger is being compared, and so be missed. So the search stops short
        // of the first entry that has one.
        let from = replica.snapshot_index();
        let oldest_parked = replica.safety().parked().entries().next();
        let until = oldest_parked.map_or(replica.safety().wal().end(), |oldest| {
            oldest.index.max(from)
        });

        let manifest = download.checkpoint.claim.state.manifest;
        let reconciler = Reconciler::new(
            replica.hasher().clone(),
            manifest,
            (replica.snapshot()).map(|ours| ours.checkpoint.claim.state.manifest),
            replica.private_snapshot(),
            from.0..until.0,
            self.backfill.is_some(),
        );
        let (job, _) = reconcile_job(replica, Box::new(reconciler));
        net.start_job(replica, job);
    }

    pub fn on_reconciled(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        reconciled: Reconciled,
    ) {
        replica.end_loans();
        match reconciled {
            Reconciled::Partly(reconciler) => match reconcile_job(replica, reconciler) {
                (job, true) => net.start_job(replica, job),
                (job, false) => net.start_job_at_once(replica, job),
            },
            Reconciled::Wholly {
                covered,
                is_held,
                ahead,
            } => {
                let must_wait = |it: &mut Backfill| it.holds_back(replica, net, follower, ahead);
                if !self.backfill.as_mut().is_some_and(must_wait) {
                    self.install(replica, net, follower, covered, is_held)
                }
            }
            Reconciled::Lost => self.drop_download(),
            Reconciled::Forked => {
                let download = self.download.as_ref().expect("a complete download is kept");
                self.tries.refuse(&download.checkpoint);
                replica.count(Event::Forked);
                self.drop_download();
            }
        }
    }

    fn drop_download(&mut self) {
        self.download = None;
        self.backfill = self.backfill.take().map(|_| Backfill::default());
    }

    /// Moves the snapshot to the downloaded checkpoint, which holds all of the log before `covered`.
    fn install(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        covered: LogIndex,
        is_held: bool,
    ) {
        let download = self.download.as_ref().expect("a complete download is kept");
        let checkpoint = download.checkpoint.clone();

        // The log that stays still counts towards the next checkpoint. Its share of the records is near enough.
        let end = replica.safety().wal().end().0;
        let records = u128::from(end - replica.snapshot_index().0).max(1);
        let kept_weight = u128::from(self.growth(replica)) * u128::from(end - covered.0) / records;

        let point = replica.relog_state(covered, follower.cursors());
        let mut point = replica.relog_locks(point);

        if is_held {
            replica.adopt_checkpoint();
            replica.count(Event::Rebased);
            self.download = None;
            self.downloaded_at = replica.now().wall;

            point.weight = point.weight.saturating_sub(kept_weight as u64);
            self.move_snapshot(replica, net, replica.safety().wal().hold(checkpoint), point);
        } else {
            let snapshot = Snapshot {
                installed: Installed::pending(checkpoint.claim.state.transfers),
                checkpoint,
                covered: point.covered.0,
                keep_from: point.keep_from.0,
            };
            net.start_job(replica, Job::install(snapshot));
        }
    }

    /// The new snapshot is on the disk, so the ledger must be loaded from it.
    pub fn on_installed(&mut self, replica: &mut Replica, net: &mut Net) {
        replica.count(Event::Installed);
        net.reload(replica);
    }
}

/// Whether the checkpoint is fewer bytes than the transfers that we lack.
fn is_far_behind(replica: &Replica, checkpoint: &Checkpoint) -> bool {
    let state = checkpoint.claim.state;
    let lacking = state
        .transfers
        .saturating_sub(replica.safety().ledger().transfers());
    let bytes = state.accounts.saturating_mul(ACCOUNT_BYTES);
    let cost = bytes.max(log_share(replica, WORTHWHILE_LOG_PERCENT));
    lacking.saturating_mul(Transfer::SIZE as u64) > cost
}

/// A job for the `reconciler`'s next step, with the next shards of the ledger, and whether it must wait for a sync.
fn reconcile_job(replica: &mut Replica, mut reconciler: Box<Reconciler>) -> (Job, bool) {
    let needs_sync = reconciler.reach(replica.safety().wal().end());
    let start = reconciler.next_shard();
    let chunk_accounts = replica.network().parameters().chunk_accounts;
    let shards = replica.lend_shards(start..start + SIDE_BY_SIDE, chunk_accounts);
    (Job::reconcile(reconciler, shards), needs_sync)
}
