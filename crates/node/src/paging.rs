//! Has the verifying threads take the host's faults on the ledger, and not the one thread that runs the rules.
//!
//! A virtual machine's host may unmap memory that is in use, as when it balances NUMA nodes. The guest sees nothing, but that its
//! next touch of each 4 KiB takes 3 µs. For 40 million accounts that is two seconds of the rules' time, and if that validator
//! is needed for a quorum, every payment waits. See `journal/decisions/fresh-memory.md`.
//!
//! So whoever verifies a batch times the reading of a few of its rows. If that is slow, it reads them all. The rules may be
//! changing or freeing those rows, so the kernel does the reading, and what it reads is thrown away.

use lantern_protocol::{Account, Address, Batch};
use lantern_validator_rules::{Row, Rows, shard_of};
use parking_lot::Mutex;
use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

/// How many rows are timed.
const PROBED: usize = 6;

/// Where in memory each shard's rows lately were. If that has changed, it costs only time.
#[derive(Default)]
pub(crate) struct Paging(Mutex<Arc<[Range<usize>]>>);

impl Paging {
    pub fn set(&self, shards: impl Iterator<Item = Range<usize>>) {
        let shards = shards.collect();
        *self.0.lock() = shards;
    }

    /// Sees that the `rows` of `batch` are mapped. Returns whether they seemed not to be.
    pub fn bring_in(&self, batch: &Batch, rows: &[Rows]) -> bool {
        self.bring_in_by(batch, rows, read)
    }

    fn bring_in_by(
        &self,
        batch: &Batch,
        rows: &[Rows],
        mut read: impl FnMut(&[usize]) -> Duration,
    ) -> bool {
        let shards = self.0.lock().clone();
        let place = |address: &Address, Row(row)| {
            let shard = shards.get(shard_of(address))?;
            Some(shard.start + row as usize * size_of::<Account>()).filter(|at| shard.contains(at))
        };
        let transfers = batch.transfers();

        // Senders are in order, so these are spread over the ledger. A busy account's row is always mapped, and counts once.
        let runs = batch.runs().step_by(batch.runs().count().div_ceil(PROBED));
        let senders =
            runs.filter_map(|run| place(&transfers[run.start].sender, rows[run.start][0]));
        let probed = Vec::from_iter(senders);

        // A second reading shows what this machine takes with no fault. Cache misses alone make the first about twice that.
        let is_slow = probed.len() > PROBED / 2 && read(&probed) > 5 * read(&probed);
        if is_slow {
            let both = (transfers.iter().zip(rows)).flat_map(|(one, &[from, to])| {
                [place(&one.sender, from), place(&one.recipient, to)]
            });
            read(&Vec::from_iter(both.flatten()));
        }
        is_slow
    }
}

/// Has the kernel read a byte at each of these `places`, and says how long that took. It may refuse.
fn read(places: &[usize]) -> Duration {
    let began = Instant::now();
    #[cfg(target_os = "linux")]
    {
        use nix::sys::uio::{RemoteIoVec, process_vm_readv};
        let (me, mut bytes) = (nix::unistd::Pid::this(), [0; 1_024]);
        for places in places.chunks(bytes.len()) {
            let wanted = Vec::from_iter(places.iter().map(|&base| RemoteIoVec { base, len: 1 }));
            process_vm_readv(me, &mut [std::io::IoSliceMut::new(&mut bytes)], &wanted).ok();
        }
    }
    began.elapsed()
}

#[test]
fn all_of_a_batchs_rows_are_read_only_if_a_few_are_slow_at_first() {
    use lantern_protocol::{Digest, Reference, Transfer};
    let transfer = |shard: u8| Transfer {
        sender: Address(
            [0, shard << 6, 1, 1, 1, 1, 1, 1]
                .repeat(4)
                .try_into()
                .unwrap(),
        ),
        sequence: 0,
        recipient: Address([0, 0, 2, 2].repeat(8).try_into().unwrap()),
        amount: 1,
        reference: Reference::default(),
    };
    let batch = Batch::new(1, (0..4).map(transfer).collect(), Digest::default()).unwrap();
    let rows = [Row(0), Row(1), Row(2), Row::UNKNOWN].map(|recipient| [Row(1), recipient]);
    let paging = Paging::default();
    paging.set((1..5).map(|shard| 1_000 * shard..1_000 * shard + 128));

    let last_read = |first_takes| {
        let (mut took, mut last) = (Duration::from_micros(first_takes), Vec::new());
        paging.bring_in_by(&batch, &rows, |places| {
            last = places.to_vec();
            std::mem::replace(&mut took, Duration::from_micros(2))
        });
        last
    };
    assert_eq!(last_read(5), [1_064, 2_064, 3_064, 4_064]);
    assert_eq!(last_read(20), [1_064, 1_000, 2_064, 1_064, 3_064, 4_064]);

    // Nothing is mapped at those places.
    paging.bring_in(&batch, &rows);
}
