//! What an accountant asks for: a period's statement, payments by date, and events by type.

use crate::shop::{NO_REFERENCE, Shop, eventually};
use jiff::Timestamp;

fn pay_at(shop: &Shop, time: &str, amount: u64) {
    let time = time.parse::<Timestamp>().unwrap().as_millisecond() as u64;
    shop.show(
        &shop
            .committee
            .certify(shop.transfer(NO_REFERENCE, amount), time),
    );
}

/// Each line's time, type and amount.
async fn lines(shop: &Shop, query: &str) -> Vec<String> {
    let text = shop
        .text(&format!("/v1/statement.csv?dated=made&{query}"))
        .await;
    assert!(text.starts_with("time,"), "{text}");
    let rows = text
        .lines()
        .skip(1)
        .map(|line| Vec::from_iter(line.split(',')));
    rows.map(|row| [row[0], row[1], row[6]].join(" ")).collect()
}

#[tokio::test]
async fn a_local_day_is_stated_in_order_between_its_balances() {
    let shop = Shop::funded(1_000).await;
    shop.paid("early", 50).await;
    shop.paid("noon", 100).await;
    // 1 and 2 March 2020, at noon in UTC.
    shop.execute("UPDATE payouts SET made_at = CASE amount WHEN '50' THEN 1583064000000 ELSE 1583150400000 END").await;
    pay_at(&shop, "2020-03-02T22:00Z", 1);
    pay_at(&shop, "2020-03-02T21:59Z", 300);
    pay_at(&shop, "2020-03-01T22:00Z", 200);
    pay_at(&shop, "2020-03-01T21:59Z", 12_345_678_901_234_567_050);
    eventually(async || (shop.count("/v1/payments").await == 5).then_some(())).await;

    let day = "from=2020-03-02&until=2020-03-03&offset=+02:00";
    let stated = lines(&shop, &format!("{day}&balances=true")).await;
    assert_eq!(
        stated,
        [
            "2020-03-02T00:00:00+02:00 opening 123456789012345670.00",
            "2020-03-02T00:00:00+02:00 payment 2.00",
            "2020-03-02T14:00:00+02:00 withdrawal -1.00",
            "2020-03-02T23:59:00+02:00 payment 3.00",
            "2020-03-03T00:00:00+02:00 closing 123456789012345674.00",
        ]
    );
    assert_eq!(lines(&shop, day).await, stated[1..4]);
    let shift = "from=2020-03-02T07:00-05:00&until=2020-03-02T12:01";
    assert_eq!(lines(&shop, shift).await.len(), 1);

    let listed = "/v1/payments?from=2020-03-02T00:00%2B02:00&until=2020-03-02T22:00Z";
    assert_eq!(shop.count(listed).await, 2);
    assert_eq!(shop.count("/v1/payments?until=2020-03-03").await, 4);
    assert_eq!(shop.count("/v1/events?type=payout.confirmed").await, 2);
    for path in [
        "statement.csv?offset=2",
        "payments?from=2020-02-30",
        "invoices?from=2020-01-01",
        "events?type=paid",
    ] {
        assert_eq!(
            shop.get(&format!("/v1/{path}")).await["code"],
            "invalid",
            "{path}"
        );
    }
}

#[tokio::test]
async fn a_statement_of_many_pages_has_each_line_once_and_in_order() {
    let shop = Shop::funded(1_000).await;
    shop.paid("one", 100).await;
    // Three to a second, so that pages end among equal times. Later payments were made earlier.
    let counted = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2500)";
    shop.execute(&format!(
        "{counted} INSERT INTO payments (id, number, first_number, line_number, sender, amount, refunded, refunding, reference, created_at, made_at)
         SELECT id || i, number + i, number + i, number + i, sender, '' || i, '0', '0', reference, created_at, 1583064000000 - i / 3 * 1000
         FROM payments, n;
         {counted} INSERT INTO payouts (id, kind, status, recipient, amount, reference, metadata, created_at, confirmed_at)
         SELECT substr(id, 1, 27) || (10000 + i), kind, status, recipient, '' || i, reference, metadata, created_at,
             1583063700000 - i / 3 * 1000 FROM payouts, n"
    ))
    .await;
    let stated = lines(&shop, "from=2020-01-01&until=2021-01-01").await;
    assert!(stated.is_sorted_by_key(|line| line[..19].to_owned()));
    assert_eq!(stated.len(), 5_000);
    assert_eq!(std::collections::BTreeSet::from_iter(stated).len(), 5_000);
}
