//! Stands in for a validator: it acknowledges each batch once that is on disk. Whatever arrives during one sync
//! shares the next, as in a validator's write-ahead log.

use anyhow::{Context, Result};
use lantern_gateway::Padding;
use lantern_net::{
    Acceptor, Connection, Error, Frame, SendQueue, bind, keep_send_queue_short, widen,
};
use lantern_protocol::SecretKey;
use std::{
    convert::Infallible,
    fs::{self, File},
    io::{self, Write},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::JoinSet,
};

/// The first byte of a batch that is to be acknowledged. Any other message is padding.
pub const BATCH: u8 = 1;
/// What acknowledges a step of padding, in place of a batch's number.
pub const PADDED: u64 = u64::MAX;

/// The file is begun afresh at the size of a segment of a validator's log, so that a long run needs little disk.
const SEGMENT_BYTES: usize = 32 << 20;
/// With this many batches waiting for the disk, the connections go unread.
const MAX_WAITING: usize = 256;
/// Room for far more acknowledgements than can be owed.
const OUTBOX_BYTES: usize = 1 << 20;

/// A batch, and where its acknowledgement goes.
type Received = (Vec<u8>, SendQueue);

/// Listens as a validator of `host` would.
pub fn listen(host: &str, port: u16) -> Result<TcpListener> {
    let loopback = host.parse().ok().filter(IpAddr::is_loopback);
    let address = SocketAddr::new(loopback.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port);
    let socket = bind(address).with_context(|| format!("listening on {address}"))?;
    Ok(socket.listen(1_024)?)
}

/// Serves every sender, and writes to `file`, until it is dropped or the disk fails.
pub async fn serve(listener: TcpListener, key: SecretKey, file: PathBuf) -> Result<()> {
    let (disk, waiting) = mpsc::channel(MAX_WAITING);
    let mut writer = tokio::task::spawn_blocking(move || write(&file, waiting));

    let acceptor = Acceptor::new(&key);
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            accepted = listener.accept() => {
                connections.spawn(read(acceptor.clone(), accepted?.0, disk.clone()));
            }
            failed = &mut writer => return failed?.context("writing the batches"),
        }
    }
}

async fn read(
    acceptor: Acceptor,
    socket: TcpStream,
    disk: mpsc::Sender<Received>,
) -> Result<Infallible, Error> {
    keep_send_queue_short(&socket);
    widen(&socket)?;
    let Connection {
        mut reader, writer, ..
    } = acceptor.accept(socket).await?;

    let acknowledgements = SendQueue::new(OUTBOX_BYTES);
    let receive = async {
        loop {
            let bytes = reader.next().await?;
            if bytes.first() == Some(&BATCH) {
                let sent = disk.send((bytes, acknowledgements.clone())).await;
                sent.map_err(|_| Error::Closed)?;
            } else if bytes == lantern_protocol::encode(&Padding::PROBE) {
                acknowledgements.send(Frame::new(&PADDED));
            }
        }
    };
    tokio::select! {
        ended = receive => ended,
        ended = writer.drain(&acknowledgements) => ended,
    }
}

fn write(path: &Path, mut waiting: mpsc::Receiver<Received>) -> io::Result<()> {
    let mut file = File::create(path)?;
    let mut written = 0;
    let mut group = Vec::new();
    while waiting.blocking_recv_many(&mut group, MAX_WAITING) > 0 {
        for (bytes, _) in &group {
            file.write_all(bytes)?;
            written += bytes.len();
        }
        file.sync_data()?;

        // The eight bytes after the first are the batch's number.
        for (bytes, acknowledgements) in group.drain(..) {
            if let Some(number) = bytes[1..].first_chunk::<8>() {
                acknowledgements.send(Frame::new(number));
            }
        }

        // Freeing a file's blocks takes a while, and a validator does not make its votes wait for that.
        if written >= SEGMENT_BYTES {
            fs::remove_file(path)?;
            let full = std::mem::replace(&mut file, File::create(path)?);
            std::thread::spawn(move || drop(full));
            written = 0;
        }
    }
    Ok(())
}
