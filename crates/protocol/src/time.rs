//! Two clocks and a length of time, as three types, so that none can be mistaken for another. All count milliseconds.

mod backoff;

pub use backoff::Backoff;

use crate::Millis;
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::{Add, Div, Mul, Sub};

/// A length of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Duration(pub Millis);

/// A reading of the steady clock, which never goes back. It means nothing in another process. Every timeout uses it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub Millis);

/// A time of day, since the Unix epoch. This clock may step, but validators can compare their readings of it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct WallTime(pub Millis);

/// Both clocks, at the moment that an input is handled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The time of day.
    pub wall: WallTime,
    /// The steady clock.
    pub steady: Instant,
}

/// Adds and subtracts a [`Duration`]. Subtracting stops at zero, since "a minute ago" may be before a clock's origin.
/// Adding stops at the greatest value, which no clock reaches, since a time in a message may be anything.
macro_rules! shift_by_duration {
    ($($type:ident)*) => {$(
        impl $type {
            /// The least value.
            pub const ZERO: Self = Self(0);
        }

        impl Add<Duration> for $type {
            type Output = Self;

            fn add(self, duration: Duration) -> Self {
                Self(self.0.saturating_add(duration.0))
            }
        }

        impl Sub<Duration> for $type {
            type Output = Self;

            fn sub(self, duration: Duration) -> Self {
                Self(self.0.saturating_sub(duration.0))
            }
        }
    )*};
}

shift_by_duration!(Duration Instant WallTime);

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration(self.0 - earlier.0)
    }
}

impl Mul<u64> for Duration {
    type Output = Self;

    fn mul(self, factor: u64) -> Self {
        Self(self.0.saturating_mul(factor))
    }
}

impl Div<u64> for Duration {
    type Output = Self;

    fn div(self, divisor: u64) -> Self {
        Self(self.0 / divisor)
    }
}

#[cfg(test)]
mod tests;
