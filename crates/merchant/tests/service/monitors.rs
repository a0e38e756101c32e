//! `/ready` and `/health` fail while the service cannot do its job.

use crate::{
    gateway::now,
    shop::{NO_REFERENCE, Shop, eventually},
};
use std::fs;

impl Shop {
    pub async fn says_once(&self, path: &str, words: &str) {
        eventually(async || self.text(path).await.contains(words).then_some(())).await;
    }
}

/// H16.
#[tokio::test]
async fn it_is_not_ready_while_its_database_takes_no_write() {
    let shop = Shop::open().await;
    let [fill, free] = match shop.is_on_postgres() {
        true => [
            "ALTER TABLE totals ADD CONSTRAINT no_room CHECK (writes < 0) NOT VALID",
            "ALTER TABLE totals DROP CONSTRAINT no_room",
        ],
        false => [
            "CREATE TRIGGER no_room BEFORE INSERT ON totals BEGIN SELECT raise(FAIL, 'full'); END",
            "DROP TRIGGER no_room",
        ],
    };
    shop.execute(fill).await;
    shop.says_once("/ready", "unavailable").await;
    shop.execute(free).await;
    shop.says_once("/ready", "ok\n").await;
}

/// Z1026. A pipe that nobody reads holds whoever opens it.
#[tokio::test]
async fn it_is_not_ready_while_its_send_log_hangs() {
    let shop = Shop::funded(1_000).await;
    let [file, pipe, kept] =
        ["entries-0000000000", "pipe", "kept"].map(|name| shop.send_log("a").join(name));
    assert!(
        std::process::Command::new("mkfifo")
            .arg(&pipe)
            .status()
            .unwrap()
            .success()
    );
    fs::rename(&file, &kept).unwrap();
    fs::hard_link(&pipe, &file).unwrap();
    let check = async {
        let refusal = std::panic::AssertUnwindSafe(shop.says_once("/ready", "unavailable"));
        let outcome = futures_util::FutureExt::catch_unwind(refusal).await;
        fs::rename(&kept, &file).unwrap();
        fs::File::options()
            .read(true)
            .write(true)
            .open(&pipe)
            .unwrap();
        outcome.unwrap();
    };
    tokio::join!(
        shop.post("/v1/invoices", "k", serde_json::json!({"amount": "5"})),
        check
    );
    shop.says_once("/ready", "ok\n").await;
}

/// Z1025.
#[tokio::test]
async fn it_is_not_healthy_while_an_event_waits_behind_an_endpoint_that_hangs() {
    let mut shop = Shop::open().await;
    let working = shop.config.webhook.clone();
    let hung = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    shop.config.webhook.as_mut().unwrap().url = format!("http://{}", hung.local_addr().unwrap());
    shop.restart().await;
    shop.pay(NO_REFERENCE, 1_000);
    shop.once("/v1/account", "received", "1000").await;
    shop.execute(&format!(
        "UPDATE events SET id = 'evt_000000000000', due_at = {}",
        now() - 61_000
    ))
    .await;
    assert!(shop.text("/health").await.contains("Webhooks"));
    shop.config.webhook = working;
    shop.restart().await;
    shop.says_once("/health", "ok\n").await;
}

/// Z1056.
#[tokio::test]
async fn it_delivers_what_the_ledger_has_lost_and_is_not_healthy_until_that_has_it() {
    let shop = Shop::funded(1_000).await;
    let payment = *shop.pay(NO_REFERENCE, 500).transfer();
    shop.once("/v1/account", "received", "1500").await;
    shop.paid("w", 100).await;
    let payout = *shop.committee.seen.borrow().iter().next().unwrap();
    for lost in [payment, payout] {
        shop.committee
            .ledger
            .send_modify(|ledger| _ = ledger.remove(&lost.slot()));
        shop.says_once("/health", "The ledger lacks").await;
        let is_delivered = || {
            shop.gateways
                .iter()
                .any(|it| it.delivered.borrow().contains(&lost))
        };
        eventually(async || is_delivered().then_some(())).await;
        shop.committee.certify(lost, now());
        shop.says_once("/health", "ok\n").await;
    }
}

/// Z1933.
#[tokio::test]
async fn it_delivers_dust_that_the_ledger_has_lost() {
    lose_dust(false).await;
}

/// This much of Z1933 is open.
#[tokio::test]
#[should_panic(expected = "dust that the ledger lost is never delivered")]
async fn it_delivers_dust_that_the_ledger_and_the_database_have_both_lost() {
    lose_dust(true).await;
}

/// Payments are delivered in order.
async fn lose_dust(is_restored: bool) {
    let mut shop = Shop::funded(1_000).await;
    shop.config.dust_below = Some(10);
    shop.restart().await;
    let backup = shop.back_up().await;
    let lost = [5, 500].map(|amount| *shop.pay(NO_REFERENCE, amount).transfer());
    shop.once("/v1/account", "received", "1505").await;
    if is_restored {
        // A list waits until its payments are in the send log.
        eventually(async || shop.get("/v1/payments").await.get(2).map(drop)).await;
        shop.go_back_to(backup).await;
        shop.start().await;
        shop.once("/v1/account", "received", "1505").await;
    }
    shop.committee
        .ledger
        .send_modify(|ledger| ledger.retain(|_, it| !lost.contains(it)));
    let is_delivered = |transfer| {
        shop.gateways
            .iter()
            .any(|it| it.delivered.borrow().contains(&transfer))
    };
    eventually(async || is_delivered(lost[1]).then_some(())).await;
    assert!(
        is_delivered(lost[0]),
        "dust that the ledger lost is never delivered"
    );
}
