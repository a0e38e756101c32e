//! What the service has failed to get once, it asks for again.

use crate::{
    gateway::now,
    shop::{Shop, eventually, path_of, serve},
};
use axum::{Json, Router, extract::Query, routing::get};
use lantern_protocol::{
    Bundle,
    history::{Page, Record},
};
use std::collections::HashMap;
use tokio::sync::watch;

/// Z1828. The indexer lists the payment only once the service has a cursor that is beyond it.
#[tokio::test]
async fn a_payment_that_an_indexer_left_out_of_one_page_is_found() {
    let mut shop = Shop::open().await;
    let id = shop.invoice(900).await;
    shop.stop().await;
    let (transfer, issued) = (shop.transfer(&id, 1_000), now());
    let receipt = shop.committee.certify(transfer, issued);
    let is_passed = watch::Sender::new(false);
    let mut passed = is_passed.subscribe();
    let page = async move |Query(search): Query<HashMap<String, String>>| {
        let mut page = Page {
            transfers: Vec::new(),
            bundles: Vec::new(),
            cursor: "end".into(),
            more: !search.contains_key("cursor"),
            restarted: false,
            incomplete: false,
        };
        is_passed.send_modify(|it| *it |= !page.more);
        if page.more && *is_passed.borrow() {
            page.transfers.push(Record {
                id: transfer.id(),
                transfer,
                issued,
                indexed: issued,
            });
            page.bundles.push(Bundle {
                inclusions: vec![receipt.inclusion.clone()],
                certificate: receipt.certificate.clone(),
            });
        }
        Json(page)
    };
    shop.config.indexers = vec![serve(Router::new().route("/v1/transfers", get(page))).await];
    shop.hold_all_reads(true);
    shop.start().await;
    passed.wait_for(|&it| it).await.unwrap();
    shop.hold_all_reads(false);

    shop.invoice_once(&id, "status", "paid").await;
}

/// Z1931.
#[tokio::test]
async fn a_receipt_that_nobody_has_keeps_no_older_one_from_being_fetched() {
    let mut shop = Shop::funded(1_000).await;
    let path = path_of(&shop.paid("w", 100).await);
    let log = shop.send_log("a").join("entries-0000000000");
    let kept = || {
        std::fs::read_to_string(&log)
            .unwrap()
            .matches("payout_bundles")
            .count()
    };
    let before = kept();
    // What the receipt of a later transfer in their run leaves in the books.
    shop.execute("DELETE FROM payout_bundles; INSERT INTO history_cursors VALUES ('receipts to come', '[0, 1]')").await;
    eventually(async || (kept() > before).then_some(())).await;
    shop.disconnect().await;
    shop.says_once(&format!("{path}/receipt"), "inclusion")
        .await;
}
