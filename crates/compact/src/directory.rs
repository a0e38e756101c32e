//! A validator's directory: from a prefix to the accounts that have it. Accounts never close, so it only grows.

use crate::names::HOLDERS;
use lantern_protocol::{Address, wire::Coverage};
use prefetch_index::prefetch_index;
use std::{collections::BTreeSet, sync::Arc};

/// Shards are rebuilt one at a time, so that growing takes little memory.
const SHARD_BITS: u32 = 10;

/// A shard's recent accounts join its others once they are one part in this many.
const RECENT_PARTS: usize = 16;

/// Every account that a validator can expand a name to. A clone shares the tables, and sees nothing that is added later.
#[derive(Clone)]
pub struct Directory {
    /// Each shard's older accounts, and its recent ones.
    shards: Vec<[Arc<Table>; 2]>,
    /// The prefixes of the accounts that were left out, because [`HOLDERS`] others came first.
    crowded: Arc<BTreeSet<u32>>,
    checkpoint: Option<u64>,
}

/// Addresses in order of prefix, in buckets of three on average.
struct Table {
    addresses: Vec<Address>,
    /// Where each bucket begins, and then where the last ends.
    starts: Vec<u32>,
}

impl Default for Directory {
    fn default() -> Self {
        let empty = Arc::new(Table::new(Vec::new()));
        Self {
            shards: vec![[empty.clone(), empty]; 1 << SHARD_BITS],
            crowded: Arc::default(),
            checkpoint: None,
        }
    }
}

impl Directory {
    /// Adds those of `addresses` that are new.
    pub fn add(&mut self, mut addresses: Vec<Address>) {
        addresses.sort_by(|a, b| a.prefix().cmp(&b.prefix()).then_with(|| a.cmp(b)));
        addresses.dedup();
        for in_shard in addresses.chunk_by(|a, b| shard_of(a.prefix()) == shard_of(b.prefix())) {
            let new = self.admit(in_shard);
            if new.is_empty() {
                continue;
            }

            let [older, recent] = &mut self.shards[shard_of(new[0].prefix())];
            if (recent.addresses.len() + new.len()) * RECENT_PARTS < older.addresses.len() {
                *recent = Table::new([&recent.addresses[..], &new].concat()).into();
            } else {
                *older =
                    Table::new([&older.addresses[..], &recent.addresses, &new].concat()).into();
                *recent = Table::new(Vec::new()).into();
            }
        }
    }

    /// Notes that it has been given every account of the checkpoint that holds so many `transfers`.
    pub fn cover(&mut self, transfers: u64) {
        self.checkpoint = self.checkpoint.max(Some(transfers));
    }

    /// Which accounts it can name. That stays true whatever is added later, since newcomers displace nobody.
    pub fn coverage(&self) -> Coverage {
        if self.crowded.len() > Coverage::MAX_CROWDED {
            return Coverage::default();
        }
        Coverage {
            checkpoint: self.checkpoint,
            crowded: self.crowded.iter().copied().collect(),
        }
    }

    /// The accounts that have `prefix`.
    pub(crate) fn holders(&self, prefix: u32) -> impl Iterator<Item = &Address> {
        (self.shards[shard_of(prefix)].iter()).flat_map(move |table| table.holders(prefix))
    }

    /// Starts to load the holders of each of `prefixes`, so that their cache misses overlap.
    pub(crate) fn prefetch(&self, prefixes: &[u32]) {
        let searches = || {
            let tables = |&prefix| (self.shards[shard_of(prefix)].iter()).map(move |t| (t, prefix));
            prefixes.iter().flat_map(tables)
        };
        searches().for_each(|(table, prefix)| prefetch_index(&table.starts, table.number(prefix)));
        searches().for_each(|(table, prefix)| {
            let bucket = table.bucket(prefix);
            for at in [0, bucket.len() / 2, bucket.len().saturating_sub(1)] {
                prefetch_index(bucket, at);
            }
        });
    }

    /// Those of `sorted` that are new, and that their prefixes have room for.
    fn admit(&mut self, sorted: &[Address]) -> Vec<Address> {
        let mut admitted = Vec::with_capacity(sorted.len());
        for alike in sorted.chunk_by(|a, b| a.prefix() == b.prefix()) {
            let prefix = alike[0].prefix();
            let mut room = HOLDERS - self.holders(prefix).count();
            for address in alike {
                if room < HOLDERS && self.holders(prefix).any(|holder| holder == address) {
                    continue;
                }
                if room > 0 {
                    room -= 1;
                    admitted.push(*address);
                } else if self.crowded.len() <= Coverage::MAX_CROWDED {
                    Arc::make_mut(&mut self.crowded).insert(prefix);
                }
            }
        }
        admitted
    }
}

fn shard_of(prefix: u32) -> usize {
    (prefix >> (u32::BITS - SHARD_BITS)) as usize
}

impl Table {
    fn new(mut addresses: Vec<Address>) -> Self {
        // This sort merges the stretches that are in order already.
        addresses.sort_by_key(Address::prefix);
        let starts = vec![0; addresses.len() / 3 + 2];
        let mut table = Self { addresses, starts };
        for at in 0..table.addresses.len() {
            let number = table.number(table.addresses[at].prefix());
            table.starts[number + 1] += 1;
        }
        for number in 1..table.starts.len() {
            table.starts[number] += table.starts[number - 1];
        }
        table
    }

    fn number(&self, prefix: u32) -> usize {
        let buckets = self.starts.len() as u64 - 1;
        ((u64::from(prefix << SHARD_BITS) * buckets) >> u32::BITS) as usize
    }

    fn bucket(&self, prefix: u32) -> &[Address] {
        let number = self.number(prefix);
        &self.addresses[self.starts[number] as usize..self.starts[number + 1] as usize]
    }

    fn holders(&self, prefix: u32) -> impl Iterator<Item = &Address> {
        let bucket = self.bucket(prefix);
        let first = bucket.partition_point(|address| address.prefix() < prefix);
        (bucket[first..].iter()).take_while(move |address| address.prefix() == prefix)
    }
}
