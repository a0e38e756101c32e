//! `lantern-lab steal`: takes processor time as a hypervisor's other tenants do.
//!
//! It takes every core at the same moments, since a guest cannot move its threads away from stolen time.

use crate::testnet::{Cores, run_first};
use anyhow::Result;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    ops::Range,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

/// How long each theft lasts, in seconds.
const SLICE: Range<f64> = 0.010..0.050;

/// The arguments of `steal`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// How much to take of each core that this command may use.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=90))]
    percent: u8,
}

/// Steals until it is killed. It needs real-time priority, and fails without.
pub fn run(args: &Args) -> Result<ExitCode> {
    // The threads below inherit it.
    run_first()?;
    let (cores, start) = (Cores::allowed()?, Instant::now());
    thread::scope(|scope| {
        for nth in 0..cores.count() {
            let core = cores.dealt(nth);
            scope.spawn(move || {
                core.enter();
                for slice in slices(args.percent) {
                    thread::sleep(slice.start.saturating_sub(start.elapsed()));
                    while start.elapsed() < slice.end {
                        std::hint::spin_loop();
                    }
                }
            });
        }
    });
    Ok(ExitCode::SUCCESS)
}

/// When to steal, from the start. Every call gives the same.
fn slices(percent: u8) -> impl Iterator<Item = Range<Duration>> {
    let gap = f64::from(100 - percent) / f64::from(percent);
    let mut random = StdRng::seed_from_u64(0);
    let mut end = Duration::ZERO;
    std::iter::repeat_with(move || {
        let slice = Duration::from_secs_f64(random.random_range(SLICE));
        let start = end + slice.mul_f64(gap * random.random_range(0.5..1.5));
        end = start + slice;
        start..end
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_the_share_that_was_asked_for() {
        for percent in [1, 50, 90] {
            let slices: Vec<_> = slices(percent).take(10_000).collect();
            let taken: Duration = slices.iter().map(|slice| slice.end - slice.start).sum();
            let share = taken.div_duration_f64(slices[slices.len() - 1].end);
            assert!((share * 100.0 - f64::from(percent)).abs() < 0.5, "{share}");
        }
    }
}
