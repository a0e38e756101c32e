//! Installing a checkpoint: for a validator that is far behind, or whose peers have pruned what it lacks.
//!
//! A quorum signed the state, and each blob is checked against its name, so no peer is trusted. Only a
//! checkpoint with more transfers than our own is installed, and by the chain it contains ours. Whatever
//! of the log goes beyond it is then replayed on top, so no lock and no settled transfer is lost. We vote
//! until that moment, and again straight after. A ledger that already holds the checkpoint is not reloaded.

use super::{
    Audience, Base, Effect, Event, Job, Room, Validator,
    checkpoint::Edge,
    job::Stored,
    record::Installed,
    sift::{Sifted, Sifter},
    source::Source,
};
use lantern_protocol::{
    Checkpoint, Digest, Millis, Transfer, ValidatorId,
    wire::{Phase, Request},
};
use std::collections::BTreeSet;

const MAX_FETCHES: usize = 12;
/// With no new blob for this long, look for another checkpoint.
const STALL: Millis = 6_000;
/// How long a few peers' feeds may be of no use to us before we install for their sake.
const PATIENT_TURNS: u64 = 4;
/// A validator that is current installs, for its disk's sake, at this many halves of the log that makes a
/// checkpoint due. That is more than one missed checkpoint leaves, since up to `f` may miss the same one.
const OVERGROWN: u64 = 7;
/// About what one account takes in a chunk.
const ACCOUNT_BYTES: u64 = 40;

#[derive(Debug)]
pub(super) struct Installer {
    checkpoint: Checkpoint,
    /// Whether more than `f` peers hold it, so that an honest one does.
    is_backed: bool,
    /// The blobs still to fetch: the manifest, and then its chunks.
    missing: BTreeSet<Digest>,
    /// Those of them that are being checked and written.
    storing: BTreeSet<Digest>,
    chunks: Option<usize>,
    sources: Vec<Source>,
    progressed_at: Millis,
    is_adopting: bool,
}

impl Installer {
    pub fn progress(&self) -> (u32, u32) {
        self.chunks.map_or((0, 0), |chunks| {
            ((chunks - self.missing.len()) as u32, chunks as u32)
        })
    }
}

impl Validator {
    /// Whether a checkpoint is on its way that will make fetching entries needless.
    pub(super) fn is_installing(&self) -> bool {
        self.installer
            .as_ref()
            .is_some_and(|it| it.is_backed && self.is_far_behind(&it.checkpoint))
    }

    /// Only an install that will succeed may stand in the way of a cut. Liars can keep a checkpoint to
    /// themselves until nobody honest holds its blobs, and then show it and serve nothing.
    pub(super) fn is_bound_to_install(&self) -> bool {
        self.installer
            .as_ref()
            .is_some_and(|it| it.is_backed || it.is_adopting)
    }

    /// Whether the state is fewer bytes than the transfers that we lack. Installing has a fixed cost too.
    fn is_far_behind(&self, checkpoint: &Checkpoint) -> bool {
        let state = checkpoint.claim.state;
        let lacking =
            state.transfers.saturating_sub(self.ledger.transfers()) * Transfer::SIZE as u64;
        lacking
            > (state.accounts * ACCOUNT_BYTES).max(self.network.parameters().checkpoint_bytes / 4)
    }

    fn is_worth_installing(&self, checkpoint: &Checkpoint) -> bool {
        let parameters = self.network.parameters();
        let is_blocked = |peer: ValidatorId| self.follower.peers[usize::from(peer)].is_blocked;
        let usable = self
            .others()
            .filter(|&it| !is_blocked(it) && self.post.reaches(it, self.now.steady));
        // A liar can claim to have pruned, and installing may stop our votes for a moment. So as long as a
        // quorum can still be followed, our own next checkpoint gets time to come first.
        let is_urgent = usable.count() + usize::from(!self.standing.recovering)
            < self.network.quorum()
            || self.is_rejoin_held_up();
        let is_old =
            self.now.wall >= checkpoint.claim.time + PATIENT_TURNS * parameters.checkpoint_turn_ms;
        self.is_far_behind(checkpoint)
            || (self.others().any(is_blocked) && (is_urgent || is_old))
            // A state of our own is newer and cheaper. One that was made while we fetched is not one that we missed.
            || (2 * self.growth() / OVERGROWN > parameters.checkpoint_bytes
                && (checkpoint.claim.time >= self.checkpointer.fetched_at || is_old))
            // Without our votes the others' logs may never grow, and then no other checkpoint comes.
            // But the disk takes a moment to show what the last one freed.
            || (self.room >= Room::Cramped && self.now.steady >= self.checkpointer.floor + self.cut_margin())
    }

