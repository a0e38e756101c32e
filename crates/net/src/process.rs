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

/// Gives the connections that `socket` will accept a receive window wide enough for the longest link.
///
/// The kernel's own tuning starts small, and can stay so for seconds. With a third of the committee away,
/// one such link holds up every batch of its gateway. But asking for a size ends that tuning, so a kernel
/// that would grant less is not asked. Returns whether it was.
pub fn widen(socket: &TcpSocket) -> io::Result<bool> {
    const BYTES: u32 = 4 << 20;
    let trial = TcpSocket::new_v4()?;
    let is_granted =
        trial.set_recv_buffer_size(BYTES).is_ok() && trial.recv_buffer_size()? >= BYTES;
    if is_granted {
        socket.set_recv_buffer_size(BYTES)?;
    }
    Ok(is_granted)
}

/// Undoes [`widen`] for one connection, whose caller sends little unless it is Byzantine. A wide window would let it put
/// megabytes through the network and the kernel after we had stopped reading.
pub fn narrow(socket: &tokio::net::TcpStream) -> io::Result<()> {
    const BYTES: usize = 256 << 10;
    socket2::SockRef::from(socket).set_recv_buffer_size(BYTES)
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
