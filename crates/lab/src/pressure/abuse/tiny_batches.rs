//! Funded transfers, one to a batch, which the attacker leaves for others to finish.

use super::{Abuse, Flood, flood::PAUSE};
use crate::{load::stream, measure::SECOND, pressure::Scene, wallets};
use anyhow::Result;
use futures_util::future::join_all;
use lantern_checker::{Act, Event};
use lantern_protocol::{
    SignedTransfer,
    wire::{Reply, Request},
};
use serde_json::{Value, json};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::{sync::broadcast, task::JoinSet, time::sleep};

pub const KIND: Abuse = Abuse {
    name: "tiny-batches",
    about: "Funded transfers, one to a batch, left for others to finish",
    wallets: |funded| funded.div_ceil(4),
    attack: |flood| Box::pin(attack(flood)),
};

/// How many batches it keeps open at each validator. They are small, so there are many.
const OPEN_TINY: usize = 256;

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let mut endless = JoinSet::new();
    let (voted, _) = broadcast::channel(4096);
    for url in &flood.scene.folder.peers.gateways {
        let next = futures_util::stream::unfold(voted.subscribe(), async |mut voted| {
            Some((voted.recv().await.unwrap_or_default(), voted))
        });
        endless.spawn(flood.clone().submit(stream::url(url), Box::pin(next)));
    }

    // These end by themselves, once no transfer is left in doubt.
    let mut paying = JoinSet::new();
    for worker in 0..OPEN_TINY {
        let (flood, voted, wallets) = (flood.clone(), voted.clone(), flood.wallets.clone());
        paying.spawn(async move {
            let Scene { clock, span, .. } = *flood.scene;
            // Once every wallet has paid, the same transfers go round again, in new batches.
            for wallet in wallets
                .skip(worker)
                .step_by(OPEN_TINY)
                .cycle()
                .take_while(|_| clock.now() < span)
            {
                let signed = wallets::self_payment(&flood.scene.folder.network, wallet);
                abandon(&flood, signed).await;
                if wallet % 2 == 0 {
                    _ = voted.send(vec![signed]);
                }
            }
        });
    }

    flood.run_to_the_end(endless).await;
    paying.join_all().await;
    Ok(json!({}))
}

/// Sends `signed` to every validator in a batch of its own, until an honest one has voted, so that it must settle.
async fn abandon(flood: &Flood, signed: SignedTransfer) {
    let Scene {
        clock,
        record,
        span,
        ..
    } = &*flood.scene;

    let mut act = Act::Stray;
    while act == Act::Stray && clock.now() < span + 10 * SECOND {
        let batch = flood.batch(vec![signed]);
        let replies = join_all(
            flood
                .lines
                .iter()
                .map(|line| line.ask(Request::Vote(batch.clone()))),
        )
        .await;
        flood
            .to_validators
            .fetch_add(replies.iter().flatten().count() as u64, Relaxed);
        let votes = replies
            .iter()
            .filter(|reply| matches!(reply, Some(Reply::Vote { .. })));
        if votes.count() > flood.scene.folder.network.faults() {
            act = Act::Abandon;
        } else {
            sleep(PAUSE).await;
        }
    }
    record.add(Event::Sent(signed.transfer.to_bytes(), act));
}
