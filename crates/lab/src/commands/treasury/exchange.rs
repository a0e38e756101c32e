//! The exchange and its customers, who use only what a real one has: the API, webhooks and a gateway.

use crate::{
    measure::{Clock, Micros, unix_ms},
    wallets::{self, Funds},
};
use anyhow::{Context, Result, ensure};
use axum::{Json, Router, extract::State, routing::post};
use futures_util::{StreamExt as _, future::try_join_all, stream};
use lantern_client::Client;
use lantern_merchant::{
    Config, Payout, PayoutStatus,
    records::{DepositLink, Webhook},
};
use lantern_protocol::{Address, MAX_RUN, Reference, Transfer};
use reqwest::Method;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    time::{sleep, timeout},
};

/// Withdrawals go to so many accounts in turn: few enough that each can be checked with a quorum read.
const RECIPIENTS: u64 = 251;

/// Withdrawals have so many different amounts in turn, so that paying one twice cannot make up for losing another.
const AMOUNTS: u64 = 97;

/// Keeps a backlog from running out of sockets. Time spent waiting for one counts.
const CONNECTIONS: usize = 384;

/// How long an instance may take before the request goes to the next, as a load balancer would send it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

const RETRY: Duration = Duration::from_millis(50);

/// What the exchange has heard.
#[derive(Default)]
pub struct Heard {
    /// Each withdrawal's id, and when the service first took it.
    pub accepted: HashMap<u64, (Reference, Micros)>,
    /// When it first heard that each payout was confirmed.
    pub confirmed: HashMap<Reference, Micros>,
}

pub struct Exchange {
    pub clock: Clock,
    pub client: Client,
    pub offered: u64,
    pub recipients: Vec<Address>,
    configs: Vec<Config>,
    /// The instance that answered last.
    instance: AtomicUsize,
    http: reqwest::Client,
    connections: Semaphore,
    heard: Mutex<Heard>,
}

impl Exchange {
    /// Has customers deposit enough for `offered` withdrawals, and starts the clock.
    pub async fn open(
        client: Client,
        configs: Vec<Config>,
        funds: Funds,
        offered: u64,
    ) -> Result<Self> {
        let empty_wallets = (funds.wallets..).take(RECIPIENTS as usize);
        let mut exchange = Self {
            clock: Clock::starting_at(unix_ms() + 500)?,
            client,
            offered,
            recipients: empty_wallets
                .map(|wallet| wallets::key(wallet).address())
                .collect(),
            configs,
            instance: AtomicUsize::new(0),
            http: reqwest::Client::builder().no_proxy().build()?,
            connections: Semaphore::new(CONNECTIONS),
            heard: Mutex::default(),
        };
        let funded = timeout(super::PATIENCE, exchange.fund(funds)).await;
        funded.context("the service never recorded the deposits")??;
        exchange.clock = Clock::starting_at(unix_ms() + 500)?;
        Ok(exchange)
    }

    async fn fund(&self, funds: Funds) -> Result<()> {
        let needed: u64 = (0..self.offered).map(|number| self.amount(number)).sum();
        let depositors = (needed + funds.reserve()).div_ceil(funds.spendable());
        ensure!(
            depositors < funds.wallets,
            "this needs more than {depositors} wallets"
        );

        let pay = async |wallet, recipient, amount, reference| {
            let key = wallets::key(wallet);
            let transfer = Transfer {
                sender: key.address(),
                sequence: 0,
                recipient,
                amount,
                reference,
            };
            self.client
                .pay(&transfer.sign(self.client.network(), &key))
                .await
        };
        let deposit = async |wallet: u64| {
            let customer = json!({ "customer": wallet.to_string() });
            let link: DepositLink = self
                .ask(Method::POST, "deposit-links", "k", &customer)
                .await;
            pay(wallet, self.account(), funds.spendable(), link.id).await
        };
        try_join_all((0..depositors).map(deposit)).await?;

        // Without depth, each round trip would confirm only sixteen withdrawals.
        let stake = self.client.network().parameters().stake_for(MAX_RUN);
        if stake > 0 {
            pay(
                depositors,
                self.account().stake_address(),
                stake,
                Reference::default(),
            )
            .await?;
        }

        while self
            .ask::<Value>(Method::GET, "account", "k", &Value::Null)
            .await["payments"]
            != depositors
        {
            sleep(RETRY).await;
        }
        Ok(())
    }

