//! However a payment was made, every other path knows it.

use crate::{
    copies::{times_paid, with_indexer},
    fake::{Manner::*, key},
    wallet::{Scene, payment},
};
use lantern_client::{Cancellation, Error, OfflineWallet, Payment, PaymentLink, Thaw, Wallet};
use lantern_protocol::{Reference, SignedTransfer, api::Code};

/// The link for an order of `amount`.
fn link(amount: u64) -> PaymentLink {
    PaymentLink {
        recipient: key(8).address(),
        amount: Some(amount),
        reference: Some(Reference([7; 16])),
        ..PaymentLink::default()
    }
}

/// That order's payment, under `key`.
pub fn bill(amount: u64, key: Option<&str>) -> Payment {
    Payment {
        reference: Reference([7; 16]),
        key: key.map(Into::into),
        ..payment(amount, "")
    }
}

pub fn order(amount: u64) -> Payment {
    bill(amount, link(amount).order_key().as_deref())
}

async fn sign_offline(scene: &Scene, wallet: &Wallet) -> Result<SignedTransfer, Error> {
    let draft = wallet
        .client()
        .draft(wallet.address(), &bill(100, None))
        .await?;
    OfflineWallet::open(wallet.folder(), scene.fake.network.clone())?.sign(&draft, "")
}

/// Bug F19.
#[tokio::test]
async fn an_order_that_was_paid_by_its_reference_is_not_paid_by_its_link() {
    for id in [None, Some("bill")] {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        let paid = wallet.pay(bill(100, id)).await.unwrap();
        assert_eq!(*wallet.pay(order(100)).await.unwrap(), *paid);
        wallet.pay(order(50)).await.unwrap();
        assert_eq!([100, 50].map(|it| times_paid(&scene, it)), [1, 1]);
    }
}

#[tokio::test]
async fn a_link_that_was_paid_is_paid_again_only_on_purpose() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    wallet.pay(order(100)).await.unwrap();
    for id in [None, Some("bill")] {
        assert_eq!(
            wallet.pay(bill(100, id)).await.unwrap_err().code(),
            "unsure"
        );
    }
    assert!(matches!(
        sign_offline(&scene, &wallet).await,
        Err(Error::BadDraft(_))
    ));
    assert_eq!(times_paid(&scene, 100), 1);

    wallet
        .for_link(&link(100))
        .pay(bill(100, Some("the rest")))
        .await
        .unwrap();
    wallet.not_paid_before().pay(bill(100, None)).await.unwrap();
    assert_eq!(times_paid(&scene, 100), 3);
}

/// Bug F3.
#[tokio::test]
async fn what_was_signed_for_a_till_is_sent_only_when_asked_for_and_pays_its_link() {
    let scene = Scene::new();
    let signed = sign_offline(&scene, &scene.open(&[Honest]).await)
        .await
        .unwrap();
    let wallet = scene.open(&[Honest]).await;
    assert_eq!(
        wallet.pay(payment(20, "tea")).await.unwrap_err().code(),
        "unasked"
    );
    assert!(scene.fake.ledger().seen.is_empty());

    assert_eq!(
        *wallet.pay(order(100)).await.unwrap().transfer(),
        signed.transfer
    );
    wallet.pay(payment(20, "tea")).await.unwrap();
    assert_eq!(times_paid(&scene, 100), 1);
}

/// Bug F5.
#[tokio::test]
async fn checking_a_link_after_a_restore_does_not_hide_its_transfer_from_its_id() {
    let scene = Scene::new();
    let paid = scene
        .restore()
        .await
        .0
        .pay(bill(100, Some("bill")))
        .await
        .unwrap();
    let restored = with_indexer(&scene, &scene.open(&[Honest]).await).await;
    let review = restored.review(&[order(100)]).await.unwrap();
    restored.take_as_paid(&[order(100)], &review).await.unwrap();
    assert_eq!(*restored.pay(order(100)).await.unwrap(), *paid);
    assert_eq!(
        restored
            .pay(bill(100, Some("bill")))
            .await
            .unwrap_err()
            .code(),
        "unsure"
    );
}

