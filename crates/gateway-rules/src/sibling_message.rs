//! What [siblings](super::siblings) say to each other.

use super::{Failure, clients::Owner, holdings::Holding};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Address, Bundle, Millis, SignedTransfer, Slot, ValidatorId, api::Code};

/// What one gateway tells a sibling.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SiblingMessage {
    /// The speaker's status.
    Status(SiblingStatus),
    /// The speaker has dialled again, or its memory has overflowed. Outcomes may have been lost, so it wants everything
    /// passed again. And it may have forgotten what it sent, so the slots that it passes next need a check.
    Reconnected,
    /// Transfers whose home is the listener. The speaker has checked their signatures.
    Pass(Vec<Passed>),
    /// The speaker no longer waits for these.
    Withdraw(Vec<Slot>),
    /// Receipts for transfers that the listener passed.
    Confirmed(Bundle),
    /// The speaker has dropped transfers that the listener passed.
    Unconfirmed(Vec<Slot>, Failure),
    /// The speaker has queued these, and knows of no sibling that has.
    Holds(Vec<Holding>),
    /// The validators that cannot vote for the speaker, as far as it knows.
    Lacks(Vec<ValidatorId>),
}

/// Stands for [`Failure::has_heard_all`], as the last slot of a [`SiblingMessage::Unconfirmed`] that says `receipt_expired`.
/// No such slot is ever settled. A gateway that does not know the mark passes over it, but could not decode a new field.
const ALL_HEARD: Slot = Slot {
    sender: Address([0; 32]),
    sequence: u64::MAX,
};

impl SiblingMessage {
    pub(super) fn unconfirmed(mut slots: Vec<Slot>, failure: Failure) -> Self {
        slots.extend((failure.has_heard_all == Some(true)).then_some(ALL_HEARD));
        Self::Unconfirmed(slots, failure)
    }

    /// The failure that [`Self::unconfirmed`] was given.
    pub(super) fn failure_of(slots: &[Slot], mut failure: Failure) -> Failure {
        if failure.code == Code::ReceiptExpired {
            failure.has_heard_all = Some(slots.last() == Some(&ALL_HEARD));
        }
        failure
    }
}

/// What siblings must know of a gateway, to agree on homes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiblingStatus {
    /// Keys its holdings, and its part of the hash that picks homes. Only siblings know it.
    pub(super) salt: u64,
    pub(super) has_backlog: bool,
    pub(super) has_quorum: bool,
    /// Whether it has no quorum although a sibling has, so that it cannot be a home.
    pub(super) is_cut_off: bool,
}

/// A transfer on its way home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Passed {
    pub(super) signed: SignedTransfer,
    pub(super) owner: Owner,
    /// How long its sender has waited, so that it keeps its turn.
    pub(super) age: Millis,
    /// How long this transfer has waited. That is less, if its sender was waiting already.
    pub(super) waited: Millis,
}
