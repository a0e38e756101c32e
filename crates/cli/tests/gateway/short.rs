//! Short receipts, from real validators to a command and a merchant service that have no network.

use crate::harness::{
    Net, Process, Server, eventually, reserve_address, shop::Shop, votes::votes_on,
};
use crate::{problem, url};
use lantern_client::short::{Code as _, ShortKeys};
use lantern_net::Frame;
use lantern_protocol::{
    Certificate, InclusionBuilder, Occasion, Receipt, Reference, SignedBatch, ValidatorId, Vote,
    api::Code,
    decode,
    wire::{Reply, ReplyFrame, Request, RequestFrame},
};
use serde_json::{Value, json};
use std::{fs, net::TcpStream, process::Stdio, time::SystemTime};

fn shorten(net: &Net, args: &str) -> String {
    let said = net.run(&format!("shorten {args}")).ok();
    said["code"].as_str().unwrap().into()
}

/// The same code, with one digit of its amount changed.
fn altered(code: &str) -> String {
    format!("{}_{}", &code[..114], &code[115..])
}

#[tokio::test]
async fn a_till_that_saved_its_keys_while_a_validator_was_dark_verifies_offline() {
    let mut net = Net::start("--gateways 1");
    net.kill(Server::Validator(0));
    let signed = net.sign("alice", 0, net.address("bob"), 5);
    fs::write(net.path("signed.txt"), signed.to_code()).unwrap();
    let receipt = net.run("finish signed.txt").ok();
    fs::write(net.path("receipt.json"), receipt.to_string()).unwrap();
    fs::write(
        net.path("short.txt"),
        shorten(&net, "receipt.json --direct"),
    )
    .unwrap();
    net.run("verify short.txt").fails("lantern short-keys");
    assert_eq!(net.run("short-keys").ok()["validators"], 3);

    let mut keys = ShortKeys::default();
    net.client().learn_short_keys(&mut keys).await.unwrap();
    let hints = keys.hints(net.network(), Reference::default()).to_code();
    net.launch(Server::Validator(0));
    let asked = shorten(&net, &format!("receipt.json --keys {hints}"));
    net.kill(Server::Validator(1));
    let unasked = shorten(&net, "receipt.json");

    let post = |path| reqwest::Client::new().post(url(&net, 0, path));
    let mut forged = receipt.clone();
    forged["inclusion"]["transfer"]["amount"] = "6".into();
    for request in [
        post("/v1/receipts/short").json(&forged),
        post("/v1/receipts/short?keys=oops").json(&receipt),
        post("/v1/receipts/short?keys=AAAAAA").json(&receipt),
    ] {
        assert_eq!(problem(request).await, (400, Code::Invalid));
    }

    // Bug Z4880. A gateway that has missed a roster cannot tell this from a true receipt.
    let mut newer = receipt.clone();
    newer["certificate"]["header"]["committee"] = 7.into();
    for path in ["/v1/receipts", "/v1/receipts/short"] {
        let answer = post(path).json(&newer).send().await.unwrap();
        assert_eq!(answer.status(), 503);
    }

    net.kill_all();
    let verify = |text: &str| {
        fs::write(net.path("short.txt"), text).unwrap();
        net.run("verify short.txt")
    };
    let proved = verify(&format!("\u{feff}{asked}\r\n")).ok();
    assert_eq!(proved["transfer"], json!(signed.transfer));
    verify(&altered(&asked)).fails("a signature is wrong");
    verify(&asked[..100]).fails("part of it is missing");
    verify(&unasked).fails("lacks a key of validator 0");
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// A receipt of Alice's that no validator has seen anything of.
fn hidden_receipt(net: &Net, sequence: u64) -> Receipt {
    let signed = net.sign("alice", sequence, net.address("bob"), 5);
    let batch = SignedBatch::new(now(), vec![signed]).unwrap().batch;
    let header = batch.header();
    let vote = |id| {
        let path = net.path(&format!("localnet/validators/{id}/validator.toml"));
        let key = lantern_net::KeyFile::load(&lantern_node::Config::load(&path).unwrap().key);
        Vote::new(net.network(), id, &key.unwrap().key(), &header, Vec::new())
    };
    let votes = (0..3).map(vote).collect();
    Receipt {
        inclusion: InclusionBuilder::new(&batch).inclusion(0),
        certificate: Certificate { header, votes },
    }
}

async fn ask_for_share(net: &Net, validator: ValidatorId, receipt: &Receipt, dated: u64) -> Reply {
    let request = Request::Shorten(receipt.clone().into(), Occasion::Dated(dated));
    let mut connection = net.folder.dialer(validator, None).connect().await.unwrap();
    let frame = Frame::new(&RequestFrame { id: 0, request });
    connection.writer.write(&[frame]).await.unwrap();
    let answer = decode::<ReplyFrame>(&connection.reader.next().await.unwrap());
    answer.unwrap().reply
}

#[tokio::test]
async fn a_validator_gives_no_share_until_it_has_settled_the_transfer() {
    let net = Net::start("--gateways 1");
    let (client, bob) = (net.client(), net.address("bob"));
    // A validator that is still joining would refuse for that reason.
    votes_on(&net, [0], net.sign("shop", 0, net.address("alice"), 1)).await;

    let [first, second] = [0, 1].map(|sequence| hidden_receipt(&net, sequence));
    assert_eq!(
        ask_for_share(&net, 0, &second, now()).await,
        Reply::Share(None)
    );
    let mut forged = first.clone();
    forged.certificate.votes.pop();
    let refusal = ask_for_share(&net, 0, &forged, now()).await;
    assert!(matches!(refusal, Reply::Rejected(_)), "{refusal:?}");
    for dated in [0, u64::MAX] {
        assert_eq!(
            ask_for_share(&net, 0, &first, dated).await,
            Reply::Share(None)
        );
    }

    // Nobody delivers either receipt.
    for receipt in [first, second] {
        client.shorten(&receipt, None).await.unwrap();
    }
    assert_eq!(net.balance(bob), 100_000 + 10);
}

#[tokio::test]
async fn a_merchant_service_with_no_network_takes_a_short_receipt_only_for_its_own_invoice() {
    let mut net = Net::start("--gateways 1");
    let (listen, bob) = (reserve_address(), net.address("bob"));
    net.run(&format!(
        "merchant init --name Shop --account {bob} --listen {listen}"
    ))
    .ok();
    let key = lantern_merchant::Config::load(&net.path("merchant.toml"))
        .unwrap()
        .api_key;
    let _service = Process::spawn(
        net.command("merchant")
            .stdout(Stdio::null())
            .stderr(Stdio::null()),
    );
    eventually("it listens", || TcpStream::connect(listen).is_ok());
    let call = async |path: &str, body: Option<Value>| {
        let (http, url) = (
            reqwest::Client::new(),
            format!("http://{listen}/v1/invoices{path}"),
        );
        let request = body.map_or(http.get(&url), |body| http.post(&url).json(&body));
        let answer = crate::settled(request.bearer_auth(&key)).await;
        answer.json::<Value>().await.unwrap()
    };
    let open = async || {
        let invoice = call("", Some(json!({ "amount": "500" }))).await;
        invoice["id"].as_str().unwrap().to_owned()
    };
    let (sale, next_sale, cancelled) = (open().await, open().await, open().await);
    call(&format!("/{cancelled}/cancel"), Some(json!({}))).await;

    let keys = async || call(&format!("/{sale}/short-keys"), None).await;
    assert_eq!(keys().await["code"], "no_short_keys");
    eventually("all keys are saved", || {
        net.run("short-keys").ok()["validators"] == 4
    });
    let hints = format!("--keys {}", keys().await["keys"].as_str().unwrap());
    let pay = |to, amount, id: &str, options: &str| {
        let receipt = net.run(&format!("pay {to} {amount} --reference {id}")).ok();
        fs::write(net.path("receipt.json"), receipt.to_string()).unwrap();
        shorten(&net, &format!("receipt.json {options}"))
    };
    let good = pay(bob, "5.00", &sale, &hints);
    let refused = [
        (&sale, altered(&good), "tampered with"),
        (&sale, good[..50].into(), "not a whole"),
        (&next_sale, good.clone(), "another sale"),
        (&next_sale, pay(bob, "4.99", &next_sale, ""), "less than"),
        (
            &sale,
            pay(net.address("shop"), "5.00", &sale, ""),
            "someone else",
        ),
        (&cancelled, pay(bob, "5.00", &cancelled, ""), "cancelled"),
    ];

    net.kill_all();
    let scan = async |id: &str, code: &str| {
        call(
            &format!("/{id}/short-receipt"),
            Some(json!({ "code": code })),
        )
        .await
    };
    assert_eq!(scan(&sale, &good).await["amount"], "500");
    for (id, code, reason) in refused {
        let answer = scan(id, &code).await;
        assert_eq!(answer["code"], "bad_receipt");
        assert!(answer.to_string().contains(reason), "{answer}");
    }
}

/// Otherwise a later receipt of the same transfer could make the sale late, after the goods have gone.
#[test]
fn a_sale_that_a_till_has_taken_is_paid_at_once_and_gets_its_full_receipt_later() {
    let net = Net::start("--gateways 1");
    eventually("all keys are saved", || {
        net.run("short-keys").ok()["validators"] == 4
    });
    let shop = Shop::start(&net, "");
    let id = shop.invoice()["id"].as_str().unwrap().to_owned();
    let peers = shop.config.network.join("peers.toml");
    let connected = fs::read_to_string(&peers).unwrap();
    let mut cut_off: toml::Table = connected.parse().unwrap();
    cut_off["gateways"] = vec![format!("http://{}", reserve_address())].into();
    cut_off.remove("indexers");
    fs::write(&peers, cut_off.to_string()).unwrap();
    shop.reload();
    fs::write(&peers, connected).unwrap();

    let receipt = net
        .run(&format!(
            "pay {} 0.05 --reference {id}",
            shop.config.account
        ))
        .ok();
    fs::write(net.path("receipt.json"), receipt.to_string()).unwrap();
    let code = json!({"code": shorten(&net, "receipt.json")}).to_string();
    let scan = format!("POST /v1/invoices/{id}/short-receipt");
    assert_eq!(shop.call(&shop.config.api_key, &scan, &code).0, 200);
    let get = |path: String| serde_json::from_str::<Value>(&shop.get(&path).1).unwrap();
    assert_eq!(get(format!("/v1/invoices/{id}"))["status"], "paid");

    shop.reload();
    let payments = get(format!("/v1/payments?invoice={id}"));
    let full = format!(
        "/v1/payments/{}/receipt",
        payments[0]["id"].as_str().unwrap()
    );
    eventually("it has the full receipt", || shop.get(&full).0 == 200);
    assert_eq!(get(format!("/v1/invoices/{id}"))["received"], "5");
}
