//! The wallet's commands, against real validators and gateways.

mod harness;

use harness::{Net, Outcome, Process, Server::*, eventually};
use lantern_client::{Payment, PaymentLink, Wallet};
use lantern_protocol::{Digest, Reference, SecretKey};
use std::{fmt::Write as _, fs, process::Stdio};

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed(&[seed; 32])
}

#[test]
fn mistakes_get_plain_messages_and_move_no_money() {
    let net = Net::start("--reserve 1");
    let alice = net.address("alice");
    let bob = net.address("bob");
    net.run(&format!("pay {bob}q 1")).fails("mistyped");
    net.run(&format!("pay {bob} 0")).fails("zero");
    net.run(&format!("pay {bob} 0.001"))
        .fails("at most 2 digits");
    net.run(&format!("pay {bob} 999.01"))
        .fails("can spend only 999.00");
    net.run(&format!("pay {} 0.99", key(9).address()))
        .fails("at least 1.00 TEST to open");
    net.run(&format!(
        "pay lantern:{bob}?amount=1&network={}",
        Digest::default()
    ))
    .fails("another network");
    net.run(&format!("pay lantern:{bob}?amount=1&expires=1"))
        .fails("expired");
    net.run(&format!(
        "pay {bob} 1 --gateway http://127.0.0.1:1 --timeout 1"
    ))
    .fails("check the connection");
    assert_eq!(
        net.run("history").lines.len(),
        1,
        "there is a summary, and no row"
    );

    net.run(&format!("pay {alice} 999 --receipt self.json"))
        .ok();
    assert_eq!(
        net.balance(alice),
        100_000,
        "paying oneself makes and loses nothing"
    );

    let receipt = fs::read_to_string(net.path("self.json")).unwrap();
    fs::write(
        net.path("forged.json"),
        receipt.replace("\"99900\"", "\"99901\""),
    )
    .unwrap();
    net.run("verify forged.json").fails("proves nothing");
    net.run("deliver forged.json").fails("proves nothing");
    let foreign = Net::prepare("");
    foreign
        .run(&format!("verify {}", net.path("self.json").display()))
        .fails("another network");
    assert_eq!(net.run("deliver self.json").ok()["state"], "settled");
}

#[test]
fn a_link_is_paid_once_and_the_shop_sees_it() {
    let mut net = Net::start("--gateways 2");
    let shop = net.address("shop");
    let link = PaymentLink {
        recipient: shop,
        amount: Some(250),
        reference: Some(Reference([1; 16])),
        ..Default::default()
    };
    net.kill(Gateway(0));
    net.kill(Validator(0));
    let pay = format!("pay {}", link.to_uri(net.network()));
    let receipt = net.run(&pay).ok();
    assert_eq!(net.run(&pay).ok(), receipt);
    assert_eq!(net.balance(shop), 100_250);

    let transfer = &receipt["inclusion"]["transfer"];
    assert_eq!(
        net.run(&format!("watch {shop} --count 1")).ok()["receipt"]["inclusion"]["transfer"],
        *transfer
    );

    let fetched = net
        .run(&format!("receipt 0 --sender {}", net.address("alice")))
        .ok();
    assert_eq!(fetched["inclusion"]["transfer"], *transfer);
    eventually("the shop's history shows it", || {
        let history = net.run("history --wallet localnet/wallets/shop");
        assert!(
            matches!(history.code, Some(0 | 3)),
            "it may be incomplete, but must not fail"
        );
        history.lines[0]["transfer"] == *transfer
    });
}

/// Bug F21.
#[test]
fn a_draft_is_not_signed_if_the_result_has_nowhere_to_go() {
    let net = Net::start("");
    let [alice, bob] = ["alice", "bob"].map(|name| net.address(name));
    net.run(&format!("draft {bob} 7 --from {alice}")).ok();
    for out in ["no-such-stick/signed.json", "draft.json"] {
        net.run(&format!("sign draft.json --yes --out {out}"))
            .fails("nothing was signed");
    }
    net.run(&format!("pay {bob} 7 --id bill")).ok();
    assert_eq!(net.balance(bob), 100_700);
}

#[test]
fn a_client_can_do_without_any_gateway() {
    let mut net = Net::start("");
    net.kill(Gateway(0));
    net.run(&format!("pay {} 1 --direct", net.address("bob")))
        .ok();
    assert_eq!(net.run("balance --direct").ok()["balance"], "99900");
}

#[test]
fn many_processes_share_one_wallet() {
    let net = Net::start("");
    let bob = net.address("bob");
    std::thread::scope(|scope| {
        for process in 0..12 {
            let net = &net;
            scope.spawn(move || net.run(&format!("pay {bob} 1 --key {}", process / 2)).ok());
        }
    });
    assert_eq!(net.balance(bob), 100_600);
}

#[tokio::test]
async fn a_pending_payment_is_never_reported_failed_or_paid_twice() {
    let mut net = Net::start("");
    let bob = net.address("bob");
    let wallet = Wallet::open(&net.path("localnet/wallets/alice"), net.client()).unwrap();
    let keyed = Payment {
        recipient: bob,
        amount: 200,
        key: Some("rent".into()),
        ..Payment::default()
    };
    wallet
        .sign(&[
            Payment {
                amount: 100,
                key: None,
                ..keyed.clone()
            },
            keyed,
        ])
        .await
        .unwrap();

    net.kill(Validator(0));
    net.kill(Validator(1));
    let pending = net.run(&format!("pay {bob} 2 --key rent --timeout 1"));
    assert_eq!(pending.code, Some(75));
    assert_eq!(pending.fails("do not pay again")["code"], "pending");
    net.run(&format!("pay {bob} 1")).fails("still pending");

    net.launch(Validator(0));
    assert_eq!(net.run("finish").ok()["finished"], 2);
    assert_eq!(net.balance(bob), 100_300);
}

