//! A transfer that was certified twice: once before its invoice's deadline, and once after.

use crate::{
    gateway::now,
    shop::{Shop, eventually, serve},
};
use axum::{Json, Router, routing::get};
use lantern_protocol::Receipt;
use serde_json::{Value, json};

/// An invoice that has recorded the later receipt of its payment, and the earlier receipt.
async fn paid_in_time_and_dated_late(shop: &Shop) -> (String, Receipt) {
    let id = shop.invoice(1).await;
    let (transfer, opened) = (shop.transfer(&id, 1000), shop.created_at(&id).await);
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    let [early, late] = [opened, now()].map(|issued| shop.committee.certify(transfer, issued));
    shop.insist("/v1/receipts", "k", json!(late)).await;
    shop.invoice_once(&id, "received_late", "1000").await;
    (id, early)
}

#[tokio::test]
async fn a_receipt_that_is_in_time_pays_an_open_invoice_though_a_late_one_came_first() {
    let mut shop = Shop::open().await;
    let backup = shop.back_up().await;
    // Nothing expires while no gateway answers.
    shop.disconnect().await;
    let (id, early) = paid_in_time_and_dated_late(&shop).await;
    let payment = shop.insist("/v1/receipts", "k", json!(early)).await;
    assert_eq!(payment["made_at"], early.certificate.header.issued);

    let paid = shop.invoice_once(&id, "status", "paid").await;
    assert_eq!([&paid["received"], &paid["received_late"]], ["1000", "0"]);
    assert_eq!(shop.events().await, ["invoice.late", "invoice.paid"]);

    shop.go_back_to(backup).await;
    shop.start().await;
    let restored = shop.invoice_once(&id, "received", "1000").await;
    assert_eq!(
        [&restored["status"], &restored["received_late"]],
        ["paid", "0"]
    );
}

#[tokio::test]
async fn it_marks_an_expired_invoice_as_overlooked_unless_the_money_has_gone_back() {
    let shop = match Shop::with_a_table().await {
        Some(shop) => shop,
        None => Shop::funded(1_000).await,
    };
    for (is_refunded, exception) in [(false, "overlooked"), (true, "late")] {
        let (id, early) = paid_in_time_and_dated_late(&shop).await;
        shop.act(&format!("/v1/invoices/{id}"), "cancel").await;
        shop.invoice_once(&id, "status", "expired").await;
        if is_refunded {
            let refund = json!({"payment": shop.payment_of(&id).await});
            shop.insist("/v1/refunds", &id, refund).await;
        }
        shop.insist("/v1/receipts", "k", json!(early)).await;
        let invoice = shop.invoice_once(&id, "received", "1000").await;
        assert_eq!(invoice["exception"], exception);
    }
}

/// Z1832. Invoices are seen to in order, so the refund of a second one shows that the first is done.
#[tokio::test]
async fn refund_late_leaves_a_price_that_may_have_been_paid_in_time() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.refund_late = true;
    shop.restart().await;
    shop.linger().await;
    let backup = shop.back_up().await;
    let connected = shop.disconnect().await;
    let (id, early) = paid_in_time_and_dated_late(&shop).await;
    shop.client = connected;
    shop.restart().await;
    assert_eq!(shop.verdict(&id).await["hold"], "unreconciled");
    shop.act(&format!("/v1/invoices/{id}"), "cancel").await;
    shop.go_back_to(backup).await;
    shop.start().await;

    let proved_late = shop.invoice(1).await;
    shop.invoice_once(&proved_late, "status", "expired").await;
    shop.pay(&proved_late, 1_100);
    shop.invoice_once(&proved_late, "refunded", "1100").await;
    assert_eq!(shop.sent(), [1_100]);
    shop.insist("/v1/receipts", "k", json!(early)).await;
    shop.invoice_once(&id, "exception", "overlooked").await;
}

/// A stopped shop, its invoice that was paid in time and then certified again, and the first receipt. Its feeds, and
/// ordinary lookups, give what a liar tells them.
async fn after_a_liar() -> (Shop, String, Receipt) {
    let mut shop = Shop::open().await;
    let connected = shop.disconnect().await;
    let id = shop.invoice(1).await;
    let (transfer, opened) = (shop.transfer(&id, 1000), shop.created_at(&id).await);
    shop.stop().await;
    let early = shop.committee.certify(transfer, opened);
    eventually(async || (now() > opened + 1_000).then_some(())).await;
    shop.show(&shop.committee.certify(transfer, now()));
    shop.client = connected;
    (shop, id, early)
}

/// Starts it, and gives the invoice once it is held or closed.
async fn verdict(shop: &mut Shop, id: &str) -> Value {
    shop.start().await;
    shop.verdict(id).await
}

/// Z1875.
#[tokio::test]
async fn an_invoice_does_not_expire_while_an_indexer_has_a_receipt_that_is_in_time() {
    let (mut shop, id, early) = after_a_liar().await;
    let receipt = get(async move || Json(early));
    let indexer = Router::new().route("/v1/accounts/{address}/receipts/{sequence}", receipt);
    shop.config.indexers = vec![serve(indexer).await];
    assert_eq!(verdict(&mut shop, &id).await["status"], "paid");
}

#[tokio::test]
async fn an_invoice_does_not_expire_though_a_liar_answers_first_every_time() {
    let (mut shop, id, early) = after_a_liar().await;
    (shop.committee.first_receipts).send_replace([(early.transfer().slot(), early)].into());
    assert_eq!(verdict(&mut shop, &id).await["status"], "paid");
}

/// It is not known to be late, and so is held. That is for a person, but fails no check, and ends with its refund.
#[tokio::test]
async fn an_invoice_does_not_expire_though_every_gateway_lies_too() {
    let (mut shop, id, _) = after_a_liar().await;
    assert_eq!(verdict(&mut shop, &id).await["hold"], "unreconciled");
    assert_eq!(shop.get("/v1/invoices?attention=true").await[0]["id"], id);
    shop.says_once("/health", "ok\n").await;

    let refund = json!({"payment": shop.payment_of(&id).await});
    shop.insist("/v1/refunds", "k", refund).await;
    shop.invoice_once(&id, "status", "expired").await;
}

/// Z3310.
#[tokio::test]
async fn an_invoice_is_held_if_only_a_liar_has_kept_a_receipt_and_that_is_late() {
    let (mut shop, id, early) = after_a_liar().await;
    shop.committee.pruned_below.send_replace(u64::MAX);
    assert_eq!(verdict(&mut shop, &id).await["hold"], "unreconciled");
    shop.insist("/v1/receipts", "k", json!(early)).await;
    shop.invoice_once(&id, "status", "paid").await;
}
