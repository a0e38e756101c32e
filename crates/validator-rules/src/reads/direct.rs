//! Barriers that go straight from peer to peer, with the pushes of the feed.
//!
//! The link proves whose barrier it is, as a signature would, and the barrier names its read in the same way. So it counts just as
//! one that a reader passes on. Only listed gateways' reads go this way, since each costs a little on every link.

use lantern_protocol::{Digest, PartBarrier, ValidatorId, wire::Pushed};
use lantern_safety::{Hasher, Map, Pending, Wal};
use std::collections::{BTreeMap, VecDeque};

/// The id of a read's request, and the read's own. With both, a reader that uses a nonce twice still gets new barriers.
type ReadKey = (u64, Digest);

#[derive(Debug)]
pub(super) struct Direct {
    /// Ours, until they are durable. Those of other callers' reads are left blank: they only call for a push of the feed.
    outgoing: VecDeque<Pending<Option<(u64, PartBarrier)>>>,
    /// Our peers', until their reads take them. A barrier may come ahead of its read.
    incoming: Map<ReadKey, Vec<(ValidatorId, PartBarrier)>>,
    /// Each peer's latest, oldest first. So a liar pushes out only its own.
    latest: BTreeMap<ValidatorId, VecDeque<ReadKey>>,
}

impl Direct {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            outgoing: VecDeque::new(),
            incoming: Map::with_hasher(hasher),
            latest: BTreeMap::new(),
        }
    }

    pub fn send(&mut self, wal: &Wal, barrier: Option<(u64, PartBarrier)>) {
        self.outgoing.push_back(wal.hold(barrier));
    }

    /// What to push, if any barrier of ours has become durable.
    pub fn take_outgoing(&mut self, wal: &Wal) -> Option<Vec<(u64, PartBarrier)>> {
        self.outgoing
            .front()
            .filter(|first| wal.is_durable(first))?;
        let durable = std::iter::from_fn(|| self.outgoing.pop_front_if(|one| wal.is_durable(one)));
        let mut barriers: Vec<_> = durable.filter_map(|one| wal.release(one).ok()?).collect();

        // Each of a read's barriers covers what the one before did, so only its last is sent. Whole ones go first.
        barriers.sort_by_key(|(request, part)| (*request, part.barrier.read, part.waiting.len()));
        barriers.dedup_by_key(|(request, part)| (*request, part.barrier.read));
        barriers.sort_by_key(|(_, part)| !part.waiting.is_empty());
        barriers.truncate(Pushed::MAX_BARRIERS);
        Some(barriers)
    }

    pub fn receive(
        &mut self,
        peer: ValidatorId,
        barriers: impl Iterator<Item = (u64, PartBarrier)>,
    ) {
        let latest = self.latest.entry(peer).or_default();
        for (request, barrier) in barriers {
            if latest.len() == Pushed::MAX_BARRIERS
                && let Some(oldest) = latest.pop_front()
                && let Some(untaken) = self.incoming.get_mut(&oldest)
            {
                untaken.retain(|(signer, _)| *signer != peer);
                untaken.shrink_to(2 * untaken.len());
                if untaken.is_empty() {
                    self.incoming.remove(&oldest);
                }
            }
            let read = (request, barrier.barrier.read);
            latest.push_back(read);
            let untaken = self.incoming.entry(read).or_default();
            match untaken.iter_mut().find(|(signer, _)| *signer == peer) {
                Some((_, old)) if barrier.waiting.len() < old.waiting.len() => *old = barrier,
                Some(_) => {}
                None => untaken.push((peer, barrier)),
            }
        }
    }

    pub fn forget_outgoing(&mut self) {
        self.outgoing.clear();
    }

    pub fn forget_incoming(&mut self) {
        self.incoming.clear();
        self.latest.clear();
    }

    pub fn take_incoming(&mut self, read: ReadKey) -> Vec<(ValidatorId, PartBarrier)> {
        self.incoming.remove(&read).unwrap_or_default()
    }
}
