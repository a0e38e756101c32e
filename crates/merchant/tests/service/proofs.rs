//! An invoice expires only on proof that it was not paid, and a shop that never pauses still gets its proofs.

use crate::{
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, eventually},
};
use lantern_protocol::{Equivocation, Receipt, Transfer, Undecided};
use serde_json::Value;
use std::sync::atomic::Ordering::Relaxed;

impl Shop {
    /// From now on, a payment is in flight at each read, and another comes just after it.
    fn never_pause(&self, is_so: bool) {
        for gateway in &self.gateways {
            gateway.is_busy.store(is_so, Relaxed);
            gateway.is_behind.store(is_so, Relaxed);
        }
    }

    /// An invoice that is paid in time, and the receipt, which no feed shows. No read ends in between.
    async fn invoice_paid_in_secret(&self) -> (String, Receipt) {
        self.hold_all_reads(true);
        let (id, receipt) = self.invoice_paid_in_time(1).await;
        (id, receipt)
    }

    /// The invoice, once it is held or closed.
    pub async fn verdict(&self, id: &str) -> Value {
        self.hold_all_reads(false);
        let path = format!("/v1/invoices/{id}");
        let is_judged = |it: &Value| it["status"] != "open" || !it["hold"].is_null();
        eventually(async || Some(self.get(&path).await).filter(is_judged)).await
    }

    /// Validators accept the loss of a payment, and its payer uses the slot to pay someone else.
    fn spend_again(&self, lost: Transfer) {
        let recipient = key(8).address();
        let rival = Transfer { recipient, ..lost };
        (self.committee.ledger).send_modify(|it| _ = it.insert(lost.slot(), rival));
        self.committee.places.lock().unwrap().restart();
    }

    /// Has a customer who equivocated pay 10.00 for `reference`. Reads leave that out, and are flagged.
    fn freeze(&self, reference: &str) -> Transfer {
        let transfer = self.transfer(reference, 1000);
        let sign = |amount| Transfer { amount, ..transfer }.sign(&self.committee.network, &key(9));
        let (first, second) = (sign(1000), sign(1));
        let proof = Equivocation { first, second };
        let undecided = Undecided {
            transfer: first,
            proof,
        };
        self.committee.undecided.send_replace(vec![undecided]);
        transfer
    }
}

#[tokio::test]
async fn a_shop_that_never_pauses_expires_unpaid_invoices_and_reports_just_what_is_hidden() {
    let (mut shop, _) = Shop::with_an_opening_balance().await;
    shop.never_pause(true);
    let unpaid = shop.invoice(3).await;
    shop.restart().await;
    shop.invoice_once(&unpaid, "status", "expired").await;

    let (paid, receipt) = shop.invoice_paid_in_secret().await;
    assert_eq!(shop.verdict(&paid).await["hold"], "payment_missing");
    assert_eq!(shop.get("/v1/account").await["missing"], "1000");
    let later = shop.invoice(1).await;
    shop.invoice_once(&later, "status", "expired").await;

    shop.show(&receipt);
    shop.invoice_once(&paid, "status", "paid").await;
    shop.once("/v1/account", "missing", "0").await;
}

#[tokio::test]
async fn a_missing_payment_that_is_found_does_not_cover_one_that_is_hidden_at_that_moment() {
    let shop = Shop::open().await;
    let lost = (shop.committee).certify(shop.transfer(NO_REFERENCE, 1000), now());
    shop.once("/v1/account", "missing", "1000").await;

    let (paid, receipt) = shop.invoice_paid_in_secret().await;
    shop.show(&lost);
    shop.once("/v1/account", "received", "1000").await;
    assert_eq!(shop.verdict(&paid).await["status"], "open");
    shop.show(&receipt);
    shop.invoice_once(&paid, "status", "paid").await;
}

#[tokio::test]
async fn a_frozen_customers_payment_holds_no_other_invoice_and_covers_none() {
    let shop = Shop::open().await;
    // No gateway delivers its receipt.
    for gateway in &shop.gateways {
        gateway.is_mute.send_replace(true);
    }
    shop.show(&shop.committee.certify(shop.freeze(NO_REFERENCE), now()));
    shop.never_pause(true);
    let unpaid = shop.invoice(1).await;
    shop.invoice_once(&unpaid, "status", "expired").await;

    let (paid, _) = shop.invoice_paid_in_secret().await;
    assert_eq!(shop.verdict(&paid).await["hold"], "payment_missing");
}

