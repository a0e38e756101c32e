//! The indexer as a process.

use crate::{Config, http, shared::Shared, writer};
use lantern_client::History;
use lantern_net::{FileError, NetworkFolder};
use lantern_vault::{Access, Vault, VaultError};
use std::{io, net::SocketAddr, sync::Arc};
use tokio::{net::TcpListener, task::JoinSet};

/// The kernel's queue of connections to accept, which absorbs a burst of new clients.
const BACKLOG: u32 = 1_024;

/// Why an indexer could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Error {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("`{0}` is not an indexer's URL, such as https://history.example")]
    Peer(String),
    #[error(transparent)]
    Vault(#[from] VaultError),
    #[error("{0}")]
    Database(String),
}

/// An indexer that has its ports.
pub struct Server {
    shared: Arc<Shared>,
    peers: Vec<History>,
    vaults: Vec<Vault>,
    address: SocketAddr,
    listener: TcpListener,
    admin: Option<TcpListener>,
}

impl Server {
    /// Reads the network folder, and binds the ports, on the current tokio runtime. The database is opened later, since
    /// that may take a wait.
    pub fn bind(config: Config) -> Result<Self, Error> {
        let folder = NetworkFolder::load(&config.network)?;
        let network = Arc::new(folder.network.clone());
        let peer = |url: &String| {
            History::new(network.clone(), &[url]).map_err(|_| Error::Peer(url.clone()))
        };
        let peers = config.peers.iter().map(peer).collect::<Result<_, _>>()?;
        let vault = |address| Vault::open(address, network.id(), Access::Read);
        let vaults = config.vaults.iter().map(vault).collect::<Result<_, _>>()?;

        let listener = listen(config.listen)?;
        Ok(Self {
            peers,
            vaults,
            address: listener
                .local_addr()
                .map_err(|error| Error::Listen(config.listen, error))?,
            listener,
            admin: config.admin.map(listen).transpose()?,
            shared: Arc::new(Shared::new(config, folder)),
        })
    }

    /// Where the API listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// What reads the validators' addresses again.
    pub fn reloader(&self) -> impl Fn() -> Result<(), FileError> + use<> {
        let shared = self.shared.clone();
        move || {
            let peers = NetworkFolder::reload(&shared.config.network, shared.network())?;
            let moves = shared.dialers.iter().zip(&peers.validators);
            moves.for_each(|(dialer, endpoint)| dialer.move_to(endpoint));
            Ok(())
        }
    }

    /// Follows the network and serves the API, until `stop`. It fails only if the database is unusable, as when it is
    /// another network's. For one that is down or full, it waits. Dropping the future is as safe as stopping it.
    pub async fn serve(self, stop: impl Future<Output = ()>) -> Result<(), Error> {
        let _forget_intake = Closing(self.shared.clone());
        let mut writing = JoinSet::new();
        writing.spawn(writer::run(self.shared.clone(), self.peers, self.vaults));
        let mut admin = JoinSet::new();
        if let Some(listener) = self.admin {
            admin.spawn(http::serve_admin(self.shared.clone(), listener));
        }

        tracing::info!(address = %self.address, "the indexer is listening");
        tokio::select! {
            () = http::serve(self.shared.clone(), self.listener, stop) => Ok(()),
            Some(ended) = writing.join_next() => {
                Err(Error::Database(ended.unwrap_or_else(|panic| panic.to_string())))
            }
        }
    }
}

/// The intake and the shared state hold each other. This parts them, so that the database is closed with the server.
struct Closing(Arc<Shared>);

impl Drop for Closing {
    fn drop(&mut self) {
        *self.0.intake.lock() = None;
        *self.0.view.lock() = None;
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener, Error> {
    let listener = lantern_net::bind(address).and_then(|socket| socket.listen(BACKLOG));
    listener.map_err(|error| Error::Listen(address, error))
}
