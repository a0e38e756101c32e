//! Founding a network again, from what is left of one that has lost more than `f` disks.

use crate::{
    cluster::{ALL, BALANCE, Cluster, WALLETS, eventually, key_file, wallet},
    wire::batch,
};
use lantern_indexer::VaultAddress;
use lantern_protocol::{
    Address, Certificate, Entry, InclusionBuilder, Receipt, Reference, Transfer, Vote,
};
use serde_json::Value;
use std::{fs, num::NonZeroU32, process::Output};

/// What `genesis balances` said and wrote.
pub struct Merged {
    pub said: Value,
    rows: String,
}

impl Merged {
    pub fn transfers(&self) -> u64 {
        self.said["found"]["transfers"].as_u64().unwrap()
    }

    pub fn is_whole(&self) -> bool {
        self.said["complete"] == true
    }

    fn balance(&self, owner: u8) -> u64 {
        let start = format!("{},", wallet(owner).address());
        let found = self.rows.lines().find_map(|row| row.strip_prefix(&start));
        found.unwrap().parse().unwrap()
    }
}

fn run(cluster: &Cluster, sources: &str) -> Output {
    _ = fs::remove_file(cluster.path(0, "balances.csv"));
    let command = format!("genesis balances {sources} --network ../network --json");
    cluster.lantern(0, &command)
}

/// Merges `sources`, which are named from validator 0's folder.
pub fn merge(cluster: &Cluster, sources: &str) -> Merged {
    let output = run(cluster, sources);
    let mut said = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let merged = Merged {
        said: said.next().unwrap_or_else(|| panic!("{output:?}")).unwrap(),
        rows: fs::read_to_string(cluster.path(0, "balances.csv")).unwrap(),
    };
    assert_eq!(output.status.success(), merged.is_whole(), "{output:?}");
    merged
}

fn refusal(cluster: &Cluster, sources: &str) -> String {
    let output = run(cluster, sources);
    assert!(!output.status.success() && !cluster.path(0, "balances.csv").exists());
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// A receipt that no validator has heard of.
fn receipt(cluster: &Cluster, sender: u8, sequence: u64, to: Address, amount: u64) -> Receipt {
    let (network, key) = (&cluster.folder.network, wallet(sender));
    let transfer = Transfer {
        sender: key.address(),
        sequence,
        recipient: to,
        amount,
        reference: Reference::default(),
    };
    let batch = batch(&[transfer.sign(network, &key)]).batch;
    let header = batch.header();
    let vote = |id| Vote::new(network, id, &key_file(id).key(), &header, Vec::new());
    Receipt {
        inclusion: InclusionBuilder::new(&batch).inclusion(0),
        certificate: Certificate {
            header,
            votes: [1, 2, 3].map(vote).into(),
        },
    }
}

fn save(cluster: &Cluster, name: &str, receipts: &[Receipt]) {
    let lines = receipts
        .iter()
        .map(|it| serde_json::to_string(it).unwrap() + "\r\n");
    let text = String::from_iter(lines);
    fs::write(cluster.path(0, name), format!("\u{feff}{text}")).unwrap();
}

fn address(owner: u8) -> Address {
    wallet(owner).address()
}

#[tokio::test]
async fn two_stores_and_a_shops_receipt_found_a_network_that_has_every_payment() {
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    let (checkpoint, paid) = cluster.pay_until_checkpoint(&ALL, 0).await;
    cluster.kill(&[0]);
    cluster.pay(&[1, 2, 3], &cluster.run(2, 0..3, 10)).await;
    // Its vote on this shows that all before is on its disk. The transfer is never certified.
    cluster.refusals(1, &cluster.run(9, 0..1, 1)).await;
    cluster.kill(&ALL);
    save(
        &cluster,
        "shop.json",
        &[receipt(&cluster, 2, 3, address(5), 7)],
    );

    let merged = merge(&cluster, "store ../1/store shop.json");
    // Z7120. Nothing here shows that the lost stores did not vote for it too.
    let voted = receipt(&cluster, 9, 0, address(0), 1);
    let unfinished = &merged.said["found"]["unfinished"];
    assert!(!merged.is_whole() && *unfinished == serde_json::json!([voted.transfer()]));
    save(&cluster, "voted.json", &[voted]);
    assert!(merged.said["found"]["checkpoint"].as_u64() >= Some(checkpoint));
    assert_eq!(merged.transfers(), paid + 4);
    let expected = [
        BALANCE + paid + 30,
        BALANCE - paid,
        BALANCE - 37,
        BALANCE + 7,
        BALANCE,
    ];
    assert_eq!([0, 1, 2, 5, 9].map(|it| merged.balance(it)), expected);
    assert_eq!(
        merge(&cluster, "shop.json ../1/store store store").rows,
        merged.rows
    );

    let whole = merge(&cluster, "store ../1/store shop.json voted.json");
    assert!(whole.is_whole());
    assert_eq!(whole.transfers(), paid + 5);
    let expected = [
        BALANCE + paid + 31,
        BALANCE - paid,
        BALANCE - 37,
        BALANCE + 7,
        BALANCE - 1,
    ];
    assert_eq!([0, 1, 2, 5, 9].map(|it| whole.balance(it)), expected);

    let succeeds = |command: &str| {
        let output = cluster.lantern(0, command);
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    for n in ALL {
        let operator = format!("--name op{n} --endpoint host{n}:7400 --key {n}.key --out {n}.json");
        succeeds(&format!(
            "genesis describe --network-name again {operator} --json"
        ));
    }
    let founded = succeeds(
        "genesis assemble --network-name again --balances balances.csv --decimals 0 --reserve 1 --out again \
         0.json 1.json 2.json 3.json --json",
    );
    let supply = BALANCE * u64::from(WALLETS);
    assert_eq!(founded["genesis"]["supply"], supply.to_string());
    let epoch = lantern_protocol::Genesis::epoch_after(&cluster.folder.network.id());
    assert_eq!(founded["genesis"]["epoch"], epoch);
    succeeds("genesis verify again --balances balances.csv --key 2.key --json");
    fs::write(
        cluster.path(0, "old.json"),
        serde_json::to_vec(&receipt(&cluster, 2, 3, address(5), 7)).unwrap(),
    )
    .unwrap();
    succeeds("verify old.json --network ../network --json");
    assert!(
        !cluster
            .lantern(0, "verify old.json --network again")
            .status
            .success()
    );
}

#[tokio::test]
async fn a_receipt_beyond_a_gap_is_paid_if_its_sender_can_pay_and_the_gap_is_reported() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&ALL);
    let receipts = [
        receipt(&cluster, 2, 0, address(3), BALANCE + 50),
        receipt(&cluster, 4, 2, address(2), 50),
        receipt(&cluster, 6, 0, address(7), BALANCE + 1),
        receipt(&cluster, 8, 0, address(8).stake_address(), 5),
        receipt(&cluster, 8, 1, address(WALLETS).stake_address(), 9),
    ];
    save(&cluster, "receipts.json", &receipts);
    let merged = merge(&cluster, "store receipts.json");

    assert!(!merged.is_whole());
    let expected = [0, 2 * BALANCE + 50, BALANCE - 50, BALANCE, BALANCE];
    assert_eq!([2, 3, 4, 6, 7].map(|it| merged.balance(it)), expected);
    let found = &merged.said["found"];
    assert_eq!((merged.transfers(), &found["missing"]), (4, &2.into()));
    assert_eq!(
        found["unfunded"],
        serde_json::json!([receipts[2].transfer()])
    );
    assert!(
        merged
            .rows
            .contains(&format!("{},5\n", address(8).stake_address()))
    );
    assert_eq!(merged.said["unspendable"], "9");
}

