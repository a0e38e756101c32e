//! Send logs are copied back in any order, and a payout's story may be split between two. It ends the same.

use crate::{
    amnesia::indexer,
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, TABLES, eventually, path_of},
};
use lantern_client::Client;
use lantern_merchant::{Scope, records::Amount};
use lantern_protocol::Transfer;
use serde_json::json;
use std::time::Duration;
use tokio::time::sleep;

const EITHER_ORDER: [[&str; 2]; 2] = [["a", "b"], ["b", "a"]];

const AWAY: &str = "../away";

impl Shop {
    async fn hand_over_to(&mut self, instance: &str) {
        self.stop().await;
        self.start_as(instance).await;
    }

    /// Stops everything, and moves the log of `instance` to where no other looks, as if to its own machine.
    async fn leave(&mut self, instance: &str) {
        self.stop().await;
        std::fs::rename(self.send_log(instance), self.send_log(AWAY)).unwrap();
    }

    /// Restores `backup`, and starts the instances in `order`.
    async fn replay(&mut self, backup: String, order: [&str; 2]) {
        self.go_back_to(backup).await;
        for instance in order {
            self.start_as(instance).await;
        }
    }

    /// Has a slot taken from elsewhere, by a transfer that leaves too little for any payout.
    fn beat(&self, sequence: u64) {
        let by_hand = Transfer {
            sender: self.config.account,
            sequence,
            recipient: key(7).address(),
            amount: 900,
            reference: Default::default(),
        };
        self.committee.certify(by_hand, now());
        self.committee.holds_transfers.send_replace(false);
    }

    /// Funds the account, and checks that only a new payout is sent.
    pub async fn assert_nothing_waits(&self) {
        self.pay(NO_REFERENCE, 10_000);
        let before = self.sent();
        self.paid("new", 100).await;
        assert_eq!(
            self.sent()[before.len()..],
            [100],
            "a cancelled payout was sent"
        );
    }
}

#[tokio::test]
async fn a_refund_may_come_back_before_its_invoice() {
    for order in EITHER_ORDER {
        let mut shop = Shop::funded(10_000).await;
        shop.config.limits.per_payout = Some(Amount(100));
        let finance = shop.add_key("finance", &[Scope::Approve]).await;
        shop.hand_over_to("b").await;
        let backup = shop.back_up().await;

        let id = shop.invoice(900).await;
        shop.pay(&id, 1000);
        let refund = json!({"payment": shop.payment_of(&id).await});
        let refund = path_of(&shop.insist("/v1/refunds", "k", refund).await);
        shop.hand_over_to("a").await;
        shop.committee.holds_transfers.send_replace(true);
        shop.treasury_once("signing").await;
        shop.post_as(&finance, &format!("{refund}/approve"), "k", json!({}))
            .await;
        shop.once(&refund, "status", "signed").await;

        shop.replay(backup, order).await;
        let invoice = shop.invoice_once(&id, "status", "paid").await;
        assert_eq!(invoice["refunding"], "1000", "{order:?}");
        shop.committee.holds_transfers.send_replace(false);
        let invoice = shop.invoice_once(&id, "refunded", "1000").await;
        assert_eq!(invoice["refunding"], "0");
        assert_eq!(shop.sent(), [1000]);
    }
}

/// One instance signs a payout, which loses its slot. The other sees that, and takes the cancellation.
async fn cancel_a_beaten_payout(is_signed_in_backup: bool) {
    for order in EITHER_ORDER {
        let mut shop = Shop::funded(1_000).await;
        shop.hand_over_to("b").await;
        shop.hand_over_to("a").await;
        let mut backup = shop.back_up().await;
        let path = shop.pocket("beaten", 500).await;
        if is_signed_in_backup {
            backup = shop.back_up().await;
        }
        shop.stop().await;
        shop.beat(1);
        shop.start_as("b").await;
        shop.once(&path, "status", "awaiting_funds").await;
        shop.hold(&path).await;

        shop.replay(backup, order).await;
        shop.assert_nothing_waits().await;
        shop.once(&path, "status", "cancelled").await;
    }
}

