//! The rule by which a format changes while the network runs: read first, write later.
//!
//! A new version only adds kinds of message or record, and never changes the bytes of an old kind. So whoever reads a
//! version reads all earlier ones. One release learns to read the new version, and still writes the old. Once everyone
//! runs that, a second release writes it. Neighbouring releases therefore always understand each other, and operators can
//! upgrade, or go back, one at a time. `docs/releases.md` has the steps.
//!
//! A request that its sender can do without need not wait for the second release, if it is sent only on links that agreed on its version.

use std::{fmt, ops::RangeInclusive};

/// The versions of one format that a build works with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// It needs no kind that came after this version.
    pub writes: u8,
    /// It reads every kind up to this version.
    pub reads: u8,
}

impl Versions {
    /// The versions that it can agree on with a peer. If two builds share one, neither writes beyond it and both read as
    /// far as it. So a message can be encoded once for all links, whichever version each of them agreed.
    pub fn spoken(self) -> RangeInclusive<u8> {
        self.writes..=self.reads
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.writes == self.reads {
            write!(f, "version {}", self.reads)
        } else {
            write!(f, "versions {} to {}", self.writes, self.reads)
        }
    }
}
