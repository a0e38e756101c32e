//! Each deposit and payout has one state with the screen, and nothing gets past that.

use crate::{
    gateway::{key, now},
    screen::{Screen, Word::*},
    shop::{NO_REFERENCE, Shop, eventually, path_of},
};
use lantern_merchant::{
    Cold, Endpoint,
    records::{Amount, Payment},
    refund_id,
};
use lantern_protocol::{Slot, Transfer};
use serde_json::{Value, json};

const HELD: &str = "deposit.held";
const RECEIVED: &str = "deposit.received";

/// Z5800.
#[tokio::test]
async fn what_is_shaped_like_the_refund_of_a_withdrawal_is_screened_too() {
    let (mut shop, _screen) = Shop::screened(1_000, &[(666, Refuse)]).await;
    let backup = shop.back_up().await;
    let request = json!({"recipient": key(8).address(), "amount": "1", "customer": "ada"});
    shop.committee.certify(
        Transfer {
            recipient: key(8).address(),
            ..shop.transfer(NO_REFERENCE, 1)
        },
        now(),
    );
    let withdrawal = path_of(&shop.insist("/v1/payouts", "w", request).await);
    let sequence = shop.once(&withdrawal, "status", "confirmed").await["sequence"]
        .as_u64()
        .unwrap();
    let slot = Slot {
        sender: shop.config.account,
        sequence,
    };
    let [refused, allowed] = [666, 500].map(|amount| {
        let reference = refund_id("any", slot).to_string();
        let transfer = Transfer {
            sender: key(8).address(),
            ..shop.transfer(&reference, amount)
        };
        shop.show(&shop.committee.certify(transfer, now()));
        format!("/v1/payments/{}", Payment::id_of(transfer.slot()))
    });
    shop.assert_told(&refused, &[HELD]).await;
    shop.assert_told(&allowed, &[RECEIVED]).await;

    shop.go_back_to(backup).await;
    shop.restart_with(None).await;
    shop.assert_told(&allowed, &[RECEIVED]).await;
    shop.assert_told(&refused, &[HELD]).await;
    assert_eq!(shop.decide(&refused, "release").await["customer"], "ada");
}

/// Z5803 and Z5812.
#[tokio::test]
async fn what_waited_before_there_was_a_screen_needs_its_yes() {
    let mut shop = Shop::funded(1_000).await;
    let unfunded = shop.withdraw("unfunded", 5_000).await;
    shop.once(&unfunded, "status", "awaiting_funds").await;
    shop.act("/v1/treasury", "halt").await;
    let payment = shop.get("/v1/payments").await[0]["id"].take();
    let refund = path_of(&shop.ask_refund(payment.as_str().unwrap(), 200).await);
    let [refused, allowed] = [shop.withdraw("a", 200).await, shop.withdraw("b", 300).await];

    let screen = Screen::new(&[(5_000, Refuse), (200, Refuse)]).await;
    shop.restart_with(Some(&screen)).await;
    shop.pay(NO_REFERENCE, 10_000);
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    eventually(async || {
        shop.get("/v1/payouts?pending=true")
            .await
            .as_array()?
            .is_empty()
            .then_some(())
    })
    .await;
    assert_eq!(shop.sent(), [300]);
    assert_eq!(shop.get(&allowed).await["screening"], "allowed");
    for path in [unfunded, refused, refund] {
        assert_eq!(shop.get(&path).await["screening"], "refused");
        assert_eq!(
            shop.news_of(&path).await.last().unwrap(),
            "payout.cancelled"
        );
    }
}

/// Z5812.
#[tokio::test]
async fn a_refund_that_is_cancelled_has_its_event() {
    let (shop, _screen) = Shop::screened(1_000, &[(13, Refuse)]).await;
    let payment = shop.get("/v1/payments").await[0]["id"].take();
    let refund = path_of(&shop.ask_refund(payment.as_str().unwrap(), 13).await);
    shop.once(&refund, "status", "cancelled").await;
    assert_eq!(shop.news_of(&refund).await, ["payout.cancelled"]);
}

