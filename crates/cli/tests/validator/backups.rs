//! Backups of a running validator, and a sweep of harm to each kind of file. Nothing that may be the last copy is deleted.

use crate::{
    cluster::{ALL, Cluster},
    disks::{back_up, restore_backup},
    founding::merge,
};
use lantern_protocol::wire::Phase;
use serde_json::Value;
use std::{
    fs,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

/// A network with a checkpoint, several segments below it, and payments above it. Returns how many it has settled.
async fn with_a_history() -> (Cluster, u64) {
    let cluster = Cluster::with(200_000, |config| {
        config.disk_budget_mib = NonZeroU32::new(8).unwrap()
    })
    .await;
    let (_, paid) = cluster.pay_until_checkpoint(&ALL, 0).await;
    let (_, paid) = cluster.pay_until_checkpoint(&ALL, paid).await;
    for next in paid..paid + 3 {
        cluster.pay(&ALL, &cluster.run(1, next..next + 1, 1)).await;
    }
    cluster.assert_settled(&ALL, paid + 3).await;
    (cluster, paid + 3)
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    let within = |path: PathBuf| {
        if path.is_dir() {
            files(&path)
        } else {
            vec![path]
        }
    };
    paths.into_iter().flat_map(within).collect()
}

fn segments(log: &Path) -> Vec<PathBuf> {
    let is_segment = |path: &PathBuf| path.extension().is_some_and(|it| it == "log");
    files(log).into_iter().filter(is_segment).collect()
}

fn flip(path: &Path, place: impl Fn(usize) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let place = place(bytes.len());
    bytes[place] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn json(cluster: &Cluster, id: u16, command: &str) -> Value {
    let output = cluster.lantern(id, &format!("{command} --json"));
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Loses every disk, restores validator 0's backup, and follows the guide.
async fn come_back_from_backup(cluster: &mut Cluster, at_least: u64) {
    cluster.reboot(&ALL);
    restore_backup(cluster);
    (1..4).for_each(|id| fs::remove_dir_all(cluster.path(id, "store")).unwrap());
    let merged = merge(cluster, "store").transfers();
    let recovered = json(cluster, 0, "recover");

    cluster.start(0, "");
    let status = cluster.status(0).await;
    assert_eq!(status.phase, Phase::Recovering);
    assert!(status.settled >= at_least, "{status:?} of {at_least}");
    assert_eq!(recovered["ledger"]["settled"], status.settled);
    assert_ne!(recovered["repairs"][0]["kept_until"], Value::Null);
    assert_eq!(merged, status.settled);
    cluster.kill(&[0]);
    assert_eq!(merge(cluster, "store").transfers(), merged);
}

/// O18.
#[tokio::test]
async fn a_backup_whose_watermark_was_copied_last_gives_back_every_payment() {
    let (mut cluster, paid) = with_a_history().await;
    cluster.kill(&[0]);
    back_up(&cluster);
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(3, 0..1, 1)).await;
    let [live, copy] = ["store", "backup"].map(|it| cluster.path(0, it).join("log/watermark"));
    fs::copy(live, copy).unwrap();
    come_back_from_backup(&mut cluster, paid).await;
}

#[tokio::test]
async fn a_backup_whose_checkpoint_is_later_than_its_log_gives_back_every_payment() {
    let (mut cluster, paid) = with_a_history().await;
    cluster.kill(&[0]);
    back_up(&cluster);
    cluster.restart(&[0]).await;
    let (checkpoint, _) = cluster.pay_until_checkpoint(&ALL, paid).await;
    cluster.kill(&[0]);
    fs::remove_dir_all(cluster.path(0, "backup/blobs")).unwrap();
    for name in ["base", "blobs", "log/watermark"] {
        let [live, copy] = ["store", "backup"].map(|it| cluster.path(0, it).join(name));
        fs::rename(live, copy).unwrap();
    }
    come_back_from_backup(&mut cluster, checkpoint).await;
}

/// A3. One peer is down, so it could not recover.
#[tokio::test]
async fn damage_below_the_checkpoint_does_not_cost_a_validator_its_log() {
    let (mut cluster, paid) = with_a_history().await;
    cluster.kill(&[0, 3]);
    let segments = segments(&cluster.path(0, "store/log"));
    for full in &segments[..segments.len() - 1] {
        flip(full, |size| size - 4);
        flip(full, |size| size - 8);
    }
    cluster.start(0, "");
    assert_ne!(cluster.status(0).await.phase, Phase::Recovering);
    cluster.pay(&[0, 1, 2], &cluster.run(2, 0..1, 1)).await;
    cluster.assert_settled(&[0, 1, 2], paid + 1).await;
    assert_eq!(crate::indexing::exported(&cluster, 0).await, paid);
    assert!(cluster.log(0).contains("the log is kept"));
}

/// Z1403 and Z1445. No segment fills, and one peer is down.
#[tokio::test]
async fn a_bad_bit_below_the_checkpoint_of_a_short_log_takes_no_recovery() {
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    let (_, paid) = cluster.pay_until_checkpoint(&ALL, 0).await;
    let (_, paid) = cluster.pay_until_checkpoint(&ALL, paid).await;
    cluster.kill(&[0, 3]);
    flip(&segments(&cluster.path(0, "store/log"))[0], |_| 3);
    cluster.start(0, "");
    assert_ne!(cluster.status(0).await.phase, Phase::Recovering);
    cluster.pay(&[0, 1, 2], &cluster.run(2, 0..1, 1)).await;
    cluster.assert_settled(&[0, 1, 2], paid + 1).await;
}

/// The guide's lines, for validator 0.
fn guides_backup(cluster: &Cluster) -> String {
    let guide = include_str!("../../../../docs/operating.md");
    let block = guide.split("\n\n").find(|it| it.contains("cp -al"));
    let home = cluster.path(0, "").display().to_string();
    (block.unwrap().replace("/var/lib/lantern", &home)).replace("/mnt/backups", &home)
}

fn succeeds_in(folder: &Path, lines: &str) -> bool {
    let mut shell = std::process::Command::new("sh");
    let status = shell.args(["-c", lines]).current_dir(folder).status();
    status.unwrap().success()
}

/// Z7064. This plays a `tar` that reads the segments, and only after more payments the watermark.
#[tokio::test]
async fn the_guides_backup_under_load_leaves_a_merge_in_no_doubt() {
    let mut cluster = Cluster::with(u64::MAX, |_| {}).await;
    let (block, home) = (guides_backup(&cluster), cluster.path(0, ""));
    cluster.pay(&ALL, &cluster.run(1, 0..3, 1)).await;
    assert!(succeeds_in(
        &home,
        &format!("tar() {{ cp -a .linked ../backup; exit; }}\n{block}")
    ));
    cluster.pay(&ALL, &cluster.run(2, 0..3, 1)).await;
    cluster.kill(&ALL);
    assert!(succeeds_in(
        &home,
        "cp store/.linked/log/watermark backup/log && rm -r store/.linked"
    ));
    let merged = merge(&cluster, "store backup");
    assert_eq!(merged.said["found"]["unread"], serde_json::json!([]));
}

/// Z1448. The guide's own lines are run twice, and the first time are killed in `tar`.
#[tokio::test]
async fn the_guides_backup_is_whole_after_one_that_was_interrupted() {
    let mut cluster = Cluster::with(u64::MAX, |config| {
        config.disk_budget_mib = NonZeroU32::new(4).unwrap()
    })
    .await;
    let (block, home) = (guides_backup(&cluster), cluster.path(0, ""));
    let shell = |lines: &str| succeeds_in(&home, lines);
    assert!(!shell(&format!("tar() {{ exit 9; }}\n{block}")));
    for start in [0, 1_000, 2_000] {
        cluster
            .pay(&ALL, &cluster.run(1, start..start + 1_000, 1))
            .await;
    }
    cluster.assert_settled(&ALL, 3_000).await;
    // Its vote on this shows that all before is on the disk.
    cluster.pay(&ALL, &cluster.run(2, 0..1, 1)).await;
    assert!(shell(&block));

    cluster.kill(&ALL);
    assert!(shell(
        "rm -r store && mkdir store && tar -xf store.tar -C store"
    ));
    assert!(json(&cluster, 0, "recover")["ledger"]["settled"].as_u64() >= Some(3_000));
}

#[tokio::test]
async fn any_harm_to_any_file_leaves_the_whole_ledger_or_says_what_is_lost() {
    let (mut cluster, paid) = with_a_history().await;
    cluster.kill(&ALL);
    let store = cluster.path(0, "store");
    let whole = json(&cluster, 0, "recover")["ledger"].take();
    assert_eq!(whole["settled"], paid);
    let last = segments(&store.join("log")).pop().unwrap();

    let mut outcomes = std::collections::BTreeSet::new();
    for path in files(&store) {
        let bytes = fs::read(&path).unwrap();
        for harm in ["flip", "length", "cut", "remove"] {
            back_up(&cluster);
            match harm {
                "flip" if !bytes.is_empty() => flip(&path, |size| size / 2),
                "length" if !bytes.is_empty() => flip(&path, |_| 3),
                "cut" => fs::write(&path, &bytes[..bytes.len() / 2]).unwrap(),
                _ => fs::remove_file(&path).unwrap(),
            }
            let said = json(&cluster, 0, "recover");
            let case = format!("{harm} {path:?}: {said}");

            outcomes.insert(if said["ledger"] == whole {
                "whole"
            } else if said["ledger"].is_null() {
                assert!(path.starts_with(store.join("blobs")), "{case}");
                let merged = merge(&cluster, "store");
                assert!(!merged.is_whole() || merged.transfers() == paid, "{case}");
                "no ledger"
            } else {
                assert_eq!(said["ledger"]["checkpoint"], whole["checkpoint"], "{case}");
                assert!(said["repairs"][0]["kept_until"].is_u64(), "{case}");
                // A log that only ends early is just what a copy of a running store has.
                if path != last || ["flip", "length"].contains(&harm) {
                    assert!(said["repairs"][0]["set_aside"].is_string(), "{case}");
                }
                "less"
            });

            let left = Vec::from_iter(files(&store).iter().map(|it| fs::read(it).unwrap()));
            let blobs = files(&cluster.path(0, "backup/blobs"));
            for sound in segments(&cluster.path(0, "backup/log"))
                .iter()
                .chain(&blobs)
            {
                // A segment that becomes the last one loses only its table.
                let held = fs::read(sound).unwrap();
                let is_kept = left
                    .iter()
                    .any(|it| it.starts_with(&held[..held.len() * 9 / 10]));
                assert!(
                    is_kept || sound.file_name() == path.file_name(),
                    "{sound:?}, {case}"
                );
            }
            restore_backup(&cluster);
        }
    }
    assert_eq!(outcomes.len(), 2 + usize::from(whole["checkpoint"] != paid));
}

#[tokio::test]
async fn a_store_that_has_lost_a_small_file_and_its_spare_is_set_aside_whole() {
    let (mut cluster, paid) = with_a_history().await;
    cluster.kill(&ALL);
    for name in ["label", "base"] {
        back_up(&cluster);
        for lost in [format!("store/{name}"), format!("store/{name}.draft")] {
            fs::write(cluster.path(0, &lost), "damaged").unwrap();
        }
        assert_eq!(json(&cluster, 0, "recover")["ledger"]["settled"], 0);
        let merged = merge(&cluster, "store");
        assert!(!merged.is_whole() || merged.transfers() == paid);
        for part in ["log", "blobs"] {
            let [before, after] = ["backup", "store/damaged-log-1"].map(|folder| {
                let files = files(&cluster.path(0, folder).join(part));
                Vec::from_iter(files.iter().map(|it| fs::read(it).unwrap()))
            });
            assert!(before == after, "{part} is not kept");
        }
        restore_backup(&cluster);
    }
}
