//! Machines that reboot, whose disks go back, or that cannot read each other's send logs.

use crate::{
    gateway::{key, now},
    screen::{Screen, Word},
    shop::{NO_REFERENCE, Shop, TABLES, eventually, path_of},
};
use futures_util::future::join_all;
use lantern_client::Client;
use lantern_merchant::{Merchant, Scope, records::Amount};
use lantern_protocol::Transfer;

use serde_json::{Value, json};
use sqlx::{AssertSqlSafe, Connection as _, Executor as _, PgConnection};
use std::{fs, path::PathBuf, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _, copy, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::sleep,
};

/// The database, and each file of the first instance's send log.
type Snapshot = (String, Vec<(Vec<u8>, PathBuf)>);

impl Shop {
    async fn snapshot(&mut self) -> Snapshot {
        let backup = self.back_up().await;
        self.stop().await;
        let files = self.read_send_log();
        self.start().await;
        (backup, files)
    }

    async fn roll_back(&mut self, (backup, files): Snapshot) {
        self.go_back_to(backup).await;
        for (_, path) in self.read_send_log() {
            if files.iter().all(|(_, kept)| *kept != path) {
                fs::remove_file(path).unwrap();
            }
        }
        for (bytes, path) in files {
            fs::write(path, bytes).unwrap();
        }
    }

    /// Restarts the machine, and the database with it.
    pub async fn reboot(&mut self) {
        self.stop().await;
        self.lose_witnesses();
        self.execute("DELETE FROM birthmark; INSERT INTO birthmark VALUES (1)")
            .await;
        self.start().await;
    }

    /// Funds the account, and checks that nothing more is sent while the treasury is in `state`.
    pub async fn assert_held_in(&self, state: &str) {
        let (before, since) = (self.sent(), now());
        self.pay(NO_REFERENCE, 10_000);
        let treasury = eventually(async || {
            let treasury = self.get("/v1/treasury").await;
            (treasury["state"] != "learning").then_some(treasury)
        })
        .await;
        // Time for an idle leader's next read. A slow machine can only hide a payout, and the state shows the bug too.
        sleep(Duration::from_millis((since + 1_500).saturating_sub(now()))).await;
        assert_eq!(self.sent(), before, "a cancelled payout was sent");
        assert_eq!(treasury["state"], state);
    }

    pub async fn state_once_learnt(&self) -> Value {
        let state = async || Some(self.get("/v1/treasury").await["state"].clone());
        eventually(async || state().await.filter(|state| state != "learning")).await
    }

    pub async fn assert_awaits_instances(&self) {
        self.assert_held_in("awaiting_instances").await;
    }

    /// Checks that the treasury has halted, and does what the guide says: cancels `path` again, and resumes.
    pub async fn assert_halts_for(&self, path: &str) {
        self.assert_held_in("halted").await;
        self.insist(&format!("{path}/cancel"), "k", json!({})).await;
        self.insist("/v1/treasury/resume", "k", json!({})).await;
        self.once(path, "status", "cancelled").await;
        self.assert_nothing_waits().await;
    }

    /// A small payout can pass one that awaits funds, so that it goes alone does not show that `path` never will.
    async fn assert_stays_cancelled(&self, path: &str) {
        self.assert_nothing_waits().await;
        assert_eq!(self.get(path).await["status"], "cancelled");
        assert_eq!(self.sent(), [100], "a cancelled payout was sent");
    }

    async fn assert_resumes(&self) {
        self.insist("/v1/treasury/resume", "k", json!({})).await;
        self.paid("after the halt", 100).await;
    }

    /// Cancels `path`, and waits until the network has confirmed that.
    pub async fn cancel(&self, path: &str) {
        let answer = async || Some(self.insist(&format!("{path}/cancel"), "k", json!({})).await);
        let answer = eventually(async || answer().await.filter(|it| it["code"] != "cancelling"));
        assert_eq!(answer.await["status"], "cancelled");
    }

    /// Cancels `path`, and keeps its call-off from being signed, so that only the service's own records have that.
    /// Unless a halt sees to it, no read is answered until an instance stops.
    pub async fn hold(&self, path: &str) {
        let attempt = async || {
            let state = self.state_once_learnt().await;
            self.committee.defers_reads.send_replace(state == "signing");
            let answer = self.act(path, "cancel").await;
            if answer["code"] == "catching_up" {
                self.committee.defers_reads.send_replace(false);
                return None;
            }
            Some(answer)
        };
        let answer = eventually(attempt).await;
        assert_eq!(answer["code"], "cancelling", "{answer}");
        self.is_holding.store(true, Relaxed);
    }

    /// Keeps any call-off from being signed until an instance stops.
    pub fn hold_on(&self) {
        self.committee.defers_reads.send_replace(true);
        self.is_holding.store(true, Relaxed);
    }

    /// Repeats the request "large". Had the send log forgotten its cancellation, nothing would bring that back.
    async fn assert_request_stays_cancelled(&self) {
        let request = json!({"recipient": key(8).address(), "amount": "2000"});
        let payout = self.insist("/v1/payouts", "large", request).await;
        let statuses = ["cancelling", "cancelled"];
        assert!(
            statuses.iter().any(|it| payout["status"] == *it),
            "{payout}"
        );
        self.insist("/v1/treasury/resume", "k", json!({})).await;
        self.once(&path_of(&payout), "status", "cancelled").await;
    }
}

#[tokio::test]
async fn a_snapshot_that_comes_with_a_reboot_halts_the_treasury() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let snapshot = shop.snapshot().await;
    shop.hold(&path).await;
    shop.roll_back(snapshot).await;
    shop.reboot().await;
    assert!(shop.text("/health").await.contains("has rebooted"));

    // A kill does not end the doubt.
    shop.restart().await;
    shop.assert_halts_for(&path).await;
    shop.restart().await;
    shop.paid("after a kill", 100).await;
}

/// Only a gateway holds the forgotten transfer. Every test ends by checking that no slot was signed twice.
#[tokio::test]
async fn no_slot_is_signed_twice_after_a_snapshot() {
    for is_rebooted in [false, true] {
        let mut shop = Shop::funded(1_000).await;
        let snapshot = shop.snapshot().await;
        shop.pocket("first", 200).await;
        shop.roll_back(snapshot).await;
        if is_rebooted {
            shop.lose_witnesses();
        }
        shop.start().await;
        shop.withdraw("second", 300).await;
        shop.assert_held_in("halted").await;
    }
}

#[tokio::test]
async fn a_reboot_needs_nobody_if_the_disk_never_goes_back_but_a_witness_is_still_heard() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    shop.config.disk_never_goes_back = true;
    shop.reboot().await;
    shop.paid("after a reboot", 100).await;

    let snapshot = shop.snapshot().await;
    shop.hold(&path).await;
    shop.roll_back(snapshot).await;
    shop.start().await;
    shop.assert_halts_for(&path).await;
}

/// With files, nothing tells this from a boot from a snapshot (Z192).
#[tokio::test]
async fn a_reboot_with_no_restore_needs_nobody() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    shop.reboot().await;
    let state = shop.state_once_learnt().await;
    assert_ne!(state, "halted", "it waits for its operator");
    shop.paid("after the reboot", 100).await;
}

/// With files, nothing tells this from books that have lost the first one's last writes (Z193).
#[tokio::test]
async fn an_instance_that_returns_alone_takes_over() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    if !shop.is_on_postgres() {
        return;
    }
    shop.start_apart("b").await;
    shop.treasury_once("signing").await;
    shop.stop_last().await;
    shop.paid("by the first", 100).await;
    shop.stop().await;

    shop.start_apart("b").await;
    let state = shop.state_once_learnt().await;
    assert_eq!(state, "signing");
    shop.paid("by the second alone", 100).await;
    shop.start_apart("a").await;
    shop.paid("with both back", 100).await;
}

#[tokio::test]
async fn without_a_table_an_instance_that_returns_alone_awaits_the_other() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    shop.start_apart("b").await;
    shop.treasury_once("signing").await;
    shop.share_log("b", "a");
    shop.stop_last().await;
    shop.paid("by the first", 100).await;
    shop.stop().await;

    shop.start_apart("b").await;
    let state = shop.state_once_learnt().await;
    assert_eq!(state, "awaiting_instances");
    shop.start_apart("a").await;
    shop.paid("with both back", 100).await;
}

#[tokio::test]
async fn a_reboot_needs_nobody_if_the_database_ran_on_elsewhere() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    shop.linger().await;
    shop.stop().await;
    shop.lose_witnesses();
    shop.start().await;
    shop.paid("new", 100).await;
}

/// The first to come back awaits the other. If the database was restarted too, that still proves nothing.
#[tokio::test]
async fn a_reboot_of_both_machines_needs_nobody_unless_the_database_restarted_too() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    shop.start_apart("b").await;
    shop.treasury_once("signing").await;
    for state in ["signing", "halted"] {
        // Each has then logged all that it has written.
        shop.linger().await;
        shop.stop().await;
        if state == "halted" {
            shop.execute("DELETE FROM birthmark; INSERT INTO birthmark VALUES (1)")
                .await;
            shop.witnesses("b-")
                .iter()
                .for_each(|it| fs::remove_file(it).unwrap());
        } else {
            shop.lose_witnesses();
        }
        shop.start_apart("a").await;
        shop.start_apart("b").await;
        let settled = async || {
            let state = shop.get("/v1/treasury").await["state"].clone();
            (state == "signing" || state == "halted").then_some(state)
        };
        assert_eq!(eventually(settled).await, state);
    }
}

/// As when the witnesses' folder is on the disk after all, and a backup has it.
#[tokio::test]
async fn a_copy_of_a_witness_is_not_believed() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let snapshot = shop.snapshot().await;
    let witness = shop.witnesses("a-").remove(0);
    let copy = witness.with_file_name("copy");
    fs::copy(&witness, &copy).unwrap();
    shop.hold(&path).await;
    shop.roll_back(snapshot).await;
    fs::rename(copy, witness).unwrap();
    shop.start().await;
    shop.assert_halts_for(&path).await;
}

