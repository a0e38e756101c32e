//! What must hold a payout back, and what must outlast the books.

use crate::{
    gateway::{Committee, key, now},
    shop::{NO_REFERENCE, Shop, eventually, path_of},
};
use lantern_client::{Client, Payment, Wallet};
use lantern_merchant::{Scope, records::Amount};
use lantern_protocol::Transfer;
use serde_json::{Value, json};
use std::time::Duration;

/// Z1561 and Z1693.
#[tokio::test]
async fn a_payment_by_hand_that_is_being_cancelled_is_not_sent() {
    let mut shop = Shop::funded(1_000).await;
    shop.stop().await;
    let wallet = |client: Client| Wallet::open(&shop.wallet, client).unwrap();
    shop.committee.holds_transfers.send_replace(true);
    let by_hand = {
        let wallet = wallet(shop.client.clone());
        let payment = Payment {
            recipient: key(7).address(),
            amount: 300,
            reference: Default::default(),
            key: None,
        };
        tokio::select! {
            outcome = wallet.pay(payment) => panic!("{outcome:?}"),
            seen = eventually(async || shop.committee.seen.borrow().iter().next().copied()) => seen,
        }
    };
    let cut_off = Client::new(shop.committee.network.clone(), &["http://127.0.0.1:1"]).unwrap();
    wallet(cut_off.with_timeout(Duration::from_secs(1)))
        .cancel(0)
        .await
        .unwrap_err();

    shop.start().await;
    let path = shop.withdraw("w", 100).await;
    shop.linger().await;
    assert_eq!(shop.count("/v1/payouts?status=signed").await, 0);
    let is_named = async || shop.text("/health").await.contains("lantern cancel");
    eventually(async || is_named().await.then_some(())).await;
    assert_eq!(shop.state_once_learnt().await, "awaiting_owner");
    shop.once(
        &path,
        "problem",
        "a payment by hand must first be finished or cancelled",
    )
    .await;

    shop.committee.certify(by_hand, now());
    shop.committee.holds_transfers.send_replace(false);
    shop.once(&path, "status", "confirmed").await;
    assert!(!is_named().await);
}

/// U30.
#[tokio::test]
async fn the_daily_limit_does_not_start_again_at_midnight() {
    let mut shop = Shop::funded(10_000).await;
    shop.config.limits.per_day = Some(Amount(1_000));
    shop.restart().await;
    shop.paid("before", 900).await;
    shop.stop().await;
    shop.execute("UPDATE treasury SET day = day - 1").await;
    shop.start().await;
    let over = shop.withdraw("after", 900).await;
    assert_eq!(shop.get(&over).await["status"], "awaiting_approval");
    shop.paid("the rest", 100).await;

    shop.stop().await;
    let yesterday = now() / 600_000 - 145;
    shop.execute(&format!(
        r#"UPDATE treasury SET day = day - 1;
        UPDATE history_cursors SET cursor = '{{"{yesterday}": 1000}}' WHERE id = 'spent lately'"#
    ))
    .await;
    shop.start().await;
    shop.paid("a day later", 900).await;
}

/// Z420.
#[tokio::test]
async fn a_payout_is_not_signed_until_a_quorum_has_answered_about_its_recipient() {
    let shop = Shop::funded_on(crate::gateway::Committee::new("test"), 1_000).await;
    let slow = key(9).address();
    shop.committee.unreadable.send_replace(Some(slow));
    let terms = json!({"payment": shop.get("/v1/payments").await[0]["id"], "amount": "300"});
    let refund = path_of(&shop.insist("/v1/refunds", "r", terms).await);
    shop.paid("later", 100).await;
    assert_eq!(shop.sent(), [100]);
    shop.committee.unreadable.send_replace(None);
    shop.once(&refund, "status", "confirmed").await;
}

