//! The anchors that may still vouch for an earlier copy of this store.
//!
//! An operator's word admits a new life that only `n - f - 1` peers have heard of. The last life could still vote with the rest, if a
//! snapshot of the machine came back with the settings of that time. So a word counts only once that life's row is deleted.
//!
//! The settings no longer name that anchor, so the store keeps each URL from before its first use until a life is admitted. A URL
//! may hold a password, and stores are passed round to found a network again, so each is sealed under the validator's key.

use crate::{Config, Problem, database::Database, files::Files, home::replace};
use chacha20poly1305::{KeyInit as _, XChaCha20Poly1305, aead::Aead as _};
use lantern_protocol::{Digest, decode, encode};
use lantern_store::Error;
use lantern_validator_rules::Restore;
use std::{fs, io::ErrorKind, path::Path};

const NAME: &str = "anchors";

/// A nonce, and a URL.
type Sealed = ([u8; 24], Vec<u8>);

fn cipher(files: &Files) -> XChaCha20Poly1305 {
    let secret = encode(&files.identity.key.sign("lantern-anchors-file", &[]));
    XChaCha20Poly1305::new(&Digest::of(&[&secret]).0.into())
}

fn open(files: &Files, (nonce, url): &Sealed) -> Option<String> {
    String::from_utf8(cipher(files).decrypt(nonce.into(), &url[..]).ok()?).ok()
}

/// The latest comes last. A damaged file stands for one anchor that cannot be found.
fn read(store: &Path) -> Vec<Sealed> {
    match fs::read(store.join(NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        bytes => (bytes.ok().and_then(|it| decode(&it).ok())).unwrap_or(vec![Sealed::default()]),
    }
}

/// Notes the anchor in the settings. This comes before any write to its row.
pub(crate) fn note(config: &Config, files: &Files) -> Result<(), Error> {
    let (Some(url), mut kept) = (config.anchor_url(), read(&config.store)) else {
        return Ok(());
    };
    if kept.last().and_then(|it| open(files, it)).as_deref() == Some(url) {
        return Ok(());
    }
    let nonce: [u8; 24] = rand::random();
    let sealed = cipher(files).encrypt(&nonce.into(), url.as_bytes());
    kept.push((nonce, sealed.expect("a URL is short enough to seal")));
    replace(&config.store.join(NAME), |_| Ok(encode(&kept)))
}

/// The validator has joined, so no other anchor than that in the settings matters any more.
pub(crate) fn forget(config: &Config) -> Result<(), Error> {
    let kept = read(&config.store);
    match kept.len().saturating_sub(config.anchor_url().iter().len()) {
        0 => Ok(()),
        former => replace(&config.store.join(NAME), |_| Ok(encode(&&kept[former..]))),
    }
}

/// Deletes the key's row at each former anchor, for a start that has a word. Tells `restore` if one is left.
pub(crate) fn close_rows(
    config: &Config,
    files: &Files,
    restore: &mut Restore,
) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let present = files.anchor.as_ref().map(Database::address);
    for sealed in read(&config.store) {
        let close = async {
            let url = open(files, &sealed).ok_or(Problem::Forgotten)?;
            let (network, key) = (&files.identity.network, files.identity.key.address());
            let mut database = Database::at(&url, network, key)?;
            if Some(database.address()) == present {
                return Ok(());
            }
            let row = database.ask(None).await?;
            match restore.may_close(row) && database.delete(row).await? {
                true => Ok(()),
                false => Err(Problem::Ahead),
            }
        };
        if let Err(why) = runtime.block_on(close) {
            tracing::warn!(
                "a former anchor could still vouch for a snapshot of this machine, so only `lantern trust --alone` counts: {why}"
            );
            restore.note_open_row();
        }
    }
    Ok(())
}
