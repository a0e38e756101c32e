//! Operators give seats new keys, and everything that has only the genesis follows.

mod harness;
#[path = "keys/keeping.rs"]
mod keeping;
#[path = "keys/moving.rs"]
mod moving;

use harness::{
    Net, Outcome, PATIENCE, Process,
    Server::{Gateway, Indexer, Validator},
    eventually, reserve_address,
};
use lantern_client::{Client, History};
use lantern_node::Config;
use lantern_protocol::{Batch, Certificate, InclusionBuilder, Receipt, Transfer, Vote};
use serde_json::{Value, json};
use std::{fs, net::TcpStream, process::Stdio, time::Duration};
use tokio::time::{Instant, sleep};

fn config(id: u16) -> String {
    format!("--config localnet/validators/{id}/validator.toml")
}

/// Has `operators` open roster `number`, which gives `seat` the key in `new.key`, and puts that key in its settings.
fn change_key(
    net: &Net,
    number: u16,
    seat: u16,
    options: &str,
    operators: impl IntoIterator<Item = u16>,
) {
    let (own, file) = (config(seat), format!("localnet/validators/{seat}/new.key"));
    net.run(&format!("roster describe {own} --new-key {file} {options}"))
        .ok();
    net.run("roster draft seat.json").ok();
    for id in operators {
        net.run(&format!("roster approve roster.json {}", config(id)))
            .ok();
    }
    net.run(&format!("roster status --until {number}")).ok();
    net.run("roster fetch").ok();
}

fn reconfigure(net: &Net, seat: u16, change: impl FnOnce(&mut Config)) {
    let path = net.path(&format!("localnet/validators/{seat}/validator.toml"));
    let mut config: Config = lantern_net::read_toml(&path).unwrap();
    config.key = "new.key".into();
    change(&mut config);
    config.save(&path).unwrap();
}

fn all_vote(net: &Net) {
    eventually("every validator votes", || {
        let status = net.run("roster status").lines.remove(0);
        status["awaited"] == json!([])
    });
}

/// A network folder that has only the genesis and the first addresses.
fn stale(net: &Net, name: &str) -> String {
    net.folder.save(&net.path(name)).unwrap();
    format!("--network {name}")
}

fn pay(net: &Net, amount: u64, options: &str) -> Value {
    let bob = net.address("bob");
    let receipt = net.run(&format!("pay {bob} {amount} {options}")).ok();
    fs::write(net.path(&format!("{amount}.json")), receipt.to_string()).unwrap();
    receipt
}

fn committee_of(receipt: &Value) -> &Value {
    &receipt["certificate"]["header"]["committee"]
}

/// Waits until `indexer` proves Alice's first `count` payments to a reader that has only the genesis.
async fn has_receipts(net: &Net, indexer: &str, count: u64) {
    let history = History::new(net.network().at_genesis(), &[indexer]).unwrap();
    let (alice, began) = (net.address("alice"), Instant::now());
    for sequence in 0..count {
        while let Err(error) = history.receipt(alice.lane(0).slot(sequence)).await {
            assert!(began.elapsed() < PATIENCE, "{error}");
            sleep(Duration::from_millis(200)).await;
        }
    }
}

