//! Payouts whose slots settled while the service was down, and whose receipts nobody has kept.

use crate::{
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, eventually},
};
use lantern_client::Wallet;
use lantern_merchant::{Scope, records::Amount};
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
pub async fn settle_unseen(shop: &mut Shop, winner: fn(Transfer) -> Transfer) -> String {
    let (path, own) = sign_and_stop(shop).await;
    shop.committee.certify(winner(own), now());
    prune_first_slot(shop);
    shop.committee.pruned_below.send_replace(own.sequence + 1);
    shop.committee.holds_transfers.send_replace(false);
    shop.start().await;

    let is_news = |event: &&Value| event["body"]["data"]["kind"] == "withdrawal";
    let news = async || {
        shop.get("/v1/events")
            .await
            .as_array()?
            .iter()
            .find(is_news)
            .cloned()
    };
    assert_eq!(eventually(news).await["body"]["type"], "payout.stuck");
    path
}

/// Asks until it takes effect. A transfer from elsewhere may have halted signing already, for another reason.
pub async fn write_off(shop: &Shop) {
    let is_done = |reason: &String| reason.contains("written off");
    let reason = async || shop.act("/v1/treasury", "write-off").await["halted"].to_string();
    eventually(async || Some(reason().await).filter(is_done)).await;
}

pub async fn resolve(shop: &Shop, api_key: &str, path: &str, paid: bool) -> Value {
    let path = format!("{path}/resolve");
    let ask = async || {
        shop.post_as(api_key, &path, "k", json!({"paid": paid}))
            .await
    };
    eventually(async || Some(ask().await).filter(|answer| answer["retry"] != true)).await
}

/// Checks that the payout is called neither paid nor unsent, and that an operator is told.
async fn assert_in_doubt(shop: &Shop, path: &str) {
    let payout = shop.once(path, "kind", "withdrawal").await;
    assert_eq!(payout["status"], "signed");
    let refusal = shop.insist(&format!("{path}/cancel"), "k", json!({})).await;
    assert_eq!(refusal["code"], "not_cancellable");
    let listed = shop.get("/v1/payouts?in_doubt=true").await;
    assert!(listed.as_array().unwrap().contains(&payout));
    assert!(shop.text("/health").await.contains("in_doubt"));
}

