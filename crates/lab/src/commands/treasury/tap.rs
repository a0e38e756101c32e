//! A relay before each gateway, which notes every signed transfer that is sent through it on a stream.

use crate::testnet::HOST;
use anyhow::Result;
use futures_util::StreamExt as _;
use lantern_protocol::{Transfer, api::StreamRequest};
use std::{
    collections::HashSet,
    sync::{Arc, Mutex},
};
use tokio::{
    io::{
        self, AsyncBufReadExt as _, AsyncReadExt as _, AsyncWriteExt as _, BufReader, DuplexStream,
    },
    net::{TcpListener, TcpStream},
    task::JoinSet,
};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{Message, protocol::Role},
};

const BUFFER_BYTES: usize = 1 << 16;

type Seen = Arc<Mutex<HashSet<Transfer>>>;

pub struct Tap {
    seen: Seen,
    _relays: JoinSet<()>,
}

impl Tap {
    /// Starts a relay for each of `gateways`, and replaces its URL with the relay's.
    pub async fn before(gateways: &mut [String]) -> Result<Self> {
        let seen = Seen::default();
        let mut relays = JoinSet::new();
        for url in gateways {
            let listener = TcpListener::bind((HOST, 0)).await?;
            let gateway = url.trim_start_matches("http://").to_owned();
            *url = format!("http://{}", listener.local_addr()?);

            let seen = seen.clone();
            relays.spawn(async move {
                while let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(relay(client, gateway.clone(), seen.clone()));
                }
            });
        }

        Ok(Self {
            seen,
            _relays: relays,
        })
    }

    /// Each different transfer that has passed.
    pub fn seen(&self) -> Vec<Transfer> {
        self.seen
            .lock()
            .expect("no holder panics")
            .iter()
            .copied()
            .collect()
    }
}

async fn relay(mut client: TcpStream, gateway: String, seen: Seen) -> io::Result<()> {
    let mut gateway = TcpStream::connect(gateway).await?;
    client.set_nodelay(true)?;
    gateway.set_nodelay(true)?;
    let (mut from_client, mut to_client) = client.split();
    let (mut from_gateway, mut to_gateway) = gateway.split();

    let (mut copy, copied) = io::duplex(BUFFER_BYTES);
    tokio::spawn(watch(copied, seen));
    let forward = async {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let count @ 1.. = from_client.read(&mut buffer).await? {
            copy.write_all(&buffer[..count]).await.ok();
            to_gateway.write_all(&buffer[..count]).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = forward => ended,
        ended = io::copy(&mut from_gateway, &mut to_client) => ended.map(drop),
    }
}

/// Skips a client's plain requests, and reads its stream if it opens one.
async fn watch(copied: DuplexStream, seen: Seen) -> Option<()> {
    let mut reader = BufReader::new(copied);
    for awaited in [&b"sec-websocket-key"[..], b"\r\n"] {
        let mut line = Vec::new();
        while !line.starts_with(awaited) {
            line.clear();
            reader
                .read_until(b'\n', &mut line)
                .await
                .ok()
                .filter(|&count| count > 0)?;
        }
    }

    let socket = io::join(reader, io::sink());
    let mut messages = WebSocketStream::from_raw_socket(socket, Role::Server, None).await;
    loop {
        if let Message::Binary(bytes) = messages.next().await?.ok()? {
            let signed = StreamRequest::decode(&bytes).ok()?.transfers;
            let mut seen = seen.lock().expect("no holder panics");
            seen.extend(signed.iter().map(|signed| signed.transfer));
        }
    }
}