/// The machine is in every way as it was, so only the table has the cancellation (Z50).
#[tokio::test]
async fn a_cancellation_holds_through_a_snapshot_of_the_machines_memory_too() {
    let Some((mut shop, path)) = Shop::with_a_table_and_a_waiting_payout().await else {
        return;
    };
    shop.stop().await;
    let witness = shop.witnesses("a-").remove(0);
    let memory = fs::read_to_string(&witness).unwrap();
    let mut files = shop.read_send_log();
    let note = shop.send_log("in-table/a");
    files.push((fs::read(&note).unwrap(), note));
    shop.dump().await;
    shop.start().await;
    shop.cancel(&path).await;

    shop.roll_back((shop.config.database.clone(), files)).await;
    shop.revert().await;
    Shop::write_witness(&witness, &memory);
    shop.start().await;
    shop.assert_stays_cancelled(&path).await;
}

#[tokio::test]
async fn a_request_that_a_snapshot_forgot_is_still_cancelled() {
    let mut shop = Shop::funded(1_000).await;
    let snapshot = shop.snapshot().await;
    let path = shop.withdraw("large", 2_000).await;
    shop.once(&path, "status", "awaiting_funds").await;
    shop.hold(&path).await;
    shop.roll_back(snapshot).await;
    shop.start().await;
    shop.assert_request_stays_cancelled().await;
}

/// The machine is exactly as if that payout had never been asked for (Z50).
#[tokio::test]
async fn a_request_that_a_snapshot_forgot_is_still_cancelled_after_a_reboot() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    let snapshot = shop.snapshot().await;
    let path = shop.withdraw("large", 2_000).await;
    shop.once(&path, "status", "awaiting_funds").await;
    shop.hold(&path).await;
    shop.roll_back(snapshot).await;
    shop.reboot().await;
    shop.assert_request_stays_cancelled().await;
}

/// The same snapshot is restored twice, and the first start after each ends before it has opened the books.
#[tokio::test]
async fn the_tail_brings_back_what_a_disk_lost_while_its_machine_ran() {
    let (mut shop, payout) = Shop::with_a_waiting_payout().await;
    let cancelled = format!("/v1/invoices/{}", shop.invoice(900).await);
    let snapshots = [shop.snapshot().await, shop.snapshot().await];
    shop.cancel(&payout).await;
    shop.act(&cancelled, "cancel").await;
    let new = shop.invoice(900).await;
    let pocketed = shop.pocket("pocketed", 200).await;

    for snapshot in snapshots {
        shop.roll_back(snapshot).await;
        let nowhere = "/nowhere/books.db".into();
        let database = std::mem::replace(&mut shop.config.database, nowhere);
        assert!(shop.merchant().await.is_err());
        shop.config.database = database;
        shop.start().await;
        assert_eq!(shop.get(&cancelled).await["status"], "expired");
        assert_eq!(shop.get(&payout).await["status"], "cancelled");
        shop.invoice_once(&new, "status", "open").await;
        shop.treasury_once("halted").await;
    }
    shop.committee.holds_transfers.send_replace(false);
    shop.once(&pocketed, "status", "confirmed").await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.restart().await;
    shop.paid("second", 300).await;
    assert_eq!(shop.sent(), [200, 300]);
}

/// The service has come back under another name, so the snapshot lacks that log altogether.
#[tokio::test]
async fn a_send_log_that_a_snapshot_has_removed_is_waited_for() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let snapshot = shop.snapshot().await;
    shop.stop().await;
    shop.start_as("b").await;
    shop.hold(&path).await;
    shop.roll_back(snapshot).await;
    fs::remove_dir_all(shop.send_log("b")).unwrap();
    shop.start_as("a").await;
    shop.assert_awaits_instances().await;
    shop.retire_the_absent().await;
    shop.assert_halts_for(&path).await;

    // One that was retired is not waited for again.
    shop.restart().await;
    shop.paid("after a kill", 100).await;
}

#[tokio::test]
async fn the_halt_for_an_old_disk_holds_through_a_further_restore() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let backup = shop.back_up().await;
    let snapshot = shop.snapshot().await;
    shop.hold(&path).await;
    shop.roll_back(snapshot).await;
    drop(shop.merchant().await.unwrap());
    shop.go_back_to(backup).await;
    shop.start().await;
    shop.assert_halts_for(&path).await;
}

/// The log goes back first, while the books still know all. Much later, the books go back.
#[tokio::test]
async fn books_that_need_what_a_send_log_once_lost_halt() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let (backup, files) = shop.snapshot().await;
    shop.hold(&path).await;
    shop.invoice(900).await;
    shop.roll_back((shop.config.database.clone(), files)).await;
    shop.lose_tails();
    shop.start().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;

    shop.go_back_to(backup).await;
    shop.start().await;
    shop.assert_halts_for(&path).await;
}

#[tokio::test]
async fn a_new_instance_records_nothing_until_an_older_one_knows_of_it() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    shop.dump().await;
    shop.stop().await;
    shop.start_apart("b").await;
    for (path, body) in [
        (format!("{path}/cancel"), json!({})),
        ("/v1/deposit-links".into(), json!({"customer": "ada"})),
    ] {
        assert_eq!(shop.post(&path, "k", body).await["code"], "catching_up");
    }
    // SQLite serves one machine.
    if !shop.is_on_postgres() {
        return;
    }

    // The older one only checks in, and logs no write.
    shop.move_to("a");
    drop(shop.merchant().await.unwrap());
    shop.share_log("a", "b");
    shop.cancel(&path).await;
    shop.stop().await;

    shop.restore(TABLES).await;
    shop.start_apart("a").await;
    shop.assert_awaits_instances().await;
    shop.start_apart("b").await;
    shop.assert_nothing_waits().await;
}

#[tokio::test]
async fn a_new_machine_takes_over_once_the_lost_one_is_retired() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    shop.stop().await;
    shop.start_apart("b").await;
    shop.retire_the_absent().await;
    shop.assert_halts_for(&path).await;
    shop.invoice(900).await;
}

/// The second instance is stopped from before the snapshot of the database's memory until after the revert.
#[tokio::test]
async fn an_instance_that_starts_waits_for_what_a_revert_may_have_lost() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    if !shop.is_on_postgres() {
        return;
    }
    shop.start_apart("b").await;
    shop.treasury_once("signing").await;
    shop.share_log("b", "a");
    shop.stop_last().await;
    shop.dump().await;
    shop.cancel(&path).await;
    shop.stop().await;
    shop.revert().await;

    shop.start_apart("b").await;
    shop.assert_awaits_instances().await;
    shop.start_apart("a").await;
    shop.assert_nothing_waits().await;
}

/// Carries connections to `server` while `is_up`, and gives its own address.
async fn link_to(server: String, is_up: watch::Receiver<bool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&server).await.unwrap();
            let mut is_up = is_up.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = is_up.wait_for(|is_up| !is_up) => {}
                    _ = copy_bidirectional(&mut near, &mut far) => {}
                }
            });
        }
    });
    address
}

/// As that, but the second instance runs throughout, and is cut off from the database.
#[tokio::test]
async fn an_instance_that_was_cut_off_waits_for_what_a_revert_may_have_lost() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    if !shop.is_on_postgres() {
        return;
    }
    let (first, url) = (shop.config.public_url.clone(), shop.config.database.clone());
    let server = url.split(['@', '/']).nth(3).unwrap();
    let is_up = watch::Sender::new(true);
    shop.config.database = url.replace(server, &link_to(server.into(), is_up.subscribe()).await);
    shop.start_apart("b").await;
    shop.treasury_once("signing").await;
    shop.config.database = url;
    shop.share_log("b", "a");

    let second = std::mem::replace(&mut shop.config.public_url, first);
    is_up.send_replace(false);
    // The cut has to be longer than any that is overlooked.
    sleep(Duration::from_millis(2_500)).await;
    shop.dump().await;
    shop.cancel(&path).await;
    shop.stop_first().await;
    shop.revert().await;
    is_up.send_replace(true);

    shop.config.public_url = second;
    shop.treasury_once("awaiting_instances").await;
    shop.assert_awaits_instances().await;
    shop.start_apart("a").await;
    shop.assert_nothing_waits().await;
}

/// The write that is read here stands for one whose instance crashed before its entry. The lock holds the service up
/// after that read, until a restore has taken the write away, and its last entry too.
#[tokio::test]
async fn a_write_that_is_restored_away_just_after_it_was_read_is_not_shown() {
    let (shop, path) = Shop::with_a_waiting_payout().await;
    if !shop.is_on_postgres() {
        return;
    }
    shop.linger().await;
    shop.dump().await;
    let mut db = PgConnection::connect(&shop.config.database).await.unwrap();
    db.execute("BEGIN; UPDATE totals SET events = events; LOCK last_entries")
        .await
        .unwrap();
    shop.execute("UPDATE payouts SET status = 'cancelled'")
        .await;

    let restore = async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'last_entries'::regclass \
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database())";
        while sqlx::query_scalar::<_, i64>(waiting)
            .fetch_one(&mut db)
            .await
            .unwrap()
            == 0
        {
            sleep(Duration::from_millis(5)).await;
        }
        let put =
            |table| format!("DELETE FROM {table}; INSERT INTO {table} SELECT * FROM old_{table};");
        let statements: String = TABLES.split_whitespace().map(put).collect();
        db.execute(AssertSqlSafe(statements + "COMMIT"))
            .await
            .unwrap();
    };
    let (answer, ()) = tokio::join!(shop.get(&path), restore);
    assert_ne!(answer["status"], "cancelled", "no log holds that");
    shop.once(&path, "status", "awaiting_funds").await;
}

/// The account has sent a transfer whose receipt is gone. Some of these requests span the write of the quorum's answer.
#[tokio::test]
async fn a_treasury_that_is_learning_is_never_said_to_be_signing() {
    let mut shop = Shop::funded(1_000).await;
    shop.stop().await;
    let by_hand = Transfer {
        sender: shop.config.account,
        sequence: 0,
        recipient: key(7).address(),
        ..shop.transfer(NO_REFERENCE, 100)
    };
    shop.committee.pruned_below.send_replace(1);
    shop.committee.certify(by_hand, now());
    for _ in 0..5 {
        shop.execute("UPDATE treasury SET certified_below = 0")
            .await;
        shop.start().await;
        let ask = async |_| {
            for _ in 0..25 {
                assert_eq!(shop.get("/v1/treasury").await["state"], "learning");
            }
        };
        join_all((0..16).map(ask)).await;
        shop.stop().await;
    }
}