/// Bug F1.
#[tokio::test]
async fn an_id_is_not_called_cancelled_if_the_copy_that_filled_its_slot_has_paid_it() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let rent = payment(100, "rent").stamped(wallet.address());
    wallet.sign(std::slice::from_ref(&rent)).await.unwrap();
    let (other, _folder) = scene.restore().await;
    other.sign(&[payment(20, "tea")]).await.unwrap();
    assert!(matches!(
        other.cancel(0).await,
        Ok(Cancellation::Cancelled(_))
    ));
    let paid = other.pay(rent).await.unwrap();

    assert_eq!(
        wallet.cancel_named("rent").await.unwrap_err().code(),
        "unsure"
    );
    let outcome = with_indexer(&scene, &wallet)
        .await
        .cancel_named("rent")
        .await;
    assert!(matches!(outcome, Ok(Some(Cancellation::Paid(it))) if *it == *paid));
}

/// Bug F1.
#[tokio::test]
async fn an_id_is_not_called_cancelled_if_it_was_paid_in_an_earlier_slot() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let rent = payment(100, "rent").stamped(wallet.address());
    wallet
        .sign(&[payment(20, "tea"), rent.clone()])
        .await
        .unwrap();
    let paid = scene.restore().await.0.pay(rent).await.unwrap();
    assert!(matches!(wallet.cancel(1).await, Ok(Cancellation::Paid(it)) if *it == *paid));
    assert_eq!(times_paid(&scene, 100), 1);
}

/// Bug F25.
#[tokio::test]
async fn an_id_whose_transfer_from_elsewhere_became_void_can_be_paid() {
    let scene = Scene::new();
    let rent = payment(100, "rent").stamped(scene.fake.sender);
    let kept = scene
        .restore()
        .await
        .0
        .sign(std::slice::from_ref(&rent))
        .await
        .unwrap();
    scene.fake.ledger().shown_unlocked = kept;
    scene
        .open(&[Refuses(Code::Invalid)])
        .await
        .finish()
        .await
        .unwrap_err();
    scene.fake.ledger().shown_unlocked.clear();
    let asked = Thaw {
        after_lost_device: true,
        ..Thaw::default()
    };
    scene.restore().await.0.thaw(asked).await.unwrap();

    scene.open(&[Honest]).await.pay(rent).await.unwrap();
    assert_eq!(times_paid(&scene, 100), 1);
}

/// Bug F26.
#[tokio::test]
async fn a_queued_payment_with_no_key_is_held_back_if_another_copy_has_made_its_like() {
    let scene = Scene::new();
    let old = scene.open(&[Honest]).await;
    old.sign(&[bill(20, None), bill(100, None)]).await.unwrap();
    scene.restore().await.0.pay(bill(100, None)).await.unwrap();
    let old = scene.open(&[Honest]).await;
    assert_eq!(old.finish().await.unwrap_err().code(), "pending");
    assert_eq!(times_paid(&scene, 100), 1);
    old.not_paid_before().finish().await.unwrap();
    assert_eq!(times_paid(&scene, 100), 2);
}

/// Bug F26. A holder keeps its slots in this same way. One backup is older than the first signing, and goes back in place.
/// The other is used from another folder.
#[tokio::test]
async fn an_offline_folder_that_is_put_back_from_a_backup_signs_no_rival() {
    for is_in_place in [true, false] {
        let scene = Scene::new();
        let client = scene.fake.client(&[Honest]).await;
        let (folder, backup) = (scene.folder.path(), tempfile::tempdir().unwrap());
        let open = |folder: &_| OfflineWallet::open(folder, scene.fake.network.clone()).unwrap();
        let copy = |from: &std::path::Path, to: &std::path::Path| {
            for file in std::fs::read_dir(to).unwrap() {
                std::fs::remove_file(file.unwrap().path()).unwrap();
            }
            for file in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
                std::fs::copy(file.path(), to.join(file.file_name())).unwrap();
            }
        };
        copy(folder, backup.path());
        let sender = lantern_client::KeyFile::load(folder).unwrap().address();
        let draft = async |amount| client.draft(sender, &bill(amount, None)).await.unwrap();
        let signed = open(folder).sign(&draft(20).await, "").unwrap();

        copy(backup.path(), folder);
        let mut restored = open(if is_in_place { folder } else { backup.path() });
        let rival = restored.sign(&draft(100).await, "");
        let is_refused = matches!(rival, Err(Error::SlotTaken(earlier)) if *earlier == signed);
        assert!(is_refused, "it signed a rival");
        assert_eq!(restored.sign(&draft(20).await, "").unwrap(), signed);
    }
}

