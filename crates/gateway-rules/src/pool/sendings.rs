//! Whether some validator may hold a transfer.
//!
//! A validator that has locked a transfer has it certified by itself, and a rival could split the votes for ever. So each
//! transfer has a count of the times that it has left the gateway. Only a refusal lowers that: by a quorum of votes,
//! or by a sibling that keeps such a count too. A refusal says nothing of a later sending. The count
//! [outlasts](super::let_go) the transfer's stay in the pool.
//!
//! Every answer without a receipt goes through [`Sendings::answer`].

use crate::Failure;
use lantern_protocol::api::Code;

#[derive(Clone, Copy, Default)]
pub struct Sendings {
    made: u32,
    refused: u32,
    /// The most transfers that have gone ahead of it in a run.
    most_ahead: u16,
    was_batched: bool,
}

impl Sendings {
    /// A sibling may have put it in a batch, behind any others.
    pub fn add(&mut self) {
        self.count(u16::MAX);
    }

    /// It has gone in a batch, with so many `ahead` of it in its run.
    pub fn add_behind(&mut self, ahead: u16) {
        self.was_batched = true;
        self.count(ahead);
    }

    /// Whether it has gone in one of this gateway's own batches. A sibling may have held it back.
    pub fn was_batched(self) -> bool {
        self.was_batched
    }

    fn count(&mut self, ahead: u16) {
        self.made = self.made.saturating_add(1);
        self.most_ahead = self.most_ahead.max(ahead);
    }

    /// If so, a validator may have locked it in that longer run, and still refuse the shorter one for its gap.
    pub fn went_behind_more_than(self, ahead: u16) -> bool {
        self.most_ahead > ahead
    }

    /// One of its sendings was refused. If that was the latest, and `shows_no_lock`, the earlier ones left none either.
    pub fn refuse(&mut self, shows_no_lock: bool) {
        self.refused = match shows_no_lock {
            true => self.made,
            false => self.refused + u32::from(self.may_be_held()),
        };
    }

    /// The sibling that it was passed to has dropped it, with this answer.
    pub fn hear_home(&mut self, code: Code) {
        if code != Code::Overloaded {
            self.add();
        }
        if is_not_yet(code) {
            self.refuse(code != Code::MissingPredecessor);
        }
    }

    pub fn may_be_held(self) -> bool {
        self.made > self.refused
    }

    /// What may be said of a transfer that is turned away for this `failure`.
    pub fn answer(self, failure: &Failure) -> Failure {
        let may_mislead = match failure.code {
            Code::Overloaded => self.made > 0,
            code => is_not_yet(code) && self.may_be_held(),
        };
        match may_mislead {
            true => Code::Pending.into(),
            false => failure.clone(),
        }
    }
}

/// Whether `code` says that validators refuse a transfer for now, and so do not hold it.
pub fn is_not_yet(code: Code) -> bool {
    matches!(
        code,
        Code::MissingPredecessor | Code::InsufficientFunds | Code::RecipientUnopened
    )
}
