//! What a wrong clock does, and what it leaves in the books.

use crate::{
    gateway::now,
    shop::{NO_REFERENCE, Shop, eventually},
};
use jiff::Timestamp;
use lantern_merchant::records::Amount;
use serde_json::json;
use std::sync::atomic::Ordering::Relaxed;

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

impl Shop {
    /// Restarts it, with each gateway saying that the validators' clocks are so far ahead of its own.
    pub async fn restart_with_clocks(&mut self, offsets: [i64; 2]) {
        self.stop().await;
        for (gateway, offset) in self.gateways.iter().zip(offsets) {
            gateway.clock_offset.send_replace(offset);
        }
        self.start().await;
    }
}

/// Z3105.
#[tokio::test]
async fn a_clock_that_is_ahead_expires_nothing_and_says_so() {
    let mut shop = Shop::open().await;
    shop.committee.defers_reads.send_replace(true);
    let id = shop.invoice(1).await;
    shop.restart_with_clocks([-2 * HOUR_MS as i64; 2]).await;
    shop.committee.defers_reads.send_replace(false);
    shop.reconciled_after(now() + 1_000).await;
    let invoice = shop.get(&format!("/v1/invoices/{id}")).await;
    assert_eq!(invoice["status"], "open");
    shop.says_once("/health", "clock differs").await;
    shop.says_once("/v1/metrics", "lantern_merchant_clock_offset_seconds 720")
        .await;

    // One gateway that lies about the time stops nothing.
    shop.gateways[1].clock_offset.send_replace(0);
    shop.invoice_once(&id, "status", "expired").await;
    shop.says_once("/health", "ok\n").await;
}

#[tokio::test]
async fn a_clock_that_is_a_little_ahead_waits_for_the_networks() {
    let mut shop = Shop::open().await;
    shop.restart_with_clocks([-6_000; 2]).await;
    let id = shop.invoice(1).await;
    let invoice = shop.invoice_once(&id, "status", "expired").await;
    let [deadline, expired] = ["expires_at", "expired_at"].map(|it| invoice[it].as_u64().unwrap());
    assert!(expired >= deadline + 6_000, "{invoice}");
}

#[tokio::test]
async fn a_clock_that_is_behind_opens_no_invoice_that_nobody_could_pay() {
    let mut shop = Shop::open().await;
    let terms = json!({"amount": "1000"});
    let earlier = shop.post("/v1/invoices", "earlier", terms.clone()).await;
    shop.restart_with_clocks([1_200_000; 2]).await;
    shop.says_once("/health", "clock differs").await;

    let refusal = shop.post("/v1/invoices", "new", terms.clone()).await;
    assert!(refusal["detail"].as_str().unwrap().contains("clock"));
    let repeat = shop.insist("/v1/invoices", "earlier", terms).await;
    assert_eq!(repeat["id"], earlier["id"]);
    let long = shop.invoice(86_400).await;
    shop.pay(&long, 1000);
    shop.invoice_once(&long, "status", "paid").await;
}

/// Z4020.
#[tokio::test]
async fn what_is_recorded_while_the_clock_is_ahead_is_in_its_true_period() {
    const AHEAD: u64 = 40 * 24 * HOUR_MS;
    let mut shop = Shop::open().await;
    shop.config.opening_balance = 300;
    shop.committee.certify(shop.transfer(NO_REFERENCE, 300), 0);
    let receipt = (shop.committee).certify(shop.transfer(NO_REFERENCE, 700), now() - AHEAD);
    shop.stop().await;
    shop.show(&receipt);
    shop.restart_with_clocks([-(AHEAD as i64); 2]).await;
    shop.once("/v1/account", "received", "700").await;

    shop.restart_with_clocks([0; 2]).await;
    let tomorrow = Timestamp::from_millisecond((now() - AHEAD + 24 * HOUR_MS) as i64).unwrap();
    let path = format!("/v1/statement.csv?balances=true&until={tomorrow}");
    let text =
        eventually(async || Some(shop.text(&path).await).filter(|it| it.starts_with("time")));
    let text = text.await;
    assert!(text.ends_with(",closing,,,,,10.00,\n"), "{text}");
}

#[tokio::test]
async fn a_clock_that_is_ahead_opens_no_invoice_that_would_outlast_its_terms() {
    let mut shop = Shop::open().await;
    shop.restart_with_clocks([-1_200_000; 2]).await;
    let refusal = shop.post("/v1/invoices", "k", json!({"amount": "1"})).await;
    assert!(refusal["detail"].to_string().contains("clock"), "{refusal}");
}

/// It might be a period that has not ended, and everything would then be recorded after it.
#[tokio::test]
async fn no_period_is_closed_on_the_word_of_this_clock_alone() {
    let mut shop = Shop::open().await;
    let statement = |time: u64| {
        let time = Timestamp::from_millisecond(time as i64).unwrap();
        format!("/v1/statement.csv?from=2020-01-01&until={time}")
    };
    let closed = statement(now() - HOUR_MS);
    let given = shop.text(&closed).await;
    for gateway in &shop.gateways {
        gateway.hides_clocks.store(true, Relaxed);
    }
    shop.restart().await;
    shop.linger().await;
    assert_eq!(shop.text(&closed).await, given);
    assert!(shop.text(&statement(now())).await.contains("catching_up"));
}
