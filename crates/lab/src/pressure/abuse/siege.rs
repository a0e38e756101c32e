//! A stranger with an endless stock of certificates gives each honest validator other padded batches, as fast as it takes them.
//!
//! Each batch is as large as can be, and certifies one transfer. To save laying in the stock, its votes are signed here, in the voters'
//! names. `spoil.rs` shows how `f` validators come by such votes.

use super::{Abuse, Flood};
use crate::{
    measure::SECOND,
    testnet::Node,
    wallets::{self, Wallet},
};
use anyhow::Result;
use futures_util::future::join_all;
use lantern_checker::{Act, Event};
use lantern_protocol::{
    Batch, Certificate, Digest, Entry, MAX_RUN, Reference, Shortfall, Transfer, ValidatorId, Vote,
    wire::{Reply, Request},
};
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

pub const KIND: Abuse = Abuse {
    name: "siege",
    about: "A stranger gives each validator other padded batches, from an endless stock of certificates",
    wallets: |funded| funded.div_ceil(4),
    attack: |flood| Box::pin(attack(flood)),
};

/// How long it waits after a refusal.
const RETRY: Duration = Duration::from_millis(200);
/// Two wallets that are in no run's genesis or traffic.
const UNFUNDED: [Wallet; 2] = [Wallet::MAX - 1, Wallet::MAX - 2];

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let run = |first| (1..MAX_RUN as u64).map(move |sequence| Transfer { sequence, ..first });
    let padding: Vec<_> = UNFUNDED
        .map(first_transfer)
        .into_iter()
        .flat_map(run)
        .collect();

    flood.scene.clock.reach(SECOND).await;
    let sieges = flood.honest.iter().enumerate().map(|(nth, &victim)| {
        let senders = flood.wallets.clone().skip(nth).step_by(flood.honest.len());
        besiege(&flood, victim, senders, &padding)
    });
    Ok(json!({ "batches_taken": join_all(sieges).await }))
}

/// Returns how many batches `victim` took.
async fn besiege(
    flood: &Flood,
    victim: ValidatorId,
    senders: impl Iterator<Item = Wallet>,
    padding: &[Transfer],
) -> usize {
    let (scene, line) = (&flood.scene, &flood.lines[usize::from(victim)]);
    let mut taken = 0;
    for transfer in senders.map(first_transfer) {
        let entry = padded(flood, transfer, padding);
        let act = loop {
            if scene.clock.now() >= scene.span {
                break Act::Stray;
            }
            match line.ask(Request::Deliver(entry.clone())).await {
                Some(Reply::Delivered(_)) => break Act::Abandon,
                _ => sleep(RETRY).await,
            }
        };
        scene.record.add(Event::Sent(transfer.to_bytes(), act));
        if act == Act::Stray {
            break;
        }
        taken += 1;
    }
    taken
}

fn first_transfer(wallet: Wallet) -> Transfer {
    let sender = wallets::key(wallet).address();
    Transfer {
        sender,
        sequence: 0,
        recipient: sender,
        amount: 1,
        reference: Reference::default(),
    }
}

/// An entry that certifies `transfer`, and none of the `padding`.
fn padded(flood: &Flood, transfer: Transfer, padding: &[Transfer]) -> Entry {
    let mut transfers = [&[transfer], padding].concat();
    transfers.sort_by_key(Transfer::slot);
    let batch = Batch::new(1, transfers, Digest::default()).expect("these are three runs");

    let refused = batch.runs().zip(0..).filter(|(leaves, _)| leaves.len() > 1);
    let shortfalls: Vec<_> = refused
        .map(|(_, run)| Shortfall { run, accepted: 0 })
        .collect();
    let (network, header) = (&flood.scene.folder.network, batch.header());
    let vote = |id| {
        let key = flood.scene.spec.key(Node::Validator(id)).key();
        Vote::new(network, id, &key, &header, shortfalls.clone())
    };
    let votes = network
        .validators()
        .take(network.quorum())
        .map(vote)
        .collect();
    Entry::Batch(Arc::new(batch), Certificate { header, votes })
}
