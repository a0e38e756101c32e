//! Keys, idempotency, webhooks and the checkout page.

use crate::{
    gateway::key,
    shop::{Shop, eventually},
};
use futures_util::future::join_all;
use lantern_merchant::{Config, Merchant};
use serde_json::json;
use std::{collections::HashSet, fs, os::unix::fs::PermissionsExt};

#[tokio::test]
async fn the_api_needs_the_key() {
    let mut shop = Shop::open().await;
    let id = shop.invoice(900).await;
    shop.config.api_key.pop();
    assert_eq!(
        shop.post("/v1/invoices", "k", json!({"amount": "1"})).await["code"],
        "unauthorized"
    );
    for path in [
        &format!("/v1/invoices/{id}"),
        "/v1/payments",
        "/v1/events",
        "/v1/statement.csv",
    ] {
        assert_eq!(shop.get(path).await["code"], "unauthorized");
    }
}

#[tokio::test]
async fn an_idempotency_key_names_one_invoice() {
    let mut shop = Shop::open().await;
    let terms = json!({"amount": "18446744073709551615"});
    let keys: Vec<_> = (0..200).map(|request| (request % 70).to_string()).collect();
    let invoices = join_all(
        keys.iter()
            .map(|key| shop.post("/v1/invoices", key, terms.clone())),
    )
    .await;
    let ids: HashSet<_> = invoices
        .iter()
        .map(|invoice| invoice["id"].as_str().unwrap())
        .collect();
    assert_eq!(ids.len(), 70);
    shop.stop().await;
    shop.start().await;
    assert_eq!(
        shop.post("/v1/invoices", "0", terms).await["id"],
        invoices[70]["id"]
    );
    assert_eq!(
        shop.post("/v1/invoices", "0", json!({"amount": "1"})).await["code"],
        "key_reused"
    );
}

#[tokio::test]
async fn bad_requests_are_refused_plainly() {
    let shop = Shop::open().await;
    let bad = [
        json!({"amount": 5}),
        json!({"amount": "0"}),
        json!({"amount": "+5"}),
        json!({"amount": "1.50"}),
        json!({"amount": "5", "expires_in": u64::MAX}),
        json!({"amount": "5", "description": "\0"}),
        json!({"amount": "5", "return_url": "javascript:alert(1)"}),
        json!({"amount": "5", "colour": "red"}),
    ];
    for terms in bad {
        assert_eq!(
            shop.post("/v1/invoices", "k", terms.clone()).await["code"],
            "invalid",
            "{terms}"
        );
    }

    assert_eq!(shop.get("/v1/payments/%00").await["code"], "not_found");
    assert_eq!(
        shop.get("/v1/payments?after=18446744073709551615").await,
        json!([])
    );
    assert!(
        shop.text("/pay/nothing")
            .await
            .contains("There is no such invoice")
    );
}

#[tokio::test]
async fn the_books_refuse_another_account() {
    let shop = Shop::open().await;
    let config = Config {
        account: key(8).address(),
        ..shop.keyless_config()
    };
    let error = Merchant::open(config, shop.client.clone(), None)
        .await
        .err()
        .unwrap();
    assert!(error.to_string().contains("belongs to"));
}

#[tokio::test]
async fn books_of_the_first_version_are_refused_clearly() {
    let mut shop = Shop::open().await;
    shop.stop().await;
    shop.execute("ALTER TABLE totals DROP COLUMN version").await;
    let error = Merchant::open(shop.keyless_config(), shop.client.clone(), None)
        .await
        .err()
        .unwrap();
    assert!(
        error.to_string().contains("has version 1 of the books"),
        "{error}"
    );
}

