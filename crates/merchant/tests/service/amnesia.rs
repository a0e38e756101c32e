//! Books that have gone back in time, and a send log that has less than they forgot. No slot is signed twice, and
//! nobody is paid twice. `restores.rs` has what a whole log brings back.

use crate::{
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, eventually, path_of, serve},
};
use axum::{
    Json, Router,
    extract::{Path, Query},
    routing::get,
};
use futures_util::future::join_all;
use lantern_merchant::{Scope, records::Amount};
use lantern_protocol::{
    Bundle, Slot,
    history::{Page, Record},
};
use serde_json::json;
use std::{collections::HashMap, time::Duration};

impl Shop {
    /// Has a payout signed and handed to a gateway, which shows it to no validator.
    pub async fn pocket(&self, key: &str, amount: u64) -> String {
        self.committee.holds_transfers.send_replace(true);
        let seen = self.committee.seen.borrow().len();
        let path = self.withdraw(key, amount).await;
        eventually(async || (self.committee.seen.borrow().len() > seen).then_some(())).await;
        path
    }
}

#[tokio::test]
async fn a_forgotten_signature_that_no_validator_has_seen_is_sent_again_from_the_send_log() {
    let mut shop = Shop::funded(10_000).await;
    let backup = shop.back_up().await;
    shop.paid("first", 100).await;
    let pocketed = shop.pocket("second", 200).await;

    shop.stop().await;
    shop.config.database = backup;
    shop.lose_entries();
    shop.start().await;
    let new = shop.withdraw("third", 300).await;
    shop.linger().await;
    shop.committee.holds_transfers.send_replace(false);

    shop.once(&new, "status", "confirmed").await;
    assert_eq!(shop.get(&pocketed).await["kind"], "discovered");
    assert_eq!(shop.paid("first", 100).await["kind"], "withdrawal");
    assert_eq!(
        shop.paid("second", 200).await["sequence"],
        shop.first_slot() + 1
    );
    assert_eq!(shop.sent(), [100, 200, 300]);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_forgotten_cancellation_holds() {
    let mut shop = Shop::funded(1_000).await;
    let old = shop.withdraw("old", 2_000).await;
    let backup = shop.back_up().await;
    let new = shop.withdraw("new", 2_000).await;
    shop.once(&new, "status", "awaiting_funds").await;
    for path in [&old, &new] {
        shop.hold(path).await;
    }

    shop.stop().await;
    shop.config.database = backup;
    shop.pay(&"0".repeat(32), 10_000);
    shop.start().await;
    shop.withdraw("new", 2_000).await;
    shop.paid("last", 100).await;
    assert_eq!(shop.sent(), [100]);
}

#[tokio::test]
async fn with_the_send_log_lost_too_it_learns_from_the_network_and_halts() {
    let mut shop = Shop::funded(1_000).await;
    let waiting = shop.withdraw("waiting", 2_000).await;
    let backup = shop.back_up().await;
    shop.pay(&"0".repeat(32), 10_000);
    shop.once(&waiting, "status", "confirmed").await;
    let payment = shop.get("/v1/payments").await[0]["id"].clone();
    let refund = json!({"payment": payment, "amount": "600"});
    shop.post("/v1/refunds", "refund", refund.clone()).await;
    shop.once("/v1/treasury", "balance", "8400").await;

    shop.stop().await;
    shop.config.database = backup;
    shop.lose_outbox();
    shop.start().await;
    // The restored books say that it was never signed, and a cancellation would give the money back twice.
    assert_ne!(shop.act(&waiting, "cancel").await["status"], "cancelled");
    shop.assert_catching_up("new", 300).await;
    shop.retire_the_absent().await;
    let new = shop.withdraw("new", 300).await;

    shop.treasury_once("halted").await;
    shop.linger().await;
    assert_eq!(shop.get(&waiting).await["status"], "confirmed");
    assert_eq!(shop.get(&new).await["status"], "unsigned");
    assert_eq!(
        shop.post("/v1/refunds", "refund", refund).await["status"],
        "confirmed"
    );
    assert_eq!(shop.get("/v1/payments").await[0]["refunded"], "600");

    shop.act("/v1/treasury", "resume").await;
    shop.once(&new, "status", "confirmed").await;
    assert_eq!(shop.sent(), [2_000, 600, 300]);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn what_it_cannot_learn_stops_it_until_an_operator_writes_that_off() {
    let mut shop = Shop::funded(10_000).await;
    let backup = shop.back_up().await;
    for (key, amount) in [("a", 100), ("b", 200), ("c", 400)] {
        shop.paid(key, amount).await;
    }

    shop.stop().await;
    shop.config.database = backup;
    shop.lose_entries();
    shop.committee
        .pruned_below
        .send_replace(shop.first_slot() + 2);
    shop.start().await;
    shop.assert_catching_up("d", 800).await;
    shop.treasury_once("learning").await;
    shop.linger().await;
    assert_eq!(shop.sent(), [100, 200, 400]);
    assert_eq!(
        shop.act("/v1/treasury", "resume").await["code"],
        "catching_up"
    );

    let write_off = async || {
        shop.act("/v1/treasury", "write-off").await["halted"]
            .as_str()
            .map(drop)
    };
    eventually(write_off).await;
    let new = shop.withdraw("d", 800).await;
    shop.linger().await;
    assert_eq!(shop.get(&new).await["status"], "unsigned");
    assert_eq!(
        shop.get("/v1/payouts?kind=written_off").await[0]["amount"],
        (shop.first_slot() + 300).to_string()
    );
    shop.act("/v1/treasury", "resume").await;
    // A proof comes first.
    assert_eq!(
        shop.once(&new, "status", "confirmed").await["sequence"],
        shop.first_slot() + 4
    );
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_payout_with_a_reference_of_its_own_needs_approval_if_it_may_have_been_paid() {
    let mut shop = Shop::funded(10_000).await;
    let backup = shop.back_up().await;
    let request =
        json!({"recipient": key(8).address(), "amount": "100", "reference": "ab".repeat(16)});
    let payout = shop.post("/v1/payouts", "a", request.clone()).await;
    let path = format!("/v1/payouts/{}", payout["id"].as_str().unwrap());
    shop.once(&path, "status", "confirmed").await;

    shop.stop().await;
    shop.config.database = backup;
    shop.lose_entries();
    shop.start().await;
    shop.post("/v1/payouts", "a", request).await;
    shop.once(&path, "status", "awaiting_approval").await;
    assert_eq!(shop.sent(), [100]);
}

/// A payout with a reference of its own, above the limit, is approved and paid. The books then go back to when it
/// awaited approval. Gives the shop, the payout's path, and the key that approves.
async fn forget_a_large_payout() -> (Shop, String, String) {
    let mut shop = Shop::funded(10_000).await;
    shop.config.limits.per_payout = Some(Amount(50));
    let finance = shop.add_key("finance", &[Scope::Approve]).await;
    let request =
        json!({"recipient": key(8).address(), "amount": "100", "reference": "ab".repeat(16)});
    let payout = shop.post("/v1/payouts", "a", request).await;
    let path = format!("/v1/payouts/{}", payout["id"].as_str().unwrap());
    let backup = shop.back_up().await;
    shop.post_as(&finance, &format!("{path}/approve"), "k", json!({}))
        .await;
    shop.once(&path, "status", "confirmed").await;

    shop.stop().await;
    shop.config.database = backup;
    shop.lose_entries();
    shop.start().await;
    shop.once("/v1/treasury", "balance", "9900").await;
    (shop, path, finance)
}

#[tokio::test]
async fn approving_a_forgotten_payout_again_does_not_pay_it_again() {
    let (shop, path, finance) = forget_a_large_payout().await;
    for _ in 0..2 {
        shop.post_as(&finance, &format!("{path}/approve"), "k", json!({}))
            .await;
    }
    shop.paid("last", 10).await;
    assert_eq!(shop.sent(), [100, 10]);
}

#[tokio::test]
async fn a_payout_that_may_have_been_paid_is_never_called_cancelled() {
    let (shop, path, _) = forget_a_large_payout().await;
    for _ in 0..2 {
        assert_eq!(shop.act(&path, "cancel").await["code"], "may_be_paid");
    }
}

#[tokio::test]
async fn a_second_key_says_whether_a_transfer_that_looks_the_same_paid_it() {
    for (paid, sent) in [(true, vec![100]), (false, vec![100, 100])] {
        let (shop, path, finance) = forget_a_large_payout().await;
        let resolve = format!("{path}/resolve");
        let verdict = json!({"paid": paid});
        let by_requester = shop.post(&resolve, "k", verdict.clone()).await;
        assert_eq!(by_requester["code"], "forbidden");

        for _ in 0..2 {
            shop.post_as(&finance, &resolve, "k", verdict.clone()).await;
        }
        shop.once(&path, "status", "confirmed").await;
        let receipt = shop.get(&format!("{path}/receipt")).await;
        // A proof comes before each transfer.
        let slot = 2 * sent.len() - 1;
        assert_eq!(receipt["inclusion"]["transfer"]["sequence"], slot);
        assert_eq!(shop.sent(), sent);
        assert_eq!(shop.count("/v1/payouts").await, slot + 1);
        let balance = 10_000 - sent.iter().sum::<u64>();
        shop.once("/v1/treasury", "balance", &balance.to_string())
            .await;
        shop.assert_balanced().await;
    }
}

#[tokio::test]
async fn a_payment_that_was_returned_as_unmatched_does_not_become_a_deposit() {
    let mut shop = Shop::open().await;
    let backup = shop.back_up().await;
    let order = json!({"customer": "ada"});
    let link = shop.post("/v1/deposit-links", "k", order.clone()).await;

    shop.stop().await;
    shop.config.database = backup;
    shop.lose_entries();
    shop.pay(link["id"].as_str().unwrap(), 700);
    shop.start().await;
    shop.once("/v1/account", "received", "700").await;
    let payment = shop.get("/v1/payments").await[0]["id"].clone();
    shop.post("/v1/refunds", "k", json!({"payment": payment}))
        .await;

    let again = shop.post("/v1/deposit-links", "k", order).await;
    assert_eq!(again["received"], "0");
    assert!(!shop.events().await.contains(&json!("deposit.received")));
}

#[tokio::test]
async fn a_forgotten_deposit_link_comes_back_the_same_with_its_payments() {
    let mut shop = Shop::open().await;
    let backup = shop.back_up().await;
    let order = json!({"customer": "ada"});
    let link = shop.post("/v1/deposit-links", "k", order.clone()).await;

    shop.stop().await;
    shop.config.database = backup;
    shop.lose_entries();
    shop.pay(link["id"].as_str().unwrap(), 700);
    shop.start().await;
    shop.once("/v1/account", "received", "700").await;
    let again = shop.post("/v1/deposit-links", "k", order).await;
    assert_eq!(
        [&again["id"], &again["received"]],
        [&link["id"], &json!("700")]
    );
    assert_eq!(
        shop.events().await,
        ["payment.unmatched", "deposit.received"]
    );
}

/// Only PostgreSQL has a lineage, and only it can serve two machines.
#[tokio::test]
async fn after_a_failover_nobody_signs_until_the_instance_with_the_forgotten_signature_is_back() {
    let mut shop = Shop::funded(10_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    shop.paid("first", 100).await;
    let new = shop.withdraw("third", 30_000).await;
    shop.once(&new, "status", "awaiting_funds").await;
    let replica = shop.back_up().await;
    shop.pocket("second", 200).await;

    // Instance `a` is stopped with that signature in a gateway's hands, and the replica has never heard of it.
    shop.stop().await;
    shop.config.database = replica;
    shop.config.instance = Some("b".into());
    shop.start().await;
    shop.assert_catching_up("third", 30_000).await;
    // The account can now cover the payout that waits.
    shop.pay(NO_REFERENCE, 50_000);
    shop.linger().await;
    shop.treasury_once("awaiting_instances").await;
    assert_eq!(shop.act(&new, "cancel").await["code"], "catching_up");
    assert_eq!(shop.committee.seen.borrow().len(), 2);

    shop.config.instance = Some("a".into());
    shop.start().await;
    shop.linger().await;
    shop.committee.holds_transfers.send_replace(false);
    shop.once(&new, "status", "confirmed").await;
    assert_eq!(shop.sent(), [100, 200, 30_000]);
    shop.assert_balanced().await;
}

/// The wallet's folder was copied with its send log, and the settings name the instance. After a failover, either
/// copy would check in for both.
#[tokio::test]
async fn two_processes_that_pass_for_one_instance_halt_the_treasury() {
    let mut shop = Shop::funded(1_000).await;
    shop.start().await;
    let halted = shop.once("/v1/treasury", "state", "halted").await;
    assert!(halted["halted"].as_str().unwrap().contains("Two processes"));
}

#[tokio::test]
async fn an_indexer_that_pages_slowly_for_ever_holds_up_no_other_source() {
    let mut shop = Shop::funded(10_000).await;
    let backup = shop.back_up().await;
    let keys: Vec<_> = (0..200).map(|number| number.to_string()).collect();
    // An account's first payout needs no proof if it goes alone.
    shop.paid(&keys[0], 1).await;
    join_all(keys.iter().map(|key| shop.withdraw(key, 1))).await;
    shop.once("/v1/treasury", "balance", "9800").await;
    // The send log holds only the last run.
    shop.paid("last", 100).await;

    let dawdle = async || {
        tokio::time::sleep(Duration::from_secs(8)).await;
        Json(
            json!({"transfers": [], "bundles": [], "cursor": "on", "more": true, "restarted": false}),
        )
    };
    shop.stop().await;
    shop.config.database = backup;
    shop.lose_entries();
    shop.config.indexers = vec![serve(Router::new().fallback(dawdle)).await];
    shop.start().await;
    assert_eq!(
        shop.paid("new", 100).await["sequence"],
        shop.first_slot() + 202
    );
}

/// Ids can be guessed, and a paid payout's is public. Books that learn of such a transfer would take it for that payout's.
#[tokio::test]
async fn a_reference_that_names_another_payout_cannot_cancel_it() {
    let mut shop = Shop::funded(1_000).await;
    let waiting = shop.withdraw("waiting", 2_000).await;
    let backup = shop.back_up().await;
    let id = shop.get(&waiting).await["id"].clone();
    let request = json!({"recipient": key(8).address(), "amount": "1", "reference": id});
    let answer = shop.post("/v1/payouts", "hostile", request).await;
    shop.paid("last", 100).await;

    shop.stop().await;
    shop.config.database = backup;
    shop.lose_entries();
    shop.start().await;
    shop.paid("new", 100).await;
    assert_eq!(shop.get(&waiting).await["status"], "awaiting_funds");
    assert_eq!(answer["code"], "invalid");
}

/// An honest indexer of what the shop has sent. As docs/history.md allows, its first page is empty, and has more.
async fn slow_indexer(shop: &Shop) -> String {
    indexer(shop, true).await
}

pub async fn indexer(shop: &Shop, is_slow: bool) -> String {
    let (committee, account) = (shop.committee.clone(), shop.config.account);
    let page = async move |Query(search): Query<HashMap<String, String>>| {
        let is_out = search["direction"] == "out";
        let mut page = Page {
            transfers: Vec::new(),
            bundles: Vec::new(),
            cursor: "next".into(),
            more: is_slow && is_out && !search.contains_key("cursor"),
            restarted: false,
            incomplete: false,
        };
        let mut sent: Vec<_> = committee.ledger.borrow().values().copied().collect();
        sent.retain(|transfer| transfer.sender == account && is_out && !page.more);
        sent.sort_by_key(|transfer| std::cmp::Reverse(transfer.sequence));
        for transfer in sent {
            let issued = now();
            let receipt = committee.certify(transfer, issued);
            page.transfers.push(Record {
                id: transfer.id(),
                transfer,
                issued,
                indexed: issued,
            });
            page.bundles.push(Bundle {
                inclusions: vec![receipt.inclusion],
                certificate: receipt.certificate,
            });
        }
        Json(page)
    };
    let committee = shop.committee.clone();
    let receipt = async move |Path((sender, sequence))| {
        let transfer = committee.ledger.borrow()[&Slot { sender, sequence }];
        Json(committee.certify(transfer, now()))
    };
    let router = Router::new()
        .route("/v1/transfers", get(page))
        .route("/v1/accounts/{address}/receipts/{sequence}", get(receipt));
    serve(router).await
}

#[tokio::test]
async fn restored_books_learn_from_an_indexer_whose_first_page_is_empty() {
    let mut shop = Shop::funded(10_000).await;
    let backup = shop.back_up().await;
    shop.paid("a", 100).await;
    shop.paid("b", 200).await;

    shop.stop().await;
    shop.config.database = backup;
    shop.lose_entries();
    shop.committee
        .pruned_below
        .send_replace(shop.first_slot() + 2);
    shop.config.indexers = vec![slow_indexer(&shop).await];
    shop.start().await;
    assert_eq!(shop.paid("a", 100).await["sequence"], shop.first_slot());
    shop.paid("c", 400).await;
    assert_eq!(shop.sent(), [100, 200, 400]);
}

#[tokio::test]
async fn no_approval_pays_a_forgotten_payout_again_whatever_its_clock_said() {
    let mut shop = Shop::funded(50).await;
    shop.config.limits.per_payout = Some(Amount(50));
    let finance = shop.add_key("finance", &[Scope::Approve]).await;
    let request =
        json!({"recipient": key(8).address(), "amount": "100", "reference": "ab".repeat(16)});
    let path = path_of(&shop.post("/v1/payouts", "a", request).await);
    let approve = format!("{path}/approve");
    shop.post_as(&finance, &approve, "k", json!({})).await;
    shop.once(&path, "status", "awaiting_funds").await;
    // The instance that took the approval had a clock that was an hour ahead.
    shop.execute("UPDATE payouts SET approved_at = approved_at + 3600000")
        .await;
    let backup = shop.back_up().await;
    shop.pay(NO_REFERENCE, 10_000);
    shop.once(&path, "status", "confirmed").await;
    shop.paid("last", 10).await;

    shop.go_back_to(backup).await;
    shop.lose_entries();
    shop.committee.pruned_below.send_replace(1);
    shop.start().await;
    let while_learning = shop.post_as(&finance, &approve, "k", json!({})).await;
    shop.committee.pruned_below.send_replace(0);
    shop.paid("new", 20).await;
    assert_eq!(shop.sent(), [100, 10, 20]);
    assert_eq!(while_learning["code"], "catching_up");

    let resolve = format!("{path}/resolve");
    let resolved = shop
        .post_as(&finance, &resolve, "k", json!({"paid": true}))
        .await;
    assert_eq!(resolved["status"], "confirmed");
}

#[tokio::test]
async fn a_refund_that_was_paid_is_not_called_cancelled() {
    let mut shop = Shop::funded(1_000).await;
    let payment = shop.get("/v1/payments").await[0]["id"].clone();
    shop.pay(NO_REFERENCE, 10_000);
    let backup = shop.back_up().await;
    let part = json!({"payment": payment, "amount": "300"});
    shop.post("/v1/refunds", "dashboard-1", part).await;
    let rest = json!({"payment": payment});
    let path = path_of(&shop.post("/v1/refunds", "rest", rest.clone()).await);
    shop.once(&path, "status", "confirmed").await;
    shop.paid("last", 10).await;

    // The backend repeats its request, exactly, while the books are still learning.
    shop.go_back_to(backup).await;
    shop.lose_entries();
    shop.committee.pruned_below.send_replace(2);
    shop.start().await;
    shop.post("/v1/refunds", "rest", rest.clone()).await;
    shop.committee.pruned_below.send_replace(0);
    shop.paid("new", 20).await;
    assert_eq!(shop.sent(), [300, 700, 10, 20]);
    let refund = shop.post("/v1/refunds", "rest", rest).await;
    assert_eq!([&refund["status"], &refund["amount"]], ["confirmed", "700"]);
}
