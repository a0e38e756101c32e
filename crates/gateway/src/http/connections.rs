//! The open connections, and which to close.
//!
//! Refusing new connections when full would let anyone lock the door by holding idle ones. So the door
//! always opens, and room is made by closing the idlest connections of whoever has the most. Idleness is the
//! time since the gateway last *wrote*, so dripping a request in slowly does not count as activity.

use futures_util::task::AtomicWaker;
use std::{
    cmp::Reverse,
    collections::HashMap,
    io,
    net::IpAddr,
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

const IDLE_LIMIT: Duration = Duration::from_secs(60);

struct State {
    peer: IpAddr,
    /// When it was opened or last written to, in milliseconds from the start.
    active: AtomicU64,
    closed: AtomicBool,
    waker: AtomicWaker,
}

pub struct Connections {
    open: Vec<Weak<State>>,
    limit: usize,
    started: Instant,
}

impl Connections {
    pub fn new(limit: usize) -> Self {
        Self { open: Vec::new(), limit, started: Instant::now() }
    }

    pub fn admit(&mut self, socket: TcpStream, peer: IpAddr) -> Tracked {
        if self.open.len() >= self.limit {
            // Making room for a sixteenth at once keeps the cost of each connection small.
            self.shed(self.limit - self.limit.div_ceil(16));
        }
        let active = AtomicU64::new(self.started.elapsed().as_millis() as u64);
        let state = Arc::new(State { peer, active, closed: false.into(), waker: AtomicWaker::new() });
        self.open.push(Arc::downgrade(&state));
        Tracked { socket, state, started: self.started }
    }

    /// Closes those that have been idle too long, and then as many as it takes to leave `keep`.
    pub fn shed(&mut self, keep: usize) {
        let stale = self.started.elapsed().saturating_sub(IDLE_LIMIT).as_millis() as u64;
        let mut open: Vec<_> = self.open.iter().filter_map(Weak::upgrade).collect();
        open.extract_if(.., |state| state.active.load(Relaxed) < stale).for_each(|state| state.close());
        if open.len() > keep {
            let mut counts: HashMap<_, usize> = HashMap::new();
            open.iter().for_each(|state| *counts.entry(state.peer).or_default() += 1);
            open.sort_by_cached_key(|state| (counts[&state.peer], Reverse(state.active.load(Relaxed))));
            open.drain(keep..).for_each(|state| state.close());
        }
        self.open = open.iter().map(Arc::downgrade).collect();
    }
}

impl State {
    fn close(&self) {
        self.closed.store(true, Relaxed);
        self.waker.wake();
    }
}

/// A socket that [`Connections`] can close, whichever task has come to own it.
pub struct Tracked {
    socket: TcpStream,
    state: Arc<State>,
    started: Instant,
}

impl Tracked {
    fn socket(&mut self, task: &Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        self.state.waker.register(task.waker());
        if self.state.closed.load(Relaxed) {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        Ok(Pin::new(&mut self.socket))
    }
}

impl AsyncRead for Tracked {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.socket(task)?.poll_read(task, buffer)
    }
}

impl AsyncWrite for Tracked {
    fn poll_write(self: Pin<&mut Self>, task: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(task, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = std::task::ready!(self.socket(task)?.poll_write_vectored(task, parts));
        self.state.active.store(self.started.elapsed().as_millis() as u64, Relaxed);
        Poll::Ready(written)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket(task)?.poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket(task)?.poll_shutdown(task)
    }
}
