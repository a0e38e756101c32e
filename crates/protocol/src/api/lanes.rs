//! A look at an account's lanes, from which its owner finds the base for an opening.

use crate::{Address, SignedTransfer, decimal, text::Amount};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An account's lanes and locks, on the validators' unsigned word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LanesView {
    /// Always false: nothing here is proved, except what is signed by the account itself.
    pub verified: bool,
    /// The account.
    pub address: Address,
    /// Whether its highest lane may be stuck: a slot there has rivals, or an opening above it is locked.
    pub contested: bool,
    /// In rising order: the lowest 64 closed lanes that hold more than their reserve, and then the highest lane. It is
    /// empty if the account has never been paid.
    pub lanes: Vec<LaneView>,
    /// What is locked in those lanes, and the locked openings, by sequence and then by weight. Of a slot's rivals it has
    /// the lightest, the heaviest, and the heaviest that the row can fund.
    pub locks: Vec<SignedTransfer>,
}

/// One open lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LaneView {
    /// Its number.
    pub lane: u16,
    /// Its next sequence.
    pub next: u64,
    /// Its row's balance, the reserve included.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub balance: u64,
    /// Its base, and all that it has paid since.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub debited: u128,
    /// How many of its transfers can be confirmed in one round trip.
    pub depth: u16,
    /// Where to pay for more depth.
    pub stake_address: Address,
}
