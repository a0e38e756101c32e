//! Reloading, and webhooks in trouble.

use crate::harness::{Net, PATIENCE, Server::Gateway, eventually, shop::Shop};
use lantern_merchant::{ApiKey, Endpoint, Scope};
use std::{fs, sync::mpsc};

/// A URL that answers with `status` and `Retry-After: 3600`, and the headers of each request to it.
fn endpoint(status: u16) -> (String, mpsc::Receiver<http::HeaderMap>) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let (sender, heard) = mpsc::channel();
    let site = axum::Router::new().fallback(async move |headers: http::HeaderMap, _: String| {
        sender.send(headers).ok();
        (
            http::StatusCode::from_u16(status).unwrap(),
            [("retry-after", "3600")],
        )
    });
    let listener = tokio::net::TcpListener::from_std(listener).unwrap();
    tokio::spawn(axum::serve(listener, site).into_future());
    (url, heard)
}

fn sell(net: &Net, shop: &Shop) {
    let invoice = shop.invoice();
    net.run(&format!(
        "pay {}",
        invoice["payment_link"].as_str().unwrap()
    ))
    .ok();
    let path = format!("/v1/invoices/{}", invoice["id"].as_str().unwrap());
    eventually("it is paid", || {
        shop.get(&path).1.contains(r#""status":"paid""#)
    });
}

#[test]
fn keys_are_added_and_revoked_and_bad_settings_change_none() {
    let net = Net::prepare("");
    let mut shop = Shop::start(&net, "--opening-balance 0");
    // It is ready, though no validator runs.
    assert_eq!(shop.get("/health").0, 503);
    let (key, secret) = ApiKey::generate("clerk".into(), vec![Scope::Read]);
    let status = |shop: &Shop| shop.call(&secret, "GET /v1/events", "").0;

    shop.config.keys.push(key);
    shop.config.webhook = Some(Endpoint::new("localhost:3000/hook".into()));
    assert!(shop.reload().contains("old values stay"));
    assert_eq!(status(&shop), 401);

    shop.config.webhook = None;
    assert!(shop.reload().contains("reloaded"));
    eventually("the key works", || status(&shop) == 200);
    shop.config.keys.clear();
    shop.reload();
    assert_eq!(status(&shop), 401);
}

#[test]
fn a_shop_moves_to_another_gateway() {
    let mut net = Net::start("--gateways 2");
    let second = net.folder.peers.gateways.split_off(1);
    net.folder.save(&net.path("localnet/network")).unwrap();
    let shop = Shop::start(&net, "");

    net.kill(Gateway(0));
    net.folder.peers.gateways = second;
    net.folder.save(&net.path("localnet/network")).unwrap();
    assert!(shop.reload().contains("reloaded"));
    sell(&net, &shop);
}

#[test]
fn init_refuses_a_webhook_with_no_scheme() {
    let net = Net::prepare("");
    let init = "merchant init --name Shop --wallet localnet/wallets/bob --opening-balance 0";
    net.run(&format!("{init} --webhook localhost:3000/hook"))
        .fails("https://");
    assert!(!net.path("merchant.toml").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_webhook_that_is_added_later_names_its_sender_and_is_signed_with_each_secret() {
    let net = Net::start("");
    let mut shop = Shop::start(&net, "");
    sell(&net, &shop);

    let (url, heard) = endpoint(200);
    shop.config.webhook = Some(Endpoint {
        old_secrets: vec![Endpoint::new(String::new()).secret],
        ..Endpoint::new(url)
    });
    shop.reload();
    let headers = heard.recv_timeout(PATIENCE).unwrap();
    let header = |name: &str| headers[name].to_str().unwrap();
    assert!(header("user-agent").starts_with("lantern-merchant/"));
    let (new, old) = header("webhook-signature").split_once(' ').unwrap();
    assert!(new != old && new.len() == old.len() && old.starts_with("v1,"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_webhook_is_logged_fails_health_and_waits_as_it_was_asked_to() {
    let net = Net::start("");
    let (url, heard) = endpoint(429);
    let shop = Shop::start(&net, &format!("--webhook {url}"));
    sell(&net, &shop);
    eventually("health says so", || {
        shop.get("/health").1.contains("Webhooks are not")
    });
    assert!(
        fs::read_to_string(&shop.log)
            .unwrap()
            .contains("a webhook failed")
    );
    assert!(shop.get("/v1/metrics").1.contains("webhooks_failing 1"));
    assert_eq!(shop.get("/ready").0, 200);

    // Time for the look at events that a wrong clock has put off. A slow machine can only hide a bug.
    std::thread::sleep(std::time::Duration::from_secs(7));
    assert_eq!(heard.try_iter().count(), 1);
}
