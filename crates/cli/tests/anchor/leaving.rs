//! Version 1 of the rules: which enrolment `lantern anchor leave` may end, and where it finds the peers.

use crate::{
    cluster::{ALL, Cluster, eventually, reserve_port},
    enrolled,
};
use lantern_protocol::{
    Rank,
    wire::{Reply, Request},
};
use std::{fs, net::SocketAddr};

/// The folder of a standby for validator 0.
const STANDBY: u16 = 4;

/// Bug Z1060.
#[tokio::test]
async fn an_old_key_file_does_not_end_a_later_enrolment() {
    let (mut cluster, postgres) = enrolled().await;
    postgres.sql("CREATE DATABASE postgres2");
    let second = postgres.url() + "2";
    cluster.kill(&[0]);
    cluster.copy((0, "validator.key"), (0, "old.key"));
    cluster.copy((0, ""), (STANDBY, ""));
    postgres.sql("CREATE TABLE backup AS TABLE lantern_anchors");
    cluster.succeeds(0, "anchor leave", "has left");

    // A command that was killed before it wrote the key file can be run again.
    cluster.copy((0, "old.key"), (0, "validator.key"));
    cluster.succeeds(0, "anchor leave", "has left");

    cluster.name_anchor(0, Some(&second));
    cluster.succeeds(0, "anchor setup", "is ready");
    cluster.succeeds(0, "anchor enrol", "is enrolled");
    cluster.restart(&[0]).await;
    cluster.kill(&[0]);
    cluster.copy((0, "validator.key"), (0, "new.key"));

    cluster.copy((0, "old.key"), (0, "validator.key"));
    cluster.name_anchor(0, Some(&postgres.url()));
    cluster.refuses(0, "anchor leave", "may be in another anchor");
    postgres.sql("DELETE FROM lantern_anchors WHERE head IS NULL");
    cluster.refuses(0, "anchor leave", "may be in another anchor");
    postgres.sql("INSERT INTO lantern_anchors TABLE backup ON CONFLICT DO NOTHING");
    cluster.refuses(0, "anchor leave", "may be in another anchor");

    // Bug Z1443.
    fs::remove_dir_all(cluster.path(STANDBY, "store")).unwrap();
    cluster.start(STANDBY, "");
    cluster.logs(STANDBY, "has left this anchor").await;
    assert_eq!(cluster.get(STANDBY, "/ready").await, None);
    cluster
        .is_unready_for(STANDBY, "has left this anchor")
        .await;
    cluster.kill(&[STANDBY]);
    cluster.refuses(STANDBY, "anchor leave", "may be in another anchor");

    cluster.copy((0, "new.key"), (0, "validator.key"));
    cluster.name_anchor(0, Some(&second));
    cluster.restart(&[0]).await;
    cluster.refuses(STANDBY, "anchor leave --lost", "answers at the validator's");
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

/// Opens a roster that moves validator 1.
async fn open_roster(cluster: &Cluster, endpoint: SocketAddr) {
    let describe = format!("roster describe --endpoint {endpoint}");
    let drafting = [&*describe, "roster draft --network ../network seat.json"].map(|it| (1, it));
    let approving = ALL.map(|id| (id, "roster approve ../1/roster.json"));
    for (id, command) in drafting.into_iter().chain(approving) {
        // A command gives up on validators that are slow to answer.
        let run = async || cluster.lantern(id, command).status.success().then_some(());
        eventually(command, run).await;
    }
    for id in ALL {
        cluster.logs(id, "step=Open").await;
    }
}

/// Bug Z1053.
#[tokio::test]
async fn a_roster_that_one_folder_holds_outlives_the_loss_of_every_disk() {
    let mut cluster = Cluster::new().await;
    open_roster(&cluster, cluster.config(1).listen).await;
    let fetch = "roster fetch --network ../network";
    let run = async || cluster.lantern(0, fetch).status.success().then_some(());
    eventually(fetch, run).await;

    cluster.kill(&ALL);
    fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    cluster.start(0, "");
    let request = Request::Rosters(Rank::open(0));
    let reply = eventually("its rosters", async || {
        cluster.ask(0, request.clone()).await
    })
    .await;
    assert!(matches!(reply, Reply::Rosters(page) if page.rank == Rank::open(1)));
}

/// Bug Z1065.
#[tokio::test]
async fn leaving_finds_a_peer_that_a_roster_has_moved() {
    let (mut cluster, _postgres) = enrolled().await;
    let port = reserve_port();
    let mut moved = cluster.config(1);
    moved.listen = port.local_addr().unwrap();
    open_roster(&cluster, moved.listen).await;
    // A vote shows that the log before it is durable.
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;

    cluster.kill(&[1]);
    moved.save(&cluster.path(1, "validator.toml")).unwrap();
    cluster.restart(&[1]).await;
    cluster.kill(&[0]);
    cluster.succeeds(0, "anchor leave", "has left");
}

/// Bugs Z1093 and O21.
#[tokio::test]
async fn a_store_from_before_its_key_left_recovers_by_itself() {
    let (mut cluster, _postgres) = enrolled().await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
    cluster.kill(&[0]);
    cluster.copy((0, "store"), (0, "backup"));
    let log = cluster.path(0, "store/log/00000000000000000000.log");
    let log = fs::File::options().write(true).open(log).unwrap();
    let enrolled = log.metadata().unwrap().len();
    cluster.succeeds(0, "anchor leave", "has left");
    cluster.name_anchor(0, Some("none"));

    log.set_len(enrolled).unwrap();
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 1..2, 1)).await;

    cluster.reboot(&[0]);
    cluster.copy((0, "backup"), (0, "store"));
    cluster.restart(&[0]).await;
    assert!(cluster.log(0).contains("from before its key left"));
    cluster.pay(&ALL, &cluster.run(1, 2..3, 1)).await;
}

