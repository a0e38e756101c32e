//! The shop and its customers, who use only what a real one has: the API, webhooks and a gateway.

use super::{LEAD, PATIENCE};
use crate::{
    measure::{Clock, Micros, SECOND, unix_ms},
    wallets::{self, Wallet},
};
use anyhow::{Result, ensure};
use axum::{Json, Router, extract::State, http::HeaderMap, routing::post};
use lantern_client::Client;
use lantern_merchant::{
    Config, Invoice,
    records::{Kind, Webhook},
};
use lantern_protocol::{Receipt, Reference, Transfer};
use serde_json::{Value, json};
use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    task::JoinSet,
    time::{sleep, timeout},
};

/// What every order costs.
pub const PRICE: u64 = 1_250;
/// Keeps a backlog from running out of sockets. Time spent waiting for one counts.
const CONNECTIONS: usize = 384;
const RETRY: Duration = Duration::from_millis(50);

/// What was seen of one invoice, and when.
#[derive(Default)]
pub struct Sale {
    /// When its payment was due.
    pub due: Micros,
    /// When the shop had the invoice.
    pub opened: Option<Micros>,
    /// When the payer had the receipt.
    pub confirmed: Option<Micros>,
    /// When a plain subscription had it.
    pub seen: Option<Micros>,
    /// When the service says that it marked it paid.
    pub marked: Option<Micros>,
    /// When the shop first heard that it was paid.
    pub paid: Option<Micros>,
    /// The ids of the events that said so.
    pub events: BTreeSet<Vec<u8>>,
    /// How many webhooks carried them.
    pub webhooks: u64,
}

/// All that was seen.
#[derive(Default)]
pub struct Sales {
    pub by_invoice: HashMap<Reference, Sale>,
    /// Events that an exact payment, made in time, must never cause.
    pub surprises: Vec<Kind>,
}

/// Who pays the invoices, and who is told of it.
pub trait Customers: Send + Sync {
    /// The wallet that pays `order`, and the sequence that it uses.
    fn payer(&self, order: u64) -> (Wallet, u64);

    /// `transfer` is about to be sent.
    fn sent(&self, _transfer: &Transfer) {}

    /// A payment that was `due` then has its receipt.
    fn confirmed(&self, _receipt: &Receipt, _due: Micros) {}
}

pub struct Shop {
    pub clock: Clock,
    client: Client,
    config: Config,
    customers: Box<dyn Customers>,
    http: reqwest::Client,
    api_connections: Semaphore,
    gateway_connections: Semaphore,
    sales: Mutex<Sales>,
}

impl Shop {
    /// Waits for the service to be healthy, and starts the clock.
    pub async fn open(
        client: Client,
        config: Config,
        customers: Box<dyn Customers>,
    ) -> Result<Self> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .timeout(Duration::from_secs(60))
            .build()?;
        let health = format!("{}/health", config.public_url);
        let waiting = Instant::now();
        while !http
            .get(&health)
            .send()
            .await
            .is_ok_and(|response| response.status().is_success())
        {
            ensure!(
                waiting.elapsed().as_secs() < 60,
                "the service never became healthy"
            );
            sleep(RETRY).await;
        }

