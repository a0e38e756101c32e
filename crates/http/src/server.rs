//! Accepting connections, TLS, and a clean stop.

use crate::{
    Access, Caller, Entrance, Limits, Refusal,
    connection::{Connection, Tables},
    frames::Counted,
    request,
    site::{Handling, Interrupted, Shortcut, Site},
    yielding::Yielding,
};
use axum::{
    Router,
    http::request::Parts,
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use hyper::{rt::Executor, service::service_fn};
use hyper_util::{rt::TokioIo, server::conn::auto::Builder, service::TowerToHyperService};
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

/// How long requests under way get to finish after a stop. Streams are then cut.
const GRACE: Duration = Duration::from_secs(1);

/// Files that are left for the rest of the process: links to validators, a database, and connections that have
/// been evicted and are about to close.
const OTHER_FILES: u64 = 384;

/// However few files the process may open, it takes this many connections.
const FEWEST_CONNECTIONS: usize = 16;

/// What one HTTP/2 connection may have under way. Each request is charged to a budget as well.
const H2_REQUESTS: u32 = 1_024;

/// How many of its streams may break the protocol before it is closed. Each is remembered for a while.
const H2_BROKEN_STREAMS: usize = 32;

/// How much of its body an HTTP/2 request can send before it has room, and how much a whole connection can.
const H2_REQUEST_WINDOW: u32 = 64 << 10;
const H2_CONNECTION_WINDOW: u32 = 256 << 10;

/// An HTTP/1 and HTTP/2 server, about to start.
pub struct Server {
    listener: TcpListener,
    limits: Limits,
    entrance: Arc<Entrance>,
    refuse: fn(Refusal) -> Response,
    interrupted: Interrupted,
    shortcut: Shortcut,
}

impl Server {
    /// A server without TLS, to which everyone is a stranger.
    pub fn new(listener: TcpListener, limits: Limits) -> Self {
        Self {
            listener,
            limits,
            entrance: Arc::new(Entrance::new(limits)),
            refuse: Refusal::into_response,
            interrupted: |_| None,
            shortcut: Box::new(|_, _, _| None),
        }
    }

    /// Knows these clients and proxies.
    pub fn with_access(self, access: Access) -> Self {
        self.entrance.set_access(&access);
        self
    }

    /// Where to set those, and its TLS, while it runs.
    pub fn entrance(&self) -> Arc<Entrance> {
        self.entrance.clone()
    }

    /// Renders its refusals with `refuse`, and not as plain text.
    pub fn with_refusals(self, refuse: fn(Refusal) -> Response) -> Self {
        Self { refuse, ..self }
    }

    /// Answers so where a request may have had an effect by the time that it is evicted. On other paths it is refused
    /// as [`Refusal::Overloaded`].
    pub fn with_interruptions(self, interrupted: Interrupted) -> Self {
        Self {
            interrupted,
            ..self
        }
    }

    /// Offers each request and its body to `shortcut`, before the router. It is charged and evicted like any other.
    pub fn with_shortcut(
        self,
        shortcut: impl Fn(&Caller, &Parts, &[u8]) -> Option<Handling> + Send + Sync + 'static,
    ) -> Self {
        let shortcut = Box::new(shortcut);
        Self { shortcut, ..self }
    }

    /// Serves `router` until `stop`, and then gives requests under way a moment to finish. Dropping the future
    /// closes every connection at once.
    pub async fn serve(self, router: Router, stop: impl Future<Output = ()>) {
        let knows_anyone = self.entrance.directory.read().knows_anyone();
        let site = Arc::new(Site {
            router: TowerToHyperService::new(router.with_state(())),
            shortcut: self.shortcut,
            limits: self.limits,
            entrance: self.entrance,
            tables: Arc::new(tables(self.limits.connections, knows_anyone)),
            interrupted: self.interrupted,
            refuse: self.refuse,
        });
        let stopped = CancellationToken::new();
        let _stop_on_drop = stopped.clone().drop_guard();
        let graceful = watch::Sender::new(());

        let mut stop = pin!(stop);
        loop {
            let accepted = tokio::select! {
                accepted = self.listener.accept() => accepted,
                () = &mut stop => break,
            };
            let Ok((socket, peer)) = accepted else {
                // The process has most likely run out of file descriptors. Evicted connections are
                // about to close, and will free some.
                sleep(Duration::from_millis(10)).await;
                continue;
            };

            let is_proxy = site.entrance.directory.read().is_proxy(peer.ip());
            let connection = Connection::admit(&site.tables, peer.ip(), is_proxy, &stopped);
            let conversation = open(
                site.clone(),
                connection.clone(),
                socket,
                graceful.subscribe(),
            );
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = conversation => {}
                    () = when_woken(connection.closed()) => {}
                }
            });
        }

        drop(self.listener);
        graceful.send_replace(());
        let _ = timeout(GRACE, graceful.closed()).await;
    }
}

