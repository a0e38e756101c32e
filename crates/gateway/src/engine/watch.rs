//! What the engine reports of itself and of the network.

use lantern_compact::Totals;
use lantern_gateway_rules::{Gateway, Meter};
use lantern_net::{Counts, Link};
use lantern_protocol::{
    Build, DoubleVote, Millis, Network,
    api::{Code, GatewayView, NetworkStatus},
};
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;

/// How many samples, a second apart, rates and percentiles look back over.
const SAMPLES: usize = 10;

/// The engine at one moment.
pub struct Snapshot {
    pub status: NetworkStatus,
    pub meter: Meter,
    pub has_backlog: bool,
    /// How many keys in office it has caught.
    pub double_voters: usize,
    /// By validator.
    pub links: Vec<Counts>,
    pub packing: Totals,
    /// How many transfers have been let go, by reason.
    pub unconfirmed: HashMap<Code, u64>,
}

struct Sample {
    at: Instant,
    meter: Meter,
    settled: Option<u64>,
}

pub struct Watch {
    network: Arc<Network>,
    samples: VecDeque<Sample>,
    pub unconfirmed: HashMap<Code, u64>,
    pub caught: watch::Sender<Vec<DoubleVote>>,
}

impl Watch {
    pub fn new(network: Arc<Network>) -> Self {
        Self {
            network,
            samples: VecDeque::new(),
            unconfirmed: HashMap::new(),
            caught: watch::Sender::default(),
        }
    }

    pub fn catch(&mut self, proof: DoubleVote) {
        self.caught.send_if_modified(|caught| {
            let key = proof.accused(&self.network);
            let new = (caught.iter()).all(|known| known.accused(&self.network) != key);
            if new {
                tracing::error!(
                    validator = proof.voter,
                    "a validator signed two transfers for one slot"
                );
                caught.push(proof);
            }
            new
        });
    }

    pub fn sample(&mut self, now: Instant, gateway: &Gateway) {
        if self
            .samples
            .front()
            .is_none_or(|last| now >= last.at + Duration::from_secs(1))
        {
            self.samples.push_front(Sample {
                at: now,
                meter: gateway.meter().clone(),
                settled: gateway.settled(),
            });
            self.samples.truncate(SAMPLES);
        }
    }

    pub fn snapshot(
        &self,
        now: Instant,
        gateway: &Gateway,
        links: &[Link],
        packing: Totals,
    ) -> Snapshot {
        let validators = gateway.validators();
        let meter = gateway.meter().clone();
        let quorum = self.network.quorum() as u16;
        let voting = validators.iter().filter(|view| view.voting).count() as u16;
        let status = NetworkStatus {
            network: self.network.id(),
            name: self.network.genesis().name.clone(),
            quorum,
            voting,
            spare: i32::from(voting) - i32::from(quorum),
            settled_per_s: self.settled_per_s().unwrap_or(0),
            build: Build::running(),
            gateway: self.view(now, gateway).unwrap_or_default(),
            // The caller adds this, since it need not take the engine's thread.
            breakdown: None,
            validators,
            double_votes: self.caught.borrow().clone(),
        };

        let in_office = (status.double_votes.iter()).filter(|it| it.is_in_office(&self.network));
        Snapshot {
            double_voters: in_office.count(),
            status,
            meter,
            unconfirmed: self.unconfirmed.clone(),
            has_backlog: gateway.has_backlog(),
            links: links.iter().map(Link::counts).collect(),
            packing,
        }
    }

    fn settled_per_s(&self) -> Option<u64> {
        let mut known = self
            .samples
            .iter()
            .filter_map(|sample| Some((sample.at, sample.settled?)));
        let newest = known.next()?;
        let oldest = known.next_back()?;
        Some(per_second(
            newest.1.saturating_sub(oldest.1),
            newest.0 - oldest.0,
        ))
    }

    fn view(&self, now: Instant, gateway: &Gateway) -> Option<GatewayView> {
        let oldest = self.samples.back()?;
        let waits: Vec<_> = gateway
            .meter()
            .waits
            .iter()
            .zip(oldest.meter.waits)
            .map(|(a, b)| a - b)
            .collect();
        let (pooled, window) = gateway.load();
        Some(GatewayView {
            confirmed_per_s: per_second(waits.iter().sum(), now - oldest.at),
            p50_ms: percentile(&waits, 50),
            p99_ms: percentile(&waits, 99),
            pooled: pooled as u64,
            window: window as u64,
        })
    }
}

fn per_second(count: u64, span: Duration) -> u64 {
    (count as f64 / span.as_secs_f64().max(1.0)).round() as u64
}

/// The upper bound of the bucket that holds the percentile, so it errs on the slow side.
fn percentile(waits: &[u64], percent: u64) -> Option<Millis> {
    let rank = (waits.iter().sum::<u64>() * percent).div_ceil(100).max(1);
    let mut seen = 0;
    let at = waits.iter().position(|count| {
        seen += count;
        seen >= rank
    });
    at.map(|at| Meter::BOUNDS[at])
}
