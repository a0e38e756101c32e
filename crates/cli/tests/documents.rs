//! Runs the examples of the README, `docs/wallets.md`, `docs/counter.md` and `docs/rosters.md`.

#[path = "../../client/examples/pay.rs"]
#[expect(dead_code, reason = "its `main` is for people")]
mod example;
mod harness;
mod signing;

use harness::{Net, Server::*, eventually, reserve_address};
use std::{path::Path, process::Command};

const README: &str = include_str!("../../../README.md");
const WALLETS: &str = include_str!("../../../docs/wallets.md");
const ROSTERS: &str = include_str!("../../../docs/rosters.md");

/// The reserve that `lantern localnet` gives a reader of these pages.
const AS_LOCALNET: &str = "--reserve 0.01";

fn blocks<'a>(document: &'a str, language: &str) -> Vec<&'a str> {
    let fenced = document.split("```").skip(1).step_by(2);
    let blocks: Vec<_> = fenced
        .filter_map(|block| block.strip_prefix(language))
        .collect();
    assert!(!blocks.is_empty());
    blocks
}

fn run(net: &Net, script: &str) {
    let binaries = Path::new(env!("CARGO_BIN_EXE_lantern")).with_file_name("");
    let status = Command::new("sh")
        .args(["-exc", script])
        .current_dir(net.path(""))
        .env(
            "PATH",
            format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap()),
        )
        .env("LANTERN_TIMEOUT", "120")
        .status();
    assert!(status.unwrap().success());
}

#[test]
fn the_first_payment_verifies_with_the_network_stopped() {
    let [pay, verify] = blocks(README, "sh\n")[..] else {
        panic!("the README has other examples")
    };
    let mut net = Net::start(AS_LOCALNET);
    run(&net, pay);
    assert_eq!(net.balance(net.address("bob")), 100_000 + 5_00);
    net.kill_all();
    run(&net, verify);
}

#[test]
fn the_commands_work_in_order() {
    let net = Net::start(&format!("{AS_LOCALNET} --indexer"));
    run(&net, &blocks(WALLETS, "sh\n").concat());
    assert_eq!(
        net.balance(net.address("shop")),
        100_000 + 5_00 + 12_50 + 1_00 + 3_00
    );
}

#[test]
fn a_file_of_addresses_is_read_as_the_guide_says() {
    let guide = include_str!("../../../docs/many-accounts.md");
    let net = Net::start(AS_LOCALNET);
    run(&net, &blocks(guide, "sh\n").concat());
    let printed = std::fs::read_to_string(net.path("balances.txt")).unwrap();
    let bob = format!("{} 1", net.address("bob"));
    assert!(
        printed.lines().nth(1).unwrap().starts_with(&bob),
        "{printed}"
    );
}

#[test]
fn an_auditor_verifies_reserves_with_the_network_stopped() {
    let [issue, prove, verify] = blocks(include_str!("../../../docs/reserves.md"), "sh\n")[..]
    else {
        panic!("the guide has other examples")
    };
    let mut net = Net::start(&format!("{AS_LOCALNET} --checkpoint-bytes 1"));
    run(&net, issue);
    eventually("a checkpoint holds both payments", || {
        let mut audit = net.run("audit").lines;
        audit.pop().is_some_and(|it| it["state"]["transfers"] == 2)
    });
    run(&net, prove);
    net.kill_all();
    run(&net, verify);

    let verify = |words| {
        let mut command = net.command("reserves verify reserves.proof --challenge");
        harness::Outcome::of(command.arg(words))
    };
    let proved = verify("Harbor, for Moss Audit, 2027-03-31, 8f3a61c2").ok();
    assert_eq!(
        (&proved["accounts"], &proved["controlled"]),
        (&1_000.into(), &"38000".into())
    );
    verify("last year's").fails("NOT proved");

    net = net.started();
    std::fs::write(net.path("borrowed.txt"), net.address("bob").to_string()).unwrap();
    net.run("reserves prove signed.csv borrowed.txt signed.csv --out more.proof")
        .ok();
    let mut command = net.command("reserves verify more.proof --challenge");
    let more = harness::Outcome::of(command.arg("Harbor, for Moss Audit, 2027-03-31, 8f3a61c2"));
    let sums = (&more.lines[0]["total"], &more.lines[0]["controlled"]);
    assert_eq!(
        (more.code, sums),
        (Some(3), (&"138000".into(), &"38000".into()))
    );
}

