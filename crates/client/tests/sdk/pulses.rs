//! A gateway that ails is left without waiting for any copy or hedge to be due.

use crate::fake::{Fake, Manner::*, key};
use lantern_protocol::Transfer;
use std::time::Duration;
use tokio::time::timeout;

const NEVER: Duration = Duration::from_secs(3_600);

#[tokio::test]
async fn payments_streams_and_reads_leave_a_gateway_that_hangs_or_loses_its_quorum() {
    for manner in [Hung, LosesQuorum] {
        let client = async || {
            let client = Fake::new().client(&[manner, Honest]).await;
            (client.with_hedge(NEVER).with_copy_after(NEVER)).with_timeout(NEVER)
        };
        let transfer = Transfer {
            sender: key(7).address(),
            sequence: 0,
            recipient: key(8).address(),
            amount: 1,
            reference: Default::default(),
        };
        let signed = transfer.sign(&Fake::new().network, &key(7));
        let calls = async {
            client().await.pay(&signed).await.unwrap();
            client().await.pay_all(&[signed], drop).await.unwrap();
            client().await.read(transfer.sender).await.unwrap();
        };
        timeout(NEVER / 60, calls).await.unwrap();
    }
}

/// Bug U43. `wallet-rules/tests/gateways.rs` has the times.
#[tokio::test]
async fn a_late_transfer_is_copied_early_only_to_a_gateway_that_has_no_backlog() {
    let copy_after = Duration::from_secs(24);
    let pay = async |manners: &[_], time| {
        let fake = Fake::new();
        let client = fake.client(manners).await.with_detour(Duration::MAX);
        let client = client.with_copy_after(copy_after).with_timeout(NEVER);
        let signed = crate::client::signed(&fake, 0, 1);
        let is_paid = timeout(time, client.pay(&signed)).await.is_ok();
        (is_paid, fake.ledger().seen.len())
    };
    let outcomes = tokio::join!(
        pay(&[Sits, Says { backlog: false }], copy_after * 9 / 10),
        pay(&[Sits, Says { backlog: true }], copy_after / 4),
    );
    assert_eq!(outcomes, ((true, 2), (false, 1)));
}
