//! Leaving a stolen key, while the thief pays too.

use crate::fake::{FUNDS, Fake, Manner::Honest, RESERVE, key, unopened};
use lantern_client::{Error, KeyFile, Phrase, Wallet};
use lantern_protocol::{Address, Transfer};

fn transfer(sender: Address, sequence: u64, recipient: Address, amount: u64) -> Transfer {
    Transfer {
        sender,
        sequence,
        recipient,
        amount,
        reference: Default::default(),
    }
}

async fn wallet(fake: &Fake) -> (Wallet, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    KeyFile::create(folder.path(), &Phrase::generate(), 0, None).unwrap();
    let wallet = Wallet::open(folder.path(), fake.client(&[Honest]).await);
    (wallet.unwrap(), folder)
}

#[tokio::test]
async fn a_move_that_a_thief_beats_takes_the_rest_and_a_sweep_what_comes_later() {
    let fake = Fake::new();
    let ((wallet, _folder), to) = (wallet(&fake).await, key(9).address());
    let old = wallet.address();
    assert!(matches!(wallet.move_all(old).await, Err(Error::SameKey)));
    let stake = wallet.move_all(old.stake_address()).await;
    assert!(matches!(stake, Err(Error::Unspendable(_))));

    let theft = transfer(old, 0, key(8).address(), 400);
    fake.ledger().rivals.push(theft);
    let moved = wallet.move_all(to).await.unwrap();
    assert_eq!((moved.amount(), moved.left), (FUNDS - RESERVE - 400, 0));
    assert_eq!(wallet.move_all(to).await.unwrap().amount(), 0);

    let refund = transfer(key(8).address(), 0, old, 7);
    let arrive = async {
        fake.after_requests(1).await;
        fake.ledger().settled.insert(refund.slot(), refund);
    };
    assert_eq!(
        tokio::join!(wallet.sweep(to), arrive).0.unwrap().amount(),
        7
    );
}

#[tokio::test]
async fn too_little_to_open_the_new_account_is_reported_as_left() {
    let fake = Fake::new();
    let (wallet, _folder) = wallet(&fake).await;
    let theft = transfer(wallet.address(), 0, key(8).address(), FUNDS - RESERVE - 3);
    fake.ledger().settled.insert(theft.slot(), theft);
    let moved = wallet.move_all(unopened()).await.unwrap();
    assert_eq!((moved.amount(), moved.left), (0, 3));
}

/// Bug Z4821. A thief who pays in a loop has signed again by the time that any read ends.
#[tokio::test]
async fn a_move_that_is_beaten_is_signed_again_with_no_read() {
    let fake = Fake::new();
    let ((wallet, _folder), to) = (wallet(&fake).await, key(9).address());
    let thefts = (0..3).map(|slot| transfer(wallet.address(), slot, key(8).address(), 20));
    fake.ledger().rivals.extend(thefts);
    fake.ledger().reads_end_with_rivals = true;
    let moved = wallet.move_all(to).await.unwrap();
    assert_eq!((moved.amount(), moved.left), (FUNDS - RESERVE - 60, 0));

    // Its books are right afterwards.
    let refund = transfer(key(8).address(), 0, wallet.address(), 7);
    fake.ledger().settled.insert(refund.slot(), refund);
    fake.ledger().reads_left = None;
    assert_eq!(wallet.move_all(to).await.unwrap().amount(), 7);
}

/// Bug Z5214.
#[tokio::test]
async fn a_thief_who_pays_the_account_itself_makes_a_move_leave_nothing() {
    let fake = Fake::new();
    let ((wallet, _folder), to) = (wallet(&fake).await, key(9).address());
    let round_trip = transfer(wallet.address(), 0, wallet.address(), 400);
    fake.ledger().rivals.push(round_trip);
    let moved = wallet.move_all(to).await.unwrap();
    assert_eq!((moved.amount(), moved.left), (FUNDS - RESERVE, 0));
}
