//! A flood of quorum reads at gateways. Validators get exports, and the largest reads, whose second
//! round never comes.

use super::{
    Abuse, Flood,
    flood::{OPEN, PAUSE},
};
use anyhow::Result;
use lantern_protocol::{Address, MAX_QUERIES, Nonce, Position, Query, Read, wire::Request};
use serde_json::{Value, json};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::{task::JoinSet, time::sleep};

pub const KIND: Abuse = Abuse {
    name: "reads",
    about: "Quorum reads at gateways, and the largest reads and exports at validators",
    wallets: |_| 0,
    attack: |flood| Box::pin(attack(flood)),
};

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let mut tasks = JoinSet::new();
    let http = reqwest::Client::builder().no_proxy().build()?;
    for url in (0..OPEN).flat_map(|_| &flood.scene.folder.peers.gateways) {
        let flood = flood.clone();
        let http = http.clone();
        let url = format!("{url}/v1/reads");
        tasks.spawn(async move {
            loop {
                match async { http.post(&url).json(&query()).send().await?.bytes().await }.await {
                    Ok(_) => _ = flood.to_gateways.fetch_add(1, Relaxed),
                    Err(_) => sleep(PAUSE).await,
                }
            }
        });
    }

    let asker = flood.clone();
    flood.ask_validators(&mut tasks, 1, false, move || match rand::random() {
        true => Request::Read(Read {
            queries: (0..MAX_QUERIES).map(|_| query()).collect(),
            lineup: crate::line::lineup(&asker.lines),
        }),
        false => Request::Export(Position::default()),
    });
    flood.run_to_the_end(tasks).await;
    Ok(json!({}))
}

fn query() -> Query {
    Query {
        nonce: Nonce(rand::random()),
        account: Address(rand::random()),
    }
}
