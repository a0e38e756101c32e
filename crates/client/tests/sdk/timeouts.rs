//! A call's requests share its timeout, and one honest gateway is still enough.

use crate::{
    fake::{Manner::*, RESERVE},
    wallet::{Scene, payment},
};
use lantern_client::{Error, Wallet};
use std::time::Duration;
use tokio::time::Instant;

const NEVER: Duration = Duration::from_secs(600);

#[tokio::test]
async fn seven_silent_gateways_leave_a_new_wallet_time_to_pay() {
    let scene = Scene::new();
    let manners = [
        Silent, Silent, Silent, Silent, Silent, Silent, Silent, Honest,
    ];
    let client = scene.fake.client(&manners).await;
    let client = client.with_hedge(NEVER).with_copy_after(NEVER);
    let wallet = Wallet::open(scene.folder.path(), client).unwrap();
    let began = Instant::now();
    wallet.pay(payment(100, "a")).await.unwrap();
    assert!(began.elapsed() < wallet.client().timeout());
}

#[tokio::test]
async fn a_call_whose_time_is_up_says_truly_whether_it_has_signed() {
    let scene = Scene::new();
    let wallet = scene.open(&[Honest]).await;
    wallet.sign(&[payment(1, "old")]).await.unwrap();
    let silent = scene.open(&[Silent]).await;
    let began = Instant::now();
    let late = silent.since(began - silent.client().timeout(), 1);

    assert!(matches!(
        late.pay(payment(1, "old")).await,
        Err(Error::Pending(_))
    ));
    assert!(matches!(
        late.pay(payment(2, "new")).await,
        Err(Error::Unanswered(_))
    ));
    assert!(late.pay_all(&[payment(2, "new")], drop).await.is_err());
    assert!(late.buy_depth(17, RESERVE).await.is_err() && late.finish().await.is_err());
    assert!(began.elapsed() < silent.client().timeout());
    assert_eq!(wallet.sent(9).await.unwrap().len(), 1);
}
