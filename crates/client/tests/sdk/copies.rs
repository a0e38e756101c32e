//! Two copies of a key, or two processes in one folder, of which one is paused at every point in turn.

use crate::{
    fake::{Manner::*, RESERVE},
    wallet::{Scene, payment, run_for},
};
use lantern_client::{Error, Payment, Wallet};
use lantern_protocol::MAX_RUN;

fn order() -> Payment {
    Payment {
        reference: "5e".repeat(16).parse().unwrap(),
        ..payment(100, "order")
    }
}

/// How many settled transfers are for `amount`.
fn times_paid(scene: &Scene, amount: u64) -> usize {
    let ledger = scene.fake.ledger();
    let paid = ledger.settled.values();
    paid.filter(|paid| paid.amount == amount).count()
}

/// Signs `coffees` small payments and then the rent. Another copy pays the rent at each point of their sending.
async fn pause_pending_rows(coffees: usize, is_reopened: bool) {
    for waits in 0.. {
        let scene = Scene::new();
        let mut wallet = scene.open(&[Honest]).await;
        let rent = payment(100, "rent").stamped(wallet.address());
        let coffees = (0..coffees).map(|cup| payment(1, &cup.to_string()));
        let rows: Vec<_> = coffees.chain([rent.clone()]).collect();
        wallet.sign(&rows).await.unwrap();
        if is_reopened {
            wallet = scene.open(&[Honest]).await;
        }

        let mut paused = Box::pin(wallet.finish());
        if let Some(outcome) = run_for(paused.as_mut(), waits).await {
            assert_eq!(outcome.unwrap(), rows.len());
            break;
        }
        let (copy, _folder) = scene.restore().await;
        _ = copy.pay(rent).await;
        _ = paused.await;
        assert_eq!(
            times_paid(&scene, 100),
            1,
            "the rent was paid twice, after a pause at wait {waits}"
        );
    }
}

#[tokio::test]
async fn wherever_an_old_folder_is_paused_its_pending_rows_repeat_nothing() {
    pause_pending_rows(1, true).await;
}

#[tokio::test]
async fn nor_do_they_in_the_process_that_signed_them() {
    pause_pending_rows(1, false).await;
}

/// An open bug: see `journal/bugs/Z42-a-pending-row-pays-again.md`.
#[tokio::test]
#[should_panic(expected = "the rent was paid twice")]
async fn nor_do_they_in_a_long_run() {
    pause_pending_rows(16, true).await;
}

#[tokio::test]
async fn a_row_that_may_be_a_repeat_waits_for_the_users_word() {
    // What beat the coffee looks like the order, or nobody shows it.
    for is_pruned in [false, true] {
        let scene = Scene::new();
        let manner = if is_pruned {
            Refuses(lantern_protocol::api::Code::ReceiptExpired)
        } else {
            Honest
        };
        let old = scene.open(&[manner]).await;
        old.sign(&[payment(1, "coffee"), order()]).await.unwrap();
        scene.restore().await.0.pay(order()).await.unwrap();
        scene.fake.ledger().pruned = is_pruned;
        _ = old.finish().await;

        let old = scene.open(&[Honest]).await;
        // The word for one payment is not the word for another.
        let tea = old.not_paid_before().pay(payment(2, "tea")).await;
        for held in [old.finish().await.map(drop), tea.map(drop)] {
            let held = held.unwrap_err();
            assert!(
                held.code() == "pending" && held.to_string().contains("held back"),
                "{held}"
            );
        }
        assert_eq!(times_paid(&scene, 100), 1);

        old.not_paid_before().finish().await.unwrap();
        assert_eq!((times_paid(&scene, 100), times_paid(&scene, 2)), (2, 1));
    }
}

#[tokio::test]
async fn a_row_goes_unasked_if_what_took_an_earlier_slot_is_something_else() {
    let scene = Scene::new();
    let old = scene.open(&[Honest]).await;
    old.sign(&[payment(1, "coffee"), order()]).await.unwrap();
    old.client().pay(&scene.elsewhere(0, 50)).await.unwrap();
    scene.open(&[Honest]).await.finish().await.unwrap();
    assert_eq!(times_paid(&scene, 100), 1);
}