#[tokio::test]
async fn a_departed_operator_is_replaced_and_a_key_is_rotated() {
    let mut net = Net::start("--indexer");
    pay(&net, 1, "");
    net.run("short-keys").ok();
    let short = net.run("shorten 1.json").ok();
    fs::write(net.path("1.txt"), short["code"].as_str().unwrap()).unwrap();

    // The operator of seat 3 is gone, and the newcomer has an empty disk somewhere else.
    net.kill(Validator(3));
    let listen = reserve_address();
    let options = format!("--seat 3 --name Newcomer --endpoint {listen}");
    change_key(&net, 1, 3, &options, [0, 1, 2]);
    net.run(&format!("validator {}", config(3)))
        .fails("another key");
    reconfigure(&net, 3, |config| {
        (config.listen, config.store) = (listen, "empty".into());
    });
    net.run(&format!("init {}", config(3))).fails("just starts");
    net.launch(Validator(3));
    all_vote(&net);

    // Validator 1 goes on with its own store.
    change_key(&net, 2, 1, "", [0, 2, 3]);
    assert_eq!(committee_of(&pay(&net, 2, "")), 2);
    net.kill(Validator(1));
    reconfigure(&net, 1, |_| {});
    net.launch(Validator(1));
    all_vote(&net);

    // Every quorum now needs both new keys.
    net.kill(Validator(0));
    let [alice, bob] = ["alice", "bob"].map(|name| net.address(name));
    let wallet = stale(&net, "wallet");
    assert_eq!(committee_of(&pay(&net, 3, &wallet)), 2);
    pay(&net, 4, &format!("--direct {}", stale(&net, "direct")));
    let audit = net.run(&format!("audit {}", stale(&net, "auditor")));
    assert_eq!(audit.lines[0]["valid"], true);

    let shop = stale(&net, "shop");
    net.run(&format!("verify 3.json {shop}"))
        .fails("cannot be checked yet");
    net.run(&format!("deliver 3.json {shop}")).ok();
    for receipt in ["1.json", "2.json", "3.json"] {
        net.run(&format!("verify {receipt} {shop}")).ok();
        net.run(&format!("verify {receipt} {wallet}")).ok();
    }

    let short = net.run(&format!("shorten 3.json {}", stale(&net, "phone")));
    fs::write(net.path("3.txt"), short.ok()["code"].as_str().unwrap()).unwrap();
    net.run("verify 3.txt").fails("lacks a key");
    net.run("short-keys").ok();
    for code in ["1.txt", "3.txt"] {
        net.run(&format!("verify {code}")).ok();
    }

    net.run(&format!("draft {bob} 5 --from {alice}")).ok();
    net.run(&format!("sign draft.json --yes {}", stale(&net, "cold")))
        .ok();
    net.run("finish signed.json").ok();

    // An indexer that was there all along, and servers that start from the genesis alone.
    has_receipts(&net, &net.folder.peers.indexers[0], 5).await;
    let (listen, folder) = (reserve_address(), stale(&net, "indexer"));
    let mut indexer = net.command(&format!("indexer --data new --listen {listen} {folder}"));
    std::os::unix::fs::symlink(
        net.path("localnet/network/state"),
        net.path("indexer/state"),
    )
    .unwrap();
    let _indexer = Process::spawn(indexer.stdout(Stdio::null()).stderr(Stdio::null()));
    has_receipts(&net, &format!("http://{listen}"), 5).await;

    net.kill(Indexer);
    net.kill(Gateway(0));
    fs::remove_file(net.path("localnet/network/rosters.json")).unwrap();
    net.launch(Gateway(0));
    pay(&net, 6, &stale(&net, "last"));
}

#[tokio::test]
async fn a_program_that_knows_nothing_of_rosters_is_told_so_and_a_shop_follows() {
    let mut net = Net::start("--gateways 1");
    let (listen, bob, folder) = (reserve_address(), net.address("bob"), stale(&net, "shop"));
    net.run(&format!("short-keys {folder}")).ok();
    let options = format!("--name Shop --account {bob} --listen {listen} {folder}");
    net.run(&format!("merchant init {options}")).ok();
    let config = lantern_merchant::Config::load(&net.path("merchant.toml")).unwrap();
    let mut service = net.command("merchant");
    let _service = Process::spawn(service.stdout(Stdio::null()).stderr(Stdio::null()));
    eventually("it listens", || TcpStream::connect(listen).is_ok());
    let early = Client::new(net.network().at_genesis(), &net.folder.peers.gateways).unwrap();

    change_key(&net, 1, 3, "", [0, 1, 2]);
    net.kill(Validator(3));
    reconfigure(&net, 3, |_| {});
    net.launch(Validator(3));
    all_vote(&net);
    net.kill(Validator(0));

    let http = reqwest::Client::new();
    let url = format!("{}/v1/transfers", net.folder.peers.gateways[0]);
    let signed = net.sign("shop", 0, bob, 5);
    let refusal = http
        .post(url)
        .header("origin", "http://localhost")
        .json(&signed);
    let refusal = refusal.send().await.unwrap();
    assert_eq!(refusal.status(), 426);
    assert!(
        refusal
            .headers()
            .contains_key("access-control-allow-origin")
    );
    assert_eq!(
        early
            .read(signed.transfer.sender)
            .await
            .unwrap()
            .counters
            .next,
        0
    );

    let call = async |path: &str, body: Option<Value>| {
        let url = format!("http://{listen}/v1/invoices{path}");
        let request = body.map_or(http.get(&url), |body| http.post(&url).json(&body));
        let answer = request.bearer_auth(&config.api_key).send().await.unwrap();
        answer.json::<Value>().await.unwrap()
    };
    let invoice = call("", Some(json!({ "amount": "500" }))).await;
    let id = invoice["id"].as_str().unwrap();
    let receipt: Receipt =
        serde_json::from_value(pay(&net, 5, &format!("--reference {id}"))).unwrap();
    let code = json!({ "code": net.run("shorten 5.json").ok()["code"] });
    let until = Instant::now() + PATIENCE;
    while call(&format!("/{id}"), None).await["status"] != "paid"
        || call(&format!("/{id}/short-receipt"), Some(code.clone())).await
            != json!(receipt.transfer())
    {
        assert!(Instant::now() < until, "the shop never follows");
        sleep(Duration::from_millis(200)).await;
    }
}

