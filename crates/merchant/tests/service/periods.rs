//! What the books have given out stays true: through wrong clocks, restores and missing payments.

use crate::{
    gateway::now,
    shop::{NO_REFERENCE, Shop, eventually},
};
use lantern_merchant::{Cold, Scope, records::Amount};
use serde_json::{Value, json};
use std::time::Duration;

impl Shop {
    pub async fn statement_until(&self, time: u64, dated: &str) -> String {
        let until = jiff::Timestamp::from_millisecond(time as i64).unwrap();
        self.text(&format!(
            "/v1/statement.csv?balances=true&dated={dated}&until={until}"
        ))
        .await
    }

    /// The statement as it comes if nobody chooses its dates, once it is given.
    pub async fn default_statement_until(&self, time: u64) -> String {
        let until = jiff::Timestamp::from_millisecond(time as i64).unwrap();
        let path = format!("/v1/statement.csv?balances=true&until={until}");
        eventually(async || Some(self.text(&path).await).filter(|it| it.contains(",closing,")))
            .await
    }

    /// The type and the record of each event.
    pub async fn news(&self) -> Vec<[Value; 2]> {
        let events = eventually(async || self.get("/v1/events").await.as_array().cloned()).await;
        events
            .iter()
            .map(|it| ["type", "data"].map(|part| it["body"][part].clone()))
            .collect()
    }
}

/// Z1033. To this service, the network's clocks are an hour ahead.
#[tokio::test]
async fn a_slow_clock_makes_no_payment_punctual() {
    let shop = Shop::open().await;
    let id = shop.invoice(900).await;
    let issued = now() + 3_600_000;
    shop.show(&shop.committee.certify(shop.transfer(&id, 1_000), issued));
    assert_eq!(
        shop.invoice_once(&id, "received", "1000").await["exception"],
        "late"
    );
    let payment = &shop.get("/v1/payments").await[0];
    assert_eq!([&payment["made_at"], &payment["created_at"]], [issued; 2]);
}

