use crate::fake::{FUNDS, Fake, Manner, Manner::*, key};
use lantern_client::Error;
use lantern_protocol::{SignedTransfer, Transfer, api::Code, wire::Delivery};
use std::time::Duration;

const LIARS: [Manner; 5] = [
    Forges,
    Replays,
    Refuses(Code::Conflict),
    Refuses(Code::Invalid),
    Silent,
];

pub fn signed(fake: &Fake, sequence: u64, amount: u64) -> SignedTransfer {
    let sender = key(7).address();
    let recipient = key(8).address();
    Transfer {
        sender,
        sequence,
        recipient,
        amount,
        reference: Default::default(),
    }
    .sign(&fake.network, &key(7))
}

#[tokio::test]
async fn one_honest_gateway_is_enough() {
    let fake = Fake::new();
    let client =
        || fake.client(const { &[LIARS[0], LIARS[1], LIARS[2], LIARS[3], LIARS[4], Honest] });
    let run: Vec<_> = (0..5).map(|sequence| signed(&fake, sequence, 10)).collect();
    assert_eq!(
        *client().await.pay(&run[0]).await.unwrap().transfer(),
        run[0].transfer
    );

    let mut confirmed = Vec::new();
    let paid = client()
        .await
        .pay_all(&run, |bundle| confirmed.push(bundle.inclusions[0].transfer))
        .await;
    paid.unwrap();
    assert!(
        confirmed
            .iter()
            .eq(run.iter().map(|signed| &signed.transfer))
    );
    assert_eq!(
        client().await.read(key(8).address()).await.unwrap().amount,
        u128::from(FUNDS + 50)
    );
}

#[tokio::test]
async fn a_liar_alone_leaves_a_payment_pending_and_never_failed_or_confirmed() {
    let fake = Fake::new();
    for manner in LIARS {
        let client = fake
            .client(&[manner])
            .await
            .with_timeout(Duration::from_millis(500));
        let transfer = signed(&fake, 0, 10);
        assert!(
            matches!(client.pay(&transfer).await, Err(Error::Pending(_))),
            "{manner:?}"
        );
        let streamed = client
            .pay_all(&[transfer], |_| panic!("{manner:?} was believed"))
            .await;
        assert!(matches!(streamed, Err(Error::Pending(_))), "{manner:?}");
    }
}

#[tokio::test]
async fn a_read_needs_a_quorum_over_the_clients_own_nonce() {
    for manner in [Forges, Replays] {
        let read = Fake::new()
            .client(&[manner])
            .await
            .read(key(7).address())
            .await;
        assert!(matches!(read, Err(Error::Unanswered(hint)) if hint.detail.contains("rejected")));
    }
}

#[tokio::test]
async fn a_look_is_unverified_whatever_the_gateway_says() {
    let fake = Fake::new();
    let client = fake.client(&[Honest]).await;
    assert!(
        !client
            .account_info(key(7).address())
            .await
            .unwrap()
            .verified
    );

    let forged = SignedTransfer {
        signature: signed(&fake, 0, 1).signature,
        ..signed(&fake, 0, 999)
    };
    fake.ledger().locks.push(forged);
    assert!(matches!(
        client.account_info(key(7).address()).await,
        Err(Error::Unanswered(_))
    ));
}

#[tokio::test]
async fn only_the_winners_receipt_proves_a_transfer_beaten() {
    let fake = Fake::new();
    let client = fake.client(&[Honest]).await;
    let winner = signed(&fake, 0, 10);
    client.pay(&winner).await.unwrap();
    let beaten = client.pay(&signed(&fake, 0, 11)).await;
    assert!(
        matches!(beaten, Err(Error::Beaten(receipt)) if *receipt.transfer() == winner.transfer)
    );
}

#[tokio::test]
async fn the_feed_moves_on_from_a_liar_and_keeps_none_of_its_words() {
    let fake = Fake::new();
    let transfer = signed(&fake, 0, 10).transfer;
    fake.ledger().settled.insert(transfer.slot(), transfer);
    let paid = fake
        .client(&[Forges, Replays, Honest])
        .await
        .payments(transfer.recipient, None)
        .next()
        .await;
    assert!(paid.transfers().eq([&transfer]));
    assert_eq!(paid.cursor, "Honest,");
}

#[tokio::test]
async fn a_read_keeps_its_nonce_while_it_retries() {
    let fake = Fake::new();
    fake.client(&[Forges, Honest])
        .await
        .read(key(7).address())
        .await
        .unwrap();
    let queries = fake.ledger().queries.clone();
    assert!(
        queries.len() == 2 && queries[0] == queries[1],
        "{queries:?}"
    );
}