/// Z7160.
#[tokio::test]
async fn an_instance_that_has_yet_to_restart_lets_nothing_past_a_new_screen() {
    let mut shop = Shop::funded(1_000).await;
    let screen = Screen::new(&[(666, Refuse)]).await;
    let old = shop.config.public_url.clone();
    shop.config.screen = Some(Endpoint::new(screen.url.clone()));
    shop.start_as("b").await;
    let new = std::mem::replace(&mut shop.config.public_url, old);
    let (withdrawal, deposit) = (shop.withdraw("w", 666).await, shop.deposit(666).await);
    shop.linger().await;
    assert_eq!(shop.get(&deposit).await["customer"], Value::Null);

    shop.config.public_url = new;
    shop.stop_first().await;
    shop.assert_told(&deposit, &[HELD]).await;
    shop.once(&withdrawal, "status", "cancelled").await;
    assert!(shop.sent().is_empty());
}

/// Z5617 and KN20.
#[tokio::test]
async fn once_the_screen_is_removed_what_waited_goes_on_and_what_was_held_can_be_released() {
    let (mut shop, _screen) = Shop::screened(1_000, &[(500, Fail), (666, Refuse)]).await;
    let [waiting, held] = [shop.deposit(500).await, shop.deposit(666).await];
    let withdrawal = shop.withdraw("w", 500).await;
    shop.assert_told(&held, &[HELD]).await;
    shop.restart_with(None).await;
    shop.assert_told(&waiting, &[RECEIVED]).await;
    shop.once(&withdrawal, "status", "confirmed").await;
    assert_eq!(shop.link_of("ada").await["received"], "500");
    assert_eq!(shop.count("/v1/payments?status=held").await, 1);
    assert_eq!(
        shop.decide(&held, "release").await["deposit_status"],
        "released"
    );
}

/// Z5802.
#[tokio::test]
async fn a_restore_brings_back_each_state_with_its_events() {
    let (mut shop, screen) = Shop::screened(1_000, &[(666, Fail)]).await;
    let older = shop.deposit(666).await;
    let backup = shop.back_up().await;
    screen.say(666, Refuse);
    let [released, kept] = [shop.deposit(666).await, shop.deposit(666).await];
    for path in [&older, &released, &kept] {
        shop.assert_told(path, &[HELD]).await;
    }
    shop.decide(&released, "release").await;
    shop.decide(&kept, "dismiss").await;

    shop.go_back_to(backup).await;
    screen.say(666, Allow);
    shop.start().await;
    shop.once(&released, "customer", "ada").await;
    assert_eq!(shop.news_of(&released).await, [HELD, RECEIVED]);
    for (path, status) in [(&older, "held"), (&kept, "kept")] {
        assert_eq!(shop.news_of(path).await, [HELD]);
        assert_eq!(shop.get(path).await["deposit_status"], status);
    }
    assert_eq!(shop.get("/v1/account").await["withheld"], "666");
}

/// Z5806.
#[tokio::test]
async fn a_deposit_that_went_back_before_a_loss_is_never_credited() {
    let (mut shop, screen) = Shop::screened(1_000, &[(666, Refuse), (777, Refuse)]).await;
    let older = shop.deposit(666).await;
    shop.assert_told(&older, &[HELD]).await;
    let backup = shop.back_up().await;
    let newer = shop.deposit(777).await;
    shop.assert_told(&newer, &[HELD]).await;
    for (path, amount) in [(&older, 666), (&newer, 777)] {
        screen.say(amount, Allow);
        let refund = path_of(&shop.ask_refund(path, amount).await);
        shop.once(&refund, "status", "confirmed").await;
    }

    shop.lose_all_since(backup).await;
    for path in [&older, &newer] {
        shop.once(
            path,
            "reference",
            shop.link_of("ada").await["id"].as_str().unwrap(),
        )
        .await;
        assert_eq!(shop.decide(path, "release").await["code"], "invalid");
        shop.once(path, "deposit_status", "refunded").await;
    }
    assert_eq!(shop.link_of("ada").await["received"], "0");
    assert_eq!(shop.get("/v1/account").await["withheld"], "0");
}

