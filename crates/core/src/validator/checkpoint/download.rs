//! Downloading one checkpoint's blobs from the peers that hold it.
//!
//! A quorum signed the hash of its manifest, which lists the hashes of its chunks. Each blob is checked against its hash
//! before it is stored, so no peer is trusted.

use crate::validator::{
    event::Event,
    follow::{Fetcher, Follower, fetches_at_once},
    jobs::{Job, Stored},
    net::Net,
    replica::Replica,
    tuning::checkpoint::{DOWNLOAD_TIMEOUT, MAX_DOWNLOADS},
};
use lantern_protocol::{Checkpoint, Digest, ValidatorId, wire::Request};
use lantern_safety::Instant;
use std::collections::BTreeSet;

#[derive(Debug)]
pub(super) struct Download {
    pub checkpoint: Checkpoint,
    /// Whether more than `f` peers hold it, so that an honest one does.
    pub is_backed: bool,
    /// The blobs still to fetch: the manifest, and then its chunks.
    missing: BTreeSet<Digest>,
    /// Those of them that are being checked and written.
    storing: BTreeSet<Digest>,
    /// How many chunks there are, once the manifest has come.
    chunks: Option<usize>,
    fetchers: Vec<Fetcher>,
    progressed_at: Instant,
}

impl Download {
    pub fn new(replica: &Replica, checkpoint: Checkpoint, is_backed: bool) -> Self {
        Self {
            missing: [checkpoint.claim.state.manifest].into(),
            checkpoint,
            is_backed,
            storing: BTreeSet::new(),
            chunks: None,
            fetchers: replica
                .network()
                .validators()
                .map(|_| Fetcher::default())
                .collect(),
            progressed_at: replica.now().steady,
        }
    }

    /// How many chunks it has, and how many there are.
    pub fn progress(&self) -> (u32, u32) {
        match self.chunks {
            Some(chunks) => ((chunks - self.missing.len()) as u32, chunks as u32),
            None => (0, 0),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn has_stalled(&self, now: Instant) -> bool {
        now >= self.progressed_at + DOWNLOAD_TIMEOUT
            && self.storing.is_empty()
            && !self.is_complete()
    }

    /// Gives up on the fetches that have timed out, and begins as many new ones as there is room for.
    pub fn fetch_blobs(&mut self, replica: &mut Replica, net: &mut Net, follower: &Follower) {
        let now = replica.now().steady;
        for (fetcher, peer) in self.fetchers.iter_mut().zip(0..) {
            if fetcher.expire(now, |id| net.is_unread(peer, id)) {
                replica.count(Event::Stalled);
            }
        }

        let prompt = self
            .fetchers
            .iter()
            .filter(|fetcher| fetcher.is_prompt(now));
        let free_fetches = fetches_at_once(replica, MAX_DOWNLOADS)
            .saturating_sub(prompt.count() + self.storing.len());
        let claimed: BTreeSet<_> = self.fetchers.iter().flat_map(Fetcher::claimed).collect();
        let is_unclaimed = |name: &&Digest| !claimed.contains(name) && !self.storing.contains(name);
        let mut wanted: Vec<_> = self
            .missing
            .iter()
            .filter(is_unclaimed)
            .take(free_fetches)
            .copied()
            .collect();

        for peer in replica.shuffle(replica.others()) {
            // A peer with a newer checkpoint may still have this one, since it keeps that until it starts on the next.
            let theirs = follower
                .checkpoint_of(peer)
                .map(|theirs| theirs.claim.state.transfers);
            let fetcher = &mut self.fetchers[usize::from(peer)];
            if theirs >= Some(self.checkpoint.claim.state.transfers)
                && fetcher.is_free(now)
                && let Some(name) = wanted.pop()
            {
                let id = net.new_id();
                fetcher.begin(id, vec![name], now);
                net.ask_at_once(replica, peer, id, Request::Blob(name));
            }
        }
    }

    /// Takes a peer's answer to a request for a blob: its bytes, or nothing if it refused. Returns whether a blob came.
    pub fn on_blob(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        peer: ValidatorId,
        id: u64,
        bytes: Option<Vec<u8>>,
    ) -> bool {
        let fetcher = &mut self.fetchers[usize::from(peer)];
        let Some(&[name]) = fetcher.answered(id).as_deref() else {
            return false;
        };
        let Some(bytes) = bytes else {
            fetcher.record_delivery(1, 0, replica.now().steady);
            return false;
        };

        if self.missing.contains(&name) && self.storing.insert(name) {
            let job = match self.chunks {
                None => Job::store_manifest(peer, name, bytes, replica.snapshot_state().manifest),
                Some(_) => Job::store_chunk(peer, name, bytes),
            };
            net.start_job_at_once(replica, job);
        }
        true
    }

    /// A blob was checked, and stored if it was right. Returns whether it was one that this download waited for.
    pub fn on_stored(
        &mut self,
        now: Instant,
        peer: ValidatorId,
        name: Digest,
        stored: Stored,
    ) -> bool {
        if !self.storing.remove(&name) {
            return false;
        }

        let is_right = !matches!(stored, Stored::Wrong);
        self.fetchers[usize::from(peer)].record_delivery(1, is_right.into(), now);
        if is_right {
            self.missing.remove(&name);
            self.progressed_at = now;
        }

        if let Stored::Manifest { chunks, missing } = stored {
            self.chunks = Some(chunks);
            self.missing = missing.into_iter().collect();
        }
        true
    }
}
