//! Funded accounts, each on a stream from an address of its own, that offer twice what the network carries.
//!
//! Nobody tells them its capacity: each receipt earns two more offers, which go to the accounts in turn. An account
//! that has its longest run waiting lets its turn pass, so in the end all of them have.

use super::{Abuse, Flood, flood::connect_from};
use crate::{
    load::stream,
    measure::{Micros, SECOND},
    wallets::{self, Wallet},
};
use anyhow::{Context, Result};
use futures_util::{SinkExt, StreamExt};
use lantern_checker::{Act, Event};
use lantern_protocol::{
    BASE_DEPTH, Reference, SecretKey, SignedTransfer, Transfer, api::Outcome, decode, encode,
};
use serde_json::{Value, json};
use std::{
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use tokio::{sync::Semaphore, task::JoinSet};
use tokio_tungstenite::{
    client_async_with_config,
    tungstenite::{Message, protocol::WebSocketConfig},
};

pub const KIND: Abuse = Abuse {
    name: "sybils",
    about: "Funded accounts, each from an address of its own, offer twice what the network carries",
    wallets: |funded| funded.div_ceil(4).min(MAX_ACCOUNTS),
    attack: |flood| Box::pin(attack(flood)),
};

/// Each takes one of the lab's open files. Two gateways have connections for all of them.
const MAX_ACCOUNTS: u64 = 16_000;
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 1);
/// They first connect evenly over this time, and wait as long after a refusal or a failure.
const REST: Micros = SECOND;
/// How long after the load they wait for their last receipts.
const GRACE: Micros = 60 * SECOND;

/// What the accounts share.
struct League {
    flood: Arc<Flood>,
    /// For each account, the offers that it has yet to make.
    offers: Vec<Semaphore>,
    /// Receipts that came while the honest load lasted.
    confirmed: AtomicU64,
    /// Connections that failed, or on which a transfer was refused.
    setbacks: AtomicU64,
}

struct Sybil {
    league: Arc<League>,
    index: usize,
    key: SecretKey,
    sequence: u64,
    unconfirmed: Vec<SignedTransfer>,
}

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let league = Arc::new(League {
        offers: flood.wallets.clone().map(|_| Semaphore::new(1)).collect(),
        flood: flood.clone(),
        confirmed: 0.into(),
        setbacks: 0.into(),
    });
    let sybils: JoinSet<_> = (flood.wallets.clone().enumerate())
        .map(|(index, wallet)| Sybil::play(league.clone(), index, wallet))
        .collect();
    let unconfirmed: usize = sybils.join_all().await.into_iter().sum();
    Ok(json!({
        "accounts": league.offers.len(),
        "confirmed_per_s": flood.per_second(&league.confirmed),
        "setbacks": league.setbacks.load(Relaxed),
        "unconfirmed": unconfirmed,
    }))
}

impl League {
    fn count_receipt(&self) {
        let first = 2 * self.confirmed.fetch_add(1, Relaxed) as usize;
        for turn in [first, first + 1] {
            self.offers[turn % self.offers.len()].add_permits(1);
        }
    }
}

impl Sybil {
    /// Pays from `wallet` until the load ends. Returns how many transfers got no receipt.
    async fn play(league: Arc<League>, index: usize, wallet: Wallet) -> usize {
        let scene = league.flood.scene.clone();
        let mut sybil = Self {
            league: league.clone(),
            index,
            key: wallets::key(wallet),
            sequence: 0,
            unconfirmed: Vec::new(),
        };
        let paying = async {
            let start = REST * index as u64 / league.offers.len() as u64;
            scene.clock.reach(start).await;
            while sybil.pay().await.is_err() {
                league.setbacks.fetch_add(1, Relaxed);
                scene.clock.reach(scene.clock.now() + REST).await;
            }
        };
        tokio::select! {
            () = paying => {}
            () = scene.clock.reach(scene.span + GRACE) => {}
        }

        for signed in &sybil.unconfirmed {
            (scene.record).add(Event::Sent(signed.transfer.to_bytes(), Act::Stray));
        }
        sybil.unconfirmed.len()
    }

    /// Pays on one connection, until the load has ended and all is confirmed.
    async fn pay(&mut self) -> Result<()> {
        let league = self.league.clone();
        let scene = &league.flood.scene;
        let gateways = &scene.folder.peers.gateways;
        let gateway = &gateways[self.index % gateways.len()];
        let address = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + self.index as u32);
        let socket = connect_from(address, gateway.trim_start_matches("http://")).await?;
        let config = WebSocketConfig::default().read_buffer_size(4 << 10);
        let (mut socket, _) =
            client_async_with_config(stream::url(gateway), socket, Some(config)).await?;

        let mut unsent = self.unconfirmed.clone();
        loop {
            if !unsent.is_empty() {
                let request = stream::submit(&std::mem::take(&mut unsent));
                socket.send(Message::binary(encode(&request))).await?;
            }
            let is_on = scene.clock.now() < scene.span;
            if !is_on && self.unconfirmed.is_empty() {
                return Ok(());
            }

            let room = usize::from(BASE_DEPTH) - self.unconfirmed.len();
            let offers = &league.offers[self.index];
            tokio::select! {
                offer = offers.acquire(), if is_on && room > 0 => {
                    offer?.forget();
                    let count = 1 + offers.forget_permits(room - 1);
                    unsent.extend((0..count).map(|_| self.sign()));
                }
                message = socket.next() => {
                    if let Message::Binary(bytes) = message.context("the stream ended")?? {
                        self.hear(&bytes)?;
                    }
                }
                () = scene.clock.reach(scene.span), if is_on => {}
            }
        }
    }

    fn sign(&mut self) -> SignedTransfer {
        let flood = &self.league.flood;
        let transfer = Transfer {
            sender: self.key.address(),
            sequence: self.sequence,
            recipient: self.key.address(),
            amount: 1,
            reference: Reference::default(),
        };
        let signed = transfer.sign(&flood.scene.folder.network, &self.key);
        self.sequence += 1;
        self.unconfirmed.push(signed);
        flood.to_gateways.fetch_add(1, Relaxed);
        signed
    }

    /// Takes an outcome. It leaves receipts to the checker to verify.
    fn hear(&mut self, bytes: &[u8]) -> Result<()> {
        let scene = &self.league.flood.scene;
        let Outcome::Confirmed(bundle) = decode(bytes)? else {
            anyhow::bail!("the gateway let go of a transfer");
        };
        let is_confirmed = |signed: &mut SignedTransfer| {
            (bundle.inclusions.iter()).any(|inclusion| inclusion.transfer == signed.transfer)
        };
        for signed in self.unconfirmed.extract_if(.., is_confirmed) {
            (scene.record).add(Event::Sent(signed.transfer.to_bytes(), Act::Stray));
            if scene.clock.now() < scene.span {
                self.league.count_receipt();
            }
        }
        // The bundle's own bytes follow the outcome's tag.
        scene.record.add(Event::Bundle(bytes[1..].to_vec()));
        Ok(())
    }
}
