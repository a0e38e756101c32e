//! Lists, searches, statements and refunds give the right answer to ordinary requests.

use crate::{
    gateway::{key, now},
    shop::{Shop, eventually},
};
use lantern_protocol::Transfer;
use serde_json::{Value, json};

const DAY_MS: u64 = 24 * 3600 * 1000;

fn id(record: &Value) -> &str {
    record["id"].as_str().unwrap()
}

async fn ids(shop: &Shop, path: &str) -> Vec<String> {
    let page = shop.get(path).await;
    let page = page.as_array().unwrap_or_else(|| panic!("{path}: {page}"));
    page.iter().map(|record| id(record).into()).collect()
}

async fn insist_on_ids(shop: &Shop, path: &str) -> Vec<String> {
    eventually(async || shop.get(path).await.is_array().then_some(())).await;
    ids(shop, path).await
}

#[tokio::test]
async fn a_follower_is_shown_a_later_record_whatever_the_clocks_said_and_after_a_restore() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    let mut followed = Vec::new();
    for (list, table) in [
        ("invoices", "invoices"),
        ("payouts", "payouts"),
        ("deposit-links", "deposit_links"),
    ] {
        let path = format!("/v1/{list}");
        let request = |name: &str| match list {
            "invoices" => json!({"amount": "5"}),
            "payouts" => json!({"recipient": key(8).address(), "amount": "5000"}),
            _ => json!({"customer": name}),
        };
        let mut made = vec![shop.insist(&path, "first", request("first")).await];
        // As if an instance whose clock is ahead had made it.
        shop.execute(&format!(
            "UPDATE {table} SET created_at = created_at + 60000"
        ))
        .await;
        for name in ["second", "third", "fourth"] {
            made.push(shop.insist(&path, name, request(name)).await);
        }
        let later = Vec::from_iter(made[1..].iter().map(|record| id(record).to_owned()));
        let path = format!("{path}?after={}", id(&made[0]));
        assert_eq!(ids(&shop, &path).await, later, "{list}");
        followed.push((path, later));
    }

    shop.go_back_to(backup).await;
    shop.start().await;
    let newest = shop
        .insist("/v1/invoices", "fifth", json!({"amount": "5"}))
        .await;
    followed[0].1.push(id(&newest).into());
    for (path, later) in followed {
        assert_eq!(insist_on_ids(&shop, &path).await, later, "{path}");
    }
}

#[tokio::test]
async fn a_search_finds_a_record_however_it_is_typed_or_else_is_refused() {
    let shop = Shop::open().await;
    let hex = "00112233445566778899aabbccddeeff";
    let notes = json!({"cart": hex, "size": "12\" [a*b?] c\\d"});
    let terms = json!({"amount": "5", "description": "Éclair, Moby-Dick", "metadata": notes});
    let invoice = shop.post("/v1/invoices", "a", terms).await;
    shop.invoice(900).await;
    shop.pay(id(&invoice), 5);
    shop.invoice_once(id(&invoice), "status", "paid").await;

    let upper = id(&invoice).to_uppercase();
    for words in [
        hex,
        "12%22",
        "%5Ba*b%3F%5D",
        "c%5Cd",
        "éclair",
        "ÉCLAIR",
        "moby+dick",
        &upper,
    ] {
        assert_eq!(
            ids(&shop, &format!("/v1/invoices?q={words}")).await,
            [id(&invoice)],
            "{words}"
        );
    }
    assert_eq!(ids(&shop, "/v1/invoices?status=PAID").await, [id(&invoice)]);
    let payer = key(9).address().to_string().to_uppercase();
    assert_eq!(shop.count(&format!("/v1/payments?q={payer}")).await, 1);
    assert_eq!(
        shop.count(&format!("/v1/payments?invoice={upper}")).await,
        1
    );

    for words in ["moby+whale", "m*k", "m.by", "%3Fclair"] {
        assert_eq!(
            shop.count(&format!("/v1/invoices?q={words}")).await,
            0,
            "{words}"
        );
    }
    for query in [
        "invoices?status=payed",
        "payouts?status=paid",
        "payouts?kind=refunds",
    ] {
        assert_eq!(
            shop.get(&format!("/v1/{query}")).await["code"],
            "invalid",
            "{query}"
        );
    }
}

