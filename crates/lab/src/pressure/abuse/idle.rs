//! Connections that say nothing, to every gateway and every validator.

use super::{
    Abuse, Flood,
    flood::{PAUSE, connect_as_stranger},
};
use anyhow::Result;
use serde_json::{Value, json};
use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

pub const KIND: Abuse = Abuse {
    name: "idle",
    about: "Connections that say nothing",
    wallets: |_| 0,
    attack: |flood| Box::pin(attack(flood)),
};

/// How many connections it holds to a gateway and to a validator: more than either allows.
const AT_A_GATEWAY: usize = 17_000;
const AT_A_VALIDATOR: usize = 512;

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let mut tasks = JoinSet::new();
    let peers = &flood.scene.folder.peers;
    let gateways = peers
        .gateways
        .iter()
        .map(|url| (url.trim_start_matches("http://"), true));
    for (endpoint, is_gateway) in gateways.chain(
        peers
            .validators
            .iter()
            .map(|endpoint| (endpoint.as_str(), false)),
    ) {
        let flood = flood.clone();
        let endpoint = endpoint.to_owned();
        tasks.spawn(async move {
            let (most, count) = if is_gateway {
                (AT_A_GATEWAY, &flood.to_gateways)
            } else {
                (AT_A_VALIDATOR, &flood.to_validators)
            };
            let mut held = VecDeque::new();
            loop {
                let Ok(Ok(socket)) = timeout(10 * PAUSE, connect_as_stranger(&endpoint)).await
                else {
                    sleep(PAUSE).await;
                    continue;
                };
                count.fetch_add(1, Relaxed);
                held.push_front(socket);
                held.truncate(most);
            }
        });
    }
    flood.run_to_the_end(tasks).await;
    Ok(json!({}))
}
