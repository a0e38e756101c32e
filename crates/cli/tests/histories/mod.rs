//! Histories and audits, beside an account that is frozen and then thawed.

use crate::{
    FUNDS, LANE,
    harness::{Net, PATIENCE, eventually},
    split,
};
use lantern_client::Totals;
use lantern_protocol::{Address, history::Search};
use serde_json::{Value, json};
use std::time::Duration;

/// The last line of the wallet's history, once that is complete.
fn complete_history(net: &Net, wallet: &str) -> Value {
    let mut last = Value::Null;
    eventually("a complete history", || {
        let mut outcome = net.run(&format!("history --wallet localnet/wallets/{wallet}"));
        last = outcome.lines.pop().unwrap();
        outcome.code == Some(0)
    });
    assert_eq!(last["complete"], true);
    last
}

fn undecided_amounts(history: &Value) -> Vec<&str> {
    let listed = history["undecided_transfers"].as_array().unwrap().iter();
    let mut amounts =
        Vec::from_iter(listed.map(|it| it["transfer"]["transfer"]["amount"].as_str().unwrap()));
    amounts.sort_unstable();
    amounts
}

/// Whether the indexer's transfers for `account` are proved to be all, after the newest `omitted` of them are left out.
async fn is_proved(net: &Net, account: Address, omitted: usize) -> bool {
    let client = net.client();
    let history = lantern_client::History::new(net.network().clone(), &net.folder.peers.indexers);
    let page = history
        .unwrap()
        .page(&Search::account(account))
        .await
        .unwrap();
    let mut totals = Totals::new(account, FUNDS);
    for record in &page.records[omitted..] {
        totals.add(&record.transfer);
    }
    totals.prove(&client).await.unwrap().is_some()
}

#[tokio::test]
async fn a_frozen_customer_leaves_a_shops_history_complete_and_is_listed_as_undecided() {
    let mut net = Net::start("--reserve 0.10 --indexer");
    let receipt = split(&mut net).await;
    let shop = net.address("shop");
    net.run(&format!("pay {shop} 2 --wallet localnet/wallets/bob"))
        .ok();

    let history = complete_history(&net, "shop");
    assert_eq!(undecided_amounts(&history), ["1000", "3000"]);
    assert_eq!(
        (&history["undecided"], &history["balance"]),
        (&json!(true), &json!("100200"))
    );

    // The phone's payment was certified after all.
    net.client().deliver(&receipt).await.unwrap();
    let history = complete_history(&net, "shop");
    assert!(undecided_amounts(&history).is_empty());
    assert_eq!(history["balance"], "101200");
}

#[tokio::test]
async fn histories_and_both_audits_are_complete_after_a_thaw() {
    let mut net = Net::start("--reserve 0.10 --indexer --checkpoint-bytes 1000");
    split(&mut net).await;
    let [alice, bob] = ["alice", "bob"].map(|name| net.address(name));
    net.run("thaw").ok();
    let paid = net.run(&format!("pay {bob} 1")).ok();
    assert_eq!(paid["inclusion"]["transfer"]["sequence"], LANE + 1);

    let history = complete_history(&net, "alice");
    assert_eq!(
        (&history["balance"], &history["held"]),
        (&json!("96890"), &json!("3000"))
    );
    assert_eq!(undecided_amounts(&history), ["1000", "3000"]);

    // Only a checkpoint that holds the opening has one more row than the genesis.
    eventually("an audit", || {
        net.run(&format!("pay {bob} 0.01 --wallet localnet/wallets/shop"))
            .ok();
        let audit = net.run("audit");
        let state = audit.lines.first().map(|it| &it["state"]["accounts"]);
        audit.code == Some(0) && state == Some(&json!(net.network().genesis().state.accounts + 1))
    });
    let audited = net.run("audit").ok()["state"]["transfers"].as_u64();

    let indexer =
        lantern_client::History::new(net.network().clone(), &net.folder.peers.indexers).unwrap();
    let proof = async {
        while indexer
            .status()
            .await
            .unwrap()
            .complete
            .map(|it| it.transfers)
            < audited
            || !is_proved(&net, alice, 0).await
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(PATIENCE, proof).await.unwrap();
    assert!(!is_proved(&net, alice, 1).await);
}