#[tokio::test]
async fn a_cancellation_outranks_a_logged_signature_that_lost_its_slot() {
    cancel_a_beaten_payout(false).await;
}

#[tokio::test]
async fn a_cancellation_outranks_a_restored_signature_that_lost_its_slot() {
    cancel_a_beaten_payout(true).await;
}

/// A gateway shows who won the second slot of a run, and holds back the receipt for the first.
#[tokio::test]
async fn a_cancellation_outranks_a_signature_that_lost_its_slot_before_an_earlier_one_was_decided()
{
    let mut shop = Shop::funded(1_000).await;
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(3));
    // One run takes both, in slots 1 and 2.
    shop.config.max_in_flight = Some(Amount(5_000));
    shop.restart().await;
    let backup = shop.back_up().await;
    let mut paths = Vec::new();
    for (key, amount) in [("first", 2_000), ("beaten", 3_000)] {
        let path = shop.withdraw(key, amount).await;
        shop.once(&path, "status", "awaiting_funds").await;
        paths.push(path);
    }
    shop.committee.holds_transfers.send_replace(true);
    shop.pay(NO_REFERENCE, 5_000);
    eventually(async || (shop.committee.seen.borrow().len() == 2).then_some(())).await;
    shop.committee.withheld_below.send_replace(2);
    shop.committee.pruned_below.send_replace(2);
    shop.beat(2);
    shop.once(&paths[1], "status", "unsigned").await;
    shop.hold(&paths[1]).await;
    shop.committee.withheld_below.send_replace(0);
    shop.once(&paths[0], "status", "confirmed").await;

    shop.go_back_to(backup).await;
    shop.start().await;
    shop.assert_nothing_waits().await;
    shop.once(&paths[1], "status", "cancelled").await;
}

/// Its slot goes to a transfer that pays its key on other terms, so the service cancels it.
#[tokio::test]
async fn a_payout_whose_key_was_paid_on_other_terms_stays_cancelled() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    let path = shop.pocket("displaced", 500).await;
    let signed = *shop.committee.seen.borrow().iter().next().unwrap();
    let amount = 400;
    shop.committee.certify(Transfer { amount, ..signed }, now());
    shop.committee.holds_transfers.send_replace(false);
    shop.once(&path, "status", "cancelled").await;

    shop.go_back_to(backup).await;
    shop.start().await;
    assert_eq!(shop.get(&path).await["status"], "cancelled");
    shop.act("/v1/treasury", "resume").await;
    shop.assert_nothing_waits().await;
}

/// As that, but the key is paid in the next slot, and one page of an indexer shows both.
#[tokio::test]
async fn a_payout_that_is_beaten_and_displaced_in_one_write_stays_cancelled() {
    let mut shop = Shop::funded(2_000).await;
    let path = shop.pocket("displaced", 1_500).await;
    let backup = shop.back_up().await;
    shop.stop().await;
    let signed = *shop.committee.seen.borrow().iter().next().unwrap();
    shop.beat(0);
    shop.committee.holds_transfers.send_replace(true);
    let (sequence, amount) = (1, 400);
    shop.committee.certify(
        Transfer {
            sequence,
            amount,
            ..signed
        },
        now(),
    );
    shop.config.indexers = vec![indexer(&shop, false).await];
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(3));
    shop.start().await;
    shop.once(&path, "status", "cancelled").await;

    shop.committee.holds_transfers.send_replace(false);
    shop.go_back_to(backup).await;
    shop.start().await;
    assert_eq!(shop.get(&path).await["status"], "cancelled");
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.assert_nothing_waits().await;
}

