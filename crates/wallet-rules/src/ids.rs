//! Paying an id once, across lanes.
//!
//! Within one lane, a hidden transfer and its repeat compete for a slot. Across lanes they do not, and nobody can show all
//! that was signed in a closed one. So what gateways show counts for nothing here. A wallet signs for an id that it does not
//! know only if each closed lane:
//!
//! - **cannot afford it,** and so never will, since it gets no more money; or
//! - **was closed before the id was made.** A wallet signs only after a read, and only in the highest lane that this shows.
//!
//! An id says when it was made by being a version 7 UUID. Nobody can change that date later, but its maker can set it ahead (bug Z490).

use crate::{Row, Rules};
use lantern_protocol::{Millis, Reference};
use serde::Serialize;

/// How far the clock that dates an id may be ahead of the wallet's. Too much only leaves more ids in doubt.
pub const CLOCK_SLACK: Millis = 60_000;

/// The times that can show an id to be younger than a lane's closing, in milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Dates {
    /// When the id was [made](date_of), if it says.
    pub made: Option<Millis>,
    /// When this wallet had first read that the lane was closed.
    pub closed_by: Millis,
    /// The wallet's clock.
    pub now: Millis,
}

impl Rules {
    /// Whether a closed `row` may yet pay a transfer that another copy of the key signed for an id and its `amount`.
    pub fn may_hide(&self, row: &Row, amount: u64, dates: Dates) -> bool {
        // One random reference in 64 has the form of a dated one. Its date is then almost never between these two.
        let since = dates.closed_by + CLOCK_SLACK..=dates.now + CLOCK_SLACK;
        let is_younger = dates.made.is_some_and(|made| since.contains(&made));
        self.spare(row) >= amount.into() && !is_younger
    }
}

/// A reference that says it was made `now`: a version 7 UUID, with 74 of these `random` bits.
pub fn dated_reference(now: Millis, random: [u8; 16]) -> Reference {
    let mut bytes = random;
    bytes[..6].copy_from_slice(&now.to_be_bytes()[2..]);
    bytes[6] = 0x70 | bytes[6] & 0x0f;
    bytes[8] = 0x80 | bytes[8] & 0x3f;
    Reference(bytes)
}

/// When a payment was first named, if its `reference` is a version 7 UUID, or else a part of its `key` between slashes.
pub fn date_of(reference: Reference, key: &str) -> Option<Millis> {
    let parts = key.split('/');
    let uuids = parts.filter_map(|part| part.replace('-', "").parse().ok());
    let mut uuids = [reference].into_iter().chain(uuids);
    let Reference(bytes) = uuids.find(|Reference(it)| it[6] >> 4 == 7 && it[8] >> 6 == 2)?;
    Some((u128::from_be_bytes(bytes) >> 80) as Millis)
}