pub async fn with_an_approver() -> (Shop, String) {
    let mut shop = Shop::funded(1_000).await;
    let approver = shop.add_key("finance", &[Scope::Approve]).await;
    (shop, approver)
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
    let (mut shop, approver) = with_an_approver().await;
    let rival = |own| Transfer {
        amount: 50,
        ..to_another(own)
    };
    let path = settle_unseen(&mut shop, rival).await;

    write_off(&shop).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;
    assert_eq!(shop.get(&path).await["status"], "signed");
    shop.assert_balanced().await;

    // Only 0.50 has left.
    assert_eq!(
        resolve(&shop, &approver, &path, true).await["code"],
        "invalid"
    );
    resolve(&shop, &approver, &path, false).await;
    shop.once(&path, "status", "confirmed").await;
    assert_eq!(shop.sent(), [50, 200, 100]);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_rival_of_the_same_amount_is_not_taken_for_the_payout_and_a_late_receipt_decides_it() {
    let mut shop = Shop::funded(1_000).await;
    let path = settle_unseen(&mut shop, to_another).await;

    shop.committee.pruned_below.send_replace(0);
    // A proof comes between.
    assert_eq!(shop.once(&path, "status", "confirmed").await["sequence"], 2);
    assert_eq!(shop.sent(), [100, 100]);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_written_off_payout_is_confirmed_on_a_second_keys_word_and_marked_so() {
    let (mut shop, approver) = with_an_approver().await;
    let path = settle_unseen(&mut shop, |own| own).await;
    write_off(&shop).await;
    assert_in_doubt(&shop, &path).await;

    let id = path.rsplit('/').next().unwrap();
    let vouch = async |api_key: &str, ids: &[&str], paid: bool| {
        let body = json!({"ids": ids, "paid": paid});
        shop.post_as(api_key, "/v1/payouts/resolve", "k", body)
            .await
    };
    assert_eq!(
        vouch(&shop.config.api_key, &[id], true).await["code"],
        "forbidden"
    );
    assert_eq!(vouch(&approver, &[id; 1001], true).await["code"], "invalid");
    assert_eq!(
        vouch(&approver, &[id, NO_REFERENCE], true).await["code"],
        "not_found"
    );
    assert_in_doubt(&shop, &path).await;

    for _ in 0..2 {
        let payout = &vouch(&approver, &[id; 1000], true).await[0];
        let marks = ["status", "vouched_as", "vouched_by"].map(|name| &payout[name]);
        assert_eq!(marks, ["confirmed", "paid", "finance"]);
    }
    assert_eq!(
        resolve(&shop, &approver, &path, false).await["code"],
        "invalid"
    );
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;
    assert_eq!(shop.sent(), [100, 200]);
    assert_eq!(shop.get("/v1/treasury").await["balance"], "700");
    shop.assert_balanced().await;
}

/// No sum tells the two apart.
#[tokio::test]
async fn a_write_off_does_not_confirm_a_payout_whose_rival_had_the_same_amount() {
    let (mut shop, approver) = with_an_approver().await;
    let path = settle_unseen(&mut shop, to_another).await;
    write_off(&shop).await;
    assert_in_doubt(&shop, &path).await;
    let confirmed = shop.get("/v1/events?type=payout.confirmed").await;
    let is_proof = |event: &Value| event["body"]["data"]["kind"] == "upkeep";
    assert!(confirmed.as_array().unwrap().iter().all(is_proof));

    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;
    assert_in_doubt(&shop, &path).await;
    shop.assert_balanced().await;

    assert_eq!(
        resolve(&shop, &approver, &path, false).await["vouched_as"],
        "unpaid"
    );
    let confirmed = shop.once(&path, "status", "confirmed").await;
    assert_eq!(resolve(&shop, &approver, &path, false).await, confirmed);
    assert_eq!(shop.sent(), [100, 200, 100]);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_receipt_that_turns_up_after_a_write_off_confirms_its_payout() {
    let mut shop = Shop::funded(1_000).await;
    let path = settle_unseen(&mut shop, |own| own).await;
    write_off(&shop).await;

    shop.committee.pruned_below.send_replace(0);
    shop.restart().await;
    assert!(shop.once(&path, "status", "confirmed").await["vouched_as"].is_null());
    assert!(shop.get(&format!("{path}/receipt")).await["code"].is_null());
    shop.assert_balanced().await;
}

/// Repeats a write-off that these books lack. They may have its halt already.
async fn write_off_again(shop: &Shop) {
    eventually(async || {
        let treasury = shop.act("/v1/treasury", "write-off").await;
        let kept_from = *shop.committee.pruned_below.borrow();
        (treasury["next_sequence"].as_u64() >= Some(kept_from)).then_some(())
    })
    .await;
}

/// By then the send log has a later run, and so no signature of the payout.
#[tokio::test]
async fn a_restore_does_not_send_a_written_off_payout_again() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    let path = settle_unseen(&mut shop, |own| own).await;
    write_off(&shop).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;

    shop.go_back_to(backup).await;
    shop.start().await;
    write_off_again(&shop).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("c", 300).await;
    assert_in_doubt(&shop, &path).await;
    assert_eq!(shop.sent(), [100, 200, 300]);
    shop.assert_balanced().await;
}

async fn restore_after_the_word(paid: bool, winner: fn(Transfer) -> Transfer) -> Vec<u64> {
    let (mut shop, approver) = with_an_approver().await;
    let backup = shop.back_up().await;
    let path = settle_unseen(&mut shop, winner).await;
    write_off(&shop).await;
    let later_backup = shop.back_up().await;
    let vouched = resolve(&shop, &approver, &path, paid).await;

    for backup in [later_backup, backup] {
        shop.go_back_to(backup).await;
        shop.start().await;
        write_off_again(&shop).await;
        assert_eq!(shop.once(&path, "kind", "withdrawal").await, vouched);
        shop.assert_balanced().await;
    }
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;
    shop.sent()
}

#[tokio::test]
async fn the_word_that_a_payout_was_paid_survives_restores() {
    assert_eq!(restore_after_the_word(true, |own| own).await, [100, 200]);
}

#[tokio::test]
async fn the_word_that_a_payout_was_not_paid_survives_restores() {
    assert_eq!(
        restore_after_the_word(false, to_another).await,
        [100, 100, 200]
    );
}

#[tokio::test]
async fn books_of_version_6_gain_the_columns_that_they_lack() {
    let mut shop = Shop::funded(1_000).await;
    let before = shop.paid("a", 100).await;
    shop.stop().await;
    for column in ["written_off_at", "vouched_as", "vouched_by"] {
        shop.execute(&format!("ALTER TABLE payouts DROP COLUMN {column}"))
            .await;
    }
    shop.start().await;
    shop.paid("b", 200).await;
    assert_eq!(shop.paid("a", 100).await, before);
}

/// Closes lane 0 from elsewhere, leaving it `kept` beside its reserve.
fn open_lane(shop: &Shop, kept: u128) {
    let reserve = u128::from(shop.committee.network.parameters().reserve);
    let opening = Transfer::opening(shop.config.account.lane(1), kept + reserve);
    shop.show(&shop.committee.certify(opening, now()));
}

#[tokio::test]
async fn a_write_off_ends_the_learning_of_a_lane_that_closed_with_a_payout_in_it() {
    let mut shop = Shop::funded(10_000).await;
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
    assert_in_doubt(&shop, &path).await;
    assert_eq!(shop.sent(), [50, 200]);
    let statement = shop.statement().await;
    let sent = statement.iter().map(|(_, units)| units.min(&0));
    assert_eq!(sent.sum::<i64>(), -252);
}

#[tokio::test]
async fn a_write_off_counts_a_held_payout_that_won_after_its_lane_had_closed() {
    let mut shop = Shop::funded(10_000).await;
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
    assert_in_doubt(&shop, &path).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;
    assert_eq!(shop.sent(), [100, 200]);
    let statement = shop.statement().await;
    let sent = statement.iter().map(|(_, units)| units.min(&0));
    assert_eq!(sent.sum::<i64>(), -302);
}

#[tokio::test]
async fn a_write_off_does_not_free_a_payout_that_a_rival_may_have_paid() {
    let mut shop = Shop::funded(10_000).await;
    let approver = shop.add_key("finance", &[Scope::Approve]).await;
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let path = shop.withdraw("a", 100).await;
    shop.stop().await;
    let rival = Transfer {
        sender: shop.config.account,
        sequence: 0,
        recipient: key(8).address(),
        amount: 100,
        reference: path.rsplit('/').next().unwrap().parse().unwrap(),
    };
    let wallet = Wallet::open(&shop.wallet, shop.client.clone());
    let signed = wallet.unwrap().sign_unrecorded(rival).unwrap();
    shop.committee.locks.send_replace(vec![signed]);
    open_lane(&shop, 100);
    prune_first_slot(&shop);
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(2));
    shop.start().await;
    assert_eq!(shop.first_hold().await["rivals"], json!([rival]));
    shop.committee.certify(rival, now());
    shop.committee.locks.send_replace(vec![]);

    write_off(&shop).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("b", 200).await;
    assert_in_doubt(&shop, &path).await;
    assert_eq!(
        resolve(&shop, &approver, &path, true).await["status"],
        "confirmed"
    );
    assert_eq!(shop.sent(), [100, 200]);
}

/// Another copy of the service pays a payout of 1.00, and neither its signature nor its receipt is left. Gives its path.
async fn pay_unseen(shop: &mut Shop) -> String {
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let path = shop.withdraw("a", 100).await;
    shop.stop().await;
    let unseen = Transfer {
        sender: shop.config.account,
        sequence: 0,
        recipient: key(8).address(),
        amount: 100,
        reference: path.rsplit('/').next().unwrap().parse().unwrap(),
    };
    shop.committee.certify(unseen, now());
    prune_first_slot(shop);
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(2));
    shop.start().await;
    path
}

