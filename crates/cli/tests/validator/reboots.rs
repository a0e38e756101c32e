//! The witness, and starts that have none.

#![cfg(target_os = "linux")]

use crate::{
    cluster::{ALL, Cluster, eventually, key_file},
    disks::{back_up, restore_backup},
    operating::assert_refused,
    wire::batch,
};
use lantern_protocol::{Certificate, Entry, SignedTransfer, Vote, wire::Phase};
use std::{fs, os::unix::fs::PermissionsExt as _, process::Command, time::Duration};

/// Waits until validator 0 has said for the `nth` time that it waits in vain, and sees that it still does.
async fn goes_on_doubting(cluster: &Cluster, nth: usize) {
    let has_warned =
        async || (cluster.log(0).matches("lantern trust").count() == nth).then_some(());
    eventually("a warning", has_warned).await;
    assert_eq!(cluster.status(0).await.phase, Phase::Doubting);
    assert_eq!(cluster.get(0, "/ready").await, None);
    assert_eq!(cluster.metric(0, "doubting").await, 1.0);
}

#[tokio::test]
async fn an_old_disk_that_comes_back_with_a_reboot_waits_for_the_other_voter() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0]);
    back_up(&cluster);

    cluster.restart(&[0]).await;
    cluster.kill(&[2, 3]);
    for id in [0, 1] {
        assert_eq!(cluster.refusals(id, &cluster.run(2, 0..1, 5)).await, []);
    }
    cluster.kill(&[1]);
    cluster.reboot(&[0]);
    restore_backup(&cluster);

    for id in [0, 2, 3] {
        cluster.start(id, "");
    }
    eventually("a reason to wait", async || {
        let log = cluster.log(0);
        (log.contains("lantern trust") || log.contains("an old one")).then_some(())
    })
    .await;
    assert_eq!(cluster.get(0, "/ready").await, None);

    cluster.restart(&[0, 1]).await;
    assert_ne!(cluster.refusals(0, &cluster.run(2, 0..1, 6)).await, []);
}

#[tokio::test]
async fn with_one_dark_a_reboot_waits_until_its_operator_speaks() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[3]);
    cluster.reboot(&[0]);
    cluster.start(0, "");
    goes_on_doubting(&cluster, 1).await;

    let mut status = Command::new(env!("CARGO_BIN_EXE_lantern"));
    status
        .args(["status", "--direct", "--network"])
        .arg(cluster.config(0).network);
    eventually("the reason in the status", async || {
        let said = String::from_utf8(status.output().unwrap().stdout).unwrap();
        said.contains("Validator 0 is doubting").then_some(())
    })
    .await;

    // A kill does not end the doubt.
    cluster.kill(&[0]);
    cluster.start(0, "");
    goes_on_doubting(&cluster, 2).await;

    cluster.kill(&[0]);
    back_up(&cluster);
    assert!(cluster.lantern(0, "trust").status.success());
    cluster.restart(&[0]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..1, 1)).await;
    cluster.kill(&[0]);
    fs::rename(cluster.path(0, "store"), cluster.path(0, "whole")).unwrap();
    fs::rename(cluster.path(0, "backup"), cluster.path(0, "store")).unwrap();
    for command in ["trust", "trust --alone"] {
        assert_refused(&cluster, command, "is not overruled");
    }
    fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    fs::rename(cluster.path(0, "whole"), cluster.path(0, "store")).unwrap();

    let mut config = cluster.config(0);
    config.trust_disk = true;
    config.save(&cluster.path(0, "validator.toml")).unwrap();
    cluster.reboot(&[0]);
    cluster.restart(&[0]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(1, 1..2, 1)).await;
}

#[tokio::test]
async fn a_network_that_reboots_together_comes_back_by_itself() {
    let mut cluster = Cluster::new().await;
    cluster.pay(&ALL, &cluster.run(1, 0..10, 1)).await;
    cluster.reboot(&ALL);
    cluster.restart(&ALL).await;
    cluster.pay(&ALL, &cluster.run(1, 10..20, 1)).await;
    cluster.assert_settled(&ALL, 20).await;
}

/// A certificate that no validator has heard of.
fn certified(cluster: &Cluster, transfers: &[SignedTransfer]) -> Entry {
    let (network, batch) = (&cluster.folder.network, batch(transfers).batch);
    let header = batch.header();
    let vote = |id| Vote::new(network, id, &key_file(id).key(), &header, Vec::new());
    let votes = ALL.map(vote).into();
    Entry::Batch(batch, Certificate { header, votes })
}

