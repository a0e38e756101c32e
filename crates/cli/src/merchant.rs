//! `lantern merchant`: the service that a shop or an exchange runs to take payments, and to make them.

mod past;

use crate::{
    files::cannot_write,
    options::{FolderOptions, unlock, with_tokens},
    output::Output,
};
use anyhow::{Context as _, Result, ensure};
use lantern_client::{Client, KeyFile, Wallet};
use lantern_merchant::{Amount, ApiKey, Config, Credited, Endpoint, Enrolment, Merchant, Scope};
use lantern_net::{Hangups, NetworkFolder, stop_signal};
use lantern_protocol::{Address, Network};
use past::may_have_paid_out;
use rustix::process::geteuid;
use serde_json::json;
use std::{
    fs::File,
    io::{ErrorKind, Write as _},
    net::SocketAddr,
    os::unix::fs::{MetadataExt as _, OpenOptionsExt as _, fchown},
    path::{Path, PathBuf, absolute},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::{net::TcpListener, time::timeout};

/// How long a stop waits for the books. SQLite itself waits 10 s for their readers.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(15);
use toml_edit::DocumentMut;

#[derive(clap::Args)]
pub struct Args {
    /// The service's settings
    #[arg(
        long,
        global = true,
        default_value = "merchant.toml",
        value_name = "FILE"
    )]
    config: PathBuf,
    /// Read the wallet's passphrase from this file, rather than ask for it
    #[arg(long, env = "LANTERN_PASSPHRASE_FILE", value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the settings, with a new API key and webhook secret
    Init(Box<Init>),
    /// Add an API key to the settings, and print its secret
    Key(NewKey),
    /// Keep the service from signing until an operator resumes it, as after restoring a whole machine
    Halt,
    /// Move a stopped service's send log to a PostgreSQL table, or vouch for the books after that table has gone back
    SendLog {
        /// The table's postgres:// URL [default: the one in the settings]
        #[arg(value_name = "URL")]
        table: Option<String>,
    },
}

#[derive(clap::Args)]
struct NewKey {
    /// What the books will call it, such as till-1
    name: String,
    /// What it may do: any of read, invoices, deposits, refunds, payouts, approve and operate
    #[arg(long, required = true, value_delimiter = ',')]
    scopes: Vec<Scope>,
}

