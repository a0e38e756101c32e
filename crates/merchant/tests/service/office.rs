//! Searching, logging in, migrating, and the files that describe the service.

use crate::{
    gateway::key,
    pruned::{settle_unseen, write_off},
    shop::{BACK_TO_VERSION_5, Shop, TABLES},
};
use lantern_merchant::{Merchant, Scope, openapi_json};
use lantern_protocol::Digest;
use reqwest::{Client, StatusCode, redirect::Policy};
use serde_json::json;
use std::collections::BTreeMap;

#[tokio::test]
async fn invoices_are_found_by_order_words_metadata_and_payment() {
    let shop = Shop::open().await;
    let terms = json!({"amount": "5", "description": "100% Oolong", "order_id": "A-1", "metadata": {"till": "harbour"}});
    let invoice = shop.post("/v1/invoices", "a", terms).await;
    let id = invoice["id"].as_str().unwrap();
    shop.post(
        "/v1/invoices",
        "b",
        json!({"amount": "5", "description": "1000 Assam"}),
    )
    .await;
    shop.pay(id, 5);
    shop.invoice_once(id, "status", "paid").await;

    let payment = shop
        .get(&format!("/v1/payments?q={}", key(9).address()))
        .await[0]["id"]
        .clone();

    let by_id = format!("q={id}");
    let by_payment = format!("q={}", payment.as_str().unwrap());
    for query in [
        "q=oolong",
        "q=100%25",
        "q=harb",
        "order_id=A-1",
        "status=paid",
        &by_id,
        &by_payment,
    ] {
        let found = shop.get(&format!("/v1/invoices?{query}")).await;
        assert_eq!(found.as_array().unwrap().len(), 1, "{query}");
        assert_eq!(found[0]["metadata"], json!({"till": "harbour"}), "{query}");
    }

    for query in ["q=%27%3B--", "q=%00", "q=oolong&status=open"] {
        assert_eq!(
            shop.count(&format!("/v1/invoices?{query}")).await,
            0,
            "{query}"
        );
    }

    assert_eq!(
        shop.get("/v1/invoices?pending=true").await["code"],
        "invalid"
    );

    let all = shop.get("/v1/invoices").await;
    assert_eq!(
        shop.get("/v1/invoices?newest=true&limit=1").await,
        json!([all[1]])
    );

    let older = format!(
        "/v1/invoices?newest=true&after={}",
        all[1]["id"].as_str().unwrap()
    );
    assert_eq!(shop.get(&older).await, json!([all[0]]));
    assert!(
        shop.text("/v1/metrics")
            .await
            .contains("lantern_merchant_invoices_open 1\n")
    );
}

/// A browser that follows no redirect.
struct Visitor<'a> {
    shop: &'a Shop,
    cookie: String,
}

