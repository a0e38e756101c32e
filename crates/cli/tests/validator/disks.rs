//! Old, empty, damaged and full disks.

use crate::{
    cluster::{ALL, Cluster, eventually, key_file},
    liar::{Blobs, LIAR, play},
    wire::batch,
};
use lantern_protocol::{
    Certificate, Entry, Vote,
    wire::{Phase, Reply, Request, RequestError},
};
use std::{fs, process::Command};

const FIRST_SEGMENT: &str = "store/log/00000000000000000000.log";

pub fn back_up(cluster: &Cluster) {
    let copy = Command::new("cp")
        .arg("-R")
        .args(["store", "backup"])
        .current_dir(cluster.path(0, ""))
        .status();
    assert!(copy.unwrap().success());
}

pub fn restore_backup(cluster: &Cluster) {
    cluster.roll_back(0);
}

/// After `harm` to its disk, validator 0 says nothing until all three others have helped it, and then
/// still refuses to contradict a vote whose certificate is in a pocket.
async fn recovers_from(harm: impl FnOnce(&Cluster)) {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0]);
    back_up(&cluster);
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 0..100, 1)).await;
    for id in [0, 1, 2] {
        assert_eq!(cluster.refusals(id, &cluster.run(2, 0..1, 5)).await, []);
    }

    cluster.kill(&[0, 3]);
    harm(&cluster);
    cluster.start(0, "");
    let rival = cluster.run(2, 0..1, 6);
    let reply = eventually("a reply", async || {
        cluster.ask(0, Request::Vote(batch(&rival))).await
    })
    .await;
    assert_eq!(reply, Reply::Rejected(RequestError::NotReady));
    assert_eq!(cluster.status(0).await.phase, Phase::Recovering);

    // A crash in the middle of recovery must not end it.
    cluster.kill(&[0]);
    cluster.start(0, "");
    assert_eq!(cluster.status(0).await.phase, Phase::Recovering);
    cluster.restart(&[3]).await;
    assert_ne!(cluster.refusals(0, &rival).await, []);
    cluster.pay(&ALL, &cluster.run(1, 100..101, 1)).await;
    cluster.assert_settled(&ALL, 102).await;
}

#[tokio::test]
async fn a_wiped_disk_recovers() {
    recovers_from(|cluster| fs::remove_dir_all(cluster.path(0, "store")).unwrap()).await;
}

#[tokio::test]
async fn a_flipped_bit_recovers() {
    recovers_from(|cluster| {
        let mut bytes = fs::read(cluster.path(0, FIRST_SEGMENT)).unwrap();
        bytes[5_000] ^= 1;
        fs::write(cluster.path(0, FIRST_SEGMENT), bytes).unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_log_that_is_cut_short_recovers() {
    recovers_from(|cluster| {
        let segment = fs::File::options()
            .write(true)
            .open(cluster.path(0, FIRST_SEGMENT));
        segment.unwrap().set_len(5_000).unwrap();
    })
    .await;
}

/// Bug Z4301. With no witness, only the log says that it was cut.
#[tokio::test]
async fn no_word_undoes_the_recovery_of_a_log_that_was_cut() {
    recovers_from(|cluster| {
        let mut bytes = fs::read(cluster.path(0, FIRST_SEGMENT)).unwrap();
        bytes[5_000] ^= 1;
        fs::write(cluster.path(0, FIRST_SEGMENT), bytes).unwrap();
        fs::remove_file(cluster.path(0, "witness")).unwrap();
        for command in ["recover", "trust --alone"] {
            assert!(cluster.lantern(0, command).status.success());
        }
    })
    .await;
}

#[tokio::test]
async fn a_backup_that_is_declared_recovers() {
    recovers_from(|cluster| {
        restore_backup(cluster);
        assert!(cluster.lantern(0, "recover").status.success());
    })
    .await;
}

#[tokio::test]
async fn a_backup_that_only_the_witness_knows_of_recovers() {
    recovers_from(restore_backup).await;
}

#[tokio::test]
async fn a_backup_that_is_not_declared_is_found_out() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0, 3]);
    back_up(&cluster);
    cluster.restart(&[0]).await;

    // Only validator 0 is told of this, so once it has spread, a peer has seen it sign a later position.
    let batch = batch(&cluster.run(1, 0..1, 1)).batch;
    let network = &cluster.folder.network;
    let header = batch.header();
    let votes = ALL
        .map(|id| Vote::new(network, id, &key_file(id).key(), &header, Vec::new()))
        .into();
    cluster
        .deliver(0, &Entry::Batch(batch, Certificate { header, votes }))
        .await;
    cluster.assert_settled(&[0, 1, 2], 1).await;

    cluster.reboot(&[0]);
    restore_backup(&cluster);
    cluster.start(0, "");
    let phase =
        async || Some(cluster.status(0).await.phase).filter(|phase| *phase != Phase::Doubting);
    assert_eq!(
        eventually("the end of joining", phase).await,
        Phase::Recovering
    );
    cluster.restart(&[3]).await;
    cluster.pay(&ALL, &cluster.run(1, 1..2, 1)).await;
    cluster.assert_settled(&ALL, 2).await;
}