#[derive(clap::Args)]
struct Init {
    /// The shop's name, as payers see it
    #[arg(long)]
    name: String,
    /// The wallet that is paid, and that sends refunds and payouts
    #[arg(long, value_name = "FOLDER", required_unless_present = "account")]
    wallet: Option<PathBuf>,
    /// The address that is paid, for a service that holds no key and cannot refund
    #[arg(long, value_name = "ADDRESS", conflicts_with = "wallet")]
    account: Option<Address>,
    /// Where to send events
    #[arg(long, value_name = "URL")]
    webhook: Option<String>,
    /// A SQLite file, or a postgres:// URL [default: merchant.db]
    #[arg(long)]
    database: Option<String>,
    /// The postgres:// URL of a server on another machine, for the send log, or `none` to keep that on this disk
    #[arg(long, value_name = "URL")]
    send_log_table: Option<String>,
    /// Where to listen
    #[arg(long, default_value = "127.0.0.1:7370")]
    listen: SocketAddr,
    /// Where payers reach it: on a real network, your TLS proxy's https:// URL [default: http:// and that address]
    #[arg(long, value_name = "URL")]
    public_url: Option<String>,
    /// The most that may be paid out or refunded in 24 hours with no second key's approval, in the smallest unit [default: 0, but
    /// no limit on a test network]
    #[arg(long, value_name = "UNITS", conflicts_with = "account")]
    per_day: Option<u64>,
    /// What the account was credited before its first service, in the smallest unit [default: ask a quorum]
    #[arg(long, value_name = "UNITS")]
    opening_balance: Option<u128>,
    /// No service has ever run on this account, so skip its past. If one has, its withdrawals can be paid again
    #[arg(long, conflicts_with = "opening_balance")]
    first_service: bool,
    /// How long to keep asking a quorum
    #[arg(
        long,
        env = "LANTERN_TIMEOUT",
        default_value_t = 15,
        value_name = "SECONDS"
    )]
    timeout: u32,
    #[command(flatten)]
    folder: FolderOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    if let Some(Command::Init(init)) = args.command {
        return init.write(&args.config, out).await;
    }
    let hangups = args.command.is_none().then(Hangups::catch).transpose()?;
    let mut config = Config::load(&args.config)?;
    let network = NetworkFolder::load_genesis(&config.network)?;
    // A gateway puts many recipients in one read, so their proofs have the same signatures.
    let network = Arc::new(network.with_signature_cache(1 << 16));
    let client = client(&mut config, &network)?;
    match args.command {
        Some(Command::Key(key)) => return key.add(&args.config, config, &client, out),
        Some(Command::Halt) => return halt(config, client, out).await,
        Some(Command::SendLog { table }) => {
            return enrol(&args.config, config, table, &client, out).await;
        }
        _ => {}
    }

    // Before anyone is asked for a passphrase.
    config.check_is_chosen(&network, config.wallet.is_some())?;
    let open = |folder: &Path| {
        unlock(
            Wallet::open(folder, client.clone())?,
            args.passphrase_file.as_deref(),
        )
    };
    let wallet = config.wallet.as_deref().map(open).transpose()?;

    let listener = TcpListener::bind(config.listen).await;
    let listener =
        listener.with_context(|| format!("cannot listen on {}; change `listen`", config.listen))?;
    let merchant = Merchant::open(config, client, wallet).await?;
    let Config {
        name,
        account,
        public_url,
        ..
    } = merchant.config();
    let books = merchant.config().database_name();
    let prose = format!(
        "{name} takes payments to {account}\nat {public_url}\nThe dashboard is at {public_url}/dashboard/\nThe books are in {books}"
    );
    let greeting = json!({ "account": account, "url": public_url, "database": books });
    tokio::spawn(exit_at(stop_signal()?, merchant.clone()));
    out.greet(greeting, prose);

    let running = merchant.clone();
    let reload = move || -> Result<()> {
        let mut config = Config::load(&args.config)?;
        ensure!(
            NetworkFolder::load_genesis(&config.network)?.id() == network.id(),
            "{} is now another network's folder",
            config.network.display()
        );
        let client = self::client(&mut config, &network)?;
        Ok(running.reload(config, client)?)
    };
    if let Some(hangups) = hangups {
        let what = "API keys, the webhook, proxies, gateways, their tokens and indexers";
        tokio::spawn(hangups.reload(what, reload));
    }
    Ok(merchant.clone().serve(listener, merchant.router()).await?)
}

/// Closes the books at `signal`. A crash loses nothing, so no other work is waited for.
async fn exit_at(signal: impl Future<Output = ()>, merchant: Arc<Merchant>) {
    signal.await;
    let close = async { anyhow::Ok(timeout(CLOSING_TIMEOUT, merchant.close()).await??) };
    if let Err(error) = close.await {
        tracing::error!("the books are not whole without their `-wal` file: {error}");
        std::process::exit(1);
    }
    std::process::exit(0);
}

/// A client of the gateways in the network folder. Unless `config` names indexers, it is given that folder's.
fn client(config: &mut Config, network: &Arc<Network>) -> Result<Client> {
    let peers = NetworkFolder::load_peers(&config.network)?;
    if config.indexers.is_empty() {
        config.indexers = peers.indexers;
    }
    let client = Client::new(network.clone(), &peers.gateways)?;
    with_tokens(client, &config.gateway_tokens)
}

async fn halt(config: Config, client: Client, out: Output) -> Result<()> {
    let (wallet, reason) = (config.wallet.as_deref(), "`lantern merchant halt` was run.");
    Merchant::halt_books(&config, client.network(), wallet, reason).await?;
    let prose = "Halted. Nothing will be signed until POST /v1/treasury/resume.";
    out.print(&json!({ "halted": true }), prose);
    Ok(())
}

