//! Every monitor says the same of whether a validator votes.

#![cfg(target_os = "linux")]

use crate::{
    cluster::{ALL, Cluster, eventually},
    faults::{restart_with_faults, start_with_faults},
};
use lantern_protocol::{ValidatorId, wire::Phase};
use std::fs;

async fn assert_not_voting(cluster: &Cluster, id: ValidatorId, reason: &str) {
    eventually(reason, async || {
        let said = cluster.get_with(id, "/ready", 503).await?;
        said.starts_with(reason.as_bytes()).then_some(())
    })
    .await;
    assert_eq!(cluster.metric(id, "voting").await, 0.0);
    assert_ne!(cluster.status(id).await.phase, Phase::Voting);
}

async fn await_voting_peers(cluster: &Cluster, id: ValidatorId, count: f64) {
    let is_right = async || (cluster.metric(id, "voting_peers").await == count).then_some(());
    eventually("the count of voting peers", is_right).await;
}

/// A7.
#[tokio::test]
async fn a_validator_on_a_slow_clock_is_not_ready_until_that_is_set() {
    let mut cluster = Cluster::new().await;
    restart_with_faults(&mut cluster, 0).await;
    let fault = cluster.path(0, "clock-is-an-hour-slow");
    fs::write(&fault, "").unwrap();
    assert_not_voting(&cluster, 0, "slow").await;
    await_voting_peers(&cluster, 1, 2.0).await;

    fs::remove_file(fault).unwrap();
    eventually("voting", async || cluster.get(0, "/ready").await).await;
}

/// Z281.
#[tokio::test]
async fn validators_that_all_reboot_on_fast_clocks_pay_once_those_are_set() {
    let mut cluster = Cluster::new().await;
    let faults = ALL.map(|id| cluster.path(id, "clock-is-an-hour-fast"));
    cluster.reboot(&ALL);
    faults.iter().for_each(|it| fs::write(it, "").unwrap());
    ALL.iter()
        .for_each(|&id| start_with_faults(&mut cluster, id));
    for id in ALL {
        eventually("voting", async || cluster.get(id, "/ready").await).await;
    }
    faults.iter().for_each(|it| fs::remove_file(it).unwrap());
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

/// A4, Z1048 and Z1049. One peer is down, so the recovery waits.
#[tokio::test]
async fn a_recovering_validator_gives_no_balances_is_no_voting_peer_and_is_remembered() {
    let mut cluster = Cluster::new().await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
    cluster.kill(&[0, 3]);
    fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    cluster.start(0, "");
    assert_not_voting(&cluster, 0, "recovering").await;
    assert!(cluster.get_with(0, "/accounts", 503).await.is_some());
    await_voting_peers(&cluster, 0, 2.0).await;
    await_voting_peers(&cluster, 1, 1.0).await;

    cluster.restart(&[3]).await;
    eventually("voting", async || cluster.get(0, "/ready").await).await;
    cluster.assert_settled(&ALL, 1).await;
    assert!(cluster.metric(0, "recovery_time_seconds").await > 0.0);
    assert_eq!(cluster.metric(1, "recovery_time_seconds").await, 0.0);
}