/// Bug F12.
#[tokio::test]
async fn an_empty_id_and_a_reference_of_zeros_name_nothing() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    for id in ["", " "] {
        assert_eq!(
            wallet.pay(payment(20, id)).await.unwrap_err().code(),
            "invalid"
        );
    }
    for order in [0, 1] {
        let link = format!(
            "lantern:{}?amount=1&reference={order:032x}",
            key(8).address()
        );
        assert_eq!(
            PaymentLink::parse(&link, &scene.fake.network).is_ok(),
            order > 0
        );
    }
}

/// Pays the order of 100 in each way that has no link, and expects a refusal.
async fn check_refused_without_link(scene: &Scene, wallet: &Wallet) {
    for id in [None, Some("another")] {
        let refused = wallet.pay(bill(100, id)).await.expect_err("it paid again");
        assert_eq!(refused.code(), "unsure");
    }
    let signed = sign_offline(scene, wallet).await;
    assert!(matches!(signed, Err(Error::BadDraft(_))));
    wallet.pay(bill(50, None)).await.unwrap();
    assert_eq!([100, 50].map(|it| times_paid(scene, it)), [1, 1]);
}

/// Bug Z1071.
#[tokio::test]
async fn a_link_that_was_paid_under_an_id_is_still_known_as_a_link() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let at_till = wallet.for_link(&link(100));
    at_till.pay(bill(100, Some("bill"))).await.unwrap();
    check_refused_without_link(&scene, &wallet).await;
}

/// A folder whose account has paid the link of 100 from another.
async fn restored_after_link(scene: &Scene) -> Wallet {
    scene.restore().await.0.pay(order(100)).await.unwrap();
    with_indexer(scene, &scene.open(&[Honest]).await).await
}

/// Bug Z1072.
#[tokio::test]
async fn a_restored_folder_that_has_called_a_link_paid_does_not_pay_its_reference() {
    let scene = Scene::new();
    let restored = restored_after_link(&scene).await;
    restored.pay(order(100)).await.unwrap();
    check_refused_without_link(&scene, &restored).await;
}

/// Bug Z1072.
#[tokio::test]
async fn a_restored_folder_that_never_saw_a_link_does_not_pay_its_reference() {
    let scene = Scene::new();
    check_refused_without_link(&scene, &restored_after_link(&scene).await).await;
}

/// Bug Z1072.
#[tokio::test]
async fn a_restored_folder_with_no_history_pays_a_reference_only_on_its_users_word_or_as_a_deposit()
{
    let scene = Scene::new();
    scene.restore().await.0.pay(order(100)).await.unwrap();
    let restored = scene.open(&[Honest]).await;
    assert!(sign_offline(&scene, &restored).await.is_err());
    let refused = restored.pay(bill(100, None)).await.unwrap_err();
    assert_eq!(refused.code(), "unsure");

    let deposit = PaymentLink {
        amount: None,
        ..link(100)
    };
    for wallet in [restored.for_link(&deposit), restored.not_paid_before()] {
        wallet.pay(bill(100, None)).await.unwrap();
    }
    assert_eq!(times_paid(&scene, 100), 3);
}

/// Bug U14.
#[tokio::test]
async fn a_queued_payment_with_no_key_is_held_back_while_an_earlier_slot_has_no_receipt() {
    let scene = Scene::new();
    let old = scene.open(&[Honest]).await;
    old.sign(&[bill(20, None), bill(100, None)]).await.unwrap();
    scene.restore().await.0.pay(bill(100, None)).await.unwrap();
    scene.fake.ledger().pruned = true;
    _ = scene
        .open(&[Refuses(Code::ReceiptExpired)])
        .await
        .finish()
        .await;
    assert!(scene.fake.ledger().seen.iter().all(|it| it.sequence == 0));

    let old = scene.open(&[Honest]).await;
    old.not_paid_before().finish().await.unwrap();
    assert_eq!(times_paid(&scene, 100), 2);
}

