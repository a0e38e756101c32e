//! Deposits, payouts, limits and keys, with a database that forgets nothing.

use crate::{
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, eventually},
};
use futures_util::future::join_all;
use lantern_client::Client;
use lantern_merchant::{Cold, Limits, Scope, records::Amount};
use lantern_protocol::Transfer;
use serde_json::json;

#[tokio::test]
async fn a_deposit_link_stands_and_each_payment_to_it_is_announced() {
    let shop = Shop::open().await;
    let order = json!({"customer": "ada", "metadata": {"tier": "gold"}});
    let link = shop.post("/v1/deposit-links", "k", order).await;
    let again = shop
        .post("/v1/deposit-links", "k", json!({"customer": "ada"}))
        .await;
    let other = shop
        .post("/v1/deposit-links", "k", json!({"customer": "bo"}))
        .await;
    assert_eq!(link, again);
    assert_ne!(link["id"], other["id"]);
    assert!(!link["payment_link"].as_str().unwrap().contains("amount"));

    let reference = link["id"].as_str().unwrap();
    shop.show(&shop.pay(reference, 700));
    shop.pay(reference, 700);
    shop.once("/v1/account", "received", "1400").await;
    assert_eq!(shop.events().await, ["deposit.received"; 2]);
    assert_eq!(
        shop.get("/v1/events").await[1]["body"]["data"]["customer"],
        "ada"
    );
    assert_eq!(
        shop.get("/v1/deposit-links?q=GOLD").await[0]["received"],
        "1400"
    );
    assert_eq!(shop.count("/v1/payments?customer=ada").await, 2);
    assert_eq!(shop.count("/v1/payments?customer=bo").await, 0);
}