/// Bug O3.
#[tokio::test]
async fn a_key_whose_disk_and_anchor_are_both_lost_moves_to_another() {
    let (mut cluster, postgres) = enrolled().await;
    cluster.reboot(&[0]);
    fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    cluster.succeeds(0, "anchor leave --lost", "has left");

    postgres.sql("CREATE DATABASE postgres2");
    cluster.name_anchor(0, Some(&(postgres.url() + "2")));
    cluster.succeeds(0, "anchor setup", "is ready");
    cluster.succeeds(0, "anchor enrol", "is enrolled");
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

/// Bug Z1452.
#[tokio::test]
async fn a_key_does_not_leave_a_row_that_another_process_moves() {
    // On a loaded machine the holder may stall for as long as the command watches.
    for _ in 0..3 {
        let (mut cluster, _postgres) = enrolled().await;
        cluster.kill(&[0]);
        cluster.copy((0, ""), (STANDBY, ""));
        cluster.restart(&[0]).await;
        let said = cluster.lantern(STANDBY, "anchor leave").stderr;
        if String::from_utf8_lossy(&said).contains("moves the row") {
            cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
            return;
        }
    }
    panic!("it left a live row");
}

/// Bugs Z1987 and Z1988. No process runs on the second anchor, and a peer misses the first word that the key has left it.
#[tokio::test]
async fn a_key_is_enrolled_again_only_once_peers_bar_its_earlier_files() {
    let (mut cluster, postgres) = enrolled().await;
    let set_up = |cluster: &Cluster, number: &str| {
        postgres.sql(&format!("CREATE DATABASE postgres{number}"));
        cluster.name_anchor(0, Some(&(postgres.url() + number)));
        cluster.succeeds(0, "anchor setup", "is ready");
    };
    cluster.kill(&[0]);
    cluster.succeeds(0, "anchor leave", "has left");
    cluster.copy((0, "validator.key"), (0, "free.key"));
    set_up(&cluster, "2");
    cluster.succeeds(0, "anchor enrol", "is enrolled");
    cluster.copy((0, ""), (STANDBY, ""));

    cluster.copy((0, "free.key"), (0, "validator.key"));
    set_up(&cluster, "3");
    cluster.refuses(0, "anchor enrol", "an enrolment that has not ended");
    cluster.copy((STANDBY, "validator.key"), (0, "validator.key"));

    cluster.kill(&[1]);
    cluster.succeeds(0, "anchor leave --lost", "Too few peers");
    fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    cluster.refuses(0, "anchor enrol", "could still vote");
    cluster.restart(&[1]).await;
    cluster.succeeds(0, "anchor leave --lost", "has left");
    cluster.succeeds(0, "anchor enrol", "is enrolled");
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;

    cluster.kill(&[0]);
    fs::remove_dir_all(cluster.path(STANDBY, "store")).unwrap();
    cluster.start(STANDBY, "");
    cluster.logs(STANDBY, "has left this anchor").await;
    assert_eq!(cluster.get(STANDBY, "/ready").await, None);
}

/// Bug Z2270. The first anchor was lost, and so has no tombstone.
#[tokio::test]
async fn a_stale_row_does_not_let_a_key_be_enrolled_beside_its_later_anchor() {
    let (mut cluster, postgres) = enrolled().await;
    postgres.sql("CREATE DATABASE postgres2");
    cluster.kill(&[0]);
    cluster.copy((0, "validator.key"), (0, "old.key"));
    cluster.succeeds(0, "anchor leave --lost", "has left");
    cluster.name_anchor(0, Some(&(postgres.url() + "2")));
    cluster.succeeds(0, "anchor setup", "is ready");
    cluster.succeeds(0, "anchor enrol", "is enrolled");
    cluster.restart(&[0]).await;
    cluster.kill(&[0]);
    fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    cluster.name_anchor(0, Some(&postgres.url()));

    // As from before any enrolment, and as after a leaving that no peer heard of.
    let key = cluster.path(0, "validator.key");
    for leaving in [0, 1] {
        cluster.copy((0, "old.key"), (0, "validator.key"));
        lantern_net::KeyFile::set_left(&key, leaving).unwrap();
        cluster.refuses(0, "anchor enrol", "an enrolment that has not ended");
    }
    cluster.succeeds(0, "anchor leave --lost", "has left");
    cluster.succeeds(0, "anchor enrol", "is enrolled");
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}
