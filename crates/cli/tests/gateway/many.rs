//! Many accounts in one read or one feed, and more subscribers than a gateway has room for.

use crate::{
    harness::{Net, PATIENCE},
    reconfigure, url,
};
use lantern_client::Payments;
use lantern_protocol::{
    Address,
    api::{Code, Problem},
};
use serde_json::json;
use std::collections::BTreeSet;
use tokio::time::timeout;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn thousands_of_balances_come_in_order_and_a_bad_list_is_named() {
    let net = Net::start("");
    let (client, bob) = (net.client(), net.address("bob"));
    client.pay(&net.sign("alice", 0, bob, 5)).await.unwrap();
    let mut accounts = Vec::from_iter((0..2_100).map(|_| Address(rand::random())));
    (accounts[3], accounts[2_099]) = (bob, bob);
    let (many, one) = tokio::join!(client.read_many(&accounts), client.read(bob));
    let funded = many
        .unwrap()
        .into_iter()
        .enumerate()
        .filter(|(_, it)| it.amount > 0);
    let one = one.unwrap();
    assert_eq!(Vec::from_iter(funded), [(3, one), (2_099, one)]);

    for (path, count) in [
        ("/v1/reads/many", 0),
        ("/v1/reads/many", 1_025),
        ("/v1/payments", 0),
        ("/v1/payments", 1_025),
    ] {
        let body = json!({"nonce": "00".repeat(16), "accounts": accounts[..count]});
        let request = reqwest::Client::new().post(url(&net, 0, path)).json(&body);
        let problem: Problem = request.send().await.unwrap().json().await.unwrap();
        assert_eq!(
            problem.detail,
            format!("list from 1 to 1024 accounts, not {count}")
        );
    }
}

/// Reads until each of `amounts` has come, and returns the cursor.
async fn await_amounts(mut payments: Payments, amounts: &[u64]) -> String {
    let mut left = BTreeSet::from_iter(amounts);
    let read = async {
        loop {
            let paid = payments.next().await;
            paid.transfers().for_each(|it| _ = left.remove(&it.amount));
            if left.is_empty() {
                return paid.cursor;
            }
        }
    };
    timeout(PATIENCE, read).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_feed_of_a_thousand_accounts_resumes_at_another_gateway() {
    let net = Net::start("--gateways 2");
    let (client, alice, bob) = (net.client(), net.address("alice"), net.address("bob"));
    let mut accounts = Vec::from_iter((0..1_000).map(|_| Address(rand::random())));
    accounts.extend([alice, bob]);
    let at = |gateway: usize, cursor| {
        let urls = &net.folder.peers.gateways[gateway..=gateway];
        let client = lantern_client::Client::new(net.network().clone(), urls).unwrap();
        client.payments_to_many(&accounts, cursor).unwrap()
    };
    client.pay(&net.sign("alice", 0, bob, 1)).await.unwrap();
    client.pay(&net.sign("bob", 0, alice, 2)).await.unwrap();
    let cursor = await_amounts(at(0, None), &[1, 2]).await;
    client.pay(&net.sign("alice", 1, bob, 3)).await.unwrap();
    client.pay(&net.sign("bob", 1, alice, 4)).await.unwrap();
    await_amounts(at(1, Some(cursor)), &[3, 4]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_gateway_says_so_and_witnesses_give_way_to_a_lead() {
    let mut net = Net::start("");
    reconfigure(&mut net, |config| config.max_connections = 128);
    let bob = net.address("bob");
    let http = reqwest::Client::new();
    let open = |witness| {
        http.get(url(
            &net,
            0,
            &format!("/v1/accounts/{bob}/payments?patient=true&witness={witness}"),
        ))
        .send()
    };
    let mut held = Vec::new();
    let fill = async {
        loop {
            let opened = futures_util::future::join_all((0..16).map(|_| open(true))).await;
            for response in opened.into_iter().flatten() {
                if response.status() != 200 {
                    return response.json::<Problem>().await.unwrap();
                }
                held.push(response);
            }
        }
    };
    let problem = timeout(PATIENCE, fill).await.unwrap();
    assert!(held.len() >= 64);
    assert_eq!(problem.code, Code::Overloaded);
    assert!(problem.detail.contains("subscribers") && problem.retry_after_ms >= Some(5_000));
    assert_eq!(open(false).await.unwrap().status(), 200);
}
