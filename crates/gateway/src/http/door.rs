//! Accepting connections: who counts as one client, TLS, and a clean stop.

use super::connections::Connections;
use crate::{Config, Engine, Error, Tls};
use axum::{Router, extract::Request};
use hyper::service::{Service as _, service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::{
        conn::auto::Builder,
        graceful::{GracefulShutdown, Watcher},
    },
    service::TowerToHyperService,
};
use lantern_net::FileError;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject as _};
use std::{
    hash::{BuildHasher as _, RandomState},
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    time::{interval, sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

/// How long requests under way get to finish after a stop. Streams are then cut, and resume elsewhere.
const GRACE: Duration = Duration::from_secs(1);

/// Files kept for everything but clients: a link to each validator, and a margin.
const OTHER_FILES: u64 = 128;

pub struct Door {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
    connections: Connections,
    proxies: Vec<IpAddr>,
    engine: Engine,
}

impl Door {
    pub fn new(listener: TcpListener, config: &Config, engine: Engine) -> Result<Self, Error> {
        let reserved = OTHER_FILES + engine.network().size() as u64;
        let files = rlimit::increase_nofile_limit(2 * config.max_connections as u64 + reserved)?;
        let limit = config.max_connections.min(files.saturating_sub(reserved).max(16) as usize);
        if limit < config.max_connections {
            tracing::warn!(limit, "the limit on open files allows fewer connections than max_connections");
        }
        Ok(Self {
            address: listener.local_addr()?,
            listener,
            tls: config.tls.as_ref().map(acceptor).transpose()?,
            connections: Connections::new(limit),
            proxies: config.proxies.clone(),
            engine,
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub async fn serve(mut self, stop: impl Future<Output = ()>) {
        let (router, graceful, names) = (super::router(), GracefulShutdown::new(), RandomState::new());
        let (mut stop, mut sweeps) = (std::pin::pin!(stop), interval(Duration::from_secs(5)));
        loop {
            let accepted = tokio::select! {
                accepted = self.listener.accept() => accepted,
                _ = sweeps.tick() => {
                    self.connections.shed(usize::MAX);
                    continue;
                }
                () = &mut stop => break,
            };
            let Ok((socket, peer)) = accepted else {
                // Out of files, most likely. Those that were shed are about to close.
                sleep(Duration::from_millis(10)).await;
                continue;
            };
            let _ = socket.set_nodelay(true);
            let shared =
                peer.ip().to_canonical().is_loopback() || self.proxies.contains(&peer.ip().to_canonical());
            let client = if shared { rand::random() } else { names.hash_one(owner(peer.ip())) };
            let socket = self.connections.admit(socket, owner(peer.ip()));
            let (engine, router, watcher) =
                (self.engine.for_client(client), router.clone(), graceful.watcher());
            match &self.tls {
                None => drop(tokio::spawn(converse(socket, engine, router, watcher))),
                Some(tls) => {
                    let handshake = tls.accept(socket);
                    tokio::spawn(async move {
                        if let Ok(socket) = handshake.await {
                            converse(socket, engine, router, watcher).await;
                        }
                    });
                }
            }
        }
        drop(self.listener);
        let _ = timeout(GRACE, graceful.shutdown()).await;
        self.connections.shed(0);
    }
}

/// The addresses that one party holds: one for IPv4, and a /64 for IPv6.
fn owner(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

async fn converse(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    engine: Engine,
    router: Router,
    watcher: Watcher,
) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(engine.clone());
        router.call(request)
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(64 << 10);
    builder.http2().max_concurrent_streams(1_024);
    // A client that hangs up or talks nonsense is not worth a line in the log.
    let _ = watcher.watch(builder.serve_connection_with_upgrades(TokioIo::new(socket), service)).await;
}

fn acceptor(Tls { certificate, key }: &Tls) -> Result<TlsAcceptor, FileError> {
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain = chain.map_err(|error| FileError::new(certificate, error))?;
    let secret =
        PrivateKeyDer::from_pem_file(key).map_err(|_| FileError::new(key, "cannot read a PEM key"))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, secret))
        .map_err(|error| FileError::new(certificate, error))?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}
