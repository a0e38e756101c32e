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
    let (mut paid, mut claim) = (100, genesis["checkpoint"]["claim"].clone());
    eventually("a checkpoint holds the payments", || {
        let audit = net.run("audit").lines.remove(0);
        let is_whole = audit["state"]["transfers"] == paid;
        // A cut may fall within a payout. The next is not due until the log grows again.
        if !is_whole && audit["checkpoint"]["claim"] != claim {
            claim = audit["checkpoint"]["claim"].clone();
            pay(&net, &paid.to_string(), 100);
            paid += 100;
        }
        is_whole
    });
    net.kill(Validator(0));
    assert_eq!(net.run("audit").ok()["supply"], supply);
    net.kill_all();
    net.run("audit").fails("no validator answered");
}
