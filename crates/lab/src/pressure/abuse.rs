//! One client that floods every gateway and, directly, every validator, as fast as each will take it.

use super::Scene;
use crate::{
    line::Line,
    load::stream,
    measure::{SECOND, unix_ms},
    wallets::{self, Wallet},
};
use anyhow::Result;
use futures_util::{SinkExt, StreamExt, future::join_all};
use lantern_checker::{Act, Event};
use lantern_net::Frame;
use lantern_protocol::{
    Address, MAX_QUERIES, Network, Nonce, Position, Query, Read, Reference, SignedBatch, SignedTransfer,
    Transfer, ValidatorId, encode,
    wire::{Ask, Reply, Request},
};
use rayon::prelude::*;
use serde::Serialize;
use serde_json::{Value, json};
use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    net::{TcpSocket, lookup_host},
    sync::broadcast,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_tungstenite::{connect_async, tungstenite::Message};

/// Forged and unfunded transfers come in lists of this size, so many of them, round and round.
const LIST: u64 = 1024;
const LISTS: u64 = 32;
/// Wallets from this number on are never paid.
const PENNILESS: Wallet = 1 << 60;
/// How many requests it keeps open at each node. One-transfer batches are small, so there are more of those.
const OPEN: usize = 16;
const OPEN_TINY: usize = 256;
/// How many idle connections it holds to a gateway and to a validator: more than either allows.
const IDLE: (usize, usize) = (17_000, 512);
const PAUSE: Duration = Duration::from_millis(10);

/// What the flood is made of.
#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Abuse {
    /// Lists in which the last signature is wrong, which takes the whole check to find out.
    Forged,
    /// Well-signed transfers from wallets that hold nothing.
    Unfunded,
    /// Funded transfers, one to a batch, which it leaves for others to finish.
    TinyBatches,
    /// Quorum reads at gateways. At validators, the largest reads, never met, and exports.
    Reads,
    /// Connections that say nothing.
    Idle,
}

struct Flood {
    scene: Arc<Scene>,
    lines: Vec<Line>,
    /// How many transfers, requests or connections gateways and validators were sent.
    to_gateways: AtomicU64,
    to_validators: AtomicU64,
}

impl Abuse {
    /// Floods until the honest load ends, paying from `wallets` if it pays at all. Returns its figures.
    pub(super) async fn flood(self, scene: Arc<Scene>, wallets: Range<Wallet>) -> Result<Value> {
        let lines = scene.folder.network.validators().map(|id| Line::open(&scene.folder, id)).collect();
        let flood = Arc::new(Flood { scene, lines, to_gateways: 0.into(), to_validators: 0.into() });
        // Those that pay end by themselves, once no transfer is left in doubt. The rest are dropped.
        let (mut endless, mut paying) = (JoinSet::new(), JoinSet::new());
        match self {
            Self::Forged | Self::Unfunded => flood.lists(&mut endless, matches!(self, Self::Forged))?,
            Self::TinyBatches => flood.tiny_batches(&mut endless, &mut paying, wallets),
            Self::Reads => flood.reads(&mut endless)?,
            Self::Idle => flood.idle(&mut endless),
        }
        flood.scene.clock.reach(flood.scene.span).await;
        drop(endless);
        paying.join_all().await;
        let per_s = |count: &AtomicU64| count.load(Relaxed) * SECOND / flood.scene.span.max(1);
        Ok(json!({
            "kind": self,
            "to_gateways_per_s": per_s(&flood.to_gateways),
            "to_validators_per_s": per_s(&flood.to_validators),
        }))
    }
}

