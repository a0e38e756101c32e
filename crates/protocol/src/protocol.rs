//! The versions of the rules.
//!
//! A network begins with the version that its genesis names, and a roster raises it. Validators switch at different moments,
//! so each version must be safe beside the one before. What was certified under an old one always settles.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// A version of the rules. Each has all that the earlier ones have.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Protocol(pub u32);

impl Protocol {
    /// Validators vote for openings, so that a frozen account can thaw.
    pub const THAWS: Self = Self(1);

    /// Validators take new lives, and sign under lineups other than the zero one.
    pub const LINEUPS: Self = Self(2);

    /// The newest that this build can run.
    pub const NEWEST: Self = Self::LINEUPS;
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