impl Visitor<'_> {
    async fn send(&self, path: &str, form: Option<String>) -> reqwest::Response {
        let http = Client::builder().redirect(Policy::none()).build().unwrap();
        let url = format!("{}/dashboard/{path}", self.shop.config.public_url);
        let request = match form {
            Some(form) => http
                .post(url)
                .header("content-type", "application/x-www-form-urlencoded")
                .body(form),
            None => http.get(url),
        };
        request.header("cookie", &self.cookie).send().await.unwrap()
    }

    /// Logs in, and gives the token that its forms carry.
    async fn log_in(&mut self, secret: &str) -> Option<String> {
        let answer = self.send("login", Some(format!("key={secret}"))).await;
        let cookie = answer.headers().get("set-cookie")?.to_str().unwrap();
        self.cookie = cookie.split(';').next().unwrap().into();
        let page = self.send("", None).await.text().await.unwrap();
        Some(page.split_once(r#"name="token" value=""#)?.1[..64].into())
    }
}

#[tokio::test]
async fn the_dashboard_takes_the_word_that_written_off_payouts_were_paid() {
    let mut shop = Shop::funded(1_000).await;
    let finance = shop
        .add_key("finance", &[Scope::Read, Scope::Approve, Scope::Operate])
        .await;
    let path = settle_unseen(&mut shop, |own| own).await;
    write_off(&shop).await;
    let mut visitor = Visitor {
        shop: &shop,
        cookie: String::new(),
    };
    let token = visitor.log_in(&finance).await.unwrap();
    let page = async |path: &str| visitor.send(path, None).await.text().await.unwrap();

    let path = path.strip_prefix("/v1/").unwrap();
    assert!(page("").await.contains("payouts?in_doubt=true"));
    assert!(page(path).await.contains("It was not paid"));
    assert!(page("payouts?in_doubt=true").await.contains("MarkAllPaid"));
    let id = path.strip_prefix("payouts/").unwrap();
    let form = format!("token={token}&verb=MarkAllPaid&id={id}+{id}&key=k");
    assert_eq!(
        visitor.send("act", Some(form)).await.status(),
        StatusCode::SEE_OTHER
    );
    assert!(page(path).await.contains("Paid, on the word of"));
}

#[tokio::test]
async fn the_dashboard_allows_what_the_key_does_and_only_from_its_own_forms() {
    let mut shop = Shop::funded(1_000).await;
    let till = shop.add_key("till", &[Scope::Invoices]).await;
    let operator = shop
        .add_key("operator", &[Scope::Read, Scope::Operate])
        .await;
    let payment = shop.get("/v1/payments").await[0]["id"]
        .as_str()
        .unwrap()
        .to_owned();
    let owner = Visitor::owner_of(&shop).await;
    let basis = owner.form_on(&format!("payments/{payment}")).await["basis"].clone();
    let refund = |token: &str| {
        Some(format!(
            "token={token}&verb=Refund&id={payment}&key=once&basis={basis}&amount=2.50"
        ))
    };

    let mut visitor = Visitor {
        shop: &shop,
        cookie: String::new(),
    };
    for secret in ["wrong", &till] {
        assert_eq!(visitor.log_in(secret).await, None);
    }

    for path in [
        "",
        "payments",
        &format!("payments/{payment}"),
        "statement.csv",
    ] {
        let next = format!("?next=%2Fdashboard%2F{}", path.replace('/', "%2F"));
        assert_eq!(
            visitor.send(path, None).await.headers()["location"],
            format!(
                "/dashboard/login{}",
                if path.is_empty() { "" } else { &next }
            )
        );
    }

    let operators_token = visitor.log_in(&operator).await.unwrap();
    let operators_cookie = visitor.cookie.clone();
    assert_eq!(
        visitor.send("act", refund(&operators_token)).await.status(),
        StatusCode::FORBIDDEN
    );
    visitor.cookie = visitor.cookie.replace("operator", "owner");
    assert_eq!(visitor.send("", None).await.status(), StatusCode::SEE_OTHER);

    let token = visitor.log_in(&shop.config.api_key).await.unwrap();
    assert_eq!(
        visitor.send("act", refund(&operators_token)).await.status(),
        StatusCode::FORBIDDEN
    );
    assert_eq!(shop.count("/v1/refunds").await, 0);
    for _ in 0..2 {
        assert_eq!(
            visitor.send("act", refund(&token)).await.status(),
            StatusCode::SEE_OTHER
        );
    }
    assert_eq!(shop.count("/v1/refunds").await, 1);

    // Revoking a key ends its sessions.
    shop.config.keys.clear();
    shop.restart().await;
    let visitor = Visitor {
        shop: &shop,
        cookie: operators_cookie,
    };
    assert_eq!(visitor.send("", None).await.status(), StatusCode::SEE_OTHER);
}

#[tokio::test]
async fn the_dashboard_does_not_count_payments_to_oneself_as_received() {
    let shop = Shop::funded(1_000).await;
    let own = lantern_protocol::Transfer {
        sender: shop.config.account,
        sequence: 0,
        ..shop.transfer(crate::shop::NO_REFERENCE, 700)
    };
    shop.show(&shop.committee.certify(own, crate::gateway::now()));
    shop.once("/v1/account", "received", "1700").await;
    let mut visitor = Visitor {
        shop: &shop,
        cookie: String::new(),
    };
    visitor.log_in(&shop.config.api_key).await.unwrap();
    let page = visitor.send("", None).await.text().await.unwrap();
    let (_, rest) = page.split_once("Received in all").unwrap();
    let (tile, _) = rest.split_once("Towards").unwrap();
    assert!(tile.contains("10.00"), "{tile}");
}

#[tokio::test]
async fn the_dashboard_offers_only_the_excess_of_an_overpaid_invoice_and_keeps_to_a_period() {
    let shop = Shop::open().await;
    let invoice = shop.invoice(900).await;
    shop.pay(&invoice, 1_300);
    shop.invoice_once(&invoice, "status", "paid").await;
    let payment = shop.payment_of(&invoice).await;
    let mut visitor = Visitor {
        shop: &shop,
        cookie: String::new(),
    };
    visitor.log_in(&shop.config.api_key).await.unwrap();
    let text = async |path: &str| visitor.send(path, None).await.text().await.unwrap();
    let offers = async |amount: &str| {
        for path in [
            format!("invoices/{invoice}"),
            format!("payments/{}", payment.as_str().unwrap()),
        ] {
            let page = text(&path).await;
            assert!(
                page.contains(&format!(r#"name="amount" value="{amount}""#)),
                "{page}"
            );
        }
    };

    offers("3.00").await;
    assert_eq!(text("statement.csv?from=&until=").await.lines().count(), 2);
    assert_eq!(
        text("statement.csv?from=2020-01-01&until=2020-02-01")
            .await
            .lines()
            .count(),
        1
    );
    shop.post(
        "/v1/refunds",
        "k",
        json!({"payment": payment, "amount": "300"}),
    )
    .await;
    offers("").await;
}

#[tokio::test]
async fn the_dashboard_lists_odd_payments_until_they_are_refunded() {
    let shop = Shop::funded(500).await;
    let terms = json!({"amount": "700", "description": "Moby-Dick", "order_id": "order-77"});
    let invoice = shop.post("/v1/invoices", "a", terms).await;
    let id = invoice["id"].as_str().unwrap();
    shop.pay(id, 1_000);
    shop.invoice_once(id, "status", "paid").await;
    let old = shop.transfer(&"1".repeat(32), 1);
    shop.show(&shop.committee.certify(old, 1_583_064_000_000));
    shop.once("/v1/account", "received", "1501").await;
    let mut visitor = Visitor {
        shop: &shop,
        cookie: String::new(),
    };
    visitor.log_in(&shop.config.api_key).await.unwrap();
    let text = async |path: &str| visitor.send(path, None).await.text().await.unwrap();

    let overview = text("").await;
    let (_, rest) = overview.split_once("Taken today").unwrap();
    let (tile, _) = rest.split_once("Received in all").unwrap();
    let first = shop.get("/v1/payments").await[0].clone();
    let is_same_day =
        first["made_at"].as_u64().unwrap() / 86_400_000 == crate::gateway::now() / 86_400_000;
    assert!(tile.contains("15.00") || !is_same_day, "{tile}");
    assert!(
        text("invoices?attention=true&q=moby+dick")
            .await
            .contains("Paid, excess")
    );
    assert_eq!(shop.count("/v1/payments?q=order-77").await, 1);
    assert_eq!(shop.count("/v1/payments?attention=true").await, 2);

    for (payment, amount) in [
        (first["id"].clone(), "500"),
        (shop.payment_of(id).await, "300"),
    ] {
        shop.post(
            "/v1/refunds",
            amount,
            json!({"payment": payment, "amount": amount}),
        )
        .await;
        let path = format!("/v1/payments/{}", payment.as_str().unwrap());
        shop.once(&path, "refunded", amount).await;
    }
    assert_eq!(shop.count("/v1/invoices?attention=true").await, 0);
    assert_eq!(shop.count("/v1/payments?attention=true").await, 1);
    assert!(!text("invoices").await.contains("badge warn"));
    assert_eq!(text("payments").await.matches("badge warn").count(), 1);
}

#[tokio::test]
async fn a_customers_page_leads_on_to_their_older_deposits() {
    let shop = Shop::funded(1_000).await;
    let link = shop
        .post("/v1/deposit-links", "k", json!({"customer": "ada"}))
        .await;
    let id = link["id"].as_str().unwrap();
    for _ in 0..52 {
        shop.pay(id, 1);
    }
    shop.once("/v1/account", "received", "1052").await;
    let mut visitor = Visitor {
        shop: &shop,
        cookie: String::new(),
    };
    visitor.log_in(&shop.config.api_key).await.unwrap();
    let text = async |path: &str| visitor.send(path, None).await.text().await.unwrap();
    let page = text(&format!("deposit-links/{id}")).await;
    let (_, rest) = page
        .split_once(r#"class="more" href="/dashboard/"#)
        .unwrap();
    let older = text(&rest.split_once('"').unwrap().0.replace("&#38;", "&")).await;
    assert_eq!(older.matches("/dashboard/payments/").count(), 2, "{older}");
}

#[tokio::test]
async fn a_cookie_is_worthless_once_it_has_logged_out() {
    let shop = Shop::funded(1_000).await;
    let mut visitors = [(); 3].map(|()| Visitor {
        shop: &shop,
        cookie: String::new(),
    });
    for visitor in &mut visitors {
        visitor.log_in(&shop.config.api_key).await.unwrap();
        shop.linger().await;
    }
    for visitor in &visitors[..2] {
        visitor.send("logout", Some(String::new())).await;
    }
    for (visitor, status) in visitors.iter().zip([303, 303, 200]) {
        assert_eq!(visitor.send("", None).await.status(), status);
    }
}

#[tokio::test]
async fn books_of_the_second_version_are_migrated_once_no_refund_is_pending() {
    let mut shop = Shop::funded(1_000).await;
    let payment = shop.get("/v1/payments").await[0]["id"].clone();
    let order = json!({"payment": payment, "amount": "300"});
    shop.post("/v1/refunds", "a", order.clone()).await;
    shop.once("/v1/treasury", "balance", "700").await;
    shop.stop().await;
    shop.lose_outbox();

    // The same sale and refund, in the tables of version 2.
    let mut script = String::from(
        "CREATE TABLE old_totals AS SELECT id, version, network, feed_cursor, payments, events, received,
             opening_balance, counted_twice, missing, doubted_at, reconciled_at FROM totals;
         CREATE TABLE old_payments AS SELECT id, number, sender, amount, refunded, refunding, reference, invoice,
             created_at FROM payments;
         CREATE TABLE old_refunds AS SELECT id, status, problem, sequence, payment, invoice, recipient, amount,
             created_at, confirmed_at FROM payouts;",
    );
    script.extend(
        TABLES
            .split_whitespace()
            .map(|table| format!("DROP TABLE {table};")),
    );
    script += include_str!("../../migrations/2-invoices.sql");
    script.extend(
        ["totals", "payments", "refunds"]
            .map(|table| format!("INSERT INTO {table} SELECT * FROM old_{table};")),
    );

    let hash = Digest::of(&[b"lantern/refund", b"a"]);
    script += &format!("UPDATE refunds SET id = '{}';", hex::encode(&hash.0[..16]));
    shop.execute(&script).await;

    for (change, words) in [
        ("UPDATE totals SET version = 3", "has version 3"),
        ("UPDATE totals SET version = 99", "has version 99"),
        (
            "UPDATE totals SET version = 2; UPDATE refunds SET status = 'signed'",
            "pending refunds",
        ),
    ] {
        shop.execute(change).await;
        let refusal = Merchant::open(shop.keyless_config(), shop.client.clone(), None)
            .await
            .err()
            .unwrap();
        assert!(refusal.to_string().contains(words), "{refusal}");
    }

    shop.execute("UPDATE refunds SET status = 'confirmed'")
        .await;
    shop.committee.pruned_below.send_replace(1);
    shop.start().await;
    assert_eq!(
        shop.post("/v1/refunds", "a", order).await["status"],
        "confirmed"
    );
    assert_eq!(shop.paid("b", 100).await["sequence"], 2);
    shop.assert_balanced().await;
}

#[test]
fn the_openapi_file_is_current() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../docs/merchant-openapi.json"
    );
    if std::env::var_os("UPDATE").is_some() {
        std::fs::write(path, openapi_json()).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == openapi_json(),
        "run `UPDATE=1 cargo test --workspace --test service openapi`"
    );
}

#[tokio::test]
async fn books_and_a_send_log_of_the_fourth_version_are_upgraded_with_nothing_lost() {
    let mut shop = Shop::funded(1_000).await;
    let invoice = shop.invoice(900).await;
    let order = json!({"customer": "ada"});
    let link = shop.post("/v1/deposit-links", "k", order.clone()).await;
    let mut paid = shop.paid("paid", 100).await;
    (paid["position"], paid["made_at"]) = (json!(0), json!(null));
    let cancelled = shop.withdraw("cancelled", 2_000).await;
    let mut logged = shop.once(&cancelled, "status", "awaiting_funds").await;
    let pocketed = shop.pocket("pocketed", 200).await;
    let events = shop.events().await;
    shop.stop().await;

    // The tables as that version had them, and its log, with a cancellation that they lack.
    shop.execute(BACK_TO_VERSION_5).await;
    shop.execute(
        "ALTER TABLE totals DROP COLUMN writes; ALTER TABLE totals DROP COLUMN era; DROP TABLE birthmark;
         ALTER TABLE instances DROP COLUMN logged; ALTER TABLE payouts DROP COLUMN resolved_below;
         DROP TABLE last_entries; DELETE FROM history_cursors; UPDATE totals SET version = 4",
    )
    .await;
    shop.lose_entries();
    std::fs::remove_file(shop.send_log("a").join("original")).unwrap();
    logged["status"] = "cancelled".into();
    logged.as_object_mut().unwrap().remove("resolved_below");
    std::fs::write(
        shop.send_log("a").join("cancelled.jsonl"),
        format!("\n{logged}"),
    )
    .unwrap();

    shop.start().await;
    shop.committee.holds_transfers.send_replace(false);
    shop.once(&pocketed, "status", "confirmed").await;
    assert_eq!(shop.events().await[..events.len()], events);
    assert_eq!(shop.paid("paid", 100).await, paid);
    assert_eq!(
        shop.post("/v1/deposit-links", "k", order).await["id"],
        link["id"]
    );
    shop.pay(&invoice, 5_000);
    shop.invoice_once(&invoice, "status", "paid").await;
    shop.paid("new", 300).await;
    assert_eq!(shop.get(&cancelled).await["status"], "cancelled");
    assert_eq!(shop.sent(), [100, 200, 300]);
    shop.assert_balanced().await;
}

/// A proxy that speaks HTTP/1.0 to the service takes a broken connection for the end of the answer.
#[tokio::test]
async fn a_statement_is_not_sent_where_a_part_would_look_whole() {
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
    let shop = Shop::funded(1_000).await;
    for (version, words) in [("1.0", "proxy_http_version 1.1"), ("1.1", "10.00")] {
        let host = shop.config.public_url.trim_start_matches("http://");
        let mut socket = tokio::net::TcpStream::connect(host).await.unwrap();
        let request = format!(
            "GET /v1/statement.csv HTTP/{version}\r\nHost: {host}\r\nAuthorization: Bearer {}\r\nConnection: close\r\n\r\n",
            shop.config.api_key
        );
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await.unwrap();
        assert!(answer.contains(words), "{answer}");
    }
}

/// `pg_restore --clean` drops only the tables that its dump has.
#[tokio::test]
async fn a_dump_from_before_the_upgrade_can_be_restored_over_the_upgraded_books() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    let invoice = shop.invoice(900).await;
    shop.paid("first", 100).await;
    shop.go_back_to(backup).await;
    shop.execute(BACK_TO_VERSION_5).await;
    shop.execute(
        "ALTER TABLE totals DROP COLUMN writes; ALTER TABLE totals DROP COLUMN era;
         ALTER TABLE instances DROP COLUMN logged; ALTER TABLE payouts DROP COLUMN resolved_below;
         UPDATE totals SET version = 4",
    )
    .await;

    shop.start().await;
    shop.invoice_once(&invoice, "status", "open").await;
    shop.paid("first", 100).await;
    shop.paid("second", 200).await;
    assert_eq!(shop.sent(), [100, 200]);
}

impl<'a> Visitor<'a> {
    async fn owner_of(shop: &'a Shop) -> Self {
        let cookie = String::new();
        let mut visitor = Self { shop, cookie };
        visitor.log_in(&shop.config.api_key).await.unwrap();
        visitor
    }

    async fn refund_form(&self, invoice: &str) -> BTreeMap<String, String> {
        self.form_on(&format!("invoices/{invoice}")).await
    }

    /// The fields of a page's first form.
    async fn form_on(&self, path: &str) -> BTreeMap<String, String> {
        let page = self.send(path, None).await;
        let page = page.text().await.unwrap();
        let (_, rest) = page.split_once(r#"action="/dashboard/act""#).expect(&page);
        let field = |text: &str| {
            let (name, rest) = text.split_once(r#"" value=""#)?;
            Some((name.to_owned(), rest.split_once('"')?.0.to_owned()))
        };
        let (form, _) = rest.split_once("</form>").unwrap();
        form.split(r#"name=""#).skip(1).filter_map(field).collect()
    }

    async fn submit(&self, form: &BTreeMap<String, String>) -> String {
        let fields = Vec::from_iter(form.iter().map(|(name, value)| format!("{name}={value}")));
        self.send("act", Some(fields.join("&")))
            .await
            .text()
            .await
            .unwrap()
    }
}

/// A shop, and its invoice of 10.00 that was paid 14.00.
async fn overpaid() -> (Shop, String) {
    let shop = Shop::funded(1_000).await;
    let id = shop.invoice(900).await;
    shop.pay(&id, 1_400);
    shop.invoice_once(&id, "status", "paid").await;
    (shop, id)
}

#[tokio::test]
async fn dust_does_not_make_a_refund_outdated() {
    let (shop, id) = overpaid().await;
    let visitor = Visitor::owner_of(&shop).await;
    let form = visitor.refund_form(&id).await;
    shop.insist("/v1/receipts", "k", json!(shop.pay(&id, 1)))
        .await;
    shop.invoice_once(&id, "received", "1401").await;
    visitor.submit(&form).await;
    assert_eq!(shop.get("/v1/refunds").await[0]["amount"], "400");
}

/// The same, once the excess has gone back, and the books and the log have both lost that request.
async fn with_a_forgotten_refund() -> (Shop, String) {
    let (mut shop, id) = overpaid().await;
    let backup = shop.back_up().await;
    let terms = json!({"payment": shop.payment_of(&id).await, "amount": "400"});
    shop.insist("/v1/refunds", "lost", terms).await;
    shop.invoice_once(&id, "refunded", "400").await;
    shop.go_back_to(backup).await;
    shop.lose_outbox();
    shop.start().await;
    shop.retire_the_absent().await;
    shop.treasury_once("halted").await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.invoice_once(&id, "status", "paid").await;
    (shop, id)
}

#[tokio::test]
async fn the_dashboard_does_not_offer_a_forgotten_refund_again() {
    let (shop, id) = with_a_forgotten_refund().await;
    let visitor = Visitor::owner_of(&shop).await;
    assert_eq!(visitor.refund_form(&id).await["amount"], "");
    shop.pay(&id, 200);
    shop.invoice_once(&id, "received", "1600").await;
    assert_eq!(visitor.refund_form(&id).await["amount"], "2.00");
}

/// Z1081.
#[tokio::test]
async fn an_invoice_whose_refund_was_forgotten_needs_no_attention() {
    let (shop, _) = with_a_forgotten_refund().await;
    let listed = shop.count("/v1/invoices?attention=true").await;
    assert_eq!(listed, 0, "it still needs attention");
}

/// T12.
#[tokio::test]
async fn an_earlier_refund_takes_nothing_from_what_a_second_payer_is_owed() {
    let shop = Shop::funded(1_000).await;
    let id = shop.invoice(900).await;
    for (key, amount, refunded) in [("damage", "400", "400"), ("too little", "600", "1000")] {
        let payment = shop
            .insist("/v1/receipts", "k", json!(shop.pay(&id, 1_000)))
            .await;
        shop.insist(
            "/v1/refunds",
            key,
            json!({"payment": payment["id"], "amount": amount}),
        )
        .await;
        shop.invoice_once(&id, "refunded", refunded).await;
    }
    assert_eq!(shop.count("/v1/invoices?attention=true").await, 1);
    assert!(
        shop.text(&format!("/pay/{id}"))
            .await
            .contains("You paid 4.00")
    );
}

/// T13.
#[tokio::test]
async fn money_that_the_shop_keeps_needs_no_attention_until_more_comes() {
    let (mut shop, id) = overpaid().await;
    let reader = shop.add_key("reader", &[Scope::Read]).await;
    let backup = shop.back_up().await;
    for list in ["invoices", "payments"] {
        let listed = shop.get(&format!("/v1/{list}?attention=true")).await;
        let path = format!("/v1/{list}/{}/dismiss", listed[0]["id"].as_str().unwrap());
        assert_eq!(
            shop.post_as(&reader, &path, "k", json!({})).await["code"],
            "forbidden"
        );
        shop.insist(&path, "k", json!({})).await;
    }
    shop.go_back_to(backup).await;
    shop.start().await;
    for list in ["invoices", "payments"] {
        assert_eq!(shop.count(&format!("/v1/{list}?attention=true")).await, 0);
    }

    shop.pay(&id, 200);
    shop.invoice_once(&id, "received", "1600").await;
    let visitor = Visitor::owner_of(&shop).await;
    let mut form = visitor.refund_form(&id).await;
    for (seen, listed) in [("1400", 1), ("1600", 0)] {
        form.extend(
            [("verb", "KeepInvoice"), ("id", &id), ("basis", seen)]
                .map(|(name, value)| (name.into(), value.into())),
        );
        visitor.submit(&form).await;
        assert_eq!(shop.count("/v1/invoices?attention=true").await, listed);
    }
}

/// T15.
#[tokio::test]
async fn a_search_for_an_order_gives_it_first_and_finds_its_refunds() {
    let shop = Shop::funded(1_000).await;
    let open = async |order: String| {
        shop.post(
            "/v1/invoices",
            &order,
            json!({"amount": "1000", "order_id": order}),
        )
        .await
    };
    let invoice = open("x7".into()).await;
    let id = invoice["id"].as_str().unwrap();
    futures_util::future::join_all((0..60).map(|number| open(format!("x7{number}")))).await;
    shop.pay(id, 1_000);
    let refund = shop
        .insist(
            "/v1/refunds",
            "r",
            json!({"payment": shop.payment_of(id).await}),
        )
        .await;
    let visitor = Visitor::owner_of(&shop).await;
    for (list, wanted) in [
        ("invoices", id),
        ("refunds", refund["id"].as_str().unwrap()),
    ] {
        let page = visitor.send(&format!("{list}?q=x7"), None).await;
        assert!(page.text().await.unwrap().contains(wanted), "{list}");
    }
}

/// T16.
#[tokio::test]
async fn approving_what_a_colleague_has_cancelled_says_that_nothing_was_done() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.limits.per_payout = Some(lantern_merchant::records::Amount(50));
    let backend = shop.add_key("backend", &[Scope::Payouts]).await;
    shop.treasury_once("signing").await;
    let terms = json!({"recipient": key(8).address(), "amount": "100"});
    let path = crate::shop::path_of(&shop.post_as(&backend, "/v1/payouts", "w", terms).await);
    let visitor = Visitor::owner_of(&shop).await;
    let form = visitor.form_on(&path["/v1/".len()..]).await;
    shop.cancel(&path).await;
    assert!(visitor.submit(&form).await.contains("Nothing was done"));
}

/// Z1430.
#[tokio::test]
async fn a_restore_does_not_undo_a_logout() {
    let mut shop = Shop::open().await;
    let backup = shop.back_up().await;
    let mut visitor = Visitor {
        shop: &shop,
        cookie: String::new(),
    };
    let token = visitor.log_in(&shop.config.api_key).await.unwrap();
    visitor.send("logout", Some(format!("token={token}"))).await;
    let cookie = visitor.cookie;
    shop.go_back_to(backup).await;
    shop.start().await;
    assert_eq!(
        Visitor {
            shop: &shop,
            cookie
        }
        .send("", None)
        .await
        .status(),
        StatusCode::SEE_OTHER
    );
}

/// T17.
#[tokio::test]
async fn the_dashboard_offers_only_what_can_be_done_and_says_how_it_stands() {
    let shop = Shop::funded(1_000).await;
    let visitor = Visitor::owner_of(&shop).await;
    let has = async |path: &str, words: &str| {
        visitor
            .send(path, None)
            .await
            .text()
            .await
            .unwrap()
            .contains(words)
    };
    let id = shop.invoice(900).await;
    shop.pay(&id, 600);
    let first = shop.payment_of(&id).await;
    let (invoice, payment) = (
        format!("invoices/{id}"),
        format!("payments/{}", first.as_str().unwrap()),
    );
    let mut found = vec![!has(&payment, "Send refund").await];

    shop.pay(&id, 600);
    shop.invoice_once(&id, "status", "paid").await;
    found.extend([
        has(&payment, "Send refund").await,
        has(&invoice, "(row 2)").await,
    ]);
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let refund = shop
        .insist(
            "/v1/refunds",
            "r",
            json!({"payment": first, "amount": "200"}),
        )
        .await;
    found.push(
        has(
            &format!("payouts/{}", refund["id"].as_str().unwrap()),
            "signing is halted",
        )
        .await,
    );

    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.invoice_once(&id, "refunded", "200").await;
    found.push(!has("invoices", "Partly refunded").await);
    found.push(
        has(
            "payments?from=2027-01-01&until=2027-01-01",
            "day after the last",
        )
        .await,
    );
    assert_eq!(found, [true; 6]);
}

/// Z3414. The second form is from another tab, and gives the other answer.
#[tokio::test]
async fn a_word_on_a_payout_in_doubt_can_be_sent_twice_but_not_contradicted() {
    for (word, other) in [("MarkPaid", "PayAnyway"), ("PayAnyway", "MarkPaid")] {
        let mut shop = Shop::funded(1_000).await;
        let scopes = [Scope::Read, Scope::Approve, Scope::Operate];
        let finance = shop.add_key("finance", &scopes).await;
        let path = settle_unseen(&mut shop, |own| own).await;
        write_off(&shop).await;
        let mut visitor = Visitor {
            shop: &shop,
            cookie: String::new(),
        };
        visitor.log_in(&finance).await.unwrap();
        let mut form = visitor.form_on(&path["/v1/".len()..]).await;
        for (verb, is_refused) in [(word, false), (word, false), (other, true)] {
            form.insert("verb".into(), verb.into());
            let answer = visitor.submit(&form).await;
            assert_eq!(answer.contains("Nothing was done"), is_refused, "{verb}");
            assert_eq!(answer.is_empty(), !is_refused, "{answer}");
        }
    }
}

/// Z3412. On PostgreSQL, the two forms go to two instances.
#[tokio::test]
async fn of_a_refund_and_a_dismissal_that_cross_only_one_is_done() {
    let mut shop = Shop::funded(1_000).await;
    let first = shop.config.public_url.clone();
    if shop.is_on_postgres() {
        shop.start_apart("b").await;
    }
    shop.treasury_once("signing").await;
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let visitor = Visitor::owner_of(&shop).await;
    let http = Client::builder().redirect(Policy::none()).build().unwrap();
    for _ in 0..10 {
        let id = shop.invoice(900).await;
        shop.pay(&id, 1_400);
        shop.invoice_once(&id, "status", "paid").await;
        let refund = visitor.refund_form(&id).await;
        let keep = http
            .post(format!("{first}/dashboard/act"))
            .header("cookie", &visitor.cookie)
            .header("content-type", "application/x-www-form-urlencoded")
            .body(format!(
                "token={}&verb=KeepInvoice&id={id}&key=k&basis=1400",
                refund["token"]
            ));
        let (kept, _) = tokio::join!(keep.send(), visitor.submit(&refund));
        let is_kept = kept.unwrap().status() == StatusCode::SEE_OTHER;
        let refunds = shop.count(&format!("/v1/refunds?invoice={id}")).await;
        assert_eq!(refunds + usize::from(is_kept), 1);
    }
}

#[tokio::test]
async fn a_session_ends_when_its_time_is_up() {
    use hmac::{Hmac, KeyInit as _, Mac as _};
    let mut shop = Shop::open().await;
    shop.add_key("clerk", &[Scope::Read]).await;
    let now = crate::gateway::now();
    for (expires, page, form) in [(now + 3_600_000, 200, 403), (now - 1, 303, 401)] {
        let text = format!("session clerk.{expires} {}", shop.config.keys[0].sha256);
        let mac = Hmac::<sha2::Sha256>::new_from_slice(shop.config.api_key.as_bytes()).unwrap();
        let tag = hex::encode(mac.chain_update(text).finalize().into_bytes());
        let cookie = format!("lantern_session=clerk.{expires}.{tag}");
        let visitor = Visitor {
            shop: &shop,
            cookie,
        };
        assert_eq!(visitor.send("", None).await.status(), page);
        let halt = Some("token=&verb=Halt&id=&key=k".into());
        assert_eq!(visitor.send("act", halt).await.status(), form);
    }
}

/// Z3420.
#[tokio::test]
async fn a_day_on_the_dashboard_runs_from_midnight_to_midnight() {
    // 1 March 2020 begins.
    const MIDNIGHT: u64 = 1_583_020_800_000;
    const NEXT: u64 = MIDNIGHT + 86_400_000;
    let shop = Shop::open().await;
    for (amount, time) in [
        (100, MIDNIGHT - 1),
        (200, MIDNIGHT),
        (300, NEXT - 1),
        (400, NEXT),
    ] {
        let transfer = shop.transfer(crate::shop::NO_REFERENCE, amount);
        shop.show(&shop.committee.certify(transfer, time));
    }
    shop.once("/v1/account", "received", "1000").await;
    let visitor = Visitor::owner_of(&shop).await;
    let text = async |path: &str| visitor.send(path, None).await.text().await.unwrap();
    for path in ["payments?", "statement.csv?dated=made&"] {
        let page = text(&format!("{path}from=2020-03-01&to=2020-03-01")).await;
        let found = ["1.00", "2.00", "3.00", "4.00"].map(|amount| page.contains(amount));
        assert_eq!(found, [false, true, true, false], "{page}");
        let reversed = text(&format!("{path}from=2020-03-02&to=2020-03-01")).await;
        assert!(reversed.contains("must not come before"));
    }
}
