//! Paying, alone and on a stream, and the forms that a receipt takes.

use crate::harness::{Net, Server, eventually};
use crate::{next_but_pings, problem, settled, url};
use bytes::Bytes;
use futures_util::{SinkExt as _, StreamExt as _};
use lantern_protocol::{
    Address, Batch, Certificate, Digest, InclusionBuilder, MAX_BATCH, Receipt, Shortfall, Slot,
    Transfer, Verify as _, Vote,
    api::{BINARY, Code, Outcome, StreamRequest},
    decode, encode,
};
use reqwest::Client;
use std::{collections::BTreeMap, net::TcpStream};
use tokio_tungstenite::{connect_async, tungstenite::Message};

/// Only a payment passes the router's layers by.
#[tokio::test]
async fn a_payments_answer_has_the_headers_of_any_other_receipt() {
    let net = Net::start("--gateways 1");
    let (http, signed) = (Client::new(), net.sign("alice", 0, net.address("bob"), 5));
    let path = format!("/v1/accounts/{}/receipts/0", signed.transfer.sender);
    let origin = "https://shop.example";
    let paying = http.post(url(&net, 0, "/v1/transfers")).json(&signed);
    let mut paid = settled(paying.header("origin", origin)).await;
    let fetching = http.get(url(&net, 0, &path)).header("origin", origin);
    let mut fetched = loop {
        let response = settled(fetching.try_clone().unwrap()).await;
        if response.status() != 404 {
            break response;
        }
    };
    for response in [&mut paid, &mut fetched] {
        assert_eq!(response.status(), 200);
        response.headers_mut().remove("date");
        response.headers_mut().remove("content-length");
    }
    assert_eq!(paid.headers(), fetched.headers());
}

#[tokio::test]
async fn bad_input_gets_a_problem_and_a_resend_gets_a_receipt() {
    let net = Net::start("--gateways 2");
    let http = Client::new();
    let (bob, pay) = (net.address("bob"), |gateway| {
        http.post(url(&net, gateway, "/v1/transfers"))
    });
    let good = net.sign("alice", 0, bob, 5);
    let mut forged = good;
    forged.transfer.amount += 1;
    assert_eq!(problem(pay(0).json(&forged)).await, (400, Code::Invalid));
    assert_eq!(
        problem(pay(0).json(&net.sign("alice", 0, bob, 0))).await,
        (400, Code::Invalid)
    );
    assert_eq!(problem(pay(0).body("{")).await, (400, Code::Invalid));
    assert_eq!(
        problem(pay(0).body(vec![b' '; 5_000])).await,
        (413, Code::TooLarge)
    );

    for (path, expected) in [
        ("/v1/transfers".to_owned(), (405, Code::Invalid)),
        ("/v1/stream".to_owned(), (400, Code::Invalid)),
        ("/v1/nothing".to_owned(), (404, Code::NotFound)),
        ("/v1/accounts/lp1oops".to_owned(), (400, Code::Invalid)),
        (
            format!("/v1/accounts/{bob}/receipts/0"),
            (404, Code::NotFound),
        ),
        (
            format!("/v1/accounts/{bob}/payments?cursor=99.0.0"),
            (400, Code::Invalid),
        ),
    ] {
        assert_eq!(
            problem(http.get(url(&net, 0, &path))).await,
            expected,
            "{path}"
        );
    }

    for gateway in [0, 1, 0] {
        let receipt: Receipt = settled(pay(gateway).json(&good))
            .await
            .json()
            .await
            .unwrap();
        assert_eq!(
            (receipt.transfer(), receipt.verify(net.network())),
            (&good.transfer, Ok(()))
        );
    }

    assert_eq!(
        problem(pay(1).json(&net.sign("alice", 0, bob, 6))).await,
        (409, Code::Conflict)
    );
    assert_eq!(net.balance(bob), 100_005);
}

#[tokio::test]
async fn on_a_stream_only_the_forged_transfer_is_refused() {
    let net = Net::start("");
    let (mut socket, _) = connect_async(url(&net, 0, "/v1/stream").replace("http", "ws"))
        .await
        .unwrap();
    let bob = net.address("bob");
    let mut transfers: Vec<_> = (0..200)
        .map(|sequence| net.sign("alice", sequence, bob, 1))
        .collect();
    transfers[199].transfer.amount += 1;
    socket
        .send(Message::binary(encode(&transfers)))
        .await
        .unwrap();

    let mut ends: BTreeMap<Slot, Option<Code>> = BTreeMap::new();
    while ends.len() < transfers.len() {
        let Message::Binary(bytes) = socket.next().await.unwrap().unwrap() else {
            continue;
        };

        match decode(&bytes).unwrap() {
            Outcome::Confirmed(bundle) => {
                bundle.verify(net.network()).unwrap();
                ends.extend(
                    bundle
                        .inclusions
                        .iter()
                        .map(|inclusion| (inclusion.transfer.slot(), None)),
                );
            }
            Outcome::Unconfirmed {
                slots,
                code,
                retry_after_ms: None,
            } => {
                ends.extend(slots.into_iter().map(|slot| (slot, Some(code))));
            }
            Outcome::Unconfirmed { slots, .. } => {
                let again: Vec<_> = slots
                    .iter()
                    .map(|slot| transfers[slot.sequence as usize])
                    .collect();
                socket.send(Message::binary(encode(&again))).await.unwrap();
            }
        }
    }

    assert_eq!(
        ends.into_values().collect::<Vec<_>>(),
        [vec![None; 199], vec![Some(Code::Invalid)]].concat()
    );
    socket.send(Message::binary(vec![0xff; 9])).await.unwrap();
    assert!(matches!(
        next_but_pings(&mut socket).await,
        Message::Close(Some(_))
    ));
}