    /// The newest checkpoint that an honest peer must hold. Failing that, each peer's in turn.
    fn best_checkpoint(&self) -> Option<(&Checkpoint, bool)> {
        let transfers = |checkpoint: &Checkpoint| checkpoint.claim.state.transfers;
        let shown = self
            .follower
            .peers
            .iter()
            .filter_map(|peer| peer.checkpoint.as_ref());
        let mut shown: Vec<_> = shown
            .filter(|it| transfers(it) > self.checkpoint_transfers())
            .collect();
        shown.sort_by_key(|checkpoint| transfers(checkpoint));
        let mut groups = shown.chunk_by(|a, b| transfers(a) == transfers(b));
        match groups.rfind(|holders| holders.len() > self.network.faults()) {
            Some(holders) => Some((holders[0], true)),
            None => Some((
                shown[((self.now.steady / STALL) as usize).checked_rem(shown.len())?],
                false,
            )),
        }
    }

    pub(super) fn install(&mut self) {
        let now = self.now.steady;
        self.installer.take_if(|it| {
            now >= it.progressed_at + STALL && it.storing.is_empty() && !it.is_adopting
        });
        if !self.is_bound_to_install()
            && self.has_room_to_fetch()
            && let Some((checkpoint, is_backed)) = self.best_checkpoint()
            && (is_backed || self.installer.is_none())
            && self.is_worth_installing(checkpoint)
            // A cut comes first, if it can be settled at all.
            && (self.turns.settling.is_none() || self.room == Room::Full || self.is_far_behind(checkpoint))
        {
            self.installer = Some(Installer {
                missing: [checkpoint.claim.state.manifest].into(),
                checkpoint: checkpoint.clone(),
                is_backed,
                storing: BTreeSet::new(),
                chunks: None,
                sources: self
                    .network
                    .validators()
                    .map(|_| Source::default())
                    .collect(),
                progressed_at: now,
                is_adopting: false,
            });
            self.checkpointer.drop_draft();
            self.outbox.count(Event::Installing);
        }
        self.fetch_blobs();
    }

    fn fetch_blobs(&mut self) {
        let (now, line) = (
            self.now.steady,
            self.installer.is_some().then(|| self.sources_in_line()),
        );
        let most = self.fetches_at_once(MAX_FETCHES);
        let Some((installer, line)) = self.installer.as_mut().zip(line) else {
            return;
        };
        for source in &mut installer.sources {
            if source.expire(now) {
                self.outbox.count(Event::Stalled);
            }
        }
        let busy = installer
            .sources
            .iter()
            .filter(|source| source.is_prompt(now))
            .count()
            + installer.storing.len();
        let claimed: BTreeSet<_> = installer
            .sources
            .iter()
            .flat_map(Source::claimed)
            .copied()
            .collect();
        let unclaimed = installer
            .missing
            .iter()
            .filter(|it| !claimed.contains(it) && !installer.storing.contains(it));
        let mut wanted: Vec<_> = unclaimed.take(most.saturating_sub(busy)).copied().collect();
        let mut asks = Vec::new();
        for peer in line.into_iter().map(usize::from) {
            // A peer keeps its last checkpoint but one until it starts on the next.
            let theirs = self.follower.peers[peer]
                .checkpoint
                .as_ref()
                .map(|it| it.claim.state.transfers);
            if theirs >= Some(installer.checkpoint.claim.state.transfers)
                && installer.sources[peer].is_free(now)
                && let Some(name) = wanted.pop()
            {
                let id = self.post.new_id();
                installer.sources[peer].begin(id, vec![name], now);
                asks.push((peer as ValidatorId, id, name));
            }
        }
        for (peer, id, name) in asks {
            self.ask(Audience::One(peer), id, Request::Blob(name));
        }
    }

