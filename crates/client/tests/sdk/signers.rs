//! Outside signers that fail after signing, lie, or answer late.

use crate::{
    fake::Manner::*,
    wallet::{Scene, payment},
};
use lantern_client::{Cancellation, Error, KeyFile, OutsideSigner, SignerError, Thaw, Wallet};
use lantern_protocol::{Address, SecretKey, Transfer, Verify as _, decode, encode};
use std::{
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};

enum Fault {
    Fails,
    Lies,
    Waits(mpsc::Receiver<()>),
    WaitsWithSpare(mpsc::Receiver<()>),
}

/// The sequence and the amount of all that a signer was asked to sign.
type Asked = Arc<Mutex<Vec<(u64, u64)>>>;

struct Device {
    key: Arc<SecretKey>,
    once: Option<Fault>,
    asked: Asked,
}

impl OutsideSigner for Device {
    fn address(&self) -> Address {
        self.key.address()
    }

    fn sign(&mut self, bytes: &[u8]) -> Result<[u8; 64], SignerError> {
        let (domain, message) = bytes[1..].split_at(bytes[0].into());
        if domain == b"lantern/transfer" {
            let it: Transfer = decode(&message[32..]).unwrap();
            self.asked.lock().unwrap().push((it.sequence, it.amount));
        }
        match self.once.take_if(|_| domain == b"lantern/transfer") {
            Some(Fault::Fails) => return Err("unplugged".into()),
            Some(Fault::Lies) => return Ok(self.key.sign("other", message).0),
            Some(Fault::Waits(release) | Fault::WaitsWithSpare(release)) => _ = release.recv(),
            None => {}
        }
        Ok(self.key.sign(str::from_utf8(domain)?, message).0)
    }

    fn spare(&self) -> Option<Box<dyn OutsideSigner>> {
        let (key, once, asked) = (self.key.clone(), None, self.asked.clone());
        matches!(self.once, Some(Fault::WaitsWithSpare(_)))
            .then(|| Box::new(Self { key, once, asked }) as _)
    }
}

fn key(scene: &Scene) -> Arc<SecretKey> {
    KeyFile::load(scene.folder.path())
        .unwrap()
        .key("")
        .unwrap()
        .into()
}

/// Opens a folder that has only the address of the scene's key.
async fn open(scene: &Scene, asked: &Asked, once: Option<Fault>) -> Wallet {
    let (folder, key) = (scene.folder.path().join("outside"), key(scene));
    if !folder.exists() {
        KeyFile::create_outside(&folder, key.address()).unwrap();
    }
    let wallet = Wallet::open(&folder, scene.fake.client(&[Honest]).await).unwrap();
    let asked = asked.clone();
    wallet.with_signer(Device { key, once, asked }).unwrap()
}

#[tokio::test]
async fn a_slot_stays_taken_when_its_signer_fails_or_lies_even_across_a_restart() {
    for (fault, words) in [(Fault::Fails, "unplugged"), (Fault::Lies, "is wrong")] {
        let (scene, asked) = (Scene::new(), Asked::default());
        let wallet = open(&scene, &asked, Some(fault)).await;
        let error = wallet.pay(payment(100, "tea")).await.unwrap_err();
        assert!(
            error.code() == "pending" && error.to_string().contains(words),
            "{error}"
        );
        assert!(scene.fake.ledger().seen.is_empty());

        let wallet = open(&scene, &asked, None).await;
        wallet.pay(payment(200, "rent")).await.unwrap();
        assert_eq!(*asked.lock().unwrap(), [(0, 100), (0, 100), (1, 200)]);
    }
}

#[tokio::test]
async fn a_late_signature_holds_up_no_call_and_is_used_by_the_next() {
    let (scene, asked) = (Scene::new(), Asked::default());
    let first = open(&scene, &asked, Some(Fault::Fails)).await;
    first.sign(&[payment(100, "tea")]).await.unwrap_err();

    let (release, wait) = mpsc::channel();
    let wallet = open(&scene, &asked, Some(Fault::Waits(wait))).await;
    let spent = wallet.client().timeout() - Duration::from_millis(50);
    let hurried = wallet.since(tokio::time::Instant::now() - spent, 1);
    let stored = wallet.find("tea").await.unwrap().unwrap().signed;
    let late = hurried.fill_signatures(&[stored]).await;
    assert!(matches!(late, Err(Error::Pending(_))));

    release.send(()).unwrap();
    let signed = wallet.sign(&[payment(100, "tea")]).await.unwrap();
    signed.verify(&scene.fake.network).unwrap();
    wallet.finish().await.unwrap();
    assert_eq!(*asked.lock().unwrap(), [(0, 100), (0, 100)]);
}

