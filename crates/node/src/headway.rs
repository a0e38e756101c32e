//! How far verifying may run ahead of the rules.
//!
//! A batch that is verified and then waits was verified too soon: a vouch may have come meanwhile, and the
//! time was taken from the rules, which needed it more. So when the rules are behind, listed gateways'
//! messages are held back unverified.
//!
//! Only a gateway that has its share of the headway is held. One that lies can make its own messages wait for
//! the rules as long as it likes, and must hold up nobody else by that.

use crate::{
    fair::{Class, FairQueue},
    verify::Unverified,
};
use parking_lot::Mutex;
use std::sync::Arc;

/// About 7,000 transfers: enough that the rules never run dry while the next batches are verified.
const MOST_BYTES: usize = 1 << 20;

pub(crate) struct Headway {
    unverified: Arc<FairQueue<Unverified>>,
    /// For each listed gateway, the bytes that wait for the rules, and whether it is held.
    gateways: Mutex<Vec<(usize, bool)>>,
}

/// One verified message's part in the headway, until it is dropped.
pub(crate) struct Ahead {
    headway: Arc<Headway>,
    gateway: usize,
    bytes: usize,
}

impl Headway {
    pub fn new(unverified: Arc<FairQueue<Unverified>>, gateways: usize) -> Arc<Self> {
        Arc::new(Self { unverified, gateways: Mutex::new(vec![(0, false); gateways]) })
    }

    pub fn add(self: &Arc<Self>, gateway: usize, bytes: usize) -> Ahead {
        self.change(gateway, |ahead| ahead + bytes);
        Ahead { headway: self.clone(), gateway, bytes }
    }

    fn change(&self, gateway: usize, change: impl FnOnce(usize) -> usize) {
        let mut gateways = self.gateways.lock();
        gateways[gateway].0 = change(gateways[gateway].0);
        let is_behind = gateways.iter().map(|(bytes, _)| bytes).sum::<usize>() > MOST_BYTES;
        let share = MOST_BYTES / gateways.len();
        for ((bytes, is_held), source) in gateways.iter_mut().zip(0..) {
            if *is_held != (is_behind && *bytes > share) {
                *is_held = !*is_held;
                self.unverified.hold(Class::Gateway, source, *is_held);
            }
        }
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        self.headway.change(self.gateway, |ahead| ahead - self.bytes);
    }
}