/// H2. The write that records a payment begins within the period, and is slow to end.
#[tokio::test]
async fn a_recorded_period_that_has_been_given_out_never_changes() {
    let shop = Shop::funded(1_000).await;
    shop.execute(match shop.is_on_postgres() {
true => "CREATE FUNCTION slow() RETURNS trigger AS 'BEGIN PERFORM pg_sleep(2); RETURN NEW; END' LANGUAGE plpgsql;
            CREATE TRIGGER slow BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION slow()",
false => "CREATE VIEW many AS WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT 4000000) SELECT i FROM n;
            CREATE TRIGGER slow BEFORE INSERT ON payments BEGIN SELECT count(*) FROM many; END" }).await;
    shop.pay(NO_REFERENCE, 500);
    tokio::time::sleep(Duration::from_millis(300)).await;
    let end = now();
    let given = shop.statement_until(end, "recorded").await;
    assert!(given.contains("closing"), "{given}");
    shop.once("/v1/account", "received", "1500").await;
    assert_eq!(shop.statement_until(end, "recorded").await, given);
}

/// H7.
#[tokio::test]
async fn no_statement_is_given_of_a_period_that_a_missing_payment_may_be_in() {
    let shop = Shop::funded(1_000).await;
    let before = now();
    shop.reconciled_after(before).await;
    let hidden = shop
        .committee
        .certify(shop.transfer(NO_REFERENCE, 500), now());
    let after = now() + 1;
    shop.once("/v1/account", "missing", "500").await;
    let answers = tokio::join!(
        shop.statement_until(after, "made"),
        shop.text("/v1/statement.csv")
    );
    for answer in [answers.0, answers.1] {
        assert!(answer.contains("catching_up"), "{answer}");
    }
    assert!(
        shop.statement_until(before, "made")
            .await
            .contains("closing,,,,,10.00")
    );
    shop.show(&hidden);
    eventually(async || {
        shop.statement_until(after, "made")
            .await
            .contains("closing,,,,,15.00")
            .then_some(())
    })
    .await;
}

/// H3.
#[tokio::test]
async fn a_restore_gives_an_underpaid_invoice_the_same_events() {
    for mut shop in [
        Some(Shop::open().await),
        Shop::moved_to_a_table(Shop::open()).await,
    ]
    .into_iter()
    .flatten()
    {
        let backup = shop.back_up().await;
        let id = shop.invoice(900).await;
        shop.pay(&id, 400);
        shop.invoice_once(&id, "received", "400").await;
        let unseen = shop.committee.certify(shop.transfer(&id, 1_000), now());
        shop.insist(&format!("/v1/invoices/{id}/cancel"), "k", json!({}))
            .await;
        shop.show(&unseen);
        shop.invoice_once(&id, "received", "1400").await;
        let mut before = shop.news().await;
        before.retain(|[kind, _]| kind != "payment.missing");
        shop.go_back_to(backup).await;
        shop.start().await;
        assert_eq!(shop.news().await, before);
    }
}

/// H6, H10 and H12. The instance that did nothing comes back first.
#[tokio::test]
async fn books_that_await_a_log_give_no_totals_and_end_as_they_were() {
    let mut shop = Shop::funded(10_000).await;
    shop.config.limits.per_payout = Some(Amount(50));
    let finance = shop.add_key("finance", &[Scope::Approve]).await;
    let link = shop
        .insist("/v1/deposit-links", "k", json!({"customer": "alice"}))
        .await;
    let backup = shop.back_up().await;
    shop.pay(link["id"].as_str().unwrap(), 700);
    let path = shop.withdraw("w", 100).await;
    shop.post_as(&finance, &format!("{path}/approve"), "k", json!({}))
        .await;
    let payout = shop.once(&path, "status", "confirmed").await;
    shop.open_lane(0).await;
    shop.lane_once(1).await;
    let recorded_at = async |shop: &Shop| {
        eventually(async || shop.get("/v1/payments?customer=alice").await[0]["created_at"].as_u64())
            .await
    };
    let recorded = recorded_at(&shop).await;

    shop.go_back_to(backup).await;
    shop.start_apart("b").await;
    let (account, events, ()) = tokio::join!(
        shop.get("/v1/account"),
        shop.get("/v1/events"),
        shop.linger()
    );
    shop.start_apart("a").await;
    let restored = shop.once(&path, "kind", "withdrawal").await;
    let mut news = shop.news().await;
    news.retain(|[_, record]| record["id"] == payout["id"]);
    let kinds = Vec::from_iter(news.iter().map(|[kind, _]| kind));
    assert_eq!(
        json!([
            account["code"],
            events.get("code"),
            recorded_at(&shop).await,
            kinds,
            restored
        ]),
        json!([
            "catching_up",
            "catching_up",
            recorded,
            ["payout.confirmed"],
            payout
        ])
    );
}

/// H5.
#[tokio::test]
async fn a_restore_keeps_an_automatic_sweep_that_is_not_signed_yet() {
    let mut shop = Shop::funded(3_000).await;
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    shop.config.max_in_flight = Some(Amount(100));
    shop.config.cold = Some(Cold {
        account: crate::gateway::key(6).address(),
        sweep_above: Some(Amount(2_000)),
        sweep_down_to: Amount(500),
    });
    shop.restart().await;
    let small = shop.withdraw("small", 50).await;
    let backup = shop.back_up().await;
    shop.committee.holds_transfers.send_replace(true);
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.once(&small, "status", "signed").await;
    let sweeps = async |shop: &Shop| {
        eventually(async || shop.get("/v1/payouts?kind=sweep").await.as_array().cloned()).await
    };
    let before = sweeps(&shop).await;
    assert_eq!(before.len(), 1);
    shop.go_back_to(backup).await;
    shop.start().await;
    assert_eq!(sweeps(&shop).await, before);
}

/// Y24.
#[tokio::test]
async fn events_are_listed_from_the_newest_and_up_to_a_limit() {
    let shop = Shop::funded(1_000).await;
    shop.paid("w", 100).await;
    let numbers = async |query: &str| {
        let page = shop.get(&format!("/v1/events?{query}")).await;
        Vec::from_iter(
            page.as_array()
                .unwrap()
                .iter()
                .map(|it| it["number"].clone()),
        )
    };
    let all = numbers("").await;
    assert_eq!(numbers("newest=true&limit=1").await, all[1..]);
    assert_eq!(
        numbers(&format!("newest=true&after={}", all[1])).await,
        all[..1]
    );
}

/// Z1685. To this service, the network's clocks are ten minutes ahead.
#[tokio::test]
async fn a_slow_clock_does_not_make_a_refunded_double_payment_owed_again() {
    let shop = Shop::open().await;
    let id = shop.invoice(3_600).await;
    for ahead in [600_000, 601_000] {
        let transfer = shop.transfer(&id, 1_000);
        shop.show(&shop.committee.certify(transfer, now() + ahead));
    }
    shop.invoice_once(&id, "received", "2000").await;
    assert_eq!(shop.count("/v1/invoices?attention=true").await, 1);
    let terms = json!({"payment": shop.payment_of(&id).await});
    shop.insist("/v1/refunds", "r", terms).await;
    shop.invoice_once(&id, "refunded", "1000").await;
    assert_eq!(shop.count("/v1/invoices?attention=true").await, 0);
}

/// U20 and Z3309.
#[tokio::test]
async fn a_backdated_payment_changes_no_period_that_has_ended() {
    let shop = Shop::funded(1_000).await;
    let end = now();
    let period = async || Some(shop.default_statement_until(end).await);
    let given = eventually(&period).await;
    shop.show(
        &shop
            .committee
            .certify(shop.transfer(NO_REFERENCE, 500), end - 1),
    );
    shop.once("/v1/account", "received", "1500").await;
    assert_eq!(eventually(&period).await, given, "a past period changed");
}

/// Z1692 is open. Books of `619b9194` do not say when they were last whole.
#[tokio::test]
#[should_panic(expected = "a whole period is refused after the upgrade")]
async fn older_books_that_lack_a_payment_give_the_periods_before_it() {
    let mut shop = Shop::funded(1_000).await;
    shop.linger().await;
    shop.committee
        .certify(shop.transfer(NO_REFERENCE, 500), now());
    shop.once("/v1/account", "missing", "500").await;
    let is_given = async |shop: &Shop| {
        shop.linger().await;
        !shop
            .text("/v1/statement.csv?dated=made&until=2020-01-01")
            .await
            .starts_with('{')
    };
    assert!(is_given(&shop).await);

    shop.stop().await;
    shop.execute("UPDATE history_cursors SET cursor = replace(cursor, 'whole_at', 'unknown')")
        .await;
    shop.start().await;
    assert!(
        is_given(&shop).await,
        "a whole period is refused after the upgrade"
    );
}

/// Z2122.
#[tokio::test]
async fn a_statement_opens_with_nothing_though_the_account_had_sent_money_before_the_books() {
    let mut shop = Shop::open().await;
    shop.go_back_to(shop.new_database().await).await;
    shop.lose_outbox();
    let paid = *shop.pay(NO_REFERENCE, 2_000).transfer();
    let sent = lantern_protocol::Transfer {
        sender: paid.recipient,
        recipient: paid.sender,
        sequence: 0,
        amount: 1_275,
        ..paid
    };
    shop.committee.certify(sent, now());
    shop.config.opening_balance = 2_000;
    (shop.config.opening_sequence, shop.config.opening_spent) = (1, 1_275);
    shop.start().await;
    shop.once("/v1/account", "counted_twice", "2000").await;
    let path = "/v1/statement.csv?balances=true&until=2020-01-01";
    let statement =
        eventually(async || Some(shop.text(path).await).filter(|it| it.contains(",closing,")))
            .await;
    assert!(
        !statement.contains("-12.75"),
        "a balance from before the account's first payment"
    );
    assert!(statement.contains("closing,,,,,0.00"), "{statement}");
    let whole = [("opening", 725), ("payment", 2_000), ("adjustment", -2_000)];
    assert_eq!(
        shop.statement().await,
        whole.map(|(kind, units)| (kind.into(), units))
    );

    // By their receipts' dates, the books cannot say what the account held then.
    let refusal = shop.get(&format!("{path}&dated=made")).await;
    assert_eq!(refusal["code"], "invalid");
    let made = shop
        .text("/v1/statement.csv?dated=made&balances=true")
        .await;
    assert!(
        made.contains("opening,,,,,0.00") && made.contains("closing,,,,,7.25"),
        "{made}"
    );
}

/// The opening balance falls as an old payment is shown, and rises as a search is given up.
#[tokio::test]
async fn no_change_of_the_opening_balance_changes_a_period_that_has_ended() {
    let (mut shop, old) = Shop::with_an_opening_balance().await;
    let backup = shop.back_up().await;
    let mut given = Vec::new();
    let mut end_period = async |shop: &Shop, balance: &str| {
        shop.linger().await;
        let end = now();
        given.push((end, shop.default_statement_until(end).await));
        for (end, statement) in &given {
            assert_eq!(shop.default_statement_until(*end).await, *statement);
        }
        let last = &given.last().unwrap().1;
        assert!(last.contains(&format!("closing,,,,,{balance}")), "{last}");
    };
    end_period(&shop, "50.00").await;
    shop.show(&old);
    shop.once("/v1/account", "counted_twice", "5000").await;
    end_period(&shop, "50.00").await;

    (shop.committee).certify(shop.transfer(NO_REFERENCE, 700), now());
    shop.config.opening_balance += 700;
    shop.restart().await;
    end_period(&shop, "57.00").await;
    shop.go_back_to(backup).await;
    shop.start().await;
    end_period(&shop, "57.00").await;
}

/// U20: no period by those dates is final.
#[tokio::test]
async fn a_backdated_payment_joins_its_period_by_its_receipts_dates() {
    let shop = Shop::funded(1_000).await;
    let end = now();
    let period =
        async || Some(shop.statement_until(end, "made").await).filter(|it| it.contains("closing"));
    let given = eventually(&period).await;
    let backdated = shop.transfer(NO_REFERENCE, 500);
    shop.show(&shop.committee.certify(backdated, end - 1));
    shop.once("/v1/account", "received", "1500").await;
    assert!(given.ends_with(",10.00,\n"), "{given}");
    assert!(eventually(&period).await.ends_with(",15.00,\n"));
}

/// Z5817. By the network's clock the period has ended, and by this machine's it has not.
#[tokio::test]
async fn a_period_that_a_slow_clock_has_yet_to_end_never_changes() {
    let mut shop = Shop::funded(1_000).await;
    shop.restart_with_clocks([9_000; 2]).await;
    let end = now() + 3_000;
    let given = shop.default_statement_until(end).await;
    let made_in_time = shop.transfer(NO_REFERENCE, 500);
    shop.show(&shop.committee.certify(made_in_time, end - 1));
    shop.once("/v1/account", "received", "1500").await;
    assert_eq!(shop.default_statement_until(end).await, given);

    shop.restart_with_clocks([3_600_000; 2]).await;
    shop.says_once("/health", "clock differs").await;
    let refusal = shop.statement_until(now() + 1_800_000, "recorded").await;
    assert!(refusal.contains("clock differs"), "{refusal}");
}

/// Z5811.
#[tokio::test]
async fn no_period_is_given_that_begins_or_ends_between_a_backup_and_a_loss() {
    let mut shop = Shop::funded(1_000).await;
    let early = now();
    let kept = shop.default_statement_until(early).await;
    let backup = shop.back_up().await;
    shop.pay(NO_REFERENCE, 500);
    shop.once("/v1/account", "received", "1500").await;
    let end = now() + 1;
    shop.default_statement_until(end).await;

    shop.go_back_to(backup).await;
    shop.lose_outbox();
    shop.start().await;
    shop.linger().await;
    shop.retire_the_absent().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.once("/v1/account", "received", "1501").await;

    let time = jiff::Timestamp::from_millisecond(end as i64).unwrap();
    for side in ["until", "from"] {
        let answer = shop.text(&format!("/v1/statement.csv?{side}={time}")).await;
        assert!(answer.contains("may_be_forgotten"), "{answer}");
    }
    assert_eq!(shop.default_statement_until(early).await, kept);
    shop.assert_balanced().await;
}
