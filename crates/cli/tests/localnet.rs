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

/// Bug Z18. A start gives every server a new port, and so writes the settings and the network folder again.
#[test]
fn a_start_that_is_killed_as_it_writes_loses_no_file() {
    const PREPARE: &str = "localnet --port 0 --prepare";
    let folder = tempfile::tempdir().unwrap();
    let prepare = || Outcome::of(&mut lantern(folder.path(), PREPARE)).ok();
    let founded = prepare();

    // The kernel kills it once a file grows past so many blocks of 512 bytes. Only the genesis needs a second.
    for blocks in [0, 1] {
        let script = format!("ulimit -c 0; ulimit -f {blocks}; exec \"$0\" {PREPARE}");
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_lantern")]);
        let killed = shell.current_dir(folder.path()).output().unwrap();
        assert!(!killed.status.success());

        let resumed = prepare();
        assert_eq!(resumed["network"], founded["network"]);
        assert_eq!(resumed["peers"]["validators"].as_array().unwrap().len(), 4);
    }
}

#[tokio::test]
async fn the_demo_shop_keeps_its_keys_over_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let keys = async || {
        let mut command = lantern(
            folder.path(),
            "localnet --port 0 --shop --shop-port 0 --json",
        );
        let mut process = Process::spawn(command.stdout(Stdio::piped()));
        let open = BufReader::new(process.stdout.as_mut().unwrap())
            .lines()
            .map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap())
            .find(|said| said["api_key"].is_string())
            .unwrap();
        let url = format!(
            "{}{}",
            open["shop"].as_str().unwrap(),
            lantern_client::ShopKeys::PATH
        );
        let link_keys: Value = reqwest::get(url)
            .await
            .unwrap()
            .error_for_status()
            .unwrap()
            .json()
            .await
            .unwrap();
        kill_process(Pid::from_child(&process), Signal::INT).unwrap();
        process.wait().unwrap();
        (open["api_key"].clone(), link_keys)
    };
    assert_eq!(keys().await, keys().await);
}

#[test]
fn a_wallet_joins_by_url_only_the_network_whose_id_it_was_given() {
    let folder = tempfile::tempdir().unwrap();
    let settings = [("LANTERN_TIMEOUT", "120"), ("LANTERN_NETWORK", "network")];
    let run = |args: &str| Outcome::of(lantern(folder.path(), args).envs(settings));
    let (_localnet, ready) = start(folder.path());
    let url = ready["peers"]["gateways"][0].as_str().unwrap();
    let id = ready["network"].as_str().unwrap();

    let unpinned = lantern(folder.path(), &format!("join {url}")).output();
    assert!(!unpinned.unwrap().status.success());
    run(&format!("join {url} --id {}", "0".repeat(64))).fails("another network");
    run(&format!("join {url}/shop --id {id}")).fails("cannot get a genesis");
    assert!(!folder.path().join("network").exists());

    run(&format!("join {url} --id {id}")).ok();
    run(&format!("join {url} --id {id}")).fails("not empty");
    let bob = ready["receipt"]["inclusion"]["transfer"]["recipient"]
        .as_str()
        .unwrap();
    run(&format!("pay {bob} 5")).ok();
    assert_eq!(run(&format!("balance {bob}")).ok()["balance"], "101750");
}
