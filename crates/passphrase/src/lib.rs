//! A secret at rest: sealed by XChaCha20-Poly1305, under an Argon2id hash of a passphrase.
//!
//! Wallets' phrases, validators' keys and holders' shares are all stored like this, so nothing here may ever change.

use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::{KeyInit as _, XChaCha20Poly1305, aead::Aead as _};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization as _;
use zeroize::Zeroizing;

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
        let (salt, nonce): ([u8; 16], [u8; 24]) = rand::random();
        let sealed = cipher(passphrase, &salt).encrypt(&nonce.into(), secret);
        Self {
            salt,
            nonce,
            ciphertext: sealed.expect("a secret is short enough to seal"),
        }
    }

    /// The secret, unless the passphrase is wrong or this was altered.
    pub fn open(&self, passphrase: &str) -> Option<Zeroizing<Vec<u8>>> {
        let cipher = cipher(passphrase, &self.salt);
        let secret = cipher.decrypt(&self.nonce.into(), &self.ciphertext[..]);
        secret.ok().map(Zeroizing::new)
    }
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
