//! Stores that earlier releases wrote.

use crate::cluster::{ALL, Cluster, wallet};
use std::{fs, path::Path, process::Command};

#[path = "../harness/old_network.rs"]
mod old_network;

/// The real binaries of `8fbde3f`, `8379158` and `f38c1b5` wrote these.
#[tokio::test]
async fn stores_of_versions_2_to_4_open_whole() {
    for name in ["store-2", "store-3", "store-4"] {
        opens_whole_once_it_thaws(name, 11).await;
    }
}

/// That of `8cf3c353` wrote this one.
#[tokio::test]
async fn a_store_of_version_5_opens_whole() {
    opens_whole_once_it_thaws("store-5", 28).await;
}

/// Its writer was validator 0, with these tests' key. It made a checkpoint of that many transfers, settled three more,
/// locked one, and was killed.
async fn opens_whole_once_it_thaws(name: &str, checkpoint: u64) {
    let mut cluster = Cluster::new().await;
    cluster.kill(&ALL);
    cluster.reboot(&[0]);
    let (old, config) = (
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/validator/{name}")),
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
            (checkpoint, checkpoint + 3, 1)
        );
        cluster.assert_settled(&[0], checkpoint + 3).await;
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

const STORED: [u16; 3] = [0, 1, 2];

/// A stopped network with a fixture's genesis, and a quorum's stores.
async fn with_stored(name: &str) -> Cluster {
    let mut cluster = Cluster::new().await;
    cluster.reboot(&ALL);
    let stored = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/validator")
        .join(name);
    let config = cluster.config(0);
    fs::copy(
        stored.join("genesis.json"),
        config.network.join("genesis.json"),
    )
    .unwrap();
    cluster.folder = lantern_net::NetworkFolder::load(&config.network).unwrap();
    for id in STORED {
        let store = cluster.path(id, "store");
        fs::remove_dir_all(&store).unwrap();
        let mut copy = Command::new("cp");
        copy.arg("-R").args([stored.join(id.to_string()), store]);
        assert!(copy.status().unwrap().success());
    }
    cluster
}

/// They made a checkpoint and settled 31 transfers in all. Validator 0 alone locked one more, and they were killed.
async fn opens_whole(cluster: &mut Cluster, word: &str) {
    for id in STORED {
        assert!(cluster.lantern(id, word).status.success());
    }
    cluster.start(0, "");
    let status = cluster.status(0).await;
    assert!(status.checkpoint > 0);
    assert_eq!((status.settled, status.locked), (31, 1));
    [1, 2].into_iter().for_each(|id| cluster.start(id, ""));
    cluster.assert_settled(&[0, 1, 2], 32).await;
    assert!(!cluster.log(0).contains("recover"));
}

/// The real binary of 0.2.0 wrote `store-6`.
#[tokio::test]
async fn a_store_of_version_6_opens_whole_and_can_still_go_back() {
    let mut cluster = with_stored("store-6").await;
    opens_whole(&mut cluster, "trust").await;
    assert_eq!(fs::read(cluster.path(0, "store/label")).unwrap()[0], 6);
}

/// 0.3.0 wrote `store-7`, after validators 0 and 3 had taken new lives. Its checkpoint and its batches name that lineup.
#[tokio::test]
async fn a_store_of_version_7_opens_whole_with_its_floors() {
    let mut cluster = with_stored("store-7").await;
    opens_whole(&mut cluster, "trust --alone").await;
    cluster.pay(&[0, 1, 2], &cluster.run(3, 0..1, 1)).await;
    assert!(cluster.lineup().life(3) > lantern_protocol::Life::ZERO);
}