/// Z9. Validator 0 boots on an old copy, and its peers follow that. The whole disk has other entries at the same indexes.
#[tokio::test]
async fn peers_that_followed_a_copy_still_fetch_what_only_the_whole_disk_has() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0]);
    back_up(&cluster);
    cluster.restart(&[0]).await;
    cluster.kill(&[1, 2, 3]);
    for sequence in 0..40 {
        let entry = certified(&cluster, &cluster.run(2, sequence..sequence + 1, 1));
        cluster.deliver(0, &entry).await;
    }
    cluster.reboot(&[0]);
    let [store, whole] = ["store", "whole"].map(|name| cluster.path(0, name));
    fs::rename(&store, &whole).unwrap();
    fs::rename(cluster.path(0, "backup"), &store).unwrap();
    fs::remove_file(store.join("home")).unwrap();

    // With validator 3 away, the copy cannot join.
    cluster.restart(&[1, 2, 3]).await;
    cluster.kill(&[3]);
    for sequence in 0..5 {
        let entry = certified(&cluster, &cluster.run(1, sequence..sequence + 1, 1));
        cluster.deliver(1, &entry).await;
    }
    cluster.start(0, "");
    goes_on_doubting(&cluster, 1).await;
    assert_eq!(cluster.status(0).await.settled, 5);

    cluster.kill(&[0]);
    fs::remove_dir_all(&store).unwrap();
    fs::rename(&whole, &store).unwrap();
    assert!(cluster.lantern(0, "trust").status.success());
    cluster.restart(&[0]).await;
    cluster.assert_settled(&[0, 1, 2], 45).await;
}

fn found_again(cluster: &mut Cluster) {
    cluster.kill(&ALL);
    for id in ALL {
        fs::remove_dir_all(cluster.path(id, "store")).unwrap();
        assert!(cluster.lantern(id, "init").status.success());
    }
}

#[tokio::test]
async fn with_one_dark_a_first_start_needs_nobody_and_uses_up_the_word_of_init() {
    let mut cluster = Cluster::new().await;
    found_again(&mut cluster);
    back_up(&cluster);
    cluster.restart(&[0, 1, 2]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..1, 1)).await;

    cluster.kill(&ALL);
    restore_backup(&cluster);
    cluster.start(0, "");
    assert_eq!(cluster.status(0).await.phase, Phase::Recovering);
}

#[tokio::test]
async fn with_one_dark_a_first_start_after_a_reboot_waits_until_its_operator_speaks() {
    let mut cluster = Cluster::new().await;
    found_again(&mut cluster);
    cluster.reboot(&ALL);
    [0, 1, 2].into_iter().for_each(|id| cluster.start(id, ""));
    goes_on_doubting(&cluster, 1).await;

    cluster.kill(&ALL);
    for id in [0, 1, 2] {
        assert!(cluster.lantern(id, "trust").status.success());
    }
    cluster.restart(&[0, 1, 2]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..1, 1)).await;
}

#[tokio::test]
async fn with_no_setting_the_witness_outlives_a_kill_and_is_believed_only_if_it_is_private() {
    let mut cluster = Cluster::with(u64::MAX, |config| config.witness = None).await;
    let witnesses = ALL.map(|id| {
        let log = cluster.log(id);
        let (_, rest) = log.split_once("witness=").unwrap();
        rest.split_whitespace().next().unwrap().to_owned()
    });
    cluster.kill(&ALL);
    back_up(&cluster);
    cluster.restart(&[0, 1, 2]).await;

    cluster.kill(&ALL);
    restore_backup(&cluster);
    fs::set_permissions(&witnesses[1], fs::Permissions::from_mode(0o666)).unwrap();
    for (id, phase) in [(0, Phase::Recovering), (1, Phase::Doubting)] {
        cluster.start(id, "");
        assert_eq!(cluster.status(id).await.phase, phase);
        cluster.kill(&[id]);
    }
    witnesses
        .iter()
        .for_each(|path| fs::remove_file(path).unwrap());
}

