//! Paying with no read after the tap, and what a gateway gains by a false glance.

use crate::{
    fake::{Contests, FUNDS, Fake, Manner, key},
    wallet::Scene,
};
use lantern_client::{Error, Payment, PaymentLink, Wallet};
use lantern_protocol::{Reference, Transfer};
use std::time::Duration;
use tempfile::TempDir;

/// A folder with the key of a scene.
struct Device(Fake, TempDir);

impl Device {
    /// One that has paid order 1 on a new network, and one that has only been restored.
    async fn pair() -> (Fake, Self, Self) {
        Self::pair_in(Scene::new()).await
    }

    async fn pair_in(scene: Scene) -> (Fake, Self, Self) {
        let laptop = Self(scene.fake.clone(), scene.restore().await.1);
        let phone = Self(scene.fake.clone(), scene.folder);
        phone.pay(order(1)).await.unwrap();
        (scene.fake, phone, laptop)
    }

    async fn open(&self) -> Wallet {
        let client = self.0.client(&[Manner::Honest]).await;
        let client = client.with_hedge(Duration::from_secs(5));
        let client = client.with_indexers(&[self.0.indexer().await]).unwrap();
        Wallet::open(self.1.path(), client).unwrap()
    }

    /// Opens it anew, and pays. Also says how many reads that made.
    async fn pay(&self, payment: Payment) -> Result<(Transfer, usize), Error> {
        pay_from(&self.0, &self.open().await, payment).await
    }
}

async fn pay_from(fake: &Fake, from: &Wallet, it: Payment) -> Result<(Transfer, usize), Error> {
    let before = fake.ledger().queries.len();
    let paid = *from.pay(it).await?.transfer();
    Ok((paid, fake.ledger().queries.len() - before))
}

fn order(number: u8) -> Payment {
    let link = PaymentLink {
        recipient: key(8).address(),
        amount: Some(10 + u64::from(number)),
        reference: Some(Reference([number; 16])),
        ..PaymentLink::default()
    };
    Payment {
        recipient: link.recipient,
        amount: link.amount.unwrap(),
        reference: link.reference.unwrap(),
        key: link.order_key(),
    }
}

fn plain(amount: u64) -> Payment {
    Payment {
        recipient: key(8).address(),
        amount,
        ..Payment::default()
    }
}

fn amounts(fake: &Fake) -> Vec<u64> {
    (fake.ledger().settled.values().map(|it| it.amount)).collect()
}

#[tokio::test]
async fn a_wallet_that_is_opened_anew_pays_with_no_read_unless_the_payment_has_a_key() {
    let (fake, phone, _) = Device::pair().await;
    let named = Payment {
        key: Some("rent".into()),
        ..plain(30)
    };
    for (payment, reads) in [
        (order(2), 1),
        (plain(20), 0),
        (named.stamped(fake.sender), 1),
    ] {
        assert_eq!(phone.pay(payment).await.unwrap().1, reads);
    }
    assert_eq!(amounts(&fake), [11, 12, 20, 30]);
}

/// Bug Z7320.
#[tokio::test]
async fn an_orders_one_read_is_a_quiet_one_while_the_last_read_covers_it() {
    let (fake, phone, _) = Device::pair().await;
    assert_eq!(phone.pay(order(2)).await.unwrap().1, 1);
    assert_eq!(fake.ledger().quiet, 1);

    give(&fake, 500);
    let dear = Payment {
        amount: FUNDS,
        key: Some("dear".into()),
        ..plain(0)
    };
    assert_eq!(phone.pay(dear.stamped(fake.sender)).await.unwrap().1, 1);
    assert_eq!(fake.ledger().quiet, 1);
}

#[tokio::test]
async fn an_old_proof_of_a_quiet_read_hides_no_payment_of_another_device() {
    let (fake, phone, laptop) = Device::pair().await;
    let wallet = phone.open().await;
    let small = Payment {
        recipient: crate::fake::unopened(),
        amount: 1,
        key: Some("small".into()),
        ..plain(0)
    };
    wallet.pay(small.stamped(fake.sender)).await.unwrap_err();
    let old = fake.ledger().last_quiet.clone();
    assert!(old.is_some());

    let paid = laptop.pay(order(2)).await.unwrap().0;
    fake.ledger().false_quiet = old;
    assert_eq!(phone.pay(order(2)).await.unwrap().0, paid);
    assert_eq!(phone.pay(order(3)).await.unwrap().0.sequence, 2);
    assert_eq!(fake.ledger().seen.len(), 3, "no rival was signed");
}

