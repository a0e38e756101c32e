//! Payments that the network holds and no feed shows. Nobody who paid in time is told to pay again.

use crate::{
    gateway::{Gateway, key, now},
    shop::{NO_REFERENCE, Shop, eventually, serve},
};
use lantern_client::Client;
use lantern_protocol::{Equivocation, Receipt, Transfer, Undecided};
use serde_json::json;
use std::{sync::atomic::Ordering, time::Duration};

/// Opens an invoice that lasts three seconds, has it paid in time, and stops the service. No feed keeps
/// the receipt.
async fn paid_unseen(shop: &mut Shop) -> (String, Receipt) {
    let (id, receipt) = shop.invoice_paid_in_time(3).await;
    shop.stop().await;
    (id, receipt)
}

#[tokio::test]
async fn an_invoice_stays_open_while_its_payment_may_be_the_missing_one() {
    let mut shop = Shop::open().await;
    let (id, receipt) = paid_unseen(&mut shop).await;
    shop.start().await;
    shop.once("/v1/account", "missing", "1000").await;

    // This one was opened after the loss was seen, so the missing money is not its.
    let later = shop.invoice(1).await;
    shop.invoice_once(&later, "status", "expired").await;

    let invoice = shop.get(&format!("/v1/invoices/{id}")).await;
    assert_eq!(invoice["status"], "open");
    assert_eq!(invoice["hold"], "payment_missing");
    assert_eq!(invoice["payment_link"], json!(null));
    assert_eq!(shop.get("/v1/invoices?held=true").await[0]["id"], id);
    let page = shop.text(&format!("/pay/{id}")).await;
    assert!(
        page.contains("Do not pay again") && page.contains("receipt"),
        "{page}"
    );
    assert!(
        !page.contains("check out again") && !page.to_lowercase().contains("expired"),
        "{page}"
    );

    shop.post("/v1/receipts", "k", json!(receipt)).await;
    let invoice = shop.get(&format!("/v1/invoices/{id}")).await;
    assert_eq!(invoice["status"], "paid");
    assert_eq!([&invoice["exception"], &invoice["hold"]], [&json!(null); 2]);

    // The two invoices may have been decided in one write, in either order.
    let mut events = shop.events().await;
    events.sort_by_key(ToString::to_string);
    assert_eq!(
        events,
        [
            "invoice.expired",
            "invoice.held",
            "invoice.paid",
            "payment.missing"
        ]
    );
}

#[tokio::test]
async fn health_is_not_ok_before_the_books_are_known_to_be_whole() {
    let mut shop = Shop::open().await;
    let is_ok = async |shop: &Shop| (shop.text("/health").await == "ok\n").then_some(());
    eventually(async || is_ok(&shop).await).await;
    shop.stop().await;
    let id = "0".repeat(32);
    let receipt = shop.committee.certify(shop.transfer(&id, 1000), now());

    shop.start().await;
    eventually(async || {
        let health = shop.text("/health").await;
        assert_ne!(health, "ok\n");
        health.contains("missing").then_some(())
    })
    .await;
    shop.post("/v1/receipts", "k", json!(receipt)).await;
    eventually(async || is_ok(&shop).await).await;

    // Nor while it searches for one that was lost as it ran.
    shop.committee.certify(shop.transfer(&id, 1000), now());
    let first = eventually(async || Some(shop.text("/health").await).filter(|it| it != "ok\n"));
    assert!(first.await.contains("not known yet"));
}

