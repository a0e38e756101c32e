//! Short runs of real processes. They assert what must hold on any machine, and so nothing about speed.

mod common;

use common::{alone, assert_clean, lab, succeed};
use serde_json::Value;
use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpStream,
    process::Stdio,
    time::Duration,
};
use tempfile::tempdir;

const SMALL: &str = "bench --validators 4 --wallets 20000 --out out --seed 1";

/// Wallet 20,000 spends money that is still on its way, and wallet 2 comes back after crashing.
const ACTS: &str = "at_us,from,to,amount,act
0,1,20000,700,pay
1,20000,9,700,pay
1000,2,9,5,crash
2000,2,9,6,pay
3000,3,9,7,withhold
4000,4,9,8,pay
4001,4,9,8,equivocate
5000,5,9,1000001,overdraw
6000,6,9,9223372036854775807,overdraw
7000,7,7,1000000,pay
8000,9,4,1,pay
";

fn evidence(result: &Value, promise: &str) -> u64 {
    result["promises"][promise]["evidence"].as_u64().unwrap()
}

#[test]
fn a_plain_run_confirms_everything_and_leaves_no_store() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let result = succeed(
        folder.path(),
        &format!("{SMALL} --rate 300 --seconds 3 --reads 20"),
    );
    assert_clean(&result, 900);
    for key in ["confirm_ms", "settle_ms", "read_ms", "load_lag_ms"] {
        assert!(result[key]["max"].is_number(), "{key}: {result}");
    }

    for key in [
        "settled_per_s",
        "rules_cpu_us",
        "worst_10s_p99_ms",
        "validator_rss_mib",
        "validator_disk_mib",
    ] {
        assert!(result[key].is_number(), "{key}: {result}");
    }

    assert!(
        result["batched_per_confirmed"].as_f64() >= Some(1.0),
        "{result}"
    );
    let mut left: Vec<_> = fs::read_dir(folder.path().join("out"))
        .unwrap()
        .map(|entry| entry.unwrap().file_name())
        .collect();
    left.sort();
    assert_eq!(
        left,
        ["histograms.json", "logs", "result.json", "timeline.json"]
    );
}

#[test]
fn all_five_acts_end_as_they_must_with_and_without_a_liar() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("acts.csv"), ACTS).unwrap();
    for faulty in ["0:dark", "1:lying"] {
        let result = succeed(
            folder.path(),
            &format!("{SMALL} --trace acts.csv --faulty {faulty} --retry impatient"),
        );
        assert_clean(&result, 6);
        assert_eq!(result["unstuck"], 1);
        assert_eq!(evidence(&result, "P3 Unique"), 1);
        assert_eq!(evidence(&result, "P6 Finishable"), 2);
    }
}

#[test]
fn a_payment_that_cannot_be_confirmed_fails_the_run() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    fs::write(
        folder.path().join("unfunded.csv"),
        "at_us,from,to,amount,act\n0,20000,1,1,pay\n",
    )
    .unwrap();

    let output = lab(
        folder.path(),
        &format!("{SMALL} --trace unfunded.csv --patience 1"),
    )
    .output()
    .unwrap();
    assert!(!output.status.success());
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        (&result["confirmed"], &result["confirm_ms"]["p50"]),
        (&0.into(), &Value::Null)
    );
    assert!(result["violations"][0].as_str().unwrap().starts_with("P5"));
}

#[test]
fn with_one_liar_too_many_the_double_spend_succeeds_and_is_reported() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    fs::write(
        folder.path().join("spend.csv"),
        "at_us,from,to,amount,act\n0,1,2,5,equivocate\n",
    )
    .unwrap();

    let output = lab(
        folder.path(),
        &format!("{SMALL} --trace spend.csv --faulty 2:lying"),
    )
    .output()
    .unwrap();
    assert!(!output.status.success());

    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(
        result["promises"]["P3 Unique"]["violations"]
            .as_u64()
            .unwrap()
            > 0,
        "{result}"
    );
}

#[test]
fn every_promise_holds_in_chaos() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let result = succeed(
        folder.path(),
        &format!(
            "{SMALL} --rate 300 --seconds 15 --reads 10 --chaos 1 --retry impatient --reserve 0"
        ),
    );
    assert_clean(&result, 4_500);
    assert!(evidence(&result, "P9 Catch-up") + evidence(&result, "P10 Amnesia") > 0);
}

#[test]
fn a_busy_sender_is_staked_and_ordinary_ones_are_not() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let payroll: String = (0..100)
        .map(|row| format!("{row},1,{},5,pay\n", row + 2))
        .collect();
    fs::write(
        folder.path().join("payroll.csv"),
        format!("at_us,from,to,amount,act\n{payroll}100,2,3,5,pay\n"),
    )
    .unwrap();

    let result = succeed(
        folder.path(),
        &format!("{SMALL} --trace payroll.csv --reserve 10 --cache cache"),
    );
    assert_clean(&result, 101);
    // Depth starts at 16, and each reserve buys 16 more.
    assert_eq!(result["staked"], 60);
}

