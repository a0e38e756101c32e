//! What wallets, keyrings and shops do on a network that was founded again.

mod harness;

use harness::{Net, PATIENCE, Process, eventually, shop::Shop};
use lantern_client::{Deposit, Error, KeyFile, Keyring, Payment, Phrase, Screened};
use rustix::process::Signal;
use serde_json::{Value, json};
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

    // Z7121.
    ring.close().await;
    fs::remove_dir_all(net.path("keyring")).unwrap();
    let restored = keyring(&net, &phrase).await;
    let refusal = restored.pay(0, payment("fee", 1)).await.unwrap_err();
    assert_eq!(refusal.code(), "unsure");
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

/// Asks for a withdrawal of `amount` to Alice, and returns the status that it comes to, or the code of its refusal.
fn withdraw(net: &Net, shop: &Shop, key: &str, amount: u64) -> String {
    let headers = format!("{}\r\nIdempotency-Key: {key}", shop.config.api_key);
    let body = json!({ "recipient": net.address("alice"), "amount": amount.to_string() });
    let mut outcome = String::new();
    eventually("the payout is decided", || {
        let (status, text) = shop.call(&headers, "POST /v1/payouts", &body.to_string());
        let answer: Value = serde_json::from_str(&text).unwrap_or_default();
        let field = if status == 200 { "status" } else { "code" };
        outcome = answer[field].as_str().unwrap_or_default().into();
        (400..500).contains(&status) || ["confirmed", "awaiting_funds"].contains(&&*outcome)
    });
    outcome
}

/// Stops `shop`, and starts it with `more` after its first settings.
fn restarted(net: &Net, shop: Shop, more: &str) -> Shop {
    drop(shop);
    let path = net.path("merchant.toml");
    let settings = fs::read_to_string(&path).unwrap();
    let first = settings.split("\n#more\n").next().unwrap();
    fs::write(path, format!("{first}\n#more\n{more}")).unwrap();
    Shop::serve(net)
}

/// Founds the network again, and puts the shop's books in `old.db`.
fn founded_again_beside(net: Net, shop: Shop) -> Net {
    drop(shop);
    for end in ["db", "db-wal"] {
        _ = fs::rename(
            net.path(&format!("merchant.{end}")),
            net.path(&format!("old.{end}")),
        );
    }
    net.founded_again()
}

/// Z7121.
#[test]
fn a_shop_pays_no_old_key_again() {
    let net = Net::start("");
    let old = shop(&net);
    assert_eq!(withdraw(&net, &old, "one", 5), "confirmed");
    let payouts: Value = serde_json::from_str(&old.get("/v1/payouts?kind=withdrawal").1).unwrap();
    let net = founded_again_beside(net, old);
    let before = net.balance(net.address("alice"));

    let mut new = shop(&net);
    for key in ["one", "two"] {
        assert_eq!(withdraw(&net, &new, key, 5), "may_be_paid");
    }
    new = restarted(&net, new, "[former]\nbooks = ['old.db']");
    assert_eq!(withdraw(&net, &new, "one", 5), "may_be_paid");
    assert_eq!(withdraw(&net, &new, "two", 7), "confirmed");
    assert_eq!(net.balance(net.address("alice")), before + 7);
    let (_, answer) = new.get(&format!(
        "/v1/payouts/{}",
        payouts[0]["id"].as_str().unwrap()
    ));
    assert!(answer.contains("may_be_paid"), "{answer}");

    drop(new);
    let settings = fs::read_to_string(net.path("merchant.toml")).unwrap();
    for (wrong, why) in [
        ("merchant.db", "founded again"),
        ("absent.db", "no such file"),
    ] {
        fs::write(net.path("merchant.toml"), settings.replace("old.db", wrong)).unwrap();
        net.run("merchant").fails(why);
    }
}

/// Pays a key, ends the shop with `signal`, renames only `merchant.db`, and founds the network again.
fn founded_again_without_the_wal(signal: Signal) -> Net {
    let net = Net::start("");
    // So that the file is not empty.
    shop(&net).stop(Signal::TERM);
    let old = Shop::serve(&net);
    assert_eq!(withdraw(&net, &old, "one", 5), "confirmed");
    old.stop(signal);
    fs::rename(net.path("merchant.db"), net.path("old.db")).unwrap();
    net.founded_again()
}