/// The last read covers each, and only a later credit covers both.
#[tokio::test]
async fn two_payments_at_once_are_not_refused_for_an_old_balance() {
    let (fake, phone, _) = Device::pair().await;
    give(&fake, 500);
    let wallet = phone.open().await;
    let pay = |key: &str| {
        wallet.pay(
            Payment {
                key: Some(key.into()),
                ..plain(600)
            }
            .stamped(fake.sender),
        )
    };
    tokio::try_join!(pay("one"), pay("other")).unwrap();
}

fn give(fake: &Fake, amount: u64) {
    let gift = Transfer {
        sender: key(9).address(),
        sequence: 0,
        recipient: fake.sender,
        amount,
        reference: Reference::default(),
    };
    fake.ledger().settled.insert(gift.slot(), gift);
}

#[tokio::test]
async fn it_reads_if_the_last_read_does_not_cover_the_sum() {
    let (fake, phone, _) = Device::pair().await;
    let short = phone.pay(plain(FUNDS)).await;
    assert!(matches!(short, Err(Error::InsufficientFunds { .. })));

    give(&fake, 500);
    assert_eq!(phone.pay(plain(FUNDS)).await.unwrap().1, 1);
    assert_eq!(phone.pay(plain(400)).await.unwrap().1, 0);
}

