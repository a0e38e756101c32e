//! Positions: the order in which this indexer stored its transfers.
//!
//! A position is the indexer's clock in milliseconds, then the number of an entry within that millisecond, then a leaf
//! of that entry. Positions only rise, which is what lets a cursor miss nothing. Because they follow the clock, they
//! also rise across a database's restore from a backup: what is fetched again comes after every cursor given before.
//! Where the clock was wrong, [`crate::cursor`] notices.

use lantern_protocol::{MAX_BATCH, Millis, history::Order};
use std::time::{SystemTime, UNIX_EPOCH};

/// One transfer's place in the store. It fits SQLite's signed integers until the year 2109.
pub type Position = u64;

/// How many positions an entry takes: one for each leaf that it could have.
pub const PER_ENTRY: u64 = MAX_BATCH as u64;

/// How many positions there are in a millisecond. That is 256 entries, and a larger commit borrows from the next.
pub const PER_MILLISECOND: u64 = 256 * PER_ENTRY;

pub const PER_MINUTE: u64 = 60_000 * PER_MILLISECOND;

pub const PER_DAY: u64 = 86_400_000 * PER_MILLISECOND;

/// The indexer's clock.
pub fn now() -> Millis {
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH);
    since_1970.unwrap_or_default().as_millis() as Millis
}

/// When the transfer at `position` was stored.
pub fn time_of(position: Position) -> Millis {
    position / PER_MILLISECOND
}

/// The position of the entry that holds `position`, which is that of its first leaf.
pub fn entry_of(position: Position) -> Position {
    position - position % PER_ENTRY
}

/// Where a commit of this many `entries` begins, if it is made at `now` and must come `after` a position.
///
/// A commit never spans two days. ClickHouse partitions by month, and an insert is atomic only within one partition.
pub fn start_of_commit(after: Position, now: Millis, entries: usize) -> Position {
    let start = (entry_of(after) + PER_ENTRY).max(now * PER_MILLISECOND);
    let end = start + entries as u64 * PER_ENTRY;
    start.max(end - end % PER_DAY)
}

/// The positions from `first` through `last`. It is never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    pub first: Position,
    pub last: Position,
}

impl Window {
    pub fn new(first: Position, last: Position) -> Option<Self> {
        (first <= last).then_some(Self { first, last })
    }

    pub fn only(position: Position) -> Self {
        Self {
            first: position,
            last: position,
        }
    }

    /// The positions of the entry that holds `position`.
    pub fn of_entry(position: Position) -> Self {
        Self {
            first: entry_of(position),
            last: entry_of(position) + PER_ENTRY - 1,
        }
    }

    pub fn width(self) -> u64 {
        self.last - self.first + 1
    }

    pub fn overlap(self, other: Self) -> Option<Self> {
        Self::new(self.first.max(other.first), self.last.min(other.last))
    }

    /// The position at which a search in `order` leaves it.
    pub fn end(self, order: Order) -> Position {
        match order {
            Order::Oldest => self.last,
            Order::Newest => self.first,
        }
    }

    /// The `width` positions that a search in `order` meets first, or all if there are fewer.
    pub fn front(self, order: Order, width: u64) -> Self {
        let spare = self.width().saturating_sub(width.max(1));
        match order {
            Order::Oldest => self.through(order, self.last - spare),
            Order::Newest => self.through(order, self.first + spare),
        }
    }

    /// What a search in `order` meets up to and including `position`, which must be one of its own.
    pub fn through(self, order: Order, position: Position) -> Self {
        match order {
            Order::Oldest => Self {
                last: position,
                ..self
            },
            Order::Newest => Self {
                first: position,
                ..self
            },
        }
    }

    /// What a search in `order` meets before it comes to `rest`.
    pub fn before(self, order: Order, rest: Self) -> Option<Self> {
        match order {
            Order::Oldest => self.beyond(Order::Newest, rest.first),
            Order::Newest => self.beyond(Order::Oldest, rest.last),
        }
    }

    /// What a search in `order` meets after `position`.
    pub fn beyond(self, order: Order, position: Position) -> Option<Self> {
        match order {
            Order::Oldest => Self::new(self.first.max(position.checked_add(1)?), self.last),
            Order::Newest => Self::new(self.first, self.last.min(position.checked_sub(1)?)),
        }
    }
}

#[test]
fn a_commit_follows_the_last_even_if_the_clock_steps_back_and_stays_within_a_day() {
    let noon = 20_000 * PER_DAY + PER_DAY / 2;
    assert_eq!(start_of_commit(0, time_of(noon), 3), noon);
    assert_eq!(start_of_commit(noon + 5, 1_000, 3), noon + PER_ENTRY);

    let midnight = 20_001 * PER_DAY;
    assert_eq!(start_of_commit(0, time_of(midnight) - 1, 300), midnight);
}