fn assert_old_key_is_known(net: &Net) {
    let new = restarted(net, shop(net), "[former]\nbooks = ['old.db']");
    assert_eq!(withdraw(net, &new, "one", 5), "may_be_paid");
    assert_eq!(withdraw(net, &new, "two", 7), "confirmed");
}

/// Z7515.
#[test]
fn a_shop_that_is_stopped_leaves_its_books_in_one_file() {
    assert_old_key_is_known(&founded_again_without_the_wal(Signal::TERM));
}

/// This much of Z7515 is open. The new shop has a folder with no `-wal`.
#[test]
#[should_panic(expected = r#"left: "confirmed""#)]
fn a_killed_shops_books_are_not_taken_without_their_wal() {
    assert_old_key_is_known(&founded_again_without_the_wal(Signal::KILL));
}

/// Z7515.
#[test]
fn no_new_books_are_begun_over_the_wal_of_the_old() {
    let net = founded_again_without_the_wal(Signal::KILL);
    fs::rename(net.path("merchant.db-wal"), net.path("aside")).unwrap();
    drop(shop(&net));
    fs::remove_file(net.path("merchant.db")).unwrap();
    fs::rename(net.path("aside"), net.path("merchant.db-wal")).unwrap();

    let log = net.path("refusal.log");
    let mut command = net.command("merchant");
    let mut new = Process::spawn(command.stderr(fs::File::create(&log).unwrap()));
    eventually("it has ended, or begun new books", || {
        new.try_wait().unwrap().is_some() || net.path("merchant.db").exists()
    });
    assert!(!net.path("merchant.db").exists(), "it began new books");
    assert!(fs::read_to_string(log).unwrap().contains("merchant.db-wal"));

    fs::rename(net.path("merchant.db-wal"), net.path("old.db-wal")).unwrap();
    assert_old_key_is_known(&net);
}

/// Z7121. The screen never answers.
#[test]
fn a_shop_spends_nothing_that_its_old_books_withheld() {
    let net = Net::start("");
    let screen = format!(
        "[screen]\nurl = 'http://{}'\nsecret = 'whsec_{}'",
        harness::reserve_address(),
        "A".repeat(32)
    );
    let old = restarted(&net, shop(&net), &screen);
    let mut link = Value::Null;
    eventually("it gives a link", || {
        let customer = r#"{"customer": "alice"}"#;
        let (_, text) = old.call(&old.config.api_key, "POST /v1/deposit-links", customer);
        link = serde_json::from_str::<Value>(&text).unwrap_or_default()["id"].clone();
        link.is_string()
    });
    let (bob, link) = (net.address("bob"), link.as_str().unwrap());
    net.run(&format!("pay {bob} 900 --reference {link}")).ok();
    eventually("it waits", || old.get("/v1/payments").1.contains("waiting"));
    let net = founded_again_beside(net, old);

    let former = "[former]\nbooks = ['old.db']";
    let mut new = restarted(&net, shop(&net), former);
    let free = net.balance(bob) - 90_000;
    assert_eq!(withdraw(&net, &new, "more", free + 1), "awaiting_funds");
    assert_eq!(withdraw(&net, &new, "less", 500), "confirmed");

    let freed = format!("{former}\nfreed = ['{}-0']", net.address("alice"));
    new = restarted(&net, new, &freed);
    eventually("the hold has ended", || {
        withdraw(&net, &new, "more", free + 1) == "confirmed"
    });
}

/// Z7121. The folder `copy` has paid on the old network too, and `restored` has not.
#[test]
fn a_folder_that_may_not_know_every_old_id_needs_its_owners_word() {
    let net = Net::start("--indexer");
    let alice = net.address("alice");
    for folder in ["copy", "restored"] {
        fs::create_dir(net.path(folder)).unwrap();
        let key = |folder: &str| net.path(folder).join("key.json");
        fs::copy(key("localnet/wallets/bob"), key(folder)).unwrap();
    }
    let pay = |net: &Net, folder: &str, rest: &str| {
        net.run(&format!("pay {alice} --wallet {folder} {rest}"))
    };
    pay(&net, "localnet/wallets/bob", "5 --id rent").ok();
    pay(&net, "copy", "1").ok();

    let net = net.founded_again();
    let before = net.balance(alice);
    for folder in ["copy", "restored"] {
        let refusal = pay(&net, folder, "5 --id rent").fails("founded again");
        assert_eq!(refusal["code"], "unsure");
    }
    pay(&net, "restored", "0.01").ok();
    pay(&net, "restored", "0.02 --id tea --not-paid-before").ok();
    pay(&net, "restored", "5 --id rent").fails("founded again");
    let word = format!("restored/only-new-ids-{}", net.network().id());
    fs::write(net.path(&word), "").unwrap();
    pay(&net, "restored", "0.04 --id cake").ok();
    assert_eq!(net.balance(alice), before + 7);
}