impl Flood {
    fn lists(self: &Arc<Self>, tasks: &mut JoinSet<()>, is_forged: bool) -> Result<()> {
        let network = &self.scene.folder.network;
        let list = |nth| {
            let mut list: Vec<_> = (0..LIST).map(|at| sign(network, PENNILESS + nth * LIST + at)).collect();
            if is_forged {
                list[LIST as usize - 1].transfer.amount += 1;
            }
            list
        };
        let lists: Arc<[_]> = (0..LISTS).into_par_iter().map(list).collect::<Vec<_>>().into();
        for url in &self.scene.folder.peers.gateways {
            let lists = lists.clone();
            let next =
                futures_util::stream::iter((0..lists.len()).cycle().map(move |nth| lists[nth].clone()));
            tasks.spawn(self.clone().submit(stream::url(url), next));
        }
        let batches = lists.iter().map(|list| SignedBatch::new(unix_ms(), list.clone()));
        let batches: Arc<[_]> = batches.collect::<Result<_, _>>()?;
        let request = move || Request::Vote(batches[rand::random_range(0..batches.len())].clone());
        // A validator stops reading a connection that sent a forgery, so a forger keeps making new ones.
        self.ask_validators(tasks, LIST, is_forged, request);
        Ok(())
    }

    fn tiny_batches(
        self: &Arc<Self>,
        endless: &mut JoinSet<()>,
        paying: &mut JoinSet<()>,
        wallets: Range<Wallet>,
    ) {
        let (voted, _) = broadcast::channel(4096);
        for url in &self.scene.folder.peers.gateways {
            let next = futures_util::stream::unfold(voted.subscribe(), async |mut voted| {
                Some((voted.recv().await.unwrap_or_default(), voted))
            });
            endless.spawn(self.clone().submit(stream::url(url), Box::pin(next)));
        }
        for worker in 0..OPEN_TINY {
            let (flood, voted, wallets) = (self.clone(), voted.clone(), wallets.clone());
            paying.spawn(async move {
                let Scene { clock, span, .. } = *flood.scene;
                // Once every wallet has paid, the same transfers go round again, in new batches.
                for wallet in
                    wallets.skip(worker).step_by(OPEN_TINY).cycle().take_while(|_| clock.now() < span)
                {
                    let signed = sign(&flood.scene.folder.network, wallet);
                    flood.abandon(signed).await;
                    if wallet % 2 == 0 {
                        _ = voted.send(vec![signed]);
                    }
                }
            });
        }
    }

    /// Sends `signed` to every validator in a batch of its own, until an honest one has voted, so that it must settle.
    async fn abandon(&self, signed: SignedTransfer) {
        let Scene { clock, record, span, .. } = &*self.scene;
        let mut act = Act::Stray;
        while act == Act::Stray && clock.now() < span + 10 * SECOND {
            let batch = SignedBatch::new(unix_ms(), vec![signed]).expect("one transfer is a run");
            let replies =
                join_all(self.lines.iter().map(|line| line.ask(Request::Vote(batch.clone())))).await;
            self.to_validators.fetch_add(replies.iter().flatten().count() as u64, Relaxed);
            let votes = replies.iter().filter(|reply| matches!(reply, Some(Reply::Vote { .. })));
            if votes.count() > self.scene.folder.network.faults() {
                act = Act::Abandon;
            } else {
                sleep(PAUSE).await;
            }
        }
        record.add(Event::Sent(signed.transfer.to_bytes(), act));
    }

    fn reads(self: &Arc<Self>, tasks: &mut JoinSet<()>) -> Result<()> {
        let http = reqwest::Client::builder().no_proxy().build()?;
        for url in (0..OPEN).flat_map(|_| &self.scene.folder.peers.gateways) {
            let (flood, http, url) = (self.clone(), http.clone(), format!("{url}/v1/reads"));
            tasks.spawn(async move {
                loop {
                    match async { http.post(&url).json(&query()).send().await?.bytes().await }.await {
                        Ok(_) => _ = flood.to_gateways.fetch_add(1, Relaxed),
                        Err(_) => sleep(PAUSE).await,
                    }
                }
            });
        }
        self.ask_validators(tasks, 1, false, || match rand::random() {
            true => Request::Read(Read { queries: (0..MAX_QUERIES).map(|_| query()).collect() }),
            false => Request::Export(Position::default()),
        });
        Ok(())
    }

