//! The files that describe the gateway say what the code does.

use lantern_gateway::{Config, Settings, openapi_json};
use std::{fs, path::PathBuf};

fn file(name: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(name)
}

#[test]
fn the_openapi_file_is_current() {
    let path = file("docs/openapi.json");
    if std::env::var_os("UPDATE").is_some() {
        fs::write(&path, openapi_json()).unwrap();
    }
    let current = fs::read_to_string(path).unwrap() == openapi_json();
    assert!(
        current,
        "run `UPDATE=1 cargo test -p lantern-gateway --test documents`"
    );
}

#[test]
fn the_example_settings_load_and_show_the_defaults() {
    let text = fs::read_to_string(file("deploy/gateway.toml")).unwrap();
    let all: Config = toml::from_str(&text.replace("\n#", "\n").replace("\n ", "\n# ")).unwrap();
    assert_eq!(
        Settings {
            batch_interval_ms: None,
            ..all.tuning
        },
        Settings::default()
    );
    assert_eq!(all.max_connections, Config::default().max_connections);
    assert_eq!(
        Config::load(&file("deploy/gateway.toml")).unwrap().network,
        file("deploy/network")
    );
}

#[test]
fn the_protocols_page_gives_the_bytes_of_a_withdrawal() {
    use lantern_protocol::{Address, Slot, api::StreamRequest};
    let page = include_str!("../../../docs/protocol.md");
    assert!(page.contains("StreamRequest { transfers: [SignedTransfer], withdrawn: [Slot] }"));

    let (none, one) = (0u32.to_le_bytes(), 1u32.to_le_bytes());
    let message = [&none[..], &one, &[7; 32], &9u64.to_le_bytes()].concat();
    let slot = Slot {
        sender: Address([7; 32]),
        sequence: 9,
    };
    assert_eq!(StreamRequest::decode(&message).unwrap().withdrawn, [slot]);
}
