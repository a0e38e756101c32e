//! The merchant service as a real process, killed under load. Asserts nothing about speed.

mod common;

use common::{alone, assert_clean, succeed};
use tempfile::tempdir;

#[test]
fn no_invoice_is_lost_or_paid_twice_across_kills() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let line = "merchant --validators 4 --wallets 1000 --rate 200 --seconds 4 --kills 3 --down-ms 300 --out out";
    let result = succeed(folder.path(), line);
    assert_clean(&result, 800);
    assert_eq!(result["paid"], 800);
}

#[test]
fn no_withdrawal_is_lost_or_paid_twice_across_kills_and_a_restore() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let line = "treasury --validators 4 --wallets 100 --rate 200 --seconds 4 --out out \
        --at 0.5:kill --at 1:back-up --at 2:kill --at 3:restore";
    assert_clean(&succeed(folder.path(), line), 800);
}

#[test]
fn every_subscriber_verifies_its_payments_and_the_balances_add_up() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let line = "subscribers --validators 4 --wallets 2000 --subscribers 20 --accounts 3 --shards 2 \
        --rate 40 --seconds 1 --lead 0 --balances --out out";
    let result = succeed(folder.path(), line);
    assert_eq!((&result["due"], &result["unseen"]), (&40.into(), &0.into()));
}

#[test]
fn a_keyring_pays_once_and_sees_each_deposit_once_across_a_kill_that_restores_it() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let line = "keyring --wallets 100 --accounts 300 --rate 200 --seconds 3 --restore --out out";
    let result = succeed(folder.path(), line);
    assert_eq!(result["violations"], serde_json::json!([]));
    assert_eq!(result["confirmed"], 600);
}
