//! A send log in a shared table: twins, snapshots, a table that fails or goes back, and the move from files.
//!
//! These need PostgreSQL, and `scripts/test-postgres` runs them with each kind of books.

use crate::{
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, eventually, new_postgres_database, path_of},
};
use futures_util::future::join_all;
use lantern_merchant::{Enrolment, Error, Merchant};
use serde_json::{Value, json};
use sqlx::{AssertSqlSafe, Connection as _, Executor as _, PgConnection};
use std::fs;

const KEEP: &str = "CREATE TABLE kept AS SELECT * FROM lantern_send_log";
const PUT_BACK: &str = "DELETE FROM lantern_send_log; INSERT INTO lantern_send_log SELECT * FROM kept; DROP TABLE kept";

/// A new database for a table, if there is a server.
async fn new_table() -> Option<String> {
    let server = std::env::var("LANTERN_TEST_TABLE").or(std::env::var("LANTERN_TEST_POSTGRES"));
    Some(new_postgres_database(&server.ok()?).await)
}

impl Shop {
    /// As [`Self::funded`] with 10.00, and its send log in a table. There is none without PostgreSQL.
    pub async fn with_a_table() -> Option<Self> {
        Self::moved_to_a_table(Self::funded(1_000)).await
    }

    pub async fn moved_to_a_table(shop: impl Future<Output = Self>) -> Option<Self> {
        let table = new_table().await?;
        let mut shop = shop.await;
        shop.stop().await;
        shop.config.send_log_table = Some(table);
        assert_eq!(shop.enrol().await.unwrap(), Enrolment::Moved);
        shop.start().await;
        Some(shop)
    }

    pub async fn with_a_table_and_a_waiting_payout() -> Option<(Self, String)> {
        let shop = Self::with_a_table().await?;
        let path = shop.withdraw("waiting", 2_000).await;
        shop.once(&path, "status", "awaiting_funds").await;
        Some((shop, path))
    }

    async fn enrol(&self) -> Result<Enrolment, Error> {
        Merchant::enrol(&self.config, self.client.network(), Some(&self.wallet)).await
    }

    async fn in_table(&self, sql: &str) {
        let mut db = PgConnection::connect(self.config.send_log_table.as_ref().unwrap())
            .await
            .unwrap();
        db.execute(AssertSqlSafe(sql.to_owned())).await.unwrap();
    }

    /// As a snapshot of the machine does, or a new machine.
    fn lose_notes(&self) {
        fs::remove_dir_all(self.send_log("in-table")).unwrap();
    }

    /// Posts to the instance at `url`, until it gives an answer that stands.
    pub async fn insist_at(&self, url: &str, path: &str, key: &str, body: Value) -> Value {
        eventually(async || {
            let request = reqwest::Client::new()
                .post(format!("{url}{path}"))
                .json(&body);
            let request = request
                .bearer_auth(&self.config.api_key)
                .header("idempotency-key", key);
            let answer: Value = request.send().await.unwrap().json().await.unwrap();
            (answer["retry"] != true).then_some(answer)
        })
        .await
    }

    /// Checks that nothing is written, or said of `path`.
    async fn assert_refuses(&self, path: &str) {
        assert_eq!(self.get(path).await["code"], "unavailable");
        assert_eq!(self.get("/health").await["code"], "unavailable");
        let sale = self
            .post("/v1/invoices", "refused", json!({"amount": "5"}))
            .await;
        assert_eq!(sale["code"], "unavailable");
    }

    /// What a restore must leave as it is.
    async fn records(&self) -> Vec<Value> {
        let mut all = Vec::new();
        for list in ["invoices", "payments", "payouts", "deposit-links"] {
            let page =
                eventually(async || self.get(&format!("/v1/{list}")).await.as_array().cloned())
                    .await;
            for mut record in page {
                // Numbers leap at a restore, and the links hold this run's port.
                let changing = ["number", "first_number", "checkout_url", "payment_link"];
                record
                    .as_object_mut()
                    .unwrap()
                    .retain(|name, _| !changing.contains(&name.as_str()));
                all.push(record);
            }
        }
        all.sort_by_key(|record| record["id"].to_string());
        all
    }