    /// Takes a peer's answer to a request for a blob: its bytes, or nothing if it refused.
    pub(super) fn on_blob(&mut self, peer: ValidatorId, id: u64, bytes: Option<Vec<u8>>) {
        let base = self.state().manifest;
        let Some(installer) = &mut self.installer else {
            return;
        };
        let source = &mut installer.sources[usize::from(peer)];
        let Some(&[name]) = source.answered(id).as_deref() else {
            return;
        };
        let Some(bytes) = bytes else {
            return source.judge(1, 0, self.now.steady);
        };
        if installer.missing.contains(&name) && installer.storing.insert(name) {
            let job = match installer.chunks {
                None => Job::survey(peer, name, bytes, base),
                Some(_) => Job::store(peer, name, bytes),
            };
            self.outbox.at_once(Effect::Job(job));
        }
        self.fetch_blobs();
    }

    /// A blob was checked, and stored if it was right. A manifest also says what to fetch next.
    pub(super) fn on_stored(&mut self, peer: ValidatorId, name: Digest, stored: Stored) {
        let Some(installer) = &mut self.installer else {
            return;
        };
        if !installer.storing.remove(&name) {
            return;
        }
        let is_right = !matches!(stored, Stored::Wrong);
        installer.sources[usize::from(peer)].judge(1, is_right.into(), self.now.steady);
        if is_right {
            installer.missing.remove(&name);
            installer.progressed_at = self.now.steady;
        }
        if let Stored::Manifest { chunks, missing } = stored {
            (installer.chunks, installer.missing) = (Some(chunks), missing.into_iter().collect());
        }
        if !installer.missing.is_empty() {
            return self.fetch_blobs();
        }
        installer.is_adopting = true;
        let manifest = installer.checkpoint.claim.state.manifest;
        let from = self.base.as_ref().map_or(0, |base| base.covered);
        let until = self
            .parked
            .entries()
            .next()
            .map_or(self.outbox.end(), |oldest| oldest.index.max(from));
        let sifter = Sifter::new(self.hasher.clone(), manifest, from..until);
        let job = self.sift_job(Box::new(sifter));
        self.start_job(job);
    }

    fn sift_job(&self, sifter: Box<Sifter>) -> Job {
        let (ours, end) = self.ledger.copy(
            sifter.next_shard(),
            self.network.parameters().chunk_accounts,
        );
        Job::sift(sifter, ours, end)
    }

    pub(super) fn on_sifted(&mut self, sifted: Sifted) {
        let (covered, is_held) = match sifted {
            Sifted::Partly(sifter) => {
                return self.outbox.at_once(Effect::Job(self.sift_job(sifter)));
            }
            Sifted::Wholly { covered, is_held } => (covered, is_held),
            Sifted::Lost => return self.installer = None,
        };
        let checkpoint = self
            .installer
            .as_ref()
            .expect("it is kept once it is adopting")
            .checkpoint
            .clone();
        // The log that stays still counts towards the next checkpoint. Its share of the records is near enough.
        let (from, end) = (
            self.base.as_ref().map_or(0, |base| base.covered),
            self.outbox.end(),
        );
        let kept =
            u128::from(self.growth()) * u128::from(end - covered) / u128::from(end - from).max(1);
        let edge = self.carry(covered);
        let edge = self.carry_locks(edge);
        if is_held {
            // Our next state must contain this one.
            (self.checkpointer.floor, self.installer) = (self.now.steady, None);
            self.checkpointer.fetched_at = self.now.wall;
            self.outbox.count(Event::Rebased);
            return self.rebase(
                checkpoint,
                Edge {
                    written: edge.written.saturating_sub(kept as u64),
                    ..edge
                },
            );
        }
        let installed = Installed::pending(checkpoint.claim.state.transfers);
        let Edge {
            covered, keep_from, ..
        } = edge;
        self.start_job(Job::install(Base {
            checkpoint,
            covered,
            keep_from,
            installed,
        }));
    }

    pub(super) fn on_installed(&mut self) {
        self.outbox.count(Event::Installed);
        self.outbox.after_sync(Effect::Reload {
            resumes: self.phase() == Phase::Voting,
        });
    }
}