/// Bugs Z1425 and Z2016.
#[tokio::test]
async fn a_beaten_id_that_was_paid_under_another_is_not_paid_after_a_restore() {
    let scene = Scene::new();
    let (first, _folder) = scene.restore().await;
    let rent = |id| payment(100, id).stamped(first.address());
    scene.fake.ledger().rivals = vec![scene.elsewhere(0, 20).transfer];
    assert_eq!(first.pay(rent("rent")).await.unwrap_err().code(), "beaten");
    first.pay(rent("rent again")).await.unwrap();
    let restored = with_indexer(&scene, &scene.open(&[Honest]).await).await;
    let alone = restored.pay(rent("rent")).await;
    assert_eq!(alone.expect_err("it paid again").code(), "unsure");
    for wallet in [restored.clone(), restored.in_order()] {
        let listed = wallet.pay_all(&[rent("rent")], drop).await;
        assert_eq!(listed.expect_err("it paid again").code(), "unsure");
    }
    restored.pay(rent("rent again")).await.unwrap();
    let again = restored.pay(rent("rent")).await;
    assert_eq!(again.expect_err("the second run paid").code(), "unsure");
    for wallet in [restored.clone(), restored.in_order()] {
        let both = [rent("rent"), rent("rent again")];
        let listed = wallet.pay_all(&both, drop).await;
        assert_eq!(listed.expect_err("the list paid").code(), "unsure");
    }
    assert_eq!(times_paid(&scene, 100), 1);

    let tea = payment(30, "tea").stamped(first.address());
    restored.pay(tea).await.unwrap();
    restored.not_paid_before().pay(rent("May")).await.unwrap();
    assert_eq!([30, 100].map(|it| times_paid(&scene, it)), [1, 2]);
}

/// Bug Z2016.
#[tokio::test]
async fn a_reference_that_is_taken_for_one_id_may_still_have_paid_a_beaten_one() {
    let scene = Scene::new();
    let (first, _folder) = scene.restore().await;
    let (beaten, again) = (bill(100, Some("bill")), [bill(100, Some("bill again"))]);
    scene.fake.ledger().rivals = vec![scene.elsewhere(0, 20).transfer];
    first.sign(std::slice::from_ref(&beaten)).await.unwrap();
    assert_eq!(
        first.pay(beaten.clone()).await.unwrap_err().code(),
        "beaten"
    );
    first.pay_all(&again, drop).await.unwrap();

    let restored = with_indexer(&scene, &scene.open(&[Honest]).await).await;
    let review = restored.review(&again).await.unwrap();
    restored.take_as_paid(&again, &review).await.unwrap();
    let refused = restored.pay(beaten).await.expect_err("it paid again");
    assert_eq!(refused.code(), "unsure");
    let next = bill(100, Some("May"));
    restored.not_paid_before().pay(next).await.unwrap();
    assert_eq!(times_paid(&scene, 100), 2);
}

/// Bug Z1431.
#[tokio::test]
async fn an_id_is_not_called_void_if_another_copy_has_paid_it_in_the_new_lane() {
    for cancels in [false, true] {
        let scene = Scene::new();
        let wallet = with_indexer(&scene, &scene.open(&[Honest]).await).await;
        let rent = payment(100, "rent").stamped(wallet.address());
        wallet.sign(std::slice::from_ref(&rent)).await.unwrap();
        let (other, _folder) = scene.restore().await;
        let lost = Thaw {
            after_lost_device: true,
            again: false,
        };
        other.thaw(lost).await.unwrap();
        let paid = other.pay(rent.clone()).await.unwrap();

        if cancels {
            let outcome = wallet.cancel_named("rent").await.unwrap();
            assert!(matches!(outcome, Some(Cancellation::Paid(it)) if *it == *paid));
        }
        assert_eq!(*wallet.pay(rent).await.unwrap(), *paid);
    }
}

/// Signs the order of 100 offline, in a folder that has signed `amount` for slot 0. A link may take that slot.
async fn sign_after(amount: u64, is_beaten: bool, is_shown: bool) -> Result<SignedTransfer, Error> {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let first = wallet.sign(&[payment(amount, "tea")]).await.unwrap();
    match is_beaten {
        true => scene.restore().await.0.pay(order(100)).await.unwrap(),
        false => wallet.client().pay(&first[0]).await.unwrap(),
    };
    scene.fake.ledger().pruned = !is_shown;
    sign_offline(&scene, &wallet).await
}

/// Bug Z1658.
#[tokio::test]
async fn an_offline_folder_signs_no_reference_once_another_copy_has_taken_its_slot() {
    for (amount, is_shown) in [(20, false), (100, true)] {
        sign_after(amount, false, is_shown).await.unwrap();
        let signed = sign_after(amount, true, is_shown).await;
        assert!(matches!(signed, Err(Error::BadDraft(_))), "{amount}");
    }
}

