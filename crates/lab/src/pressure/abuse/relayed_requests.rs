//! A Byzantine validator that makes honest gateways relay its requests to honest validators.
//!
//! It takes the place of each dark validator, and sends each gateway transfers that nobody will fund. It alone votes
//! for those, so the honest validators seem to have missed a credit, and the gateway offers to relay for them. To
//! every other batch it answers "not ready". The run fails if none of its relayed messages is ever answered.
//!
//! Its relayed messages then ask for checkpoint chunks, which are large, and begin reads, which
//! hold state. If that work is charged to the gateway that relayed them, the gateway's own batches
//! and reads wait behind it.

use super::{Abuse, Flood, flood::PAUSE};
use crate::{
    load::stream,
    testnet::{Conduct, Node},
    wallets::{self, Wallet},
};
use anyhow::{Context, Result, ensure};
use futures_util::StreamExt as _;
use lantern_net::{Acceptor, Connection, Frame, NetworkFolder, Reader, SendQueue};
use lantern_protocol::{
    Batch, Digest, Manifest, Nonce, Query, Read, Reference, SecretKey, Signed, Transfer,
    ValidatorId, Vote, decode, encode,
    wire::{
        MAX_FRAME, RelayPayload, RelayedMessage, Reply, ReplyFrame, Request, RequestError,
        RequestFrame,
    },
};
use serde_json::{Value, json};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{Instant, interval, sleep},
};

pub const KIND: Abuse = Abuse {
    name: "relayed-requests",
    about: "A Byzantine validator has gateways relay costly requests. It plays each dark validator",
    wallets: |_| 0,
    attack: |flood| Box::pin(attack(flood)),
};

/// It hands each gateway 2,000 requests to relay a second.
const REQUEST_EVERY: Duration = Duration::from_micros(500);
/// One request in this many begins a read.
const READ_EVERY: usize = 16;
/// Often enough that a gateway's offer to relay never lapses.
const BAIT_EVERY: Duration = Duration::from_secs(2);
/// The attack goes on until then, even if the load has ended.
const ANSWERED_WITHIN: Duration = Duration::from_secs(20);
/// Wallets from here up are in no run's genesis or traffic.
const UNFUNDED: Wallet = Wallet::MAX - (1 << 20);

struct Liar {
    flood: Arc<Flood>,
    id: ValidatorId,
    key: SecretKey,
    /// So many honest validators that the rest are no quorum, even if all of them vote.
    victims: Vec<ValidatorId>,
    chunk: Digest,
    /// How many answers have come back to all the liars, which shows that their requests were carried.
    answers: Arc<AtomicU64>,
}

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let folder = &flood.scene.folder;
    let spec = &flood.scene.spec;
    let dark = spec.with(Conduct::Dark);
    ensure!(
        !dark.is_empty(),
        "this attacker takes the place of dark validators, and there are none"
    );

    let mut victims = spec.with(Conduct::Honest);
    victims.truncate(spec.faults() + 1);
    let chunk = first_chunk(&flood)?;
    let answers = Arc::new(AtomicU64::new(0));

    let mut tasks = JoinSet::new();
    for id in dark {
        let listener =
            TcpListener::bind(&flood.scene.files.folder()?.peers.validators[usize::from(id)])
                .await?;
        let key = spec.key(Node::Validator(id)).key();
        let liar = Liar {
            flood: flood.clone(),
            id,
            key,
            victims: victims.clone(),
            chunk,
            answers: answers.clone(),
        };
        tasks.spawn(Arc::new(liar).listen(listener));
    }

    for url in &folder.peers.gateways {
        tasks.spawn(bait(flood.clone(), stream::url(url)));
    }

    let began = Instant::now();
    while answers.load(Relaxed) == 0 {
        ensure!(
            began.elapsed() < ANSWERED_WITHIN,
            "no gateway carried the attacker's requests, so this run shows nothing"
        );
        sleep(PAUSE).await;
    }

    flood.run_to_the_end(tasks).await;
    Ok(json!({ "relayed_answers": answers.load(Relaxed) }))
}