/// Bug Z492.
#[tokio::test]
async fn a_write_off_does_not_free_a_payout_that_an_unseen_transfer_paid() {
    let (mut shop, approver) = with_an_approver().await;
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let too_large = shop.withdraw("large", 101).await;
    let path = pay_unseen(&mut shop).await;

    write_off(&shop).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.once(&too_large, "status", "confirmed").await;
    shop.paid("b", 200).await;
    assert_eq!(shop.sent(), [100, 101, 200], "paid twice");
    assert_in_doubt(&shop, &path).await;
    assert_eq!(
        resolve(&shop, &approver, &path, true).await["status"],
        "confirmed"
    );
    shop.assert_balanced().await;
}

/// Books that share a log, and each write the same slot off.
#[tokio::test]
async fn a_second_write_off_keeps_the_word_about_an_unsigned_payout() {
    for (paid, sent) in [(true, &[100, 200][..]), (false, &[100, 100, 200])] {
        let (mut shop, approver) = with_an_approver().await;
        let backup = shop.back_up().await;
        let path = pay_unseen(&mut shop).await;
        write_off(&shop).await;
        let vouched = resolve(&shop, &approver, &path, paid).await;

        shop.go_back_to(backup).await;
        shop.start().await;
        write_off_again(&shop).await;
        shop.insist("/v1/treasury/resume", "k", json!({})).await;
        let payout = shop.once(&path, "status", "confirmed").await;
        assert_eq!(payout["vouched_as"], vouched["vouched_as"]);
        shop.paid("b", 200).await;
        assert_eq!(shop.sent(), sent);
        shop.assert_balanced().await;
    }
}

