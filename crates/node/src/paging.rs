//! Has many threads take the host's faults on the ledger, and not the one that runs the rules.
//!
//! A virtual machine's host may unmap memory that is in use, as when it balances NUMA nodes. The guest sees nothing, but that its
//! next touch of each page takes 3 µs. For 40 million accounts that is two seconds of the rules' time, and if that validator
//! is needed for a quorum, every payment waits. See `journal/decisions/fresh-memory.md`.
//!
//! So a thread times the reading of a few pages now and then. If that is slow, all cores read them all. The rules may be
//! changing or freeing those pages, so the kernel does the reading, and what it reads is thrown away.

use crate::{config::cores, hub::Hub};
use lantern_net::{give_way, thread_time};
use std::{ops::Range, time::Duration};

const PAGE: usize = 4 << 10;
/// How many bytes of pages are timed together.
const PROBE: usize = 32 * PAGE;

/// The life of the thread.
pub(crate) fn run(hub: &Hub) -> ! {
    give_way(5);
    loop {
        std::thread::sleep(Duration::from_millis(100));
        let shards = hub.ledger_places.lock().clone();
        let drawn = shards.get(rand::random_range(0..shards.len().max(1)));
        if drawn.is_some_and(|shard| is_unmapped(shard.clone(), read)) {
            hub.metrics.paged_in.inc();
            std::thread::scope(|scope| {
                for part in shards.chunks(shards.len().div_ceil(cores())) {
                    let read_all = || part.iter().for_each(|shard| _ = read(shard.clone()));
                    std::thread::Builder::new()
                        .spawn_scoped(scope, read_all)
                        .ok();
                }
            });
        }
    }
}

/// Whether each of the first three probes of `shard` takes thrice as long as it does again. Cache misses alone at most double it.
fn is_unmapped(shard: Range<usize>, mut read: impl FnMut(Range<usize>) -> Duration) -> bool {
    let mut probes = (0..3)
        .map(|nth| shard.start + nth * PROBE)
        .map(|at| at..at + PROBE);
    probes.all(|probe| probe.end <= shard.end && read(probe.clone()) > 3 * read(probe))
}

/// Has the kernel read a byte of each page in `place`, and says how much processor time that took. It may refuse.
fn read(place: Range<usize>) -> Duration {
    let began = thread_time();
    #[cfg(target_os = "linux")]
    {
        use nix::sys::uio::{RemoteIoVec, process_vm_readv};
        let (me, mut bytes) = (nix::unistd::Pid::this(), [0; 1_024]);
        let pages = Vec::from_iter(place.step_by(PAGE).map(|base| RemoteIoVec { base, len: 1 }));
        for pages in pages.chunks(bytes.len()) {
            process_vm_readv(me, &mut [std::io::IoSliceMut::new(&mut bytes)], pages).ok();
        }
    }
    thread_time() - began
}

#[test]
fn only_pages_that_are_slow_at_first_and_quick_again_pass_for_unmapped() {
    let judge = |probes: usize, micros: &[u64]| {
        let mut times = micros.iter().map(|&micros| Duration::from_micros(micros));
        is_unmapped(0..probes * PROBE, |_| times.next().unwrap())
    };
    assert!(judge(3, &[120, 20, 120, 20, 120, 20]));
    assert!(!judge(3, &[120, 20, 120, 20, 30, 20]));
    assert!(!judge(3, &[120, 120]));
    assert!(!judge(0, &[]));
}

/// A fresh mapping faults as an unmapped one does, and the guest can count that.
#[cfg(target_os = "linux")]
#[test]
fn reading_maps_each_page_and_is_harmless_where_there_is_none() {
    use std::os::unix::fs::FileExt as _;
    let fresh = Vec::<u8>::with_capacity(64 << 20);
    let start = fresh.as_ptr().addr().next_multiple_of(PAGE) + (4 << 20);
    let place = start..start + 2_000 * PAGE;
    let map = std::fs::File::open("/proc/self/pagemap").unwrap();
    let mapped = || {
        let mut entries = vec![0; place.len() / PAGE * 8];
        map.read_exact_at(&mut entries, (start / PAGE * 8) as u64)
            .unwrap();
        entries.chunks(8).filter(|entry| entry[7] >= 128).count()
    };

    assert_eq!(mapped(), 0);
    read(place.clone());
    assert_eq!(mapped(), 2_000);
    read(0..PROBE);
}