#[tokio::test]
async fn with_no_quorum_it_signs_nothing() {
    let (fake, phone, _) = Device::pair().await;
    fake.ledger().reads_left = Some(0);
    let client = fake.client(&[Manner::Honest]).await;
    let client = client.with_timeout(Duration::from_millis(300));
    let wallet = Wallet::open(phone.1.path(), client).unwrap();
    let unpaid = wallet.pay(plain(20)).await;
    assert!(matches!(unpaid, Err(Error::Unanswered(_))));
    assert_eq!(wallet.sent(9).await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_glance_shows_another_devices_payment_and_both_go_on_reading() {
    let (fake, phone, laptop) = Device::pair().await;
    for (device, number) in [(&laptop, 2), (&laptop, 3), (&phone, 4), (&phone, 5)] {
        assert!(device.pay(plain(10 + number)).await.unwrap().1 > 0);
    }
    assert_eq!(fake.ledger().seen.len(), 5, "no rival was signed");
}

#[tokio::test]
async fn a_read_that_is_made_ahead_serves_one_payment() {
    let (fake, _phone, laptop) = Device::pair().await;
    let wallet = laptop.open().await;
    wallet.prepare().await.unwrap();
    assert_eq!(pay_from(&fake, &wallet, plain(20)).await.unwrap().1, 0);
    assert_eq!(pay_from(&fake, &wallet, plain(20)).await.unwrap().1, 1);
}

#[tokio::test]
async fn after_a_false_glance_a_payment_is_beaten_though_the_other_looks_the_same() {
    let (fake, phone, laptop) = Device::pair().await;
    laptop.pay(plain(20)).await.unwrap();
    fake.ledger().false_glance = Some(1);
    assert!(matches!(phone.pay(plain(20)).await, Err(Error::Beaten(_))));
    assert_eq!(amounts(&fake), [11, 20]);
}

#[tokio::test]
async fn after_a_false_glance_a_slot_with_no_receipt_is_not_called_paid() {
    let (fake, phone, laptop) = Device::pair().await;
    laptop.pay(plain(20)).await.unwrap();
    {
        let mut ledger = fake.ledger();
        (ledger.false_glance, ledger.pruned, ledger.forgets_votes) = (Some(1), true, true);
    }
    let client = fake.client(&[Manner::Honest]).await;
    let client = client.with_timeout(Duration::from_secs(3));
    let wallet = Wallet::open(phone.1.path(), client.with_hedge(Duration::from_secs(1)));
    assert!(wallet.unwrap().pay(plain(20)).await.is_err());
    assert_eq!(amounts(&fake), [11, 20]);
}

/// Here the same bytes may be last month's payment, so no glance stands for the read.
#[tokio::test]
async fn a_reference_that_is_used_again_does_not_take_another_devices_receipt() {
    for key in [None, Some("february".to_owned())] {
        let (fake, phone, laptop) = Device::pair().await;
        let rent = |key| Payment { key, ..order(2) };
        laptop.pay(rent(None)).await.unwrap();
        fake.ledger().false_glance = Some(1);
        let doubt = phone.pay(rent(key)).await;
        assert!(matches!(doubt, Err(Error::LooksPaid { .. })), "{doubt:?}");
    }
}

/// Bug Z4620. Nobody lies here, and the laptop's payment has ended before the phone's begins.
#[tokio::test]
async fn nor_does_it_after_a_read_that_was_made_ahead() {
    let (_, phone, laptop) = Device::pair().await;
    let rent = |month: &str| Payment {
        key: Some(month.into()),
        ..order(2)
    };
    let wallet = phone.open().await;
    wallet.prepare().await.unwrap();
    laptop.pay(rent("january")).await.unwrap();
    let doubt = wallet.pay(rent("february")).await.map(|it| *it.transfer());
    assert!(matches!(doubt, Err(Error::LooksPaid { .. })), "{doubt:?}");
}

/// Bug Z4620. A named row of a list in order gets no nonce, so it may have the bytes of another row.
#[tokio::test]
async fn nor_does_a_row_that_is_signed_with_no_nonce() {
    let (fake, phone, laptop) = Device::pair().await;
    let row = |number: &str| Payment {
        key: Some(number.into()),
        ..plain(20)
    };
    let first = laptop.open().await.in_order().pay(row("january/1")).await;
    fake.ledger().false_glance = Some(1);
    let second = phone.open().await.in_order().pay(row("february/1")).await;
    let second = second.ok().map(|it| *it.transfer());
    assert_ne!(second, Some(*first.unwrap().transfer()));
}

/// Bug Z4621.
#[tokio::test]
async fn after_a_false_glance_a_closed_lane_does_not_pay_an_id_again() {
    closed_lane_does_not_pay_an_id_again(false).await;
}

/// Bug Z6009.
#[tokio::test]
async fn after_a_read_that_was_made_ahead_a_closed_lane_does_not_pay_an_id_again() {
    closed_lane_does_not_pay_an_id_again(true).await;
}

/// The laptop leaves a lane that still holds money, and gives a true word that the rent was not paid.
async fn closed_lane_does_not_pay_an_id_again(reads_ahead: bool) {
    let scene = Scene::new();
    let rival = scene.elsewhere(1, 30);
    let (fake, phone, laptop) = Device::pair_in(scene).await;
    let rent = Payment {
        key: Some("rent".into()),
        ..plain(20)
    };
    let (rent, phone) = (rent.stamped(fake.sender), phone.open().await);
    if reads_ahead {
        phone.prepare().await.unwrap();
    }
    let wallet = laptop.open().await;
    wallet.sign(&[order(15)]).await.unwrap();
    {
        let mut ledger = fake.ledger();
        (ledger.locks, ledger.contests) = (vec![rival], Contests::Deadlock);
    }
    let held = wallet.pay(order(15)).await;
    assert_eq!(wallet.held().await.unwrap().len(), 1, "{held:?}");
    let warned = wallet.pay(rent.clone()).await;
    assert!(matches!(warned, Err(Error::MayBeHeld(1))), "{warned:?}");
    wallet.not_paid_before().pay(rent.clone()).await.unwrap();

    // The few validators that hold the rivals are left out of the next quorum.
    {
        let mut ledger = fake.ledger();
        (ledger.locks, ledger.false_glance) = (Vec::new(), Some(1));
    }
    _ = phone.pay(rent).await;
    let times = amounts(&fake).into_iter().filter(|it| *it == 20).count();
    assert_eq!(times, 1, "the rent was paid twice");
}

/// Bug Z7321.
#[tokio::test]
async fn an_id_that_is_signed_during_its_own_check_is_not_taken_for_another_spelling() {
    use futures_util::{FutureExt as _, future::maybe_done};
    let (_, phone, _) = Device::pair().await;
    let (wallet, key) = (phone.open().await, Some("rent".into()));
    let rent = [Payment { key, ..plain(20) }.stamped(wallet.address())];
    let mut check = Box::pin(maybe_done(wallet.check_spelling(&rent[0])));
    check.as_mut().now_or_never();
    wallet.sign(&rent).await.unwrap();
    check.as_mut().await;
    check.as_mut().take_output().unwrap().unwrap();
}