    /// Makes a record of each kind.
    async fn trade(&self, name: &str) {
        let invoice = self.invoice(900).await;
        self.pay(&invoice, 1_000);
        let refund = json!({"payment": self.payment_of(&invoice).await, "amount": "10"});
        let refund = self.insist("/v1/refunds", name, refund).await;
        self.once(&path_of(&refund), "status", "confirmed").await;
        self.post("/v1/deposit-links", "k", json!({"customer": name}))
            .await;
        self.cancel(&self.withdraw(&format!("{name} cancelled"), 50_000).await)
            .await;
        self.paid(name, 100).await;
    }
}

/// Every test ends by checking that no slot was signed twice.
#[tokio::test]
async fn twins_with_their_own_books_pay_each_request_once() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    let copy = shop.back_up().await;
    let first = shop.config.public_url.clone();
    shop.config.database = copy;
    shop.start().await;
    let twins = [first, shop.config.public_url.clone()];

    let ask = async |(url, amount): (&String, u64)| {
        let request = json!({"recipient": key(8).address(), "amount": amount.to_string()});
        path_of(
            &shop
                .insist_at(url, "/v1/payouts", &amount.to_string(), request)
                .await,
        )
    };
    for round in 0..4 {
        // Each twin gets one request of its own, and one that the other gets too.
        let amounts = [0, 1, 2, 2].map(|offset| 20 + 3 * round + offset);
        for path in join_all(twins.iter().cycle().zip(amounts).map(ask)).await {
            shop.once(&path, "status", "confirmed").await;
        }
    }
    let mut sent = shop.sent();
    sent.sort();
    assert_eq!(sent, (20..32).collect::<Vec<_>>());
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_twin_knows_at_once_what_the_other_has_acknowledged() {
    let Some((mut shop, path)) = Shop::with_a_table_and_a_waiting_payout().await else {
        return;
    };
    let copy = shop.back_up().await;
    let other = shop.config.public_url.clone();
    shop.config.database = copy;
    shop.start().await;

    for sale in 0..10 {
        let invoice = shop
            .insist_at(
                &other,
                "/v1/invoices",
                &sale.to_string(),
                json!({"amount": "5"}),
            )
            .await;
        let id = invoice["id"].as_str().unwrap();
        assert_eq!(shop.get(&format!("/v1/invoices/{id}")).await["id"], id);
    }
    let cancelled = shop
        .insist_at(&other, &format!("{path}/cancel"), "k", json!({}))
        .await;
    assert_eq!(cancelled["status"], "cancelled");
    shop.assert_nothing_waits().await;

    shop.insist_at(&other, "/v1/treasury/halt", "k", json!({}))
        .await;
    assert!(shop.get("/v1/treasury").await["halted"].is_string());
}

#[tokio::test]
async fn a_signature_that_only_a_gateway_holds_survives_a_snapshot_of_the_whole_machine() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    let backup = shop.back_up().await;
    let pocketed = shop.pocket("first", 200).await;
    shop.go_back_to(backup).await;
    shop.lose_notes();
    shop.start().await;

    let second = shop.withdraw("second", 300).await;
    assert_eq!(shop.get(&pocketed).await["status"], "signed");
    shop.committee.holds_transfers.send_replace(false);
    shop.once(&second, "status", "confirmed").await;
    assert_eq!(shop.sent(), [200, 300]);
}

#[tokio::test]
async fn the_move_takes_the_file_log_along_so_that_any_backup_comes_back_whole() {
    let Some(table) = new_table().await else {
        return;
    };
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    shop.trade("before").await;
    shop.stop().await;
    shop.config.send_log_table = Some(table.clone());
    assert!(
        matches!(shop.merchant().await, Err(Error::TableLost)),
        "an empty table was believed"
    );
    assert_eq!(shop.enrol().await.unwrap(), Enrolment::Moved);
    assert_eq!(shop.enrol().await.unwrap(), Enrolment::Unchanged);

    // Neither old settings nor a machine that has missed the move can go on without the table.
    shop.config.send_log_table = None;
    assert!(matches!(shop.merchant().await, Err(Error::TableUnnamed)));
    shop.lose_notes();
    assert!(matches!(shop.merchant().await, Err(Error::TableUnnamed)));

    shop.config.send_log_table = Some(table);
    shop.start().await;
    shop.trade("after").await;
    let records = shop.records().await;
    for database in [backup, shop.new_database().await] {
        shop.go_back_to(database).await;
        shop.lose_outbox();
        shop.start().await;
        assert_eq!(shop.records().await, records);
        shop.treasury_once("signing").await;
        shop.assert_balanced().await;
    }
}

