//! A ClickHouse shard starts without its volume, and gets it back once its rows have been stored again.

use crate::{
    clickhouse::{serve, shards},
    indexer::{Indexer, eventually, http, new_database, on_shard},
    reopening::{new_shard, start},
    world::{ISSUED, World, wallet},
};
use axum::{Router, body::Bytes, http::Uri};
use std::sync::Arc;
use tokio::sync::RwLock;

/// A proxy that stands for one shard. Its volume is one server's database, and its bare disk is the other server's.
struct Mount {
    url: String,
    is_mounted: Arc<RwLock<bool>>,
}

impl Mount {
    async fn new(world: &World) -> Self {
        let both = shards(&new_database(world));
        let [(bare, database), (volume, _)] = [0, 1].map(|it| both[it].rsplit_once('/').unwrap());
        let servers = [bare, volume].map(str::to_owned);
        let is_mounted = Arc::new(RwLock::new(true));
        let shared = is_mounted.clone();
        let forward = async move |uri: Uri, body: Bytes| {
            let is_mounted = shared.read().await;
            let request = http().post(format!("{}{uri}", servers[usize::from(*is_mounted)]));
            let response = request.body(body).send().await.unwrap();
            (response.status(), response.bytes().await.unwrap())
        };
        let url = serve(Router::new().fallback(forward), database).await;
        Self { url, is_mounted }
    }

    async fn set(&self, is_mounted: bool) {
        *self.is_mounted.write().await = is_mounted;
    }
}

/// Stores `count` payments to wallet 21 in `shards`, the last of which gets the number 0.
async fn store_payments(world: &World, shards: &[&String], count: usize) {
    let indexer = start(world, shards);
    for _ in 0..count {
        world.publish(world.certify(vec![world.transfer(20, 21, 500)], ISSUED, &[]));
        indexer.is_whole(world).await;
    }
    indexer.crash().await;
}

/// Waits for wallet 21's statement, which must have each of its payments once.
async fn assert_stated_once(world: &World, indexer: &Indexer) {
    let path = format!("accounts/{}/statement.csv", wallet(21));
    let statement = eventually("a statement", async || {
        assert!(!indexer.task.is_finished(), "the indexer has exited");
        let answer = http()
            .get(format!("{}/v1/{path}", indexer.url))
            .send()
            .await;
        answer.ok()?.error_for_status().ok()?.text().await.ok()
    });
    let text = statement.await;
    for (paid, _) in world.certified() {
        let lines = text
            .lines()
            .filter(|it| it.contains(&paid.id().to_string()));
        assert_eq!(
            lines.count(),
            usize::from(paid.recipient == wallet(21)),
            "{text}"
        );
    }
}

/// Bug Z1840.
#[tokio::test]
#[ignore = "needs ClickHouse"]
async fn a_cold_shards_volume_that_comes_back_doubles_no_payment() {
    let world = World::new().await;
    let (hot, mount) = (new_shard(&world), Mount::new(&world).await);
    // Commits are dealt in turn, so the volume gets one that lies between two of the other shard's.
    store_payments(&world, &[&mount.url, &hot], 4).await;
    let both = [&format!("{}#cold", mount.url), &hot];

    mount.set(false).await;
    let indexer = start(&world, &both);
    indexer.is_whole(&world).await;
    assert_stated_once(&world, &indexer).await;
    mount.set(true).await;
    assert_stated_once(&world, &indexer).await;
}

/// Bug Z1841.
#[tokio::test]
#[ignore = "needs ClickHouse"]
async fn the_first_shards_volume_that_comes_back_is_not_taken_for_another_indexer() {
    let world = World::new().await;
    let (other, mount) = (new_shard(&world), Mount::new(&world).await);
    let both = [&other, &mount.url];
    store_payments(&world, &both, 1).await;
    // As after many restarts.
    on_shard(&mount.url, " INSERT INTO lease SELECT 9000000000000, 0").await;

    mount.set(false).await;
    let indexer = start(&world, &both);
    indexer.is_whole(&world).await;
    mount.set(true).await;
    world.pay(1);
    eventually("a new term", async || {
        assert!(!indexer.task.is_finished(), "the indexer has exited");
        let is_new = on_shard(&mount.url, "SELECT max(term) > 9000000000000 FROM lease").await;
        (is_new.trim() == "1").then_some(())
    })
    .await;
    indexer.is_whole(&world).await;
    assert_stated_once(&world, &indexer).await;
}

/// Bug Z1842.
#[tokio::test]
#[ignore = "needs ClickHouse"]
async fn a_volume_may_come_back_after_its_number_has_gone_to_another_shard() {
    let world = World::new().await;
    let [kept, back, lost, bare, other_bare] = [(); 5].map(|()| new_shard(&world));
    store_payments(&world, &[&lost, &back, &kept], 1).await;
    let indexer = start(&world, &[&bare, &other_bare, &kept]);
    indexer.is_whole(&world).await;
    indexer.crash().await;

    assert_stated_once(&world, &start(&world, &[&back, &other_bare, &kept])).await;
}
