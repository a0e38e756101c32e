//! Only the screen's yes lets a payout go, or a deposit be credited.

use crate::shop::{Shop, eventually, path_of, serve};
use axum::{Json, Router, http::StatusCode, routing::post};
use lantern_merchant::{Endpoint, records::Amount};
use serde_json::{Value, json};
use tokio::sync::watch;

/// A shop whose screen refuses 6.66, and gives no verdict on 5.00 while it is told to fail. Also gives what that was asked.
async fn screened() -> (Shop, watch::Sender<bool>, watch::Sender<Vec<Value>>) {
    let (fails, asked) = (
        watch::Sender::new(true),
        watch::Sender::<Vec<Value>>::default(),
    );
    let (is_failing, log) = (fails.clone(), asked.clone());
    let screen = move |Json(question): Json<Value>| async move {
        log.send_modify(|log| log.push(question.clone()));
        match question["amount"].as_str().unwrap() {
            "500" if *is_failing.borrow() => {
                (StatusCode::BAD_GATEWAY, Json(json!({"allow": true})))
            }
            amount => (StatusCode::OK, Json(json!({"allow": amount != "666"}))),
        }
    };
    let mut shop = Shop::funded(10_000).await;
    let url = serve(Router::new().route("/", post(screen))).await;
    shop.config.screen = Some(Endpoint::new(url));
    shop.restart().await;
    (shop, fails, asked)
}

async fn asked_twice(asked: &watch::Sender<Vec<Value>>, amount: &str) {
    let times = |log: &Vec<Value>| log.iter().filter(|it| it["amount"] == amount).count();
    asked
        .subscribe()
        .wait_for(|log| times(log) >= 2)
        .await
        .unwrap();
}

#[tokio::test]
async fn a_payout_goes_only_once_the_screen_allows_it() {
    let (mut shop, fails, asked) = screened().await;
    shop.config.limits.per_payout = Some(Amount(600));
    let finance = shop
        .add_key("finance", &[lantern_merchant::Scope::Approve])
        .await;
    let unanswered = shop.withdraw("unanswered", 500).await;
    shop.paid("allowed", 100).await;

    // An approval is no word of the screen's.
    let withdrawal = shop.withdraw("refused", 666).await;
    let refund = json!({"payment": shop.get("/v1/payments").await[0]["id"], "amount": "666"});
    let refund = path_of(&shop.insist("/v1/refunds", "refused", refund).await);
    for path in [&withdrawal, &refund] {
        shop.post_as(&finance, &format!("{path}/approve"), "k", json!({}))
            .await;
        assert_eq!(
            shop.once(path, "status", "cancelled").await["problem"],
            "refused"
        );
    }

    asked_twice(&asked, "500").await;
    assert_eq!(shop.sent(), [100]);
    fails.send_replace(false);
    shop.once(&unanswered, "status", "confirmed").await;
    assert_eq!(shop.sent(), [100, 500]);
    let first = asked.borrow()[0].clone();
    assert_eq!(
        [&first["kind"], &first["sender"]],
        [&json!("payout"), &json!(shop.config.account)]
    );
}

#[tokio::test]
async fn a_deposit_is_credited_only_once_it_is_allowed_or_released() {
    let (mut shop, fails, asked) = screened().await;
    let backup = shop.back_up().await;
    let link = async |shop: &Shop| {
        shop.insist("/v1/deposit-links", "k", json!({"customer": "ada"}))
            .await
    };
    let credited = async |shop: &Shop, sum: &str| {
        eventually(async || (link(shop).await["received"] == sum).then_some(())).await;
    };
    let id = link(&shop).await["id"].as_str().unwrap().to_owned();
    let [_, held, _] = [500, 666, 100].map(|amount| shop.pay(&id, amount));
    let held = format!(
        "/v1/payments/{}",
        lantern_merchant::records::Payment::id_of(held.transfer().slot())
    );
    credited(&shop, "100").await;
    asked_twice(&asked, "500").await;
    let mut events = shop.events().await.split_off(1);
    events.sort_by_key(Value::to_string);
    assert_eq!(events, ["deposit.held", "deposit.received"]);
    assert_eq!(asked.borrow()[0]["customer"], "ada");

    fails.send_replace(false);
    credited(&shop, "600").await;
    shop.go_back_to(backup).await;
    shop.start().await;
    credited(&shop, "600").await;
    assert_eq!(
        shop.once(&held, "amount", "666").await["customer"],
        Value::Null
    );

    for _ in 0..2 {
        let released = shop
            .insist(&format!("{held}/release"), "k", json!({}))
            .await;
        assert_eq!(released["customer"], "ada");
    }
    credited(&shop, "1266").await;
    let stranger = shop.get("/v1/payments").await[0]["id"].take();
    let stranger = format!("/v1/payments/{}", stranger.as_str().unwrap());
    assert_eq!(shop.act(&stranger, "release").await["code"], "invalid");
}

#[tokio::test]
async fn a_screen_needs_tls_unless_it_is_on_this_machine() {
    let mut shop = Shop::open().await;
    shop.config.screen = Some(Endpoint::new("http://screen.test".into()));
    let refusal = shop.config.check(shop.client.network()).unwrap_err();
    assert!(refusal.to_string().contains("https://"));
}
