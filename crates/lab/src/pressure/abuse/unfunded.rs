//! Well-signed transfers from wallets that hold nothing, to every gateway and every validator.

use super::{Abuse, Flood};
use crate::wallets::{self, Wallet};
use anyhow::Result;
use lantern_protocol::{Network, SignedTransfer};
use rayon::prelude::*;
use serde_json::{Value, json};
use std::sync::Arc;
use tokio::task::JoinSet;

pub const KIND: Abuse = Abuse {
    name: "unfunded",
    about: "Well-signed transfers from wallets that hold nothing",
    wallets: |_| 0,
    attack: |flood| Box::pin(attack(flood)),
};

/// The transfers come in lists of this size, so many of them, round and round.
const LIST: u64 = 1024;
const LISTS: u64 = 32;
/// Wallets from this number on are never paid.
const PENNILESS: Wallet = 1 << 60;

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let mut tasks = JoinSet::new();
    flood.repeat_lists(&mut tasks, lists(&flood.scene.folder.network).into(), false)?;
    flood.run_to_the_end(tasks).await;
    Ok(json!({}))
}

/// Lists of transfers, each from another wallet that holds nothing.
pub fn lists(network: &Network) -> Vec<Vec<SignedTransfer>> {
    let list = |nth| {
        (0..LIST)
            .map(|at| wallets::self_payment(network, PENNILESS + nth * LIST + at))
            .collect()
    };
    (0..LISTS).into_par_iter().map(list).collect()
}
