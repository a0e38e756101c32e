//! Explains every payment's time: whose vote completed its quorum, and where that vote was held up.
//!
//! The `tracer` times each batch, and makes a [`Trace`] for each lot of receipts. A [`Profile`] sums many traces
//! in bounded space, and says how the slowest payments differ from the rest.
//!
//! This only observes. Validators report their own stages, unsigned, so none of it reaches the gateway's rules.

mod clock;
mod phases;
mod profile;
mod tracer;

pub use phases::{Finished, MeanPhases, Phases};
pub use profile::{Profile, Totals};
pub(crate) use tracer::Tracer;

use lantern_protocol::{
    Millis, ValidatorId,
    api::{QueueCause, Stage},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The stages that make up one vote's time.
const VOTE_STAGES: [Stage; 8] = [
    Stage::RoundTrip,
    Stage::WayOut,
    Stage::VerifyWait,
    Stage::Verify,
    Stage::RulesWait,
    Stage::Rules,
    Stage::Sync,
    Stage::WayBack,
];

/// The timing of the payments that one quorum of votes confirmed. A batch usually has one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// Counts from 1 since the gateway started.
    pub number: u64,
    /// The time of day at which the receipts were made.
    pub at_ms: Millis,
    /// The validator whose vote completed the quorum.
    pub last_voter: ValidatorId,
    /// The time in each stage but the queue, in microseconds. The payments share these.
    pub stages_us: BTreeMap<Stage, u64>,
    /// The payments, grouped by why they were in the gateway's queue, and for how long.
    pub queued: Vec<Queued>,
    /// How far the whole quorum had got by when, if any of it reported its stages.
    pub phases: Option<Phases>,
}

/// Some of a trace's payments that were in the queue for about as long as each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queued {
    /// What they waited for.
    #[serde(default)]
    pub cause: QueueCause,
    /// How many there are.
    pub payments: u64,
    /// Their mean time there.
    pub mean_us: u64,
}

/// Rounds `time` down to one of eight steps in each doubling, so that any number of times fall in a few buckets.
fn bucket(time: u64) -> u64 {
    let step = 1 << time.max(1).ilog2().saturating_sub(3);
    time - time % step
}
