//! The operator's commands, after the settings, the books or the whole machine have been lost.

use crate::harness::{Net, eventually, reserve_address, shop::Shop};
use bytes::Bytes;
use http::{HeaderMap, Method, StatusCode, Uri};
use lantern_merchant::Config;
use lantern_protocol::Receipt;
use serde_json::{Value, json};
use std::fs;

const INIT: &str = "merchant init --name Shop --wallet localnet/wallets/bob";

/// The same instance each time, with its log in a table if `scripts/test-postgres` names a server.
fn options() -> String {
    let table = std::env::var("LANTERN_TEST_TABLE").map_or("none".into(), |it| it + "/postgres");
    format!("--listen {} --send-log-table {table}", reserve_address())
}

fn set_up(net: &Net, options: &str) -> Shop {
    net.run(&format!("{INIT} {options}")).ok();
    Shop::serve(net)
}

fn ask(shop: &Shop, line: &str, key: &str, body: &str) -> Value {
    let headers = format!("{}\r\nIdempotency-Key: {key}", shop.config.api_key);
    let mut answer = (0, String::new());
    eventually(line, || {
        answer = shop.call(&headers, line, body);
        (200..300).contains(&answer.0)
    });
    serde_json::from_str(&answer.1).unwrap()
}

fn get(shop: &Shop, path: &str) -> Value {
    ask(shop, &format!("GET /v1/{path}"), "none", "")
}

fn withdraw(net: &Net, shop: &Shop, key: &str) -> Value {
    let body = json!({"recipient": net.address("alice"), "amount": "2500"}).to_string();
    let payout = || ask(shop, "POST /v1/payouts", key, &body);
    eventually("it is confirmed", || payout()["status"] == "confirmed");
    payout()["sequence"].clone()
}

fn lose_books(net: &Net) {
    for suffix in ["", "-wal", "-shm"] {
        fs::remove_file(net.path(&format!("merchant.db{suffix}"))).ok();
    }
}

fn lose_settings_and_files_of_the_log(net: &Net) {
    let logs = format!("localnet/wallets/bob/send-logs-{}", net.network().id());
    fs::remove_dir_all(net.path(&logs)).unwrap();
    fs::remove_file(net.path("merchant.toml")).unwrap();
    for file in fs::read_dir(net.path(".")).unwrap().map(Result::unwrap) {
        if file
            .file_name()
            .to_string_lossy()
            .starts_with("lantern-merchant-")
        {
            fs::remove_file(file.path()).unwrap();
        }
    }
}

/// Z1040.
#[test]
fn a_new_init_after_a_lost_machine_pays_no_withdrawal_again() {
    let (net, options) = (Net::start(""), options());
    let sequence = withdraw(&net, &set_up(&net, &options), "first");
    let paid = net.balance(net.address("alice"));
    lose_books(&net);
    lose_settings_and_files_of_the_log(&net);

    let shop = set_up(&net, &options);
    assert_eq!(withdraw(&net, &shop, "first"), sequence);
    ask(&shop, "POST /v1/treasury/resume", "none", "");
    withdraw(&net, &shop, "second");
    assert_eq!(net.balance(net.address("alice")), paid + 2500);
}

#[test]
fn an_account_that_has_paid_its_own_stake_is_set_up_with_no_more_to_say() {
    let net = Net::start("--reserve 0.10");
    net.run("stake --depth 64 --yes --wallet localnet/wallets/bob")
        .ok();
    let shop = set_up(&net, &options());
    assert_eq!(shop.config.opening_sequence, 1);
    withdraw(&net, &shop, "first");
    net.run(&format!("{INIT} --config again.toml --first-service"))
        .fails("has left a send log");
}

