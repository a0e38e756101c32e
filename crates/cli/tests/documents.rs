//! Runs the examples of the README and of `docs/wallets.md`.

#[path = "../../client/examples/pay.rs"]
#[expect(dead_code, reason = "its `main` is for people")]
mod example;
mod harness;

use harness::Net;
use std::{path::Path, process::Command};

const README: &str = include_str!("../../../README.md");
const WALLETS: &str = include_str!("../../../docs/wallets.md");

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
