//! Seeded days of trade, held to a ledger of the test's own: the books, the events, the statements and all that is sent.
//!
//! A day has outages across invoices' deadlines and restores, and ends with a damaged send log. The test dates each payment
//! itself, and waits for the books after each step. So a seed fixes every outcome, however slow the machine is.

use crate::{
    gateway::{key, now},
    shop::{Shop, eventually, path_of},
};
use futures_util::future::join_all;
use rand::{prelude::*, rngs::StdRng};
use serde_json::{Value, json};
use std::{cell::RefCell, fs, os::unix::fs::FileExt as _, time::Duration};

const PRICE: u64 = 1_000;
const FUNDS: u64 = 50_000;

/// A withdrawal that the account can never cover.
const TOO_MUCH: &str = "7000000";

#[derive(Clone, Copy, Debug)]
enum Step {
    Sell,
    Pay,
    Cancel,
    Refund,
    Withdraw,
    Outage,
    BackUp,
    Restore,
}

/// How often each step comes in a day. The seed orders them.
const DAY: [(Step, usize); 8] = [
    (Step::Sell, 3),
    (Step::Pay, 12),
    (Step::Cancel, 2),
    (Step::Refund, 4),
    (Step::Withdraw, 2),
    (Step::Outage, 3),
    (Step::BackUp, 2),
    (Step::Restore, 2),
];

struct Payment {
    amount: u64,
    made_at: u64,
    is_late: bool,
    refunds: Vec<u64>,
}

/// An invoice, by the rules of `docs/merchants.md` with `refund_late`.
struct Sale {
    id: String,
    status: &'static str,
    /// Whether its deadline has passed, or it was cancelled.
    is_over: bool,
    payments: Vec<Payment>,
    events: Vec<&'static str>,
}

impl Sale {
    fn sum(&self, of: impl Fn(&Payment) -> u64) -> u64 {
        self.payments.iter().map(of).sum()
    }

    fn receive(&mut self, amount: u64, made_at: u64) {
        let is_late = self.is_over;
        let refunds = Vec::from_iter(is_late.then_some(amount));
        self.payments.push(Payment {
            amount,
            made_at,
            is_late,
            refunds,
        });
        let received = self.sum(|it| it.amount);
        if self.status == "open" && received >= PRICE {
            self.status = "paid";
            self.events.push("paid");
        }
        self.events.extend(match self.status {
            "open" => Some("partial"),
            "paid" => (received > PRICE).then_some("excess"),
            _ => Some("late"),
        });
    }

    fn end(&mut self) {
        self.is_over = true;
        if self.status == "open" {
            self.status = "expired";
            self.events.push("expired");
        }
    }
}

struct Day {
    shop: Shop,
    http: reqwest::Client,
    instances: &'static [&'static str],
    urls: Vec<String>,
    random: StdRng,
    /// The seed, and the steps so far.
    story: String,
    backups: Vec<String>,
    sales: Vec<Sale>,
    withdrawals: Vec<u64>,
    cancelled: Vec<String>,
    /// Each recorded period that has been given out: its query, and its lines.
    periods: Vec<(String, Vec<String>)>,
}

fn sorted<T: Ord>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort();
    items
}

/// A time that has passed, and that is later than `time`.
async fn after(time: u64) -> u64 {
    eventually(async || Some(now()).filter(|&now| now > time)).await
}

impl Day {
    async fn start(&mut self) {
        self.shop.stop().await;
        self.urls.clear();
        let mut order = self.instances.to_vec();
        order.shuffle(&mut self.random);
        for instance in order {
            self.shop.start_as(instance).await;
            self.urls.push(self.shop.config.public_url.clone());
        }
    }

    async fn post(&self, path: &str, body: Value) -> Value {
        let key = rand::random::<u64>().to_string();
        let ask = async || Some(self.shop.post(path, &key, body.clone()).await);
        let answer = eventually(async || ask().await.filter(|it| it["retry"] != true)).await;
        assert!(answer["code"].is_null(), "{}: {answer}", self.story);
        answer
    }

    async fn get(&self, path: &str) -> Value {
        eventually(async || Some(self.shop.get(path).await).filter(|it| it["retry"] != true)).await
    }

