//! Strangers that take every place at each validator, so that a listed gateway cannot finish its handshake.
//!
//! Each of the crowd has an address of its own, and keeps asking for something, so none is the obvious one to
//! evict. Meanwhile bare connections keep arriving, and each must be given a place at someone's expense.
//!
//! A third of the way in, the run restarts the first gateway. It comes back as if from another region, since a
//! handshake over loopback is too quick to interrupt. The run fails unless it regains every link.

use super::{Abuse, Flood, flood::PAUSE};
use crate::{
    faults::{Episode, Fault},
    measure::Micros,
    testnet::{Conduct, Node},
};
use anyhow::{Context, Result, ensure};
use lantern_net::{Connection, Dialer, Frame, NetworkFolder};
use lantern_protocol::{
    api::NetworkStatus,
    wire::{Request, RequestFrame},
};
use serde_json::{Value, json};
use std::{
    collections::VecDeque,
    convert::Infallible,
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::{Notify, mpsc},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};

pub const KIND: Abuse = Abuse {
    name: "crowd",
    about: "Strangers take every place at each validator, and a gateway restarts",
    wallets: |_| 0,
    attack: |flood| Box::pin(attack(flood)),
};

/// One fewer than a validator's default places for strangers, so that newcomers fight over the last.
const CROWD: u32 = 255;
/// The crowd's addresses start here.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
/// Well within the silence after which a validator hangs up.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// Several bare connections arrive during any handshake from afar. They come from the gateway's own address.
const BARE_EVERY: Duration = Duration::from_millis(10);
const BARE_HELD: usize = 4;

/// Half of the restarted gateway's round trip.
const ONE_WAY: Duration = Duration::from_millis(30);
const RESTARTED: Node = Node::Gateway(0);
/// The crowd stays until then, even if the load has ended.
const RELINK_WITHIN: Duration = Duration::from_secs(20);
const LAST_PAYMENTS: Duration = Duration::from_secs(2);

/// The restart, in a load that lasts `span`.
pub fn restart(span: Micros) -> Episode {
    Episode::new(RESTARTED, Fault::Kill, span / 3, span / 3)
}

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let scene = &flood.scene;
    let mut tasks = JoinSet::new();
    let redialled = Arc::new(Notify::new());
    move_far_away(
        &scene.files.home(RESTARTED).join("network"),
        &redialled,
        &mut tasks,
    )
    .await?;

    for validator in scene.spec.with(Conduct::Honest) {
        let endpoint: SocketAddr = scene.folder.peers.validators[usize::from(validator)].parse()?;
        for number in 0..CROWD {
            let address = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + number);
            tasks.spawn(keep_a_place(
                scene.folder.dialer(validator, None),
                address,
                endpoint,
            ));
        }
        tasks.spawn(open_bare_connections(flood.clone(), endpoint));
    }

    // Only the new process dials through the delay, so the old one's links cannot be mistaken for its.
    timeout(
        Duration::from_micros(scene.span) + RELINK_WITHIN,
        redialled.notified(),
    )
    .await
    .context("the gateway never restarted")?;

    let began = Instant::now();
    let wanted = scene.spec.with(Conduct::Honest).len();
    let mut links = 0;
    let relinked = tokio::select! {
        () = await_links(&scene.folder.peers.gateways[0], wanted, &mut links) => Some(began.elapsed()),
        () = sleep(RELINK_WITHIN) => None,
    };
    ensure!(
        relinked.is_some(),
        "the restarted gateway regained only {links} of its {wanted} links"
    );

    // The gateway's links pass through these tasks, and the last payments still need them.
    scene.clock.reach(scene.span).await;
    sleep(LAST_PAYMENTS).await;
    Ok(
        json!({ "links_back": links, "links_back_ms": relinked.map(|time| time.as_millis() as u64) }),
    )
}

async fn connect_from(address: Ipv4Addr, endpoint: SocketAddr) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_zero_linger()?;
    socket.bind((address, 0).into())?;
    Ok(socket.connect(endpoint).await?)
}

async fn keep_a_place(dialer: Dialer, address: Ipv4Addr, endpoint: SocketAddr) {
    let hold = async || -> Result<Infallible> {
        let socket = connect_from(address, endpoint).await?;
        let Connection {
            mut reader,
            mut writer,
            ..
        } = dialer.shake_hands(socket).await?;
        loop {
            writer
                .write(&[Frame::new(&RequestFrame {
                    id: 0,
                    request: Request::Status,
                })])
                .await?;
            reader.next().await?;
            sleep(ASK_EVERY).await;
        }
    };

    loop {
        hold().await.ok();
        sleep(PAUSE).await;
    }
}

async fn open_bare_connections(flood: Arc<Flood>, endpoint: SocketAddr) {
    let mut held = VecDeque::new();
    loop {
        if let Ok(socket) = connect_from(Ipv4Addr::LOCALHOST, endpoint).await {
            flood.to_validators.fetch_add(1, Relaxed);
            held.push_front(socket);
            held.truncate(BARE_HELD);
        }
        sleep(BARE_EVERY).await;
    }
}

/// Ends when the gateway at `url` reaches `wanted` validators.
async fn await_links(url: &str, wanted: usize, links: &mut usize) {
    let reachable = async || -> Result<usize> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .timeout(ASK_EVERY)
            .build()?;
        let status: NetworkStatus = serde_json::from_slice(
            &http
                .get(format!("{url}/v1/status"))
                .send()
                .await?
                .bytes()
                .await?,
        )?;
        Ok(status
            .validators
            .iter()
            .filter(|validator| validator.reachable)
            .count())
    };

    while *links < wanted {
        sleep(PAUSE).await;
        *links = reachable().await.unwrap_or(0);
    }
}

/// Rewrites the network folder at `path`, so that whoever next reads it dials through a delay, and says so to `dialled`.
async fn move_far_away(
    path: &std::path::Path,
    dialled: &Arc<Notify>,
    tasks: &mut JoinSet<()>,
) -> Result<()> {
    let mut folder = NetworkFolder::load(path)?;
    for endpoint in &mut folder.peers.validators {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let target = std::mem::replace(endpoint, listener.local_addr()?.to_string());
        tasks.spawn(forward(listener, target, dialled.clone()));
    }
    folder.save(path).context("moving a gateway")
}

async fn forward(listener: TcpListener, target: String, dialled: Arc<Notify>) {
    let mut directions = JoinSet::new();
    while let Ok((near, _)) = listener.accept().await {
        dialled.notify_one();
        let Ok(far) = TcpStream::connect(&target).await else {
            continue;
        };
        near.set_nodelay(true).and(far.set_nodelay(true)).ok();

        let (from_near, to_near) = near.into_split();
        let (from_far, to_far) = far.into_split();
        directions.spawn(delay(from_near, to_far));
        directions.spawn(delay(from_far, to_near));
        while directions.try_join_next().is_some() {}
    }
}

async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
    const BUFFER: usize = 64 << 10;
    const BUFFERS_IN_FLIGHT: usize = 1024;

    let (sender, mut in_flight) = mpsc::channel(BUFFERS_IN_FLIGHT);
    let read = async move {
        let mut buffer = vec![0; BUFFER];
        while let Ok(length @ 1..) = from.read(&mut buffer).await
            && sender
                .send((Instant::now() + ONE_WAY, buffer[..length].to_vec()))
                .await
                .is_ok()
        {}
    };

    let write = async move {
        while let Some((arrival, bytes)) = in_flight.recv().await {
            sleep_until(arrival).await;
            if to.write_all(&bytes).await.is_err() {
                return;
            }
        }
    };
    tokio::join!(read, write);
}
