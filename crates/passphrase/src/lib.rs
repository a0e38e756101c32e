//! A secret at rest: sealed by XChaCha20-Poly1305, under an Argon2id hash of a passphrase.
//!
//! Wallets' phrases, validators' keys and holders' shares are all stored like this, so nothing here may ever change.

use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::{KeyInit as _, XChaCha20Poly1305, aead::Aead as _};
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::{Deserialize, Serialize};
use std::{fs::File, io, path::Path};
use unicode_normalization::UnicodeNormalization as _;
use zeroize::Zeroizing;

/// Some editors begin a file with this. Nobody sees it, or can type it, so it is no part of a passphrase.
const BYTE_ORDER_MARK: char = '\u{feff}';

/// The passphrase or PIN in the file at `path`, as its owner would type it: with no byte order mark, and no line's end.
pub fn read(path: &Path) -> io::Result<Zeroizing<String>> {
    let text = DecodeReaderBytesBuilder::new()
        .utf8_passthru(true)
        .strip_bom(true)
        .build(File::open(path)?);
    let text = Zeroizing::new(io::read_to_string(text)?);
    Ok(Zeroizing::new(text.trim_end_matches(['\r', '\n']).into()))
}

/// A secret that only its passphrase opens.
#[derive(Serialize, Deserialize)]
pub struct Sealed {
    #[serde(with = "hex")]
    salt: [u8; 16],
    #[serde(with = "hex")]
    nonce: [u8; 24],
    #[serde(with = "hex")]
    ciphertext: Vec<u8>,
}

impl Sealed {
    /// Seals `secret`.
    pub fn new(secret: &[u8], passphrase: &str) -> Self {
        let (salt, nonce): ([u8; 16], [u8; 24]) = lantern_protocol::entropy::fresh();
        let sealed = cipher(unmarked(passphrase), &salt).encrypt(&nonce.into(), secret);
        Self {
            salt,
            nonce,
            ciphertext: sealed.expect("a secret is short enough to seal"),
        }
    }

    /// The secret, unless the passphrase is wrong or this was altered.
    pub fn open(&self, passphrase: &str) -> Option<Zeroizing<Vec<u8>>> {
        let open = |passphrase: &str| {
            let cipher = cipher(passphrase, &self.salt);
            let secret = cipher.decrypt(&self.nonce.into(), &self.ciphertext[..]);
            secret.ok().map(Zeroizing::new)
        };
        let words = unmarked(passphrase);
        // Some stored secrets are sealed under the mark too, and nothing in them says which.
        let open_marked = |text| open(&Zeroizing::new(format!("{BYTE_ORDER_MARK}{text}")));
        (open(words).or_else(|| open_marked(words)))
            .or_else(|| (words != passphrase).then(|| open_marked(passphrase))?)
    }
}

fn unmarked(passphrase: &str) -> &str {
    (passphrase.strip_prefix(BYTE_ORDER_MARK)).unwrap_or(passphrase)
}

/// The costs are RFC 9106's second recommendation.
fn cipher(passphrase: &str, salt: &[u8; 16]) -> XChaCha20Poly1305 {
    let costs = Params::new(64 << 10, 3, 4, None).expect("these costs are in range");
    // Keyboards differ in how they spell an accent.
    let passphrase = Zeroizing::new(passphrase.nfkd().collect::<String>());
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, costs)
        .hash_password_into(passphrase.as_bytes(), salt, &mut *key)
        .expect("these lengths are in range");
    XChaCha20Poly1305::new((&*key).into())
}

/// Bug Y9.
#[test]
fn what_was_sealed_under_a_byte_order_mark_opens_with_the_words_alone() {
    let (salt, nonce) = ([1; 16], [2; 24]);
    let ciphertext = cipher("\u{feff}words", &salt).encrypt(&nonce.into(), &b"key"[..]);
    let sealed = Sealed {
        salt,
        nonce,
        ciphertext: ciphertext.unwrap(),
    };
    assert_eq!(*sealed.open("words").unwrap(), b"key");
    assert_eq!(*sealed.open("\u{feff}words").unwrap(), b"key");
    assert!(sealed.open("other").is_none());

    // A file had two marks, and reading it drops one.
    let ciphertext = cipher("\u{feff}\u{feff}words", &salt).encrypt(&nonce.into(), &b"key"[..]);
    let sealed = Sealed {
        ciphertext: ciphertext.unwrap(),
        ..sealed
    };
    assert_eq!(*sealed.open("\u{feff}words").unwrap(), b"key");
}
