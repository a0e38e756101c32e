//! What counts as a payment, and that none is lost or counted twice.

use crate::{
    gateway::{Committee, key, now},
    shop::{Shop, eventually},
};
use lantern_protocol::{Receipt, Transfer};
use serde_json::json;
use std::time::Duration;

#[tokio::test]
async fn one_transfer_counts_once_whichever_receipt_proves_it() {
    let mut shop = Shop::open().await;
    let id = shop.invoice(900).await;
    let half = shop.pay(&id, 500);
    shop.show(&half);
    shop.invoice_once(&id, "exception", "partial").await;
    shop.stop().await;
    shop.show(&shop.committee.certify(*half.transfer(), now() + 1));
    shop.start().await;

    let payment = shop.post("/v1/receipts", "k", json!(half)).await;
    assert_eq!(
        shop.get(&format!(
            "/v1/payments/{}/receipt",
            payment["id"].as_str().unwrap()
        ))
        .await,
        json!(half)
    );

    shop.pay(&id, 499);
    let invoice = shop.invoice_once(&id, "received", "999").await;
    assert_eq!(invoice["status"], "open");
    assert!(
        invoice["payment_link"]
            .as_str()
            .unwrap()
            .contains("amount=0.01&")
    );
    shop.pay(&id, 1);
    assert_eq!(
        shop.get(&format!("/v1/invoices/{id}?wait=60")).await["status"],
        "paid"
    );
    assert_eq!(
        shop.events().await,
        ["invoice.partial", "invoice.partial", "invoice.paid"]
    );
}

#[tokio::test]
async fn a_tampered_or_foreign_receipt_buys_nothing() {
    let shop = Shop::open().await;
    let id = shop.invoice(900).await;
    let transfer = shop.transfer(&id, 1000);
    let mut tampered = shop.committee.certify(
        Transfer {
            recipient: key(8).address(),
            ..transfer
        },
        now(),
    );
    let to_another = tampered.clone();
    tampered.inclusion.transfer = transfer;

    let foreign = Committee::new("another network").certify(transfer, now());
    let mut short = Committee::new("test").certify(transfer, now());
    short.certificate.votes.pop();

    let bad: [Receipt; 4] = [tampered, to_another, foreign, short];
    for receipt in &bad {
        assert_eq!(
            shop.post("/v1/receipts", "k", json!(receipt)).await["code"],
            "bad_receipt"
        );
        shop.gateways[0].show(receipt);
    }
    shop.pay(&id, 1);
    assert_eq!(
        shop.invoice_once(&id, "exception", "partial").await["received"],
        "1"
    );
    assert_eq!(shop.get("/v1/account").await["payments"], 1);
}

#[tokio::test]
async fn late_excess_and_stray_money_is_recorded() {
    let shop = Shop::open().await;
    let late = shop.invoice(1).await;
    let excess = shop.invoice(900).await;
    shop.invoice_once(&late, "status", "expired").await;
    shop.pay(&late, 1000);
    shop.pay(&excess, 1001);
    shop.pay(&"0".repeat(32), u64::MAX);
    shop.once(
        "/v1/account",
        "received",
        &(u128::from(u64::MAX) + 2001).to_string(),
    )
    .await;

    assert_eq!(
        shop.invoice_once(&late, "exception", "late").await["status"],
        "expired"
    );
    assert_eq!(
        shop.invoice_once(&excess, "exception", "excess").await["status"],
        "paid"
    );

    let events = [
        "invoice.expired",
        "invoice.late",
        "invoice.paid",
        "invoice.excess",
        "payment.unmatched",
    ];
    assert_eq!(shop.events().await, events);
    assert!(
        shop.text(&format!("/pay/{late}"))
            .await
            .contains("Your 10.00 is not lost")
    );
    assert!(
        shop.text(&format!("/pay/{excess}"))
            .await
            .contains("You paid 0.01 too much")
    );
}

#[tokio::test]
async fn dust_is_counted_but_stores_no_receipt_and_queues_no_webhook() {
    let mut shop = Shop::open().await;
    shop.stop().await;
    shop.config.dust_below = Some(5000);
    shop.start().await;

    let id = shop.invoice(900).await;
    for _ in 0..20 {
        shop.pay(&"0".repeat(32), 1);
        shop.pay(&id, 1);
    }
    // However small, a payment that changes an invoice is not dust.
    let last = shop.pay(&id, 980);
    shop.once("/v1/account", "received", "1020").await;
    assert_eq!(shop.events().await, ["invoice.partial", "invoice.paid"]);

    let mut receipts = Vec::new();
    for payment in shop.get("/v1/payments").await.as_array().unwrap() {
        receipts.push(
            shop.get(&format!(
                "/v1/payments/{}/receipt",
                payment["id"].as_str().unwrap()
            ))
            .await,
        );
    }

    assert_eq!(
        receipts
            .iter()
            .filter(|receipt| receipt["code"] == "not_found")
            .count(),
        39
    );
    assert_eq!(receipts[40], json!(last));
}

