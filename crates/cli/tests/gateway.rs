//! The public API of a real gateway, spoken to without the SDK.

mod harness;

use bytes::{Buf as _, Bytes};
use futures_util::{SinkExt as _, StreamExt as _, future::join_all};
use harness::{Net, PATIENCE, Server, eventually};
use lantern_gateway::{Config, Tls};
use lantern_protocol::{
    Address, Batch, Certificate, Digest, InclusionBuilder, MAX_BATCH, Receipt, Shortfall, Slot,
    Transfer, Verify as _, Vote,
    api::{BINARY, Code, NetworkStatus, Outcome, PaymentEvent, Problem, StreamRequest},
    decode, encode,
};
use reqwest::{Client, RequestBuilder};
use std::{collections::BTreeMap, fs, io::Read as _, net::TcpStream, time::Duration};
use tokio::{io::AsyncWriteExt as _, task::JoinSet, time::timeout};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async, tungstenite::Message};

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
    eventually("the gateway listens", || {
        TcpStream::connect(config.listen).is_ok()
    });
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
    assert_eq!(
        response.headers()["content-type"],
        "application/problem+json"
    );
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    (
        response.status().as_u16(),
        response.json::<Problem>().await.unwrap().code,
    )
}

#[tokio::test]
async fn bad_input_gets_a_problem_and_a_resend_gets_a_receipt() {
    let (net, http) = (Net::start("--gateways 2"), Client::new());
    let (bob, pay) = (net.address("bob"), |gateway| {
        http.post(url(&net, gateway, "/v1/transfers"))
    });
    let good = net.sign("alice", 0, bob, 5);
    let mut forged = good;
    forged.transfer.amount += 1;
    assert_eq!(problem(pay(0).json(&forged)).await, (400, Code::Invalid));
    assert_eq!(
        problem(pay(0).json(&net.sign("alice", 0, bob, 0))).await,
        (400, Code::Invalid)
    );
    assert_eq!(problem(pay(0).body("{")).await, (400, Code::Invalid));
    assert_eq!(
        problem(pay(0).body(vec![b' '; 5_000])).await,
        (413, Code::TooLarge)
    );
    for (path, expected) in [
        ("/v1/transfers".to_owned(), (405, Code::Invalid)),
        ("/v1/stream".to_owned(), (400, Code::Invalid)),
        ("/v1/nothing".to_owned(), (404, Code::NotFound)),
        ("/v1/accounts/lp1oops".to_owned(), (400, Code::Invalid)),
        (
            format!("/v1/accounts/{bob}/receipts/0"),
            (404, Code::NotFound),
        ),
        (
            format!("/v1/accounts/{bob}/payments?cursor=99.0.0"),
            (400, Code::Invalid),
        ),
    ] {
        assert_eq!(
            problem(http.get(url(&net, 0, &path))).await,
            expected,
            "{path}"
        );
    }

    for gateway in [0, 1, 0] {
        let receipt: Receipt = settled(pay(gateway).json(&good))
            .await
            .json()
            .await
            .unwrap();
        assert_eq!(
            (receipt.transfer(), receipt.verify(net.network())),
            (&good.transfer, Ok(()))
        );
    }
    assert_eq!(
        problem(pay(1).json(&net.sign("alice", 0, bob, 6))).await,
        (409, Code::Conflict)
    );
    assert_eq!(net.balance(bob), 100_005);
}

