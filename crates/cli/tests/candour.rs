//! No command says something untrue about money, passes off a partial answer as whole, or destroys a file.

mod harness;

use harness::{Net, Outcome, Process, eventually};
use lantern_protocol::Address;
use serde_json::Value;
use std::fs;

/// The exit code of a command whose answer is true, but not whole.
const INCOMPLETE: Option<i32> = Some(3);

/// Writes `wages.csv`, which pays Bob 1.00 in each row.
fn write_wages(net: &Net, rows: usize) {
    fs::write(
        net.path("wages.csv"),
        format!("{},1\n", net.address("bob")).repeat(rows),
    )
    .unwrap();
}

/// How `lantern history` compares its rows with a quorum read.
fn comparison(history: &Outcome) -> &Value {
    let found = history
        .lines
        .iter()
        .find(|line| line.get("complete").is_some());
    found.expect("history says whether its rows add up")
}

#[test]
fn history_says_when_its_rows_do_not_add_up_to_a_quorum_read() {
    let net = Net::start("");
    let bob = net.address("bob");
    net.run(&format!("pay {bob} 5")).ok();
    net.run(&format!(
        "pay {} 2 --wallet localnet/wallets/bob",
        net.address("alice")
    ))
    .ok();
    let whole = net.run("history --collect 120");
    assert_eq!(
        (whole.code, &comparison(&whole)["complete"]),
        (Some(0), &true.into())
    );

    net.restore_alice();
    net.run(&format!("pay {bob} 7 --wallet restored")).ok();
    for (wallet, unlisted) in [("localnet/wallets/alice", "700"), ("restored", "500")] {
        let history = net.run(&format!("history --collect 120 --wallet {wallet}"));
        assert_eq!(comparison(&history)["unlisted_out"], unlisted);
        assert_eq!(comparison(&history)["unlisted_in"], "0");
        assert_eq!(history.code, INCOMPLETE);
    }
    assert_eq!(
        net.run("history --collect 0").code,
        INCOMPLETE,
        "offline, it cannot vouch for its rows"
    );
}

#[test]
fn a_restored_wallet_repeats_no_payout_or_named_payment_unless_told_to() {
    let net = Net::start("");
    let bob = net.address("bob");
    write_wages(&net, 3);
    net.run("payout wages.csv --id january").ok();
    net.run(&format!("pay {bob} 1 --id rent")).ok();

    net.restore_alice();
    net.run("payout wages.csv --id january --wallet restored")
        .fails("--not-paid-before");
    net.run(&format!("pay {bob} 1 --id rent --wallet restored"))
        .fails("--not-paid-before");
    assert_eq!(net.balance(bob), 100_400);

    net.run("payout wages.csv --id february --wallet restored --not-paid-before")
        .ok();
    // Once a payout has begun in this folder, it resumes without the flag.
    write_wages(&net, 4);
    net.run("payout wages.csv --id february --wallet restored")
        .ok();
    assert_eq!(net.balance(bob), 100_800);
}

#[test]
fn an_old_backup_does_not_pay_the_rest_of_a_payout_again() {
    let net = Net::start("");
    write_wages(&net, 2);
    net.run("payout wages.csv --id january").ok();
    fs::create_dir(net.path("backup")).unwrap();
    for file in fs::read_dir(net.path("localnet/wallets/alice"))
        .unwrap()
        .map(Result::unwrap)
    {
        fs::copy(file.path(), net.path("backup").join(file.file_name())).unwrap();
    }
    write_wages(&net, 5);
    net.run("payout wages.csv --id january").ok();

    net.run("payout wages.csv --id january --wallet backup")
        .fails("--not-paid-before");
    assert_eq!(net.balance(net.address("bob")), 100_500);
}

#[test]
fn an_audit_of_the_genesis_alone_is_not_a_success() {
    let net = Net::start("");
    net.run(&format!("pay {} 1", net.address("bob"))).ok();
    let audit = net.run("audit");
    assert_eq!(audit.code, INCOMPLETE);
    assert_eq!(audit.fails("only the genesis")["code"], "incomplete");
}

