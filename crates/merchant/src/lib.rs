//! The service that a shop or an exchange runs: invoices, a checkout page, deposits, payouts and a back office.
//!
//! It trusts no gateway. A payment counts only on a receipt verified here, against the genesis, and a
//! quorum read shows when a feed has kept some back. It may be killed at any moment. `docs/merchants.md` and
//! `docs/exchanges.md` are the guides, and `treasury.rs` says why it never signs twice for a slot.
//!
//! ```text
//! shop ──order─▶ queue ──▶ ┌───────┐ ──▶ webhooks ──▶ shop
//! gateway ──────▶ feed ──▶ │ books │ ──▶ checkout ──▶ payer
//! indexer ───▶ history ──▶ │       │ ◀─▶ dashboard
//! quorum ──▶ reconcile ──▶ └───────┘ ◀─▶ treasury ──▶ send log ──▶ gateway
//! ```

mod answers;
mod books;
mod caller;
mod clock;
mod config;
mod dates;
mod earlier_receipts;
mod endpoint;
mod error;
mod feed;
mod halt_marks;
mod handed_in;
mod history;
mod http;
mod invoice;
mod keeping;
mod keys;
mod late_refunds;
mod latest;
mod links;
mod orders;
mod owed;
mod packed;
mod payment_ids;
mod payout;
mod private_file;
mod proof;
mod reconcile;
pub mod records;
mod redelivery;
mod reloading;
mod screening;
mod send_log;
mod shared_reads;
mod tail;
mod treasury;
mod undecided;
mod vetting;
mod watchers;
mod webhooks;
mod witness;
mod write_queue;

pub use books::refund_id;
pub use config::{Cold, Config, Credited, Former, Limits};
pub use endpoint::Endpoint;
pub use error::Error;
pub use http::openapi_json;
pub use invoice::{Exception, Hold, Invoice, Status, Terms};
pub use keeping::Enrolment;
pub use keys::{ApiKey, Scope};
pub use payout::{Payout, PayoutKind, PayoutStatus, Vouched};
pub use records::Amount;

