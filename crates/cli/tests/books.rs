//! `lantern audit`, as an outsider runs it.

mod harness;

use harness::{Net, Server::*, eventually};
use std::fs;

/// Alice pays Bob `rows` times.
fn pay(net: &Net, id: &str, rows: usize) {
    fs::write(
        net.path("rows.csv"),
        format!("{},0.01\n", net.address("bob")).repeat(rows),
    )
    .unwrap();
    net.run(&format!("payout rows.csv --id {id}")).ok();
}

#[test]
fn an_audit_adds_a_checkpoint_up_to_the_supply() {
    let mut net = Net::start("--checkpoint-bytes 1000");
    let supply = net.network().genesis().supply.to_string();
    let genesis = net.run("audit").lines.remove(0);
    assert_eq!(
        (&genesis["supply"], &genesis["state"]["transfers"]),
        (&supply.clone().into(), &0.into())
    );

    pay(&net, "a", 100);
    eventually("a checkpoint holds the payments", || {
        net.run("audit").lines[0]["state"]["transfers"] == 100
    });
    net.kill(Validator(0));
    assert_eq!(net.run("audit").ok()["supply"], supply);
    net.kill_all();
    net.run("audit").fails("no validator answered");
}