/// Books that share a log, of which one has the operator's word and the other finds the receipt.
#[tokio::test]
async fn a_payout_that_was_vouched_for_is_not_counted_again_by_its_receipt() {
    let (mut shop, approver) = with_an_approver().await;
    let backup = shop.back_up().await;
    let path = pay_unseen(&mut shop).await;
    let later = Transfer {
        sender: shop.config.account,
        sequence: 1,
        recipient: key(7).address(),
        amount: 50,
        reference: Default::default(),
    };
    shop.stop().await;
    shop.committee.certify(later, now());
    shop.committee.pruned_below.send_replace(2);
    shop.start().await;
    write_off(&shop).await;
    resolve(&shop, &approver, &path, true).await;

    shop.go_back_to(backup).await;
    shop.committee.pruned_below.send_replace(0);
    shop.start().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    assert_eq!(shop.get(&path).await["sequence"], 0);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn the_word_that_a_payout_was_not_paid_does_not_approve_it() {
    let (mut shop, approver) = with_an_approver().await;
    shop.config.limits.per_payout = Some(Amount(50));
    shop.restart().await;
    let path = pay_unseen(&mut shop).await;
    write_off(&shop).await;
    assert_in_doubt(&shop, &path).await;
    assert_eq!(
        resolve(&shop, &approver, &path, false).await["status"],
        "awaiting_approval"
    );
}

/// These books signed it for slot 1. Another copy paid it in slot 0, which left the lane nothing for ours.
#[tokio::test]
async fn a_payout_that_a_written_off_slot_made_void_is_not_signed_again() {
    let mut shop = Shop::funded(10_000).await;
    shop.committee.holds_transfers.send_replace(true);
    // They wait for funds, and so are signed as one run.
    for key in ["a", "b"] {
        shop.withdraw(key, 20_000).await;
    }
    shop.pay(NO_REFERENCE, 1_000_000);
    let seen = || shop.committee.seen.borrow().clone();
    // A proof comes first.
    let own = eventually(async || seen().into_iter().find(|it| it.sequence == 2)).await;
    shop.stop().await;
    shop.committee
        .certify(Transfer { sequence: 1, ..own }, now());
    open_lane(&shop, 20_001);
    prune_first_slot(&shop);
    shop.committee.pruned_below.send_replace(2);
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(2));
    shop.start().await;

    write_off(&shop).await;
    // Transfers stay held, since this committee would certify the stopped run, funded or not.
    let path = format!("/v1/payouts/{}", own.reference);
    eventually(async || shop.get(&path).await.get("sequence")?.as_null()).await;
    assert_in_doubt(&shop, &path).await;
}

