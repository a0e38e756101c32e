//! The rest of a network, played for one real validator: its peers, and the gateways.
//!
//! The peers hold one feed between them: every batch, in the order that it was certified. A batch is
//! certified only once the real validator has voted for all of it, so every latency includes that vote.
//! The one exception is while it restarts, when the others carry on without it, as they would.

mod audit;
mod bare;
mod cuts;
mod feed;
mod gateway;
mod peer;

pub use audit::Audit;
pub use bare::{BareCheck, BareTimes};
pub use gateway::{Gateway, Outcome};
pub use peer::Peers;

use crate::{
    line::lock,
    testnet::{Node, Spec},
};
use anyhow::Result;
use cuts::Cuts;
use feed::Feed;
use lantern_net::NetworkFolder;
use lantern_protocol::{Millis, Network, SecretKey, Signed, Statement, ValidatorId};
use std::sync::{
    Mutex,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// The validator that is real.
pub const REAL: ValidatorId = 0;
/// How many violations are told.
const EXAMPLES: usize = 8;

/// What all the parts that the lab plays share.
pub struct Stage {
    spec: Spec,
    folder: NetworkFolder,
    keys: Vec<SecretKey>,
    feed: Mutex<Feed>,
    cuts: Mutex<Cuts>,
    /// The time of day at which the real validator was killed, or zero.
    killed_ms: AtomicU64,
    violations: Mutex<Vec<String>>,
}

impl Stage {
    /// Sets the stage, and starts the audit of all that will be certified on it.
    pub fn new(spec: Spec, folder: NetworkFolder) -> Result<(Self, Audit)> {
        let keys = (0..spec.validators)
            .map(|id| spec.key(Node::Validator(id)).key())
            .collect();
        let (audit, auditor) = Audit::start(spec.fingerprint())?;
        let feed = Mutex::new(Feed::new(auditor));
        let cuts = Mutex::default();
        let (killed_ms, violations) = Default::default();
        Ok((
            Self {
                spec,
                folder,
                keys,
                feed,
                cuts,
                killed_ms,
                violations,
            },
            audit,
        ))
    }

    /// How many transfers have been certified.
    pub fn certified(&self) -> u64 {
        lock(&self.feed).transfers()
    }

    /// Lets go of the batches that hold the first `transfers`. They can no longer be fetched.
    pub fn forget(&self, transfers: u64) {
        lock(&self.feed).forget(transfers);
    }

    /// Tells the gateways to carry on without the real validator, until it is current again.
    pub fn killed(&self, at_ms: Millis) {
        self.killed_ms.store(at_ms, Relaxed);
    }

    /// Ends the audit's input, and returns what was seen to go wrong.
    pub fn close(&self) -> Vec<String> {
        lock(&self.feed).close();
        lock(&self.violations).clone()
    }

    fn violate(&self, violation: String) {
        let mut violations = lock(&self.violations);
        if violations.len() < EXAMPLES {
            violations.push(violation);
        }
    }

    fn network(&self) -> &Network {
        &self.folder.network
    }

    fn key(&self, validator: ValidatorId) -> &SecretKey {
        &self.keys[usize::from(validator)]
    }

    fn sign<T: Statement>(&self, signer: ValidatorId, statement: T) -> Signed<T> {
        Signed::new(self.network(), signer, self.key(signer), statement)
    }
}