#[tokio::test]
async fn a_stream_takes_a_full_list_with_withdrawals() {
    let net = Net::start("");
    let (mut socket, _) = connect_async(url(&net, 0, "/v1/stream").replace("http", "ws"))
        .await
        .unwrap();
    let signed = net.sign("alice", 0, net.address("bob"), 1);
    let withdrawn = vec![
        Slot {
            sender: net.address("bob"),
            sequence: 0
        };
        MAX_BATCH
    ];
    let request = StreamRequest {
        transfers: vec![signed; MAX_BATCH],
        withdrawn,
    };

    socket
        .send(Message::binary(encode(&request)))
        .await
        .unwrap();
    assert!(matches!(
        next_but_pings(&mut socket).await,
        Message::Binary(_)
    ));
}

#[tokio::test]
async fn a_receipt_travels_as_bytes_for_a_client_that_asks() {
    let net = Net::start("");
    let http = Client::new();
    let signed = net.sign("alice", 0, net.address("bob"), 5);
    let pay = http.post(url(&net, 0, "/v1/transfers")).json(&signed);
    let lookup = format!("/v1/accounts/{}/receipts/0", signed.transfer.sender);

    for request in [pay, http.get(url(&net, 0, &lookup))] {
        let response = settled(request.header("accept", BINARY)).await;
        assert_eq!(response.headers()["content-type"], BINARY);
        let bytes = response.bytes().await.unwrap();
        let receipt: Receipt = decode(&bytes).unwrap();
        assert_eq!(receipt.transfer(), &signed.transfer);
        assert_eq!(receipt.verify(net.network()), Ok(()));

        let deliver = |body: Bytes| {
            let request = http.post(url(&net, 0, "/v1/receipts"));
            request.header("content-type", BINARY).body(body)
        };
        assert_eq!(
            problem(deliver(bytes.slice(1..))).await,
            (400, Code::Invalid)
        );
        assert_eq!(settled(deliver(bytes)).await.status(), 200);
    }
}

/// A sender needs no help to make its receipt this long: it fills its own batch with senders that have no money.
#[tokio::test]
async fn a_receipt_whose_votes_refuse_all_else_in_a_full_batch_is_not_too_large() {
    let mut net = Net::prepare("--validators 100");
    net.launch(Server::Gateway(0));
    let address = url(&net, 0, "").replace("http://", "");
    eventually("the gateway listens", || {
        TcpStream::connect(&address).is_ok()
    });

    let paid = net.sign("alice", 0, net.address("bob"), 5).transfer;
    let unfunded = |number: usize| Transfer {
        sender: Address(Digest::of(&[&number.to_le_bytes()]).0),
        ..paid
    };
    let mut transfers: Vec<_> = (1..MAX_BATCH).map(unfunded).chain([paid]).collect();
    transfers.sort_by_key(Transfer::slot);
    let leaf = transfers
        .iter()
        .position(|transfer| *transfer == paid)
        .unwrap();
    let batch = Batch::new(1, transfers, Digest::default()).unwrap();

    let others = (0..MAX_BATCH).filter(|run| *run != leaf);
    let shortfalls: Vec<_> = others
        .map(|run| Shortfall {
            run: run as u16,
            accepted: 0,
        })
        .collect();
    let vote = |voter| {
        let file = lantern_net::KeyFile::load(
            &net.path(&format!("localnet/validators/{voter}/validator.key")),
        );
        Vote::new(
            net.network(),
            voter,
            &file.unwrap().key(),
            &batch.header(),
            shortfalls.clone(),
        )
    };
    let certificate = Certificate {
        header: batch.header(),
        votes: net.network().validators().map(vote).collect(),
    };
    let receipt = Receipt {
        inclusion: InclusionBuilder::new(&batch).inclusion(leaf),
        certificate,
    };

    // Delivery takes the same body, and would need the hundred validators to be running.
    let response = settled(
        Client::new()
            .post(url(&net, 0, "/v1/receipts/check"))
            .json(&receipt),
    )
    .await;
    assert_eq!(response.status(), 200);
    assert_eq!(response.json::<Transfer>().await.unwrap(), paid);
}
