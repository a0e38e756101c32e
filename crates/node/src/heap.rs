//! Keeps touched memory ready for the allocator, so that no thread that serves payments is the first to touch any.
//!
//! A virtual machine's host may back a page only when it is first touched, and take it back once the guest has freed it. On
//! ours that costs 2.6 ms a MiB, which is ninety times the guest's own fault. At a million transfers a second the heap grows
//! by 150 MB a second at first, and at any rate it grows in a burst, when time is shortest.
//!
//! So nothing is given back, and one thread touches memory before it is needed. To learn which that is, it allocates some
//! blocks and frees them again. See `journal/decisions/fresh-memory.md`.

use crate::machine::{memory, resident_memory};
use std::{collections::BTreeSet, hint::black_box, time::Duration};

/// A little under the allocator's largest unit, so that a block takes just one that is wholly free.
const BLOCK: usize = 31 << 20;

/// For a server whose global allocator is mimalloc. Its memory then stays at its peak, and a little above.
pub fn keep_heap_ready() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    crate::system::spawn("heap", || {
        lantern_net::give_way(10);
        let (limit, mut touched) = (memory(), BTreeSet::new());
        loop {
            let blocks = room_ahead(resident_memory(), limit) as usize / BLOCK;
            if !touch_next(blocks, &mut touched) {
                std::thread::sleep(Duration::from_millis(100));
            }
        }
    });
}

/// How much to keep ready: none for a small process, a few seconds' growth for a large one, and never the last of the `limit`.
///
/// The allocator's next blocks shift, so more than this gets touched. That could double a small process (bug Z4723).
fn room_ahead(resident: u64, limit: u64) -> u64 {
    let (spare, gib) = (limit.saturating_sub(resident), 1 << 30);
    if resident < gib {
        return 0;
    }
    (resident.min(spare) / 4).min(gib)
}

/// Touches the first of the allocator's next `blocks` that is not among the `touched`. Returns whether there was one.
fn touch_next(blocks: usize, touched: &mut BTreeSet<usize>) -> bool {
    let allocate = |_| {
        let mut block = Vec::<u8>::new();
        block.try_reserve_exact(BLOCK).ok().map(|()| block)
    };
    // The others are freed before the slow part, or the threads that allocate meanwhile would get memory beyond them.
    let next: Vec<_> = (0..blocks).map_while(allocate).collect();
    let fresh = (next.into_iter()).find(|block| touched.insert(block.as_ptr().addr()));
    let Some(mut block) = fresh else { return false };
    for page in block.spare_capacity_mut().chunks_mut(4 << 10) {
        black_box(page[0].write(0));
    }
    true
}

#[test]
fn it_takes_nothing_from_a_small_process_or_a_full_machine() {
    let blocks =
        |(resident, limit): (u64, u64)| room_ahead(resident << 20, limit << 20) / BLOCK as u64;
    let cases = [
        (100, 32_000),
        (1_000, 32_000),
        (4_000, 32_000),
        (40_000, 48_000),
        (7_900, 8_000),
        (4_000, 0),
    ];
    assert_eq!(cases.map(blocks), [0, 0, 32, 33, 0, 0]);
}
