//! Floods and surges: whatever they cost in time, every honest payment is confirmed and the books add up.

mod common;

use common::{alone, assert_clean, succeed};
use serde_json::Value;

fn bench(pressure: &str) -> Value {
    let _machine = alone();
    let folder = tempfile::tempdir().unwrap();
    let line = format!(
        "bench --validators 4 --gateways 1 --wallets 8000 --rate 200 --seconds 3 --retry impatient --reserve 0 --out run {pressure}"
    );
    let result = succeed(folder.path(), &line);
    assert_clean(&result, 600);
    result
}

#[test]
fn honest_payments_outlast_every_flood() {
    for kind in ["forged", "unfunded", "tiny-batches", "reads", "idle"] {
        let abuse = &bench(&format!("--abuse {kind}"))["abuse"];
        assert!(abuse["to_gateways_per_s"].as_u64() > Some(0), "{abuse}");
        assert!(abuse["to_validators_per_s"].as_u64() > Some(0), "{abuse}");
    }
}

#[test]
fn each_payment_of_a_surge_is_confirmed_or_told_when_to_retry() {
    let surge = &bench("--surge 26@1..2")["surge"];
    assert_eq!(surge["offered"], 5_000);
    assert_eq!(surge["unanswered"], 0);
    assert_eq!(surge["refused_without_retry_time"], 0);
}

#[track_caller]
fn assert_above_zero(figures: &Value, keys: &[&str]) {
    for key in keys {
        assert!(figures[key].as_u64() > Some(0), "{key} in {figures}");
    }
}

#[test]
fn the_hoarder_leaves_locks_that_last() {
    let abuse = &bench("--abuse hoard")["abuse"];
    assert_above_zero(
        abuse,
        &[
            "stranded_accounts",
            "frozen_accounts",
            "spent",
            "locks",
            "oldest_account_locks",
        ],
    );
}

#[test]
fn the_funded_flood_is_confirmed() {
    let abuse = &bench("--abuse funded")["abuse"];
    assert_above_zero(abuse, &["confirmed_per_s"]);
    assert_eq!(abuse["unconfirmed"], 0);
}

#[test]
fn the_flood_from_many_addresses_is_confirmed() {
    let abuse = &bench("--abuse sybils")["abuse"];
    assert_above_zero(abuse, &["confirmed_per_s"]);
    assert_eq!(abuse["accounts"], 2_000);
    assert_eq!(abuse["unconfirmed"], 0);
}

#[test]
fn senders_withhold_crash_and_equivocate_at_validators() {
    let abuse = &bench("--abuse direct")["abuse"];
    assert_above_zero(
        abuse,
        &["withheld", "crashed", "equivocated", "never_settled"],
    );
}

#[test]
fn honest_payments_outlast_relayed_requests_and_redialling() {
    for kind in ["letters", "redial"] {
        assert_above_zero(
            &bench(&format!("--abuse {kind}"))["abuse"],
            &["to_validators_per_s"],
        );
    }
}

#[test]
fn a_gateway_that_restarts_in_a_crowd_gets_its_links_back() {
    let _machine = alone();
    let folder = tempfile::tempdir().unwrap();
    let line = "bench --validators 4 --wallets 8000 --rate 200 --seconds 3 --abuse crowd --out run";
    let result = succeed(folder.path(), line);

    assert_clean(&result, 600);
    assert_eq!(result["abuse"]["links_back"], 4);
}