#[tokio::test]
async fn a_payment_is_dated_by_its_receipt_and_not_by_when_the_service_learnt_of_it() {
    let shop = Shop::open().await;
    let invoice = shop.invoice(900).await;
    let made = shop.created_at(&invoice).await;
    shop.linger().await;
    shop.show(&shop.committee.certify(shop.transfer(&invoice, 1000), made));
    assert_eq!(
        shop.invoice_once(&invoice, "status", "paid").await["paid_at"],
        made
    );

    let long_ago = now() - 3 * DAY_MS;
    let unmatched = shop.transfer(&"1".repeat(32), 700);
    shop.show(&shop.committee.certify(unmatched, long_ago));
    eventually(async || (shop.count("/v1/payments").await == 2).then_some(())).await;

    let day = |time: u64| {
        jiff::Timestamp::from_millisecond(time as i64)
            .unwrap()
            .strftime("%F")
            .to_string()
    };
    let period = format!(
        "/v1/statement.csv?from={}&until={}",
        day(long_ago),
        day(long_ago + DAY_MS)
    );
    let statement = shop.text(&format!("{period}&dated=made")).await;
    let lines = Vec::from_iter(statement.lines().skip(1));
    assert!(
        matches!(lines[..], [line] if line.starts_with(&day(long_ago)) && line.contains("7.00")),
        "{statement}"
    );
    assert_eq!(
        shop.text(&format!("{period}&dated=recorded"))
            .await
            .lines()
            .count(),
        1
    );
}

#[tokio::test]
async fn a_day_that_ended_during_an_outage_has_no_statement_until_the_books_are_checked() {
    let mut shop = Shop::funded(1_000).await;
    let hold = |shop: &Shop, holds| {
        shop.gateways
            .iter()
            .for_each(|it| _ = it.holds_reads.send_replace(holds))
    };
    shop.stop().await;
    shop.execute("UPDATE totals SET reconciled_at = 1").await;
    hold(&shop, true);
    shop.start().await;

    let path = "/v1/statement.csv?dated=made&from=2020-01-01&until=2020-01-02";
    assert_eq!(shop.get(path).await["code"], "catching_up");
    hold(&shop, false);
    eventually(async || shop.text(path).await.starts_with("time,").then_some(())).await;
}

#[tokio::test]
async fn two_customers_keep_two_names_in_the_statement() {
    let shop = Shop::open().await;
    for customer in ["@ann", "'@ann"] {
        let link = shop
            .post("/v1/deposit-links", "k", json!({"customer": customer}))
            .await;
        shop.pay(id(&link), 100);
    }
    eventually(async || (shop.count("/v1/payments").await == 2).then_some(())).await;
    let statement = shop.text("/v1/statement.csv").await;
    assert!(
        statement.contains(",'@ann\n") && statement.contains(",''@ann\n"),
        "{statement}"
    );
}

#[tokio::test]
async fn the_scheme_of_an_api_key_may_be_in_any_case() {
    let shop = Shop::open().await;
    for (scheme, status) in [("bearer", 200), ("Basic", 401)] {
        let request = reqwest::Client::new().get(format!("{}/v1/account", shop.config.public_url));
        let request = request.header("authorization", format!("{scheme} {}", shop.config.api_key));
        assert_eq!(request.send().await.unwrap().status(), status);
    }
}