#[tokio::test]
async fn books_that_need_a_file_log_which_was_not_moved_halt() {
    let Some(table) = new_table().await else {
        return;
    };
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let backup = shop.back_up().await;
    shop.start_apart("b").await;
    shop.treasury_once("signing").await;
    let lost = format!("/v1/invoices/{}", shop.invoice(900).await);

    shop.stop_first().await;
    shop.move_to("a");
    shop.config.send_log_table = Some(table);
    assert_eq!(shop.enrol().await.unwrap(), Enrolment::Moved);
    let sale = shop.post("/v1/invoices", "k", json!({"amount": "5"})).await;
    assert_eq!(
        sale["code"], "unavailable",
        "the other instance went on with its file"
    );

    shop.go_back_to(backup).await;
    shop.start().await;
    shop.treasury_once("halted").await;
    assert_ne!(shop.get(&lost).await["code"], "not_found");
}

#[tokio::test]
async fn a_table_that_goes_back_stops_everything_until_its_rows_are_back_or_the_operator_vouches() {
    let Some((mut shop, path)) = Shop::with_a_table_and_a_waiting_payout().await else {
        return;
    };
    for loss in [
        "DELETE FROM lantern_send_log",
        "ALTER TABLE lantern_send_log SET UNLOGGED",
    ] {
        shop.linger().await;
        shop.in_table(&format!("{KEEP}; {loss}")).await;
        shop.assert_refuses(&path).await;
        shop.in_table(&format!(
            "ALTER TABLE lantern_send_log SET LOGGED; {PUT_BACK}"
        ))
        .await;
        shop.paid(loss, 100).await;
    }

    let backup = shop.back_up().await;
    shop.in_table(KEEP).await;
    shop.hold(&path).await;
    shop.in_table(PUT_BACK).await;
    shop.assert_refuses(&path).await;
    shop.stop().await;
    shop.lose_notes();
    assert!(matches!(shop.merchant().await, Err(Error::TableLost)));

    assert_eq!(shop.enrol().await.unwrap(), Enrolment::BegunAnew);
    shop.start().await;
    shop.treasury_once("halted").await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.assert_nothing_waits().await;

    // The table never got that cancellation back, and these books never had it.
    shop.go_back_to(backup).await;
    shop.start().await;
    shop.assert_held_in("halted").await;
}

#[tokio::test]
async fn a_machine_notices_when_the_table_and_the_books_go_back_together() {
    let Some((mut shop, path)) = Shop::with_a_table_and_a_waiting_payout().await else {
        return;
    };
    let backup = shop.back_up().await;
    shop.in_table(KEEP).await;
    shop.cancel(&path).await;
    shop.go_back_to(backup).await;
    shop.in_table(PUT_BACK).await;
    assert!(matches!(shop.merchant().await, Err(Error::TableLost)));

    assert_eq!(shop.enrol().await.unwrap(), Enrolment::BegunAnew);
    shop.start().await;
    shop.assert_halts_for(&path).await;
}

#[tokio::test]
async fn old_rows_may_be_deleted_and_books_that_need_them_halt() {
    let Some((mut shop, path)) = Shop::with_a_table_and_a_waiting_payout().await else {
        return;
    };
    let backup = shop.back_up().await;
    shop.hold(&path).await;
    shop.invoice(900).await;
    shop.in_table("DELETE FROM lantern_send_log WHERE position < (SELECT max(position) FROM lantern_send_log)").await;
    shop.restart().await;
    shop.paid("with the newest row", 100).await;

    shop.go_back_to(backup).await;
    shop.start().await;
    shop.assert_halts_for(&path).await;
}

#[tokio::test]
async fn a_row_that_was_altered_is_not_copied() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    let backup = shop.back_up().await;
    shop.withdraw("large", 77_777).await;
    shop.go_back_to(backup).await;
    shop.in_table("UPDATE lantern_send_log SET entry = replace(entry, '77777', '77')")
        .await;
    let refusal = shop.merchant().await.err().unwrap().to_string();
    assert!(refusal.contains("altered"), "{refusal}");
}

