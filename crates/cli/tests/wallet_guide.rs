//! Runs the examples of `docs/wallets.md`.

#[path = "../../client/examples/pay.rs"]
#[expect(dead_code, reason = "its `main` is for people")]
mod example;
mod harness;

use harness::Net;
use std::{path::Path, process::Command};

fn blocks(language: &str) -> String {
    let fenced = include_str!("../../../docs/wallets.md").split("```").skip(1).step_by(2);
    let blocks: String = fenced.filter_map(|block| block.strip_prefix(language)).collect();
    assert!(!blocks.is_empty());
    blocks
}

#[test]
fn the_commands_work_in_order() {
    let net = Net::start("");
    let binaries = Path::new(env!("CARGO_BIN_EXE_lantern")).with_file_name("");
    let status = Command::new("sh")
        .args(["-exc", &blocks("sh\n")])
        .current_dir(net.path(""))
        .env("PATH", format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap()))
        .env("LANTERN_TIMEOUT", "120")
        .status();
    assert!(status.unwrap().success());
    assert_eq!(net.balance(net.address("shop")), 100_000 + 5_00 + 12_50 + 1_00);
}

#[tokio::test]
async fn the_program_pays_once() {
    assert!(include_str!("../../client/examples/pay.rs").contains(&blocks("rust\n")));
    let net = Net::start("");
    let (network, wallet) = (net.path("localnet/network"), net.path("localnet/wallets/alice"));
    for _ in 0..2 {
        example::pay(&network, &wallet, net.address("shop")).await.unwrap();
    }
    assert_eq!(net.balance(net.address("shop")), 101_250);
}