/// Z5806, if the settings were lost too.
#[tokio::test]
async fn nor_is_it_credited_once_the_screen_has_gone() {
    let (mut shop, screen) = Shop::screened(1_000, &[(666, Refuse)]).await;
    shop.link_of("ada").await;
    let backup = shop.back_up().await;
    let [refunded, allowed] = [shop.deposit(666).await, shop.deposit(100).await];
    shop.assert_told(&refunded, &[HELD]).await;
    screen.say(666, Allow);
    let refund = path_of(&shop.ask_refund(&refunded, 666).await);
    shop.once(&refund, "status", "confirmed").await;

    shop.config.screen = None;
    shop.lose_all_since(backup).await;
    shop.assert_told(&allowed, &[RECEIVED]).await;
    assert_eq!(
        shop.once(&refunded, "amount", "666").await["customer"],
        Value::Null
    );
    shop.once(&refunded, "deposit_status", "refunded").await;
}

/// Z5809.
#[tokio::test]
async fn the_deposits_of_a_link_that_was_lost_are_put_to_the_screen_again() {
    let (mut shop, _screen) = Shop::screened(1_000, &[]).await;
    let backup = shop.back_up().await;
    let deposit = shop.deposit(500).await;
    shop.assert_told(&deposit, &[RECEIVED]).await;
    shop.lose_all_since(backup).await;
    shop.assert_told(&deposit, &["payment.unmatched"]).await;
    shop.link_of("ada").await;
    shop.assert_told(&deposit, &["payment.unmatched", RECEIVED])
        .await;
}

/// Z5911, Z5807 and Z5913.
#[tokio::test]
async fn a_deposit_has_one_fate() {
    let (shop, screen) = Shop::screened(1_000, &[(500, Fail), (666, Refuse)]).await;
    let [waiting, held] = [shop.deposit(500).await, shop.deposit(666).await];
    assert_eq!(shop.decide(&waiting, "dismiss").await["code"], "invalid");
    assert_eq!(
        shop.ask_refund(&waiting, 500).await["code"],
        "not_refundable"
    );
    screen.say(500, Allow);
    shop.assert_told(&waiting, &[RECEIVED]).await;
    assert_eq!(shop.decide(&waiting, "dismiss").await["code"], "invalid");

    shop.assert_told(&held, &[HELD]).await;
    assert_eq!(shop.ask_refund(&held, 100).await["code"], "not_refundable");
    assert_eq!(
        shop.decide(&held, "dismiss").await["deposit_status"],
        "kept"
    );
    assert_eq!(shop.decide(&held, "release").await["code"], "invalid");
    let refund = path_of(&shop.ask_refund(&held, 100).await);
    shop.once(&refund, "status", "confirmed").await;
    assert_eq!(shop.link_of("ada").await["received"], "500");
}

/// Z5807.
#[tokio::test]
async fn a_deposit_whose_refund_is_cancelled_can_still_be_released() {
    let (shop, screen) = Shop::screened(1_000, &[(500, Fail)]).await;
    let deposit = shop.deposit(500).await;
    assert_eq!(
        shop.ask_refund(&deposit, 500).await["code"],
        "not_refundable"
    );
    screen.say(500, Refuse);
    shop.assert_told(&deposit, &[HELD]).await;
    screen.say(500, Fail);
    let refund = path_of(&shop.ask_refund(&deposit, 500).await);
    assert_eq!(shop.decide(&deposit, "release").await["code"], "invalid");
    shop.act(&refund, "cancel").await;
    shop.once(&refund, "status", "cancelled").await;
    assert_eq!(shop.decide(&deposit, "release").await["customer"], "ada");
}