/// A backup that has the witness too is written back into the same files, as `cp -r` does.
#[tokio::test]
async fn a_treasury_whose_witness_is_restored_in_place_halts() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let backup = shop.back_up().await;
    shop.stop().await;
    let mut files = shop.read_send_log();
    let witness = shop.witnesses("a-").remove(0);
    files.push((fs::read(&witness).unwrap(), witness));
    // No backup is both taken and restored in less.
    let later = sleep(Duration::from_millis(2_100));
    shop.start().await;
    shop.hold(&path).await;
    later.await;
    shop.roll_back((backup, files)).await;
    shop.start().await;
    shop.assert_halts_for(&path).await;
}

/// As when it is run by hand for a while, and then by its unit again.
#[tokio::test]
async fn a_witness_that_the_service_has_run_without_is_not_believed() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let backup = shop.back_up().await;
    shop.stop().await;
    let files = shop.read_send_log();
    let elsewhere = tempfile::tempdir().unwrap();
    let usual = shop.config.witnesses.replace(elsewhere.path().into());
    shop.start().await;
    if shop.state_once_learnt().await == "halted" {
        shop.insist("/v1/treasury/resume", "k", json!({})).await;
        shop.lane_once(1).await;
    }
    shop.hold(&path).await;

    shop.roll_back((backup, files)).await;
    shop.config.witnesses = usual.clone();
    shop.start().await;
    shop.assert_halts_for(&path).await;

    // Another name for the same folder is no move.
    let alias = elsewhere.path().join("alias");
    std::os::unix::fs::symlink(usual.unwrap(), &alias).unwrap();
    shop.config.witnesses = Some(alias);
    shop.restart().await;
    shop.restart().await;
    shop.paid("after a kill", 100).await;
}

#[tokio::test]
async fn what_an_old_disk_may_have_forgotten_is_not_denied() {
    for is_rebooted in [false, true] {
        let (mut shop, payout) = Shop::with_a_waiting_payout().await;
        let path = |id: &str| format!("/v1/invoices/{id}");
        let order = async |shop: &Shop| {
            shop.post("/v1/invoices", "order", json!({"amount": "500"}))
                .await
        };
        let paid = order(&shop).await["id"].as_str().unwrap().to_owned();
        let unpaid = shop.invoice(900).await;
        let backup = shop.back_up().await;
        let snapshot = shop.snapshot().await;
        let forgotten = path(&shop.invoice(900).await);
        let receipt = shop.pay(&paid, 500);
        shop.invoice_once(&paid, "status", "paid").await;
        shop.hold(&payout).await;
        assert_eq!(shop.get(&path(&"ab".repeat(16))).await["code"], "not_found");

        shop.roll_back(snapshot).await;
        shop.lose_tails();
        if is_rebooted {
            shop.lose_witnesses();
        }
        shop.gateways.iter().for_each(|gateway| gateway.prune());
        shop.start().await;
        assert_eq!(shop.get(&forgotten).await["code"], "may_be_forgotten");
        assert_eq!(shop.get(&path(&paid)).await["code"], "catching_up");
        assert_eq!(order(&shop).await["code"], "catching_up");
        shop.treasury_once("halted").await;
        assert_eq!(shop.get(&payout).await["code"], "catching_up");
        assert_eq!(shop.count("/v1/payouts?pending=true").await, 1);
        let new = shop.invoice(900).await;
        assert_eq!(shop.get(&path(&new)).await["status"], "open");

        shop.show(&receipt);
        shop.invoice_once(&paid, "status", "paid").await;
        shop.invoice_once(&unpaid, "status", "open").await;
        shop.assert_halts_for(&payout).await;

        // After a reboot, resuming says that nothing was restored. A loss that was seen outlasts a further restore.
        let code = if is_rebooted {
            "not_found"
        } else {
            "may_be_forgotten"
        };
        assert_eq!(shop.get(&forgotten).await["code"], code);
        shop.go_back_to(backup).await;
        shop.start().await;
        // The books have yet to learn that resuming closed their lane.
        let answer = async || Some(shop.get(&forgotten).await).filter(|it| it["retry"] != true);
        assert_eq!(eventually(answer).await["code"], code);
    }
}

/// Each try needs about five seconds in which this machine does not stall for two.
const SET_UPS: usize = 10;

impl Shop {
    /// Two instances on two machines. The first has stopped, and the second has called it absent.
    async fn with_a_survivor() -> Option<(Self, String)> {
        let (mut shop, path) = Shop::with_a_waiting_payout().await;
        if !shop.is_on_postgres() {
            return None;
        }
        // Until then, a stall of this machine would have the second wait for the first, which must then run again.
        shop.start_apart("b").await;
        for _ in 0..SET_UPS {
            shop.treasury_once("signing").await;
            shop.stop_first().await;
            let outcome = async || {
                let mut db = PgConnection::connect(&shop.config.database).await.unwrap();
                let query = "SELECT EXISTS (SELECT FROM instances WHERE lineage LIKE 'awaited%'), \
                    EXISTS (SELECT FROM history_cursors WHERE id LIKE 'absence a-%')";
                let is_noted = shop.has_noted_absence("b", "a");
                let found = sqlx::query_as(query).fetch_one(&mut db).await.unwrap();
                let (is_awaited, is_in_books): (bool, bool) = found;
                let is_absent = is_in_books && is_noted;
                (is_awaited || is_absent).then_some(!is_awaited)
            };
            if eventually(outcome).await {
                return Some((shop, path));
            }
            shop.stop().await;
            shop.start_apart("a").await;
            shop.start_apart("b").await;
        }
        panic!("in {SET_UPS} tries, the second instance always came to await the first");
    }
}

#[tokio::test]
async fn the_last_instance_to_run_needs_nobody_after_a_pause_or_a_kill() {
    let Some((mut shop, _)) = Shop::with_a_survivor().await else {
        return;
    };
    // This stops every task of the service.
    std::thread::sleep(Duration::from_millis(2_500));
    for key in ["after a pause", "after a kill"] {
        let request = json!({"customer": key});
        shop.post("/v1/deposit-links", key, request).await;
        let treasury = shop.get("/v1/treasury").await;
        assert_ne!(treasury["state"], "awaiting_instances", "{key}");
        shop.paid(key, 100).await;
        shop.restart().await;
    }
}

/// The database's memory is reverted to when the first instance was absent, and the second was not looking.
#[tokio::test]
async fn an_absent_instance_that_returns_is_waited_for_again() {
    let Some((mut shop, path)) = Shop::with_a_survivor().await else {
        return;
    };
    shop.stop().await;
    shop.dump().await;
    shop.start_apart("a").await;
    let link = shop
        .post("/v1/deposit-links", "k", json!({"customer": "ada"}))
        .await;
    assert_eq!(link["code"], "catching_up");

    // The second only checks in. One that was running would log nothing, so its start's entry must not give the revert away.
    shop.stop().await;
    shop.move_to("b");
    drop(shop.merchant().await.unwrap());
    shop.execute("UPDATE old_instances o SET logged_below = n.logged_below FROM instances n WHERE o.id = n.id AND o.id LIKE 'b-%'")
        .await;
    shop.share_log("b", "a");
    shop.start_apart("a").await;
    shop.cancel(&path).await;
    shop.stop().await;
    shop.revert().await;

    shop.start_apart("b").await;
    shop.assert_awaits_instances().await;
    shop.start_apart("a").await;
    shop.assert_nothing_waits().await;
}

#[tokio::test]
async fn a_retired_instance_that_returns_is_waited_for_again() {
    let Some((mut shop, path)) = Shop::with_a_survivor().await else {
        return;
    };
    let first = shop.get("/v1/treasury").await["instances"][0]["id"].clone();
    shop.dump().await;
    let first = format!("/v1/treasury/instances/{}", first.as_str().unwrap());
    shop.act(&first, "retire").await;
    shop.start_apart("a").await;
    shop.cancel(&path).await;
    shop.stop().await;
    shop.revert().await;

    shop.start_apart("b").await;
    shop.assert_awaits_instances().await;
    shop.start_apart("a").await;
    shop.assert_nothing_waits().await;
}

/// Carries connections to `server`, and gives its own address. From when a signature is first stored, it carries
/// no request until `is_frozen` is cleared.
async fn freezing_link_to(server: String, is_frozen: watch::Sender<Option<bool>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let carry = async move |mut near: TcpStream,
                            mut far: TcpStream,
                            is_frozen: watch::Sender<_>| {
        let ((mut requests, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
        let forward = async {
            let mut bytes = vec![0; 1 << 16];
            let mut is_stored = false;
            while let Ok(length @ 1..) = requests.read(&mut bytes).await {
                let request = String::from_utf8_lossy(&bytes[..length]);
                is_stored |= request.contains("INSERT INTO outbox");
                if is_stored {
                    is_frozen.send_modify(|it: &mut Option<bool>| _ = it.get_or_insert(true));
                }
                drop(is_frozen.subscribe().wait_for(|it| *it != Some(true)).await);
                to_far.write_all(&bytes[..length]).await.ok();
            }
        };
        tokio::select! {
            () = forward => {}
            _ = copy(&mut answers, &mut to_near) => {}
        }
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(&server).await.unwrap();
            near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
            let is_frozen = is_frozen.clone();
            tokio::spawn(async move { carry(near, far, is_frozen).await });
        }
    });
    address
}

/// To the paused instance, this is exactly as if the other had undone its write and cancelled the payout, and a
/// snapshot of the database's memory had then brought the open transaction back.
async fn paused_while_signing() -> Option<Shop> {
    let (mut shop, _) = Shop::with_a_waiting_payout().await;
    if !shop.is_on_postgres() {
        return None;
    }
    let url = shop.config.database.clone();
    let server = url.split(['@', '/']).nth(3).unwrap();
    let is_frozen = watch::Sender::new(None);
    let link = freezing_link_to(server.into(), is_frozen.clone()).await;
    shop.config.database = url.replace(server, &link);
    shop.restart().await;

    // The second instance reaches no gateway, so it is never the one that signs.
    shop.config.database = url;
    shop.client = Client::new(shop.client.network().clone(), &["http://127.0.0.1:1"]).unwrap();
    shop.start_apart("b").await;
    shop.pay(NO_REFERENCE, 10_000);
    drop(is_frozen.subscribe().wait_for(Option::is_some).await);
    shop.stop_last().await;
    sleep(Duration::from_millis(2_500)).await;
    is_frozen.send_replace(Some(false));

    Some(shop)
}

