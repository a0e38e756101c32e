//! What every server needs of the operating system.

use rustix::time::{ClockId, clock_gettime};
use std::{io, net::SocketAddr, time::Duration};
use tokio::{
    net::TcpSocket,
    signal::unix::{SignalKind, signal},
};

/// Catches SIGTERM and Ctrl-C from now on. The future ends at the first of them.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// The processor time that this thread has used. Unlike a clock, it charges nobody for a pause of the process.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .expect("a thread's time is not negative")
}

/// Sets the priority of this thread, and of those that it starts, to `niceness` below the process's. Only Linux gives each
/// thread one of its own.
///
/// Niceness only shares out time. A thread that wakes on a busy core still waits up to 4 ms for the other's slice to end, and a
/// vote wakes a thread a dozen times. From Linux 6.12 on, it goes ahead at once if its own slice is the shorter. So the nicer a
/// thread is, the longer is the slice that it asks for.
#[cfg(target_os = "linux")]
pub fn give_way(niceness: i32) {
    use rustix::process::{getpid, getpriority_process};
    let usual = getpriority_process(Some(getpid())).unwrap_or(0);
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: usual + niceness,
        sched_priority: 0,
        sched_runtime: 200_000 * (1 + u64::from(niceness.unsigned_abs())),
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: The kernel only reads `attributes`, which states its own size. If it refuses, nothing changes.
    #[expect(unsafe_code, reason = "no library that we use has this call")]
    unsafe {
        libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
    }
}

/// Does nothing, since threads have no priorities of their own.
#[cfg(not(target_os = "linux"))]
pub fn give_way(_niceness: i32) {}

/// Claims a port without listening yet, even if the connections of an earlier process still linger on it.
pub fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// A receive window that is wide enough for the longest link.
const WIDE_WINDOW: usize = 4 << 20;
/// One that holds a collector's largest batch.
const NARROW_WINDOW: usize = 128 << 10;
/// One that carries an unlisted gateway's batches across the world, at over 10,000 transfers a second.
const STRANGERS_WINDOW: usize = 512 << 10;

/// Whether the kernel lets [`widen`] have its way.
pub fn may_widen() -> io::Result<bool> {
    let trial = TcpSocket::new_v4()?;
    let trial = socket2::SockRef::from(&trial);
    Ok(trial.set_recv_buffer_size(WIDE_WINDOW).is_ok() && trial.recv_buffer_size()? >= WIDE_WINDOW)
}

/// Gives an accepted connection a wide receive window.
///
/// The kernel's own tuning starts small, and can stay so for seconds. With a third of the committee away, one such link
/// holds up every batch of its gateway. But asking for a size ends that tuning, so a kernel that would grant less is not asked.
///
/// A window that has been offered cannot be taken back. So this is not done to the listening socket, where it would let
/// any caller put megabytes through our network before we knew who it was.
pub fn widen(socket: &tokio::net::TcpStream) -> io::Result<()> {
    if !may_widen()? {
        return Ok(());
    }
    socket2::SockRef::from(socket).set_recv_buffer_size(WIDE_WINDOW)?;

    // Older kernels keep the cap that they worked out from the buffer when the connection was made.
    #[cfg(target_os = "linux")]
    nix::sys::socket::setsockopt(socket, window_clamp::WindowClamp, &WIDE_WINDOW)?;
    Ok(())
}

#[cfg(target_os = "linux")]
mod window_clamp {
    use nix::{libc, setsockopt_impl, sockopt_impl};

    sockopt_impl!(
        /// The widest receive window that a connection may offer.
        WindowClamp,
        SetOnly,
        libc::IPPROTO_TCP,
        libc::TCP_WINDOW_CLAMP,
        usize
    );
}

/// Keeps an accepted connection's receive window narrow, for a caller that sends little unless it is Byzantine. The
/// kernel would otherwise widen it for whoever sends much.
pub fn narrow(socket: &tokio::net::TcpStream) -> io::Result<()> {
    socket2::SockRef::from(socket).set_recv_buffer_size(NARROW_WINDOW)
}

/// Fixes the receive window of a caller that has not said who it is, and keeps its unsent answers few. No budget counts the
/// kernel's buffers, and the kernel would let each grow to tens of megabytes.
pub fn limit_strangers_window(socket: &tokio::net::TcpStream) -> io::Result<()> {
    keep_send_queue_short(socket);
    socket2::SockRef::from(socket).set_recv_buffer_size(STRANGERS_WINDOW)
}

/// Sets `TCP_NOTSENT_LOWAT`, so that the kernel buffers little that it cannot send at once. A
/// backlog then waits in our own queue, where an urgent frame can overtake it. Where the kernel has
/// no such option, nothing changes.
pub fn keep_send_queue_short(socket: &tokio::net::TcpStream) {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket)
        .set_tcp_notsent_lowat(2 * crate::Frame::PIECE as u32)
        .ok();
    #[cfg(not(target_os = "linux"))]
    let _ = socket;
}
