//! A wallet asks the shop that signed a link whether its invoice is still owed.

use crate::{
    fake::{Fake, Manner::*, key},
    once::order,
    wallet::Scene,
};
use axum::{Json, Router, extract::RawQuery, routing::get};
use lantern_client::{Cancellation, LinkError, PaymentLink, ShopKeys};
use lantern_protocol::{Reference, api::Code};
use serde_json::{Value, json};
use tokio::sync::watch;

/// A link for 100, of a shop that says this of its invoice, and that it `answers` such questions.
async fn signed_link(answers: bool, invoice: watch::Receiver<Value>) -> PaymentLink {
    let (network, reference) = (Fake::new().network, Reference([7; 16]));
    let publish = async move |RawQuery(query): RawQuery| {
        let invoice = query
            .filter(|it| *it == format!("reference={reference}"))
            .map(|_| invoice.borrow().clone());
        let mut answer = json!({ "link_keys": [key(5).address()], "invoices": answers });
        if let Some(invoice) = invoice.filter(|it| it != "left out") {
            answer["invoice"] = invoice;
        }
        Json(answer)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let origin = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().route(
        ShopKeys::PATH,
        get(move |query| async move { publish(query).await }),
    );
    tokio::spawn(axum::serve(listener, router).into_future());

    let link = PaymentLink {
        recipient: key(8).address(),
        amount: Some(100),
        reference: Some(reference),
        ..PaymentLink::default()
    };
    link.signed(&network, &key(5), &origin, None).unwrap()
}

async fn check(answers: bool, invoice: Value) -> Result<(), LinkError> {
    let link = signed_link(answers, watch::channel(invoice).1).await;
    link.check_payable(&Fake::new().network, 100)
        .await
        .map(drop)
}

fn invoice(state: &str, due: &str) -> Value {
    json!({ "state": state, "due": due })
}

#[tokio::test]
async fn a_link_is_payable_only_while_its_invoice_is_open_for_that_much() {
    check(true, invoice("open", "100")).await.unwrap();
    check(true, Value::Null).await.unwrap();
    check(false, invoice("paid", "0")).await.unwrap();

    let less = check(true, invoice("open", "99")).await;
    assert!(matches!(less, Err(LinkError::LessDue(due)) if due == "0.99"));
    for state in ["paid", "cancelled", "expired"] {
        let closed = check(true, invoice(state, "100")).await;
        assert!(matches!(closed, Err(LinkError::InvoiceClosed(said)) if said == state));
    }
}

/// A wallet whose payment of an open invoice no gateway has passed on, and what its shop says.
async fn timed_out() -> (Scene, watch::Sender<Value>) {
    let (scene, (shop, said)) = (Scene::new(), watch::channel(invoice("open", "100")));
    let wallet = scene.open(&[Refuses(Code::Invalid)]).await;
    let wallet = wallet.for_link(&signed_link(true, said).await);
    assert_eq!(wallet.pay(order(100)).await.unwrap_err().code(), "pending");
    scene.fake.ledger().seen.clear();
    (scene, shop)
}

/// Bug F17.
#[tokio::test]
async fn a_payment_that_timed_out_is_sent_again_only_if_its_shop_says_that_it_wants_it() {
    for (said, is_closed) in [
        (invoice("cancelled", "100"), true),
        (invoice("open", "99"), true),
        (json!("junk"), false),
    ] {
        let (scene, shop) = timed_out().await;
        shop.send_replace(said);
        let wallet = scene.open(&[Honest]).await;
        assert_eq!(wallet.finish().await.unwrap_err().code(), "pending");
        assert_eq!(wallet.pay(order(100)).await.unwrap_err().code(), "pending");
        assert!(scene.fake.ledger().seen.is_empty());

        if is_closed {
            assert!(matches!(
                wallet.cancel(0).await,
                Ok(Cancellation::Cancelled(_))
            ));
        } else {
            shop.send_replace(invoice("open", "100"));
            wallet.pay(order(100)).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_payment_that_has_itself_closed_its_invoice_is_reported_paid() {
    let (scene, shop) = timed_out().await;
    let wallet = scene.open(&[Honest]).await;
    let kept = wallet.pending(1).await.unwrap()[0].signed;
    let paid = wallet.client().pay(&kept).await.unwrap();
    shop.send_replace(invoice("paid", "0"));
    assert_eq!(*wallet.pay(order(100)).await.unwrap(), *paid);
}

/// Bug F33.
#[tokio::test]
async fn an_invoice_that_closes_while_its_payer_is_asked_is_not_signed_for() {
    let (scene, (shop, said)) = (Scene::new(), watch::channel(invoice("open", "100")));
    let link = signed_link(true, said).await;
    let wallet = scene.open(&[Honest]).await.for_link(&link);
    wallet.ask_shop(&link, 100).await.unwrap();
    shop.send_replace(invoice("cancelled", "100"));
    let wallet = wallet.after_waiting();
    assert_eq!(wallet.pay(order(100)).await.unwrap_err().code(), "bad_link");
    assert!(!wallet.has_signed().await.unwrap());
}

/// Bug Z1077.
#[tokio::test]
async fn a_payment_is_retried_only_until_its_invoice_closes() {
    let (scene, (shop, said)) = (Scene::new(), watch::channel(invoice("open", "100")));
    let wallet = scene.open(&[Sits]).await;
    let wallet = wallet.for_link(&signed_link(true, said).await);
    let close = async {
        scene.fake.after_a_transfer().await;
        shop.send_replace(invoice("cancelled", "100"));
    };
    let error = tokio::join!(wallet.pay(order(100)), close).0.unwrap_err();
    assert!(
        error.to_string().contains("its invoice is closed"),
        "{error}"
    );
}

/// Bug F36.
#[tokio::test]
async fn an_answer_that_leaves_the_invoice_out_is_no_answer() {
    let answer = check(true, json!("left out")).await;
    assert!(matches!(answer, Err(LinkError::ShopUnreachable(..))));
}

/// Bug Z1662.
#[tokio::test]
async fn a_payment_that_closes_its_invoice_before_its_answer_comes_needs_no_more_reads() {
    let (scene, (shop, said)) = (Scene::new(), watch::channel(invoice("open", "100")));
    let wallet = scene.open(&[Sits]).await;
    let wallet = wallet.for_link(&signed_link(true, said).await);
    let settle = async {
        scene.fake.after_a_transfer().await;
        let mut ledger = scene.fake.ledger();
        let sent = ledger.seen[0];
        ledger.settled.insert(sent.slot(), sent);
        ledger.reads_left = Some(0);
        shop.send_replace(invoice("paid", "0"));
        sent
    };
    let (receipt, sent) = tokio::join!(wallet.pay(order(100)), settle);
    assert_eq!(*receipt.unwrap().transfer(), sent);
}