        let [api_connections, gateway_connections] = [CONNECTIONS; 2].map(Semaphore::new);
        let clock = Clock::starting_at(unix_ms() + 500)?;
        let sales = Mutex::default();
        Ok(Self {
            clock,
            client,
            config,
            customers,
            http,
            api_connections,
            gateway_connections,
            sales,
        })
    }

    /// The same shop, in a run that has its own clock.
    pub fn keeping_time_by(self, clock: Clock) -> Self {
        Self { clock, ..self }
    }

    /// Places every order on time, whatever became of those before, and waits until all are paid.
    pub async fn sell_for(self: &Arc<Self>, rate: u64, seconds: u64) {
        let orders = rate * seconds;
        let mut sales = JoinSet::new();
        for order in 0..orders {
            let opens = order * SECOND / rate;
            self.clock.reach(opens).await;
            sales.spawn(self.clone().sell(order, opens + LEAD));
        }
        timeout(PATIENCE, self.heard_of(orders)).await.ok();
    }

    pub fn sales(&self) -> MutexGuard<'_, Sales> {
        self.sales.lock().expect("no holder panics")
    }

    /// Opens an invoice now, and has a wallet pay it when it is `due`.
    async fn sell(self: Arc<Self>, order: u64, due: Micros) {
        let reference = self.open_invoice(order).await.id;
        self.sales().by_invoice.insert(
            reference,
            Sale {
                due,
                opened: Some(self.clock.now()),
                ..Sale::default()
            },
        );
        self.clock.reach(due).await;

        let (wallet, sequence) = self.customers.payer(order);
        let key = wallets::key(wallet);
        let recipient = self.config.account;
        let transfer = Transfer {
            sender: key.address(),
            sequence,
            recipient,
            amount: PRICE,
            reference,
        };
        let _connection = self.gateway_connections.acquire().await;
        let signed = transfer.sign(self.client.network(), &key);
        self.customers.sent(&transfer);
        if let Ok(receipt) = self.client.pay(&signed).await {
            self.customers.confirmed(&receipt.into_inner(), due);
            self.sales()
                .by_invoice
                .entry(reference)
                .or_default()
                .confirmed = Some(self.clock.now());
        }
    }

    async fn open_invoice(&self, order: u64) -> Invoice {
        let _connection = self.api_connections.acquire().await;
        let terms = json!({ "amount": PRICE.to_string(), "order_id": order.to_string() });
        loop {
            let request = self
                .http
                .post(format!("{}/v1/invoices", self.config.public_url))
                .json(&terms);
            let request = request
                .bearer_auth(&self.config.api_key)
                .header("idempotency-key", order);
            match async { request.send().await?.error_for_status()?.json().await }.await {
                Ok(invoice) => return invoice,
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// Follows the account as any program could, with no service between.
    pub async fn subscribe(self: Arc<Self>) {
        let mut payments = self.client.payments(self.config.account, None);
        loop {
            let paid = payments.next().await;
            let now = self.clock.now();
            let mut sales = self.sales();
            for transfer in paid.transfers() {
                sales
                    .by_invoice
                    .entry(transfer.reference)
                    .or_default()
                    .seen
                    .get_or_insert(now);
            }
        }
    }

    pub async fn take_webhooks(self: Arc<Self>, listener: TcpListener) {
        let router = Router::new()
            .route("/", post(take_webhook))
            .with_state(self);
        axum::serve(listener, router)
            .await
            .expect("serving never fails");
    }

    /// Waits until `orders` invoices are confirmed, seen and paid.
    async fn heard_of(&self, orders: u64) {
        let is_done = |sale: &&Sale| sale.confirmed.and(sale.seen).and(sale.paid).is_some();
        while self.sales().by_invoice.values().filter(is_done).count() < orders as usize {
            sleep(10 * RETRY).await;
        }
    }

    /// The service's statement.
    pub async fn statement(&self) -> Result<String> {
        let request = self
            .http
            .get(format!("{}/v1/statement.csv", self.config.public_url));
        Ok(request
            .bearer_auth(&self.config.api_key)
            .send()
            .await?
            .error_for_status()?
            .text()
            .await?)
    }
}

async fn take_webhook(
    State(shop): State<Arc<Shop>>,
    headers: HeaderMap,
    Json(webhook): Json<Webhook<Value>>,
) {
    let mut sales = shop.sales();
    match (
        webhook.kind,
        serde_json::from_value::<Invoice>(webhook.data),
    ) {
        (Kind::InvoicePaid, Ok(invoice)) if invoice.received == PRICE.into() => {
            let sale = sales.by_invoice.entry(invoice.id).or_default();
            sale.marked = invoice
                .paid_at
                .map(|time| time.saturating_sub(shop.clock.start_ms) * 1_000);
            sale.paid.get_or_insert(shop.clock.now());
            sale.events
                .extend(headers.get("webhook-id").map(|id| id.as_bytes().to_vec()));
            sale.webhooks += 1;
        }
        (kind, _) => sales.surprises.push(kind),
    }
}