#[test]
fn shipped_wallets_outlast_a_freeze_of_the_quorum_and_a_dead_gateway() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let faults = "--freeze 2@1+3 --kill-gateway-at 2";
    let result = succeed(
        folder.path(),
        &format!("{SMALL} --rate 200 --seconds 5 {faults}"),
    );
    assert_clean(&result, 1_000);
    assert!(
        result["confirm_ms"]["max"].as_f64() > Some(2_000.0),
        "the freeze held nothing up: {result}"
    );
}

#[test]
fn no_node_outlives_a_lab_that_is_killed() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let line = format!("{SMALL} --rate 10 --seconds 600");
    let mut lab = lab(folder.path(), &line)
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut progress = BufReader::new(lab.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("confirmed")));

    let network = folder
        .path()
        .join(format!("out/scratch-{}/nodes/network", lab.id()));
    let peers = lantern_net::NetworkFolder::load(&network).unwrap().peers;
    let listening = || {
        peers
            .validators
            .iter()
            .filter(|endpoint| TcpStream::connect(endpoint).is_ok())
            .count()
    };
    assert_eq!(listening(), 4);
    lab.kill().and_then(|()| lab.wait()).unwrap();
    assert!((0..600).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        listening() == 0
    }));
}

#[test]
fn an_indexer_that_is_killed_beside_a_liar_holds_each_payment_once() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let network = "history --validators 4 --wallets 20000 --out out --seed 1 --faulty 1:lying";
    let result = succeed(folder.path(), &format!("{network} --rate 300 --seconds 4"));
    assert_clean(&result, 1_200);
    assert!(result["indexed"].as_u64() >= Some(1_200), "{result}");
    assert_eq!([&result["missing"], &result["repeated"]], [0, 0]);
    assert!(result["lag_with_kill_ms"]["max"].is_number(), "{result}");
}

#[test]
fn sdk_wallets_and_their_merchants_are_timed_and_checked_beside_a_hung_gateway() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let line = format!("{SMALL} --rate 100 --seconds 2 --sdk-wallets 15 --hang-gateway-at 1");
    let result = succeed(folder.path(), &line);
    assert_clean(&result, 200);
    assert_eq!(result["faults"], 1);
    assert_eq!(result["sdk_confirmed"], 30);
    assert!(evidence(&result, "P1 Confirmed") >= 230, "{result}");
    assert_eq!(result["taps"], 15);
    assert_eq!(result["merchant_missed"], 0);
    for key in ["sdk_confirm_ms", "sdk_merchant_ms", "tap_ms"] {
        assert!(result[key]["p9999"].is_number(), "{key}: {result}");
    }
}

#[test]
fn wallets_that_leave_a_hung_gateway_send_copies_and_are_not_refused() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let line = format!("{SMALL} --rate 100 --seconds 2 --hang-gateway-at 1");
    let result = succeed(folder.path(), &line);
    assert!(result["copies"].as_u64() > Some(0), "{result}");
    assert_eq!(result["refused"], 0);
}

#[test]
fn a_run_whose_thief_gives_up_is_void() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let line = format!("{SMALL} --rate 100 --seconds 4 --steal 91@0+4");
    let output = lab(folder.path(), &line).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(!output.status.success());
    assert!(said.contains("Steal of validator-3 failed"), "{said}");
}

#[test]
fn the_emulator_delays_and_loses_packets_or_says_what_it_lacks() {
    let _alone = alone();
    let folder = tempdir().unwrap();
    let trial = lab(folder.path(), "wan east -- true").output().unwrap();
    if !trial.status.success() {
        let error = String::from_utf8_lossy(&trial.stderr);
        assert!(
            error.contains("the emulator is not available here"),
            "{error}"
        );
        return eprintln!("only the refusal was tested: {error}");
    }

    let line = format!("{SMALL} --wan --loss 2 --rate 200 --seconds 2 --sdk-wallets 5");
    let result = succeed(folder.path(), &line);
    assert_clean(&result, 400);
    assert_eq!(result["sdk_confirmed"], 10);
    assert!(
        result["wan"]["lost_percent"].as_f64() > Some(0.0),
        "{result}"
    );
    // No quorum is nearer than 140 ms, and a signature alone has 64 bytes.
    assert!(
        result["confirm_ms"]["p50"].as_f64() > Some(138.0),
        "{result}"
    );
    assert!(
        result["link_bytes_per_transfer"].as_f64() > Some(64.0),
        "{result}"
    );
}