#[tokio::test]
async fn an_invoice_whose_own_payment_is_undecided_is_held_alone() {
    let shop = Shop::open().await;
    shop.hold_all_reads(true);
    shop.committee.defers_reads.send_replace(true);
    let [contested, unpaid] = [shop.invoice(1).await, shop.invoice(1).await];
    let in_time = shop.created_at(&contested).await;
    let receipt = shop.committee.certify(shop.freeze(&contested), in_time);
    shop.committee.defers_reads.send_replace(false);

    assert_eq!(shop.verdict(&contested).await["hold"], "unreconciled");
    shop.invoice_once(&unpaid, "status", "expired").await;
    shop.show(&receipt);
    shop.invoice_once(&contested, "status", "paid").await;
}

#[tokio::test]
async fn an_invoice_is_held_while_no_gateway_says_which_payments_a_read_counted() {
    let shop = Shop::open().await;
    let set_old = |gateway: usize, is_old| shop.gateways[gateway].is_old.store(is_old, Relaxed);
    set_old(0, true);
    set_old(1, true);
    shop.never_pause(true);
    shop.linger().await;
    let first = shop.invoice(1).await;
    assert_eq!(shop.verdict(&first).await["status"], "open");
    shop.never_pause(false);
    shop.linger().await;
    assert_eq!(shop.verdict(&first).await["status"], "open");

    // One gateway that says is enough.
    shop.never_pause(true);
    set_old(1, false);
    shop.invoice_once(&first, "status", "expired").await;
    let second = shop.invoice(1).await;
    shop.invoice_once(&second, "status", "expired").await;
}

/// The shop's marks are worth nothing then, so it cannot tell the old payment from a new one.
#[tokio::test]
async fn an_old_payment_covers_nothing_after_every_validator_has_restarted() {
    let (mut shop, old) = Shop::with_an_opening_balance().await;
    let (paid, receipt) = shop.invoice_paid_in_secret().await;
    shop.stop().await;
    shop.committee.places.lock().unwrap().restart();
    shop.show(&old);
    shop.start().await;
    shop.once("/v1/account", "received", "5000").await;
    assert_eq!(shop.verdict(&paid).await["status"], "open");
    shop.show(&receipt);
    shop.invoice_once(&paid, "status", "paid").await;

    shop.pay(NO_REFERENCE, 2000);
    let unpaid = shop.invoice(1).await;
    shop.invoice_once(&unpaid, "status", "expired").await;
}

#[tokio::test]
async fn a_payment_that_was_given_up_covers_nothing_when_it_comes_after_all() {
    let mut shop = Shop::open().await;
    let (given_up, late) = shop.invoice_paid_in_secret().await;
    assert_eq!(shop.verdict(&given_up).await["hold"], "payment_missing");
    shop.config.opening_balance = 1000;
    shop.restart().await;
    shop.invoice_once(&given_up, "status", "expired").await;

    let (paid, receipt) = shop.invoice_paid_in_secret().await;
    shop.show(&late);
    shop.once("/v1/account", "received", "1000").await;
    assert_eq!(shop.verdict(&paid).await["status"], "open");
    shop.show(&receipt);
    shop.invoice_once(&paid, "status", "paid").await;
    shop.once("/v1/account", "counted_twice", "1000").await;
}

/// No list names it, since the customer's opening of a new lane may have been certified instead.
#[tokio::test]
async fn a_thawed_customers_blocked_payment_counts_in_the_balance_and_is_delivered() {
    let (shop, _) = Shop::with_an_opening_balance().await;
    shop.committee.are_blocked.store(true, Relaxed);
    let mute = |is_mute| {
        shop.gateways
            .iter()
            .for_each(|it| _ = it.is_mute.send_replace(is_mute))
    };
    mute(true);
    let [paid, unpaid] = [shop.invoice(900).await, shop.invoice(1).await];
    shop.show(&shop.committee.certify(shop.freeze(&paid), now()));
    shop.invoice_once(&paid, "status", "paid").await;
    shop.invoice_once(&unpaid, "status", "expired").await;
    shop.once("/v1/treasury", "balance", "6000").await;
    assert_eq!(shop.get("/v1/account").await["counted_twice"], "0");

    mute(false);
    eventually(async || shop.committee.undecided.borrow().is_empty().then_some(())).await;
}

