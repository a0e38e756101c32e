//! Whatever one indexer holds, another can copy, in pages of a bounded size.

use crate::{
    indexer::{Indexer, entry_with, new_database, query, spoil},
    world::{ISSUED, World},
};
use lantern_protocol::Shortfall;

/// A new indexer that has only `peer` to ask.
pub fn copy_of(world: &World, peer: &Indexer) -> Indexer {
    world.prune();
    Indexer::on(world, new_database(world), &[&peer.url])
}

#[tokio::test]
async fn a_batch_that_is_mostly_refused_does_not_stop_a_peer_from_being_copied() {
    let world = World::new().await;
    let peer = Indexer::start(&world);
    world.publish(world.mostly_refused());
    world.pay(100);
    peer.caught_up(&world).await;

    let bytes = peer.fetch("entries").await.content_length().unwrap();
    assert!(bytes < 1 << 20, "the page has {bytes} bytes");
    copy_of(&world, &peer).assert_exact(&world).await;
}

#[tokio::test]
async fn a_page_of_entries_is_small_with_a_hundred_validators_too() {
    let world = World::of(100).await;
    let indexer = Indexer::start(&world);
    world.publish(world.mostly_refused());
    indexer.caught_up(&world).await;

    let bytes = indexer.fetch("entries").await.content_length().unwrap();
    assert!(
        (1 << 20..4 << 20).contains(&bytes),
        "the page has {bytes} bytes"
    );
}

#[tokio::test]
async fn one_damaged_entry_at_a_peer_does_not_stop_the_rest_from_being_copied() {
    let world = World::new().await;
    let peer = Indexer::start(&world);
    world.publish(world.certify(vec![world.transfer(50, 5, 777)], ISSUED, &[]));
    peer.caught_up(&world).await;
    world.pay(100);
    peer.caught_up(&world).await;
    world.prune();

    let entry = format!("position = {}", entry_with(&peer.database, 777).await);
    spoil(&peer.database, "proofs", None, &entry).await;
    copy_of(&world, &peer)
        .wait_for("the rest", |status| {
            (status.transfers, status.missing) == (100, 1)
        })
        .await;
    peer.wait_for("the peer's finding", |status| status.damage.is_some())
        .await;
}

#[tokio::test]
async fn two_indexers_that_are_each_damaged_mend_each_other() {
    let world = World::new().await;
    let [first, second] = [(); 2].map(|()| Indexer::start(&world));
    for amount in [777, 888, 999] {
        world.publish(world.certify(vec![world.transfer(amount, 5, amount.into())], ISSUED, &[]));
    }
    for indexer in [&first, &second] {
        indexer.caught_up(&world).await;
    }
    world.prune();
    for (indexer, amount) in [(&first, 777), (&second, 888)] {
        let entry = format!("position = {}", entry_with(&indexer.database, amount).await);
        spoil(&indexer.database, "proofs", None, &entry).await;
        indexer
            .wait_for("the hole", |status| status.missing == 1)
            .await;
    }

    let first = Indexer::on(&world, first.crash().await, &[&second.url]);
    first.assert_mended(&world).await;
    let second = Indexer::on(&world, second.crash().await, &[&first.url]);
    second.assert_mended(&world).await;
}

#[tokio::test]
async fn a_long_run_among_refusals_is_kept_small_and_can_be_copied() {
    let world = World::new().await;
    let peer = Indexer::start(&world);
    let transfers = Vec::from_iter((0..8_192).map(|at| world.transfer(4 + at / 4_096, 0, 1)));
    let shortfalls = [(0, 1_023), (1, 0)].map(|(run, accepted)| Shortfall { run, accepted });
    world.publish(world.certify(transfers, ISSUED, &shortfalls));
    peer.caught_up(&world).await;

    let kept = query(&peer.database, "SELECT sum(length(proof)) FROM proofs").await;
    let sent = peer.fetch("entries").await.content_length().unwrap();
    assert!(kept.max(sent) < 2 << 20, "{kept} kept, {sent} sent");
    copy_of(&world, &peer).assert_exact(&world).await;
}