#[test]
fn no_key_is_changed_while_the_others_could_not_pay_without_it() {
    let mut net = Net::start("");
    net.kill(Validator(0));
    let describe = format!("roster describe {} --new-key", config(3));
    net.run(&format!("{describe} localnet/validators/2/validator.key"))
        .fails("has had a seat");
    net.run(&format!("{describe} 3.key --seat 4"))
        .fails("0 to 3");
    net.run(&format!("{describe} 3.key")).ok();
    net.run(&format!("{describe} 0.key --seat 0 --out 0.json"))
        .ok();
    net.run("roster draft seat.json 0.json").fails("at most 1");
    net.run("roster draft seat.json").ok();
    net.run(&format!("roster approve roster.json {}", config(1)))
        .fails("only 2 of the validators that keep their keys");
}

/// Z6003.
#[tokio::test]
async fn a_shop_counts_a_closed_committees_receipt_for_a_new_invoice_only_once_a_read_bears_it_out()
{
    check_closed_committees_receipts("invoices", |_| json!({ "amount": "500" })).await;
}

#[tokio::test]
async fn it_does_the_same_for_a_deposit_link() {
    check_closed_committees_receipts(
        "deposit-links",
        |slot| json!({ "customer": slot.to_string() }),
    )
    .await;
}

/// The founders' keys sign two receipts after the change: one for a slot that another transfer has, and one that settles.
/// Each pays the same amount to a new record of `kind`, whose `request` is made from its slot.
async fn check_closed_committees_receipts(kind: &str, request: fn(u64) -> Value) {
    let net = Net::start("--gateways 1");
    let (listen, bob) = (reserve_address(), net.address("bob"));
    change_key(&net, 1, 3, "", [0, 1, 2]);
    net.run(&format!(
        "merchant init --name Shop --account {bob} --listen {listen}"
    ))
    .ok();
    let config = lantern_merchant::Config::load(&net.path("merchant.toml")).unwrap();
    let mut service = net.command("merchant");
    let _service = Process::spawn(service.stdout(Stdio::null()).stderr(Stdio::null()));
    eventually("it listens", || TcpStream::connect(listen).is_ok());
    let (alice, elsewhere) = (net.address("alice"), net.address("shop"));
    net.run(&format!("pay {elsewhere} 1")).ok();

    let http = reqwest::Client::new();
    let call = async |path: &str, body: Option<Value>| {
        let url = format!("http://{listen}/v1/{path}");
        let request = body.map_or(http.get(&url), |body| http.post(&url).json(&body));
        let answer = request.bearer_auth(&config.api_key).send().await.unwrap();
        answer.json::<Value>().await.unwrap()
    };
    let until = Instant::now() + PATIENCE;
    let health = format!("http://{listen}/health");
    while kind != "invoices"
        && !http
            .get(&health)
            .send()
            .await
            .unwrap()
            .status()
            .is_success()
    {
        assert!(Instant::now() < until, "the books are never compared");
        sleep(Duration::from_millis(200)).await;
    }
    let (mut ids, mut receipts) = (Vec::new(), Vec::new());
    for sequence in [0, 1] {
        let invoice = call(kind, Some(request(sequence))).await;
        let id = invoice["id"].as_str().unwrap();
        let transfer = Transfer {
            sender: alice,
            sequence,
            recipient: bob,
            amount: 500,
            reference: id.parse().unwrap(),
        };
        let issued = invoice["created_at"].as_u64().unwrap();
        let batch = Batch::new(issued, vec![transfer], <_>::default()).unwrap();
        let header = batch.header();
        let vote = |voter| {
            let path = net.path(&format!("localnet/validators/{voter}/validator.key"));
            let key = lantern_net::KeyFile::load(&path).unwrap().key();
            Vote::new(net.network(), voter, &key, &header, Vec::new())
        };
        let votes = [1, 2, 3].map(vote).into();
        let receipt = Receipt {
            inclusion: InclusionBuilder::new(&batch).inclusion(0),
            certificate: Certificate { header, votes },
        };
        receipts.push(receipt);
        ids.push(invoice["id"].clone());
    }
    for receipt in receipts {
        let answer = call("receipts", Some(json!(receipt))).await;
        assert_eq!(answer["code"], "catching_up", "{answer}");
    }

    let until = Instant::now() + PATIENCE;
    let record = async |id: &Value| {
        let all = call(kind, None).await;
        let mut all = all.as_array().into_iter().flatten();
        all.find(|it| it["id"] == *id).cloned().unwrap_or_default()
    };
    let is_paid =
        |it: Value| it["received"] == "500" && (kind != "invoices" || it["status"] == "paid");
    while !is_paid(record(&ids[1]).await) {
        assert!(Instant::now() < until, "the true payment never counts");
        sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(record(&ids[0]).await["received"], "0");
}