    fn idle(self: &Arc<Self>, tasks: &mut JoinSet<()>) {
        let peers = &self.scene.folder.peers;
        let gateways = peers.gateways.iter().map(|url| (url.trim_start_matches("http://"), true));
        for (endpoint, is_gateway) in gateways.chain(peers.validators.iter().map(|it| (it.as_str(), false))) {
            let (flood, endpoint) = (self.clone(), endpoint.to_owned());
            tasks.spawn(async move {
                let (most, count) =
                    if is_gateway { (IDLE.0, &flood.to_gateways) } else { (IDLE.1, &flood.to_validators) };
                let mut held = VecDeque::new();
                loop {
                    let Ok(Ok(socket)) = timeout(10 * PAUSE, connect_as_stranger(&endpoint)).await else {
                        sleep(PAUSE).await;
                        continue;
                    };
                    count.fetch_add(1, Relaxed);
                    held.push_front(socket);
                    held.truncate(most);
                }
            });
        }
    }

    /// Keeps each validator asked for `request`s, each of which counts as `weight`. If it `redials`, each goes
    /// on a new connection.
    fn ask_validators(
        self: &Arc<Self>,
        tasks: &mut JoinSet<()>,
        weight: u64,
        redials: bool,
        request: impl Fn() -> Request + Clone + Send + 'static,
    ) {
        for validator in (0..OPEN).flat_map(|_| 0..self.lines.len()) {
            let (flood, request) = (self.clone(), request.clone());
            tasks.spawn(async move {
                loop {
                    let request = request();
                    let answered = if redials {
                        flood.ask_afresh(validator as ValidatorId, request).await.is_ok()
                    } else {
                        flood.lines[validator].ask(request).await.is_some()
                    };
                    match answered {
                        true => _ = flood.to_validators.fetch_add(weight, Relaxed),
                        false => sleep(PAUSE).await,
                    }
                }
            });
        }
    }

    async fn ask_afresh(&self, validator: ValidatorId, request: Request) -> Result<Vec<u8>> {
        let mut connection = self.scene.folder.dialer(validator, None).connect().await?;
        connection.writer.write(&[Frame::new(&Ask { id: 0, request })]).await?;
        Ok(connection.reader.next().await?)
    }

    /// Writes `lists` to the stream at `url` as fast as it takes them, and throws the outcomes away.
    async fn submit(
        self: Arc<Self>,
        url: String,
        mut lists: impl StreamExt<Item = Vec<SignedTransfer>> + Unpin,
    ) {
        loop {
            if let Ok((socket, _)) = connect_async(&url).await {
                let (mut sink, outcomes) = socket.split();
                let write = async {
                    while let Some(list) = lists.next().await
                        && sink.send(Message::binary(encode(&list))).await.is_ok()
                    {
                        self.to_gateways.fetch_add(list.len() as u64, Relaxed);
                    }
                };
                tokio::select! {
                    () = write => {}
                    _ = outcomes.any(async |outcome| outcome.is_err()) => {}
                }
            }
            sleep(PAUSE).await;
        }
    }
}

/// Connects from a loopback address that no honest client has. Dropping the socket resets it.
async fn connect_as_stranger(endpoint: &str) -> Result<tokio::net::TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_zero_linger()?;
    socket.bind(([127, 0, 0, 9], 0).into())?;
    Ok(socket.connect(lookup_host(endpoint).await?.next().ok_or(std::fmt::Error)?).await?)
}

/// The first transfer of `wallet`: one unit, to itself.
fn sign(network: &Network, wallet: Wallet) -> SignedTransfer {
    let (key, reference) = (wallets::key(wallet), Reference::default());
    let sender = key.address();
    Transfer { sender, sequence: 0, recipient: sender, amount: 1, reference }.sign(network, &key)
}

fn query() -> Query {
    Query { nonce: Nonce(rand::random()), account: Address(rand::random()) }
}
