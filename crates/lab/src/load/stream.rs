//! One connection to a gateway's `/v1/stream`, kept open for as long as the load lasts.
//!
//! The gateway is untrusted, so only verified receipts come out: each bundle's votes are checked once,
//! then each transfer's path. A gateway that stops answering pings is reported, dead or not.

use super::Setback;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use lantern_client::SilenceLimited;
use lantern_protocol::{
    Invalid, Network, SignedTransfer, Slot, Transfer, Verify,
    api::{Outcome, StreamRequest},
    decode, encode,
};
use std::{sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::mpsc,
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};
use tokio_tungstenite::tungstenite::{self, Message, protocol::WebSocketConfig};

const PING: Duration = Duration::from_millis(100);
/// A gateway that is silent for this long has stalled.
const STALL: Duration = Duration::from_millis(400);
/// One that is silent for this long is dialled afresh.
const DEAD: Duration = Duration::from_secs(5);
const ROSTER_POLL: Duration = Duration::from_millis(10);

/// What a gateway did.
#[derive(Debug)]
pub enum News {
    /// It began or ceased to answer.
    Answering(bool),
    /// It proved these transfers, with the bundle that has these bytes.
    Confirmed(Vec<Transfer>, Vec<u8>),
    /// It let go of these slots, and may have said when to send them again.
    Released(Vec<Slot>, Setback),
    /// It sent something that is no outcome, or a receipt that does not verify.
    Forged(String),
}

/// What to do with a connection on which the gateway has stalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnStall {
    /// Keep it, in case the gateway wakes.
    Wait,
    /// Close it and dial again, as the SDKs do.
    Close,
}

struct Connection {
    on_stall: OnStall,
    index: usize,
    network: Arc<Network>,
    news: mpsc::Sender<(usize, News)>,
}

/// Where the gateway at `gateway` serves its stream.
pub fn url(gateway: &str) -> String {
    format!(
        "{}/v1/stream",
        gateway.trim_end_matches('/').replacen("http", "ws", 1)
    )
}

/// The message that submits `transfers`, of which there are no more than fit in a batch.
pub fn submit(transfers: &[SignedTransfer]) -> StreamRequest {
    StreamRequest {
        transfers: transfers.to_vec(),
        withdrawn: Vec::new(),
    }
}

/// Keeps stream `index` open to `url`, until `news` is closed. Returns where to submit.
pub fn open(
    index: usize,
    url: String,
    network: Arc<Network>,
    news: mpsc::Sender<(usize, News)>,
) -> mpsc::Sender<StreamRequest> {
    open_with(index, url, network, news, OnStall::Wait)
}

/// The same, with a choice of what to do when the gateway stalls.
pub fn open_with(
    index: usize,
    url: String,
    network: Arc<Network>,
    news: mpsc::Sender<(usize, News)>,
    on_stall: OnStall,
) -> mpsc::Sender<StreamRequest> {
    let (submits, mut queue) = mpsc::channel(4096);
    let connection = Connection {
        on_stall,
        index,
        network,
        news,
    };
    tokio::spawn(async move {
        while !connection.news.is_closed() {
            if let Ok(Some(socket)) = timeout(DEAD, dial(&url)).await {
                match on_stall {
                    OnStall::Wait => connection.carry(&url, socket, &mut queue).await,
                    OnStall::Close => {
                        let socket = SilenceLimited::new(socket);
                        connection.carry(&url, socket, &mut queue).await
                    }
                }
            }
            sleep(PING).await;
        }
    });
    submits
}

async fn dial(url: &str) -> Option<TcpStream> {
    let url = reqwest::Url::parse(url).ok()?;
    let address = format!("{}:{}", url.host_str()?, url.port_or_known_default()?);
    let socket = TcpStream::connect(address).await.ok()?;
    socket.set_nodelay(true).ok()?;
    Some(socket)
}

async fn write<S: Sink<Message> + Unpin>(
    mut sink: S,
    queue: &mut mpsc::Receiver<StreamRequest>,
) -> Option<()> {
    let mut pings = interval(PING);
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let message = tokio::select! {
            request = queue.recv() => Message::binary(encode(&request?)),
            _ = pings.tick() => Message::Ping(Default::default()),
        };
        sink.send(message).await.ok()?;
    }
}

impl Connection {
    /// Runs the stream over `socket`, until that fails.
    async fn carry(
        &self,
        url: &str,
        socket: impl AsyncRead + AsyncWrite + Unpin,
        queue: &mut mpsc::Receiver<StreamRequest>,
    ) {
        let config = WebSocketConfig::default().max_frame_size(Some(64 << 20));
        let url = format!("{url}?committee={}", self.network.committee().number());
        let opening = tokio_tungstenite::client_async_with_config(url, socket, Some(config));
        let Ok(Ok((socket, _))) = timeout(DEAD, opening).await else {
            return;
        };
        // Their senders have moved on.
        while queue.try_recv().is_ok() {}
        let (sink, stream) = socket.split();
        tokio::select! {
            _ = write(sink, queue) => {}
            () = self.read(stream) => {}
        }
        self.tell(News::Answering(false)).await;
    }

    async fn read(&self, mut stream: impl Stream<Item = tungstenite::Result<Message>> + Unpin) {
        let mut answering = false;
        loop {
            // The SDK counts silence in bytes, since one bundle can take longer than this over a new, far connection.
            let may_stall = answering && self.on_stall == OnStall::Wait;
            let message = match timeout(if may_stall { STALL } else { DEAD }, stream.next()).await {
                Ok(Some(Ok(message))) => Some(message),
                Err(_) if may_stall => None,
                _ => return,
            };
            if answering != message.is_some() {
                answering = !answering;
                self.tell(News::Answering(answering)).await;
            }

            if let Some(Message::Binary(bytes)) = message {
                let (mut news, began) = (self.check(&bytes), Instant::now());
                // Whoever replaces keys tells the whole load of the roster.
                while matches!(news, Err(Invalid::Committee)) && began.elapsed() < DEAD {
                    sleep(ROSTER_POLL).await;
                    news = self.check(&bytes);
                }
                let news = news.unwrap_or_else(|why| News::Forged(why.to_string()));
                self.tell(news).await;
            }
        }
    }

    fn check(&self, bytes: &[u8]) -> Result<News, Invalid> {
        match decode(bytes)? {
            Outcome::Confirmed(bundle) => {
                bundle.verify(&self.network)?;
                let transfers = bundle
                    .inclusions
                    .iter()
                    .map(|inclusion| inclusion.transfer)
                    .collect();
                // The bundle's own bytes follow the outcome's tag.
                Ok(News::Confirmed(transfers, bytes[1..].to_vec()))
            }
            Outcome::Unconfirmed {
                slots,
                code,
                retry_after_ms,
            } => Ok(News::Released(
                slots,
                Setback {
                    code,
                    retry_after_ms,
                },
            )),
        }
    }

    async fn tell(&self, news: News) {
        // Nobody listens once the load has ended.
        _ = self.news.send((self.index, news)).await;
    }
}
