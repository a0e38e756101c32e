//! One request for each payment, against a committee that the lab plays. Asserts nothing about speed.

#[expect(
    dead_code,
    reason = "this command runs no checker, so its result has no violations"
)]
mod common;

use common::{alone, succeed};

#[test]
fn wallets_get_true_receipts_in_either_form_however_they_connect() {
    let _machine = alone();
    let folder = tempfile::tempdir().unwrap();
    let received = |habits: &str| {
        let line = "requests --validators 31 --played 10 --wallets 50 --rate 50 --seconds 1 --connections 8 --out run";
        let result = succeed(folder.path(), &format!("{line} {habits}"));
        assert_eq!(result["confirmed"], 50, "{habits}");
        result["bytes_received"].as_f64().unwrap()
    };

    let binary = received("--tls");
    let json = received("--tls --http2 --new-connections --json-receipts");
    assert!(2.0 * binary < json);
}