    /// The hot wallet.
    pub fn account(&self) -> Address {
        self.configs[0].account
    }

    /// At least the reserve, which opens its recipient's account.
    pub fn amount(&self, number: u64) -> u64 {
        self.client.network().parameters().reserve + 1 + number % AMOUNTS
    }

    pub fn recipient(&self, number: u64) -> Address {
        self.recipients[(number % RECIPIENTS) as usize]
    }

    pub fn heard(&self) -> MutexGuard<'_, Heard> {
        self.heard.lock().expect("no holder panics")
    }

    fn request(&self, instance: usize, method: Method, path: &str) -> reqwest::RequestBuilder {
        let config = &self.configs[instance % self.configs.len()];
        let url = format!("{}/v1/{path}", config.public_url);
        self.http.request(method, url).bearer_auth(&config.api_key)
    }

    /// Sends a request to one instance after another, until one answers it.
    async fn ask<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        key: &str,
        body: &Value,
    ) -> T {
        let _connection = self.connections.acquire().await;
        loop {
            let instance = self.instance.load(Relaxed);
            let request = self
                .request(instance, method.clone(), path)
                .timeout(REQUEST_TIMEOUT);
            let request = request.header("idempotency-key", key).json(body);
            if let Ok(answer) =
                async { request.send().await?.error_for_status()?.json().await }.await
            {
                return answer;
            }
            _ = self
                .instance
                .compare_exchange(instance, instance + 1, Relaxed, Relaxed);
            sleep(RETRY).await;
        }
    }

    /// Asks for a withdrawal, or asks again. Says whether it is confirmed.
    pub async fn withdraw(&self, number: u64) -> bool {
        let request = json!({
            "recipient": self.recipient(number),
            "amount": self.amount(number).to_string(),
            "customer": (number % RECIPIENTS).to_string(),
        });
        let payout: Payout = self
            .ask(Method::POST, "payouts", &number.to_string(), &request)
            .await;
        self.heard()
            .accepted
            .entry(number)
            .or_insert((payout.id, self.clock.now()));
        self.note(&payout)
    }

    fn note(&self, payout: &Payout) -> bool {
        let is_confirmed = payout.status == PayoutStatus::Confirmed;
        if is_confirmed {
            self.heard()
                .confirmed
                .entry(payout.id)
                .or_insert(self.clock.now());
        }
        is_confirmed
    }

    /// Asks for these withdrawals again. Returns those that are not yet confirmed.
    pub async fn repeat(&self, numbers: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let repeat = |number| async move { (!self.withdraw(number).await).then_some(number) };
        let answers = stream::iter(numbers)
            .map(repeat)
            .buffer_unordered(CONNECTIONS / 2);
        answers.filter_map(std::future::ready).collect().await
    }

    /// Asks for every withdrawal again, paid or not, until the service calls each confirmed.
    pub async fn repeat_until_confirmed(self: Arc<Self>) {
        let mut open: Vec<_> = (0..self.offered).collect();
        while !open.is_empty() {
            // The last withdrawals' webhooks are still to come, and this would delay them.
            sleep(Duration::from_secs(1)).await;
            open = self.repeat(open).await;
        }
    }

    pub async fn take_webhooks(self: Arc<Self>, listener: TcpListener) {
        let take = async |State(exchange): State<Arc<Self>>,
                          Json(webhook): Json<Webhook<Value>>| {
            if let Ok(payout) = serde_json::from_value(webhook.data) {
                exchange.note(&payout);
            }
        };
        let router = Router::new().route("/", post(take)).with_state(self);
        axum::serve(listener, router)
            .await
            .expect("serving never fails");
    }

    /// The service's statement.
    pub async fn statement(&self) -> Result<String> {
        let request = self.request(self.instance.load(Relaxed), Method::GET, "statement.csv");
        Ok(request.send().await?.error_for_status()?.text().await?)
    }
}
