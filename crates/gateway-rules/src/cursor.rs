//! Where a subscriber stands. It names validators, not a gateway, so any gateway can resume from it.

use lantern_protocol::{Invalid, Position, ValidatorId};
use std::{fmt, str::FromStr};

/// For each validator, a position before which the subscriber has every payment in that validator's feed.
/// One that is not named is read from its start. A cursor that names none is written `oldest`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub(super) places: Vec<(ValidatorId, Place)>,
    /// Whether it says which feeds are needed, which a zero before it marks. An older gateway drops all such marks, so
    /// after that every feed is needed.
    pub(super) states_needs: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Place {
    pub at: Position,
    /// Whether the index still holds once its incarnation has ended. An older gateway's may not: it writes any place in a
    /// former incarnation to mean "from the start". The mark is a zero before the index, which such a gateway reads past.
    pub is_marked: bool,
    /// Whether this feed must be read on from here, whatever an audit says. A zero before the incarnation marks that.
    pub is_needed: bool,
}

impl Cursor {
    pub(super) fn place(&self, validator: ValidatorId) -> Place {
        let found = self
            .places
            .binary_search_by_key(&validator, |(named, _)| *named);
        let mut place = found.map_or_else(|_| Place::default(), |at| self.places[at].1);
        place.is_needed |= !self.states_needs;
        place
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.places.is_empty() {
            return f.write_str("oldest");
        }
        let zero_if = |is_set| if is_set { "0" } else { "" };
        let mut before = zero_if(self.states_needs);
        for (validator, place) in &self.places {
            let [needed, mark] = [place.is_needed, place.is_marked].map(zero_if);
            let Position { incarnation, index } = place.at;
            write!(f, "{before}{validator}.{needed}{incarnation}.{mark}{index}")?;
            before = "-";
        }
        Ok(())
    }
}

impl FromStr for Cursor {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        if text == "oldest" {
            return Ok(Self {
                places: Vec::new(),
                states_needs: true,
            });
        }
        let part = |part: &str| {
            let (validator, rest) = part.split_once('.')?;
            let (incarnation, index) = rest.split_once('.')?;
            let at = Position {
                incarnation: incarnation.parse().ok()?,
                index: index.parse().ok()?,
            };
            let [is_needed, is_marked] =
                [incarnation, index].map(|it| it.len() > 1 && it.starts_with('0'));
            Some((
                validator.parse().ok()?,
                Place {
                    at,
                    is_marked,
                    is_needed,
                },
            ))
        };
        let sources: Vec<(ValidatorId, _)> = text
            .split('-')
            .map(part)
            .collect::<Option<_>>()
            .ok_or(Invalid::Encoding)?;
        if sources.is_sorted_by(|a, b| a.0 < b.0) {
            Ok(Self {
                places: sources,
                states_needs: text.starts_with('0') && !text.starts_with("0."),
            })
        } else {
            Err(Invalid::Encoding)
        }
    }
}
