//! Books and a send log that a release wrote open whole.
//!
//! `tests/books-4` is from `lantern merchant` at `8fbde3f`, `books-5` at `8cf3c353`, `books-6` at `619b9194`, and
//! `books-6-chained` at `806db036`, on test networks. `answers.json` has the lists as each gave them.

use crate::shop::eventually;
use lantern_client::{Client, Wallet};
use lantern_merchant::{Config, Merchant};
use lantern_protocol::{Network, Receipt, Verify as _};
use serde_json::Value;
use std::{fs, path::Path};
use tokio::net::TcpListener;

/// Checks each field of each record, and each receipt. No gateway answers, so nothing is learned from the network.
async fn assert_opens_whole(version: &str, with_database: bool) {
    let released = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/books-{version}"));
    let text = |name| fs::read_to_string(released.join(name)).unwrap();
    let network = Network::new(serde_json::from_str(&text("genesis.json")).unwrap()).unwrap();
    let client = Client::new(network.clone(), &["http://127.0.0.1:1"]).unwrap();

    let folder = tempfile::tempdir().unwrap();
    let instance = if version == "6" { "shop0" } else { "a" };
    let log = folder
        .path()
        .join(format!("send-logs-{}/{instance}", network.id()));
    fs::create_dir_all(&log).unwrap();
    for file in fs::read_dir(released.join("send-log")).unwrap() {
        let file = file.unwrap();
        fs::copy(file.path(), log.join(file.file_name())).unwrap();
    }
    for name in ["key.json", "merchant.db"]
        .iter()
        .take(1 + usize::from(with_database))
    {
        fs::copy(released.join(name), folder.path().join(name)).unwrap();
    }

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let wallet = Wallet::open(folder.path(), client.clone()).unwrap();
    let config = Config {
        database: folder.path().join("merchant.db").display().to_string(),
        instance: Some(instance.into()),
        witnesses: Some(folder.path().into()),
        ..Config::new(
            "Shop".into(),
            "".into(),
            wallet.address(),
            listener.local_addr().unwrap(),
        )
    };
    let merchant = Merchant::open(config.clone(), client, Some(wallet))
        .await
        .unwrap();
    tokio::spawn(merchant.clone().serve(listener, merchant.router()));
    let get = async |path: &str| {
        let url = format!("{}/v1/{path}", config.public_url);
        let request = || {
            reqwest::Client::new()
                .get(&url)
                .bearer_auth(&config.api_key)
        };
        let answer = async || request().send().await.unwrap().json::<Value>().await.ok();
        eventually(async || {
            answer()
                .await
                .filter(|answer| answer["code"] != "catching_up")
        })
        .await
    };

    assert_eq!(get("treasury").await["halted"], Value::Null);
    let answers: Value = serde_json::from_str(&text("answers.json")).unwrap();
    for (list, records) in answers.as_object().unwrap() {
        for old in records.as_array().unwrap() {
            let path = format!("{list}/{}", old["id"].as_str().unwrap());
            let new = match list.as_str() {
                "deposit-links" => get(list).await[0].clone(),
                _ => get(&path).await,
            };
            for (field, value) in old.as_object().unwrap() {
                // Links hold the settings, and numbers leap at a restore.
                let may_differ = field.ends_with("_url")
                    || field.ends_with("_link")
                    || (field == "number" && !with_database);
                assert!(
                    may_differ || new[field] == *value,
                    "{field} of {old} is now {new}"
                );
            }
            if list == "payments" || old["status"] == "confirmed" {
                let receipt: Receipt =
                    serde_json::from_value(get(&format!("{path}/receipt")).await).unwrap();
                receipt.verified(&network).unwrap();
            }
        }
    }
}

#[tokio::test]
async fn the_books_of_version_4_open_whole() {
    assert_opens_whole("4", true).await;
}

#[tokio::test]
async fn the_books_of_version_5_open_whole() {
    assert_opens_whole("5", true).await;
}

#[tokio::test]
async fn a_send_log_of_version_5_brings_everything_back_to_empty_books() {
    assert_opens_whole("5", false).await;
}

#[tokio::test]
async fn the_books_of_version_6_open_whole() {
    assert_opens_whole("6", true).await;
}

#[tokio::test]
async fn a_send_log_with_no_hashes_brings_everything_back_to_empty_books() {
    assert_opens_whole("6", false).await;
}

#[tokio::test]
async fn the_books_of_release_0_2_0_open_whole() {
    assert_opens_whole("6-chained", true).await;
}

#[tokio::test]
async fn a_chained_send_log_brings_everything_back_to_empty_books() {
    assert_opens_whole("6-chained", false).await;
}