#[tokio::test]
async fn on_a_stream_only_the_forged_transfer_is_refused() {
    let net = Net::start("");
    let (mut socket, _) = connect_async(url(&net, 0, "/v1/stream").replace("http", "ws"))
        .await
        .unwrap();
    let bob = net.address("bob");
    let mut transfers: Vec<_> = (0..200)
        .map(|sequence| net.sign("alice", sequence, bob, 1))
        .collect();
    transfers[199].transfer.amount += 1;
    socket
        .send(Message::binary(encode(&transfers)))
        .await
        .unwrap();
    let mut ends: BTreeMap<Slot, Option<Code>> = BTreeMap::new();
    while ends.len() < transfers.len() {
        let Message::Binary(bytes) = socket.next().await.unwrap().unwrap() else {
            continue;
        };
        match decode(&bytes).unwrap() {
            Outcome::Confirmed(bundle) => {
                bundle.verify(net.network()).unwrap();
                ends.extend(
                    bundle
                        .inclusions
                        .iter()
                        .map(|it| (it.transfer.slot(), None)),
                );
            }
            Outcome::Unconfirmed {
                slots,
                code,
                retry_after_ms: None,
            } => {
                ends.extend(slots.into_iter().map(|slot| (slot, Some(code))));
            }
            Outcome::Unconfirmed { slots, .. } => {
                let again: Vec<_> = slots
                    .iter()
                    .map(|slot| transfers[slot.sequence as usize])
                    .collect();
                socket.send(Message::binary(encode(&again))).await.unwrap();
            }
        }
    }
    assert_eq!(
        ends.into_values().collect::<Vec<_>>(),
        [vec![None; 199], vec![Some(Code::Invalid)]].concat()
    );
    socket.send(Message::binary(vec![0xff; 9])).await.unwrap();
    assert!(matches!(
        next_but_pings(&mut socket).await,
        Message::Close(Some(_))
    ));
}

#[tokio::test]
async fn a_stream_takes_a_full_list_with_withdrawals() {
    let net = Net::start("");
    let (mut socket, _) = connect_async(url(&net, 0, "/v1/stream").replace("http", "ws"))
        .await
        .unwrap();
    let signed = net.sign("alice", 0, net.address("bob"), 1);
    let withdrawn = vec![
        Slot {
            sender: net.address("bob"),
            sequence: 0
        };
        MAX_BATCH
    ];
    let request = StreamRequest {
        transfers: vec![signed; MAX_BATCH],
        withdrawn,
    };

    socket
        .send(Message::binary(encode(&request)))
        .await
        .unwrap();
    assert!(matches!(
        next_but_pings(&mut socket).await,
        Message::Binary(_)
    ));
}

