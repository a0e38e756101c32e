//! Whatever the service acknowledged survives a restore of the database, as long as the send log does. If that is
//! lost too, the service notices before it signs.

use crate::{
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, TABLES, eventually, path_of},
};
use lantern_merchant::{Scope, records::Amount};
use serde_json::{Value, json};
use std::{fs, path::PathBuf};

impl Shop {
    /// Copies every table, in one transaction, while the service runs.
    pub async fn dump(&self) {
        let copy = |table| format!("CREATE TABLE old_{table} AS SELECT * FROM {table};");
        self.under_the_lock(TABLES.split_whitespace().map(copy).collect())
            .await;
    }

    /// Puts the dump of `tables` back, in one transaction, while the service runs.
    pub async fn restore(&self, tables: &str) {
        let put =
            |table| format!("DELETE FROM {table}; INSERT INTO {table} SELECT * FROM old_{table};");
        self.under_the_lock(tables.split_whitespace().map(put).collect())
            .await;
    }

    /// As a snapshot of the database's machine, with its memory, does: the lineage stays the same.
    pub async fn revert(&self) {
        self.restore(&TABLES.replace("birthmark", "")).await;
    }

    async fn under_the_lock(&self, statements: String) {
        let begin = if self.is_on_postgres() {
            "BEGIN; LOCK totals"
        } else {
            "BEGIN IMMEDIATE"
        };
        self.execute(&format!("{begin}; {statements} COMMIT")).await;
    }

    /// Starts another instance beside those that run. Requests go to it from now on.
    pub async fn start_as(&mut self, instance: &str) {
        self.config.instance = Some(instance.into());
        self.start().await;
    }

    /// Each file of the first instance's send log.
    pub fn read_send_log(&self) -> Vec<(Vec<u8>, PathBuf)> {
        let folder = match self.config.send_logs.as_ref().filter(|_| !self.has_key) {
            Some(logs) => logs.join("keyless.a"),
            None => self.send_log("a"),
        };
        let files = fs::read_dir(folder).unwrap();
        let paths = files.map(|file| file.unwrap().path());
        paths.map(|path| (fs::read(&path).unwrap(), path)).collect()
    }

    /// Leaves the first instance's log as a crash between its last commit and that entry does.
    pub fn tear_last_entry(&self) {
        let entries = self.send_log("a").join("entries-0000000000");
        let bytes = fs::read(&entries).unwrap();
        fs::write(entries, &bytes[..bytes.len() - 10]).unwrap();

        // The witness had been told of the write, and not of its sync.
        let witness = &self.witnesses("a-")[0];
        let text = fs::read_to_string(witness).unwrap();
        let synced = text[..20].parse::<u64>().unwrap() - 10;
        Self::write_witness(witness, &format!("{synced:020}{}", &text[20..]));
    }

    async fn link(&self) -> String {
        let link = self
            .post("/v1/deposit-links", "k", json!({"customer": "ada"}))
            .await;
        link["id"].as_str().unwrap().into()
    }

    /// A shop with a payout that the account cannot cover, and that payout's path.
    pub async fn with_a_waiting_payout() -> (Self, String) {
        let shop = Self::funded(1_000).await;
        let path = shop.withdraw("waiting", 2_000).await;
        shop.once(&path, "status", "awaiting_funds").await;
        (shop, path)
    }

    /// What a restore must leave as it is of each record in `list`.
    async fn lasting(&self, list: &str) -> Value {
        let mut records = self.get(list).await;
        for record in records.as_array_mut().unwrap() {
            let fields = record.as_object_mut().unwrap();
            fields.retain(|name, _| name != "number" && name != "first_number");
        }
        records
    }
}

