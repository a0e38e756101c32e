//! The positions that are set aside: those of damaged entries, of repeats, and of commits that were abandoned.
//!
//! No search shows a row there, and nothing counts it. It is not deleted, since it may be all that is left of a
//! transfer. A position never comes back into use, for a follower may have passed it meanwhile.

use crate::position::{Position, Window};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// The first and the last position of each stretch. No two of them touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Aside(BTreeMap<Position, Position>);

impl Aside {
    pub const NOTE: &str = "aside";

    pub fn contains(&self, position: Position) -> bool {
        self.covers(Window::only(position))
    }

    pub fn covers(&self, window: Window) -> bool {
        let before = self.0.range(..=window.first).next_back();
        before.is_some_and(|(_, &last)| window.last <= last)
    }

    pub fn add(&mut self, mut window: Window) {
        while let Some((&first, &last)) = self.0.range(..=window.last + 1).next_back()
            && last + 1 >= window.first
        {
            self.0.remove(&first);
            window.first = window.first.min(first);
            window.last = window.last.max(last);
        }
        self.0.insert(window.first, window.last);
    }

    pub fn extend(&mut self, other: &Self) {
        for (&first, &last) in &other.0 {
            self.add(Window { first, last });
        }
    }

    /// The greatest position that it holds, or zero.
    pub fn last(&self) -> Position {
        self.0.last_key_value().map_or(0, |(_, &last)| last)
    }
}

#[test]
fn stretches_that_touch_are_joined() {
    let mut aside = Aside::default();
    for (first, last) in [(10, 19), (30, 39), (50, 50), (20, 35)] {
        aside.add(Window { first, last });
    }
    assert_eq!(aside.0, [(10, 39), (50, 50)].into());
    let held = (0..60).filter(|&position| aside.contains(position));
    assert!(held.eq((10..40).chain([50])));
}