#[tokio::test]
async fn a_witness_that_has_missed_some_writes_says_nothing() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0]);
    let earlier = fs::read(cluster.path(0, "witness")).unwrap();
    cluster.restart(&[0]).await;
    cluster.kill(&ALL);
    fs::write(cluster.path(0, "witness"), earlier).unwrap();
    cluster.start(0, "");
    assert_eq!(cluster.status(0).await.phase, Phase::Doubting);

    cluster.kill(&[0]);
    let mut config = cluster.config(0);
    config.witness = Some("store/witness".into());
    config.save(&cluster.path(0, "validator.toml")).unwrap();
    assert_refused(&cluster, "validator", "inside the store");
}

/// A container's volumes lie side by side on its host's disk, so one backup can hold both.
#[tokio::test]
async fn a_witness_that_comes_back_from_a_backup_says_nothing() {
    let mut cluster = Cluster::new().await;
    let [witness, copy] = ["witness", "copy"].map(|name| cluster.path(0, name));
    cluster.kill(&[0]);
    back_up(&cluster);
    fs::copy(&witness, &copy).unwrap();
    cluster.restart(&[0]).await;

    cluster.kill(&ALL);
    restore_backup(&cluster);
    fs::remove_file(&witness).unwrap();
    fs::copy(&copy, &witness).unwrap();
    cluster.start(0, "");
    assert_eq!(cluster.status(0).await.phase, Phase::Doubting);
}

/// Such a backup is as often copied over what is there, which leaves the same file. Only its time shows that.
#[tokio::test]
async fn a_backup_that_is_copied_over_the_witness_leaves_the_validator_doubting() {
    let mut cluster = Cluster::new().await;
    let [witness, copy] = ["witness", "copy"].map(|name| cluster.path(0, name));
    cluster.kill(&[0]);
    back_up(&cluster);
    fs::copy(&witness, &copy).unwrap();
    tokio::time::sleep(Duration::from_millis(2_100)).await;
    cluster.restart(&[0]).await;
    assert_eq!(cluster.status(0).await.position.incarnation, 0);

    cluster.kill(&ALL);
    restore_backup(&cluster);
    fs::write(&witness, fs::read(copy).unwrap()).unwrap();
    cluster.start(0, "");
    assert_eq!(cluster.status(0).await.phase, Phase::Doubting);
}

/// While a backup has a link to the witness, the validator runs without it. So it stays just as old as that backup.
#[tokio::test]
async fn a_witness_that_was_once_passed_over_is_not_believed_later() {
    let mut cluster = Cluster::new().await;
    let [witness, link] = ["witness", "link"].map(|name| cluster.path(0, name));
    cluster.kill(&[0]);
    back_up(&cluster);
    fs::hard_link(&witness, &link).unwrap();
    cluster.restart(&[0]).await;

    cluster.kill(&ALL);
    restore_backup(&cluster);
    fs::remove_file(link).unwrap();
    cluster.start(0, "");
    assert_eq!(cluster.status(0).await.phase, Phase::Doubting);
}

/// Or it had another owner meanwhile. The validator cannot blank what it cannot reach.
#[tokio::test]
async fn a_witness_that_was_once_out_of_reach_is_not_believed_later() {
    let mut cluster = Cluster::new().await;
    let [witness, aside] = ["witness", "aside"].map(|name| cluster.path(0, name));
    cluster.kill(&[0]);
    back_up(&cluster);
    fs::rename(&witness, &aside).unwrap();
    cluster.restart(&[0]).await;

    cluster.kill(&ALL);
    restore_backup(&cluster);
    fs::rename(aside, witness).unwrap();
    cluster.start(0, "");
    assert_eq!(cluster.status(0).await.phase, Phase::Doubting);
}

/// Its folder cannot be entered, so it can be neither blanked nor shown to be absent.
#[tokio::test]
async fn a_validator_does_not_run_beside_a_witness_that_it_cannot_read() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0]);
    let mut config = cluster.config(0);
    config.witness = Some("folder/witness".into());
    config.save(&cluster.path(0, "validator.toml")).unwrap();
    let folder = cluster.path(0, "folder");
    std::os::unix::fs::symlink("folder", &folder).unwrap();
    cluster.start(0, "");
    let has_ended = async || match cluster.get(0, "/status").await {
        Some(_) => panic!("it runs"),
        None => cluster.exit(0),
    };
    assert_eq!(eventually("an exit", has_ended).await.code(), Some(1));
    assert!(cluster.log(0).contains("could later vouch"));

    fs::remove_file(&folder).unwrap();
    std::os::unix::fs::symlink(".", &folder).unwrap();
    cluster.restart(&[0]).await;
    assert_eq!(cluster.status(0).await.position.incarnation, 0);
}