/// A run was forgotten with its log, and its requests were sent again in another order. Then the old run wins.
#[tokio::test]
async fn a_payout_that_a_forgotten_run_paid_in_another_slot_is_not_paid_again() {
    let mut shop = Shop::funded(1_000).await;
    // One run takes both, in slots 1 and 2.
    shop.config.max_in_flight = Some(Amount(5_000));
    let finance = shop.add_key("finance", &[Scope::Approve]).await;
    let mut paths = Vec::new();
    for (key, amount) in [("first", 2_000), ("second", 3_000)] {
        let path = shop.withdraw(key, amount).await;
        shop.once(&path, "status", "awaiting_funds").await;
        paths.push(path);
    }
    shop.committee.holds_transfers.send_replace(true);
    shop.pay(NO_REFERENCE, 10_000);
    eventually(async || (shop.committee.seen.borrow().len() == 2).then_some(())).await;
    for signed in shop.committee.seen.borrow().iter() {
        let sequence = 3 - signed.sequence;
        shop.committee.certify(
            Transfer {
                sequence,
                ..*signed
            },
            now(),
        );
    }
    shop.committee.holds_transfers.send_replace(false);

    shop.once(&paths[0], "status", "confirmed").await;
    shop.paid("last", 100).await;
    assert_eq!(shop.sent(), [3_000, 2_000, 100], "a payout was paid twice");
    let resolve = format!("{}/resolve", paths[1]);
    let resolved = shop
        .post_as(&finance, &resolve, "k", json!({"paid": true}))
        .await;
    assert_eq!(resolved["status"], "confirmed");
    shop.assert_balanced().await;
}

/// Its instance is given up for lost, and comes back once another has learned of the winner from the network.
#[tokio::test]
async fn a_payout_is_not_forgotten_because_its_slot_was_taken() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    let path = shop.pocket("beaten", 500).await;

    shop.leave("a").await;
    shop.go_back_to(backup).await;
    shop.beat(shop.first_slot());
    shop.start_as("b").await;
    shop.retire_the_absent().await;
    shop.treasury_once("halted").await;
    shop.act("/v1/treasury", "resume").await;
    std::fs::rename(shop.send_log(AWAY), shop.send_log("a")).unwrap();

    shop.start_as("a").await;
    shop.treasury_once("signing").await;
    assert_eq!(shop.get(&path).await["amount"], "500", "it is forgotten");
    shop.pay(NO_REFERENCE, 10_000);
    shop.once(&path, "status", "confirmed").await;
    shop.assert_balanced().await;
}

/// Each restore comes a little longer after the one before, so that some fall within the check-ins which that began.
#[tokio::test]
async fn restores_that_interrupt_check_ins_lose_nothing() {
    let mut shop = Shop::funded(1_000).await;
    let first = shop.config.public_url.clone();
    shop.start_as("b").await;
    let urls = [first, shop.config.public_url.clone()];
    shop.dump().await;

    let mut cancelled = Vec::new();
    for round in 0..12 {
        shop.config.public_url = urls[round % 2].clone();
        let path = shop.withdraw(&round.to_string(), 2_000).await;
        shop.insist(&format!("{path}/cancel"), "k", json!({})).await;
        cancelled.push(path);

        shop.revert().await;
        let again = async {
            sleep(Duration::from_millis(4 * round as u64)).await;
            if round % 3 == 0 {
                shop.restore(TABLES).await;
            } else {
                shop.revert().await;
            }
        };
        tokio::join!(shop.text("/v1/invoices"), again);
        for path in &cancelled {
            shop.once(path, "status", "cancelled").await;
        }
    }
    shop.assert_nothing_waits().await;
}

/// The backup does not say that the second instance exists, and its log is out of reach.
#[tokio::test]
async fn an_instance_that_no_other_ever_saw_is_waited_for() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    shop.dump().await;
    shop.hand_over_to("b").await;
    shop.insist(&format!("{path}/cancel"), "k", json!({})).await;
    shop.leave("b").await;
    std::fs::remove_file(&shop.witnesses("b-")[0]).unwrap();

    shop.restore(TABLES).await;
    shop.start_as("a").await;
    shop.assert_awaits_instances().await;

    std::fs::rename(shop.send_log(AWAY), shop.send_log("b")).unwrap();
    shop.config.disk_never_goes_back = true;
    shop.start_as("b").await;
    shop.assert_nothing_waits().await;
}

#[tokio::test]
async fn what_one_instance_has_shown_of_a_write_that_crashed_in_another_holds() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    // So neither instance signs the call-off.
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let backup = shop.back_up().await;
    shop.linger().await;
    shop.hold(&path).await;
    shop.stop().await;
    shop.tear_last_entry();
    shop.start_as("b").await;
    shop.once(&path, "status", "cancelling").await;

    shop.replay(backup, ["a", "b"]).await;
    shop.treasury_once("halted").await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.assert_nothing_waits().await;
}