/// The name of a chunk of the genesis state, which every validator can serve.
fn first_chunk(flood: &Flood) -> Result<Digest> {
    let manifest = flood.scene.folder.network.genesis().state.manifest;
    let path =
        NetworkFolder::state(&flood.scene.files.root.join("network")).join(manifest.to_string());
    decode::<Manifest>(&std::fs::read(path)?)?
        .first()
        .copied()
        .context("the genesis has no accounts")
}

/// Keeps a transfer at the gateway that never gets its quorum, so that it looks for validators that lag.
async fn bait(flood: Arc<Flood>, url: String) {
    let signer = flood.clone();
    let transfers = futures_util::stream::iter(UNFUNDED..).then(move |wallet| {
        let transfer = wallets::self_payment(&signer.scene.folder.network, wallet);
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
        let Ok(Connection {
            key,
            reader,
            writer,
            ..
        }) = Acceptor::new(&self.key).accept(socket).await
        else {
            return;
        };

        let spec = &self.flood.scene.spec;
        if !spec
            .gateways()
            .any(|gateway| spec.key(gateway).key().address() == key)
        {
            return;
        }

        let outbox = SendQueue::new(MAX_FRAME);
        tokio::select! {
            _ = writer.drain(&outbox) => {}
            () = self.read(reader, &outbox) => {}
            () = self.write_requests(&outbox) => {}
        }
    }

    async fn write_requests(&self, outbox: &SendQueue) {
        let network = &self.flood.scene.folder.network;
        let mut ticks = interval(REQUEST_EVERY);
        for number in 0_usize.. {
            ticks.tick().await;
            let request = if (number / self.victims.len()).is_multiple_of(READ_EVERY) {
                let query = Query {
                    nonce: Nonce(rand::random()),
                    account: self.key.address(),
                };
                Request::Read(Read::new(vec![query]))
            } else {
                Request::Blob(self.chunk)
            };

            let payload = encode(&RelayPayload::Request(RequestFrame {
                id: rand::random(),
                request,
            }));
            let relayed = RelayedMessage {
                generation: 0,
                to: self.victims[number % self.victims.len()],
                payload,
            };
            let reply = Reply::Relayed(Signed::new(network, self.id, &self.key, relayed));
            outbox.send(Frame::new(&ReplyFrame { id: 0, reply }));
            self.flood.to_validators.fetch_add(1, Relaxed);
        }
    }

    async fn read(&self, mut reader: Reader, outbox: &SendQueue) {
        while let Ok(bytes) = reader.next().await {
            match decode(&bytes) {
                Ok(RequestFrame {
                    id,
                    request: Request::Vote(signed),
                }) => {
                    outbox.send(Frame::new(&ReplyFrame {
                        id,
                        reply: self.vote(&signed.batch),
                    }));
                }
                Ok(RequestFrame {
                    request: Request::Relayed(relayed),
                    ..
                }) => {
                    let is_answer = matches!(
                        decode(&relayed.statement.payload),
                        Ok(RelayPayload::Reply(_))
                    );
                    self.answers.fetch_add(is_answer.into(), Relaxed);
                }
                _ => {}
            }
        }
    }

    fn vote(&self, batch: &Batch) -> Reply {
        // Only the bait pays its own sender one unit, with no reference.
        let is_bait = |transfer: &Transfer| {
            transfer.recipient == transfer.sender
                && transfer.amount == 1
                && transfer.reference == Reference::default()
        };
        if !batch.transfers().iter().any(is_bait) {
            return Reply::Rejected(RequestError::NotReady);
        }

        let header = batch.header();
        let vote = Vote::new(
            &self.flood.scene.folder.network,
            self.id,
            &self.key,
            &header,
            Vec::new(),
        );
        Reply::Vote {
            header,
            vote,
            refusals: Vec::new(),
        }
    }
}
