//! Lists in which only the last signature is wrong, which takes the whole check to find out.

use super::{Abuse, Flood, unfunded};
use anyhow::Result;
use serde_json::{Value, json};
use std::sync::Arc;
use tokio::task::JoinSet;

pub const KIND: Abuse = Abuse {
    name: "forged",
    about: "Lists in which the last signature is wrong",
    wallets: |_| 0,
    attack: |flood| Box::pin(attack(flood)),
};

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let mut lists = unfunded::lists(&flood.scene.folder.network);
    for last in lists.iter_mut().filter_map(|list| list.last_mut()) {
        last.transfer.amount += 1;
    }

    // A validator stops reading a connection that sent a forgery, so a forger keeps making new ones.
    let mut tasks = JoinSet::new();
    flood.repeat_lists(&mut tasks, lists.into(), true)?;
    flood.run_to_the_end(tasks).await;
    Ok(json!({}))
}
