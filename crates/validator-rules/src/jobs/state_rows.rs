//! Reading a stored state's rows in order, with only a few shards' worth in memory.

use super::shards::side_by_side;
use crate::{disk::Disk, tuning::jobs::SIDE_BY_SIDE};
use lantern_protocol::{Account, Digest, Manifest, decode, decode_chunk};
use lantern_safety::shard_of;
use std::{collections::VecDeque, ops::Range};

#[derive(Debug)]
pub(super) struct StateRows {
    manifest: Digest,
    /// The chunks that are yet to be read, once the manifest has been.
    unread: Option<VecDeque<Digest>>,
    chunks: Vec<Vec<Account>>,
    /// The sum of the balances that have been read.
    pub supply: u128,
}

impl StateRows {
    pub fn new(manifest: Digest) -> Self {
        Self {
            manifest,
            unread: None,
            chunks: Vec::new(),
            supply: 0,
        }
    }

    /// Reads on until it has every shard before `end`. It fails if a blob is damaged.
    pub fn read_to(&mut self, end: usize, disk: &dyn Disk) -> Option<()> {
        if self.unread.is_none() {
            self.unread = Some(decode::<Manifest>(&disk.blob(&self.manifest)?).ok()?.into());
        }
        let unread = self.unread.as_mut()?;
        while !unread.is_empty() && !self.chunks.last().is_some_and(|last| reaches(last, end)) {
            let names = Vec::from_iter(unread.drain(..unread.len().min(SIDE_BY_SIDE)));
            let read = |nth, disk: &dyn Disk| decode_chunk(&disk.blob(&names[nth])?).ok();
            for chunk in side_by_side(disk, names.len(), read) {
                let chunk = chunk?;
                self.supply += (chunk.iter().map(|row| u128::from(row.balance))).sum::<u128>();
                self.chunks.push(chunk);
            }
        }
        Some(())
    }

    /// The rows of a `shard` that has been read, and not forgotten.
    pub fn of(&self, shard: usize) -> impl Iterator<Item = &Account> {
        self.chunks.iter().flat_map(move |chunk| {
            let [from, until] = [shard, shard + 1]
                .map(|shard| chunk.partition_point(|row| shard_of(&row.address) < shard));
            &chunk[from..until]
        })
    }

    pub fn forget_before(&mut self, shard: usize) {
        self.chunks.retain(|chunk| reaches(chunk, shard));
    }

    /// Whether every slot of these `shards` that has settled in the `earlier` state has in this one too, unless that one is damaged.
    pub fn extends(
        &self,
        earlier: &mut Self,
        shards: Range<usize>,
        disk: &dyn Disk,
    ) -> Option<bool> {
        earlier.read_to(shards.end, disk)?;
        let extends = shards.clone().all(|shard| self.extends_in(earlier, shard));
        earlier.forget_before(shards.end);
        Some(extends)
    }

    fn extends_in(&self, earlier: &Self, shard: usize) -> bool {
        let mut later = self.of(shard);
        let mut senders = (earlier.of(shard)).filter(|row| row.next > row.lane().first());
        senders.all(|was| {
            let row = later.find(|row| row.lane() >= was.lane());
            row.is_some_and(|row| row.lane() == was.lane() && row.next >= was.next)
        })
    }
}

fn reaches(chunk: &[Account], shard: usize) -> bool {
    (chunk.last()).is_some_and(|last| shard_of(&last.address) >= shard)
}
