//! Sums traces, so that the slowest payments can be told from the rest without keeping each one.

use super::{MeanPhases, Phases, Trace, bucket};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    ValidatorId,
    api::{Breakdown, Cohort, LastVoter, QueueCause, Stage},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How many validators a cohort names.
const NAMED_VOTERS: usize = 5;

/// The time that some payments took between them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Totals {
    /// How many payments there are. A cohort's edge can cut a bucket, so it need not be whole.
    pub payments: f64,
    stages_us: [f64; Stage::ALL.len()],
    queue_us: [f64; QueueCause::ALL.len()],
}

impl Totals {
    /// Those of all of `trace`'s payments.
    pub fn of(trace: &Trace) -> Self {
        let mut totals = Self::default();
        for group in Self::groups(trace) {
            totals.add(&group, 1.0);
        }
        totals
    }

    /// Those of each of its groups.
    fn groups(trace: &Trace) -> impl Iterator<Item = Self> {
        let shared = Stage::ALL.map(|stage| trace.stages_us.get(&stage).copied().unwrap_or(0));
        trace.queued.iter().map(move |group| {
            let mut each = shared;
            each[Stage::Queue as usize] = group.mean_us;
            let stages_us = each.map(|micros| micros as f64 * group.payments as f64);
            let mut queue_us = [0.0; QueueCause::ALL.len()];
            queue_us[group.cause as usize] = stages_us[Stage::Queue as usize];
            Self {
                payments: group.payments as f64,
                stages_us,
                queue_us,
            }
        })
    }

    /// Adds a `share` of `other` to these.
    pub fn add(&mut self, other: &Self, share: f64) {
        self.payments += share * other.payments;
        let stages = self.stages_us.iter_mut().zip(other.stages_us);
        for (ours, theirs) in stages.chain(self.queue_us.iter_mut().zip(other.queue_us)) {
            *ours += share * theirs;
        }
    }

    /// The time that all the payments together spent in `stage`.
    pub fn seconds(&self, stage: Stage) -> f64 {
        self.stages_us[stage as usize] / 1e6
    }

    /// A payment's mean time in each stage.
    pub fn stages_ms(&self) -> BTreeMap<Stage, f64> {
        Stage::ALL
            .map(|stage| (stage, self.mean_ms(|other| other == stage)))
            .into()
    }

    fn queue_ms(&self) -> BTreeMap<QueueCause, f64> {
        QueueCause::ALL
            .map(|cause| (cause, self.ms_each(self.queue_us[cause as usize] / 1e6)))
            .into()
    }

    /// A payment's mean time in the stages that are `wanted`.
    fn mean_ms(&self, wanted: impl Fn(Stage) -> bool) -> f64 {
        let stages = Stage::ALL.into_iter().filter(|stage| wanted(*stage));
        self.ms_each(stages.map(|stage| self.seconds(stage)).sum())
    }

    /// One payment's part of so many `seconds`, to a hundredth of a millisecond.
    fn ms_each(&self, seconds: f64) -> f64 {
        (seconds * 1e5 / self.payments.max(f64::MIN_POSITIVE)).round() / 100.0
    }

    fn blame(&self, validator: ValidatorId, cohort: f64) -> LastVoter {
        let cause = Stage::ALL
            .into_iter()
            .filter(|stage| stage.is_of_vote())
            .max_by(|a, b| self.seconds(*a).total_cmp(&self.seconds(*b)))
            .expect("a vote has stages");
        LastVoter {
            validator,
            share: (self.payments / cohort * 1e3).round() / 1e3,
            vote_ms: self.mean_ms(Stage::is_of_vote),
            cause,
            cause_ms: self.mean_ms(|stage| stage == cause),
        }
    }
}

/// A histogram of payments' times, whose buckets keep their stages and last voters. Profiles merge exactly.
#[derive(Clone, Debug, Default, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Profile {
    /// By the payments' whole time in microseconds, rounded down, and then by their last voter.
    buckets: BTreeMap<u64, BTreeMap<ValidatorId, Totals>>,
    /// By the same times.
    phases: BTreeMap<u64, Phases>,
}

impl Profile {
    /// Adds the payments of `trace`.
    pub fn add(&mut self, trace: &Trace) {
        for group in Totals::groups(trace) {
            let time = bucket((group.stages_us.iter().sum::<f64>() / group.payments) as u64);
            if let Some(phases) = &trace.phases {
                let ours = self.phases.entry(time).or_default();
                ours.add(phases, group.payments);
            }
            let voters = self.buckets.entry(time).or_default();
            voters.entry(trace.last_voter).or_default().add(&group, 1.0);
        }
    }

