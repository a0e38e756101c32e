//! A run's time: microseconds from its start. Machines agree on the start by their wall clocks, once.

use anyhow::{Context, Result};
use lantern_protocol::Millis;
use std::{
    sync::LazyLock,
    time::{Duration, SystemTime},
};
use tokio::time::Instant;

/// A time from the start of a run, or a span, in microseconds.
pub type Micros = u64;

/// One second.
pub const SECOND: Micros = 1_000_000;

/// The time of day.
pub fn unix_ms() -> Millis {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis() as Millis
}

/// The time of day, had the clock not been set since this was first called. A scenario may set it wrong on purpose.
pub fn steady_ms() -> Millis {
    static FIRST: LazyLock<(Millis, Instant)> = LazyLock::new(|| (unix_ms(), Instant::now()));
    FIRST.0 + FIRST.1.elapsed().as_millis() as Millis
}

/// Tells the time of one run.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
    /// The time of day at which the run starts.
    pub start_ms: Millis,
}

impl Clock {
    /// The clock of a run that starts at the time of day `start_ms`, unless that has passed.
    pub fn starting_at(start_ms: Millis) -> Result<Self> {
        let wait = Duration::from_millis(start_ms).checked_sub(SystemTime::UNIX_EPOCH.elapsed()?);
        Ok(Self {
            start: Instant::now() + wait.context("the time to start has passed")?,
            start_ms,
        })
    }

    /// The same, for a start in whole seconds.
    pub fn starting_at_second(start: u64) -> Result<Self> {
        Self::starting_at(start.saturating_mul(1_000))
    }

    /// The clock of a run that started at the second `start`, which has passed.
    pub fn started_at_second(start: u64) -> Result<Self> {
        let ago = (SystemTime::UNIX_EPOCH + Duration::from_secs(start)).elapsed();
        let ago = ago.context("the run has not started")?;
        Ok(Self {
            start: Instant::now()
                .checked_sub(ago)
                .context("the run started too long ago")?,
            start_ms: start.saturating_mul(1_000),
        })
    }

    /// The time, which is zero until the run starts.
    pub fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    /// Waits until `time`.
    pub async fn reach(&self, time: Micros) {
        tokio::time::sleep_until(self.start + Duration::from_micros(time)).await;
    }
}
