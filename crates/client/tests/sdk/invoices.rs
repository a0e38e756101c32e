//! A wallet asks the shop that signed a link whether its invoice is still owed.

use crate::fake::{Fake, key};
use axum::{Json, Router, extract::RawQuery, routing::get};
use lantern_client::{LinkError, PaymentLink, ShopKeys};
use lantern_protocol::Reference;
use serde_json::{Value, json};

/// Checks a payment of 100 to a shop that says this of its invoice, and that it `answers` such questions.
async fn check(answers: bool, invoice: Value) -> Result<(), LinkError> {
    let (network, reference) = (Fake::new().network, Reference([7; 16]));
    let publish = async move |RawQuery(query): RawQuery| {
        let invoice = query
            .filter(|it| *it == format!("reference={reference}"))
            .map(|_| invoice);
        Json(json!({ "link_keys": [key(5).address()], "invoices": answers, "invoice": invoice }))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let origin = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().route(ShopKeys::PATH, get(move |query| publish.clone()(query)));
    tokio::spawn(axum::serve(listener, router).into_future());

    let link = PaymentLink {
        recipient: key(8).address(),
        amount: Some(100),
        reference: Some(reference),
        ..PaymentLink::default()
    };
    let link = link.signed(&network, &key(5), &origin, None).unwrap();
    link.check_payable(&network, 100).await.map(drop)
}

#[tokio::test]
async fn a_link_is_payable_only_while_its_invoice_is_open_for_that_much() {
    let invoice = |state, due| json!({ "state": state, "due": due });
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
