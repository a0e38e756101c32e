//! Refunds that cannot be sent at once. Nobody is told of money that has not moved.

use crate::{
    gateway::{key, now},
    shop::{Shop, eventually},
};
use lantern_protocol::Transfer;
use serde_json::{Value, json};

/// Has an invoice paid, and gives its id and the payment's.
async fn sale(shop: &Shop) -> (String, Value) {
    let id = shop.invoice(900).await;
    shop.pay(&id, 1000);
    shop.invoice_once(&id, "status", "paid").await;
    let payment = shop.get(&format!("/v1/payments?invoice={id}")).await[0]["id"].clone();
    (id, payment)
}

/// The shop's owner takes the first sale out of the account.
fn empty_till(shop: &Shop) {
    let takings = Transfer {
        sender: shop.config.account,
        sequence: 0,
        recipient: key(8).address(),
        amount: 1000,
        reference: Default::default(),
    };
    shop.committee.certify(takings, now());
}

/// Asks for 7.00 of `payment` back, and gives the refund's path.
async fn refund(shop: &Shop, key: &str, payment: &Value) -> String {
    let refund = shop
        .post(
            "/v1/refunds",
            key,
            json!({"payment": payment, "amount": "700"}),
        )
        .await;
    format!("/v1/refunds/{}", refund["id"].as_str().unwrap())
}

fn refunds_certified(shop: &Shop) -> usize {
    shop.committee
        .ledger
        .borrow()
        .values()
        .filter(|transfer| transfer.recipient == key(9).address())
        .count()
}

fn mute(shop: &Shop, is_mute: bool) {
    shop.gateways
        .iter()
        .for_each(|gateway| _ = gateway.is_mute.send_replace(is_mute));
}

#[tokio::test]
async fn a_refund_from_an_empty_till_is_called_pending_and_stuck_until_it_is_confirmed() {
    let shop = Shop::open().await;
    let (id, payment) = sale(&shop).await;
    empty_till(&shop);
    let path = refund(&shop, "a", &payment).await;

    let page = shop.text(&format!("/pay/{id}")).await;
    assert!(
        !page.contains("Refunded") && page.contains("Refund pending"),
        "{page}"
    );
    for path in [
        format!("/v1/invoices/{id}"),
        format!("/v1/payments/{}", payment.as_str().unwrap()),
    ] {
        let record = shop.get(&path).await;
        assert_eq!([&record["refunded"], &record["refunding"]], ["0", "700"]);
    }

    eventually(async || {
        shop.get(&path).await["problem"]
            .as_str()?
            .contains("only 0.00")
            .then_some(())
    })
    .await;
    shop.reconciled_after(0).await;
    assert!(shop.text("/health").await.contains("refund is stuck"));
    assert_eq!(
        shop.get("/v1/refunds?pending=true").await[0]["status"],
        "awaiting_funds"
    );

    sale(&shop).await;
    assert_eq!(
        shop.once(&path, "status", "confirmed").await["problem"],
        json!(null)
    );

    let page = shop.text(&format!("/pay/{id}")).await;
    assert!(
        page.contains("Refunded") && !page.contains("Refund pending"),
        "{page}"
    );
    assert_eq!(shop.text("/health").await, "ok\n");
    assert_eq!(shop.get("/v1/refunds?pending=true").await, json!([]));
    // It proves its slot, unless it had read the account before the key was used elsewhere.
    let mut events = shop.events().await;
    events.retain(|it| it != "payout.confirmed");
    assert_eq!(
        events,
        [
            "invoice.paid",
            "payout.discovered",
            "refund.stuck",
            "invoice.paid",
            "refund.confirmed"
        ]
    );
}

#[tokio::test]
async fn a_refund_can_be_cancelled_until_it_is_signed_and_is_then_never_sent() {
    let shop = Shop::open().await;
    let (id, payment) = sale(&shop).await;
    empty_till(&shop);
    let cancelled = refund(&shop, "a", &payment).await;
    // Its call-off waits for one unit to spend.
    assert_eq!(shop.act(&cancelled, "cancel").await["code"], "cancelling");
    shop.pay(crate::shop::NO_REFERENCE, 1);
    for _ in 0..2 {
        shop.cancel(&cancelled).await;
    }
    assert!(!shop.text(&format!("/pay/{id}")).await.contains("Refund"));

    // The same money can be refunded anew. This time it is signed, and nobody has answered yet.
    sale(&shop).await;
    mute(&shop, true);
    let signed = refund(&shop, "b", &payment).await;
    shop.once(&signed, "status", "signed").await;
    assert_eq!(
        shop.post(&format!("{signed}/cancel"), "k", json!({})).await["code"],
        "not_cancellable"
    );

    mute(&shop, false);
    shop.once(&signed, "status", "confirmed").await;
    assert_eq!(refund(&shop, "a", &payment).await, cancelled);
    assert_eq!(shop.get(&cancelled).await["status"], "cancelled");
    assert_eq!(shop.get("/v1/refunds").await.as_array().unwrap().len(), 2);
    assert_eq!(refunds_certified(&shop), 1);
}

#[tokio::test]
async fn a_wallet_restored_from_its_phrase_does_not_send_a_refund_again() {
    let mut shop = Shop::open().await;
    let (_, payment) = sale(&shop).await;
    sale(&shop).await;
    mute(&shop, true);
    let path = refund(&shop, "a", &payment).await;
    eventually(async || (refunds_certified(&shop) == 1).then_some(())).await;

    shop.stop().await;
    shop.lose_outbox();
    mute(&shop, false);
    shop.start().await;
    eventually(async || shop.get(&path).await["confirmed_at"].as_u64()).await;
    assert_eq!(refunds_certified(&shop), 1);
}

/// For `expired` and `partial`, the guide says to refund. The payer's gateway backdates the last unit.
#[tokio::test]
async fn a_backdated_unit_does_not_complete_a_price_whose_rest_is_to_be_refunded() {
    let shop = Shop::funded(1_000).await;
    for is_refunded_first in [true, false] {
        let id = shop.invoice(1).await;
        let in_time = shop.created_at(&id).await;
        let backdate =
            |amount| shop.show(&shop.committee.certify(shop.transfer(&id, amount), in_time));
        backdate(999);
        shop.invoice_once(&id, "status", "expired").await;
        let refund = json!({"payment": shop.payment_of(&id).await});
        if is_refunded_first {
            shop.post("/v1/refunds", &id, refund.clone()).await;
        }
        backdate(1);
        shop.invoice_once(&id, "received", "1000").await;
        shop.post("/v1/refunds", &id, refund).await;

        let invoice = shop.invoice_once(&id, "refunded", "999").await;
        assert_eq!(invoice["exception"], "late", "the shop holds 0.01");
        let page = shop.text(&format!("/pay/{id}")).await;
        assert!(!page.contains("You paid in time"));

        // The whole price, paid in time, is still that.
        backdate(1000);
        shop.invoice_once(&id, "exception", "overlooked").await;
    }
}
