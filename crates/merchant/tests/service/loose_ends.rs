//! What one request or one instance leaves undone, the service still sees to.

use crate::{
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, eventually, path_of},
};
use lantern_merchant::refund_id;
use lantern_protocol::{Slot, Transfer};
use serde_json::json;
use std::time::{Duration, Instant};

/// Z1926.
#[tokio::test]
async fn a_withdrawal_that_came_back_before_its_request_was_repeated_is_its_customers() {
    let mut shop = Shop::funded(1_000).await;
    let backups = [shop.back_up().await, shop.back_up().await];
    let request = json!({"recipient": key(8).address(), "amount": "300", "customer": "alice"});
    let path = path_of(&shop.insist("/v1/payouts", "w", request.clone()).await);
    shop.once(&path, "status", "confirmed").await;
    let [first, second] = backups;
    shop.go_back_to(first).await;
    shop.lose_outbox();
    shop.start().await;
    shop.retire_the_absent().await;
    let reference = refund_id(
        "r",
        Slot {
            sender: shop.config.account,
            sequence: shop.first_slot(),
        },
    );
    let back = Transfer {
        sender: key(8).address(),
        ..shop.transfer(&reference.to_string(), 300)
    };
    shop.show(&shop.committee.certify(back, now()));
    let received = (1300 + shop.first_slot()).to_string();
    shop.once("/v1/account", "received", &received).await;

    shop.insist("/v1/payouts", "w", request).await;
    let deposits = async |shop: &Shop| {
        eventually(async || {
            shop.get("/v1/events?type=deposit.received")
                .await
                .as_array()
                .map(Vec::len)
        })
        .await
    };
    assert_eq!(deposits(&shop).await, 1);
    shop.go_back_to(second).await;
    shop.start().await;
    shop.retire_the_absent().await;
    assert_eq!(deposits(&shop).await, 1);
}

/// Z2022. The books have forgotten two withdrawals that came back, and that the first was then refunded.
#[tokio::test]
async fn a_withdrawal_that_came_back_and_was_refunded_is_not_credited_too() {
    for is_feed_first in [true, false] {
        let mut shop = Shop::funded(1_000).await;
        let backup = shop.back_up().await;
        let (sender, recipient) = (shop.config.account, key(9).address());
        let withdraw = async |shop: &Shop| {
            for name in ["alice", "bob"] {
                let request = json!({"recipient": recipient, "amount": "300", "customer": name});
                let path = path_of(&shop.insist("/v1/payouts", name, request).await);
                shop.once(&path, "status", "confirmed").await;
            }
        };
        withdraw(&shop).await;
        shop.go_back_to(backup).await;
        shop.lose_outbox();
        let returns = [0, 1].map(|nth| {
            let sequence = shop.first_slot() + nth;
            let reference = refund_id("r", Slot { sender, sequence }).to_string();
            shop.committee
                .certify(shop.transfer(&reference, 300), now())
        });
        let reference = refund_id("r", returns[0].transfer().slot());
        let refund = Transfer {
            sender,
            sequence: shop.first_slot() + 2,
            recipient,
            amount: 300,
            reference,
        };
        shop.committee.certify(refund, now());
        shop.start().await;
        shop.retire_the_absent().await;

        let show = async || {
            returns.iter().for_each(|it| shop.show(it));
            let received = 1600 + shop.first_slot();
            shop.once("/v1/account", "received", &received.to_string())
                .await;
        };
        if is_feed_first {
            show().await;
        }
        withdraw(&shop).await;
        show().await;
        let path = "/v1/events?type=deposit.received";
        let deposits = eventually(async || shop.get(path).await.as_array().cloned()).await;
        let credited = deposits.iter().map(|it| &it["body"]["data"]["customer"]);
        assert_eq!(Vec::from_iter(credited), ["bob"], "{is_feed_first}");
    }
}

/// Z1927.
#[tokio::test]
async fn a_receipt_is_delivered_though_the_service_stops_before_it_answers() {
    let mut shop = Shop::open().await;
    let id = shop.invoice(900).await;
    let connected = shop.disconnect().await;
    let receipt = shop.committee.certify(shop.transfer(&id, 1_000), now());
    tokio::select! {
        _ = shop.insist("/v1/receipts", "k", json!(receipt)) => {}
        _ = shop.invoice_once(&id, "status", "paid") => {}
    }
    shop.client = connected;
    shop.restart().await;
    let has_it = |it: &&crate::gateway::Gateway| it.delivered.borrow().contains(receipt.transfer());
    eventually(async || shop.gateways.iter().find(has_it).map(drop)).await;
}

/// Z1928. A slow machine can only hide the bug.
#[tokio::test]
async fn a_wait_ends_when_another_instance_cancels_the_invoice() {
    let mut shop = Shop::open().await;
    let path = format!("/v1/invoices/{}", shop.invoice(900).await);
    let other = shop.config.public_url.clone();
    shop.start_as("b").await;
    let [wait, cancel] = ["?wait=60", "/cancel"].map(|end| format!("{path}{end}"));
    let cancel = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        shop.insist_at(&other, &cancel, "k", json!({})).await;
        Instant::now()
    };
    let (_, cancelled) = tokio::join!(shop.once(&wait, "status", "expired"), cancel);
    assert!(
        cancelled.elapsed().as_secs() < 50,
        "it waited its whole time"
    );
}

/// Z1929.
#[tokio::test]
async fn books_that_are_learning_give_no_balance_that_has_been_spent() {
    let shop = Shop::funded(1_000).await;
    shop.committee.pruned_below.send_replace(1);
    let by_hand = Transfer {
        sender: shop.config.account,
        sequence: 0,
        recipient: key(7).address(),
        ..shop.transfer(NO_REFERENCE, 300)
    };
    shop.committee.certify(by_hand, now());
    shop.treasury_once("learning").await;
    shop.once("/v1/treasury", "balance", "700").await;
}

/// Z1930.
#[tokio::test]
async fn a_payer_is_not_sent_for_a_refund_of_money_that_the_shop_has_kept() {
    let shop = Shop::open().await;
    let id = shop.invoice(900).await;
    shop.pay(&id, 1_400);
    let page = format!("/pay/{id}");
    shop.says_once(&page, "Ask for a refund").await;
    shop.insist(&format!("/v1/invoices/{id}/dismiss"), "k", json!({}))
        .await;
    assert!(!shop.text(&page).await.contains("Ask for a refund"));
    shop.says_once(&page, "has kept").await;
    shop.pay(&id, 100);
    shop.says_once(&page, "Ask for a refund").await;
}
