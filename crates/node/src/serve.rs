//! Sockets: the connections that others open, and the links to peers.
//!
//! A connection is read only while it has room in its budget, has paid its fines and is reading its
//! answers. Whoever sends too much fills their own TCP window, and nothing of ours.

use crate::{
    callers::Connected,
    fair::{Class, Lane},
    hub::Hub,
    verify::{Inlet, Origin},
};
use lantern_net::{
    Acceptor, Budget, Connection, Dialer, Error, Identity, Link, LinkEvent, LinkLimits, Outbox, Reader,
    Received,
};
use lantern_protocol::{ValidatorId, wire::MAX_FRAME};
use std::{
    convert::Infallible,
    hash::{BuildHasher as _, RandomState},
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

/// What one connection may have waiting: three of the largest batches, to keep as many threads busy.
const CONNECTION_BYTES: usize = 4 << 20;

/// What all strangers together may have waiting.
const STRANGERS_BYTES: usize = 128 << 20;

/// Longer than the largest batch. Strangers take turns to send a frame beyond this, a few at a time.
const LARGE_FRAME: usize = 1280 << 10;

/// How long a caller may take to send one frame, or leave its answers unread.
const PATIENCE: Duration = Duration::from_secs(20);

struct Server {
    hub: Arc<Hub>,
    acceptor: Acceptor,
    strangers: Budget,
    large_frames: Budget,
}

/// Accepts connections for ever.
pub(crate) async fn listen(hub: Arc<Hub>, listener: TcpListener, acceptor: Acceptor) {
    let (strangers, large_frames) =
        (Budget::new(STRANGERS_BYTES, STRANGERS_BYTES), Budget::new(4 * MAX_FRAME, 4 * MAX_FRAME));
    let server = Arc::new(Server { hub, acceptor, strangers, large_frames });
    let hasher = RandomState::new();
    for connection in 0.. {
        match listener.accept().await {
            Ok((socket, address)) => {
                let source = hasher.hash_one(subscriber(address.ip()));
                tokio::spawn(
                    server.clone().serve(socket, Lane { class: Class::Stranger, source, connection }),
                );
                // A flood of handshakes then takes its turn with the connections that are already open.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

pub(crate) async fn drop_slow_readers(hub: Arc<Hub>) {
    loop {
        sleep(Duration::from_millis(100)).await;
        hub.callers.drop_slow_readers();
    }
}

/// The part of an address that is not its holder's to choose.
fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Server {
    async fn serve(self: Arc<Self>, socket: TcpStream, lane: Lane) {
        let (outbox, hang_up) = (Outbox::new(2 * MAX_FRAME), Arc::default());
        let admit = |lane| {
            let (outbox, hang_up) = (outbox.clone(), Arc::clone(&hang_up));
            self.hub.callers.admit(Connected { lane, outbox, hang_up, heard: None });
        };
        admit(lane);
        let talk = async {
            let Connection { key, reader, writer } = self.acceptor.accept(socket).await?;
            let peer = self.hub.network.validator(&key);
            let lane = match (peer, self.hub.config.gateways.iter().position(|gateway| *gateway == key)) {
                (Some(peer), _) => Lane { class: Class::Peer, source: peer.into(), ..lane },
                (None, Some(gateway)) => Lane { class: Class::Gateway, source: gateway as u64, ..lane },
                (None, None) => lane,
            };
            admit(lane);
            let inlet = Inlet::new(lane, Origin::Caller(peer, outbox.clone()));
            tokio::select! {
                ended = writer.drain(&outbox) => ended,
                ended = self.receive(reader, &inlet, &outbox) => ended,
            }
        };
        tokio::select! {
            Err(error) = talk => tracing::debug!(%error, lane.connection, "a connection ended"),
            () = hang_up.notified() => drop(self.hub.metrics.evicted.inc()),
        }
        self.hub.callers.remove(lane.connection);
    }

    async fn receive(
        &self,
        mut reader: Reader,
        inlet: &Arc<Inlet>,
        outbox: &Outbox,
    ) -> Result<Infallible, Error> {
        let budget = Budget::new(CONNECTION_BYTES, CONNECTION_BYTES);
        let anyone = Identity::address(Ipv6Addr::UNSPECIFIED.into());
        let is_stranger = inlet.lane.class == Class::Stranger;
        loop {
            let length = reader.length().await?;
            let own = budget.take(anyone, length).await;
            timeout(PATIENCE, outbox.room()).await.map_err(|_| Error::Silent)?;
            let fine = inlet.take_fine();
            if !fine.is_zero() {
                sleep(fine).await;
            }
            let is_large = is_stranger && length > LARGE_FRAME;
            let _turn = if is_large { Some(self.large_frames.take(anyone, length).await) } else { None };
            let bytes = timeout(PATIENCE, reader.body(length)).await.map_err(|_| Error::Silent)??;
            // Taken only now, so that nobody can fill it with frames that never finish arriving.
            let shared = if is_stranger { Some(self.strangers.take(anyone, length).await) } else { None };
            self.hub.callers.heard(inlet.lane.connection);
            inlet.receive(&self.hub, bytes, [Some(own), shared]);
        }
    }
}

/// Keeps a link to `peer`, on which this validator asks.
pub(crate) fn dial(hub: Arc<Hub>, peer: ValidatorId, dialer: Dialer) -> Link {
    let lane = Lane { class: Class::Peer, source: peer.into(), connection: u64::MAX };
    let inlet = Inlet::new(lane, Origin::Callee(peer));
    let (mut up, mut warned) = (false, false);
    Link::spawn(dialer, LinkLimits::default(), move |event| match event {
        LinkEvent::Received(Received { bytes, share }) => inlet.receive(&hub, bytes, [Some(share), None]),
        LinkEvent::Up => {
            (up, warned) = (true, false);
            hub.metrics.links.inc();
            tracing::debug!(peer, "a link is up");
        }
        LinkEvent::Down(error) => {
            let was_up = std::mem::take(&mut up);
            hub.metrics.links.dec_by(was_up.into());
            let is_mistake = matches!(error, Error::Version | Error::WrongKey);
            if was_up || (is_mistake && !std::mem::replace(&mut warned, true)) {
                tracing::warn!(peer, %error, "a link is down");
            }
        }
    })
}
