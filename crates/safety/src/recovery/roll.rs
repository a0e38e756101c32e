//! Who has reported, and whether that is enough. No time has any part in it.
//!
//! | A validator that | Votes again with |
//! |---|---|
//! | restarts | the feeds of `2f` others, or with an anchor `2f + 1` unless `n = 3f + 1` |
//! | recovers | fenced reports from `r` voters |
//! | doubts its disk | the same, or fenced reports from `r` voters and doubters if no peer is *missing* |
//!
//! A restart has forgotten nothing, so it is one of its own `2f + 1`. To need more would make it wait for a peer that recovers,
//! which waits for it. With an anchor each feed is also a consent (`takeover.rs`), and no process can consent for itself.
//!
//! A peer that does not vote can only give its *word*: a report in doubt, or the excuse that its store was empty or proved old.
//! A peer is missing unless it has reported as a voter, or its word held at one moment, which is the same for all (`words.rs`).
//!
//! # What a doubt survives
//!
//! A certificate has at least `n - 2f` honest voters. Take the first of them to vote again without its lock. None of the others
//! reported to it as a voter. So each had forgotten too, and at that moment had not voted since. So nothing is spent twice with
//! up to `n - 2f - 1` old or lost disks at once, where a disk counts until its validator votes again. No rule that ends a reboot
//! of all does better: with one more, all are as they would be had nobody paid. `crates/model/src/doubt.rs` checks both sides.

use super::words::Words;
use crate::evidence::{Memory, Tally, consents_needed};
use lantern_protocol::{Network, ValidatorId};
use std::collections::BTreeSet;

/// The peers that have answered for one fence.
#[derive(Debug, Default)]
pub(super) struct Roll {
    /// Those whose whole reports have been adopted.
    reported: BTreeSet<ValidatorId>,
    /// Those of them that were voting when they reported.
    voters: BTreeSet<ValidatorId>,
    /// What the others have said.
    pub words: Words,
}

/// Shows that a validator may join. Only this module makes one.
#[derive(Debug)]
#[must_use]
pub(super) struct Clearance {
    is_disk_taken_as_whole: bool,
}

impl Clearance {
    const BY_OWN_DISK: Self = Self {
        is_disk_taken_as_whole: true,
    };
    const BY_PEERS: Self = Self {
        is_disk_taken_as_whole: false,
    };

    /// An operator has vouched for the disk, or this process has held it since it last voted.
    pub fn on_callers_word() -> Self {
        Self::BY_OWN_DISK
    }

    /// Whether it rests on the validator's own disk, and not only on its peers'.
    pub fn is_disk_taken_as_whole(&self) -> bool {
        self.is_disk_taken_as_whole
    }
}

impl Roll {
    pub fn add(&mut self, peer: ValidatorId, is_voter: bool) {
        self.reported.insert(peer);
        self.voters.extend(is_voter.then_some(peer));
    }

    pub fn reported(&self) -> usize {
        self.reported.len()
    }

    pub fn clear_restart(&self, network: &Network, is_anchored: bool) -> Option<Clearance> {
        let needed = match is_anchored {
            true => consents_needed(network),
            false => 2 * network.faults(),
        };
        (self.reported.len() >= needed).then_some(Clearance::BY_OWN_DISK)
    }

    pub fn clear_recovery(&self, network: &Network) -> Option<Clearance> {
        self.clear_with(network, &[])
    }

    pub fn clear_doubt(&self, network: &Network) -> Option<Clearance> {
        self.clear_with(network, &self.words.most_at_once(&self.voters))
    }

    /// Counts the voters, and the words of these `others`.
    fn clear_with(&self, network: &Network, others: &[ValidatorId]) -> Option<Clearance> {
        let voters = self.voters.iter().map(|_| Memory::Voter);
        let others = others
            .iter()
            .map(|peer| match self.reported.contains(peer) {
                true => Memory::Doubted,
                false => Memory::Lost,
            });
        let tally = Tally::new(network, voters.chain(others));
        tally.has_voters().then_some(Clearance::BY_PEERS)
    }
}
