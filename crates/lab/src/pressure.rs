//! Pressure: a surge of other payers, or one client that floods, beside a run's honest load.
//!
//! It has wallets of its own, the last of the funded ones, and threads of its own. Its figures are kept
//! apart from the honest load's, but the checker holds the final states to all that it paid.

mod abuse;
mod surge;
mod two_devices;

use crate::{
    faults::Episode,
    load::Record,
    measure::{Clock, Micros, SECOND, Timeline},
    testnet::{Files, Spec},
    traffic::{Row, Rows, Shard},
    wallets::{Funds, Wallet},
};
use abuse::Abuse;
use anyhow::{Context, Result, ensure};
use lantern_net::NetworkFolder;
use serde_json::{Value, json};
use std::{ops::Range, sync::Arc};
use surge::{Surge, Surging};
use tokio::sync::oneshot;

/// The options that add pressure.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "pressure", multiple = false, conflicts_with = "trace")]
pub struct Options {
    /// An attacker abuses gateways or validators, for as long as the load lasts.
    #[arg(long)]
    abuse: Option<Abuse>,
    /// Between two seconds, other payers bring the load up to FACTOR times the rate.
    #[arg(long, value_name = "FACTOR@FROM..TO")]
    surge: Option<Surge>,
    /// So many owners a second send rival payments through two gateways, thaw if the votes split, and pay again.
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u64).range(1..=10_000))]
    two_devices: Option<u64>,
}

/// The pressure on one run, which may be none.
pub struct Pressure {
    options: Options,
    spec: Spec,
    wallets: Range<Wallet>,
    /// The part of it that this process plays.
    shard: Shard,
    /// How strong the whole attack is, in percent.
    percent: u64,
    surging: Option<Surging>,
}

/// What the pressure works with.
struct Scene {
    spec: Spec,
    files: Files,
    folder: NetworkFolder,
    clock: Clock,
    record: Record,
    /// When the honest load ends.
    span: Micros,
    /// The part of the full attack that this process plays.
    share: f64,
}

/// What came of it.
pub enum Pressed {
    /// There was none.
    Nothing,
    /// A flood, with its figures.
    Flood(Value),
    /// A surge.
    Surge(surge::Tally),
    /// Owners of two devices, with their keys in the result.
    TwoDevices(Value),
}

/// When the worst liars are killed, if `spec` has any, after hostile senders have gone to them for `span`.
///
/// They pass on the transfers that honest validators had refused. Peers read them slowly, so what waits in their sockets would
/// go on settling for minutes, and no ledger could be judged. They outlive the time that any payment is allowed, and
/// `scripts/many-machines` waits as long.
fn dismissal(spec: &Spec, span: Micros) -> Option<Micros> {
    let has_any = (0..spec.validators).any(|id| spec.is_worst(id));
    has_any.then_some(span + 30 * SECOND)
}

impl Options {
    /// Whether the attacker plays a validator, which the run must therefore leave dark.
    pub fn needs_a_dark_validator(&self) -> bool {
        self.abuse.is_some_and(Abuse::is_a_validator)
    }

    /// Whether it has an attacker that was written for loopback, where it can dial from any address.
    pub fn needs_loopback(&self) -> bool {
        self.abuse.is_some_and(|abuse| !abuse.can_be_shared())
    }

    /// Sets wallets aside, for a load of `rate` a second.
    pub fn plan(self, spec: &Spec, rate: u64) -> Result<Pressure> {
        let funds = spec.funds;
        let count = match (self.abuse, self.surge) {
            (Some(abuse), _) => (abuse.wallets)(funds.wallets),
            (_, Some(surge)) => surge.payments(rate),
            _ if self.two_devices.is_some() => funds.wallets / 4,
            _ => 0,
        };
        let needed = count.saturating_mul(4).div_ceil(3);
        ensure!(
            funds.wallets >= needed,
            "each payment of a surge takes a wallet: give --wallets {needed}"
        );
        Ok(Pressure {
            options: self,
            spec: spec.clone(),
            wallets: funds.wallets - count..funds.wallets,
            shard: Shard::WHOLE,
            percent: 100,
            surging: None,
        })
    }
}

