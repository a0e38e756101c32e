//! Where a transfer has been. This [outlasts](super::doubts) its stay in the pool, and no refusal undoes it.

use crate::Failure;
use lantern_protocol::api::Code;
use lantern_safety::Instant;

#[derive(Clone, Copy, Default)]
pub struct Sendings {
    /// Whether validators may have seen it, in our batch or a sibling's.
    pub has_left: bool,
    /// When it first went in one of this gateway's own batches.
    pub batched: Option<Instant>,
    pub rival: Rival,
}

/// How far another transfer for its slot went before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rival {
    #[default]
    None,
    /// At most to a sibling, which then knows of it too.
    Passed,
    Batched,
}

impl Sendings {
    /// Those of a rival that comes next. The memory has one transfer for each slot, so that may have left before too.
    pub fn of_a_rival(self) -> Self {
        Self {
            has_left: true,
            batched: None,
            rival: (self.batched).map_or(self.rival.max(Rival::Passed), |_| Rival::Batched),
        }
    }

    /// Whether it has a rival, and has yet to follow that to the validators.
    pub fn is_in_doubt(self) -> bool {
        self.rival != Rival::None && self.batched.is_none()
    }

    pub fn add_batch(&mut self, now: Instant) {
        self.has_left = true;
        self.batched.get_or_insert(now);
    }

    /// What may be said of a transfer that is turned away for this `failure`.
    pub fn answer(self, failure: &Failure) -> Failure {
        match failure.code {
            Code::Overloaded if self.has_left => Code::Pending.into(),
            _ => failure.clone(),
        }
    }
}
