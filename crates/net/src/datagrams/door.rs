//! A server's UDP port, where a connection's first datagrams arrive.
//!
//! Once one of them has opened, the connection gets a socket of its own on that port, and the kernel sorts the rest. So a
//! flood at the door can delay only links that have not begun to code. The door never answers, and decrypts nothing.

use super::seal::Id;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};
use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};
use tokio::{net::UdpSocket, sync::mpsc};

/// It pauses after each so many datagrams, so a flood gets a few hundredths of a thread.
const PER_PAUSE: usize = 32;
const PAUSE: Duration = Duration::from_millis(1);

/// A datagram, and where it came from.
pub type Call = (Vec<u8>, SocketAddr);

/// A server's UDP port. Clones share it.
#[derive(Clone)]
pub struct Door(Arc<Mutex<Expected>>);

type Expected = HashMap<(IpAddr, Id), mpsc::Sender<Call>>;

/// Binds `address`. Other sockets of this user may share its port, if it names one.
pub fn bind(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_reuse_port(address.port() != 0)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

impl Door {
    /// Listens on `address`, which must be that of the server's TCP, for as long as the current runtime lasts.
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::from_std(bind(address)?.into())?;
        let door = Self(Arc::default());
        tokio::spawn(door.clone().answer(socket));
        Ok(door)
    }

    /// The datagrams with this `id` that come from `caller`. That is the address of its TCP, so a forged one
    /// cannot turn our datagrams on anybody else.
    pub(super) fn expect(&self, caller: IpAddr, id: Id) -> mpsc::Receiver<Call> {
        let (sender, calls) = mpsc::channel(1);
        let mut expected = self.0.lock();
        expected.retain(|_, sender| !sender.is_closed());
        expected.entry((caller, id)).or_insert(sender);
        calls
    }

    async fn answer(self, socket: UdpSocket) {
        let mut buffer = [0; 1_500];
        loop {
            for _ in 0..PER_PAUSE {
                if let Ok((length, from)) = socket.recv_from(&mut buffer).await
                    && let Some(id) = buffer[..length].first_chunk()
                    && let Some(calls) = self.0.lock().get(&(from.ip(), *id))
                {
                    calls.try_send((buffer[..length].to_vec(), from)).ok();
                }
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
