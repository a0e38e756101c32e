//! Real validators that copy their logs to a vault, and an indexer that starts only after they have pruned.

use crate::{
    cluster::{ALL, Cluster, eventually},
    faults::start_with_faults,
    indexing::{RUNS, assert_filled_from, pay_runs},
};
use lantern_indexer::VaultAddress;
use lantern_node::Config;
use std::{
    fs,
    num::NonZeroU32,
    os::unix::fs::MetadataExt as _,
    path::{Path, PathBuf},
};

/// A network that prunes all but its last few runs. Validator 3 copies to a folder, which is not there yet.
async fn with_a_vault() -> (Cluster, PathBuf) {
    let mut cluster = Cluster::with(200_000, |config| {
        config.disk_budget_mib = NonZeroU32::new(2).unwrap()
    })
    .await;
    let config = Config {
        vault: Some(VaultAddress::folder("vault")),
        ..cluster.config(3)
    };
    config.save(&cluster.path(3, "validator.toml")).unwrap();
    cluster.restart(&[3]).await;
    let folder = cluster.path(3, "vault");
    (cluster, folder)
}

fn set_budget(cluster: &Cluster, mib: u32) {
    let mut config = cluster.config(3);
    config.disk_budget_mib = NonZeroU32::new(mib).unwrap();
    config.save(&cluster.path(3, "validator.toml")).unwrap();
}

async fn logged(cluster: &Cluster, words: &str) {
    eventually(words, async || cluster.log(3).contains(words).then_some(())).await;
}

async fn caught_up(cluster: &Cluster) {
    let backlog = async || cluster.metric(3, "vault_backlog_bytes").await;
    eventually("copying", async || (backlog().await == 0.0).then_some(())).await;
}

#[tokio::test]
async fn receipts_outlast_pruning_in_a_vault_that_was_briefly_away_while_its_validator_crashed() {
    let (mut cluster, folder) = with_a_vault().await;
    pay_runs(&cluster, 0..3).await;
    logged(&cluster, "cannot write to the vault").await;
    cluster.restart(&[3]).await;
    fs::create_dir(&folder).unwrap();

    for run in 3..RUNS {
        pay_runs(&cluster, run..run + 1).await;
        caught_up(&cluster).await;
    }
    assert!(
        !cluster
            .path(3, "store/log/00000000000000000000.log")
            .exists()
    );
    assert_filled_from(&cluster, 0, vec![VaultAddress::folder(folder)]).await;
}

/// K3. Its budget is lowered only once it holds every receipt, so that it skips none.
#[tokio::test]
async fn a_validator_whose_vault_stays_away_stops_voting_and_loses_no_receipt() {
    let (mut cluster, folder) = with_a_vault().await;
    set_budget(&cluster, 16);
    cluster.restart(&[3]).await;
    pay_runs(&cluster, 0..RUNS).await;

    cluster.kill(&[3]);
    set_budget(&cluster, 2);
    cluster.start(3, "");
    logged(&cluster, "votes stop at the disk budget").await;
    logged(&cluster, "no more votes").await;
    assert_eq!(cluster.get(3, "/ready").await, None);
    assert!(!folder.exists());

    fs::create_dir(&folder).unwrap();
    let first = cluster.path(3, "store/log/00000000000000000000.log");
    eventually("pruning", async || (!first.exists()).then_some(())).await;
    eventually("voting", async || cluster.get(3, "/ready").await).await;
    assert_filled_from(&cluster, 0, vec![VaultAddress::folder(folder)]).await;
}

/// Whether every user may read all that is under `folder`.
fn is_public(folder: &Path) -> bool {
    fs::read_dir(folder).unwrap().flatten().all(|entry| {
        // A draft may have been renamed since it was listed.
        entry.metadata().ok().is_none_or(|it| match it.is_dir() {
            true => it.mode() & 0o5 == 0o5 && is_public(&entry.path()),
            false => it.mode() & 0o4 != 0,
        })
    })
}

