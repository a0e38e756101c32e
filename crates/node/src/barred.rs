//! The strangers that the rules have barred, for the locks that they have left open.
//!
//! The rules decide, and show their list at each tick. A batch from an address on it is refused as it comes off the socket, so
//! it is never queued, decoded or checked. What is left is the cost of the socket, and that has a share too.

use crate::fair::{Class, Lane};
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

/// A barred address is read no more often than this, so that one read and one write serve many of its batches.
pub(crate) const READ_EVERY: Duration = Duration::from_millis(25);

/// All barred addresses together get one part in so many of a thread. That refuses 8,000 short batches a second.
const SHARE: u32 = 8;
/// They may be this far ahead of that.
const CREDIT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Barred {
    addresses: Mutex<Arc<BTreeSet<u64>>>,
    /// When their refusals will have been paid for.
    paid_at: Mutex<Option<Instant>>,
}

impl Barred {
    pub fn set(&self, addresses: Arc<BTreeSet<u64>>) {
        *self.addresses.lock() = addresses;
    }

    pub fn has(&self, lane: Lane) -> bool {
        lane.class == Class::Stranger && self.addresses.lock().contains(&lane.source)
    }

    /// Charges them for a refusal that took this `time`. Returns how long its connection must now go unread.
    pub fn charge(&self, now: Instant, time: Duration) -> Duration {
        let mut paid_at = self.paid_at.lock();
        let debt = paid_at.map_or(Duration::ZERO, |at| at - now) + SHARE * time;
        *paid_at = Some(now + debt);
        if debt > CREDIT { debt } else { Duration::ZERO }
    }
}

#[test]
fn refusals_take_an_eighth_of_a_thread_at_most() {
    let (barred, began) = (Barred::default(), Instant::now());
    let refusal = Duration::from_micros(100);
    let (mut now, mut spent) = (began, Duration::ZERO);
    while now < began + Duration::from_secs(10) {
        spent += refusal;
        now += barred.charge(now, refusal).max(refusal);
    }
    assert!((1_200..1_300).contains(&spent.as_millis()), "{spent:?}");
}
