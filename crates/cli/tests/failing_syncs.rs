//! U66. A wallet and a merchant service, on a disk whose syncs fail.

#![cfg(target_os = "linux")]

mod harness;

use harness::{Net, Outcome, eventually, shop::Shop};
use serde_json::json;
use std::fs;

/// The disk fails at the command's first sync, then at its second, and so on until it needs no more.
#[test]
fn a_wallet_pays_once_whichever_of_its_syncs_fails() {
    let net = Net::start("");
    let (bob, library, fault) = (net.address("bob"), net.faults(), net.path("syncs-fail"));
    net.run(&format!("pay {bob} 1 --id first")).ok();

    let mut balance = 100_100;
    for good_syncs in 0.. {
        fs::write(&fault, vec![0; good_syncs]).unwrap();
        let pay = format!("pay {bob} 1 --id order-{good_syncs} --timeout 120");
        let outcome = Outcome::of(net.command(&pay).env("LD_PRELOAD", &library));
        if good_syncs == 0 {
            assert_eq!(net.balance(bob), balance, "a transfer left unsynced");
            outcome.fails("");
        }

        net.run(&pay).ok();
        balance += 100;
        assert_eq!(net.balance(bob), balance, "after {good_syncs} good syncs");
        if fs::metadata(&fault).unwrap().len() > 0 {
            break;
        }
    }
    net.run(&format!("pay {bob} 1 --id first")).ok();
    assert_eq!(net.balance(bob), balance);
}

#[test]
fn books_that_cannot_sync_accept_nothing_and_lose_nothing() {
    let net = Net::start("");
    let alice = net.address("alice");
    let invoice = Shop::start(&net, "").invoice();
    let shop = Shop::serve_by(
        &net,
        net.command("merchant").env("LD_PRELOAD", net.faults()),
    );
    let pay_out = |shop: &Shop, key: &str| {
        let headers = format!("{}\r\nIdempotency-Key: {key}", shop.config.api_key);
        let body = json!({"recipient": alice, "amount": "2500"}).to_string();
        shop.call(&headers, "POST /v1/payouts", &body)
    };
    let confirm = |shop: &Shop, key: &str| {
        eventually("it is confirmed", || {
            pay_out(shop, key).1.contains(r#""status":"confirmed""#)
        });
    };
    confirm(&shop, "before");

    fs::write(net.path("the-books-syncs-fail"), "").unwrap();
    let answer = pay_out(&shop, "meanwhile");
    assert!(
        answer.0 >= 500,
        "a payout was accepted unsynced: {answer:?}"
    );
    net.run(&format!(
        "pay {}",
        invoice["payment_link"].as_str().unwrap()
    ))
    .ok();
    drop(shop);

    let shop = Shop::serve(&net);
    let path = format!("/v1/invoices/{}", invoice["id"].as_str().unwrap());
    eventually("the invoice is paid", || {
        shop.get(&path).1.contains(r#""status":"paid""#)
    });
    confirm(&shop, "before");
    confirm(&shop, "meanwhile");
    assert_eq!(net.balance(alice), 100_000 - 5 + 2 * 2500);
}
