//! An account whose reads never end, read often enough to share every round of a gateway's reads.
//!
//! The attacker pays that account from runs that it abandons, faster than validators finish them.

use super::{
    Abuse, Flood,
    scattered::{abandon_runs, recipient},
};
use anyhow::Result;
use lantern_protocol::{Nonce, Query};
use serde_json::Value;
use std::{
    iter::repeat,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{task::JoinSet, time::sleep};

pub const KIND: Abuse = Abuse {
    name: "slow-read",
    about: "Abandoned runs pile up on one account, which is then read at every gateway",
    wallets: |funded| funded.div_ceil(4),
    attack: |flood| Box::pin(attack(flood)),
};

/// A gateway's rounds of reads are no closer than this.
const READ_EVERY: Duration = Duration::from_millis(25);

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let mut readers = JoinSet::new();
    let http = reqwest::Client::builder().no_proxy().build()?;
    for url in &flood.scene.folder.peers.gateways {
        let url = format!("{url}/v1/reads");
        readers.spawn(keep_reading(flood.clone(), http.clone(), url));
    }

    let figures = abandon_runs(&flood, repeat(&flood.honest[..])).await;
    flood.run_to_the_end(readers).await;
    Ok(figures)
}

async fn keep_reading(flood: Arc<Flood>, http: reqwest::Client, url: String) {
    let account = recipient(&flood);
    let mut reads = JoinSet::new();
    loop {
        let nonce = Nonce(rand::random());
        reads.spawn(http.post(&url).json(&Query { nonce, account }).send());
        flood.to_gateways.fetch_add(1, Relaxed);

        sleep(READ_EVERY).await;
        while reads.try_join_next().is_some() {}
    }
}