#[tokio::test]
async fn a_signature_that_was_made_before_a_pause_waits_too() {
    let Some(mut shop) = paused_while_signing().await else {
        return;
    };
    shop.treasury_once("awaiting_instances").await;
    sleep(Duration::from_millis(1_500)).await;
    assert_eq!(shop.sent(), [0; 0], "it may have been cancelled");
    shop.start().await;
    eventually(async || (shop.sent() == [2_000]).then_some(())).await;
}

/// The second instance has no heartbeat, and nobody asks it anything.
#[tokio::test]
async fn an_instance_that_reaches_no_gateway_still_checks_in() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let cut_off = Client::new(shop.client.network().clone(), &["http://127.0.0.1:1"]).unwrap();
    let connected = std::mem::replace(&mut shop.client, cut_off);
    shop.start_apart("b").await;
    shop.treasury_once("learning").await;
    shop.stop_first().await;
    shop.client = connected;
    shop.start_apart("a").await;
    shop.paid("after a kill", 100).await;

    // No new era comes with this, as none does when the first comes back from a pause.
    shop.execute(
        "BEGIN; LOCK totals; UPDATE instances SET lineage = 'awaited' WHERE id LIKE 'b-%'; COMMIT",
    )
    .await;
    shop.treasury_once("signing").await;
}

/// To the paused instance, this is exactly as if the other had come back, undone its write and cancelled the payout,
/// and a snapshot of the database's memory had then brought the open transaction back.
#[tokio::test]
async fn an_absence_that_was_called_across_a_pause_spares_no_wait() {
    let (mut shop, _) = Shop::with_a_waiting_payout().await;
    if !shop.is_on_postgres() {
        return;
    }
    let mut db = PgConnection::connect(&shop.config.database).await.unwrap();
    let gate = "SELECT pg_advisory_lock(1); \
        CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql AS \
        'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END'; \
        CREATE TRIGGER gate BEFORE INSERT ON history_cursors FOR EACH ROW \
        WHEN (NEW.id LIKE 'absence%') EXECUTE FUNCTION gate()";
    db.execute(gate).await.unwrap();
    shop.start_apart("b").await;
    shop.treasury_once("signing").await;
    shop.stop_first().await;

    // A stall of this machine can have it wait before it gets that far.
    let is_held = "SELECT EXISTS (SELECT FROM instances WHERE lineage LIKE 'awaited%') OR EXISTS \
        (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory')";
    eventually(async || {
        let mut db = PgConnection::connect(&shop.config.database).await.unwrap();
        let is_held: bool = sqlx::query_scalar(is_held)
            .fetch_one(&mut db)
            .await
            .unwrap();
        is_held.then_some(())
    })
    .await;
    std::thread::sleep(Duration::from_millis(2_100));
    db.close().await.unwrap();

    shop.post("/v1/deposit-links", "k", json!({"customer": "ada"}))
        .await;
    shop.assert_awaits_instances().await;
    shop.start_apart("a").await;
    eventually(async || (shop.sent() == [2_000]).then_some(())).await;
}

/// The treasury shows only one reason for its halt, and an operator may well halt it before or after a restore.
#[tokio::test]
async fn another_reason_to_halt_hides_no_loss() {
    for is_halted_first in [true, false] {
        let (mut shop, payout) = Shop::with_a_waiting_payout().await;
        if is_halted_first {
            shop.act("/v1/treasury", "halt").await;
        }
        let snapshot = shop.snapshot().await;
        let forgotten = format!("/v1/invoices/{}", shop.invoice(900).await);
        shop.hold(&payout).await;
        shop.roll_back(snapshot).await;
        shop.lose_witnesses();
        shop.start().await;
        Merchant::halt_books(
            &shop.config,
            shop.client.network(),
            Some(&shop.wallet),
            "By hand.",
        )
        .await
        .unwrap();
        shop.treasury_once("halted").await;
        assert_eq!(shop.get(&forgotten).await["code"], "may_be_forgotten");
        assert_eq!(shop.get(&payout).await["code"], "catching_up");

        // A later halt has nothing to do with that loss.
        shop.assert_halts_for(&payout).await;
        shop.act("/v1/treasury", "halt").await;
        assert_eq!(shop.get(&forgotten).await["code"], "not_found");
    }
}

#[tokio::test]
async fn a_repeated_request_does_not_revive_a_cancelled_payout() {
    let mut shop = Shop::funded(1_000).await;
    let payout = shop.withdraw("large", 2_000).await;
    let snapshot = shop.snapshot().await;
    let forgotten = shop.invoice(900).await;
    shop.hold(&payout).await;
    shop.roll_back(snapshot).await;
    shop.lose_tails();
    shop.start().await;
    shop.treasury_once("halted").await;
    shop.assert_catching_up("large", 2_000).await;

    // New requests are taken, and may be repeated.
    assert_eq!(
        shop.withdraw("new", 100).await,
        shop.withdraw("new", 100).await
    );
    shop.hold(&payout).await;
    assert_eq!(shop.withdraw("large", 2_000).await, payout);
    let page = shop.text(&format!("/pay/{forgotten}")).await;
    assert!(page.contains("do not pay again"), "{page}");
}

/// The halt's last reason is not the loss, and then the database alone goes back to before the loss was noted.
#[tokio::test]
async fn a_repeated_request_does_not_revive_a_cancelled_payout_after_a_second_restore() {
    let (mut shop, payout) = Shop::with_a_waiting_payout().await;
    let backups = [shop.back_up().await, shop.back_up().await];
    let snapshot = shop.snapshot().await;
    let forgotten = format!("/v1/invoices/{}", shop.invoice(900).await);
    shop.hold(&payout).await;
    shop.roll_back(snapshot).await;
    shop.reboot().await;
    shop.act("/v1/treasury", "halt").await;

    let [first, second] = backups;
    shop.go_back_to(first).await;
    shop.start().await;
    assert_eq!(shop.get(&forgotten).await["code"], "may_be_forgotten");
    assert_eq!(shop.get(&payout).await["code"], "catching_up");
    shop.assert_halts_for(&payout).await;

    // Resuming has ended that for good.
    shop.act("/v1/treasury", "halt").await;
    shop.go_back_to(second).await;
    shop.start().await;
    shop.treasury_once("halted").await;
    assert_eq!(shop.get(&forgotten).await["code"], "not_found");
}

/// The records were made by a clock that was an hour ahead of the one that notices the loss.
#[tokio::test]
async fn a_clock_that_went_back_with_the_disk_hides_no_loss() {
    let (mut shop, payout) = Shop::with_a_waiting_payout().await;
    shop.stop().await;
    shop.execute("UPDATE payouts SET created_at = created_at + 3600000")
        .await;
    shop.start().await;
    let snapshot = shop.snapshot().await;
    shop.hold(&payout).await;
    shop.roll_back(snapshot).await;
    shop.reboot().await;
    shop.treasury_once("halted").await;
    assert_eq!(shop.get(&payout).await["code"], "catching_up");
    shop.assert_halts_for(&payout).await;
}

#[tokio::test]
async fn a_cancelled_refund_is_not_revived_by_a_repeat_or_an_approval() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.limits.per_payout = Some(Amount(100));
    let finance = shop.add_key("finance", &[Scope::Approve]).await;
    let request = json!({"payment": shop.get("/v1/payments").await[0]["id"], "amount": "500"});
    let refund = path_of(&shop.insist("/v1/refunds", "refund", request.clone()).await);
    let snapshot = shop.snapshot().await;
    shop.hold(&refund).await;
    shop.roll_back(snapshot).await;
    shop.reboot().await;
    shop.treasury_once("halted").await;

    let approve = format!("{refund}/approve");
    let approval = shop.post_as(&finance, &approve, "k", json!({})).await;
    assert_eq!(approval["code"], "catching_up");
    let repeat = shop.post("/v1/refunds", "refund", request).await;
    assert_eq!(repeat["code"], "catching_up");

    // By resuming, the operator says that it was not cancelled.
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.lane_once(1).await;
    let approval = async || shop.post_as(&finance, &approve, "k", json!({})).await;
    eventually(async || approval().await["code"].is_null().then_some(())).await;
    shop.once(&refund, "status", "confirmed").await;
}

/// The guide lets old files of the log be deleted. Here a backup needs one after all.
#[tokio::test]
async fn what_only_a_deleted_file_of_the_log_held_is_not_denied() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    let forgotten = format!("/v1/invoices/{}", shop.invoice(900).await);

    // The log goes on in its second file.
    shop.stop().await;
    shop.execute("UPDATE instances SET logged_below = 4194304")
        .await;
    shop.start().await;
    let kept = shop.invoice(900).await;
    shop.go_back_to(backup).await;
    fs::remove_file(shop.send_log("a").join("entries-0000000000")).unwrap();

    shop.start().await;
    shop.treasury_once("halted").await;
    assert_eq!(shop.get(&forgotten).await["code"], "may_be_forgotten");
    shop.invoice_once(&kept, "status", "open").await;
    shop.assert_resumes().await;
    assert_eq!(shop.get(&forgotten).await["code"], "may_be_forgotten");
}

/// A field of a plan, as it is sent to the database.
const PLAN: &str = r#"\"first\":"#;

/// How far [`stepping_link_to`] has got.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Open,
    /// It holds a commit, and all else.
    Frozen,
    /// That commit may go, but not its answer.
    Committing,
    Committed,
    Thawed,
}

/// Carries connections to `server`, and freezes at the first commit of a write that has sent one of `signs`.
async fn stepping_link_to(
    server: String,
    signs: &'static [&str],
    step: watch::Sender<Step>,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let carry = async move |mut near: TcpStream, mut far: TcpStream, step: watch::Sender<Step>| {
        let until =
            async |is_reached: fn(&Step) -> bool| drop(step.subscribe().wait_for(is_reached).await);
        let (mut request, mut answer) = (vec![0; 1 << 16], vec![0; 1 << 16]);
        let mut is_marked = false;
        loop {
            tokio::select! {
                read = near.read(&mut request) => {
                    let Ok(length @ 1..) = read else { return };
                    let text = String::from_utf8_lossy(&request[..length]);
                    is_marked |= signs.iter().any(|sign| text.contains(sign));
                    if is_marked && text.contains("COMMIT") && *step.borrow() == Step::Open {
                        step.send_replace(Step::Frozen);
                        until(|step| *step == Step::Committing).await;
                        far.write_all(&request[..length]).await.ok();
                        let length = far.read(&mut answer).await.unwrap_or(0);
                        step.send_replace(Step::Committed);
                        until(|step| *step == Step::Thawed).await;
                        near.write_all(&answer[..length]).await.ok();
                    } else {
                        until(|step| matches!(step, Step::Open | Step::Thawed)).await;
                        far.write_all(&request[..length]).await.ok();
                    }
                }
                read = far.read(&mut answer) => {
                    let Ok(length @ 1..) = read else { return };
                    near.write_all(&answer[..length]).await.ok();
                }
            }
        }
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(&server).await.unwrap();
            near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
            let step = step.clone();
            tokio::spawn(async move { carry(near, far, step).await });
        }
    });
    address
}

