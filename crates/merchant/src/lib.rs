//! The service that a shop runs to take Lantern Pay: invoices, a checkout page, webhooks and refunds.
//!
//! It trusts no gateway. An invoice is paid only by receipts verified here, against the genesis, and a
//! quorum read shows when a feed has kept some back. All that it knows is in its books, so it may be
//! killed at any moment. `docs/merchants.md` is the guide.
//!
//! ```text
//! shop ──order──▶ desk ──▶ ┌───────┐ ──▶ webhooks ──▶ shop
//! gateway ──────▶ feed ──▶ │ books │ ──▶ checkout ──▶ payer
//! quorum ──▶ reconcile ──▶ └───────┘ ──▶ refunds ───▶ wallet
//! ```

mod books;
mod config;
mod desk;
mod error;
mod feed;
mod http;
mod invoice;
mod links;
mod reconcile;
pub mod records;
mod refunds;
mod watchers;
mod webhooks;

pub use config::Config;
pub use error::Error;
pub use invoice::{Exception, Hold, Invoice, Status, Terms};
pub use webhooks::Endpoint;

use books::Books;
use desk::Desk;
use lantern_client::{Client, PaymentLink, Wallet, format_money};
use lantern_protocol::Millis;
use refunds::Till;
use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::{
    net::TcpListener,
    sync::{Semaphore, watch},
    task::JoinSet,
};
use webhooks::Courier;

/// One shop's service.
pub struct Merchant {
    config: Config,
    client: Client,
    till: Option<Till>,
    courier: Option<Courier>,
    books: Books,
    desk: Desk,
    /// Held by whoever reads the books for a caller without the key.
    public_reads: Semaphore,
    /// The index of the gateway that the feed starts at.
    gateway: watch::Sender<usize>,
}

impl Merchant {
    /// Opens the books. Without a `wallet` the service holds no key, and cannot refund.
    pub async fn open(
        config: Config,
        client: Client,
        wallet: Option<Wallet>,
    ) -> Result<Arc<Self>, Error> {
        config.check()?;
        if wallet
            .as_ref()
            .is_some_and(|wallet| wallet.address() != config.account)
        {
            return Err(Error::Setup(
                "The `wallet` is not that of the `account`. Correct one of them.".into(),
            ));
        }
        let courier = config.webhook.as_ref().map(Courier::new).transpose()?;
        let books = Books::open(&config, client.network()).await?;
        Ok(Arc::new(Self {
            config,
            client,
            till: wallet.map(Till::new),
            courier,
            books,
            desk: Desk::new(),
            public_reads: Semaphore::new(books::READERS as usize / 2),
            gateway: watch::Sender::new(0),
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
        tasks.spawn(keep("desk", self.clone(), desk::serve));
        tasks.spawn(keep("feed", self.clone(), feed::follow));
        tasks.spawn(keep("reconcile", self.clone(), reconcile::run));
        tasks.spawn(keep("refunds", self.clone(), refunds::send));
        tasks.spawn(keep("webhooks", self.clone(), webhooks::deliver));
        http::server(listener, &self.config)
            .serve(site, std::future::pending())
            .await;
        Ok(())
    }

    /// How it is set up.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The invoice with `id`.
    pub async fn invoice(&self, id: &str) -> Result<Invoice, Error> {
        self.books.get(id).await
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

    /// `units` as people read it, with the asset's name.
    pub fn money(&self, units: u128) -> String {
        format_money(units, self.client.network())
    }
}

/// Starts `task` again whenever it fails. Each resumes from the books, just as after a crash.
async fn keep<F>(name: &str, merchant: Arc<Merchant>, task: fn(Arc<Merchant>) -> F)
where
    F: Future<Output = Result<(), Error>>,
{
    while let Err(error) = task(merchant.clone()).await {
        tracing::warn!("{name} will try again: {error}");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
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
