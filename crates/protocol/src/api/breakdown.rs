//! Where payments spend their time, as a gateway reports it.

use crate::ValidatorId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};
use utoipa::ToSchema;

/// One part of a payment's time at a gateway. A payment is charged to the vote that completed its quorum, so every
/// stage from `round_trip` to `unexplained` is that one vote's. The gateway measures their sum itself, but how
/// the sum is divided is the validator's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// In the gateway's queue, until the batch that confirmed it left. Any earlier batch that failed counts here.
    Queue,
    /// The least that the link has lately taken, out and back.
    RoundTrip,
    /// On the way to the validator, beyond that least.
    WayOut,
    /// Waiting for one of the validator's verifying threads.
    VerifyWait,
    /// Having the batch's signatures checked.
    Verify,
    /// Waiting for the thread that runs the validator's rules.
    RulesWait,
    /// In those rules.
    Rules,
    /// Waiting for the validator's write-ahead log to be synced, and for its rules to hear of that.
    Sync,
    /// On the way back, beyond the least.
    WayBack,
    /// The whole time of a vote that came with no report of its stages, or with an impossible one.
    Unexplained,
    /// From the vote's arrival at the gateway until the receipts were made.
    Gateway,
}

impl Stage {
    /// Every stage, in order. `stage as usize` is its place here.
    pub const ALL: [Self; 11] = [
        Self::Queue,
        Self::RoundTrip,
        Self::WayOut,
        Self::VerifyWait,
        Self::Verify,
        Self::RulesWait,
        Self::Rules,
        Self::Sync,
        Self::WayBack,
        Self::Unexplained,
        Self::Gateway,
    ];

    /// Whether it is part of the vote's time, and not the gateway's own.
    pub fn is_of_vote(self) -> bool {
        !matches!(self, Self::Queue | Self::Gateway)
    }

    /// What to call it, for people.
    pub fn label(self) -> &'static str {
        match self {
            Self::Queue => "gateway's queue",
            Self::RoundTrip => "round trip",
            Self::WayOut => "way out",
            Self::VerifyWait => "waiting to verify",
            Self::Verify => "verifying",
            Self::RulesWait => "waiting for the rules",
            Self::Rules => "rules",
            Self::Sync => "sync or anchor",
            Self::WayBack => "way back",
            Self::Unexplained => "unexplained",
            Self::Gateway => "making receipts",
        }
    }
}

/// What a payment waited for in a gateway's queue. All of its time there is charged to one cause.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum QueueCause {
    /// Nothing but the time between batches.
    #[default]
    NextBatch,
    /// The check of its signature.
    Checking,
    /// Room among the transfers that are out for votes, or links to a quorum.
    Window,
    /// Its sender's earlier transfers, which were out for votes.
    EarlierRun,
    /// A run of its sender's fell short, as when money is spent before it has arrived.
    Retry,
    /// A sibling passed it here.
    Sibling,
}

impl QueueCause {
    /// Every cause, in order. `cause as usize` is its place here.
    pub const ALL: [Self; 6] = [
        Self::NextBatch,
        Self::Checking,
        Self::Window,
        Self::EarlierRun,
        Self::Retry,
        Self::Sibling,
    ];

    /// What to call it, for people.
    pub fn label(self) -> &'static str {
        match self {
            Self::NextBatch => "the next batch",
            Self::Checking => "its signature",
            Self::Window => "the window",
            Self::EarlierRun => "an earlier run",
            Self::Retry => "a retry",
            Self::Sibling => "a sibling",
        }
    }
}

/// Where some payments spent their time, from entering a gateway's queue to their receipts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Breakdown {
    /// How many payments there were.
    pub payments: u64,
    /// All of them.
    pub all: Cohort,
    /// The slowest 10%.
    pub slowest_10: Cohort,
    /// The slowest 1%.
    pub slowest_1: Cohort,
}

/// The mean time of a set of payments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cohort {
    /// The sum of the stages.
    pub total_ms: f64,
    /// The mean time in each stage.
    pub stages_ms: BTreeMap<Stage, f64>,
    /// The mean time in the queue, divided by its causes.
    #[serde(default)]
    pub queue_ms: BTreeMap<QueueCause, f64>,
    /// The few validators whose votes most often completed these payments' quorums, most often first.
    pub last_voters: Vec<LastVoter>,
}

/// A validator that some of a cohort's payments waited for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LastVoter {
    /// Its id.
    #[schema(value_type = u16)]
    pub validator: ValidatorId,
    /// The share of the cohort whose quorum it completed, from 0 to 1.
    pub share: f64,
    /// The mean time from sending those batches to getting its votes, by the gateway's own clock.
    pub vote_ms: f64,
    /// The stage that took the most of that time, by its own account.
    pub cause: Stage,
    /// The mean time in that stage.
    pub cause_ms: f64,
}

/// A table of the stages, and then a line for each validator that the slowest tenth waited for.
impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cohorts = [&self.all, &self.slowest_10, &self.slowest_1];
        let row = |label: &str, cells: [String; 3]| {
            let [all, tenth, hundredth] = cells;
            format!("{label:<22}{all:>9}{tenth:>13}{hundredth:>12}")
        };

        let heading = ["all", "slowest 10%", "slowest 1%"].map(String::from);
        writeln!(f, "{}", row("mean ms", heading))?;
        let mut write_unless_zero = |label: &str, times: [Option<&f64>; 3]| {
            let times = times.map(|ms| ms.copied().unwrap_or(0.0));
            if times == [0.0; 3] {
                return Ok(());
            }
            writeln!(f, "{}", row(label, times.map(|ms| format!("{ms:.1}"))))
        };
        for stage in Stage::ALL {
            write_unless_zero(stage.label(), cohorts.map(|of| of.stages_ms.get(&stage)))?;
            for cause in QueueCause::ALL.iter().filter(|_| stage == Stage::Queue) {
                let label = format!("  for {}", cause.label());
                write_unless_zero(&label, cohorts.map(|of| of.queue_ms.get(cause)))?;
            }
        }
        let totals = cohorts.map(|cohort| format!("{:.1}", cohort.total_ms));
        writeln!(f, "{}", row("total", totals))?;

        for voter in &self.slowest_10.last_voters {
            writeln!(
                f,
                "{:.0}% of the slowest tenth waited for validator {}: {:.1} ms, of which {} {:.1}",
                100.0 * voter.share,
                voter.validator,
                voter.vote_ms,
                voter.cause.label(),
                voter.cause_ms
            )?;
        }
        Ok(())
    }
}
