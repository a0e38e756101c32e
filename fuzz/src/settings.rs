//! Files that people edit: each service's settings, and key files.

use crate::samples::{self, NETWORK};
use lantern_net::{KeyFile, Peers, parse_toml, read_toml};
use serde::{Serialize, de::DeserializeOwned};
use std::{fs, path::Path};
use tempfile::NamedTempFile;

fn saved(bytes: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().expect("a temporary file");
    fs::write(&file, bytes).expect("room for it");
    file
}

/// Commands rewrite these files, so what was read must be written, and read the same. Returns whether it was read.
fn rewritable<T: Serialize + DeserializeOwned>(path: &Path) -> bool {
    let write = |value: T| toml::to_string(&value).expect("what was read can be written");
    let Ok(text) = read_toml(path).map(write) else {
        return false;
    };
    assert_eq!(parse_toml(&text).map(write), Ok(text));
    true
}

/// The settings of a validator, a gateway or a merchant service, or `peers.toml`.
pub fn settings(bytes: &[u8]) {
    is_settings(bytes);
}

fn is_settings(bytes: &[u8]) -> bool {
    use {
        lantern_gateway::Config as Gateway, lantern_merchant::Config as Merchant,
        lantern_node::Config as Validator,
    };
    let file = saved(bytes);
    let path = file.path();
    [
        rewritable::<Peers>(path),
        rewritable::<Validator>(path) && Validator::load(path).is_ok(),
        rewritable::<Gateway>(path) && Gateway::load(path).is_ok(),
        rewritable::<Merchant>(path)
            && Merchant::load(path).is_ok_and(|config| config.check(&NETWORK).is_ok()),
    ]
    .contains(&true)
}

pub fn settings_files() -> Vec<Vec<u8>> {
    let [hot, cold] = [0, 1].map(|id| samples::key(id).address().to_string());
    let files = include_str!("../seeds/settings.txt").split("---\n");
    let files = files.map(|text| text.replace("HOT", &hot).replace("COLD", &cold));
    files.map(String::into_bytes).collect()
}

/// A validator's key file. Naming a volume edits it in place, which must keep the key, even if it fails.
pub fn key_file(bytes: &[u8]) {
    let file = saved(bytes);
    let Ok(before) = KeyFile::load(file.path()) else {
        return;
    };
    for volume in ["/mnt/a longer name", "/mnt/a"].map(std::path::Path::new) {
        let is_set = KeyFile::set_volume(file.path(), volume).is_ok();
        let after = KeyFile::load(file.path()).expect("it is still a key file");
        assert_eq!(after.key().address(), before.key().address());
        assert_eq!(after.is_test(), before.is_test());
        assert!(after.volume() == before.volume() || (is_set && after.volume() == Some(volume)));
    }
}

pub fn key_files() -> Vec<Vec<u8>> {
    let hex = |bytes| "5a".repeat(bytes);
    let seed = format!("seed = \"{}\"", hex(32));
    let (salt, nonce, ciphertext) = (hex(16), hex(24), hex(48));
    [
        format!("# The secret key.\ntest = true\n{seed}\n"),
        format!("test = false\n{seed}\nanchor_after = 5\nanchor_id = \"2e\"\nanchor = \"old\"\n"),
        format!("{seed}\r\ntest = true # so far\r\n\r\n  anchor = 'old'\r\n# backed up"),
        format!("anchor = \"old\"\ntest = true\n{seed}\n"),
        format!("test = true\nsealed = {{ salt = '{salt}', nonce = '{nonce}', ciphertext = '{ciphertext}' }}\n"),
    ]
    .map(String::into_bytes)
    .into()
}

#[test]
fn the_seeds_are_good_settings() {
    for seed in settings_files() {
        assert!(is_settings(&seed), "{}", String::from_utf8_lossy(&seed));
    }
}
