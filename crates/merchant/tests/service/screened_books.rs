//! Books that release 0.3.0 wrote, with a deposit in each state, keep those states and their ended period.
//!
//! `tests/books-7` is from `lantern merchant` at `6b8a55a2`, on the network of `gateway.rs`. Its two folders have the books and
//! send log of SQLite and of PostgreSQL, and in `answers.json` the ledger, the lists and a statement as that release gave them.

use crate::{
    gateway::{key, now},
    screen::{Screen, Word::*},
    shop::{BACK_TO_VERSION_5, NO_REFERENCE, Shop, TABLES, eventually},
};
use lantern_client::KeyFile;
use lantern_merchant::{Cold, records::Amount};
use serde_json::{Value, json};
use sqlx::{AssertSqlSafe, Connection as _, Executor as _, PgConnection};
use std::{fs, path::Path};

/// A shop with those books, or with only their send log. Its screen gives no answer about what waited.
async fn upgraded(with_database: bool) -> (Shop, Screen, Value) {
    let mut shop = Shop::open().await;
    shop.go_back_to(shop.new_database().await).await;
    shop.lose_outbox();
    let kind = if shop.is_on_postgres() {
        "postgres"
    } else {
        "sqlite"
    };
    let released = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/books-7")
        .join(kind);
    let text = |name| fs::read_to_string(released.join(name)).unwrap();
    fs::create_dir_all(shop.send_log("a")).unwrap();
    for file in fs::read_dir(released.join("send-log"))
        .unwrap()
        .map(Result::unwrap)
    {
        fs::copy(file.path(), shop.send_log("a").join(file.file_name())).unwrap();
    }
    fs::write(shop.wallet.join("key.json"), text("key.json")).unwrap();
    shop.config.account = KeyFile::load(&shop.wallet).unwrap().address();
    if with_database && shop.is_on_postgres() {
        shop.execute(&text("books.sql")).await;
    } else if with_database {
        fs::copy(released.join("merchant.db"), &shop.config.database).unwrap();
    }

    let answers: Value = serde_json::from_str(&text("answers.json")).unwrap();
    for transfer in answers["ledger"].as_array().unwrap() {
        shop.committee
            .certify(serde_json::from_value(transfer.clone()).unwrap(), now());
    }
    shop.config.cold = Some(Cold {
        account: key(7).address(),
        sweep_above: None,
        sweep_down_to: Amount(0),
    });
    let screen = Screen::new(&[(500, Fail), (9_000, Refuse)]).await;
    shop.restart_with(Some(&screen)).await;
    shop.treasury_once("signing").await;
    (shop, screen, answers)
}

async fn assert_keep_their_story(with_database: bool) {
    let (shop, screen, answers) = upgraded(with_database).await;
    let path = |list: &str, amount: &str| {
        let mut records = answers[list].as_array().unwrap().iter();
        format!(
            "/v1/{list}/{}",
            records.find(|it| it["amount"] == amount).unwrap()["id"]
                .as_str()
                .unwrap()
        )
    };
    for list in ["payments", "payouts"] {
        for old in answers[list].as_array().unwrap() {
            let new = shop
                .get(&format!("/v1/{list}/{}", old["id"].as_str().unwrap()))
                .await;
            for (field, value) in old.as_object().unwrap() {
                assert!(
                    new[field] == *value || (field == "number" && !with_database),
                    "{field} of {old} is now {new}"
                );
            }
        }
    }
    let states = [
        ("100", "allowed"),
        ("500", "waiting"),
        ("601", "held"),
        ("602", "released"),
        ("603", "kept"),
        ("604", "refunded"),
    ];
    for (amount, status) in states {
        let deposit = shop.get(&path("payments", amount)).await;
        assert_eq!(
            [&deposit["deposit_status"], &deposit["depositor"]],
            [status, "ada"]
        );
    }
    assert_eq!(shop.get("/v1/account").await["withheld"], "1101");
    assert_eq!(
        shop.get(&path("payouts", "500")).await["screening"],
        "waiting"
    );
    let end = answers["until"].as_u64().unwrap();
    assert_eq!(
        shop.default_statement_until(end).await,
        answers["statement"]
    );

    screen.say(500, Allow);
    shop.decide(&path("payments", "601"), "release").await;
    shop.pay(NO_REFERENCE, 10_000);
    shop.once(&path("payouts", "500"), "status", "confirmed")
        .await;
    // That release did not record its yes, so the screen is asked again.
    shop.once(&path("payouts", "9000"), "screening", "refused")
        .await;
    eventually(async || (shop.link_of("ada").await["received"] == json!("1803")).then_some(()))
        .await;
    assert_eq!(
        shop.default_statement_until(end).await,
        answers["statement"]
    );
}

#[tokio::test]
async fn the_books_of_release_0_3_0_keep_their_story() {
    assert_keep_their_story(true).await;
}

#[tokio::test]
async fn its_send_log_brings_the_same_story_back_to_empty_books() {
    assert_keep_their_story(false).await;
}

/// Z7044. Only PostgreSQL can be restored while the service runs.
#[tokio::test]
async fn older_books_that_are_restored_under_running_instances_are_migrated() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let first = shop.config.public_url.clone();
    shop.start_as("b").await;
    let invoice = shop
        .insist("/v1/invoices", "old", json!({"amount": "5"}))
        .await;
    let tables = Vec::from_iter(TABLES.split_whitespace()).join(", ");
    let restore = format!("LOCK {tables}; {BACK_TO_VERSION_5}; UPDATE birthmark SET id = 1");
    // It may lose a deadlock.
    eventually(async || {
        let mut db = PgConnection::connect(&shop.config.database).await.ok()?;
        db.execute(AssertSqlSafe(restore.clone())).await.ok()
    })
    .await;

    for url in [shop.config.public_url.clone(), first] {
        shop.config.public_url.clone_from(&url);
        shop.invoice_once(invoice["id"].as_str().unwrap(), "amount", "5")
            .await;
        let open = async || {
            shop.post("/v1/invoices", &url, json!({"amount": "6"}))
                .await
        };
        eventually(async || (open().await["amount"] == "6").then_some(())).await;
    }
    shop.paid("after", 100).await;
}

/// Z7045. A later release has migrated the books, or another instance has moved their log to a table.
#[tokio::test]
async fn an_instance_that_its_books_have_left_behind_is_not_ready() {
    let moved = r#"DELETE FROM instances; INSERT INTO history_cursors VALUES ('send log', '{"head": {"vouched_at": 0, "position": 0, "hash": ""}, "lacks_entries": false}')"#;
    for change in ["UPDATE totals SET version = 99", moved] {
        let shop = Shop::funded(1_000).await;
        shop.execute(change).await;
        assert!(shop.post("/v1/invoices", "k", json!({"amount": "5"})).await["id"].is_null());
        assert_ne!(shop.text("/ready").await, "ok\n");
        assert!(shop.get("/v1/payments").await["code"].is_string());
    }
}
