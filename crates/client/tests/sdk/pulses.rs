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
