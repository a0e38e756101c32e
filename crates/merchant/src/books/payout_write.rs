//! A transaction that changes payouts. [`payouts`](super::payouts) begins, saves and commits it, and others add their own steps.

use super::{Write, lane_notes::Floors, limits::Window};
use crate::{Payout, records::Treasury};
use lantern_protocol::Reference;
use std::collections::BTreeMap;

/// Picks the payouts that are still to be paid.
pub const PENDING: &str = "confirmed_at IS NULL \
    AND status IN ('awaiting_approval', 'unsigned', 'awaiting_funds', 'signed', 'cancelling')";

/// One transaction that may change payouts. Dropping it changes nothing.
pub(super) struct PayoutWrite<'a> {
    pub inner: Write<'a>,
    pub treasury: Treasury,
    pub floors: Floors,
    /// It is kept only while there is a daily limit.
    pub window: Option<Window>,
    /// The treasury as the database has it.
    pub stored: Treasury,
    pub changes: BTreeMap<Reference, Change>,
    /// Whether it may have changed something since it last looked for call-offs.
    pub has_unheeded: bool,
}

pub(super) struct Change {
    pub stored: Option<Payout>,
    pub latest: Payout,
}