/// One instance's read is answered only after a payment has been lost, and after a second instance says `trouble`.
async fn a_late_read_leaves_the_alarm_on(trouble: &str) {
    let mut shop = Shop::keyless().await;
    let is_ok = async |shop: &Shop| (shop.text("/health").await == "ok\n").then_some(());
    shop.stop().await;
    let slow = Gateway::new(shop.committee.clone());
    let client = Client::new(
        shop.committee.network.clone(),
        &[serve(slow.router()).await],
    );
    let client = client.unwrap().with_timeout(Duration::from_secs(600));
    let usual = std::mem::replace(&mut shop.client, client);
    shop.start().await;
    shop.client = usual;
    shop.start().await;
    eventually(async || is_ok(&shop).await).await;
    // By then both have read since the last start, which voids earlier reads.
    shop.reconciled_after(now() + 2500).await;
    slow.holds_reads.send_replace(true);
    // Long enough for the next comparison to begin. If it begins later, the test only shows less.
    tokio::time::sleep(Duration::from_secs(3)).await;

    let lost = shop.transfer(NO_REFERENCE, 1000);
    let receipt = shop.committee.certify(lost, now());
    eventually(async || {
        let health = shop.text("/health").await;
        (health.contains(trouble) || health.contains("missing")).then_some(())
    })
    .await;

    slow.holds_reads.send_replace(false);
    for _ in 0..40 {
        assert_eq!(is_ok(&shop).await, None, "it says ok");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    shop.post("/v1/receipts", "k", json!(receipt)).await;
    eventually(async || is_ok(&shop).await).await;
}

#[tokio::test]
async fn another_instances_late_read_does_not_end_a_search() {
    a_late_read_leaves_the_alarm_on("not known yet").await;
}

#[tokio::test]
async fn another_instances_late_read_does_not_call_a_missing_payment_found() {
    a_late_read_leaves_the_alarm_on("missing").await;
}

#[tokio::test]
async fn new_payments_do_not_stand_in_for_one_that_the_feed_pruned() {
    let mut shop = Shop::open().await;
    let abandoned = shop.invoice(3).await;
    let (id, receipt) = paid_unseen(&mut shop).await;
    for gateway in &shop.gateways {
        gateway.admit_gap();
        gateway.is_busy.store(true, Ordering::Relaxed);
    }
    shop.start().await;
    shop.reconciled_after(now() + 3000).await;

    let invoice = shop.get(&format!("/v1/invoices/{id}")).await;
    assert_eq!(invoice["status"], "open");
    assert!(invoice["hold"].is_string());
    assert_ne!(shop.text("/health").await, "ok\n");

    // Once the books are whole again, what nobody paid expires.
    shop.gateways
        .iter()
        .for_each(|gateway| gateway.is_busy.store(false, Ordering::Relaxed));
    shop.post("/v1/receipts", "k", json!(receipt)).await;
    shop.invoice_once(&id, "status", "paid").await;
    assert_eq!(
        shop.invoice_once(&abandoned, "status", "expired").await["hold"],
        json!(null)
    );
}

#[tokio::test]
async fn late_money_does_not_close_an_invoice_that_was_paid_in_time() {
    let mut shop = Shop::open().await;
    let (id, receipt) = paid_unseen(&mut shop).await;
    // A feed has no order between payers, so a stranger's late dust can come first.
    shop.show(&shop.committee.certify(shop.transfer(&id, 1), now() + 3001));
    shop.show(&receipt);
    tokio::time::sleep(std::time::Duration::from_millis(3100)).await;
    shop.start().await;
    assert_eq!(
        shop.invoice_once(&id, "received", "1001").await["status"],
        "paid"
    );
}

#[tokio::test]
async fn a_payment_made_in_time_is_not_called_late_because_its_receipt_was() {
    let shop = Shop::open().await;
    let id = shop.invoice(900).await;
    let in_time = shop.created_at(&id).await;
    shop.post(&format!("/v1/invoices/{id}/cancel"), "k", json!({}))
        .await;

    let receipt = shop.committee.certify(shop.transfer(&id, 1000), in_time);
    shop.post("/v1/receipts", "k", json!(receipt)).await;
    assert_eq!(
        shop.get(&format!("/v1/invoices/{id}")).await["exception"],
        "overlooked"
    );
    assert_eq!(
        shop.events().await,
        ["invoice.expired", "invoice.overlooked"]
    );

    let page = shop.text(&format!("/pay/{id}")).await;
    assert!(
        page.contains("You paid in time") && !page.contains("check out again"),
        "{page}"
    );
}

#[tokio::test]
async fn old_payments_in_both_the_opening_balance_and_the_feed_hide_no_loss() {
    let mut shop = Shop::open().await;
    shop.stop().await;
    shop.pay(&"0".repeat(32), 5000);
    shop.config.opening_balance = 5000;
    shop.start().await;
    shop.once("/v1/account", "received", "5000").await;
    shop.reconciled_after(now()).await;
    assert_eq!(shop.text("/health").await, "ok\n");

    shop.committee
        .certify(shop.transfer(&"0".repeat(32), 1000), now());
    shop.reconciled_after(now()).await;
    assert_eq!(shop.get("/v1/account").await["missing"], "1000");
}

impl Shop {
    /// Has an invoice paid in time, and shows its receipt only once `interrupt` has been called and a quorum read
    /// has found it overdue. Honest gateways bring old payments after new ones like that.
    async fn assert_paid_through(&mut self, interrupt: impl AsyncFnOnce(&mut Self)) {
        let (id, receipt) = self.invoice_paid_in_time(3).await;
        interrupt(self).await;
        self.become_busy();
        self.reconciled_after(receipt.certificate.header.issued + 3000)
            .await;
        self.show(&receipt);
        let invoice = self.invoice_once(&id, "received", "1000").await;
        assert_eq!(invoice["status"], "paid", "{invoice}");
    }
}

#[tokio::test]
async fn an_invoice_does_not_expire_while_the_feed_catches_up_after_a_restart() {
    Shop::open().await.assert_paid_through(Shop::restart).await;
}

#[tokio::test]
async fn an_invoice_does_not_expire_while_the_feed_catches_up_after_a_broken_connection() {
    let mut shop = Shop::funded(1_000).await;
    shop.linger().await;
    let hang_up = async |shop: &mut Shop| shop.gateways.iter().for_each(|it| it.hang_up());
    shop.assert_paid_through(hang_up).await;
}

/// No break shows yet, and it is the search that brings new payments before the old one.
#[tokio::test]
async fn an_invoice_does_not_expire_while_a_search_catches_up_beside_stalled_feeds() {
    let mut shop = Shop::funded(1_000).await;
    shop.linger().await;
    let stall = async |shop: &mut Shop| shop.gateways.iter().for_each(|it| it.stall());
    shop.assert_paid_through(stall).await;
}

/// Nobody else pays this shop. The operator gives up an old search, just as the guide says.
#[tokio::test]
async fn giving_up_one_payment_does_not_expire_the_invoice_of_another() {
    let mut shop = Shop::open().await;
    shop.committee
        .certify(shop.transfer(NO_REFERENCE, 5000), now());
    shop.once("/v1/account", "missing", "5000").await;
    let (id, receipt) = paid_unseen(&mut shop).await;

    shop.config.opening_balance = 5000;
    shop.start().await;
    shop.invoice_once(&id, "hold", "payment_missing").await;
    shop.show(&receipt);
    shop.invoice_once(&id, "status", "paid").await;
}

#[tokio::test]
async fn one_gateway_cannot_hide_a_deposit_from_a_busy_exchange() {
    let shop = Shop::funded(1_000).await;
    let link = shop
        .post("/v1/deposit-links", "k", json!({"customer": "ada"}))
        .await;
    shop.become_busy();
    for (honest, count) in shop.gateways.iter().zip(1..) {
        let deposit = shop.transfer(link["id"].as_str().unwrap(), 300);
        honest.show(&shop.committee.certify(deposit, now()));
        eventually(async || (shop.count("/v1/payments?customer=ada").await == count).then_some(()))
            .await;
    }
}

/// Four gateways are listed. The first three hide the payment, and admit no gap.
#[tokio::test]
async fn one_honest_gateway_of_four_shows_a_busy_shop_its_payment() {
    let mut shop = Shop::funded(1_000).await;
    let honest = Gateway::new(shop.committee.clone());
    let mut urls = Vec::new();
    for gateway in [0, 1, 0]
        .map(|index| &shop.gateways[index])
        .into_iter()
        .chain([&honest])
    {
        urls.push(serve(gateway.router()).await);
    }
    shop.client = lantern_client::Client::new(shop.committee.network.clone(), &urls).unwrap();
    shop.restart().await;
    shop.linger().await;

    shop.become_busy();
    let (id, receipt) = shop.invoice_paid_in_time(3).await;
    honest.show(&receipt);
    let has_ended = async || {
        let invoice = shop.get(&format!("/v1/invoices/{id}")).await;
        (invoice["status"] != "open").then_some(invoice)
    };
    assert_eq!(
        eventually(has_ended).await["status"],
        "paid",
        "it was paid in time"
    );
}

/// Z194: every gateway hides the payment, and new ones cover the quorum's sum.
#[tokio::test]
async fn an_invoice_does_not_expire_when_every_gateway_hides_its_payment() {
    // A stall of this machine can hold the invoice by luck, so there are ten tries.
    let attempt = async |_| {
        let shop = Shop::funded(1_000).await;
        shop.linger().await;

        shop.become_busy();
        let (id, _) = shop.invoice_paid_in_time(3).await;
        let is_judged = async || {
            let invoice = shop.get(&format!("/v1/invoices/{id}")).await;
            (invoice["status"] != "open" || !invoice["hold"].is_null()).then_some(invoice)
        };
        let invoice = eventually(is_judged).await;
        assert_ne!(invoice["status"], "expired", "it was paid in time");
    };
    futures_util::future::join_all((0..10).map(attempt)).await;
}

#[tokio::test]
async fn a_stored_cursor_that_gateways_refuse_does_not_end_the_feed() {
    let mut shop = Shop::funded(1_000).await;
    shop.stop().await;
    let cursor = "%".repeat(4000);
    shop.execute(&format!("UPDATE totals SET feed_cursor = '{cursor}'"))
        .await;
    shop.start().await;
    eventually(async || (shop.get("/v1/account").await["feed_cursor"] == "1").then_some(())).await;
}

/// The payer has equivocated, so a read does not count its certificate until someone delivers that.
#[tokio::test]
async fn a_receipt_that_no_validator_has_is_delivered_and_not_taken_off_the_opening_balance() {
    let mut shop = Shop::open().await;
    shop.stop().await;
    shop.committee
        .certify(shop.transfer(NO_REFERENCE, 5000), now());
    shop.config.opening_balance = 5000;
    shop.start().await;

    let id = shop.invoice(900).await;
    let transfer = shop.transfer(&id, 1000);
    let sign = |amount| Transfer { amount, ..transfer }.sign(&shop.committee.network, &key(9));
    let (first, second) = (sign(1000), sign(1));
    let proof = Equivocation { first, second };
    shop.committee.undecided.send_replace(vec![Undecided {
        transfer: first,
        proof,
    }]);
    let mute = |is_mute| {
        shop.gateways
            .iter()
            .for_each(|it| _ = it.is_mute.send_replace(is_mute))
    };
    mute(true);
    shop.show(&shop.committee.certify(transfer, now()));
    shop.invoice_once(&id, "status", "paid").await;
    shop.linger().await;
    assert_eq!(shop.get("/v1/account").await["counted_twice"], "0");

    mute(false);
    eventually(async || shop.committee.undecided.borrow().is_empty().then_some(())).await;
    shop.linger().await;
    assert_eq!(shop.get("/v1/account").await["missing"], "0");
    assert_eq!(shop.get("/v1/treasury").await["balance"], "6000");
}

impl Shop {
    /// A shop that was paid 50.00 before it opened, and the receipt of that, which no feed has shown yet.
    pub async fn with_an_opening_balance() -> (Self, Receipt) {
        let mut shop = Self::open().await;
        shop.stop().await;
        let old = (shop.committee).certify(shop.transfer(NO_REFERENCE, 5000), now());
        shop.config.opening_balance = 5000;
        shop.start().await;
        shop.linger().await;
        (shop, old)
    }
}

/// Each payment is shown just after a quorum read, and the answers are asked for before the next.
#[tokio::test]
async fn an_old_payment_is_never_counted_twice_and_a_new_one_counts_at_once() {
    let (shop, old) = Shop::with_an_opening_balance().await;
    let assert_holds = async |received: &str, balance: i64| {
        shop.once("/v1/account", "received", received).await;
        let began = now();
        let shown = shop.get("/v1/treasury").await["balance"].clone();
        let shown: i64 = shown.as_str().unwrap().parse().unwrap();
        // If this machine stalls, the view gives up its read, and leaves out the latest payments.
        let has_given_up = now() - began >= 2_000 && shown < balance;
        assert!(shown == balance || has_given_up, "it shows {shown}");
        let stated: i64 = shop.statement().await.iter().map(|(_, units)| units).sum();
        assert_eq!(stated, balance);
    };
    shop.pay(NO_REFERENCE, 300);
    assert_holds("300", 5300).await;

    shop.show(&old);
    let too_much = shop.withdraw("too much", 8000).await;
    assert_holds("5300", 5300).await;
    shop.once(&too_much, "status", "awaiting_funds").await;
}

#[tokio::test]
async fn an_old_payment_is_not_counted_twice_while_no_quorum_answers() {
    let (mut shop, old) = Shop::with_an_opening_balance().await;
    shop.pay(NO_REFERENCE, 300);
    shop.linger().await;
    shop.show(&old);
    shop.once("/v1/account", "received", "5300").await;
    shop.client = Client::new(shop.client.network().clone(), &["http://127.0.0.1:1"]).unwrap();
    shop.restart().await;
    assert_eq!(shop.get("/v1/treasury").await["balance"], "5300");
}

/// The feed has shown all of the opening balance. That sum must not pass for the payment that is unseen.
#[tokio::test]
async fn a_new_opening_balance_does_not_expire_an_invoice_that_was_paid() {
    let (mut shop, old) = Shop::with_an_opening_balance().await;
    shop.show(&old);
    shop.once("/v1/account", "counted_twice", "5000").await;
    (shop.committee).certify(shop.transfer(NO_REFERENCE, 7), now());
    let (id, receipt) = paid_unseen(&mut shop).await;

    shop.config.opening_balance = 5007;
    shop.start().await;
    let path = format!("/v1/invoices/{id}");
    let is_overdue = |it: &serde_json::Value| it["status"] != "open" || !it["hold"].is_null();
    let invoice = eventually(async || Some(shop.get(&path).await).filter(is_overdue)).await;
    assert_eq!(invoice["status"], "open");
    shop.show(&receipt);
    shop.invoice_once(&id, "status", "paid").await;
}

/// As that, but the books have forgotten that sum. The send log brings back the old payment.
#[tokio::test]
async fn a_backup_from_before_the_feed_showed_the_opening_balance_expires_no_paid_invoice() {
    let (mut shop, old) = Shop::with_an_opening_balance().await;
    let backup = shop.back_up().await;
    shop.show(&old);
    shop.once("/v1/account", "counted_twice", "5000").await;
    let (id, receipt) = paid_unseen(&mut shop).await;

    // It must be overdue at the first read.
    tokio::time::sleep(Duration::from_secs(3)).await;
    shop.go_back_to(backup).await;
    shop.start().await;
    let path = format!("/v1/invoices/{id}");
    let is_overdue = |it: &serde_json::Value| it["status"] != "open" || !it["hold"].is_null();
    let invoice = eventually(async || Some(shop.get(&path).await).filter(is_overdue)).await;
    assert_eq!(invoice["status"], "open");
    shop.show(&receipt);
    shop.invoice_once(&id, "status", "paid").await;
    shop.once("/v1/account", "missing", "0").await;
    assert_eq!(shop.get("/v1/treasury").await["balance"], "6000");
}

/// A feed shows a payment from before the shop opened only while a new one is missing.
#[tokio::test]
async fn an_old_payment_does_not_stand_in_for_a_missing_one() {
    let mut shop = Shop::open().await;
    shop.stop().await;
    let old = (shop.committee).certify(shop.transfer(NO_REFERENCE, 5000), now() - 1);
    shop.config.opening_balance = 5000;
    shop.config.opened_at = Some(now());
    shop.start().await;
    let (id, _) = paid_unseen(&mut shop).await;
    shop.show(&old);
    shop.start().await;
    shop.once("/v1/account", "received", "5000").await;

    let path = format!("/v1/invoices/{id}");
    let is_overdue = |it: &serde_json::Value| it["status"] != "open" || !it["hold"].is_null();
    let invoice = eventually(async || Some(shop.get(&path).await).filter(is_overdue)).await;
    // A slow machine may have held it before the old payment came.
    if invoice["status"] == "open" {
        shop.linger().await;
    }
    let status = &shop.get(&path).await["status"];
    assert_eq!(status, "open", "an invoice that was paid in time expired");
}

impl Shop {
    /// A shop whose `opened_at` is `lead` after the date of an old payment of 10.00, and the receipt of that, which no
    /// feed has shown yet. The other 40.00 of its opening balance are never shown.
    async fn opened_after_a_payment(lead: i64) -> (Self, Receipt) {
        let mut shop = Self::open().await;
        shop.stop().await;
        let date = now() - 1_000;
        let [_, old] = [4000, 1000]
            .map(|amount| (shop.committee).certify(shop.transfer(NO_REFERENCE, amount), date));
        shop.config.opening_balance = 5000;
        shop.config.opened_at = date.checked_add_signed(lead);
        shop.start().await;
        (shop, old)
    }

    /// Opens an invoice that nobody pays. Then 20.00 that name no invoice come during a restart, dated `issued`.
    async fn unpaid_beside_a_top_up(&mut self, issued: u64) -> String {
        // With no read, it cannot expire before the restart, however slow the machine is.
        self.hold_all_reads(true);
        let id = self.invoice(3).await;
        self.stop().await;
        let top_up = (self.committee).certify(self.transfer(NO_REFERENCE, 2000), issued);
        self.show(&top_up);
        self.hold_all_reads(false);
        self.start().await;
        id
    }

    pub fn hold_all_reads(&self, holds: bool) {
        for gateway in &self.gateways {
            gateway.holds_reads.send_replace(holds);
        }
    }

    /// The invoice's status after a round that found it overdue, with `received` in the books.
    async fn status_when_overdue(&self, id: &str, received: &str) -> serde_json::Value {
        self.once("/v1/account", "received", received).await;
        let overdue = self.created_at(id).await + 3000;
        self.reconciled_after(now().max(overdue)).await;
        self.get(&format!("/v1/invoices/{id}")).await["status"].take()
    }

    async fn assert_held(&self, id: &str, received: &str) {
        let status = self.status_when_overdue(id, received).await;
        assert_eq!(status, "open", "an invoice that was paid in time expired");
    }
}

/// The two payments are equal, so no sum shows anything. The old one comes back from the send log, after a restore.
#[tokio::test]
async fn an_old_payment_does_not_stand_in_for_a_missing_one_of_the_same_amount_after_a_restore() {
    let (mut shop, old) = Shop::opened_after_a_payment(1).await;
    let backup = shop.back_up().await;
    let (id, receipt) = paid_unseen(&mut shop).await;
    shop.show(&old);
    shop.start().await;
    shop.once("/v1/account", "received", "1000").await;
    shop.go_back_to(backup).await;
    shop.start().await;
    shop.assert_held(&id, "1000").await;

    shop.post("/v1/receipts", "k", json!(receipt)).await;
    shop.invoice_once(&id, "status", "paid").await;
    shop.once("/v1/account", "counted_twice", "1000").await;
}

#[tokio::test]
async fn an_old_payment_and_a_new_one_that_name_no_invoice_let_an_unpaid_one_expire() {
    let (mut shop, old) = Shop::opened_after_a_payment(1).await;
    let id = shop.invoice(3).await;
    shop.stop().await;
    shop.show(&old);
    shop.pay(NO_REFERENCE, 2000);
    shop.start().await;
    shop.invoice_once(&id, "status", "expired").await;
    eventually(async || (shop.text("/health").await == "ok\n").then_some(())).await;
}

/// The clock was an hour ahead at `init`, so every new payment is dated before `opened_at`.
#[tokio::test]
async fn a_wrong_opening_time_calls_nothing_missing_and_leaves_no_doubt() {
    let (mut shop, _) = Shop::opened_after_a_payment(3_600_000).await;
    shop.pay(NO_REFERENCE, 2000);
    shop.once("/v1/account", "received", "2000").await;
    shop.linger().await;
    eventually(async || (shop.get("/v1/account").await["doubted_at"].is_null()).then_some(()))
        .await;

    let [unpaid, paid] = [shop.invoice(3).await, shop.invoice(900).await];
    shop.stop().await;
    shop.pay(&paid, 1000);
    shop.start().await;
    shop.invoice_once(&unpaid, "status", "expired").await;
    eventually(async || (shop.text("/health").await == "ok\n").then_some(())).await;
    assert_eq!(shop.get("/v1/account").await["counted_twice"], "0");
}

/// Z258. The service's clock is behind `opened_at`, whichever of the two is wrong. The old payment is truly old.
#[tokio::test]
async fn an_opening_time_that_is_yet_to_come_expires_no_paid_invoice() {
    let (mut shop, old) = Shop::opened_after_a_payment(3_600_000).await;
    // With no read, it cannot expire before the restart, however slow the machine is.
    shop.hold_all_reads(true);
    let (id, receipt) = paid_unseen(&mut shop).await;
    shop.show(&old);
    shop.hold_all_reads(false);
    shop.start().await;
    shop.assert_held(&id, "1000").await;

    shop.post("/v1/receipts", "k", json!(receipt)).await;
    shop.invoice_once(&id, "status", "paid").await;
}

/// Z244: the clock was an hour ahead at `init`, and has been put right. A top-up comes while the service
/// is stopped.
#[tokio::test]
async fn an_opening_time_that_is_yet_to_come_holds_no_unpaid_invoice() {
    let (mut shop, _) = Shop::opened_after_a_payment(3_600_000).await;
    let id = shop.unpaid_beside_a_top_up(now()).await;
    let status = shop.status_when_overdue(&id, "2000").await;
    assert_eq!(status, "expired", "an unpaid invoice is held");
}

/// Z244: as that, but the service returns only when `opened_at` has passed.
#[tokio::test]
async fn an_opening_time_that_has_passed_while_the_service_was_down_holds_no_unpaid_invoice() {
    let (mut shop, _) = Shop::opened_after_a_payment(1).await;
    let date = shop.config.opened_at.unwrap() - 1;
    let id = shop.unpaid_beside_a_top_up(date).await;
    let status = shop.status_when_overdue(&id, "2000").await;
    assert_eq!(status, "expired", "an unpaid invoice is held");
}

#[tokio::test]
async fn cancelling_an_invoice_that_a_wrong_opening_time_holds_ends_the_doubt() {
    let (mut shop, _) = Shop::opened_after_a_payment(1).await;
    let date = shop.config.opened_at.unwrap() - 1;
    let id = shop.unpaid_beside_a_top_up(date).await;
    shop.once("/v1/account", "received", "2000").await;
    let cancel = format!("/v1/invoices/{id}/cancel");
    shop.insist(&cancel, "k", json!({})).await;
    eventually(async || (shop.get("/v1/account").await["doubted_at"].is_null()).then_some(()))
        .await;
}

/// Z170: `init` sets `opened_at` a minute back, and the old payment is from that minute.
#[tokio::test]
async fn a_payment_from_just_before_the_opening_does_not_stand_in_for_a_missing_one() {
    let (mut shop, old) = Shop::opened_after_a_payment(-59_000).await;
    let (id, _) = paid_unseen(&mut shop).await;
    shop.show(&old);
    shop.start().await;
    // A round that began before the old payment came may hold it.
    shop.once("/v1/account", "received", "1000").await;
    shop.linger().await;
    shop.assert_held(&id, "1000").await;
}