#[tokio::test]
async fn an_outage_past_the_deadline_makes_nobody_late() {
    let mut shop = Shop::open().await;
    let (id, receipt) = shop.invoice_paid_in_time(3).await;
    shop.stop().await;
    tokio::time::sleep(Duration::from_millis(3100)).await;

    // Only the gateway that the service does not follow has it, so expiry must wait for the search.
    shop.gateways[1].show(&receipt);
    shop.start().await;
    assert_eq!(
        shop.get(&format!("/v1/invoices/{id}?wait=60")).await["status"],
        "paid"
    );
    assert_eq!(shop.events().await, ["invoice.paid"]);
}

#[tokio::test]
async fn a_payment_that_every_gateway_withholds_is_reported() {
    let shop = Shop::open().await;
    let id = shop.invoice(900).await;
    let receipt = shop.committee.certify(shop.transfer(&id, 1000), now());
    shop.once("/v1/account", "missing", "1000").await;
    assert!(shop.text("/health").await.contains("missing"));

    shop.post("/v1/receipts", "k", json!(receipt)).await;
    shop.once("/v1/account", "missing", "0").await;
    assert_eq!(shop.events().await, ["payment.missing", "invoice.paid"]);
    assert_eq!(shop.text("/health").await, "ok\n");
}

#[tokio::test]
async fn a_refund_survives_a_crash_and_is_sent_once() {
    let mut shop = Shop::open().await;
    let id = shop.invoice(900).await;
    shop.pay(&id, 700);
    shop.invoice_once(&id, "received", "700").await;

    let payment = shop.get(&format!("/v1/payments?invoice={id}")).await[0]["id"].clone();
    let order = json!({"payment": payment, "amount": "300"});
    assert_eq!(
        shop.post("/v1/refunds", "a", order.clone()).await["code"],
        "not_refundable"
    );
    assert_eq!(
        shop.post(&format!("/v1/invoices/{id}/cancel"), "k", json!({}))
            .await["status"],
        "expired"
    );

    shop.gateways
        .iter()
        .for_each(|gateway| _ = gateway.is_mute.send_replace(true));

    let refund = shop.post("/v1/refunds", "a", order.clone()).await;
    shop.committee
        .ledger
        .subscribe()
        .wait_for(|ledger| ledger.len() == 2)
        .await
        .unwrap();
    shop.stop().await;
    shop.gateways
        .iter()
        .for_each(|gateway| _ = gateway.is_mute.send_replace(false));
    shop.start().await;

    assert_eq!(
        shop.post("/v1/refunds", "a", order).await["id"],
        refund["id"]
    );
    let too_much = json!({"payment": payment, "amount": "401"});
    assert_eq!(
        shop.post("/v1/refunds", "a", too_much.clone()).await["code"],
        "key_reused"
    );
    assert_eq!(
        shop.post("/v1/refunds", "b", too_much).await["code"],
        "not_refundable"
    );

    let confirmed = async || {
        shop.events()
            .await
            .iter()
            .filter(|&kind| kind == "refund.confirmed")
            .count()
    };
    eventually(async || (confirmed().await == 1).then_some(())).await;
    assert_eq!(
        shop.post("/v1/refunds", "b", json!({"payment": payment}))
            .await["amount"],
        "400"
    );
    eventually(async || (confirmed().await == 2).then_some(())).await;

    let ledger = shop.committee.ledger.borrow().clone();
    let returned = ledger
        .values()
        .filter(|transfer| transfer.recipient == key(9).address())
        .map(|transfer| transfer.amount);
    assert_eq!((shop.sent().len(), returned.sum()), (2, 700u64));

    let statement = shop.text("/v1/statement.csv").await;
    let rows: Vec<_> = csv::Reader::from_reader(statement.as_bytes())
        .records()
        .map(Result::unwrap)
        .collect();
    let rows = rows.iter().filter(|row| &row[1] != "upkeep");
    let rows: Vec<_> = rows.map(|row| (&row[1], &row[4], &row[6])).collect();
    let order = "'=1,\"2\"";
    assert_eq!(
        rows,
        [
            ("payment", order, "7.00"),
            ("refund", order, "-3.00"),
            ("refund", order, "-4.00")
        ]
    );
    assert_eq!(
        shop.text("/v1/statement.csv?until=2020-01-01")
            .await
            .lines()
            .count(),
        1
    );
}

/// Others can pad an honest payer's batch, and a long run adds to that.
#[tokio::test]
async fn the_longest_receipt_can_be_handed_in() {
    let shop = Shop::on(Committee::of(16, "test"), true).await;
    let id = shop.invoice(900).await;
    let transfer = shop.transfer(&id, 1000);
    shop.committee.certify(transfer, now());
    let keys: Vec<_> = (0..16).map(key).collect();
    let receipt = json!(Receipt::padded(
        &shop.committee.network,
        &keys,
        now(),
        &[transfer]
    ));
    assert!(receipt.to_string().len() > 2 << 20);

    assert_eq!(shop.post("/v1/receipts", "k", receipt).await["invoice"], id);
    shop.invoice_once(&id, "status", "paid").await;
}

/// A shop hands in whatever its payer gave it.
#[tokio::test]
async fn the_refusal_of_a_receipt_does_not_quote_a_long_body() {
    let shop = Shop::open().await;
    let body = json!({"inclusion": "\x7f".repeat(100_000)});
    let refusal = shop.post("/v1/receipts", "k", body).await;
    assert_eq!(refusal["code"], "invalid");
    let length = refusal.to_string().len();
    assert!(length < 1_000, "{length} bytes");
}
