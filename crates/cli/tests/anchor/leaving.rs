//! Which enrolment `lantern anchor leave` may end, and where it finds the peers.

use crate::{
    anchored,
    cluster::{ALL, eventually, reserve_port},
};
use std::fs;

/// Bug Z1060.
#[tokio::test]
async fn an_old_key_file_does_not_end_a_later_enrolment() {
    let (mut cluster, postgres) = anchored().await;
    postgres.sql("CREATE DATABASE postgres2");
    let second = postgres.url() + "2";
    cluster.kill(&[0]);
    cluster.copy((0, "validator.key"), (0, "old.key"));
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

    cluster.copy((0, "new.key"), (0, "validator.key"));
    cluster.name_anchor(0, Some(&second));
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

/// Bug Z1065.
#[tokio::test]
async fn leaving_finds_a_peer_that_a_roster_has_moved() {
    let (mut cluster, _postgres) = anchored().await;
    let port = reserve_port();
    let mut moved = cluster.config(1);
    moved.listen = port.local_addr().unwrap();
    let describe = format!("roster describe --endpoint {}", moved.listen);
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
    let (mut cluster, _postgres) = anchored().await;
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
    let (mut cluster, postgres) = anchored().await;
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
