//! Indexers that are slow, or ahead of the wallet's read.

use crate::{
    fake::Manner::*,
    wallet::{Scene, payment},
};
use axum::{Json, Router, extract::Query, routing::get};
use lantern_client::Wallet;
use lantern_protocol::{Transfer, history::Search};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::Instant;

async fn serve(pages: axum::routing::MethodRouter) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/v1/transfers", pages)).into_future());
    url
}

async fn open(scene: &Scene, indexers: &[String]) -> Wallet {
    let client = scene.fake.client(&[Honest]).await.with_indexers(indexers);
    Wallet::open(scene.folder.path(), client.unwrap()).unwrap()
}

fn settle(scene: &Scene, count: u64) -> Vec<Transfer> {
    let all = Vec::from_iter((0..count).map(|slot| scene.elsewhere(slot, 1).transfer));
    (scene.fake.ledger().settled).extend(all.iter().map(|it| (it.slot(), *it)));
    all
}

/// Bug Z1027.
#[tokio::test]
async fn an_indexer_that_drips_does_not_keep_the_next_from_its_turn() {
    let scene = Scene::new();
    let (all, fake, pages) = (
        settle(&scene, 80),
        scene.fake.clone(),
        Arc::new(AtomicUsize::new(0)),
    );
    let drips = serve(get(move || async move {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let at = pages.fetch_add(1, Relaxed) % all.len();
        Json(fake.page(&all[at..=at], at, true))
    }));
    let wallet = open(&scene, &[drips.await, scene.fake.indexer().await]).await;
    wallet.pay(payment(100, "rent")).await.unwrap();
}

/// Bug Z126.
#[tokio::test]
async fn a_history_that_is_newer_than_the_read_does_not_fail_a_call() {
    let scene = Scene::new();
    let (first, later) = (settle(&scene, 1)[0], scene.elsewhere(1, 1).transfer);
    let fake = scene.fake.clone();
    let ahead = serve(get(move || async move {
        fake.ledger().settled.insert(later.slot(), later);
        Json(fake.page(&[first, later], 2, false))
    }));
    let wallet = open(&scene, &[ahead.await]).await;
    let paid = wallet.pay(payment(100, "rent")).await.unwrap();
    assert_eq!(paid.transfer().sequence, 2);
}

/// Bug Z3206. Most of the call's time is spent when it begins.
#[tokio::test]
async fn a_long_history_gives_the_call_its_time_again() {
    let scene = Scene::new();
    let (all, fake) = (settle(&scene, 60), scene.fake.clone());
    let pages = serve(get(move |search: Query<Search>| async move {
        let at: usize = search.cursor.as_ref().map_or(0, |it| it.parse().unwrap());
        let end = all.len().min(at + 20);
        Json(fake.page(&all[at..end], end, end < all.len()))
    }));
    let client = scene.fake.client(&[Honest]).await;
    let client = client.with_timeout(Duration::from_secs(3_600));
    let client = client.with_indexers(&[pages.await]).unwrap();
    let wallet = Wallet::open(scene.folder.path(), client).unwrap();
    let began = Instant::now() - Duration::from_secs(3_000);
    let wallet = wallet.since(began, 1);
    let paid = wallet.pay(payment(100, "rent")).await.unwrap();
    assert_eq!(paid.transfer().sequence, 60);
    assert!(wallet.client().time_left() > Duration::from_secs(3_000));
}
