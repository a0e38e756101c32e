//! Kept connections that die without a word, as after a change of network (Z3103).

use crate::fake::{Fake, key};
use axum::{
    Json, Router,
    extract::ConnectInfo,
    routing::{get, post},
};
use futures_util::future::try_join_all;
use lantern_client::Client;
use lantern_protocol::{SignedTransfer, Transfer, api::Pulse};
use std::{collections::BTreeSet, future::pending, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    net::TcpListener,
    sync::{Barrier, watch},
    time::timeout,
};

/// How many connections the client keeps.
const KEPT: usize = 4;

/// Less than any connection's own limit.
const PATIENCE: Duration = Duration::from_secs(28);

#[derive(Default)]
struct Heard {
    /// The connections that have carried one of the first payments, and are silent ever after.
    dead: BTreeSet<SocketAddr>,
    /// How many later transfers came on those, and on others.
    lost: usize,
    answered: usize,
    pulses: usize,
}

fn signed(sequence: usize) -> SignedTransfer {
    let transfer = Transfer {
        sender: key(7).address(),
        sequence: sequence as u64,
        recipient: key(8).address(),
        amount: 1,
        reference: Default::default(),
    };
    transfer.sign(&Fake::new().network, &key(7))
}

/// A client of one gateway, all of whose connections have died.
async fn after_a_change_of_network(backlog: bool) -> (Client, watch::Receiver<Heard>) {
    let (heard, news) = watch::channel(Heard::default());
    let (pulses, together) = (heard.clone(), Arc::new(Barrier::new(KEPT)));
    let pulse = async move |ConnectInfo(from): ConnectInfo<SocketAddr>| {
        if pulses.borrow().dead.contains(&from) {
            return pending().await;
        }
        pulses.send_modify(|it| it.pulses += 1);
        Json(Pulse { backlog })
    };
    let pay = async move |ConnectInfo(from), Json(signed): Json<SignedTransfer>| {
        if signed.transfer.sequence < KEPT as u64 {
            together.wait().await;
            heard.send_modify(|it| _ = it.dead.insert(from));
        } else if heard.borrow().dead.contains(&from) {
            heard.send_modify(|it| it.lost += 1);
            return pending().await;
        } else {
            heard.send_modify(|it| it.answered += 1);
        }
        Json(Fake::new().bundle(signed.transfer).receipts().next())
    };
    let router = Router::new()
        .route("/v1/pulse", get(pulse))
        .route("/v1/transfers", post(pay));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let service = router.into_make_service_with_connect_info::<SocketAddr>();
    tokio::spawn(axum::serve(listener, service).into_future());

    let client = Client::new(Fake::new().network, &[url]).unwrap();
    let client = client.with_timeout(Duration::from_secs(3_600));
    let first = Vec::from_iter((0..KEPT).map(signed));
    try_join_all(first.iter().map(|it| client.pay(it)))
        .await
        .unwrap();
    (client, news)
}

#[tokio::test]
async fn a_payment_leaves_a_dead_connection_and_the_next_meets_none() {
    let (client, heard) = after_a_change_of_network(false).await;
    for sequence in KEPT..2 * KEPT {
        let paid = timeout(PATIENCE, client.pay(&signed(sequence))).await;
        paid.expect("it waited on a dead connection").unwrap();
    }
    assert_eq!(heard.borrow().lost, 1);
}

#[tokio::test]
async fn a_gateway_with_a_backlog_is_sent_no_copy() {
    let (client, mut heard) = after_a_change_of_network(true).await;
    let next = signed(KEPT);
    tokio::select! {
        paid = client.pay(&next) => panic!("{paid:?}"),
        heard = heard.wait_for(|it| it.pulses == 2) => assert_eq!(heard.unwrap().answered, 0),
    }
}
