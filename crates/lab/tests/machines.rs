//! A run on many machines, played on one: each "machine" is a loopback address and a folder of its own.

mod common;
mod folders;

use common::{alone, assert_clean, lab, succeed};
use folders::Machines;
use std::{
    io::{BufRead, BufReader},
    process::{Child, Stdio},
    time::SystemTime,
};

const HOSTS: [&str; 4] = ["127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"];

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn machines_that_share_nothing_make_one_checked_run() {
    let _alone = alone();
    let folder = Machines(tempfile::tempdir().unwrap());
    let folder = folder.0.path();
    let validators = HOSTS[..2].join(",");
    let gateways = HOSTS[2..].join(",");
    let port = lantern_net::reserve_ports(18).unwrap();
    let prepare = |host| {
        let network = format!("--validators 4 --wallets 5000 --seed 1 --port {port}");
        let hosts =
            format!("--validator-hosts {validators} --gateway-hosts {gateways} --host {host}");
        succeed(
            folder,
            &format!("prepare {network} {hosts} --dir {host} --cache {host}.cache"),
        )["network"]
            .clone()
    };
    assert!(HOSTS.map(prepare).windows(2).all(|pair| pair[0] == pair[1]));

    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let floors = HOSTS.map(|host| {
        let line = format!(
            "floor --dir {host} --start-at {start} --rate 200 --seconds 1 --absent 1 --out {host}.floor"
        );
        lab(folder, &line).stdout(Stdio::null()).spawn().unwrap()
    });
    for mut floor in floors {
        assert!(floor.wait().unwrap().success());
    }

    let _up = HOSTS.map(|host| Running(lab(folder, &format!("up --dir {host}")).spawn().unwrap()));
    HOSTS
        .iter()
        .for_each(|host| _ = succeed(folder, &format!("ready --dir {host}")));

    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let loads = [0, 1].map(|shard| {
        let traffic = format!(
            "--rate 200 --seconds 3 --reads 20 --cheats 4 --retry impatient --start-at {start}"
        );
        let line = format!(
            "load --dir {} --shard {shard} --shards 2 {traffic} --out {shard}.load",
            HOSTS[2 + shard]
        );
        lab(folder, &line).stdout(Stdio::null()).spawn().unwrap()
    });
    assert!(
        loads
            .into_iter()
            .all(|mut load| load.wait().unwrap().success())
    );
    for (index, host) in HOSTS.iter().enumerate() {
        succeed(folder, &format!("state --dir {host} --out {index}.state"));
    }

    let merge = "merge --cache cache --out out 0.load 1.load 0.state 2.state 3.state";
    let floors = HOSTS.map(|host| format!("{host}.floor")).join(" ");
    let result = succeed(folder, &format!("{merge} 1.state {floors}"));
    assert_eq!(result["floor"]["absent"], 1);
    assert!(result["p99_over_floor"].as_f64() > Some(0.0));
    assert_clean(&result, 600);
    assert_eq!(result["machines"].as_object().unwrap().len(), HOSTS.len());

    // Only a validator can say how long verifying took, so its reports came all the way.
    let breakdown = &result["breakdown"];
    assert!(breakdown["all"]["stages_ms"]["verify"].as_f64() > Some(0.0));
    let plot = lab(folder, "plot out --breakdown --out stages.svg").status();
    assert!(plot.unwrap().success());

    assert!(
        !lab(folder, merge).output().unwrap().status.success(),
        "a missing state voids the run"
    );
}

