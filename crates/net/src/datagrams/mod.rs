//! UDP beside a connection's TCP: the sockets, the keys and the task that drive its [`Coder`](crate::coding::Coder).

mod courier;
mod door;
mod port;
mod seal;
mod shared;

pub use door::Door;
pub(crate) use seal::Secrets;

use crate::coding::Share;
use courier::Courier;
use shared::Shared;
use std::{net::SocketAddr, ops::Deref, sync::Arc};
use tokio::task::JoinHandle;

/// What a connection must keep of its handshake, in case it is given datagrams.
pub(crate) struct Ends {
    pub secrets: Secrets,
    pub local: SocketAddr,
    pub peer: SocketAddr,
}

/// One connection's datagrams. They stop when this is dropped.
pub(crate) struct Datagrams {
    shared: Arc<Shared>,
    task: JoinHandle<()>,
}

impl Datagrams {
    /// A server has a `door`, and a dialler has none. This uses the `ends` up, so no two couriers seal with one key.
    pub fn start(ends: Ends, share: &Share, door: Option<&Door>) -> Arc<Self> {
        let shared = Arc::new(Shared::new(share, door.is_none()));
        let [sealing, opening] = ends.secrets.keys(door.is_none());
        let courier = Courier {
            shared: shared.clone(),
            calls: door.map(|door| door.expect(ends.peer.ip(), opening.id)),
            sealing,
            opening,
            local: ends.local,
            peer: ends.peer,
            newest: 0,
        };
        let task = tokio::spawn(courier.run());
        Arc::new(Self { shared, task })
    }
}

impl Deref for Datagrams {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

impl Drop for Datagrams {
    fn drop(&mut self) {
        self.task.abort();
    }
}
