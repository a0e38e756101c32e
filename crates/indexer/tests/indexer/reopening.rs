//! A ClickHouse history stays usable after an operator's mistake, and after a restore.

use crate::{
    clickhouse::shards,
    indexer::{Indexer, new_database, on_shard},
    world::World,
};
use lantern_indexer::Database;

pub fn new_shard(world: &World) -> String {
    shards(&new_database(world)).remove(0)
}

pub fn start(world: &World, shards: &[&String]) -> Indexer {
    let shards = shards.iter().copied().cloned().collect();
    Indexer::on(world, Database::ClickHouse(shards), &[])
}

async fn fill(world: &World, shard: &String) -> Indexer {
    let indexer = start(world, &[shard]);
    world.pay(10);
    indexer.assert_exact(world).await;
    indexer
}

/// Bug Z1021.
#[tokio::test]
#[ignore = "needs ClickHouse"]
async fn a_refused_list_of_shards_changes_nothing() {
    let world = World::new().await;
    let (old, new) = (new_shard(&world), new_shard(&world));
    fill(&world, &old).await.crash().await;

    let failure = start(&world, &[&old, &new, &new]).failure().await;
    assert!(failure.contains("the same shard"), "{failure}");
    let cold = [&old, &new].map(|shard| format!("{shard}#cold"));
    let failure = start(&world, &cold.each_ref()).failure().await;
    assert!(failure.contains("marked #cold"), "{failure}");
    fill(&world, &old).await;
}

/// Bug Z1031.
#[tokio::test]
#[ignore = "needs ClickHouse"]
async fn a_backup_may_replace_the_empty_database_that_it_had_begun_to_fill() {
    let world = World::new().await;
    let (backup, live) = (new_shard(&world), new_shard(&world));
    // The backup's term is then the higher.
    for _ in 0..2 {
        fill(&world, &backup).await.crash().await;
    }
    let indexer = fill(&world, &live).await;

    let [from, to] = [&backup, &live].map(|shard| shard.rsplit_once('/').unwrap().1);
    for table in ["notes", "lease", "transfers", "proofs", "keys", "spans"] {
        on_shard(
            &live,
            &format!("EXCHANGE TABLES {from}.{table} AND {to}.{table}"),
        )
        .await;
    }
    world.pay(10);
    indexer.assert_mended(&world).await;
}