    /// Waits until `found` gives what the ledger has.
    async fn expect(&self, what: &str, ledger: Value, found: impl AsyncFn() -> Value) {
        let last = RefCell::new(Value::Null);
        let agrees = eventually(async || {
            let found = found().await;
            last.replace(found.clone());
            (found == ledger).then_some(())
        });
        _ = tokio::time::timeout(Duration::from_secs(115), agrees).await;
        assert_eq!(last.into_inner(), ledger, "{what}, after {}", self.story);
    }

    async fn expect_invoice(&self, sale: &Sale) {
        let sums = [
            sale.sum(|it| it.amount),
            sale.sum(|it| it.amount * u64::from(it.is_late)),
            sale.sum(|it| it.refunds.iter().sum()),
            0,
        ];
        let ledger = json!([sale.status, sums.map(|sum| sum.to_string())]);
        self.expect("an invoice", ledger, async || {
            let invoice = self.get(&format!("/v1/invoices/{}", sale.id)).await;
            let sums =
                ["received", "received_late", "refunded", "refunding"].map(|it| &invoice[it]);
            json!([invoice["status"], sums])
        })
        .await;
    }

    /// Opens an invoice, and says when.
    async fn sell(&mut self, expires_in: u64) -> u64 {
        let terms = json!({"amount": PRICE.to_string(), "expires_in": expires_in});
        let invoice = self.post("/v1/invoices", terms).await;
        let id = invoice["id"].as_str().unwrap().into();
        self.sales.push(Sale {
            id,
            status: "open",
            is_over: false,
            payments: Vec::new(),
            events: Vec::new(),
        });
        invoice["created_at"].as_u64().unwrap()
    }

    async fn step(&mut self, step: Step) {
        self.story += &format!(" {step:?}");
        self.shop.config.public_url = self.urls.choose(&mut self.random).unwrap().clone();
        let index = self.random.random_range(0..self.sales.len());
        let amount = *[300, 400, 600, PRICE, 1_300]
            .choose(&mut self.random)
            .unwrap();
        let id = self.sales[index].id.clone();
        match step {
            Step::Sell => _ = self.sell(86_400).await,
            Step::Pay => {
                let (transfer, made_at) = (self.shop.transfer(&id, amount), after(now()).await);
                self.shop
                    .show(&self.shop.committee.certify(transfer, made_at));
                self.sales[index].receive(amount, made_at);
            }
            Step::Cancel => {
                self.post(&format!("/v1/invoices/{id}/cancel"), json!({}))
                    .await;
                if self.sales[index].status == "open" {
                    self.sales[index].end();
                }
            }
            Step::Refund => self.refund().await,
            Step::Withdraw => {
                self.withdraw(&amount.to_string()).await;
                self.withdrawals.push(amount);
                let path = self.withdraw(TOO_MUCH).await;
                self.shop.cancel(&path).await;
                self.cancelled.push(path);
            }
            Step::Outage => self.outage(amount).await,
            Step::BackUp => {
                self.backups.push(self.shop.back_up().await);
                self.start().await;
            }
            // The first backup is kept for the end of the day.
            Step::Restore if self.backups.len() > 1 => self.restore().await,
            Step::Restore => self.audit().await,
        }
        self.expect_invoice(&self.sales[index]).await;
    }

    async fn withdraw(&self, amount: &str) -> String {
        let terms = json!({"recipient": key(8).address(), "amount": amount});
        path_of(&self.post("/v1/payouts", terms).await)
    }

    /// Returns a half or all of some closed invoice's first payment.
    async fn refund(&mut self) {
        let is_due = |index: &usize| {
            let Sale {
                status, payments, ..
            } = &self.sales[*index];
            *status != "open" && payments.first().is_some_and(|it| it.refunds.is_empty())
        };
        let Some(index) = (0..self.sales.len())
            .filter(is_due)
            .choose(&mut self.random)
        else {
            return;
        };
        let first = &mut self.sales[index].payments[0];
        let (amount, made_at) = (
            first.amount / self.random.random_range(1..=2),
            first.made_at,
        );
        first.refunds.push(amount);
        let listed = self
            .get(&format!("/v1/payments?invoice={}", self.sales[index].id))
            .await;
        let payment = listed
            .as_array()
            .unwrap()
            .iter()
            .find(|it| it["made_at"] == made_at)
            .unwrap();
        self.post(
            "/v1/refunds",
            json!({"payment": payment["id"], "amount": amount.to_string()}),
        )
        .await;
        self.expect_invoice(&self.sales[index]).await;
    }