/// Z1844. An indexer's unit has another user and another group.
#[tokio::test]
async fn every_user_can_read_a_folder_vault_that_is_written_as_the_unit_says() {
    let unit = include_str!("../../../../deploy/lantern-validator.service");
    let (_, advice) = unit.split_once("ReadWritePaths=FOLDER and UMask=").unwrap();
    let (mut cluster, folder) = with_a_vault().await;
    cluster.kill(&[3]);
    fs::create_dir(&folder).unwrap();
    cluster.start(3, &format!("umask {}", &advice[..4]));
    eventually("voting", async || cluster.get(3, "/ready").await).await;
    pay_runs(&cluster, 0..2).await;
    let marker = cluster.path(3, "store/copied-to");
    eventually("a parcel", async || fs::read(&marker).ok()?.pop()).await;
    assert!(fs::read_dir(&folder).unwrap().count() > 0 && is_public(&folder));
}

/// Z1045.
#[tokio::test]
async fn nothing_is_written_under_the_mount_point_of_a_vault_that_is_not_mounted() {
    let (mut cluster, folder) = with_a_vault().await;
    fs::create_dir(&folder).unwrap();
    pay_runs(&cluster, 0..2).await;
    let marker = cluster.path(3, "store/copied-to");
    eventually("a parcel", async || fs::read(&marker).ok()?.pop()).await;

    cluster.kill(&[3]);
    let volume = cluster.path(3, "volume");
    fs::rename(&folder, &volume).unwrap();
    fs::create_dir(&folder).unwrap();
    cluster.restart(&[3]).await;
    pay_runs(&cluster, 2..4).await;
    logged(&cluster, "mount its volume").await;
    assert_eq!(cluster.metric(3, "vault_failing").await, 1.0);

    // This fails unless the mount point is empty.
    fs::rename(&volume, &folder).unwrap();
    logged(&cluster, "the vault works again").await;
}

/// Z1092 and O9. Room comes only from its own pruning.
#[tokio::test]
async fn a_validator_that_its_vault_has_filled_starts_with_no_room_and_prunes_what_it_then_copies()
{
    let (mut cluster, folder) = with_a_vault().await;
    set_budget(&cluster, 16);
    cluster.restart(&[3]).await;
    pay_runs(&cluster, 0..RUNS).await;
    let may_prune = async || (cluster.status(3).await.checkpoint > 2_000).then_some(());
    eventually("a checkpoint", may_prune).await;

    cluster.kill(&[3]);
    set_budget(&cluster, 2);
    fs::write(cluster.path(3, "no-room"), "").unwrap();
    fs::create_dir(&folder).unwrap();
    start_with_faults(&mut cluster, 3);
    let first = cluster.path(3, "store/log/00000000000000000000.log");
    eventually("pruning", async || {
        assert_eq!(cluster.exit(3), None);
        (!first.exists()).then_some(())
    })
    .await;
    fs::remove_file(cluster.path(3, "no-room")).unwrap();
    eventually("voting", async || cluster.get(3, "/ready").await).await;
    assert_filled_from(&cluster, 0, vec![VaultAddress::folder(folder)]).await;
}

/// Z1094. First the path is spelt another way, and then the store has no marker, as `619b9194` left it.
#[tokio::test]
async fn an_unmounted_vault_is_noticed_under_another_spelling_and_after_an_upgrade() {
    let (mut cluster, folder) = with_a_vault().await;
    fs::create_dir(&folder).unwrap();
    pay_runs(&cluster, 0..2).await;
    let marker = cluster.path(3, "store/copied-to");
    eventually("a parcel", async || fs::read(&marker).ok()?.pop()).await;
    caught_up(&cluster).await;
    cluster.kill(&[3]);
    let volume = cluster.path(3, "volume");
    fs::rename(&folder, &volume).unwrap();
    fs::create_dir(&folder).unwrap();

    let mut config = cluster.config(3);
    config.vault = Some(VaultAddress::folder("../3/vault"));
    config.save(&cluster.path(3, "validator.toml")).unwrap();
    cluster.restart(&[3]).await;
    pay_runs(&cluster, 2..4).await;
    eventually("a failure", async || {
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
        (cluster.metric(3, "vault_failing").await == 1.0).then_some(())
    })
    .await;

    // Z1643. The folder might as well be a new one, so it says so at once, and does not run on until it is full.
    cluster.kill(&[3]);
    fs::remove_file(&marker).unwrap();
    cluster.start(3, "");
    assert!(
        !eventually("a refusal", async || cluster.exit(3))
            .await
            .success()
    );
    assert!(!marker.exists() && fs::read_dir(&folder).unwrap().count() == 0);

    fs::rename(&volume, &folder).unwrap();
    cluster.restart(&[3]).await;
    let names_it = async || fs::read(&marker).ok().filter(|it| it.ends_with(b"vault"));
    eventually("a parcel", names_it).await;
}

