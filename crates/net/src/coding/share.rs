//! What one peer's datagrams may cost us, over all of its connections, and what they have done.

use super::Counts;
use crate::{Budget, Grant, Identity};
use parking_lot::Mutex;
use std::{
    net::Ipv4Addr,
    sync::Arc,
    time::{Duration, Instant},
};

/// A peer may spend this much of its allowance of work ahead of time.
const CREDIT: Duration = Duration::from_secs(1);

/// Losses are common if one far link in so many has lately had one.
const COMMON: u64 = 4;

/// One peer's limits and counts. Clones share them.
#[derive(Clone)]
pub struct Share(Arc<Inner>);

struct Inner {
    bytes: usize,
    room: Budget,
    per_datagram: Duration,
    /// When the work so far will have been earned.
    earned_at: Mutex<Option<Instant>>,
    counts: Mutex<Counts>,
    far_links: Arc<Mutex<FarLinks>>,
}

/// Makes one process's shares, whose links then learn from each other.
#[derive(Default)]
pub struct Shares(Arc<Mutex<FarLinks>>);

#[derive(Default)]
struct FarLinks {
    all: u64,
    losing: u64,
}

/// What one connection counts as.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Standing {
    pub is_far: bool,
    pub has_lost: bool,
    pub is_lossy: bool,
    pub is_coding: bool,
}

impl Shares {
    /// A validator's share for a listed gateway: two round trips of the busiest one's batches, and a tenth of a thread.
    pub fn for_gateway(&self) -> Share {
        self.of(4 << 20, 40_000)
    }

    /// A gateway's share for a validator, which is sent as much, and sends little.
    pub fn for_validator(&self) -> Share {
        self.of(4 << 20, 5_000)
    }

    /// A validator's share for another: a few of a collector's batches.
    pub fn for_peer(&self) -> Share {
        self.of(512 << 10, 2_000)
    }

    /// Frames may take `bytes` while they wait to be confirmed, and again while they wait to be read.
    fn of(&self, bytes: usize, datagrams_per_second: u32) -> Share {
        Share(Arc::new(Inner {
            bytes,
            room: Budget::new(bytes, bytes),
            per_datagram: Duration::from_secs(1) / datagrams_per_second,
            earned_at: Mutex::default(),
            counts: Mutex::default(),
            far_links: self.0.clone(),
        }))
    }
}

impl Share {
    /// The counts so far.
    pub fn counts(&self) -> Counts {
        *self.0.counts.lock()
    }

    /// The most that [`Self::held`] can be.
    pub fn bytes(&self) -> usize {
        self.0.bytes
    }

    /// The memory of the frames that have come, in whole or in part, and have not been read.
    pub fn held(&self) -> usize {
        self.0.room.held()
    }

    pub(crate) fn count(&self, change: impl FnOnce(&mut Counts)) {
        change(&mut self.0.counts.lock());
    }

    pub(super) fn recount(&self, before: Standing, after: Standing) {
        let adjust = |count: &mut u64, is: fn(Standing) -> bool| {
            *count = *count + u64::from(is(after)) - u64::from(is(before));
        };
        let (mut counts, mut far) = (self.0.counts.lock(), self.0.far_links.lock());
        adjust(&mut counts.lossy, |it| it.is_lossy);
        adjust(&mut counts.coding, |it| it.is_coding);
        adjust(&mut far.all, |it| it.is_far);
        adjust(&mut far.losing, |it| it.is_far && it.has_lost);
    }

    pub(super) fn are_losses_common(&self) -> bool {
        let far = self.0.far_links.lock();
        far.losing > 0 && far.losing * COMMON >= far.all
    }

    /// An empty grant of the room for such frames.
    pub(super) fn grant(&self) -> Grant {
        let only_holder = Identity::address(Ipv4Addr::UNSPECIFIED.into());
        self.0.room.charge(only_holder, 0)
    }

    /// Charges for work that takes as long as to receive so many `datagrams`.
    pub(crate) fn charge(&self, now: Instant, datagrams: usize) {
        let mut earned_at = self.0.earned_at.lock();
        let from = earned_at.map_or(now, |at| at.max(now));
        *earned_at = Some(from + self.0.per_datagram * datagrams as u32);
    }

    /// If the peer has overspent: until when its datagrams must go unread.
    pub(crate) fn barred_until(&self, now: Instant) -> Option<Instant> {
        let earned_at = (*self.0.earned_at.lock())?;
        (earned_at > now + CREDIT).then(|| earned_at - CREDIT)
    }
}
