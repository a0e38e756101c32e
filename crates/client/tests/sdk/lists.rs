//! A list's pending rows, while other calls and other copies go on.

use crate::{
    copies::{times_paid, with_indexer},
    fake::Manner::{Honest, Refuses},
    once::{bill, order},
    wallet::{Scene, payment},
};
use lantern_client::{Cancellation, Error, Payment, payout_key};
use lantern_protocol::api::Code;

fn rows(scene: &Scene, id: &str, amounts: &[u64]) -> Vec<Payment> {
    let row = |(&amount, row)| payment(amount, &payout_key(id, row)).stamped(scene.fake.sender);
    amounts.iter().zip(1..).map(row).collect()
}

/// Bug Z1070.
#[tokio::test]
async fn cancelling_a_row_sends_none_of_the_rows_behind_it() {
    let scene = Scene::new();
    let wallet = with_indexer(&scene, &scene.open(&[Honest]).await).await;
    let (wallet, rows) = (wallet.in_order(), rows(&scene, "a", &[10, 20, 30, 40]));
    wallet.sign(&rows).await.unwrap();
    wallet.pay(rows[0].clone()).await.unwrap();
    let (other, _folder) = scene.restore().await;
    for amount in [11, 12] {
        other
            .not_paid_before()
            .pay(bill(amount, None))
            .await
            .unwrap();
    }

    // The other copy may have signed it for the slot of the last row.
    assert_eq!(wallet.cancel(1).await.unwrap_err().code(), "pending");
    assert_eq!(times_paid(&scene, 40), 0);
    wallet.finish().await.unwrap();
    assert_eq!(times_paid(&scene, 40), 1);
    let outcome = wallet.cancel(1).await.unwrap();
    assert!(matches!(outcome, Cancellation::Cancelled(_)));
}

/// Bug Z1075.
#[tokio::test]
async fn an_old_folder_holds_back_a_payout_whose_rows_another_has_moved() {
    let scene = Scene::new();
    let old = scene.open(&[Honest]).await.in_order();
    old.sign(&rows(&scene, "a", &[10, 20, 30])).await.unwrap();
    let (other, _folder) = scene.restore().await;
    let moved = rows(&scene, "a", &[20, 30]);
    other.in_order().pay_all(&moved, drop).await.unwrap();

    let old = scene.open(&[Honest]).await;
    assert_eq!(old.finish().await.unwrap_err().code(), "pending");
    assert_eq!(times_paid(&scene, 30), 1);
    old.not_paid_before().finish().await.unwrap();
    assert_eq!(times_paid(&scene, 30), 2);
}

/// Bug Z1078.
#[tokio::test]
async fn an_expired_link_neither_sends_nor_stops_a_row_for_its_order() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    wallet.sign(&[bill(100, Some("row"))]).await.unwrap();
    let tried = wallet.at_till(Some(1000)).pay(order(100)).await;
    assert_eq!(tried.unwrap_err().code(), "pending");
    assert_eq!(times_paid(&scene, 100), 0);
    wallet.finish().await.unwrap();
    assert_eq!(times_paid(&scene, 100), 1);
}

/// Bug F20.
#[tokio::test]
async fn a_retyped_id_is_found_after_a_restore_though_its_first_rows_were_cancelled() {
    let scene = Scene::new();
    let (first, _folder) = scene.restore().await;
    let all = rows(&scene, "wages", &[10, 20, 30]);
    first.in_order().sign(&all).await.unwrap();
    for sequence in [0, 1] {
        first.cancel(sequence).await.unwrap();
    }
    first.finish().await.unwrap();

    let restored = with_indexer(&scene, &scene.open(&[Honest]).await).await;
    let check = async |id| {
        let rows = rows(&scene, id, &[30]);
        restored.review(&rows).await.unwrap();
        restored.check_payout(id, &rows).await
    };
    assert!(matches!(check("Wages").await, Err(Error::PayoutRetyped(_))));
    check("bonus").await.unwrap();
}

/// Bug Z1078.
#[tokio::test]
async fn a_link_that_is_tried_in_time_does_not_give_a_payouts_row_its_expiry() {
    let scene = Scene::new();
    let (wallet, row) = (
        scene.open(&[Honest]).await.in_order(),
        [bill(100, Some("row"))],
    );
    wallet.sign(&row).await.unwrap();
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let (expires, cut_off) = (now() + 3, scene.open(&[Refuses(Code::Invalid)]).await);
    cut_off
        .at_till(Some(expires))
        .pay(order(100))
        .await
        .unwrap_err();
    tokio::time::sleep(std::time::Duration::from_secs(
        expires.saturating_sub(now()),
    ))
    .await;
    wallet.pay_all(&row, drop).await.unwrap();
    assert_eq!(times_paid(&scene, 100), 1);
}
