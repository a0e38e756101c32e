//! The gateway as a process.

use crate::{Config, Engine, Settings, admin, evidence, http};
use lantern_net::{FileError, Hangups, Kept, KeyFile, NetworkFolder, bind, check_bbr, stop_signal};
use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::{net::TcpListener, task::JoinSet};

/// Why a gateway could not start.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Error {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error(
        "cannot use TCP BBR ({0}), and without it links to far validators collapse when they lose a few packets. \
         As root, run `modprobe tcp_bbr` and `sysctl -w net.ipv4.tcp_allowed_congestion_control='reno cubic bbr'`. \
         A gateway that carries little traffic can set `require_bbr = false` instead"
    )]
    NoBbr(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs the gateway whose settings are at `path`, until SIGTERM or Ctrl-C. SIGHUP reloads them.
pub async fn run(path: &Path) -> Result<(), Error> {
    let hangups = Hangups::catch()?;
    let config = Config::load(path)?;
    let validators = NetworkFolder::load(&config.network)?.peers.validators;
    if config.require_bbr && !validators.iter().all(|endpoint| is_local(endpoint)) {
        check_bbr().map_err(Error::NoBbr)?;
    }

    let stop = stop_signal()?;
    let has_tls = config.tls.is_some();
    let mut server = Server::bind(config)?;
    let reload = server.reloader(path.into(), has_tls);
    let what = "the certificate, clients, proxies and validators' addresses";
    server.background.spawn(hangups.reload(what, reload));
    server.serve(stop).await;
    Ok(())
}

/// A gateway that has its ports, and is dialling the validators.
pub struct Server {
    address: SocketAddr,
    http: lantern_http::Server,
    engine: Engine,
    /// Ends with the server.
    background: JoinSet<()>,
}

impl Server {
    /// Reads every file that `config` names, and binds its ports, on the current tokio runtime.
    pub fn bind(config: Config) -> Result<Self, Error> {
        let folder = NetworkFolder::load(&config.network)?;
        folder.check_rules(&config.network)?;
        let NetworkFolder { network, peers } = folder;
        let key = config
            .key
            .as_ref()
            .map(|path| KeyFile::load_for(path, &network))
            .transpose()?;
        tracing::info!(verifier = ?config.signatures.in_use(), "checking signatures");
        let network = Arc::new(network.with_backend(config.signatures));

        let settings = Settings {
            weights: weights(&config),
            genesis_state: key.is_some().then(|| NetworkFolder::state(&config.network)),
            ..config.tuning.clone()
        };
        let engine = Engine::start(
            network,
            &peers.validators,
            key.as_ref(),
            &config.siblings,
            settings,
        )?;

        engine.keep_short_keys(Kept::of(&config.network, engine.network()));

        let mut background = JoinSet::new();
        if let Some(folder) = &config.evidence {
            background.spawn(evidence::keep(folder.clone(), &engine)?);
        }
        if let Some((address, key)) = config.sibling_listen.zip(key) {
            background.spawn(engine.hear_siblings(listen(address)?, &config.siblings, key));
        }
        if let Some(address) = config.admin {
            background.spawn(admin::serve(listen(address)?, engine.clone()));
        }

        let listener = listen(config.listen)?;
        let address = listener.local_addr()?;
        let http = http::server(listener, &config, engine.network().size())?;
        Ok(Self {
            address,
            http,
            engine,
            background,
        })
    }

    /// Where the public API listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    fn reloader(&self, path: PathBuf, has_tls: bool) -> impl Fn() -> Result<(), FileError> + use<> {
        let (engine, entrance) = (self.engine.clone(), self.http.entrance());
        move || {
            let config = Config::load(&path)?;
            // A file that is only half written must not turn the port into a plain one.
            if config.tls.is_some() != has_tls {
                return Err(FileError::new(
                    &path,
                    "adding or removing [tls] needs a restart",
                ));
            }
            let peers = NetworkFolder::reload(&config.network, engine.network())?;
            http::set_entrance(&entrance, &config)?;
            engine.reload(peers.validators, weights(&config));
            Ok(())
        }
    }

    /// Serves until `stop`. Requests under way then get a moment to finish.
    pub async fn serve(self, stop: impl Future<Output = ()>) {
        tracing::info!(address = %self.address(), "the gateway is listening");
        http::serve(self.http, self.engine, stop).await;
        tracing::info!("the gateway has stopped");
    }
}

/// The HTTP server numbers a client with a token by its place in the list.
fn weights(config: &Config) -> BTreeMap<u64, u32> {
    let weights = config.clients.iter().map(|client| client.weight);
    (0..).zip(weights).collect()
}

fn listen(address: SocketAddr) -> Result<TcpListener, Error> {
    // When another gateway dies, its clients all arrive at once.
    bind(address)
        .and_then(|socket| socket.listen(4_096))
        .map_err(|error| Error::Listen(address, error))
}

fn is_local(endpoint: &str) -> bool {
    endpoint.starts_with("localhost:")
        || endpoint
            .parse()
            .is_ok_and(|address: SocketAddr| address.ip().is_loopback())
}