/// Z5810.
#[tokio::test]
async fn a_deposit_that_waits_or_is_held_funds_only_its_own_refund() {
    let (mut shop, screen) = Shop::screened(1_000, &[(5_000, Fail), (6_000, Refuse)]).await;
    shop.config.cold = Some(Cold {
        account: key(7).address(),
        sweep_above: Some(Amount(4_000)),
        sweep_down_to: Amount(3_000),
    });
    shop.restart().await;
    let [waiting, held] = [shop.deposit(5_000).await, shop.deposit(6_000).await];
    shop.assert_told(&held, &[HELD]).await;
    // No feed shows this one, so the books cannot know whose it is.
    shop.committee
        .certify(shop.transfer(NO_REFERENCE, 2_500), now());
    let withdrawal = shop.withdraw("w", 3_000).await;
    let has_moved = |it: &Value| it["status"] != "unsigned";
    let moved = eventually(async || Some(shop.get(&withdrawal).await).filter(has_moved)).await;
    assert_eq!(moved["status"], "awaiting_funds");

    screen.say(6_000, Allow);
    let refund = path_of(&shop.ask_refund(&held, 6_000).await);
    shop.once(&refund, "status", "confirmed").await;
    shop.once(&held, "deposit_status", "refunded").await;
    assert_eq!(shop.sent(), [6_000]);
    screen.say(5_000, Allow);
    shop.assert_told(&waiting, &[RECEIVED]).await;
    shop.once(&withdrawal, "status", "confirmed").await;
}

/// Z5804.
#[tokio::test]
async fn health_fails_while_a_deposit_has_waited_a_minute() {
    let (shop, screen) = Shop::screened(1_000, &[(500, Fail)]).await;
    let deposit = shop.deposit(500).await;
    shop.execute("UPDATE payments SET created_at = created_at - 60000")
        .await;
    assert!(
        shop.text("/health")
            .await
            .contains("payments?status=waiting")
    );
    assert!(
        shop.text("/v1/metrics")
            .await
            .contains("lantern_merchant_deposits_waiting 1\n")
    );
    screen.say(500, Allow);
    shop.assert_told(&deposit, &[RECEIVED]).await;
    eventually(async || (shop.text("/health").await == "ok\n").then_some(())).await;
}

/// Z5607. The others pass while the very same questions are still open.
#[tokio::test]
async fn a_question_that_hangs_holds_up_no_other() {
    let (shop, screen) = Shop::screened(1_000, &[(500, Hang)]).await;
    let hanging = [shop.withdraw("hangs", 500).await, shop.deposit(500).await];
    // A slow machine may time a question out, but not during each of these.
    let mut has_passed = false;
    for amount in 100..103 {
        eventually(async || (screen.in_hand() == 2).then_some(())).await;
        let before = hanging.each_ref().map(|it| screen.words_on(it).len());
        shop.paid(&amount.to_string(), amount).await;
        shop.assert_told(&shop.deposit(amount).await, &[RECEIVED])
            .await;
        let after = hanging.each_ref().map(|it| screen.words_on(it).len());
        has_passed |= screen.in_hand() == 2 && after == before;
    }
    assert!(has_passed);
}

/// Z5608.
#[tokio::test]
async fn only_an_object_is_an_answer_and_it_may_have_a_report() {
    let report =
        json!({"report": {"lists": ["no match. ".repeat(600)]}, "allow": true}).to_string();
    let twice = r#"{"allow": false, "allow": true}"#;
    let words = [
        (100, Body("[true]")),
        (200, Body(twice)),
        (300, Body(report.leak())),
    ];
    let (shop, screen) = Shop::screened(1_000, &words).await;
    for amount in [100, 200] {
        let path = shop.withdraw(&amount.to_string(), amount).await;
        eventually(async || {
            (screen.words_on(&path).len() > 1 || !shop.sent().is_empty()).then_some(())
        })
        .await;
        assert!(shop.sent().is_empty());
    }
    shop.paid("long", 300).await;
}