#[tokio::test]
async fn a_slow_feed_does_not_put_later_invoices_in_doubt_while_money_is_missing() {
    let shop = Shop::open().await;
    (shop.committee).certify(shop.transfer(NO_REFERENCE, 1000), now());
    shop.once("/v1/account", "missing", "1000").await;
    shop.linger().await;

    let later = shop.invoice(6).await;
    let slow = (shop.committee).certify(shop.transfer(NO_REFERENCE, 300), now());
    let is_searching = async || {
        shop.text("/health")
            .await
            .contains("not known yet")
            .then_some(())
    };
    eventually(is_searching).await;
    shop.show(&slow);
    assert_eq!(shop.verdict(&later).await["status"], "expired");
}

/// An overdue invoice whose payment is blocked, and its receipt. Beside it are two unpaid ones, of 10.00 and 10.01.
async fn with_a_blocked_payment(shop: &Shop) -> ([String; 3], Receipt) {
    shop.committee.are_blocked.store(true, Relaxed);
    shop.committee.defers_reads.send_replace(true);
    let [id, unpaid] = [shop.invoice(1).await, shop.invoice(1).await];
    let terms = serde_json::json!({"amount": "1001", "expires_in": 1});
    let dearer = shop.post("/v1/invoices", "k", terms).await;
    let receipt = (shop.committee).certify(shop.freeze(&id), shop.created_at(&id).await);
    shop.committee.defers_reads.send_replace(false);
    ([id, unpaid, dearer["id"].as_str().unwrap().into()], receipt)
}

/// U15. A liar says that its list lacks the whole supply.
#[tokio::test]
async fn a_blocked_payment_whose_receipt_is_withheld_holds_its_invoice() {
    let shop = Shop::open().await;
    shop.committee.liars_unlisted.send_replace(u64::MAX);
    let ([id, unpaid, _], receipt) = with_a_blocked_payment(&shop).await;
    assert_eq!(shop.verdict(&id).await["hold"], "unreconciled");
    assert_eq!(shop.verdict(&unpaid).await["status"], "expired");
    shop.show(&receipt);
    shop.invoice_once(&id, "status", "paid").await;
}

#[tokio::test]
async fn a_blocked_payment_that_no_gateway_names_holds_each_invoice_that_it_could_pay() {
    let shop = Shop::open().await;
    shop.linger().await;
    shop.gateways
        .iter()
        .for_each(|it| it.is_old.store(true, Relaxed));
    let ([id, unpaid, dearer], _) = with_a_blocked_payment(&shop).await;
    for held in [&id, &unpaid] {
        assert_eq!(shop.verdict(held).await["hold"], "unreconciled");
    }
    shop.invoice_once(&dearer, "status", "expired").await;

    shop.gateways[1].is_old.store(false, Relaxed);
    shop.invoice_once(&unpaid, "status", "expired").await;
    assert_eq!(shop.verdict(&id).await["status"], "open");
}

/// Z4221.
#[tokio::test]
async fn a_payment_that_settles_between_a_read_and_its_list_is_not_passed_over() {
    let mut shop = Shop::keyless().await;
    shop.committee.defers_reads.send_replace(true);
    let id = shop.invoice(1).await;
    let opened = shop.created_at(&id).await;
    shop.committee.certify(shop.freeze(&id), opened);
    shop.stop().await;
    shop.committee.defers_reads.send_replace(false);
    eventually(async || (now() > opened + 2_000).then_some(())).await;

    shop.hold_all_reads(true);
    let reads = || shop.committee.places.lock().unwrap().reads();
    let before = reads();
    shop.start().await;
    let reads = || shop.committee.places.lock().unwrap().reads();
    eventually(async || (reads() > before).then_some(())).await;
    shop.committee.undecided.send_replace(Vec::new());
    assert_eq!(shop.verdict(&id).await["hold"], "payment_missing");
}

/// Z4221 is open. Gateways take their lists from a voter that has settled the payment, and their reads from others.
#[tokio::test]
#[should_panic(expected = "an invoice that was paid in time expired")]
async fn a_payment_that_one_cut_off_voter_has_settled_holds_its_invoice() {
    let shop = Shop::keyless().await;
    (shop.committee.lists_are_ahead).store(true, std::sync::atomic::Ordering::Relaxed);
    shop.committee.defers_reads.send_replace(true);
    let id = shop.invoice(1).await;
    (shop.committee).certify(shop.freeze(&id), shop.created_at(&id).await);
    shop.committee.defers_reads.send_replace(false);
    let status = &shop.verdict(&id).await["status"];
    assert_eq!(status, "open", "an invoice that was paid in time expired");
}