/// The books lose their last commit, as after a crash between the two.
#[tokio::test]
async fn books_that_go_back_under_a_running_service_catch_up_before_they_answer() {
    let Some(shop) = Shop::with_a_table().await else {
        return;
    };
    shop.dump().await;
    shop.trade("lost").await;
    let records = shop.records().await;
    shop.revert().await;
    assert_eq!(shop.records().await, records);
    shop.pay(NO_REFERENCE, 100);
    shop.paid("next", 100).await;
    shop.assert_balanced().await;
}

/// Z1560.
#[tokio::test]
async fn a_role_with_its_own_schema_gets_no_second_table() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    shop.stop().await;
    let table = shop.config.send_log_table.clone().unwrap();
    let search = format!(
        "ALTER DATABASE {} SET search_path = own",
        table.rsplit('/').next().unwrap()
    );
    shop.in_table(&format!("CREATE SCHEMA own; {search}")).await;
    assert!(matches!(shop.enrol().await, Err(Error::TableUnfit(_))));

    shop.in_table(&format!("{search}, public")).await;
    assert_eq!(shop.enrol().await.unwrap(), Enrolment::Unchanged);
    shop.start().await;
    shop.paid("w", 100).await;
}

/// U7.
#[tokio::test]
async fn a_cancellation_holds_though_the_table_the_books_and_the_disk_all_go_back() {
    let Some((mut shop, path)) = Shop::with_a_table_and_a_waiting_payout().await else {
        return;
    };
    let backup = shop.back_up().await;
    shop.in_table(KEEP).await;
    shop.cancel(&path).await;
    shop.go_back_to(backup).await;
    shop.in_table(PUT_BACK).await;
    shop.lose_notes();
    shop.start().await;
    shop.assert_is_called_off(&path).await;
}

impl Shop {
    /// The server is shared, so a function of this database stands for its new timeline.
    async fn promote_table(&self) {
        let url = self.config.send_log_table.as_ref().unwrap();
        let database = url.rsplit('/').next().unwrap();
        self.in_table(&format!(
            "CREATE FUNCTION pg_walfile_name(pg_lsn) RETURNS text LANGUAGE sql RETURN '0000000200'; \
             ALTER DATABASE {database} SET search_path = public, pg_catalog; \
             SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = '{database}' AND pid <> pg_backend_pid()"
        ))
        .await;
    }
}

/// Z7700. The whole site fails over, to replicas that are behind, and to a new machine.
#[tokio::test]
async fn a_promoted_table_that_lost_rows_with_the_books_denies_nothing() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    shop.treasury_once("signing").await;
    shop.linger().await;
    let backup = shop.back_up().await;
    shop.in_table(KEEP).await;
    let invoice = format!("/v1/invoices/{}", shop.invoice(900).await);
    shop.pay(NO_REFERENCE, 500);
    shop.once("/v1/account", "received", "1500").await;
    let end = now() + 1;
    shop.default_statement_until(end).await;

    shop.go_back_to(backup).await;
    shop.in_table(PUT_BACK).await;
    shop.lose_notes();
    shop.promote_table().await;
    shop.start().await;
    shop.treasury_once("halted").await;
    assert_eq!(shop.get(&invoice).await["code"], "may_be_forgotten");
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.assert_is_forgotten(end).await;
}

/// Z7700. The books have run on, and the table still has their last row.
#[tokio::test]
async fn a_promotion_under_a_running_service_is_no_loss() {
    let Some(shop) = Shop::with_a_table().await else {
        return;
    };
    shop.paid("before", 100).await;
    shop.promote_table().await;
    shop.treasury_once("halted").await;
    let unknown = format!("/v1/invoices/{}", "1".repeat(32));
    shop.once(&unknown, "code", "not_found").await;
}

