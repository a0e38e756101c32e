//! What attackers have in common: lines to the validators, ways to keep nodes busy, and counts of what was sent.

use crate::{
    line::Line, load::stream, measure::SECOND, pressure::Scene, testnet::Conduct, wallets::Wallet,
};
use anyhow::Result;
use futures_util::{SinkExt, StreamExt};
use lantern_net::Frame;
use lantern_protocol::{
    SignedTransfer, ValidatorId, encode,
    wire::{Request, RequestFrame},
};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use std::{
    net::Ipv4Addr,
    ops::Range,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    net::{TcpSocket, TcpStream, lookup_host},
    task::JoinSet,
    time::sleep,
};
use tokio_tungstenite::{connect_async, tungstenite::Message};

/// How many requests an attacker keeps open at each node.
pub const OPEN: usize = 16;
/// How long it waits after a failure, so that a node that is down does not make it spin.
pub const PAUSE: Duration = Duration::from_millis(10);

/// One attacker at work.
pub struct Flood {
    pub scene: Arc<Scene>,
    /// The funded wallets that are its own.
    pub wallets: Range<Wallet>,
    /// A stranger's line to each validator.
    pub lines: Vec<Line>,
    /// The validators that are not faulty.
    pub honest: Vec<ValidatorId>,
    /// How many transfers, requests or connections gateways were sent.
    pub to_gateways: AtomicU64,
    /// The same for validators.
    pub to_validators: AtomicU64,
}

impl Flood {
    pub fn new(scene: Arc<Scene>, wallets: Range<Wallet>) -> Self {
        let lines = scene
            .folder
            .network
            .validators()
            .map(|id| Line::open(&scene.folder, id))
            .collect();
        let honest = scene.spec.with(Conduct::Honest);
        Self {
            scene,
            wallets,
            lines,
            honest,
            to_gateways: 0.into(),
            to_validators: 0.into(),
        }
    }

    /// Lets `tasks` run until the honest load ends, and then stops them.
    pub async fn run_to_the_end(&self, tasks: JoinSet<()>) {
        self.scene.clock.reach(self.scene.span).await;
        drop(tasks);
    }

    /// `count`, divided by the seconds that the honest load lasts.
    pub fn per_second(&self, count: &AtomicU64) -> u64 {
        count.load(Relaxed) * SECOND / self.scene.span.max(1)
    }

    /// Sends `lists` round and round: to every gateway, and as batches to every validator. If it `redials`, each
    /// batch goes on a new connection.
    pub fn repeat_lists(
        self: &Arc<Self>,
        tasks: &mut JoinSet<()>,
        lists: Arc<[Vec<SignedTransfer>]>,
        redials: bool,
    ) -> Result<()> {
        for url in &self.scene.folder.peers.gateways {
            let lists = lists.clone();
            let next = futures_util::stream::iter(
                (0..lists.len()).cycle().map(move |nth| lists[nth].clone()),
            );
            tasks.spawn(self.clone().submit(stream::url(url), next));
        }

        let batches: Arc<[_]> = lists.iter().map(|list| self.batch(list.clone())).collect();
        let request = move || Request::Vote(batches[rand::random_range(0..batches.len())].clone());
        self.ask_validators(tasks, lists[0].len() as u64, redials, request);
        Ok(())
    }

    /// Keeps each validator asked for `request`s, each of which counts as `weight`. If it `redials`, each goes
    /// on a new connection.
    pub fn ask_validators(
        self: &Arc<Self>,
        tasks: &mut JoinSet<()>,
        weight: u64,
        redials: bool,
        request: impl Fn() -> Request + Clone + Send + 'static,
    ) {
        for validator in (0..OPEN).flat_map(|_| 0..self.lines.len()) {
            let flood = self.clone();
            let request = request.clone();
            tasks.spawn(async move {
                loop {
                    let request = request();
                    let answered = if redials {
                        flood
                            .ask_afresh(validator as ValidatorId, request)
                            .await
                            .is_ok()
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
        connection
            .writer
            .write(&[Frame::new(&RequestFrame { id: 0, request })])
            .await?;
        Ok(connection.reader.next().await?)
    }

    /// Writes `lists` to the stream at `url` as fast as it takes them, and throws the outcomes away.
    pub async fn submit(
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

/// Maps `items` on every core, since one thread signs more slowly than validators verify. It does not use the
/// threads that sign the honest load, or that load would be sent late.
pub fn in_parallel<T: Sync, U: Send>(items: &[T], map: impl Fn(&T) -> U + Sync + Send) -> Vec<U> {
    static THREADS: LazyLock<ThreadPool> = LazyLock::new(|| {
        ThreadPoolBuilder::new()
            .build()
            .expect("threads can be started")
    });
    THREADS.install(|| items.par_iter().map(map).collect())
}

/// Connects from a loopback address that no honest client has.
pub async fn connect_as_stranger(endpoint: &str) -> Result<TcpStream> {
    connect_from(Ipv4Addr::new(127, 0, 0, 9), endpoint).await
}

/// Connects from this loopback `address`. Dropping the socket resets it.
pub async fn connect_from(address: Ipv4Addr, endpoint: &str) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_zero_linger()?;
    socket.bind((address, 0).into())?;
    Ok(socket
        .connect(lookup_host(endpoint).await?.next().ok_or(std::fmt::Error)?)
        .await?)
}