/// The first instance is paused as it commits a write with one of `signs`. The second goes on without that write, and
/// is asked to cancel the payout. Then the write is back, as from a snapshot of the database's memory, and commits.
/// Gives the answer to the cancellation, and what is sent in the end.
async fn cancelled_across_a_commit(signs: &'static [&str]) -> Option<(Value, Vec<u64>)> {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    if !shop.is_on_postgres() {
        return None;
    }
    // A process that finds new books signs no proof, so its first plan is the payout's.
    let url = shop.new_database().await;
    let server = url.split(['@', '/']).nth(3).unwrap();
    let step = watch::Sender::new(Step::Open);
    let link = stepping_link_to(server.into(), signs, step.clone()).await;
    shop.config.database = url.replace(server, &link);
    shop.restart().await;

    // At first the second reaches no gateway, so it is not the one that signs.
    shop.config.database = url;
    let cut_off = Client::new(shop.client.network().clone(), &["http://127.0.0.1:1"]).unwrap();
    let connected = std::mem::replace(&mut shop.client, cut_off);
    shop.start_apart("b").await;
    shop.client = connected;
    shop.share_log("a", "b");
    shop.pay(NO_REFERENCE, 10_000);
    drop(step.subscribe().wait_for(|it| *it == Step::Frozen).await);
    shop.stop_last().await;
    let pause = sleep(Duration::from_millis(2_500));

    let tables = TABLES.replace("birthmark", "");
    let for_each = |statement: &str| -> String {
        let tables = tables.split_whitespace();
        tables.map(|table| statement.replace('#', table)).collect()
    };
    shop.execute(&for_each("CREATE TABLE old_# AS SELECT * FROM #;"))
        .await;
    step.send_replace(Step::Committing);
    drop(step.subscribe().wait_for(|it| *it == Step::Committed).await);
    shop.execute(&for_each("CREATE TABLE new_# AS SELECT * FROM #;"))
        .await;
    shop.revert().await;

    // The halt keeps the second from signing first.
    Merchant::halt_books(
        &shop.config,
        shop.client.network(),
        Some(&shop.wallet),
        "By hand.",
    )
    .await
    .unwrap();
    shop.start_apart("b").await;
    shop.treasury_once("halted").await;
    let answer = shop.act(&path, "cancel").await;
    shop.stop_last().await;

    shop.execute(&for_each(
        "DELETE FROM #; INSERT INTO # SELECT * FROM new_#;",
    ))
    .await;
    pause.await;
    step.send_replace(Step::Thawed);
    shop.treasury_once("awaiting_instances").await;
    shop.start_apart("b").await;
    shop.assert_resumes().await;
    Some((answer, shop.sent()))
}

#[tokio::test]
async fn a_cancellation_holds_against_a_commit_that_a_snapshot_brings_back() {
    if let Some((answer, sent)) = cancelled_across_a_commit(&[PLAN, "INSERT INTO outbox"]).await {
        assert_eq!(answer["code"], "cancelling");
        assert_eq!(sent, [100], "a cancelled payout was sent");
    }
}

#[tokio::test]
async fn a_payout_that_another_instance_may_be_signing_is_not_cancelled() {
    if let Some((answer, sent)) = cancelled_across_a_commit(&["INSERT INTO outbox"]).await {
        assert_eq!(answer["code"], "catching_up");
        assert_eq!(sent, [2_000, 100]);
    }
}

/// The first instance has died between its plan and its signature.
#[tokio::test]
async fn a_plan_is_carried_out_by_the_next_instance_or_given_up_in_a_halt() {
    for is_halted in [false, true] {
        let (mut shop, path) = Shop::with_a_waiting_payout().await;
        if !shop.is_on_postgres() {
            return;
        }
        let gate = "ALTER TABLE outbox ADD CONSTRAINT gate CHECK (id < 0)";
        shop.execute(gate).await;
        shop.start_as("b").await;
        shop.pay(NO_REFERENCE, 10_000);
        let has_plan = async || {
            let mut db = PgConnection::connect(&shop.config.database).await.unwrap();
            let plan = sqlx::query("SELECT FROM history_cursors WHERE id LIKE 'plan %'");
            plan.fetch_optional(&mut db).await.unwrap().map(drop)
        };
        eventually(has_plan).await;
        if is_halted {
            shop.act("/v1/treasury", "halt").await;
            shop.hold(&path).await;
        }
        shop.stop_first().await;
        shop.execute("ALTER TABLE outbox DROP CONSTRAINT gate")
            .await;
        shop.assert_resumes().await;
        let sent: &[u64] = if is_halted { &[100] } else { &[2_000, 100] };
        assert_eq!(shop.sent(), sent);
    }
}

impl Shop {
    /// The file that the tail is being written to.
    fn newer_tail(&self) -> PathBuf {
        let files = fs::read_dir(self.config.witnesses.as_ref().unwrap()).unwrap();
        let mut paths = files.map(|file| file.unwrap().path());
        let is_newer = |path: &PathBuf| path.to_string_lossy().contains("/tail-newer-");
        paths.find(is_newer).unwrap()
    }

    /// Takes out of the tail each line that has `text`, as if there had been no room for it.
    fn drop_from_tail(&self, text: &str) {
        let tail = fs::read_to_string(self.newer_tail()).unwrap();
        assert!(tail.contains(text));
        let kept: Vec<_> = tail.split('\n').filter(|it| !it.contains(text)).collect();
        fs::write(self.newer_tail(), kept.join("\n")).unwrap();
    }

    /// Has the tail turn over at the next entry, which is that of the invoice whose path this gives.
    async fn turn_tail_over(&self) -> String {
        let tail = fs::File::options().append(true).open(self.newer_tail());
        let mut padding = vec![b' '; 4 << 20];
        padding[0] = b'\n';
        std::io::Write::write_all(&mut tail.unwrap(), &padding).unwrap();
        format!("/v1/invoices/{}", self.invoice(900).await)
    }

    /// A start that ends after it has opened the send log, and before it has opened the books.
    async fn fail_to_start(&mut self) {
        let database = std::mem::replace(&mut self.config.database, "/nowhere/books.db".into());
        assert!(self.merchant().await.is_err());
        self.config.database = database;
    }
}

/// The guide has the caller repeat its requests before the operator resumes.
#[tokio::test]
async fn a_tail_that_brings_back_everything_leaves_no_record_in_doubt() {
    let (mut shop, payout) = Shop::with_a_waiting_payout().await;
    let backup = shop.back_up().await;
    let snapshots = [shop.snapshot().await, shop.snapshot().await];
    let cancelled = shop.withdraw("cancelled", 3_000).await;
    shop.cancel(&cancelled).await;
    let unknown = format!("/v1/invoices/{}", "ab".repeat(16));
    let assert_knows = async |shop: &Shop| {
        shop.treasury_once("halted").await;
        assert_eq!(shop.get(&payout).await["status"], "awaiting_funds");
        assert_eq!(shop.get(&unknown).await["code"], "may_be_forgotten");
        assert_eq!(shop.withdraw("cancelled", 3_000).await, cancelled);
        assert_eq!(shop.get(&cancelled).await["status"], "cancelled");
    };

    for (snapshot, is_cut_short) in snapshots.into_iter().zip([false, true]) {
        shop.roll_back(snapshot).await;
        if is_cut_short {
            shop.fail_to_start().await;
        }
        shop.start().await;
        assert_knows(&shop).await;
    }
    shop.go_back_to(backup).await;
    shop.start().await;
    assert_knows(&shop).await;
    shop.assert_resumes().await;
}

/// The tail lacks an entry in its middle, or all from there on. Neither a start that was cut short hides that, nor
/// a second restore of the same snapshot, by when later entries have taken the lost one's place.
#[tokio::test]
async fn a_tail_with_a_hole_hides_no_loss() {
    for is_at_end in [false, true] {
        let mut shop = Shop::funded(1_000).await;
        let snapshots = [shop.snapshot().await, shop.snapshot().await];
        let lost = shop.invoice(900).await;
        shop.invoice(900).await;
        shop.stop().await;
        if is_at_end {
            let tail = fs::read_to_string(shop.newer_tail()).unwrap();
            fs::write(shop.newer_tail(), &tail[..tail.find(&lost).unwrap()]).unwrap();
        } else {
            shop.drop_from_tail(&lost);
        }

        for snapshot in snapshots {
            shop.roll_back(snapshot).await;
            shop.fail_to_start().await;
            shop.start().await;
            let answer = shop.get(&format!("/v1/invoices/{lost}")).await;
            assert_eq!(answer["code"], "may_be_forgotten");
            shop.insist("/v1/treasury/resume", "k", json!({})).await;
        }
    }
}

#[tokio::test]
async fn the_tail_outlasts_one_turn_and_admits_what_a_second_has_dropped() {
    let mut shop = Shop::funded(1_000).await;
    let [first, second] = [shop.snapshot().await, shop.snapshot().await];
    let oldest = format!("/v1/invoices/{}", shop.invoice(900).await);
    let older = shop.turn_tail_over().await;
    shop.roll_back(first).await;
    shop.start().await;
    for path in [&oldest, &older] {
        shop.once(path, "status", "open").await;
    }

    let newer = shop.turn_tail_over().await;
    shop.roll_back(second).await;
    shop.start().await;
    assert_eq!(shop.get(&oldest).await["code"], "may_be_forgotten");
    for path in [&older, &newer] {
        shop.once(path, "status", "open").await;
    }
    shop.treasury_once("halted").await;
}