#[tokio::test]
async fn no_word_sends_a_row_whose_stamp_is_paid() {
    let scene = Scene::new();
    let old = scene.open(&[Honest]).await;
    let rent = payment(100, "rent").stamped(old.address());
    old.sign(&[payment(1, "coffee"), rent.clone()])
        .await
        .unwrap();
    scene.restore().await.0.pay(rent).await.unwrap();
    for _ in 0..2 {
        let held = old.not_paid_before().finish().await;
        assert!(matches!(held, Err(Error::Pending(_))));
    }
    assert_eq!(times_paid(&scene, 100), 1);
}

#[tokio::test]
async fn two_processes_in_one_folder_buy_no_depth_twice() {
    for waits in 0.. {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        let mut paused = Box::pin(wallet.buy_depth(33, 2 * RESERVE));
        if let Some(outcome) = run_for(paused.as_mut(), waits).await {
            outcome.unwrap();
            break;
        }

        let other = scene.open(&[Honest]).await;
        other.buy_depth(17, RESERVE).await.unwrap();
        let stake = paused.await.unwrap();
        assert_eq!(stake.amount, 2 * RESERVE, "after a pause at wait {waits}");
    }
}

#[tokio::test]
async fn a_payout_that_stops_midway_does_not_say_that_nothing_was_signed() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let gift = lantern_protocol::Transfer {
        sender: crate::fake::key(9).address(),
        recipient: wallet.address(),
        ..scene.elsewhere(0, 10_000).transfer
    };
    scene.fake.ledger().settled.insert(gift.slot(), gift);
    let rows: Vec<_> = (0..=MAX_RUN)
        .map(|row| payment(1, &row.to_string()))
        .collect();
    let intruder = scene.elsewhere(MAX_RUN as u64, 1).transfer;
    let intrude = |_| {
        _ = scene
            .fake
            .ledger()
            .settled
            .insert(intruder.slot(), intruder)
    };

    let midway = wallet.pay_all(&rows, intrude).await.unwrap_err();
    let text = midway.to_string();
    assert_eq!(midway.code(), "unsure");
    assert!(
        text.contains("already signed 4096") && !text.contains("Nothing new"),
        "{text}"
    );
    let again = wallet.pay_all(&rows, drop).await.unwrap_err();
    assert!(again.to_string().contains("Nothing new was signed"));
}

#[tokio::test]
async fn a_cursor_that_skipped_does_not_leave_a_wallet_unsure_for_good() {
    let scene = Scene::new();
    let (lost, _folder) = scene.restore().await;
    let rent = payment(100, "rent").stamped(lost.address());
    let receipt = lost.pay(rent.clone()).await.unwrap();
    lost.pay(payment(1, "tea")).await.unwrap();

    scene.fake.ledger().skipped = 1;
    let client = lost
        .client()
        .clone()
        .with_indexers(&[scene.fake.indexer().await]);
    let restored = Wallet::open(scene.folder.path(), client.unwrap()).unwrap();
    assert_eq!(*restored.pay(rent).await.unwrap(), *receipt);
}

#[tokio::test]
async fn wherever_a_restored_wallet_dies_transfers_that_are_shown_once_do_not_wedge_it() {
    for waits in 0.. {
        let scene = Scene::new();
        scene.fake.ledger().locks = vec![scene.elsewhere(0, 30), scene.elsewhere(1, 30)];
        let wallet = scene.open(&[Honest]).await.not_paid_before();
        let has_ended = {
            let dying = wallet.pay(order());
            run_for(std::pin::pin!(dying), waits).await.is_some()
        };

        scene.fake.ledger().locks.clear();
        let wallet = scene.open(&[Honest]).await.not_paid_before();
        let paid = wallet.pay(order()).await;
        assert!(paid.is_ok(), "{paid:?}, after a death at wait {waits}");
        assert_eq!(times_paid(&scene, 100), 1);
        if has_ended {
            assert_eq!(times_paid(&scene, 30), 2);
            break;
        }
    }
}
