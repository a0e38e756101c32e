//! Real validators prove what a payee lacks, though its only gateway hides a payment and others keep arriving.

mod harness;

use axum::{
    body::{Body, Bytes},
    extract::State,
    http::{Method, Uri},
    response::{IntoResponse as _, Response},
};
use harness::{Net, PATIENCE, Process, reserve_address};
use lantern_client::{Client, Payments};
use lantern_merchant::Config;
use lantern_protocol::{Address, Receipt, Reference, Transfer, api::PaymentEvent};
use serde_json::{Value, json};
use std::{process::Stdio, time::Duration};
use tokio::{
    net::TcpListener,
    task::JoinSet,
    time::{sleep, timeout},
};

/// The amounts of the payments that the gateway hides, and of those beside which it claims a gap.
const HIDDEN: u64 = 777;
const BESIDE_A_GAP: u64 = 555;

/// One server-sent line of a feed, as the hostile gateway passes it on.
fn doctor(line: &[u8]) -> Vec<u8> {
    let Some(data) = line.strip_prefix(b"data:") else {
        return line.to_vec();
    };
    let mut event: PaymentEvent = serde_json::from_slice(data).unwrap();
    for bundle in &mut event.bundles {
        bundle.inclusions.retain(|it| it.transfer.amount != HIDDEN);
        event.gap |= bundle
            .inclusions
            .iter()
            .any(|it| it.transfer.amount == BESIDE_A_GAP);
    }
    event.bundles.retain(|bundle| !bundle.inclusions.is_empty());
    format!("data:{}\n", json!(event)).into()
}

async fn relay(State(honest): State<String>, method: Method, uri: Uri, body: Bytes) -> Response {
    let request = reqwest::Client::new().request(method, format!("{honest}{uri}"));
    let answer = request.body(body).send().await.unwrap();
    if !uri.path().ends_with("/payments") {
        return (answer.status(), answer.bytes().await.unwrap()).into_response();
    }
    let lines =
        futures_util::stream::unfold((answer, Vec::new()), async |(mut answer, mut rest)| {
            loop {
                if let Some(end) = rest.iter().position(|&byte| byte == b'\n') {
                    let line = doctor(rest.drain(..=end).as_slice());
                    return Some((Ok::<_, std::io::Error>(line), (answer, rest)));
                }
                rest.extend(answer.chunk().await.ok()??);
            }
        });
    Body::from_stream(lines).into_response()
}

/// The URL of that gateway.
async fn hostile(net: &Net) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let honest = net.folder.peers.gateways[0].clone();
    let router = axum::Router::new().fallback(relay).with_state(honest);
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

/// Has Alice pay `recipient` without a pause, until the result is dropped.
fn keep_paying(net: &Net, recipient: Address) -> JoinSet<()> {
    let (client, key) = (net.client(), net.key("alice"));
    let mut payer = JoinSet::new();
    payer.spawn(async move {
        for sequence in 0.. {
            let (sender, reference) = (key.address(), Reference::default());
            let transfer = Transfer {
                sender,
                sequence,
                recipient,
                amount: 2,
                reference,
            };
            client
                .pay(&transfer.sign(client.network(), &key))
                .await
                .unwrap();
        }
    });
    payer
}

/// Has Bob pay himself, which credits him as any payment does.
async fn pay_bob(net: &Net, sequence: u64, amount: u64, reference: Reference) -> Receipt {
    let transfer = net
        .sign("bob", sequence, net.address("bob"), amount)
        .transfer;
    let signed = Transfer {
        reference,
        ..transfer
    }
    .sign(net.network(), &net.key("bob"));
    net.client().pay(&signed).await.unwrap().into_inner()
}

/// Whether the gap that comes beside a payment is reported. It has been judged once the cursor moves on.
async fn reports_the_gap(payments: &mut Payments) -> bool {
    let mut held_at = None;
    loop {
        let paid = payments.next().await;
        if paid.gap || held_at.as_ref().is_some_and(|at| *at != paid.cursor) {
            return paid.gap;
        }
        if paid.transfers().any(|it| it.amount == BESIDE_A_GAP) {
            held_at = Some(paid.cursor);
        }
    }
}

/// K11.
#[tokio::test(flavor = "multi_thread")]
async fn a_subscriber_is_told_of_a_gateways_gap_only_if_it_lacks_a_payment() {
    let net = Net::start("");
    let client = Client::new(net.network().clone(), &[hostile(&net).await]).unwrap();
    let bob = net.address("bob");
    let mut payments = client
        .payments(bob, None)
        .holding(100_000, [])
        .trusting_opening();
    let _payer = keep_paying(&net, bob);

    pay_bob(&net, 0, BESIDE_A_GAP, Reference::default()).await;
    assert_eq!(
        timeout(PATIENCE, reports_the_gap(&mut payments)).await,
        Ok(false)
    );

    pay_bob(&net, 1, HIDDEN, Reference::default()).await;
    pay_bob(&net, 2, BESIDE_A_GAP, Reference::default()).await;
    assert_eq!(
        timeout(PATIENCE, reports_the_gap(&mut payments)).await,
        Ok(true)
    );
}

/// Whether a busy shop that has told its SDK no sum is told of a gap: first when it has missed nothing, and then when it has.
async fn gaps_with_no_sum(net: &Net, shop: Address) -> [bool; 2] {
    let client = Client::new(net.network().clone(), &[hostile(net).await]).unwrap();
    let mut payments = client.payments(shop, None);
    let pay = async |sequence, amount| {
        let signed = net.sign("bob", sequence, shop, amount);
        net.client().pay(&signed).await.unwrap();
    };
    pay(0, 100).await;
    let _payer = keep_paying(net, shop);

    pay(1, BESIDE_A_GAP).await;
    let first = timeout(PATIENCE, reports_the_gap(&mut payments)).await;
    pay(2, HIDDEN).await;
    pay(3, BESIDE_A_GAP).await;
    let second = timeout(PATIENCE, reports_the_gap(&mut payments)).await;
    [first.unwrap(), second.unwrap()]
}