/// Z4221. The payment settles as the first list is made, after the cancellation's read has left it out.
#[tokio::test]
async fn a_cancellation_is_not_called_unpaid_by_one_flagged_read() {
    let mut shop = Shop::funded(10_000).await;
    shop.config.refund_late = true;
    shop.restart().await;
    shop.linger().await;
    let id = shop.invoice(900).await;
    let in_time = shop.created_at(&id).await;
    let reads = || shop.committee.places.lock().unwrap().reads();

    // Once the usual round is held up, only the cancellation makes a read.
    shop.hold_all_reads(true);
    let before = reads();
    eventually(async || (reads() > before).then_some(())).await;
    let transfer = shop.freeze(&id);
    shop.committee.certify(transfer, in_time);
    let (before, path) = (reads(), format!("/v1/invoices/{id}/cancel"));
    let settle = async {
        eventually(async || (reads() > before).then_some(())).await;
        shop.committee.undecided.send_replace(Vec::new());
        shop.hold_all_reads(false);
    };
    tokio::join!(shop.insist(&path, "k", serde_json::json!({})), settle);
    shop.linger().await;
    let log = std::fs::read_to_string(shop.send_log("a").join("entries-0000000000")).unwrap();
    let is_marked = |mark| log.contains(&format!(r#""cancelled {id}":{mark}"#));
    assert_eq!([is_marked(1), is_marked(2)], [true, false]);
}

/// A deposit of 50.00 is hidden, while a feed shows the opening balance's 50.00. Gives the deposit's receipt.
async fn with_a_covered_deposit(validators_restart: bool) -> (Shop, Receipt) {
    let (mut shop, old) = Shop::with_an_opening_balance().await;
    let customer = serde_json::json!({"customer": "alice"});
    let link = shop.insist("/v1/deposit-links", "k", customer).await;
    shop.stop().await;
    let deposit = shop.transfer(link["id"].as_str().unwrap(), 5000);
    let deposit = shop.committee.certify(deposit, now());
    if validators_restart {
        shop.committee.places.lock().unwrap().restart();
    }
    shop.show(&old);
    shop.start().await;
    shop.once("/v1/account", "received", "5000").await;
    shop.linger().await;
    (shop, deposit)
}

/// Z170.
#[tokio::test]
async fn an_old_payment_does_not_stand_in_for_a_hidden_deposit() {
    let account = with_a_covered_deposit(false)
        .await
        .0
        .get("/v1/account")
        .await;
    assert_eq!(
        [&account["missing"], &account["may_be_missing"]],
        ["5000", "0"]
    );
}

/// The doubt outlasts a restart, and ends when the deposit is found, or is given up.
#[tokio::test]
async fn an_old_payment_that_validators_cannot_place_does_not_stand_in_for_a_hidden_deposit() {
    let play = async |is_found: bool| {
        let (mut shop, deposit) = with_a_covered_deposit(true).await;
        shop.restart().await;
        shop.linger().await;
        assert_eq!(shop.get("/v1/account").await["may_be_missing"], "5000");
        shop.says_once("/health", "may be covering").await;
        let unpaid = shop.invoice(1).await;
        shop.invoice_once(&unpaid, "status", "expired").await;

        if is_found {
            shop.show(&deposit);
        } else {
            shop.stop().await;
            shop.config.opening_balance += 5000;
            shop.pay(NO_REFERENCE, 700);
            shop.start().await;
        }
        shop.linger().await;
        shop.says_once("/health", "ok\n").await;
        assert_eq!(shop.get("/v1/account").await["may_be_missing"], "0");
    };
    tokio::join!(play(true), play(false));
}

/// Z4330.
#[tokio::test]
async fn one_unit_that_validators_cannot_place_puts_no_later_deposit_in_doubt() {
    let (mut shop, _) = Shop::with_an_opening_balance().await;
    let customer = serde_json::json!({"customer": "alice"});
    let link = shop.insist("/v1/deposit-links", "k", customer).await;
    let link = link["id"].as_str().unwrap();
    for (reference, amount, received) in [(NO_REFERENCE, 1, "1"), (link, 4000, "4001")] {
        shop.stop().await;
        shop.pay(reference, amount);
        shop.committee.places.lock().unwrap().restart();
        shop.start().await;
        shop.once("/v1/account", "received", received).await;
        shop.linger().await;
        assert_eq!(shop.get("/v1/account").await["may_be_missing"], "1");
    }
}

/// Z7623.
#[tokio::test]
async fn a_deposit_that_waits_for_the_screen_raises_no_doubt() {
    use crate::screen::{Screen, Word};
    let (mut shop, _) = Shop::with_an_opening_balance().await;
    let link = shop.link_of("ada").await;
    shop.stop().await;
    shop.pay(link["id"].as_str().unwrap(), 4000);
    shop.committee.places.lock().unwrap().restart();
    let screen = Screen::new(&[(4000, Word::Fail)]).await;
    shop.restart_with(Some(&screen)).await;
    shop.once("/v1/account", "received", "4000").await;
    shop.linger().await;
    assert_eq!(shop.get("/v1/account").await["may_be_missing"], "0");
}

#[tokio::test]
async fn what_is_paid_between_init_and_the_first_start_raises_no_doubt() {
    let (mut shop, _) = Shop::with_an_opening_balance().await;
    shop.go_back_to(shop.new_database().await).await;
    shop.lose_outbox();
    shop.pay(NO_REFERENCE, 700);
    shop.start().await;
    shop.once("/v1/account", "received", "700").await;
    shop.linger().await;
    assert_eq!(shop.get("/v1/account").await["may_be_missing"], "0");
}

/// The ledger loses a payment of `amount` for good, and then an invoice for 10.00 is paid, which no feed shows.
async fn assert_held_after_a_loss(amount: u64, is_running: bool) {
    let shop = Shop::funded(1_000).await;
    let lost = *shop.pay(NO_REFERENCE, amount).transfer();
    shop.once("/v1/account", "received", &(1_000 + amount).to_string())
        .await;
    shop.linger().await;
    shop.committee.defers_reads.send_replace(!is_running);
    shop.committee
        .ledger
        .send_modify(|it| _ = it.remove(&lost.slot()));
    shop.committee.places.lock().unwrap().restart();
    if is_running {
        shop.says_once("/health", "The ledger lacks").await;
        shop.linger().await;
    }
    let (id, receipt) = shop.invoice_paid_in_secret().await;
    assert_eq!(
        shop.verdict(&id).await["status"],
        "open",
        "a lost payment covered a new one"
    );
    shop.show(&receipt);
    shop.invoice_once(&id, "status", "paid").await;

    let unpaid = shop.invoice(1).await;
    shop.invoice_once(&unpaid, "status", "expired").await;
    shop.says_once("/health", "The ledger lacks").await;
    shop.committee.certify(lost, now());
    shop.says_once("/health", "ok\n").await;
}

/// Z2142.
#[tokio::test]
async fn a_payment_that_the_ledger_has_lost_covers_no_new_one() {
    tokio::join!(
        assert_held_after_a_loss(5_000, false),
        assert_held_after_a_loss(1_000, true)
    );
}

#[tokio::test]
async fn a_loss_that_no_read_has_shown_covers_no_new_payment() {
    assert_held_after_a_loss(1_000, false).await;
}

/// Z2280.
#[tokio::test]
async fn a_lost_payment_whose_slot_is_spent_again_holds_no_later_invoice_and_covers_none() {
    let mut shop = Shop::funded(1_000).await;
    let lost = *shop.pay(NO_REFERENCE, 1_000).transfer();
    shop.once("/v1/account", "received", "2000").await;
    shop.linger().await;
    shop.stop().await;
    shop.spend_again(lost);
    shop.start().await;

    let unpaid = shop.invoice(1).await;
    shop.invoice_once(&unpaid, "status", "expired").await;
    shop.says_once("/health", "The ledger lacks").await;
    let (paid, _) = shop.invoice_paid_in_secret().await;
    assert_eq!(shop.verdict(&paid).await["hold"], "payment_missing");
}

/// This much of Z2142 is open.
#[tokio::test]
#[should_panic(expected = "a lost payment covered a new one")]
async fn a_loss_that_no_read_has_shown_covers_no_new_payment_though_its_slot_is_spent_again() {
    let shop = Shop::funded(1_000).await;
    let lost = *shop.pay(NO_REFERENCE, 1_000).transfer();
    shop.once("/v1/account", "received", "2000").await;
    shop.linger().await;
    shop.committee.defers_reads.send_replace(true);
    shop.spend_again(lost);
    let (id, _) = shop.invoice_paid_in_secret().await;
    let status = &shop.verdict(&id).await["status"];
    assert_eq!(status, "open", "a lost payment covered a new one");
}