/// Z5801.
#[tokio::test]
async fn an_ended_statement_outlasts_a_release_a_late_yes_a_new_cold_account_and_a_restore() {
    let (mut shop, screen) = Shop::screened(1_000, &[(500, Fail), (666, Refuse)]).await;
    let backup = shop.back_up().await;
    let [late, held, prompt] = [
        shop.deposit(500).await,
        shop.deposit(666).await,
        shop.deposit(100).await,
    ];
    shop.assert_told(&held, &[HELD]).await;
    shop.assert_told(&prompt, &[RECEIVED]).await;
    let end = now() + 1;
    let first = shop.default_statement_until(end).await;

    screen.say(500, Allow);
    shop.assert_told(&late, &[RECEIVED]).await;
    shop.decide(&held, "release").await;
    assert_eq!(shop.default_statement_until(end).await, first);
    let later_end = now() + 1;
    let second = shop.default_statement_until(later_end).await;
    let sum_of = |kind: &str, lines: &[(String, i64)]| -> i64 {
        lines.iter().filter(|it| it.0 == kind).map(|it| it.1).sum()
    };
    let lines = shop.statement().await;
    assert_eq!(
        [sum_of("deposit", &lines), sum_of("payment", &lines)],
        [1_266, 1_000]
    );

    shop.config.cold = Some(Cold {
        account: key(9).address(),
        sweep_above: None,
        sweep_down_to: Amount(0),
    });
    for database in [
        shop.config.database.clone(),
        backup,
        shop.new_database().await,
    ] {
        shop.go_back_to(database).await;
        shop.start().await;
        assert_eq!(shop.default_statement_until(end).await, first);
        assert_eq!(shop.default_statement_until(later_end).await, second);
    }
}

/// Z5805.
#[tokio::test]
async fn a_follower_sees_each_deposit_once_it_is_credited() {
    let (shop, screen) = Shop::screened(1_000, &[(500, Fail), (666, Refuse)]).await;
    let [late, held, prompt] = [
        shop.deposit(500).await,
        shop.deposit(666).await,
        shop.deposit(100).await,
    ];
    shop.assert_told(&held, &[HELD]).await;
    shop.assert_told(&prompt, &[RECEIVED]).await;
    let mut after = 0;
    for payment in shop.get("/v1/payments").await.as_array().unwrap() {
        after = payment["number"].as_u64().unwrap();
    }

    screen.say(500, Allow);
    shop.assert_told(&late, &[RECEIVED]).await;
    shop.decide(&held, "release").await;
    for filter in ["customer=ada&", ""] {
        let page = shop
            .get(&format!("/v1/payments?{filter}after={after}"))
            .await;
        let credited = page
            .as_array()
            .unwrap()
            .iter()
            .map(|it| json!([it["amount"], it["customer"]]));
        assert_eq!(
            Value::from_iter(credited),
            json!([["500", "ada"], ["666", "ada"]])
        );
    }
    assert_eq!(shop.count("/v1/payments").await, 4);
    assert_eq!(
        shop.get(&format!("{late}/receipt")).await["inclusion"]["transfer"]["amount"],
        "500"
    );
    shop.linger().await;
    assert_eq!(shop.get("/v1/account").await["missing"], "0");
}

