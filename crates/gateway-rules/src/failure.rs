//! What a client is told in place of a receipt or an answer.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Blocked, Equivocation, Millis, api::Code};

/// Why there is no receipt, or no answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Failure {
    /// The reason.
    pub code: Code,
    /// With a conflict: the two signed transfers, if the gateway has both.
    pub proof: Option<Box<Equivocation>>,
    /// A validator's hint that an opening is in the way. Siblings do not pass it on, so their messages keep their bytes.
    #[borsh(skip)]
    pub blocked: Option<Box<Blocked>>,
    /// If the slot is settled and nobody has shown its receipt: whether every validator has answered. If not, another may keep
    /// it. Siblings pass this on as a mark among the slots.
    #[borsh(skip)]
    pub has_heard_all: Option<bool>,
    /// With `pending`: why validators refuse it for now, if that may not be the last word. Siblings do not pass it on.
    #[borsh(skip)]
    pub reason: Option<Code>,
    /// With `overloaded`: how long to stay away, if that is not the usual time.
    #[borsh(skip)]
    pub rest: Option<Millis>,
}

impl From<Code> for Failure {
    fn from(code: Code) -> Self {
        Self {
            code,
            proof: None,
            blocked: None,
            has_heard_all: None,
            reason: None,
            rest: None,
        }
    }
}

impl Failure {
    /// Whether the slot is settled, and only a validator that has not answered could have its receipt.
    pub fn is_out_of_reach(&self) -> bool {
        (self.has_heard_all).map_or(self.code == Code::ReceiptExpired, |all| !all)
    }
}
