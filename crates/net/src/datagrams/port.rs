//! One connection's UDP socket. It sends and receives many datagrams in each system call.
//!
//! Errors are passed over, since a datagram that could not be sent is one more that was lost.

use super::door::bind;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use std::{
    cell::RefCell,
    io::{self, IoSliceMut},
    net::SocketAddr,
};
use tokio::{io::Interest, net::UdpSocket};

/// The most messages that one call receives. The kernel may join datagrams into one of up to `JOINED` bytes.
const MESSAGES: usize = 16;
const JOINED: usize = 64 << 10;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MESSAGES * JOINED]);
}

pub struct Port {
    socket: UdpSocket,
    state: UdpSocketState,
    pub peer: SocketAddr,
}

impl Port {
    /// Only `peer` can reach it. The kernel holds about `bytes` for it, each way.
    pub fn open(local: SocketAddr, peer: SocketAddr, bytes: usize) -> io::Result<Self> {
        let socket = bind(local)?;
        socket.connect(&peer.into())?;
        // Linux doubles what it is asked for.
        socket.set_recv_buffer_size(bytes / 2).ok();
        socket.set_send_buffer_size(bytes / 2).ok();
        Ok(Self {
            state: UdpSocketState::new((&socket).into())?,
            socket: UdpSocket::from_std(socket.into())?,
            peer,
        })
    }

    /// Sends `datagrams` of `size` bytes each.
    pub fn send(&self, datagrams: &[u8], size: usize) {
        for contents in datagrams.chunks(size * self.state.max_gso_segments()) {
            let transmit = Transmit {
                destination: self.peer,
                ecn: None,
                contents,
                segment_size: Some(size),
                src_ip: None,
            };
            self.state.try_send((&self.socket).into(), &transmit).ok();
        }
    }

    pub async fn readable(&self) {
        self.socket.readable().await.ok();
    }

    /// Hands some of the datagrams that wait to `take`.
    pub fn receive(&self, mut take: impl FnMut(&mut [u8])) {
        BUFFER.with_borrow_mut(|buffer| {
            let mut chunks = buffer.chunks_mut(JOINED);
            let mut slices =
                [(); MESSAGES].map(|()| IoSliceMut::new(chunks.next().unwrap_or_default()));
            let mut messages = [RecvMeta::default(); MESSAGES];
            let receive = || (self.state).recv((&self.socket).into(), &mut slices, &mut messages);
            let count = self.socket.try_io(Interest::READABLE, receive).unwrap_or(0);
            for (slice, message) in slices.iter_mut().zip(&messages[..count]) {
                (slice[..message.len].chunks_mut(message.stride.max(1))).for_each(&mut take);
                if message.len == 0 {
                    take(&mut []);
                }
            }
        });
    }
}