#[tokio::test]
async fn a_full_disk_stops_the_validator_and_loses_no_vote() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0]);
    // A limit on the size of files fills the disk for this process alone, in the middle of a record.
    cluster.start(0, "trap '' XFSZ; ulimit -f 200");
    eventually("voting", async || cluster.get(0, "/ready").await).await;
    let mut last = 0;
    while cluster
        .vote(0, &batch(&cluster.run(last + 1, 0..100, 1)))
        .await
        .is_some()
    {
        last += 1;
    }

    assert_eq!(
        eventually("an exit", async || cluster.exit(0)).await.code(),
        Some(1)
    );
    assert!(last > 0 && cluster.log(0).contains("the disk is full"));

    cluster.restart(&ALL).await;
    assert_eq!(
        cluster.status(0).await.position.incarnation,
        0,
        "a full disk is not damage"
    );
    for sender in 1..=last {
        assert_ne!(cluster.refusals(0, &cluster.run(sender, 0..1, 2)).await, []);
    }
}

pub fn damage_blobs(cluster: &Cluster) {
    for blob in fs::read_dir(cluster.path(0, "store/blobs")).unwrap() {
        fs::write(blob.unwrap().path(), "damaged").unwrap();
    }
}

/// Every vote is still in its log, and its peers have the blobs, or later ones. One is down, so it could not recover.
#[tokio::test]
async fn a_damaged_blob_does_not_cost_a_validator_its_votes() {
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    let (_, paid) = cluster.pay_until_checkpoint(&ALL, 0).await;
    cluster.kill(&[0, 3]);
    damage_blobs(&cluster);
    cluster.restart(&[0]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(2, 0..1, 1)).await;

    // Only validator 0 knows of this vote, and the others then move on without it.
    cluster.kill(&ALL[1..]);
    assert_eq!(cluster.refusals(0, &cluster.run(3, 0..1, 5)).await, []);
    cluster.kill(&[0]);
    cluster.restart(&[1, 2, 3]).await;
    let (_, paid) = cluster.pay_until_checkpoint(&[1, 2, 3], paid).await;
    cluster.kill(&[3]);
    damage_blobs(&cluster);
    cluster.restart(&[0]).await;
    assert_ne!(cluster.refusals(0, &cluster.run(3, 0..1, 6)).await, []);
    cluster.assert_settled(&[0, 1, 2], paid + 2).await;
    assert_eq!(cluster.status(0).await.position.incarnation, 0);
}

/// A12. The kernel accepts the connection, and nothing answers.
#[tokio::test]
async fn a_paused_peer_does_not_hold_up_the_blobs_that_replace_damaged_ones() {
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    cluster.pay_until_checkpoint(&ALL, 0).await;
    cluster.kill(&[0]);
    cluster.signal(3, rustix::process::Signal::STOP);
    damage_blobs(&cluster);
    cluster.restart(&[0]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(2, 0..1, 1)).await;
}

/// Z1005 and Z1006. One peer is down, so it could not recover. Reading a process's memory from 0 fails as a bad sector does.
#[tokio::test]
async fn a_damaged_watermark_and_bad_sectors_under_what_has_a_copy_do_not_cost_a_validator_its_votes()
 {
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    cluster.pay_until_checkpoint(&ALL, 0).await;
    cluster.kill(&[0, 3]);
    fs::write(cluster.path(0, "store/log/watermark"), "damaged").unwrap();
    let blobs = fs::read_dir(cluster.path(0, "store/blobs")).unwrap();
    let small = ["store/label", "store/base.draft"].map(|name| cluster.path(0, name));
    for path in Vec::from_iter(blobs.map(|blob| blob.unwrap().path()).chain(small)) {
        let link = cluster.path(0, "link");
        std::os::unix::fs::symlink("/proc/self/mem", &link).unwrap();
        fs::rename(link, path).unwrap();
    }
    cluster.restart(&[0]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(2, 0..1, 1)).await;
    assert_eq!(cluster.status(0).await.position.incarnation, 0);
}

