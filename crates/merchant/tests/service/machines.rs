//! Machines that reboot, whose disks go back, or that cannot read each other's send logs.

use crate::{
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, TABLES, eventually},
};
use futures_util::future::join_all;
use lantern_client::Client;
use lantern_merchant::Merchant;
use lantern_protocol::Transfer;
use serde_json::json;
use sqlx::{AssertSqlSafe, Connection as _, Executor as _, PgConnection};
use std::{fs, path::PathBuf, time::Duration};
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
    async fn reboot(&mut self) {
        self.stop().await;
        self.lose_witnesses();
        self.execute("DELETE FROM birthmark; INSERT INTO birthmark VALUES (1)")
            .await;
        self.start().await;
    }

    /// Funds the account, and checks that nothing more is sent while the treasury is in `state`.
    async fn assert_held_in(&self, state: &str) {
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

    pub async fn assert_awaits_instances(&self) {
        self.assert_held_in("awaiting_instances").await;
    }

    /// Checks that the treasury has halted, and does what the guide says: cancels `path` again, and resumes.
    async fn assert_halts_for(&self, path: &str) {
        self.assert_held_in("halted").await;
        self.cancel(path).await;
        self.insist("/v1/treasury/resume", "k", json!({})).await;
        self.assert_nothing_waits().await;
    }

    async fn cancel(&self, path: &str) {
        let answer = self.insist(&format!("{path}/cancel"), "k", json!({})).await;
        assert_eq!(answer["status"], "cancelled");
    }
}

#[tokio::test]
async fn a_snapshot_that_comes_with_a_reboot_halts_the_treasury() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let snapshot = shop.snapshot().await;
    shop.cancel(&path).await;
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
    shop.cancel(&path).await;
    shop.roll_back(snapshot).await;
    shop.start().await;
    shop.assert_halts_for(&path).await;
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

/// As when the witnesses' folder is on the disk after all, and a backup has it.
#[tokio::test]
async fn a_copy_of_a_witness_is_not_believed() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let snapshot = shop.snapshot().await;
    let witness = shop.witnesses("a-").remove(0);
    let copy = witness.with_file_name("copy");
    fs::copy(&witness, &copy).unwrap();
    shop.cancel(&path).await;
    shop.roll_back(snapshot).await;
    fs::rename(copy, witness).unwrap();
    shop.start().await;
    shop.assert_halts_for(&path).await;
}

/// A known issue: the machine is in every way as it was, so no record of the cancellation is left anywhere.
#[tokio::test]
#[should_panic(expected = "a cancelled payout was sent")]
async fn a_cancellation_holds_through_a_snapshot_of_the_machines_memory_too() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    shop.stop().await;
    let witness = shop.witnesses("a-").remove(0);
    let memory = fs::read_to_string(&witness).unwrap();
    let files = shop.read_send_log();
    shop.dump().await;
    shop.start().await;
    shop.cancel(&path).await;

    shop.roll_back((shop.config.database.clone(), files)).await;
    shop.revert().await;
    Shop::write_witness(&witness, &memory);
    shop.start().await;
    shop.pay(NO_REFERENCE, 10_000);
    let has_ended = async || {
        let is_halted = shop.get("/v1/treasury").await["state"] == "halted";
        (is_halted || !shop.sent().is_empty()).then_some(())
    };
    eventually(has_ended).await;
    assert_eq!(shop.sent(), [0; 0], "a cancelled payout was sent");
}

/// A known issue: the machine is exactly as if that payout had never been asked for.
#[tokio::test]
#[should_panic(expected = "it was opened anew")]
async fn a_request_that_a_snapshot_forgot_is_still_cancelled() {
    let mut shop = Shop::funded(1_000).await;
    let snapshot = shop.snapshot().await;
    shop.cancel(&shop.withdraw("large", 2_000).await).await;
    shop.roll_back(snapshot).await;
    shop.start().await;
    let request = json!({"recipient": key(8).address(), "amount": "2000"});
    let payout = shop.insist("/v1/payouts", "large", request).await;
    assert_ne!(payout["status"], "unsigned", "it was opened anew");
    assert_eq!(payout["status"], "cancelled");
}