async fn enrol(
    path: &Path,
    mut config: Config,
    table: Option<String>,
    client: &Client,
    out: Output,
) -> Result<()> {
    let _alone = TcpListener::bind(config.listen).await.with_context(|| {
        format!(
            "cannot listen on {}; stop this instance of the service first",
            config.listen
        )
    })?;
    let mut settings: DocumentMut = std::fs::read_to_string(path)?.parse()?;
    let is_new = table.is_some() && table != config.send_log_table;
    config.send_log_table = table.or(config.send_log_table);

    // The move cannot be undone, so whatever would then keep the service from starting is refused now.
    let home = config.wallet.as_ref().or(config.send_logs.as_ref());
    if let Some(home) = home.filter(|it| it.metadata().is_ok_and(|it| it.uid() != 0)) {
        ensure!(
            !geteuid().is_root(),
            "run this as the service's user, who owns {}. Nothing was changed",
            home.display()
        );
    }
    if is_new {
        replace_settings(path, &settings.to_string()).with_context(|| cannot_write(path))?;
    }
    let enrolment = Merchant::enrol(&config, client.network(), config.wallet.as_deref()).await?;

    if let Some(table) = config.send_log_table.filter(|_| is_new) {
        settings["send_log_table"] = toml_edit::value(table);
        replace_settings(path, &settings.to_string()).with_context(|| cannot_write(path))?;
    }
    let prose = match enrolment {
        Enrolment::Unchanged => "The books follow that table already. Start the service.",
        Enrolment::Begun => "This network's send log has begun in that table. Start the service.",
        Enrolment::Moved => {
            "The send log is now in that table. Back the database up, and start the service.\n\
             Any other instance has stopped serving: run this command for it too."
        }
        Enrolment::BegunAnew => {
            "That table now goes on from these books. Back the database up, and start the service.\n\
             Signing is halted: see \"When it halts\" in docs/exchanges.md."
        }
    };
    out.print(&json!({ "send_log": enrolment }), prose);
    Ok(())
}