#[test]
fn init_asks_about_a_past_that_it_cannot_see_whole() {
    let net = Net::start("");
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), net.client());
    let key = net.key("bob");
    for sequence in 0..65 {
        let transfer = lantern_protocol::Transfer {
            sender: key.address(),
            sequence,
            recipient: net.address("alice"),
            amount: 1,
            reference: Default::default(),
        };
        let run = [transfer.sign(net.network(), &key)];
        runtime.block_on(client.pay_all(&run, drop)).unwrap();
    }
    net.run(INIT).fails("cannot tell whether");
    assert!(!net.path("merchant.toml").exists());
    net.run(&format!("{INIT} --first-service")).ok();
    let config = Config::load(&net.path("merchant.toml")).unwrap();
    assert_eq!(config.opening_sequence, 65);
}

/// Z1042. What is in the opening balance is neither searched for nor missed.
#[test]
fn older_books_keep_their_opening_under_new_settings_and_a_search_can_still_be_given_up() {
    let (net, options) = (Net::start(""), options());
    let opening = |shop: &Shop| get(shop, "account")["opening_balance"].clone();
    assert_eq!(opening(&set_up(&net, &options)), "100000");
    lose_settings_and_files_of_the_log(&net);
    net.run(&format!("pay {} 250.00", net.address("bob"))).ok();

    let shop = set_up(&net, &options);
    for instance in get(&shop, "treasury")["instances"].as_array().unwrap() {
        if instance["checked_in"] == false {
            let id = instance["id"].as_str().unwrap();
            ask(
                &shop,
                &format!("POST /v1/treasury/instances/{id}/retire"),
                "none",
                "",
            );
        }
    }
    assert_eq!(opening(&shop), "100000");
    assert_eq!(shop.config.opened_at, None);

    let mut config = shop.config.clone();
    drop(shop);
    config.opening_balance += 7;
    fs::write(net.path("merchant.toml"), toml::to_string(&config).unwrap()).unwrap();
    for _ in 0..2 {
        assert_eq!(opening(&Shop::serve(&net)), "100007");
    }

    // Z1925.
    fs::remove_file(net.path("merchant.toml")).unwrap();
    assert_eq!(opening(&set_up(&net, &options)), "100007");
}

/// Z1041 and Z1057.
#[test]
fn halt_makes_no_books_and_halts_those_that_there_are() {
    let net = Net::start("");
    net.run(&format!("{INIT} {}", options())).ok();
    net.run("merchant halt").fails("no books");
    assert!(!net.path("merchant.db").exists());
    fs::write(net.path("merchant.db"), "").unwrap();
    net.run("merchant halt").fails("no books");

    let shop = Shop::serve(&net);
    net.run("merchant halt").ok();
    assert!(get(&shop, "treasury")["halted"].is_string());
}

/// Z1043.
#[test]
fn halt_migrates_no_books() {
    let net = Net::prepare("");
    net.run(&format!("{INIT} --opening-balance 0 {}", options()))
        .ok();
    let old = include_bytes!("../../../merchant/tests/books-5/merchant.db");
    fs::write(net.path("merchant.db"), old).unwrap();
    for _ in 0..2 {
        net.run("merchant halt").fails("older version 5");
    }
}

/// Z1020.
#[test]
fn every_payout_of_a_run_that_is_learned_has_its_receipt() {
    learn_a_run(false);
}

#[test]
fn a_receipt_that_is_withheld_while_its_run_is_learned_is_not_denied() {
    learn_a_run(true);
}

/// Puts a gateway before the network's, which lacks the receipt of `sequence` while it `lacks` any.
async fn withhold(net: &Net, sequence: u64, lacks: tokio::sync::watch::Receiver<bool>) {
    let honest = net.folder.peers.gateways[0].clone();
    let relay = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        let request = reqwest::Client::new().request(method, format!("{honest}{uri}"));
        let is_withheld = *lacks.borrow() && uri.path().ends_with(&format!("/receipts/{sequence}"));
        async move {
            if is_withheld {
                return Err(StatusCode::NOT_FOUND);
            }
            let answer = request
                .headers(headers)
                .body(body)
                .send()
                .await
                .or(Err(StatusCode::BAD_GATEWAY))?;
            Ok(http::Response::from(answer))
        }
    };
    let router = axum::Router::new();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let path = net.path("localnet/network/peers.toml");
    let mut peers: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    peers["gateways"] = vec![format!("http://{}", listener.local_addr().unwrap())].into();
    fs::write(path, peers.to_string()).unwrap();
    tokio::spawn(axum::serve(listener, router.fallback(relay)).into_future());
}