#[tokio::test]
async fn a_log_that_has_lost_its_watermark_and_its_end_recovers() {
    recovers_from(|cluster| {
        fs::remove_file(cluster.path(0, "store/log/watermark")).unwrap();
        let bytes = fs::read(cluster.path(0, FIRST_SEGMENT)).unwrap();
        fs::write(cluster.path(0, FIRST_SEGMENT), &bytes[..5_000]).unwrap();
    })
    .await;
}

/// O19. One peer is down, so that store is still recovering.
#[tokio::test]
async fn recover_refuses_the_store_that_a_start_made_on_a_bare_mount_point() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0, 3]);
    fs::rename(cluster.path(0, "store"), cluster.path(0, "backup")).unwrap();
    cluster.start(0, "");
    cluster.status(0).await;
    cluster.kill(&[0]);
    let refusal = cluster.lantern(0, "recover");
    assert!(!refusal.status.success());
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("mount"));
    restore_backup(&cluster);
    assert!(cluster.lantern(0, "recover").status.success());
}

/// O19. A link to another file system stands for the mount, and an empty folder for the bare mount point.
#[tokio::test]
async fn no_command_makes_or_marks_a_store_where_its_volume_is_not_mounted() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0]);
    let (volume, point) = (
        tempfile::tempdir_in("/dev/shm").unwrap(),
        cluster.path(0, "mnt"),
    );
    let mount = || std::os::unix::fs::symlink(volume.path(), &point).unwrap();
    let mut config = cluster.config(0);
    config.store = point.join("store");
    config.save(&cluster.path(0, "validator.toml")).unwrap();
    mount();
    assert!(cluster.lantern(0, "init").status.success());

    // Bug Z7047.
    let describe = "roster describe --new-key mnt/new.key";
    let run = async || cluster.lantern(0, describe).status.success().then_some(());
    eventually(describe, run).await;
    let new_key = lantern_net::KeyFile::load(&point.join("new.key")).unwrap();
    assert_eq!(new_key.volume(), Some(&*point));

    fs::remove_file(&point).unwrap();
    fs::create_dir(&point).unwrap();
    for command in ["recover", "init", "trust", "trust --alone", "roster revoke"] {
        let said = cluster.lantern(0, command).stderr;
        assert!(
            String::from_utf8_lossy(&said).contains("which is not mounted"),
            "{command}"
        );
    }
    cluster.start(0, "");
    assert!(
        !eventually("a refusal", async || cluster.exit(0))
            .await
            .success()
    );

    // This fails unless it is still empty. A new volume in its place is a lost disk.
    fs::remove_dir(&point).unwrap();
    fs::remove_dir_all(volume.path().join("store")).unwrap();
    mount();
    cluster.restart(&[0]).await;
}

/// A9.
#[tokio::test]
async fn a_damaged_blob_is_fetched_from_where_a_roster_has_moved_the_peers() {
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    // A command gives up on validators that are slow to answer.
    let succeeds = async |id, command: &str| {
        let run = async || cluster.lantern(id, command).status.success().then_some(());
        eventually(command, run).await
    };
    let moves = [1, 2, 3].map(|id| (id, crate::cluster::reserve_port()));
    for (id, port) in &moves {
        let endpoint = port.local_addr().unwrap();
        succeeds(*id, &format!("roster describe --endpoint {endpoint}")).await;
    }
    let draft = "roster draft --network ../network ../1/seat.json ../2/seat.json ../3/seat.json";
    succeeds(0, draft).await;
    for id in ALL {
        succeeds(id, "roster approve ../0/roster.json").await;
    }
    for id in ALL {
        let has_opened = async || cluster.log(id).contains("step=Open").then_some(());
        eventually("an open roster", has_opened).await;
    }
    cluster.pay_until_checkpoint(&ALL, 0).await;

    cluster.kill(&ALL);
    for (id, port) in &moves {
        let mut config = cluster.config(*id);
        config.listen = port.local_addr().unwrap();
        config.save(&cluster.path(*id, "validator.toml")).unwrap();
    }
    damage_blobs(&cluster);
    cluster.restart(&ALL).await;
    assert_eq!(cluster.status(0).await.position.incarnation, 0);
}

/// A1.
#[tokio::test]
async fn a_validator_whose_manifest_is_damaged_while_it_runs_makes_the_next_checkpoint() {
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    let (_, paid) = cluster.pay_until_checkpoint(&ALL, 0).await;
    damage_blobs(&cluster);
    let (_, paid) = cluster.pay_until_checkpoint(&ALL, paid).await;
    assert_eq!(cluster.exit(0), None);
    cluster.restart(&[0]).await;
    cluster.assert_settled(&ALL, paid).await;
}