/// K11.
#[tokio::test(flavor = "multi_thread")]
async fn a_busy_shop_that_gives_no_sum_is_told_of_a_gap_only_if_it_lacks_a_payment() {
    let shop = lantern_protocol::SecretKey::from_seed(&[9; 32]).address();
    assert_eq!(gaps_with_no_sum(&Net::start(""), shop).await, [false, true]);
}

/// What is left of K11. The answer is "not known", where 0.2.0 knew.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a gap, though nothing was missed")]
async fn so_is_one_that_had_money_before_its_feed_began() {
    let net = Net::start("");
    let [before, after] = gaps_with_no_sum(&net, net.address("shop")).await;
    assert!(after, "a missed payment had no gap");
    assert!(!before, "a gap, though nothing was missed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_of_many_accounts_settles_a_gap_from_its_own_sums() {
    let net = Net::start("");
    let client = Client::new(net.network().clone(), &[hostile(&net).await]).unwrap();
    let accounts = [net.address("bob"), Address([7; 32])];
    let mut payments = client
        .payments_to_many(&accounts, None)
        .unwrap()
        .holding(100_000, [])
        .trusting_opening();

    pay_bob(&net, 0, BESIDE_A_GAP, Reference::default()).await;
    assert_eq!(
        timeout(PATIENCE, reports_the_gap(&mut payments)).await,
        Ok(false)
    );

    pay_bob(&net, 1, HIDDEN, Reference::default()).await;
    pay_bob(&net, 2, BESIDE_A_GAP, Reference::default()).await;
    let missing = async |mut payments: Payments| loop {
        let paid = payments.next().await;
        if paid.gap {
            return paid.missing;
        }
    };
    // One that has not said what the genesis gave it must not take that for a lost payment.
    let both = async {
        tokio::join!(
            missing(payments),
            missing(client.payments(accounts[0], None))
        )
    };
    assert_eq!(timeout(PATIENCE, both).await, Ok((HIDDEN.into(), 0)));
}

/// The merchant service's API.
struct Api {
    url: String,
    key: String,
}

impl Api {
    async fn call(&self, method: Method, path: &str, body: Value) -> Option<Value> {
        let request = reqwest::Client::new().request(method, format!("{}{path}", self.url));
        let request = request
            .bearer_auth(&self.key)
            .header("idempotency-key", rand::random::<u64>());
        let answer = request.json(&body).send().await.ok()?;
        answer.error_for_status().ok()?.json().await.ok()
    }

    async fn invoice(&self, seconds: u64) -> Reference {
        let order = json!({"amount": HIDDEN.to_string(), "expires_in": seconds});
        let invoice = self.call(Method::POST, "/v1/invoices", order).await;
        serde_json::from_value(invoice.unwrap()["id"].take()).unwrap()
    }

    /// The record at `path`, once its `field` has `value`.
    async fn once(&self, path: &str, field: &str, value: &str) -> Value {
        let wait = async {
            loop {
                match self.call(Method::GET, path, Value::Null).await {
                    Some(record) if record[field] == value => return record,
                    _ => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        let record = timeout(2 * PATIENCE, wait).await;
        record.unwrap_or_else(|_| panic!("{path} never had {field} {value}"))
    }
}

/// Z194 and Z244. The shop's clock was an hour ahead at `init`.
#[tokio::test(flavor = "multi_thread")]
async fn a_busy_shop_expires_an_unpaid_invoice_and_holds_one_whose_payment_is_hidden() {
    let net = Net::start("");
    let (bob, listen) = (net.address("bob"), reserve_address());
    net.run(&format!(
        "merchant init --name Shop --account {bob} --listen {listen} --first-service"
    ))
    .ok();
    let mut config = Config::load(&net.path("merchant.toml")).unwrap();
    config.opened_at = config.opened_at.map(|time| time + 3_600_000);
    std::fs::write(net.path("merchant.toml"), toml::to_string(&config).unwrap()).unwrap();

    let peers = net.path("localnet/network/peers.toml");
    let listed = std::fs::read_to_string(&peers).unwrap();
    let mut listed: toml::Table = listed.parse().unwrap();
    listed["gateways"] = vec![hostile(&net).await].into();
    std::fs::write(peers, listed.to_string()).unwrap();
    let _service = Process::spawn(net.command("merchant").stdout(Stdio::null()));
    let api = Api {
        url: format!("http://{listen}"),
        key: config.api_key,
    };
    api.once("/v1/account", "missing", "0").await;

    let _payer = keep_paying(&net, bob);
    let unpaid = api.invoice(2).await;
    api.once(&format!("/v1/invoices/{unpaid}"), "status", "expired")
        .await;

    let paid = api.invoice(10).await;
    let receipt = pay_bob(&net, 0, HIDDEN, paid).await;
    let path = format!("/v1/invoices/{paid}");
    assert_eq!(
        api.once(&path, "hold", "payment_missing").await["status"],
        "open"
    );
    api.once("/v1/account", "missing", &HIDDEN.to_string())
        .await;

    api.call(Method::POST, "/v1/receipts", json!(receipt))
        .await
        .unwrap();
    api.once(&path, "status", "paid").await;
    api.once("/v1/account", "missing", "0").await;
}
