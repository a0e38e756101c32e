//! Money is either kept or refunded, and a search gives no other order's. These are the API's twins of the dashboard's faults.

use crate::{gateway::now, shop::Shop};
use serde_json::{Value, json};

async fn dismiss(shop: &Shop, list: &str, id: &str) -> Value {
    let path = format!("/v1/{list}/{id}/dismiss");
    shop.insist(&path, "k", json!({})).await
}

async fn cancelled_invoice(shop: &Shop) -> String {
    let id = shop.invoice(900).await;
    let path = format!("/v1/invoices/{id}/cancel");
    shop.insist(&path, "k", json!({})).await;
    id
}

/// Z3411.
#[tokio::test]
async fn money_is_not_kept_while_its_refund_is_pending() {
    let shop = Shop::funded(1_000).await;
    let unmatched = shop.get("/v1/payments").await[0]["id"].clone();
    let id = cancelled_invoice(&shop).await;
    shop.pay(&id, 450);
    let late = shop.payment_of(&id).await;
    shop.insist("/v1/treasury/halt", "k", json!({})).await;

    for (list, id, payment) in [
        ("invoices", id.as_str(), &late),
        ("payments", unmatched.as_str().unwrap(), &unmatched),
    ] {
        let terms = json!({"payment": payment});
        let refund = shop.insist("/v1/refunds", list, terms).await;
        assert_eq!(dismiss(&shop, list, id).await["code"], "refund_pending");

        let cancel = format!("/v1/refunds/{}/cancel", refund["id"].as_str().unwrap());
        shop.insist(&cancel, "k", json!({})).await;
        assert_eq!(dismiss(&shop, list, id).await["code"], "refund_pending");
        shop.insist("/v1/treasury/resume", "k", json!({})).await;
        shop.cancel(cancel.trim_end_matches("/cancel")).await;
        shop.insist("/v1/treasury/halt", "k", json!({})).await;
        let attention = format!("/v1/{list}?attention=true");
        assert_eq!(shop.count(&attention).await, 1);
        assert_eq!(dismiss(&shop, list, id).await["id"], id);
        assert_eq!(shop.count(&attention).await, 0);
    }
}

/// Z3420.
#[tokio::test]
async fn a_payer_is_owed_only_what_came_after_the_shop_kept_a_tip() {
    let shop = Shop::funded(1_000).await;
    let id = shop.invoice(900).await;
    let page = format!("/pay/{id}");
    shop.pay(&id, 1_400);
    let first = shop.payment_of(&id).await;
    dismiss(&shop, "invoices", &id).await;

    // Some of the tip goes back after all, which takes nothing from the next payer.
    let terms = json!({"payment": first, "amount": "100"});
    shop.insist("/v1/refunds", "first", terms).await;
    shop.invoice_once(&id, "refunded", "100").await;
    shop.linger().await;
    let receipt = json!(shop.pay(&id, 200));
    let second = shop.insist("/v1/receipts", "k", receipt).await;
    let text = shop.text(&page).await;
    assert!(text.contains("You paid 2.00"), "{text}");
    assert!(text.contains("has kept your 3.00"), "{text}");

    let terms = json!({"payment": second["id"]});
    shop.insist("/v1/refunds", "second", terms).await;
    shop.invoice_once(&id, "refunded", "300").await;
    assert_eq!(shop.count("/v1/invoices?attention=true").await, 0);
    assert!(shop.text(&page).await.contains("has kept your 3.00"));
}

/// Z3420.
#[tokio::test]
async fn late_money_that_was_kept_does_not_go_back_with_the_next() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.refund_late = true;
    shop.restart().await;
    let pay_late = |id: &str, amount| {
        let transfer = shop.transfer(id, amount);
        shop.show(&shop.committee.certify(transfer, now() + 3_600_000));
    };
    let id = shop.invoice(900).await;
    pay_late(&id, 450);
    shop.invoice_once(&id, "exception", "late").await;
    dismiss(&shop, "invoices", &id).await;
    let cancel = format!("/v1/invoices/{id}/cancel");
    shop.insist(&cancel, "k", json!({})).await;
    pay_late(&id, 200);
    shop.invoice_once(&id, "received", "650").await;

    // Invoices are seen to in order.
    let other = cancelled_invoice(&shop).await;
    pay_late(&other, 300);
    shop.invoice_once(&other, "refunded", "300").await;
    assert_eq!(shop.sent(), [200, 300]);
}

/// Z3413.
#[tokio::test]
async fn a_search_gives_no_money_of_another_order() {
    let shop = Shop::funded(1_000).await;
    let terms = json!({"amount": "1000", "order_id": "ORD-700"});
    let invoice = shop.post("/v1/invoices", "a", terms).await;
    let id = invoice["id"].as_str().unwrap();
    shop.pay(id, 1_000);
    let payment = shop.payment_of(id).await;
    let terms = json!({"payment": payment});
    shop.insist("/v1/refunds", "r", terms).await;

    for list in ["payments", "refunds"] {
        for (text, found) in [("ORD-70", 0), ("7", 0), ("1", 0), ("ord-700", 1)] {
            let path = format!("/v1/{list}?q={text}");
            assert_eq!(shop.count(&path).await, found, "{path}");
        }
    }
    // The start of an id, as the dashboard shows it, still finds its record.
    for list in ["invoices", "payments"] {
        assert_eq!(shop.count(&format!("/v1/{list}?q={}", &id[..10])).await, 1);
    }
    assert_eq!(shop.count("/v1/payments?order_id=ord-700").await, 0);
}