/// Gives the new `folder` Alice's key.
fn restore_alice(net: &Net, folder: &str) {
    fs::create_dir(net.path(folder)).unwrap();
    let key = net.path("localnet/wallets/alice/key.json");
    fs::copy(key, net.path(folder).join("key.json")).unwrap();
}

/// Z7512.
#[test]
fn no_old_order_is_signed_offline_without_its_payers_word() {
    let net = Net::start("");
    let (alice, bob) = (net.address("alice"), net.address("bob"));
    let order = format!("{bob} 50 --reference {}", "ab".repeat(16));
    net.run(&format!("pay {order}")).ok();

    let net = net.founded_again();
    let sign = |folder: &str, terms: &str, word: &str| {
        restore_alice(&net, folder);
        net.run(&format!(
            "draft {terms} --from {alice} --out {folder}/draft"
        ))
        .ok();
        let sign = format!("sign {folder}/draft --wallet {folder} --out {folder}/signed --yes");
        net.run(&format!("{sign}{word}"))
    };
    let refusal = sign("cold", &order, "").fails("founded again");
    assert_eq!(refusal["code"], "unsure");
    sign("checked", &order, " --not-paid-before").ok();
    sign("plain", &format!("{bob} 50"), "").ok();
}

/// Z7513. Bob's folder has known its past all along.
#[test]
fn a_doubt_outlasts_a_second_founding() {
    let net = Net::start("");
    let (alice, bob) = (net.address("alice"), net.address("bob"));
    let bobs = |id| format!("pay {alice} 1 --id {id} --wallet localnet/wallets/bob");
    net.run(&format!("pay {bob} 5 --id rent")).ok();
    net.run(&bobs("first")).ok();

    let net = net.founded_again();
    restore_alice(&net, "restored");
    net.run(&format!("pay {bob} 0.01 --wallet restored")).ok();
    net.run(&bobs("second")).ok();

    let net = net.founded_again();
    net.run(&format!("pay {bob} 5 --id rent --wallet restored"))
        .fails("founded again");
    net.run(&bobs("third")).ok();
}

/// Z7514.
#[tokio::test(flavor = "multi_thread")]
async fn a_wallets_outbox_does_not_speak_for_the_keyring_in_its_folder() {
    let (net, phrase) = (Net::start("--indexer"), Phrase::generate());
    let (account, recipient) = (phrase.key(0).unwrap().address(), net.address("alice"));
    KeyFile::create(&net.path("keyring"), &phrase, 0, None).unwrap();
    let pay_as_wallet = |net: &Net, id: &str| {
        net.run(&format!("pay {account} 9")).ok();
        net.run(&format!("pay {recipient} 1 --id {id} --wallet keyring"))
            .ok();
    };
    pay_as_wallet(&net, "first");

    let net = net.founded_again();
    pay_as_wallet(&net, "second");
    let rent = Payment {
        recipient,
        amount: 5,
        key: Some("rent".into()),
        ..Payment::default()
    };
    let refusal = keyring(&net, &phrase).await.pay(0, rent).await.unwrap_err();
    assert!(matches!(refusal, Error::PastUnknown(_)), "{refusal}");
}

/// What is left of Z7121.
#[test]
#[should_panic(expected = "a stale folder looks whole")]
fn a_stale_folder_pays_no_old_id_again() {
    let net = Net::start("");
    let pay = format!("pay {} 5 --id", net.address("bob"));
    net.run(&format!("{pay} first")).ok();
    fs::create_dir(net.path("twin")).unwrap();
    let key = net.path("localnet/wallets/alice/key.json");
    fs::copy(key, net.path("twin/key.json")).unwrap();
    net.run(&format!("{pay} rent --wallet twin --not-paid-before"))
        .ok();

    let net = net.founded_again();
    let before = net.balance(net.address("bob"));
    net.run(&format!("{pay} rent"));
    let after = net.balance(net.address("bob"));
    assert_eq!(after, before, "a stale folder looks whole");
}
