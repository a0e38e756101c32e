//! TCP that keeps its rate on a long link that loses packets.
//!
//! With a third of the committee away, every batch needs every link of its gateway, so the worst link sets the
//! wait. Linux's usual congestion control, CUBIC, takes each lost packet for congestion: at one loss in 10,000 a
//! long link no longer carries a gateway's batches. BBR goes by measured bandwidth instead. But ten seconds after
//! it last measured the round trip, it all but stops for 200 ms to do so again, and among 67 links one is nearly
//! always stopped. So each socket uses BBR, and restarts it before that falls due. A restart keeps the congestion
//! window, and finds the bandwidth afresh as a new connection would, so the link still yields to real congestion.

use crate::{
    coding::StreamSample,
    records::{Allowance, RecordCounter},
    tcp_info,
    unacknowledged::Unacknowledged,
};
use parking_lot::Mutex;
use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpSocket, TcpStream},
};

/// Heartbeats make a write at least every second, so the restart comes within nine.
const RESTART_EVERY: Duration = Duration::from_secs(8);

/// The least time between samples of the kernel's counts: the longest usual round trip.
const SAMPLE_EVERY: Duration = Duration::from_millis(300);

pub(crate) type Stream = tokio_rustls::TlsStream<Socket>;

/// Where a socket leaves its latest sample.
pub(crate) type Samples = Arc<Mutex<Option<StreamSample>>>;

/// Checks that this process may use BBR.
pub fn check_bbr() -> io::Result<()> {
    restart_bbr(&socket2::SockRef::from(&TcpSocket::new_v4()?))
}

#[cfg(target_os = "linux")]
fn restart_bbr(socket: &socket2::Socket) -> io::Result<()> {
    // Choosing the algorithm that is already in use changes nothing, so go by way of one that is always allowed.
    if socket.tcp_congestion()?.starts_with(b"bbr") {
        socket.set_tcp_congestion(b"reno")?;
    }
    socket.set_tcp_congestion(b"bbr")
}

#[cfg(not(target_os = "linux"))]
fn restart_bbr(_: &socket2::Socket) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// A TCP connection that restarts BBR and samples its losses as it writes, and counts the TLS records that it reads.
pub(crate) struct Socket {
    stream: TcpStream,
    /// `None` if it keeps the system's congestion control.
    next_restart: Option<Instant>,
    /// `None` within one machine.
    next_sample: Option<Instant>,
    samples: Samples,
    records: RecordCounter,
    pub unacknowledged: Unacknowledged,
}

impl Drop for Socket {
    /// The kernel would otherwise go on keeping an evicted stranger's bytes, for minutes.
    fn drop(&mut self) {
        if self.unacknowledged.is_too_much(&self.stream) {
            let socket = socket2::SockRef::from(&self.stream);
            socket.set_linger(Some(Duration::ZERO)).ok();
        }
    }
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;

        // Within one machine nothing is lost.
        let is_remote = !stream.peer_addr()?.ip().is_loopback();
        let has_bbr = is_remote && restart_bbr(&socket2::SockRef::from(&stream)).is_ok();
        Ok(Self {
            stream,
            next_restart: has_bbr.then(|| Instant::now() + RESTART_EVERY),
            next_sample: is_remote.then(Instant::now),
            samples: Samples::default(),
            records: RecordCounter::new(),
            unacknowledged: Unacknowledged::default(),
        })
    }

    pub fn allowance(&self) -> Allowance {
        self.records.allowance.clone()
    }

    pub fn samples(&self) -> Samples {
        self.samples.clone()
    }

    /// Our address, and the other side's.
    pub fn ends(&self) -> io::Result<(SocketAddr, SocketAddr)> {
        Ok((self.stream.local_addr()?, self.stream.peer_addr()?))
    }

    fn for_writing(self: Pin<&mut Self>) -> Pin<&mut TcpStream> {
        let Self {
            stream,
            next_restart,
            next_sample,
            samples,
            ..
        } = self.get_mut();
        if next_sample.is_some_and(|due| Instant::now() >= due) {
            *samples.lock() = tcp_info::sample(stream);
            *next_sample = Some(Instant::now() + SAMPLE_EVERY);
        }
        if next_restart.is_some_and(|due| Instant::now() >= due) {
            let is_restarted = restart_bbr(&socket2::SockRef::from(&*stream)).is_ok();
            *next_restart = is_restarted.then(|| Instant::now() + RESTART_EVERY);
        }
        Pin::new(stream)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        Poll::Ready(self.records.count(&buffer.filled()[before..]))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.for_writing().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.for_writing().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = &mut *self;
        ready!(this.unacknowledged.poll_little(&this.stream, context));
        Pin::new(&mut this.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(all(test, target_os = "linux"))]
#[tokio::test]
async fn a_write_restarts_bbr_when_that_is_due_and_loses_no_bytes() {
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    socket2::SockRef::from(&stream)
        .set_tcp_congestion(b"reno")
        .unwrap();

    let mut socket = Socket {
        records: RecordCounter::new(),
        stream,
        next_restart: Some(Instant::now()),
        next_sample: None,
        unacknowledged: Unacknowledged::default(),
        samples: Samples::default(),
    };
    socket.write_all(&[7]).await.unwrap();
    assert_eq!(
        listener.accept().await.unwrap().0.read_u8().await.unwrap(),
        7
    );

    // A machine that does not allow BBR must carry on without it, and not try again.
    let algorithm = socket2::SockRef::from(&socket.stream)
        .tcp_congestion()
        .unwrap();
    assert_eq!(algorithm.starts_with(b"bbr"), check_bbr().is_ok());
    assert_eq!(
        socket.next_restart.is_some_and(|due| due > Instant::now()),
        check_bbr().is_ok()
    );
}