    /// An invoice is paid in time, while the service is down until after its deadline. The payment may be certified again
    /// meanwhile, and the feeds then show that receipt first.
    async fn outage(&mut self, amount: u64) {
        self.shop.hold_all_reads(true);
        let opened = self.sell(1).await;
        self.shop.stop().await;
        let sale = self.sales.last_mut().unwrap();
        let (transfer, late) = (
            self.shop.transfer(&sale.id, amount),
            after(opened + 1_000).await,
        );
        if self.random.random() {
            self.shop.show(&self.shop.committee.certify(transfer, late));
            sale.events.push("late");
        }
        self.shop
            .show(&self.shop.committee.certify(transfer, opened));
        sale.receive(amount, opened);
        self.start().await;
        self.expect_invoice(self.sales.last().unwrap()).await;

        self.shop.hold_all_reads(false);
        self.sales.last_mut().unwrap().end();
        self.expect_invoice(self.sales.last().unwrap()).await;
    }

    async fn restore(&mut self) {
        self.audit().await;
        self.shop.go_back_to(self.backups.pop().unwrap()).await;
        self.start().await;
        self.audit().await;
    }

    /// Flips a bit in the amount of a withdrawal that only the send logs have.
    async fn damage(&mut self) {
        self.story += " Damage";
        let backup = self.shop.back_up().await;
        self.start().await;
        let path = self.withdraw("1000000").await;
        self.shop.go_back_to(backup).await;
        for instance in self.instances {
            let log = self.shop.send_log(instance).join("entries-0000000000");
            if let Some(place) = fs::read_to_string(&log).unwrap().find("\"1000000\"") {
                let file = fs::File::options().write(true).open(log).unwrap();
                file.write_all_at(b"9", place as u64 + 1).unwrap();
            }
        }
        self.start().await;
        let has_settled = |it: &Value| it["state"] == "halted" || it["state"] == "signing";
        let treasury =
            eventually(async || Some(self.get("/v1/treasury").await).filter(has_settled)).await;
        assert_ne!(
            self.shop.get(&path).await["amount"],
            "9000000",
            "a flipped bit was believed"
        );
        assert_eq!(treasury["state"], "halted", "{}", self.story);
        self.audit().await;
    }

    async fn statement(&self, query: &str) -> Vec<String> {
        let config = &self.shop.config;
        // It breaks off if the instance checks in meanwhile.
        let download = async || {
            let request = self
                .http
                .get(format!("{}/v1/statement.csv?{query}", config.public_url));
            request
                .bearer_auth(&config.api_key)
                .send()
                .await
                .ok()?
                .text()
                .await
                .ok()
        };
        let text = eventually(async || download().await.filter(|it| it.starts_with("time,"))).await;
        sorted(text.lines().skip(1).map(String::from))
    }

    async fn audit(&mut self) {
        for sale in &self.sales {
            self.expect_invoice(sale).await;
            self.audit_payments(sale).await;
        }
        for path in &self.cancelled {
            assert_eq!(
                self.get(path).await["status"],
                "cancelled",
                "{}",
                self.story
            );
        }
        self.audit_events().await;
        self.audit_money().await;

        for (query, lines) in &self.periods {
            assert_eq!(
                self.statement(query).await,
                *lines,
                "a period changed, after {}",
                self.story
            );
        }
        let until = jiff::Timestamp::from_millisecond(now() as i64).unwrap();
        let query = format!("dated=recorded&balances=true&until={until}");
        self.periods
            .push((query.clone(), self.statement(&query).await));
    }

    async fn audit_payments(&self, sale: &Sale) {
        let listed = self.get(&format!("/v1/payments?invoice={}", sale.id)).await;
        let found = listed.as_array().unwrap().iter();
        let found =
            found.map(|it| json!([it["made_at"], it["amount"], it["refunded"]]).to_string());
        let ledger = sale.payments.iter().map(|it| {
            let refunded: u64 = it.refunds.iter().sum();
            json!([it.made_at, it.amount.to_string(), refunded.to_string()]).to_string()
        });
        assert_eq!(
            sorted(found),
            sorted(ledger),
            "payments, after {}",
            self.story
        );
    }

