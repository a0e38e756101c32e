//! The room for one link's receipts, or for its pages of a feed, while they wait to be checked.
//!
//! A payer can make those megabytes long, and any client can have us ask for them faster than they can be checked. In the
//! link's own budget they would stop it being read, and the votes behind them would wait. So they have room of their own,
//! and are dropped when that is full. The rules ask again.
//!
//! What is dropped has still to be read. So a validator is asked for no receipt while we are behind with it, and one that
//! goes on sending regardless is no longer read.

use super::throttle::Throttle;
use lantern_net::{Budget, Grant, Identity};
use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// Two full pages of a feed. A longer answer has room once nothing else waits.
const BYTES: usize = 4 << 20;

/// No receipt is asked for while this much waits, which leaves room for a page.
const BEHIND: usize = BYTES / 4;

/// How fast a link's answers may be dropped, and how far it may get ahead of that. An honest validator gets ahead
/// only by the lookups that were open before we fell behind.
const DROPPED_BYTES_PER_MILLI: u64 = 4_000;
const BURST: Duration = Duration::from_secs(30);

pub struct BulkRoom {
    room: Budget,
    validator: Identity,
    dropped: Mutex<Throttle<DROPPED_BYTES_PER_MILLI>>,
}

/// What becomes of an answer.
pub enum Fate {
    Waits(Grant),
    Dropped,
    /// It keeps its part of the link's budget until it is handled.
    HoldsUpItsLink,
}

impl BulkRoom {
    pub fn new(now: Instant, validator: Identity) -> Self {
        Self {
            room: Budget::new(BYTES, BYTES),
            validator,
            dropped: Mutex::new(Throttle::new(now)),
        }
    }

    pub fn admit(&self, now: Instant, bytes: usize) -> Fate {
        if let Some(room) = self.room.try_take(self.validator, bytes) {
            return Fate::Waits(room);
        }
        let mut dropped = self.dropped.lock();
        if dropped.time_owed(now) > BURST {
            return Fate::HoldsUpItsLink;
        }
        dropped.charge(now, (bytes + Budget::OVERHEAD) as u64);
        Fate::Dropped
    }

    /// Whether the validator should be asked for no receipt just now.
    pub fn is_behind(&self, now: Instant) -> bool {
        self.room.held() >= BEHIND || !self.dropped.lock().time_owed(now).is_zero()
    }
}

#[test]
fn a_validator_that_sends_without_end_is_not_read_without_end() {
    let now = Instant::now();
    let room = BulkRoom::new(now, Identity::address([127, 0, 0, 1].into()));
    assert!(!room.is_behind(now));

    let waiting = room.admit(now, 8 << 20);
    assert!(matches!(waiting, Fate::Waits(_)) && room.is_behind(now));
    let is_dropped = |_: &_| matches!(room.admit(now, 8 << 20), Fate::Dropped);
    assert_eq!((0..100).filter(is_dropped).count(), 15);

    drop(waiting);
    assert!(room.is_behind(now + BURST) && !room.is_behind(now + 2 * BURST));
}