#[tokio::test]
async fn a_refunds_key_repeats_only_the_request_that_it_was_first_given() {
    let shop = Shop::funded(1_000).await;
    let payment = shop.get("/v1/payments").await[0]["id"].clone();
    let refund = async |key, request| shop.post("/v1/refunds", key, request).await;
    let (part, rest) = (
        json!({"payment": payment, "amount": "100"}),
        json!({"payment": payment}),
    );

    let first = refund("part", part.clone()).await;
    assert_eq!(refund("part", rest.clone()).await["code"], "key_reused");
    assert_eq!(refund("part", part).await["id"], first["id"]);
    let refusal = refund("more", json!({"payment": payment, "amount": "9900"})).await;
    assert_eq!(
        refusal["detail"],
        "99.00 was asked for, and 9.00 is left to refund."
    );
    for _ in 0..2 {
        assert_eq!(refund("rest", rest.clone()).await["amount"], "900");
    }

    shop.pay(&"1".repeat(32), 500);
    let other = eventually(async || shop.get("/v1/payments").await.get(1).cloned()).await;
    let request = json!({"payment": other["id"], "amount": "100"});
    assert_eq!(refund("part", request).await["code"], "key_reused");
    assert_eq!(shop.count("/v1/refunds").await, 2);
}

#[tokio::test]
async fn a_shops_refund_reaches_the_customer_who_paid_through_the_exchange() {
    // One service plays both parts: as a shop it refunds a payment of its own, and as an exchange it is sent that refund.
    let mut shop = Shop::funded(1_000).await;
    let (me, seller) = (shop.config.account, key(8).address());
    let order = json!({"recipient": seller, "amount": "300", "customer": "ada", "reference": "2".repeat(32)});
    let backup = shop.back_up().await;
    let withdrawal = shop.insist("/v1/payouts", "tea", order).await;
    let withdrawal = shop
        .once(
            &format!("/v1/payouts/{}", id(&withdrawal)),
            "status",
            "confirmed",
        )
        .await;
    let slot = lantern_protocol::Slot {
        sender: me,
        sequence: withdrawal["sequence"].as_u64().unwrap(),
    };

    for (sender, sequence) in [(seller, 0), (key(7).address(), 0)] {
        let refund = Transfer {
            sender,
            sequence,
            recipient: me,
            amount: 120,
            reference: lantern_merchant::refund_id("any", slot),
        };
        shop.show(&shop.committee.certify(refund, now()));
    }
    // On PostgreSQL a backup restarts the service, whose proof of its slot is then a payment too.
    let from_others = async || {
        let mut all = ids(&shop, "/v1/payments").await;
        all.retain(|id| !id.starts_with(&me.to_string()));
        (all.len() == 3).then_some(())
    };
    eventually(from_others).await;
    let credited = format!("{seller}-0");
    assert_eq!(ids(&shop, "/v1/payments?customer=ada").await, [&*credited]);
    let is_credit = |event: &&Value| event["body"]["type"] == "deposit.received";
    let events = shop.get("/v1/events").await;
    assert_eq!(
        events.as_array().unwrap().iter().filter(is_credit).count(),
        1
    );

    shop.go_back_to(backup).await;
    shop.start().await;
    assert_eq!(
        insist_on_ids(&shop, "/v1/payments?customer=ada").await,
        [credited]
    );

    let paid = shop.get("/v1/payments").await[0]["id"].clone();
    let refund = shop
        .insist(
            "/v1/refunds",
            "back",
            json!({"payment": paid, "amount": "1"}),
        )
        .await;
    let (sender, sequence) = paid.as_str().unwrap().split_once('-').unwrap();
    let slot = lantern_protocol::Slot {
        sender: sender.parse().unwrap(),
        sequence: sequence.parse().unwrap(),
    };
    assert_eq!(
        refund["reference"],
        json!(lantern_merchant::refund_id("back", slot))
    );
}

