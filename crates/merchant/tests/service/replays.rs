//! A restore gives each payment back to whatever it had paid.

use crate::{
    gateway::now,
    shop::{Shop, eventually, path_of},
};
use serde_json::{Value, json};

/// Z1422. One instance has taken a sale on a short receipt, and the other stores the full one.
#[tokio::test]
async fn a_counter_sale_stays_paid_whichever_log_is_copied_first() {
    let mut shop = Shop::open().await;
    let backup = shop.back_up().await;
    let id = shop.invoice(900).await;
    let receipt = shop.committee.certify(shop.transfer(&id, 1_000), now());
    shop.insist("/v1/receipts", "k", json!(receipt)).await;
    shop.execute("UPDATE bundles SET bytes = ''").await;
    // The other instance copies the last write of this one.
    shop.invoice(900).await;
    shop.start_apart("b").await;
    shop.insist("/v1/receipts", "k", json!(receipt)).await;

    shop.go_back_to(backup).await;
    shop.start_apart("b").await;
    shop.start_apart("a").await;
    assert_eq!(
        shop.invoice_once(&id, "amount", "1000").await["status"],
        "paid"
    );
}

async fn link_of_alice(shop: &Shop) -> Value {
    shop.insist("/v1/deposit-links", "k", json!({"customer": "alice"}))
        .await
}

/// A shop whose books and log have both lost a deposit link, and that link's id.
async fn with_a_forgotten_link() -> (Shop, String) {
    let mut shop = Shop::funded_on(crate::gateway::Committee::new("test"), 1_000).await;
    let backup = shop.back_up().await;
    let id = link_of_alice(&shop).await["id"].as_str().unwrap().into();
    shop.go_back_to(backup).await;
    shop.lose_outbox();
    shop.start().await;
    shop.retire_the_absent().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    (shop, id)
}

/// Z1423.
#[tokio::test]
async fn a_deposit_to_a_forgotten_link_is_refunded_or_credited_and_stays_so() {
    for is_refunded in [true, false] {
        let (mut shop, link) = with_a_forgotten_link().await;
        let earlier = shop.back_up().await;
        let payment = shop
            .insist("/v1/receipts", "k", json!(shop.pay(&link, 500)))
            .await;
        let later = shop.back_up().await;
        if is_refunded {
            let refund = shop
                .insist("/v1/refunds", "r", json!({"payment": payment["id"]}))
                .await;
            shop.once(&path_of(&refund), "status", "confirmed").await;
        }
        link_of_alice(&shop).await;
        for backup in [later, earlier] {
            shop.go_back_to(backup).await;
            shop.start().await;
            let deposits = eventually(async || {
                shop.get("/v1/payments?customer=alice")
                    .await
                    .as_array()
                    .cloned()
            })
            .await;
            assert_eq!(deposits.is_empty(), is_refunded);
        }
    }
}

/// Z1426.
#[tokio::test]
async fn wallets_are_told_of_a_deposit_link_after_a_loss() {
    let (shop, link) = with_a_forgotten_link().await;
    let path = format!("{}?reference={link}", lantern_client::ShopKeys::PATH);
    shop.once(&path, "code", "may_be_forgotten").await;
    link_of_alice(&shop).await;
    assert!(shop.get(&path).await["link_keys"].is_array());
}

/// Z1428.
#[tokio::test]
async fn a_payment_that_went_back_before_a_loss_does_not_pay_its_invoice() {
    let mut shop = Shop::funded(1_000).await;
    let [cancelled, paid] = [shop.invoice(900).await, shop.invoice(900).await];
    let backup = shop.back_up().await;
    shop.insist(&format!("/v1/invoices/{cancelled}/cancel"), "k", json!({}))
        .await;
    for id in [&cancelled, &paid] {
        shop.pay(id, 1_000);
    }
    shop.insist(
        "/v1/refunds",
        "r",
        json!({"payment": shop.payment_of(&cancelled).await}),
    )
    .await;
    shop.invoice_once(&cancelled, "refunded", "1000").await;

    shop.go_back_to(backup).await;
    shop.lose_outbox();
    shop.start().await;
    shop.retire_the_absent().await;
    assert_eq!(
        shop.invoice_once(&cancelled, "received", "1000").await["exception"],
        "late"
    );
    shop.invoice_once(&paid, "status", "paid").await;
}

