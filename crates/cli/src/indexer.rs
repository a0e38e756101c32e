//! `lantern indexer`: keeps every certified transfer with its receipt, and serves searches and the explorer.

use crate::{options::FolderOptions, output::Output};
use anyhow::Result;
use lantern_indexer::{Config, Database, Proxy, Server, VaultAddress, VaultError};
use serde_json::json;
use std::{net::SocketAddr, num::NonZeroUsize, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: FolderOptions,
    /// The folder for the SQLite file, which is made if it is missing
    #[arg(long, default_value = "history", value_name = "FOLDER")]
    data: PathBuf,
    /// Keep the history on ClickHouse instead: http://HOST:8123/DATABASE. Repeat it for each shard. A URL that has
    /// a password belongs in the variable, with commas between shards
    #[arg(
        long,
        env = "LANTERN_CLICKHOUSE",
        hide_env_values = true,
        value_delimiter = ',',
        value_name = "URL"
    )]
    clickhouse: Vec<String>,
    /// Where the API and the explorer listen
    #[arg(long, default_value = "127.0.0.1:7404", value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Where to serve /metrics, with no password [default: nowhere]
    #[arg(long, value_name = "ADDRESS")]
    admin: Option<SocketAddr>,
    /// Another indexer to fill holes from, which need not be trusted; may be repeated
    #[arg(long, value_name = "URL")]
    peer: Vec<String>,
    /// A vault to fill holes from, which need not be trusted: a folder, or https://ENDPOINT/BUCKET. A private bucket's
    /// keys go in LANTERN_VAULT_KEY_ID and LANTERN_VAULT_SECRET; may be repeated
    #[arg(long, value_name = "PLACE")]
    vault: Vec<VaultAddress>,
    /// A proxy, or a range of them, whose X-Forwarded-For is believed; may be repeated
    #[arg(long, value_name = "IP")]
    proxy: Vec<Proxy>,
    /// How many queries may use the database at once [default: 8]
    #[arg(long, value_name = "COUNT")]
    queries: Option<NonZeroUsize>,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    // This has the friendlier message for a folder that is missing.
    args.folder.load()?;
    for error in (args.vault.iter().map(|it| it.check_is_there(None))).filter_map(Result::err) {
        // A vault that is away must not stop the history. But only a whole path is surely no bucket's name.
        anyhow::ensure!(
            matches!(&error, VaultError::Absent(it) if it.is_absolute()),
            error
        );
        tracing::warn!("{error}");
    }
    let database = if args.clickhouse.is_empty() {
        Database::Sqlite(args.data)
    } else {
        Database::ClickHouse(args.clickhouse)
    };
    let stop = lantern_net::stop_signal()?;
    let hangups = lantern_net::Hangups::catch()?;
    let server = Server::bind(Config {
        network: args.folder.network,
        database,
        listen: args.listen,
        admin: args.admin,
        peers: args.peer,
        vaults: args.vault,
        proxies: args.proxy,
        queries: args
            .queries
            .map_or(Config::DEFAULT_QUERIES, NonZeroUsize::get),
        all_keys_up_to: Config::ALL_KEYS_UP_TO,
    })?;

    let url = format!("http://{}", server.address());
    out.greet(json!({ "url": url }), format!("The history is at {url}"));
    let reloading = hangups.reload("validators' addresses", server.reloader());
    tokio::select! {
        outcome = server.serve(stop) => Ok(outcome?),
        () = reloading => Ok(()),
    }
}