#[test]
fn an_encrypted_wallet_is_restored_from_its_phrase() {
    let net = Net::start("");
    let bob = net.address("bob");
    fs::write(net.path("right"), "correct horse\n").unwrap();
    fs::write(net.path("wrong"), "battery staple\n").unwrap();
    let made = net
        .run("wallet create --wallet old --passphrase-file right")
        .ok();
    net.run(&format!("pay {} 10", made["address"].as_str().unwrap()))
        .ok();
    net.run(&format!("pay {bob} 1 --wallet old --passphrase-file wrong"))
        .fails("passphrase is wrong");
    net.run(&format!("pay {bob} 1 --wallet old --passphrase-file right"))
        .ok();

    fs::write(net.path("phrase"), made["phrase"].as_str().unwrap()).unwrap();
    let mut restore = net.command("wallet restore --wallet new --passphrase-file wrong");
    let restored = Outcome::of(restore.stdin(fs::File::open(net.path("phrase")).unwrap())).ok();
    assert_eq!(restored["address"], made["address"]);
    let receipt = net
        .run(&format!("pay {bob} 9 --wallet new --passphrase-file wrong"))
        .ok();
    assert_eq!(receipt["inclusion"]["transfer"]["sequence"], 1);
}

#[tokio::test]
async fn a_payout_that_is_killed_again_and_again_pays_each_row_once() {
    const ROWS: u64 = 20_000;
    let net = Net::start("");
    let recipient = |row: u64| key((row % 10) as u8).address();
    let mut rows = String::from("address,amount\n");
    (0..ROWS).for_each(|row| writeln!(rows, "{},0.01", recipient(row)).unwrap());
    fs::write(net.path("rows.csv"), &rows).unwrap();

    let wallet = Wallet::open(&net.path("localnet/wallets/alice"), net.client()).unwrap();
    for row in [1, 5_000, 13_000] {
        let mut payout = Process::spawn(
            net.command("payout rows.csv --id wages --timeout 120")
                .stdout(Stdio::null()),
        );
        while wallet
            .find(&format!("payout/wages/{row}"))
            .await
            .unwrap()
            .is_none()
        {
            assert!(
                payout
                    .try_wait()
                    .unwrap()
                    .is_none_or(|status| status.success())
            );
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    }

    fs::write(net.path("edited.csv"), rows.replacen("0.01", "0.02", 1)).unwrap();
    net.run("payout edited.csv --id wages").fails("has changed");
    for _ in 0..2 {
        assert_eq!(net.run("payout rows.csv --id wages").ok()["receipts"], ROWS);
    }
    assert_eq!(net.run("balance").ok()["next"], ROWS);
    (0..10).for_each(|row| assert_eq!(net.balance(recipient(row)), ROWS / 10));
}

#[test]
fn a_signed_link_whose_shop_cannot_be_asked_is_paid_only_on_purpose() {
    let net = Net::start("");
    let shop = net.address("shop");
    let made = net
        .run("address --wallet localnet/wallets/shop --amount 2 --shop http://127.0.0.1:2")
        .ok();
    let link = made["link"].as_str().unwrap();
    let keys = lantern_client::ShopKeys {
        link_keys: vec![shop],
    };
    assert!(
        PaymentLink::parse(link, net.network())
            .unwrap()
            .is_signed_by(net.network(), &keys)
    );

    net.run(&format!("pay {link}")).fails("could not be asked");
    assert_eq!(net.balance(shop), 100_000);
    net.run(&format!("pay {link} --unchecked")).ok();

    // A deposit link has no amount, and is paid each time.
    let deposit = format!("pay lantern:{shop}?reference={} 3", "de".repeat(16));
    net.run(&deposit).ok();
    net.run(&deposit).ok();
    assert_eq!(net.balance(shop), 100_800);
}

#[test]
fn the_servers_print_settings_that_they_can_read() {
    let folder = tempfile::tempdir().unwrap();
    let template = |server: &str| {
        let printed = harness::lantern(folder.path(), &format!("{server} template")).output();
        let path = folder.path().join(server);
        fs::write(&path, printed.unwrap().stdout).unwrap();
        path
    };
    let validator = template("validator");
    assert!(
        fs::read_to_string(&validator)
            .unwrap()
            .contains("disk_budget_mib")
    );
    lantern_node::Config::load(&validator).unwrap();
    lantern_gateway::Config::load(&template("gateway")).unwrap();
}

/// Bug Z5220.
#[tokio::test(flavor = "multi_thread")]
async fn cancel_takes_no_marker_for_a_payment() {
    let net = Net::start("");
    let alice = Wallet::open(&net.path("localnet/wallets/alice"), net.client()).unwrap();
    let marker = Payment {
        recipient: alice.address(),
        amount: 1,
        ..Payment::default()
    };
    let signed = alice.sign(&[marker]).await.unwrap()[0];
    net.client().pay(&signed).await.unwrap();
    net.run("cancel").fails("no payment to send");
    net.run("cancel 0").fails("only a marker");
}
