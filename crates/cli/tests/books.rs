//! `lantern audit` and `lantern export`, as an outsider runs them.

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

#[test]
fn an_export_holds_each_transfer_once_across_a_crash_and_a_change_of_validator() {
    let mut net = Net::start("");
    let export = |net: &Net, total: u64| {
        eventually("all is exported", || {
            net.run("export books.jsonl").ok()["total"] == total
        });
        assert_eq!(
            net.run("verify --export books.jsonl").ok()["transfers"],
            total
        );
    };
    pay(&net, "a", 30);
    export(&net, 30);
    let whole = fs::read_to_string(net.path("books.jsonl")).unwrap();
    fs::write(net.path("books.jsonl"), format!("{whole}{}", &whole[..100])).unwrap();
    net.kill(Validator(0));
    pay(&net, "b", 20);
    export(&net, 50);

    fs::write(
        net.path("forged.jsonl"),
        whole.replacen("\"amount\":\"1\"", "\"amount\":\"2\"", 1),
    )
    .unwrap();
    net.run("verify --export forged.jsonl")
        .fails("line 1 proves nothing");
    net.run("export rows.csv").fails("not an export");
}