#[tokio::test]
async fn a_signer_calls_off_what_it_failed_to_sign_and_opens_one_lane() {
    let (scene, asked) = (Scene::new(), Asked::default());
    let wallet = open(&scene, &asked, Some(Fault::Fails)).await;
    wallet.pay(payment(100, "tea")).await.unwrap_err();
    assert!(matches!(
        wallet.cancel(0).await,
        Ok(Cancellation::Cancelled(_))
    ));

    let wallet = open(&scene, &asked, Some(Fault::Fails)).await;
    let wish = Thaw {
        after_lost_device: true,
        again: false,
    };
    wallet.thaw(wish).await.unwrap_err();
    wallet.thaw(wish).await.unwrap();
    assert_eq!(wallet.lane(), 1);
}

#[tokio::test]
async fn a_key_gives_the_same_secret_from_outside_and_another_key_is_refused() {
    let (scene, asked) = (Scene::new(), Asked::default());
    let (inside, outside) = (
        scene.open(&[Honest]).await,
        open(&scene, &asked, None).await,
    );
    assert_eq!(
        inside.secret_for("salt").await.unwrap(),
        outside.secret_for("salt").await.unwrap()
    );

    let (key, once) = (crate::fake::key(77).into(), None);
    assert!(matches!(
        outside.with_signer(Device { key, once, asked }),
        Err(Error::Signer(_))
    ));
}

