//! Scenarios: that the files are sound, and that a small one is played and judged, on one machine and as steps.

mod common;
mod folders;

use common::{alone, assert_clean, lab, succeed};
use folders::Machines;
use serde_json::{Value, json};
use std::{
    fs,
    path::Path,
    process::{Child, Command, Stdio},
    time::SystemTime,
};
use tempfile::tempdir;

/// Neither side of the partition has a quorum, so what is due when it begins waits for two seconds.
const SMALL: &str = r#"
seed = 1
faults = [{ from = 1, until = 3, fault = "partition", validators = [0, 1], gateways = [0] }]
network = { validators = 4, gateways = 2, wallets = 5000 }
load = { rate = 200, seconds = 5, reads = 10 }
clients = { loads = 2 }
wide_area = { round_trip_ms = [[0, 40], [40, 0]], validator_sites = [0, 1], gateway_sites = [0, 1] }

[limits]
"confirm_ms.p50" = { at_least = 40 }
"confirm_ms.max" = { at_least = 1000 }
"#;

fn last_line(stdout: &[u8]) -> Value {
    serde_json::from_str(
        String::from_utf8_lossy(stdout)
            .lines()
            .last()
            .expect("there is a result"),
    )
    .unwrap()
}

/// The commands that play `file` on `hosts`, or why there are none.
fn steps(folder: &Path, file: &str, hosts: &str) -> Result<String, String> {
    let line = format!("scenario {file} --steps --validator-hosts {hosts} --gateway-hosts {hosts}");
    let output = lab(folder, &line).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() {
        Ok(text(output.stdout))
    } else {
        Err(text(output.stderr))
    }
}

#[test]
fn every_scenario_in_the_repository_is_sound() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let files: Vec<_> = fs::read_dir(&folder)
        .unwrap()
        .map(|entry| entry.unwrap().file_name())
        .collect();
    assert!(!files.is_empty());
    for file in files {
        steps(&folder, file.to_str().unwrap(), "a,b").unwrap();
    }
}

#[test]
fn every_attack_on_one_machine_can_be_read() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("scenarios");
    for file in fs::read_dir(&folder).unwrap() {
        let name = file.unwrap().file_name();
        let error = steps(&folder, name.to_str().unwrap(), "a,b").unwrap_err();
        assert!(error.contains("only on one machine"), "{error}");
    }
}