/// A14. It is so far behind that it installs a checkpoint, and so loads its ledger again.
#[tokio::test]
async fn a_validator_that_has_reloaded_still_serves_its_older_receipts() {
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    let (_, paid) = cluster.pay_until_checkpoint(&ALL, 0).await;
    let (_, mut paid) = cluster.pay_until_checkpoint(&ALL, paid).await;
    cluster.kill(&[0]);
    for _ in 0..3 {
        (_, paid) = cluster.pay_until_checkpoint(&[1, 2, 3], paid).await;
    }
    cluster.restart(&ALL).await;
    cluster.assert_settled(&ALL, paid).await;
    assert!(cluster.log(0).matches("loaded").count() > 2);

    let slot = cluster.run(1, 0..1, 1)[0].transfer.slot();
    let reply = cluster.ask(0, Request::Receipt(slot, <_>::default())).await;
    assert!(matches!(reply, Some(Reply::Receipt(_))), "{reply:?}");
}

/// The liar shows a true checkpoint. At first, nobody else is there to ask.
#[tokio::test(flavor = "multi_thread")]
async fn a_liar_neither_spoils_nor_holds_up_the_blobs_that_replace_damaged_ones() {
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    let (_, paid) = cluster.pay_until_checkpoint(&ALL, 0).await;
    let Some(Reply::Checkpoint(shown)) = cluster.ask(LIAR, Request::Checkpoint).await else {
        panic!("it shows its checkpoint");
    };
    cluster.kill(&ALL);
    let liar = play(&cluster);
    liar.lock().unwrap().shown = shown;

    for (blobs, paid) in [Blobs::False, Blobs::Busy, Blobs::Never]
        .into_iter()
        .zip(paid..)
    {
        cluster.kill(&[0]);
        damage_blobs(&cluster);
        liar.lock().unwrap().blobs = blobs;
        cluster.start(0, "");
        if blobs == Blobs::False {
            eventually("a request", async || liar.lock().unwrap().asked.pop()).await;
            [1, 2].into_iter().for_each(|id| cluster.start(id, ""));
        }

        for id in [0, 1, 2] {
            eventually("voting", async || cluster.get(id, "/ready").await).await;
        }
        let run = cluster.run(1, paid..paid + 1, 1);
        cluster.pay(&[0, 1, 2], &run).await;
        cluster.assert_settled(&[0, 1, 2], paid + 1).await;
        assert_eq!(cluster.status(0).await.position.incarnation, 0);
    }
}

/// That file says where replay begins, and on which checkpoint.
#[tokio::test]
async fn a_damaged_base_does_not_cost_a_validator_its_votes() {
    let mut cluster = Cluster::new().await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
    cluster.kill(&[0, 3]);
    fs::write(cluster.path(0, "store/base"), "damaged").unwrap();
    cluster.start(0, "");
    let phase = cluster.status(0).await.phase;
    assert_ne!(phase, Phase::Recovering, "it gave up its log");
    eventually("voting", async || cluster.get(0, "/ready").await).await;
}

/// The spare must be of the latest checkpoint, and there must be one again after each use.
#[tokio::test]
async fn a_lost_label_or_base_after_a_checkpoint_does_not_cost_a_validator_its_votes() {
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    let (_, paid) = cluster.pay_until_checkpoint(&ALL, 0).await;
    cluster.kill(&ALL[1..]);
    assert_eq!(cluster.refusals(0, &cluster.run(3, 0..1, 5)).await, []);
    let checkpoint = cluster.status(0).await.checkpoint;
    let [base, spare] = ["store/base", "store/base.draft"].map(|name| cluster.path(0, name));
    let is_spared = async || (fs::read(&base).ok()? == fs::read(&spare).ok()?).then_some(());
    eventually("a spare", is_spared).await;

    for lost in [&["store/base"][..], &["store/label", "store/base"]] {
        cluster.kill(&[0]);
        (lost.iter()).for_each(|name| fs::remove_file(cluster.path(0, name)).unwrap());
        cluster.start(0, "");
        assert!(cluster.status(0).await.checkpoint >= checkpoint);
    }
    cluster.restart(&[0, 1, 2]).await;
    assert_ne!(cluster.refusals(0, &cluster.run(3, 0..1, 6)).await, []);
    cluster.assert_settled(&[0, 1, 2], paid + 1).await;
    assert_eq!(cluster.status(0).await.position.incarnation, 0);
}
