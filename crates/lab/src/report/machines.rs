//! How busy each machine was during a run, and how much of its time was stolen.

use super::round;
use crate::{measure::median, testnet::MachineTime};
use lantern_protocol::Millis;
use serde::Serialize;
use std::{collections::BTreeMap, fmt};

/// Each host's samples, in order of time.
#[derive(Default)]
pub struct Machines(BTreeMap<String, Vec<(Millis, MachineTime)>>);

/// The shares of one machine's processor time.
#[derive(Clone, Copy, Debug, Serialize)]
struct Shares {
    busy_percent: f64,
    stolen_percent: f64,
    worst_second_stolen_percent: f64,
}

/// The keys that a run gives of its machines.
#[derive(Debug, Serialize)]
pub struct MachineFigures {
    machines: BTreeMap<String, Shares>,
    stolen_percent: Option<Stolen>,
}

#[derive(Debug, Serialize)]
struct Stolen {
    median: f64,
    max: f64,
    worst_second: f64,
}

impl Machines {
    /// Adds the next sample of `host`.
    pub fn add(&mut self, host: String, at_ms: Millis, time: MachineTime) {
        self.0.entry(host).or_default().push((at_ms, time));
    }

    /// The figures from the last sample before `from_ms` to the first after `to_ms`, or the nearest that there are.
    pub fn between(&self, from_ms: Millis, to_ms: Millis) -> MachineFigures {
        let shares = |samples: &[(Millis, MachineTime)]| {
            let before = samples.iter().rfind(|(at_ms, _)| *at_ms <= from_ms);
            let after = samples.iter().find(|(at_ms, _)| *at_ms >= to_ms);
            let (first_ms, first) = before.or(samples.first())?;
            let (last_ms, last) = after.or(samples.last())?;
            let stolen_in_each_second = (samples.windows(2))
                .filter(|pair| pair[0].0 >= *first_ms && pair[1].0 <= *last_ms)
                .map(|pair| {
                    let (from, to) = (pair[0].1, pair[1].1);
                    let total = to.total.saturating_sub(from.total).max(1);
                    round(100.0 * to.stolen.saturating_sub(from.stolen) as f64 / total as f64)
                });

            let total = last
                .total
                .checked_sub(first.total)
                .filter(|&ticks| ticks > 0)?;
            let percent = |ticks: u64| round(100.0 * ticks as f64 / total as f64);
            Some(Shares {
                busy_percent: percent(last.busy.saturating_sub(first.busy)),
                stolen_percent: percent(last.stolen.saturating_sub(first.stolen)),
                worst_second_stolen_percent: stolen_in_each_second.fold(0.0, f64::max),
            })
        };
        let machines: BTreeMap<_, _> = (self.0.iter())
            .filter_map(|(host, samples)| Some((host.clone(), shares(samples)?)))
            .collect();

        let stolen = || machines.values().map(|shares| shares.stolen_percent);
        let stolen_percent = median(stolen()).map(|median| Stolen {
            median,
            max: stolen().fold(0.0, f64::max),
            worst_second: (machines.values())
                .map(|shares| shares.worst_second_stolen_percent)
                .fold(0.0, f64::max),
        });
        MachineFigures {
            machines,
            stolen_percent,
        }
    }
}

impl fmt::Display for MachineFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let busiest = (self.machines.iter())
            .max_by(|(_, a), (_, b)| a.busy_percent.total_cmp(&b.busy_percent));
        let (Some((host, shares)), Some(stolen)) = (busiest, &self.stolen_percent) else {
            return Ok(());
        };
        writeln!(
            f,
            "machines   {}; the busiest is {host}, at {}%; {}% stolen at the median, {}% at most, and {}% in the worst second",
            self.machines.len(),
            shares.busy_percent,
            stolen.median,
            stolen.max,
            stolen.worst_second
        )
    }
}

#[test]
fn one_bad_second_shows_though_the_mean_hides_it() {
    let mut machines = Machines::default();
    for (second, stolen) in (0..).zip([0, 90, 90, 150, 150, 150]) {
        let time = MachineTime {
            busy: 0,
            stolen,
            total: 100 * second,
        };
        machines.add("a".into(), 1_000 * second, time);
    }
    let stolen = machines.between(1_000, 5_000).stolen_percent.unwrap();
    assert_eq!((stolen.max, stolen.worst_second), (15.0, 60.0));
}
