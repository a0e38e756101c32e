//! What the log holds of a validator's lives. The files in `fuzz/golden/store-*` pin its bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Life, Signed};

/// What the log holds of its own lives.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LifeState {
    /// The claim that was admitted last, or the name that it took for life 0.
    pub(crate) admitted: Option<Signed<Life>>,
    /// The keeper of that life.
    pub(crate) keeper: Keeper,
    /// The rows that kept earlier lives.
    pub(crate) left_rows: Vec<u64>,
    /// Only 0.3.0 set this: it voted as version 2 opened, and had yet to take on what any other process signed in life 0.
    pub(crate) is_leaving: bool,
    /// The lives that this store has claimed since.
    pub(crate) claimed: Vec<Life>,
    pub(crate) descent: Descent,
    /// An earlier life may have signed ballots in this turn, and those before it.
    pub(crate) closed_turn: u64,
}

/// Whether this store's claims follow straight on from its last admission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Descent {
    #[default]
    Direct,
    MustJump,
    Jumped,
}

/// What can show the store whole in one life. `lives/keeper.rs` has the rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Keeper {
    /// The store has not run in any life. It is an unanchored founder's, or is empty, or was not voting when version 2 opened.
    #[default]
    None,
    Witness,
    /// The row at one address, under one [claim](crate::anchor::Head::claim).
    Row(u64),
    /// The log has grown without its witness, so nothing can show it whole in this life.
    Lapsed,
}