#[tokio::test]
async fn all_that_was_acknowledged_is_back_before_the_first_answer() {
    let mut shop = Shop::funded(10_000).await;
    shop.config.limits.per_payout = Some(Amount(1_000));
    let finance = shop.add_key("finance", &[Scope::Approve]).await;
    let old = shop.invoice(900).await;
    let backup = shop.back_up().await;

    let open = shop
        .post("/v1/invoices", "order", json!({"amount": "1000"}))
        .await;
    let paid = shop.invoice(900).await;
    for id in [&old, &paid, &shop.link().await] {
        shop.pay(id, 1000);
    }
    let refund = json!({"payment": shop.payment_of(&paid).await, "amount": "300"});
    let refund = path_of(&shop.post("/v1/refunds", "refund", refund).await);
    let request =
        json!({"recipient": key(8).address(), "amount": "2000", "reference": "ab".repeat(16)});
    let large = path_of(&shop.post("/v1/payouts", "large", request).await);
    shop.post_as(&finance, &format!("{large}/approve"), "k", json!({}))
        .await;
    for path in [&refund, &large] {
        shop.once(path, "status", "confirmed").await;
    }
    shop.withdraw("unapproved", 3_000).await;
    shop.cancel(&shop.withdraw("cancelled", 3_000).await).await;
    shop.assert_balanced().await;

    let payment = shop.payment_of(&paid).await;
    let receipts = [
        format!("{large}/receipt"),
        format!("/v1/payments/{}/receipt", payment.as_str().unwrap()),
    ];
    let everything = async |shop: &Shop| {
        let mut all = vec![shop.get(&receipts[0]).await, shop.get(&receipts[1]).await];
        for list in ["invoices", "payments", "payouts", "deposit-links"] {
            all.push(shop.lasting(&format!("/v1/{list}")).await);
        }
        all
    };
    let before = everything(&shop).await;

    // Validators have pruned, and there is no indexer.
    shop.go_back_to(backup).await;
    shop.committee.pruned_below.send_replace(2);
    shop.gateways.iter().for_each(|gateway| gateway.prune());
    shop.start().await;
    assert_eq!(everything(&shop).await, before);

    let again = shop
        .post("/v1/invoices", "order", json!({"amount": "1000"}))
        .await;
    assert_eq!(again["id"], open["id"]);
    shop.paid("new", 100).await;
    assert_eq!(shop.sent().len(), 3);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn entries_come_back_from_many_files_and_a_missing_file_halts() {
    let mut shop = Shop::funded(1_000).await;
    let backups = [shop.back_up().await, shop.back_up().await];
    let text = "x".repeat(490);
    let terms = json!({"amount": "1", "description": text, "metadata": {"a": text, "b": text, "c": text, "d": text}});
    for round in 0..20 {
        let keys: Vec<_> = (0..100).map(|number| format!("{round}-{number}")).collect();
        let requests = keys
            .iter()
            .map(|key| shop.post("/v1/invoices", key, terms.clone()));
        futures_util::future::join_all(requests).await;
    }

    let [first, second] = backups;
    shop.go_back_to(first).await;
    shop.start().await;
    assert!(
        shop.text("/v1/metrics")
            .await
            .contains("invoices_open 2000")
    );
    shop.treasury_once("signing").await;

    shop.go_back_to(second).await;
    fs::remove_file(shop.send_log("a").join("entries-0000000000")).unwrap();
    shop.start().await;
    shop.treasury_once("halted").await;
}

/// A refund from the dashboard has a random key, so nobody can send its request again.
#[tokio::test]
async fn a_payment_that_was_refunded_before_a_restore_is_not_refunded_again() {
    let mut shop = Shop::funded(10_000).await;
    let payment = shop.get("/v1/payments").await[0]["id"].clone();
    shop.pay(NO_REFERENCE, 10_000);
    let backup = shop.back_up().await;
    let refund = json!({"payment": payment});
    let first = shop
        .post("/v1/refunds", "dashboard-1", refund.clone())
        .await;
    shop.once(&path_of(&first), "status", "confirmed").await;

    shop.go_back_to(backup).await;
    shop.start().await;
    shop.once(&path_of(&first), "status", "confirmed").await;
    let second = shop.post("/v1/refunds", "dashboard-2", refund).await;
    assert_eq!(second["code"], "not_refundable");
    shop.paid("last", 100).await;
    assert_eq!(shop.sent(), [10_000, 100]);
}

#[tokio::test]
async fn an_invoice_that_was_cancelled_and_refunded_does_not_become_paid() {
    let mut shop = Shop::funded(1_000).await;
    let id = shop.invoice(900).await;
    let backup = shop.back_up().await;
    shop.act(&format!("/v1/invoices/{id}"), "cancel").await;
    shop.show(&shop.committee.certify(shop.transfer(&id, 1000), now() + 1));
    let refund = json!({"payment": shop.payment_of(&id).await});
    let refund = shop.post("/v1/refunds", "refund", refund).await;
    shop.once(&path_of(&refund), "status", "confirmed").await;

    shop.go_back_to(backup).await;
    shop.start().await;
    let invoice = shop.invoice_once(&id, "received", "1000").await;
    assert_eq!(invoice["status"], "expired", "{:?}", shop.events().await);
}

#[tokio::test]
async fn a_halt_holds_through_a_restore_and_so_does_the_resumption() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let backups = [shop.back_up().await, shop.back_up().await];
    shop.act("/v1/treasury", "halt").await;

    let [first, second] = backups;
    shop.go_back_to(first).await;
    shop.pay(NO_REFERENCE, 10_000);
    shop.start().await;
    shop.linger().await;
    assert_eq!(shop.sent(), [0; 0], "nobody has resumed");
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.once(&path, "status", "confirmed").await;

    shop.go_back_to(second).await;
    shop.start().await;
    shop.paid("new", 100).await;
    assert_eq!(shop.sent(), [2_000, 100]);
}

