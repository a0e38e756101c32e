//! Stores that earlier releases wrote.

use crate::cluster::{ALL, Cluster, wallet};
use std::{fs, path::Path, process::Command};

#[path = "../harness/old_network.rs"]
mod old_network;

/// The real binaries of `8fbde3f`, `8379158` and `f38c1b5` wrote these.
#[tokio::test]
async fn stores_of_versions_2_to_4_open_whole() {
    for name in ["store-2", "store-3", "store-4"] {
        opens_whole_in_version_2(name, 11).await;
    }
}

/// That of `8cf3c353` wrote this one.
#[tokio::test]
async fn a_store_of_version_5_opens_whole() {
    opens_whole_in_version_2("store-5", 28).await;
}

fn open_version_2(cluster: &Cluster) {
    let folder = cluster.config(0).network;
    old_network::save_roster(&folder, |id| wallet(200 + id as u8));
}

/// Validator 0's store is a copy of `old`, and its network is not known to be in version 2 of the rules.
fn is_refused_untouched(cluster: &Cluster, old: &Path, saying: &str) {
    for command in ["validator", "trust", "trust --alone", "recover", "init"] {
        let refused = cluster.lantern(0, command);
        let why = String::from_utf8_lossy(&refused.stderr);
        assert!(
            !refused.status.success() && why.contains(saying) && why.contains("release 0.3.0"),
            "{command}: {why}"
        );
    }
    let mut compare = Command::new("diff");
    compare.arg("-r").args([old, &cluster.config(0).store]);
    assert!(compare.status().unwrap().success(), "nothing was changed");
}

/// Its writer was validator 0, with these tests' key. It made a checkpoint of that many transfers, settled three more,
/// locked one, and was killed.
async fn opens_whole_in_version_2(name: &str, checkpoint: u64) {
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

    // A validator shows no balances until its peers admit it. This command reads them under any rules.
    let said = cluster.lantern(0, "genesis balances store --network ../network --json");
    let said = String::from_utf8(said.stdout).unwrap();
    let said: serde_json::Value = serde_json::from_str(said.lines().next().unwrap()).unwrap();
    assert_eq!(said["found"]["transfers"], checkpoint + 3);
    let balances = fs::read_to_string(cluster.path(0, "balances.csv")).unwrap();
    let amounts = balances
        .lines()
        .skip(1)
        .map(|row| row.split_once(',').unwrap().1.parse::<u64>().unwrap());
    let network = lantern_net::NetworkFolder::load_genesis(&config.network).unwrap();
    assert_eq!(amounts.sum::<u64>(), network.genesis().supply);

    is_refused_untouched(&cluster, &old.join("store"), "with release 0.2.0, and open");
    open_version_2(&cluster);

    // It has no peer to get anything from. The second start reads what the first has added.
    for _ in 0..2 {
        cluster.start(0, "");
        let status = cluster.status(0).await;
        assert_eq!(
            (status.checkpoint, status.settled, status.locked),
            (checkpoint, checkpoint + 3, 1)
        );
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
async fn opens_whole(cluster: &mut Cluster) {
    for id in STORED {
        assert!(cluster.lantern(id, "trust --alone").status.success());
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
async fn a_store_of_version_6_is_left_alone_until_version_2_opens_and_then_opens_whole() {
    let mut cluster = with_stored("store-6").await;
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/validator/store-6/0");
    is_refused_untouched(&cluster, &old, "If not, open version 2");

    open_version_2(&cluster);
    opens_whole(&mut cluster).await;
    assert_eq!(fs::read(cluster.path(0, "store/label")).unwrap()[0], 7);

    // The store now shows that version 2 is open, so the folder need not.
    fs::remove_file(cluster.config(0).network.join("rosters.json")).unwrap();
    cluster.restart(&[0]).await;
    cluster.pay(&STORED, &cluster.run(3, 0..1, 1)).await;
}

/// 0.3.0 wrote `store-7`, after validators 0 and 3 had taken new lives. Its checkpoint and its batches name that lineup.
#[tokio::test]
async fn a_store_of_version_7_opens_whole_with_its_floors() {
    let mut cluster = with_stored("store-7").await;
    opens_whole(&mut cluster).await;
    cluster.pay(&[0, 1, 2], &cluster.run(3, 0..1, 1)).await;
    assert!(cluster.lineup().life(3) > lantern_protocol::Life::ZERO);
}