impl Pressure {
    /// Keeps only the part that `shard` plays of an attack at `percent` of its strength, when the load is spread over machines.
    pub fn part(self, shard: Shard, percent: u64) -> Result<Self> {
        ensure!(
            self.options.surge.is_none()
                && self.options.two_devices.is_none()
                && self.options.abuse.is_none_or(Abuse::can_be_shared),
            "on many machines, the only pressure is --abuse direct"
        );
        Ok(Self {
            shard,
            percent,
            ..self
        })
    }

    /// The honest `rows`, drawn for the wallets that are left. New wallets move up, past those set aside.
    pub fn beside(&self, rows: impl FnOnce(Funds) -> Result<Rows>) -> Result<Rows> {
        let Range { start, end } = self.wallets;
        let rows = rows(Funds {
            wallets: start,
            ..self.spec.funds
        })?;
        let shift = move |wallet| {
            if wallet < start {
                wallet
            } else {
                wallet + (end - start)
            }
        };
        let shifted = rows.rows.map(move |row| {
            row.map(|row| Row {
                from: shift(row.from),
                to: shift(row.to),
                ..row
            })
        });
        Ok(Rows {
            rows: Box::new(shifted),
            ..rows
        })
    }

    /// The fault that the run must inject for the attacker's sake, in a load that lasts `span`.
    pub fn fault(&self, span: Micros) -> Option<Episode> {
        self.options.abuse?.fault(span)
    }

    /// When the worst liars must be killed, after a load that lasts `span`, if they must.
    pub fn dismissal(&self, span: Micros) -> Option<Micros> {
        dismissal(&self.spec, span).filter(|_| self.options.abuse.is_some_and(Abuse::can_be_shared))
    }

    /// Signs ahead, for a load that lasts `span`.
    pub async fn arm(&mut self, folder: &NetworkFolder, span: Micros) -> Result<()> {
        if let Some(surge) = self.options.surge {
            self.surging = Some(
                surge
                    .arm(Arc::new(folder.network.clone()), self.wallets.clone(), span)
                    .await?,
            );
        }
        Ok(())
    }

    /// Starts it. Returns its end.
    pub fn start(
        self,
        files: Files,
        folder: NetworkFolder,
        clock: Clock,
        record: Record,
        span: Micros,
    ) -> impl Future<Output = Result<Pressed>> {
        let scene = Arc::new(Scene {
            spec: self.spec,
            files,
            folder,
            clock,
            record,
            span,
            share: self.percent as f64 / 100.0 / self.shard.count as f64,
        });
        let (tell, told) = oneshot::channel();
        let each = (self.wallets.end - self.wallets.start) / self.shard.count;
        let first = self.wallets.start + self.shard.index * each;
        let press = async move {
            Ok(match (self.options.abuse, self.surging) {
                (Some(abuse), _) => Pressed::Flood(abuse.flood(scene, first..first + each).await?),
                (_, Some(surging)) => Pressed::Surge(surging.play(&scene).await?),
                _ => match self.options.two_devices {
                    Some(rate) => {
                        Pressed::TwoDevices(two_devices::play(scene, self.wallets, rate).await?)
                    }
                    None => Pressed::Nothing,
                },
            })
        };

        // Not on the honest load's threads, or its latencies would include waiting for these tasks.
        std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(4)
                .enable_all()
                .build();
            _ = tell.send(
                runtime
                    .context("starting threads")
                    .and_then(|runtime| runtime.block_on(press)),
            );
        });
        async { told.await? }
    }
}

impl Pressed {
    /// The keys that it adds to a result, given the `honest` load's timeline.
    pub fn figures(&self, honest: &Timeline) -> Value {
        match self {
            Self::Nothing => json!({}),
            Self::Flood(figures) => json!({ "abuse": figures }),
            Self::TwoDevices(figures) => figures.clone(),
            Self::Surge(tally) => json!({ "surge": tally.figures(honest) }),
        }
    }
}