#[tokio::test]
async fn only_its_owner_can_read_a_sqlite_database() {
    let mut shop = Shop::open().await;
    let database = shop.config.database.clone();
    if database.starts_with("postgres://") {
        return;
    }
    let files = ["", "-wal", "-shm"].map(|suffix| format!("{database}{suffix}"));
    let modes = || {
        files
            .each_ref()
            .map(|file| fs::metadata(file).unwrap().permissions().mode() & 0o777)
    };
    assert_eq!(modes(), [0o600; 3]);

    // As a careless restore from a backup would leave it.
    shop.stop().await;
    fs::set_permissions(&database, fs::Permissions::from_mode(0o644)).unwrap();
    shop.start().await;
    assert_eq!(modes(), [0o600; 3]);
}

#[tokio::test]
async fn invoices_are_listed_in_pages_and_every_refusal_says_what_to_do() {
    let shop = Shop::open().await;
    join_all((0..3).map(|_| shop.invoice(900))).await;
    let all = shop.get("/v1/invoices").await;
    let rest = shop
        .get(&format!(
            "/v1/invoices?after={}",
            all[0]["id"].as_str().unwrap()
        ))
        .await;
    assert_eq!(rest, json!([all[1], all[2]]));

    assert_eq!(shop.get("/v1/receipts").await["code"], "wrong_method");
    let refusal = shop.get("/v1/statement.csv?from=yesterday").await;
    assert!(
        !refusal.to_string().to_lowercase().contains("amount"),
        "{refusal}"
    );
}

#[tokio::test]
async fn a_webhook_is_retried_across_a_restart_until_it_is_taken() {
    let mut shop = Shop::open().await;
    shop.refuses_webhooks.send_replace(true);
    let id = shop.invoice(900).await;
    shop.pay(&id, 1000);
    eventually(async || shop.get("/v1/events").await[0]["error"].as_str().map(drop)).await;
    shop.stop().await;
    shop.refuses_webhooks.send_replace(false);
    shop.start().await;
    eventually(async || shop.get("/v1/events").await[0]["delivered_at"].as_u64()).await;

    let attempts = shop.attempts.borrow().clone();
    let (event, body, _) = &attempts[0];
    assert_eq!(
        (&body["type"], &body["data"]["id"]),
        (&json!("invoice.paid"), &json!(id))
    );
    assert_eq!(attempts.last(), Some(&(event.clone(), body.clone(), true)));
    shop.post(&format!("/v1/events/{event}/resend"), "k", json!({}))
        .await;
    eventually(async || (shop.attempts.borrow().len() > attempts.len()).then_some(())).await;
}

#[tokio::test]
async fn the_checkout_page_offers_a_phone_only_a_code_that_it_can_open() {
    let mut shop = Shop::open().await;
    let page = format!("/pay/{}", shop.invoice(900).await);
    for (wallet, is_offered) in [("/wallet/", false), ("https://wallet.example/", true)] {
        shop.stop().await;
        shop.config.browser_wallet_url = Some(wallet.into());
        shop.start().await;
        assert_eq!(
            shop.text(&page).await.contains("Scan with"),
            is_offered,
            "{wallet}"
        );
    }
}

#[tokio::test]
async fn the_checkout_page_escapes_what_it_shows_and_turns_to_paid() {
    let shop = Shop::open().await;
    let terms = json!({"amount": "1000", "description": "<b>tea", "order_id": "private"});
    let invoice = shop.post("/v1/invoices", "k", terms).await;
    let url = invoice["checkout_url"].as_str().unwrap();
    let page = reqwest::get(url).await.unwrap().text().await.unwrap();
    assert!(page.contains("10.00") && page.contains("b&#62;tea"));
    assert!(
        ["<b>", "<& Co>", "private", "://"]
            .iter()
            .all(|text| !page.contains(text))
    );

    let mut events = reqwest::get(format!("{url}/events")).await.unwrap();
    shop.pay(invoice["id"].as_str().unwrap(), 1000);
    let mut seen = Vec::new();
    while !String::from_utf8_lossy(&seen).contains(r#"data-state="paid""#) {
        seen.extend(events.chunk().await.unwrap().unwrap());
    }
}
