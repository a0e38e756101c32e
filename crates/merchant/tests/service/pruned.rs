//! Payouts whose slots settled while the service was down, and whose receipts nobody has kept.

use crate::{
    gateway::{Committee, key, now},
    shop::{Shop, eventually},
};
use lantern_protocol::Transfer;
use serde_json::{Value, json};
use std::{sync::atomic::Ordering, time::Duration};

/// Signs a payout of 1.00, and stops the service. Gives the payout's path, and its transfer.
async fn sign_and_stop(shop: &mut Shop) -> (String, Transfer) {
    let path = shop.pocket("a", 100).await;
    shop.stop().await;
    let own = *shop.committee.seen.borrow().iter().next().unwrap();
    // A search for a receipt that nobody has lasts this long.
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(2));
    (path, own)
}

fn prune_first_slot(shop: &Shop) {
    shop.committee.pruned_below.send_replace(1);
    shop.committee.refuses_pruned.store(true, Ordering::Relaxed);
}

/// Has `winner` of a payout's transfer settle unseen, and waits until the service has looked for the receipt. Gives the payout's path.
async fn settle_unseen(shop: &mut Shop, winner: fn(Transfer) -> Transfer) -> String {
    let (path, own) = sign_and_stop(shop).await;
    shop.committee.certify(winner(own), now());
    prune_first_slot(shop);
    shop.committee.holds_transfers.send_replace(false);
    shop.start().await;

    let is_news = |event: &Value| event == "payout.stuck" || event == "payout.confirmed";
    let news = eventually(async || shop.events().await.into_iter().find(is_news)).await;
    assert_eq!(news, "payout.stuck");
    path
}

/// Asks until it takes effect. A transfer from elsewhere may have halted signing already, for another reason.
async fn write_off(shop: &Shop) {
    let is_done =
        |reason: &String| reason.contains("written off") || reason.contains("without receipts");
    let reason = async || shop.act("/v1/treasury", "write-off").await["halted"].to_string();
    eventually(async || Some(reason().await).filter(is_done)).await;
}

fn to_another(own: Transfer) -> Transfer {
    Transfer {
        recipient: key(7).address(),
        reference: Default::default(),
        ..own
    }
}

#[tokio::test]
async fn a_payout_is_not_called_paid_when_a_rival_has_its_slot_and_the_receipt_is_gone() {
    let mut shop = Shop::funded(1_000).await;
    let approver = shop
        .add_key("finance", &[lantern_merchant::Scope::Approve])
        .await;
    let rival = |own| Transfer {
        amount: 50,
        ..to_another(own)
    };
    let path = settle_unseen(&mut shop, rival).await;

    write_off(&shop).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;
    assert_eq!(shop.get(&path).await["status"], "awaiting_approval");
    shop.assert_balanced().await;

    shop.post_as(&approver, &format!("{path}/approve"), "k", json!({}))
        .await;
    shop.once(&path, "status", "confirmed").await;
    assert_eq!(shop.sent(), [50, 200, 100]);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_rival_of_the_same_amount_is_not_taken_for_the_payout_and_a_late_receipt_decides_it() {
    let mut shop = Shop::funded(1_000).await;
    let path = settle_unseen(&mut shop, to_another).await;

    shop.committee.pruned_below.send_replace(0);
    assert_eq!(shop.once(&path, "status", "confirmed").await["sequence"], 1);
    assert_eq!(shop.sent(), [100, 100]);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_write_off_confirms_payouts_that_explain_all_that_was_sent() {
    let mut shop = Shop::funded(1_000).await;
    let path = settle_unseen(&mut shop, |own| own).await;

    write_off(&shop).await;
    assert_eq!(shop.get(&path).await["status"], "confirmed");
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;
    assert_eq!(shop.sent(), [100, 200]);
    assert_eq!(shop.count("/v1/payouts").await, 2);
    shop.assert_balanced().await;
}

/// No sum tells the two apart, so the write-off is the operator's word that the key has signed nowhere else.
#[tokio::test]
#[should_panic(expected = "Z341")]
async fn a_write_off_does_not_confirm_a_payout_whose_rival_had_the_same_amount() {
    let mut shop = Shop::funded(1_000).await;
    let path = settle_unseen(&mut shop, to_another).await;
    write_off(&shop).await;
    assert_ne!(shop.get(&path).await["status"], "confirmed", "Z341");
}

/// Closes lane 0 from elsewhere, leaving it `kept` beside its reserve.
fn open_lane(shop: &Shop, kept: u128) {
    let reserve = u128::from(shop.committee.network.parameters().reserve);
    let opening = Transfer::opening(shop.config.account.lane(1), kept + reserve);
    shop.show(&shop.committee.certify(opening, now()));
}

#[tokio::test]
async fn a_write_off_ends_the_learning_of_a_lane_that_closed_with_a_payout_in_it() {
    let mut shop = Shop::funded_on(Committee::thawing(), 10_000).await;
    let (path, own) = sign_and_stop(&mut shop).await;
    shop.committee.certify(
        Transfer {
            amount: 50,
            ..to_another(own)
        },
        now(),
    );
    open_lane(&shop, 50);
    prune_first_slot(&shop);
    shop.committee.holds_transfers.send_replace(false);
    shop.start().await;

    write_off(&shop).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;
    assert_eq!(shop.get(&path).await["status"], "awaiting_approval");
    assert_eq!(shop.sent(), [50, 1, 1, 200]);
    let statement = shop.statement().await;
    let sent = statement.iter().map(|(_, units)| units.min(&0));
    assert_eq!(sent.sum::<i64>(), -252);
}

#[tokio::test]
async fn a_write_off_counts_a_held_payout_that_won_after_its_lane_had_closed() {
    let mut shop = Shop::funded_on(Committee::thawing(), 10_000).await;
    let (path, own) = sign_and_stop(&mut shop).await;
    open_lane(&shop, 100);
    prune_first_slot(&shop);
    shop.start().await;
    eventually(async || {
        (shop.get("/v1/treasury").await["held"][0]["amount"] == "100").then_some(())
    })
    .await;
    shop.committee.certify(own, now());
    shop.committee.holds_transfers.send_replace(false);

    write_off(&shop).await;
    assert_eq!(shop.get(&path).await["status"], "confirmed");
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;
    assert_eq!(shop.sent(), [100, 1, 1, 200]);
    let statement = shop.statement().await;
    let sent = statement.iter().map(|(_, units)| units.min(&0));
    assert_eq!(sent.sum::<i64>(), -302);
}
