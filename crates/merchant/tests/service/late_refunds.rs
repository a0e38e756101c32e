//! `refund_late` returns all of the late money, and nothing twice.

use crate::{
    gateway::now,
    shop::{Shop, eventually},
};
use serde_json::{Value, json};

/// An invoice whose deadline has passed, and that was paid `amount` in time.
async fn closed(shop: &Shop, amount: u64) -> String {
    let id = shop.invoice(1).await;
    let in_time = shop.created_at(&id).await;
    shop.show(&shop.committee.certify(shop.transfer(&id, amount), in_time));
    shop.invoice_once(&id, "received", &amount.to_string())
        .await;
    shop.invoice_once(&id, "status", "expired").await;
    eventually(async || (now() > in_time + 1000).then_some(())).await;
    id
}

async fn refund(shop: &Shop, key: &str, payment: &Value) -> Value {
    shop.insist("/v1/refunds", key, json!({"payment": payment}))
        .await
}

#[tokio::test]
async fn an_earlier_refund_takes_nothing_from_late_money() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.refund_late = true;
    shop.restart().await;
    let id = closed(&shop, 400).await;
    refund(&shop, "by hand", &shop.payment_of(&id).await).await;
    shop.invoice_once(&id, "refunded", "400").await;
    shop.pay(&id, 600);
    eventually(async || (shop.sent().len() == 2).then_some(())).await;
    assert_eq!(shop.sent(), [400, 600]);
}

#[tokio::test]
async fn a_refund_that_the_books_and_the_log_have_lost_is_not_made_again() {
    let mut shop = Shop::funded(1_000).await;
    let id = closed(&shop, 400).await;
    let payment = shop.payment_of(&id).await;
    let backup = shop.back_up().await;
    refund(&shop, "by hand", &payment).await;
    shop.invoice_once(&id, "refunded", "400").await;

    shop.go_back_to(backup).await;
    shop.lose_outbox();
    shop.start().await;
    shop.retire_the_absent().await;
    shop.treasury_once("halted").await;
    assert_eq!(
        refund(&shop, "another key", &payment).await["code"],
        "not_refundable"
    );
    assert_eq!(
        refund(&shop, "by hand", &payment).await["status"],
        "confirmed"
    );
}

#[tokio::test]
async fn late_money_is_refunded_though_the_books_were_lost_before_that() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.refund_late = true;
    // Nothing expires, and so nothing is refunded, while no gateway answers.
    let connected = shop.disconnect().await;
    let id = shop.invoice(1).await;
    let deadline = shop.created_at(&id).await + 1000;
    let log = shop.send_log("a").join("entries-0000000000");
    let is_set = || {
        std::fs::read_to_string(&log)
            .unwrap()
            .contains("refund_late")
    };
    eventually(async || (now() > deadline && is_set()).then_some(())).await;
    shop.insist("/v1/receipts", "k", json!(shop.pay(&id, 600)))
        .await;

    shop.go_back_to(shop.new_database().await).await;
    shop.client = connected;
    shop.start().await;
    shop.invoice_once(&id, "refunded", "600").await;
}

#[tokio::test]
async fn a_double_payment_that_was_refunded_before_the_books_saw_it_leaves_the_price() {
    let mut shop = Shop::funded(5_000).await;
    shop.config.refund_late = true;
    // Nothing expires while no gateway answers.
    let connected = shop.disconnect().await;
    let id = shop.invoice(1).await;
    let in_time = shop.created_at(&id).await;
    let first = shop.committee.certify(shop.transfer(&id, 1_000), in_time);
    shop.show(&first);
    let first = shop.insist("/v1/receipts", "k", json!(first)).await;
    shop.client = connected;
    shop.restart().await;
    shop.invoice_once(&id, "status", "paid").await;

    eventually(async || (now() > in_time + 1_001).then_some(())).await;
    let second = shop
        .committee
        .certify(shop.transfer(&id, 1_200), in_time + 1_001);
    refund(&shop, "she paid twice", &first["id"]).await;
    shop.show(&second);
    eventually(async || (shop.sent().len() == 2).then_some(())).await;
    assert_eq!(shop.sent(), [1_000, 200]);
}