/// The second instance runs already, and writes nothing between the cancellation and its answer.
#[tokio::test]
async fn a_running_instance_logs_the_last_write_of_another_before_it_shows_it() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let backup = shop.back_up().await;
    let first = shop.config.public_url.clone();
    shop.start_as("b").await;
    shop.linger().await;
    shop.hold_on();
    // The first takes seconds to answer, in which the second would write.
    let cancel = format!("{path}/cancel");
    tokio::select! {
        answer = shop.insist_at(&first, &cancel, "k", json!({})) => panic!("{answer}"),
        _ = shop.once(&path, "status", "cancelling") => {}
    }
    shop.stop().await;
    shop.tear_last_entry();

    shop.replay(backup, ["a", "b"]).await;
    shop.assert_nothing_waits().await;
}

#[tokio::test]
async fn a_payment_that_one_instance_has_shown_outlasts_the_crash_of_another_and_pruning() {
    let mut shop = Shop::funded(1_000).await;
    let id = shop.invoice(900).await;
    let backup = shop.back_up().await;
    shop.linger().await;
    shop.pay(&id, 1000);
    shop.invoice_once(&id, "status", "paid").await;
    shop.stop().await;
    shop.tear_last_entry();
    shop.gateways.iter().for_each(|gateway| gateway.prune());
    shop.start_as("b").await;
    shop.invoice_once(&id, "status", "paid").await;

    shop.replay(backup, ["a", "b"]).await;
    let invoice = shop.get(&format!("/v1/invoices/{id}")).await;
    assert_eq!(invoice["status"], "paid");
}

/// The second instance reaches no gateway, so it makes no heartbeat, which would have logged the halt.
#[tokio::test]
async fn a_halt_that_one_instance_has_shown_outlasts_the_crash_of_another() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    shop.linger().await;
    shop.act("/v1/treasury", "halt").await;
    shop.stop().await;
    shop.tear_last_entry();
    let cut_off = Client::new(shop.client.network().clone(), &["http://127.0.0.1:1"]).unwrap();
    let connected = std::mem::replace(&mut shop.client, cut_off);
    shop.start_as("b").await;
    assert!(shop.get("/v1/treasury").await["halted"].is_string());

    shop.client = connected;
    shop.replay(backup, ["a", "b"]).await;
    assert!(
        shop.get("/v1/treasury").await["halted"].is_string(),
        "nobody has resumed"
    );
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("new", 100).await;
}

/// At each start an instance logs the other's last entry again, which by then may be out of date.
#[tokio::test]
async fn an_old_entry_that_is_logged_again_does_not_reopen_an_invoice() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    shop.linger().await;
    let path = format!("/v1/invoices/{}", shop.invoice(900).await);
    shop.hand_over_to("b").await;
    assert_eq!(shop.act(&path, "cancel").await["status"], "expired");
    shop.restart().await;

    shop.replay(backup, ["a", "b"]).await;
    assert_eq!(shop.get(&path).await["status"], "expired");
}

#[tokio::test]
async fn a_links_latest_metadata_comes_back_in_either_order() {
    for order in EITHER_ORDER {
        let mut shop = Shop::funded(1_000).await;
        shop.hand_over_to("b").await;
        let backup = shop.back_up().await;
        let mut link = json!({});
        for (instance, tier) in [("a", "bronze"), ("b", "gold")] {
            shop.hand_over_to(instance).await;
            let request = json!({"customer": "ada", "metadata": {"tier": tier}});
            link = shop.insist("/v1/deposit-links", "k", request).await;
            shop.pay(link["id"].as_str().unwrap(), 100);
            shop.assert_balanced().await;
            // Only an instance's last entry is copied by the other.
            shop.invoice(900).await;
        }
        assert_eq!(link["metadata"]["tier"], "gold");

        shop.replay(backup, order).await;
        let link = shop
            .insist("/v1/deposit-links", "k", json!({"customer": "ada"}))
            .await;
        assert_eq!(link["metadata"]["tier"], "gold", "{order:?}");
        assert_eq!(link["received"], "200");
    }
}
