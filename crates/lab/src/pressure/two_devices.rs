//! Owners whose two devices pay at the same moment. Each device then follows a wallet's rules.
//!
//! Each device has a gateway of its own, since one gateway would pass on only one rival. So the votes split only if the
//! two batches cross on their way.

use super::Scene;
use crate::{
    measure::{Latencies, Micros, SECOND},
    wallets::{self, Wallet},
};
use anyhow::{Result, bail, ensure};
use futures_util::future::try_join;
use lantern_checker::{Act, Event};
use lantern_client::{Client, Error, Rows};
use lantern_protocol::{Reference, SecretKey, SignedTransfer, Transfer, encode};
use lantern_wallet_rules::{Known, PATIENCE, Row, Step, Wish};
use serde_json::{Value, json};
use std::{collections::HashMap, ops::Range, sync::Arc, time::Duration};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

/// What the two devices pay, to the first two wallets. Less than the reserve could not be paid to a new account.
const AMOUNTS: [u64; 2] = [1, 2];
/// An owner that cannot pay for this long is counted as frozen.
const GIVE_UP: Duration = Duration::from_secs(60);

/// What all owners share.
struct Stage {
    scene: Arc<Scene>,
    client: Client,
    /// The client of each device, which knows one gateway.
    devices: [Client; 2],
}

struct Owner {
    stage: Arc<Stage>,
    key: SecretKey,
}

/// Has `rate` of the `owners` collide each second, until the load ends. Returns the keys that it adds to the result.
pub(super) async fn play(scene: Arc<Scene>, owners: Range<Wallet>, rate: u64) -> Result<Value> {
    let count = rate * scene.span / SECOND;
    ensure!(
        count <= owners.end - owners.start,
        "each owner of two devices takes a wallet: give --wallets {}",
        4 * count
    );
    let (network, gateways) = (&scene.folder.network, &scene.folder.peers.gateways);
    ensure!(gateways.len() >= 2, "two devices need two gateways");
    let client = |urls| Client::new(network.clone(), urls);
    let stage = Arc::new(Stage {
        client: client(&gateways[..])?,
        devices: [client(&gateways[..1])?, client(&gateways[1..2])?],
        scene,
    });

    let mut tasks = JoinSet::new();
    for (nth, wallet) in (0..count).zip(owners) {
        let due = nth * SECOND / rate;
        stage.scene.clock.reach(due).await;
        let (stage, key) = (stage.clone(), wallets::key(wallet));
        tasks.spawn(async move { timeout(GIVE_UP, Owner { stage, key }.collide(due)).await? });
    }

    let mut times = Latencies::default();
    times.due = count;
    let (mut frozen, mut thawed, mut most_held) = (0, 0, 0);
    for outcome in tasks.join_all().await {
        match outcome {
            Ok((time, rows)) => {
                times.finish(time);
                thawed += u64::from(!rows.closed.is_empty());
                let held = rows.closed.iter().map(|row| row.credited - row.debited);
                most_held = held.sum::<u128>().max(most_held);
            }
            Err(error) => {
                eprintln!("an owner of two devices could not pay again: {error:#}");
                frozen += 1;
            }
        }
    }
    let reserve = stage.client.network().parameters().reserve;
    Ok(json!({
        "thaw_ms": times.spread(),
        "two_devices": {
            "owners": count,
            "opened_a_lane": thawed,
            "frozen": frozen,
            "most_held": most_held,
            "larger_rival_and_reserve": AMOUNTS[1] + reserve,
        },
    }))
}

impl Owner {
    /// Returns how long after it was `due` the next payment was confirmed, and the account's rows then.
    async fn collide(self, due: Micros) -> Result<(Micros, Rows)> {
        let rivals = [0, 1].map(|device| self.sign(self.payment(0, device), Act::Equivocate));
        let (one, other) = try_join(self.device(0, rivals[0]), self.device(1, rivals[1])).await?;
        let next = self.sign(self.payment(one.next.max(other.next), 0), Act::Stray);
        let receipt = self.stage.client.pay(&next).await?;
        let time = self.stage.scene.clock.now().saturating_sub(due);
        self.record(Event::Receipt(encode(&*receipt)));
        Ok((time, self.rows().await?))
    }

    /// Sends its `own` payment, and follows the rules until they let it pay again. Returns the highest row.
    async fn device(&self, device: usize, own: SignedTransfer) -> Result<Row> {
        let (client, address) = (&self.stage.devices[device], self.key.address());
        let rules = client.rules(address);
        let mut shown = HashMap::new();
        let learn = |shown: &mut HashMap<_, _>, new: Vec<SignedTransfer>| {
            shown.extend(new.into_iter().map(|it| (it.transfer, it)));
        };
        learn(
            &mut shown,
            self.send(client, &own).await.unwrap_or_default(),
        );

        let mut stuck = None;
        loop {
            let top = self.rows().await?.top;
            let known = Known::from_iter(shown.keys().copied());
            let wish = Wish {
                own: Some(own.transfer),
                ..Wish::default()
            };
            let signed = match rules.step_after(&top, &known, wish, stuck.take()) {
                Step::Pay if top.next > 0 => return Ok(top),
                Step::Pay => own,
                Step::Finish(transfer) => shown[&transfer],
                Step::Open(opening) => self.sign(opening, Act::Stray),
                stopped => bail!("its rules say {stopped:?}"),
            };
            learn(&mut shown, vec![signed]);

            let deadline = Instant::now() + PATIENCE;
            let patient = client.clone().with_timeout(PATIENCE);
            if let Some(rivals) = self.send(&patient, &signed).await {
                learn(&mut shown, rivals);
                sleep_until(deadline).await;
                learn(&mut shown, client.shown(address).await?);
                stuck = Some(signed.transfer);
            }
        }
    }

    /// Records the slot's receipt. If there is none, returns the rivals that were shown.
    async fn send(&self, client: &Client, signed: &SignedTransfer) -> Option<Vec<SignedTransfer>> {
        let receipt = match client.pay(signed).await {
            Ok(receipt) => receipt.into_inner(),
            Err(Error::Beaten(winner)) => *winner,
            Err(Error::Contested(proof)) => return Some(vec![proof.first, proof.second]),
            Err(_) => return Some(Vec::new()),
        };
        self.record(Event::Receipt(encode(&receipt)));
        None
    }

    async fn rows(&self) -> Result<Rows, Error> {
        (self.stage.client.rows(self.key.address(), &Rows::default())).await
    }

    fn payment(&self, sequence: u64, device: usize) -> Transfer {
        Transfer {
            sender: self.key.address(),
            sequence,
            recipient: wallets::key(device as Wallet).address(),
            amount: AMOUNTS[device],
            reference: Reference::default(),
        }
    }

    fn sign(&self, transfer: Transfer, act: Act) -> SignedTransfer {
        self.record(Event::Sent(transfer.to_bytes(), act));
        transfer.sign(self.stage.client.network(), &self.key)
    }

    fn record(&self, event: Event) {
        self.stage.scene.record.add(event);
    }
}
