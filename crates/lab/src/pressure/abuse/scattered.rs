//! Whole runs that each reach one validator, and are then abandoned.
//!
//! Each validator holds different ones, so every collector's batch is as large as can be, and is new to its voters. Honest
//! validators then ask each other for much work, and it must not hold up what else they ask, on which reads depend.

use super::{Abuse, Flood, flood::in_parallel};
use crate::{
    measure::{Micros, SECOND},
    wallets::{self, Wallet},
};
use anyhow::Result;
use futures_util::StreamExt;
use lantern_checker::{Act, Event};
use lantern_protocol::{
    Address, BASE_DEPTH, Network, Reference, SignedTransfer, Transfer, ValidatorId,
};
use serde_json::{Value, json};
use std::sync::Arc;
use tokio::task::JoinSet;

pub const KIND: Abuse = Abuse {
    name: "scattered",
    about: "Whole runs are each shown to one validator, and left for it to finish",
    wallets: |funded| funded.div_ceil(4),
    attack: |flood| Box::pin(attack(flood)),
};

/// How many runs are in each batch, and how often one is sent. That is 20,480 transfers a second.
const RUNS: usize = 32;
const INTERVAL: Micros = SECOND / 40;

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let in_turn = flood.honest.chunks(1).cycle();
    Ok(abandon_runs(&flood, in_turn).await)
}

/// The account that the abandoned runs pay.
pub(super) fn recipient(flood: &Flood) -> Address {
    wallets::key(flood.wallets.start).address()
}

/// Shows each batch of runs to the next of `audiences`, until the honest load ends or every wallet has sent one.
pub(super) async fn abandon_runs(
    flood: &Arc<Flood>,
    audiences: impl Iterator<Item = &[ValidatorId]>,
) -> Value {
    let senders: Vec<_> = flood.wallets.clone().collect();
    let times = (0..flood.scene.span).step_by(INTERVAL as usize);
    let network = &flood.scene.folder.network;
    let recipient = recipient(flood);

    let mut tasks = JoinSet::new();
    for ((at, senders), audience) in times.zip(senders.chunks(RUNS)).zip(audiences) {
        flood.scene.clock.reach(at).await;
        let runs = in_parallel(senders, |&sender| run(network, sender, recipient));
        tasks.spawn(abandon(flood.clone(), runs.concat(), audience.to_vec()));
    }

    let abandoned: usize = tasks.join_all().await.into_iter().sum();
    json!({"abandoned": abandoned})
}

/// The longest run that a wallet with no stake may send.
fn run(network: &Network, sender: Wallet, recipient: Address) -> Vec<SignedTransfer> {
    let key = wallets::key(sender);
    let transfer = |sequence| Transfer {
        sender: key.address(),
        sequence,
        recipient,
        amount: 1,
        reference: Reference::default(),
    };
    (0..BASE_DEPTH.into())
        .map(|sequence| transfer(sequence).sign(network, &key))
        .collect()
}

/// Returns how many of `transfers` an honest validator locked, which must therefore settle.
async fn abandon(
    flood: Arc<Flood>,
    transfers: Vec<SignedTransfer>,
    audience: Vec<ValidatorId>,
) -> usize {
    let batch = flood.batch(transfers.clone());
    let votes: Vec<_> = flood.show(&batch, &audience).collect().await;
    let is_locked = votes.iter().any(|vote| vote.shortfalls.is_empty());

    let act = if is_locked { Act::Abandon } else { Act::Stray };
    for signed in &transfers {
        let sent = Event::Sent(signed.transfer.to_bytes(), act);
        flood.scene.record.add(sent);
    }
    if is_locked { transfers.len() } else { 0 }
}