/// Z7073. The owner pays by hand while the service is down, and validators prune that receipt.
#[tokio::test]
async fn a_pruned_receipt_holds_up_only_the_deposits_that_it_could_refund() {
    let mut shop = Shop::keyless().await;
    let screen = Screen::new(&[(666, Refuse)]).await;
    let link = shop.link_of("ada").await;
    let paid = *shop.pay(NO_REFERENCE, 1_000).transfer();
    shop.once("/v1/account", "received", "1000").await;
    shop.stop().await;
    let early = shop.pay(link["id"].as_str().unwrap(), 300);
    let early = format!("/v1/payments/{}", Payment::id_of(early.transfer().slot()));
    let by_hand = |sequence| Transfer {
        sender: paid.recipient,
        recipient: paid.sender,
        sequence,
        amount: 100,
        ..paid
    };
    shop.committee.certify(by_hand(0), now());
    shop.committee.pruned_below.send_replace(1);
    shop.client = shop
        .client
        .clone()
        .with_timeout(std::time::Duration::from_secs(2));
    shop.restart_with(Some(&screen)).await;
    eventually(async || (shop.get("/v1/treasury").await["certified_below"] == 1).then_some(()))
        .await;
    eventually(async || screen.words_on(&early).pop()).await;

    let [allowed, held] = [shop.deposit(500).await, shop.deposit(666).await];
    shop.once(&allowed, "customer", "ada").await;
    shop.once(&held, "deposit_status", "held").await;
    assert_eq!(shop.decide(&held, "release").await["customer"], "ada");
    assert_eq!(shop.get(&early).await["deposit_status"], "waiting");
    assert_eq!(shop.get("/v1/treasury").await["state"], "learning");

    shop.committee.pruned_below.send_replace(0);
    shop.once(&early, "customer", "ada").await;
}

/// Z7446. As above. A clock that is an hour ahead has seen some of the slots settled, or all.
#[tokio::test]
async fn a_clock_that_was_ahead_holds_up_no_deposit_once_it_is_mended() {
    for sighted_below in [1, 2] {
        let mut shop = Shop::keyless().await;
        let screen = Screen::new(&[]).await;
        shop.link_of("ada").await;
        let paid = *shop.pay(NO_REFERENCE, 1_000).transfer();
        shop.once("/v1/account", "received", "1000").await;
        shop.stop().await;
        for sequence in 0..2 {
            let by_hand = Transfer {
                sender: paid.recipient,
                recipient: paid.sender,
                sequence,
                amount: 100,
                ..paid
            };
            shop.committee.certify(by_hand, now());
        }
        shop.committee.pruned_below.send_replace(2);
        shop.restart_with(Some(&screen)).await;
        eventually(async || (shop.get("/v1/treasury").await["certified_below"] == 2).then_some(()))
            .await;
        shop.stop().await;
        // What that start leaves, if its clock is ahead.
        let sightings = serde_json::json!({sighted_below.to_string(): now() + 3_600_000});
        shop.execute(&format!(
            "DELETE FROM history_cursors WHERE id = 'settled by'; \
             INSERT INTO history_cursors VALUES ('settled by', '{sightings}')"
        ))
        .await;
        shop.start().await;
        // A deposit that came before the start's read would rightly wait.
        eventually(async || {
            shop.deposit(500).await;
            let credited = shop.get("/v1/payments?customer=ada").await;
            credited.get(0).map(drop)
        })
        .await;
    }
}

/// Z7070.
#[tokio::test]
async fn a_restore_under_a_running_service_brings_back_no_screen() {
    let (mut shop, _screen) = Shop::screened(1_000, &[]).await;
    shop.dump().await;
    shop.restart_with(None).await;
    shop.revert().await;
    shop.once(&shop.deposit(500).await, "customer", "ada").await;
    shop.paid("w", 100).await;
}

/// Z7070. The first instance has yet to restart with the screen.
#[tokio::test]
async fn a_restore_under_a_running_service_takes_no_screen_away() {
    let mut shop = Shop::funded(1_000).await;
    let screen = Screen::new(&[(666, Refuse)]).await;
    let old = shop.config.public_url.clone();
    shop.dump().await;
    shop.config.screen = Some(Endpoint::new(screen.url.clone()));
    shop.start_as("b").await;
    shop.config.public_url = old;
    // With this write, the first instance learns of the second.
    shop.link_of("ada").await;
    shop.revert().await;
    shop.treasury_once("signing").await;
    let (withdrawal, deposit) = (shop.withdraw("w", 666).await, shop.deposit(666).await);
    shop.linger().await;
    assert_eq!(shop.get(&deposit).await["customer"], Value::Null);
    assert_ne!(shop.get(&withdrawal).await["screening"], Value::Null);
    assert!(shop.sent().is_empty());
}