#[test]
fn a_mistake_in_a_scenario_is_refused() {
    let folder = tempdir().unwrap();
    for (right, wrong, complaint) in [
        ("reads", "raeds", "--raeds"),
        ("clients", "cleints", "cleints"),
        ("[0, 1], gateways", "[0, 4], gateways", "no validator-4"),
        ("[0, 1], gateways", "[0, 0], gateways", "overlap"),
        (
            "from = 1, until = 3",
            "from = 6, until = 7",
            "after the load",
        ),
        ("[40, 0]", "[41, 0]", "both ends"),
        ("partition", "lossy", "need an amount"),
    ] {
        fs::write(
            folder.path().join("wrong.toml"),
            SMALL.replace(right, wrong),
        )
        .unwrap();
        let error = steps(folder.path(), "wrong.toml", "a").unwrap_err();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn faults_of_whole_machines_are_printed_with_the_steps_and_never_skipped() {
    let folder = tempdir().unwrap();
    let scenario = SMALL.replace("partition", "split");
    fs::write(folder.path().join("split.toml"), scenario).unwrap();

    let text = steps(folder.path(), "split.toml", "a,b,c,d").unwrap();
    assert!(text.contains(r#""machines":["a","b"]"#), "{text}");

    let played = lab(folder.path(), "scenario split.toml --out out").output();
    let complaint = String::from_utf8(played.unwrap().stderr).unwrap();
    assert!(complaint.contains("need many machines"), "{complaint}");
}

#[test]
fn a_scenario_is_played_with_its_delays_and_faults_and_fails_on_a_missed_limit() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("small.toml"), SMALL).unwrap();
    let changes = "--set load.rate=300 --set clients.examiner=1 --set limits.offered={at_most=1} --operators 2";
    let output = lab(
        folder.path(),
        &format!("scenario small.toml {changes} --out out"),
    )
    .output()
    .unwrap();

    let result = last_line(&output.stdout);
    assert_clean(&result, 1_000);
    assert_eq!(
        result["limits_missed"],
        json!(["offered is 1000, and must be at most 1"])
    );
    assert!(result["examined"]["P8 a read after a receipt is exact"]["tried"].as_u64() > Some(0));
    assert!(!output.status.success());
}

/// Z861. For a second, crashing senders reach only validator 0, which can pass nothing on.
#[test]
fn a_crashed_transfer_is_sent_again_if_its_only_holder_loses_its_disk() {
    const WIPED: &str = r#"
        seed = 1
        faults = [
            { from = 1, until = 4, fault = "kill", validators = [1, 2, 3] },
            { from = 2, until = 4, fault = "wipe", validators = [0] },
        ]
        network = { validators = 4, gateways = 1, wallets = 5000 }
        load = { rate = 200, seconds = 5, crash_rate = 0.1 }
    "#;
    let _alone = alone();
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("wiped.toml"), WIPED).unwrap();
    let played = lab(folder.path(), "scenario wiped.toml --out out").output();
    let output = played.unwrap();

    let result = last_line(&output.stdout);
    assert_eq!(result["violations"], json!([]));
    assert_eq!(result["unstuck"], result["crashed"]);
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(log.contains("only [0] held a crashed transfer"), "{log}");
}

/// Reads pile up without end, and two gateways are out of reach. The lab may open only 1,024 files.
#[test]
fn a_run_that_stalls_is_judged() {
    const STALLED: &str = r#"
        seed = 1
        faults = [{ from = 1, until = 14, fault = "partition", validators = [0, 1], gateways = [0] }]
        network = { validators = 4, gateways = 3, wallets = 5000 }
        load = { rate = 50, seconds = 4, reads = 400, patience = 3 }
        wide_area = { round_trip_ms = [[0]], validator_sites = [0], gateway_sites = [0] }
    "#;
    let _alone = alone();
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("stalled.toml"), STALLED).unwrap();
    let played = lab(folder.path(), "scenario stalled.toml --out out");
    let output = Command::new("sh")
        .args(["-c", r#"ulimit -n 1024 && exec "$@""#, "sh"])
        .arg(played.get_program())
        .args(played.get_args())
        .current_dir(folder.path())
        .output()
        .unwrap();

    let log = String::from_utf8_lossy(&output.stderr);
    assert!(!log.contains("Too many open files"), "{log}");
    let result = last_line(&output.stdout);
    assert!(result["violations"].to_string().contains("P5"), "{result}");
    assert_eq!(result["ledgers_compared"], 4);
    assert!(!output.status.success());
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn the_printed_steps_play_the_same_scenario_on_two_machines() {
    const HOSTS: [&str; 2] = ["127.0.0.2", "127.0.0.3"];
    let _alone = alone();
    let folder = Machines(tempdir().unwrap());
    let folder = folder.0.path();
    fs::write(folder.join("small.toml"), SMALL).unwrap();
    let text = steps(folder, "small.toml", &HOSTS.join(",")).unwrap();
    let commands: Vec<_> = text
        .lines()
        .filter_map(|line| line.strip_prefix("lantern-lab "))
        .collect();
    let [prepare, up, ready, loads @ .., state, merge] = &commands[..] else {
        panic!("{text}")
    };

    // This stands for the shell. The machines share a folder here, so each needs a `--dir` of its own.
    let fill_in = |host: &str, command: &str, start: u64| {
        let line = command
            .split(['#', '&'])
            .next()
            .unwrap()
            .replace('\'', "")
            .replace("--json", "");
        line.replace("--dir=net", "--dir=$ME")
            .replace("$ME", host)
            .replace("$START", &start.to_string())
    };
    let on = |host: &str, command: &str, start: u64| lab(folder, &fill_in(host, command, start));
    let everywhere = |command: &str| {
        HOSTS
            .iter()
            .for_each(|host| _ = succeed(folder, &fill_in(host, command, 0)))
    };

    everywhere(&format!(
        "{prepare} --port={}",
        lantern_net::reserve_ports(18).unwrap()
    ));
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 12;
    let _up = HOSTS.map(|host| Running(on(host, up, start).spawn().unwrap()));
    everywhere(ready);

    let begin = |load: &&str| {
        on(load.rsplit_once("# ").unwrap().1, load, start)
            .stdout(Stdio::null())
            .spawn()
            .unwrap()
    };
    let loads: Vec<_> = loads.iter().map(begin).collect();
    assert!(
        loads
            .into_iter()
            .all(|mut load| load.wait().unwrap().success())
    );
    everywhere(state);

    let summaries = fs::read_dir(folder.join("results"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let output = on("", &merge.replace("results/*.summary", ""), 0)
        .args(summaries)
        .output()
        .unwrap();
    let result = last_line(&output.stdout);
    assert_clean(&result, 1_000);
    assert_eq!(result["limits_missed"], json!([]));
    assert!(output.status.success());
}
