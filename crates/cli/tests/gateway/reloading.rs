//! SIGHUP, at a gateway and at the servers around it.

use crate::{
    harness::{Net, PATIENCE, Server::*, eventually, reserve_address},
    reconfigure, settled, url,
};
use futures_util::StreamExt as _;
use lantern_gateway::{Config, KnownClient, Tls};
use std::{fs, net::TcpStream};
use tokio_tungstenite::{connect_async, tungstenite::client::IntoClientRequest as _};

const SETTINGS: &str = "localnet/gateways/0/gateway.toml";

fn reload(net: &Net, change: impl FnOnce(&mut Config)) -> String {
    let mut config = Config::load(&net.path(SETTINGS)).unwrap();
    change(&mut config);
    config.save(&net.path(SETTINGS)).unwrap();
    net.reload(Gateway(0))
}

#[tokio::test]
async fn a_renewed_certificate_is_served_once_its_key_is_there_too() {
    let mut net = Net::start("");
    let (certificate, key) = (net.path("chain.pem"), net.path("key.pem"));
    let issue = || rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (old, new) = (issue(), issue());
    fs::write(&certificate, old.cert.pem()).unwrap();
    fs::write(&key, old.signing_key.serialize_pem()).unwrap();
    let tls = Tls { certificate, key };
    reconfigure(&mut net, |config| config.tls = Some(tls.clone()));
    let serves = async |certificate: &rcgen::Certificate| {
        let root = reqwest::Certificate::from_der(certificate.der()).unwrap();
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([root]);
        let url = url(&net, 0, "/health").replace("http:", "https:");
        client.build().unwrap().get(url).send().await.is_ok()
    };
    assert!(serves(&old.cert).await);

    fs::write(&tls.certificate, new.cert.pem()).unwrap();
    let outcome = net.reload(Gateway(0));
    assert!(
        outcome.contains("old values stay") && outcome.contains("chain.pem"),
        "{outcome}"
    );
    assert!(serves(&old.cert).await);

    fs::write(&tls.key, new.signing_key.serialize_pem()).unwrap();
    assert!(net.reload(Gateway(0)).contains("reloaded"));
    assert!(serves(&new.cert).await && !serves(&old.cert).await);

    assert!(reload(&net, |config| config.tls = None).contains("old values stay"));
    assert!(serves(&new.cert).await);
}

#[tokio::test]
async fn tokens_are_added_and_revoked_and_a_bad_file_changes_none() {
    let net = Net::start("");
    let [(kept, kept_token), (revoked, revoked_token)] =
        ["kept", "revoked"].map(|name| KnownClient::generate(name.into(), 2));
    let status = async |token: &str| {
        let request = reqwest::Client::new().get(url(&net, 0, "/health"));
        settled(request.bearer_auth(token)).await.status()
    };
    let stream = async |token: &str| {
        let url = url(&net, 0, "/v1/stream").replace("http:", "ws:");
        let mut request = url.into_client_request().unwrap();
        let bearer = format!("Bearer {token}").parse().unwrap();
        request.headers_mut().insert("authorization", bearer);
        connect_async(request).await.unwrap().0
    };
    reload(&net, |config| config.clients = vec![kept]);
    assert_eq!(status(&revoked_token).await, 401);
    reload(&net, |config| config.clients.push(revoked));
    let (mut lasting, mut ending) = (stream(&kept_token).await, stream(&revoked_token).await);

    reload(&net, |config| config.clients.truncate(1));
    let end = async { while let Some(Ok(_)) = ending.next().await {} };
    tokio::time::timeout(PATIENCE, end).await.unwrap();
    for _ in 0..10 {
        assert!(lasting.next().await.unwrap().unwrap().is_ping());
    }

    fs::write(net.path(SETTINGS), "clients = ").unwrap();
    assert!(net.reload(Gateway(0)).contains("old values stay"));
    assert_eq!(status(&kept_token).await, 200);
    assert_eq!(status(&revoked_token).await, 401);
}

#[test]
fn every_server_follows_validators_that_have_moved() {
    let mut net = Net::start("--indexer");
    let indexer = net.folder.peers.indexers[0].replace("http://", "");
    eventually("the indexer listens", || {
        TcpStream::connect(&indexer).is_ok()
    });

    // Each is started with the others' old addresses, so nobody can reach anybody until they reload.
    (0..4).for_each(|id| net.kill(Validator(id)));
    for id in 0..4 {
        let path = net.path(&format!("localnet/validators/{id}/validator.toml"));
        let mut config: lantern_node::Config = lantern_net::read_toml(&path).unwrap();
        config.listen = reserve_address();
        config.save(&path).unwrap();
        net.launch(Validator(id));
        eventually("it listens", || TcpStream::connect(config.listen).is_ok());
        net.folder.peers.validators[usize::from(id)] = config.listen.to_string();
    }
    let servers = || (0..4).map(Validator).chain([Gateway(0), Indexer]);
    fs::write(net.path("localnet/network/peers.toml"), "validators = []").unwrap();
    assert!(servers().all(|server| net.reload(server).contains("lists 0 validators")));
    net.folder.save(&net.path("localnet/network")).unwrap();
    assert!(servers().all(|server| net.reload(server).contains("reloaded")));

    let bob = net.address("bob");
    net.run(&format!("pay {bob} 5")).ok();
    let shows = |url: String, words: &str| {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let page = async || reqwest::get(&url).await?.text().await;
        eventually(words, || {
            runtime
                .block_on(page())
                .is_ok_and(|text| text.contains(words))
        });
    };
    shows(format!("http://{indexer}/v1/transfers"), &bob.to_string());
    let first = lantern_node::Config::load(&net.path("localnet/validators/0/validator.toml"));
    shows(
        format!("http://{}/metrics", first.unwrap().admin),
        "lantern_validator_peers 3",
    );
}
