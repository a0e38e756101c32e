//! Attackers: each abuses gateways or validators for as long as the honest load lasts.
//!
//! Each has a file of its own, which defines an [`Abuse`] named `KIND`. To add one, declare its module and
//! give it a line in [`KINDS`]. What attackers have in common is in [`flood`].

mod ballot;
mod bodies;
mod direct;
mod flood;
mod forged;
mod funded;
mod hoard;
mod idle;
mod reads;
mod subscriptions;
mod tiny_batches;
mod unfunded;

use super::Scene;
use crate::wallets::Wallet;
use anyhow::Result;
use clap::builder::PossibleValue;
use flood::Flood;
use futures_util::future::BoxFuture;
use serde_json::{Value, json};
use std::{ops::Range, sync::Arc};

/// Every attacker, one to a line.
#[rustfmt::skip]
const KINDS: &[Abuse] = &[
    bodies::KIND,
    direct::KIND,
    forged::KIND,
    funded::KIND,
    hoard::KIND,
    idle::KIND,
    reads::KIND,
    subscriptions::KIND,
    tiny_batches::KIND,
    unfunded::KIND,
];

/// One kind of attacker.
#[derive(Clone, Copy, Debug)]
pub struct Abuse {
    /// What `--abuse` calls it.
    name: &'static str,
    /// What `--help` says of it.
    about: &'static str,
    /// How many of the genesis's funded wallets are its own, given how many there are.
    pub(super) wallets: fn(u64) -> u64,
    /// Attacks until the honest load ends. Returns a JSON object of any figures of its own.
    attack: fn(Arc<Flood>) -> BoxFuture<'static, Result<Value>>,
}

impl clap::ValueEnum for Abuse {
    fn value_variants<'a>() -> &'a [Self] {
        KINDS
    }

    fn to_possible_value(&self) -> Option<PossibleValue> {
        Some(PossibleValue::new(self.name).help(self.about))
    }
}

impl Abuse {
    /// Attacks until the honest load ends, paying from `wallets` if it pays at all. Returns its figures.
    pub(super) async fn flood(self, scene: Arc<Scene>, wallets: Range<Wallet>) -> Result<Value> {
        let flood = Arc::new(Flood::new(scene, wallets));
        let mut figures = (self.attack)(flood.clone()).await?;

        figures["kind"] = json!(self.name);
        figures["to_gateways_per_s"] = json!(flood.per_second(&flood.to_gateways));
        figures["to_validators_per_s"] = json!(flood.per_second(&flood.to_validators));
        Ok(figures)
    }
}