/// Z1429.
#[tokio::test]
async fn a_sale_on_a_short_receipt_gets_its_own_though_no_feed_shows_it() {
    let shop = Shop::open().await;
    let receipt = shop
        .committee
        .certify(shop.transfer(&shop.invoice(900).await, 1_000), now());
    let id = shop.insist("/v1/receipts", "k", json!(receipt)).await["id"].clone();
    shop.linger().await;
    // What a short receipt leaves in the books.
    shop.execute(&format!("UPDATE bundles SET bytes = ''; INSERT INTO history_cursors VALUES ('short sales', '[{id}]')")).await;
    let path = format!("/v1/payments/{}/receipt", id.as_str().unwrap());
    eventually(async || shop.get(&path).await.get("inclusion").map(drop)).await;
}

/// Z1434.
#[tokio::test]
async fn a_list_goes_on_after_a_discovered_payout_that_has_been_resolved() {
    let mut shop = Shop::funded(1_000).await;
    let finance = shop
        .add_key("finance", &[lantern_merchant::Scope::Approve])
        .await;
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let (recipient, reference) = (crate::gateway::key(8).address(), "1".repeat(32));
    let terms = json!({"recipient": recipient, "amount": "100", "reference": reference});
    let path = path_of(&shop.insist("/v1/payouts", "w", terms).await);
    let twin = lantern_protocol::Transfer {
        sender: shop.config.account,
        sequence: 0,
        recipient,
        ..shop.transfer(&reference, 100)
    };
    shop.committee.certify(twin, now());
    let twin = eventually(async || {
        shop.get("/v1/payouts?kind=discovered")
            .await
            .get(0)
            .cloned()
    })
    .await;
    shop.post_as(
        &finance,
        &format!("{path}/resolve"),
        "k",
        json!({"paid": true}),
    )
    .await;
    shop.once(&path, "status", "confirmed").await;

    let later = shop.withdraw("later", 50).await;
    let page = shop
        .get(&format!(
            "/v1/payouts?after={}",
            twin["id"].as_str().unwrap()
        ))
        .await;
    assert_eq!(path_of(&page[0]), later);
}

/// Z1690. One instance has recorded the first payment, and the other the rest.
#[tokio::test]
async fn an_invoice_is_paid_as_it_was_whichever_log_is_copied_first() {
    let mut shop = Shop::open().await;
    let backup = shop.back_up().await;
    let id = shop.invoice(900).await;
    let hand_in = async |shop: &Shop, amount| {
        let receipt = shop.committee.certify(shop.transfer(&id, amount), now());
        shop.insist("/v1/receipts", "k", json!(receipt)).await;
    };
    hand_in(&shop, 1_000).await;
    // The other instance copies the last write of this one.
    shop.invoice(900).await;
    shop.start_apart("b").await;
    hand_in(&shop, 300).await;
    hand_in(&shop, 1_000).await;
    let before = shop.invoice_once(&id, "received", "2300").await;

    shop.go_back_to(backup).await;
    shop.start_apart("b").await;
    shop.start_apart("a").await;
    let after = shop.invoice_once(&id, "received", "2300").await;
    assert_eq!(after["paid_at"], before["paid_at"]);
    for (kind, times) in [("partial", 0), ("paid", 1)] {
        let path = format!("/v1/events?type=invoice.{kind}");
        let told = eventually(async || shop.get(&path).await.as_array().map(Vec::len)).await;
        assert_eq!(told, times, "{kind}");
    }
}
