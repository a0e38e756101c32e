//! Downloading one checkpoint's blobs from the peers that hold it.
//!
//! A quorum signed the hash of its manifest, which lists the hashes of its chunks. Each blob is checked against its hash
//! before it is stored, so no peer is trusted.

use super::choice::{Try, on_show};
use crate::{
    event::Event,
    fetching::{Asked, Fetch, Need, Scheduler, Wants, choose_blob},
    follow::Follower,
    jobs::{Job, Stored},
    net::Net,
    replica::Replica,
    tuning::ANSWER_TIMEOUT,
};
use lantern_protocol::{Checkpoint, Digest, ValidatorId, wire::Request};
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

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
    storing: BTreeMap<Digest, Fetch>,
    /// How many chunks there are, once the manifest has come.
    chunks: Option<usize>,
    scheduler: Scheduler,
    progressed_at: Instant,
}

impl Download {
    pub fn new(replica: &Replica, checkpoint: Checkpoint, as_try: Option<Try>) -> Self {
        Self {
            missing: [checkpoint.claim.state.manifest].into(),
            checkpoint,
            as_try,
            refusers: BTreeSet::new(),
            storing: BTreeMap::new(),
            chunks: None,
            scheduler: Scheduler::new(replica.network().size()),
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
        let has_stalled = replica.now().steady >= self.progressed_at + ANSWER_TIMEOUT * 3;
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

        let is_busy = now < self.progressed_at + ANSWER_TIMEOUT
            || !self.storing.is_empty()
            || net.is_backed_up(replica);
        for _ in self
            .scheduler
            .expire(now, is_busy, |peer, id| net.is_unread(peer, id))
        {
            replica.count(Event::Stalled);
        }

        // It can be dropped only while no blob is being stored, so a steady trickle must not keep one there.
        if self.is_in_doubt(replica, follower) {
            return;
        }

        // A blob is about two thirds of the longest answer with entries.
        let places = Scheduler::places(replica.rejects_batches().is_none()) * 3 / 2;
        let mut wants = WantedBlobs {
            replica,
            net,
            follower,
            transfers: self.checkpoint.claim.state.transfers,
            holders: (self.as_try.as_ref()).map_or(&[], |under_way| &under_way.holders),
            missing: &self.missing,
            storing: &self.storing,
            is_busy,
        };
        self.scheduler.plan(
            now,
            now,
            places.saturating_sub(self.storing.len()),
            &mut wants,
        );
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
        let Some(fetch) = self.scheduler.on_answer(peer, id) else {
            return false;
        };
        let Some(bytes) = bytes else {
            self.scheduler
                .on_delivered(peer, &fetch, 0, replica.now().steady);
            self.refusers.insert(peer);
            return false;
        };
        self.refusers.remove(&peer);

        let name = fetch.names()[0];
        if self.missing.contains(&name) && !self.storing.contains_key(&name) {
            self.storing.insert(name, fetch);
            let job = match self.chunks {
                None => Job::store_manifest(peer, name, bytes, super::private::kept_blobs(replica)),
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
        let Some(fetch) = self.storing.remove(&name) else {
            return false;
        };

        let is_right = !matches!(stored, Stored::Wrong);
        self.scheduler
            .on_delivered(peer, &fetch, is_right.into(), now);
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

struct WantedBlobs<'a> {
    replica: &'a Replica,
    net: &'a mut Net,
    follower: &'a Follower,
    /// How many the checkpoint has.
    transfers: u64,
    /// In a try, the peers that showed it.
    holders: &'a [ValidatorId],
    missing: &'a BTreeSet<Digest>,
    storing: &'a BTreeMap<Digest, Fetch>,
    /// Whether blobs are coming.
    is_busy: bool,
}

impl Wants for WantedBlobs<'_> {
    fn need(&self, peer: ValidatorId) -> Option<Need> {
        // A peer with a newer checkpoint may still have this one, since it keeps that until it starts on the next.
        let theirs = self.follower.checkpoint_of(peer)?.claim.state.transfers;
        // A holder is never left idle in its try.
        let need = if self.holders.contains(&peer) {
            Need::Urgent
        } else {
            Need::Much
        };
        (theirs >= self.transfers).then_some(need)
    }

    fn shuffle(&self, peers: Vec<ValidatorId>) -> Vec<ValidatorId> {
        self.replica.shuffle(peers.into_iter())
    }

    fn ask(&mut self, peer: ValidatorId, _: usize, claimed: &BTreeSet<Digest>) -> Option<Asked> {
        let id = self.net.new_id();
        let unstored = self
            .missing
            .iter()
            .filter(|name| !self.storing.contains_key(name));
        let anyway = (!self.is_busy || self.holders.contains(&peer)).then_some(id as usize);
        let name = choose_blob(unstored, claimed, anyway)?;
        self.net
            .ask_at_once(self.replica, peer, id, Request::Blob(name));
        Some(Asked::one(id, name))
    }
}
