//! What the service tells a wallet that is about to pay a link.

use crate::shop::{Shop, eventually};
use lantern_client::ShopKeys;
use serde_json::{Value, json};

/// As a browser wallet asks: with no key, and from another origin.
async fn standing(shop: &Shop, reference: &str) -> Value {
    let url = format!(
        "{}{}?reference={reference}",
        shop.config.public_url,
        ShopKeys::PATH
    );
    let response = reqwest::get(url).await.unwrap();
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    let answer: Value = response.json().await.unwrap();
    assert_eq!(answer["invoices"], true);
    answer["invoice"].clone()
}

#[tokio::test]
async fn a_wallet_is_told_whether_an_invoice_can_still_be_paid() {
    let shop = Shop::open().await;
    let id = shop.invoice(900).await;
    let open = |due: &str| json!({"state": "open", "due": due});
    assert_eq!(standing(&shop, &id).await, open("1000"));

    shop.pay(&id, 700);
    shop.invoice_once(&id, "received", "700").await;
    assert_eq!(standing(&shop, &id).await, open("300"));
    shop.pay(&id, 300);
    shop.invoice_once(&id, "status", "paid").await;
    assert_eq!(standing(&shop, &id).await["state"], "paid");

    let id = shop.invoice(900).await;
    shop.act(&format!("/v1/invoices/{id}"), "cancel").await;
    assert_eq!(standing(&shop, &id).await["state"], "cancelled");

    let id = shop.invoice(1).await;
    eventually(async || (standing(&shop, &id).await["state"] == "expired").then_some(())).await;
    assert_eq!(standing(&shop, &"7".repeat(32)).await, Value::Null);
}
