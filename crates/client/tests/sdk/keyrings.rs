//! A keyring beside other copies of its key, and a writer who has no key.

use crate::{
    copies::{times_paid, with_indexer},
    fake::{Contests, Manner, Manner::*},
    once::bill,
    wallet::{Scene, payment},
};
use lantern_client::{Error, KeyFile, Keyring, Payment};
use lantern_protocol::{Reference, Transfer, api::Code, encode};
use lantern_wallet_rules::call_off_of;
use std::path::Path;
use tempfile::TempDir;

pub async fn open(scene: &Scene, folder: &Path, manner: Manner) -> Keyring {
    let client = scene.fake.client(&[manner]).await;
    let keyring = Keyring::open(folder, client, None).unwrap();
    keyring.open_accounts(2, drop).await.unwrap();
    keyring
}

/// A new folder with the scene's phrase.
pub fn folder(scene: &Scene) -> TempDir {
    let phrase = KeyFile::load(scene.folder.path()).unwrap().phrase("");
    let folder = tempfile::tempdir().unwrap();
    KeyFile::create(folder.path(), &phrase.unwrap(), 0, None).unwrap();
    folder
}

fn outbox(scene: &Scene) -> rusqlite::Connection {
    let name = format!("keyring-{}-outbox.sqlite", scene.fake.network.id());
    rusqlite::Connection::open(scene.folder.path().join(name)).unwrap()
}

