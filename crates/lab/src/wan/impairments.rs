//! What befalls packets besides delay: random loss, bursts, blackouts and drop-tail bottlenecks.

use super::{End, Region};
use crate::line::lock;
use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::HashMap,
    ops::RangeInclusive,
    sync::Mutex,
    time::{Duration, Instant},
};

/// The options that spoil a wide area. Each direction between two hosts loses packets by itself.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Impairments {
    /// Lose this share of the packets between regions.
    #[arg(long, value_name = "PERCENT", value_parser = share)]
    loss: Option<f64>,
    /// Lose them in bursts of this mean length.
    #[arg(long, value_name = "PACKETS", requires = "loss", value_parser = |text: &str| within(text, 1.0..=1e3))]
    burst: Option<f64>,
    /// Lose everything for this share of the time, in spells of this mean length.
    #[arg(long, value_name = "PERCENT:MS", value_parser = blackout)]
    blackout: Option<Blackout>,
    /// Lose packets within each region too, and so between wallets and their own gateways.
    #[arg(long)]
    lossy_regions: bool,
    /// Give a host, such as gateway-0 or validator-3, a link of this rate each way, with a drop-tail queue.
    #[arg(long, value_name = "HOST:MBIT:QUEUE_MS", value_parser = bottleneck)]
    bottleneck: Vec<(String, Limit)>,
}

#[derive(Clone, Copy, Debug)]
struct Blackout {
    share: f64,
    mean_seconds: f64,
}

#[derive(Clone, Copy, Debug)]
struct Limit {
    bytes_per_second: f64,
    queue: Duration,
}

/// One direction of a narrow link.
pub struct Bottleneck {
    limit: Limit,
    free_at: Mutex<Instant>,
}

/// A host's narrow link.
pub struct Narrows {
    pub outward: Bottleneck,
    pub inward: Bottleneck,
}

/// Draws the packets that are lost.
pub struct Losses {
    impairments: Impairments,
    random: StdRng,
    ways: HashMap<(End, End), Way, ahash::RandomState>,
}

struct Way {
    lost_last: bool,
    /// The present blackout, or the next.
    dark_from: Instant,
    dark_until: Instant,
}

fn within(text: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.ok_or_else(|| format!("expected {} to {}", range.start(), range.end()))
}

fn share(percent: &str) -> Result<f64, String> {
    Ok(within(percent, 0.0..=50.0)? / 100.0)
}

fn blackout(text: &str) -> Result<Blackout, String> {
    let (percent, ms) = text.split_once(':').ok_or("expected PERCENT:MS")?;
    Ok(Blackout {
        share: within(percent, 0.001..=50.0)? / 100.0,
        mean_seconds: within(ms, 1.0..=6e4)? / 1e3,
    })
}

fn bottleneck(text: &str) -> Result<(String, Limit), String> {
    let [host, mbit, ms] = text.split(':').collect::<Vec<_>>()[..] else {
        return Err("expected HOST:MBIT:QUEUE_MS".into());
    };
    let limit = Limit {
        bytes_per_second: within(mbit, 0.01..=1e5)? * 125_000.0,
        queue: Duration::from_secs_f64(within(ms, 1.0..=6e4)? / 1e3),
    };
    Ok((host.into(), limit))
}

impl Impairments {
    /// The narrow link of each of `hosts`, if it has one.
    pub(super) fn bottlenecks(&self, hosts: &[(String, Region)]) -> Result<Vec<Option<Narrows>>> {
        let mut all: Vec<_> = hosts.iter().map(|_| None).collect();
        for (name, limit) in &self.bottleneck {
            let host = hosts.iter().position(|(host, _)| host == name);
            let host = host.with_context(|| format!("--bottleneck: there is no {name}"))?;
            all[host] = Some(Narrows {
                outward: Bottleneck::new(*limit),
                inward: Bottleneck::new(*limit),
            });
        }
        Ok(all)
    }
}

