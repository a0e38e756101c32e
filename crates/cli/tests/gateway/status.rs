//! What a gateway reports while validators and other gateways die: feeds, status and metrics.

use crate::harness::{Net, Server, eventually};
use crate::{follow, reconfigure, settled, url};
use lantern_protocol::api::NetworkStatus;
use reqwest::Client;

#[tokio::test]
async fn a_feed_resumes_at_another_gateway_after_its_gateway_and_a_source_die() {
    let mut net = Net::start("--gateways 2");
    let http = Client::new();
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
            missing.retain(|&sequence| {
                paid().all(|inclusion| inclusion.transfer.sequence != sequence)
            });
            assert!(!event.gap);
            missing.is_empty()
        },
    )
    .await;
}

#[tokio::test]
async fn status_readiness_and_metrics_follow_the_validators() {
    let mut net = Net::start("");
    let admin = crate::harness::reserve_address();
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
async fn every_validator_is_sent_names_and_expands_them_even_after_a_restart() {
    let mut net = Net::start("");
    let admin = crate::harness::reserve_address();
    reconfigure(&mut net, |config| config.admin = Some(admin));
    let wait_for = async |metric: &str| {
        let (began, line) = (
            std::time::Instant::now(),
            format!("lantern_gateway_{metric}\n"),
        );
        loop {
            let page = reqwest::get(format!("http://{admin}/metrics")).await;
            if page.unwrap().text().await.unwrap().contains(&line) {
                return;
            }
            assert!(began.elapsed() < crate::harness::PATIENCE, "no {metric}");
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    wait_for(&format!(
        "known_accounts {}",
        net.network().genesis().state.accounts
    ))
    .await;
    wait_for("named_links 4").await;

    // A payment then needs the one that has restarted.
    (0..2).for_each(|id| net.kill(Server::Validator(id)));
    wait_for("named_links 2").await;
    net.launch(Server::Validator(1));
    wait_for("named_links 3").await;
    let payment = net.sign("alice", 0, net.address("bob"), 1);
    net.client().pay(&payment).await.unwrap();
    wait_for("unexpanded_batches_total 0").await;
}