#[tokio::test]
async fn nothing_counts_that_a_quorum_did_not_sign() {
    let mut cluster = Cluster::new().await;
    let real = receipt(&cluster, 2, 0, address(3), 5);
    let mut forged = receipt(&cluster, 4, 0, address(3), 5);
    forged.inclusion.transfer.amount = 500;
    let mut short = receipt(&cluster, 5, 0, address(3), 5);
    short.certificate.votes.pop();
    cluster.deliver(0, &Entry::from(real.clone())).await;
    cluster.refusals(0, &cluster.run(9, 0..1, 1)).await;
    cluster.kill(&ALL);

    save(&cluster, "mixed.json", &[forged.clone(), real, short]);
    let merged = merge(&cluster, "store mixed.json");
    assert_eq!((merged.transfers(), merged.balance(3)), (1, BALANCE + 5));
    assert_eq!(merged.said["found"]["sources"][1]["refused"], 2);

    save(&cluster, "forged.json", &[forged]);
    assert!(refusal(&cluster, "store forged.json").contains("nothing in forged.json verifies"));
    save(
        &cluster,
        "rival.json",
        &[receipt(&cluster, 2, 0, address(4), 5)],
    );
    assert!(refusal(&cluster, "store rival.json").contains("two histories"));
    assert!(refusal(&cluster, "store validator.toml").contains("does not hold receipts"));
    assert!(refusal(&cluster, "store nowhere").contains("nowhere"));
}

#[tokio::test]
async fn a_vault_or_another_stores_blobs_make_up_for_a_damaged_checkpoint() {
    let mut cluster = Cluster::with(200_000, |config| {
        config.disk_budget_mib = NonZeroU32::new(64).unwrap();
    })
    .await;
    let mut config = cluster.config(3);
    config.vault = Some(VaultAddress::folder("vault"));
    config.save(&cluster.path(3, "validator.toml")).unwrap();
    fs::create_dir(cluster.path(3, "vault")).unwrap();
    cluster.restart(&[3]).await;
    let (checkpoint, _) = cluster.pay_until_checkpoint(&ALL, 0).await;
    let copied = async || (merge(&cluster, "../3/vault").transfers() >= checkpoint).then_some(());
    let has_parcels = async || fs::read_dir(cluster.path(3, "vault")).ok()?.next();
    eventually("a parcel", has_parcels).await.unwrap();
    eventually("the vault has them all", copied).await;
    cluster.kill(&ALL);

    let whole = merge(&cluster, "store ../1/store");
    fs::remove_dir_all(cluster.path(0, "store/log")).unwrap();
    fs::rename(cluster.path(0, "store/blobs"), cluster.path(0, "elsewhere")).unwrap();
    let bare = merge(&cluster, "store");
    assert!(bare.transfers() == 0 && !bare.is_whole());
    assert!(bare.said["found"]["lost_checkpoint"].as_u64() >= Some(checkpoint));
    assert!(merge(&cluster, "store elsewhere").transfers() >= checkpoint);
    assert!(merge(&cluster, "store ../3/vault").transfers() >= checkpoint);
    assert_eq!(merge(&cluster, "store ../1/store").rows, whole.rows);
}
