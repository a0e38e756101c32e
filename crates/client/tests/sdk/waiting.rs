//! One dead or hostile gateway holds nobody up.

use crate::{
    client::signed,
    fake::{Fake, Manner::*},
    wallet::{Scene, payment},
};
use lantern_client::{Error, Keyring};
use lantern_protocol::api::Code;
use std::time::Duration;
use tokio::time::timeout;

const NEVER: Duration = Duration::from_secs(3_600);

/// It must end before a silent request is given up, at 35 s.
async fn soon<T>(work: impl Future<Output = T>) -> T {
    timeout(NEVER / 120, work).await.expect("it is held up")
}

/// Bug Z5004.
#[tokio::test]
async fn a_run_learns_that_it_was_beaten_beside_a_dead_gateway() {
    for beaten in [0, 1] {
        let fake = Fake::new();
        let rival = signed(&fake, beaten, 9).transfer;
        let settled = [signed(&fake, 0, 1).transfer, rival];
        (fake.ledger().settled).extend(settled.map(|it| (it.slot(), it)));
        let client = fake.client(&[Honest, Hung]).await.with_timeout(NEVER);
        let run = [0, 1, 2].map(|sequence| signed(&fake, sequence, 1));
        let ended = soon(client.pay_all(&run, drop)).await;
        assert!(matches!(ended, Err(Error::Beaten(winner)) if *winner.transfer() == rival));
    }
}

/// Bug Z5006.
#[tokio::test]
async fn a_look_waits_for_a_slow_gateway_and_not_for_a_hung_one() {
    let fake = Fake::new();
    let lock = signed(&fake, 0, 1);
    fake.ledger().locks.push(lock);
    fake.ledger().look_takes = Duration::from_millis(1_500);
    let client = fake.client(&[Sits, Hung, Honest]).await;
    let client = client.with_hedge(NEVER).with_timeout(NEVER);
    assert_eq!(soon(client.shown(fake.sender)).await.unwrap(), [lock]);
}

/// Bug Z5215. The second gateway confirms only what is streamed.
#[tokio::test]
async fn what_one_gateway_refuses_a_keyring_streams_to_the_next() {
    for code in [Code::Pending, Code::Conflict, Code::Invalid] {
        let scene = Scene::new();
        let client = scene.fake.client(&[RefusesAndSits(code), Sits]).await;
        let keyring = Keyring::open(scene.folder.path(), client.with_timeout(NEVER), None).unwrap();
        keyring.open_accounts(1, drop).await.unwrap();
        soon(keyring.pay(0, payment(100, "a"))).await.unwrap();
    }
}