/// Bugs Z1655 and Z1656.
#[tokio::test]
async fn a_list_whose_rows_turn_out_void_names_each_that_was_paid_apart() {
    let scene = Scene::new();
    let wallet = with_indexer(&scene, &scene.open(&[Honest]).await).await;
    let wallet = wallet.in_order();
    let named = |amount, id| payment(amount, id).stamped(wallet.address());
    let rows = [named(20, "1"), named(30, "2"), named(40, "3")];
    wallet.sign(&rows).await.unwrap();
    let (other, _folder) = scene.restore().await;
    let lost = Thaw {
        after_lost_device: true,
        again: false,
    };
    other.thaw(lost).await.unwrap();
    other.pay(named(20, "a gift")).await.unwrap();
    other.pay(named(30, "by hand")).await.unwrap();

    let refused = wallet.pay_all(&rows, drop).await.unwrap_err().to_string();
    for words in ["row 1 (", "row 2 (", "match nothing: 3."] {
        assert!(refused.contains(words), "{refused}");
    }
    assert_eq!([20, 30, 40].map(|it| times_paid(&scene, it)), [1, 1, 0]);
    wallet.not_paid_before().pay_all(&rows, drop).await.unwrap();
    assert_eq!([20, 30, 40].map(|it| times_paid(&scene, it)), [2, 2, 1]);
}

/// Bug Z1658.
#[tokio::test]
async fn an_offline_folder_notices_a_winner_of_the_same_amount_that_nobody_shows() {
    sign_after(100, true, false)
        .await
        .expect_err("it signed the order again");
}

/// Bug Z1658.
#[tokio::test]
async fn an_offline_folder_notices_winners_of_the_same_sum_that_nobody_shows() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    let lost = [payment(60, "tea"), payment(70, "cake")];
    wallet.sign(&lost).await.unwrap();
    let (other, _folder) = scene.restore().await;
    other.pay(order(100)).await.unwrap();
    other.pay(payment(30, "milk")).await.unwrap();
    scene.fake.ledger().pruned = true;
    let signed = sign_offline(&scene, &wallet).await;
    assert!(matches!(signed, Err(Error::BadDraft(_))));
}

/// Bug Z2017.
#[tokio::test]
async fn an_offline_folder_notices_a_winner_behind_many_slots_that_nobody_shows() {
    for is_beaten in [false, true] {
        let scene = Scene::new();
        let wallet = scene.open(&[Honest]).await;
        let online = Vec::from_iter((0..17).map(|row| payment(20, &row.to_string())));
        wallet.pay_all(&online, drop).await.unwrap();
        if is_beaten {
            wallet.sign(&[payment(100, "tea")]).await.unwrap();
            let (other, _folder) = scene.restore().await;
            other.not_paid_before().pay(order(100)).await.unwrap();
        }
        scene.fake.ledger().pruned = true;
        match sign_offline(&scene, &wallet).await {
            Ok(_) => assert!(!is_beaten, "it signed the order again"),
            Err(error) => assert!(is_beaten && matches!(error, Error::BadDraft(_)), "{error}"),
        }
    }
}

#[tokio::test]
async fn an_offline_folder_signs_past_pruned_slots_that_it_or_an_indexer_knows() {
    for has_receipts in [false, true] {
        let scene = Scene::new();
        let mut wallet = scene.open(&[Honest]).await;
        let signed = wallet.sign(&[payment(100, "tea")]).await.unwrap();
        wallet.client().pay(&signed[0]).await.unwrap();
        match has_receipts {
            true => _ = wallet.finish().await.unwrap(),
            false => wallet = with_indexer(&scene, &wallet).await,
        }
        scene.fake.ledger().pruned = true;
        sign_offline(&scene, &wallet).await.unwrap();
    }
}

#[tokio::test]
async fn an_offline_folder_signs_its_own_reference_again() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    for _ in 0..2 {
        let signed = sign_offline(&scene, &wallet).await.unwrap();
        wallet.client().pay(&signed).await.unwrap();
    }
    assert_eq!(times_paid(&scene, 100), 2);
}

/// Bug Z7024.
#[tokio::test]
async fn two_drafts_of_like_payments_are_not_one_transfer() {
    let scene = Scene::new();
    let client = scene.fake.client(&[Honest]).await;
    let mut cold = OfflineWallet::open(scene.folder.path(), scene.fake.network.clone()).unwrap();
    let draft = async || {
        client
            .draft(scene.fake.sender, &payment(100, ""))
            .await
            .unwrap()
    };
    let (first, second) = (draft().await, draft().await);
    assert_eq!(
        cold.sign(&first, "").unwrap(),
        cold.sign(&first, "").unwrap()
    );
    assert!(matches!(cold.sign(&second, ""), Err(Error::SlotTaken(_))));
}
