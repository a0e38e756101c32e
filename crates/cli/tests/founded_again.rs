//! What wallets and keyrings do on a network that was founded again.

mod harness;
#[path = "founded_again/shops.rs"]
mod shops;

use harness::{Net, PATIENCE};
use lantern_client::{Deposit, Error, KeyFile, Keyring, Payment, Phrase, Screened, Wallet};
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

    let net = net.founded_again_as_it_is(&[]);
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

    let net = net.founded_again_as_it_is(&[]);
    restore_alice(&net, "restored");
    net.run(&bobs("second")).ok();
    let carol = Phrase::generate().key(0).unwrap().address();
    net.run(&format!("pay {carol} 0.01 --wallet restored")).ok();
    let word = format!("restored/only-new-ids-{}", net.network().id());

    let net = net.founded_again_as_it_is(&[]);
    net.run(&format!("pay {bob} 5 --id rent --wallet restored"))
        .fails("founded again");
    // Nothing but the old doubt refused that.
    fs::write(net.path(&word), "").unwrap();
    net.run(&format!("pay {carol} 1 --id new --wallet restored"))
        .ok();
    net.run(&bobs("third")).ok();
}

/// Z7514.
#[tokio::test(flavor = "multi_thread")]
async fn a_wallets_outbox_does_not_speak_for_the_keyring_in_its_folder() {
    let (net, phrase) = (Net::start("--indexer"), Phrase::generate());
    let (account, recipient) = (phrase.key(0).unwrap().address(), net.address("alice"));
    KeyFile::create(&net.path("keyring"), &phrase, 0, None).unwrap();
    let pay_as_wallet = |net: &Net, id: &str| {
        net.run(&format!("pay {recipient} 1 --id {id} --wallet keyring"))
            .ok();
    };
    net.run(&format!("pay {account} 9")).ok();
    pay_as_wallet(&net, "first");

    let net = net.founded_again_as_it_is(&[account]);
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

/// Has a twin pay an id, and Bob pay Alice `refill`. The first folder must not pay that id after founding again.
fn check_stale_folder(refill: u8) {
    let net = Net::start("");
    let pay = format!("pay {} 5 --id", net.address("bob"));
    net.run(&format!("{pay} first")).ok();
    fs::create_dir(net.path("twin")).unwrap();
    let key = net.path("localnet/wallets/alice/key.json");
    fs::copy(key, net.path("twin/key.json")).unwrap();
    net.run(&format!("{pay} rent --wallet twin --not-paid-before"))
        .ok();
    let refill = format!(
        "pay {} {refill} --wallet localnet/wallets/bob",
        net.address("alice")
    );
    net.run(&refill).ok();

    let net = net.founded_again_as_it_is(&[]);
    let before = net.balance(net.address("bob"));
    net.run(&format!("{pay} rent"));
    let after = net.balance(net.address("bob"));
    assert_eq!(after, before, "a stale folder looks whole");
}

/// Z7121.
#[test]
fn a_stale_folder_pays_no_old_id_again() {
    check_stale_folder(7);
}

/// What is left of Z7121.
#[test]
#[should_panic(expected = "a stale folder looks whole")]
fn a_stale_folder_that_adds_up_pays_no_old_id_again() {
    check_stale_folder(5);
}

/// Z7640.
#[test]
fn no_order_is_paid_again_under_another_name() {
    let net = Net::start("");
    let (alice, bob) = (net.address("alice"), net.address("bob"));
    let order = |number: u8| format!("{bob} 1 --reference {number:032}");
    let draft = |net: &Net, number| {
        net.run(&format!(
            "draft {} --from {alice} --out draft{number}",
            order(number)
        ))
        .ok();
        net.run(&format!("sign draft{number} --out signed{number} --yes"))
    };
    draft(&net, 1).ok();
    net.run("finish signed1").ok();
    net.run(&format!("pay {} --id first", order(2))).ok();
    net.run(&format!("pay {}", order(3))).ok();

    let net = net.founded_again_as_it_is(&[]);
    let before = net.balance(bob);
    fs::write(
        net.path("bills.csv"),
        format!("address,amount,reference\n{bob},1,{:032}\n", 3),
    )
    .unwrap();
    for command in [
        format!("pay {}", order(1)),
        format!("pay {}", order(2)),
        format!("pay {} --id other", order(3)),
        "payout bills.csv --id bills".into(),
    ] {
        net.run(&command)
            .fails("before the network was founded again");
    }
    // As on one network, two ids are two payments.
    net.run(&format!("pay {} --id second", order(2))).ok();
    assert_eq!(net.balance(bob), before + 100);

    let word = format!("localnet/wallets/alice/only-new-ids-{}", net.network().id());
    fs::write(net.path(&word), "").unwrap();
    draft(&net, 3).fails("before the network was founded again");
}

/// Z7710.
#[tokio::test(flavor = "multi_thread")]
async fn a_restored_wallet_is_unsure_of_a_reference_with_no_id() {
    let net = Net::start("").founded_again();
    restore_alice(&net, "restored");
    let wallet = Wallet::open(&net.path("restored"), net.client()).unwrap();
    let order = Payment {
        recipient: net.address("bob"),
        amount: 5,
        reference: "ab".repeat(16).parse().unwrap(),
        key: None,
    };
    assert!(matches!(
        wallet.pay(order).await,
        Err(Error::PastUnknown(_))
    ));
}

/// Z7646.
#[test]
fn a_payout_goes_on_with_its_payers_word_for_each_old_row() {
    let net = Net::start("--reserve 1");
    let bob = net.address("bob");
    let write = |net: &Net, amounts: &[u8]| {
        let rows = String::from_iter(amounts.iter().map(|it| format!("{bob},{it}\n")));
        fs::write(net.path("wages.csv"), rows).unwrap();
    };
    let payout = |net: &Net, word: &str| net.run(&format!("payout wages.csv --id may{word}"));
    write(&net, &[1, 2]);
    payout(&net, "").ok();

    let net = net.founded_again_as_it_is(&[]);
    let before = net.balance(bob);
    write(&net, &[8, 2, 4]);
    payout(&net, " --paid-before").fails("has changed");
    write(&net, &[1, 2, 4]);
    payout(&net, "").fails("needs your word");
    payout(&net, " --paid-before=90-99").fails("signed 2 of these");
    payout(&net, " --paid-before=0").fails("signed 1 of these");
    assert_eq!(net.balance(bob), before);
    payout(&net, " --paid-before").ok();
    for word in ["", " --not-paid-before"] {
        assert_eq!(payout(&net, word).ok()["signed_before"], 1);
    }
    assert_eq!(net.balance(bob), before + 400);

    net.run("stake --depth 32 --yes --wallet localnet/wallets/bob")
        .ok();
}

/// Z7773. The outbox is made to look as a kill leaves it.
#[test]
fn a_bare_word_drops_no_old_row_that_has_no_receipt() {
    let net = Net::start("");
    let bob = net.address("bob");
    fs::write(
        net.path("wages.csv"),
        format!("{bob},1\n{bob},2\n{bob},4\n"),
    )
    .unwrap();
    let payout = |net: &Net, word: &str| net.run(&format!("payout wages.csv --id may{word}"));
    payout(&net, "").ok();
    let outbox = format!(
        "localnet/wallets/alice/outbox-{}.sqlite",
        net.network().id()
    );
    let outbox = rusqlite::Connection::open(net.path(&outbox)).unwrap();
    let unsend = "UPDATE sent SET fate = 'pending' WHERE sequence > 0";
    outbox.execute(unsend, []).unwrap();
    drop(outbox);

    let net = net.founded_again();
    let before = net.balance(bob);
    payout(&net, " --paid-before").fails("sequences from 1 to 2");
    payout(&net, " --paid-before=1").fails("sequences from 2 to 2");
    payout(&net, " --not-paid-before").ok();
    assert_eq!(net.balance(bob), before + 400);
}

/// Z7645. One folder is restored, and the other is not opened between two foundings.
#[tokio::test(flavor = "multi_thread")]
async fn a_keyring_with_no_inbox_of_the_last_network_spends_no_opening_balance() {
    let (net, phrase) = (Net::start("--indexer"), Phrase::generate());
    let (account, recipient) = (phrase.key(0).unwrap().address(), net.address("alice"));
    let ring = keyring(&net, &phrase).await;
    net.run(&format!("pay {account} 5 --wallet localnet/wallets/bob"))
        .ok();
    net.run(&format!("pay {account} 1")).ok();
    let pay = async |ring: &Keyring, id: &str, amount| {
        let payment = Payment {
            recipient,
            amount,
            key: Some(id.into()),
            ..Payment::default()
        };
        ring.not_paid_before().pay(0, payment).await.map(drop)
    };
    pay(&ring, "all", 500).await.unwrap_err();
    ring.close().await;

    let net = net.founded_again_as_it_is(&[account]);
    fs::rename(net.path("keyring"), net.path("kept")).unwrap();
    let restored = keyring(&net, &phrase).await;
    let refusal = pay(&restored, "refused", 500).await.unwrap_err();
    assert_eq!(refusal.code(), "unsure", "{refusal}");
    net.run(&format!("pay {account} 2")).ok();
    pay(&restored, "new money", 150).await.unwrap();
    restored.close().await;

    // The old files may come late.
    for file in fs::read_dir(net.path("kept")).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("keyring-") {
            fs::copy(file.path(), net.path("keyring").join(file.file_name())).unwrap();
        }
    }
    let restored = keyring(&net, &phrase).await;
    pay(&restored, "old money", 80).await.unwrap();
    assert_eq!(restored.held().await.unwrap().len(), 1);
    restored.close().await;

    let net = net.founded_again_as_it_is(&[account]);
    fs::remove_dir_all(net.path("keyring")).unwrap();
    fs::rename(net.path("kept"), net.path("keyring")).unwrap();
    let kept = keyring(&net, &phrase).await;
    assert_eq!(pay(&kept, "fee", 1).await.unwrap_err().code(), "unsure");
    let word = format!("keyring/openings-passed-{}", net.network().id());
    fs::write(net.path(&word), "").unwrap();
    pay(&kept, "fee", 1).await.unwrap();
    assert_eq!(
        pay(&kept, "refused", 500).await.unwrap_err().code(),
        "insufficient_funds"
    );
}
