//! How far verifying may run ahead of the rules.
//!
//! A batch that is verified and then waits was verified too soon: a vouch may have come meanwhile, and the
//! time was taken from the rules, which needed it more. So when the rules are behind, verifying pauses.
//!
//! Only listed gateways' messages count, so that nobody else can pause it.

use parking_lot::{Condvar, Mutex};
use std::sync::Arc;

/// About 7,000 transfers: enough that the rules never run dry while the next batches are verified.
const MOST_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Headway {
    bytes: Mutex<usize>,
    shrunk: Condvar,
}

/// One verified message's part in the headway, until it is dropped.
pub(crate) struct Ahead(Arc<Headway>, usize);

impl Headway {
    /// Returns once there is room. The caller must hold no message, since later ones may wait for that.
    pub fn wait(&self) {
        self.shrunk.wait_while(&mut self.bytes.lock(), |bytes| *bytes > MOST_BYTES);
    }

    pub fn add(self: &Arc<Self>, bytes: usize) -> Ahead {
        *self.bytes.lock() += bytes;
        Ahead(self.clone(), bytes)
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        let mut bytes = self.0.bytes.lock();
        *bytes -= self.1;
        if *bytes <= MOST_BYTES {
            self.0.shrunk.notify_all();
        }
    }
}
