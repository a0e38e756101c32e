//! Learning that a network which was founded before lanes can thaw.

use axum::{Json, Router, routing::get};
use lantern_client::Client;
use lantern_protocol::Network;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::net::TcpListener;

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

/// A gateway that lists `rosters`, whatever it is asked.
async fn listing(rosters: Value) -> String {
    let (listener, url) = listen().await;
    let list = get(Json(json!({ "rosters": rosters })));
    tokio::spawn(axum::serve(listener, Router::new().route("/v1/rosters", list)).into_future());
    url
}

#[tokio::test]
async fn no_gateway_can_forge_a_roster_or_keep_an_honest_ones_from_a_client() {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let genesis = serde_json::from_value(vectors["genesis"]["json"].clone()).unwrap();
    let network = Network::new(genesis).unwrap();
    let patient = |gateways: &[String]| {
        let (client, long) = (
            Client::new(network.clone(), gateways),
            Duration::from_secs(400),
        );
        client.unwrap().with_hedge(long).with_timeout(long)
    };

    let mut gateways = vec![listing(json!([])).await];
    for forgery in vectors["bad_rosters"].as_array().unwrap() {
        gateways.push(listing(json!([forgery["json"]])).await);
    }
    assert!(!patient(&gateways).can_thaw().await);

    let (_silent, url) = listen().await;
    gateways.extend([url, listing(json!([vectors["roster"]["json"]])).await]);
    assert!(patient(&gateways).can_thaw().await);
}