#[test]
fn machines_that_share_nothing_give_a_dark_seat_a_new_key() {
    let _alone = alone();
    let folder = Machines(tempfile::tempdir().unwrap());
    let folder = folder.0.path();
    let hosts = [HOSTS[0], HOSTS[1]];
    let port = lantern_net::reserve_ports(23).unwrap();
    let network = format!("--validators 4 --faulty 1:dark --wallets 5000 --seed 1 --port {port}");
    let places = format!(
        "--validator-hosts {} --gateway-hosts {}",
        hosts.join(","),
        hosts[0]
    );
    for host in hosts {
        let own = format!("--host {host} --dir {host} --cache cache");
        succeed(folder, &format!("prepare {network} {places} {own}"));
    }
    let run = |line: String| Running(lab(folder, &line).spawn().unwrap());
    let _up = hosts.map(|host| run(format!("up --dir {host}")));
    for host in hosts {
        succeed(folder, &format!("ready --dir {host}"));
    }

    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let mut replacing = hosts.map(|host| {
        let mut command = lab(
            folder,
            &format!("replace --dir {host} --start-at {start} 1@1"),
        );
        Running(command.stderr(Stdio::piped()).spawn().unwrap())
    });
    let traffic = format!("--rate 100 --seconds 6 --replace 1@1 --start-at {start}");
    succeed(
        folder,
        &format!("load --dir {} {traffic} --out load", hosts[0]),
    );
    for Running(child) in &mut replacing {
        let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().ends_with("every new key here votes")));
    }
    for host in hosts {
        succeed(folder, &format!("state --dir {host} --out {host}.state"));
    }

    let states = hosts.map(|host| format!("{host}.state")).join(" ");
    let result = succeed(
        folder,
        &format!("merge --cache cache --out out load {states}"),
    );
    assert_clean(&result, 600);
    assert_eq!(result["replaced"], 1);
}

#[test]
fn the_examining_clients_find_nothing_wrong_across_a_lost_disk() {
    let _alone = alone();
    let folder = Machines(tempfile::tempdir().unwrap());
    let folder = folder.0.path();
    let host = HOSTS[0];
    let port = lantern_net::reserve_ports(18).unwrap();
    let network = format!(
        "--validators 4 --wallets 5000 --reserve 0 --seed 1 --port {port} --dir net --cache cache"
    );
    succeed(
        folder,
        &format!("prepare {network} --validator-hosts {host} --gateway-hosts {host} --host {host}"),
    );

    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let run = format!("--dir net --start-at {start} --seconds 10");
    let _up = Running(
        lab(folder, &format!("up {run} --wipe-at 2"))
            .spawn()
            .unwrap(),
    );
    let checks = succeed(
        folder,
        &format!("examine {run} --shard 0 --shards 1 --out load"),
    );
    assert!(checks["P8 a read after a receipt is exact"]["tried"].as_u64() > Some(0));
    succeed(folder, "state --dir net --out state");
    assert_clean(
        &succeed(folder, "merge --cache cache --out out load state"),
        0,
    );

    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let idle =
        format!("examine --dir net --start-at {start} --seconds 0 --shard 0 --shards 1 --out idle");
    assert_eq!(
        succeed(folder, &idle)["P7 some receipt was withheld"]["failed"],
        1,
        "it tested none"
    );
}

#[test]
fn the_examiner_holds_an_indexer_and_a_merchant_to_the_ledger() {
    let _alone = alone();
    let folder = Machines(tempfile::tempdir().unwrap());
    let folder = folder.0.path();
    let host = HOSTS[0];
    let port = lantern_net::reserve_ports(16).unwrap();
    let network = format!("--validators 4 --wallets 5000 --seed 1 --port {port}");
    let hosts = format!("--validator-hosts {host} --gateway-hosts {host} --host {host}");
    succeed(
        folder,
        &format!("prepare {network} {hosts} --dir net --cache cache"),
    );
    let _up = Running(lab(folder, "up --dir net").spawn().unwrap());
    succeed(folder, "ready --dir net");

    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let run = format!("--dir net --start-at {start} --seconds 4 --shard 0 --shards 1");
    succeed(
        folder,
        &format!("examine {run} --services services --out load"),
    );
    succeed(folder, "state --dir net --out state");

    let result = succeed(folder, "merge --cache cache --out out load state services");
    assert_clean(&result, 0);
    assert_eq!(result["merchant"]["paid"], 400);
    assert!(result["indexer"]["indexed"].as_u64() > Some(400));
}
