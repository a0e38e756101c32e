//! Many withdrawals in one request.

use crate::{
    gateway::key,
    shop::{NO_REFERENCE, Shop, path_of},
};
use lantern_merchant::{Limits, Scope, records::Amount};
use lantern_protocol::{Equivocation, Transfer, Undecided};
use serde_json::{Value, json};

const BATCH: &str = "/v1/payouts/batch";

fn row(name: impl ToString, recipient: u8, amount: u64) -> Value {
    let payout = json!({"recipient": key(recipient).address(), "amount": amount.to_string()});
    json!({"idempotency_key": name.to_string(), "payout": payout})
}

/// Each answer's status, or else its error's code.
fn outcomes(answers: &Value) -> Vec<&str> {
    let answers = answers.as_array().unwrap_or_else(|| panic!("{answers}"));
    (answers.iter())
        .filter_map(|it| {
            it["payout"]["status"]
                .as_str()
                .or(it["error"]["code"].as_str())
        })
        .collect()
}

#[tokio::test]
async fn each_row_has_the_limits_and_the_key_that_it_would_have_alone() {
    let mut shop = Shop::funded(10_000).await;
    shop.config.limits = Limits {
        per_payout: Some(Amount(500)),
        per_day: Some(Amount(1_000)),
    };
    let reader = shop.add_key("reader", &[Scope::Read]).await;
    let alone = shop
        .insist("/v1/payouts", "alone", row("", 8, 100)["payout"].clone())
        .await;
    shop.once(&path_of(&alone), "status", "confirmed").await;

    let cases = [
        ("alone", 100, "confirmed"),
        ("a", 500, "unsigned"),
        ("a", 500, "unsigned"),
        ("a", 499, "key_reused"),
        ("nothing", 0, "invalid"),
        ("large", 501, "awaiting_approval"),
        ("over the day", 401, "awaiting_approval"),
        ("within it", 400, "unsigned"),
    ];
    let rows = json!(cases.map(|(name, amount, _)| row(name, 8, amount)));
    assert_eq!(
        shop.post_as(&reader, BATCH, "k", rows.clone()).await["code"],
        "forbidden"
    );
    let answers = shop.post(BATCH, "k", rows.clone()).await;
    assert_eq!(outcomes(&answers), cases.map(|(.., outcome)| outcome));

    for paid in [1, 7] {
        shop.once(&path_of(&answers[paid]["payout"]), "status", "confirmed")
            .await;
    }
    assert_eq!(outcomes(&shop.post(BATCH, "k", rows).await)[7], "confirmed");
    assert_eq!(shop.sent().iter().sum::<u64>(), 1_000);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn nothing_is_taken_of_a_malformed_or_oversized_batch() {
    let shop = Shop::funded(10_000).await;
    let good = row("a", 8, 5);
    for rows in [
        json!([]),
        json!(vec![&good; 1_001]),
        json!([good, row("", 8, 5)]),
        json!([good, row("a ", 8, 5)]),
        json!([good, row("é", 8, 5)]),
        json!([good, {"idempotency_key": "b"}]),
    ] {
        assert_eq!(shop.post(BATCH, "k", rows).await["code"], "invalid");
    }
    assert_eq!(shop.count("/v1/payouts").await, 0);
}

#[tokio::test]
async fn every_row_to_a_frozen_recipient_awaits_approval() {
    let shop = Shop::funded(10_000).await;
    let [first, second] = [1, 2].map(|amount| {
        let transfer = Transfer {
            sender: key(20).address(),
            sequence: 0,
            ..shop.transfer(NO_REFERENCE, amount)
        };
        transfer.sign(&shop.committee.network, &key(20))
    });
    let (transfer, proof) = (first, Equivocation { first, second });
    (shop.committee.undecided).send_replace(vec![Undecided { transfer, proof }]);
    let rows = json!([row("a", 20, 50), row("b", 8, 50), row("c", 20, 60)]);
    assert_eq!(
        outcomes(&shop.post(BATCH, "k", rows).await),
        ["awaiting_approval", "unsigned", "awaiting_approval"]
    );
}

#[tokio::test]
async fn a_row_is_not_taken_if_its_recipient_was_never_asked_about() {
    let shop = Shop::funded(10_000).await;
    shop.paid("first", 5).await;
    for gateway in &shop.gateways {
        gateway.holds_reads.send_replace(true);
    }
    let rows = (50..250).map(|to| row(to, to, 5)).collect();
    let answers = shop.post(BATCH, "k", rows).await;
    let refused = outcomes(&answers)
        .iter()
        .filter(|it| **it == "unavailable")
        .count();
    assert_eq!(refused, 200 - 128);
}