/// As after a pause, the service has only gateways to learn it from.
fn learn_a_run(is_one_withheld: bool) {
    let (net, options) = (Net::start(""), format!("--listen {}", reserve_address()));
    let confirmed = |shop: &Shop| {
        let mut all = Vec::new();
        eventually("all are confirmed", || {
            all = get(shop, "payouts?status=confirmed")
                .as_array()
                .unwrap()
                .clone();
            all.retain(|it| it["amount"] == "100");
            all.len() == 12
        });
        all
    };
    let shop = set_up(&net, &options);
    let payout = json!({"recipient": net.address("alice"), "amount": "100"});
    let row = |n: u8| json!({"idempotency_key": n.to_string(), "payout": payout});
    let batch: Value = (0..12).map(row).collect();
    ask(&shop, "POST /v1/payouts/batch", "none", &batch.to_string());
    let receipt = |payout: &Value| format!("payouts/{}/receipt", payout["id"].as_str().unwrap());
    let follows_another = |payout: &Value| {
        let receipt: Receipt = serde_json::from_value(get(&shop, &receipt(payout))).unwrap();
        receipt.inclusion.offset() > 0
    };
    let follower = confirmed(&shop).into_iter().find(follows_another).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let lacks = tokio::sync::watch::Sender::new(true);
    if is_one_withheld {
        runtime.block_on(withhold(
            &net,
            follower["sequence"].as_u64().unwrap() - 1,
            lacks.subscribe(),
        ));
    }
    let settings = toml::to_string(&shop.config).unwrap();
    drop(shop);
    lose_books(&net);
    lose_settings_and_files_of_the_log(&net);
    fs::write(net.path("merchant.toml"), settings).unwrap();

    let shop = Shop::serve(&net);
    for payout in confirmed(&shop) {
        lacks.send_replace(false);
        let path = receipt(&payout);
        eventually("it answers", || {
            let (status, _) = shop.get(&format!("/v1/{path}"));
            assert_ne!(status, 404, "a confirmed payout has no receipt");
            status == 200
        });
        assert_eq!(
            get(&shop, &path)["inclusion"]["transfer"]["reference"],
            payout["id"]
        );
    }
}

/// Runs a command that must fail, since no file can grow beyond `bytes`.
fn run_out_of_room(net: &Net, args: &str, bytes: usize) {
    let command = net.command(args);
    let output = std::process::Command::new("sh")
        .args([
            "-c",
            "trap '' XFSZ; exec prlimit --fsize=$0 \"$@\"",
            &bytes.to_string(),
        ])
        .arg(command.get_program())
        .args(command.get_args())
        .envs(
            command
                .get_envs()
                .map(|(name, value)| (name, value.unwrap())),
        )
        .current_dir(net.path("."))
        .output()
        .unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("too large"),
        "{output:?}"
    );
}

/// Z1822 and Z1827.
#[test]
fn a_full_disk_leaves_no_part_of_the_settings_or_of_a_key() {
    let net = Net::prepare("");
    let init = format!("{INIT} --opening-balance 0");
    for command in [&init, "merchant key till --scopes invoices"] {
        let before = fs::read(net.path("merchant.toml")).ok();
        run_out_of_room(&net, command, before.as_ref().map_or(0, Vec::len) + 20);
        assert!(
            fs::read(net.path("merchant.toml")).ok() == before,
            "`{command}` left a part"
        );
        net.run(command).ok();
    }
}

/// Z1829.
#[test]
fn a_service_needs_no_addresses_of_validators() {
    let net = Net::start("");
    let mut folder = lantern_net::NetworkFolder::load(&net.path("localnet/network")).unwrap();
    folder.peers.validators.clear();
    folder.save(&net.path("joined")).unwrap();
    withdraw(
        &net,
        &set_up(&net, &format!("{} --network joined", options())),
        "first",
    );
}