/// Changes when the server stops, which then waits until all of these have been dropped.
type Watcher = watch::Receiver<()>;

/// Polls `rare` only when it has been woken itself. A connection is polled several times for each request, and to ask each
/// time after all that could close it would cost a dozen cache misses.
async fn when_woken(rare: impl Future) {
    FuturesUnordered::from_iter([rare]).next().await;
}

/// Raises the limit on open files, and sizes the tables to fit within it. A newcomer can evict an
/// old connection only once it has been accepted, so accepting must never run out of files.
fn tables(connections: usize, knows_anyone: bool) -> Tables {
    let classes = 1 + usize::from(knows_anyone);
    let wanted = (classes * connections) as u64 + OTHER_FILES;
    let files = rlimit::increase_nofile_limit(2 * wanted).unwrap_or(wanted);

    let allowed = (files.saturating_sub(OTHER_FILES) as usize / classes).max(FEWEST_CONNECTIONS);
    if allowed < connections {
        tracing::warn!(
            allowed,
            "the limit on open files allows fewer connections than were configured"
        );
    }
    Tables::new(connections.min(allowed), connections.min(allowed))
}

fn protocols(limits: &Limits, spawner: Spawner) -> Builder<Spawner> {
    let mut builder = Builder::new(spawner);
    builder.http1().max_buf_size(limits.head_bytes);
    builder
        .http2()
        .max_header_list_size(limits.head_bytes as u32)
        .max_concurrent_streams(H2_REQUESTS)
        .max_local_error_reset_streams(H2_BROKEN_STREAMS)
        .initial_stream_window_size(H2_REQUEST_WINDOW)
        .initial_connection_window_size(H2_CONNECTION_WINDOW);
    builder
}

async fn open(site: Arc<Site>, connection: Arc<Connection>, socket: TcpStream, watcher: Watcher) {
    let _ = socket.set_nodelay(true);
    let socket = Yielding::new(socket);

    let tls = site.entrance.tls.read().clone();
    // Each is boxed, so that a connection does not carry the state of both, or of a handshake that has ended.
    match tls {
        None => Box::pin(converse(site, connection, socket, watcher)).await,
        Some(tls) => {
            if let Ok(socket) = Box::pin(tls.accept(socket)).await {
                Box::pin(converse(site, connection, Box::new(socket), watcher)).await;
            }
        }
    }
}

async fn converse(
    site: Arc<Site>,
    connection: Arc<Connection>,
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    mut watcher: Watcher,
) {
    let protocols = protocols(&site.limits, Spawner(connection.clone()));
    let socket = Counted::new(socket, connection.clone());
    let service = service_fn(move |request| {
        Box::pin(request::answer(request::admit(
            site.clone(),
            connection.clone(),
            request,
        )))
    });

    // A client that hangs up or talks nonsense is not worth a line in the log.
    let mut serving = pin!(protocols.serve_connection_with_upgrades(TokioIo::new(socket), service));
    tokio::select! {
        biased;
        () = when_woken(watcher.changed()) => serving.as_mut().graceful_shutdown(),
        _ = serving.as_mut() => return,
    }
    let _ = serving.await;
}

/// Gives each HTTP/2 request a task, unless its connection is about to be dropped.
#[derive(Clone)]
struct Spawner(Arc<Connection>);

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for Spawner {
    fn execute(&self, request: F) {
        if self.0.is_hung_up() {
            return;
        }
        if self.0.is_proxy {
            // The library resets a stream whose task is dropped, and drops what it had yet to send on it.
            let reset = CancellationToken::new();
            let request = reset.clone().run_until_cancelled_owned(request);
            tokio::spawn(async move { drop(request::RESET.scope(reset, request).await) });
        } else {
            tokio::spawn(request);
        }
    }
}
