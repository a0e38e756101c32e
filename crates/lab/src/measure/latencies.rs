//! A histogram of latencies that counts work when it is *due*, so that unfinished work cannot go missing.
//!
//! A latency is rounded up, by at most 1/64. A quantile is thus never better than the truth.

use super::Micros;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use std::collections::BTreeMap;

/// The latencies of some work.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Latencies {
    /// How much was due.
    pub due: u64,
    /// How much of that finished.
    pub finished: u64,
    max_us: Micros,
    /// How many latencies rounded up to each bound.
    buckets_us: BTreeMap<Micros, u64>,
}

/// Quantiles in milliseconds. One that is infinite or absent is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    /// The median.
    pub p50: Option<f64>,
    /// The 99th percentile.
    pub p99: Option<f64>,
    /// The 99.99th.
    pub p9999: Option<f64>,
    /// The worst.
    pub max: Option<f64>,
}

impl Latencies {
    /// Notes that something already counted as due took `latency`.
    pub fn finish(&mut self, latency: Micros) {
        let step = 1 << latency.max(1).ilog2().saturating_sub(6);
        *self
            .buckets_us
            .entry(latency.next_multiple_of(step))
            .or_default() += 1;
        self.finished += 1;
        self.max_us = self.max_us.max(latency);
    }

    /// Adds `other` to these.
    pub fn merge(&mut self, other: &Self) {
        self.due += other.due;
        self.finished += other.finished;
        self.max_us = self.max_us.max(other.max_us);
        for (&bound, count) in &other.buckets_us {
            *self.buckets_us.entry(bound).or_default() += count;
        }
    }

    /// All of `parts` together.
    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|part| sum.merge(part));
        sum
    }

    /// The quantiles that a run reports.
    pub fn spread(&self) -> Spread {
        Spread {
            p50: self.quantile(5_000),
            p99: self.quantile(9_900),
            p9999: self.quantile(9_999),
            max: self.quantile(10_000),
        }
    }

    /// How much of the work surely took no longer than `limit`.
    pub fn within(&self, limit: Micros) -> u64 {
        self.buckets_us.range(..=limit).map(|(_, n)| n).sum()
    }

    /// The mean of the slowest `percent` of the work, in milliseconds, unless some of it never finished.
    pub fn slowest_mean_ms(&self, percent: u64) -> Option<f64> {
        let count = (self.due * percent).div_ceil(100);
        if count == 0 || self.finished < self.due {
            return None;
        }

        let mut wanted = count;
        let mut sum_us = 0.0;
        for (&bound, &held) in self.buckets_us.iter().rev() {
            let taken = held.min(wanted);
            sum_us += bound as f64 * taken as f64;
            wanted -= taken;
        }
        Some(sum_us / count as f64 / 1e3)
    }

    fn quantile(&self, in_ten_thousand: u64) -> Option<f64> {
        let rank = (self.due * in_ten_thousand).div_ceil(10_000);
        let mut seen = 0;
        let (&bound, _) = self.buckets_us.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        })?;
        Some(bound.min(self.max_us).div_ceil(100) as f64 / 10.0)
    }
}

impl std::fmt::Display for Spread {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let show = |ms: Option<f64>| ms.map_or("-".to_owned(), |ms| format!("{ms:.0}"));
        write!(
            f,
            "p50 {} p99 {} p99.99 {} max {} ms",
            show(self.p50),
            show(self.p99),
            show(self.p9999),
            show(self.max)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(due: u64, millis: std::ops::RangeInclusive<u64>) -> Latencies {
        let mut latencies = Latencies {
            due,
            ..Latencies::default()
        };
        millis.for_each(|ms| latencies.finish(ms * 1_000));
        latencies
    }

    #[test]
    fn quantiles_round_up_and_merge_exactly() {
        let whole = of(1_000, 1..=1_000);
        assert_eq!(
            Latencies::sum(&[of(400, 1..=400), of(600, 401..=1_000)]),
            whole
        );
        assert!((990.0..=1_000.0).contains(&whole.spread().p99.unwrap()));
        assert!((500.0..508.0).contains(&whole.spread().p50.unwrap()));
        assert_eq!(whole.spread().max, Some(1_000.0));
        assert!((492..=500).contains(&whole.within(500_000)));
        assert!((950.5..960.0).contains(&whole.slowest_mean_ms(10).unwrap()));
    }

    #[test]
    fn unfinished_work_is_infinitely_slow() {
        assert_eq!(
            of(100, 1..=99).spread(),
            Spread {
                p50: Some(50.2),
                p99: Some(99.0),
                p9999: None,
                max: None
            }
        );
        assert_eq!(of(10_000, 1..=9_999).spread().p9999, Some(9_999.0));
        assert_eq!(of(10_000, 1..=9_998).spread().p9999, None);
        assert_eq!(of(100, 1..=98).spread().p99, None);
        assert_eq!(Latencies::default().spread().p50, None);
    }
}