/// U1. The books and the log have both lost the request.
#[tokio::test]
async fn a_request_that_first_comes_after_a_write_off_is_not_paid_again() {
    let (mut shop, approver) = with_an_approver().await;
    let backup = shop.back_up().await;
    shop.paid("a", 100).await;
    shop.go_back_to(backup).await;
    shop.lose_outbox();
    prune_first_slot(&shop);
    // A proof came first.
    shop.committee.pruned_below.send_replace(2);
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(2));
    shop.start().await;
    shop.retire_the_absent().await;
    write_off(&shop).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;

    let path = shop.withdraw("a", 100).await;
    assert_in_doubt(&shop, &path).await;
    let line = crate::shop::path_of(&shop.get("/v1/payouts?kind=written_off").await[0]);
    resolve(&shop, &approver, &line, false).await;
    shop.paid("new", 50).await;
    assert_eq!(
        resolve(&shop, &approver, &path, true).await["status"],
        "confirmed"
    );
    assert_eq!(shop.sent(), [100, 50]);
}

/// Has 0.70 leave by hand while the service is stopped, and its receipt pruned.
async fn pay_by_hand_unseen(shop: &mut Shop) {
    shop.stop().await;
    let by_hand = Transfer {
        sender: shop.config.account,
        sequence: 0,
        ..to_another(shop.transfer(NO_REFERENCE, 70))
    };
    shop.committee.certify(by_hand, now());
    prune_first_slot(shop);
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(2));
}

/// Z1686. No feed ever shows the sale.
#[tokio::test]
async fn a_sale_that_awaits_a_write_off_keeps_its_receipt() {
    let mut shop = Shop::funded(1_000).await;
    let id = shop.invoice(900).await;
    pay_by_hand_unseen(&mut shop).await;
    let receipt = shop.committee.certify(shop.transfer(&id, 1_000), now());
    shop.reboot().await;
    shop.treasury_once("learning").await;
    let answer = shop.post("/v1/receipts", "k", json!(receipt)).await;
    assert_eq!(answer["code"], "catching_up");

    shop.restart().await;
    write_off(&shop).await;
    shop.invoice_once(&id, "status", "paid").await;
    shop.assert_balanced().await;
}

/// Z1687 to Z1689. One backup is from after the write-off, and one from before.
#[tokio::test]
async fn a_restore_keeps_the_sum_the_date_and_the_closing_of_a_line() {
    let in_files = Shop::funded(1_000).await;
    let in_table = Shop::moved_to_a_table(Shop::funded(1_000)).await;
    for mut shop in [in_files].into_iter().chain(in_table) {
        let approver = shop.add_key("finance", &[Scope::Approve]).await;
        let lines = async |shop: &Shop| {
            let path = "/v1/payouts?kind=written_off";
            let mut lines = eventually(async || shop.get(path).await.as_array().cloned()).await;
            lines.iter_mut().for_each(|it| it["position"] = json!(0));
            lines
        };
        let earlier = shop.back_up().await;
        pay_by_hand_unseen(&mut shop).await;
        shop.start().await;
        write_off(&shop).await;
        shop.insist("/v1/treasury/resume", "k", json!({})).await;
        let later = shop.back_up().await;
        resolve(&shop, &approver, &shop.withdraw("old", 40).await, true).await;
        let line = crate::shop::path_of(&lines(&shop).await[0]);
        resolve(&shop, &approver, &line, false).await;
        shop.paid("new", 10).await;
        let before = lines(&shop).await;
        assert_eq!(before[0]["amount"], "30");

        for backup in [later, earlier] {
            shop.go_back_to(backup).await;
            shop.start().await;
            write_off_again(&shop).await;
            assert_eq!(lines(&shop).await, before);
            shop.assert_balanced().await;
        }
        shop.insist("/v1/treasury/resume", "k", json!({})).await;
        shop.paid("newer", 20).await;
        assert_eq!(shop.sent(), [70, 10, 20]);
    }
}

