//! The public API of a real gateway, spoken to without the SDK.

mod harness;

use futures_util::{SinkExt as _, StreamExt as _};
use harness::{Net, PATIENCE, Server, eventually};
use lantern_gateway::{Config, Tls};
use lantern_protocol::{
    Receipt, Slot, Verify as _,
    api::{Code, NetworkStatus, Outcome, PaymentEvent, Problem},
    decode, encode,
};
use reqwest::{Client, RequestBuilder};
use std::{collections::BTreeMap, fs, io::Read as _, net::TcpStream};
use tokio_tungstenite::{connect_async, tungstenite::Message};

fn url(net: &Net, gateway: usize, path: &str) -> String {
    format!("{}{path}", net.folder.peers.gateways[gateway])
}

/// Restarts the first gateway with other settings.
fn reconfigure(net: &mut Net, change: impl FnOnce(&mut Config)) {
    let path = net.path("localnet/gateways/0/gateway.toml");
    let mut config = Config::load(&path).unwrap();
    change(&mut config);
    config.save(&path).unwrap();
    net.kill(Server::Gateway(0));
    net.launch(Server::Gateway(0));
    eventually("the gateway listens", || TcpStream::connect(config.listen).is_ok());
}

/// Sends `request` again for as long as the answer says to wait, as a client would.
async fn settled(request: RequestBuilder) -> reqwest::Response {
    loop {
        let response = request.try_clone().unwrap().send().await.unwrap();
        if ![202, 429, 503].contains(&response.status().as_u16()) {
            return response;
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

async fn problem(request: RequestBuilder) -> (u16, Code) {
    let response = settled(request).await;
    assert_eq!(response.headers()["content-type"], "application/problem+json");
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    (response.status().as_u16(), response.json::<Problem>().await.unwrap().code)
}

#[tokio::test]
async fn bad_input_gets_a_problem_and_a_resend_gets_a_receipt() {
    let (net, http) = (Net::start("--gateways 2"), Client::new());
    let (bob, pay) = (net.address("bob"), |gateway| http.post(url(&net, gateway, "/v1/transfers")));
    let good = net.sign("alice", 0, bob, 5);
    let mut forged = good;
    forged.transfer.amount += 1;
    assert_eq!(problem(pay(0).json(&forged)).await, (400, Code::Invalid));
    assert_eq!(problem(pay(0).json(&net.sign("alice", 0, bob, 0))).await, (400, Code::Invalid));
    assert_eq!(problem(pay(0).body("{")).await, (400, Code::Invalid));
    assert_eq!(problem(pay(0).body(vec![b' '; 5_000])).await, (413, Code::TooLarge));
    for (path, expected) in [
        ("/v1/transfers".to_owned(), (405, Code::Invalid)),
        ("/v1/stream".to_owned(), (400, Code::Invalid)),
        ("/v1/nothing".to_owned(), (404, Code::NotFound)),
        ("/v1/accounts/lp1oops".to_owned(), (400, Code::Invalid)),
        (format!("/v1/accounts/{bob}/receipts/0"), (404, Code::NotFound)),
        (format!("/v1/accounts/{bob}/payments?cursor=99.0.0"), (400, Code::Invalid)),
    ] {
        assert_eq!(problem(http.get(url(&net, 0, &path))).await, expected, "{path}");
    }

    for gateway in [0, 1, 0] {
        let receipt: Receipt = settled(pay(gateway).json(&good)).await.json().await.unwrap();
        assert_eq!((receipt.transfer(), receipt.verify(net.network())), (&good.transfer, Ok(())));
    }
    assert_eq!(problem(pay(1).json(&net.sign("alice", 0, bob, 6))).await, (409, Code::Conflict));
    assert_eq!(net.balance(bob), 100_005);
}

#[tokio::test]
async fn on_a_stream_only_the_forged_transfer_is_refused() {
    let net = Net::start("");
    let (mut socket, _) = connect_async(url(&net, 0, "/v1/stream").replace("http", "ws")).await.unwrap();
    let bob = net.address("bob");
    let mut transfers: Vec<_> = (0..200).map(|sequence| net.sign("alice", sequence, bob, 1)).collect();
    transfers[199].transfer.amount += 1;
    socket.send(Message::binary(encode(&transfers))).await.unwrap();
    let mut ends: BTreeMap<Slot, Option<Code>> = BTreeMap::new();
    while ends.len() < transfers.len() {
        let Message::Binary(bytes) = socket.next().await.unwrap().unwrap() else { continue };
        match decode(&bytes).unwrap() {
            Outcome::Confirmed(bundle) => {
                bundle.verify(net.network()).unwrap();
                ends.extend(bundle.inclusions.iter().map(|it| (it.transfer.slot(), None)));
            }
            Outcome::Unconfirmed { slots, code, retry_after_ms: None } => {
                ends.extend(slots.into_iter().map(|slot| (slot, Some(code))));
            }
            Outcome::Unconfirmed { slots, .. } => {
                let again: Vec<_> = slots.iter().map(|slot| transfers[slot.sequence as usize]).collect();
                socket.send(Message::binary(encode(&again))).await.unwrap();
            }
        }
    }
    assert_eq!(ends.into_values().collect::<Vec<_>>(), [vec![None; 199], vec![Some(Code::Invalid)]].concat());
    socket.send(Message::binary(vec![0xff; 9])).await.unwrap();
    assert!(matches!(socket.next().await, Some(Ok(Message::Close(Some(_))))));
}

/// Reads events until `done` says so, and returns the last one's cursor.
async fn follow(request: RequestBuilder, mut done: impl FnMut(&PaymentEvent) -> bool) -> String {
    let (mut response, mut text) = (settled(request.timeout(PATIENCE)).await, String::new());
    loop {
        text += std::str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
        while let Some(end) = text.find('\n') {
            let line: String = text.drain(..=end).collect();
            let event =
                line.strip_prefix("data:").map(|data| serde_json::from_str::<PaymentEvent>(data).unwrap());
            if let Some(event) = event.filter(&mut done) {
                return event.cursor;
            }
        }
    }
}

#[tokio::test]
async fn a_feed_resumes_at_another_gateway_after_its_gateway_and_a_source_die() {
    let (mut net, http) = (Net::start("--gateways 2"), Client::new());
    let bob = net.address("bob");
    let path = format!("/v1/accounts/{bob}/payments");
    let cursor = follow(http.get(url(&net, 0, &path)), |_| true).await;
    net.kill(Server::Gateway(0));
    net.kill(Server::Validator(cursor.split('.').next().unwrap().parse().unwrap()));
    for sequence in 0..5 {
        net.client().pay(&net.sign("alice", sequence, bob, 1)).await.unwrap();
    }
    let mut missing: Vec<u64> = (0..5).collect();
    follow(http.get(url(&net, 1, &path)).header("last-event-id", cursor), |event| {
        let paid = || event.bundles.iter().flat_map(|bundle| &bundle.inclusions);
        missing.retain(|&sequence| paid().all(|it| it.transfer.sequence != sequence));
        assert!(!event.gap);
        missing.is_empty()
    })
    .await;
}

#[tokio::test]
async fn status_readiness_and_metrics_follow_the_validators() {
    let mut net = Net::start("");
    let admin = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    reconfigure(&mut net, |config| config.admin = Some(admin));
    let spare = |net: &Net| serde_json::from_value::<NetworkStatus>(net.run("status").ok()).unwrap().spare;
    eventually("all vote", || spare(&net) == 1);
    net.client().pay(&net.sign("alice", 0, net.address("bob"), 1)).await.unwrap();
    assert_eq!(settled(Client::new().get(url(&net, 0, "/ready"))).await.status(), 200);
    (0..2).for_each(|id| net.kill(Server::Validator(id)));
    eventually("two are missed", || spare(&net) == -1);
    assert_eq!(reqwest::get(url(&net, 0, "/ready")).await.unwrap().status(), 503);
    let metrics = reqwest::get(format!("http://{admin}/metrics")).await.unwrap().text().await.unwrap();
    assert!(metrics.contains("lantern_gateway_validator_reachable{validator=\"0\"} 0\n"), "{metrics}");
    assert!(!metrics.contains("lantern_gateway_confirm_seconds_count 0\n"), "{metrics}");
    net.kill(Server::Gateway(0));
    eventually("the validators themselves say so", || spare(&net) == -1);
}

#[tokio::test]
async fn over_tls_idle_connections_make_room_for_a_payment() {
    let mut net = Net::start("");
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let tls = Tls { certificate: net.path("chain.pem"), key: net.path("key.pem") };
    fs::write(&tls.certificate, identity.cert.pem()).unwrap();
    fs::write(&tls.key, identity.signing_key.serialize_pem()).unwrap();
    reconfigure(&mut net, |config| (config.tls, config.max_connections) = (Some(tls), 8));

    let address = url(&net, 0, "").replace("http://", "");
    let idle: Vec<_> = (0..64).map(|_| TcpStream::connect(&address).unwrap()).collect();
    let root = reqwest::Certificate::from_der(identity.cert.der()).unwrap();
    let pay = Client::builder()
        .tls_certs_only([root])
        .build()
        .unwrap()
        .post(format!("https://{address}/v1/transfers"));
    assert_eq!(settled(pay.json(&net.sign("alice", 0, net.address("bob"), 1))).await.status(), 200);
    let is_open = |mut socket: &TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.read(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    eventually("the idle ones are closed", || idle.iter().filter(|socket| is_open(socket)).count() < 8);
}
