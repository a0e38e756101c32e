//! When a quorum's voters finished each phase of a vote: half of them, nine tenths, and the last.
//!
//! A [`Trace`](super::Trace)'s stages follow only the last voter. This shows how far that one was behind the others,
//! and so whether to make every validator quicker, or to look for what holds up a few.

use super::VOTE_STAGES;
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::api::Stage;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One vote's time in each of [`VOTE_STAGES`], in microseconds.
pub(super) type VoteStages = [u32; VOTE_STAGES.len()];

const PHASES: usize = 6;

/// The phases of a payment, in microseconds since its batch left. Sums of these are weighted by payments.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Phases {
    pub(super) payments: f64,
    /// By phase, in the order of [`ends`]: when half of the voters had finished it, nine tenths, and all.
    finished_us: [[f64; 3]; PHASES],
    /// The mean time in each stage of the nine tenths whose votes came first.
    early_us: [f64; VOTE_STAGES.len()],
}

/// What [`Phases`] come to for the mean payment, in milliseconds since its batch left.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct MeanPhases {
    /// When a vote would have come back that met no delay but the link's least round trip.
    pub least: Finished,
    /// The batch had reached the validator, if half of the least round trip is the way out.
    pub arrived: Finished,
    /// Its signatures had been checked.
    pub verified: Finished,
    /// The rules had taken its locks.
    pub locked: Finished,
    /// Those were on disk.
    pub synced: Finished,
    /// The vote had reached the gateway.
    pub voted: Finished,
    /// The mean time in each stage of the nine tenths whose votes came first.
    pub early_ms: BTreeMap<Stage, f64>,
}

/// When so many of a quorum had finished a phase.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Finished {
    /// Half of it.
    pub half: f64,
    /// Nine tenths.
    pub nine_tenths: f64,
    /// All.
    pub last: f64,
}

/// When one vote finished each phase.
fn ends(vote: &VoteStages) -> [f64; PHASES] {
    let [
        round_trip,
        way_out,
        verify_wait,
        verify,
        rules_wait,
        rules,
        sync,
        way_back,
    ] = vote.map(f64::from);
    let arrived = round_trip / 2.0 + way_out;
    let verified = arrived + verify_wait + verify;
    let locked = verified + rules_wait + rules;
    let synced = locked + sync;
    let voted = synced + round_trip / 2.0 + way_back;
    [round_trip, arrived, verified, locked, synced, voted]
}

impl Phases {
    /// Those of one payment whose quorum had these `votes`, unless there are none.
    pub(super) fn of(mut votes: Vec<VoteStages>) -> Option<Self> {
        let last = votes.len().checked_sub(1)?;
        let early = (9 * votes.len()).div_ceil(10);

        let finished_us = std::array::from_fn(|phase| {
            let mut times: Vec<_> = votes.iter().map(|vote| ends(vote)[phase]).collect();
            times.sort_unstable_by(f64::total_cmp);
            [last / 2, early - 1, last].map(|rank| times[rank])
        });

        votes.sort_unstable_by_key(|vote| vote.iter().sum::<u32>());
        let early_us = std::array::from_fn(|stage| {
            let times = votes[..early].iter().map(|vote| f64::from(vote[stage]));
            times.sum::<f64>() / early as f64
        });
        Some(Self {
            payments: 1.0,
            finished_us,
            early_us,
        })
    }

    /// Adds `other` to these, so many `times`.
    pub(super) fn add(&mut self, other: &Self, times: f64) {
        self.payments += times * other.payments;
        let ours = (self.finished_us.iter_mut().flatten()).chain(&mut self.early_us);
        let theirs = other.finished_us.iter().flatten().chain(&other.early_us);
        for (ours, theirs) in ours.zip(theirs) {
            *ours += times * theirs;
        }
    }

    /// The mean payment's, to a tenth of a millisecond, unless there are no payments.
    pub(super) fn mean(&self) -> Option<MeanPhases> {
        let ms = |micros: f64| (micros / self.payments / 100.0).round() / 10.0;
        let [least, arrived, verified, locked, synced, voted] = self.finished_us.map(|times| {
            let [half, nine_tenths, last] = times.map(ms);
            Finished {
                half,
                nine_tenths,
                last,
            }
        });
        (self.payments > 0.0).then(|| MeanPhases {
            least,
            arrived,
            verified,
            locked,
            synced,
            voted,
            early_ms: VOTE_STAGES.into_iter().zip(self.early_us.map(ms)).collect(),
        })
    }
}

#[test]
fn one_slow_disk_shows_as_a_tail_from_its_phase_on() {
    // Ten validators are 10 to 100 ms away. The nearest takes 300 ms over its sync, and the others 2.
    let vote = |nth: u32| {
        let sync = if nth == 1 { 300_000 } else { 2_000 };
        [nth * 10_000, 0, 0, 1_000, 0, 0, sync, 0]
    };
    let mut sum = Phases::default();
    assert_eq!(sum.mean(), None);
    sum.add(&Phases::of((1..=10).map(vote).collect()).unwrap(), 7.0);
    let mean = sum.mean().unwrap();

    let times = |at: Finished| [at.half, at.nine_tenths, at.last];
    assert_eq!(times(mean.least), [50.0, 90.0, 100.0]);
    assert_eq!(times(mean.locked), [26.0, 46.0, 51.0]);
    assert_eq!(times(mean.synced), [33.0, 53.0, 306.0]);
    assert_eq!(times(mean.voted), [63.0, 103.0, 311.0]);
    assert_eq!(mean.early_ms[&Stage::Sync], 2.0);
    assert_eq!(mean.early_ms[&Stage::RoundTrip], 60.0);
}