/// The machine is lost. The books come from a backup, and the wallet from its phrase.
#[tokio::test]
async fn a_send_log_that_is_lost_is_waited_for() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let invoice = shop.invoice(900).await;
    let backup = shop.back_up().await;
    shop.hold(&path).await;

    shop.go_back_to(backup).await;
    shop.lose_outbox();
    shop.pay(NO_REFERENCE, 10_000);
    shop.start().await;
    for path in [&path, &format!("/v1/invoices/{invoice}")] {
        assert_eq!(shop.get(path).await["code"], "catching_up");
    }
    assert_eq!(shop.sent(), [0; 0], "it was cancelled");

    shop.retire_the_absent().await;
    shop.treasury_once("halted").await;
    shop.act(&path, "cancel").await;
    shop.act("/v1/treasury", "resume").await;
    shop.paid("new", 100).await;
    assert_eq!(shop.sent(), [100]);
    shop.assert_balanced().await;
}

/// Only the database is restored. But `listen` or the machine's name has changed, and so has the default `instance`.
#[tokio::test]
async fn a_send_log_under_another_name_is_not_overlooked() {
    let mut shop = Shop::funded(10_000).await;
    let backup = shop.back_up().await;
    shop.pocket("first", 200).await;
    shop.go_back_to(backup).await;
    shop.start_as("moved").await;
    if shop.is_on_postgres() {
        shop.assert_catching_up("second", 300).await;
        shop.start_as("a").await;
    }

    let second = shop.withdraw("second", 300).await;
    shop.linger().await;
    shop.committee.holds_transfers.send_replace(false);
    shop.once(&second, "status", "confirmed").await;
    assert_eq!(shop.sent(), [200, 300]);
}

/// Has a payout cancelled after a backup of the whole machine, and restores that: to new files if `is_copied`, and
/// otherwise as a snapshot of the disk would. The payout is cancelled again if the service halts.
async fn restore_the_whole_machine(is_copied: bool) {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let backup = shop.back_up().await;
    let files = shop.read_send_log();
    shop.linger().await;
    shop.hold(&path).await;

    shop.go_back_to(backup).await;
    for (bytes, path) in files {
        let target = if is_copied {
            path.with_extension("copy")
        } else {
            path.clone()
        };
        fs::write(&target, bytes).unwrap();
        fs::rename(target, path).unwrap();
    }
    shop.pay(NO_REFERENCE, 10_000);
    shop.start().await;
    let new = shop.withdraw("new", 100).await;
    if shop.get("/v1/treasury").await["state"] == "halted" {
        shop.act(&path, "cancel").await;
        shop.act("/v1/treasury", "resume").await;
        shop.restart().await;
    }
    shop.once(&new, "status", "confirmed").await;
    assert_eq!(shop.sent(), [100], "a cancelled payout was sent");
}

#[tokio::test]
async fn a_send_log_that_is_copied_back_with_the_database_halts_the_treasury() {
    restore_the_whole_machine(true).await;
}

#[tokio::test]
async fn a_cancellation_holds_through_a_snapshot_of_the_whole_machine() {
    restore_the_whole_machine(false).await;
}

/// The network does tell which slots were used.
#[tokio::test]
async fn a_transfer_that_a_snapshot_of_the_whole_machine_forgot_halts_the_treasury() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    let files = shop.read_send_log();
    shop.paid("first", 100).await;

    shop.go_back_to(backup).await;
    for (bytes, path) in files {
        fs::write(path, bytes).unwrap();
    }
    shop.start().await;
    shop.treasury_once("halted").await;
    shop.act("/v1/treasury", "resume").await;
    shop.paid("first", 100).await;
    shop.paid("second", 200).await;
    assert_eq!(shop.sent(), [100, 200]);
}