    /// Two logs in files have no common order. So a restore from those may repeat fewer events, but no other kinds.
    async fn audit_events(&self) {
        let has_one_log = self.instances.len() == 1 || self.shop.config.send_log_table.is_some();
        let events = self.get("/v1/events").await;
        for sale in &self.sales {
            let bodies = events.as_array().unwrap().iter().map(|it| &it["body"]);
            let own = bodies.filter(|it| it["data"]["id"] == sale.id);
            let kinds = own.filter_map(|it| it["type"].as_str()?.strip_prefix("invoice."));
            // A slow feed can hold an invoice for a while.
            let told = Vec::from_iter(kinds.filter(|&kind| kind != "held"));
            let closings = told.iter().filter(|&&kind| kind == sale.status).count();
            let is_true = told.iter().all(|kind| sale.events.contains(kind))
                && closings == usize::from(sale.status != "open")
                && (told == sale.events || !has_one_log);
            assert!(
                is_true,
                "{told:?} for {:?}, after {}",
                sale.events, self.story
            );
        }
    }

    async fn audit_money(&self) {
        let payments = || self.sales.iter().flat_map(|sale| &sale.payments);
        let refunds = || payments().flat_map(|payment| &payment.refunds);
        let mut lines = vec![("payment", FUNDS as i64)];
        lines.extend(payments().map(|it| ("payment", it.amount as i64)));
        lines.extend(refunds().map(|&amount| ("refund", -(amount as i64))));
        lines.extend(
            self.withdrawals
                .iter()
                .map(|&amount| ("withdrawal", -(amount as i64))),
        );
        let kind_and_amount = |line: String| {
            let fields = Vec::from_iter(line.split(','));
            (
                fields[1].to_owned(),
                fields[6].replace('.', "").parse::<i64>().unwrap(),
            )
        };
        let found = async || {
            let mut lines = sorted(self.statement("").await.into_iter().map(kind_and_amount));
            // How many proofs there are depends on who led. Each has a line each way.
            if lines
                .iter()
                .filter(|it| it.0 == "upkeep")
                .map(|it| it.1)
                .sum::<i64>()
                == 0
            {
                lines.retain(|it| it.0 != "upkeep");
            }
            json!(lines)
        };
        self.expect("the statement", json!(sorted(lines)), found)
            .await;
        let sent = sorted(refunds().chain(&self.withdrawals).copied());
        assert_eq!(
            sorted(self.shop.sent()),
            sent,
            "what was sent, after {}",
            self.story
        );
    }
}

async fn trade(seed: u64, mut shop: Shop, instances: &'static [&'static str]) {
    shop.config.refund_late = true;
    shop.restart().await;
    shop.linger().await;
    let mut day = Day {
        backups: vec![shop.back_up().await],
        shop,
        http: reqwest::Client::new(),
        instances,
        urls: Vec::new(),
        random: StdRng::seed_from_u64(seed),
        story: format!("seed {seed}:"),
        sales: Vec::new(),
        withdrawals: Vec::new(),
        cancelled: Vec::new(),
        periods: Vec::new(),
    };
    day.start().await;
    day.sell(86_400).await;
    let mut steps = DAY.map(|(step, times)| vec![step; times]).concat();
    steps.shuffle(&mut day.random);
    for step in steps {
        Box::pin(day.step(step)).await;
    }
    day.restore().await;
    if day.shop.config.send_log_table.is_none() {
        day.damage().await;
    }
}

#[tokio::test]
async fn one_instance_keeps_true_books() {
    let day = async |seed| Box::pin(trade(seed, Shop::funded(FUNDS).await, &["a"])).await;
    join_all((0..3).map(day)).await;
}

#[tokio::test]
async fn two_instances_keep_true_books() {
    let day = async |seed| Box::pin(trade(seed, Shop::funded(FUNDS).await, &["a", "b"])).await;
    join_all((3..6).map(day)).await;
}

#[tokio::test]
async fn two_instances_with_a_table_keep_true_books() {
    let day = async |seed| {
        if let Some(shop) = Shop::moved_to_a_table(Shop::funded(FUNDS)).await {
            Box::pin(trade(seed, shop, &["a", "b"])).await;
        }
    };
    join_all((6..8).map(day)).await;
}