#[test]
fn a_restored_wallet_leaves_a_stolen_key_in_one_step() {
    let net = Net::start(AS_LOCALNET);
    let (alice, bob) = (net.address("alice"), net.address("bob"));
    net.restore_alice();
    net.run(&format!("pay {bob} 400")).ok();
    let leave = |to: &str| net.run(&format!("move-all --wallet restored --to {to}"));
    leave("localnet/wallets/alice").fails("new recovery phrase");

    let lines = leave("new").lines;
    assert_eq!(
        (&lines[1]["to"], &lines[1]["moved"]),
        (&lines[0]["address"], &"59999".into())
    );
    net.run(&format!("pay {bob} 0.01")).fails("can spend only");
    net.run(&format!("pay {alice} 5 --wallet localnet/wallets/bob"))
        .ok();
    assert_eq!(leave("new").ok()["moved"], "500");
    net.run(&format!("pay {bob} 604.98 --wallet new")).ok();
}

#[test]
fn the_counters_short_receipt_verifies_with_the_network_stopped() {
    let [save, pay, verify] = blocks(include_str!("../../../docs/counter.md"), "sh\n")[..] else {
        panic!("the guide has other examples")
    };
    let mut net = Net::start(AS_LOCALNET);
    run(&net, save);
    eventually("every validator is up", || {
        net.run("short-keys").ok()["validators"] == 4
    });
    run(&net, pay);
    net.kill_all();
    run(&net, verify);
}

#[tokio::test]
async fn the_program_pays_once() {
    assert!(
        include_str!("../../client/examples/pay.rs").contains(&blocks(WALLETS, "rust\n").concat())
    );
    let net = Net::start(AS_LOCALNET);
    let network = net.path("localnet/network");
    let wallet = net.path("localnet/wallets/alice");
    for _ in 0..2 {
        example::pay(&network, &wallet, net.address("shop"))
            .await
            .unwrap();
    }
    assert_eq!(net.balance(net.address("shop")), 101_250);
}

#[test]
fn a_validator_moves_as_the_guide_says_and_nobody_else_restarts() {
    let [describe, approve_twice, open, fetch] = blocks(ROSTERS, "sh\n")[..] else {
        panic!("the guide has other examples")
    };
    let mut net = Net::start(AS_LOCALNET);
    let moved = reserve_address();
    run(
        &net,
        &describe.replace("127.16.0.3:13503", &moved.to_string()),
    );
    run(&net, approve_twice);
    eventually("the status is as in the guide", || {
        let status = net.command("roster status").output().unwrap().stdout;
        let status = String::from_utf8(status).unwrap();
        let quoted = status
            .lines()
            .filter(|line| ROSTERS.contains(&format!("    {line}\n")));
        quoted.count() == 2
    });
    run(&net, open);

    // Bug O7: it has not moved yet, so the address that works must stay.
    let peers = net.path("localnet/network/peers.toml");
    let before = std::fs::read(&peers).unwrap();
    let fetched = net.run("roster fetch").ok();
    assert_eq!(std::fs::read(&peers).unwrap(), before);
    assert_eq!(fetched["not_moved"], serde_json::json!([3]));

    net.kill(Validator(3));
    let path = net.path("localnet/validators/3/validator.toml");
    let mut config: lantern_node::Config = lantern_net::read_toml(&path).unwrap();
    config.listen = moved;
    config.save(&path).unwrap();
    net.launch(Validator(3));

    // The gateway now needs its vote, and a read needs the other two to follow it.
    net.kill(Validator(0));
    net.run(&format!("pay {} 5", net.address("bob"))).ok();
    assert_eq!(net.balance(net.address("bob")), 100_000 + 5_00);
    let status = net.run("roster status").ok();
    assert_eq!(status["awaited"].as_array().unwrap().len(), 1, "{status}");

    net.run("roster draft seat.json").fails("describe it again");
    run(&net, fetch);
    let folder = lantern_net::NetworkFolder::load(&net.path("localnet/network")).unwrap();
    assert_eq!(folder.peers.validators[3], moved.to_string());

    // Bug O5: an older copy of the addresses is put beside the saved rosters.
    std::fs::write(&peers, before).unwrap();
    run(&net, fetch);
    let again = lantern_net::NetworkFolder::load(&net.path("localnet/network")).unwrap();
    assert_eq!(again.peers, folder.peers);
}
