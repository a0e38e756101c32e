//! A client's transfers before and after the [intake](super::intake) has checked them.

use lantern_gateway_rules::{Client, Ticket};
use lantern_protocol::{Millis, SignedTransfer, Slot, Verified};
use std::time::Duration;

pub struct Submission {
    pub client: Client,
    pub ticket: Ticket,
    /// When it came, on the rules' steady clock.
    pub since: Millis,
    pub transfers: Vec<SignedTransfer>,
}

/// What became of a submission.
#[derive(Default)]
pub struct Checked {
    pub client: Client,
    pub ticket: Ticket,
    pub since: Millis,
    /// How many transfers it had.
    pub count: usize,
    pub valid: Vec<Verified<Vec<SignedTransfer>>>,
    pub forged: Vec<Slot>,
    /// Those that were not checked, because their client turned out to be a forger, or because it `is_stale`.
    pub refused: Vec<Slot>,
    pub is_stale: bool,
    /// Those of the valid ones that were withdrawn while they waited here.
    pub withdrawn: Vec<Slot>,
}

impl Checked {
    /// With no verdicts yet.
    pub fn of(submission: &Submission) -> Self {
        Self {
            client: submission.client,
            ticket: submission.ticket,
            since: submission.since,
            count: submission.transfers.len(),
            ..Self::default()
        }
    }

    /// With all of it turned away unchecked.
    pub fn refusing(submission: &Submission) -> Self {
        let transfers = submission.transfers.iter();
        Self {
            refused: transfers.map(|signed| signed.transfer.slot()).collect(),
            ..Self::of(submission)
        }
    }
}

/// What a checker found.
#[derive(Default)]
pub struct Findings {
    pub checked: Vec<Checked>,
    /// Submissions with a forgery somewhere in them.
    pub spoiled: Vec<Submission>,
    pub is_from_lane: bool,
    pub took: Duration,
}
