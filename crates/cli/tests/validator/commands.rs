//! A command either finishes, for good, or can be run again.

#![cfg(target_os = "linux")]

use crate::{
    cluster::{ALL, Cluster, eventually, reserve_port},
    faults::library,
    operating::assert_refused,
};
use std::{
    fs::{self, File},
    os::unix::fs::chown,
    process::Command,
};

/// Validator 0 has never run, and the others are stopped.
async fn before_init() -> Cluster {
    let mut cluster = Cluster::new().await;
    cluster.reboot(&ALL);
    fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    cluster
}

fn with_faults(cluster: &Cluster, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lantern"));
    command
        .args(words.split(' '))
        .current_dir(cluster.path(0, ""));
    command.env("LD_PRELOAD", library(cluster, 0));
    command
}

/// O15.
#[tokio::test]
async fn an_init_that_fails_can_be_run_again() {
    let cluster = before_init().await;
    fs::write(cluster.path(0, "no-room"), "").unwrap();
    let said = with_faults(&cluster, "init").output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("the disk is full"));
    assert!(cluster.lantern(0, "init").status.success());
}

/// O13. Only root can set this up, and for others it shows that the owner is let in.
#[tokio::test]
async fn root_writes_nothing_in_the_store_of_another_user() {
    let cluster = before_init().await;
    let refuses = |file, commands: &[&str]| {
        if chown(cluster.path(0, file), Some(65533), None).is_ok() {
            commands
                .iter()
                .for_each(|it| assert_refused(&cluster, it, "belongs to another user"));
            chown(cluster.path(0, file), Some(0), None).unwrap();
        }
    };
    refuses("validator.key", &["init", "validator"]);
    assert!(cluster.lantern(0, "init").status.success());
    refuses("store/label", &["recover", "trust", "validator"]);
    assert!(cluster.lantern(0, "recover").status.success());
}

/// Z1022.
#[tokio::test]
async fn what_a_command_saves_is_synced_with_its_folder() {
    let cluster = Cluster::new().await;
    let here = cluster.path(0, "").canonicalize().unwrap();
    fs::write(here.join("phrase"), "abandon ".repeat(23) + "art").unwrap();
    let synced = |words| {
        let list = here.join("syncs-are-listed");
        fs::write(&list, "").unwrap();
        let phrase = File::open(here.join("phrase")).unwrap();
        let output = with_faults(&cluster, words).stdin(phrase).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        fs::read_to_string(list).unwrap()
    };
    let list = synced("wallet restore --test --wallet restored");
    assert!(
        list.lines().next().unwrap().ends_with("restored.draft"),
        "{list}"
    );
    let list =
        synced("genesis describe --network-name test --name a --endpoint a.example:1 --test");
    assert_eq!(
        list.lines()
            .rfind(|it| it.starts_with(here.to_str().unwrap())),
        here.to_str()
    );
}

/// Z7089.
#[tokio::test]
async fn a_store_that_goes_back_in_place_brings_back_no_approval() {
    let mut cluster = Cluster::new().await;
    let port = reserve_port();
    let run = async |cluster: &Cluster, command: &str| {
        let attempt = async || cluster.lantern(0, command).status.success().then_some(());
        eventually(command, attempt).await;
    };
    let describe = format!("roster describe --endpoint {}", port.local_addr().unwrap());
    run(&cluster, &describe).await;
    run(&cluster, "roster draft --network ../network seat.json").await;
    run(&cluster, "roster approve roster.json").await;
    let approval = cluster.path(0, "store/approved-roster.json");
    let draft = fs::read(&approval).unwrap();

    run(&cluster, "roster revoke").await;
    cluster.kill(&[0]);
    fs::write(&approval, draft).unwrap();
    cluster.restart(&[0]).await;
    let is_refused = async || cluster.log(0).contains("has been revoked").then_some(());
    eventually("the approval is refused", is_refused).await;

    let stage = |cluster: &Cluster| {
        let status = cluster.lantern(0, "roster status --json --network ../network");
        serde_json::from_slice::<serde_json::Value>(&status.stdout).unwrap_or_default()["stage"]
            .clone()
    };
    eventually("idle", async || (stage(&cluster) == "idle").then_some(())).await;
    run(&cluster, "roster approve roster.json").await;
    eventually("approving", async || {
        (stage(&cluster) == "approving").then_some(())
    })
    .await;
}

/// Z1440 and Z1642.
#[tokio::test]
async fn an_approval_outlasts_a_restart_and_not_a_restore() {
    let mut cluster = Cluster::new().await;
    let approval = cluster.path(0, "store/approved-roster.json");
    let port = reserve_port();
    for command in [
        &format!("roster describe --endpoint {}", port.local_addr().unwrap()),
        "roster draft --network ../network seat.json",
        "roster approve roster.json",
    ] {
        let run = async || cluster.lantern(0, command).status.success().then_some(());
        eventually(command, run).await;
    }
    cluster.restart(&[0]).await;
    let draft = fs::read(&approval).unwrap();

    cluster.reboot(&[0]);
    cluster.restart(&[0]).await;
    assert!(!approval.exists());
    fs::write(&approval, &draft).unwrap();

    // Bug Z7043. A copy of its files is put back, with no word.
    cluster.kill(&[0]);
    let copy = "mv store aside && cp -a aside store";
    let mut shell = std::process::Command::new("sh");
    let shell = shell.args(["-c", copy]).current_dir(cluster.path(0, ""));
    assert!(shell.status().unwrap().success());
    cluster.restart(&[0]).await;
    assert!(!approval.exists());
    fs::write(&approval, draft).unwrap();

    cluster.kill(&[0]);
    assert!(cluster.lantern(0, "recover").status.success());
    cluster.restart(&[0]).await;
    assert!(!approval.exists());
}