#[test]
fn a_restore_warns_of_signed_transfers_that_nothing_holds() {
    let net = Net::start("");
    let alice = net.address("alice");
    let bob = net.address("bob");
    let unfunded = net.sign("alice", 0, bob, 100_001);
    fs::write(
        net.path("unfunded.json"),
        serde_json::to_vec(&unfunded).unwrap(),
    )
    .unwrap();
    net.run("finish unfunded.json --timeout 1")
        .fails("may still go through");
    assert_eq!(
        net.run("balance --unverified").ok()["pending"],
        Value::Array(Vec::new())
    );

    assert!(
        net.restore_alice()["warning"]
            .as_str()
            .unwrap()
            .contains("cannot be found")
    );

    // Whoever kept the bytes can still use them, which is what the warning is about.
    net.run(&format!("pay {alice} 1 --wallet localnet/wallets/bob"))
        .ok();
    net.run("finish unfunded.json").ok();
}

#[tokio::test]
async fn finishing_a_transfer_that_was_beaten_is_not_a_success() {
    let net = Net::start("");
    let bob = net.address("bob");
    let wallet =
        lantern_client::Wallet::open(&net.path("localnet/wallets/alice"), net.client()).unwrap();
    let payment = lantern_client::Payment {
        recipient: bob,
        amount: 1,
        ..Default::default()
    };
    wallet.sign(&[payment]).await.unwrap();
    net.client()
        .pay(&net.sign("alice", 0, bob, 2))
        .await
        .unwrap();
    net.run("finish").fails("NOT PAID");
}

#[test]
fn nothing_is_paid_to_an_address_that_no_key_can_sign_for() {
    let net = Net::start("");
    let mut nobody = Address::default();
    nobody.0[0] = 2;
    net.run(&format!("pay {nobody} 1"))
        .fails("nobody could ever spend");
    net.run(&format!("pay lantern:{nobody}?amount=1"))
        .fails("nobody could ever spend");
    fs::write(
        net.path("wages.csv"),
        format!("{},1\n{nobody},1\n", net.address("bob")),
    )
    .unwrap();
    net.run("payout wages.csv --id january").fails("line 2");
    assert_eq!(net.run("balance").ok()["next"], 0);
}

#[test]
fn no_output_file_replaces_a_file_of_another_kind() {
    let net = Net::start("");
    let bob = net.address("bob");
    let key_file = "localnet/wallets/alice/key.json";
    let key = fs::read(net.path(key_file)).unwrap();
    net.run(&format!("pay {bob} 1 --receipt {key_file}"))
        .fails("already exists");
    let describe = "genesis describe --test --network-name n --name v --endpoint host:1";
    net.run(&format!("{describe} --out {key_file}"))
        .fails("something else");
    assert_eq!(fs::read(net.path(key_file)).unwrap(), key);

    // A repeat finds its own receipt there. Another payment's receipt is proof that someone may need.
    for _ in 0..2 {
        net.run(&format!("pay {bob} 1 --id lunch --receipt lunch.json"))
            .ok();
        net.run(describe).ok();
    }
    net.run(&format!("pay {bob} 1 --receipt lunch.json"))
        .fails("already exists");
    assert_eq!(net.balance(bob), 100_100);
}

#[test]
fn a_missing_receipt_is_not_blamed_on_the_connection() {
    let net = Net::start("");
    assert_eq!(
        net.run("receipt 7").fails("no longer be kept")["code"],
        "not_found"
    );
}

#[test]
fn a_result_that_could_not_be_written_is_not_a_success() {
    let net = Net::start("");
    let bob = net.address("bob");
    let lunch = format!("pay {bob} 1 --id lunch --timeout 120");
    for args in [
        &*lunch,
        "wallet phrase",
        "receipt 0",
        &format!("watch {bob} --json"),
    ] {
        let full = fs::File::options().write(true).open("/dev/full").unwrap();
        let mut process = Process::spawn(net.command(args).stdout(full));
        eventually("it ends", || process.try_wait().unwrap().is_some());
        assert_eq!(process.wait().unwrap().code(), INCOMPLETE, "{args}");
    }

    let unsaved = net.run(&format!("{lunch} --receipt missing/lunch.json"));
    assert_eq!(unsaved.code, INCOMPLETE);
    net.run(&format!("{lunch} --receipt lunch.json")).ok();
    assert_eq!(net.balance(bob), 100_100);
}
