//! What the kernel keeps for a stranger.
//!
//! Bytes that were sent stay there until they are acknowledged, outside every budget. A fixed buffer would cap a far reader's
//! rate. So a write instead ends only once the kernel keeps little. Until then its answer is charged, and can be evicted.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    net::TcpStream,
    time::{Sleep, sleep},
};

/// The memory that a connection may keep there for nothing.
const FREE_BYTES: u32 = 256 << 10;

/// The kernel does not say when it has fallen below that.
const LOOK_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Unacknowledged {
    pub is_limited: Arc<AtomicBool>,
    next_look: Option<Pin<Box<Sleep>>>,
}

impl Unacknowledged {
    pub fn is_too_much(&self, stream: &TcpStream) -> bool {
        self.is_limited.load(Relaxed) && kept_bytes(stream).is_some_and(|kept| kept > FREE_BYTES)
    }

    pub fn poll_little(&mut self, stream: &TcpStream, context: &mut Context<'_>) -> Poll<()> {
        while self.is_too_much(stream) {
            let next_look = (self.next_look).get_or_insert_with(|| Box::pin(sleep(LOOK_EVERY)));
            ready!(next_look.as_mut().poll(context));
            self.next_look = None;
        }
        self.next_look = None;
        Poll::Ready(())
    }
}

#[cfg(target_os = "linux")]
fn kept_bytes(stream: &TcpStream) -> Option<u32> {
    use nix::{getsockopt_impl, libc, sockopt_impl};

    sockopt_impl!(
        /// A socket's counts of memory, as far as `SK_MEMINFO_WMEM_QUEUED`.
        MemInfo,
        GetOnly,
        libc::SOL_SOCKET,
        libc::SO_MEMINFO,
        [u32; 6]
    );
    let [.., queued] = nix::sys::socket::getsockopt(stream, MemInfo).ok()?;
    Some(queued)
}

#[cfg(not(target_os = "linux"))]
fn kept_bytes(_: &TcpStream) -> Option<u32> {
    None
}