/// Reads events until `done` says so, and returns the last one's cursor.
async fn follow(request: RequestBuilder, mut done: impl FnMut(&PaymentEvent) -> bool) -> String {
    let (mut response, mut text) = (settled(request.timeout(PATIENCE)).await, String::new());
    loop {
        text += std::str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
        while let Some(end) = text.find('\n') {
            let line: String = text.drain(..=end).collect();
            let event = line
                .strip_prefix("data:")
                .map(|data| serde_json::from_str::<PaymentEvent>(data).unwrap());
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
    net.kill(Server::Validator(
        cursor.split('.').next().unwrap().parse().unwrap(),
    ));
    for sequence in 0..5 {
        net.client()
            .pay(&net.sign("alice", sequence, bob, 1))
            .await
            .unwrap();
    }
    let mut missing: Vec<u64> = (0..5).collect();
    follow(
        http.get(url(&net, 1, &path))
            .header("last-event-id", cursor),
        |event| {
            let paid = || event.bundles.iter().flat_map(|bundle| &bundle.inclusions);
            missing.retain(|&sequence| paid().all(|it| it.transfer.sequence != sequence));
            assert!(!event.gap);
            missing.is_empty()
        },
    )
    .await;
}

#[tokio::test]
async fn status_readiness_and_metrics_follow_the_validators() {
    let mut net = Net::start("");
    let admin = std::net::TcpListener::bind("127.0.0.1:0")
        .unwrap()
        .local_addr()
        .unwrap();
    reconfigure(&mut net, |config| config.admin = Some(admin));
    let spare = |net: &Net| {
        serde_json::from_value::<NetworkStatus>(net.run("status").ok())
            .unwrap()
            .spare
    };
    eventually("all vote", || spare(&net) == 1);
    net.client()
        .pay(&net.sign("alice", 0, net.address("bob"), 1))
        .await
        .unwrap();
    assert_eq!(
        settled(Client::new().get(url(&net, 0, "/ready")))
            .await
            .status(),
        200
    );
    (0..2).for_each(|id| net.kill(Server::Validator(id)));
    eventually("two are missed", || spare(&net) == -1);
    assert_eq!(
        reqwest::get(url(&net, 0, "/ready")).await.unwrap().status(),
        503
    );
    let metrics = reqwest::get(format!("http://{admin}/metrics"))
        .await
        .unwrap()
        .text()
        .await
        .unwrap();
    assert!(
        metrics.contains("lantern_gateway_validator_reachable{validator=\"0\"} 0\n"),
        "{metrics}"
    );
    assert!(
        metrics.contains("lantern_gateway_confirm_seconds_bucket{le=\"+Inf\"}"),
        "{metrics}"
    );
    assert!(
        metrics.contains("lantern_gateway_last_voter_transfers_total{validator="),
        "{metrics}"
    );
    assert!(
        !metrics.contains("lantern_gateway_confirm_seconds_count 0\n"),
        "{metrics}"
    );
    net.kill(Server::Gateway(0));
    eventually("the validators themselves say so", || spare(&net) == -1);
}

#[tokio::test]
async fn a_receipt_travels_as_bytes_for_a_client_that_asks() {
    let (net, http) = (Net::start(""), Client::new());
    let signed = net.sign("alice", 0, net.address("bob"), 5);
    let pay = http.post(url(&net, 0, "/v1/transfers")).json(&signed);
    let lookup = format!("/v1/accounts/{}/receipts/0", signed.transfer.sender);

    for request in [pay, http.get(url(&net, 0, &lookup))] {
        let response = settled(request.header("accept", BINARY)).await;
        assert_eq!(response.headers()["content-type"], BINARY);
        let bytes = response.bytes().await.unwrap();
        let receipt: Receipt = decode(&bytes).unwrap();
        assert_eq!(receipt.transfer(), &signed.transfer);
        assert_eq!(receipt.verify(net.network()), Ok(()));

        let deliver = |body: Bytes| {
            let request = http.post(url(&net, 0, "/v1/receipts"));
            request.header("content-type", BINARY).body(body)
        };
        assert_eq!(
            problem(deliver(bytes.slice(1..))).await,
            (400, Code::Invalid)
        );
        assert_eq!(settled(deliver(bytes)).await.status(), 200);
    }
}

#[tokio::test]
async fn over_tls_idle_connections_make_room_for_a_payment() {
    let mut net = Net::start("");
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let tls = Tls {
        certificate: net.path("chain.pem"),
        key: net.path("key.pem"),
    };
    fs::write(&tls.certificate, identity.cert.pem()).unwrap();
    fs::write(&tls.key, identity.signing_key.serialize_pem()).unwrap();
    reconfigure(&mut net, |config| {
        (config.tls, config.max_connections) = (Some(tls), 8)
    });

    let address = url(&net, 0, "").replace("http://", "");
    let idle: Vec<_> = (0..64)
        .map(|_| TcpStream::connect(&address).unwrap())
        .collect();
    let root = reqwest::Certificate::from_der(identity.cert.der()).unwrap();
    let pay = Client::builder()
        .tls_certs_only([root])
        .build()
        .unwrap()
        .post(format!("https://{address}/v1/transfers"));
    assert_eq!(
        settled(pay.json(&net.sign("alice", 0, net.address("bob"), 1)))
            .await
            .status(),
        200
    );
    let is_open = |mut socket: &TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket
            .read(&mut [0])
            .is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    eventually("the idle ones are closed", || {
        idle.iter().filter(|socket| is_open(socket)).count() < 8
    });
}

fn endpoint(net: &Net) -> String {
    url(net, 0, "").replace("http://", "")
}

async fn http2(net: &Net) -> h2::client::SendRequest<Bytes> {
    let socket = tokio::net::TcpStream::connect(endpoint(net)).await.unwrap();
    let (client, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    client
}

fn peak_mib(net: &Net) -> usize {
    let status =
        fs::read_to_string(format!("/proc/{}/status", net.pid(Server::Gateway(0)))).unwrap();
    let peak = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))
        .unwrap();
    peak.trim()
        .trim_end_matches(" kB")
        .parse::<usize>()
        .unwrap()
        >> 10
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unfinished_bodies_and_frames_take_little_memory_and_stop_no_payment_from_their_address() {
    const EACH: usize = 128;
    let net = Net::start("");
    let bob = net.address("bob");
    net.client()
        .pay(&net.sign("alice", 0, bob, 1))
        .await
        .unwrap();
    let calm = peak_mib(&net);

    // Each task ends once all but the last byte is sent, or the gateway has cut it off. It returns what it holds.
    let filler = Bytes::from(vec![b' '; 2_000_000]);
    let client = http2(&net).await;
    let mut bodies = JoinSet::new();
    let mut frames = JoinSet::new();
    for _ in 0..EACH {
        let request = http::Request::post(url(&net, 0, "/v1/receipts/check"))
            .body(())
            .unwrap();
        let (refusal, mut body) = client
            .clone()
            .ready()
            .await
            .unwrap()
            .send_request(request, false)
            .unwrap();
        body.send_data(filler.clone(), false).unwrap();
        bodies.spawn(async move { (timeout(Duration::from_secs(3), refusal).await, body) });

        let (mut socket, _) = connect_async(url(&net, 0, "/v1/stream").replace("http", "ws"))
            .await
            .unwrap();
        let filler = filler.slice(..1_300_000 - 1);
        frames.spawn(async move {
            let header = [&[0x82, 0xff][..], &1_300_000u64.to_be_bytes(), &[0; 4]].concat();
            let _ = socket
                .get_mut()
                .write_all_buf(&mut Bytes::from(header).chain(filler))
                .await;
            socket
        });
    }

    net.client()
        .pay(&net.sign("alice", 1, bob, 1))
        .await
        .unwrap();
    let (mut socket, _) = connect_async(url(&net, 0, "/v1/stream").replace("http", "ws"))
        .await
        .unwrap();
    socket
        .send(Message::binary(encode(&vec![net.sign("alice", 2, bob, 1)])))
        .await
        .unwrap();
    let Message::Binary(outcome) = next_but_pings(&mut socket).await else {
        panic!("the stream ended")
    };
    assert!(matches!(decode(&outcome).unwrap(), Outcome::Confirmed(_)));

    let _held = (bodies.join_all().await, frames.join_all().await);
    let grown = peak_mib(&net) - calm;
    assert!(
        grown < 128,
        "the attack sent 400 MiB, and the gateway grew by {grown}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_merchant_can_subscribe_however_many_others_have() {
    let mut net = Net::start("");
    reconfigure(&mut net, |config| config.max_connections = 8_192);
    let mut held = Vec::new();
    for _ in 0..20 {
        let client = http2(&net).await;
        let mut asked = Vec::new();
        for _ in 0..250 {
            let path = format!("/v1/accounts/{}/payments", Address(rand::random()));
            let request = http::Request::get(url(&net, 0, &path)).body(()).unwrap();
            asked.push(
                client
                    .clone()
                    .ready()
                    .await
                    .unwrap()
                    .send_request(request, true)
                    .unwrap()
                    .0,
            );
        }
        held.push(join_all(asked).await);
    }

    let bob = net.address("bob");
    let feed = Client::new().get(url(
        &net,
        0,
        &format!("/v1/accounts/{bob}/payments?cursor=oldest"),
    ));
    assert_eq!(
        feed.try_clone().unwrap().send().await.unwrap().status(),
        200
    );
    net.client()
        .pay(&net.sign("alice", 0, bob, 1))
        .await
        .unwrap();
    follow(feed, |event| !event.bundles.is_empty()).await;
}

#[tokio::test]
async fn a_token_that_the_command_makes_is_taken_and_another_is_refused() {
    let mut net = Net::start("");
    let made = net.run("gateway token exchange --weight 8").ok();
    reconfigure(&mut net, |config| {
        config.clients = vec![serde_json::from_value(made["client"].clone()).unwrap()]
    });

    let signed = net.sign("alice", 0, net.address("bob"), 1);
    let pay = |token| {
        Client::new()
            .post(url(&net, 0, "/v1/transfers"))
            .bearer_auth(token)
            .json(&signed)
    };
    assert_eq!(problem(pay("stale")).await, (401, Code::Invalid));
    assert_eq!(
        settled(pay(made["token"].as_str().unwrap())).await.status(),
        200
    );

    // The command line sends its token, or the stale one would not be refused.
    let balance = |token: &str| {
        fs::write(
            net.path("tokens.toml"),
            format!("{:?} = {token:?}", url(&net, 0, "/")),
        )
        .unwrap();
        net.run(&format!(
            "balance {} --gateway-tokens tokens.toml",
            net.address("bob")
        ))
    };
    balance("stale").fails("bearer token");
    balance(made["token"].as_str().unwrap()).ok();
}

async fn next_but_pings(
    socket: &mut WebSocketStream<MaybeTlsStream<tokio::net::TcpStream>>,
) -> Message {
    loop {
        match socket.next().await.unwrap().unwrap() {
            Message::Ping(_) => {}
            message => return message,
        }
    }
}

/// A sender needs no help to make its receipt this long: it fills its own batch with senders that have no money.
#[tokio::test]
async fn a_receipt_whose_votes_refuse_all_else_in_a_full_batch_is_not_too_large() {
    let mut net = Net::prepare("--validators 100");
    net.launch(Server::Gateway(0));
    let address = url(&net, 0, "").replace("http://", "");
    eventually("the gateway listens", || {
        TcpStream::connect(&address).is_ok()
    });

    let paid = net.sign("alice", 0, net.address("bob"), 5).transfer;
    let unfunded = |number: usize| Transfer {
        sender: Address(Digest::of(&[&number.to_le_bytes()]).0),
        ..paid
    };
    let mut transfers: Vec<_> = (1..MAX_BATCH).map(unfunded).chain([paid]).collect();
    transfers.sort_by_key(Transfer::slot);
    let leaf = transfers
        .iter()
        .position(|transfer| *transfer == paid)
        .unwrap();
    let batch = Batch::new(1, transfers, Digest::default()).unwrap();

    let others = (0..MAX_BATCH).filter(|run| *run != leaf);
    let shortfalls: Vec<_> = others
        .map(|run| Shortfall {
            run: run as u16,
            accepted: 0,
        })
        .collect();
    let vote = |voter| {
        let file = lantern_net::KeyFile::load(
            &net.path(&format!("localnet/validators/{voter}/validator.key")),
        );
        Vote::new(
            net.network(),
            voter,
            &file.unwrap().key(),
            &batch.header(),
            shortfalls.clone(),
        )
    };
    let certificate = Certificate {
        header: batch.header(),
        votes: net.network().validators().map(vote).collect(),
    };
    let receipt = Receipt {
        inclusion: InclusionBuilder::new(&batch).inclusion(leaf),
        certificate,
    };

    // Delivery takes the same body, and would need the hundred validators to be running.
    let response = settled(
        Client::new()
            .post(url(&net, 0, "/v1/receipts/check"))
            .json(&receipt),
    )
    .await;
    assert_eq!(response.status(), 200);
    assert_eq!(response.json::<Transfer>().await.unwrap(), paid);
}
