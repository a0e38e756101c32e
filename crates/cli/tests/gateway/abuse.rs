//! Clients that hold connections or memory, and the tokens that set a client apart from them.

use crate::harness::{Net, Server, eventually};
use crate::{follow, next_but_pings, problem, reconfigure, settled, url};
use bytes::{Buf as _, Bytes};
use futures_util::{SinkExt as _, future::join_all};
use lantern_gateway::Tls;
use lantern_protocol::{
    Address,
    api::{Code, Outcome},
    decode, encode,
};
use reqwest::Client;
use std::{fs, io::Read as _, net::TcpStream, time::Duration};
use tokio::{io::AsyncWriteExt as _, task::JoinSet, time::timeout};
use tokio_tungstenite::{connect_async, tungstenite::Message};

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
