//! From words to a key: BIP-39, then SLIP-10 along `m/44'/7368'/account'`.

use crate::Error;
use bip39::Mnemonic;
use hmac::{Hmac, KeyInit as _, Mac as _};
use lantern_protocol::SecretKey;
use sha2::Sha512;
use std::fmt;
use zeroize::Zeroizing;

const PURPOSE: u32 = 44;
const COIN: u32 = 7368;
pub(super) const HARDENED: u32 = 1 << 31;

/// A recovery phrase. It is wiped when dropped, and shows its words only when asked by name.
pub struct Phrase(Mnemonic);

impl Phrase {
    /// A new phrase of 24 words.
    pub fn generate() -> Self {
        let entropy = Zeroizing::new(lantern_protocol::entropy::fresh::<[u8; 32]>());
        Self(Mnemonic::from_entropy(&*entropy).expect("32 bytes make a phrase"))
    }

    /// Reads 12 to 24 English words, and checks their checksum.
    pub fn parse(words: &str) -> Result<Self, Error> {
        Mnemonic::parse(Zeroizing::new(words.to_lowercase()).as_str())
            .map(Self)
            .map_err(Error::Phrase)
    }

    /// The words. Whoever sees them can spend the money.
    pub fn reveal(&self) -> Zeroizing<String> {
        Zeroizing::new(self.0.to_string())
    }

    /// The BIP-39 seed, with the `extension` that some call a 25th word. Wallets leave that empty.
    pub fn seed(&self, extension: &str) -> Zeroizing<[u8; 64]> {
        Zeroizing::new(self.0.to_seed(extension))
    }

    /// The key of the account with this number, which is below 2^31. A greater one would share a lesser one's key.
    pub fn key(&self, account: u32) -> Result<SecretKey, Error> {
        if account >= HARDENED {
            return Err(Error::Account(account));
        }
        Ok(Branch::of(self).key(account))
    }

    /// Whether this is one of the phrases that tutorials use, such as "abandon abandon ... about".
    pub(super) fn is_well_known(&self) -> bool {
        Zeroizing::new(self.0.to_entropy())
            .windows(2)
            .all(|pair| pair[0] == pair[1])
    }
}

impl fmt::Debug for Phrase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Phrase(..)")
    }
}

/// The node from which all of a phrase's accounts hang. With it a key takes one hash, where the phrase takes 2,048.
pub struct Branch(Node);

impl Branch {
    /// That of `phrase`.
    pub fn of(phrase: &Phrase) -> Self {
        Self(node(&*phrase.seed(""), &[PURPOSE, COIN]))
    }

    /// As [`Phrase::key`], but it ignores the top bit of `account`.
    pub fn key(&self, account: u32) -> SecretKey {
        SecretKey::from_seed(&secret(&child(&self.0, account)))
    }

    /// A tag on `parts` that only the phrase can make.
    pub(crate) fn seal(&self, parts: &[&[u8]]) -> [u8; 64] {
        *hmac(&*self.0, parts)
    }
}

/// A secret, and then its chain code.
type Node = Zeroizing<[u8; 64]>;

/// The Ed25519 secret that SLIP-10 derives from `seed` along `path`. Every step is hardened.
pub fn slip10(seed: &[u8], path: &[u32]) -> Zeroizing<[u8; 32]> {
    secret(&node(seed, path))
}

fn node(seed: &[u8], path: &[u32]) -> Node {
    let root = hmac(b"ed25519 seed", &[seed]);
    path.iter().fold(root, |node, &index| child(&node, index))
}

fn child(node: &Node, index: u32) -> Node {
    let (secret, chain) = node.split_at(32);
    hmac(chain, &[&[0], secret, &(index | HARDENED).to_be_bytes()])
}

fn secret(node: &Node) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(*node.first_chunk().expect("a node starts with its secret"))
}

fn hmac(key: &[u8], parts: &[&[u8]]) -> Node {
    let mut mac = Hmac::<Sha512>::new_from_slice(key).expect("HMAC takes a key of any length");
    parts.iter().for_each(|part| mac.update(part));
    Zeroizing::new(mac.finalize().into_bytes().into())
}