/// The service has come back under another name, so the snapshot lacks that log altogether.
#[tokio::test]
async fn a_send_log_that_a_snapshot_has_removed_is_waited_for() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let snapshot = shop.snapshot().await;
    shop.stop().await;
    shop.start_as("b").await;
    shop.cancel(&path).await;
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
    shop.cancel(&path).await;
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
    shop.cancel(&path).await;
    shop.invoice(900).await;
    shop.roll_back((shop.config.database.clone(), files)).await;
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
async fn so_does_an_instance_that_was_cut_off() {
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
async fn nor_is_a_witness_that_is_restored_in_place() {
    let (mut shop, path) = Shop::with_a_waiting_payout().await;
    let backup = shop.back_up().await;
    shop.stop().await;
    let mut files = shop.read_send_log();
    let witness = shop.witnesses("a-").remove(0);
    files.push((fs::read(&witness).unwrap(), witness));
    // No backup is both taken and restored in less.
    let later = sleep(Duration::from_millis(2_100));
    shop.start().await;
    shop.cancel(&path).await;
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
    shop.cancel(&path).await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;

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
        shop.cancel(&payout).await;
        assert_eq!(shop.get(&path(&"ab".repeat(16))).await["code"], "not_found");

        shop.roll_back(snapshot).await;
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
        assert_eq!(shop.get(&forgotten).await["code"], code);
    }
}

impl Shop {
    /// Two instances on two machines. The first has stopped, and the second has called it absent.
    async fn with_a_survivor() -> Option<(Self, String)> {
        let (mut shop, path) = Shop::with_a_waiting_payout().await;
        if !shop.is_on_postgres() {
            return None;
        }
        // Until then, a stall of this machine would have the second wait for the first, which must then run again.
        shop.start_apart("b").await;
        loop {
            shop.treasury_once("signing").await;
            shop.stop_first().await;
            let outcome = async || {
                let mut db = PgConnection::connect(&shop.config.database).await.unwrap();
                let query = "SELECT EXISTS (SELECT FROM instances WHERE lineage = 'awaited'), \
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
    shop.execute("UPDATE old_instances o SET logged = n.logged FROM instances n WHERE o.id = n.id AND o.id LIKE 'b-%'")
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
async fn so_is_one_that_was_retired_meanwhile() {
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

/// Carries connections to `server`, and gives its own address. From when a signature is first stored, and `then` is
/// sent, it carries no request until `is_frozen` is cleared.
async fn freezing_link_to(
    server: String,
    then: &'static str,
    is_frozen: watch::Sender<Option<bool>>,
) -> String {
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
                if is_stored && request.contains(then) {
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
async fn paused_while_signing(then: &'static str) -> Option<Shop> {
    let (mut shop, _) = Shop::with_a_waiting_payout().await;
    if !shop.is_on_postgres() {
        return None;
    }
    let url = shop.config.database.clone();
    let server = url.split(['@', '/']).nth(3).unwrap();
    let is_frozen = watch::Sender::new(None);
    let link = freezing_link_to(server.into(), then, is_frozen.clone()).await;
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

/// A known issue, and only on PostgreSQL: the last look has been taken, and the commit is on its way.
#[tokio::test]
async fn a_signature_whose_commit_spans_a_pause_is_expected_not_to_wait() {
    let Some(mut shop) = paused_while_signing("COMMIT").await else {
        return;
    };
    shop.treasury_once("awaiting_instances").await;
    let signed = "DO $$ BEGIN ASSERT EXISTS (SELECT FROM payouts WHERE sequence IS NOT NULL), \
        'Z101 is fixed: require that this payout stays unsigned'; END $$";
    shop.execute(signed).await;
    shop.start().await;
    eventually(async || (shop.sent() == [2_000]).then_some(())).await;
}

#[tokio::test]
async fn a_signature_that_was_made_before_a_pause_waits_too() {
    let Some(mut shop) = paused_while_signing("").await else {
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
    let is_held = "SELECT EXISTS (SELECT FROM instances WHERE lineage = 'awaited') OR EXISTS \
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
        shop.cancel(&payout).await;
        shop.roll_back(snapshot).await;
        shop.lose_witnesses();
        shop.start().await;
        Merchant::halt_books(&shop.config, &shop.client, "By hand.")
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
    shop.cancel(&payout).await;
    shop.roll_back(snapshot).await;
    shop.start().await;
    shop.treasury_once("halted").await;
    shop.assert_catching_up("large", 2_000).await;

    // New requests are taken, and may be repeated.
    assert_eq!(
        shop.withdraw("new", 100).await,
        shop.withdraw("new", 100).await
    );
    shop.cancel(&payout).await;
    assert_eq!(shop.withdraw("large", 2_000).await, payout);
    let page = shop.text(&format!("/pay/{forgotten}")).await;
    assert!(page.contains("do not pay again"), "{page}");
}