#[tokio::test]
async fn a_cancellation_holds_through_a_restore_that_keeps_the_lineage() {
    let (shop, path) = Shop::with_a_waiting_payout().await;
    shop.dump().await;
    shop.cancel(&path).await;
    shop.revert().await;

    shop.pay(NO_REFERENCE, 10_000);
    assert_eq!(shop.get(&path).await["status"], "cancelled");
    shop.paid("new", 100).await;
    assert_eq!(shop.sent(), [100]);
}

/// Both are stopped for the restore, and the one that starts first has logged nothing that the backup lacks.
#[tokio::test]
async fn a_cancellation_holds_when_another_instance_starts_first() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    shop.start_as("b").await;
    shop.linger().await;
    shop.stop().await;
    shop.dump().await;
    shop.start_as("a").await;
    shop.cancel(&path).await;
    shop.stop().await;
    shop.restore(TABLES).await;

    shop.pay(NO_REFERENCE, 10_000);
    shop.start_as("b").await;
    assert_ne!(shop.get(&path).await["status"], "awaiting_funds");
    shop.start_as("a").await;
    shop.paid("new", 100).await;
    assert_eq!(shop.sent(), [100]);
}

#[tokio::test]
async fn an_instance_that_the_backup_lacks_is_waited_for() {
    for is_running in [true, false] {
        let mut shop = Shop::funded(10_000).await;
        shop.dump().await;
        // This name comes before `a`, so the new instance takes the lead.
        shop.start_as("0").await;
        shop.linger().await;
        shop.pocket("first", 200).await;

        if !is_running {
            shop.stop().await;
        }
        shop.restore(TABLES).await;
        if !is_running {
            shop.start_as("a").await;
            if shop.is_on_postgres() {
                shop.assert_catching_up("second", 300).await;
                shop.start_as("0").await;
            }
        }
        let second = shop.withdraw("second", 300).await;
        shop.linger().await;
        shop.committee.holds_transfers.send_replace(false);
        shop.once(&second, "status", "confirmed").await;
        assert_eq!(shop.sent(), [200, 300]);
    }
}

/// Its log lacks the invoice's cancellation, and the feed brings the late payment again.
#[tokio::test]
async fn an_instance_records_only_deposits_while_another_is_awaited() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let (id, link) = (shop.invoice(900).await, shop.link().await);
    let backup = shop.back_up().await;
    shop.act(&format!("/v1/invoices/{id}"), "cancel").await;
    shop.go_back_to(backup).await;
    shop.pay(&id, 1000);
    shop.pay(&link, 700);
    shop.start_as("b").await;
    shop.says_once("/v1/metrics", "lantern_merchant_balance 1700.0")
        .await;

    shop.start_as("a").await;
    let invoice = shop.invoice_once(&id, "received", "1000").await;
    assert_eq!(invoice["status"], "expired");
}

/// Without a key the send log is blanked, so only the feed can bring the deposit back.
#[tokio::test]
async fn the_feed_goes_back_with_the_database() {
    for shop in [Shop::open().await, Shop::keyless().await] {
        let link = shop.link().await;
        shop.become_busy();
        shop.dump().await;
        let slot = shop.pay(&link, 700).transfer().slot();
        let path = format!("/v1/payments/{}-{}", slot.sender, slot.sequence);
        shop.once(&path, "customer", "ada").await;
        shop.blank_keyless_log();
        shop.revert().await;
        shop.once(&path, "customer", "ada").await;
    }
}

/// A backend that polls with `?after=` is not told of a failover.
#[tokio::test]
async fn a_list_that_is_followed_shows_what_comes_after_a_restore() {
    for mut shop in [Shop::open().await, Shop::keyless().await] {
        let link = shop.link().await;
        let backup = shop.back_up().await;
        (0..3).for_each(|_| _ = shop.pay(&link, 100));
        shop.once("/v1/account", "received", "300").await;
        let mut pages = Vec::new();
        for list in ["/v1/events", "/v1/payments"] {
            pages.push(format!(
                "{list}?after={}",
                shop.get(list).await[2]["number"]
            ));
        }

        shop.go_back_to(backup).await;
        shop.blank_keyless_log();
        shop.gateways.iter().for_each(|gateway| gateway.prune());
        shop.start().await;
        let slot = shop.pay(&link, 700).transfer().slot();
        for page in pages {
            let shows_it = async || {
                shop.text(&page)
                    .await
                    .contains(&format!("-{}", slot.sequence))
            };
            eventually(async || shows_it().await.then_some(())).await;
        }
    }
}

#[tokio::test]
async fn a_deposit_link_is_the_same_in_books_that_are_made_anew() {
    let mut shop = Shop::open().await;
    let link = shop.link().await;
    shop.go_back_to(shop.new_database().await).await;
    shop.lose_outbox();
    shop.start().await;
    assert_eq!(shop.link().await, link);
    assert_ne!(Shop::open().await.link().await, link);
}

