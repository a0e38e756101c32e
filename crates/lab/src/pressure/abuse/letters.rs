//! A Byzantine validator that makes honest gateways relay its requests to honest validators.
//!
//! It takes the place of each dark validator. It answers every batch with "not ready", and sends each gateway a
//! transfer that nobody will fund. The gateway takes it for a validator that is cut off, and offers to relay.
//! Its letters then ask for checkpoint chunks, which are large, and begin reads, which take up places. If that
//! work is charged to the gateway that carried the letters, the gateway's own batches and reads wait behind it.

use super::{Abuse, Flood, flood::sign};
use crate::{
    load::stream,
    testnet::{Conduct, Node},
    wallets::Wallet,
};
use anyhow::{Context, Result, ensure};
use futures_util::StreamExt as _;
use lantern_net::{Acceptor, Connection, Frame, NetworkFolder, Outbox, Reader};
use lantern_protocol::{
    Digest, Manifest, Nonce, Query, Read, SecretKey, Signed, ValidatorId, decode, encode,
    wire::{Answer, Ask, Letter, MAX_FRAME, Mail, Rejection, Reply, Request},
};
use serde_json::{Value, json};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{interval, sleep},
};

pub const KIND: Abuse = Abuse {
    name: "letters",
    about: "A Byzantine validator has gateways relay costly requests. It plays each dark validator",
    wallets: |_| 0,
    attack: |flood| Box::pin(attack(flood)),
};

/// It hands each gateway 2,000 letters a second.
const LETTER_EVERY: Duration = Duration::from_micros(500);
/// One letter in this many begins a read.
const READ_EVERY: usize = 16;
/// Often enough that a gateway's offer to relay never lapses.
const BAIT_EVERY: Duration = Duration::from_secs(2);
/// Wallets from here up are in no run's genesis or traffic.
const UNFUNDED: Wallet = Wallet::MAX - (1 << 20);

struct Liar {
    flood: Arc<Flood>,
    id: ValidatorId,
    key: SecretKey,
    /// So many honest validators that the rest are no quorum, even if all of them vote.
    victims: Vec<ValidatorId>,
    chunk: Digest,
}

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let (folder, spec) = (&flood.scene.folder, &flood.scene.spec);
    let dark = spec.with(Conduct::Dark);
    ensure!(!dark.is_empty(), "this attacker takes the place of dark validators, and there are none");

    let mut victims = spec.with(Conduct::Honest);
    victims.truncate(spec.faults() + 1);
    let chunk = first_chunk(&flood)?;

    let mut tasks = JoinSet::new();
    for id in dark {
        let listener =
            TcpListener::bind(&flood.scene.files.folder()?.peers.validators[usize::from(id)]).await?;
        let key = spec.key(Node::Validator(id)).key();
        let liar = Liar { flood: flood.clone(), id, key, victims: victims.clone(), chunk };
        tasks.spawn(Arc::new(liar).listen(listener));
    }
    for url in &folder.peers.gateways {
        tasks.spawn(bait(flood.clone(), stream::url(url)));
    }

    flood.run_to_the_end(tasks).await;
    Ok(json!({}))
}

/// The name of a chunk of the genesis state, which every validator can serve.
fn first_chunk(flood: &Flood) -> Result<Digest> {
    let manifest = flood.scene.folder.network.genesis().state.manifest;
    let path = NetworkFolder::state(&flood.scene.files.root.join("network")).join(manifest.to_string());
    decode::<Manifest>(&std::fs::read(path)?)?.first().copied().context("the genesis has no accounts")
}

/// Keeps a transfer at the gateway that never gets its quorum, so that it looks for validators that lag.
async fn bait(flood: Arc<Flood>, url: String) {
    let signer = flood.clone();
    let transfers = futures_util::stream::iter(UNFUNDED..).then(move |wallet| {
        let transfer = sign(&signer.scene.folder.network, wallet);
        async move {
            if wallet > UNFUNDED {
                sleep(BAIT_EVERY).await;
            }
            vec![transfer]
        }
    });
    flood.submit(url, Box::pin(transfers)).await;
}

impl Liar {
    async fn listen(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        while let Ok((socket, _)) = listener.accept().await {
            connections.spawn(self.clone().serve(socket));
        }
    }

    /// Talks only to gateways. To its peers it stays dark.
    async fn serve(self: Arc<Self>, socket: TcpStream) {
        let Ok(Connection { key, reader, writer }) = Acceptor::new(&self.key).accept(socket).await else {
            return;
        };
        let spec = &self.flood.scene.spec;
        if !spec.gateways().any(|gateway| spec.key(gateway).key().address() == key) {
            return;
        }

        let outbox = Outbox::new(MAX_FRAME);
        tokio::select! {
            _ = writer.drain(&outbox) => {}
            () = refuse_batches(reader, &outbox) => {}
            () = self.write_letters(&outbox) => {}
        }
    }

    async fn write_letters(&self, outbox: &Outbox) {
        let network = &self.flood.scene.folder.network;
        let mut ticks = interval(LETTER_EVERY);
        for number in 0_usize.. {
            ticks.tick().await;
            let request = if (number / self.victims.len()).is_multiple_of(READ_EVERY) {
                let query = Query { nonce: Nonce(rand::random()), account: self.key.address() };
                Request::Read(Read { queries: vec![query] })
            } else {
                Request::Blob(self.chunk)
            };

            let mail = encode(&Mail::Ask(Ask { id: rand::random(), request }));
            let letter = Letter { to: self.victims[number % self.victims.len()], mail };
            let reply = Reply::Letter(Signed::new(network, self.id, &self.key, letter));
            outbox.send(Frame::new(&Answer { id: 0, reply }));
            self.flood.to_validators.fetch_add(1, Relaxed);
        }
    }
}

async fn refuse_batches(mut reader: Reader, outbox: &Outbox) {
    while let Ok(bytes) = reader.next().await {
        if let Ok(Ask { id, request: Request::Vote(_) }) = decode(&bytes) {
            outbox.send(Frame::new(&Answer { id, reply: Reply::Rejected(Rejection::NotReady) }));
        }
    }
}
