//! Who has reported, and whether that is enough. No time has any part in it.
//!
//! | A validator that | Votes again with |
//! |---|---|
//! | restarts | the feeds of `n - f - 1` others |
//! | recovers | fenced reports from `2f + 1` voters |
//! | doubts its disk | the same, or fenced reports from `2f + 1` voters and doubters if at most `m` others are *missing* |
//!
//! A peer that does not vote can only give its *word*: a report in doubt, or the excuse that its store was empty or proved old.
//! A peer is missing unless it has reported as a voter, or its word held at one moment, which is the same for all (`words.rs`).
//!
//! # What a doubt survives
//!
//! A certificate has at least `n - 2f` honest voters. Take the first of them to vote again without its lock. None of the others
//! reported to it as a voter. So each was missing, or had forgotten too and at that moment had not voted since. So nothing is
//! spent twice with up to `n - 2f - 1 - m` old or lost disks at once, where a disk counts until its validator votes again.
//! No rule that lets `m` be missing does better: with one more, all who answer are as they would be had nobody paid.
//!
//! `m` is `⌊(f - 1) / 2⌋`. With none, one dark validator would stop every reboot of a third of the network. With `f - 1`, two old
//! disks would spend twice at any size. `crates/model/src/doubt.rs` checks both sides of the bound.

use super::words::Words;
use lantern_protocol::{Network, ValidatorId};
use std::collections::BTreeSet;

/// `m`.
pub(crate) fn most_missing(network: &Network) -> usize {
    network.faults().saturating_sub(1) / 2
}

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

    pub fn forget(&mut self, peer: ValidatorId) {
        self.reported.remove(&peer);
        self.voters.remove(&peer);
        self.words.forget(peer);
    }

    pub fn reported(&self) -> usize {
        self.reported.len()
    }

    pub fn has_voter(&self, peer: ValidatorId) -> bool {
        self.voters.contains(&peer)
    }

    pub fn clear_restart(&self, network: &Network) -> Option<Clearance> {
        (self.reported.len() + 1 >= network.quorum()).then_some(Clearance::BY_OWN_DISK)
    }

    pub fn clear_recovery(&self, network: &Network) -> Option<Clearance> {
        (self.voters.len() > 2 * network.faults()).then_some(Clearance::BY_PEERS)
    }

    pub fn clear_doubt(&self, network: &Network) -> Option<Clearance> {
        let present = self.voters.len() + self.words.most_at_once(&self.voters);
        let missing = network.size() - 1 - present;
        let may_be_missing = most_missing(network);
        let is_enough = self.reported.len() > 2 * network.faults() && missing <= may_be_missing;
        (self.clear_recovery(network)).or(is_enough.then_some(Clearance::BY_PEERS))
    }
}
