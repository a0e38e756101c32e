//! The rest of a network, played for one real validator: its peers, and the gateways.
//!
//! The peers hold one feed between them: every batch, in the order that it was certified. A batch is
//! certified only once the real validator has voted for all of it, so every latency includes that vote.
//! The one exception is while it restarts, when the others carry on without it, as they would.

mod audit;
mod bare;
mod cuts;
mod feed;
mod finishing;
mod gateway;
mod peer;
mod pool;
mod reads;
mod stages;

pub use audit::Audit;
pub use bare::{BareCheck, BareTimes};
pub use gateway::{Gateway, Outcome};
pub use peer::Peers;

use crate::{
    line::lock,
    measure::unix_ms,
    testnet::{Node, Spec},
};
use anyhow::Result;
use cuts::Cuts;
use feed::Feed;
use lantern_net::NetworkFolder;
use lantern_protocol::{
    Batch, Certificate, Entry, Header, Millis, Network, SecretKey, Signed, Statement, Transfer,
    ValidatorId, Vote,
};
use std::sync::{
    Arc, Mutex,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// The validator that is real.
pub const REAL: ValidatorId = 0;
/// How many violations are told.
const EXAMPLES: usize = 8;

/// How the rest of the network behaves.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Manner {
    /// How many gateways the lab plays.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(1..=64))]
    pub gateways: u16,
    /// How often each of them sends a batch.
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u64).range(1..=1_000))]
    pub batch_ms: u64,
    /// How long after the validator's vote the certificate comes.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(..=500))]
    pub round_trip_ms: u64,
    /// The most transfers that a batch repeats, so that their senders' next ones need not wait for that.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(..=4_096))]
    pub repeats: u16,
    /// Quorum reads a second.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    pub reads: u64,
    /// The share of transfers whose senders crash.
    #[arg(long, default_value_t = 0.0)]
    pub crash_rate: f64,
}

/// What all the parts that the lab plays share.
pub struct Stage {
    spec: Spec,
    manner: Manner,
    folder: NetworkFolder,
    keys: Vec<SecretKey>,
    feed: Mutex<Feed>,
    cuts: Mutex<Cuts>,
    abandoned: Mutex<Vec<finishing::Abandoned>>,
    stages: Mutex<stages::Stages>,
    /// The time of day at which the real validator was killed, or zero.
    killed_ms: AtomicU64,
    violations: Mutex<Vec<String>>,
}

impl Stage {
    /// Sets the stage, and starts the audit of all that will be certified on it.
    pub fn new(spec: Spec, manner: Manner, folder: NetworkFolder) -> Result<(Self, Audit)> {
        let keys = (0..spec.validators)
            .map(|id| spec.key(Node::Validator(id)).key())
            .collect();
        let (audit, auditor) = Audit::start(spec.fingerprint())?;
        let feed = Mutex::new(Feed::new(auditor));
        let cuts = Mutex::default();
        let (abandoned, stages, killed_ms, violations) = Default::default();
        Ok((
            Self {
                spec,
                manner,
                folder,
                keys,
                feed,
                cuts,
                abandoned,
                stages,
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

    /// The mean and the p99 of each stage of a batch in the real validator, in ms.
    pub fn stages_ms(&self) -> serde_json::Value {
        lock(&self.stages).figures()
    }

    /// Adds an entry that has these `news` to the peers' feed. That comes before the real validator is sent the
    /// certificate, so that it never holds what its peers do not.
    fn list(&self, batch: &Arc<Batch>, certificate: &Certificate, news: Vec<Transfer>) {
        let listing = Entry::Batch(batch.clone(), certificate.clone()).listing(self.network());
        lock(&self.feed).push(unix_ms(), listing, batch.clone(), certificate.clone(), news);
    }

    /// A quorum of the played validators, drawn afresh, in rising order.
    fn quorum(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let network = self.network();
        let mut drawn =
            rand::seq::index::sample(&mut rand::rng(), network.size() - 1, network.quorum())
                .into_vec();
        drawn.sort_unstable();
        drawn.into_iter().map(|index| REAL + 1 + index as u16)
    }

    fn votes(&self, header: &Header) -> Vec<Vote> {
        let vote = |voter| Vote::new(self.network(), voter, self.key(voter), header, Vec::new());
        self.quorum().map(vote).collect()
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
