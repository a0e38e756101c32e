//! Second receipts that a third reader got from real processes. Validator 3 lies: the test signs in its name, and it forgets.

use crate::{
    anchored, anchored_at,
    cluster::{ALL, Cluster, eventually},
    postgres::Postgres,
};
use lantern_protocol::ValidatorId;
use std::fs;

const LIAR: ValidatorId = 3;

impl Cluster {
    fn snapshot(&self, id: ValidatorId, name: &str) {
        self.copy((id, "store"), (id, name));
    }

    fn restore(&self, id: ValidatorId, name: &str) {
        self.copy((id, name), (id, "backup"));
        self.roll_back(id);
    }

    /// Starts the liar, which denies all that it has heard since its snapshot.
    fn liar_forgets(&mut self) {
        self.reboot(&[LIAR]);
        self.restore(LIAR, "snapshot");
        self.name_anchor(LIAR, Some("none"));
        self.succeeds(LIAR, "trust", "");
        self.start(LIAR, "");
    }

    async fn pays_first(&self, voters: [ValidatorId; 2]) {
        let run = self.run(2, 0..1, 5);
        eventually("a receipt", async || self.receipt(voters, &run).await).await;
    }

    /// Asks for a rival receipt, until validator 0 says that it waits for more peers than it can reach.
    async fn pays_no_rival(&self, voters: [ValidatorId; 2]) {
        let rival = self.run(2, 0..1, 6);
        eventually("its finding out", async || {
            let second = self.receipt(voters, &rival).await;
            assert!(second.is_none(), "a second receipt");
            let why = self.get_with(0, "/ready", 503).await?;
            (String::from_utf8_lossy(&why).contains("needs a new life")).then_some(())
        })
        .await;
    }

    /// Starts validator 0, and kills it once it has logged its start.
    async fn starts_and_stops(&mut self) {
        let witness = |it: &Self| fs::read(it.path(0, "witness")).unwrap();
        let before = witness(self);
        self.start(0, "");
        self.status(0).await;
        eventually("a write", async || (witness(self) != before).then_some(())).await;
        self.signal(0, rustix::process::Signal::TERM);
        eventually("its end", async || self.exit(0)).await;
        self.kill(&[0]);
    }
}

/// Bug Z4300. Validator 1 is dark, so validator 0 drops its anchor on a true word. Then its machine is put back from a snapshot,
/// with the settings of that time. The database has not gone back.
#[tokio::test]
async fn an_old_disk_does_not_outlive_a_change_of_anchor_on_a_true_word() {
    let (mut cluster, postgres) = anchored().await;
    cluster.kill(&[1]);
    cluster.kill(&[0, LIAR]);
    for id in [0, LIAR] {
        cluster.snapshot(id, "snapshot");
    }
    cluster.name_anchor(0, Some("none"));
    cluster.succeeds(0, "trust", "count its own disk");
    cluster.restart(&[0, LIAR]).await;
    cluster.pays_first([0, 2]).await;
    let kept = fs::read(cluster.path(0, "snapshot/anchors")).unwrap();
    assert!(!String::from_utf8_lossy(&kept).contains("postgres"));

    cluster.reboot(&[0, 2]);
    cluster.restore(0, "snapshot");
    cluster.name_anchor(0, Some(&postgres.url()));
    cluster.liar_forgets();
    [0, 1].into_iter().for_each(|id| cluster.start(id, ""));
    cluster.pays_no_rival([0, 1]).await;
}

/// Bugs U3 and Z400. The disk goes back, and so does the database, at its address and with no promotion.
async fn goes_back_with_its_database(back_up: fn(&mut Postgres), restore: &[&str]) {
    let (mut cluster, mut postgres) = anchored().await;
    cluster.kill(&ALL);
    for id in [0, LIAR] {
        cluster.snapshot(id, "snapshot");
    }
    back_up(&mut postgres);
    cluster.restart(&[0, 2, LIAR]).await;
    cluster.pays_first([0, 2]).await;

    cluster.reboot(&[0, 2]);
    cluster.restore(0, "snapshot");
    postgres.kill();
    // The server gives a file's time in whole seconds.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    restore.iter().for_each(|line| postgres.run(line));
    postgres.start("");
    cluster.liar_forgets();
    [0, 1].into_iter().for_each(|id| cluster.start(id, ""));
    cluster.pays_no_rival([0, 1]).await;
}

#[tokio::test]
async fn a_copy_of_the_databases_files_vouches_for_no_old_disk() {
    let back_up = |postgres: &mut Postgres| {
        postgres.kill();
        postgres.run("cp -Rp data backup");
        postgres.start("");
    };
    goes_back_with_its_database(back_up, &["rm -r data", "cp -Rp backup data"]).await;
}

/// Some tools put back only the files that differ.
#[tokio::test]
async fn nor_does_a_base_backup_that_is_restored_in_place() {
    let back_up = |postgres: &mut Postgres| {
        let url = postgres.url();
        postgres.run(&format!(
            "pg_basebackup -d {url} -D backup -c fast --no-sync"
        ));
        postgres.run("rm backup/PG_VERSION");
    };
    let restore = [
        "find data -mindepth 1 ! -path data/PG_VERSION -delete",
        "cp -RpT backup data",
    ];
    goes_back_with_its_database(back_up, &restore).await;
}

#[tokio::test]
async fn a_restart_of_the_database_counts_as_a_restore_until_the_role_may_see_files() {
    let mut postgres = Postgres::new();
    postgres.sql("CREATE ROLE plain LOGIN; GRANT ALL ON SCHEMA public TO plain");
    let mut cluster = anchored_at(&postgres.url().replace("lantern@", "plain@")).await;
    cluster.logs(0, "GRANT EXECUTE").await;
    cluster.kill(&ALL);
    cluster.succeeds(0, "anchor status", "Its row covers");
    postgres.start("");
    cluster.succeeds(0, "anchor status", "was restored");

    postgres.sql("GRANT EXECUTE ON FUNCTION pg_stat_file(text, boolean) TO plain");
    cluster.restart(&ALL).await;
    cluster.kill(&ALL);
    postgres.start("");
    cluster.succeeds(0, "anchor status", "Its row covers");
}

/// Bug Z4302. Validator 0 never reboots, and is given no word. Its two snapshots are two starts apart.
#[tokio::test]
async fn a_witness_that_follows_a_lost_store_vouches_for_no_other() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&ALL);
    cluster.snapshot(LIAR, "snapshot");
    cluster.starts_and_stops().await;
    cluster.snapshot(0, "earlier");
    cluster.starts_and_stops().await;
    cluster.starts_and_stops().await;
    cluster.snapshot(0, "later");
    cluster.restart(&[0, 1, LIAR]).await;
    cluster.pays_first([0, 1]).await;
    cluster.kill(&ALL);

    cluster.restore(0, "earlier");
    cluster.starts_and_stops().await;
    assert!(cluster.log(0).contains("this disk is an old one"));
    cluster.restore(0, "later");
    cluster.liar_forgets();
    [0, 2].into_iter().for_each(|id| cluster.start(id, ""));
    cluster.pays_no_rival([0, 2]).await;
}