/// Z7070. The first instance is out of touch with the books while the second starts with the screen.
#[tokio::test]
async fn a_new_screen_judges_nothing_until_every_instance_has_seen_it() {
    let mut shop = Shop::funded(1_000).await;
    // Nothing restores SQLite under a running service.
    if !shop.is_on_postgres() {
        return;
    }
    let link = shop.link_of("ada").await;
    shop.stop().await;
    let screen = Screen::new(&[(666, Refuse)]).await;
    shop.config.screen = Some(Endpoint::new(screen.url.clone()));
    shop.start_as("b").await;
    let paid = shop.pay(link["id"].as_str().unwrap(), 666);
    shop.assert_awaits_instances().await;
    assert!(screen.asked.borrow().is_empty());

    shop.start_as("a").await;
    let path = format!("/v1/payments/{}", Payment::id_of(paid.transfer().slot()));
    shop.once(&path, "deposit_status", "held").await;
}

impl Shop {
    /// A stopped shop, whose owner has paid by hand, and whose receipt validators have pruned.
    async fn lacking_a_receipt() -> Self {
        let mut shop = Self::keyless().await;
        shop.link_of("ada").await;
        let paid = *shop.pay(NO_REFERENCE, 1_000).transfer();
        shop.once("/v1/account", "received", "1000").await;
        shop.stop().await;
        let by_hand = Transfer {
            sender: paid.recipient,
            recipient: paid.sender,
            sequence: 0,
            amount: 100,
            ..paid
        };
        shop.committee.certify(by_hand, now());
        shop.committee.pruned_below.send_replace(1);
        shop.client = (shop.client.clone()).with_timeout(std::time::Duration::from_secs(2));
        shop
    }

    async fn has_sighted(&self) {
        let treasury = async || self.get("/v1/treasury").await;
        eventually(async || (treasury().await["certified_below"] == 1).then_some(())).await;
    }
}

/// Z7446. The only gateway that gives the time says that it is ten years later.
#[tokio::test]
async fn no_gateway_holds_up_deposits_for_years() {
    use std::sync::atomic::Ordering::Relaxed;
    let mut shop = Shop::lacking_a_receipt().await;
    let screen = Screen::new(&[]).await;
    shop.gateways[0].hides_clocks.store(true, Relaxed);
    (shop.gateways[1].clock_offset).send_replace(10 * 365 * 86_400_000);
    shop.restart_with(Some(&screen)).await;
    shop.has_sighted().await;
    shop.gateways[0].hides_clocks.store(false, Relaxed);
    eventually(async || {
        shop.deposit(500).await;
        let credited = shop.get("/v1/payments?customer=ada").await;
        credited.get(0).map(drop)
    })
    .await;
}

/// Z7701.
#[tokio::test]
async fn health_says_what_each_deposit_waits_for() {
    let mut shop = Shop::lacking_a_receipt().await;
    let screen = Screen::new(&[(500, Fail)]).await;
    shop.restart_with(Some(&screen)).await;
    shop.has_sighted().await;
    shop.deposit(500).await;
    shop.execute("UPDATE payments SET created_at = 1").await;
    let health = shop.text("/health").await;
    assert!(health.contains("a minute for the screen"), "{health}");
    assert!(!health.contains("the books lack"), "{health}");

    shop.execute("UPDATE payments SET made_at = 1").await;
    let health = shop.text("/health").await;
    assert!(health.contains("the books lack"), "{health}");
    assert!(!health.contains("for the screen"), "{health}");
}