/// Z1689. The service has a receipt for only the first of two transfers, once that is all that the ledger shows.
#[tokio::test]
async fn a_write_off_stays_in_its_period_though_restored_books_find_a_part_of_it() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    shop.stop().await;
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(2));
    let [_, second] = [(0, 70), (1, 30)].map(|(sequence, amount)| {
        let by_hand = Transfer {
            sender: shop.config.account,
            sequence,
            recipient: key(7).address(),
            ..shop.transfer(NO_REFERENCE, amount)
        };
        *shop.committee.certify(by_hand, now()).transfer()
    });
    shop.committee.pruned_below.send_replace(2);
    shop.start().await;
    write_off(&shop).await;
    let date = eventually(async || shop.get("/v1/payouts").await[0]["confirmed_at"].as_u64()).await;

    shop.go_back_to(backup).await;
    shop.committee
        .ledger
        .send_modify(|ledger| _ = ledger.remove(&second.slot()));
    shop.committee.pruned_below.send_replace(0);
    shop.start().await;
    let first_of = async |kind: &str| {
        shop.get(&format!("/v1/payouts?kind={kind}"))
            .await
            .get(0)
            .cloned()
    };
    let found = eventually(async || first_of("discovered").await).await;
    shop.committee.pruned_below.send_replace(2);
    shop.committee.certify(second, now());
    let rest = eventually(async || {
        shop.act("/v1/treasury", "write-off").await;
        first_of("written_off").await
    })
    .await;
    let lines = [found, rest].map(|it| json!([it["amount"], it["confirmed_at"]]));
    assert_eq!(lines[0], json!(["70", date]));
    assert_eq!(
        lines[1],
        json!(["30", date]),
        "the rest of the line left its period"
    );
}

/// U41 is open.
#[tokio::test]
#[should_panic(expected = "a later payout waits for an operator")]
async fn a_payout_whose_receipt_is_gone_holds_up_no_other() {
    let mut shop = Shop::funded(1_000).await;
    settle_unseen(&mut shop, |own| own).await;
    let later = json!({"recipient": key(8).address(), "amount": "200"});
    let answer = shop.post("/v1/payouts", "later", later).await;
    assert!(
        answer["code"].is_null(),
        "a later payout waits for an operator"
    );
}

/// Z50. One unit is too little to have paid it, but enough to have called it off. A feed may or may not still show that.
#[tokio::test]
async fn a_payout_whose_call_off_is_written_off_is_not_sent() {
    let case = async |is_shown: bool, status: &str| {
        let (mut shop, path) = Shop::with_a_waiting_payout().await;
        let backup = shop.back_up().await;
        let forgotten = shop.withdraw("forgotten", 5_000).await;
        for path in [&path, &forgotten] {
            shop.insist(&format!("{path}/cancel"), "k", json!({})).await;
            shop.once(path, "status", "cancelled").await;
        }
        shop.go_back_to(backup).await;
        shop.lose_outbox();
        shop.committee.pruned_below.send_replace(u64::MAX);
        if !is_shown {
            shop.gateways.iter().for_each(|gateway| gateway.prune());
        }
        shop.start().await;
        shop.retire_the_absent().await;
        if is_shown {
            let credited = (1_000 + shop.committee.ledger.borrow().len() - 1).to_string();
            shop.once("/v1/account", "received", &credited).await;
        }
        write_off(&shop).await;
        shop.withdraw("forgotten", 5_000).await;
        for path in [&path, &forgotten] {
            assert_eq!(shop.listed(path).await["status"], status);
        }
    };
    case(true, "cancelling").await;
    case(false, "awaiting_approval").await;
}
