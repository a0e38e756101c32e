//! Receipts that a real store holds only as what each adds to the last.

use crate::{
    budget::certified,
    cluster::{ALL, Cluster, eventually},
};
use lantern_protocol::{
    Entry, InclusionBuilder, Position, Receipt,
    wire::{Reply, Request},
};

#[tokio::test]
async fn each_is_exported_whole_after_a_kill_and_peers_catch_up_from_them() {
    const RUN: usize = 200;
    let mut cluster = Cluster::new().await;
    cluster.kill(&[1, 2, 3]);
    let Entry::Batch(batch, certificate) = certified(&cluster, 0..RUN as u64) else {
        unreachable!()
    };
    let builder = InclusionBuilder::new(&batch);
    let receipt = |leaf| Receipt {
        inclusion: builder.inclusion(leaf),
        certificate: certificate.clone(),
    };
    let receipts: Vec<_> = (0..RUN).map(receipt).collect();
    for receipt in &receipts {
        cluster.deliver(0, &receipt.clone().into()).await;
    }
    cluster.restart(&ALL).await;
    cluster.assert_settled(&ALL, RUN as u64).await;

    let mut exported = Vec::new();
    let mut from = Position {
        index: 0,
        ..cluster.status(0).await.position
    };
    while exported.len() < RUN {
        let page = async || match cluster.ask(0, Request::Export(from)).await? {
            Reply::Export(page) if !page.entries.is_empty() => Some(page),
            _ => None,
        };
        let page = eventually("a page of the feed", page).await;
        assert!(!page.gap);
        from = page.until;
        exported.extend(page.entries.into_iter().map(|entry| match entry {
            Entry::Receipt(run) => run.receipt().clone(),
            Entry::Batch(..) => panic!("nobody had the batch"),
        }));
    }
    assert!(exported == receipts);
}
