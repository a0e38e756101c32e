//! How a roster names a seal. This is a trial, which `seal.rs` in `lantern-safety` explains.

use super::Roster;
use crate::Digest;

/// All that the committees before the one in office may still settle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seal {
    /// How many transfers a checkpoint holds.
    pub base: u64,
    /// The hash of the list of transfers that were still open.
    pub list: Digest,
}

impl Seal {
    /// As a descriptor's extension.
    pub fn to_text(&self) -> String {
        format!("seal {} {}", self.base, self.list)
    }
}

impl Roster {
    /// The seal in its first descriptor, if any.
    pub fn seal(&self) -> Option<Seal> {
        let text = self.descriptors.first()?.extension.strip_prefix("seal ")?;
        let (base, list) = text.split_once(' ')?;
        Some(Seal {
            base: base.parse().ok()?,
            list: list.parse().ok()?,
        })
    }
}
