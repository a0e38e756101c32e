//! Stores that earlier releases wrote.

use crate::cluster::{ALL, Cluster, wallet};
use std::{fs, path::Path, process::Command};

#[path = "../harness/old_network.rs"]
mod old_network;

/// The real binary of `8cf3c353` wrote `store-5`, as validator 0 of these tests' network. It made a checkpoint of 28 transfers,
/// settled three more, locked one, and was killed.
#[tokio::test]
async fn a_store_of_version_5_opens_whole() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&ALL);
    cluster.reboot(&[0]);
    let (old, config) = (
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/validator/store-5"),
        cluster.config(0),
    );
    fs::copy(
        old.join("genesis.json"),
        config.network.join("genesis.json"),
    )
    .unwrap();
    fs::remove_dir_all(&config.store).unwrap();
    let mut copy = Command::new("cp");
    copy.arg("-R").args([&old.join("store"), &config.store]);
    assert!(copy.status().unwrap().success());

    // Its network cannot thaw yet.
    for command in ["validator", "trust"] {
        let refused = cluster.lantern(0, command);
        let why = String::from_utf8_lossy(&refused.stderr);
        assert!(
            !refused.status.success() && why.contains("lantern roster draft --protocol 1"),
            "{why}"
        );
    }
    let mut compare = Command::new("diff");
    compare.arg("-r").args([&old.join("store"), &config.store]);
    assert!(compare.status().unwrap().success(), "nothing was changed");
    old_network::save_thawing_roster(&config.network, |id| wallet(200 + id as u8));

    // One that doubts its disk shows no balances.
    assert!(cluster.lantern(0, "trust").status.success());

    // It has no peer to get anything from. The second start reads what the first has added.
    for _ in 0..2 {
        cluster.start(0, "");
        let status = cluster.status(0).await;
        assert_eq!(
            (status.checkpoint, status.settled, status.locked),
            (28, 31, 1)
        );
        cluster.assert_settled(&[0], 31).await;
        cluster.kill(&[0]);
    }
    assert!(!cluster.log(0).contains("recover"));
    let label = fs::read(config.store.join("label")).unwrap();
    assert_ne!(label, fs::read(old.join("store/label")).unwrap());
}

/// O14. Only a network that was founded before thawing reads the file at a start.
#[test]
fn damaged_rosters_keep_nobody_from_a_networks_genesis() {
    let folder = tempfile::TempDir::new().unwrap();
    fs::write(
        folder.path().join("genesis.json"),
        include_str!("store-5/genesis.json"),
    )
    .unwrap();
    fs::write(folder.path().join("rosters.json"), "{\"rosters\": [{").unwrap();
    assert!(
        !lantern_net::NetworkFolder::load_genesis(folder.path())
            .unwrap()
            .thaws()
    );
}
