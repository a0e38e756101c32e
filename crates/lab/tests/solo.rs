//! One real validator, with the lab playing the rest.

mod common;

use common::{alone, assert_clean, succeed};

#[test]
fn it_votes_checkpoints_and_ends_with_the_right_state_and_can_be_plotted() {
    let _machine = alone();
    let folder = tempfile::tempdir().unwrap();
    let result = succeed(
        folder.path(),
        "solo --committee 31 --wallets 5000 --rate 1000 --seconds 15 --gateways 3 --out run \
         --checkpoint-kib 256 --checkpoint-turn-ms 3000",
    );
    assert_clean(&result, 15_000);
    assert_eq!(result["missed"], 0);
    assert!(result["checkpoints"].as_u64() > Some(0));
    assert!(result["checkpoint_s"].as_f64() > Some(0.0));
    assert!(result["bare_verify_us"].as_f64() > Some(0.0));

    for (plot, label) in [
        ("plot run", "seconds"),
        ("plot run --x offered_per_s --log-y", "offered_per_s"),
    ] {
        succeed(folder.path(), &format!("{plot} --out plot.svg"));
        let svg = std::fs::read_to_string(folder.path().join("plot.svg")).unwrap();
        assert!(svg.contains(label) && svg.contains("confirm_ms.p99"));
    }
}

#[test]
fn it_fetches_what_it_missed_while_it_restarted() {
    let _machine = alone();
    let folder = tempfile::tempdir().unwrap();
    let result = succeed(
        folder.path(),
        "solo --committee 4 --wallets 5000 --rate 1000 --seconds 10 --gateways 3 --out run --restart-at 2 \
         --signatures conservative --reserve 0",
    );
    assert_clean(&result, 10_000);
    assert!(result["missed"].as_u64() > Some(0));
}

#[test]
fn it_answers_reads_and_settles_what_senders_abandon() {
    let _machine = alone();
    let folder = tempfile::tempdir().unwrap();
    let result = succeed(
        folder.path(),
        "solo --committee 31 --wallets 5000 --rate 1000 --seconds 2 --gateways 3 --out run --reads 30 --crash-rate 0.02",
    );
    let count = |key: &str| result[key].as_u64().unwrap();
    assert_clean(&result, 2_000 - count("crashed"));
    assert!(count("crashed") > 0 && count("unstuck") == count("crashed"));
    assert!(result["read_ms"]["max"].as_f64() > Some(200.0));
}
