//! Real validators that copy their logs to a vault, and an indexer that starts only after they have pruned.

use crate::{
    cluster::{Cluster, eventually},
    indexing::{RUNS, assert_filled_from, pay_runs},
};
use lantern_indexer::VaultAddress;
use lantern_node::Config;
use std::{fs, num::NonZeroU32, path::PathBuf};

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

#[tokio::test]
async fn a_vault_that_stays_away_stops_no_payment_and_what_it_misses_is_reported() {
    let (cluster, folder) = with_a_vault().await;
    pay_runs(&cluster, 0..RUNS).await;
    logged(&cluster, "lack some receipts").await;
    assert!(cluster.metric(3, "vault_missed_records_total").await > 0.0);
    assert_eq!(cluster.metric(3, "vault_failing").await, 1.0);
    assert!(!folder.exists());

    fs::create_dir(&folder).unwrap();
    logged(&cluster, "the vault works again").await;
    caught_up(&cluster).await;
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}
