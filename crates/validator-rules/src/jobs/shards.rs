//! Going over lent shards, for the jobs that read the whole ledger.

use crate::disk::Disk;
use lantern_protocol::Account;
use lantern_safety::LentShard;
use std::sync::OnceLock;

/// What `work` makes of each number below `count`, on as many threads as the driver spares.
pub(super) fn side_by_side<T: Send + Sync>(
    disk: &dyn Disk,
    count: usize,
    work: impl Fn(usize, &dyn Disk) -> T + Sync,
) -> Vec<T> {
    let Some(threads) = disk.threads().filter(|_| count > 1) else {
        return (0..count).map(|nth| work(nth, disk)).collect();
    };
    let results = Vec::from_iter((0..count).map(|_| OnceLock::new()));
    threads.for_each(count, &|nth| _ = results[nth].set(work(nth, threads)));
    let done = |result: OnceLock<T>| result.into_inner().expect("each number had its turn");
    results.into_iter().map(done).collect()
}

/// A shard's rows, in order of lane. Only those that were added since the start need sorting.
pub(super) fn in_order(shard: &LentShard) -> impl Iterator<Item = &Account> {
    let (sorted, others) = shard.rows();
    let mut others = Vec::from_iter(others.map(|row| (row.address.prefix(), row)));
    others.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.lane().cmp(&b.1.lane())));

    let (mut sorted, mut others) = (sorted.peekable(), others.into_iter().peekable());
    std::iter::from_fn(move || match (sorted.peek(), others.peek()) {
        (Some(row), Some(&(prefix, other)))
            if row.address.prefix() < prefix || row.lane() < other.lane() =>
        {
            sorted.next()
        }
        (_, Some(_)) => Some(others.next()?.1),
        (_, None) => sorted.next(),
    })
}
