//! Where a subscriber stands. It names validators, not a gateway, so any gateway can resume from it.

use lantern_protocol::{Invalid, Network, Position, ValidatorId};
use std::{fmt, str::FromStr};

/// For each validator, a position before which the subscriber has every payment in that validator's feed.
/// One that is not named is read from its start. A cursor that names none is written `oldest`.
/// It also has the number of the committee whose feeds those are. Unless that is zero, it is written first, as in `c2-`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor(pub(super) Vec<(ValidatorId, Place)>, pub(super) u16);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Place {
    pub at: Position,
    /// Whether the index still holds once its incarnation has ended. An older gateway's may not: it writes any place in a
    /// former incarnation to mean "from the start". The mark is a zero before the index, which such a gateway reads past.
    pub is_marked: bool,
}

impl Cursor {
    /// Drops the places that are not in the feeds of that `committee`.
    pub(super) fn keep_only(&mut self, network: &Network, committee: u16) {
        let key = |number, seat| network.committee_named(number).ok()?.key(seat);
        (self.0).retain(|&(seat, _)| key(self.1, seat) == key(committee, seat));
    }

    pub(super) fn place(&self, validator: ValidatorId) -> Place {
        let found = self.0.binary_search_by_key(&validator, |(named, _)| *named);
        found.map_or_else(|_| Place::default(), |at| self.0[at].1)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let part = |(validator, Place { at, is_marked }): &(_, Place)| {
            let mark = if *is_marked { "0" } else { "" };
            format!("{validator}.{}.{mark}{}", at.incarnation, at.index)
        };
        let parts: Vec<_> = self.0.iter().map(part).collect();
        if self.1 > 0 {
            write!(f, "c{}-", self.1)?;
        }
        if parts.is_empty() {
            f.write_str("oldest")
        } else {
            f.write_str(&parts.join("-"))
        }
    }
}

impl FromStr for Cursor {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let named = text.strip_prefix('c').and_then(|rest| rest.split_once('-'));
        let (committee, text) = named.unwrap_or(("0", text));
        let committee = committee.parse().or(Err(Invalid::Encoding))?;
        if text == "oldest" {
            return Ok(Self(Vec::new(), committee));
        }
        let part = |part: &str| {
            let (validator, rest) = part.split_once('.')?;
            let (incarnation, index) = rest.split_once('.')?;
            let at = Position {
                incarnation: incarnation.parse().ok()?,
                index: index.parse().ok()?,
            };
            let is_marked = index.len() > 1 && index.starts_with('0');
            Some((validator.parse().ok()?, Place { at, is_marked }))
        };
        let sources: Vec<(ValidatorId, _)> = text
            .split('-')
            .map(part)
            .collect::<Option<_>>()
            .ok_or(Invalid::Encoding)?;
        if sources.is_sorted_by(|a, b| a.0 < b.0) {
            Ok(Self(sources, committee))
        } else {
            Err(Invalid::Encoding)
        }
    }
}