/// Gives right signatures on one message, which were made with different nonces.
struct Varying(Vec<&'static str>);

impl OutsideSigner for Varying {
    fn address(&self) -> Address {
        crate::fake::key(77).address()
    }

    fn sign(&mut self, _: &[u8]) -> Result<[u8; 64], SignerError> {
        Ok(self.0.remove(0).parse::<lantern_protocol::Signature>()?.0)
    }
}

#[tokio::test]
async fn no_secret_is_made_from_signatures_that_vary() {
    let signer = Varying(vec![
        "c9a3f86aae465f0e56513864510f3997561fa2c9e85ea21dc2292309f3cd6022fe92e728fc53892ee11b396ebfdebcb47f39fb612a8f33ee62ce2e87a4b2c50b",
        "d4b4f5784868c3020403246717ec169ff79e26608ea126a1ab69ee77d1b167123c73ee5a37866eb46c88ff0c0b8f654f97aac4a04cb69b28e1f2ac5a7bef8b01",
    ]);
    let (scene, folder) = (Scene::new(), tempfile::tempdir().unwrap());
    KeyFile::create_outside(folder.path(), signer.address()).unwrap();
    let wallet = Wallet::open(folder.path(), scene.fake.client(&[Honest]).await).unwrap();
    let secret = wallet.with_signer(signer).unwrap().secret_for("salt").await;
    assert!(matches!(secret, Err(Error::Unrepeatable)), "{secret:?}");
}

/// Bug Z665. No passphrase guards the outbox, so anyone who can alter the folder, or a backup, can add such a row.
#[tokio::test]
async fn a_key_at_hand_signs_no_row_that_it_finds_blank() {
    let scene = Scene::new();
    let forger = Device {
        key: key(&scene),
        once: Some(Fault::Fails),
        asked: Asked::default(),
    };
    let locked = Wallet::open(scene.folder.path(), scene.fake.client(&[Honest]).await);
    let planting = locked.unwrap().with_signer(forger).unwrap();
    planting.pay(payment(100, "loot")).await.unwrap_err();

    let wallet = scene.open(&[Honest]).await;
    let outcome = wallet.finish().await;
    assert!(scene.fake.ledger().seen.is_empty());
    assert!(matches!(outcome, Err(Error::Pending(_))), "{outcome:?}");
    assert!(matches!(
        wallet.cancel(0).await,
        Ok(Cancellation::Cancelled(_))
    ));
    wallet.pay(payment(200, "rent")).await.unwrap();
}

/// Bug F28.
#[tokio::test]
async fn a_signer_is_not_asked_for_a_row_that_was_changed_in_the_outbox() {
    let (scene, asked) = (Scene::new(), Asked::default());
    let wallet = open(&scene, &asked, Some(Fault::Fails)).await;
    wallet.pay(payment(100, "tea")).await.unwrap_err();
    let mut row = wallet.pending(1).await.unwrap()[0].signed;
    row.transfer.amount = 500;
    let outbox = outbox(&wallet);
    (outbox.execute(
        "UPDATE sent SET signed = ?",
        [lantern_protocol::encode(&row)],
    ))
    .unwrap();

    let wallet = open(&scene, &asked, None).await;
    assert_eq!(wallet.finish().await.unwrap_err().code(), "pending");
    wallet.pay(payment(200, "rent")).await.unwrap_err();
    wallet.pay(payment(100, "tea")).await.unwrap_err();
    assert_eq!(*asked.lock().unwrap(), [(0, 100)]);

    // A row from a release that sealed none is finished like this.
    outbox.execute("DELETE FROM seals", []).unwrap();
    wallet.finish().await.unwrap_err();
    wallet.pay(payment(500, "tea")).await.unwrap();
}

/// Bug U44.
#[tokio::test]
async fn a_spare_takes_over_from_a_signer_that_hangs() {
    sign_after_a_hang(Fault::WaitsWithSpare).await;
}

/// What is left of bug U44.
#[tokio::test]
#[should_panic(expected = "it signs nothing more")]
async fn a_signer_that_hangs_once_is_asked_again() {
    sign_after_a_hang(Fault::Waits).await;
}

async fn sign_after_a_hang(hang: fn(mpsc::Receiver<()>) -> Fault) {
    let (scene, (_never, wait)) = (Scene::new(), mpsc::channel());
    let wallet = open(&scene, &Asked::default(), Some(hang(wait))).await;
    let rows = [scene.elsewhere(0, 100).transfer.unsigned()];
    let spent = wallet.client().timeout() - Duration::from_secs(1);
    let hurried = || wallet.since(tokio::time::Instant::now() - spent, 1);
    for _ in 0..2 {
        hurried().fill_signatures(&rows).await.unwrap_err();
    }
    (wallet.fill_signatures(&rows).await).expect("it signs nothing more");
}

/// A folder in which a release that sealed nothing has left the payment `tea` pending.
async fn upgraded(scene: &Scene, is_paid: bool) -> Wallet {
    let old = open(scene, &Asked::default(), None).await;
    let signed = old.sign(&[payment(100, "tea")]).await.unwrap();
    if is_paid {
        old.client().pay(&signed[0]).await.unwrap();
    }
    outbox(&old).execute("DELETE FROM seals", []).unwrap();
    open(scene, &Asked::default(), None).await
}

fn outbox(wallet: &Wallet) -> rusqlite::Connection {
    let name = format!("outbox-{}.sqlite", wallet.client().network().id());
    rusqlite::Connection::open(wallet.folder().join(name)).unwrap()
}

/// Bug Z1659.
#[tokio::test]
async fn a_list_that_an_earlier_release_left_part_way_is_resumed() {
    for reviews in [false, true] {
        let scene = Scene::new();
        let wallet = upgraded(&scene, false).await;
        let rows = [payment(100, "tea"), payment(200, "rent")];
        if reviews {
            assert_eq!(wallet.review(&rows).await.unwrap().unsigned, 1);
        }
        wallet.pay_all(&rows, drop).await.unwrap();
        assert_eq!(scene.fake.ledger().settled.len(), 2);
    }
}

/// Bug Z1661.
#[tokio::test]
async fn a_row_with_no_seal_stops_new_payments_only_until_its_slot_is_decided() {
    for is_paid in [true, false] {
        let scene = Scene::new();
        let wallet = upgraded(&scene, is_paid).await;
        let mut next = payment(200, "");
        next.key = None;
        if !is_paid {
            let refused = wallet.pay(next.clone()).await.unwrap_err();
            assert_eq!(refused.code(), "unasked");
            assert_eq!(wallet.pending(9).await.unwrap().len(), 1);
            wallet.cancel(0).await.unwrap();
        }
        assert_eq!(wallet.pay(next).await.unwrap().transfer().sequence, 1);
        let outcome = wallet.cancel(0).await.unwrap();
        assert_eq!(matches!(outcome, Cancellation::Paid(_)), is_paid);
    }
}

/// Bug Z5216. Two such rows for one slot would let a gateway split the votes, and so hold the larger.
#[tokio::test]
async fn a_signer_is_not_asked_for_a_planted_payment_to_itself() {
    let plants = [
        "INSERT INTO sent (sequence, signed) SELECT 0, ?2 WHERE ?1 NOTNULL",
        "INSERT INTO known VALUES (?1, 0, ?2)",
    ];
    for plant in plants {
        let (scene, asked) = (Scene::new(), Asked::default());
        let wallet = open(&scene, &asked, None).await;
        let mut row = scene.elsewhere(0, 900).transfer.unsigned();
        row.transfer.recipient = row.transfer.sender;
        let values = [encode(&row.transfer), encode(&row)];
        outbox(&wallet).execute(plant, values).unwrap();
        _ = wallet.finish().await;
        assert_eq!(*asked.lock().unwrap(), []);
    }
}

#[tokio::test]
async fn an_opening_whose_signer_failed_is_finished_after_a_restart() {
    let (scene, asked) = (Scene::new(), Asked::default());
    let wish = Thaw {
        after_lost_device: true,
        again: false,
    };
    (open(&scene, &asked, Some(Fault::Fails))
        .await
        .thaw(wish)
        .await)
        .unwrap_err();
    let wallet = open(&scene, &asked, None).await;
    wallet.finish().await.unwrap();
    assert_eq!(wallet.lane(), 1);
}
