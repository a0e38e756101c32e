//! A wallet that is restored from its phrase gets its history back from an indexer, and pays nobody twice.

mod harness;

use harness::{Net, Server::*};
use std::fs;

/// Writes `wages.csv`, which pays Bob 1.00 in each row, with these references.
fn write_wages(net: &Net, references: &[&str]) {
    let bob = net.address("bob");
    let rows = references
        .iter()
        .map(|reference| format!("{bob},1{reference}\n"));
    fs::write(net.path("wages.csv"), rows.collect::<String>()).unwrap();
}

#[test]
fn the_whole_history_comes_back_and_adds_up() {
    let net = Net::start("--indexer");
    let alice = net.address("alice");
    let bob = net.address("bob");
    // More than one page of it.
    fs::write(net.path("many.csv"), format!("{bob},0.01\n").repeat(1_100)).unwrap();
    net.run("payout many.csv --id many").ok();
    net.run(&format!("pay {alice} 2 --wallet localnet/wallets/bob"))
        .ok();
    net.restore_alice();

    // A wallet that ships with only the genesis has the opening balance proved by the indexer.
    fs::create_dir(net.path("bare")).unwrap();
    fs::copy(
        net.path("localnet/network/genesis.json"),
        net.path("bare/genesis.json"),
    )
    .unwrap();

    let peers = &net.folder.peers;
    let mut history = net.run(&format!(
        "history --wallet restored --limit 2000 --collect 120 --network bare --gateway {} --indexer {} --indexer {}",
        peers.gateways[0], "http://127.0.0.1:2", peers.indexers[0]
    ));
    let verdict = history.lines.pop().unwrap();
    assert_eq!(
        (&verdict["complete"], &verdict["opening"]),
        (&true.into(), &"100000".into())
    );
    assert_eq!((history.code, history.lines.len()), (Some(0), 1_101));
}

#[test]
fn a_repeated_payout_pays_only_the_rows_that_were_not_paid() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    write_wages(&net, &[""; 3]);
    net.run("payout wages.csv --id january").ok();
    net.run(&format!("pay {bob} 1 --id rent")).ok();
    let link = format!("pay lantern:{bob}?amount=1&reference={}", "5e".repeat(16));
    let receipt = net.run(&link).ok();

    net.restore_alice();
    write_wages(&net, &[""; 4]);
    let payout = net
        .run("payout wages.csv --id january --wallet restored")
        .ok();
    assert_eq!(payout["signed_before"], 3);
    net.run(&format!("pay {bob} 2 --id rent --wallet restored"))
        .fails("already names a different payment");
    net.run(&format!("pay {bob} 1 --id rent --wallet restored"))
        .ok();
    assert_eq!(
        net.run(&format!("{link} --wallet restored")).ok()["inclusion"],
        receipt["inclusion"]
    );
    assert_eq!(net.balance(bob), 100_600);

    // The same rows under another id are another payout.
    net.run("payout wages.csv --id february --wallet restored")
        .ok();
    assert_eq!(net.balance(bob), 101_000);
}

#[test]
fn rows_with_references_of_their_own_are_not_guessed_at() {
    let net = Net::start("--indexer");
    let deposit = format!(",{}", "de".repeat(16));
    write_wages(&net, &[&deposit, ""]);
    net.run("payout wages.csv --id january").ok();

    net.restore_alice();
    write_wages(&net, &[&deposit, "", &deposit]);
    for id in ["january", "february"] {
        net.run(&format!("payout wages.csv --id {id} --wallet restored"))
            .fails("1 of these payments match");
    }
    assert_eq!(net.balance(net.address("bob")), 100_200);
    net.run("payout wages.csv --id january --wallet restored --paid-before")
        .ok();
    assert_eq!(net.balance(net.address("bob")), 100_300);
}

#[test]
fn nothing_is_signed_while_the_indexer_is_down() {
    let mut net = Net::start("--indexer");
    write_wages(&net, &[""; 3]);
    net.run("payout wages.csv --id january").ok();
    net.kill(Indexer);

    net.restore_alice();
    harness::eventually("the wallet gets as far as asking the indexer", || {
        let payout = net.run("payout wages.csv --id january --wallet restored --timeout 1");
        assert_eq!(payout.code, Some(1));
        payout.lines[0]["error"]
            .as_str()
            .unwrap()
            .contains("no indexer has shown them")
    });

    net.launch(Indexer);
    net.run("payout wages.csv --id january --wallet restored")
        .ok();
    assert_eq!(net.balance(net.address("bob")), 100_300);
}

#[test]
fn a_pruned_wallet_is_smaller_and_forgets_no_id() {
    let net = Net::start("--indexer");
    let size = || {
        let outbox = format!(
            "localnet/wallets/alice/outbox-{}.sqlite",
            net.network().id()
        );
        fs::metadata(net.path(&outbox)).unwrap().len()
    };
    let lunch = format!("pay {} 1 --id lunch", net.address("bob"));
    let receipt = net.run(&lunch).ok();
    write_wages(&net, &[""; 500]);
    net.run("payout wages.csv --id january").ok();

    let before = size();
    assert_eq!(net.run("prune").ok()["dropped"], 0);
    assert_eq!(net.run("prune --keep-days 0").ok()["dropped"], 501);
    assert!(
        size() < before * 2 / 3,
        "{} of {before} bytes remain",
        size()
    );

    harness::eventually("the indexer has the receipt", || {
        net.run(&lunch).code == Some(0)
    });
    assert_eq!(net.run(&lunch).ok()["inclusion"], receipt["inclusion"]);
    assert_eq!(
        net.run("payout wages.csv --id january").ok()["signed_before"],
        500
    );
    assert_eq!(net.balance(net.address("bob")), 150_100);
}
