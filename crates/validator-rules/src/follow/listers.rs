//! How many peers list each entry that we lack. The gate asks that.

use super::peer::Peer;
use lantern_protocol::{EntryId, ValidatorId, wire::MAX_PAGE};
use lantern_safety::{Hasher, Map};

#[derive(Debug)]
pub(super) struct Listers {
    /// Each in rising order.
    peers: Map<EntryId, Vec<ValidatorId>>,
    /// How many listings have been added since the last sweep.
    added: usize,
}

impl Listers {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            peers: Map::with_hasher(hasher),
            added: 0,
        }
    }

    pub fn add(&mut self, id: EntryId, peer: ValidatorId) {
        let peers = self.peers.entry(id).or_default();
        if let Err(place) = peers.binary_search(&peer) {
            peers.insert(place, peer);
        }
        self.added += 1;
    }

    pub fn count(&self, id: &EntryId) -> usize {
        self.peers.get(id).map_or(0, Vec::len)
    }

    /// Forgets the entries that none of the `feeds` lists any more, once as many were added as that has to go over.
    pub fn sweep(&mut self, feeds: &[Peer]) {
        let lists = feeds.iter().map(|feed| &feed.lacking);
        if self.added < MAX_PAGE + lists.clone().map(|list| list.len()).sum::<usize>() {
            return;
        }
        let mut old = std::mem::replace(self, Self::new(self.peers.hasher().clone()));
        let listed = lists
            .flatten()
            .filter_map(|lacking| old.peers.remove_entry(&lacking.id));
        self.peers.extend(listed);
    }
}
