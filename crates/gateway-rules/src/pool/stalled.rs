//! What is kept of a sender whose lowest transfer has fallen short. [`stall`](super::stall) has the rules.

use crate::{Client, Failure};
use lantern_protocol::{Address, Lane};
use lantern_safety::{Duration, Instant};

pub struct Stall {
    pub since: Instant,
    pub failures: u32,
    /// Whether it has been told "not yet" since a round last had no quorum.
    pub(super) was_refused: bool,
    /// How long its latest round took.
    pub(super) took: Duration,
    /// The best reason known, and the sequence that it was given for.
    pub(super) failure: Failure,
    pub(super) sequence: u64,
    /// Whose stalled transfers these count among, and how many.
    pub(super) charged: Option<(Client, usize)>,
    /// The read that it has asked for, and when that ended.
    pub(super) read: Option<(FundsRead, Option<Instant>)>,
}

/// A quorum read, which a sender needs before it is told that `account` lacks money.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FundsRead {
    pub sender: Lane,
    pub account: Address,
    pub(super) asked: Instant,
}