/// A restore is rehearsed on the same machine, with a copy of the database and of the send log in another folder.
#[tokio::test]
async fn what_a_copy_of_the_service_was_asked_is_not_brought_back() {
    let mut shop = Shop::funded(1_000).await;
    let backup = shop.back_up().await;
    shop.stop().await;

    let (wallet, name) = (shop.wallet.clone(), shop.config.instance.clone());
    let log = shop.send_log("a");
    shop.move_to("rehearsal");
    shop.config.instance = name;
    let mut cp = std::process::Command::new("cp");
    cp.arg("-a").arg(log.parent().unwrap()).arg(&shop.wallet);
    assert!(cp.status().unwrap().success());
    shop.start().await;
    shop.treasury_once("halted").await;
    let rehearsed = shop.withdraw("rehearsed", 200).await;

    shop.go_back_to(backup).await;
    shop.wallet = wallet;
    shop.start().await;
    shop.assert_resumes().await;
    assert_eq!(shop.sent(), [100], "the rehearsal's payout was sent");
    assert!(shop.get(&rehearsed).await["id"].is_null());
}

/// A start cannot write its witness, as when the folder is full, and so runs without one.
#[tokio::test]
async fn a_witness_that_a_start_could_not_write_is_not_believed() {
    use std::os::unix::fs::PermissionsExt as _;

    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let backup = shop.back_up().await;
    shop.stop().await;
    let files = shop.read_send_log();
    let witness = shop.witnesses("a-").remove(0);
    Shop::write_witness(&witness, &fs::read_to_string(&witness).unwrap());
    let set_mode = |mode| fs::set_permissions(&witness, fs::Permissions::from_mode(mode));
    set_mode(0o644).unwrap();
    shop.start().await;
    shop.hold(&path).await;

    shop.roll_back((backup, files)).await;
    set_mode(0o600).ok();
    shop.start().await;
    shop.assert_halts_for(&path).await;
}

/// A plan stores its sweep unsigned. Three instances take turns at it, and then signing is halted.
#[tokio::test]
async fn a_planned_sweep_is_sent_once_or_stays_cancelled() {
    let story = async |is_cancelled: bool| {
        let mut shop = Shop::funded(1_000).await;
        if !shop.is_on_postgres() {
            return;
        }
        // Only the proof passes.
        let gate = "ALTER TABLE outbox ADD CONSTRAINT gate CHECK (id < 1)";
        shop.execute(gate).await;
        shop.config.cold = Some(lantern_merchant::Cold {
            account: key(6).address(),
            sweep_above: Some(Amount(900)),
            sweep_down_to: Amount(700),
        });
        let mut sweeps = Vec::new();
        for (count, name) in (1..).zip(["a", "b", "c"]) {
            shop.stop().await;
            shop.start_as(name).await;
            let has_planned = async || {
                (shop.get("/v1/treasury").await["next_sequence"] == 1).then_some(())?;
                let mut db = PgConnection::connect(&shop.config.database).await.unwrap();
                let plans = sqlx::query("SELECT FROM history_cursors WHERE id LIKE 'plan %'");
                (plans.fetch_all(&mut db).await.unwrap().len() == count).then_some(())
            };
            eventually(has_planned).await;
            sweeps.push(path_of(&shop.get("/v1/payouts?kind=sweep").await[0]));
        }
        assert!(sweeps.iter().all(|sweep| *sweep == sweeps[0]));
        shop.act("/v1/treasury", "halt").await;
        shop.execute("ALTER TABLE outbox DROP CONSTRAINT gate")
            .await;
        shop.config.cold = None;
        shop.dump().await;
        shop.start_as("a").await;
        shop.start_as("b").await;
        if is_cancelled {
            shop.hold(&sweeps[0]).await;
        }

        shop.stop().await;
        shop.restore(TABLES).await;
        for name in ["a", "b", "c"] {
            shop.start_as(name).await;
        }
        shop.assert_resumes().await;
        let sent: &[u64] = if is_cancelled { &[100] } else { &[300, 100] };
        assert_eq!(shop.sent(), sent);
    };
    tokio::join!(Box::pin(story(false)), Box::pin(story(true)));
}

impl Shop {
    /// Puts back the first instance's log, and the dump of the database.
    async fn restore_first_machine(&mut self, files: Vec<(Vec<u8>, PathBuf)>) {
        self.roll_back((self.config.database.clone(), files)).await;
        self.restore(TABLES).await;
    }
}

/// The first instance's disk and the database go back to before the second existed. The first has only checked in
/// since that came, with or without an entry before, which its tail brings back.
#[tokio::test]
async fn an_old_disk_does_not_forget_an_instance() {
    for has_logged in [true, false] {
        let mut shop = Shop::funded(1_000).await;
        if !shop.is_on_postgres() {
            return;
        }
        shop.stop().await;
        let files = shop.read_send_log();
        shop.dump().await;
        if has_logged {
            shop.start().await;
            shop.invoice(900).await;
            shop.stop().await;
        }

        // A start that can read the first one's log leaves its note there.
        shop.move_to("b");
        let logs = format!("send-logs-{}", shop.committee.network.id());
        fs::create_dir(shop.wallet.join(logs)).unwrap();
        shop.share_log("a", "b");
        shop.start().await;
        shop.treasury_once("signing").await;
        let path = format!("/v1/invoices/{}", shop.invoice(900).await);

        shop.restore_first_machine(files).await;
        shop.start_apart("a").await;
        assert_eq!(shop.get(&path).await["code"], "catching_up");
        shop.start_apart("b").await;
        shop.once(&path, "status", "open").await;
    }
}

/// The second instance's log brings back a payout after the first, whose clock is behind, has noticed its loss.
#[tokio::test]
async fn a_record_that_comes_back_after_a_loss_is_in_doubt_too() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    shop.start_apart("b").await;
    shop.treasury_once("signing").await;
    shop.share_log("a", "b");
    shop.share_log("b", "a");
    shop.stop().await;
    let files = shop.read_send_log();
    shop.dump().await;
    shop.start_apart("b").await;
    let payout = shop.withdraw("large", 2_000).await;
    shop.stop().await;
    shop.start_apart("a").await;
    shop.hold(&payout).await;

    shop.restore_first_machine(files).await;
    shop.lose_tails();
    shop.start_apart("a").await;
    shop.stop().await;
    let behind = r#"UPDATE history_cursors SET cursor = regexp_replace(cursor, '"noticed_at":\d+', '"noticed_at":1')"#;
    shop.execute(behind).await;
    shop.start_apart("a").await;
    shop.start_apart("b").await;
    shop.treasury_once("halted").await;
    assert_eq!(shop.get(&payout).await["code"], "catching_up");
    shop.assert_halts_for(&payout).await;
}

/// The service moves to another machine and takes an order. Then the first machine, which has not rebooted, gets a
/// backup from before the move, of the log and of the database (Z118).
#[tokio::test]
async fn what_was_done_on_another_machine_is_not_denied() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    let snapshot = shop.snapshot().await;
    shop.invoice(900).await;
    shop.stop().await;

    // The other machine has its own memory, and cannot reach the witness that is left behind.
    let other = tempfile::tempdir().unwrap();
    let first = shop.config.witnesses.replace(other.path().into());
    fs::write(shop.send_log("a").join("witnessed"), "/nowhere").unwrap();
    shop.start().await;
    let path = format!("/v1/invoices/{}", shop.invoice(900).await);

    shop.roll_back(snapshot).await;
    shop.config.witnesses = first;
    shop.start().await;
    shop.treasury_once("signing").await;
    let code = &shop.get(&path).await["code"];
    assert_ne!(code, "not_found", "it denies an invoice that it made");
}

/// For one start the witness can be neither written nor deleted. A link that leads to itself does that even to root.
#[tokio::test]
async fn no_start_leaves_behind_a_witness_that_it_cannot_delete() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let elsewhere = tempfile::tempdir().unwrap();
    let alias = elsewhere.path().join("alias");
    let usual = shop.config.witnesses.replace(alias.clone()).unwrap();
    let lead_to = |target: &PathBuf| {
        fs::remove_file(&alias).ok();
        std::os::unix::fs::symlink(target, &alias).unwrap();
    };
    lead_to(&usual);
    shop.restart().await;
    shop.stop().await;

    lead_to(&alias);
    let refusal = shop.merchant().await.err().expect("it ran without it");
    let refusal = refusal.to_string();
    assert!(refusal.contains("neither written nor deleted"), "{refusal}");

    // Where there is no witness to leave behind, it runs without one.
    lead_to(&elsewhere.path().join("missing"));
    shop.lose_witnesses();
    shop.start().await;
    shop.hold(&path).await;
}

/// The second instance's disk goes back with the database's memory, to when the first was absent. It has only
/// checked in since, so its witness shows nothing.
#[tokio::test]
async fn an_old_disk_does_not_bring_back_an_absence() {
    let Some((mut shop, path)) = Shop::with_a_survivor().await else {
        return;
    };
    shop.stop().await;
    shop.dump().await;
    let log = format!("send-logs-{}/b", shop.committee.network.id());
    let files = fs::read_dir(shop.wallet.join(log)).unwrap();
    let mut files = files.map(Result::unwrap);
    let note = files.find(|file| file.file_name().to_string_lossy().starts_with("absent-"));
    let note = note.unwrap().path();
    let absence = fs::read(&note).unwrap();
    shop.start_apart("a").await;
    shop.stop().await;

    // One that was running would log nothing, so its start's entry must not give the revert away.
    shop.move_to("b");
    drop(shop.merchant().await.unwrap());
    assert!(!shop.has_noted_absence("b", "a"));
    shop.execute("UPDATE old_instances o SET logged_below = n.logged_below FROM instances n WHERE o.id = n.id AND o.id LIKE 'b-%'")
        .await;
    shop.share_log("b", "a");
    shop.start_apart("a").await;
    shop.cancel(&path).await;
    shop.stop().await;
    shop.revert().await;
    fs::write(note, absence).unwrap();

    shop.start_apart("b").await;
    shop.assert_awaits_instances().await;
    shop.start_apart("a").await;
    shop.assert_nothing_waits().await;
}

impl Shop {
    /// Restarts the service with another memory, from which it cannot reach the witness that is left behind. Gives
    /// that memory's folder, and the setting that leads back to the first.
    async fn start_elsewhere(&mut self) -> (tempfile::TempDir, Option<PathBuf>) {
        self.stop().await;
        let other = tempfile::tempdir().unwrap();
        let first = self.config.witnesses.replace(other.path().into());
        fs::write(self.send_log("a").join("witnessed"), "/nowhere").unwrap();
        self.start().await;
        (other, first)
    }