impl Bottleneck {
    fn new(limit: Limit) -> Self {
        let free_at = Mutex::new(Instant::now());
        Self { limit, free_at }
    }

    /// When a packet of so many `bytes` that comes `now` is through, unless the queue is full.
    pub fn pass(&self, bytes: usize, now: Instant) -> Option<Instant> {
        let mut free_at = lock(&self.free_at);
        (*free_at <= now + self.limit.queue).then(|| {
            let sending = Duration::from_secs_f64(bytes as f64 / self.limit.bytes_per_second);
            *free_at = now.max(*free_at) + sending;
            *free_at
        })
    }
}

impl Losses {
    pub fn new(impairments: &Impairments, seed: u64) -> Self {
        Self {
            impairments: impairments.clone(),
            random: StdRng::seed_from_u64(seed),
            ways: HashMap::default(),
        }
    }

    /// Whether the packet is lost that sets out on `way` now. It `is_local` if it stays in its region.
    pub fn loses(&mut self, way: (End, End), is_local: bool, now: Instant) -> bool {
        if is_local && !self.impairments.lossy_regions {
            return false;
        }
        let way = self.ways.entry(way).or_insert(Way {
            lost_last: false,
            dark_from: now,
            dark_until: now,
        });

        // Bursts begin just often enough for the whole loss to be the same.
        let loss = self.impairments.loss.unwrap_or(0.0);
        let chance = match self.impairments.burst {
            None => loss,
            Some(burst) if way.lost_last => 1.0 - 1.0 / burst,
            Some(burst) => loss / burst / (1.0 - loss),
        };
        way.lost_last = self.random.random::<f64>() < chance;

        let mut spell = |mean_seconds: f64| {
            let draw: f64 = self.random.random();
            Duration::from_secs_f64((1.0 - draw).ln().abs() * mean_seconds)
        };
        while let Some(blackout) = self.impairments.blackout
            && way.dark_until <= now
        {
            let light = spell(blackout.mean_seconds * (1.0 / blackout.share - 1.0));
            way.dark_from = way.dark_until + light;
            way.dark_until = way.dark_from + spell(blackout.mean_seconds);
        }
        way.lost_last || (way.dark_from..way.dark_until).contains(&now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of packets a millisecond apart: the percentage that is lost, and how many are lost in a row.
    fn lost(impairments: &Impairments) -> (f64, f64) {
        let (mut losses, start) = (Losses::new(impairments, 1), Instant::now());
        let way = (End::Host(0), End::Host(1));
        let fates: Vec<_> = (0..500_000)
            .map(|ms| losses.loses(way, false, start + Duration::from_millis(ms)))
            .collect();
        let lost = fates.iter().filter(|&&lost| lost).count() as f64;
        let spells = fates.windows(2).filter(|pair| !pair[0] && pair[1]).count();
        ((lost / 5_000.0).round(), (lost / spells as f64).round())
    }

    #[test]
    fn each_kind_of_loss_has_the_share_and_the_length_that_were_asked_for() {
        let mut lossy = Impairments {
            loss: share("3").ok(),
            ..Impairments::default()
        };
        assert_eq!(lost(&lossy), (3.0, 1.0));
        lossy.burst = Some(4.0);
        assert_eq!(lost(&lossy), (3.0, 4.0));

        let (percent, length) = lost(&Impairments {
            blackout: blackout("5:20").ok(),
            ..Impairments::default()
        });
        assert!(percent == 5.0 && (19.0..=22.0).contains(&length));
    }

    #[test]
    fn a_bottleneck_spaces_packets_out_and_drops_those_beyond_its_queue() {
        let link = Bottleneck::new(bottleneck("host-0:8:2.5").unwrap().1);
        let now = Instant::now();
        let after = |ms| Some(now + Duration::from_millis(ms));
        let passed = [(); 4].map(|()| link.pass(1_000, now));
        assert_eq!(passed, [after(1), after(2), after(3), None]);
        assert_eq!(link.pass(1_000, after(9).unwrap()), after(10));
    }
}