/// U11.
#[tokio::test]
async fn a_service_without_the_key_gives_the_same_deposit_links_from_its_settings_alone() {
    let mut shop = Shop::keyless().await;
    let link = async |shop: &Shop| {
        shop.insist("/v1/deposit-links", "k", json!({"customer": "alice"}))
            .await["id"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let before = link(&shop).await;
    shop.go_back_to(shop.new_database().await).await;
    shop.lose_witnesses();
    std::fs::remove_dir_all(shop.config.send_logs.as_ref().unwrap()).unwrap();
    shop.start().await;
    assert_eq!(link(&shop).await, before);
}

/// Z1691.
#[tokio::test]
async fn a_daily_limit_counts_what_was_paid_before_it_was_set() {
    let in_files = Shop::funded(10_000).await;
    let in_table = Shop::moved_to_a_table(Shop::funded(10_000)).await;
    for mut shop in [in_files].into_iter().chain(in_table) {
        for limit in [1_000, 2_000] {
            shop.paid(&format!("before {limit}"), 900).await;
            shop.stop().await;
            shop.execute("UPDATE treasury SET day = day - 1").await;
            shop.config.limits.per_day = Some(Amount(limit));
            shop.start().await;
            let over = shop.withdraw(&format!("over {limit}"), 101).await;
            assert_eq!(shop.get(&over).await["status"], "awaiting_approval");
            shop.paid(&format!("the rest of {limit}"), 100).await;
            shop.config.limits.per_day = None;
            shop.restart().await;
        }
    }
}

/// A shop on a network where it takes 5.00 to open an account.
async fn with_a_reserve() -> Shop {
    Shop::funded_on(Committee::with_reserve(500), 10_000).await
}

fn open_the_recipient(shop: &Shop) {
    let opening = Transfer {
        recipient: key(8).address(),
        ..shop.transfer(NO_REFERENCE, 500)
    };
    shop.committee.certify(opening, now());
}

/// The answer to a withdrawal of less than that, while no quorum answers.
async fn withdraw_little_in_an_outage(shop: &mut Shop) -> Value {
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(10));
    shop.restart().await;
    shop.treasury_once("signing").await;
    shop.hold_all_reads(true);
    let terms = json!({"recipient": key(8).address(), "amount": "499"});
    let answer = shop.insist("/v1/payouts", "small", terms).await;
    shop.hold_all_reads(false);
    answer
}

/// Z2015. Validators would refuse it, and every later payout would wait behind it.
#[tokio::test]
async fn no_approval_sends_a_withdrawal_that_is_too_little_to_open_its_account() {
    let mut shop = with_a_reserve().await;
    shop.config.limits.per_day = Some(Amount(100));
    let approver = shop.add_key("finance", &[Scope::Approve]).await;
    let answer = withdraw_little_in_an_outage(&mut shop).await;
    let approve = async |path: &str| {
        let path = format!("{path}/approve");
        let ask = async || shop.post_as(&approver, &path, "k", json!({})).await;
        eventually(async || ask().await.get("approved_by").map(drop)).await
    };
    if answer["retry"] != true {
        approve(&path_of(&answer)).await;
    }
    let terms = json!({"recipient": key(7).address(), "amount": "600"});
    let later = path_of(&shop.insist("/v1/payouts", "later", terms).await);
    approve(&later).await;
    shop.once(&later, "status", "confirmed").await;
    assert_eq!(shop.sent(), [600]);

    open_the_recipient(&shop);
    let small = shop.withdraw("small", 499).await;
    approve(&small).await;
    shop.once(&small, "status", "confirmed").await;
}

/// Z1823.
#[tokio::test]
async fn the_repeat_of_a_small_withdrawal_is_answered_with_no_quorum() {
    let mut shop = with_a_reserve().await;
    open_the_recipient(&shop);
    let paid = shop.paid("small", 499).await;
    assert_eq!(withdraw_little_in_an_outage(&mut shop).await, paid);
    let unopened = json!({"recipient": key(7).address(), "amount": "499"});
    assert_eq!(
        shop.insist("/v1/payouts", "small", unopened).await["code"],
        "key_reused"
    );
}

/// Its read could go on for a day.
#[tokio::test]
async fn a_small_withdrawal_does_not_hang_with_no_quorum() {
    let mut shop = with_a_reserve().await;
    shop.client = shop
        .client
        .clone()
        .with_timeout(Duration::from_secs(86_400));
    shop.restart().await;
    shop.treasury_once("signing").await;
    shop.hold_all_reads(true);
    let terms = json!({"recipient": key(8).address(), "amount": "499"});
    let answer = tokio::time::timeout(
        Duration::from_secs(120),
        shop.insist("/v1/payouts", "small", terms),
    );
    assert_eq!(answer.await.expect("it hung")["status"], "unsigned");
}

/// Z1823.
#[tokio::test]
async fn a_small_withdrawal_is_taken_with_no_quorum() {
    let mut shop = with_a_reserve().await;
    open_the_recipient(&shop);
    let answer = withdraw_little_in_an_outage(&mut shop).await;
    assert_ne!(
        answer["code"], "unavailable",
        "a small withdrawal was not taken"
    );
    shop.once(&path_of(&answer), "status", "confirmed").await;
}

/// Z1823. Neither a restore nor an approval lets it go before a quorum has shown its recipient open.
#[tokio::test]
async fn a_small_withdrawal_that_was_taken_unread_waits_for_its_account_to_open() {
    let mut shop = with_a_reserve().await;
    let approver = shop.add_key("finance", &[Scope::Approve]).await;
    let backup = shop.back_up().await;
    let small = path_of(&withdraw_little_in_an_outage(&mut shop).await);
    shop.go_back_to(backup).await;
    shop.start().await;
    let approve = async |shop: &Shop| {
        let held = shop.once(&small, "status", "awaiting_approval").await;
        assert!(
            held["problem"].to_string().contains("new account"),
            "{held}"
        );
        let path = format!("{small}/approve");
        let ask = async || shop.post_as(&approver, &path, "k", json!({})).await;
        eventually(async || ask().await.get("approved_by").map(drop)).await
    };
    approve(&shop).await;
    shop.once(&small, "status", "awaiting_approval").await;
    assert!(shop.sent().is_empty());
    open_the_recipient(&shop);
    approve(&shop).await;
    shop.once(&small, "status", "confirmed").await;
}

/// Z4333. A try that its caller gives up leaves nothing behind, so the next begins anew.
#[tokio::test]
async fn a_caller_who_gives_each_try_four_seconds_gets_through_while_reads_are_slow() {
    let shop = Shop::funded(1_000).await;
    shop.treasury_once("signing").await;
    shop.hold_all_reads(true);
    (shop.committee.unreadable).send_replace(Some(key(8).address()));
    let terms = json!({"recipient": key(8).address(), "amount": "100"});
    let ask = || shop.post("/v1/payouts", "w", terms.clone());
    for _ in 0..30 {
        if let Ok(answer) = tokio::time::timeout(Duration::from_secs(4), ask()).await {
            return assert_eq!(answer["status"], "unsigned", "{answer}");
        }
    }
    panic!("no try was answered");
}