#[tokio::test]
async fn late_money_goes_back_by_itself_once_the_shop_asks_for_that() {
    let mut shop = Shop::open().await;
    let pay_late = async |shop: &Shop, paid_in_time: u64| {
        let invoice = shop.invoice(900).await;
        shop.pay(&invoice, paid_in_time);
        shop.invoice_once(&invoice, "received", &paid_in_time.to_string())
            .await;
        shop.insist(&format!("/v1/invoices/{invoice}/cancel"), "k", json!({}))
            .await;
        shop.linger().await;
        shop.pay(&invoice, 450);
        shop.invoice_once(&invoice, "received", &(paid_in_time + 450).to_string())
            .await;
        invoice
    };
    let before = pay_late(&shop, 100).await;
    shop.config.refund_late = true;
    shop.restart().await;

    let paid_twice = pay_late(&shop, 1000).await;
    let late = pay_late(&shop, 100).await;
    shop.invoice_once(&late, "refunded", "450").await;
    shop.restart().await;
    shop.invoice_once(&pay_late(&shop, 200).await, "refunded", "450")
        .await;
    assert_eq!(shop.sent(), [450, 450]);
    for invoice in [before, paid_twice] {
        assert_eq!(
            shop.count(&format!("/v1/refunds?invoice={invoice}")).await,
            0
        );
    }
}

/// The shop may have settled the first payment in cash.
#[tokio::test]
async fn a_new_late_payment_does_not_bring_back_one_from_before_refund_late_was_set() {
    let mut shop = Shop::open().await;
    let invoice = shop.invoice(1).await;
    shop.invoice_once(&invoice, "status", "expired").await;
    shop.linger().await;
    shop.pay(&invoice, 450);
    shop.invoice_once(&invoice, "received", "450").await;
    shop.config.refund_late = true;
    shop.restart().await;

    // Invoices are seen to in order, so the refund of a second one shows that the first is done.
    let other = shop.invoice(1).await;
    shop.invoice_once(&other, "status", "expired").await;
    shop.linger().await;
    shop.pay(&invoice, 200);
    shop.invoice_once(&invoice, "received", "650").await;
    shop.pay(&other, 300);
    shop.invoice_once(&other, "refunded", "300").await;
    let invoice = shop.invoice_once(&invoice, "refunding", "0").await;
    assert_eq!(invoice["refunded"], "200");
}

#[tokio::test]
async fn a_till_with_no_network_takes_a_receipt_and_delivers_it_later() {
    let mut shop = Shop::open().await;
    let mute = |shop: &Shop, is_mute| {
        shop.gateways
            .iter()
            .for_each(|it| _ = it.is_mute.send_replace(is_mute))
    };
    mute(&shop, true);
    let invoice = shop.invoice(900).await;
    let receipt = shop.committee.certify(shop.transfer(&invoice, 1000), now());
    assert_eq!(
        shop.post("/v1/receipts", "k", json!(receipt)).await["invoice"],
        invoice
    );

    shop.restart().await;
    mute(&shop, false);
    let is_delivered = || {
        shop.gateways
            .iter()
            .any(|it| it.delivered.borrow().contains(receipt.transfer()))
    };
    eventually(async || is_delivered().then_some(())).await;
}

#[tokio::test]
async fn a_receipt_is_delivered_after_a_restore_and_behind_a_damaged_row() {
    let mut shop = Shop::open().await;
    shop.execute("INSERT INTO deliveries VALUES ('a', 'damaged')")
        .await;
    let backup = shop.back_up().await;
    let connected = shop.disconnect().await;
    let transfer = shop.transfer(&shop.invoice(900).await, 1000);
    let receipt = shop.committee.certify(transfer, now());
    shop.insist("/v1/receipts", "k", json!(receipt)).await;

    shop.go_back_to(backup).await;
    shop.client = connected;
    shop.start().await;
    let is_delivered = || {
        shop.gateways
            .iter()
            .any(|it| it.delivered.borrow().contains(&transfer))
    };
    eventually(async || is_delivered().then_some(())).await;
}
