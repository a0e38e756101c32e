//! An indexer that follows real validators. `crates/indexer` tests the rest against scripted ones.

use crate::cluster::{ALL, Cluster, eventually, wallet};
use lantern_client::History;
use lantern_indexer::Server;
use lantern_node::Config;
use lantern_protocol::{
    Slot,
    wire::{Reply, Request, RequestError},
};
use std::num::NonZeroU32;

const RUN: u64 = 1_000;
const RUNS: u64 = 24;

#[tokio::test]
async fn an_indexer_that_starts_late_gets_from_an_archive_what_the_others_have_pruned() {
    let mut cluster = Cluster::with(200_000, |config| {
        config.disk_budget_mib = NonZeroU32::new(2).unwrap()
    })
    .await;
    let archive = Config {
        archive: true,
        ..cluster.config(3)
    };
    archive.save(&cluster.path(3, "validator.toml")).unwrap();
    cluster.restart(&[3]).await;
    for number in 0..RUNS {
        cluster
            .pay(&ALL, &cluster.run(1, number * RUN..(number + 1) * RUN, 1))
            .await;
        let is_near =
            async || (cluster.status(0).await.checkpoint + 4 * RUN >= number * RUN).then_some(());
        eventually("a checkpoint", is_near).await;
    }

    let oldest = Slot {
        sender: wallet(1).address(),
        sequence: 0,
    };
    assert_eq!(
        cluster.ask(0, Request::Receipt(oldest)).await,
        Some(Reply::Rejected(RequestError::NotKept))
    );

    let config = lantern_indexer::Config::new(
        archive.network,
        cluster.path(0, "history"),
        ([127, 0, 0, 1], 0).into(),
    );
    let server = Server::bind(config).unwrap();
    let history = History::new(
        cluster.folder.network.clone(),
        &[format!("http://{}", server.address())],
    )
    .unwrap();
    tokio::spawn(server.serve(std::future::pending()));
    eventually("a complete history", async || {
        let status = history.status().await.ok()?;
        status.complete.filter(|_| status.transfers == RUNS * RUN)
    })
    .await;
    history.receipt(oldest).await.unwrap();
}
