//! `lantern localnet`, as a newcomer meets it.

mod harness;

use harness::{Outcome, Process, eventually, lantern};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    io::{BufRead as _, BufReader},
    net::TcpStream,
    path::Path,
    process::Stdio,
};

fn start(folder: &Path) -> (Process, Value) {
    let mut process =
        Process::spawn(lantern(folder, "localnet --port 0 --json").stdout(Stdio::piped()));
    let line = BufReader::new(process.stdout.as_mut().unwrap())
        .lines()
        .next()
        .unwrap()
        .unwrap();
    let ready: Value = serde_json::from_str(&line).unwrap();
    assert!(ready["error"].is_null(), "{ready}");
    (process, ready)
}

fn all_stopped(ready: &Value) -> bool {
    let servers = ["validators", "gateways"]
        .iter()
        .flat_map(|kind| ready["peers"][kind].as_array().unwrap());
    servers
        .map(|endpoint| endpoint.as_str().unwrap().trim_start_matches("http://"))
        .all(|endpoint| TcpStream::connect(endpoint).is_err())
}

#[test]
fn it_pays_stops_everything_and_resumes_the_same_ledger() {
    let folder = tempfile::tempdir().unwrap();
    let run = |args: &str| Outcome::of(lantern(folder.path(), args).env("LANTERN_TIMEOUT", "120"));
    let (mut localnet, ready) = start(folder.path());
    let bob = ready["receipt"]["inclusion"]["transfer"]["recipient"]
        .as_str()
        .unwrap();
    run(&format!("pay {bob} 5 --receipt paid.json")).ok();
    run("localnet").fails("running already");

    kill_process(Pid::from_child(&localnet), Signal::INT).unwrap();
    assert!(localnet.wait().unwrap().success());
    assert!(all_stopped(&ready));
    assert_eq!(run("verify paid.json").ok()["transfer"]["amount"], "500");

    let (localnet, again) = start(folder.path());
    assert_eq!(
        (&again["network"], &again["receipt"]),
        (&ready["network"], &ready["receipt"])
    );
    assert_eq!(run(&format!("balance {bob}")).ok()["balance"], "101750");
    drop(localnet);
    eventually("the servers of a killed localnet stop", || {
        all_stopped(&again)
    });
}
