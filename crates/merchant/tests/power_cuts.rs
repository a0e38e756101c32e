//! A power cut, which loses all that was not synced, never takes what a shop has acknowledged or signed.
//!
//! This is a test binary of its own, because `lantern_power_cut` replaces `fsync` for the whole process.

#![cfg(target_os = "linux")]

#[expect(dead_code, reason = "this test needs only honest gateways")]
#[path = "service/gateway.rs"]
mod gateway;
#[expect(dead_code, reason = "the gateways need it")]
#[path = "service/lanes.rs"]
mod lanes;
#[expect(dead_code, reason = "the gateways need it")]
#[path = "service/places.rs"]
mod places;
#[expect(dead_code, reason = "this test needs little of it")]
#[path = "service/shop.rs"]
mod shop;

use lantern_power_cut::{Disk, Image};
use serde_json::json;
use shop::{NO_REFERENCE, Shop, eventually};
use sqlx::{Connection as _, SqliteConnection, sqlite::SqliteConnectOptions};
use std::{fs, path::Path};

const BOOKS: &str = "books.db";

/// Has the next start use the wallet, the send log and the books in `folder`.
fn move_into(shop: &mut Shop, folder: &Path) {
    shop.wallet = folder.into();
    shop.config.database = folder.join(BOOKS).display().to_string();
}

/// What `image` leaves of the books, with no help from the send log.
async fn statuses(image: &Image, table: &str) -> Vec<String> {
    let folder = image.restore();
    let options = SqliteConnectOptions::new().filename(folder.path().join(BOOKS));
    let mut db = SqliteConnection::connect_with(&options).await.unwrap();
    let query = format!("SELECT status FROM {table} ORDER BY status");
    let rows = sqlx::query_scalar(sqlx::AssertSqlSafe(query));
    rows.fetch_all(&mut db).await.unwrap()
}

#[tokio::test]
async fn what_was_acknowledged_or_sent_survives_a_power_cut_in_the_books_and_in_the_send_log() {
    let mut shop = Shop::open().await;
    shop.stop().await;
    shop.lose_witnesses();
    let disk = Disk::new();
    let key = disk.path().join("key.json");
    fs::copy(shop.wallet.join("key.json"), &key).unwrap();
    for path in [&key, disk.path()] {
        fs::File::open(path).unwrap().sync_all().unwrap();
    }
    move_into(&mut shop, disk.path());
    shop.start().await;

    shop.pay(NO_REFERENCE, 1_000);
    let [paid, dropped] = [shop.invoice(900).await, shop.invoice(900).await];
    shop.pay(&paid, 1_000);
    shop.invoice_once(&paid, "status", "paid").await;
    shop.once("/v1/account", "received", "2000").await;
    let cancel = format!("/v1/invoices/{dropped}/cancel");
    shop.insist(&cancel, "k", json!({})).await;
    let cancelled = shop.withdraw("too much", 50_000).await;
    shop.insist(&format!("{cancelled}/cancel"), "k", json!({}))
        .await;
    shop.once(&cancelled, "status", "cancelled").await;
    // A gateway has this transfer, and no validator does.
    shop.committee.holds_transfers.send_replace(true);
    let signed = shop.withdraw("sent", 300).await;
    let is_sent = || {
        shop.committee
            .seen
            .borrow()
            .iter()
            .any(|it| it.amount == 300)
    };
    eventually(async || is_sent().then_some(())).await;

    let images = disk.cuts().after;
    for image in &images {
        assert_eq!(statuses(image, "invoices").await, ["expired", "paid"]);
        assert_eq!(
            statuses(image, "payouts").await,
            ["cancelled", "confirmed", "signed"]
        );
    }

    // The send log alone, with no feed to bring the payments again.
    shop.gateways.iter().for_each(|gateway| gateway.prune());
    for image in &images {
        shop.stop().await;
        shop.lose_witnesses();
        let folder = image.restore();
        move_into(&mut shop, folder.path());
        shop.config.database += ".new";
        shop.start().await;
        shop.invoice_once(&paid, "status", "paid").await;
        shop.invoice_once(&dropped, "status", "expired").await;
        shop.once(&cancelled, "status", "cancelled").await;
        shop.once(&signed, "status", "signed").await;
        shop.stop().await;
    }
}