    /// A snapshot that holds all that this machine's witness knows of. The service stays stopped.
    async fn last_snapshot(&mut self) -> Snapshot {
        let backup = self.back_up().await;
        self.stop().await;
        (backup, self.read_send_log())
    }
}

/// The other machine has paid a withdrawal, so the ledger shows that this one has missed something. The first
/// machine's log is put back, or is just as it was left.
#[tokio::test]
async fn a_transfer_that_no_log_remembers_puts_the_rest_in_doubt() {
    for is_put_back in [true, false] {
        let (mut shop, payout) = Shop::with_a_waiting_payout().await;
        let backup = shop.back_up().await;
        let snapshot = shop.last_snapshot().await;
        if is_put_back {
            shop.start().await;
            shop.invoice(900).await;
        }
        let (_memory, first) = shop.start_elsewhere().await;
        let forgotten = format!("/v1/invoices/{}", shop.invoice(900).await);
        shop.assert_resumes().await;
        shop.hold(&payout).await;

        shop.roll_back(snapshot).await;
        shop.config.witnesses = first;
        shop.start().await;
        if is_put_back {
            assert_ne!(shop.get(&forgotten).await["code"], "not_found");
        }
        shop.treasury_once("halted").await;
        assert_eq!(shop.get(&forgotten).await["code"], "may_be_forgotten");

        // The log has noted that.
        shop.go_back_to(backup).await;
        shop.start().await;
        shop.treasury_once("halted").await;
        assert_eq!(shop.get(&forgotten).await["code"], "may_be_forgotten");
        assert_eq!(shop.get(&payout).await["code"], "catching_up");
        shop.assert_halts_for(&payout).await;
    }
}

/// As that, but the receipt has been pruned, so the operator writes the transfer off.
#[tokio::test]
async fn a_written_off_transfer_that_no_log_remembers_puts_the_rest_in_doubt() {
    let mut shop = Shop::funded(1_000).await;
    // It is more than will be written off, fillers and all.
    let payout = shop.withdraw("waiting", 5_000).await;
    shop.once(&payout, "status", "awaiting_funds").await;
    let snapshot = shop.last_snapshot().await;
    let (_memory, first) = shop.start_elsewhere().await;
    let forgotten = format!("/v1/invoices/{}", shop.invoice(900).await);
    shop.assert_resumes().await;
    shop.hold(&payout).await;

    shop.roll_back(snapshot).await;
    shop.config.witnesses = first;
    shop.committee.pruned_below.send_replace(1);
    shop.start().await;
    let write_off = async || {
        let treasury = shop.act("/v1/treasury", "write-off").await;
        treasury["halted"].as_str().map(drop)
    };
    eventually(write_off).await;
    shop.treasury_once("halted").await;
    for line in shop
        .get("/v1/payouts?kind=written_off")
        .await
        .as_array()
        .unwrap()
    {
        shop.insist(
            &format!("{}/resolve", crate::shop::path_of(line)),
            "k",
            json!({"paid": false}),
        )
        .await;
    }
    assert_eq!(shop.get(&forgotten).await["code"], "may_be_forgotten");
    assert_eq!(shop.get(&payout).await["code"], "catching_up");
    shop.assert_halts_for(&payout).await;
    assert_eq!(shop.get(&forgotten).await["code"], "not_found");
}

/// The other machine sent nothing, but one of its invoices was paid.
#[tokio::test]
async fn an_invoice_that_a_payment_names_is_not_denied() {
    let mut shop = Shop::funded(1_000).await;
    let snapshot = shop.last_snapshot().await;
    let (_memory, first) = shop.start_elsewhere().await;
    let id = shop.invoice(900).await;
    shop.pay(&id, 1_000);

    shop.roll_back(snapshot).await;
    shop.config.witnesses = first;
    shop.start().await;
    shop.once("/v1/account", "received", "2000").await;
    let code = async |id: &str| shop.get(&format!("/v1/invoices/{id}")).await["code"].clone();
    assert_eq!(code(&id).await, "may_be_forgotten");

    // A stranger could have made that payment, so it stops nothing.
    shop.paid("new", 100).await;
    assert_eq!(code(&"ab".repeat(16)).await, "not_found");
    assert_eq!(code(NO_REFERENCE).await, "not_found");
}

/// However soon the log comes back, it may have been used elsewhere. The ledger shows nothing of it (Z118).
#[tokio::test]
async fn a_tail_does_not_vouch_for_the_time_since() {
    let (mut shop, payout) = Shop::with_a_waiting_payout().await;
    let snapshot = shop.snapshot().await;
    let kept = shop.invoice(900).await;
    shop.stop().await;
    let (_memory, first) = shop.start_elsewhere().await;
    let forgotten = format!("/v1/invoices/{}", shop.invoice(900).await);
    shop.hold(&payout).await;

    shop.roll_back(snapshot).await;
    shop.config.witnesses = first;
    shop.fail_to_start().await;
    shop.start().await;
    shop.treasury_once("halted").await;
    assert_eq!(shop.get(&forgotten).await["code"], "may_be_forgotten");
    shop.invoice_once(&kept, "status", "open").await;

    // Resuming says that it was used nowhere else, or that all is put right.
    shop.assert_halts_for(&payout).await;
    assert_eq!(shop.get(&forgotten).await["code"], "not_found");
}

/// The service comes back to the machine that it had left, and to the log and the database as they were then.
/// Only the table has changed: not its files, its memory or the ledger (Z118).
#[tokio::test]
async fn a_log_that_was_left_behind_denies_nothing() {
    let Some(mut shop) = Shop::with_a_table().await else {
        return;
    };
    let snapshot = shop.last_snapshot().await;
    let witness = shop.witnesses("a-").remove(0);
    let memory = [witness, shop.newer_tail()];
    let state = |shop: &Shop| {
        let mut files = shop.read_send_log();
        files.extend(memory.clone().map(|path| (fs::read(&path).unwrap(), path)));
        files.sort();
        (files, shop.committee.ledger.borrow().clone())
    };
    let left = state(&shop);

    let (_memory, first) = shop.start_elsewhere().await;
    let path = format!("/v1/invoices/{}", shop.invoice(900).await);
    shop.roll_back(snapshot).await;
    shop.config.witnesses = first;
    assert!(state(&shop) == left, "something shows the move");
    shop.start().await;
    let code = &shop.get(&path).await["code"];
    assert_ne!(code, "not_found", "it denies an invoice that it made");
}

/// For one run, the link to the witnesses' folder leads to an empty one. Then the disk goes back to just before that run.
#[tokio::test]
async fn a_witness_that_was_hidden_for_one_run_is_not_believed() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let [links, cover] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let alias = links.path().join("alias");
    let usual = shop.config.witnesses.replace(alias.clone()).unwrap();
    let lead_to = |target: &std::path::Path| {
        fs::remove_file(&alias).ok();
        std::os::unix::fs::symlink(target, &alias).unwrap();
    };
    lead_to(&usual);
    shop.restart().await;
    let snapshot = shop.last_snapshot().await;

    lead_to(cover.path());
    shop.start().await;
    shop.hold(&path).await;
    shop.roll_back(snapshot).await;
    lead_to(&usual);
    shop.start().await;
    shop.pay(NO_REFERENCE, 10_000);
    let has_ended = async || {
        let is_halted = shop.get("/v1/treasury").await["state"] == "halted";
        (is_halted || !shop.sent().is_empty()).then_some(())
    };
    eventually(has_ended).await;
    assert_eq!(shop.sent(), [0; 0], "a cancelled payout was sent");
}

/// No path that the log knows leads to the witness for one run, as under another mount (Z169).
#[tokio::test]
async fn a_cancellation_holds_though_the_witness_was_out_of_reach_for_its_run() {
    let Some((mut shop, path)) = Shop::with_a_table_and_a_waiting_payout().await else {
        return;
    };
    let memory = tempfile::tempdir().unwrap();
    let [usual, aside] = ["usual", "aside"].map(|name| memory.path().join(name));
    fs::create_dir(&usual).unwrap();
    shop.stop().await;
    shop.config.witnesses = Some(usual.clone());
    shop.start().await;
    shop.treasury_once("signing").await;
    let snapshot = shop.last_snapshot().await;

    fs::rename(&usual, &aside).unwrap();
    fs::create_dir(&usual).unwrap();
    shop.start().await;
    shop.hold(&path).await;
    shop.roll_back(snapshot).await;
    fs::rename(&usual, memory.path().join("cover")).unwrap();
    fs::rename(&aside, &usual).unwrap();
    shop.start().await;
    shop.assert_stays_cancelled(&path).await;
}

/// The first instance has found that it was called absent, and the second's log still says so. An old disk takes away
/// the first's note of that, and its tail brings back all else.
#[tokio::test]
async fn an_old_disk_does_not_forget_a_return() {
    let Some((mut shop, _)) = Shop::with_a_survivor().await else {
        return;
    };
    shop.stop().await;
    let files = shop.read_send_log();
    shop.start_apart("a").await;
    shop.roll_back((shop.config.database.clone(), files)).await;

    // The second would not wait for this after a revert of the database's memory.
    shop.start_apart("a").await;
    let request = json!({"customer": "ada"});
    let link = shop.post("/v1/deposit-links", "k", request.clone()).await;
    assert_eq!(link["code"], "catching_up");

    // That ends once the second has checked in.
    let first = shop.config.public_url.clone();
    shop.start_apart("b").await;
    shop.config.public_url = first;
    let link = shop.insist("/v1/deposit-links", "k", request).await;
    assert_eq!(link["customer"], "ada");
}

#[tokio::test]
async fn resolving_does_not_revive_a_cancelled_payout() {
    let (mut shop, payout) = Shop::with_a_waiting_payout().await;
    let finance = shop.add_key("finance", &[Scope::Approve]).await;
    let snapshot = shop.snapshot().await;
    shop.hold(&payout).await;
    shop.roll_back(snapshot).await;
    shop.reboot().await;
    shop.treasury_once("halted").await;

    let path = format!("{payout}/resolve");
    let resolve = async || (shop.post_as(&finance, &path, "k", json!({"paid": false}))).await;
    assert_eq!(resolve().await["code"], "catching_up");
    shop.hold(&payout).await;
    assert_eq!(resolve().await["status"], "cancelling");
}