/// The database is lost, with no backup, and `init` has given the new one the account's present figures.
#[tokio::test]
async fn books_that_are_made_anew_beside_an_old_send_log_pay_nothing_again() {
    let mut shop = Shop::funded(1_000).await;
    shop.paid("old", 100).await;
    shop.go_back_to(shop.new_database().await).await;
    shop.config.opening_balance = 1_000;
    (shop.config.opening_sequence, shop.config.opening_spent) = (1, 100);
    shop.start().await;
    shop.treasury_once("halted").await;
    shop.act("/v1/treasury", "resume").await;

    assert_eq!(shop.paid("old", 100).await["sequence"], 0);
    shop.paid("new", 200).await;
    assert_eq!(shop.sent(), [100, 200]);
    shop.once("/v1/treasury", "balance", "700").await;
    shop.assert_balanced().await;
}

/// Z1032.
#[tokio::test]
async fn a_power_cut_before_an_entry_spoils_no_earlier_backup() {
    // Resuming opens a lane, which takes funds.
    let mut shop = Shop::funded(1_000).await;
    shop.invoice(900).await;
    let backup = shop.back_up().await;
    // A start's own entries are out of the way.
    shop.linger().await;
    let path = format!("/v1/invoices/{}", shop.invoice(900).await);
    shop.stop().await;
    shop.tear_last_entry();
    shop.lose_witnesses();
    shop.start().await;
    if shop.state_once_learnt().await == "halted" {
        assert!(!shop.is_on_postgres(), "its database ran on");
        shop.act("/v1/treasury", "resume").await;
    }
    shop.treasury_once("signing").await;

    shop.go_back_to(backup).await;
    shop.start().await;
    assert_eq!(shop.state_once_learnt().await, "signing");
    shop.once(&path, "status", "open").await;
}

#[tokio::test]
async fn a_service_without_the_key_keeps_its_invoices_through_a_restore() {
    let mut shop = Shop::keyless().await;
    shop.restart().await;
    let backup = shop.back_up().await;
    let path = format!("/v1/invoices/{}", shop.invoice(900).await);
    shop.go_back_to(backup).await;
    shop.start().await;
    assert_eq!(shop.get(&path).await["status"], "open");
    shop.treasury_once("signing").await;
}

/// The caller got no answer, and has since seen that the payout is held.
#[tokio::test]
async fn a_write_that_crashed_before_its_entry_is_logged_at_the_next_start() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let backup = shop.back_up().await;
    // A start's own entries are out of the way.
    shop.linger().await;
    shop.hold(&path).await;
    shop.stop().await;
    shop.tear_last_entry();
    shop.start().await;

    shop.go_back_to(backup).await;
    shop.pay(NO_REFERENCE, 10_000);
    shop.start().await;
    shop.paid("new", 100).await;
    assert_eq!(shop.sent(), [100]);
}

#[tokio::test]
async fn settings_that_are_built_by_hand_cannot_leave_the_send_log_out() {
    let mut shop = Shop::keyless().await;
    shop.invoice(900).await;
    shop.stop().await;
    let logs = shop.config.send_logs.take();
    // The second names a wallet, and the service is not given it.
    for (wallet, send_logs) in [(None, None), (Some("hot".into()), logs)] {
        (shop.config.wallet, shop.config.send_logs) = (wallet, send_logs);
        let refusal = shop.merchant().await.err().expect("it ran with no log");
        assert!(refusal.to_string().contains("`send_logs`"), "{refusal}");
    }
}

/// Z5306. Earlier releases read that file as text, and do not start if they cannot.
#[tokio::test]
async fn a_send_log_is_stamped_so_that_earlier_releases_refuse_it() {
    let mut shop = Shop::funded(1_000).await;
    shop.stop().await;
    let id = shop.send_log("a").join("id");
    assert!(std::fs::read_to_string(&id).is_err());

    let stamped = std::fs::read(&id).unwrap();
    std::fs::write(&id, &stamped[..8]).unwrap();
    shop.start().await;
    shop.paid("after an upgrade", 100).await;
    assert_eq!(std::fs::read(&id).unwrap(), stamped);

    shop.stop().await;
    std::fs::write(&id, [&stamped[..9], &[2]].concat()).unwrap();
    let refusal = shop.merchant().await.err().unwrap().to_string();
    assert!(refusal.contains("later release"), "{refusal}");
}