/// Z1648.
#[tokio::test]
async fn a_store_that_replaces_a_lost_one_writes_nothing_under_a_bare_mount_point() {
    let (mut cluster, folder) = with_a_vault().await;
    cluster.kill(&[3]);
    fs::remove_dir_all(cluster.path(3, "store")).unwrap();
    fs::create_dir(&folder).unwrap();
    cluster.restart(&[3]).await;
    pay_runs(&cluster, 0..2).await;
    logged(&cluster, "mount its volume").await;
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);

    fs::create_dir(folder.join(cluster.folder.network.id().to_string())).unwrap();
    logged(&cluster, "the vault works again").await;
}

/// O22 and O11. No segment closes after its return, and no checkpoint comes.
#[tokio::test]
async fn receipts_that_a_checkpoint_skips_are_reported_at_once() {
    let mut cluster = Cluster::with(200_000, |config| {
        config.vault = Some(VaultAddress::folder("vault"))
    })
    .await;
    ALL.iter()
        .for_each(|&id| fs::create_dir(cluster.path(id, "vault")).unwrap());
    cluster.kill(&[3]);
    let (_, paid) = cluster.pay_until_checkpoint(&[0, 1, 2], 0).await;
    cluster.pay_until_checkpoint(&[0, 1, 2], paid).await;
    cluster.restart(&ALL).await;
    logged(&cluster, "lack some receipts").await;
    assert!(cluster.metric(3, "vault_missed_records_total").await > 0.0);
    assert!(cluster.metric(3, "vault_missed_time_seconds").await > 0.0);
    assert_eq!(cluster.metric(0, "vault_missed_time_seconds").await, 0.0);
}

/// Z3603.
#[tokio::test]
async fn a_batch_that_is_certified_in_many_parts_is_copied_once() {
    use crate::{cluster::key_file, wire::batch};
    use lantern_protocol::{Certificate, Entry, Shortfall, Vote};
    fn bytes_under(path: &Path) -> u64 {
        match fs::read_dir(path) {
            Ok(entries) => entries.flatten().map(|it| bytes_under(&it.path())).sum(),
            Err(_) => fs::metadata(path).map_or(0, |it| it.len()),
        }
    }
    let (cluster, folder) = with_a_vault().await;
    fs::create_dir(&folder).unwrap();
    let batch = batch(&cluster.run(1, 0..1_000, 1)).batch;
    let (network, header) = (&cluster.folder.network, batch.header());
    for accepted in (900..1_000).step_by(2) {
        let shortfalls = vec![Shortfall { run: 0, accepted }];
        let vote = |id| {
            Vote::new(
                network,
                id,
                &key_file(id).key(),
                &header,
                shortfalls.clone(),
            )
        };
        let votes = [0, 1, 2].map(vote).into();
        let entry = Entry::Batch(batch.clone(), Certificate { header, votes });
        cluster.deliver(3, &entry).await;
    }
    // Each run closes the segment before it.
    for run in [0..1_000, 1_000..2_000, 2_000..3_000] {
        cluster.pay(&ALL, &cluster.run(2, run, 1)).await;
    }
    let is_copied = async || (bytes_under(&folder) > 2_000 * 96).then_some(());
    eventually("copying", is_copied).await;
    caught_up(&cluster).await;
    let bytes = bytes_under(&folder);
    assert!(bytes < 1_000_000, "fifty parts took {bytes} bytes");
}