/// Z1424.
#[tokio::test]
async fn a_small_late_payment_that_is_no_dust_goes_back() {
    let mut shop = Shop::funded(1_000).await;
    (shop.config.refund_late, shop.config.dust_below) = (true, Some(5_000));
    shop.restart().await;
    shop.linger().await;
    let id = shop.invoice(900).await;
    shop.insist(
        &format!("/v1/invoices/{id}/cancel"),
        "k",
        serde_json::json!({}),
    )
    .await;
    shop.show(
        &shop
            .committee
            .certify(shop.transfer(&id, 999), crate::gateway::now() + 1),
    );
    shop.invoice_once(&id, "refunded", "999").await;
}

/// Z1694.
#[tokio::test]
async fn late_money_that_the_shop_has_chosen_to_keep_does_not_go_back() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.refund_late = true;
    shop.restart().await;
    shop.linger().await;
    let backup = shop.back_up().await;
    let pay_late = async |shop: &Shop, amount: u64, verbs: &[&str]| {
        let id = shop.invoice(900).await;
        let late = crate::gateway::now() + 3_600_000;
        shop.show(&shop.committee.certify(shop.transfer(&id, amount), late));
        shop.invoice_once(&id, "exception", "late").await;
        for verb in verbs {
            let path = format!("/v1/invoices/{id}/{verb}");
            shop.insist(&path, "k", serde_json::json!({})).await;
        }
        id
    };
    pay_late(&shop, 450, &["dismiss", "cancel"]).await;
    shop.go_back_to(backup).await;
    shop.start().await;
    let other = pay_late(&shop, 300, &["cancel"]).await;
    shop.invoice_once(&other, "refunded", "300").await;
    assert_eq!(shop.sent(), [300]);
}

/// Z2019. Each price was certified in time, and again after its cancellation. Invoices are seen to in order.
#[tokio::test]
async fn a_price_goes_back_only_if_a_read_shows_that_it_came_after_the_cancellation() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.refund_late = true;
    shop.restart().await;
    shop.linger().await;
    let backup = shop.back_up().await;
    let cancel = async |shop: &Shop, id: &str| {
        let path = format!("/v1/invoices/{id}/cancel");
        assert_eq!(
            shop.insist(&path, "k", json!({})).await["status"],
            "expired"
        );
    };

    let connected = shop.disconnect().await;
    let mut sales = Vec::new();
    for (expires_in, is_seen_first) in [(1, true), (1, false), (900, false)] {
        let id = shop.invoice(expires_in).await;
        let (transfer, opened) = (shop.transfer(&id, 1_000), shop.created_at(&id).await);
        let [early, late] =
            [opened, opened + 3_600_000].map(|at| shop.committee.certify(transfer, at));
        eventually(async || (now() > opened + 1_000).then_some(())).await;
        if is_seen_first {
            shop.insist("/v1/receipts", "k", json!(late)).await;
        }
        cancel(&shop, &id).await;
        shop.show(&late);
        sales.push((id, early));
    }
    shop.go_back_to(backup).await;
    shop.client = connected;
    shop.start().await;
    shop.once("/v1/account", "received", "4000").await;

    // A repeat makes the read again, if this machine was too slow for it.
    let unpaid = shop.invoice(900).await;
    let log = shop.send_log("a").join("entries-0000000000");
    eventually(async || {
        cancel(&shop, &unpaid).await;
        let proved = format!(r#""cancelled {unpaid}":2"#);
        std::fs::read_to_string(&log)
            .unwrap()
            .contains(&proved)
            .then_some(())
    })
    .await;
    shop.pay(&unpaid, 1_100);
    shop.invoice_once(&unpaid, "refunded", "1100").await;
    assert_eq!(shop.sent(), [1_100]);
    for (id, early) in sales {
        shop.insist("/v1/receipts", "k", json!(early)).await;
        shop.invoice_once(&id, "exception", "overlooked").await;
    }
}

/// Z2281.
#[tokio::test]
async fn a_price_goes_back_though_its_invoice_was_cancelled_in_an_outage() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.refund_late = true;
    let connected = shop.disconnect().await;
    let log = shop.send_log("a").join("entries-0000000000");
    let is_logged = async |text: &str| {
        let has_it = || std::fs::read_to_string(&log).unwrap().contains(text);
        eventually(async || has_it().then_some(())).await
    };
    is_logged("refund_late").await;
    let id = shop.invoice(900).await;
    let path = format!("/v1/invoices/{id}/cancel");
    shop.insist(&path, "k", json!({})).await;

    shop.client = connected;
    shop.restart().await;
    is_logged(&format!(r#""cancelled {id}":2"#)).await;
    shop.pay(&id, 1_000);
    shop.invoice_once(&id, "refunded", "1000").await;
}
