//! Writing a private snapshot, and deleting the blobs that no snapshot needs.

use crate::{
    disk::{Disk, FeedItem, PrivateSnapshot, Snapshot},
    tuning::checkpoint::MAX_LISTED,
};
use lantern_protocol::{Digest, Manifest, decode, encode};

/// A private snapshot whose state and records are durable. It has yet to list `items`, and to be sealed.
#[derive(Debug)]
pub(crate) struct Draft {
    pub private: PrivateSnapshot,
    pub items: Vec<FeedItem>,
    pub base: Option<Snapshot>,
}

impl Draft {
    pub(super) fn write(self, disk: &dyn Disk) -> PrivateSnapshot {
        let mut private = self.private;
        for items in self.items.chunks(MAX_LISTED) {
            let bytes = encode(&items);
            let name = Digest::of(&[&bytes]);
            disk.put_blob(&name, &bytes);
            private.lists.push(name);
        }
        private.entries += self.items.len() as u64;
        private.seal = private.seal_on(disk, self.base.as_ref());
        disk.sync_blobs();
        disk.set_private_snapshot(&encode(&private));
        private
    }
}

/// What the store must not delete.
#[derive(Debug)]
pub(crate) struct Kept {
    /// The manifests of the checkpoint, and of any that is being downloaded.
    pub manifests: Vec<Digest>,
    pub private: Option<PrivateSnapshot>,
}

impl Kept {
    /// If the disk has damaged a checkpoint's manifest, nothing says which blobs are its chunks. So all stay, until another replaces it.
    pub(super) fn delete_the_rest(self, disk: &dyn Disk) {
        let mut keep = Vec::new();
        for name in self.manifests {
            let Some(manifest) = disk.blob(&name) else {
                return;
            };
            keep.extend(chunks(&manifest).into_iter().chain([name]));
        }
        if let Some(PrivateSnapshot { state, lists, .. }) = self.private
            && let Some(manifest) = disk.blob(&state.manifest)
        {
            keep.extend([chunks(&manifest), lists, vec![state.manifest]].concat());
        }
        keep.sort_unstable();
        disk.retain_blobs(&keep);
    }
}

pub(super) fn chunks(manifest: &[u8]) -> Manifest {
    decode(manifest).expect("a manifest that we made or a quorum signed decodes")
}