#[tokio::test]
async fn a_stream_with_no_heartbeat_is_left_without_waiting_for_a_copy_to_be_due() {
    let fake = Fake::new();
    let client = fake.client(&[Holds { heartbeats: false }, Honest]).await;
    let client = client.with_copy_after(Duration::from_secs(3_600));
    client.pay_all(&[signed(&fake, 0, 10)], drop).await.unwrap();
}

#[tokio::test]
async fn a_receipt_withdraws_the_copy_that_another_stream_holds() {
    let fake = Fake::new();
    let run = [signed(&fake, 0, 10), signed(&fake, 1, 10)];
    let client = fake.client(&[Holds { heartbeats: true }, Honest]).await;
    client
        .with_copy_after(Duration::from_secs(1))
        .pay_all(&run, drop)
        .await
        .unwrap();

    let both_withdrawn = async {
        while fake.ledger().withdrawn.len() < 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), both_withdrawn)
        .await
        .unwrap();
    assert_eq!(
        fake.ledger().withdrawn,
        run.map(|signed| signed.transfer.slot())
    );
}

#[tokio::test]
async fn a_gateway_cannot_keep_a_run_to_itself_by_dripping_receipts() {
    let fake = Fake::new();
    let run: Vec<_> = (0..99).map(|sequence| signed(&fake, sequence, 1)).collect();
    let client = fake
        .client(&[Drips, Honest])
        .await
        .with_copy_after(Duration::from_secs(1));
    client.pay_all(&run, drop).await.unwrap();
    assert!(
        fake.ledger().dripped < run.len(),
        "the honest gateway was never asked"
    );
}

#[tokio::test]
async fn a_delivery_goes_on_until_a_read_counts_it() {
    let fake = Fake::new();
    let client = fake.client(&[Honest]).await;
    let receipt = client.pay(&signed(&fake, 0, 10)).await.unwrap();
    fake.ledger().settled.clear();

    let parker = Refuses(Code::Pending);
    let parked = fake.client(&[parker]).await.deliver(&receipt).await;
    assert_eq!(parked.unwrap(), Delivery::Parked);

    let client = fake.client(&[Drips, parker, Silent, Honest]).await;
    assert_eq!(client.deliver(&receipt).await.unwrap(), Delivery::Settled);
    assert_eq!(fake.ledger().settled.len(), 1);
}

#[tokio::test]
async fn a_gateway_that_is_left_alone_is_not_given_the_cursor_of_one_that_was_dropped() {
    let fake = Fake::new();
    let client = fake.client(&[Honest]).await;
    for stored in ["liar,", "liar,0123456789abcdef:liar", "own"] {
        let mut payments = client.payments(key(8).address(), Some(stored.into()));
        assert_eq!(payments.next().await.cursor, "Honest");
    }
    let asked = ["cursor=oldest", "cursor=oldest", "cursor=own"];
    assert_eq!(fake.ledger().subscriptions, asked);
}

/// Bug Z3004.
#[tokio::test]
async fn a_run_does_not_wait_for_receipts_that_only_an_absent_validator_may_keep() {
    let fake = Fake::new();
    let run = [0, 1].map(|sequence| signed(&fake, sequence, 5));
    let client = fake.client(&[Honest]).await;
    client.pay_all(&run, drop).await.unwrap();
    fake.ledger().forgets_votes = true;
    let outcome = client.pay_all(&run, drop).await;
    assert!(
        matches!(outcome, Err(Error::Pending(hint)) if hint.code == Some(Code::ReceiptExpired))
    );
    assert_eq!(fake.ledger().seen.len(), 4, "it was sent again");
}

/// Bug Z5616.
#[tokio::test]
async fn a_proxy_may_add_a_charset_to_a_binary_answer() {
    let fake = Fake::new();
    let transfer = signed(&fake, 0, 5).transfer;
    let receipt = fake.bundle(transfer).receipts().next().unwrap();
    let kind = [(
        "content-type",
        "Application/vnd.lantern.borsh; charset=utf-8",
    )];
    let router = axum::Router::new().fallback((kind, lantern_protocol::encode(&receipt)));
    let client = lantern_client::Client::new(fake.network, &[crate::gaps::serve(router).await]);
    assert_eq!(
        *client.unwrap().receipt(transfer.slot()).await.unwrap(),
        receipt
    );
}