use books::{Books, Keeping, LinkOrder, Order};
use history::Indexer;
use lantern_client::{Client, PaymentLink, Wallet, format_money};
use lantern_protocol::{Millis, Reference};
use latest::Latest;
use std::{
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::{
    net::TcpListener,
    sync::{Notify, Semaphore, watch},
    task::JoinSet,
};
use webhooks::Courier;
use write_queue::WriteQueue;

/// One shop's service.
pub struct Merchant {
    config: Latest<Config>,
    client: Latest<Client>,
    indexers: Latest<Vec<Indexer>>,
    wallet: Option<Wallet>,
    unsigned: treasury::Unsigned,
    courier: Latest<Option<Courier>>,
    /// Told when those have been replaced.
    reloads: watch::Sender<()>,
    screen: Option<Courier>,
    books: Books,
    invoice_writes: WriteQueue<Order, Invoice>,
    link_writes: WriteQueue<LinkOrder, records::DepositLink>,
    payout_writes: WriteQueue<Payout, Payout>,
    /// Whether this is the instance that signs, sends and delivers webhooks. One without a key always is.
    is_leader: watch::Sender<bool>,
    /// Held by whoever reads the books for a caller without the key.
    public_reads: Semaphore,
    shared_reads: Arc<shared_reads::SharedReads>,
    /// The index of the gateway that last showed a payment which the feeds had not.
    gateway: watch::Sender<usize>,
    /// The books' `reconciled_at` when this instance started. Only a later comparison counts.
    outdated_comparison: Option<Millis>,
    /// Whether this instance has found the books short, and is yet to record what came of that.
    is_searching: AtomicBool,
    /// Since when this instance's reconciling has waited for a quorum's answer, if it does.
    unanswered_since: watch::Sender<Option<tokio::time::Instant>>,
    /// Notified when a read says that some payment may be undecided.
    may_be_undecided: Notify,
    /// The keys of the network folder that it has checked so far.
    short_keys: Arc<tokio::sync::Mutex<lantern_client::short::ShortKeys>>,
}

impl Merchant {
    /// Opens the books. Without a `wallet` the service holds no key, and cannot pay.
    pub async fn open(
        config: Config,
        client: Client,
        wallet: Option<Wallet>,
    ) -> Result<Arc<Self>, Error> {
        config.check(client.network())?;
        config.check_is_chosen(client.network(), wallet.is_some())?;
        if wallet
            .as_ref()
            .is_some_and(|wallet| wallet.address() != config.account)
        {
            return Err(Error::Setup(
                "The `wallet` is not that of the `account`. Correct one of them.".into(),
            ));
        }

        if config.refund_late && config.wallet.is_none() && wallet.is_none() {
            return Err(Error::Setup(
                "`refund_late` needs the account's `wallet`.".into(),
            ));
        }

        let courier = config.webhook.as_ref().map(Courier::new).transpose()?;
        let screen = config.screen.as_ref().map(Courier::new).transpose()?;
        let network = client.network();
        let keeping = Keeping::of(&config, network, wallet.as_ref().map(Wallet::folder)).await?;
        let of_settings = config.link_key.as_ref().map(links::LinkKey::salt);
        let mut salt = of_settings.unwrap_or(Reference(rand::random()));
        if let Some(wallet) = &wallet {
            match wallet.secret_for("deposit links").await {
                Ok(secret) => salt = payout::hashed_reference(&[&secret.0]),
                // A passing fault must not decide the salt for ever.
                Err(error @ lantern_client::Error::Signer(_)) => return Err(error.into()),
                Err(_) => {}
            }
        }
        let clock = clock::NetworkClock::start(&client).await;
        let books = Books::open(&config, network, keeping, salt, clock).await?;
        proof::mark_opening(&books, &client, config.account).await?;
        Ok(Arc::new(Self {
            outdated_comparison: books.totals().await?.reconciled_at,
            is_searching: AtomicBool::new(false),
            indexers: Latest::new(Indexer::all(&config, client.network())?),
            is_leader: watch::Sender::new(wallet.is_none()),
            shared_reads: Arc::default(),
            config: Latest::new(config),
            client: Latest::new(client),
            wallet,
            unsigned: Default::default(),
            courier: Latest::new(courier),
            reloads: watch::Sender::new(()),
            screen,
            books,
            invoice_writes: WriteQueue::new(),
            link_writes: WriteQueue::new(),
            payout_writes: WriteQueue::new(),
            public_reads: Semaphore::new(books::READERS as usize / 2),
            gateway: watch::Sender::new(0),
            unanswered_since: watch::Sender::new(None),
            may_be_undecided: Notify::new(),
            short_keys: Arc::default(),
        }))
    }

    /// The API and the checkout page. Give it to [`Self::serve`], alone or within a larger site.
    pub fn router(self: &Arc<Self>) -> axum::Router {
        http::router(self.clone())
    }

    /// Serves `site` and does the service's work, until the future is dropped.
    pub async fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        site: axum::Router,
    ) -> std::io::Result<()> {
        let mut tasks = JoinSet::new();
        tasks.spawn(keep("invoices", self.clone(), orders::take_invoices));
        tasks.spawn(keep("deposit links", self.clone(), orders::take_links));
        tasks.spawn(keep("payouts", self.clone(), orders::take_payouts));
        tasks.spawn(keep_current("feed", self.clone(), feed::follow));
        tasks.spawn(keep_current("history", self.clone(), history::follow));
        tasks.spawn(keep_current("clock", self.clone(), clock::run));
        tasks.spawn(keep("reconcile", self.clone(), reconcile::run));
        tasks.spawn(keep("delivery", self.clone(), undecided::deliver));
        tasks.spawn(keep("handed in", self.clone(), handed_in::deliver));
        tasks.spawn(keep("late refunds", self.clone(), late_refunds::run));
        tasks.spawn(keep("redelivery", self.clone(), redelivery::run));
        tasks.spawn(keep("receipts", self.clone(), treasury::fetch_receipts));
        tasks.spawn(keep("short keys", self.clone(), http::short::renew_keys));
        tasks.spawn(keep("vetting", self.clone(), vetting::run));
        let (payouts, deposits) = (screening::run::<Payout>, screening::run::<records::Payment>);
        tasks.spawn(keep("screening payouts", self.clone(), payouts));
        tasks.spawn(keep("screening deposits", self.clone(), deposits));
        tasks.spawn(keep("treasury", self.clone(), treasury::run));
        tasks.spawn(keep("survey", self.clone(), treasury::survey));
        tasks.spawn(keep("closed lanes", self.clone(), treasury::tend));
        tasks.spawn(keep("written off", self.clone(), treasury::search_again));
        tasks.spawn(keep("signer", self.clone(), treasury::probe_signer));
        tasks.spawn(keep("heartbeat", self.clone(), treasury::heartbeat));
        let watch = |merchant: Arc<Self>| async move { merchant.books.watch().await };
        tasks.spawn(keep("watch", self.clone(), watch));
        let links = |it: Arc<Self>| async move { it.books.finish_former_links().await };
        tasks.spawn(keep("former links", self.clone(), links));
        let upgrade =
            |it: Arc<Self>| async move { it.books.stay_current(it.client.network()).await };
        tasks.spawn(keep("upgrading", self.clone(), upgrade));
        tasks.spawn(keep("webhooks", self.clone(), webhooks::deliver));

        let server = http::server(listener, &self.config);
        let entrance = server.entrance();
        tasks.spawn(async move {
            let admit = || async {
                entrance.set_access(&http::access(&self.config));
                Ok(())
            };
            self.at_each_reload(admit).await.ok();
        });
        server.serve(site, std::future::pending()).await;
        Ok(())
    }

    /// Leaves SQLite books whole in their one file, and writes no more to them. Call it just before the process ends.
    pub async fn close(&self) -> Result<(), Error> {
        self.books.end_writes().await
    }

    /// Stops all signing, on every instance, until an operator resumes.
    pub async fn halt(&self, reason: &str) -> Result<(), Error> {
        self.books.halt(reason).await
    }

    fn wallet(&self) -> Result<&Wallet, Error> {
        self.wallet.as_ref().ok_or(Error::NoKey)
    }

    /// How it is set up.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The invoice with `id`.
    pub async fn invoice(&self, id: &str) -> Result<Invoice, Error> {
        self.look_up(id).await
    }

    /// Runs `reading` for a caller without the key. Such callers together get half of the connections to the
    /// database, so however many wait, the shop and the service's own work do not wait behind them.
    async fn for_the_public<T>(&self, reading: impl Future<Output = T>) -> T {
        let _turn = self
            .public_reads
            .acquire()
            .await
            .expect("the semaphore is never closed");
        reading.await
    }

    /// Where the payer sees `invoice`.
    pub fn checkout_url(&self, invoice: &Invoice) -> String {
        format!(
            "{}/pay/{}",
            self.config.public_url.trim_end_matches('/'),
            invoice.id
        )
    }

    /// The link that pays what is due on `invoice`, while anything should be paid.
    fn payment_link(&self, invoice: &Invoice) -> Option<String> {
        let link = PaymentLink {
            recipient: self.config.account,
            amount: Some(invoice.due()),
            reference: Some(invoice.id),
            label: Some(self.config.name.clone()),
            expires: Some(invoice.expires_at / 1000),
            shop: None,
        };
        (invoice.status == Status::Open && now() < invoice.expires_at)
            .then(|| self.link_to_uri(link, Some(&self.checkout_url(invoice))))
    }

    /// The link that a customer pays any amount to, any number of times.
    fn deposit_uri(&self, link: &records::DepositLink) -> String {
        let link = PaymentLink {
            recipient: self.config.account,
            reference: Some(link.id),
            label: Some(self.config.name.clone()),
            ..PaymentLink::default()
        };
        self.link_to_uri(link, None)
    }

    /// `units` as people read it, with the asset's name.
    pub fn money(&self, units: u128) -> String {
        format_money(units, self.client.network())
    }
}

/// Starts `task` again whenever it fails. Each resumes from the books, just as after a crash.
async fn keep<F>(name: &str, merchant: Arc<Merchant>, task: impl Fn(Arc<Merchant>) -> F)
where
    F: Future<Output = Result<(), Error>>,
{
    while let Err(error) = task(merchant.clone()).await {
        tracing::warn!("{name} will try again: {error}");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// As [`keep`], for a task that holds on to gateways or indexers, and so must begin again at each reload.
async fn keep_current<F>(name: &str, merchant: Arc<Merchant>, task: fn(Arc<Merchant>) -> F)
where
    F: Future<Output = Result<(), Error>>,
{
    let current = |it: Arc<Merchant>| async move { it.at_each_reload(|| task(it.clone())).await };
    keep(name, merchant, current).await;
}

fn now() -> Millis {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_millis() as Millis
}

/// `time` in RFC 3339.
fn timestamp(time: Millis) -> String {
    format!(
        "{:.3}",
        jiff::Timestamp::from_millisecond(time as i64).unwrap_or_default()
    )
}
