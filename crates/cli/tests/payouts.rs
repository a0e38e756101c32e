//! `lantern payout`, as an office runs it.

mod harness;

use harness::Net;
use std::fs;

#[test]
fn a_spreadsheets_file_is_paid_once_and_only_when_it_is_meant() {
    let net = Net::start("");
    let bob = net.address("bob");
    let before = net.balance(bob);
    let write = |text: String| fs::write(net.path("wages.csv"), text).unwrap();

    write(format!("address,amount_cents\n{bob},125\n"));
    net.run("payout wages.csv --id a").fails("never in cents");

    write(format!(
        "Wages\r\nName;Amount;Address\r\nBob;1,25;{bob}\r\nBob;2;{bob}\r\n;;\r\n"
    ));
    let rehearsed = net.run("payout wages.csv --id a --dry-run").ok();
    assert_eq!(rehearsed["rows"], 2);
    assert_eq!(rehearsed["total"], "325");
    assert_eq!(net.balance(bob), before);

    assert_eq!(net.run("payout wages.csv --id a").ok()["receipts"], 2);
    net.run("payout wages.csv --id A")
        .fails("nothing was signed");
    assert_eq!(net.run("payout wages.csv --id a").ok()["signed_before"], 2);
    assert_eq!(net.balance(bob), before + 325);
}