    /// Adds the payments of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (&time, theirs) in &other.phases {
            self.phases.entry(time).or_default().add(theirs, 1.0);
        }
        for (&time, theirs) in &other.buckets {
            let ours = self.buckets.entry(time).or_default();
            for (&voter, totals) in theirs {
                ours.entry(voter).or_default().add(totals, 1.0);
            }
        }
    }

    /// All its payments together.
    pub fn totals(&self) -> Totals {
        let mut all = Totals::default();
        for totals in self.buckets.values().flat_map(BTreeMap::values) {
            all.add(totals, 1.0);
        }
        all
    }

    /// What it shows, unless it has no payments.
    pub fn breakdown(&self) -> Option<Breakdown> {
        let payments = self.totals().payments;
        (payments > 0.0).then(|| Breakdown {
            payments: payments as u64,
            all: self.slowest(payments),
            slowest_10: self.slowest(payments / 10.0),
            slowest_1: self.slowest(payments / 100.0),
        })
    }

    /// The phases of the slowest `percent` of its payments, unless it knows of none.
    pub fn phases(&self, percent: f64) -> Option<MeanPhases> {
        let all: f64 = self.phases.values().map(|phases| phases.payments).sum();
        let mut slowest = Phases::default();
        for phases in self.phases.values().rev() {
            let lacking = all * percent / 100.0 - slowest.payments;
            slowest.add(phases, (lacking / phases.payments).clamp(0.0, 1.0));
        }
        slowest.mean()
    }

    /// The `count` slowest payments. The last bucket that this reaches gives an even share of each of its voters.
    fn slowest(&self, count: f64) -> Cohort {
        let mut all = Totals::default();
        let mut by_voter = BTreeMap::<ValidatorId, Totals>::new();
        for voters in self.buckets.values().rev() {
            let held: f64 = voters.values().map(|totals| totals.payments).sum();
            let share = ((count - all.payments) / held).min(1.0);
            for (&voter, totals) in voters {
                all.add(totals, share);
                by_voter.entry(voter).or_default().add(totals, share);
            }
            if share < 1.0 {
                break;
            }
        }

        let mut last_voters: Vec<_> = by_voter
            .iter()
            .filter(|(_, totals)| totals.payments > 0.0)
            .map(|(&voter, totals)| totals.blame(voter, count))
            .collect();
        last_voters.sort_by(|a, b| b.share.total_cmp(&a.share));
        last_voters.truncate(NAMED_VOTERS);

        Cohort {
            total_ms: all.mean_ms(|_| true),
            stages_ms: all.stages_ms(),
            queue_ms: all.queue_ms(),
            last_voters,
        }
    }
}

#[test]
fn the_slowest_payments_name_their_own_cause_however_the_traces_were_split() {
    let trace = |last_voter, stage, micros, payments| Trace {
        number: 0,
        at_ms: 0,
        last_voter,
        stages_us: [(stage, micros)].into(),
        queued: vec![super::Queued {
            cause: match stage {
                Stage::Sync => QueueCause::Retry,
                _ => QueueCause::NextBatch,
            },
            payments,
            mean_us: 5_000,
        }],
        phases: Phases::of(vec![[micros as u32, 0, 0, 0, 0, 0, 0, 0]]),
    };
    let mut profile = Profile::default();
    assert_eq!(profile.breakdown(), None);

    let mut other = Profile::default();
    profile.add(&trace(1, Stage::RoundTrip, 100_000, 500));
    other.add(&trace(1, Stage::RoundTrip, 100_000, 480));
    other.add(&trace(7, Stage::Sync, 900_000, 20));
    profile.merge(&other);
    let breakdown = profile.breakdown().unwrap();

    assert_eq!(breakdown.all.total_ms, 121.0);
    assert_eq!(breakdown.slowest_10.stages_ms[&Stage::Sync], 180.0);
    assert_eq!(breakdown.slowest_10.last_voters[0].share, 0.8);
    assert_eq!(breakdown.slowest_1.total_ms, 905.0);
    assert_eq!(breakdown.all.queue_ms[&QueueCause::NextBatch], 4.9);
    assert_eq!(breakdown.slowest_1.queue_ms[&QueueCause::Retry], 5.0);
    let culprit = LastVoter {
        validator: 7,
        share: 1.0,
        vote_ms: 900.0,
        cause: Stage::Sync,
        cause_ms: 900.0,
    };
    assert_eq!(breakdown.slowest_1.last_voters, [culprit]);

    let last_vote_ms = |percent| profile.phases(percent).unwrap().voted.last;
    assert_eq!([100.0, 10.0, 1.0].map(last_vote_ms), [116.0, 260.0, 900.0]);
}
