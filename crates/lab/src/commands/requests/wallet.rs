//! A wallet's side of a payment or a read, with every byte of its connection counted.

use anyhow::{Result, ensure};
use axum::body::{Body, Bytes, to_bytes};
use hyper::{
    Request, StatusCode,
    client::conn::{http1, http2},
    header::{ACCEPT, CONTENT_TYPE},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use lantern_gateway::Tls;
use lantern_protocol::{Receipt, SignedTransfer, api::BINARY, decode};
use rustls::{ClientConfig, RootCertStore, client::Resumption};
use std::{
    fs,
    net::SocketAddr,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpSocket,
};
use tokio_rustls::TlsConnector;
use tokio_util::io::{InspectReader, InspectWriter};

/// How wallets speak to the gateway.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Habits {
    /// Use HTTPS. The gateway gets a self-signed P-256 certificate.
    #[arg(long)]
    pub tls: bool,
    /// Use HTTP/2, as a browser does.
    #[arg(long)]
    http2: bool,
    /// Open a connection for each payment, and never resume a TLS session.
    #[arg(long)]
    new_connections: bool,
    /// Take receipts or proofs as JSON, and not as bytes.
    #[arg(long)]
    json_receipts: bool,
}

/// The way to the gateway, which all wallets share.
pub struct Route {
    address: SocketAddr,
    habits: Habits,
    /// Whether connections come from many addresses, since one client's reads are limited.
    is_crowd: bool,
    tls: Option<TlsConnector>,
    /// The bytes that went each way over TCP, handshakes included.
    pub sent: Arc<AtomicU64>,
    pub received: Arc<AtomicU64>,
}

/// A wallet's open connection.
pub enum Connection {
    Http1(http1::SendRequest<Body>),
    Http2(http2::SendRequest<Body>),
}

impl Route {
    pub fn new(address: SocketAddr, habits: Habits, is_crowd: bool) -> Self {
        Self {
            address,
            habits,
            is_crowd,
            tls: None,
            sent: Arc::default(),
            received: Arc::default(),
        }
    }

    /// Writes a new certificate to `folder`, and trusts only that from now on. Returns the gateway's settings for it.
    pub fn secure(&mut self, folder: &Path) -> Result<Tls> {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let names = rcgen::CertificateParams::new([self.address.ip().to_string()])?;
        let certificate = names.self_signed(&key)?;
        let files = Tls {
            certificate: folder.join("chain.pem"),
            key: folder.join("key.pem"),
        };
        fs::write(&files.certificate, certificate.pem())?;
        fs::write(&files.key, key.serialize_pem())?;

        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone())?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.resumption = Resumption::disabled();
        self.tls = Some(Arc::new(config).into());
        Ok(files)
    }

    /// The connection that a wallet has before its first payment, if wallets keep theirs.
    pub async fn prepare(&self) -> Result<Option<Connection>> {
        if self.habits.new_connections {
            return Ok(None);
        }
        self.connect().await.map(Some)
    }

    /// Asks for the receipt of `signed`, on the `kept` connection if there is one. The receipt is not verified.
    pub async fn pay(
        &self,
        kept: &mut Option<Connection>,
        signed: &SignedTransfer,
    ) -> Result<Receipt> {
        let body = self.post(kept, "/v1/transfers", signed).await?;
        Ok(match self.habits.json_receipts {
            true => serde_json::from_slice(&body)?,
            false => decode(&body)?,
        })
    }

    /// The answer to `body` at `path`, likewise.
    pub async fn post(
        &self,
        kept: &mut Option<Connection>,
        path: &str,
        body: &impl serde::Serialize,
    ) -> Result<Bytes> {
        let mut connection = match kept.take() {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        let is_json = self.habits.json_receipts;
        let request = Request::post(format!("http://{}{path}", self.address))
            .header(CONTENT_TYPE, "application/json")
            .header(ACCEPT, if is_json { "application/json" } else { BINARY })
            .body(serde_json::to_vec(body)?.into())?;

        let response = match &mut connection {
            Connection::Http1(sender) => {
                sender.ready().await?;
                sender.send_request(request).await?
            }
            Connection::Http2(sender) => sender.send_request(request).await?,
        };
        let status = response.status();
        let body = to_bytes(Body::new(response.into_body()), usize::MAX).await?;
        if !self.habits.new_connections {
            *kept = Some(connection);
        }

        ensure!(status == StatusCode::OK, "the gateway said {status}");
        Ok(body)
    }

    async fn connect(&self) -> Result<Connection> {
        let socket = TcpSocket::new_v4()?;
        if self.is_crowd {
            socket.bind(([127, 1, rand::random(), 1], 0).into())?;
        }
        let socket = socket.connect(self.address).await?;
        socket.set_nodelay(true)?;
        // All wallets share one address here, and its ports would soon all be in TIME_WAIT.
        socket.set_zero_linger()?;

        let socket = InspectReader::new(socket, count_in(self.received.clone()));
        let socket = InspectWriter::new(socket, count_in(self.sent.clone()));
        match &self.tls {
            Some(tls) => {
                let socket = tls.connect(self.address.ip().into(), socket).await?;
                self.speak_http(socket).await
            }
            None => self.speak_http(socket).await,
        }
    }

    async fn speak_http(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> Result<Connection> {
        let socket = TokioIo::new(socket);
        if self.habits.http2 {
            let (sender, connection) = http2::handshake(TokioExecutor::new(), socket).await?;
            tokio::spawn(connection);
            Ok(Connection::Http2(sender))
        } else {
            let (sender, connection) = http1::handshake(socket).await?;
            tokio::spawn(connection);
            Ok(Connection::Http1(sender))
        }
    }
}

fn count_in(total: Arc<AtomicU64>) -> impl FnMut(&[u8]) {
    move |bytes| _ = total.fetch_add(bytes.len() as u64, Relaxed)
}
