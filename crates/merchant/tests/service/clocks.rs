//! What a clock that was ahead leaves in the books.

use crate::{
    gateway::now,
    shop::{Shop, eventually},
};
use lantern_merchant::records::Amount;

const HOUR_MS: u64 = 3_600_000;

#[tokio::test]
async fn the_daily_limit_holds_and_payouts_keep_their_times_after_a_clock_was_ahead() {
    let mut shop = Shop::funded(10_000).await;
    shop.config.limits.per_day = Some(Amount(1_000));
    shop.stop().await;
    // What one heartbeat leaves, if that instance's clock says next month.
    let next_month = now() / (24 * HOUR_MS) + 30;
    shop.execute(&format!("UPDATE treasury SET day = {next_month}"))
        .await;
    shop.start().await;

    for key in ["a", "b"] {
        let payout = shop.paid(key, 500).await;
        assert!(payout["created_at"].as_u64().unwrap() <= now());
    }
    let over = shop.withdraw("c", 500).await;
    assert_eq!(shop.get(&over).await["status"], "awaiting_approval");
}

#[tokio::test]
async fn a_dead_leader_whose_clock_was_ahead_is_taken_over() {
    let mut shop = Shop::funded(1_000).await;
    shop.stop().await;
    // What its last heartbeat leaves, if its clock is an hour ahead.
    shop.execute(&format!(
        "UPDATE instances SET seen_at = seen_at + {HOUR_MS}"
    ))
    .await;

    shop.config.instance = Some("b".into());
    shop.start().await;
    shop.paid("a", 100).await;
}

#[tokio::test]
async fn a_webhook_is_delivered_once_the_clock_is_right_again() {
    let mut shop = Shop::open().await;
    // A shop refuses a webhook whose time is wrong, as Standard Webhooks says.
    shop.refuses_webhooks.send_replace(true);
    let id = shop.invoice(900).await;
    shop.pay(&id, 1000);
    eventually(async || (!shop.attempts.borrow().is_empty()).then_some(())).await;
    shop.stop().await;
    // What that attempt leaves, if the clock is an hour ahead.
    shop.execute(&format!("UPDATE events SET due_at = due_at + {HOUR_MS}"))
        .await;

    shop.refuses_webhooks.send_replace(false);
    shop.start().await;
    let is_taken = || shop.attempts.borrow().iter().any(|attempt| attempt.2);
    eventually(async || is_taken().then_some(())).await;
}