/// Gives `payment` up once a gateway has been sent the transfer after its first `passed`, and has kept that.
pub async fn interrupt<T>(scene: &Scene, passed: usize, payment: impl Future<Output = T>) {
    scene.fake.ledger().allowance = Some(passed);
    let withheld = async {
        while scene.fake.ledger().withheld.is_empty() {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        _ = payment => {}
        () = withheld => {}
    }
}

pub fn end_outage(scene: &Scene) {
    let mut ledger = scene.fake.ledger();
    (ledger.allowance, ledger.withheld) = (None, Vec::new());
}

/// Bug Z5203.
#[tokio::test]
async fn two_keyrings_take_no_one_transfer_for_two_ids_and_pay_one_id_once() {
    for (passed, second) in [0, 1].into_iter().flat_map(|it| [(it, "a"), (it, "b")]) {
        let scene = Scene::new();
        let standby = folder(&scene);
        let one = open(&scene, scene.folder.path(), Honest).await;
        interrupt(&scene, passed, one.pay(0, bill(100, Some("a")))).await;
        one.close().await;
        end_outage(&scene);

        let other = open(&scene, standby.path(), Honest).await.not_paid_before();
        let theirs = other.pay(0, bill(100, Some(second))).await.unwrap();
        let one = open(&scene, scene.folder.path(), Honest).await;
        match one.pay(0, bill(100, Some("a"))).await {
            Ok(ours) => assert_eq!(ours == theirs, second == "a", "{passed} {second}"),
            Err(error) => assert_eq!(error.code(), "unsure"),
        }
        assert!(second == "b" || times_paid(&scene, 100) == 1);
    }
}

/// Bug Z7080. The word was true when it was given. The other copy then pays, after the id's marker.
#[tokio::test]
async fn a_transfer_that_follows_an_ids_marker_is_its_payment_whatever_the_word() {
    let scene = Scene::new();
    let standby = folder(&scene);
    let one = open(&scene, scene.folder.path(), Honest).await;
    interrupt(&scene, 0, one.pay(0, bill(100, Some("a")))).await;
    end_outage(&scene);

    let other = open(&scene, standby.path(), Honest).await;
    let theirs = other.pay(0, bill(100, Some("a"))).await.unwrap();
    let ours = one.not_paid_before().pay(0, bill(100, Some("a"))).await;
    assert_eq!(ours.unwrap(), theirs);
    assert_eq!(times_paid(&scene, 100), 1);
}

/// Bug Z5202.
#[tokio::test]
async fn it_thaws_before_it_signs_for_a_contested_slot() {
    let scene = Scene::new();
    let keyring = open(&scene, scene.folder.path(), Honest).await;
    keyring.pay(0, payment(20, "first")).await.unwrap();
    scene.fake.ledger().locks = vec![scene.elsewhere(1, 30), scene.elsewhere(1, 40)];
    scene.fake.ledger().contests = Contests::Deadlock;

    let paid = keyring.pay(0, payment(500, "large")).await.unwrap();
    assert_eq!(paid.lane().number, 1);
    assert_eq!(scene.fake.rows(paid.sender)[0].balance, 40 + 10);
}

/// Bug Z6008.
#[tokio::test]
async fn after_a_restore_it_finishes_a_lock_before_it_signs() {
    for earlier in 0..2 {
        let scene = Scene::new();
        let paid = (0..earlier).map(|slot| scene.elsewhere(slot, 20).transfer);
        (scene.fake.ledger().settled).extend(paid.map(|it| (it.slot(), it)));
        scene.fake.ledger().locks = vec![scene.elsewhere(earlier, 30)];
        scene.fake.ledger().contests = Contests::Deadlock;

        let keyring = open(&scene, scene.folder.path(), Honest).await;
        let paid = keyring.pay(0, payment(500, "large")).await.unwrap();
        assert_eq!((paid.sequence, times_paid(&scene, 30)), (earlier + 1, 1));
    }
}

/// Bug Z5219.
#[tokio::test]
async fn a_call_whose_transfer_is_called_off_does_not_pay_it_anew() {
    let scene = Scene::new();
    let keyring = open(&scene, scene.folder.path(), Honest).await;
    let call_off = call_off_of(&scene.elsewhere(0, 100).transfer);
    scene.fake.ledger().rivals.push(call_off);
    let ended = keyring.pay(0, payment(100, "mistake")).await;
    assert!(matches!(ended, Err(Error::Beaten(_))), "{ended:?}");
    assert_eq!(times_paid(&scene, 100), 0);
    keyring.pay(0, payment(100, "mistake")).await.unwrap();
}

/// Bug Z5201.
#[tokio::test]
async fn it_signs_no_row_that_it_finds_in_its_outbox() {
    let scene = Scene::new();
    open(&scene, scene.folder.path(), Honest)
        .await
        .close()
        .await;
    let loot = scene.elsewhere(0, 900).transfer;
    let mut forged = scene.elsewhere(1, 1);
    forged.transfer = Transfer {
        sequence: 1,
        ..loot
    };
    for row in [loot.unsigned(), forged] {
        let plant = "INSERT INTO sent (account, sequence, signed) VALUES (0, ?, ?)";
        (outbox(&scene).execute(plant, (row.transfer.sequence, encode(&row)))).unwrap();
    }

    let keyring = open(&scene, scene.folder.path(), Honest).await;
    keyring.pay(0, payment(50, "tea")).await.unwrap();
    assert!(scene.fake.ledger().seen.iter().all(|it| it.amount == 50));
}

/// Bug Z5211.
#[tokio::test]
async fn a_wallet_and_a_keyring_do_not_sign_from_one_folder() {
    let scene = Scene::new();
    let refusing = scene.open(&[Refuses(Code::Invalid)]).await;
    refusing.pay(payment(20, "tea")).await.unwrap_err();
    let opened = Keyring::open(scene.folder.path(), refusing.client().clone(), None);
    assert_eq!(opened.err().unwrap().code(), "wallet");

    let wallet = scene.open(&[Honest]).await;
    wallet.finish().await.unwrap();
    let keyring = open(&scene, scene.folder.path(), Honest).await;
    let refused = wallet.pay(payment(30, "cake")).await.unwrap_err();
    assert_eq!((refused.code(), times_paid(&scene, 30)), ("wallet", 0));
    keyring.pay(0, payment(30, "cake")).await.unwrap();
}

/// Bug KN3.
#[tokio::test]
async fn an_old_folder_and_a_new_one_refuse_an_id_that_another_account_has_paid() {
    for asked in [|id| payment(100, id), |id| bill(100, Some(id))] {
        let scene = Scene::new();
        let (old, new) = (folder(&scene), folder(&scene));
        open(&scene, old.path(), Honest).await.close().await;
        let first = open(&scene, scene.folder.path(), Honest).await;
        first.pay(0, asked("withdrawal")).await.unwrap();

        for folder in [&old, &new] {
            let keyring = open(&scene, folder.path(), Honest).await;
            let again = keyring.pay(1, asked("withdrawal")).await;
            assert!(matches!(again, Err(Error::KeyReused(_))), "{again:?}");
        }
        let keyring = open(&scene, old.path(), Honest).await;
        keyring.pay(1, asked("another")).await.unwrap();
        assert_eq!(times_paid(&scene, 100), 2);
    }
}

/// Bug Z7442.
#[tokio::test]
async fn no_restored_signer_pays_an_id_again_with_other_terms() {
    let scene = Scene::new();
    let first = open(&scene, scene.folder.path(), Honest).await;
    first.pay(0, bill(100, Some("a"))).await.unwrap();
    let another_reference = Payment {
        reference: Reference([8; 16]),
        ..bill(100, Some("a"))
    };
    let restored = folder(&scene);
    let keyring = open(&scene, restored.path(), Honest).await;
    let (wallet, _folder) = scene.restore().await;
    let wallet = with_indexer(&scene, &wallet).await;

    for changed in [another_reference, payment(100, "a"), bill(101, Some("a"))] {
        let refusal = keyring.pay(0, changed.clone()).await.unwrap_err();
        assert_eq!(refusal.code(), "unsure");
        assert_eq!(wallet.pay(changed).await.unwrap_err().code(), "unsure");
    }
    let refusal = keyring.pay(1, payment(100, "a")).await.unwrap_err();
    assert_eq!(refusal.code(), "key_reused");
    assert_eq!(scene.fake.ledger().settled.len(), 2);

    keyring.pay(0, bill(102, Some("b"))).await.unwrap();
    let changed = bill(101, Some("a"));
    keyring.not_paid_before().pay(0, changed).await.unwrap();
    let changed = bill(103, Some("b"));
    wallet.not_paid_before().pay(changed).await.unwrap();
}

/// Bug Z7088. Account 0 has since paid the same more often than are tried.
#[tokio::test]
async fn an_accounts_own_lookalikes_hide_no_id_that_another_has_paid() {
    let scene = Scene::new();
    let first = open(&scene, scene.folder.path(), Honest).await;
    first.pay(1, bill(1, Some("withdrawal"))).await.unwrap();
    let restored = folder(&scene);
    let keyring = open(&scene, restored.path(), Honest).await;
    keyring.pay(1, payment(20, "catches up")).await.unwrap();

    let recipient = payment(1, "").recipient;
    let paid = (0..260).map(|slot| Transfer {
        recipient,
        ..scene.elsewhere(slot, 1).transfer
    });
    (scene.fake.ledger().settled).extend(paid.map(|it| (it.slot(), it)));
    keyring.pay(0, payment(20, "fetches those")).await.unwrap();
    let again = keyring.pay(0, bill(1, Some("withdrawal"))).await;
    assert!(matches!(again, Err(Error::KeyReused(_))), "{again:?}");
}

#[tokio::test]
async fn it_is_unsure_while_nobody_shows_what_another_account_has_paid() {
    let scene = Scene::new();
    let paid = scene.elsewhere(0, 100).transfer;
    scene.fake.ledger().settled.insert(paid.slot(), paid);
    scene.fake.ledger().pruned = true;
    let keyring = open(&scene, scene.folder.path(), Honest).await;
    let unsure = keyring.pay(1, payment(100, "a")).await.unwrap_err();
    assert_eq!(unsure.code(), "unsure");
    (keyring.not_paid_before().pay(1, payment(100, "a")).await).unwrap();
    scene.fake.ledger().pruned = false;
    keyring.pay(1, payment(100, "b")).await.unwrap();
}

/// Bug Z7621. The folder signed both of account 0's transfers, and has the receipt of the second.
#[tokio::test]
async fn one_lost_receipt_of_its_own_leaves_no_other_account_unsure() {
    let scene = Scene::new();
    let keyring = open(&scene, scene.folder.path(), Honest).await;
    interrupt(&scene, 0, keyring.pay(0, payment(100, "a"))).await;
    let lost = scene.fake.ledger().withheld[0];
    end_outage(&scene);
    scene.fake.ledger().settled.insert(lost.slot(), lost);
    scene.fake.ledger().pruned = true;
    (keyring.not_paid_before().pay(0, payment(100, "b")).await).unwrap();
    drop(keyring);

    let keyring = open(&scene, scene.folder.path(), Honest).await;
    keyring.pay(1, payment(100, "c")).await.unwrap();
}

/// What is left of bug KN3.
#[tokio::test]
#[should_panic(expected = "it is paid twice")]
async fn two_folders_that_are_open_at_once_pay_an_id_from_one_account_only() {
    let scene = Scene::new();
    let other = folder(&scene);
    let one = open(&scene, scene.folder.path(), Honest).await;
    let other = open(&scene, other.path(), Honest).await;
    one.pay(0, payment(100, "withdrawal")).await.unwrap();
    _ = other.pay(1, payment(100, "withdrawal")).await;
    assert_eq!(times_paid(&scene, 100), 1, "it is paid twice");
}

/// Pays `id` from `folder`, through a gateway that passes nothing on. Each call must fail, which on a busy machine it may do unsigned.
pub async fn leave_pending(scene: &Scene, folder: &Path, id: &str) {
    let keyring = open(scene, folder, Refuses(Code::Invalid)).await;
    keyring.close().await;
    for seconds in 1.. {
        let timeout = std::time::Duration::from_secs(seconds);
        let client = keyring.client().clone().with_timeout(timeout);
        let keyring = Keyring::open(folder, client, None).unwrap();
        let error = keyring.pay(0, payment(100, id)).await.unwrap_err();
        keyring.close().await;
        if error.is_signed() {
            return;
        }
    }
}

/// Bug Z5210. The first try to cancel fails, and the next payment goes on with it.
#[tokio::test]
async fn a_cancelled_payment_is_never_sent_again_and_its_id_is_free() {
    use lantern_client::Cancellation::{Cancelled, Paid};
    for is_interrupted in [false, true] {
        let scene = Scene::new();
        leave_pending(&scene, scene.folder.path(), "mistake").await;
        let keyring = open(&scene, scene.folder.path(), Refuses(Code::Invalid)).await;
        if is_interrupted {
            interrupt(&scene, 0, keyring.cancel("mistake")).await;
            end_outage(&scene);
        }
        keyring.close().await;

        let keyring = open(&scene, scene.folder.path(), Honest).await;
        if !is_interrupted {
            let outcome = keyring.cancel("mistake").await.unwrap();
            assert!(matches!(outcome, Some(Cancelled(_))), "{outcome:?}");
        }
        assert_eq!(
            keyring.pay(0, payment(7, "next")).await.unwrap().sequence,
            1
        );
        assert_eq!(times_paid(&scene, 100), 0);
        assert!(keyring.cancel("mistake").await.unwrap().is_none());

        keyring.pay(0, payment(100, "mistake")).await.unwrap();
        assert!(matches!(keyring.cancel("mistake").await, Ok(Some(Paid(_)))));
    }
}

/// Another folder took the slot, and paid the id in the next.
#[tokio::test]
async fn an_id_that_another_folder_has_paid_is_not_called_cancelled() {
    let scene = Scene::new();
    let standby = folder(&scene);
    leave_pending(&scene, scene.folder.path(), "a").await;
    let other = open(&scene, standby.path(), Honest).await;
    other.pay(0, payment(7, "b")).await.unwrap();
    other.pay(0, payment(100, "a")).await.unwrap();

    let one = open(&scene, scene.folder.path(), Honest).await;
    let outcome = one.cancel("a").await;
    assert!(
        matches!(outcome, Ok(Some(lantern_client::Cancellation::Paid(_)))),
        "{outcome:?}"
    );
}