/// The request waits for the lost instance, and its retirement ends that wait.
#[tokio::test]
async fn a_look_that_began_before_the_loss_was_noted_does_not_revive_a_cancelled_payout() {
    let (mut shop, payout) = Shop::with_a_waiting_payout().await;
    let backup = shop.back_up().await;
    shop.hold(&payout).await;
    shop.go_back_to(backup).await;
    shop.lose_outbox();
    shop.start().await;
    shop.treasury_once("awaiting_instances").await;

    // A slow machine can only hide the bug.
    let retire = async {
        sleep(Duration::from_millis(300)).await;
        shop.retire_the_absent().await;
    };
    let (answer, ()) = tokio::join!(shop.get(&payout), retire);
    assert_eq!(answer["code"], "catching_up", "{answer}");
    shop.assert_halts_for(&payout).await;
}

/// Z50, with the log in files.
#[tokio::test]
async fn a_cancellation_holds_though_a_trusted_disk_goes_back() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    shop.config.disk_never_goes_back = true;
    let snapshot = shop.snapshot().await;
    shop.cancel(&path).await;
    shop.roll_back(snapshot).await;
    shop.reboot().await;
    shop.assert_is_called_off(&path).await;
}

/// Z118, with the log in files.
#[tokio::test]
async fn a_cancellation_on_another_machine_holds_on_the_first() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let snapshot = shop.last_snapshot().await;
    let (_memory, first) = shop.start_elsewhere().await;
    shop.assert_resumes().await;
    shop.cancel(&path).await;
    shop.roll_back(snapshot).await;
    shop.config.witnesses = first;
    shop.start().await;
    shop.assert_is_called_off(&path).await;
}

/// U5. The copy boots from an image of a disk that is said never to go back. The first has proved its slot since, which the
/// copy sees. Every test ends by checking that no slot was signed twice.
#[tokio::test]
async fn a_copy_with_its_log_in_files_signs_no_rival() {
    let mut shop = Shop::funded(1_000).await;
    shop.config.disk_never_goes_back = true;
    let image = shop.snapshot().await;
    shop.pocket("first", 200).await;
    shop.roll_back(image).await;
    shop.reboot().await;
    let second = shop.withdraw("second", 300).await;
    shop.once("/v1/treasury", "state", "halted").await;
    assert_eq!(shop.get(&second).await["status"], "unsigned");
}

/// The limit U40, with the log in files.
#[tokio::test]
#[should_panic(expected = "a reboot needs an operator")]
async fn a_service_with_its_log_in_files_signs_after_a_reboot() {
    let mut shop = Shop::funded(1_000).await;
    shop.reboot().await;
    assert_eq!(
        shop.state_once_learnt().await,
        "signing",
        "a reboot needs an operator"
    );
}

/// Z7071. The operator does as the guide says, and no transfer of the account's shows the restore.
#[tokio::test]
async fn a_snapshot_changes_no_period_that_has_ended() {
    for mut shop in [Shop::open().await, Shop::keyless().await] {
        shop.pay(NO_REFERENCE, 1_000);
        shop.once("/v1/account", "received", "1000").await;
        let early = now();
        let kept = shop.default_statement_until(early).await;
        let snapshot = shop.snapshot().await;
        shop.pay(NO_REFERENCE, 500);
        shop.once("/v1/account", "received", "1500").await;
        let end = now() + 1;
        shop.default_statement_until(end).await;

        shop.roll_back(snapshot).await;
        shop.lose_witnesses();
        shop.execute("DELETE FROM birthmark; INSERT INTO birthmark VALUES (1)")
            .await;
        let wallet = shop.has_key.then_some(shop.wallet.as_path());
        Merchant::halt_books(&shop.config, shop.client.network(), wallet, "Restored.")
            .await
            .unwrap();
        shop.start().await;
        shop.once("/v1/account", "received", "1500").await;
        shop.insist("/v1/treasury/resume", "k", json!({})).await;
        let answer = eventually(async || {
            Some(shop.statement_until(end, "recorded").await)
                .filter(|it| !it.contains("catching_up"))
        })
        .await;
        assert!(answer.contains("may_be_forgotten"), "{answer}");
        assert_eq!(shop.default_statement_until(early).await, kept);
    }
}

impl Shop {
    pub async fn assert_is_forgotten(&self, end: u64) {
        let answer = eventually(async || {
            Some(self.statement_until(end, "recorded").await)
                .filter(|it| !it.contains("catching_up"))
        })
        .await;
        assert!(answer.contains("may_be_forgotten"), "{answer}");
    }
}

/// Z7448. For all that the start can tell, its clock is the snapshot's, and `end` had passed before the restore.
#[tokio::test]
async fn a_gap_lasts_until_the_network_confirms_the_time() {
    use std::sync::atomic::Ordering::Relaxed;
    // A mere reboot, one with the command, and a log that its witness shows to be old.
    for (is_rebooted, is_halted) in [(true, false), (true, true), (false, false)] {
        let mut shop = Shop::funded(1_000).await;
        let snapshot = shop.snapshot().await;
        shop.invoice(900).await;
        shop.linger().await;
        shop.roll_back(snapshot).await;
        shop.lose_tails();
        if is_rebooted {
            shop.lose_witnesses();
            shop.execute("DELETE FROM birthmark; INSERT INTO birthmark VALUES (1)")
                .await;
        }
        if is_halted {
            let network = shop.client.network();
            Merchant::halt_books(&shop.config, network, Some(&shop.wallet), "Restored.")
                .await
                .unwrap();
        }
        let hide = |shop: &Shop, hides| {
            for gateway in &shop.gateways {
                gateway.hides_clocks.store(hides, Relaxed);
            }
        };
        hide(&shop, true);
        shop.start().await;
        shop.treasury_once("halted").await;
        let end = now();
        if is_halted {
            shop.insist("/v1/treasury/resume", "k", json!({})).await;
            shop.restart().await;
        }
        hide(&shop, false);
        shop.assert_is_forgotten(end).await;
        shop.default_statement_until(now() + 1_000).await;
    }
}

/// Z7071.
#[tokio::test]
async fn a_snapshot_that_passes_for_a_reboot_changes_no_period_that_has_ended() {
    let mut shop = Shop::funded(1_000).await;
    let snapshot = shop.snapshot().await;
    shop.pay(NO_REFERENCE, 500);
    shop.once("/v1/account", "received", "1500").await;
    let end = now() + 1;
    shop.default_statement_until(end).await;

    shop.roll_back(snapshot).await;
    shop.reboot().await;
    shop.once("/v1/account", "received", "1500").await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.assert_is_forgotten(end).await;
}

/// Z7071. What the snapshot loses is a payment by hand, or a release, which the ledger does not show.
#[tokio::test]
async fn a_snapshot_that_passes_for_a_reboot_takes_no_other_line_either() {
    for is_release in [false, true] {
        let mut shop = Shop::keyless().await;
        let screen = Screen::new(&[(666, Word::Refuse)]).await;
        shop.restart_with(Some(&screen)).await;
        let held = shop.deposit(if is_release { 666 } else { 500 }).await;
        let status = if is_release { "held" } else { "allowed" };
        shop.once(&held, "deposit_status", status).await;
        let snapshot = shop.snapshot().await;
        if is_release {
            shop.decide(&held, "release").await;
        } else {
            let by_hand = Transfer {
                sender: shop.config.account,
                recipient: key(8).address(),
                sequence: 0,
                ..shop.transfer(NO_REFERENCE, 100)
            };
            shop.committee.certify(by_hand, now());
            eventually(async || shop.get("/v1/payouts").await.get(0).map(drop)).await;
        }
        let end = now() + 1;
        shop.default_statement_until(end).await;

        shop.roll_back(snapshot).await;
        shop.reboot().await;
        shop.linger().await;
        shop.assert_is_forgotten(end).await;
    }
}

/// Z7775. What the snapshot loses is the credit of a deposit whose link the books had lost.
#[tokio::test]
async fn a_snapshot_that_passes_for_a_reboot_takes_no_credit() {
    let mut shop = Shop::funded(1_000).await;
    let link = shop.link_of("ada").await;
    shop.paid("before", 100).await;
    shop.lose_everything().await;
    shop.pay(link["id"].as_str().unwrap(), 500);
    let has_it = |all: &Value| {
        all.as_array()
            .unwrap()
            .iter()
            .any(|it| it["amount"] == "500")
    };
    eventually(async || Some(shop.get("/v1/payments").await).filter(has_it)).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.treasury_once("signing").await;
    // A payout that is yet to be claimed would keep the gap too.
    shop.paid("before", 100).await;
    shop.linger().await;
    let snapshot = shop.snapshot().await;
    assert_eq!(shop.link_of("ada").await["received"], "500");
    let end = now() + 1;
    shop.default_statement_until(end).await;

    shop.roll_back(snapshot).await;
    shop.reboot().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.linger().await;
    shop.assert_is_forgotten(end).await;
}

/// Z7071. Whether or not the disk has gone back, no line can have been lost.
#[tokio::test]
async fn a_shop_that_was_off_and_unpaid_gives_a_period_that_ended_meanwhile() {
    for mut shop in [Shop::open().await, Shop::keyless().await] {
        shop.pay(NO_REFERENCE, 1_000);
        shop.once("/v1/account", "received", "1000").await;
        shop.linger().await;
        shop.stop().await;
        let end = now();
        shop.reboot().await;
        shop.insist("/v1/treasury/resume", "k", json!({})).await;
        let statement = shop.default_statement_until(end).await;
        assert!(statement.contains(",closing,,,,,10.00,"), "{statement}");
    }
}

/// The only gateway that gives the time says that it is ten years later.
#[tokio::test]
async fn no_gateway_makes_a_gap_last_for_years() {
    let mut shop = Shop::funded(1_000).await;
    let snapshot = shop.snapshot().await;
    shop.invoice(900).await;
    shop.linger().await;
    shop.roll_back(snapshot).await;
    shop.lose_tails();
    shop.gateways[0].hides_clocks.store(true, Relaxed);
    shop.restart_with_clocks([0, 10 * 365 * 86_400_000]).await;
    shop.treasury_once("halted").await;
    shop.linger().await;
    let end = now();
    shop.gateways[0].hides_clocks.store(false, Relaxed);
    eventually(async || (!shop.text("/health").await.contains("clock")).then_some(())).await;
    shop.assert_is_forgotten(end).await;
    shop.default_statement_until(now() + 1_000).await;
}
