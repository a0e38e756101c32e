//! Downloading one checkpoint's blobs from the peers that hold it.
//!
//! A quorum signed the hash of its manifest, which lists the hashes of its chunks. Each blob is checked against its hash
//! before it is stored, so no peer is trusted.

use super::choice::{Try, on_show};
use crate::{
    event::Event,
    follow::{Fetcher, Follower, fetches_at_once},
    jobs::{Job, Stored},
    net::Net,
    replica::Replica,
    tuning::{
        checkpoint::{DOWNLOAD_TIMEOUT, MAX_DOWNLOADS},
        follow::FETCH_TIMEOUT,
    },
};
use lantern_protocol::{Checkpoint, Digest, ValidatorId, wire::Request};
use lantern_safety::Instant;
use std::collections::BTreeSet;

#[derive(Debug)]
pub(super) struct Download {
    pub checkpoint: Checkpoint,
    /// Set unless it is backed.
    as_try: Option<Try>,
    /// The peers whose last answer was that they have no such blob.
    refusers: BTreeSet<ValidatorId>,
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
    pub fn new(replica: &Replica, checkpoint: Checkpoint, as_try: Option<Try>) -> Self {
        Self {
            missing: [checkpoint.claim.state.manifest].into(),
            checkpoint,
            as_try,
            refusers: BTreeSet::new(),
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

    /// Whether more than `f` peers hold it, so that an honest one does.
    pub fn is_backed(&self) -> bool {
        self.as_try.is_none()
    }

    /// Whether it has stalled, or could be kept going for ever by Byzantine peers alone.
    pub fn must_give_way(&self, replica: &Replica, follower: &Follower) -> bool {
        let has_stalled = replica.now().steady >= self.progressed_at + DOWNLOAD_TIMEOUT;
        self.storing.is_empty()
            && !self.is_complete()
            && (has_stalled || self.is_in_doubt(replica, follower))
    }

    /// Whether it is no longer backed, or its try is over and another checkpoint is on show.
    pub fn is_in_doubt(&self, replica: &Replica, follower: &Follower) -> bool {
        let ours = self.checkpoint.claim.state.transfers;
        let mut shown =
            on_show(replica, follower).map(|(peer, shown)| (peer, shown.claim.state.transfers));
        match &self.as_try {
            Some(under_way) => {
                under_way.is_over(replica.now().steady) && shown.any(|(_, theirs)| theirs != ours)
            }
            None => {
                let holders = shown.filter(|&(peer, theirs)| {
                    theirs == ours || (theirs > ours && !self.refusers.contains(&peer))
                });
                holders.count() <= replica.network().faults()
            }
        }
    }

    /// Gives up on the fetches that have timed out, and begins as many new ones as there is room for.
    pub fn fetch_blobs(&mut self, replica: &mut Replica, net: &mut Net, follower: &Follower) {
        let now = replica.now().steady;

        // A peer can keep its own answer unread. That is our doing only while other blobs keep us busy.
        let is_busy = now < self.progressed_at + FETCH_TIMEOUT
            || !self.storing.is_empty()
            || net.is_backed_up(replica);
        for (fetcher, peer) in self.fetchers.iter_mut().zip(0..) {
            if fetcher.expire(now, |id| is_busy && net.is_unread(peer, id)) {
                replica.count(Event::Stalled);
            }
        }

        // It can be dropped only while no blob is being stored, so a steady trickle must not keep one there.
        if self.is_in_doubt(replica, follower) {
            return;
        }

        let prompt = self
            .fetchers
            .iter()
            .filter(|fetcher| fetcher.is_prompt(now));
        let free_fetches = fetches_at_once(replica, MAX_DOWNLOADS)
            .saturating_sub(prompt.count() + self.storing.len());
        let claimed: BTreeSet<_> = self.fetchers.iter().flat_map(Fetcher::claimed).collect();
        let is_unclaimed = |name: &&Digest| !claimed.contains(name) && !self.storing.contains(name);
        let holders = (self.as_try.as_ref()).map_or(&[][..], |under_way| &under_way.holders);
        let mut wanted: Vec<_> = self
            .missing
            .iter()
            .filter(is_unclaimed)
            .take(free_fetches + holders.len())
            .copied()
            .collect();
        let mut spare = wanted.split_off(free_fetches.min(wanted.len()));
        let unstored = self.missing.difference(&self.storing).next().copied();

        // Byzantine holders can claim the manifest or the last chunks in turn, until the download is given up and begun again.
        // So once nothing has come for a while, the free places are for blobs that are claimed already.
        if !is_busy && wanted.len() < free_fetches {
            let again = self
                .missing
                .iter()
                .cycle()
                .take(free_fetches - wanted.len());
            wanted.splice(..0, again.copied());
        }

        for peer in replica.shuffle(replica.others()) {
            // A holder is never left idle in its try, even if others sit on every place and every blob.
            let for_holder = || holders.contains(&peer).then(|| spare.pop().or(unstored))?;

            // A peer with a newer checkpoint may still have this one, since it keeps that until it starts on the next.
            let theirs = follower
                .checkpoint_of(peer)
                .map(|theirs| theirs.claim.state.transfers);
            let fetcher = &mut self.fetchers[usize::from(peer)];
            if theirs >= Some(self.checkpoint.claim.state.transfers)
                && fetcher.is_free(now)
                && let Some(name) = wanted.pop().or_else(for_holder)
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
            self.refusers.insert(peer);
            return false;
        };
        self.refusers.remove(&peer);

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