/// U5.
#[tokio::test]
async fn signing_halts_once_when_the_tables_replica_is_promoted() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    let backup = shop.back_up().await;
    shop.paid("before", 100).await;
    shop.stop().await;
    shop.promote_table().await;

    shop.start().await;
    let after = shop.withdraw("after", 200).await;
    shop.assert_held_in("halted").await;
    assert!(shop.text("/v1/treasury").await.contains("failed over"));
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.once(&after, "status", "confirmed").await;

    // The log has the new timeline, so older books do not halt for it again.
    shop.go_back_to(backup).await;
    shop.start().await;
    shop.paid("later", 300).await;
    assert_eq!(shop.sent(), [100, 200, 300]);
}

/// Z7072. Release 0.3.0 takes any JSON object for an entry, and refuses a table with any other row.
#[tokio::test]
async fn no_row_can_be_read_by_an_earlier_release() {
    let Some(shop) = Shop::with_a_table().await else {
        return;
    };
    shop.trade("new").await;
    let mut db = PgConnection::connect(shop.config.send_log_table.as_ref().unwrap())
        .await
        .unwrap();
    let rows: Vec<String> = sqlx::query_scalar("SELECT entry FROM lantern_send_log")
        .fetch_all(&mut db)
        .await
        .unwrap();
    assert!(!rows.is_empty());
    assert!(
        rows.iter()
            .all(|row| serde_json::from_str::<Value>(row).is_err())
    );
}

impl Shop {
    /// Takes the books, the table and the disk back, and runs the command that the guide asks for.
    async fn restore_all_and_halt(&mut self, backup: String) {
        self.go_back_to(backup).await;
        self.in_table(PUT_BACK).await;
        self.lose_notes();
        let network = self.client.network();
        Merchant::halt_books(&self.config, network, Some(&self.wallet), "Restored.")
            .await
            .unwrap();
    }
}

/// Z7444. The books go back once more after the command.
#[tokio::test]
async fn resuming_opens_a_lane_if_a_table_was_halted_by_command() {
    let Some(mut shop) = Shop::moved_to_a_table(Shop::funded(10_000)).await else {
        return;
    };
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    shop.restart().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("after an emergency", 100).await;
    assert_eq!(shop.get("/v1/treasury").await["lane"], 0);

    let backups = [shop.back_up().await, shop.back_up().await];
    shop.stop().await;
    shop.in_table(KEEP).await;
    let [first, second] = backups;
    shop.restore_all_and_halt(first).await;
    shop.go_back_to(second).await;
    shop.start().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("after a restore", 200).await;
    assert_eq!(shop.get("/v1/treasury").await["lane"], 1);
}

/// Z7443.
#[tokio::test]
async fn a_restored_table_changes_no_period_that_has_ended() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    let early = now();
    let kept = shop.default_statement_until(early).await;
    let backup = shop.back_up().await;
    shop.in_table(KEEP).await;
    shop.pay(NO_REFERENCE, 500);
    shop.once("/v1/account", "received", "1500").await;
    let end = now() + 1;
    shop.default_statement_until(end).await;

    shop.restore_all_and_halt(backup).await;
    shop.start().await;
    shop.once("/v1/account", "received", "1500").await;
    shop.assert_is_forgotten(end).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.assert_is_forgotten(end).await;
    assert_eq!(shop.default_statement_until(early).await, kept);
    shop.default_statement_until(now() + 1_000).await;
}

/// Z7516.
#[tokio::test]
async fn a_halt_under_a_fast_clock_spoils_no_later_period() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    shop.stop().await;
    // So that only what the command reads from the clock is this late.
    let halted_at = now() + 5;
    eventually(async || (now() >= halted_at).then_some(())).await;
    let network = shop.client.network();
    Merchant::halt_books(&shop.config, network, Some(&shop.wallet), "Restored.")
        .await
        .unwrap();
    // What it leaves, if that clock is centuries ahead.
    shop.execute(&format!(
        r#"UPDATE history_cursors SET cursor = '1' || cursor
            WHERE CASE WHEN id LIKE '%gap since %' THEN CAST(cursor AS BIGINT) >= {halted_at} ELSE false END;
        UPDATE history_cursors SET cursor = replace(cursor, '"noticed_at":', '"noticed_at":1') WHERE id = 'loss'"#
    ))
    .await;

    shop.start().await;
    shop.assert_is_forgotten(halted_at).await;
    // Clocks that agree may differ by 10 s.
    shop.default_statement_until(now() + 10_001).await;
}
