//! An experiment: gateways' links over QUIC, with a congestion controller that ignores light loss.
//!
//! `LANTERN_LINK` chooses the transport: `quic`, `restart` (the default), `bbr` or `system`.

use crate::{Connection, Error, Reader, Writer, connection::Stream, tls};
use lantern_protocol::{Address, SecretKey};
use quinn::{
    ClientConfig, Endpoint, EndpointConfig, MtuDiscoveryConfig, ServerConfig, TransportConfig,
    congestion::{Controller, ControllerFactory},
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use rustls::pki_types::CertificateDer;
use std::{
    any::Any,
    io,
    net::SocketAddr,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

const WIDEST: u64 = 2 << 20;
const NARROWEST: u64 = 256 << 10;
const LARGEST_PACKET: u16 = 6_000;

/// Which transport the experiment uses.
pub fn mode() -> &'static str {
    static MODE: LazyLock<String> = LazyLock::new(|| std::env::var("LANTERN_LINK").unwrap_or_default());
    &MODE
}

/// Narrows the window only when over 5% of a megabyte is lost.
#[derive(Clone)]
struct Tolerant {
    window: u64,
    acked: u64,
    lost: u64,
}

impl ControllerFactory for Tolerant {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for Tolerant {
    fn on_ack(&mut self, _: Instant, _: Instant, bytes: u64, _: bool, _: &quinn_proto::RttEstimator) {
        self.acked += bytes;
        if self.acked + self.lost >= 1 << 20 {
            let tenths = if 20 * self.lost > self.acked + self.lost { 7 } else { 11 };
            self.window = (self.window * tenths / 10).clamp(NARROWEST, WIDEST);
            (self.acked, self.lost) = (0, 0);
        }
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost: u64) {
        self.lost += lost;
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.window
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        WIDEST
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

fn transport() -> Arc<TransportConfig> {
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(LARGEST_PACKET);
    let mut transport = TransportConfig::default();
    transport
        .congestion_controller_factory(Arc::new(Tolerant { window: WIDEST, acked: 0, lost: 0 }))
        .stream_receive_window((8u32 << 20).into())
        .initial_mtu(1_400)
        .mtu_discovery_config(Some(discovery));
    Arc::new(transport)
}

fn endpoint(address: SocketAddr, server: Option<ServerConfig>) -> io::Result<Endpoint> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(4 << 20)?;
    let mut config = EndpointConfig::default();
    config.max_udp_payload_size(LARGEST_PACKET).map_err(io::Error::other)?;
    Endpoint::new(config, server, socket, Arc::new(quinn::TokioRuntime))
}

fn open(
    connection: &quinn::Connection,
    streams: (quinn::SendStream, quinn::RecvStream),
    is_dialler: bool,
) -> Option<Connection> {
    let presented = connection.peer_identity()?.downcast::<Vec<CertificateDer<'static>>>().ok()?;
    let key = tls::key_of(presented.first()?).ok()?;
    let stream: Stream = Box::new(tokio::io::join(streams.1, streams.0));
    let (read, write) = tokio::io::split(stream);
    Some(Connection { key, reader: Reader::new(read, is_dialler), writer: Writer::new(write) })
}

pub(crate) async fn connect(to: &str, server: Address, identity: &SecretKey) -> Result<Connection, Error> {
    let address = tokio::net::lookup_host(to).await?.next().ok_or(Error::Closed)?;
    let crypto = QuicClientConfig::try_from(tls::client(identity, server)).map_err(io::Error::other)?;
    let mut config = ClientConfig::new(Arc::new(crypto));
    config.transport_config(transport());

    let endpoint = endpoint(([0, 0, 0, 0], 0).into(), None)?;
    let connecting = endpoint.connect_with(config, address, "lantern").map_err(io::Error::other)?;
    let connection =
        tokio::time::timeout(Duration::from_secs(2), connecting).await.map_err(|_| Error::Silent)?;
    let connection = connection.map_err(io::Error::other)?;
    let streams = connection.open_bi().await.map_err(io::Error::other)?;
    open(&connection, streams, true).ok_or(Error::WrongKey)
}

/// Hands each connection that arrives at `address` to `serve`.
pub async fn listen(
    address: SocketAddr,
    key: SecretKey,
    serve: impl Fn(Connection) + Clone + Send + 'static,
) -> io::Result<()> {
    let crypto = QuicServerConfig::try_from(tls::server(&key)).map_err(io::Error::other)?;
    let mut config = ServerConfig::with_crypto(Arc::new(crypto));
    config.transport_config(transport());

    let endpoint = endpoint(address, Some(config))?;
    while let Some(incoming) = endpoint.accept().await {
        let serve = serve.clone();
        tokio::spawn(async move {
            let connection = incoming.await.ok()?;
            let streams = connection.accept_bi().await.ok()?;
            open(&connection, streams, false).map(serve)
        });
    }
    Ok(())
}