/// The file's owner and its mode stay. After a power cut it is the old one or the new, unless its folder is another
/// user's, as the package's is: it can then only be written in place.
fn replace_settings(path: &Path, text: &str) -> std::io::Result<()> {
    let path = path.canonicalize()?;
    let (old, draft) = (path.metadata()?, path.with_extension("new"));
    let mut options = File::options();
    let file = options
        .write(true)
        .create(true)
        .truncate(true)
        .mode(old.mode())
        .open(&draft);
    let file = match file {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            // A full disk must refuse it before anything is overwritten.
            append(
                &path,
                &"\n".repeat(text.len().saturating_sub(old.len() as usize)),
            )?;
            let mut file = File::options().write(true).open(&path)?;
            file.write_all(text.as_bytes())?;
            file.set_len(text.len() as u64)?;
            return file.sync_all();
        }
        file => file?,
    };
    fchown(&file, Some(old.uid()), Some(old.gid()))?;
    write_durably(file, &draft, text)?;
    std::fs::rename(draft, &path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

/// Writes `text` to `file`, which is at `path`, so that it survives a power cut. Its secrets are shown only then.
fn write_durably(mut file: File, path: &Path, text: &str) -> std::io::Result<()> {
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    let path = absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

/// Adds `text` to the file at `path`, or else leaves that as it was.
fn append(path: &Path, text: &str) -> std::io::Result<()> {
    let file = File::options().append(true).open(path)?;
    let length = file.metadata()?.len();
    write_durably(file.try_clone()?, path, text).inspect_err(|_| _ = file.set_len(length))
}

impl NewKey {
    fn add(self, path: &Path, mut config: Config, client: &Client, out: Output) -> Result<()> {
        let (key, secret) = ApiKey::generate(self.name, self.scopes);
        // Appended, so that the rest of the file stays as its owner wrote it.
        let entry = format!("\n[[keys]]\n{}", toml::to_string(&key)?);
        config.keys.push(key);
        config.check(client.network())?;
        append(path, &entry).with_context(|| cannot_write(path))?;

        let prose = format!(
            "{secret}\nOnly its hash is kept, so copy it now. It works once the service has had SIGHUP. To revoke \
             it, delete its entry from {}, and send that again.",
            path.display()
        );
        out.print(&json!({ "api_key": secret }), prose);
        Ok(())
    }
}

impl Init {
    /// Sets what the books take as known of the account's past. They take nothing that a service may have answered for.
    async fn set_opening(&self, config: &mut Config, resolved: &Config) -> Result<()> {
        if let Some(credited) = self.opening_balance {
            config.opening_balance = credited;
            return Ok(());
        }
        let (network, peers) = (self.folder.genesis()?, self.folder.peers()?);
        let has_log = Merchant::has_send_log(resolved, &network).await?;
        ensure!(
            !(has_log && self.first_service),
            "a service has left a send log for this account, so leave out --first-service"
        );

        // Customers have their deposit references already, so whatever came since the genesis may be a deposit.
        if network.genesis().is_founded_again() && !self.first_service {
            config.opening_balance = config.balance_at_genesis(&network)?;
            return Ok(());
        }

        let (account, patience) = (config.account, Duration::from_secs(self.timeout.into()));
        let client = Client::new(network, &peers.gateways)?.with_indexers(&peers.indexers)?;
        let client = client.with_timeout(patience);
        // A payment that the read misses was issued at most this long before it, unless someone held it back.
        let opened_at = (SystemTime::now() - Duration::from_secs(60)).duration_since(UNIX_EPOCH)?;
        let read = client.read_lane(account.lane(0)).await.context(
            "cannot learn what the account was credited so far; give --opening-balance, which is 0 for a new wallet",
        )?;
        let past = read.counters;

        if self.first_service {
            config.opened_at = (past.credited > 0).then_some(opened_at.as_millis() as u64);
        } else if has_log || may_have_paid_out(&client, account, past.next).await? {
            let at_genesis =
                NetworkFolder::opening_balance(&config.network, client.network(), account);
            config.opening_balance = at_genesis.unwrap_or(0).into();
            eprintln!(
                "A service seems to have run on this account, so new books will learn all that it ever received and sent.\n\
                 See \"A lost machine\" in docs/exchanges.md."
            );
            return Ok(());
        }
        config.opening_balance = past.credited;
        config.opening_sequence = past.next;
        config.opening_spent = past.paid;
        Ok(())
    }

    async fn write(self, path: &Path, out: Output) -> Result<()> {
        let of_wallet = self
            .wallet
            .as_deref()
            .map(KeyFile::load)
            .transpose()?
            .map(|file| file.address());
        let account = self
            .account
            .or(of_wallet)
            .expect("clap requires one of the two");
        let network = self.folder.genesis()?;
        let mut config = Config::new(
            self.name.clone(),
            absolute(&self.folder.network)?,
            account,
            self.listen,
        );
        config.wallet = self.wallet.as_ref().map(absolute).transpose()?;
        config.webhook = self.webhook.clone().map(Endpoint::new);
        config.webhook.iter().try_for_each(Endpoint::check)?;
        config.database = self.database.clone().unwrap_or(config.database);
        if config.wallet.is_none() && config.is_postgres() {
            config.send_logs = Some("send-logs".into());
        }

        config.send_log_table = self.send_log_table.clone();
        if let Some(url) = &self.public_url {
            config.public_url = url.trim_end_matches('/').into();
        }
        let holds_key = config.wallet.is_some();
        let cautious = (holds_key && !network.genesis().test).then_some(0);
        config.limits.per_day = self.per_day.or(cautious).map(Amount);
        let resolved = config.clone().kept_at(path).map_err(anyhow::Error::msg)?;
        config.check_is_chosen(&network, holds_key)?;

        self.set_opening(&mut config, &resolved).await?;
        config.opening_network = network.genesis().is_founded_again().then(|| network.id());
        config.opening_at_init = Some(Credited(config.opening_balance));
        config.init_at = Some(SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64);
        // A figure that is given by hand could hide payments of the invoices in a log.
        let goes_on =
            self.opening_balance.is_none() && Merchant::rows_in_table(&config, &network).await? > 0;

        let text = toml::to_string(&config)?;
        let file = File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path);
        let undo = |_: &std::io::Error| _ = std::fs::remove_file(path);
        file.and_then(|file| write_durably(file, path, &text).inspect_err(undo))
            .with_context(|| cannot_write(path))?;
        if !goes_on && let Err(error) = Merchant::begin_send_log(&config, &network).await {
            std::fs::remove_file(path)?;
            return Err(error.into());
        }

        let path = path.display();
        let books = resolved.database_name();
        let limit = match config.limits.per_day {
            Some(Amount(0)) => {
                "Every payout and refund waits for a second key, until you raise `per_day` there.\n"
            }
            _ => "",
        };
        let prose = format!(
            "Wrote {path}, with the shop's secrets in it. The books will be in {books}\n{limit}Start the service: lantern merchant --config {path}"
        );
        let secret = config.webhook.map(|endpoint| endpoint.secret);
        out.print(
            &json!({ "url": config.public_url, "api_key": config.api_key, "webhook_secret": secret }),
            prose,
        );
        Ok(())
    }
}
