//! Traffic: which transfers are due when, and what their senders do with them.
//!
//! It is fixed before the network is consulted, so a slow network cannot slow its own load.

mod generator;
mod quick;
mod signer;
mod trace;

pub use generator::Mix;
pub use signer::{Due, Schedule, due_at, reference};

use crate::{
    grants::Grants,
    measure::Micros,
    wallets::{Funds, Wallet},
};
use anyhow::{Result, bail};
use rayon::prelude::*;
use serde::Deserialize;
use std::path::PathBuf;

/// What a sender does with a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    /// It is honest.
    Pay,
    /// It reaches about 40% of the validators, and vanishes.
    Crash,
    /// It gets a certificate, and tells no validator.
    Withhold,
    /// It shows this transfer and a conflicting one to different validators.
    Equivocate,
    /// It signs for more than it can ever hold.
    Overdraw,
}

/// One transfer to be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Row {
    /// When it is due, from the start.
    pub at_us: Micros,
    /// Who pays.
    pub from: Wallet,
    /// Who is paid.
    pub to: Wallet,
    /// How much.
    pub amount: u64,
    /// What the sender does with it.
    pub act: Act,
}

/// One of several loads on a network. It alone sends from the wallets that it owns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Shard {
    /// Which one, from zero.
    pub index: u64,
    /// How many there are.
    pub count: u64,
}

impl Shard {
    /// The only load.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Whether this shard sends for `wallet`.
    pub fn owns(&self, wallet: Wallet) -> bool {
        wallet % self.count == self.index
    }

    /// The gateways, of `count`, that its wallets use first. They are dealt out to the shards in turn.
    pub fn gateways(&self, count: usize) -> Vec<usize> {
        (self.index as usize % count..count)
            .step_by(self.count as usize)
            .collect()
    }

    /// How many of the numbers below `total` it owns: its share of a rate, or of the wallets.
    pub fn share(&self, total: u64) -> u64 {
        total / self.count + u64::from(self.index < total % self.count)
    }
}

/// The options that choose the traffic. Rates are for the whole network, however many shards share them.
#[derive(Clone, Debug, clap::Args)]
pub struct Traffic {
    /// Transfers a second.
    #[arg(long, requires = "seconds")]
    pub rate: Option<u64>,
    /// How long the load lasts.
    #[arg(long, requires = "rate")]
    pub seconds: Option<u64>,
    /// A CSV of `at_us,from,to,amount,act` to play instead.
    #[arg(long, conflicts_with_all = ["rate", "seconds", "hot_sender_rate", "cheats"])]
    trace: Option<PathBuf>,
    /// The share of senders that reach 40% of the validators and vanish.
    #[arg(long, default_value_t = 0.0, conflicts_with = "trace")]
    crash_rate: f64,
    /// How many of the transfers each second come from one sender.
    #[arg(long, default_value_t = 0)]
    hot_sender_rate: u64,
    /// Senders a second, beyond the rate, that equivocate, withhold or overdraw [default: 10 with liars
    /// or chaos, else 0].
    #[arg(long)]
    cheats: Option<u64>,
    /// Payments a second, beyond the rate, through the real Rust SDK. Each has a wallet of its own.
    #[arg(long, value_name = "R", default_value_t = 0, conflicts_with = "trace")]
    sdk_wallets: u64,
}

/// A shard's rows, in order of time.
pub struct Rows {
    /// The rows.
    pub rows: Box<dyn Iterator<Item = Result<Row>> + Send>,
    /// About how many there are.
    pub count: u64,
    /// How long the whole network's load lasts.
    pub span: Micros,
    /// The accounts that every shard pays most.
    pub merchants: Vec<Wallet>,
    /// Funded wallets that send no row. Each pays once, through the SDK.
    pub sdk_payers: Vec<Wallet>,
    /// More such wallets. Each funds one whose taps are timed.
    pub sdk_funders: Vec<Wallet>,
}

impl Traffic {
    /// Whether any traffic was asked for.
    pub fn is_given(&self) -> bool {
        self.rate.is_some() || self.trace.is_some()
    }

    /// What the genesis must hold for this traffic, given the `rows` of each of its `shards`.
    pub fn grants(
        &self,
        funds: Funds,
        shards: u64,
        rows: impl Fn(Shard) -> Result<Rows> + Sync,
    ) -> Result<Grants> {
        // A trace is the same however it is shared out, and was not written for this reserve, as generated rows are.
        if self.trace.is_some() {
            let mut grants = Grants::for_peaks(funds, rows(Shard::WHOLE)?.rows)?;
            grants.cover_reserves(funds, rows(Shard::WHOLE)?.rows)?;
            return Ok(grants);
        }

        let of_shard = |index| {
            Grants::for_peaks(
                funds,
                rows(Shard {
                    index,
                    count: shards,
                })?
                .rows,
            )
        };
        (0..shards)
            .into_par_iter()
            .map(of_shard)
            .try_reduce(Grants::default, |some, more| Ok(some.and(more)))
    }

    /// The rows of `shard`. In a `hostile` run some senders cheat, unless told otherwise.
    pub fn rows(&self, funds: Funds, shard: Shard, seed: u64, hostile: bool) -> Result<Rows> {
        let (Some(rate), Some(seconds)) = (self.rate, self.seconds) else {
            let Some(path) = &self.trace else {
                bail!("give --rate and --seconds, or --trace")
            };
            return trace::read(path, shard);
        };

        let cheats = self.cheats.unwrap_or(if hostile { 10 } else { 0 });
        Mix {
            rate,
            seconds,
            crash_rate: self.crash_rate,
            hot_sender_rate: self.hot_sender_rate,
            cheats,
            is_uniform: false,
        }
        .rows_beside_sdk(funds, shard, seed, self.sdk_wallets)
    }
}