#[tokio::test]
async fn an_idempotency_key_names_one_payout() {
    let shop = Shop::funded(10_000).await;
    let keys: Vec<_> = (0..90).map(|request| (request % 30).to_string()).collect();
    for path in join_all(keys.iter().map(|key| shop.withdraw(key, 100))).await {
        shop.once(&path, "status", "confirmed").await;
    }
    assert_eq!(shop.sent().len(), 30);

    let path = shop.withdraw("7", 100).await;
    let receipt = shop.get(&format!("{path}/receipt")).await;
    assert_eq!(
        receipt["inclusion"]["transfer"]["reference"],
        shop.get(&path).await["id"]
    );
    let more = json!({"recipient": key(8).address(), "amount": "101"});
    assert_eq!(
        shop.post("/v1/payouts", "7", more).await["code"],
        "key_reused"
    );
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_payout_that_could_never_settle_is_refused() {
    let shop = Shop::funded(1_000).await;
    let recipient = key(8).address();
    let bad = [
        json!({"recipient": recipient, "amount": "0"}),
        json!({"recipient": recipient.stake_address(), "amount": "5"}),
        json!({"recipient": shop.config.account, "amount": "5"}),
        json!({"recipient": recipient, "amount": "5", "reference": "0".repeat(32)}),
        json!({"recipient": recipient, "amount": "5", "metadata": {"a": "\0"}}),
    ];
    for request in bad {
        let answer = shop.post("/v1/payouts", "k", request.clone()).await;
        assert_eq!(answer["code"], "invalid", "{request}");
    }
    assert_eq!(shop.count("/v1/payouts").await, 0);
}

#[tokio::test]
async fn a_payout_waits_for_funds_holds_up_no_other_and_can_be_cancelled_meanwhile() {
    let shop = Shop::funded(1_000).await;
    let waiting = shop.withdraw("large", 1_500).await;
    let cancelled = shop.withdraw("larger", 1_600).await;
    shop.once(&waiting, "status", "awaiting_funds").await;
    shop.once(&cancelled, "status", "awaiting_funds").await;
    shop.paid("small", 100).await;
    assert!(shop.text("/health").await.contains("payout is stuck"));
    shop.cancel(&cancelled).await;

    shop.pay(&"0".repeat(32), 5_000);
    shop.once(&waiting, "status", "confirmed").await;
    assert_eq!(
        shop.act(&waiting, "cancel").await["code"],
        "not_cancellable"
    );
    assert_eq!(shop.sent(), [100, 1_500]);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn above_a_limit_a_second_key_must_approve() {
    let mut shop = Shop::funded(10_000).await;
    shop.config.limits = Limits {
        per_payout: Some(Amount(500)),
        per_day: Some(Amount(1_000)),
    };
    let approver = shop.add_key("finance", &[Scope::Approve]).await;

    let large = shop.withdraw("large", 501).await;
    assert_eq!(shop.get(&large).await["status"], "awaiting_approval");
    // The owner's key has every scope, but it is the one that asked.
    assert_eq!(shop.act(&large, "approve").await["code"], "forbidden");

    // Asked for all at once, exactly the day's limit goes through, unless midnight falls among them.
    let day = now() / 86_400_000;
    join_all(["a", "b", "c", "d", "e"].map(|key| shop.withdraw(key, 250))).await;
    let held = shop.count("/v1/payouts?status=awaiting_approval").await;
    assert!(held == 2 || now() / 86_400_000 != day);

    let approved = shop
        .post_as(&approver, &format!("{large}/approve"), "k", json!({}))
        .await;
    assert_eq!(approved["approved_by"], "finance");
    shop.once(&large, "status", "confirmed").await;
}

#[tokio::test]
async fn a_till_can_sell_and_do_nothing_else() {
    let mut shop = Shop::funded(1_000).await;
    let till = shop.add_key("till", &[Scope::Invoices]).await;
    let invoice = shop
        .post_as(&till, "/v1/invoices", "k", json!({"amount": "5"}))
        .await;
    assert_eq!(invoice["status"], "open");

    let payment = &shop.get("/v1/payments").await[0]["id"];
    let payout = shop.withdraw("waits", 5_000).await;
    let attempts = [
        ("/v1/refunds", json!({"payment": payment})),
        (
            "/v1/payouts",
            json!({"recipient": key(8).address(), "amount": "5"}),
        ),
        ("/v1/deposit-links", json!({"customer": "ada"})),
        (&format!("{payout}/approve"), json!({})),
        (&format!("{payout}/cancel"), json!({})),
        (&format!("{payout}/resolve"), json!({"paid": true})),
        ("/v1/treasury/halt", json!({})),
        ("/v1/treasury/resume", json!({})),
        ("/v1/treasury/write-off", json!({})),
        ("/v1/treasury/instances/any/retire", json!({})),
        ("/v1/events/any/resend", json!({})),
    ];

    for (path, body) in attempts {
        assert_eq!(
            shop.post_as(&till, path, "k", body).await["code"],
            "forbidden",
            "{path}"
        );
    }

    shop.config.api_key = till;
    let lists = "invoices payments refunds payouts deposit-links events account treasury metrics statement.csv";
    for list in lists.split(' ') {
        assert_eq!(
            shop.get(&format!("/v1/{list}")).await["code"],
            "forbidden",
            "{list}"
        );
    }
}

#[tokio::test]
async fn what_is_above_the_ceiling_is_swept_and_the_statement_shows_it() {
    let mut shop = Shop::funded(1_000).await;
    let cold = key(6).address();
    shop.config.limits.per_payout = Some(Amount(1));
    shop.config.cold = Some(Cold {
        account: cold,
        sweep_above: Some(Amount(2_000)),
        sweep_down_to: Amount(500),
    });
    shop.restart().await;

    shop.post("/v1/sweeps", "by-hand", json!({"amount": "300"}))
        .await;
    shop.once("/v1/treasury", "balance", "700").await;
    let refill = Transfer {
        sender: cold,
        ..shop.transfer(&"0".repeat(32), 1_301)
    };
    shop.show(&shop.committee.certify(refill, now()));
    shop.once("/v1/account", "received", "2302").await;
    shop.once("/v1/treasury", "balance", "500").await;

    let lines = [
        ("payment", 1_000),
        ("upkeep", 1),
        ("refill", 1_301),
        ("upkeep", -1),
        ("sweep", -300),
        ("sweep", -1_501),
    ];
    let mut stated = shop.statement().await;
    stated.sort_by_key(|&(_, units)| units < 0);
    assert_eq!(stated, lines.map(|(kind, units)| (kind.into(), units)));
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_payout_whose_slot_is_taken_from_elsewhere_is_paid_in_the_next() {
    let shop = Shop::funded(1_000).await;
    let path = shop.pocket("a", 100).await;
    shop.once(&path, "status", "signed").await;

    let by_hand = Transfer {
        sender: shop.config.account,
        sequence: 0,
        recipient: key(7).address(),
        amount: 50,
        reference: Default::default(),
    };
    shop.committee.certify(by_hand, now());
    shop.committee.holds_transfers.send_replace(false);

    assert_eq!(shop.once(&path, "status", "confirmed").await["sequence"], 1);
    assert_eq!(shop.sent(), [50, 100]);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn an_instance_that_reaches_no_gateway_lets_another_sign() {
    let mut shop = Shop::funded(1_000).await;
    let path = shop.withdraw("a", 2_000).await;
    shop.once(&path, "status", "awaiting_funds").await;
    let connected = shop.client.clone();
    shop.client = Client::new(connected.network().clone(), &["http://127.0.0.1:1"]).unwrap();
    shop.restart().await;
    shop.assert_catching_up("b", 100).await;
    shop.pay(NO_REFERENCE, 5_000);

    // The first instance keeps running, and its name comes first.
    shop.client = connected;
    shop.config.instance = Some("b".into());
    shop.start().await;
    shop.once(&path, "status", "confirmed").await;
}

#[tokio::test]
async fn a_leader_whose_send_log_fails_lets_another_send() {
    let mut shop = Shop::funded(1_000).await;
    let elsewhere = shop.send_log("../elsewhere");
    std::fs::create_dir(&elsewhere).unwrap();
    shop.config.send_logs = Some(elsewhere.clone());
    shop.config.instance = Some("b".into());
    shop.start().await;
    shop.paid("first", 100).await;

    // As on a disk that is full, or has become read-only. The other can still read it, as it must after a stall.
    std::fs::rename(shop.send_log("a"), elsewhere.join("a")).unwrap();
    shop.paid("second", 200).await;
    assert_eq!(shop.sent(), [100, 200]);
}

#[tokio::test]
async fn an_instance_that_cannot_read_its_send_log_does_not_start() {
    let mut shop = Shop::funded(1_000).await;
    shop.stop().await;
    std::fs::create_dir(shop.send_log("a").join("cancelled.jsonl")).unwrap();
    let refusal = shop.merchant().await.err().unwrap();
    assert!(refusal.to_string().contains("send log"), "{refusal}");

    std::fs::remove_dir(shop.send_log("a").join("cancelled.jsonl")).unwrap();
    shop.start().await;
    shop.paid("a", 100).await;
}

#[tokio::test]
async fn a_service_without_the_key_records_what_is_sent_by_hand() {
    let mut shop = Shop::keyless().await;
    shop.restart().await;
    shop.pay(NO_REFERENCE, 1_250);
    let by_hand = Transfer {
        sender: shop.config.account,
        sequence: 0,
        recipient: key(9).address(),
        amount: 1_000,
        reference: "ab".repeat(16).parse().unwrap(),
    };
    shop.committee.certify(by_hand, now());

    shop.once("/v1/treasury", "balance", "250").await;
    shop.assert_balanced().await;
    eventually(async || (shop.text("/health").await == "ok\n").then_some(())).await;

    shop.has_key = true;
    shop.restart().await;
    assert_eq!(shop.paid("a", 100).await["sequence"], 2);
}

#[tokio::test]
async fn no_more_than_the_cap_is_signed_and_undecided_unless_it_is_one_payout() {
    let mut shop = Shop::funded(10_000).await;
    shop.config.max_in_flight = Some(Amount(250));
    shop.restart().await;
    shop.post("/v1/treasury/halt", "k", json!({})).await;
    for key in ["a", "b", "c", "d", "e"] {
        shop.withdraw(key, 100).await;
    }
    shop.committee.holds_transfers.send_replace(true);
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    eventually(async || (!shop.committee.seen.borrow().is_empty()).then_some(())).await;
    assert_eq!(shop.count("/v1/payouts?status=signed").await, 2);

    shop.committee.holds_transfers.send_replace(false);
    shop.paid("large", 1_000).await;
    assert_eq!(shop.sent(), [100, 100, 100, 100, 100, 1_000]);
}

#[tokio::test]
async fn a_sweep_that_an_older_payout_has_passed_is_worked_out_again() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.limits.per_payout = Some(Amount(200));
    shop.config.max_in_flight = Some(Amount(100));
    shop.config.cold = Some(Cold {
        account: key(6).address(),
        sweep_above: Some(Amount(2_000)),
        sweep_down_to: Amount(500),
    });
    let finance = shop.add_key("finance", &[Scope::Approve]).await;
    let large = shop.withdraw("large", 300).await;
    shop.act("/v1/treasury", "halt").await;
    let small = shop.withdraw("small", 50).await;
    shop.pay(&"0".repeat(32), 2_000);
    shop.linger().await;
    shop.committee.holds_transfers.send_replace(true);
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.once(&small, "status", "signed").await;

    shop.post_as(&finance, &format!("{large}/approve"), "k", json!({}))
        .await;
    shop.committee.holds_transfers.send_replace(false);
    eventually(async || (shop.sent().len() == 3).then_some(())).await;
    assert_eq!(shop.sent(), [50, 300, 2_150]);
}

#[tokio::test]
async fn a_leader_whose_gateway_reaches_no_quorum_gives_way() {
    let mut shop = Shop::funded(1_000).await;
    shop.stop().await;
    for (instance, gateway) in ["a", "b"].into_iter().zip(shop.gateways.clone()) {
        let url = crate::shop::serve(gateway.router()).await;
        shop.client = lantern_client::Client::new(shop.committee.network.clone(), &[url]).unwrap();
        shop.start_as(instance).await;
    }
    shop.paid("before", 100).await;
    shop.gateways[0].holds_reads.send_replace(true);
    shop.paid("after", 200).await;
    assert_eq!(shop.sent(), [100, 200]);
}
