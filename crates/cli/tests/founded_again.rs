//! What wallets, keyrings and shops do on a network that was founded again.

mod harness;

use harness::{Net, PATIENCE, eventually, shop::Shop};
use lantern_client::{Deposit, Error, KeyFile, Keyring, Payment, Phrase, Screened};
use serde_json::Value;
use std::fs;
use tokio::time::timeout;

/// KN4.
#[test]
fn no_id_is_paid_again_without_its_payers_word() {
    let net = Net::start("");
    let bob = net.address("bob");
    fs::write(net.path("wages.csv"), format!("{bob},1\n{bob},2\n")).unwrap();
    let repeats = [
        format!("pay {bob} 5 --id rent"),
        "payout wages.csv --id may".into(),
    ];
    repeats.iter().for_each(|it| _ = net.run(it).ok());

    let net = net.founded_again();
    let before = net.balance(bob);
    for command in &repeats {
        assert_eq!(net.run(command).fails("founded again")["code"], "unsure");
    }
    net.run(&format!("pay {bob} 0.07 --id new")).ok();
    net.run(&format!("{} --not-paid-before", repeats[0])).ok();
    net.run(&repeats[0]).ok();
    assert_eq!(net.balance(bob), before + 507);
}

/// Z7061.
#[test]
fn no_id_is_paid_again_in_another_spelling() {
    let net = Net::start("");
    let bob = net.address("bob");
    fs::write(net.path("wages.csv"), format!("{bob},1\n{bob},2\n")).unwrap();
    let [pay, payout] = [format!("pay {bob} 5"), "payout wages.csv".into()];
    net.run(&format!("{pay} --id Caf\u{e9}")).ok();
    net.run(&format!("{payout} --id May")).ok();

    let net = net.founded_again();
    let before = net.balance(bob);
    for (command, id) in [(&pay, "caf\u{e9}"), (&pay, "Cafe\u{301}"), (&payout, "may")] {
        let refusal = net
            .run(&format!("{command} --id {id}"))
            .fails("founded again");
        assert_eq!(refusal["code"], "unsure");
    }
    assert_eq!(net.balance(bob), before);
    for word in ["--not-paid-before", ""] {
        net.run(format!("{pay} --id caf\u{e9} {word}").trim()).ok();
        net.run(format!("{payout} --id may {word}").trim()).ok();
    }
    assert_eq!(net.balance(bob), before + 800);
}

/// A keyring whose hook refuses Bob's deposits.
async fn keyring(net: &Net, phrase: &Phrase) -> Keyring {
    let client = net
        .client()
        .with_indexers(&net.folder.peers.indexers)
        .unwrap();
    let bob = net.address("bob");
    _ = KeyFile::create(&net.path("keyring"), phrase, 0, None);
    let keyring = Keyring::open(&net.path("keyring"), client, None).unwrap();
    keyring.open_accounts(1, drop).await.unwrap();
    keyring.with_screen(move |it| {
        Ok(!matches!(it, Screened::Deposit(it) if it.transfer.sender == bob))
    })
}

async fn first_deposits(keyring: &Keyring, count: usize) -> Vec<Deposit> {
    let (mut stream, mut deposits) = (keyring.deposits(None).await.unwrap(), Vec::new());
    while deposits.len() < count {
        match timeout(PATIENCE, stream.next()).await.unwrap() {
            Err(Error::NoHistory(_)) => {}
            page => deposits.extend(page.unwrap().deposits),
        }
    }
    deposits
}

/// Z6006 and KN4.
#[tokio::test(flavor = "multi_thread")]
async fn a_keyring_keeps_its_holds_and_its_ids_and_names_each_deposit_once() {
    let (net, phrase) = (Net::start("--indexer"), Phrase::generate());
    let (account, recipient) = (phrase.key(0).unwrap().address(), net.address("alice"));
    let payment = |id: &str, amount| Payment {
        recipient,
        amount,
        key: Some(id.into()),
        ..Payment::default()
    };
    let deposit = format!("pay {account} 9 --id deposit");
    let ring = keyring(&net, &phrase).await;
    net.run(&format!("pay {account} 5 --wallet localnet/wallets/bob"))
        .ok();
    net.run(&deposit).ok();
    let old = first_deposits(&ring, 1).await[0];
    let old_id = old.id(net.network());
    assert_eq!(old_id, old.transfer.id());
    ring.pay(0, payment("fee", 1)).await.unwrap();
    // To refuse this, it must have screened both.
    ring.pay(0, payment("all", 1_000)).await.unwrap_err();
    ring.close().await;

    let net = net.founded_again();
    let ring = keyring(&net, &phrase).await;
    net.run(&format!("{deposit} --not-paid-before")).ok();
    let new = first_deposits(&ring, 1).await[0];
    assert!(new.transfer == old.transfer && new.id(net.network()) != old_id);
    assert_eq!(
        ring.pay(0, payment("fee", 1)).await.unwrap_err().code(),
        "unsure"
    );

    let [held] = ring.held().await.unwrap()[..] else {
        panic!("the deposit is no longer held");
    };
    let spend = async || ring.pay(0, payment("most", 401)).await;
    assert_eq!(spend().await.unwrap_err().code(), "insufficient_funds");
    assert!(ring.release(held.transfer.slot()).await.unwrap());
    assert_eq!(first_deposits(&ring, 2).await[1], held);
    spend().await.unwrap();
}

/// Starts Bob's shop, on new books.
fn shop(net: &Net) -> Shop {
    for file in fs::read_dir(net.path("")).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("merchant.") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    Shop::start(net, "")
}

/// Z6006.
#[test]
fn a_shop_gives_no_new_payment_an_old_ones_id() {
    let first_id = |net: &Net, amount| {
        let (shop, mut id) = (shop(net), Value::Null);
        net.run(&format!("pay {} {amount}", net.address("bob")))
            .ok();
        eventually("the shop has the payment", || {
            let listed = serde_json::from_str::<Value>(&shop.get("/v1/payments").1);
            id = listed.unwrap_or_default()[0]["id"].clone();
            id.is_string()
        });
        let id = id.as_str().unwrap().to_owned();
        assert_eq!(shop.get(&format!("/v1/payments/{id}/receipt")).0, 200);
        assert!(shop.get(&format!("/v1/payments?q={id}")).1.contains(&id));
        id
    };
    let net = Net::start("");
    let old = first_id(&net, 5);
    assert_eq!(old, format!("{}-0", net.address("alice")));
    assert_ne!(first_id(&net.founded_again(), 700), old);
}

/// An open bug (Z7121).
#[test]
#[should_panic(expected = "new books take an old key for a new payout")]
fn a_shop_pays_no_old_key_again() {
    let is_paid = |net: &Net| {
        let (shop, mut answer) = (shop(net), (0, String::new()));
        let headers = format!("{}\r\nIdempotency-Key: one", shop.config.api_key);
        let body = format!(
            r#"{{"recipient": "{}", "amount": "5"}}"#,
            net.address("alice")
        );
        eventually("the payout is decided", || {
            answer = shop.call(&headers, "POST /v1/payouts", &body);
            (400..500).contains(&answer.0) || answer.1.contains(r#""status":"confirmed""#)
        });
        net.balance(net.address("alice")) > 100_000
    };
    let net = Net::start("");
    assert!(is_paid(&net));
    assert!(
        !is_paid(&net.founded_again()),
        "new books take an old key for a new payout"
    );
}
